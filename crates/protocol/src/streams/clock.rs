use std::time::Duration;

use larkspur_purge::{Time, at_least};

use crate::ClockReading;

/// A lower bound on the clock with which an intake stamps its frames.
///
/// It turns a stamp into a local time no earlier than the frame was sealed, without any clocks agreeing.
/// Each epoch's clock starts from a lower bound on the one before, so it can date older epochs too.
#[derive(Clone, Copy)]
pub(crate) struct StreamClock {
    reading: ClockReading,
    at: Time,
}

impl StreamClock {
    pub fn new(reading: ClockReading, now: Time) -> Self {
        Self { reading, at: now }
    }

    pub fn read(&self, now: Time) -> ClockReading {
        let elapsed_us = at_least(now - self.at).as_micros() as u64;
        ClockReading { micros: self.reading.micros.saturating_add(elapsed_us), ..self.reading }
    }

    /// Takes a reading that was true at some moment before `now`.
    pub fn observe(&mut self, now: Time, reading: ClockReading) {
        if reading > self.read(now) {
            *self = Self::new(reading, now);
        }
    }

    /// The least time that has passed since the clock showed `stamp_us`.
    pub fn age(&self, now: Time, stamp_us: u64) -> Duration {
        // The stamp was rounded down.
        at_least(Duration::from_micros(self.read(now).micros.saturating_sub(stamp_us).saturating_sub(1)))
    }
}

#[cfg(test)]
mod tests {
    use larkspur_purge::MAX_DRIFT_PPM;
    use proptest::prelude::*;

    use super::*;

    fn local(true_us: u64, ppm: i64) -> Time {
        Time::from_nanos((i128::from(true_us) * i128::from(1_000_000 + ppm) / 1000) as u64)
    }

    proptest! {
        #[test]
        fn never_dates_a_frame_before_it_was_sealed(
            steps_us in prop::array::uniform5(0..400_000_000u64),
            [intake_ppm, relay_ppm, edge_ppm] in prop::array::uniform3(-(MAX_DRIFT_PPM as i64)..=MAX_DRIFT_PPM as i64),
        ) {
            let [sealed, told, passed_on, asked] = [1, 2, 3, 4].map(|count| steps_us[..=count].iter().sum::<u64>());
            let stamp = |true_us| local(true_us, intake_ppm).as_nanos() / 1000;
            let relay = StreamClock::new(ClockReading { epoch: 1, micros: stamp(told) }, local(told, relay_ppm));
            let edge = StreamClock::new(relay.read(local(passed_on, relay_ppm)), local(passed_on, edge_ppm));

            let now = local(asked, edge_ppm);
            let issued_by = now - edge.age(now, stamp(sealed));
            prop_assert!(issued_by >= local(sealed, edge_ppm));
            prop_assert!(issued_by - local(sealed, edge_ppm) <= Duration::from_micros((asked - sealed) / 300 + 5));
        }
    }
}
