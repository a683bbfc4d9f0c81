//! Dates a frame: finds a local time that is no earlier than the frame was sealed.
//!
//! An intake stamps its frames with rising readings of its stream's clock, and nodes pass on the newest
//! reading that they have heard. Hearing a reading proves that every frame stamped up to it exists, so
//! "when this node first heard such a reading" is a safe date whatever any clock does. For a prompt frame
//! that is its arrival.
//!
//! After a gap that date is the end of the gap, and would remove copies that were fetched after the purge.
//! Only then are clocks used. The offset from the stream's clock to the local one is known on both sides
//! of the gap. If either clock ran fast, ran slow, jumped or stopped in between, the offset only moved one
//! way, so the greater of the two is at least what it was when the frame was sealed.
//!
//! A new epoch's clock goes on from the best estimate of the last one's, outage included. So a restart is no error.

use std::collections::VecDeque;
use std::time::Duration;

use larkspur_types::Time;

use crate::disk::ClockReading;
use crate::timing::{DATES_KEPT_FOR, DATING_MARGIN, DATING_RESOLUTION};
use crate::wire::{Cutoff, Lateness, StreamTime};

/// Past this the oldest are merged, which can only make dates later.
const MAX_INTERVALS: usize = 1024;
/// Too great for any date to rest on.
const UNKNOWN_OFFSET_US: i64 = i64::MAX;

/// A run of stamps, from the end of the interval before.
struct Interval {
    through: ClockReading,
    opened: Time,
    /// When `through` was first heard.
    heard: Time,
    /// The greatest offset seen at either end or in between.
    offset_us: i64,
}

/// What a node knows of the clock with which an intake stamps its frames.
pub(crate) struct StreamClock {
    /// The newest reading, and how old it was at `heard`, at least.
    newest: StreamTime,
    heard: Time,
    is_discounted: bool,
    /// Local time minus the stream's, as of that reading. Delay on the way makes it greater, which is safe.
    offset_us: i64,
    /// The offset before it last rose sharply after a silence, until readings have gone on for a while after that.
    steady_us: Option<i64>,
    rose: Time,
    /// When any reading was last heard, new or not.
    observed: Time,
    /// Until the next fresh reading.
    hearsay: Option<Hearsay>,
    intervals: VecDeque<Interval>,
    /// On a restarted intake, until the stream's next epoch.
    restart: Option<Restart>,
}

/// An old reading that raised the offset. A relay whose clock lost time understates an age, and so overstates that.
struct Hearsay {
    heard: Time,
    /// The newest reading before it, and the greatest offset that rests on that one.
    after: ClockReading,
    before_us: i64,
}

/// Two views of where a stream's clock has got to, each as an offset to the local clock.
struct Restart {
    epoch: u32,
    /// By this intake's disk and wall clock.
    stored_us: i64,
    /// Of all that other nodes have said, what is nearest to that.
    nearest_us: Option<i64>,
}

impl StreamClock {
    /// Starts from an estimate that was stored `age` ago. It counts as the epoch's earliest reading, so any
    /// node that has kept running overrules it.
    pub fn restored(estimate: ClockReading, age: Duration, now: Time) -> Self {
        let age_ms = (estimate.micros / 1000).saturating_add(age.as_millis() as u64);
        let newest = StreamTime { reading: ClockReading { micros: 0, ..estimate }, age_ms };
        let stored_us = offset_us(now, newest.estimate_us());
        let restart =
            (estimate.epoch > 0).then_some(Restart { epoch: estimate.epoch, stored_us, nearest_us: None });
        let intervals = VecDeque::new();
        Self {
            newest,
            heard: now,
            is_discounted: false,
            offset_us: UNKNOWN_OFFSET_US,
            steady_us: None,
            rose: now,
            observed: now,
            hearsay: None,
            intervals,
            restart,
        }
    }

    pub fn reading(&self) -> ClockReading {
        self.newest.reading
    }

    pub fn time(&self, now: Time) -> StreamTime {
        let held_ms = (now - self.heard).as_millis() as u64;
        StreamTime { age_ms: self.newest.age_ms.saturating_add(held_ms), ..self.newest }
    }

    /// Counts none of the time for which the reading has been held so far. A peer's count may replace it.
    pub fn discount_age(&mut self, now: Time) {
        (self.heard, self.is_discounted) = (now, true);
    }

