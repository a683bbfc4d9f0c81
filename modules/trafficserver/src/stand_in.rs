//! Serves a refused copy all the same, where its publisher has chosen an old page over an error or a wait.

use std::time::UNIX_EPOCH;

use larkspur_policy::{Directives, Occasion, SharedGate, Visit, unkept};

use crate::head::MessageHead;
use crate::names::{READER, RequestNames};
use crate::parts::NOBODY;
use crate::route::hash;
use crate::stored;
use crate::sys::TS_CACHE_LOOKUP_HIT_FRESH;
use crate::transaction::Transaction;

pub enum StandIn {
    Now,
    IfFetchFails(StandInCopy),
}

pub struct StandInCopy {
    /// It says so in `Cache-Status`.
    pub visit: Visit,
    pub page: u64,
    stamp: Vec<u8>,
}

impl StandInCopy {
    /// While the origin was asked, a hard purge may have come, or the cap run out.
    pub fn still_holds(&self, gate: &SharedGate, names: &RequestNames) -> bool {
        let mut visit = self.visit;
        names.lend(|request| {
            gate.grace(request, &self.stamp).is_some() || visit.judge(gate, request, &self.stamp)
        })
    }
}

/// Call it at the lookup, since no hook runs between a failed connection and the choice of a reply.
pub fn choose(
    gate: &SharedGate,
    transaction: &Transaction,
    names: &RequestNames,
    visit: &mut Visit,
) -> Option<StandIn> {
    let copy = transaction.copy().filter(|_| visit.is_in_doubt())?;
    let (stamp, head) = (stored::stamp(&copy), copy.to_text(|_| true));
    let is_fresh = transaction.lookup_status() == Some(TS_CACHE_LOOKUP_HIT_FRESH);
    let ttl_left_s = if is_fresh { 1.0 } else { stated_ttl_left_s(&copy)?.min(0.0) };
    let allowed = |occasion| {
        let mut visit = *visit;
        names
            .lend(|request| visit.stands_in(gate, request, stamp, &head, ttl_left_s, occasion))
            .then_some(visit)
    };
    let fallback = allowed(Occasion::Failed).and_then(|visit| {
        Some(StandInCopy { visit, page: hash(transaction.cache_key()?), stamp: stamp.into() })
    });
    // A refresh is itself an internal request. It misses the copy if the config has removed a header that is in the cache
    // key, so each copy gets only one, and later readers revalidate it themselves.
    let may_refresh = !transaction.is_internal() && !unkept::contains(hash(stamp));
    match (fallback, allowed(Occasion::Revalidating).filter(|_| may_refresh)) {
        (Some(fallback), _) if unkept::has_just_failed(fallback.page) => *visit = fallback.visit,
        (_, Some(revalidating)) => {
            unkept::note(hash(stamp), false);
            *visit = refresh(transaction, names).and(Some(revalidating))?;
        }
        (fallback, None) => return fallback.map(StandIn::IfFetchFails),
    }
    Some(StandIn::Now)
}

/// Traffic Server tells a plugin only whether a copy has expired, and not when.
fn stated_ttl_left_s(copy: &MessageHead<'_>) -> Option<f64> {
    let lifetime_s = Directives::of(|| copy.lines().into_iter())?.max_age.unwrap_or(0);
    let age_s = UNIX_EPOCH.elapsed().ok()?.as_secs_f64() - copy.date_s()? as f64 + copy.age_s() as f64;
    Some(lifetime_s as f64 - age_s)
}

fn refresh(transaction: &Transaction, names: &RequestNames) -> Option<()> {
    const LEFT_OUT: [&str; 6] =
        ["host", "connection", "content-length", "transfer-encoding", "range", "upgrade"];
    let lines = transaction
        .request()?
        .to_text(|name| !LEFT_OUT.iter().any(|it| name.eq_ignore_ascii_case(it.as_bytes())));
    let (url, scheme) = (names.as_sent(), transaction.readers_scheme()?);
    let first_line = [b"GET ", &scheme[..], b"://", url.host, url.target, b" HTTP/1.1\r\n"].concat();
    let reader = [READER.as_bytes(), b": ", &names.to_hand_on(NOBODY, false), b"\r\n"].concat();
    transaction.ask_in_background(
        &[&first_line[..], &reader, &lines, b"Host: ", url.host, b"\r\nConnection: close\r\n\r\n"].concat(),
    );
    Some(())
}
