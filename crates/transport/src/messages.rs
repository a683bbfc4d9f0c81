use std::borrow::Cow;
use std::net::SocketAddr;
use std::sync::Arc;

use arrayvec::ArrayVec;
use bytes::Bytes;
use larkspur_types::{Time, prefetch};
use serde::{Deserialize, Serialize};

/// The pieces that answer one request leave together, and so many make one train of datagrams.
pub const PIECES_IN_A_FETCH: usize = 44;

pub(crate) const MOST_COPIES: u8 = 8;

pub(crate) type Indexes = ArrayVec<u32, PIECES_IN_A_FETCH>;

/// What both ends of one use of the transport agree on.
#[derive(Clone, Copy)]
pub struct TransferLimits {
    pub piece_bytes: usize,
    pub blob_bytes: usize,
}

#[derive(Clone)]
pub struct Blob {
    pub label: BlobLabel,
    pub bytes: Bytes,
}

impl Blob {
    pub fn new(bytes: Bytes) -> Self {
        Self { label: BlobLabel { length: bytes.len() as u32, checksum: crc32fast::hash(&bytes) }, bytes }
    }
}

/// A blob as its source holds it, in parts that need not be copied together. Clones share them.
#[derive(Clone)]
pub struct BlobParts {
    pub(crate) label: BlobLabel,
    parts: Arc<[Bytes]>,
}

impl BlobParts {
    pub fn new(parts: Vec<Bytes>) -> Self {
        let (mut length, mut hasher) = (0, crc32fast::Hasher::new());
        for part in &parts {
            length += part.len() as u32;
            hasher.update(part);
        }
        Self { label: BlobLabel { length, checksum: hasher.finalize() }, parts: parts.into() }
    }

    /// A blob has long left the processor's cache by the time that it is sent.
    pub(crate) fn prefetch(&self, place: std::ops::Range<usize>) {
        self.parts.first().and_then(|part| part.get(place)).inspect(|piece| prefetch(*piece));
    }

    pub(crate) fn piece(&self, place: std::ops::Range<usize>) -> Cow<'_, [u8]> {
        let (mut piece, mut skip) = (Vec::new(), place.start);
        for part in self.parts.iter() {
            let rest = &part[skip.min(part.len())..];
            if piece.is_empty() && rest.len() >= place.len() {
                return rest[..place.len()].into();
            }
            piece.extend_from_slice(&rest[..rest.len().min(place.len() - piece.len())]);
            skip = skip.saturating_sub(part.len());
        }
        piece.into()
    }
}

impl From<Blob> for BlobParts {
    fn from(blob: Blob) -> Self {
        Self { label: blob.label, parts: [blob.bytes].into() }
    }
}

/// Tells one content of a name from another, so that their pieces are never mixed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BlobLabel {
    pub length: u32,
    #[serde(with = "postcard::fixint::le")]
    pub checksum: u32,
}

impl BlobLabel {
    /// An empty blob has one, which is empty.
    pub(crate) fn pieces(self, piece_bytes: usize) -> u32 {
        self.length.div_ceil(piece_bytes as u32).max(1)
    }

    /// Where a piece lies in the blob.
    pub(crate) fn place(self, index: u32, piece_bytes: usize) -> Option<std::ops::Range<usize>> {
        let start = index as usize * piece_bytes;
        (index < self.pieces(piece_bytes)).then(|| start..(start + piece_bytes).min(self.length as usize))
    }
}

/// The reader's own numbers for a request, which the source repeats.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RequestNumbers {
    #[serde(with = "postcard::fixint::le")]
    pub transfer: u32,
    #[serde(with = "postcard::fixint::le")]
    pub request: u32,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PieceRequest<Name> {
    pub name: Name,
    pub ticket: RequestNumbers,
    /// How often to send each piece.
    pub copies: u8,
    /// The last answer from this source met a queue that was longer than a few readers keep.
    pub met_queue: bool,
    /// Those beyond the blob's end are ignored.
    pub indexes: Indexes,
}

/// The piece's bytes follow. Its fields have fixed sizes, since only datagrams of one size can leave as a train.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Piece {
    pub ticket: RequestNumbers,
    /// `None` if the source has no such blob.
    pub label: Option<BlobLabel>,
    #[serde(with = "postcard::fixint::le")]
    pub index: u32,
    /// How long the request was at the source, which is no part of the path's delay. It is odd if the source's rate
    /// held the request up, and even if that waited only for a core or a disk.
    #[serde(with = "postcard::fixint::le")]
    pub waited_us: u32,
}

/// A message of the transport's, or about a blob, with the bytes that follow it.
#[derive(Clone, Copy)]
pub struct Received<'a, Header> {
    /// The nearer this is to when it reached the machine, the less a busy processor looks like a queue.
    pub came: Time,
    pub from: SocketAddr,
    pub header: Header,
    pub bytes: &'a [u8],
}
