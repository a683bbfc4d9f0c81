//! Frames as they lie in the tail of a message.

use serde::{Deserialize, Serialize};

use crate::frame::{Frame, FrameRef, LINK_BYTES, Payload, is_payload_length};
use crate::position::{MAX_INTAKES, Position};

/// No stream has this number. Where a frame would begin, it ends the message.
pub(super) const PADDING: u8 = u8::MAX;

/// A frame in a push or a repair. Most hold one purge, so whole positions, stamps and links would outweigh that.
#[derive(Serialize, Deserialize)]
pub(super) struct Entry<'a> {
    stream: u8,
    /// The position and the stamp count from the stream's last frame in the same message, or from zero.
    position: i64,
    stamp_us: i64,
    form: Form,
    #[serde(borrow)]
    payload: Payload<'a>,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
enum Form {
    Whole,
    /// The payload lacks its link, which the receiver has from the frame before.
    Abridged,
    /// Whole, and it skips so many positions.
    Skipping(u64),
}

/// A frame as it came in a push or a repair.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Pushed<'a> {
    pub frame: FrameRef<'a>,
    /// Its payload lacks the link.
    pub is_abridged: bool,
}

/// The position and stamp of each stream's last frame in a message.
#[derive(Default)]
pub(super) struct Bases([(u64, u64); MAX_INTAKES]);

impl Bases {
    /// The link is left out if the frame before comes just ahead in the message. A repeat leaves it out too, since
    /// the frame before has been sent at least as often.
    pub fn entry<'a>(&self, frame: FrameRef<'a>, is_repeat: bool) -> Entry<'a> {
        let (position, stamp_us) = self.0[usize::from(frame.stream)];
        let (step, bytes) = (frame.position.0.wrapping_sub(position) as i64, frame.payload.0);
        let (form, bytes) = match frame.skipped {
            0 if (is_repeat || step == 1) && frame.follows().is_some() => {
                (Form::Abridged, &bytes[..bytes.len() - LINK_BYTES])
            }
            0 => (Form::Whole, bytes),
            skipped => (Form::Skipping(skipped), bytes),
        };
        let stamp_us = frame.stamp_us.wrapping_sub(stamp_us) as i64;
        Entry { stream: frame.stream, position: step, stamp_us, form, payload: Payload(bytes) }
    }

    pub fn advance(&mut self, frame: FrameRef) {
        self.0[usize::from(frame.stream)] = (frame.position.0, frame.stamp_us);
    }

    fn read<'a>(&mut self, entry: Entry<'a>) -> Option<Pushed<'a>> {
        let &(position, stamp_us) = self.0.get(usize::from(entry.stream))?;
        let frame = Frame {
            stream: entry.stream,
            position: Position(position.wrapping_add_signed(entry.position)),
            skipped: if let Form::Skipping(skipped) = entry.form { skipped } else { 0 },
            stamp_us: stamp_us.wrapping_add_signed(entry.stamp_us),
            payload: entry.payload,
        };
        self.advance(frame);
        Some(Pushed { frame, is_abridged: entry.form == Form::Abridged })
    }
}

/// Reads a chunk's frames. A malformed one yields `None` and ends the run.
pub(crate) fn chunk_frames(bytes: &[u8], intakes: usize) -> impl Iterator<Item = Option<FrameRef<'_>>> {
    read_all(bytes, move |frame: FrameRef| is_sound(frame, 0, intakes).then_some(frame))
}

/// The same for a push or a repair.
pub(crate) fn pushed_frames(bytes: &[u8], intakes: usize) -> impl Iterator<Item = Option<Pushed<'_>>> {
    let mut bases = Bases::default();
    let is_sound =
        move |it: &Pushed| is_sound(it.frame, if it.is_abridged { LINK_BYTES } else { 0 }, intakes);
    read_all(bytes, move |entry| bases.read(entry).filter(is_sound))
}

fn is_sound(frame: FrameRef, bytes_left_out: usize, intakes: usize) -> bool {
    usize::from(frame.stream) < intakes && is_payload_length(frame.payload.0.len() + bytes_left_out)
}

fn read_all<'a, Raw: Deserialize<'a>, Item>(
    mut bytes: &'a [u8],
    mut check: impl FnMut(Raw) -> Option<Item>,
) -> impl Iterator<Item = Option<Item>> {
    std::iter::from_fn(move || {
        if matches!(bytes, [] | [PADDING, ..]) {
            return None;
        }
        let decoded = postcard::take_from_bytes(bytes).ok().and_then(|(raw, rest)| Some((check(raw)?, rest)));
        bytes = decoded.as_ref().map_or(&[], |(_, rest)| rest);
        Some(decoded.map(|(item, _)| item))
    })
}
