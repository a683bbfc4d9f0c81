//! How far a follower has come. It names places in the log, which every intake has.

use base64::prelude::{BASE64_URL_SAFE_NO_PAD, Engine};
use larkspur_protocol::{Frame, Link, NetworkId, PerIntake, Position, Positions};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct FeedCursor {
    pub network: NetworkId,
    /// When it was given out, in seconds since 1970.
    pub issued_s: u64,
    places: PerIntake<StreamPlace>,
}

/// The last frame of one stream that has been sent.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct StreamPlace {
    /// The position in two parts, whose varints are shorter.
    epoch: u32,
    sequence: u64,
    /// The start of the frame's hash, since a fork gives its position to another. Zero if that is unknown.
    link: [u8; 2],
}

impl StreamPlace {
    fn new(position: Position, Link([first, second, ..]): Link) -> Self {
        Self { epoch: position.epoch(), sequence: position.sequence(), link: [first, second] }
    }

    pub fn of(frame: &Frame) -> Self {
        Self::new(frame.position, frame.borrowed().tip().link)
    }

    pub fn position(self) -> Position {
        Position::new(self.epoch, self.sequence)
    }

    /// Whether the frame comes next. One that covers this place too follows an earlier frame.
    pub fn leads_to(self, frame: &Frame) -> bool {
        let is_same = |link| self.link == [0; 2] || self == Self::new(self.position(), link);
        let (span, here) = (frame.span(), self.position());
        here < span.through
            && (span.after < here || span.after == here && frame.borrowed().follows().is_none_or(is_same))
    }
}

impl FeedCursor {
    pub fn at(network: NetworkId, positions: &Positions) -> Self {
        let places = positions.iter().map(|&position| StreamPlace::new(position, Link::default()));
        Self { network, issued_s: 0, places: places.collect() }
    }

    pub fn issued_at(self, now_ms: u64) -> Self {
        Self { issued_s: now_ms / 1000, ..self }
    }

    pub fn place(&self, stream: u8) -> StreamPlace {
        self.places.get(usize::from(stream)).copied().unwrap_or_default()
    }

    pub fn positions(&self) -> Positions {
        self.places.iter().map(|place| place.position()).collect()
    }

    /// It never goes back.
    pub fn advance(&mut self, stream: u8, place: StreamPlace) {
        if place.position() > self.place(stream).position() {
            larkspur_types::position::widen(&mut self.places, usize::from(stream) + 1, StreamPlace::default);
            self.places[usize::from(stream)] = place;
        }
    }

    pub fn advance_to(&mut self, other: &Self) {
        (0..).zip(&other.places).for_each(|(stream, &place)| self.advance(stream, place));
    }

    /// It has a checksum and no MAC, since a made-up cursor misleads only its maker.
    pub fn encode(&self) -> String {
        let mut bytes = postcard::to_extend(self, Vec::with_capacity(128)).expect("a Vec takes any write");
        bytes.extend(crc32fast::hash(&bytes).to_le_bytes());
        BASE64_URL_SAFE_NO_PAD.encode(bytes)
    }

    pub fn decode(text: &str) -> Option<Self> {
        let bytes = BASE64_URL_SAFE_NO_PAD.decode(text).ok()?;
        postcard::from_bytes(&bytes).ok().filter(|cursor: &Self| cursor.encode() == text)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_cursor_reads_back_unless_it_is_cut_or_altered() {
        let cursor =
            FeedCursor::at(NetworkId(7), &[Position::new(3, 70_000), Position(0)].into_iter().collect());
        let text = cursor.encode();
        assert_eq!(FeedCursor::decode(&text), Some(cursor));
        for index in 0..text.len() {
            let mut altered = text.clone();
            altered.replace_range(index..=index, if &text[index..=index] == "A" { "B" } else { "A" });
            assert_eq!((FeedCursor::decode(&altered), FeedCursor::decode(&text[..index])), (None, None));
        }
    }
}
