//! How much the links have room for.
//!
//! Every node gets every stream, so each parent can tell for itself what the purges take of a subscriber's link. All
//! come to the same answer within milliseconds of a burst, with no message between them.

use larkspur_frame::{FRAME_HEADER_BYTES, FrameRef};
use larkspur_types::Time;
use larkspur_types::position::MAX_INTAKES;

use crate::subscription::{Spacing, Subscription};
use crate::timing::{BEAT, RATE_AVERAGED_OVER, RATE_KEPT_FOR};

/// What a frame's bytes are multiplied by on the wire, if it fills a datagram. Its signature counts as a header.
const WITH_HEADERS: f32 = 1.12;
/// The headers of a light stream's datagrams, which are far from full, at one for every other beat.
const SMALL_DATAGRAMS_BYTES_PER_S: f32 = 16_000.0;
/// The share of a link that the push may fill. The rest is for gossip, leases and repairs, and keeps the queue short.
pub(crate) const PUSH_SHARE: f32 = 0.85;
/// A stream that has been left out is pushed again once it fits this share. One that came and went would leave many holes.
const RESUMING_SHARE: f32 = 0.7;
/// A feed with the sums that it should have before any second way gets room.
pub(crate) const WITH_SUMS: f32 = 1.3;
/// The sums that a stream's only way should have, for each packet that is lost.
const SUMS_FOR_A_LOSS: f32 = 5.0;
/// The most copies of the streams beside a backlog, and while that still grows. With more, 25 Mbit/s would lose its lease
/// in a burst of 500,000 purges a second.
const COPIES_BESIDE_A_BACKLOG: [f32; 2] = [1.5, 1.1];
/// Light streams may have more copies, up to this share of the room. Those hardly slow a backlog, and save many pulls.
const SHARE_BESIDE_A_BACKLOG: f32 = 0.1;

#[derive(Clone, Copy, Default)]
struct Rate {
    bytes_per_s: f32,
    stamp_us: u64,
    heard: Time,
}

/// What one copy of each stream takes. It goes by the frames' stamps, so the backlog of a stall is no burst.
#[derive(Default)]
pub(crate) struct StreamRates([Rate; MAX_INTAKES]);

impl StreamRates {
    pub fn count(&mut self, now: Time, frame: FrameRef) {
        let (rate, over_s) = (&mut self.0[usize::from(frame.stream)], RATE_AVERAGED_OVER.as_secs_f32());
        let elapsed_s = frame.stamp_us.wrapping_sub(rate.stamp_us) as i64 as f32 / 1e6;
        // A late frame does not move the stream's clock, unless it is so late that the last stamp must have been false.
        if !(-RATE_KEPT_FOR.as_secs_f32() * 8.0..=0.0).contains(&elapsed_s) {
            rate.bytes_per_s /= 1.0 + elapsed_s.abs() / over_s;
            rate.stamp_us = frame.stamp_us;
        }
        if elapsed_s > -over_s {
            rate.bytes_per_s += (frame.payload.0.len() + FRAME_HEADER_BYTES) as f32 * WITH_HEADERS / over_s;
        }
        rate.heard = now;
    }

    /// The present rate of each stream.
    pub fn bytes_per_s(&self, now: Time) -> [f32; MAX_INTAKES] {
        self.0.map(|rate| if now - rate.heard < RATE_KEPT_FOR { rate.bytes_per_s } else { 0.0 })
    }
}

/// What a feed takes with the headers of its datagrams.
pub(crate) fn on_the_wire(rate: f32, spacing: Spacing) -> f32 {
    let beats = spacing.duration().div_duration_f32(BEAT).max(0.5);
    rate + rate.min(SMALL_DATAGRAMS_BYTES_PER_S * 2.0 / beats)
}

/// How all of a subscriber's parents divide its link. Light streams come first, so a burst in one spares the others.
pub(crate) struct Inflow {
    /// What one copy of each stream takes.
    pub rates: [f32; MAX_INTAKES],
    /// Whether each stream fits beside all lighter ones, and whether it fits so well that it may be pushed again.
    pub fits: [[bool; 2]; MAX_INTAKES],
    /// For how many copies of the streams that fit there is room: on their first ways, and on their second.
    pub copies: [f32; 2],
}

impl Inflow {
    pub fn new(wants: &Subscription, loss_percent: u8, rates: [f32; MAX_INTAKES]) -> Self {
        let rates = rates.map(|rate| rate + (rate / 3.0).min(SMALL_DATAGRAMS_BYTES_PER_S));
        let limit = wants.limit_bytes_per_s.map_or(f32::INFINITY, |limit| limit as f32);
        let fits = std::array::from_fn(|stream| {
            let lighter =
                rates.iter().enumerate().filter(|&(other, &rate)| (rate, other) <= (rates[stream], stream));
            let taken: f32 = lighter.map(|(_, rate)| rate).sum();
            [PUSH_SHARE, RESUMING_SHARE].map(|share| taken <= share * limit)
        });
        let taken: f32 = rates.iter().zip(fits).filter_map(|(rate, [fits, _])| fits.then_some(rate)).sum();
        let all = PUSH_SHARE * wants.link_bytes_per_s.unwrap_or(u32::MAX) as f32 / taken.max(1.0);
        let all = match fits.iter().any(|[fits, _]| !fits) {
            is_growing if is_growing || wants.has_backlog => {
                all.min(COPIES_BESIDE_A_BACKLOG[usize::from(is_growing)].max(all * SHARE_BESIDE_A_BACKLOG))
            }
            _ => all,
        };
        let first =
            all.min(1.0 + SUMS_FOR_A_LOSS * f32::from(loss_percent.clamp(2, 10)) / 100.0).max(all / 2.0);
        Self { rates, fits, copies: [first, all - first] }
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct Room {
    pub has_second_ways: bool,
    /// The most sums for each batch.
    pub most_sums: f32,
}

impl Room {
    pub const AMPLE: Self = Self { has_second_ways: true, most_sums: f32::INFINITY };
}
