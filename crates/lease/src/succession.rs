//! What an intake that stops cleanly leaves for its next process, which then need not wait out the leases that rest on
//! its answers.

use std::time::Duration;

use larkspur_replication::Quorum;
use larkspur_types::Time;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Succession {
    index: u8,
    epoch: u32,
    /// The intakes' processes whose leases may rest on its answers. No server's rested on its own grants.
    pub askers: Vec<u64>,
    /// What remains of its own wait for the leases that it does not know of.
    #[serde(default)]
    pub wait: Duration,
}

impl Succession {
    pub fn new(quorum: &Quorum, (askers, wait): (Vec<u64>, Duration)) -> Self {
        Self { index: quorum.index(), epoch: quorum.epoch(), askers, wait }
    }

    /// Whether no other process can have answered in this index between that one and the one that has just recovered.
    ///
    /// At most one process recovers in an epoch. But epochs come again if every disk is put back from a backup, so some
    /// process must also have run throughout.
    pub fn leads_to(&self, now: Time, quorum: &Quorum) -> bool {
        self.index == quorum.index()
            && self.epoch.checked_add(1) == Some(quorum.epoch())
            && quorum.in_touch(now).any(|report| self.askers.contains(&report.nonce.incarnation))
    }
}
