use std::collections::BTreeMap;

use larkspur_types::Time;

use super::ranges::Ranges;
use crate::position::Position;
use crate::span::Span;
use crate::streams::Streams;
use crate::timing::CHUNK_UNREADABLE_FOR;
use crate::wire::ChunkKey;

const MAX_UNDER_WAY: usize = 8;
const MAX_UNREADABLE: usize = 4096;

/// The chunks that an intake is reading from its log, and those that it has lately failed to.
#[derive(Default)]
pub(super) struct LogReads {
    under_way: Vec<ChunkKey>,
    unreadable: BTreeMap<ChunkKey, Time>,
}

impl LogReads {
    /// Takes what the log can supply out of `wanted`, and returns the part that has yet to be read.
    pub fn claim(&self, wanted: &mut Ranges, streams: &Streams) -> Ranges {
        let held =
            streams.iter().flat_map(|(index, stream)| stream.held.spans().map(move |span| (index, span)));
        let mut unread = wanted.take(held);
        self.under_way.iter().for_each(|key| unread.remove(key.stream, key.whole()));
        wanted.extend(unread.take(self.unreadable.keys().map(|&key| self.lost_with(key))).iter());
        unread
    }

    /// Two failures in a row may be one epoch's opening frame, whose span is too long to try chunk by chunk.
    fn lost_with(&self, key: ChunkKey) -> (u8, Span) {
        let mut span = key.whole();
        if self.unreadable.contains_key(&ChunkKey::after(key.stream, span.through)) {
            span.through = Position::new(span.after.epoch().saturating_add(1), 0);
        }
        (key.stream, span)
    }

    pub fn has_room(&self) -> bool {
        self.under_way.len() < MAX_UNDER_WAY && self.unreadable.len() < MAX_UNREADABLE
    }

    pub fn begin(&mut self, key: ChunkKey) {
        self.under_way.push(key);
    }

    pub fn end(&mut self, now: Time, key: ChunkKey, succeeded: bool) {
        self.under_way.retain(|&other| other != key);
        if !succeeded {
            self.unreadable.insert(key, now);
        }
    }

    pub fn expire(&mut self, now: Time) {
        self.unreadable.retain(|_, failed| now - *failed < CHUNK_UNREADABLE_FOR);
    }
}