    /// Takes a reading that the stream's intake made at some moment before `now`.
    pub fn observe(&mut self, now: Time, time: StreamTime) {
        self.restart.take_if(|restart| restart.epoch < time.reading.epoch);
        if let Some(restart) = self.restart.as_mut().filter(|restart| restart.epoch == time.reading.epoch) {
            let views = restart.nearest_us.into_iter().chain([offset_us(now, time.estimate_us())]);
            restart.nearest_us = views.min_by_key(|view_us| view_us.abs_diff(restart.stored_us));
        }
        let (before_us, reported_us) = (self.offset_us, offset_us(now, time.estimate_us()));
        let silence = now - std::mem::replace(&mut self.observed, now);
        let is_repeat = time.reading == self.newest.reading;
        if let Some(steady_us) = self.steady_us.take_if(|&mut it| is_repeat && agrees(reported_us, it)) {
            // The rise was only the time that the reading had waited in this node's queue.
            self.offset_us = before_us.min(steady_us);
        }
        if is_repeat && self.is_discounted && time.age_ms > self.time(now).age_ms {
            (self.newest, self.heard, self.is_discounted) = (time, now, false);
        }
        if time.reading <= self.newest.reading {
            return;
        }
        self.is_discounted = false;
        // A silent intake's last reading is old, and the offset that it shows is too great by its age. But
        // that age was measured by other nodes' clocks, so it may keep the offset from rising and no more.
        let first_hand_us = offset_us(now, time.reading.micros);
        let before_us = before_us.min(self.review_hearsay(now, time, before_us));
        (self.newest, self.heard, self.offset_us) = (time, now, before_us.clamp(reported_us, first_hand_us));
        let offset_us = before_us.max(self.offset_us);
        if reported_us > before_us && !agrees(reported_us, before_us) {
            // A reading can have waited in this node's queue only while the node heard nothing. A greater
            // rise is time that the stream's clock has truly lost, and must never be undone.
            let may_have_waited =
                reported_us.abs_diff(before_us) <= (silence + DATING_MARGIN).as_micros() as u64;
            (self.steady_us, self.rose) = (may_have_waited.then_some(before_us), now);
        } else if now - self.rose > DATES_KEPT_FOR {
            self.steady_us = None;
        }
        self.intervals.push_back(Interval { through: time.reading, opened: now, heard: now, offset_us });
        match self.intervals.len() {
            count @ 2.. if now - self.intervals[count - 2].opened < DATING_RESOLUTION => {
                self.merge_into(count - 2)
            }
            // The oldest interval has no offset to date by, so nothing is merged into it.
            MAX_INTERVALS.. => self.merge_into(1),
            _ => {}
        }
    }

    /// When a gap ends, an old reading can outrun a fresh one by a moment. Frames are then dated as if it had been
    /// lost on the way. Returns the most that the offset before this new reading can have been.
    fn review_hearsay(&mut self, now: Time, time: StreamTime, before_us: i64) -> i64 {
        self.hearsay.take_if(|hearsay| now - hearsay.heard > DATING_MARGIN);
        if Duration::from_millis(time.age_ms) > DATING_MARGIN {
            if offset_us(now, time.estimate_us()) > before_us {
                let before_us = self.intervals.back().map_or(before_us, |last| last.offset_us.max(before_us));
                self.hearsay.get_or_insert(Hearsay { heard: now, after: self.newest.reading, before_us });
            }
            return UNKNOWN_OFFSET_US;
        }
        let Some(hearsay) = self.hearsay.take() else { return UNKNOWN_OFFSET_US };
        let most_us = hearsay.before_us.max(offset_us(now, time.reading.micros));
        // An interval that was opened earlier has other readings in it.
        let since = self.intervals.iter_mut().rev().take_while(|it| it.opened >= hearsay.heard);
        since.filter(|it| it.through > hearsay.after).for_each(|it| it.offset_us = it.offset_us.min(most_us));
        most_us
    }

    /// Takes a stamp from a log, and keeps the estimate. A [`Lateness`] is rounded, and would lower it each time.
    pub fn observe_stored(&mut self, now: Time, reading: ClockReading) {
        let age_ms = self.time(now).estimate_us().saturating_sub(reading.micros) / 1000;
        self.observe(now, StreamTime { reading, age_ms });
    }

    fn merge_into(&mut self, index: usize) {
        if let Some(Interval { through, heard, offset_us, .. }) = self.intervals.remove(index + 1) {
            let first = &mut self.intervals[index];
            *first = Interval { through, heard, offset_us: offset_us.max(first.offset_us), ..*first };
        }
    }

