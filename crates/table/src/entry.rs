//! Changes and snapshots, and their encoding, which is the same in datagrams and on disk.

use std::sync::Arc;

use bytes::{Buf, BufMut, Bytes};
use larkspur_base::Roster;
use larkspur_credentials::{IntakeKeys, PublicKey, digest};
use serde::{Deserialize, Serialize};

use crate::proof::EntryProof;
use crate::rules::RevisionId;

/// The most that a change can hold, in both parts together. A host keeps its snapshots below twice that.
pub const MAX_TABLE_BYTES: usize = 280 << 20;
const HEADER_BYTES: usize = 41;
/// In the header's first byte. A roster in postcard then follows the header.
const HAS_ROSTER: u8 = 2;

/// The host's bytes. The protocol never looks inside.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct TableContent {
    pub public: Bytes,
    /// Never sent to an edge.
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
    /// The roster that this change makes, or for a snapshot the newest. Edges get it by another way.
    pub(crate) roster: Option<Arc<Roster>>,
    /// Every entry that an edge holds or is sent has one.
    pub(crate) proof: Option<EntryProof>,
}

impl TableEntry {
    pub(crate) fn new(base: Base, revision: RevisionId, content: TableContent) -> Self {
        Self { base, revision, content, roster: None, proof: None }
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
            false => HEADER_BYTES + self.content.public.len() + EntryProof::BYTES,
        }
    }

    fn encoded_roster(&self) -> Vec<u8> {
        let encode = |roster: &Roster| postcard::to_stdvec(roster).expect("a Vec takes any write");
        self.roster.as_deref().map(encode).unwrap_or_default()
    }

    /// The encoding, in parts that share the entry's memory. For an edge the proof takes the secret's place.
    pub(crate) fn encode(&self, with_secret: bool) -> [Bytes; 3] {
        let last = match with_secret {
            true => self.content.secret.clone(),
            false => self.proof.expect("an entry is signed before it is served").to_bytes().into(),
        };
        let mut header = self.header(last.len());
        if with_secret && self.roster.is_some() {
            header[0] |= HAS_ROSTER;
            header.extend(self.encoded_roster());
        }
        [header.into(), self.content.public.clone(), last]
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

    pub(super) fn sign(&mut self, line: u64, keys: &IntakeKeys) {
        self.proof = Some(EntryProof::new(self.version(), line, self.public_digest(), keys));
    }

    /// Reads what was encoded for an edge, provided that an intake has signed every entry.
    pub(super) fn decode_signed(bytes: Bytes, intakes: PublicKey) -> Option<Vec<Self>> {
        let check = |mut entry: Self| {
            let proof = EntryProof::from_bytes(&std::mem::take(&mut entry.content.secret))?;
            proof.covers(entry.public_digest(), intakes).then_some(Self {
                proof: Some(proof),
                roster: None,
                ..entry
            })
        };
        Self::decode_all(bytes)?.into_iter().map(check).collect()
    }

    /// Reads entries laid end to end, without copying their content.
    pub(crate) fn decode_all(mut bytes: Bytes) -> Option<Vec<Self>> {
        let mut entries = Vec::new();
        while !bytes.is_empty() {
            let mut header = take(&mut bytes, HEADER_BYTES)?;
            let kind = header.get_u8();
            let [base, revision] =
                [(); 2].map(|()| RevisionId { version: header.get_u64_le(), id: header.get_u64_le() });
            let base = match kind & !HAS_ROSTER {
                0 => Base::Revision(base),
                1 => Base::Nothing { edition: base.id },
                _ => return None,
            };
            let mut roster = None;
            if kind & HAS_ROSTER != 0 {
                let (decoded, rest) = postcard::take_from_bytes::<Roster>(&bytes).ok()?;
                roster = Some(Arc::new(decoded));
                bytes.advance(bytes.len() - rest.len());
            }
            let public = take(&mut bytes, header.get_u32_le() as usize)?;
            let secret = take(&mut bytes, header.get_u32_le() as usize)?;
            entries.push(Self { roster, ..Self::new(base, revision, TableContent { public, secret }) });
        }
        Some(entries)
    }
}

fn take(bytes: &mut Bytes, count: usize) -> Option<Bytes> {
    (count <= bytes.len()).then(|| bytes.split_to(count))
}
