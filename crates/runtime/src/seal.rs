//! The authentication of datagrams.

use std::sync::Arc;

use aws_lc_rs::aead::{AES_256_GCM_SIV, Aad, LessSafeKey, Nonce, Tag, UnboundKey};
use aws_lc_rs::constant_time;
use larkspur_protocol::TAG_BYTES;

/// Begins the datagrams by which nodes get the packet key. They may lack a tag, and carry proofs of their own.
pub const REKEYING_MARK: u8 = 0xfd;

/// A message that begins with [`REKEYING_MARK`].
pub struct Unsealed {
    pub message: Vec<u8>,
    /// Whether it had a true tag.
    pub has_packet_key: bool,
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

/// Authenticates datagrams with the tag of AES-GCM-SIV, which takes less than half the time of HMAC-SHA256. That mode
/// stays sound when a nonce is repeated (RFC 8452), and replays are harmless, so all datagrams have the same one.
#[derive(Clone)]
struct PacketKey(Arc<LessSafeKey>);

impl PacketKey {
    fn new(secret: &[u8; 32]) -> Self {
        Self(
            LessSafeKey::new(UnboundKey::new(&AES_256_GCM_SIV, secret).expect("the key has 256 bits")).into(),
        )
    }

    fn tag(&self, message: &[u8]) -> Tag {
        let nonce = Nonce::assume_unique_for_key([0; _]);
        self.0.seal_in_place_separate_tag(nonce, Aad::from(message), &mut []).expect("a datagram is short")
    }

    fn seal(&self, message: &[u8], datagram: &mut Vec<u8>) {
        datagram.extend_from_slice(message);
        datagram.extend_from_slice(self.tag(message).as_ref());
    }

    fn open<'a>(&self, datagram: &'a [u8]) -> Option<&'a [u8]> {
        let (message, tag) = datagram.split_last_chunk::<TAG_BYTES>()?;
        constant_time::verify_slices_are_equal(self.tag(message).as_ref(), tag).ok().map(|()| message)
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
