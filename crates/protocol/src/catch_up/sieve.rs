//! Leaves out of a chunk the purges that an edge has no copy for, which is nearly all of them.

use larkspur_types::{HeldKeys, KeyFilter, Purge};

use super::chunk::{Chunk, Draft};
use crate::disk::ClockReading;
use crate::frame::{FrameRef, MAX_STORED_FRAME_PURGES, Payload};
use crate::status::Counters;
use crate::streams::Streams;
use crate::wire::{Bundle, Cutoff, append};

/// What one cache held at one moment. Any key that it has gained since was fetched after the frames that
/// `cutoffs` admit.
pub(super) struct Sieve {
    pub id: u64,
    cutoffs: Vec<Cutoff>,
    filter: KeyFilter,
}

impl Sieve {
    pub fn new(id: u64, HeldKeys { filter, complete_before }: HeldKeys, streams: &Streams) -> Self {
        let cutoffs = streams.iter().map(|(_, stream)| stream.clock.sealed_before(complete_before));
        Self { id, cutoffs: cutoffs.collect(), filter }
    }

    pub fn received(id: u64, cutoffs: Vec<Cutoff>, filter: &[u8]) -> Option<Self> {
        Some(Self { id, cutoffs, filter: KeyFilter::from_bytes(filter)? })
    }

    pub fn bundle(&self) -> Vec<u8> {
        let mut bundle = Vec::new();
        append(&Bundle::Sieve { id: self.id, cutoffs: self.cutoffs.clone() }, &mut bundle);
        bundle.extend_from_slice(self.filter.as_bytes());
        bundle
    }

    pub fn bytes(&self) -> usize {
        self.filter.as_bytes().len()
    }

    /// Covers the same positions, and each purge that is left keeps its own frame's stamp. A frame that is left
    /// empty is covered by the next. `None` if the chunk is too new.
    pub fn sift(&self, chunk: &Chunk, counters: &mut Counters) -> Option<Chunk> {
        let cutoff = self.cutoffs.get(usize::from(chunk.stream))?;
        let header = Bundle::Sifted { id: self.id, whole_bytes: chunk.bytes() as u32 };
        let (mut sifted, mut room) =
            (Draft::new(chunk.stream, &header), [[0; Purge::BYTES]; MAX_STORED_FRAME_PURGES]);
        let mut emptied: Option<FrameRef> = None;
        for frame in chunk.frames() {
            if !cutoff.admits(ClockReading::of(&frame)) {
                return None;
            }
            counters.purges_sifted += frame.purges().len() as u64;
            let kept = self.filter.sift(frame.payload.0, &mut room);
            // One that covers others already may span epochs, and stays apart so that the rest can be counted.
            let stays_apart = frame.skipped > 0;
            emptied.take_if(|_| stays_apart).into_iter().for_each(|frame| sifted.add(frame));
            let skipped = emptied.take().map_or(frame.skipped, |before| before.skipped + 1);
            match stays_apart || !kept.is_empty() {
                true => sifted.add(FrameRef { skipped, payload: Payload(kept), ..frame }),
                false => emptied = Some(FrameRef { skipped, payload: Payload(&[]), ..frame }),
            }
        }
        emptied.into_iter().for_each(|frame| sifted.add(frame));
        sifted.finish()
    }
}
