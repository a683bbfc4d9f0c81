//! What makes a frame hard to forge: the end of its payload, after the purges.
//!
//! ```text
//! purges, 8 bytes each | tag, 8 bytes | link to the frame that it follows, 12 bytes
//! ```
//!
//! Only intakes can make or check the tag. Servers go by the links: whoever knows one frame's link can check that
//! frame, and so every one before it. The link covers the tag, so nobody can guess a frame before it is sealed.
//!
//! Frames from logs of releases 0.1.0 and 0.2.0 have no trailer, and their length shows that.

use std::ops::{Deref, RangeInclusive};

use larkspur_credentials::{MacKey, digest};
use larkspur_types::position::Position;
use serde::{Deserialize, Serialize};

use crate::{CHUNK_FRAMES, FRAME_TAG_BYTES, Frame, FrameRef, LINK_BYTES, Payload, split_payload};

/// The start of a frame's SHA-256.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Link(pub [u8; LINK_BYTES]);

/// Names one frame of a stream, and through it all that the frame follows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Tip {
    pub position: Position,
    pub link: Link,
}

impl Tip {
    pub fn all_at(position: Position) -> RangeInclusive<Self> {
        Self { position, link: Link::default() }..=Self { position, link: Link([u8::MAX; _]) }
    }

    /// Whether the frame is a chunk's last, so that its signature serves the whole chunk.
    pub fn ends_chunk(self) -> bool {
        self.position.0.is_multiple_of(CHUNK_FRAMES)
    }
}

/// A frame with its own link, so that it is hashed and copied only once on its way through a node.
#[derive(Clone, PartialEq)]
pub struct HashedFrame {
    pub frame: Frame,
    pub link: Link,
}

impl HashedFrame {
    pub fn tip(&self) -> Tip {
        Tip { position: self.frame.position, link: self.link }
    }
}

impl From<FrameRef<'_>> for HashedFrame {
    fn from(frame: FrameRef<'_>) -> Self {
        Self { frame: frame.owned(), link: frame.tip().link }
    }
}

impl Deref for HashedFrame {
    type Target = Frame;

    fn deref(&self) -> &Frame {
        &self.frame
    }
}

impl FrameRef<'_> {
    /// Adds a trailer to bare purges. `follows` is unknown if the frame before has been discarded.
    pub fn sealed(self, follows: Option<Link>, key: &MacKey) -> Frame {
        let follows = follows.unwrap_or_default();
        self.with([self.payload.0, &self.tag(follows, key), &follows.0].concat().into())
    }

    fn tag(self, follows: Link, key: &MacKey) -> [u8; FRAME_TAG_BYTES] {
        *key.mac("frame", &(self, follows)).0.first_chunk().expect("a tag is shorter than a MAC")
    }

    pub fn is_authentic(self, key: &MacKey) -> bool {
        let (purges, trailer) = split_payload(self.payload.0);
        let tag = |key| self.with(Payload(purges)).tag(self.follows().unwrap_or_default(), key);
        // As one word, so that the time taken does not show how many bytes are right.
        trailer.first_chunk().is_some_and(|&given| {
            key.accepted().any(|key| u64::from_le_bytes(given) == u64::from_le_bytes(tag(key)))
        })
    }

    /// The link of the frame at the position just before its span.
    #[inline]
    pub fn follows(self) -> Option<Link> {
        split_payload(self.payload.0)
            .1
            .last_chunk()
            .map(|&link| Link(link))
            .filter(|&link| link != Link::default())
    }

    /// The frame that it follows.
    pub fn named(self) -> Option<Tip> {
        Some(Tip { position: self.span().after, link: self.follows()? })
    }

    pub fn tip(self) -> Tip {
        let header = [self.stream.into(), self.position.0, self.skipped, self.stamp_us].map(u64::to_le_bytes);
        let hash = digest(&[header.as_flattened(), self.payload.0]);
        Tip {
            position: self.position,
            link: Link(*hash.first_chunk().expect("a link is shorter than a hash")),
        }
    }
}

#[cfg(test)]
mod tests {
    use larkspur_types::Purge;

    use super::*;

    #[test]
    fn any_change_to_a_frame_spoils_its_tag_and_its_link() {
        let key = MacKey::new(&[1; 32]);
        let bare =
            Frame { stream: 1, position: Position(9), skipped: 0, stamp_us: 5, payload: Payload(&[7; 16]) };
        let sealed = bare.sealed(Some(Link([3; _])), &key);
        let frame = sealed.borrowed();
        assert!(frame.is_authentic(&key) && frame.purges().eq(bare.purges()));
        assert_eq!((frame.follows(), bare.follows()), (Some(Link([3; _])), None));
        assert!(!frame.is_authentic(&MacKey::new(&[2; 32])));

        let flipped = |index: usize| {
            let mut payload = sealed.payload.to_vec();
            payload[index] ^= 1;
            frame.with(payload.into())
        };
        let others = [
            Frame { stream: 2, ..frame },
            Frame { position: Position(10), ..frame },
            Frame { skipped: 1, ..frame },
            Frame { stamp_us: 6, ..frame },
            Frame { payload: Payload(&sealed.payload[Purge::BYTES..]), ..frame },
            bare,
        ];
        for forged in (0..sealed.payload.len()).map(flipped).chain(others.map(|it| it.owned())) {
            assert!(!forged.borrowed().is_authentic(&key), "{forged:?}");
            assert_ne!(forged.borrowed().tip().link, frame.tip().link, "{forged:?}");
        }
    }
}
