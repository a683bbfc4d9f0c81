use larkspur_types::Time;

use super::quorum::Quorum;
use crate::timing::{INTAKE_UNHEARD_AFTER, MISSING_INTAKES_WAIT};

/// Decides when to stop waiting for the missing intakes, at the cost of every edge's cache.
#[derive(Default)]
pub(super) struct EraTimer {
    stuck_since: Option<Time>,
}

impl EraTimer {
    /// An era stands in for a lost purge, but nothing stands in for a lost change to the table. So the wait goes on
    /// while an edge holds a version that this intake lacks.
    pub fn is_due(&mut self, now: Time, own: u8, quorum: &Quorum, edges_version: u64) -> bool {
        let is_stuck = quorum.needs_era(now, Time::ZERO)
            && edges_version <= quorum.synced_version()
            && quorum.in_touch(now).all(|report| !report.has_majority);
        self.stuck_since = is_stuck.then(|| self.stuck_since.unwrap_or(now));
        // Two that drew at once would spoil each other's era, so lower indexes go first.
        let earlier = quorum.in_touch(now).filter(|report| !report.recovered && report.index < own).count();
        // A peer that has just been cut off still counts as in touch, and an era cannot be taken back.
        let due = self
            .stuck_since
            .map(|since| since + MISSING_INTAKES_WAIT + INTAKE_UNHEARD_AFTER * earlier as u32);
        due.is_some_and(|due| quorum.needs_era(now, due))
    }
}
