//! Marks: how a server says what it has applied beyond its proven prefixes. Receipts would otherwise wait for the proof.

use larkspur_frame::trailer::{Link, Tip};
use larkspur_types::position::{Position, Positions};
use larkspur_wire::AppliedMark;

use crate::Streams;
use crate::stream::Stream;

impl Stream {
    /// Whether all up to `position` has been applied, provided that the frame there truly has this link.
    fn has_reached(&self, position: Position, link: Option<Link>) -> bool {
        let mut chain = std::iter::successors(self.proof.claim(), |&tip| self.proof.before(tip));
        position <= self.proof.proven().prefix()
            || link.is_some_and(|link| {
                chain.find(|tip| tip.position <= position) == Some(Tip { position, link })
            })
    }
}

impl Streams {
    /// How far the server has come, if nobody has lied to it.
    pub fn mark(&self) -> AppliedMark {
        let end = |Stream { proof, .. }: &Stream| match proof.claim().or_else(|| proof.end()) {
            Some(tip) => (tip.position, Some(tip.link)),
            None => (proof.proven().prefix(), None),
        };
        self.streams.iter().map(end).collect()
    }

    /// Whether the server may give another's mark as its own.
    pub fn has_reached(&self, mark: &AppliedMark) -> bool {
        self.streams.iter().zip(mark).all(|(stream, &(position, link))| stream.has_reached(position, link))
    }

    /// For an intake: raises a server's progress by as much of its mark as is true. Returns whether that may grow once
    /// the intake has more frames.
    pub fn credit(&self, progress: &mut Positions, mark: &AppliedMark) -> bool {
        let mut is_early = false;
        for ((stream, credited), &(position, link)) in self.streams.iter().zip(progress.iter_mut()).zip(mark)
        {
            let own = || stream.buffer.link(position).or_else(|| stream.proof.link_at_end(position));
            if link.is_none() || link == own() {
                *credited = position.max(*credited);
            } else {
                is_early |= position > stream.proof.proven().prefix();
            }
        }
        is_early
    }
}
