use std::collections::VecDeque;
use std::net::SocketAddr;
use std::sync::Arc;

use larkspur_types::{Time, TokenBucket};

use super::chunk::Chunk;
use crate::datagram::Network;
use crate::timing::{CHUNK_BURST, CHUNK_BURST_PER_READER};
use crate::window::stamp_us;
use crate::wire::{Body, ChunkPiece, Outbox, Pieces};

const MAX_LANES: usize = 256;
const MAX_JOBS_PER_READER: usize = 512;
/// Pieces for one reader go out in runs, which the host can send as one train.
const RUN_PIECES: usize = 8;

struct Job {
    request: u32,
    asked_us: u32,
    chunk: Arc<Chunk>,
    pieces: Pieces,
}

/// One reader's requests, and its share of the link.
struct Lane {
    address: SocketAddr,
    jobs: VecDeque<Job>,
    budget: TokenBucket,
}

/// Sends the pieces that were asked for, paced, in turn, and in order for each reader.
pub(super) struct Sender {
    readers: VecDeque<Lane>,
    total: TokenBucket,
    per_reader: TokenBucket,
    due: Time,
}

impl Sender {
    pub fn new(total_mbit_s: u32, per_reader_mbit_s: u32) -> Self {
        let budget = |mbit_s, burst| TokenBucket::new(u64::from(mbit_s) * 125_000, burst);
        Self {
            readers: VecDeque::new(),
            total: budget(total_mbit_s, CHUNK_BURST),
            per_reader: budget(per_reader_mbit_s, CHUNK_BURST_PER_READER),
            due: Time::NEVER,
        }
    }

    /// A request that finds no room is dropped, which its reader takes for loss.
    pub fn enqueue(
        &mut self,
        now: Time,
        address: SocketAddr,
        request: u32,
        chunk: Arc<Chunk>,
        pieces: Pieces,
    ) {
        // Pieces past the end were meant for another cut of the chunk. Any piece of this cut tells the reader so.
        let pieces = Some(pieces.below(chunk.id.pieces()))
            .filter(|pieces| !pieces.is_empty())
            .unwrap_or(Pieces::first(1));
        if self.readers.len() < MAX_LANES && self.readers.iter().all(|reader| reader.address != address) {
            self.readers.push_back(Lane { address, jobs: VecDeque::new(), budget: self.per_reader });
        }
        if let Some(reader) = self.readers.iter_mut().find(|reader| reader.address == address)
            && reader.jobs.len() < MAX_JOBS_PER_READER
        {
            reader.jobs.push_back(Job { request, asked_us: stamp_us(now), chunk, pieces });
            self.due = self.due.min(now.max(self.total.ready_at()).max(reader.budget.ready_at()));
        }
    }

    /// The push shares the link, and comes first. It can slow catch-up, but not stop it.
    pub fn make_way(&mut self, now: Time, pushed_bytes: usize) {
        if !self.readers.is_empty() && self.total.is_ready(now + CHUNK_BURST) {
            self.total.spend(now, pushed_bytes);
        }
    }

    pub fn due(&self) -> Time {
        self.due
    }

    /// Returns how many bytes it sent.
    pub fn send(&mut self, now: Time, outbox: &mut Outbox, network: &mut impl Network) -> usize {
        let mut sent_bytes = 0;
        while self.total.is_ready(now)
            && let Some(index) =
                self.readers.iter().position(|reader| !reader.jobs.is_empty() && reader.budget.is_ready(now))
            && let Some(mut reader) = self.readers.remove(index)
        {
            let bytes: usize = (0..RUN_PIECES).map_while(|_| reader.send_piece(outbox, network)).sum();
            reader.budget.spend(now, bytes);
            self.total.spend(now, bytes);
            sent_bytes += bytes;
            self.readers.push_back(reader);
        }
        self.readers.retain(|reader| !reader.jobs.is_empty() || !reader.budget.is_unused(now));
        let waiting = self.readers.iter().filter(|reader| !reader.jobs.is_empty());
        let ready_at = waiting.map(|reader| reader.budget.ready_at()).min().unwrap_or(Time::NEVER);
        self.due = ready_at.max(self.total.ready_at()) + CHUNK_BURST / 4;
        sent_bytes
    }
}

impl Lane {
    fn send_piece(&mut self, outbox: &mut Outbox, network: &mut impl Network) -> Option<usize> {
        let job = self.jobs.front_mut()?;
        let (piece, last) = (job.pieces.pop()?, job.pieces.is_empty());
        let body = Body::ChunkPiece(ChunkPiece {
            request: job.request,
            asked_us: job.asked_us,
            chunk: job.chunk.id,
            piece,
            last,
        });
        let bytes = outbox.send_with_tail(
            self.address,
            &body,
            &job.chunk.bytes[job.chunk.id.piece_range(piece)],
            network,
        );
        if last {
            self.jobs.pop_front();
        }
        Some(bytes)
    }
}
