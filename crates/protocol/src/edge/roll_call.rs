use std::net::SocketAddr;
use std::time::Duration;

use arrayvec::ArrayVec;
use larkspur_purge::Time;

use crate::wire::DEPUTIES;

/// Four tries, which at 10% loss pass over one live deputy in a thousand.
const LENGTH: Duration = Duration::from_millis(75);

/// Asks all deputies at once when the head falls silent. What killed the head often killed some of them,
/// and waiting for each in turn would take over a second.
pub(super) struct RollCall {
    started: Time,
    answered: ArrayVec<SocketAddr, DEPUTIES>,
}

impl RollCall {
    pub fn new(now: Time) -> Self {
        Self { started: now, answered: ArrayVec::new() }
    }

    pub fn hear(&mut self, deputy: SocketAddr) {
        if !self.answered.contains(&deputy) && !self.answered.is_full() {
            self.answered.push(deputy);
        }
    }

    pub fn calls(&self, now: Time, deputy: SocketAddr) -> bool {
        now - self.started < LENGTH && !self.answered.contains(&deputy)
    }

    /// Whether the first in `line` is absent and another is there to take its place. If none is, the
    /// machines may only be slow.
    pub fn passes_over_first(&self, now: Time, line: &[SocketAddr], own: SocketAddr) -> bool {
        let first_present = line.iter().position(|deputy| *deputy == own || self.answered.contains(deputy));
        now - self.started >= LENGTH && first_present.is_some_and(|place| place > 0)
    }
}
