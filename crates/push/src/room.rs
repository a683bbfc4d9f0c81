//! How much redundancy is wanted, and how much the links have room for.
//!
//! Every node gets every stream, so each parent can tell for itself what the purges take of a subscriber's link. All
//! come to the same answer within milliseconds of a burst, with no message between them.

use std::time::Duration;

use larkspur_frame::{FRAME_HEADER_BYTES, FrameRef};
use larkspur_types::Time;
use larkspur_types::position::MAX_INTAKES;

use crate::timing::{CROWDED_FOR, LATE_AFTER, LONGEST_QUEUE, RATE_AVERAGED_OVER, RATE_KEPT_FOR};

/// A link that has shown no loss may begin to at any moment.
const LEAST_LOSS: f32 = 0.02;
/// So much loss behind a standing queue is taken for its overflow.
const OVERFLOW_PERCENT: u8 = 22;

#[derive(Clone, Copy, Default)]
struct Rate {
    bytes_per_s: f32,
    stamp_us: u64,
    heard: Time,
}

/// What one copy of each stream takes. It goes by the frames' stamps, so the backlog of a stall is no burst.
#[derive(Default)]
pub(crate) struct Rates([Rate; MAX_INTAKES]);

impl Rates {
    pub fn count(&mut self, now: Time, frame: FrameRef) {
        let (rate, over_s) = (&mut self.0[usize::from(frame.stream)], RATE_AVERAGED_OVER.as_secs_f32());
        let elapsed_s = frame.stamp_us.wrapping_sub(rate.stamp_us) as i64 as f32 / 1e6;
        // A late frame moves no time. One that is very late shows that the last stamp was false.
        if !(-RATE_KEPT_FOR.as_secs_f32() * 8.0..=0.0).contains(&elapsed_s) {
            rate.bytes_per_s /= 1.0 + elapsed_s.abs() / over_s;
            rate.stamp_us = frame.stamp_us;
        }
        if elapsed_s > -over_s {
            rate.bytes_per_s += (frame.payload.0.len() + FRAME_HEADER_BYTES) as f32 / over_s;
        }
        rate.heard = now;
    }

    /// For each stream.
    pub fn bytes_per_s(&self, now: Time) -> [f32; MAX_INTAKES] {
        self.0.map(|rate| if now - rate.heard < RATE_KEPT_FOR { rate.bytes_per_s } else { 0.0 })
    }
}

/// Has a subscriber claim no room at all while its link is overfull, since parents would take that for loss and add sums.
///
/// A known link with a short queue keeps its sums, which take less of it than pulls would.
#[derive(Default)]
pub struct Crowding {
    overflows_until: Time,
    has_deep_queue_until: Time,
}

impl Crowding {
    /// Takes the link's standing queue and its loss, and whether catch-up needs a share of it.
    pub fn hear(&mut self, now: Time, queue: Duration, loss_percent: u8, has_backlog: bool) {
        // By itself the delay may be a path that has grown.
        let overflows = queue >= LATE_AFTER && loss_percent >= OVERFLOW_PERCENT;
        if overflows {
            self.overflows_until = now + CROWDED_FOR;
        }
        if queue >= LONGEST_QUEUE && (overflows || has_backlog) {
            self.has_deep_queue_until = now + CROWDED_FOR;
        }
    }

    pub fn left_for_the_push(&self, now: Time, link_bytes_per_s: Option<u32>) -> Option<u32> {
        let has_none =
            now < self.has_deep_queue_until || link_bytes_per_s.is_none() && now < self.overflows_until;
        if has_none { Some(0) } else { link_bytes_per_s }
    }
}

/// What a link is asked to carry before any sums, in bytes a second.
#[derive(Clone, Copy, Default)]
pub(crate) struct Load {
    pub first_ways: f32,
    pub second_ways: f32,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct Room {
    pub has_second_ways: bool,
    /// For each batch.
    pub most_sums: f32,
}

impl Room {
    pub const AMPLE: Self = Self { has_second_ways: true, most_sums: f32::INFINITY };

    /// First ways always go. Their sums come next, since those mend more for each byte than a second way does.
    pub fn on_link(bytes_per_s: f32, load: Load, loss: Loss) -> Self {
        let both = load.first_ways + load.second_ways;
        let has_second_ways = both * (1.0 + loss.sums_beside_another_way()) <= bytes_per_s;
        let carried = if has_second_ways { both } else { load.first_ways };
        Self { has_second_ways, most_sums: (bytes_per_s / carried.max(1.0) - 1.0).max(0.0) }
    }

    pub fn min(self, other: Self) -> Self {
        Self {
            has_second_ways: self.has_second_ways && other.has_second_ways,
            most_sums: self.most_sums.min(other.most_sums),
        }
    }
}

/// The share of a link's packets that are lost. Its methods give the sums that each batch should have.
#[derive(Clone, Copy)]
pub(crate) struct Loss(f32);

impl Loss {
    pub fn from_percent(percent: u8) -> Self {
        Self((f32::from(percent) / 100.0).max(LEAST_LOSS))
    }

    /// The other way mends most losses sooner, so these only have to keep up while it stalls.
    pub fn sums_beside_another_way(self) -> f32 {
        (3.0 * self.0).min(0.5)
    }

    /// Small frames wait for a lost one before them, and their sums reach less far back.
    pub fn sums_for_small_frames(self) -> f32 {
        (5.0 * self.0).min(1.0)
    }

    /// What these leave has to be pulled.
    pub fn sums_on_the_only_way(self) -> f32 {
        (6.0 * self.0).min(1.0)
    }

    /// For batches that cannot wait, and whose sums cost little.
    pub fn sums_in_a_hurry(self) -> f32 {
        (16.0 * self.0).min(1.0)
    }
}
