//! How long input has to wait for this process. A node measures that on itself, so it never takes its own stalls
//! for a fault of the network, or another's for its own.

use std::time::Duration;

use larkspur_base::InputCursor;
use larkspur_base::timing::{
    FROZEN_AFTER, LAG_AVERAGED_OVER, LATE_AFTER, LONGEST_QUEUE, MEMBER_SILENT_AFTER,
};
use larkspur_types::Time;

/// A queue stands once datagrams have waited at so many ticks in a row. A common stall's backlog is read sooner.
const TICKS_OF_A_QUEUE: usize = 3;
/// A patient message may be left in the socket for about this long.
const PATIENT_WAIT: Duration = LATE_AFTER.saturating_mul(2);

#[derive(Clone, Copy)]
pub(crate) struct OwnLag {
    mean: Duration,
    last_tick: Time,
    /// The longest that a datagram had waited, from each tick to the next. The newest is first.
    waits: [Duration; TICKS_OF_A_QUEUE],
    queue: Duration,
    behind_until: Time,
    /// Until then a stall is remembered.
    stalled_until: Time,
}

impl OwnLag {
    pub fn new(now: Time) -> Self {
        let zero = Duration::ZERO;
        Self {
            mean: zero,
            last_tick: now,
            waits: [zero; _],
            queue: zero,
            behind_until: now,
            stalled_until: now,
        }
    }

    pub fn hear_input(&mut self, now: Time, input: &InputCursor) {
        let on_purpose = PATIENT_WAIT * u32::from(input.is_patient);
        self.waits[0] = self.waits[0].max((now - input.came).saturating_sub(on_purpose));
    }

    /// Takes a wake-up that came so much later than it was asked for.
    pub fn woke_late(&mut self, late: Duration) {
        if late >= LATE_AFTER {
            self.stalled_until = self.last_tick + late + LAG_AVERAGED_OVER;
        }
        // One long pause says nothing of the future, so it counts as a common stall.
        let late = late.min(FROZEN_AFTER);
        // Input waits for half of a stall, on average.
        self.mean += (late / 2).mul_f32(late.div_duration_f32(LAG_AVERAGED_OVER));
    }

    /// `before_socket` is how long datagrams have lately waited in this machine before they reached the socket.
    pub fn tick(&mut self, now: Time, before_socket: Duration) {
        let in_socket = self.waits.into_iter().min().unwrap_or_default();
        self.waits.rotate_right(1);
        (self.waits[0], self.queue) = (Duration::ZERO, in_socket);
        if in_socket >= LATE_AFTER {
            self.behind_until = now + LONGEST_QUEUE;
        }
        let weight = (now - self.last_tick).min(LONGEST_QUEUE).div_duration_f32(LAG_AVERAGED_OVER);
        self.mean = self.mean.mul_f32(1.0 - weight)
            + (in_socket + before_socket).min(MEMBER_SILENT_AFTER).mul_f32(weight);
        self.last_tick = now;
    }

    /// How long every datagram lies in the socket just now.
    pub fn queue(&self) -> Duration {
        self.queue
    }

    /// Whether this process has lately lacked the processor time to keep up. Lateness and loss then say nothing of
    /// links or of other nodes.
    pub fn is_behind(&self, now: Time) -> bool {
        now < self.behind_until
    }

    /// The mean wait. It is zero only without a recent stall. The greatest value is left for those who ask to be spared.
    pub fn millis(&self) -> u8 {
        self.mean.as_millis().clamp((self.last_tick < self.stalled_until).into(), (u8::MAX - 1).into()) as u8
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each tick comes late by the next of `lates_ms`.
    fn lag_ms(lates_ms: &[u64], queue_ms: u64) -> u8 {
        let (mut lag, mut now) = (OwnLag::new(Time::ZERO), Time::ZERO);
        for &late_ms in lates_ms.iter().cycle().take(4000) {
            now = now + Duration::from_millis(20 + late_ms);
            lag.woke_late(Duration::from_millis(late_ms));
            lag.tick(now, Duration::from_millis(queue_ms));
        }
        lag.millis()
    }

    #[test]
    fn it_is_the_mean_wait_through_stalls_and_queues() {
        assert_eq!(lag_ms(&[0, 1], 0), 0);
        assert_eq!(lag_ms(&[0], 50), 49);
        assert_eq!(lag_ms(&[&[30], &[0; 99][..]].concat(), 0), 1, "rare stalls show too");
        // A third of the time passes in stalls, in which input waits 50 ms on average.
        assert!((15..=17).contains(&lag_ms(&[0, 0, 0, 0, 0, 0, 0, 0, 0, 100], 0)));
    }
}
