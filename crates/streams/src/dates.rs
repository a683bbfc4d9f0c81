//! Dates a frame, so that a late purge spares the copies that were fetched after it.
//!
//! A server that was cut off cannot order a purge and a fetch without trusting clocks. The origin can. So clocks only
//! choose between dropping a body and checking it once. A copy is served unchecked only if its last request to the
//! origin began after the server knew that the frame existed, and that needs no clock but the order of its own events.

use std::collections::VecDeque;
use std::time::Duration;

use larkspur_base::timing::DATING_MARGIN;
use larkspur_frame::FrameRef;
use larkspur_types::Time;
use larkspur_types::position::Position;
use larkspur_wire::{ClockReading, StreamVouch};

use crate::clock::most_drift;

/// Past this many, frames are dated later than they need be.
const MAX_MENTIONS: usize = 1024;

/// Two times on the server's own clock. For a prompt frame both are its arrival.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Dates {
    /// When clocks say that the frame was sealed, or a little later. Never after `heard_by`.
    pub drop_by: Time,
    /// The frame had been sealed by then, whatever any clock did.
    pub heard_by: Time,
}

impl Dates {
    /// `age` is how long ago clocks say that the frame was sealed.
    fn new(now: Time, age: Duration, heard_by: Time) -> Self {
        Self { drop_by: heard_by.min(now - age.saturating_sub(DATING_MARGIN)), heard_by }
    }
}

/// What grants have told a server of the frames that it lacks.
#[derive(Clone, Default)]
pub(crate) struct Mentions {
    named: VecDeque<Mention>,
    last_reading: Option<TimedReading>,
    /// The latest grantor's estimate, while the stream's own intake is silent.
    stand_in: Option<TimedReading>,
    /// The latest epoch whose clock a grant has shown.
    clock_epoch: u32,
    /// That epoch's intake is silent, and only a wall clock or another's word tells what its clock would show.
    is_clock_lost: bool,
}

/// An intake first named this position at `heard`, so its frame and all before it existed by then.
#[derive(Clone, Copy)]
struct Mention {
    position: Position,
    heard: Time,
    reading_before: Option<TimedReading>,
}

/// The stream's own intake read `clock` no sooner than `at`, on the server's clock.
#[derive(Clone, Copy)]
struct TimedReading {
    at: Time,
    clock: ClockReading,
}

impl TimedReading {
    /// `None` if the grantor has not heard the stream's own intake lately.
    fn of(asked: Time, vouch: &StreamVouch) -> Option<Self> {
        let micros = vouch.clock.micros.saturating_sub(1000 * u64::from(vouch.guessed_ms?));
        Some(Self { at: asked - vouch.guessed(), clock: ClockReading { micros, ..vouch.clock } })
    }

    /// A grantor whose clock has stopped gives an old reading for a new one. So `at` moves on only with the readings,
    /// and at most twice as fast.
    fn then(self, next: Self) -> Self {
        if next.clock.epoch != self.clock.epoch {
            return if next.clock.epoch > self.clock.epoch { next } else { self };
        }
        let Some(gain_us) = next.clock.micros.checked_sub(self.clock.micros) else { return self };
        Self { at: next.at - (next.at - self.at).saturating_sub(2 * Duration::from_micros(gain_us)), ..next }
    }

    /// If neither clock erred between this reading and the stamp, the frame is no older than this.
    fn age(self, now: Time, frame: FrameRef<'_>) -> Option<Duration> {
        let sealed_after = Duration::from_micros(frame.stamp_us.checked_sub(self.clock.micros)?);
        // A new epoch's clock goes on from the last one's.
        (frame.position.epoch() >= self.clock.epoch).then(|| (now - self.at).saturating_sub(sealed_after))
    }

    /// The same by a reading from after the stamp.
    fn age_in_hindsight(self, now: Time, frame: FrameRef<'_>) -> Option<Duration> {
        let sealed_before = Duration::from_micros(self.clock.micros.saturating_sub(frame.stamp_us));
        (frame.position.epoch() <= self.clock.epoch).then(|| (now - self.at) + sealed_before)
    }
}

impl Mentions {
    pub fn hear(&mut self, asked: Time, now: Time, vouch: &StreamVouch) {
        if self.named.back().is_none_or(|newest| newest.position < vouch.position) {
            self.named.truncate(MAX_MENTIONS - 1);
            let reading_before = self.last_reading;
            self.named.push_back(Mention { position: vouch.position, heard: now, reading_before });
        }
        if self.stand_in.is_none_or(|last| last.at <= asked) {
            self.stand_in =
                vouch.guessed_ms.is_none().then_some(TimedReading { at: asked, clock: vouch.clock });
        }
        if let Some(reading) = TimedReading::of(asked, vouch) {
            self.last_reading = Some(self.last_reading.map_or(reading, |last| last.then(reading)));
        }
        if vouch.clock.epoch >= self.clock_epoch {
            self.clock_epoch = vouch.clock.epoch;
            self.is_clock_lost = vouch.is_from_disk || self.last_reading.is_none();
        }
    }