    /// Where the stream's next epoch starts. The other nodes' views outvote a wrong wall clock, and the wall
    /// clock picks among them, so that no one clock decides.
    pub fn next_epoch_us(&self, now: Time) -> u64 {
        match self.restart.as_ref().and_then(|restart| restart.nearest_us) {
            Some(offset_us) => (now.as_nanos() / 1000).saturating_sub_signed(offset_us),
            None if self.restart.is_some() => self.time(now).estimate_us(),
            // With no disk there is only one node's word, and each hop has left out its time on the wire.
            None => self.time(now).estimate_us().saturating_add(DATING_MARGIN.as_micros() as u64 / 2),
        }
    }

    /// How long ago a frame with this stamp was sealed, by the estimate.
    pub fn lateness(&self, now: Time, stamp_us: u64) -> Lateness {
        Lateness::new(Duration::from_micros(self.time(now).estimate_us().saturating_sub(stamp_us)))
    }

    /// The estimated age of a frame from before the first reading that this node heard, whose date says nothing of it.
    pub fn age_before_start(&self, now: Time, stamp: ClockReading) -> Option<Duration> {
        let is_earlier = self.intervals.front().is_some_and(|first| stamp < first.through);
        is_earlier.then(|| Duration::from_millis(self.lateness(now, stamp.micros).millis()))
    }

    /// A local time no earlier than the frame with this stamp was sealed, or than this node first heard a reading.
    pub fn date(&self, now: Time, stamp: ClockReading) -> Time {
        let index = self.intervals.partition_point(|interval| interval.through < stamp);
        self.intervals.get(index).map_or(now, |interval| {
            let local_us = stamp.micros.saturating_add_signed(interval.offset_us);
            let by_clocks = Time::ZERO + Duration::from_micros(local_us) + DATING_MARGIN;
            by_clocks.max(self.intervals[0].opened).min(interval.heard)
        })
    }

    /// The frames that [`Self::date`] would put before `time`, or most of them.
    pub fn sealed_before(&self, time: Time) -> Cutoff {
        let local_us = (time - DATING_MARGIN).as_nanos() / 1000;
        let heard_since = self.intervals.iter().filter(|interval| interval.heard >= time);
        let before_us = heard_since.map(|interval| local_us.saturating_sub_signed(interval.offset_us)).min();
        let newest = self.intervals.back().map_or(ClockReading::default(), |interval| interval.through);
        Cutoff { newest, before_us: before_us.unwrap_or(u64::MAX) }
    }

    /// Frames whose readings were heard before `time` share an interval from now on. They keep an offset, because
    /// a refused purge can turn up long after a confirmation. So they do not take on a much greater, earlier one.
    pub fn forget_before(&mut self, time: Time) {
        let mut index = 1;
        while let Some(next) = self.intervals.get(index + 1).filter(|next| next.heard < time) {
            if self.intervals[index].offset_us.saturating_sub(next.offset_us)
                > DATING_MARGIN.as_micros() as i64
            {
                index += 1;
            } else {
                self.merge_into(index);
            }
        }
    }
}

/// Ages leave out time on the wire, and a late frame's leaves out the margin, so they err mostly one way.
fn agrees(reported_us: i64, known_us: i64) -> bool {
    let margin_us = DATING_MARGIN.as_micros() as i64;
    (-margin_us..=3 * margin_us).contains(&reported_us.saturating_sub(known_us))
}

