use super::cache::ChunkCache;
use super::chunk::cuttable;
use super::ranges::Ranges;
use crate::disk::CHUNK_FRAMES;
use crate::span::Span;
use crate::streams::{Stream, Streams};
use crate::wire::{CHUNK_PIECE_BYTES, MAX_LISTED_SPANS, Offered};

/// What a node has at hand of all that a reader wants, in the order to take it.
pub(super) struct Offer {
    pub runs: Vec<Offered>,
    /// Of the part that is in the cache.
    pub bytes: usize,
}

impl Offer {
    /// Takes what it offers out of `wanted`.
    pub fn gather(wanted: &mut Ranges, cache: &ChunkCache, streams: &Streams) -> Self {
        let recent = wanted.take(cuttable(streams, |stream| stream.history.floor()));
        let run = |(stream, span)| Offered { stream, span, pieces: guess_pieces(streams.get(stream)) };
        let mut offer = Self { runs: recent.iter().map(run).collect(), bytes: 0 };
        for chunk in cache.overlapping(&wanted.clone()) {
            let whole = |first: Span, last| Span { after: first.after, ..last };
            let Some(span) = chunk.serves(wanted).reduce(whole) else { continue };
            let (stream, pieces) = (chunk.id.key.stream, saturate(chunk.id.pieces()));
            match offer.runs.last_mut().filter(|run| (run.stream, run.span.through) == (stream, span.after)) {
                Some(run) => (run.span.through, run.pieces) = (span.through, run.pieces.max(pieces)),
                None => offer.runs.push(Offered { stream, span, pieces }),
            }
            offer.bytes += chunk.bytes.len();
            wanted.remove(stream, chunk.id.span());
        }
        offer.runs.truncate(MAX_LISTED_SPANS);
        offer
    }
}

fn guess_pieces(Stream { history, .. }: &Stream) -> u8 {
    saturate((history.bytes() / history.len().max(1) * CHUNK_FRAMES as usize).div_ceil(CHUNK_PIECE_BYTES))
}

fn saturate(pieces: usize) -> u8 {
    u8::try_from(pieces).unwrap_or(u8::MAX)
}
