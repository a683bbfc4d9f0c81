//! What a node knows of every stream: which frames it holds, the recent ones themselves, and their ages.

mod clock;
mod history;

use std::sync::Arc;
use std::time::Duration;

use larkspur_types::Time;

use crate::disk::{ClockReading, Stored};
use crate::frame::{CHUNK_FRAMES, Frame, FrameRef, Payload, PayloadPool};
use crate::position::{PerIntake, Position, Positions};
use crate::span::{Span, SpanSet};
use crate::timing::{DATES_KEPT_FOR, FRAME_FRESH_FOR};
use crate::wire::{Digest, Lateness, StreamDigest, StreamTime};
use clock::StreamClock;
use history::History;

const MAX_HISTORY_BYTES: usize = 32 << 20;

/// A quiet stream's last chunk stays however old it is, because it may be on no intake's disk yet.
const ALWAYS_KEPT_FRAMES: usize = CHUNK_FRAMES as usize;

/// A longer gap is better read in chunks than pulled frame by frame.
pub(crate) const LONG_GAP_FRAMES: u64 = 4 * CHUNK_FRAMES;

/// Past this many holes a frame that would make another is ignored, to be fetched again later.
const MAX_HOLES: usize = 1 << 16;

pub(crate) struct Stream {
    pub held: SpanSet,
    pub history: History,
    pub clock: StreamClock,
}

impl Stream {
    /// How many positions lie between its prefix and the goal.
    pub fn behind(&self, goal: Position) -> u64 {
        goal.0.saturating_sub(self.held.prefix().0)
    }
}

pub(crate) struct Streams(Vec<Stream>, Option<Arc<dyn PayloadPool>>);

/// A frame that the node did not hold before.
pub(crate) struct Arrival {
    pub frame: Frame,
    /// A local time no earlier than it was sealed.
    pub issued_by: Time,
    /// About how long ago that was.
    pub late: Duration,
    /// Positions that it has just shown to be missing.
    pub overtook: Span,
}

impl Streams {
    pub fn new(stored: &Stored, now: Time) -> Self {
        let streams = stored.held.iter().zip(&stored.marks.clocks).map(|(held, &reading)| {
            let mut history = History::default();
            history.raise_floor(held.highest());
            Stream {
                held: held.clone(),
                history,
                clock: StreamClock::restored(reading, stored.marks_age, now),
            }
        });
        Self(streams.collect(), None)
    }

    pub fn share_payloads(&mut self, pool: Arc<dyn PayloadPool>) {
        self.1 = Some(pool);
    }

    pub fn count(&self) -> usize {
        self.0.len()
    }

    pub fn get(&self, stream: u8) -> &Stream {
        &self.0[usize::from(stream)]
    }

    pub fn iter(&self) -> impl Iterator<Item = (u8, &Stream)> {
        (0..).zip(&self.0)
    }

    pub fn prefixes(&self) -> Positions {
        self.0.iter().map(|stream| stream.held.prefix()).collect()
    }

    pub fn covers(&self, positions: &Positions) -> bool {
        self.0.iter().zip(positions.iter()).all(|(stream, &position)| stream.held.prefix() >= position)
    }

    pub fn accept(&mut self, now: Time, frame: FrameRef<'_>, late: Lateness) -> Option<Arrival> {
        let stream = &mut self.0[usize::from(frame.stream)];
        let span = frame.span();
        if stream.held.contains(span) {
            return None;
        }
        let overtook = Span { after: stream.held.highest(), through: span.after };
        if !overtook.is_empty() && stream.held.above().len() >= MAX_HOLES {
            return None;
        }
        stream.held.insert(span);
        let stamp = ClockReading::of(&frame);
        stream.clock.observe(now, StreamTime { reading: stamp, age_ms: late.millis() });
        let frame = self.1.as_ref().map_or_else(|| frame.owned(), |pool| frame.with(pool.share(frame)));
        let issued_by = stream.clock.date(now, stamp);
        debug_assert!(issued_by <= now, "a frame is dated in the future");
        // A node that has just started dates frames later than others do, and must not make them look fresher.
        let told = Duration::from_millis(late.millis());
        let late = stream.clock.age_before_start(now, stamp).unwrap_or(now - issued_by).max(told);
        if late < FRAME_FRESH_FOR || stream.held.highest().0 - frame.position.0 < CHUNK_FRAMES {
            stream.history.insert(frame.clone());
        } else {
            stream.history.raise_floor(frame.position);
        }
        Some(Arrival { frame, issued_by, late, overtook })
    }

