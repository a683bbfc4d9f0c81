//! Keeps Traffic Server from falling back on a copy that its reader may no longer have.
//!
//! It has many ways to a stale copy, and calls no hook on most. Settings close them, so that the reader gets the origin's
//! own error. But a purge can come later, and a rule can open them again. So safety rests on the delivery alone: a reply
//! that is made from the copy, other than at once, is judged again.

use std::time::UNIX_EPOCH;

use larkspur_policy::{Directives, Occasion, SharedGate, Visit, is_failure};

use crate::arriving::BodyWait;
use crate::conditions;
use crate::head::MessageHead;
use crate::names::RequestNames;
use crate::stored;
use crate::transaction::Transaction;

/// What the latest lookup found. Traffic Server may have freed its head by the delivery.
pub struct FoundCopy {
    stamp: Vec<u8>,
    /// The stamp does not count. See [`Visit::judge_stored`].
    pub is_void: bool,
    status: u16,
    /// It is a range of another version than the reader has, or a body that the reader may not join.
    pub is_unwanted: bool,
    /// If the reader may have that body once it has ended.
    pub body_wait: Option<BodyWait>,
    pub terms: Option<StaleTerms>,
    /// That of the reply to its refill, as the config left it.
    pub upstream_status: Option<u16>,
}

impl FoundCopy {
    pub fn of(transaction: &Transaction, copy: &MessageHead<'_>) -> Self {
        let is_unwanted = conditions::is_unwanted_range(transaction, copy);
        Self {
            stamp: stored::stamp(copy).into(),
            is_void: false,
            status: copy.status(),
            is_unwanted,
            body_wait: None,
            terms: None,
            upstream_status: None,
        }
    }

    /// The visit as it would be if the reader got the copy now. `None` if it must not.
    pub fn permit(&self, gate: &SharedGate, names: &RequestNames, mut visit: Visit) -> Option<Visit> {
        let stamp = if self.is_void { &[][..] } else { &self.stamp };
        if !self.is_unwanted && names.lend(|request| visit.judge(gate, request, stamp)) {
            return Some(visit);
        }
        self.stand_in(gate, names, visit, Occasion::Failed)
    }

    /// The same, for a copy that is refused.
    pub fn stand_in(
        &self,
        gate: &SharedGate,
        names: &RequestNames,
        mut visit: Visit,
        occasion: Occasion,
    ) -> Option<Visit> {
        let StaleTerms { head, ttl_left_s } =
            self.terms.as_ref().filter(|_| visit.is_in_doubt() && !self.is_unwanted)?;
        names
            .lend(|request| visit.stands_in(gate, request, &self.stamp, head, *ttl_left_s, occasion))
            .then_some(visit)
    }

    /// Whether the reader's reply rests on this copy, though no 304 has renewed it.
    pub fn is_source_of(&self, reply: &MessageHead<'_>) -> bool {
        match (stored::stamp(reply), reply.status()) {
            _ if self.upstream_status == Some(304) => false,
            // Traffic Server answers a condition with a head of its own. A copy from before the plugin has no stamp.
            ([], status) => {
                self.upstream_status.is_none_or(is_failure)
                    && (matches!(status, 304 | 412 | 416) || self.stamp.is_empty() && status == self.status)
            }
            (stamp, _) => stamp == self.stamp,
        }
    }
}

/// What a copy's own head says of serving it stale.
pub struct StaleTerms {
    head: Vec<u8>,
    ttl_left_s: f64,
}

impl StaleTerms {
    pub fn of(copy: &MessageHead<'_>, is_fresh: bool) -> Option<Self> {
        let ttl_left_s = if is_fresh { 1.0 } else { stated_ttl_left_s(copy)?.min(0.0) };
        Some(Self { head: copy.to_text(|_| true), ttl_left_s })
    }
}

/// Traffic Server tells a plugin only whether a copy has expired, and not when.
fn stated_ttl_left_s(copy: &MessageHead<'_>) -> Option<f64> {
    let lifetime_s = Directives::of(|| copy.lines().into_iter())?.max_age.unwrap_or(0);
    let age_s = UNIX_EPOCH.elapsed().ok()?.as_secs_f64() - copy.date_s()? as f64 + copy.age_s() as f64;
    Some(lifetime_s as f64 - age_s)
}

/// Has Traffic Server fall back on the copy after any failure, or after none.
pub fn set_open(transaction: &Transaction, is_open: bool) {
    // Every fallback to a stale copy asks whether its age is within this.
    transaction.override_setting("http.cache.max_stale_age", if is_open { i64::MAX } else { -1 });
    transaction.override_setting("http.negative_revalidating_enabled", is_open.into());
    transaction.override_setting("http.negative_revalidating_lifetime", 0);
}

/// `cache_range_requests` stores a range with status 200, and does not change that back after the origin's error.
pub fn restore_range_status(transaction: &Transaction, reply: &mut MessageHead<'_>) {
    if reply.status() == 200
        && reply.get("Content-Range").is_some_and(|range| range.starts_with(b"bytes "))
        && transaction.upstream_request().is_some_and(|request| request.get("Range").is_some())
    {
        reply.set_status(206);
    }
}
