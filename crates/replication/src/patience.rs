//! When a starting intake stops waiting for the missing ones, and how many epochs it then skips.

use std::time::Duration;

use larkspur_base::timing::{MISSING_INTAKES_WAIT, SLOW_INTAKES_WAIT};
use larkspur_types::Time;

use crate::quorum::{Basis, Quorum};

const HOUR: Duration = Duration::from_secs(3600);
const DAY: Duration = Duration::from_secs(24 * 3600);
/// A wall clock that has jumped ahead must not use up the epochs.
const GREATEST_AGE: Duration = Duration::from_secs(90 * 24 * 3600);

/// The wait is not for safety. It gives the missing intakes a moment in which to spare every server a sweep.
#[derive(Default)]
pub(super) struct Patience {
    waits_since: Option<Time>,
    /// It has skipped for a majority of recovered peers, and gives them until then to answer its new claim.
    recovered_awaited_until: Time,
}

impl Patience {
    pub fn has_run_out(&mut self, now: Time, quorum: &Quorum, lacks_table: bool) -> bool {
        let basis_since = |since: Time| {
            let is_present = |index| {
                let mut reports = quorum.in_touch(now);
                reports.any(|it| it.index == index && it.echo.is_some_and(|echo| echo.sent >= since))
            };
            quorum.basis_after_skip(is_present)
        };
        let basis = basis_since(Time::ZERO);
        if quorum.trusts_disks() {
            return basis.is_some();
        }
        // A majority that is at work needs no sweep, even if this intake reaches too little of it.
        let is_needless = basis == Some(Basis::Bare) && quorum.in_touch(now).any(|it| it.has_majority);
        let waits = basis.is_some() && !is_needless && !lacks_table;
        self.waits_since = waits.then(|| self.waits_since.unwrap_or(now));
        let is_answer_due = basis == Some(Basis::Bare) && quorum.awaits_live_peer(now);
        let wait = if is_answer_due { SLOW_INTAKES_WAIT } else { MISSING_INTAKES_WAIT };
        // A peer that has just been cut off still counts as in touch, so each must answer after the wait.
        let has_run_out = self.waits_since.and_then(|since| basis_since(since + wait)).is_some();
        if has_run_out && basis == Some(Basis::Recovered) {
            self.recovered_awaited_until = now + MISSING_INTAKES_WAIT;
        }
        has_run_out
    }

    /// The first answers to a claim always make a bare majority, and opening on those would cost a needless sweep.
    pub fn allows_opening(&self, now: Time, quorum: &Quorum) -> bool {
        now >= self.recovered_awaited_until || !quorum.has_only_bare_majority()
    }
}

/// More epochs than an index can have used since its disk last voted or skipped, which was `age` ago if that is known.
///
/// An index uses fewer than two epochs a second. Restarts do, and so does each skip together with its start's own claim.
/// So whatever a disk has forgotten adds up to less than one skip over the whole time.
/// A wrong clock can make it too few, which costs a [fork](larkspur_wire::Branch) and no wrong answer.
/// The count grows slowly after the first day, since there are only 16 million epochs.
pub(super) fn epochs_to_skip(age: Option<Duration>) -> u32 {
    let age = age.unwrap_or(HOUR).clamp(MISSING_INTAKES_WAIT, GREATEST_AGE);
    (2 * (age.min(DAY).as_secs() - 1) + age.saturating_sub(DAY).as_secs() / 30) as u32
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_skip_passes_all_that_were_made_within_its_age() {
        for (starts, outage_s) in [(1, 3.0), (3, 3.5), (1000, 3.0), (2, 2400.0), (23, 3600.0), (1, 1e6)] {
            let outage = Duration::from_secs_f64(outage_s);
            let forgotten = starts * (1 + epochs_to_skip(Some(outage)));
            let skipped = 1 + epochs_to_skip(Some(outage * starts + MISSING_INTAKES_WAIT + outage / 1000));
            assert!(skipped > forgotten, "{starts} starts, each after {outage_s} s");
        }
    }
}
