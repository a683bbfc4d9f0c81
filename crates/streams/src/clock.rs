//! Estimates what a stream's clock shows. No promise of freshness rests on it: see [`super::dates`].

use std::collections::BTreeMap;
use std::time::Duration;

use larkspur_base::timing::{CLOCK_TRUSTED_FOR, DATING_MARGIN, INTAKE_UNHEARD_AFTER};
use larkspur_types::Time;
use larkspur_wire::{ClockReading, StreamTime};

/// The most by which two healthy clocks drift apart in this time.
pub(super) fn most_drift(span: Duration) -> Duration {
    span / 2000
}

/// What a node knows of the clock with which an intake stamps its frames. A new epoch's clock goes on from the
/// estimate of the last one's, so one offset serves for that epoch's frames and all earlier ones.
#[derive(Clone, Default)]
pub struct StreamClock {
    /// `None` until an intake has told of the clock.
    offset: Option<ClockOffset>,
    epoch: u32,
    witness: ClockAuthority,
    /// When a stamp last showed that the estimate is behind.
    outrun_at: Option<Time>,
    /// At an intake, the latest reading that the stream's own gave.
    told_us: u64,
    /// At an intake that goes by its peers, what each of them makes of this epoch's clock.
    peers: BTreeMap<Option<u8>, StreamClock>,
}

#[derive(Clone, Copy)]
struct ClockOffset {
    /// The local clock less the stream's.
    micros: i64,
    as_of: Time,
}

/// Whose word an intake's estimate rests on, from the weakest.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
enum ClockAuthority {
    /// Its own disk and wall clock.
    #[default]
    Disk,
    Peer,
    /// The intake that writes the stream.
    Writer,
}

impl StreamClock {
    /// Starts from an estimate that was stored `age` ago.
    pub(crate) fn restored(now: Time, stored: ClockReading, age: Duration) -> Self {
        let stream_us = stored.micros.saturating_add(age.as_micros() as u64);
        let offset =
            (stored.epoch > 0).then_some(ClockOffset { micros: offset_us(now, stream_us), as_of: now });
        Self { offset, epoch: stored.epoch, ..Self::default() }
    }

    pub(crate) fn is_known(&self) -> bool {
        self.offset.is_some()
    }

    /// How far an intake's estimate lies beyond the last reading, if it has lately had one from the stream's own.
    pub(crate) fn guessed_ms(&self, now: Time) -> Option<u16> {
        self.offset
            .filter(|it| self.witness == ClockAuthority::Writer && now - it.as_of < INTAKE_UNHEARD_AFTER)?;
        self.estimate(now).micros.saturating_sub(self.told_us).div_ceil(1000).try_into().ok()
    }

    /// Zero, in epoch zero, if the clock is unknown.
    pub fn estimate(&self, now: Time) -> ClockReading {
        let micros = self.offset.map_or(0, |offset| micros(now).saturating_sub_signed(offset.micros));
        ClockReading { epoch: self.epoch, micros }
    }

    pub fn time(&self, now: Time) -> StreamTime {
        StreamTime { estimate: self.estimate(now), is_from_disk: self.witness == ClockAuthority::Disk }
    }

    /// About how long ago a frame with this stamp was sealed, if that is known. An epoch's clock starts afresh when no
    /// intake remembers the last one's. So until it has been told of, only a stamp that shows the present is believed.
    #[inline]
    pub fn age(&self, now: Time, epoch: u32, stamp_us: u64) -> Option<Duration> {
        let shown_us = self.is_known().then(|| self.estimate(now).micros)?;
        let is_believed =
            epoch <= self.epoch || Duration::from_micros(shown_us.abs_diff(stamp_us)) <= DATING_MARGIN;
        is_believed.then(|| Duration::from_micros(shown_us.saturating_sub(stamp_us)))
    }

    /// Whether this stamp, or another since the last reading, lies in the future of an estimate that has long had none.
    /// No stamp is proven, so it moves nothing.
    pub(crate) fn is_outrun(&mut self, now: Time, stamp_us: u64) -> bool {
        let Some(ClockOffset { as_of, .. }) = self.offset else { return false };
        let lead = Duration::from_micros(stamp_us.saturating_sub(self.estimate(now).micros));
        if now - as_of > CLOCK_TRUSTED_FOR && lead > DATING_MARGIN + most_drift(now - as_of) {
            self.outrun_at = Some(now);
        }
        self.outrun_at > Some(as_of)
    }

