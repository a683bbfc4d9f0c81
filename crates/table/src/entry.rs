//! Changes and snapshots, and their encoding, which is the same in datagrams and on disk.

use std::sync::Arc;

use bytes::{Buf, BufMut, Bytes};
use larkspur_base::{NetworkId, Roster};
use larkspur_credentials::{IntakeKeys, PublicKey, digest};
use serde::{Deserialize, Serialize};

use crate::proof::EntryProof;
use crate::rules::RevisionId;

/// The most that a change can hold, in both parts together. A host keeps its snapshots below twice that.
pub const MAX_TABLE_BYTES: usize = 280 << 20;
const LARGE_BYTES: usize = 1 << 20;
const HEADER_BYTES: usize = 41;
/// In the header's first byte. A roster in postcard then follows the header.
const HAS_ROSTER: u8 = 2;
const SEALED: &str = "table secrets for edges";

/// The host's bytes. The protocol never looks inside.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct TableContent {
    pub public: Bytes,
    /// A server is sent it only sealed, and its host never sees it.
    pub secret: Bytes,
}

impl TableContent {
    pub(crate) fn bytes(&self) -> usize {
        self.public.len() + self.secret.len()
    }
}

/// What an entry builds on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Base {
    Revision(RevisionId),
    /// It is a snapshot. Two hosts may write one table differently, so each writing has its own number.
    Nothing {
        edition: u64,
    },
}

/// A snapshot replaces the whole table. A change applies to the entry before it, and an empty one only
/// raises the version.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct TableEntry {
    pub(crate) base: Base,
    pub(crate) revision: RevisionId,
    pub content: TableContent,
    /// The roster that this change makes, or for a snapshot the newest. Servers get it by another way.
    pub(crate) roster: Option<Arc<Roster>>,
    /// Every entry that a server holds or is sent has one.
    pub(crate) proof: Option<EntryProof>,
    /// The secret part, encrypted for intakes. It comes with the proof.
    pub(crate) sealed: Bytes,
}

impl TableEntry {
    pub(crate) fn new(base: Base, revision: RevisionId, content: TableContent) -> Self {
        Self { base, revision, content, roster: None, proof: None, sealed: Bytes::new() }
    }

    pub fn version(&self) -> u64 {
        self.revision.version
    }

    pub fn revision(&self) -> RevisionId {
        self.revision
    }

    pub fn is_snapshot(&self) -> bool {
        matches!(self.base, Base::Nothing { .. })
    }

    pub(crate) fn follows(&self, revision: RevisionId) -> bool {
        self.base == Base::Revision(revision) && self.version() > revision.version
    }

    pub(crate) fn encoded_bytes(&self, with_secret: bool) -> usize {
        match with_secret {
            true => HEADER_BYTES + self.encoded_roster().len() + self.content.bytes(),
            false => HEADER_BYTES + self.content.public.len() + EntryProof::BYTES + self.sealed.len(),
        }
    }

    /// The same on intakes and on servers that hold all of it.
    pub(crate) fn content_bytes(&self) -> usize {
        self.content.public.len() + self.content.secret.len().max(self.sealed.len())
    }

    fn encoded_roster(&self) -> Vec<u8> {
        let encode = |roster: &Roster| postcard::to_stdvec(roster).expect("a Vec takes any write");
        self.roster.as_deref().map(encode).unwrap_or_default()
    }

    /// The encoding, in parts that share the entry's memory. For a server the proof and the sealed part take the secret's place.
    pub(crate) fn encode(&self, with_secret: bool) -> [Bytes; 4] {
        let (proof, secret) = match with_secret {
            true => (Vec::new(), &self.content.secret),
            false => (self.proof.expect("an entry is signed before it is served").to_bytes(), &self.sealed),
        };
        let mut header = self.header(proof.len() + secret.len());
        if with_secret && self.roster.is_some() {
            header[0] |= HAS_ROSTER;
            header.extend(self.encoded_roster());
        }
        [header.into(), self.content.public.clone(), proof.into(), secret.clone()]
    }

    fn header(&self, last_bytes: usize) -> Vec<u8> {
        let base = match self.base {
            Base::Revision(revision) => revision,
            Base::Nothing { edition } => RevisionId { version: 0, id: edition },
        };
        let mut header = Vec::with_capacity(HEADER_BYTES);
        header.put_u8(self.is_snapshot().into());
        for number in [base.version, base.id, self.revision.version, self.revision.id] {
            header.put_u64_le(number);
        }
        header.put_u32_le(self.content.public.len() as u32);
        header.put_u32_le(last_bytes as u32);
        header
    }

