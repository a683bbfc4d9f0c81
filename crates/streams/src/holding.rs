//! What a server has applied of one stream, in terms that no liar can make two servers mistake for the same.
//!
//! Positions will not do, since a false frame may stand in a true one's place. But a link names a frame and all that
//! it follows. So whoever has applied everything up to the end of each of another's runs has all that the other has.

use arrayvec::ArrayVec;
use larkspur_frame::trailer::{Link, Tip};
use larkspur_types::position::Position;

use crate::proof::Proof;

pub const MAX_LINKED_RUNS: usize = 4;

/// Frames that have been applied, each of which names the one before.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LinkedRun {
    /// The position before its first frame. `None` if it stands for every frame up to its last.
    pub after: Option<Position>,
    pub through: Position,
    /// The hash of its last frame, if that is known.
    pub link: Option<Link>,
}

#[derive(Clone, Copy)]
pub struct AppliedRuns<'a> {
    pub(super) proof: &'a Proof,
    /// The chunk worker may apply frames up to here before the proof shows them.
    pub(super) applying: Position,
    pub(super) branches: u32,
    pub(super) named_epoch: u32,
}

impl AppliedRuns<'_> {
    pub fn leased(self, branches: u32, demand: Position) -> Self {
        Self { branches, named_epoch: demand.epoch(), ..self }
    }

    /// The name that the server's last lease gave to the streams' branches.
    pub fn branches(self) -> u32 {
        self.branches
    }

    /// While this stays the same, so does everything below.
    pub fn edition(self) -> (u64, Position, u32) {
        (self.proof.edition(), self.applying, self.named_epoch)
    }

    /// Whether the position is known to lie on those branches. A later epoch may have begun another.
    pub fn is_named(self, position: Position) -> bool {
        position.epoch() <= self.named_epoch
    }

    /// Every true frame up to here has been applied or skipped.
    pub fn proven(self) -> Position {
        self.proof.proven().prefix()
    }

    /// The frames that go on from there without a gap, newest first.
    pub fn chain(self) -> impl Iterator<Item = Tip> {
        let before = move |&tip: &Tip| self.proof.before(tip);
        std::iter::successors(self.proof.claim(), before).take_while(move |tip| tip.position > self.proven())
    }

    /// Runs that together have every true frame that has been applied, but for those that will be applied again.
    pub fn runs(self) -> ArrayVec<LinkedRun, MAX_LINKED_RUNS> {
        let runs = if self.applying > self.proven() { None } else { self.linked_runs() };
        runs.unwrap_or_else(|| [self.all()].into_iter().collect())
    }

    /// `None` if they are too many.
    fn linked_runs(self) -> Option<ArrayVec<LinkedRun, MAX_LINKED_RUNS>> {
        let through = self.proof.proven().highest();
        let (link, mut runs) = (self.proof.link_at_end(through), ArrayVec::new());
        let mut doubted =
            self.proof.doubted().runs().rev().take_while(|run| run.tip.position > through).peekable();
        while let Some(run) = doubted.next() {
            let goes_on =
                doubted.peek().is_none() && link.is_some() && (run.after, run.follows) == (through, link);
            let after = (!goes_on).then_some(run.after);
            runs.try_push(LinkedRun { after, through: run.tip.position, link: Some(run.tip.link) }).ok()?;
            if goes_on {
                return Some(runs);
            }
        }
        runs.try_push(LinkedRun { after: None, through, link }).ok().map(|()| runs)
    }

    fn all(self) -> LinkedRun {
        LinkedRun {
            after: None,
            through: self.proof.last_doubted().max(self.proof.proven().highest()).max(self.applying),
            link: None,
        }
    }
}
