//! The authentication of datagrams.

use std::sync::Arc;

use aws_lc_rs::aead::{AES_256_GCM, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use aws_lc_rs::cipher::{AES_256, EncryptingKey, UnboundCipherKey};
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
/// GMAC under a fixed nonce is a universal hash, which is sound while nobody sees its value. The tag is that value,
/// encrypted as one block of AES under another key. So it is pseudorandom, and needs no nonce of its own. Replays are
/// harmless.
#[derive(Clone)]
struct PacketKey(Arc<(LessSafeKey, EncryptingKey)>);

impl PacketKey {
    fn new(secret: &[u8; 32]) -> Self {
        let [hash, cipher] = ["packet hash", "packet cipher"]
            .map(|purpose| hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, secret), purpose.as_bytes()));
        let hash = UnboundKey::new(&AES_256_GCM, hash.as_ref()).map(LessSafeKey::new);
        let cipher = UnboundCipherKey::new(&AES_256, cipher.as_ref()).and_then(EncryptingKey::ecb);
        Self(Arc::new(hash.ok().zip(cipher.ok()).expect("the keys have 256 bits")))
    }

    fn tag(&self, message: &[u8]) -> [u8; TAG_BYTES] {
        let ((hash, cipher), nonce) = (&*self.0, Nonce::assume_unique_for_key([0; _]));
        let hash = hash.seal_in_place_separate_tag(nonce, Aad::from(message), &mut []);
        // It ends in 1, as the first block of GCM's counter does.
        let mut block = 1_u128.to_be_bytes();
        block[..NONCE_LEN].copy_from_slice(&hash.expect("a datagram is short").as_ref()[..NONCE_LEN]);
        cipher.encrypt(&mut block).expect("it is one block");
        *block.first_chunk().expect("a tag is shorter than a block")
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
