//! The signatures that an edge keeps of one stream, so that its peers can apply what it gives them.

use std::collections::VecDeque;

use larkspur_frame::signature::Signature;
use larkspur_frame::trailer::Tip;
use larkspur_types::position::Position;

/// Older frames are repaired without signatures, so each counts only once the next has come. That is quick inside a city.
const RECENT: usize = 128;
/// Across a lossy link it would have frames pulled several times. So a feeder keeps enough for any gap that is pulled.
const RECENT_AT_A_FEEDER: usize = 2048;

type SignedTip = (Tip, Signature);

/// Both lists are in order.
#[derive(Default)]
pub struct Signatures {
    recent: VecDeque<SignedTip>,
    /// These stay for as long as their frames, since each serves a whole chunk.
    chunk_ends: VecDeque<SignedTip>,
    pub(super) serves_other_cities: bool,
}

impl Signatures {
    pub fn get(&self, tip: Tip) -> Option<Signature> {
        let list = if tip.ends_chunk() { &self.chunk_ends } else { &self.recent };
        list.binary_search_by_key(&tip, |&(tip, _)| tip).ok().map(|index| list[index].1)
    }

    pub(super) fn insert(&mut self, tip: Tip, signature: Signature) {
        let most = if self.serves_other_cities { RECENT_AT_A_FEEDER } else { RECENT };
        self.recent.drain(..self.recent.len().saturating_sub(most - 1));
        let list = if tip.ends_chunk() { &mut self.chunk_ends } else { &mut self.recent };
        if let Err(index) = list.binary_search_by_key(&tip, |&(tip, _)| tip) {
            list.insert(index, (tip, signature));
        }
    }

    pub(super) fn forget_before(&mut self, oldest: Position) {
        while self.chunk_ends.pop_front_if(|(tip, _)| tip.position < oldest).is_some() {}
    }

    pub(super) fn bytes(&self) -> usize {
        (self.recent.len() + self.chunk_ends.len()) * size_of::<SignedTip>()
    }
}
