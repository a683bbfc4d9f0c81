//! Serves a refused copy all the same, where its publisher has chosen an old page over an error or a wait.

use larkspur_policy::{Occasion, SharedGate, Visit, unkept};

use crate::background::BackgroundRequest;
use crate::fallback::FoundCopy;
use crate::names::{READER, RequestNames};
use crate::parts::NOBODY;
use crate::route::hash;
use crate::stored;
use crate::transaction::Transaction;

pub enum StandIn {
    Now,
    /// With the hash of its cache key.
    IfFetchFails(u64),
}

/// Call it at the lookup, since no hook runs between a failed connection and the choice of a reply.
pub fn choose(
    gate: &SharedGate,
    transaction: &Transaction,
    names: &RequestNames,
    found: &FoundCopy,
    visit: &mut Visit,
) -> Option<StandIn> {
    let copy = transaction.copy().filter(|_| transaction.has_cached_method())?;
    let stamp = stored::stamp(&copy);
    let allowed = |occasion| found.stand_in(gate, names, *visit, occasion);
    let fallback = allowed(Occasion::Failed).and_then(|visit| Some((visit, hash(transaction.cache_key()?))));
    // A refresh is itself an internal request. It misses the copy if the config has removed a header that is in the cache
    // key, so each copy gets only one, and later readers revalidate it themselves.
    let may_refresh = !transaction.is_internal() && !unkept::contains(hash(stamp));
    match (fallback, allowed(Occasion::Revalidating).filter(|_| may_refresh)) {
        (Some((failed, page)), _) if unkept::has_just_failed(page) => *visit = failed,
        (_, Some(revalidating)) => {
            unkept::note(hash(stamp), false);
            *visit = refresh(transaction, names).and(Some(revalidating))?;
        }
        (fallback, None) => return fallback.map(|(_, page)| StandIn::IfFetchFails(page)),
    }
    Some(StandIn::Now)
}

fn refresh(transaction: &Transaction, names: &RequestNames) -> Option<()> {
    let reader = [READER.as_bytes(), b": ", &names.to_hand_on(NOBODY, false), b"\r\n"].concat();
    BackgroundRequest::like(transaction, b"GET", &transaction.readers_scheme()?, names.as_sent(), &reader)?
        .send();
    Some(())
}
