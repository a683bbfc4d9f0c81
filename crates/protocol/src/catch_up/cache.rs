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
    chunks: BTreeMap<ChunkKey, Arc<Chunk>>,
    order: VecDeque<(Time, Arc<Chunk>)>,
    bytes: usize,
}

impl ChunkCache {
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn get(&self, key: ChunkKey, goal: Position) -> Option<&Arc<Chunk>> {
        self.chunks.get(&key).filter(|chunk| chunk.id.reaches(goal))
    }

    pub fn insert(&mut self, now: Time, chunk: Arc<Chunk>, capacity_bytes: usize) {
        self.bytes += chunk.bytes.len();
        self.chunks.insert(chunk.id.key, chunk.clone());
        self.order.push_back((now, chunk));
        self.trim(now, capacity_bytes);
    }

    pub fn trim(&mut self, now: Time, capacity_bytes: usize) {
        while let Some((_, chunk)) =
            self.order.pop_front_if(|(added, _)| self.bytes > capacity_bytes || now - *added > KEPT_FOR)
        {
            self.bytes -= chunk.bytes.len();
            if self.chunks.get(&chunk.id.key).is_some_and(|current| Arc::ptr_eq(current, &chunk)) {
                self.chunks.remove(&chunk.id.key);
            }
        }
    }
}