    /// How far a reading that has already been made lies ahead of the estimate.
    pub(crate) fn lead_of(&self, now: Time, reading: ClockReading) -> Duration {
        Duration::from_micros(reading.micros.saturating_sub(self.estimate(now).micros))
    }

    /// Follows a clock that showed `reading` between `asked` and `now`, and may have drifted since it was last heard.
    /// The `guessed` part of the reading was counted by a third clock, so it never moves the estimate ahead.
    pub fn follow(&mut self, asked: Time, now: Time, reading: ClockReading, guessed: Duration) {
        if let Some(offset) = &mut self.offset {
            // Another epoch begins the estimate again, which a late answer would set back by its delay.
            if reading.epoch < self.epoch && asked < offset.as_of {
                return;
            }
            let drift_us = most_drift(now - offset.as_of).as_micros() as i64;
            offset.micros = offset.micros.saturating_add(drift_us);
        }
        self.correct(asked, now, reading, guessed);
    }

    /// For an intake that hears from the stream's own.
    pub(crate) fn hear_writer(&mut self, asked: Time, now: Time, reading: ClockReading) {
        if reading.epoch >= self.epoch {
            self.follow(asked, now, reading, Duration::ZERO);
            (self.witness, self.told_us) = (ClockAuthority::Writer, reading.micros);
        }
    }

    /// For an intake that hears another's estimate, which counts unless its own rests on better. It goes by the median
    /// peer, so one wrong clock moves nothing, and of two by the one that is behind. Starting peers count as one.
    pub(crate) fn hear_peer(&mut self, asked: Time, now: Time, peer: Option<u8>, time: StreamTime) {
        let witness = if time.is_from_disk { ClockAuthority::Disk } else { ClockAuthority::Peer };
        let (theirs, own) = ((time.estimate.epoch, witness), (self.epoch, self.witness));
        if theirs < own {
            return;
        }
        self.correct(asked, now, time.estimate, Duration::ZERO);
        self.witness = witness;
        if witness == ClockAuthority::Peer {
            self.peers.entry(peer).or_default().correct(asked, now, time.estimate, Duration::ZERO);
            let is_fresh = |offset: ClockOffset| now - offset.as_of < INTAKE_UNHEARD_AFTER;
            self.peers.retain(|_, clock| clock.epoch == self.epoch && clock.offset.is_some_and(is_fresh));
            let mut offsets = Vec::from_iter(self.peers.values().filter_map(|clock| clock.offset));
            offsets.sort_by_key(|offset| offset.micros);
            self.offset = offsets.get(offsets.len() / 2).copied();
        }
    }

    /// Keeps the least offset that a reading has shown, so a delayed message does no harm and the estimate is never
    /// ahead. It begins again if the clock has provably lost time, or is a new epoch's, which may have stepped back.
    fn correct(&mut self, asked: Time, now: Time, reading: ClockReading, guessed: Duration) {
        debug_assert!(asked <= now, "an answer came before its question");
        if reading.epoch == 0 {
            return;
        }
        let (least_us, most_us) =
            (offset_us(asked, reading.micros), offset_us(now + guessed, reading.micros));
        let standing = self.offset.filter(|offset| reading.epoch == self.epoch && offset.micros >= least_us);
        let micros = standing.map_or(most_us, |offset| offset.micros.min(most_us));
        self.offset = Some(ClockOffset { micros, as_of: now });
        self.epoch = reading.epoch;
    }
}

fn micros(time: Time) -> u64 {
    time.as_nanos() / 1000
}

