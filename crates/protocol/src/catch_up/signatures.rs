//! The signatures of a chunk's frames.
//!
//! They are appended to the chunk's last piece, so they come whenever the chunk does. Usually there is one, for the last
//! frame, and the links cover the rest.

use std::collections::VecDeque;

use larkspur_frame::FrameRef;
use larkspur_frame::signature::Signature;
use larkspur_frame::trailer::Tip;
use larkspur_transport::BlobLabel;
use larkspur_types::position::Position;
use rustc_hash::FxHashMap;

/// The links break only where frames were written off or a stream forked. Beyond so many breaks, a frame waits for a vouch.
const MAX_IN_A_CHUNK: usize = 4;
/// More than the shelf and the spool hold of full chunks.
const MAX_CHUNKS: usize = 1 << 14;

type SignedPosition = (Position, Signature);

/// Newest first.
#[derive(Clone, Default)]
pub(super) struct ChunkSignatures(Vec<SignedPosition>);

/// What a chunk's signatures show of one of its frames.
#[derive(Clone, Copy)]
pub(crate) struct Evidence {
    pub tip: Tip,
    /// An intake made the frame.
    pub is_true: bool,
}

/// Goes from the newest frame to the oldest, and asks about each that no true frame names. The result is oldest first.
pub(super) fn walk_back(frames: &[FrameRef<'_>], mut is_signed: impl FnMut(Tip) -> bool) -> Vec<Evidence> {
    let mut named = Vec::new();
    let mut evidence = Vec::from_iter(frames.iter().rev().map(|frame| {
        let tip = frame.tip();
        let is_true = named.extract_if(.., |it| *it == tip).count() > 0 || is_signed(tip);
        named.extend(frame.named().filter(|_| is_true));
        Evidence { tip, is_true }
    }));
    evidence.reverse();
    evidence
}

impl ChunkSignatures {
    /// Gathers as few signatures as cover these frames.
    pub fn gather(frames: &[FrameRef<'_>], mut signature: impl FnMut(Tip) -> Option<Signature>) -> Self {
        let mut all = Vec::new();
        walk_back(frames, |tip| {
            let found = (all.len() < MAX_IN_A_CHUNK).then(|| signature(tip)).flatten();
            all.extend(found.map(|signature| (tip.position, signature)));
            found.is_some()
        });
        Self(all)
    }

    pub fn get(&self, position: Position) -> Option<Signature> {
        self.0.iter().find(|&&(at, _)| at == position).map(|&(_, signature)| signature)
    }

    pub fn encode(&self) -> Vec<u8> {
        let mut bytes = Vec::new();
        larkspur_wire::append(&self.0, &mut bytes);
        bytes
    }

    /// `None` if the piece has none, or too many. Its frames then wait for other evidence.
    pub fn appended_to(piece: &[u8]) -> Option<Self> {
        let all = larkspur_wire::Message::appended::<Vec<SignedPosition>>(piece)?;
        (1..=MAX_IN_A_CHUNK).contains(&all.len()).then_some(Self(all))
    }
}

/// The signatures of the chunks that a worker has lately cut or been sent.
#[derive(Default)]
pub(super) struct SignatureStore {
    by_label: FxHashMap<(u32, u32), ChunkSignatures>,
    /// Oldest first.
    order: VecDeque<(u32, u32)>,
}

impl SignatureStore {
    pub fn get(&self, label: BlobLabel) -> ChunkSignatures {
        self.by_label.get(&(label.length, label.checksum)).cloned().unwrap_or_default()
    }

    pub fn insert(&mut self, label: BlobLabel, signatures: ChunkSignatures) {
        let key = (label.length, label.checksum);
        if !signatures.0.is_empty() && self.by_label.insert(key, signatures).is_none() {
            self.order.push_back(key);
        }
        if self.order.len() > MAX_CHUNKS {
            self.order.pop_front().map(|oldest| self.by_label.remove(&oldest));
        }
    }

    pub fn bytes(&self) -> usize {
        self.order.len() * 2 * size_of::<SignedPosition>()
    }
}
