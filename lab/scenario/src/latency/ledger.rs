//! Which frames hold acknowledged purges, and when those reached their intakes.

use larkspur_protocol::MAX_FRAME_PURGES;
use rustc_hash::{FxHashMap, FxHashSet};
use serde::{Deserialize, Serialize};

use crate::{Attempt, Micros, Plan, SavedId};

/// Positions are dense, so frames are kept in pages and only pages are hashed.
pub(super) const PAGE_FRAMES: usize = 256;
/// Requests this close in time share an entry, with the earliest one's times.
const MERGE_US: Micros = 100;

/// A stream in the top four bits, which no run's epochs reach, and a position below.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct FrameKey(u64);

impl FrameKey {
    #[inline]
    pub fn new(stream: u8, position: u64) -> Self {
        Self(u64::from(stream) << 60 ^ position)
    }

    #[inline]
    pub(super) fn page(self) -> u64 {
        self.0 / PAGE_FRAMES as u64
    }

    #[inline]
    pub(super) fn offset(self) -> usize {
        self.0 as usize % PAGE_FRAMES
    }
}

/// Each frame of a request, with the places in it that the request takes up.
pub(crate) fn frames_of(id: SavedId, purges: u32) -> impl Iterator<Item = (FrameKey, std::ops::Range<u32>)> {
    let (mut left, mut start) = (purges, u32::from(id.index));
    (0..u64::from(id.frames.max(1))).rev().map(move |before_last| {
        let room = (MAX_FRAME_PURGES as u32).saturating_sub(start);
        let taken = if before_last == 0 { left } else { left.min(room) };
        let places = start..start + taken;
        (left, start) = (left - taken, 0);
        (FrameKey::new(id.stream, id.position.wrapping_sub(before_last)), places)
    })
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Arrival {
    pub arrived_us: Micros,
    /// From the publisher's first send to the arrival.
    pub travel_us: u32,
    pub purges: u32,
    /// From one of the publishers that a scenario gives a load of their own.
    pub is_heavy: bool,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Entry {
    /// Empty if nothing in the frame was acknowledged.
    pub arrivals: Vec<Arrival>,
    pub first_us: Micros,
    pub intake: u8,
    pub is_watched: bool,
}

impl Entry {
    pub fn purges(&self) -> u64 {
        self.arrivals.iter().map(|arrival| u64::from(arrival.purges)).sum()
    }
}

/// One for a whole run. Its size follows the number of requests, not of purges or servers.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Ledger {
    watched: FxHashSet<u64>,
    usual_publishers: u32,
    places: FxHashMap<u64, usize>,
    /// The page at each place.
    pub(super) pages: Vec<u64>,
    pub(super) entries: Vec<Entry>,
}

impl Ledger {
    pub fn new(plan: &Plan) -> Self {
        let usual_publishers = plan.scenario.usual_publishers();
        Self { watched: plan.readers.watched.clone(), usual_publishers, ..Self::default() }
    }

    /// Ignores an attempt that was not acknowledged.
    pub fn enter(&mut self, attempt: &Attempt) {
        let Some((id, arrived_us)) = attempt.saved() else { return };
        let travel_us = (arrived_us - attempt.due_us).clamp(0, u32::MAX.into()) as u32;
        for (frame, places) in frames_of(id, attempt.purges).filter(|(_, places)| !places.is_empty()) {
            let place = *self.places.entry(frame.page()).or_insert_with(|| {
                self.pages.push(frame.page());
                self.entries.resize_with(self.pages.len() * PAGE_FRAMES, Entry::default);
                self.pages.len() - 1
            });
            let entry = &mut self.entries[place * PAGE_FRAMES + frame.offset()];
            entry.first_us =
                if entry.arrivals.is_empty() { arrived_us } else { entry.first_us.min(arrived_us) };
            entry.intake = attempt.intake as u8;
            entry.is_watched |= self.watched.contains(&attempt.request);

            let is_heavy = attempt.publisher >= self.usual_publishers;
            let arrival = Arrival { arrived_us, travel_us, purges: places.len() as u32, is_heavy };
            let cell =
                |it: &Arrival| (it.arrived_us / MERGE_US, Micros::from(it.travel_us) / MERGE_US, it.is_heavy);
            match entry.arrivals.iter_mut().find(|other| cell(other) == cell(&arrival)) {
                Some(other) => {
                    other.arrived_us = other.arrived_us.min(arrived_us);
                    other.travel_us = other.travel_us.max(travel_us);
                    other.purges += arrival.purges;
                }
                None => entry.arrivals.push(arrival),
            }
        }
    }

    /// Where a frame lies in `entries`, if anything in it was acknowledged.
    #[inline]
    pub(super) fn find(&self, frame: FrameKey) -> Option<usize> {
        let index = self.places.get(&frame.page())? * PAGE_FRAMES + frame.offset();
        (!self.entries[index].arrivals.is_empty()).then_some(index)
    }
}
