use std::collections::VecDeque;

use super::chunk::Chunk;

/// About 0.4 s at full speed.
pub(super) const CACHE_BYTES: u64 = 12 << 20;
const CHUNK_OVERHEAD_BYTES: u64 = 128;

/// The chunks that have just passed through, for the nodes behind this one. Each has an offset, which counts
/// all the bytes that came before it.
#[derive(Default)]
pub(super) struct ChunkCache {
    chunks: VecDeque<(u64, Chunk)>,
    end: u64,
}

impl ChunkCache {
    pub fn start(&self) -> u64 {
        self.chunks.front().map_or(self.end, |&(offset, _)| offset)
    }

    pub fn end(&self) -> u64 {
        self.end
    }

    pub fn push(&mut self, chunk: Chunk) {
        let bytes = chunk.bytes() as u64 + CHUNK_OVERHEAD_BYTES;
        self.chunks.push_back((self.end, chunk));
        self.end += bytes;
        while self.end - self.start() > CACHE_BYTES {
            self.chunks.pop_front();
        }
    }

    pub fn clear(&mut self) {
        self.chunks = VecDeque::new();
    }

    /// Oldest first.
    pub fn from(&self, offset: u64) -> impl Iterator<Item = &(u64, Chunk)> {
        self.chunks.range(self.chunks.partition_point(|&(other, _)| other < offset)..)
    }

    pub fn chunks(&self) -> impl Iterator<Item = &Chunk> {
        self.chunks.iter().map(|(_, chunk)| chunk)
    }
}
