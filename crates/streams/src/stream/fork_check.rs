//! Whether what a server holds of a stream is of the timeline that the intakes have now.
//!
//! An intake on an old disk can use positions again, so having come as far as a grant demands proves nothing. Links
//! do. The links from each vouch lead back to a position that the server already holds, the *junction*, and the server takes
//! a lease only while it has the same frame there.

use larkspur_base::timing::WORD_TRUSTED_FOR;
use larkspur_types::position::{Position, Positions};
use larkspur_types::span::Span;
use larkspur_types::{STALENESS_BOUND, Time, lease_wait};
use larkspur_wire::Fence;

use super::{ForkCheck, Stream};
use crate::Streams;
use crate::proof::Junction;
use crate::witness::Witness;

impl ForkCheck {
    fn leave_unchecked(&mut self, junction: Position) {
        self.unchecked = Some(self.unchecked.map_or(junction, |it| it.min(junction)));
    }
}

impl Stream {
    pub(super) fn check_junctions(&mut self) {
        for Junction { tip, own, is_covered } in self.proof.take_junctions() {
            let fork_check = &mut self.fork_check;
            let witness = fork_check.witness.filter(|&(position, _)| position == tip.position).map(|it| it.1);
            let kept = self.buffer.link(tip.position);
            match own.map(Witness::of).or(witness) {
                Some(own) if own != Witness::of(tip.link) => fork_check.has_forked = true,
                None if kept != Some(tip.link)
                    && !self.proof.has_lately_proven(tip)
                    && tip.position != self.proof.skipped() =>
                {
                    fork_check.is_in_doubt = !is_covered;
                    // Intakes have then made two frames for one position, and the logs may give the other for good.
                    fork_check.has_forked |= is_covered && kept.is_some();
                    if is_covered {
                        fork_check.leave_unchecked(tip.position);
                    }
                }
                _ => fork_check.is_in_doubt = false,
            }
        }
    }

    /// Call it once a vouch for `position` has been heard.
    pub(super) fn weigh_doubt(&mut self, now: Time, position: Position) {
        let fork_check = &mut self.fork_check;
        // Logs that have discarded the frame can name no link, and are too old to have begun again.
        fork_check.is_in_doubt &= position != self.proof.proven().prefix();
        let is_contested = self.proof.is_contested();
        let stays =
            fork_check.is_in_doubt && self.proof.proven().contains(Span::at(position)) || is_contested;
        let series = fork_check.doubts.filter(|&(_, last)| now - last < WORD_TRUSTED_FOR);
        let since = series.map_or(now, |(first, _)| first);
        fork_check.doubts = stays.then_some((since, now));
        // An intake that is cut off repeats its last vouch for as long as a lease lasts.
        if stays && now - since > lease_wait(STALENESS_BOUND) {
            // A rival is a sign of a fork. A link that the server has let go is none, and its landmark can be checked.
            fork_check.has_forked |= is_contested;
            fork_check.leave_unchecked(position);
        }
    }

    fn resume(&mut self, position: Position, witness: Option<Witness>) {
        self.fork_check.witness = witness.map(|witness| (position, witness));
        let pushed = self.buffer.link(position).filter(|_| self.proof.proven().contains(Span::at(position)));
        self.fork_check.has_forked |= pushed.zip(witness).is_some_and(|(link, it)| Witness::of(link) != it);
        self.skip(position);
    }
}

impl Streams {
    /// For an intake, which goes by branches in place of links.
    pub fn set_fences(&mut self, fences: &[Fence]) {
        self.streams.iter_mut().zip(fences).for_each(|(stream, &fence)| stream.fence = fence);
    }

    /// Counts as proven what an earlier process had proven, whose last frames these `witnesses` name.
    pub fn resume(&mut self, positions: &[Position], witnesses: &[Option<Witness>]) {
        for ((stream, &position), &witness) in self.streams.iter_mut().zip(positions).zip(witnesses) {
            stream.resume(position, witness);
        }
    }

    /// Whether a server's positions are known to mean what the intakes mean by them.
    pub fn is_on_one_timeline(&self) -> bool {
        !self.may_have_forked() && !self.streams.iter().any(|stream| stream.fork_check.is_in_doubt)
    }

    /// Whether the server has taken true frames for duplicates, or no later vouch can show that it has not.
    pub fn may_have_forked(&self) -> bool {
        self.streams
            .iter()
            .any(|stream| stream.fork_check.has_forked || stream.fork_check.unchecked.is_some())
    }

    /// Whether every junction that could not be checked lies at or after `landmark`, whose own links can be. Most likely
    /// the server then only holds frames that died with their intake.
    pub fn may_read_on_from(&self, landmark: &Positions) -> bool {
        self.iter().all(|(index, Stream { fork_check, .. })| {
            !fork_check.has_forked && fork_check.unchecked.is_none_or(|it| it >= landmark[usize::from(index)])
        })
    }
}
