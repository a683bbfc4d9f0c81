//! The authentication of datagrams.

use std::sync::Arc;

use aws_lc_rs::aead::{AES_256_GCM, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use aws_lc_rs::{constant_time, hmac};
use larkspur_protocol::TAG_BYTES;

/// Begins the datagrams by which nodes get the packet key. They may lack a tag, and carry proofs of their own.
pub const REKEYING_MARK: u8 = 0xfd;

/// A message that begins with [`REKEYING_MARK`].
pub struct Unsealed {
    pub message: Vec<u8>,
    /// Whether it had a true tag.
    pub has_packet_key: bool,
    /// The address in its IP header, unless an emulated link has held it back.
    pub source: Option<std::net::SocketAddr>,
}

/// The key that seals, and any others that are accepted while it is being replaced.
#[derive(Clone)]
pub struct Keyring {
    sealing: PacketKey,
    also_accepted: Vec<PacketKey>,
}

impl Keyring {
    pub fn new(sealing: &[u8; 32], also_accepted: impl IntoIterator<Item = [u8; 32]>) -> Self {
        let also_accepted = also_accepted.into_iter().map(|key| PacketKey::new(&key)).collect();
        Self { sealing: PacketKey::new(sealing), also_accepted }
    }

    /// Appends the message and its tag to `datagram`.
    pub fn seal(&self, message: &[u8], datagram: &mut Vec<u8>) {
        self.sealing.seal(message, datagram);
    }

    /// The message, if one of the keys sealed the datagram.
    pub fn open<'a>(&self, datagram: &'a [u8]) -> Option<&'a [u8]> {
        self.sealing.open(datagram).or_else(|| self.also_accepted.iter().find_map(|key| key.open(datagram)))
    }
}

/// Authenticates datagrams by a hash and then a cipher, as AES-GCM-SIV does (RFC 8452), but with both keys derived once.
///
/// GMAC under a fixed nonce is a universal hash, which is sound while nobody sees its value. That value is the nonce
/// of a second GMAC, of nothing and under another key, which is one block of AES. So the tag is pseudorandom, and
/// needs no nonce of its own. Replays are harmless.
#[derive(Clone)]
struct PacketKey(Arc<[LessSafeKey; 2]>);

impl PacketKey {
    fn new(secret: &[u8; 32]) -> Self {
        let derive = |purpose: &str| {
            let key = hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, secret), purpose.as_bytes());
            LessSafeKey::new(UnboundKey::new(&AES_256_GCM, key.as_ref()).expect("the key has 256 bits"))
        };
        Self(["packet hash", "packet cipher"].map(derive).into())
    }

    fn tag(&self, message: &[u8]) -> [u8; TAG_BYTES] {
        let [hash, cipher] = &*self.0;
        gmac(cipher, gmac(hash, [0; _], message), &[])
    }

    fn seal(&self, message: &[u8], datagram: &mut Vec<u8>) {
        datagram.extend_from_slice(message);
        datagram.extend_from_slice(&self.tag(message));
    }

    fn open<'a>(&self, datagram: &'a [u8]) -> Option<&'a [u8]> {
        let (message, tag) = datagram.split_last_chunk::<TAG_BYTES>()?;
        constant_time::verify_slices_are_equal(&self.tag(message), tag).ok().map(|()| message)
    }
}

/// The first `N` bytes.
fn gmac<const N: usize>(key: &LessSafeKey, nonce: [u8; NONCE_LEN], message: &[u8]) -> [u8; N] {
    let tag =
        key.seal_in_place_separate_tag(Nonce::assume_unique_for_key(nonce), Aad::from(message), &mut []);
    *tag.expect("a datagram is short").as_ref().first_chunk().expect("a GMAC has 16 bytes")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_an_intact_datagram_under_the_same_key_opens() {
        let key = PacketKey::new(&[1; 32]);
        let mut datagram = Vec::new();
        key.seal(b"purge", &mut datagram);
        assert_eq!(key.open(&datagram), Some(&b"purge"[..]));
        assert_eq!(PacketKey::new(&[2; 32]).open(&datagram), None);
        for index in 0..datagram.len() {
            assert_eq!(key.open(&datagram[..index]), None);
            let mut forged = datagram.clone();
            forged[index] ^= 1;
            assert_eq!(key.open(&forged), None);
        }
    }
}