    /// Takes a frame that has lost the purges which cannot concern this node. It is not kept, since others need those.
    pub fn accept_sifted(&mut self, now: Time, frame: FrameRef<'_>) -> Option<Arrival> {
        let Stream { held, history, clock } = &mut self.0[usize::from(frame.stream)];
        let span = frame.span();
        if held.contains(span) || span.after > held.highest() && held.above().len() >= MAX_HOLES {
            return None;
        }
        let is_applied = held.contains(Span { after: frame.position.previous(), ..span });
        let frame = if is_applied { FrameRef { payload: Payload(&[]), ..frame } } else { frame };
        held.insert(span);
        history.raise_floor(frame.position);
        let (issued_by, overtook) =
            (clock.date(now, ClockReading::of(&frame)), Span { through: span.after, ..span });
        Some(Arrival { frame: frame.owned(), issued_by, late: now - issued_by, overtook })
    }

    /// Counts everything up to `through` as held, without having it.
    pub fn skip(&mut self, stream: u8, through: Position) {
        let stream = &mut self.0[usize::from(stream)];
        stream.held.insert(Span { after: Position(0), through });
        stream.history.raise_floor(through);
    }

    /// The same for every stream.
    pub fn skip_to(&mut self, positions: &Positions) {
        (0..).zip(positions.iter()).for_each(|(stream, &through)| self.skip(stream, through));
    }

    pub fn clock_mut(&mut self, stream: u8) -> &mut StreamClock {
        &mut self.0[usize::from(stream)].clock
    }

    pub fn observe_clocks(&mut self, now: Time, times: impl Iterator<Item = StreamTime>) {
        self.0.iter_mut().zip(times).for_each(|(stream, time)| stream.clock.observe(now, time));
    }

    pub fn clocks(&self, now: Time) -> PerIntake<StreamTime> {
        self.0.iter().map(|stream| stream.clock.time(now)).collect()
    }

    /// For a node whose clock races. An age that is too great could hide what a silent intake's clock had lost, and
    /// make others date its frames too early. One that is too small only costs them a fetch.
    pub fn discount_ages(&mut self, now: Time) {
        self.0.iter_mut().for_each(|stream| stream.clock.discount_age(now));
    }

    /// Every frame acknowledged before `as_of` is held, so older ones need no exact date.
    pub fn forget_dates(&mut self, as_of: Time) {
        self.0.iter_mut().for_each(|stream| stream.clock.forget_before(as_of - DATES_KEPT_FOR));
    }

    pub fn digest(&self, now: Time) -> Digest {
        let digest =
            |stream: &Stream| StreamDigest::new(&stream.held, stream.history.floor(), stream.clock.time(now));
        self.0.iter().map(digest).collect()
    }

    pub fn history_bytes(&self) -> usize {
        self.0.iter().map(|stream| stream.history.bytes()).sum()
    }

