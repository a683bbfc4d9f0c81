//! How far a follower has come. It names places in the log, which every intake has.

use base64::prelude::{BASE64_URL_SAFE_NO_PAD, Engine};
use larkspur_protocol::{Frame, Link, NetworkId, PerIntake, Position, Positions, Span, Tip};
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
    link: [u8; 4],
}

impl StreamPlace {
    fn new(position: Position, Link([a, b, c, d, ..]): Link) -> Self {
        Self { epoch: position.epoch(), sequence: position.sequence(), link: [a, b, c, d] }
    }

    pub fn of(frame: &Frame) -> Self {
        Self::new(frame.position, frame.borrowed().tip().link)
    }

    fn of_tip(tip: Tip) -> Self {
        Self::new(tip.position, tip.link)
    }

    /// The last place up to `position`. `stored` are the log's frames that overlap that. `copied` is the stream's
    /// [`larkspur_protocol::LogProgress::copied_tip`].
    pub fn at(position: Position, stored: &[Frame], copied: Option<Tip>) -> Self {
        let before =
            |cover: &Frame| Self::new(cover.span().after, cover.borrowed().follows().unwrap_or_default());
        let own = stored.iter().find(|frame| frame.position == position).map(Self::of);
        let copied = copied.filter(|tip| tip.position == position).map(Self::of_tip);
        own.or(stored.first().map(before)).or(copied).unwrap_or(Self::new(position, Link::default()))
    }

    /// The span whose frames can prove this place.
    pub fn surroundings(self) -> Span {
        Span { through: Position(self.position().0.saturating_add(1)), ..Span::at(self.position()) }
    }

    /// Whether a log with these `stored` frames in the [`Self::surroundings`] surely has the same past. If not, the frames
    /// that it has up to here may never have been sent. A sweep makes up for that, with its flush.
    pub fn is_among(self, stored: &[Frame], copied: Option<Tip>) -> bool {
        let here = self.position();
        let is_shown_by = |frame: &Frame| {
            Self::of(frame) == self
                || frame.borrowed().named().map(Self::of_tip) == Some(self)
                || frame.position > here && frame.is_sweep()
        };
        let lacks_frame = stored.iter().all(|frame| frame.span().after >= here);
        // An intake that has neither a stream's last frame nor its tip gives out no hash, and must take its own cursors.
        let is_taken_without = self.link == [0; 4] || copied.map(Self::of_tip) == Some(self);
        lacks_frame && is_taken_without || stored.iter().any(is_shown_by)
    }

    pub fn position(self) -> Position {
        Position::new(self.epoch, self.sequence)
    }

    /// Whether the frame comes next. One that covers this place too follows an earlier frame.
    pub fn leads_to(self, frame: &Frame) -> bool {
        let is_same = |link| self.link == [0; 4] || self == Self::new(self.position(), link);
        let (span, here) = (frame.span(), self.position());
        here < span.through
            && (span.after < here || span.after == here && frame.borrowed().follows().is_none_or(is_same))
    }
}

impl FeedCursor {
    pub fn new(network: NetworkId, places: impl IntoIterator<Item = StreamPlace>) -> Self {
        Self { network, issued_s: 0, places: places.into_iter().collect() }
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
    use larkspur_protocol::{MacKey, Payload};

    use super::*;

    #[test]
    fn a_cursor_reads_back_unless_it_is_cut_or_altered() {
        let cursor = FeedCursor::new(
            NetworkId(7),
            [Position::new(3, 70_000), Position(0)].map(|it| StreamPlace::at(it, &[], None)),
        );
        let text = cursor.encode();
        assert_eq!(FeedCursor::decode(&text), Some(cursor));
        for index in 0..text.len() {
            let mut altered = text.clone();
            altered.replace_range(index..=index, if &text[index..=index] == "A" { "B" } else { "A" });
            assert_eq!((FeedCursor::decode(&altered), FeedCursor::decode(&text[..index])), (None, None));
        }
    }

    /// An empty frame after one with that link.
    fn frame(position: u64, stamp_us: u64, follows: Link) -> Frame {
        let bare =
            Frame { stream: 0, position: Position(position), skipped: 0, stamp_us, payload: Payload(&[]) };
        bare.sealed(Some(follows), &MacKey::new(&[0; 32]))
    }

    #[test]
    fn only_its_own_frame_or_the_next_ones_link_proves_a_place() {
        let [own, other] = [1, 2].map(|stamp_us| frame(9, stamp_us, Link([7; _])));
        let after = |before: &Frame| frame(10, 3, before.borrowed().tip().link);
        let place = StreamPlace::of(&own);
        assert!(place.is_among(&[after(&own)], None) && place.is_among(std::slice::from_ref(&own), None));
        for stored in [vec![], vec![after(&other)], vec![frame(10, 3, Link::default())], vec![other.clone()]]
        {
            assert!(!place.is_among(&stored, None), "{stored:?}");
        }
        let unhashed = StreamPlace::at(Position(9), &[], None);
        assert!(
            unhashed.is_among(&[], None)
                && unhashed.is_among(&[after(&own)], None)
                && !unhashed.is_among(&[other], None)
        );
        assert!(StreamPlace::default().is_among(&[frame(1, 0, Link::default())], None));
    }

    #[test]
    fn a_copied_tip_names_and_proves_the_place_of_a_frame_that_the_log_lacks() {
        let [own, other] = [1, 2].map(|stamp_us| frame(9, stamp_us, Link([7; _])));
        let [tip, others_tip] = [&own, &other].map(|frame| Some(frame.borrowed().tip()));
        let place = StreamPlace::at(Position(9), &[], tip);
        assert_eq!(place, StreamPlace::of(&own));
        assert!(
            place.is_among(&[], tip) && !place.is_among(&[], others_tip) && !place.is_among(&[other], tip)
        );
        assert_eq!(StreamPlace::at(Position(10), &[], tip), StreamPlace::at(Position(10), &[], None));
    }
}
