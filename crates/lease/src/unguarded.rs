//! No lease bars a cache that skips the gate, so receipts wait for as long as its agent reports it.
//!
//! Such an agent is a leaseholder that applies nothing, so no intake calls a purge settled. Every intake hears its asks
//! too, and meanwhile does not count on leases running out.

use larkspur_types::{STALENESS_BOUND, Time, lease_wait};
use rustc_hash::FxHashMap;

use crate::granter::EdgeProcess;

/// Each with when it last said so.
#[derive(Default)]
pub struct Unguarded(FxHashMap<EdgeProcess, Time>);

impl Unguarded {
    /// Takes a process's newest ask. Returns whether that ends its hold.
    pub fn hear(&mut self, now: Time, asker: EdgeProcess, is_unguarded: bool) -> bool {
        if is_unguarded {
            self.0.insert(asker, now);
        }
        !is_unguarded && self.0.remove(&asker).is_some()
    }

    pub fn holds(&self, asker: EdgeProcess) -> bool {
        self.0.contains_key(&asker)
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// An agent that falls silent counts for as long as any leaseholder, which gives a new process time to take over.
    pub fn expire(&mut self, now: Time) {
        self.0.retain(|_, heard| now - *heard < lease_wait(STALENESS_BOUND));
    }
}
