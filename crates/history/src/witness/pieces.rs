//! Cuts a batch into datagrams with a Reed-Solomon code, so that lost ones seldom cost a round trip.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use rustc_hash::FxHashMap;

use super::{BatchName, WitnessMessage};

/// With all that goes round it, a piece fits one datagram. The code needs an even length.
const PIECE_BYTES: usize = 1080;
/// Longer than a sender goes on trying.
const FORGET_AFTER: Duration = Duration::from_secs(3);
/// A piece that comes this long after the answer is from a new attempt, so the answer was lost.
const ANSWER_AGAIN_AFTER: Duration = Duration::from_millis(20);

/// How a batch of some length is cut.
struct Layout {
    originals: usize,
    spares: usize,
    piece_bytes: usize,
}

impl Layout {
    /// At 10% loss, the spares cover the mean loss and two standard deviations.
    fn of(length: usize) -> Self {
        let originals = length.div_ceil(PIECE_BYTES).max(1);
        let spares = (originals as f32 / 9.0 + 0.7 * (originals as f32).sqrt()).ceil() as usize;
        Self { originals, spares, piece_bytes: length.div_ceil(originals).max(1).next_multiple_of(2) }
    }
}

/// The messages that carry one batch.
pub struct Pieces {
    pub(super) number: u64,
    pub(super) messages: Vec<Vec<u8>>,
}

impl Pieces {
    pub fn cut(batch: BatchName, mut bytes: Vec<u8>) -> Self {
        let (length, Layout { originals, spares, piece_bytes }) =
            (bytes.len() as u32, Layout::of(bytes.len()));
        bytes.resize(originals * piece_bytes, 0);
        let spares = reed_solomon_simd::encode(originals, spares, bytes.chunks(piece_bytes))
            .expect("the code takes 32,768 pieces, and no batch has a tenth of that");
        let pieces = (0..).zip(bytes.chunks(piece_bytes).chain(spares.iter().map(Vec::as_slice)));
        let message = |(index, bytes)| WitnessMessage::Piece { batch, length, index, bytes }.encode();
        Self { number: batch.number, messages: pieces.map(message).collect() }
    }
}

enum Arrival {
    Partial(BTreeMap<usize, Vec<u8>>),
    Whole,
    Answered { at: Instant, is_synced: bool },
}

/// A witness's batches that are arriving, or have lately arrived.
#[derive(Default)]
pub struct Assembler {
    batches: FxHashMap<BatchName, (Instant, Arrival)>,
    due: Vec<(BatchName, bool)>,
    last_pruned: Option<Instant>,
}

impl Assembler {
    /// Returns the batch that this piece completes.
    pub fn add(&mut self, now: Instant, piece: &WitnessMessage) -> Option<(BatchName, Vec<u8>)> {
        let &WitnessMessage::Piece { batch, length, index, bytes } = piece else { return None };
        if self.last_pruned.is_none_or(|pruned| now - pruned > FORGET_AFTER / 4) {
            self.batches.retain(|_, (began, _)| now - *began < FORGET_AFTER);
            self.last_pruned = Some(now);
        }
        let (_, arrival) = self.batches.entry(batch).or_insert((now, Arrival::Partial(BTreeMap::new())));
        match arrival {
            Arrival::Partial(pieces) => {
                let layout = Layout::of(length as usize);
                pieces.insert(index.into(), bytes.into());
                let mut whole = (pieces.len() >= layout.originals).then(|| join(pieces, &layout))??;
                *arrival = Arrival::Whole;
                whole.truncate(length as usize);
                Some((batch, whole))
            }
            Arrival::Answered { at, is_synced } if now - *at > ANSWER_AGAIN_AFTER => {
                *at = now;
                self.due.push((batch, *is_synced));
                None
            }
            Arrival::Whole | Arrival::Answered { .. } => None,
        }
    }

    /// Takes how the write of a whole batch ended.
    pub fn answer(&mut self, now: Instant, batch: BatchName, is_synced: bool) {
        self.batches.insert(batch, (now, Arrival::Answered { at: now, is_synced }));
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

fn join(
    pieces: &mut BTreeMap<usize, Vec<u8>>,
    &Layout { originals, spares, .. }: &Layout,
) -> Option<Vec<u8>> {
    let coded = pieces.split_off(&originals);
    if !coded.is_empty() {
        let coded = coded.iter().map(|(index, bytes)| (index - originals, bytes));
        let known = pieces.iter().map(|(&index, bytes)| (index, bytes));
        let restored = reed_solomon_simd::decode(originals, spares, known, coded).ok()?;
        pieces.extend(restored);
    }
    Some(Vec::from_iter(pieces.values().map(Vec::as_slice)).concat())
}
