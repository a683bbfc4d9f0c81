//! Late frames in bulk. The chunk worker dates, applies and hashes each one, and the stream takes a whole run in a step.

use larkspur_base::timing::FRAME_FRESH_FOR;
use larkspur_frame::FrameRef;
use larkspur_frame::trailer::{Link, Tip};
use larkspur_types::Time;
use larkspur_types::position::Position;
use larkspur_types::span::Span;

use crate::clock::StreamClock;
use crate::dates::{Dates, Mentions};

/// A copy of what a stream dates its frames by.
pub struct Dater {
    pub(super) clock: StreamClock,
    pub(super) mentions: Mentions,
    /// In order. Frames there may have come before, and only the stream knows when.
    pub(super) strays: Vec<Position>,
    /// It dates only frames above this.
    pub(super) after: Position,
    /// Later frames belong in the frame buffer, or may yet be named by a vouch.
    pub through: Position,
}

impl Dater {
    /// `None` for a frame that the stream must take by itself.
    #[inline]
    pub fn date(&self, now: Time, frame: FrameRef<'_>) -> Option<Dates> {
        let age = self.clock.age(now, frame.position.epoch(), frame.stamp_us)?;
        let is_within = self.after < frame.position && frame.position <= self.through;
        let is_stray = self.strays.binary_search(&frame.position).is_ok();
        (is_within && !is_stray && frame.skipped == 0 && age >= FRAME_FRESH_FOR)
            .then(|| self.mentions.date(now, frame, age, now))
    }
}

/// Frames of one chunk that have been applied, each of which names the one before.
#[derive(Clone, Copy)]
pub struct AppliedRun {
    pub(super) after: Position,
    pub(super) follows: Option<Link>,
    pub(super) tip: Tip,
    pub purges: u64,
}

impl AppliedRun {
    pub fn span(&self) -> Span {
        Span { after: self.after, through: self.tip.position }
    }

    /// Adds the frame to the last run if it names that, or else begins another.
    #[inline]
    pub fn append(runs: &mut Vec<Self>, frame: FrameRef<'_>, tip: Tip) {
        let (after, follows) = (frame.span().after, frame.follows());
        let purges = frame.purges().len() as u64;
        match runs.last_mut().filter(|run| run.tip.position == after && Some(run.tip.link) == follows) {
            Some(run) => (run.tip, run.purges) = (tip, run.purges + purges),
            None => runs.push(Self { after, follows, tip, purges }),
        }
    }
}
