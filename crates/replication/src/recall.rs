//! Reads the unfinished part of the log at a start, and finds out what it should hold and does not.

use larkspur_base::timing::INTAKE_UNHEARD_AFTER;
use larkspur_frame::Frame;
use larkspur_types::Time;
use larkspur_types::position::Positions;
use larkspur_types::span::{Span, SpanSet};
use larkspur_wire::ChunkName;

use crate::disk::Stored;
use crate::walk::Walk;

/// Of each stream, at one time.
const MOST_HOLES_SOUGHT: usize = 16;

#[derive(Default)]
pub(super) struct LogRecall {
    pub walk: Walk,
    /// What counted as held at the start, and no frame has shown since.
    unseen: Vec<SpanSet>,
    next_search: Time,
}

impl LogRecall {
    pub fn new(stored: &Stored, finished: &Positions) -> Self {
        let mut recall = Self { unseen: stored.held.clone(), ..Self::default() };
        for ((stream, unseen), chunks) in (0..).zip(&mut recall.unseen).zip(&stored.chunks) {
            let after = finished[usize::from(stream)];
            recall.walk.add(stream, chunks.within(Span { after, through: unseen.highest() }));
            unseen.remove(Span { after: Default::default(), through: after });
        }
        recall
    }

    /// Takes a frame from the log, or a peer's replacement for one.
    pub fn see(&mut self, frame: &Frame) {
        if let Some(unseen) = self.unseen.get_mut(usize::from(frame.stream)) {
            // A long hole is mended a chunk at a time.
            if unseen.within(frame.span()).next().is_some() {
                self.next_search = Time::ZERO;
            }
            unseen.remove(frame.span());
        }
    }

    /// What the log has dropped or cannot read. Nothing, until all has been read.
    pub fn holes(&self) -> impl Iterator<Item = (u8, Span)> {
        let streams = (0..).zip(&self.unseen).filter(|_| self.walk.is_over());
        streams.flat_map(|(stream, unseen)| unseen.spans().map(move |span| (stream, span)))
    }

    /// The holes that the log has not dropped, and that a peer may yet mend.
    pub fn damage(&self, discarded: &Positions) -> impl Iterator<Item = (u8, Span)> {
        self.holes().filter(|&(stream, hole)| hole.through > discarded[usize::from(stream)])
    }

    /// From time to time, the holes that peers should be asked for. That ends when each is mended or given up.
    pub fn take_damaged(&mut self, now: Time, discarded: &Positions, synced: &Positions) -> Vec<ChunkName> {
        if now < self.next_search || !self.walk.is_over() {
            return Vec::new();
        }
        self.next_search = now + INTAKE_UNHEARD_AFTER;
        let mut names = Vec::new();
        for (stream, unseen) in self.unseen.iter_mut().enumerate() {
            unseen.remove(Span { after: Default::default(), through: discarded[stream] });
            let holes = unseen.within(Span { after: discarded[stream], through: synced[stream] });
            let name = |hole: Span| ChunkName { stream: stream as u8, position: hole.after.next() };
            names.extend(holes.take(MOST_HOLES_SOUGHT).map(name));
        }
        names
    }
}
