//! Cuts a batch into datagrams with a Reed-Solomon code, so that lost ones seldom cost a round trip.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use larkspur_push::block;
use rustc_hash::FxHashMap;

use super::{BatchName, WitnessMessage};

/// With all that goes round it, a piece fits one datagram.
pub(super) const PIECE_BYTES: usize = 1080;
/// With its spares, a block stays within the code's 256 pieces.
const MOST_ORIGINALS: usize = 200;
/// After its last piece. That is longer than a sender waits to try again.
const FORGET_AFTER: Duration = Duration::from_secs(3);
/// A piece that comes this long after the answer is from a new attempt, so the answer was lost.
const ANSWER_AGAIN_AFTER: Duration = Duration::from_millis(20);

/// How a batch of some length is cut: into blocks that are coded apart, each of so many pieces.
struct PieceLayout {
    blocks: usize,
    originals: usize,
    spares: usize,
    piece_bytes: usize,
}

impl PieceLayout {
    /// At 10% loss, the spares cover the mean loss and about three standard deviations.
    fn of(length: usize) -> Self {
        let pieces = length.div_ceil(PIECE_BYTES).max(1);
        let blocks = pieces.div_ceil(MOST_ORIGINALS);
        let originals = pieces.div_ceil(blocks);
        let spares = (originals as f32 / 9.0 + (originals as f32).sqrt()).ceil() as usize;
        Self { blocks, originals, spares, piece_bytes: length.div_ceil(blocks * originals).max(1) }
    }
}

/// The messages that carry one batch.
pub struct Pieces {
    pub(super) number: u64,
    pub(super) messages: Vec<Vec<u8>>,
}

impl Pieces {
    pub fn cut(batch: BatchName, mut bytes: Vec<u8>) -> Self {
        let (length, PieceLayout { blocks, originals, spares, piece_bytes }) =
            (bytes.len() as u32, PieceLayout::of(bytes.len()));
        bytes.resize(blocks * originals * piece_bytes, 0);
        let mut messages = Vec::new();
        for (block, originals) in
            (0..).zip(bytes.chunks(originals * piece_bytes).map(|it| it.chunks(piece_bytes)))
        {
            let message =
                |index, bytes: &[u8]| WitnessMessage::Piece { batch, length, block, index, bytes }.encode();
            messages.extend((0..).zip(originals.clone()).map(|(index, bytes)| message(index, bytes)));
            let spares = (originals.len() as u8..).take(spares);
            messages.extend(spares.map(|index| message(index, &block::spare(index, originals.clone()))));
        }
        Self { number: batch.number, messages }
    }
}

enum BatchArrival {
    Partial(Vec<BTreeMap<u8, Vec<u8>>>),
    Whole,
    Answered { at: Instant, is_synced: bool },
}

/// A witness's batches that are arriving, or have lately arrived.
#[derive(Default)]
pub struct Assembler {
    batches: FxHashMap<BatchName, (Instant, BatchArrival)>,
    due: Vec<(BatchName, bool)>,
    last_pruned: Option<Instant>,
}

impl Assembler {
    /// Returns the batch that this piece completes.
    pub fn add(&mut self, now: Instant, piece: &WitnessMessage) -> Option<(BatchName, Vec<u8>)> {
        let &WitnessMessage::Piece { batch, length, block, index, bytes } = piece else { return None };
        if self.last_pruned.is_none_or(|pruned| now - pruned > FORGET_AFTER / 4) {
            self.batches.retain(|_, (heard, _)| now - *heard < FORGET_AFTER);
            self.last_pruned = Some(now);
        }
        let (heard, arrival) = self.batches.entry(batch).or_insert((now, BatchArrival::Partial(Vec::new())));
        *heard = now;
        match arrival {
            BatchArrival::Partial(blocks) => {
                let PieceLayout { blocks: count, originals, .. } = PieceLayout::of(length as usize);
                blocks.resize(count, BTreeMap::new());
                let pieces = blocks.get_mut(usize::from(block)).filter(|pieces| pieces.len() < originals)?;
                pieces.insert(index, bytes.into());
                if blocks.iter().any(|pieces| pieces.len() < originals) {
                    return None;
                }
                let mut whole = Vec::from_iter(blocks.drain(..).map(block::restore)).concat();
                *arrival = BatchArrival::Whole;
                whole.truncate(length as usize);
                Some((batch, whole))
            }
            BatchArrival::Answered { at, is_synced } if now - *at > ANSWER_AGAIN_AFTER => {
                *at = now;
                self.due.push((batch, *is_synced));
                None
            }
            BatchArrival::Whole | BatchArrival::Answered { .. } => None,
        }
    }

    /// Takes how the write of a whole batch ended.
    pub fn answer(&mut self, now: Instant, batch: BatchName, is_synced: bool) {
        self.batches.insert(batch, (now, BatchArrival::Answered { at: now, is_synced }));
        self.due.push((batch, is_synced));
    }

    /// Each with the intake that it is for. An answer is small, and goes twice against loss.
    pub fn take_answers(&mut self, witness: u8) -> Vec<(u8, Vec<u8>)> {
        let answer = |(BatchName { series, number, .. }, is_synced)| {
            let message = WitnessMessage::Answer { witness, process: series.process, number, is_synced };
            (series.stream, message.encode())
        };
        std::mem::take(&mut self.due).repeat(2).into_iter().map(answer).collect()
    }
}
