//! Sends again the purges that a bare majority went on without.
//!
//! An epoch that opens with a sweep may cover frames that only the missing intakes hold. No edge takes those any more,
//! and the sweep is soft. So an intake that returns with such frames puts their purges into its own stream.

use larkspur_frame::Frame;
use larkspur_types::Purge;
use larkspur_types::position::Positions;
use larkspur_types::span::Span;

use crate::disk::Read;
use crate::walk::Walk;

#[derive(Default)]
pub(super) struct Orphans {
    walk: Walk,
    purges: Vec<Purge>,
}

impl Orphans {
    /// Takes a new frame, before it is saved.
    pub fn notice(&mut self, frame: &Frame, synced: &Positions) {
        let held = Span { after: frame.span().after, through: synced[usize::from(frame.stream)] };
        if frame.is_sweep() && !held.is_empty() && held.through < frame.position {
            self.walk.unread.push((frame.stream, held));
        }
    }

    /// One chunk at a time, so that publishers' own purges are not crowded out.
    pub fn take_read(&mut self) -> Option<Read> {
        self.purges.is_empty().then(|| self.walk.take_read())?
    }

    /// Returns whether the read was its own.
    pub fn handle_read(&mut self, read: Read, frames: &[Frame]) -> bool {
        let frames = self.walk.handle_read(read, frames);
        frames.map(|frames| self.purges.extend(frames.flat_map(Frame::purges))).is_some()
    }

    pub fn take_purges(&mut self) -> Vec<Purge> {
        std::mem::take(&mut self.purges)
    }
}
