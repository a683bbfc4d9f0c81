//! The time by which records are dated and expire. One intake's wall clock that is days out must not lose any.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use parking_lot::RwLock;

use crate::record::wall_ms;
use crate::row::Range;

/// For expiry, to which smaller leaps of the clocks do no harm.
pub(crate) const TOLERANCE_MS: u64 = 3_600_000;
/// How long a reading counts, and how long a start waits for the first.
const PATIENCE: Duration = Duration::from_secs(600);

/// For tokens and dates. A wall clock that is this near the others' stands, since a reading can be so late.
pub const TOKENS_TOLERANCE_MS: u64 = 5000;

/// The [`AgreedClock::bounds`] at a majority's last answer. Like the wall clock, they are the whole process's.
static BOUNDS: RwLock<Option<[Moment; 2]>> = RwLock::new(None);

/// The earliest and the latest that the time can be, if most intakes' wall clocks are right. Tokens are made by the
/// first and work until the second, so that no wrong clock prolongs one. Where this machine's clock agrees, both are that.
pub fn time_bounds_ms() -> [u64; 2] {
    let now = Moment::now();
    let [earliest, latest] = BOUNDS.read().unwrap_or([now; 2]).map(|bound| bound.advanced_to(now));
    [earliest, latest].map(|bound| if bound.abs_diff(now.1) > TOKENS_TOLERANCE_MS { bound } else { now.1 })
}

/// The wall clock, unless most intakes' are to one side of it.
pub fn agreed_ms() -> u64 {
    let [earliest, latest] = time_bounds_ms();
    wall_ms().clamp(earliest, latest)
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
    /// With this intake, and with those that have given no reading.
    intakes: usize,
    /// The latest date in the other intakes' rows, as the file was found.
    pub copied_ms: Option<u64>,
    /// From the dates that purges got to the latest that the time may have been, until the file has that.
    pub disputed_ms: Option<Range>,
}

impl Default for AgreedClock {
    fn default() -> Self {
        Self {
            started: Moment::now(),
            others: BTreeMap::new(),
            intakes: 1,
            copied_ms: None,
            disputed_ms: None,
        }
    }
}

impl AgreedClock {
    pub fn learn(&mut self, now: Moment, others: &[(u8, Option<u64>)]) {
        self.intakes = others.len() + 1;
        self.others.retain(|known, _| others.iter().any(|(index, _)| index == known));
        self.others
            .extend(others.iter().filter_map(|&(index, wall_ms)| Some((index, Moment(now.0, wall_ms?)))));
    }

    /// Sets [`time_bounds_ms`].
    pub fn publish(&self, now: Moment) {
        *BOUNDS.write() = Some(self.bounds(now).map(|bound| Moment(now.0, bound)));
    }

    /// Any majority has a right clock, so the time is no earlier than all of one, and no later than all of another.
    fn bounds(&self, now: Moment) -> [u64; 2] {
        let (all, majority) = (self.readings(now), self.intakes / 2 + 1);
        all.len().checked_sub(majority).map_or([0, u64::MAX], |spare| [all[spare], all[majority - 1]])
    }

    /// The wall clock, unless most intakes' are far to one side of it. In a tie it yields only if it has stepped back,
    /// or is behind what the others had recorded before this process began.
    pub fn date_ms(&self, now: Moment) -> u64 {
        let (low, high) = self.medians(now);
        let is_behind =
            self.copied_ms.is_some_and(|copied_ms| copied_ms.saturating_sub(now.1) > TOKENS_TOLERANCE_MS);
        let agreed = if is_behind { high } else { now.1.max(self.started.advanced_to(now)).clamp(low, high) };
        if agreed.abs_diff(now.1) > TOKENS_TOLERANCE_MS { agreed } else { now.1 }
    }

    /// As [`Self::date_ms`]. It notes if the clocks in reach leave a later time open, since a search would then miss the purge.
    pub fn date_purge_ms(&mut self, now: Moment) -> u64 {
        let date_ms = self.date_ms(now);
        if let Some(latest) = self.latest_ms(now).filter(|&latest| latest > date_ms + TOKENS_TOLERANCE_MS) {
            self.disputed_ms =
                Some(self.disputed_ms.unwrap_or(Range::at(date_ms)).including(date_ms).including(latest));
        }
        date_ms
    }

    /// The latest that the time can be, if a majority's clocks have been read.
    pub fn latest_ms(&self, now: Moment) -> Option<u64> {
        Some(self.bounds(now)[1]).filter(|&latest| latest < u64::MAX)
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
        let all = self.readings(now);
        (all[(all.len() - 1) / 2], all[all.len() / 2])
    }

    /// In order, with this machine's own.
    fn readings(&self, now: Moment) -> Vec<u64> {
        let fresh = self.others.values().filter(|read| now.0 - read.0 < PATIENCE);
        let mut all = Vec::from_iter(fresh.map(|read| read.advanced_to(now)).chain([now.1]));
        all.sort_unstable();
        all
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
        clock.learn(now, &Vec::from_iter((1..).zip(others.iter().copied().map(Some))));
        (clock, now)
    }

    #[test]
    fn one_wrong_wall_clock_neither_dates_a_record_nor_expires_any() {
        for wrong in [MONTH_MS, 1_800_000, 6000].into_iter().flat_map(|by| [TRUE_MS - by, TRUE_MS + by]) {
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
    fn the_time_lies_within_the_bounds_whichever_intakes_have_been_heard() {
        for (intakes, wrong) in
            [3, 4, 7].into_iter().flat_map(|it| [(it, TRUE_MS - MONTH_MS), (it, TRUE_MS + MONTH_MS)])
        {
            // The wrong clocks are its own and those that it hears first.
            let shown = |index: u8| if index < (intakes - 1) / 2 { wrong } else { TRUE_MS };
            for heard in 1..=intakes {
                let (mut clock, now) = started(wrong, &[]);
                clock.learn(
                    now,
                    &Vec::from_iter((1..intakes).map(|index| (index, (index < heard).then(|| shown(index))))),
                );
                let [earliest, latest] = clock.bounds(now);
                assert!((earliest..=latest).contains(&TRUE_MS) && (heard < intakes || earliest == latest));
            }
        }
    }

    #[test]
    fn a_start_that_is_behind_its_own_file_dates_by_its_only_peer() {
        let (mut clock, now) = started(TRUE_MS - MONTH_MS, &[TRUE_MS]);
        clock.copied_ms = Some(TRUE_MS - 5);
        assert_eq!(clock.date_ms(now), TRUE_MS);
    }

    /// It sees just what it would if its own clock were right, and its peer's a month behind.
    #[test]
    #[should_panic(expected = "the record is misdated")]
    fn known_issue_a_start_on_a_wrong_wall_clock_beside_one_peer_misdates_records() {
        let (mut clock, now) = started(TRUE_MS + MONTH_MS, &[TRUE_MS]);
        clock.copied_ms = Some(TRUE_MS - 5);
        assert_eq!(clock.date_ms(now), TRUE_MS, "the record is misdated");
    }

    #[test]
    fn a_start_expires_nothing_by_a_wall_clock_that_no_other_has_borne_out() {
        let (mut clock, now) = started(TRUE_MS + MONTH_MS, &[]);
        clock.copied_ms = Some(TRUE_MS - 5);
        assert_eq!(clock.passed_ms(now), TRUE_MS - 5);
        // The others may be gone for good.
        assert_eq!(clock.passed_ms(Moment(now.0 + PATIENCE, now.1)), now.1);
        clock.learn(now, &[(1, Some(TRUE_MS))]);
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
