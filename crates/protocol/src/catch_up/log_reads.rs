use std::collections::BTreeMap;
use std::time::Duration;

use larkspur_purge::Time;

use super::chunk::{self, ChunkKey};
use super::ranges::Ranges;
use crate::Position;
use crate::streams::Streams;

const MAX_UNDER_WAY: usize = 8;
/// A chunk that the log could not supply is sought from the source for this long, before it is read again.
const UNREADABLE_FOR: Duration = Duration::from_secs(2);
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
        let whole = |key: &ChunkKey| (key.stream, key.whole());
        let mut unread = wanted.take(chunk::cuttable(streams, |_| Position(0)));
        unread.take(self.under_way.iter().map(whole));
        wanted.extend(unread.take(self.unreadable.keys().map(whole)).iter());
        unread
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
        self.unreadable.retain(|_, failed| now - *failed < UNREADABLE_FOR);
    }
}