fn offset_us(local: Time, stream_us: u64) -> i64 {
    ((local.as_nanos() / 1000) as i64).saturating_sub_unsigned(stream_us)
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    const SECOND_US: u64 = 1_000_000;

    fn at(micros: u64) -> Time {
        Time::from_nanos(1000 * micros)
    }

    fn stamp(micros: u64) -> ClockReading {
        ClockReading { epoch: 1, micros }
    }

    /// Has heard the stream's clock at 100 s, when its own showed 500 s.
    fn listening() -> StreamClock {
        let mut clock = StreamClock::restored(ClockReading::default(), Duration::ZERO, Time::ZERO);
        clock.observe(at(499 * SECOND_US), stamp(99 * SECOND_US).into());
        clock.observe(at(500 * SECOND_US), stamp(100 * SECOND_US).into());
        clock
    }

    #[test]
    fn a_prompt_frame_is_dated_on_arrival_however_little_its_stamp_has_risen() {
        let (mut clock, frame, now) = (listening(), stamp(100 * SECOND_US + 1), at(600 * SECOND_US));
        clock.observe(now, frame.into());
        assert_eq!(clock.date(now, frame), now);
    }

    #[test]
    fn a_late_frame_is_dated_when_it_was_sealed() {
        let (mut clock, heal) = (listening(), at(800 * SECOND_US));
        clock.observe(heal, stamp(400 * SECOND_US).into());
        assert_eq!(clock.date(heal, stamp(150 * SECOND_US)), at(550 * SECOND_US) + DATING_MARGIN);
    }

    #[test]
    fn so_is_a_late_frame_of_an_intake_that_has_since_died() {
        let (mut clock, heal) = (listening(), at(800 * SECOND_US));
        clock.observe(heal, StreamTime { reading: stamp(200 * SECOND_US), age_ms: 200_000 });
        assert_eq!(clock.date(heal, stamp(150 * SECOND_US)), at(550 * SECOND_US) + DATING_MARGIN);
    }

    #[test]
    fn no_age_that_another_node_reports_makes_a_date_earlier() {
        let (mut clock, heal) = (listening(), at(800 * SECOND_US));
        clock.observe(at(501 * SECOND_US), StreamTime { reading: stamp(101 * SECOND_US), age_ms: 50_000 });
        clock.observe(heal, StreamTime { reading: stamp(200 * SECOND_US), age_ms: u64::MAX });
        assert_eq!(clock.date(heal, stamp(150 * SECOND_US)), at(550 * SECOND_US) + DATING_MARGIN);
    }

    #[test]
    fn nor_does_one_undo_a_freeze_of_the_intake_that_this_node_saw() {
        let mut clock = listening();
        // Peers repeat the last reading through a freeze of 2 s, and the node is cut off just after it.
        for age_ms in (100..2000).step_by(100) {
            clock.observe(
                at(500 * SECOND_US + 1000 * age_ms),
                StreamTime { reading: stamp(100 * SECOND_US), age_ms },
            );
        }
        clock.observe(at(502 * SECOND_US), stamp(100 * SECOND_US + 1).into());
        let heal = at(522 * SECOND_US);
        for reading in [stamp(100 * SECOND_US + 1), stamp(101 * SECOND_US)] {
            let age_ms = 121_500 - reading.micros / 1000;
            clock.observe(heal, StreamTime { reading, age_ms });
        }
        assert!(clock.date(heal, stamp(101 * SECOND_US)) >= at(503 * SECOND_US));
    }

    #[test]
    fn an_understated_age_gives_way_only_to_a_fresh_reading_that_follows_at_once() {
        for (wait_ms, age_ms, lost_s, date_s) in
            [(30, 0, 0, 550), (250, 0, 0, 550), (251, 0, 0, 554), (30, 251, 0, 554), (30, 0, 2, 552)]
        {
            let (mut clock, heal_us) = (listening(), 800 * SECOND_US);
            // The relay's clock stopped for 4 of the 290 s for which it held this reading.
            clock.observe(at(heal_us), StreamTime { reading: stamp(110 * SECOND_US), age_ms: 286_000 });
            let (now, reading) = (heal_us + 1000 * wait_ms, (400 - lost_s) * SECOND_US + 1000 * wait_ms);
            clock.observe(at(now), StreamTime { reading: stamp(reading), age_ms });
            let date = clock.date(at(now), stamp(150 * SECOND_US));
            assert_eq!(date, at(date_s * SECOND_US) + DATING_MARGIN, "{wait_ms} {age_ms} {lost_s}");
        }
    }

    #[test]
    fn no_frame_is_dated_before_the_first_reading_even_if_the_streams_clock_began_again() {
        let (mut clock, now, reading) =
            (listening(), at(501 * SECOND_US), |micros| ClockReading { epoch: 2, micros });
        clock.observe(now, reading(101 * SECOND_US).into());
        assert_eq!(clock.date(now, reading(0)), at(499 * SECOND_US));
    }

    #[test]
    fn a_discounted_age_gives_way_to_a_peers_and_no_other_does() {
        let (mut clock, now) = (listening(), at(590 * SECOND_US));
        let told = |age_ms| StreamTime { reading: stamp(100 * SECOND_US), age_ms };
        clock.observe(now, told(200_000));
        assert_eq!(clock.time(now).age_ms, 90_000);
        clock.discount_age(now);
        clock.observe(now, told(30_000));
        assert_eq!(clock.time(now).age_ms, 30_000);
    }

    #[test]
    fn a_forgotten_interval_does_not_borrow_the_offset_of_a_later_one() {
        let mut clock = listening();
        // The stream's clock jumps ahead by 50 s.
        (1..9).for_each(|s| clock.observe(at((500 + s) * SECOND_US), stamp((150 + s) * SECOND_US).into()));
        clock.forget_before(at(505 * SECOND_US));
        assert_eq!(
            clock.date(at(509 * SECOND_US), stamp(100 * SECOND_US)),
            at(500 * SECOND_US) + DATING_MARGIN
        );
    }

    #[test]
    fn nor_that_of_an_earlier_one() {
        let mut clock = listening();
        // This node wakes from a pause of 18 s to an old reading.
        clock.observe(at(518 * SECOND_US), stamp(100 * SECOND_US + 1).into());
        (19..40).for_each(|s| clock.observe(at((500 + s) * SECOND_US), stamp((100 + s) * SECOND_US).into()));
        clock.forget_before(at(539 * SECOND_US));
        assert_eq!(
            clock.date(at(540 * SECOND_US), stamp(125 * SECOND_US)),
            at(525 * SECOND_US) + DATING_MARGIN
        );
    }

    #[test]
    fn an_intake_with_no_disk_allows_for_the_time_that_its_last_reading_spent_on_wires() {
        let true_us = 100 * SECOND_US + 300_000;
        let error_us = listening().next_epoch_us(at(500 * SECOND_US)).abs_diff(true_us);
        assert!(Duration::from_micros(error_us) < DATING_MARGIN);
    }

    #[test]
    fn memory_is_bounded_while_nothing_is_forgotten() {
        let (mut clock, heal_s) = (listening(), 800);
        (0..5000).for_each(|s| {
            clock.observe(at((heal_s + s) * SECOND_US), stamp((400 + s) * SECOND_US).into());
        });
        assert!(clock.intervals.len() < MAX_INTERVALS);
        assert_eq!(
            clock.date(at(6000 * SECOND_US), stamp(150 * SECOND_US)),
            at(550 * SECOND_US) + DATING_MARGIN
        );
    }

    #[test]
    fn readings_that_share_an_interval_share_the_greater_offset() {
        let (mut clock, heal) = (listening(), at(800 * SECOND_US));
        // One peer has an old reading. The next shows that the stream's clock has lost 100 s since.
        clock.observe(heal, StreamTime { reading: stamp(110 * SECOND_US), age_ms: 290_000 });
        clock.observe(heal, stamp(300 * SECOND_US).into());
        let later = at(900 * SECOND_US);
        assert_eq!(clock.date(later, stamp(150 * SECOND_US)), at(650 * SECOND_US) + DATING_MARGIN);
    }

    #[test]
    fn a_busy_stream_takes_ten_intervals_a_second() {
        let mut clock = listening();
        let before = clock.intervals.len();
        for micros in (SECOND_US..3 * SECOND_US).step_by(2000) {
            clock.observe(at(500 * SECOND_US + micros), stamp(100 * SECOND_US + micros).into());
        }
        assert_eq!(clock.intervals.len() - before, 20);
    }

    proptest! {
        /// Each step is a true duration, the percentage of it that one clock counts, whether the
        /// reading at its end is heard at once, and how far back old dates are then forgotten.
        #[test]
        fn no_one_way_error_of_either_clock_dates_a_frame_early(
            steps in prop::collection::vec((1..20 * SECOND_US, 0..=100u64, any::<bool>(), prop::option::of(0..30 * SECOND_US)), 1..40),
            (is_local, is_fast) in any::<(bool, bool)>(),
        ) {
            let (mut clock, mut local_us, mut stream_us) = (listening(), 500 * SECOND_US, 100 * SECOND_US);
            let mut sealed = Vec::new();
            for (true_us, percent, is_heard, kept_us) in steps {
                let erring_us = true_us * if is_fast { 100 + 10 * percent } else { percent } / 100;
                local_us += if is_local { erring_us } else { true_us };
                stream_us += if is_local { true_us } else { erring_us.max(1) };
                sealed.push((at(local_us), stamp(stream_us)));
                if is_heard {
                    clock.observe(at(local_us), stamp(stream_us).into());
                }
                kept_us.inspect(|kept_us| clock.forget_before(at(local_us - kept_us)));
            }
            for &(time, stamp) in &sealed {
                prop_assert!(clock.date(at(local_us), stamp) >= time);
                let cutoff = clock.sealed_before(time);
                prop_assert!(sealed.iter().all(|&(other, stamp)| other < time || !cutoff.admits(stamp)));
            }
        }
    }
}
