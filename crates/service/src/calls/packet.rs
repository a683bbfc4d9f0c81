//! A call's datagrams: a mark, a nonce, and a [`Packet`] in postcard under AES-GCM-SIV.

use std::net::SocketAddr;

use aws_lc_rs::aead::{AES_256_GCM_SIV, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use aws_lc_rs::hmac;
use serde::{Deserialize, Serialize};

use crate::secrets::random_bytes;

/// No version of the protocol begins a message with it.
pub const MARK: u8 = 0xfe;
/// With all that goes round it, a piece fits one datagram.
const PIECE_BYTES: usize = 1120;
const MAX_PIECES: usize = 4096;
/// So many fit one datagram.
const MAX_MISSING: usize = 512;

#[derive(Serialize, Deserialize)]
pub struct Packet {
    pub from: SocketAddr,
    pub call: u64,
    pub body: Body,
}

#[derive(Serialize, Deserialize)]
pub enum Body {
    Question(Piece),
    Answer(Piece),
    /// The pieces of the answer to send again.
    Missing(Vec<u16>),
}

#[derive(Serialize, Deserialize)]
pub struct Piece {
    pub index: u16,
    count: u16,
    #[serde(with = "serde_bytes")]
    bytes: Vec<u8>,
}

impl Piece {
    /// Every index. An empty message has one piece, and one that is too long has none.
    pub fn indexes(message: &[u8]) -> std::ops::Range<u16> {
        let count = message.len().div_ceil(PIECE_BYTES).max(1);
        0..if count > MAX_PIECES { 0 } else { count as u16 }
    }

    pub fn of(message: &[u8], index: u16) -> Self {
        let bytes = message.chunks(PIECE_BYTES).nth(index.into()).unwrap_or_default().to_vec();
        Self { index, count: Self::indexes(message).end, bytes }
    }
}

/// A message whose pieces come in any order, and perhaps twice.
#[derive(Default)]
pub struct Assembly {
    pieces: Vec<Option<Vec<u8>>>,
    held: usize,
}

impl Assembly {
    /// Gives the message once, when its last piece comes.
    pub fn add(&mut self, Piece { index, count, bytes }: Piece) -> Option<Vec<u8>> {
        if self.pieces.is_empty() {
            self.pieces.resize(usize::from(count).min(MAX_PIECES), None);
        }
        *self.pieces.get_mut(usize::from(index)).filter(|place| place.is_none())? = Some(bytes);
        self.held += 1;
        (self.held == self.pieces.len()).then(|| self.pieces.iter().flatten().flatten().copied().collect())
    }

    /// Empty if nothing has come.
    pub fn missing(&self) -> Vec<u16> {
        (0..)
            .zip(&self.pieces)
            .filter(|(_, piece)| piece.is_none())
            .map(|(index, _)| index)
            .take(MAX_MISSING)
            .collect()
    }
}

/// Calls carry URLs and tags, which must stay as private as their fingerprints keep them.
pub struct Cipher(LessSafeKey);

impl Cipher {
    pub fn derive(fingerprint_key: &[u8]) -> Self {
        let key = hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, fingerprint_key), b"larkspur call key 1");
        Self(LessSafeKey::new(
            UnboundKey::new(&AES_256_GCM_SIV, key.as_ref()).expect("SHA-256 gives 32 bytes"),
        ))
    }

    pub fn seal(&self, packet: &Packet) -> Vec<u8> {
        let (nonce, mut text) = (random_bytes(), postcard::to_stdvec(packet).expect("a Vec takes any write"));
        (self.0.seal_in_place_append_tag(Nonce::assume_unique_for_key(nonce), Aad::empty(), &mut text))
            .expect("a packet is short");
        [&[MARK], &nonce[..], &text].concat()
    }

    pub fn open(&self, message: &mut [u8]) -> Option<Packet> {
        let (nonce, text) = message.get_mut(1..)?.split_first_chunk_mut::<NONCE_LEN>()?;
        postcard::from_bytes(
            self.0.open_in_place(Nonce::assume_unique_for_key(*nonce), Aad::empty(), text).ok()?,
        )
        .ok()
    }
}
