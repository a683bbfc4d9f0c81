//! How long input has to wait for this process. An edge measures that on itself, so it never takes its own stalls
//! for a fault of the network, or another's for its own.

use std::time::Duration;

use larkspur_base::timing::{FROZEN_AFTER, LAG_AVERAGED_OVER, LONGEST_QUEUE, SUCCESSOR_KEPT_FOR};
use larkspur_types::Time;

pub(super) struct InputLag {
    mean: Duration,
    last_tick: Time,
    /// Until then it tells no more than it did when it took a duty over.
    held: (Time, Duration),
}

impl InputLag {
    pub fn new(now: Time) -> Self {
        Self { mean: Duration::ZERO, last_tick: now, held: (now, Duration::ZERO) }
    }

    /// Takes a wake-up that came so much later than it was asked for.
    pub fn woke_late(&mut self, late: Duration) {
        // One long pause says nothing of the future, so it counts as a common stall.
        let late = late.min(FROZEN_AFTER);
        // Input waits for half of a stall, on average.
        self.mean += (late / 2).mul_f32(late.div_duration_f32(LAG_AVERAGED_OVER));
    }

    /// `queue` is how long datagrams have lately waited to be read, at the least.
    pub fn tick(&mut self, now: Time, queue: Duration) {
        let weight = (now - self.last_tick).min(LONGEST_QUEUE).div_duration_f32(LAG_AVERAGED_OVER);
        self.mean = self.mean.mul_f32(1.0 - weight) + queue.mul_f32(weight);
        self.last_tick = now;
    }

    /// The duty itself may be what made the last holder lag, and then passing it on again and again only adds work.
    pub fn hold(&mut self, now: Time) {
        self.held = (now + SUCCESSOR_KEPT_FOR, self.mean);
    }

    /// The greatest value is left for those who ask to be spared.
    pub fn millis(&self, now: Time) -> u8 {
        let (held_until, held) = self.held;
        let lag = if now < held_until { self.mean.min(held) } else { self.mean };
        lag.as_millis().min((u8::MAX - 1).into()) as u8
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each tick comes late by the next of `lates_ms`.
    fn lag_ms(lates_ms: &[u64], queue_ms: u64) -> u8 {
        let (mut lag, mut now) = (InputLag::new(Time::ZERO), Time::ZERO);
        for &late_ms in lates_ms.iter().cycle().take(4000) {
            now = now + Duration::from_millis(20 + late_ms);
            lag.woke_late(Duration::from_millis(late_ms));
            lag.tick(now, Duration::from_millis(queue_ms));
        }
        lag.millis(now)
    }

    #[test]
    fn it_is_the_mean_wait_through_stalls_and_queues() {
        assert_eq!(lag_ms(&[0, 1], 0), 0);
        assert_eq!(lag_ms(&[0], 50), 49);
        // A third of the time passes in stalls, in which input waits 50 ms on average.
        assert!((15..=17).contains(&lag_ms(&[0, 0, 0, 0, 0, 0, 0, 0, 0, 100], 0)));
    }
}
