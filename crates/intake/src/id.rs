//! The text form of a purge's ID, which is 32 hex digits, or 48 once its intake has skipped epochs.
//!
//! The first 22 give the purge's place in its stream, and any next 16 its branch. The last ten are a MAC that binds the ID
//! to its publisher and its network, since a restored network uses the same places again. On a branch that a release up to
//! 0.5.1 began, an ID has 32 digits: four for the branch, and six of the MAC.

use aws_lc_rs::{constant_time, hmac};
use larkspur_protocol::{NetworkId, Position, PurgeId};

const SHORT_ID_BYTES: usize = 16;
const LONG_ID_BYTES: usize = 24;
/// This bit of the first byte says that the ID names a branch.
const HAS_BRANCH: u8 = 0x80;

/// Whom an ID is issued to.
#[derive(Clone, Copy)]
pub struct IdHolder<'a> {
    pub network: NetworkId,
    pub publisher: &'a str,
    /// See [`crate::caller::Caller::ownership`].
    pub ownership: u64,
}

/// Signs IDs, so that any intake can tell one that was issued from one that was made up.
pub struct IdKey(hmac::Key);

impl IdKey {
    /// `secret` must be the same on every intake, and last as long as IDs should.
    pub fn derive(secret: &[u8]) -> Self {
        let derived = hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, secret), b"larkspur purge id");
        Self(hmac::Key::new(hmac::HMAC_SHA256, derived.as_ref()))
    }

    pub fn issue(&self, holder: IdHolder, id: PurgeId) -> String {
        hex::encode(self.sign(holder, id))
    }

    /// The purge that `text` names, if it was issued to this holder.
    pub fn verify(&self, holder: IdHolder, text: &str) -> Option<PurgeId> {
        let (id, bytes) = decode(text)?;
        constant_time::verify_slices_are_equal(&self.sign(holder, id), &bytes).ok().map(|()| id)
    }

    fn sign(&self, IdHolder { network, publisher, ownership }: IdHolder, id: PurgeId) -> Vec<u8> {
        let (branch_bytes, length) = match id.branch {
            0 => (0, SHORT_ID_BYTES),
            1..=0xffff => (2, SHORT_ID_BYTES),
            _ => (8, LONG_ID_BYTES),
        };
        let mut bytes = Vec::with_capacity(length);
        bytes.push(id.stream | if id.branch == 0 { 0 } else { HAS_BRANCH });
        bytes.extend(id.position.0.to_be_bytes());
        bytes.extend([id.frames, id.index]);
        bytes.extend(&id.branch.to_be_bytes()[8 - branch_bytes..]);
        let mut context = hmac::Context::with_key(&self.0);
        context.update(&bytes);
        context.update(publisher.as_bytes());
        // No publisher's ID has either of these bytes. Without its number, an ID is as earlier releases issued it.
        for (mark, number) in
            [(0, network.is_named().then_some(network.0)), (1, (ownership > 0).then_some(ownership))]
        {
            if let Some(number) = number {
                context.update(&[mark]);
                context.update(&number.to_be_bytes());
            }
        }
        bytes.extend(&context.sign().as_ref()[..length - bytes.len()]);
        bytes
    }
}

/// Where the purges of an ID lie in their stream. It does not check that the ID was ever issued.
pub fn parse_id(text: &str) -> Option<PurgeId> {
    decode(text).map(|(id, _)| id)
}

fn decode(text: &str) -> Option<(PurgeId, Vec<u8>)> {
    let bytes =
        [2 * SHORT_ID_BYTES, 2 * LONG_ID_BYTES].contains(&text.len()).then(|| hex::decode(text))?.ok()?;
    let (&[first, position @ .., frames, index], rest) = bytes.split_first_chunk::<11>()?;
    let (stream, position) = (first & !HAS_BRANCH, Position(u64::from_be_bytes(position)));
    let branch = match bytes.len() {
        _ if first == stream => 0,
        SHORT_ID_BYTES => u16::from_be_bytes(*rest.first_chunk()?).into(),
        _ => u64::from_be_bytes(*rest.first_chunk()?),
    };
    Some((PurgeId { stream, position, frames, index, branch }, bytes))
}

#[cfg(test)]
mod tests {
    use super::*;

    const HOLDER: IdHolder = IdHolder { network: NetworkId(7), publisher: "p0", ownership: 0 };
    const ID: PurgeId =
        PurgeId { stream: 6, position: Position::new(3, 77_000), frames: 2, index: 159, branch: 0 };

    #[test]
    fn an_id_reads_back_with_or_without_the_key_on_any_branch() {
        let key = IdKey::derive(b"secret");
        for (branch, digits) in [(0, 32), (1, 32), (0xffff, 32), (1 << 32, 48), (u64::MAX, 48)] {
            let id = PurgeId { branch, ..ID };
            let text = key.issue(HOLDER, id);
            assert_eq!(
                (text.len(), parse_id(&text), key.verify(HOLDER, &text)),
                (digits, Some(id), Some(id))
            );
        }
    }

    #[test]
    fn the_ids_of_earlier_releases_still_verify() {
        for (branch, text) in
            [(0, "060000030000012cc8029fe441fd1068"), (0x1234, "860000030000012cc8029f1234eea25c")]
        {
            assert_eq!(IdKey::derive(b"secret").verify(HOLDER, text), Some(PurgeId { branch, ..ID }));
        }
    }

    #[test]
    fn a_foreign_or_altered_id_does_not_verify() {
        let key = IdKey::derive(b"secret");
        for text in [0, 1, u64::MAX].map(|branch| key.issue(HOLDER, PurgeId { branch, ..ID })) {
            for other in [
                IdHolder { network: NetworkId(8), ..HOLDER },
                IdHolder { publisher: "p1", ..HOLDER },
                IdHolder { ownership: 1, ..HOLDER },
            ] {
                assert_eq!(key.verify(other, &text), None);
            }
            assert_eq!(IdKey::derive(b"other").verify(HOLDER, &text), None);
            for index in 0..text.len() {
                let mut altered = text.clone();
                altered.replace_range(index..=index, if &text[index..=index] == "0" { "1" } else { "0" });
                assert_eq!(key.verify(HOLDER, &altered), None);
                assert_eq!(key.verify(HOLDER, &text[..index]), None);
                assert!(index == 32 || parse_id(&text[..index]).is_none());
            }
        }
    }
}