    pub fn trim_history(&mut self, now: Time, keep: Duration) {
        for Stream { history, clock, .. } in &mut self.0 {
            let expired_us = clock.time(now).estimate_us().saturating_sub(keep.as_micros() as u64);
            while history.len() > ALWAYS_KEPT_FRAMES
                && history.oldest().is_some_and(|frame| frame.stamp_us < expired_us)
            {
                history.drop_oldest();
            }
        }
        while self.history_bytes() > MAX_HISTORY_BYTES {
            self.0
                .iter_mut()
                .map(|stream| &mut stream.history)
                .max_by_key(|history| history.bytes())
                .map(History::drop_oldest);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::frame::Payload;

    #[test]
    fn a_frame_from_long_before_the_first_reading_is_dated_by_that_but_is_not_fresh() {
        let now = Time::ZERO + Duration::from_secs(500);
        let mut streams = Streams::new(&Stored::empty(1), now);
        streams.observe_clocks(now, [ClockReading { epoch: 1, micros: 90_000_000 }.into()].into_iter());
        let position = Position::new(1, 5);
        let frame = Frame { stream: 0, position, skipped: 0, stamp_us: 30_000_000, payload: Payload(&[]) };
        let arrival = streams.accept(now, frame, Lateness::default()).unwrap();
        assert_eq!((arrival.issued_by, arrival.late), (now, Duration::from_secs(60)));
    }

    #[test]
    fn a_node_that_started_while_the_intake_was_silent_passes_on_the_lateness_that_it_was_told() {
        let (now, late) = (Time::ZERO + Duration::from_secs(500), Duration::from_secs(20));
        let mut streams = Streams::new(&Stored::empty(1), now);
        let reading = ClockReading { epoch: 1, micros: 90_000_000 };
        streams.observe_clocks(now, [StreamTime { reading, age_ms: 21_000 }].into_iter());
        let position = Position::new(1, 5);
        let frame = Frame { stream: 0, position, skipped: 0, stamp_us: 91_000_000, payload: Payload(&[]) };
        assert_eq!(streams.accept(now, frame, Lateness::new(late)).unwrap().late, late);
    }

    const NOW: Time = Time::from_nanos(500_000_000_000);
    const CLOCK_US: u64 = 90_000_000;

    fn following_a_clock() -> Streams {
        let mut streams = Streams::new(&Stored::empty(1), NOW);
        streams.observe_clocks(NOW, [ClockReading { epoch: 1, micros: CLOCK_US }.into()].into_iter());
        streams
    }

    /// Returns whether the frame was taken.
    fn offer(streams: &mut Streams, number: u64, age: Duration) -> bool {
        let (position, stamp_us) = (Position::new(1, number), CLOCK_US - age.as_micros() as u64);
        let frame = Frame { stream: 0, position, skipped: 0, stamp_us, payload: Payload(&[]) };
        streams.accept(NOW, frame, Lateness::default()).is_some()
    }

    #[test]
    fn only_fresh_frames_and_the_newest_chunk_are_kept_for_repair() {
        const NEWEST: u64 = 1_000;
        let (fresh, stale) = (FRAME_FRESH_FOR / 2, FRAME_FRESH_FOR);
        for (behind, age, is_kept) in [
            (CHUNK_FRAMES, fresh, true),
            (CHUNK_FRAMES - 1, 2 * stale, true),
            (CHUNK_FRAMES, stale, false),
            (CHUNK_FRAMES + 1, 2 * stale, false),
        ] {
            let mut streams = following_a_clock();
            assert!(offer(&mut streams, NEWEST, Duration::ZERO) && offer(&mut streams, NEWEST - behind, age));
            let (history, position) = (&streams.get(0).history, Position::new(1, NEWEST - behind));
            assert_eq!(history.get(position).is_some(), is_kept, "{behind} behind, {age:?} old");
            // Peers must not ask for a frame that was let go.
            assert_eq!(history.floor() >= position, !is_kept);
        }
    }

    #[test]
    fn at_the_limit_on_holes_only_frames_that_leave_another_gap_at_the_end_are_ignored() {
        let (mut streams, last) = (following_a_clock(), 2 * MAX_HOLES as u64);
        assert!((2..=last).step_by(2).all(|number| offer(&mut streams, number, Duration::ZERO)));
        let mut takes = |number| offer(&mut streams, number, Duration::ZERO);
        assert_eq!([last + 2, last + 1, 3, 3, last + 3].map(&mut takes), [false, true, true, false, true]);
    }
}
