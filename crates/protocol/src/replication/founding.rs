//! An intake's part in eras, for the [`Quorum`](super::quorum::Quorum).
//!
//! A bare majority cannot show that it holds every frame, so it *founds* an [`Era`] instead. One process draws the
//! era's name, and so knows that nobody has voted in it. Those whose answers it counts are the founders.

use crate::disk::{EraMarks, Fence};
use crate::era::Era;
use crate::position::MAX_INTAKES;
use crate::wire::EraStanding;

pub(crate) struct Founding {
    marks: EraMarks,
    synced_moved: u16,
    /// Whether this process drew the era's name, and has yet to open it.
    has_drawn: bool,
    /// The claims whose answers it counted when it did.
    founders: [Option<Fence>; MAX_INTAKES],
}

impl Founding {
    pub fn new(marks: EraMarks) -> Self {
        Self { marks, synced_moved: marks.moved, has_drawn: false, founders: [None; _] }
    }

    pub fn marks(&self) -> EraMarks {
        self.marks
    }

    pub fn era(&self) -> Era {
        self.marks.era
    }

    pub fn has_drawn(&self) -> bool {
        self.has_drawn
    }

    pub fn handle_synced(&mut self, marks: EraMarks) {
        self.synced_moved = marks.moved;
    }

    /// Returns whether the era has changed.
    pub fn meet(&mut self, era: Era) -> bool {
        let before = self.marks.era;
        self.marks.era = before.merge(era);
        if self.marks.era != before {
            self.marks.has_strayed |= before != Era::default();
            (self.has_drawn, self.founders) = (false, [None; _]);
        }
        self.marks.era != before
    }

    /// This process drew the era that it has just met. Nobody may recover from everyone until it has opened it.
    pub fn note_drawn(&mut self) {
        (self.has_drawn, self.marks.has_strayed) = (true, true);
    }

    pub fn add_founder(&mut self, index: usize, claim: Fence) {
        self.founders[index] = Some(claim);
    }

    pub fn note_recovered(&mut self) {
        (self.has_drawn, self.marks.has_strayed) = (false, false);
    }

    /// The process that holds this index has spoken, from the configured address or another.
    pub fn hear(&mut self, index: usize, is_at_home: bool, is_recovered: bool) {
        if !is_at_home {
            self.marks.moved |= 1 << index;
        } else if is_recovered {
            self.marks.moved &= !(1 << index);
        }
    }

    fn has_moved(&self, index: usize) -> bool {
        self.marks.moved >> index & 1 == 1
    }

    /// An index that has moved may have two machines, each with a majority of its own.
    pub fn may_found_with(&self, index: usize, theirs: EraStanding) -> bool {
        !self.has_moved(index) && !theirs.has_receiver_moved
    }

    /// A peer that has moved is answered only once that is on disk.
    pub fn may_answer(&self, index: usize) -> bool {
        !self.has_moved(index) || self.synced_moved >> index & 1 == 1
    }

    pub fn standing_for(&self, index: usize, claim: Fence) -> EraStanding {
        EraStanding {
            has_strayed: self.marks.has_strayed,
            has_receiver_moved: self.has_moved(index),
            is_receiver_founder: self.founders[index] == Some(claim),
        }
    }
}
