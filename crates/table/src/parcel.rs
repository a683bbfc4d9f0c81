//! A *parcel* is a run of the table's entries on its way between two nodes. A small one fits a message, and a larger
//! one is fetched in pieces by [`larkspur_transport`].

use bytes::Bytes;
use larkspur_base::MAX_WHOLE_BYTES;
use larkspur_credentials::{Cipher, Mac};
use larkspur_transport::{Piece, PieceRequest, TransferLimits};
use serde::{Deserialize, Serialize};

use crate::entry::{Base, MAX_TABLE_BYTES, TableEntry};
use crate::rules::{Ballot, RevisionId};

/// A snapshot, changes that weigh as much, and the change that tipped the balance.
pub const MAX_COPY_BYTES: usize = 5 * MAX_TABLE_BYTES + (1 << 20);

pub(super) const LIMITS: TransferLimits = TransferLimits {
    // Room for a header, for a second one when the message is forwarded, and for its secrecy and proof.
    piece_bytes: MAX_WHOLE_BYTES - 160 - Cipher::OVERHEAD_BYTES - size_of::<Mac>(),
    blob_bytes: MAX_COPY_BYTES,
};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Parcel {
    pub base: Base,
    pub through: RevisionId,
    pub has_secrets: bool,
    pub bytes: u32,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct TableRequest {
    pub held: RevisionId,
    pub wants_secrets: bool,
    /// The reader wants only a snapshot, and `held` is that of its own.
    pub wants_snapshot: bool,
    /// The reader wants that snapshot with its sealed part, however large.
    pub wants_sealed: bool,
}

/// The parcel's bytes follow if it is small. Otherwise they can now be fetched.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct TableParcel {
    pub parcel: Parcel,
    /// Present if the parcel is one change that has been proposed, and is not known to be chosen.
    pub ballot: Option<Ballot>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct TablePiece {
    pub has_secrets: bool,
    pub piece: Piece,
}

/// What a replica has to send.
pub enum TableMessage<'a> {
    Request(TableRequest),
    Fetch(&'a PieceRequest<Parcel>),
    Piece(TablePiece, &'a [u8]),
}

impl Parcel {
    pub fn of(entries: &[&TableEntry], has_secrets: bool) -> Option<Self> {
        let bytes: usize = entries.iter().map(|entry| entry.encoded_bytes(has_secrets)).sum();
        let (base, through) = (entries.first()?.base, entries.last()?.revision);
        Some(Self { base, through, has_secrets, bytes: bytes.try_into().ok()? })
    }

    pub(crate) fn is_small(&self) -> bool {
        self.bytes as usize <= LIMITS.piece_bytes
    }

    pub(crate) fn is_of_use(&self, held: RevisionId) -> bool {
        self.through > held && !matches!(self.base, Base::Revision(base) if base != held)
    }

    /// Its bytes, in parts that share the memory of the entries that it was made of.
    pub(crate) fn parts(&self, entries: &[&TableEntry]) -> Vec<Bytes> {
        entries.iter().flat_map(|entry| entry.encode(self.has_secrets)).collect()
    }
}
