//! Sends again the purges that a bare majority went on without.
//!
//! An epoch that opens with a sweep may cover frames that only the missing intakes hold. No edge takes those any more,
//! and the sweep is soft. So an intake that returns with such frames puts their purges into its own stream.
//!
//! Invariant: the marks list those frames from before the sweep is in the log, until a majority has saved their purges
//! again. The log keeps them meanwhile.

use larkspur_frame::Frame;
use larkspur_types::Purge;
use larkspur_types::position::{MAX_INTAKES, Position, Positions};
use larkspur_types::span::{Span, SpanSet};
use larkspur_wire::ChunkName;

use crate::coverage::add_span;
use crate::disk::{Read, Stored};
use crate::framer::Framer;
use crate::walk::Walk;

#[derive(Default)]
pub(super) struct Orphans {
    /// See [`crate::Marks::orphans`].
    pub owed: Vec<(u8, Span)>,
    /// As [`Stored::chunks`], with all that has been saved since.
    pub chunks: [SpanSet; MAX_INTAKES],
    walk: Walk,
    purges: Vec<Purge>,
    /// The first and the last frame in which it has sent some of them.
    sent: Option<[Position; 2]>,
}

impl Orphans {
    pub fn new(stored: &Stored) -> Self {
        let mut orphans = Self { owed: stored.marks.orphans.clone(), ..Self::default() };
        orphans.chunks[..stored.chunks.len()].clone_from_slice(&stored.chunks);
        orphans.begin();
        orphans
    }

    fn begin(&mut self) {
        for &(stream, span) in &self.owed {
            self.walk.add(stream, self.chunks[usize::from(stream)].within(span));
        }
    }

    /// Takes a new frame, before it is saved. Returns whether it makes orphans.
    pub fn notice(&mut self, frame: &Frame, synced: &Positions) -> bool {
        let Frame { stream, position, .. } = *frame;
        let chunks = &mut self.chunks[usize::from(stream)];
        chunks.insert(ChunkName { stream, position }.whole());
        let held = Span { after: frame.span().after, through: synced[usize::from(stream)] };
        let makes_orphans = frame.is_sweep() && !held.is_empty() && held.through < position;
        if makes_orphans {
            add_span(&mut self.owed, stream, held);
            self.walk.add(stream, chunks.within(held));
        }
        makes_orphans
    }

    /// Returns whether the read was its own.
    pub fn handle_read(&mut self, read: Read, frames: &[Frame]) -> bool {
        let frames = self.walk.handle_read(read, frames);
        frames.map(|frames| self.purges.extend(frames.flat_map(Frame::purges))).is_some()
    }

    /// Sends what has been read, and says what to read next. It goes a chunk at a time, so that publishers' own purges
    /// are not crowded out.
    pub fn adopt(&mut self, framer: &mut Framer) -> Option<Read> {
        if !self.purges.is_empty() {
            let first = self.sent.map_or(framer.next_position(), |[first, _]| first);
            self.sent = Some([first, framer.append(&std::mem::take(&mut self.purges)).position]);
        }
        if self.walk.is_over() {
            match self.sent.map_or([Some(true); 2], |ends| ends.map(|end| framer.outcome(end))) {
                [Some(true), Some(true)] => self.owed.clear(),
                [Some(false), _] => self.begin(),
                _ => return None,
            }
            self.sent = None;
        }
        self.walk.take_read()
    }
}
