//! How much the links have room for.
//!
//! Every node gets every stream, so each parent can tell for itself what the purges take of a subscriber's link. All
//! come to the same answer within milliseconds of a burst, with no message between them.

use larkspur_frame::{FRAME_HEADER_BYTES, FrameRef};
use larkspur_types::position::MAX_INTAKES;
use larkspur_types::{Time, water_level};

use crate::loss::Loss;
use crate::subscription::Spacing;
use crate::timing::{BEAT, RATE_AVERAGED_OVER, RATE_KEPT_FOR};

/// What a frame's bytes are multiplied by on the wire, if it fills a datagram. Its signature counts as a header.
const WITH_HEADERS: f32 = 1.12;
/// The headers of a light stream's datagrams, which are far from full, at one for every other beat.
const SMALL_DATAGRAMS_BYTES_PER_S: f32 = 16_000.0;
/// The shares of a subscriber's link that one way may fill with its sums, and two ways. The rest is for gossip, leases,
/// pulls and catch-up, and keeps the queue short.
const ONE_WAY_SHARE: f32 = 0.82;
const TWO_WAYS_SHARE: f32 = 0.66;
/// A stream of this rate sends several full frames at a time.
const FULL_FRAMES_BYTES_PER_S: f32 = 1.5e6;
/// The share of a link that frames alone may fill.
const FRAMES_SHARE: f32 = 0.9;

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

/// How the streams divide the link into a site. Each gets what it wants or an equal share, so a burst in one leaves the
/// others their sums.
pub(crate) struct Inflow {
    bytes_per_s: f32,
    rates: [f32; MAX_INTAKES],
}

impl Inflow {
    pub fn new(link_bytes_per_s: u32, rates: [f32; MAX_INTAKES]) -> Self {
        let headers: f32 = rates.iter().map(|rate| (rate / 3.0).min(SMALL_DATAGRAMS_BYTES_PER_S)).sum();
        Self { bytes_per_s: (link_bytes_per_s as f32 - headers).max(0.0), rates }
    }

    /// The most that any stream gets of a `share` of the link, if each wants so many `copies`.
    fn level(&self, share: f32, copies: f32) -> f32 {
        water_level((share * self.bytes_per_s) as u32, &mut self.rates.map(|rate| (rate * copies) as u32))
            as f32
    }

    /// Whether the link has room for the stream and its repairs. The test has hysteresis, since a stream that came and
    /// went would leave holes in every chunk.
    pub fn carries(&self, stream: usize, was_carried: bool) -> bool {
        self.rates[stream] <= self.level(if was_carried { ONE_WAY_SHARE } else { TWO_WAYS_SHARE }, 1.0) + 1.0
    }

    /// A stream that has no time for a pull gives up sums for a second way, which also covers spells of loss. Only
    /// full frames can do with none at all, since small ones wait for a lost one before them.
    pub fn has_second_way(&self, is_urgent: bool, loss: Loss) -> bool {
        let share = if self.rates.iter().any(|&rate| rate > FULL_FRAMES_BYTES_PER_S) {
            FRAMES_SHARE
        } else {
            TWO_WAYS_SHARE / 1.15
        };
        is_urgent && self.both_ways() <= share * self.bytes_per_s
            || self.sums_on_two_ways() >= loss.sums_beside_another_way()
    }

    fn both_ways(&self) -> f32 {
        (2.0 * self.rates.iter().sum::<f32>()).max(1.0)
    }

    pub fn sums_on_two_ways(&self) -> f32 {
        TWO_WAYS_SHARE * self.bytes_per_s / self.both_ways() - 1.0
    }

    /// How many sums each batch has room for, in a stream of this `rate` that has no second way.
    pub fn sums_on_one_way(&self, rate: f32, loss: Loss) -> f32 {
        // Full frames come so close together that fewer sums mend a loss in time.
        let most = if rate > FULL_FRAMES_BYTES_PER_S { 0.36 } else { 1.0 };
        (self.level(ONE_WAY_SHARE, 1.0 + loss.sums_on_the_only_way()) / rate - 1.0).min(most)
    }
}

/// What a feed takes with the headers of its datagrams.
pub(crate) fn on_the_wire(rate: f32, spacing: Spacing) -> f32 {
    let beats = spacing.duration().div_duration_f32(BEAT).max(0.5);
    rate + rate.min(SMALL_DATAGRAMS_BYTES_PER_S * 2.0 / beats)
}

/// A link out of a server or a site, whose room is handed to one feed after another.
#[derive(Clone, Copy)]
pub(crate) struct Outflow {
    bytes_per_s: f32,
    /// The bytes a second that feeds have taken, without their sums.
    taken: f32,
}

impl Outflow {
    pub fn new(link_bytes_per_s: u32) -> Self {
        Self { bytes_per_s: FRAMES_SHARE * link_bytes_per_s as f32, taken: 0.0 }
    }

    /// Whether there is room for a feed, and for so many `sums` on all.
    pub fn has_room(&self, rate: f32, sums: f32) -> bool {
        (self.taken + rate) * (1.0 + sums) <= self.bytes_per_s
    }

    pub fn take(&mut self, rate: f32) {
        self.taken += rate;
    }

    pub fn most_sums(&self) -> f32 {
        self.bytes_per_s / self.taken.max(1.0) - 1.0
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
