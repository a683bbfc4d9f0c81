//! The rate of a path's narrowest link, from how far apart the pieces of one answer arrive.
//!
//! They leave back to back, and that link spaces them by its sending time ("packet trains": Dovrolis, Ramanathan and
//! Moore, 2001). A busy host or a long path delays them all alike, and a lost piece leaves a gap of only one. So none of
//! those passes for a thin link.

use std::time::Duration;

use arrayvec::ArrayVec;

/// So many trains count together, since a short one can arrive within one tick of the clock, or in one batch.
const TRAINS_KEPT: usize = 16;
/// The slowest in so many is left out, since a stall may have split it.
const TRAINS_FOR_EACH_STALL: usize = 5;

#[derive(Default)]
pub(crate) struct PathCapacity {
    /// For each train, the gaps between its pieces, and how long they were together. The oldest is first.
    trains: ArrayVec<(u32, Duration), TRAINS_KEPT>,
    /// It may be infinite.
    pieces_per_s: Option<f32>,
}

impl PathCapacity {
    /// So many pieces of one answer came, the last of them this long after the first.
    pub fn measure(&mut self, pieces: usize, spread: Duration) {
        if pieces < 2 {
            return;
        }
        if self.trains.is_full() {
            self.trains.remove(0);
        }
        self.trains.push((pieces as u32 - 1, spread));
        let mut trains = self.trains.clone();
        trains.sort_unstable_by_key(|&(gaps, spread)| spread / gaps);
        trains.truncate(trains.len() - trains.len() / TRAINS_FOR_EACH_STALL);
        let (gaps, spread): (u32, Duration) =
            (trains.iter().map(|train| train.0).sum(), trains.iter().map(|train| train.1).sum());
        self.pieces_per_s = Some(gaps as f32 / spread.as_secs_f32());
    }

    pub fn pieces_per_s(&self) -> Option<f32> {
        self.pieces_per_s
    }

    /// Whether it rests on too many trains for a few accidents to decide.
    pub fn is_settled(&self) -> bool {
        self.trains.len() >= TRAINS_KEPT / 2
    }
}
