//! A member's failure detector, after SWIM. A head is alive while it answers, and suspect once it does not.
//! It is dead when no standby can vouch for it either.

use std::net::SocketAddr;
use std::time::Duration;

use larkspur_types::Time;

use crate::timing::DEAD_AFTER;

/// Lasts while the head is suspect.
pub(super) struct Suspicion {
    since: Time,
    /// When each standby last answered a probe, and when one last vouched for the head.
    heard: Vec<(SocketAddr, Time)>,
    /// The standby that grants leases in the head's place.
    pub grantor: Option<SocketAddr>,
}

impl Suspicion {
    pub fn new(since: Time) -> Self {
        Self { since, heard: Vec::new(), grantor: None }
    }

    pub fn hear(&mut self, now: Time, node: SocketAddr) {
        self.heard.retain(|&(earlier, _)| earlier != node);
        self.heard.push((node, now));
    }

    /// The first standby that answers. Unless others still hear the head, it must be one that would take over before
    /// this member. Its grants show its clock, so it is passed over if that has stopped.
    pub fn choose_grantor(
        &mut self,
        now: Time,
        (head, own): (SocketAddr, SocketAddr),
        standbys: &[SocketAddr],
    ) {
        let is_heard = |node| self.has_heard(now, node, DEAD_AFTER);
        let mut line = standbys.iter().copied().take_while(|&standby| standby != own || is_heard(head));
        self.grantor = line
            .find(|&standby| standby != head && is_heard(standby))
            .filter(|_| now - self.since > DEAD_AFTER);
    }

    fn last_heard(&self, node: SocketAddr) -> Option<Time> {
        self.heard.iter().find(|&&(heard, _)| heard == node).map(|&(_, at)| at)
    }

    pub fn has_heard(&self, now: Time, node: SocketAddr, within: Duration) -> bool {
        self.last_heard(node).is_some_and(|at| now - at <= within)
    }

    pub fn silence(&self, now: Time, node: SocketAddr) -> Duration {
        now - self.last_heard(node).unwrap_or(self.since)
    }
}