fn offset_us(local: Time, stream_us: u64) -> i64 {
    (micros(local) as i64).saturating_sub_unsigned(stream_us)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(millis: u64) -> Time {
        Time::ZERO + Duration::from_millis(millis)
    }

    fn reading(epoch: u32, millis: u64) -> ClockReading {
        ClockReading { epoch, micros: 1000 * millis }
    }

    fn shows_ms(clock: &StreamClock, millis: u64) -> u64 {
        clock.estimate(at(millis)).micros / 1000
    }

    /// The stream's clock is 400 s behind its own.
    fn listening() -> StreamClock {
        let mut clock = StreamClock::default();
        clock.hear_writer(at(499_900), at(500_000), reading(1, 100_000));
        clock
    }

    #[test]
    fn a_reading_that_waited_in_a_queue_does_not_set_the_estimate_back() {
        let mut clock = listening();
        clock.follow(at(500_000), at(520_000), reading(1, 100_050), Duration::ZERO);
        assert_eq!(shows_ms(&clock, 520_000), 119_990);
    }

    #[test]
    fn a_clock_that_has_lost_or_gained_is_followed_to_within_a_round_trip() {
        for stream_ms in [105_000, 115_000] {
            let mut clock = listening();
            clock.follow(at(509_900), at(510_000), reading(1, stream_ms), Duration::ZERO);
            assert!((stream_ms..=stream_ms + 100).contains(&shows_ms(&clock, 510_000)));
        }
    }

    #[test]
    fn a_new_epochs_clock_that_starts_behind_is_followed_however_slow_the_answer() {
        let mut clock = listening();
        clock.follow(at(509_000), at(510_000), reading(2, 109_200), Duration::ZERO);
        assert_eq!(shows_ms(&clock, 510_000), 109_200);
    }

    #[test]
    fn drift_does_not_carry_the_estimate_ahead_of_the_readings() {
        let mut clock = listening();
        for second in 1..=1000 {
            let (now_ms, stream_ms) = (500_000 + 1000 * second, 100_000 + 1000 * second - second / 5);
            clock.follow(at(now_ms - 400), at(now_ms), reading(1, stream_ms), Duration::ZERO);
            assert_eq!(shows_ms(&clock, now_ms), stream_ms);
        }
    }

    #[test]
    fn an_intake_whose_own_clock_races_does_not_carry_a_servers_estimate_ahead() {
        let (relay, mut server) = (listening(), listening());
        // The relay counts 900 ms in a true 100.
        let guessed = Duration::from_millis(relay.guessed_ms(at(500_900)).unwrap().into());
        server.follow(at(500_050), at(500_100), relay.estimate(at(500_900)), guessed);
        assert_eq!(shows_ms(&server, 500_100), 100_099);
    }

    #[test]
    fn a_frame_has_no_age_until_its_epochs_clock_is_known_unless_its_stamp_shows_the_present() {
        let age = |clock: StreamClock, epoch, stamp_s: u64| {
            clock.age(at(500_000), epoch, stamp_s * 1_000_000).map(|age| age.as_secs())
        };
        assert_eq!(age(listening(), 1, 0), Some(100));
        assert_eq!([0, 100, 200].map(|stamp_s| age(listening(), 2, stamp_s)), [None, Some(0), None]);
        assert_eq!(age(StreamClock::default(), 1, 0), None);
    }

    #[test]
    fn one_peers_wrong_clock_moves_no_estimate_whenever_it_speaks() {
        for (wrong_ms, turn) in [90_000, 110_000].into_iter().flat_map(|it| [(it, 0), (it, 1), (it, 2)]) {
            let (mut clock, now) = (StreamClock::default(), at(500_000));
            for peer in 0..3 {
                let estimate = reading(1, if peer == turn { wrong_ms } else { 100_000 });
                clock.hear_peer(now, now, Some(peer), StreamTime { estimate, is_from_disk: false });
            }
            assert_eq!(shows_ms(&clock, 500_000), 100_000);
        }
    }

    #[test]
    fn a_running_peer_overrules_a_disk_and_the_writer_overrules_both_within_its_epoch() {
        let told =
            |epoch, millis, is_from_disk| StreamTime { estimate: reading(epoch, millis), is_from_disk };
        let now = at(500_000);
        let mut clock = StreamClock::restored(now, reading(1, 70_000), Duration::from_secs(10));
        assert_eq!(shows_ms(&clock, 500_000), 80_000);
        for (time, shown_ms) in [(told(1, 90_000, false), 90_000), (told(1, 10_000, true), 90_000)] {
            clock.hear_peer(now, now, None, time);
            assert_eq!(shows_ms(&clock, 500_000), shown_ms);
        }
        clock.hear_writer(now, now, reading(1, 100_000));
        for (time, shown_ms) in [(told(1, 90_000, false), 100_000), (told(2, 90_000, true), 90_000)] {
            clock.hear_peer(now, now, None, time);
            assert_eq!(shows_ms(&clock, 500_000), shown_ms);
        }
    }
}
