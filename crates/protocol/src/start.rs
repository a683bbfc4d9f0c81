//! Where a new edge begins in each stream. It skips only frames that were sealed before it last emptied its cache.
//!
//! Hearing of a position proves that its frame exists, whatever any clock does. So an edge empties its cache at its
//! first word from the network, and can then keep every later copy by reading on from the positions in that word.

use larkspur_types::Time;

use crate::position::Positions;
use crate::timing::START_SETTLES_AFTER;

pub(crate) enum Start {
    /// Nothing has shown where the streams stand.
    Unheard { since: Time },
    /// The cache was `emptied` after `positions` were heard of. It holds so little that a grant may move the start on.
    Open { emptied: Time, positions: Positions },
    /// The edge reads every frame that it lacks.
    Settled,
}

impl Start {
    /// The cache has just been emptied. Returns whether it had been filling for a while before this first word.
    pub fn move_to(&mut self, now: Time, positions: Positions) -> bool {
        let before = std::mem::replace(self, Self::Open { emptied: now, positions });
        matches!(before, Self::Unheard { since } if now - since > START_SETTLES_AFTER)
    }

    /// Once grants have stayed away for a while, returns the positions that may be skipped with no copy lost.
    pub fn settle_if_due(&mut self, now: Time) -> Option<Positions> {
        let Self::Open { emptied, positions } = self else { return None };
        let positions = (now - *emptied > START_SETTLES_AFTER).then(|| std::mem::take(positions))?;
        *self = Self::Settled;
        Some(positions)
    }
}
