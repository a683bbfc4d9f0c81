//! Whether a bookmark is of the history that its network has now.
//!
//! Intakes whose folders are all old copies use the same positions again, so coming as far as a bookmark proves nothing.
//! A frame's link does. A bookmark therefore names one frame of its landmark, and the edge reads that stream again
//! from there, until an intake or the next frame shows which frame this network has in that place.

use crate::frame::FrameRef;
use crate::position::{Position, Positions};
use crate::streams::Streams;
use crate::trailer::Link;
use crate::wire::Vouch;

/// A stream's number in the low byte, under the start of a link.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Witness(pub(crate) u64);

impl Witness {
    fn new(stream: u8, link: Link) -> Self {
        Self(u64::from_le_bytes(*link.0.first_chunk().expect("a link is longer")) << 8 | u64::from(stream))
    }

    /// For the streams' present prefixes. Streams all begin again together, and a busy one soonest shows that.
    pub(crate) fn of(streams: &Streams) -> Option<Self> {
        let ends = streams.iter().filter_map(|(number, stream)| Some((number, stream.proof.end()?)));
        ends.max_by_key(|(_, end)| end.position.sequence()).map(|(number, end)| Self::new(number, end.link))
    }

    fn stream(self) -> u8 {
        self.0 as u8
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Finding {
    Open,
    BorneOut,
    /// The cache must be emptied.
    Refuted,
}

/// The test of a resumed edge's bookmark.
pub(crate) struct Trial {
    witness: Witness,
    position: Position,
    /// How far the cache has applied the witness's stream.
    applied: Position,
    pub finding: Finding,
}

impl Trial {
    pub fn new(witness: Witness, landmark: &Positions, applied: &Positions) -> Option<Self> {
        let stream = usize::from(witness.stream());
        let (position, applied) = (*landmark.get(stream)?, *applied.get(stream)?);
        Some(Self { witness, position, applied, finding: Finding::Open })
    }

    /// The frames up to these must pass through [`Self::hear_frame`].
    pub fn reach(&self) -> Positions {
        let stream = usize::from(self.witness.stream());
        let mut reach = Positions::zero(stream + 1);
        reach[stream] = self.applied.max(self.position.next());
        reach
    }

    /// Lowers the positions to resume from, so that the frame after the witness is read.
    pub fn hold_back(&self, positions: &mut Positions) {
        let place = &mut positions[usize::from(self.witness.stream())];
        *place = self.position.min(*place);
    }

    /// Whether the cache has frames that this process has yet to read again.
    pub fn is_behind_cache(&self, streams: &Streams) -> bool {
        let mut streams = streams.iter();
        streams.any(|(number, stream)| {
            number == self.witness.stream() && stream.proof.proven().prefix() < self.applied
        })
    }

    /// Returns whether the frame is new to the cache. Applying it again would cost the copies that were fetched since.
    pub fn hear_frame(&mut self, frame: FrameRef<'_>) -> bool {
        if frame.stream != self.witness.stream() {
            return true;
        }
        let (after, opening) = (frame.span().after, Position::new(self.position.epoch(), 0));
        if self.finding == Finding::Open && after == self.position {
            self.compare(frame.follows());
        } else if self.finding == Finding::Open
            && after < opening
            && opening < self.position
            && self.position < frame.position
            && !frame.is_sweep()
        {
            // The witness itself may never have been saved, and be written off. Its epoch's opening was. A sweep
            // may cover that too, but it stands in for all that it covers, and uses no position again.
            self.finding = Finding::Refuted;
        }
        frame.position > self.applied
    }

    pub fn hear_vouch(&mut self, vouch: &Vouch) {
        let vouch = vouch.0.get(usize::from(self.witness.stream()));
        if let Some(vouch) = vouch.filter(|it| self.finding == Finding::Open && it.position == self.position)
        {
            self.compare(vouch.link);
        }
    }

    /// There is no link if the logs have discarded the frame, and then they are too old to have begun again.
    fn compare(&mut self, link: Option<Link>) {
        let agrees = link.is_none_or(|link| Witness::new(self.witness.stream(), link) == self.witness);
        self.finding = if agrees { Finding::BorneOut } else { Finding::Refuted };
    }
}
