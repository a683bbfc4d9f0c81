//! The text form of a purge's ID, which is 32 hex digits.
//!
//! The first 22 give the purge's place in its stream. The last ten are a MAC that binds the ID to its publisher and its
//! network, since a restored network uses the same places again. Once an intake has skipped epochs, four of those ten
//! name its branch instead.

use aws_lc_rs::{constant_time, hmac};
use larkspur_protocol::{NetworkId, Position, PurgeId};

const PLACE_BYTES: usize = 11;
const ID_BYTES: usize = 16;
/// This bit of the first byte says that the ID names a branch.
const HAS_BRANCH: u8 = 0x80;

/// Signs IDs, so that any intake can tell one that was issued from one that was made up.
pub struct IdKey(hmac::Key);

impl IdKey {
    /// `secret` must be the same on every intake, and last as long as IDs should.
    pub fn derive(secret: &[u8]) -> Self {
        let derived = hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, secret), b"larkspur purge id");
        Self(hmac::Key::new(hmac::HMAC_SHA256, derived.as_ref()))
    }

    pub fn issue(&self, network: NetworkId, publisher: &str, id: PurgeId) -> String {
        hex::encode(self.sign(network, publisher, id))
    }

    /// The purge that `text` names, if it was issued to this publisher in this network.
    pub fn verify(&self, network: NetworkId, publisher: &str, text: &str) -> Option<PurgeId> {
        let (id, bytes) = decode(text)?;
        constant_time::verify_slices_are_equal(&self.sign(network, publisher, id), &bytes).ok().map(|()| id)
    }

    fn sign(&self, network: NetworkId, publisher: &str, id: PurgeId) -> [u8; ID_BYTES] {
        let mut bytes = [0; ID_BYTES];
        bytes[0] = id.stream | if id.branch == 0 { 0 } else { HAS_BRANCH };
        bytes[1..9].copy_from_slice(&id.position.0.to_be_bytes());
        bytes[9] = id.frames;
        bytes[10] = id.index;
        let branch: &[u8] = if id.branch == 0 { &[] } else { &id.branch.to_be_bytes() };
        bytes[PLACE_BYTES..][..branch.len()].copy_from_slice(branch);
        let (place, check) = bytes.split_at_mut(PLACE_BYTES + branch.len());
        let mut context = hmac::Context::with_key(&self.0);
        context.update(place);
        context.update(publisher.as_bytes());
        if network.is_named() {
            context.update(&[0]);
            context.update(&network.0.to_be_bytes());
        }
        check.copy_from_slice(&context.sign().as_ref()[..check.len()]);
        bytes
    }
}

/// Where the purges of an ID lie in their stream. It does not check that the ID was ever issued.
pub fn parse_id(text: &str) -> Option<PurgeId> {
    decode(text).map(|(id, _)| id)
}

fn decode(text: &str) -> Option<(PurgeId, [u8; ID_BYTES])> {
    let mut bytes = [0; ID_BYTES];
    hex::decode_to_slice(text, &mut bytes).ok()?;
    let [first, position @ .., frames, index, high, low] = *bytes.first_chunk::<{ PLACE_BYTES + 2 }>()?;
    let (stream, position) = (first & !HAS_BRANCH, Position(u64::from_be_bytes(position)));
    let branch = if first == stream { 0 } else { u16::from_be_bytes([high, low]) };
    Some((PurgeId { stream, position, frames, index, branch }, bytes))
}

#[cfg(test)]
mod tests {
    use super::*;

    const NETWORK: NetworkId = NetworkId(7);
    const ID: PurgeId =
        PurgeId { stream: 6, position: Position::new(3, 77_000), frames: 2, index: 159, branch: 0 };

    #[test]
    fn an_id_reads_back_with_or_without_the_key() {
        let text = IdKey::derive(b"secret").issue(NETWORK, "p0", ID);
        assert_eq!(text.len(), 32);
        assert_eq!(parse_id(&text), Some(ID));
        assert_eq!(IdKey::derive(b"secret").verify(NETWORK, "p0", &text), Some(ID));
    }

    #[test]
    fn the_same_place_on_another_branch_has_another_id() {
        let key = IdKey::derive(b"secret");
        for id in [0, 1, 0x100, u16::MAX].map(|branch| PurgeId { branch, ..ID }) {
            let text = key.issue(NETWORK, "p0", id);
            assert_eq!((text.len(), key.verify(NETWORK, "p0", &text)), (32, Some(id)));
            assert_eq!(key.verify(NETWORK, "p1", &text), None);
        }
    }

    #[test]
    fn a_foreign_or_altered_id_does_not_verify() {
        let key = IdKey::derive(b"secret");
        let text = key.issue(NETWORK, "p0", ID);
        assert_ne!(key.issue(NetworkId(8), "p0", ID), text);
        assert_eq!(key.verify(NetworkId(8), "p0", &text), None);
        assert_eq!(key.verify(NETWORK, "p1", &text), None);
        assert_eq!(IdKey::derive(b"other").verify(NETWORK, "p0", &text), None);
        for index in 0..text.len() {
            let mut altered = text.clone();
            altered.replace_range(index..=index, if &text[index..=index] == "0" { "1" } else { "0" });
            assert_eq!(key.verify(NETWORK, "p0", &altered), None);
            assert_eq!(parse_id(&text[..index]), None);
        }
    }
}