    fn public_digest(&self) -> [u8; 32] {
        digest(&[&self.header(EntryProof::BYTES), &self.content.public])
    }

    pub(super) fn sign(&mut self, network: NetworkId, keys: &IntakeKeys) {
        self.sealed = keys.seal(SEALED, &self.content.secret).into();
        let digests = [self.public_digest(), digest(&[&self.sealed])];
        self.proof = Some(EntryProof::new(self.version(), network, digests, keys));
    }

    /// Only a snapshot may lack its sealed part.
    fn is_signed_by(&self, intakes: PublicKey) -> bool {
        self.proof.is_some_and(|proof| {
            proof.covers(self.public_digest(), intakes)
                && (self.is_snapshot() && self.sealed.is_empty()
                    || digest(&[&self.sealed]) == proof.sealed_digest)
        })
    }

    /// What a server was sent, as an intake holds it.
    pub(super) fn unsealed(mut self, keys: &IntakeKeys) -> Option<Self> {
        self.is_signed_by(keys.public_key()).then_some(())?;
        self.content.secret = keys.open(SEALED, &self.sealed)?.into();
        Some(self)
    }

    /// Reads what was encoded for a server, provided that an intake has signed every entry.
    pub(super) fn decode_signed(bytes: Bytes, intakes: PublicKey) -> Option<Vec<Self>> {
        let check = |entry: Self| entry.with_proof().filter(|entry| entry.is_signed_by(intakes));
        Self::decode_all(bytes)?.into_iter().map(check).collect()
    }

    /// Reads what was encoded for a server, as far as it is whole. It checks no signature.
    pub(super) fn decode_proven(mut bytes: Bytes) -> impl Iterator<Item = Self> {
        std::iter::from_fn(move || Self::decode(&mut bytes)?.with_proof())
    }

    fn with_proof(mut self) -> Option<Self> {
        let mut sealed = std::mem::take(&mut self.content.secret);
        let proof = EntryProof::from_bytes(&take(&mut sealed, EntryProof::BYTES)?)?;
        Some(Self { proof: Some(proof), sealed, roster: None, ..self })
    }

    /// Reads entries laid end to end, and copies only those that would keep a far larger buffer alive.
    pub(crate) fn decode_all(mut bytes: Bytes) -> Option<Vec<Self>> {
        let is_large = bytes.len() > LARGE_BYTES;
        let detach = |mut entry: Self| {
            if is_large && entry.content.bytes() <= LARGE_BYTES {
                let TableContent { public, secret } = &mut entry.content;
                [public, secret].into_iter().for_each(|part| *part = Bytes::copy_from_slice(part));
            }
            entry
        };
        std::iter::from_fn(|| (!bytes.is_empty()).then(|| Self::decode(&mut bytes).map(detach))).collect()
    }

    /// The public part is copied, since the two came in one buffer.
    pub(crate) fn drop_sealed(&mut self) {
        (self.sealed, self.content.public) = (Bytes::new(), Bytes::copy_from_slice(&self.content.public));
    }

    fn decode(bytes: &mut Bytes) -> Option<Self> {
        let mut header = take(bytes, HEADER_BYTES)?;
        let kind = header.get_u8();
        let [base, revision] =
            [(); 2].map(|()| RevisionId { version: header.get_u64_le(), id: header.get_u64_le() });
        let base = match kind & !HAS_ROSTER {
            0 => Base::Revision(base),
            1 if base.version == 0 => Base::Nothing { edition: base.id },
            _ => return None,
        };
        let mut roster = None;
        if kind & HAS_ROSTER != 0 {
            let (decoded, rest) = postcard::take_from_bytes::<Roster>(bytes).ok()?;
            roster = Some(Arc::new(decoded));
            bytes.advance(bytes.len() - rest.len());
        }
        let public = take(bytes, header.get_u32_le() as usize)?;
        let secret = take(bytes, header.get_u32_le() as usize)?;
        Some(Self { roster, ..Self::new(base, revision, TableContent { public, secret }) })
    }
}

fn take(bytes: &mut Bytes, count: usize) -> Option<Bytes> {
    (count <= bytes.len()).then(|| bytes.split_to(count))
}
