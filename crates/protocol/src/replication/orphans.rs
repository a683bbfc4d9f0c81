//! Sends again the purges that a bare majority went on without.
//!
//! An epoch that opens with a sweep may cover frames that only the missing intakes hold. No edge takes those any more,
//! and the sweep is soft. So an intake that returns with such frames puts their purges into its own stream.

use larkspur_types::Purge;

use crate::disk::Read;
use crate::frame::{CHUNK_FRAMES, Frame};
use crate::position::{Position, Positions};
use crate::span::Span;

#[derive(Default)]
pub(super) struct Orphans {
    /// Each is read from its end, since only a frame shows where the one before it lies.
    unread: Vec<(u8, Span)>,
    reading: Option<Read>,
    purges: Vec<Purge>,
}

impl Orphans {
    /// Takes a new frame, before it is saved.
    pub fn notice(&mut self, frame: &Frame, synced: &Positions) {
        let held = Span { after: frame.span().after, through: synced[usize::from(frame.stream)] };
        if frame.is_sweep() && !held.is_empty() && held.through < frame.position {
            self.unread.push((frame.stream, held));
        }
    }

    /// One chunk at a time, so that publishers' own purges are not crowded out.
    pub fn take_read(&mut self) -> Option<Read> {
        let &(stream, span) =
            self.unread.last().filter(|_| self.reading.is_none() && self.purges.is_empty())?;
        let chunk_begins = Position(span.through.previous().0 / CHUNK_FRAMES * CHUNK_FRAMES);
        self.reading = Some(Read { stream, span: Span { after: span.after.max(chunk_begins), ..span } });
        self.reading
    }

    /// Returns whether the read was its own.
    pub fn handle_read(&mut self, read: Read, frames: &[Frame]) -> bool {
        if self.reading.take_if(|reading| *reading == read).is_none() {
            return false;
        }
        let frames = frames.iter().filter(|frame| frame.position <= read.span.through);
        self.purges.extend(frames.clone().flat_map(Frame::purges));
        let reached = frames.map(|frame| frame.span().after).min();
        self.unread.retain_mut(|(stream, span)| {
            if (*stream, span.through) == (read.stream, read.span.through) {
                span.through = reached.map_or(span.after, |reached| reached.min(read.span.after));
            }
            span.after < span.through
        });
        true
    }

    pub fn take_purges(&mut self) -> Vec<Purge> {
        std::mem::take(&mut self.purges)
    }
}
