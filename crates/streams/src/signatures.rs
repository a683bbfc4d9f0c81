//! The signatures that a node keeps of one stream, so that its peers can apply what it gives them.

use std::collections::{BTreeMap, VecDeque};

use larkspur_frame::signature::Signature;
use larkspur_frame::trailer::Tip;
use larkspur_types::position::Position;

/// Older frames are repaired without signatures, so each counts only once the next has come. That is quick inside a city.
const RECENT: usize = 128;
/// Across a lossy link it would have frames pulled several times. So a feeder keeps enough for a thin link's backlog.
const RECENT_AT_A_FEEDER: usize = 4096;

type SignedTip = (Tip, Signature);

#[derive(Default)]
pub struct Signatures {
    /// In order.
    recent: VecDeque<SignedTip>,
    /// These stay for as long as their frames: each that serves a whole chunk, and each that this intake has made.
    lasting: BTreeMap<Tip, Signature>,
    pub(super) serves_other_cities: bool,
}

impl Signatures {
    pub fn get(&self, tip: Tip) -> Option<Signature> {
        let index = self.recent.binary_search_by_key(&tip, |&(tip, _)| tip).ok();
        index.map(|index| self.recent[index].1).or_else(|| self.lasting.get(&tip).copied())
    }

    pub(super) fn insert(&mut self, tip: Tip, signature: Signature) {
        if tip.ends_chunk() {
            return self.insert_lasting(tip, signature);
        }
        let most = if self.serves_other_cities { RECENT_AT_A_FEEDER } else { RECENT };
        self.recent.drain(..self.recent.len().saturating_sub(most - 1));
        // Nearly every one is the newest, and a search would read memory that has left the processor's cache.
        if self.recent.back().is_none_or(|&(newest, _)| newest < tip) {
            self.recent.push_back((tip, signature));
        } else if let Err(index) = self.recent.binary_search_by_key(&tip, |&(tip, _)| tip) {
            self.recent.insert(index, (tip, signature));
        }
    }

    pub(super) fn insert_lasting(&mut self, tip: Tip, signature: Signature) {
        self.lasting.insert(tip, signature);
    }

    pub(super) fn forget_before(&mut self, oldest: Position) {
        self.lasting = self.lasting.split_off(Tip::all_at(oldest).start());
    }

    pub(super) fn bytes(&self) -> usize {
        (self.recent.len() + self.lasting.len()) * size_of::<SignedTip>()
    }
}
