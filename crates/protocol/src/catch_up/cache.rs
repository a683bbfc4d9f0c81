use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use larkspur_purge::Time;

use super::chunk::{Chunk, ChunkKey};
use crate::Position;

const KEPT_FOR: Duration = Duration::from_secs(15);

/// Chunks that have just passed through, for the nodes behind this one. The oldest goes first.
#[derive(Default)]
pub(super) struct ChunkCache {
    /// Each with what `bytes_ever` was when it came.
    chunks: BTreeMap<ChunkKey, (Arc<Chunk>, usize)>,
    order: VecDeque<(Time, Arc<Chunk>)>,
    bytes: usize,
    bytes_ever: usize,
}

impl ChunkCache {
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn get(&self, key: ChunkKey, goal: Position) -> Option<&Arc<Chunk>> {
        self.chunks.get(&key).map(|(chunk, _)| chunk).filter(|chunk| chunk.id.reaches(goal))
    }

    /// How many bytes have come since this chunk did.
    pub fn depth(&self, key: ChunkKey) -> usize {
        self.chunks.get(&key).map_or(0, |&(_, bytes_then)| self.bytes_ever.wrapping_sub(bytes_then))
    }

    pub fn insert(&mut self, now: Time, chunk: Arc<Chunk>, capacity_bytes: usize) {
        self.bytes += chunk.bytes.len();
        self.bytes_ever = self.bytes_ever.wrapping_add(chunk.bytes.len());
        self.chunks.insert(chunk.id.key, (chunk.clone(), self.bytes_ever));
        self.order.push_back((now, chunk));
        self.trim(now, capacity_bytes);
    }

    pub fn trim(&mut self, now: Time, capacity_bytes: usize) {
        while let Some((_, chunk)) =
            self.order.pop_front_if(|(added, _)| self.bytes > capacity_bytes || now - *added > KEPT_FOR)
        {
            self.bytes -= chunk.bytes.len();
            if self.chunks.get(&chunk.id.key).is_some_and(|(current, _)| Arc::ptr_eq(current, &chunk)) {
                self.chunks.remove(&chunk.id.key);
            }
        }
    }
}
