//! Finds from the push itself that a link has shrunk. Probes would have to cross the full link, which takes seconds.
//!
//! A full link makes every frame late and loses many packets. A stall or a longer path loses no more than usual, and a
//! lossy path delays nothing.

use std::net::SocketAddr;
use std::time::Duration;

use larkspur_types::Time;
use larkspur_types::position::MAX_INTAKES;
use rustc_hash::FxHashMap;

use crate::timing::{DELAY_FORGIVEN_OVER, LATE_AFTER, LONGEST_QUEUE, OVERFLOW_PERIOD};

/// Loss of 10% passes for this much in about one period in 500, and two in a row are needed.
const LEAST_PACKETS: u32 = 30;
const LEAST_LOSS_PERCENT: u32 = 30;
/// About what the IP and UDP headers, the message's own and its tag add to a packet.
pub(crate) const HEADER_BYTES: usize = 60;

#[derive(Default)]
struct Period {
    began: Time,
    /// How many packets each sender has sent, and how many of them have come.
    senders: FxHashMap<SocketAddr, [u32; 2]>,
    bytes: usize,
    fellows_bytes: usize,
    /// The least by which a frame was late.
    queue: Option<Duration>,
}

#[derive(Default)]
pub struct Overflow {
    /// For each stream, the least by which a frame's arrival has followed its stamp.
    least_transits_us: [Option<(i64, Time)>; MAX_INTAKES],
    /// The least by which a frame was late since the last review, and in the stretch before.
    least_lates: [Option<Duration>; 2],
    period: Period,
    was_full: bool,
    /// What the push has lately brought across the link, as far as this node can tell.
    pub bytes_per_s: f32,
    /// How late the promptest frame of the last period was.
    pub queue: Duration,
    /// The same since the review before the last.
    pub present_queue: Duration,
}

impl Overflow {
    /// The frame is `overdue` by its stream's clock. A stream's first frame may have queued already, and would otherwise
    /// make that queue pass for the length of the path.
    pub fn hear_frame(&mut self, now: Time, stream: u8, stamp_us: u64, overdue: Duration) {
        let transit_us = (now.as_nanos() / 1000).wrapping_sub(stamp_us) as i64;
        let (least_us, heard) = self.least_transits_us[usize::from(stream)]
            .get_or_insert((transit_us.saturating_sub(overdue.as_micros() as i64), now));
        let late_us = transit_us.saturating_sub(*least_us);
        // The least transit time creeps up, so that a longer route or a drifting clock is forgiven.
        let share = (now - std::mem::replace(heard, now)).div_duration_f32(DELAY_FORGIVEN_OVER).min(0.125);
        *least_us = transit_us.min(least_us.saturating_add((late_us as f32 * share) as i64));
        let late = Duration::from_micros(late_us.max(0) as u64);
        self.period.queue = Some(self.period.queue.map_or(late, |least| least.min(late)));
        self.least_lates[0] = Some(self.least_lates[0].map_or(late, |least| least.min(late)));
    }

    /// Takes a packet from another city, with how many its sender has sent since the last that came. Returns what it
    /// took of the link.
    pub fn hear_packet(&mut self, from: SocketAddr, sent: u32, bytes: usize) -> usize {
        let counts = self.period.senders.entry(from).or_default();
        *counts = [counts[0] + sent, counts[1] + 1];
        self.period.bytes += bytes + HEADER_BYTES;
        bytes + HEADER_BYTES
    }

    /// The other feeder has passed on so many bytes of frames, which have crossed the link too.
    pub fn hear_fellow(&mut self, bytes: usize) {
        self.period.fellows_bytes += bytes;
    }

    /// If the link overflows, the bytes a second that reach this node through it.
    pub fn review(&mut self, now: Time) -> Option<f32> {
        self.present_queue = self.least_lates.into_iter().flatten().min().unwrap_or(self.queue);
        self.least_lates = [None, self.least_lates[0]];
        let elapsed = now - self.period.began;
        // The worst sender is left out, since the full link may be its own.
        let senders = || self.period.senders.values();
        let worst =
            senders().max_by_key(|[sent, received]| sent.saturating_sub(*received)).unwrap_or(&[0; 2]);
        let [sent, received] = [0, 1].map(|at| senders().map(|counts| counts[at]).sum::<u32>() - worst[at]);
        if elapsed < if sent < LEAST_PACKETS { LONGEST_QUEUE } else { OVERFLOW_PERIOD } {
            return None;
        }
        let Period { bytes, fellows_bytes, queue, .. } =
            std::mem::replace(&mut self.period, Period { began: now, ..Period::default() });
        let share = elapsed.div_duration_f32(LONGEST_QUEUE).min(1.0);
        self.bytes_per_s +=
            ((bytes + fellows_bytes) as f32 / elapsed.as_secs_f32() - self.bytes_per_s) * share;
        self.queue = queue.unwrap_or_default();
        let is_lossy =
            sent >= LEAST_PACKETS && 100 * sent.saturating_sub(received) >= LEAST_LOSS_PERCENT * sent;
        let is_full = is_lossy && queue.is_none_or(|queue| queue >= LATE_AFTER);
        (std::mem::replace(&mut self.was_full, is_full) && is_full)
            .then(|| bytes as f32 / elapsed.as_secs_f32())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_queue_that_was_there_before_the_first_frame_is_seen() {
        let (mut overflow, queue) = (Overflow::default(), Duration::from_millis(700));
        overflow.hear_frame(Time::ZERO, 0, 0, queue);
        overflow.review(Time::ZERO + LONGEST_QUEUE);
        assert_eq!(overflow.queue, queue);
    }

    #[test]
    fn only_loss_and_delay_together_are_an_overflow() {
        let found_after_ms = |late_ms: u64, sent: [u32; 2]| {
            let mut overflow = Overflow::default();
            overflow.hear_frame(Time::ZERO, 0, 0, Duration::ZERO);
            (0..1000).find(|ms| {
                let now = Time::ZERO + Duration::from_millis(ms + late_ms);
                overflow.hear_frame(now, 0, ms * 1000, Duration::ZERO);
                (1..).zip(sent).for_each(|(port, sent)| {
                    _ = overflow.hear_packet(([127, 0, 0, 1], port).into(), sent, 500)
                });
                overflow.review(now).is_some()
            })
        };
        assert!(found_after_ms(50, [2, 2]).is_some_and(|ms| ms < 100));
        assert_eq!(
            [found_after_ms(50, [1, 1]), found_after_ms(50, [1, 9]), found_after_ms(0, [2, 2])],
            [None; 3]
        );
    }
}
