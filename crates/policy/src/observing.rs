//! A cache that *observes* a host stamps and judges its copies, but gives its readers what it would without the module.
//!
//! - **Whatever it stores can be enforced later.** A stamp dates a body, and the cache's own 304 answers no purge. So a
//!   purged copy stays purged. A reply that enforcement would not keep gets a dead stamp.
//! - **Nothing that was hidden comes back.** Observing begins again only once the gate holds every purge for which a
//!   receipt could count this server. Copies from before then still obey the gate's purges, though not its lease. An
//!   agent that has lost its files takes itself for the first, so no copy counts that another gate stamped while enforcing.
//! - **No enforcing cache takes its word.** Its replies have `Larkspur-Tags`, as all do. It uses no shield, which
//!   the operator's own purges would not reach.

use larkspur_gate::Verdict;
use larkspur_shm::{CacheRequest, GateFinding, ObservedHit, SharedGate};
use larkspur_types::Time;

/// Whether the cache's own rules alone decide on the copy.
pub(crate) fn is_left_to_cache(copy: GateFinding) -> bool {
    !copy.may_be_hidden
        && copy.observed_since.is_some_and(|since| {
            since == Time::ZERO || copy.at_origin > since || copy.purges == Verdict::Serve
        })
}

/// Whether enforcement would stop a hit on such a copy, even with a lease.
pub(crate) fn would_be_stopped(copy: GateFinding) -> bool {
    copy.purges != Verdict::Serve
}

pub(crate) fn count_hit(gate: &SharedGate, request: &CacheRequest<'_>, stamp: &[u8], copy: GateFinding) {
    gate.count(match would_be_stopped(copy) {
        true => gate.since_purge(request, stamp).map_or(ObservedHit::Unstamped, ObservedHit::Stale),
        false => ObservedHit::Clean,
    });
}
