use std::net::SocketAddr;

use arrayvec::ArrayVec;
use larkspur_types::Time;

use crate::timing::PROBE_STANDBYS_FOR;
use crate::wire::STANDBYS;

/// Asks all standbys at once when the head falls silent. What killed the head often killed some of them,
/// and waiting for each in turn would take over a second.
pub(super) struct StandbyProbe {
    started: Time,
    answered: ArrayVec<SocketAddr, STANDBYS>,
}

impl StandbyProbe {
    pub fn new(now: Time) -> Self {
        Self { started: now, answered: ArrayVec::new() }
    }

    pub fn hear(&mut self, standby: SocketAddr) {
        if !self.answered.contains(&standby) && !self.answered.is_full() {
            self.answered.push(standby);
        }
    }

    pub fn awaits(&self, now: Time, standby: SocketAddr) -> bool {
        now - self.started < PROBE_STANDBYS_FOR && !self.answered.contains(&standby)
    }

    /// Whether the first standby in `line` has not answered and a later one has. If none has, the machines
    /// may only be slow.
    pub fn passes_over_first(&self, now: Time, line: &[SocketAddr], own: SocketAddr) -> bool {
        let first_present =
            line.iter().position(|standby| *standby == own || self.answered.contains(standby));
        now - self.started >= PROBE_STANDBYS_FOR && first_present.is_some_and(|place| place > 0)
    }
}
