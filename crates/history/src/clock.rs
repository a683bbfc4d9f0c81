//! The time by which records are dated and expire. One intake's wall clock that is days out must not lose any.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use parking_lot::RwLock;
use serde::{Deserialize, Serialize};

use crate::record::wall_ms;

/// Readings arrive late, so a wall clock that is nearer than this to the others' stands.
pub(crate) const TOLERANCE_MS: u64 = 3_600_000;
/// How long a reading counts, and how long a start waits for the first.
const PATIENCE: Duration = Duration::from_secs(600);

/// For tokens. It is more than a reading can be late.
const TOKENS_TOLERANCE_MS: u64 = 5000;

/// The intakes' median, while they outvote this machine's wall clock. Like that clock, it is the whole process's.
static MEDIAN: RwLock<Option<Moment>> = RwLock::new(None);

/// The time by which tokens are made and expire, so that one wrong wall clock neither prolongs nor shortens any.
pub fn agreed_ms() -> u64 {
    let now = Moment::now();
    MEDIAN.read().filter(|median| now.0 - median.0 < PATIENCE).map_or(now.1, |it| it.advanced_to(now))
}

/// One intake's wall clock, as it tells the others.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct WallClockReading {
    pub stream: u8,
    pub wall_ms: u64,
}

/// By both of this machine's clocks.
#[derive(Clone, Copy)]
pub(crate) struct Moment(Instant, u64);

impl Moment {
    pub fn now() -> Self {
        Self(Instant::now(), wall_ms())
    }

    /// What the wall clock would show, had it not been stepped since.
    fn advanced_to(self, now: Self) -> u64 {
        self.1.saturating_add((now.0 - self.0).as_millis() as u64)
    }
}

pub(crate) struct AgreedClock {
    started: Moment,
    others: BTreeMap<u8, Moment>,
    /// The latest date in the other intakes' rows, as the file was found.
    pub copied_ms: Option<u64>,
}

impl Default for AgreedClock {
    fn default() -> Self {
        Self { started: Moment::now(), others: BTreeMap::new(), copied_ms: None }
    }
}

impl AgreedClock {
    pub fn learn(&mut self, now: Moment, reading: WallClockReading) {
        self.others.insert(reading.stream, Moment(now.0, reading.wall_ms));
    }

    /// Sets [`agreed_ms`].
    pub fn publish(&self, now: Moment) {
        let (low, high) = self.medians(now);
        let median = now.1.clamp(low, high);
        *MEDIAN.write() = (median.abs_diff(now.1) > TOKENS_TOLERANCE_MS).then_some(Moment(now.0, median));
    }

    /// The wall clock, unless most intakes' are far to one side of it. In a tie, a step back does not count.
    pub fn date_ms(&self, now: Moment) -> u64 {
        let (low, high) = self.medians(now);
        let agreed = now.1.max(self.started.advanced_to(now)).clamp(low, high);
        if agreed.abs_diff(now.1) > TOLERANCE_MS { agreed } else { now.1 }
    }

    /// A time that has surely come, since what expires does not come back.
    pub fn passed_ms(&self, now: Moment) -> u64 {
        let is_unchecked = self.others.is_empty() && now.0 - self.started.0 < PATIENCE;
        let bound = self.copied_ms.filter(|_| is_unchecked).unwrap_or(self.medians(now).0);
        // A wall clock that leaps ahead must not expire everything.
        bound.min(now.1).min(self.started.advanced_to(now))
    }

    /// The two are the same for an odd number of intakes.
    fn medians(&self, now: Moment) -> (u64, u64) {
        let fresh = self.others.values().filter(|read| now.0 - read.0 < PATIENCE);
        let mut all = Vec::from_iter(fresh.map(|read| read.advanced_to(now)).chain([now.1]));
        all.sort_unstable();
        (all[(all.len() - 1) / 2], all[all.len() / 2])
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MONTH_MS: u64 = 30 * 86_400_000;
    const TRUE_MS: u64 = 700 * MONTH_MS;

    /// A clock that has just started at `own_ms` and heard of `others`.
    fn started(own_ms: u64, others: &[u64]) -> (AgreedClock, Moment) {
        let now = Moment(Instant::now(), own_ms);
        let mut clock = AgreedClock { started: now, ..AgreedClock::default() };
        (1..)
            .zip(others)
            .for_each(|(stream, &wall_ms)| clock.learn(now, WallClockReading { stream, wall_ms }));
        (clock, now)
    }

    #[test]
    fn one_wrong_wall_clock_neither_dates_a_record_nor_expires_any() {
        for wrong in [TRUE_MS - MONTH_MS, TRUE_MS + MONTH_MS] {
            for (own, others) in [(wrong, [TRUE_MS; 2]), (TRUE_MS, [TRUE_MS, wrong])] {
                let (clock, now) = started(own, &others);
                assert_eq!(clock.date_ms(now), TRUE_MS);
                assert_eq!(clock.passed_ms(now), TRUE_MS.min(own));
            }
            let (clock, now) = started(TRUE_MS, &[wrong]);
            assert_eq!((clock.date_ms(now), clock.passed_ms(now)), (TRUE_MS, TRUE_MS.min(wrong)));
        }
        let (clock, now) = started(TRUE_MS, &[TRUE_MS - 500; 2]);
        assert_eq!(clock.date_ms(now), TRUE_MS);
    }

    #[test]
    fn a_start_expires_nothing_by_a_wall_clock_that_no_other_has_borne_out() {
        let (mut clock, now) = started(TRUE_MS + MONTH_MS, &[]);
        clock.copied_ms = Some(TRUE_MS - 5);
        assert_eq!(clock.passed_ms(now), TRUE_MS - 5);
        // The others may be gone for good.
        assert_eq!(clock.passed_ms(Moment(now.0 + PATIENCE, now.1)), now.1);
        clock.learn(now, WallClockReading { stream: 1, wall_ms: TRUE_MS });
        assert_eq!(clock.passed_ms(now), TRUE_MS);
    }

    #[test]
    fn a_wall_clock_that_steps_back_from_its_only_peers_dates_no_record_early() {
        let (clock, now) = started(TRUE_MS, &[TRUE_MS]);
        assert_eq!(clock.date_ms(Moment(now.0, TRUE_MS - MONTH_MS)), TRUE_MS);
    }

    /// Nothing tells a clock that has stepped back from a fast one that was put right.
    #[test]
    fn a_lone_wall_clock_is_believed_and_expires_nothing_else() {
        let (clock, now) = started(TRUE_MS, &[]);
        let now = Moment(now.0, TRUE_MS - MONTH_MS);
        assert_eq!([clock.date_ms(now), clock.passed_ms(now)], [now.1; 2]);
    }
}
