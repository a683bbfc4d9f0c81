//! Where a new edge begins in each stream. It skips only frames that were sealed before it last emptied its cache.
//!
//! Hearing of a position proves that its frame exists, whatever any clock does. So an edge empties its cache at its
//! first word from the network, and can then keep every later copy by reading on from the positions in that word.
//!
//! An edge whose copies have outlived its last process reads on from that one's bookmark instead. It first waits to
//! hear that the network has come so far. Intakes that have all lost their logs would use those positions again.

use larkspur_types::Time;

use crate::era::Era;
use crate::position::{MAX_INTAKES, Position, Positions};
use crate::timing::{BOOKMARK_DOUBTED_FOR, START_SETTLES_AFTER};
use crate::wire::Digest;

/// How far a cache has applied every purge.
#[derive(Clone, Debug)]
pub struct Bookmark {
    /// The one that it was last emptied in.
    pub era: Era,
    pub positions: Positions,
}

impl Bookmark {
    /// Between two emptyings of the cache, any mix of words from its bookmarks is a true bookmark.
    pub fn words(&self) -> impl Iterator<Item = u64> {
        [self.era.0].into_iter().chain(self.positions.iter().map(|position| position.0))
    }

    pub fn from_words(words: &[u64]) -> Option<Self> {
        let (&era, positions) = words.split_first().filter(|(_, rest)| rest.len() <= MAX_INTAKES)?;
        Some(Self { era: Era(era), positions: positions.iter().copied().map(Position).collect() })
    }
}

pub(crate) enum Start {
    /// The cache has applied all up to `bookmark`. Other nodes have shown that the streams reach `heard`.
    Resuming { bookmark: Positions, heard: Positions, first_goal: Option<Time> },
    /// Nothing has shown where the streams stand.
    Unheard { since: Time },
    /// The cache was `emptied` after `positions` were heard of. It holds so little that a grant may move the start on.
    Open { emptied: Time, positions: Positions },
    /// The edge reads every frame that it lacks.
    Settled,
}

/// What becomes of a bookmark.
pub(crate) enum Resumption {
    From(Positions),
    /// The cache must be emptied. The edge goes on as a new one.
    Refused,
}

impl Start {
    pub fn new(now: Time, intakes: usize, bookmark: Option<Bookmark>) -> Self {
        match bookmark.map(|it| it.positions).filter(|bookmark| bookmark.len() == intakes) {
            Some(bookmark) => Self::Resuming { bookmark, heard: Positions::zero(intakes), first_goal: None },
            None => Self::Unheard { since: now },
        }
    }

    pub fn is_resuming(&self) -> bool {
        matches!(self, Self::Resuming { .. })
    }

    /// Takes what a peer holds, and any goal that it passes on from a confirmed intake.
    pub fn review_bookmark(
        &mut self,
        now: Time,
        digest: &Digest,
        goal: Option<&Positions>,
    ) -> Option<Resumption> {
        let Self::Resuming { bookmark, heard, first_goal } = self else { return None };
        heard.raise_to(&digest.iter().map(|stream| stream.prefix).collect());
        goal.inspect(|goal| heard.raise_to(goal));
        if heard.covers(bookmark) {
            let resumption = Resumption::From(bookmark.clone());
            *self = Self::Settled;
            Some(resumption)
        } else if goal.is_some() && now - *first_goal.get_or_insert(now) > BOOKMARK_DOUBTED_FOR {
            *self = Self::Unheard { since: now };
            Some(Resumption::Refused)
        } else {
            None
        }
    }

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
