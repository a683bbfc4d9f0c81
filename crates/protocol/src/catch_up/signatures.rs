//! The signatures of a chunk's frames.
//!
//! They are appended to the chunk's last piece, so they come whenever the chunk does. Usually there is one, for the last
//! frame, and the links cover the rest. To follow the links is to hash each frame, which would be a sixth of a reader's
//! work. So an intake follows them for all readers, and signs the chunk as a *whole*.

use std::collections::VecDeque;

use larkspur_catch_up::Chunk;
use larkspur_credentials::long_digest;
use larkspur_frame::FrameRef;
use larkspur_frame::signature::{Signature, Signer};
use larkspur_frame::trailer::Tip;
use larkspur_transport::BlobLabel;
use larkspur_types::position::Position;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

/// The links break only where frames were written off or a stream forked. Beyond so many breaks, a frame waits for a vouch.
const MAX_IN_A_CHUNK: usize = 4;
/// More than the shelf and the spool hold of full chunks.
const MAX_CHUNKS: usize = 1 << 14;

type SignedPosition = (Position, Signature);

const PURPOSE: &str = "whole chunk";

#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct ChunkSignatures {
    /// Newest first.
    frames: Vec<SignedPosition>,
    /// An intake's word that the last frame is true, that its signature is the one here, and that each frame names
    /// the one before. A reader that lacks it goes by the links.
    whole: Option<Signature>,
}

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
        Self { frames: all, whole: None }
    }

    /// Signs a chunk that this intake has cut, if one signature covers all its frames. Only an unbroken chain needs
    /// no second. On a server it does nothing.
    pub fn sign_whole(&mut self, chunk: &Chunk, signer: Signer<'_>) {
        let keys = signer.credentials.intake().filter(|_| self.frames.len() == 1);
        self.whole = keys.map(|keys| keys.sign(PURPOSE, &self.statement(chunk, signer)));
    }

    fn statement(&self, chunk: &Chunk, signer: Signer<'_>) -> impl Serialize {
        (signer.network, chunk.stream, long_digest(&chunk.blob.bytes), &self.frames)
    }

    /// As [`walk_back`] would find for the chunk's `frames`, if an intake has signed it as a whole.
    pub fn evidence_of_whole(
        &self,
        chunk: &Chunk,
        frames: &[FrameRef<'_>],
        signer: Signer<'_>,
    ) -> Option<Vec<Evidence>> {
        let key = signer.credentials.intakes_public_key();
        self.whole.filter(|whole| key.verify(PURPOSE, &self.statement(chunk, signer), whole))?;
        let tips = frames.iter().skip(1).map(|frame| frame.named()).chain([frames.last().map(|it| it.tip())]);
        tips.map(|tip| Some(Evidence { tip: tip?, is_true: true })).collect()
    }

    pub fn get(&self, position: Position) -> Option<Signature> {
        self.frames.iter().find(|&&(at, _)| at == position).map(|&(_, signature)| signature)
    }

    pub fn encode(&self) -> Vec<u8> {
        let mut bytes = Vec::new();
        larkspur_wire::append(self, &mut bytes);
        bytes
    }

    /// `None` if the piece has none, or too many. Its frames then wait for other evidence.
    pub fn appended_to(piece: &[u8]) -> Option<Self> {
        larkspur_wire::Message::appended::<Self>(piece)
            .filter(|it| (1..=MAX_IN_A_CHUNK).contains(&it.frames.len()))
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
        if !signatures.frames.is_empty() && self.by_label.insert(key, signatures).is_none() {
            self.order.push_back(key);
        }
        if self.order.len() > MAX_CHUNKS {
            self.order.pop_front().map(|oldest| self.by_label.remove(&oldest));
        }
    }

    pub fn bytes(&self) -> usize {
        self.order.len() * 3 * size_of::<SignedPosition>()
    }
}

#[cfg(test)]
mod tests {
    use larkspur_catch_up::ChunkName;
    use larkspur_credentials::{Credentials, IntakeKeys, ServerId};
    use larkspur_frame::{Frame, Payload};
    use larkspur_transport::Blob;

    use super::super::chunk::{cut, frames};
    use super::*;

    /// Four frames, of which the one at `unlinked` names none before it.
    fn signed_chunk(unlinked: u64, intake: Signer<'_>) -> (Chunk, ChunkSignatures) {
        let (key, mut link) = (intake.credentials.intake().unwrap().shared(), None);
        let all = [1, 2, 3, 4].map(|at| {
            let bare = Frame {
                stream: 0,
                position: Position(at),
                skipped: 0,
                stamp_us: at,
                payload: Payload(&[7; 8]),
            };
            let frame = bare.sealed(link.filter(|_| at != unlinked), key);
            link = Some(frame.borrowed().tip().link);
            frame
        });
        let chunk = cut(ChunkName { stream: 0, position: Position(1) }, &all, None).unwrap();
        let mut signatures =
            ChunkSignatures::gather(&Vec::from_iter(frames(&chunk)), |tip| intake.sign(0, tip));
        signatures.sign_whole(&chunk, intake);
        (chunk, signatures)
    }

    #[test]
    fn a_whole_chunks_signature_shows_what_the_links_do_and_holds_for_nothing_else() {
        let keys = IntakeKeys::new(&[1; 32]);
        let server = Signer { network: 5, credentials: &Credentials::Server(keys.enrol(ServerId(1))) };
        let intake = Signer { credentials: &Credentials::Intake(keys), ..server };
        let tips = |chunk: &Chunk, signatures: &ChunkSignatures, signer| {
            let evidence = signatures.evidence_of_whole(chunk, &Vec::from_iter(frames(chunk)), signer)?;
            Some(Vec::from_iter(evidence.iter().map(|it| it.tip)))
        };
        let (chunk, signatures) = signed_chunk(1, intake);
        assert_eq!(tips(&chunk, &signatures, server), Some(frames(&chunk).map(|it| it.tip()).collect()));

        for index in 0..chunk.blob.bytes.len() {
            let mut bytes = chunk.blob.bytes.to_vec();
            bytes[index] ^= 1;
            assert_eq!(
                tips(&Chunk { blob: Blob::new(bytes.into()), ..chunk.clone() }, &signatures, server),
                None
            );
        }
        assert_eq!(tips(&chunk, &signatures, Signer { network: 6, ..server }), None);
        let swapped =
            ChunkSignatures { frames: vec![(Position(4), Signature([7; _]))], ..signatures.clone() };
        assert_eq!(tips(&chunk, &swapped, server), None);
        let mut by_server = signatures;
        by_server.sign_whole(&chunk, server);
        assert!(by_server.whole.is_none());
        assert!(signed_chunk(3, intake).1.whole.is_none(), "its links break");
    }
}