    pub fn forget_through(&mut self, position: Position) {
        self.named.drain(..self.named.partition_point(|it| it.position <= position));
    }

    /// Dates a frame that is `age` old by the latest reading, and had come by `came`.
    ///
    /// A clock may have erred since the frame was sealed. So the reading from before it dates it too, and the later
    /// date counts. If clocks erred only one way between the two readings, that is never early. A silent intake gives
    /// no reading from after the frame, so the grantor's estimate stands in for that. A new process has no reading from
    /// before, so it allows for the most that healthy clocks can have drifted.
    ///
    /// Once the frame's epoch has ended, only wall clocks may have timed the gap to the next, and they can be set to
    /// anything. The frame then drops every copy from before it was heard of. So it does while its clock is lost.
    #[inline]
    pub fn date(&self, now: Time, frame: FrameRef<'_>, age: Duration, came: Time) -> Dates {
        let has_ended = frame.position.epoch() < self.clock_epoch.saturating_add(self.is_clock_lost.into());
        let age = if has_ended { Duration::ZERO } else { age };
        let stand_in = self.stand_in.and_then(|reading| reading.age_in_hindsight(now, frame));
        let by_after = stand_in.map_or(age, |it| it.min(age));
        let Some(first) = self.first_of(frame.position) else { return Dates::new(now, by_after, came) };
        let by_before = first.reading_before.and_then(|reading| reading.age(now, frame));
        let age = by_before.map_or(by_after - most_drift(by_after), |it| it.min(by_after));
        Dates::new(now, age, first.heard.min(came))
    }

    #[inline]
    fn first_of(&self, position: Position) -> Option<&Mention> {
        self.named.get(self.named.partition_point(|it| it.position < position))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(seconds: u64) -> Time {
        Time::ZERO + Duration::from_secs(seconds)
    }

    #[test]
    fn a_prompt_purge_has_one_date_and_a_late_one_two() {
        assert_eq!(
            Dates::new(at(100), DATING_MARGIN, at(100)),
            Dates { drop_by: at(100), heard_by: at(100) }
        );
        let late = Dates::new(at(100), Duration::from_secs(60), at(90));
        assert_eq!(late, Dates { drop_by: at(40) + DATING_MARGIN, heard_by: at(90) });
    }

    #[test]
    fn no_clock_drops_a_body_that_was_fetched_after_the_frame_was_heard_of() {
        assert_eq!(Dates::new(at(100), Duration::ZERO, at(90)), Dates { drop_by: at(90), heard_by: at(90) });
    }

    #[test]
    fn drift_in_an_absence_dates_no_frame_early_and_costs_nothing_with_a_reading_from_before() {
        let vouch = |sequence, seconds: f64| StreamVouch {
            position: Position::new(1, sequence),
            link: None,
            unsaved: 0,
            is_from_disk: false,
            clock: ClockReading { epoch: 1, micros: (seconds * 1e6) as u64 },
            guessed_ms: Some(0),
        };
        let (position, payload) = (Position::new(1, 2), larkspur_frame::Payload(&[][..]));
        let frame = larkspur_frame::Frame { stream: 0, position, skipped: 0, stamp_us: 100_000_000, payload };
        // The frame was sealed at 100 s. The stream's clock has gained 1.6 s in the 4,000 s since.
        let drop_by = |mut mentions: Mentions| {
            mentions.hear(at(4100), at(4100), &vouch(3, 4101.6));
            mentions.date(at(4100), frame, Duration::from_secs_f64(4001.6), at(4100)).drop_by
        };
        assert!((at(100)..at(101)).contains(&drop_by(Mentions::default())));
        let mut running = Mentions::default();
        running.hear(at(99), at(99), &vouch(1, 99.0));
        assert_eq!(drop_by(running), at(100) + DATING_MARGIN);
    }

    #[test]
    fn a_frame_is_never_dated_by_a_mention_of_an_earlier_position_however_many_there_are() {
        let (mut mentions, last) = (Mentions::default(), 3 * MAX_MENTIONS as u64);
        for second in 1..=last {
            let (position, clock) = (Position(10 * second), ClockReading::default());
            let vouch = StreamVouch {
                position,
                link: None,
                unsaved: 0,
                clock,
                is_from_disk: false,
                guessed_ms: None,
            };
            mentions.hear(at(0), at(second), &vouch);
        }
        assert_eq!(mentions.named.len(), MAX_MENTIONS);
        let heard = |position| mentions.first_of(Position(position)).map(|it| it.heard);
        assert_eq!([10, 11].map(heard), [Some(at(1)), Some(at(2))]);
        assert_eq!(heard(10 * last - 50), Some(at(last)));
        assert_eq!(heard(10 * last + 1), None);
    }
}
