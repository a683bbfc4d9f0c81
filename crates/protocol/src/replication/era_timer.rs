use larkspur_types::Time;

use super::quorum::Quorum;
use crate::position::MAX_INTAKES;
use crate::timing::{INTAKE_UNHEARD_AFTER, MISSING_INTAKES_WAIT};

/// Decides when to stop waiting for the missing intakes, at the cost of every edge's cache.
#[derive(Default)]
pub(super) struct EraTimer {
    /// When each intake began to wait, as far as this one has seen.
    stuck_since: [Option<Time>; MAX_INTAKES],
}

impl EraTimer {
    /// An era stands in for a lost purge, but nothing stands in for a lost change to the table. So the wait goes on
    /// while this intake may lack one that a missing intake has.
    pub fn is_due(&mut self, now: Time, own: u8, quorum: &Quorum, may_lack_change: bool) -> bool {
        let is_stuck = quorum.needs_era(now, Time::ZERO)
            && (!may_lack_change || quorum.hears_everyone(now))
            && quorum.in_touch(now).all(|report| !report.has_majority);
        for (index, since) in (0..).zip(&mut self.stuck_since) {
            let waits = index == own || quorum.in_touch(now).any(|it| it.index == index && !it.recovered);
            *since = (is_stuck && waits).then(|| since.unwrap_or(now));
        }
        // A peer that has just been cut off still counts as in touch, and an era cannot be taken back.
        self.turn(own).is_some_and(|due| quorum.needs_era(now, due))
    }

    /// Two that drew at once would spoil each other's era. So lower indexes go first, and an intake also keeps clear
    /// of the turn of one that began to wait later.
    fn turn(&self, own: u8) -> Option<Time> {
        self.stuck_since[usize::from(own)]?;
        let mut turns: Vec<Time> = Vec::new();
        for &since in self.stuck_since[..=usize::from(own)].iter().flatten() {
            let mut turn = since + MISSING_INTAKES_WAIT + INTAKE_UNHEARD_AFTER * turns.len() as u32;
            while let Some(&other) =
                turns.iter().find(|&&other| (other - turn).max(turn - other) < INTAKE_UNHEARD_AFTER)
            {
                turn = other + INTAKE_UNHEARD_AFTER;
            }
            turns.push(turn);
        }
        turns.pop()
    }
}
