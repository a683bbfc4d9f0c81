use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use super::chunk::Chunk;
use super::ranges::Ranges;
use crate::position::Position;
use crate::wire::ChunkKey;

/// Chunks leave a generation at a time, so that a slow reader is left with a few long gaps and not many
/// short ones, and slow siblings miss much the same.
const GENERATION_BYTES: usize = 3584 << 10;
/// The oldest of so many is no longer offered, so that a reader has time to say that it has begun a chunk.
const GENERATIONS: usize = 5;
const MAX_LINGERING_BYTES: usize = 5 << 20;
const CHUNK_OVERHEAD_BYTES: usize = 128;

#[derive(Default)]
struct Generation {
    chunks: BTreeMap<ChunkKey, Arc<Chunk>>,
    bytes: usize,
}

impl Generation {
    fn insert(&mut self, chunk: Arc<Chunk>) {
        self.bytes += chunk.bytes.len() + CHUNK_OVERHEAD_BYTES;
        self.chunks.insert(chunk.id.key, chunk);
    }
}

/// Chunks that have just passed through, for the nodes behind this one.
#[derive(Default)]
pub(super) struct ChunkCache {
    /// Oldest first.
    generations: VecDeque<Generation>,
    /// Older chunks that a reader has yet to finish. With loss, across an ocean, that takes half a second.
    lingering: Generation,
}

impl ChunkCache {
    fn newest_first(&self) -> impl Iterator<Item = &Generation> {
        self.generations.iter().rev().chain([&self.lingering])
    }

    pub fn bytes(&self) -> usize {
        self.newest_first().map(|generation| generation.bytes).sum()
    }

    pub fn get(&self, key: ChunkKey, goal: Position) -> Option<&Arc<Chunk>> {
        let mut cuts = self.newest_first().filter_map(|generation| generation.chunks.get(&key));
        cuts.find(|chunk| chunk.id.reaches(goal))
    }

    pub fn insert(&mut self, chunk: Arc<Chunk>, is_being_read: impl Fn(ChunkKey) -> bool) {
        let mut newest =
            self.generations.pop_back_if(|newest| newest.bytes < GENERATION_BYTES).unwrap_or_default();
        newest.insert(chunk);
        self.generations.push_back(newest);
        if self.generations.len() > GENERATIONS {
            let leaving =
                [std::mem::take(&mut self.lingering)].into_iter().chain(self.generations.pop_front());
            for (key, chunk) in leaving.flat_map(|generation| generation.chunks) {
                if self.lingering.bytes < MAX_LINGERING_BYTES && is_being_read(key) {
                    self.lingering.insert(chunk);
                }
            }
        }
    }

    /// The chunks on offer that may hold any of `wanted`, those that will leave soonest first.
    pub fn overlapping<'a>(&'a self, wanted: &'a Ranges) -> impl Iterator<Item = &'a Arc<Chunk>> {
        let retired = usize::from(self.generations.len() == GENERATIONS);
        self.generations.iter().skip(retired).flat_map(|generation| {
            wanted.iter().flat_map(|(stream, span)| {
                let keys =
                    ChunkKey::after(stream, span.after)..=ChunkKey::after(stream, span.through.previous());
                generation.chunks.range(keys).map(|(_, chunk)| chunk)
            })
        })
    }
}
