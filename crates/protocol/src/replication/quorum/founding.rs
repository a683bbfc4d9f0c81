//! An intake's part in eras.
//!
//! A bare majority cannot show that it holds every frame, so it *founds* an [`Era`] instead. One process draws the
//! era's name, and so knows that nobody has voted in it. Those whose answers it counts are the founders.

use crate::disk::{EraMarks, Fence};
use crate::era::{Era, Home, Sender};
use crate::network_id::NetworkId;
use crate::position::MAX_INTAKES;
use crate::wire::EraStanding;

pub(super) struct Founding {
    marks: EraMarks,
    synced_homes: [Home; MAX_INTAKES],
    /// Whether its disk is empty, or known to be an old copy.
    pub is_outdated: bool,
    /// Whether no voter is known to have recovered in an era that somebody drew. It may be other voters' era.
    pub is_unopened: bool,
    /// Whether this process drew the era's name, and has yet to open it.
    has_drawn: bool,
    /// The claims whose answers it counted when it did.
    founders: [Option<Fence>; MAX_INTAKES],
}

impl Founding {
    pub fn new(marks: EraMarks) -> Self {
        Self {
            marks,
            synced_homes: marks.homes,
            is_outdated: false,
            is_unopened: false,
            has_drawn: false,
            founders: [None; _],
        }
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
        self.synced_homes = marks.homes;
    }

    pub fn enter(&mut self, network: NetworkId) {
        self.marks.era = self.marks.era.within(network);
    }

    /// Returns whether the era has changed.
    pub fn meet(&mut self, era: Era) -> bool {
        let before = self.marks.era;
        self.marks.era = before.merge(era);
        if self.marks.era != before {
            self.marks.has_strayed |= before.number() > 0;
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

    pub fn note_recovered(&mut self, own: usize) {
        (self.has_drawn, self.marks.has_strayed, self.marks.homes[own]) = (false, false, Home::default());
    }

    /// The process that holds this index has spoken.
    pub fn hear(&mut self, index: usize, sender: Sender, is_recovered: bool) {
        self.marks.homes[index].hear(sender, is_recovered);
    }

    pub fn doubt(&mut self, index: usize) {
        self.marks.homes[index] = Home::IN_DOUBT;
    }

    /// An index whose home is in doubt may have two machines, each with a majority of its own.
    pub fn may_found(&self, index: usize) -> bool {
        self.marks.homes[index] != Home::IN_DOUBT
    }

    /// Whether a crash would leave any doubt of this index standing.
    pub fn is_doubt_synced(&self, index: usize) -> bool {
        self.may_found(index) || self.synced_homes[index] == Home::IN_DOUBT
    }

    pub fn standing_for(&self, index: usize, claim: Fence) -> EraStanding {
        EraStanding {
            has_strayed: self.marks.has_strayed,
            is_receiver_founder: self.founders[index] == Some(claim),
            is_outdated: self.is_outdated,
        }
    }
}
