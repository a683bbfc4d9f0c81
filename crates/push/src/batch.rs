//! Frames as they lie in a datagram.
//!
//! Most frames hold one purge, which their position, stamp and link would outweigh thrice. But all three follow from
//! the frame before. So a batch is a series of *runs*, and only the first frame of a run can be whole:
//!
//! ```text
//! 0xf0 + stream | position | skipped | stamp | length | payload    a whole frame begins a run
//! 0xe0 + stream | name, 4 bytes                                    or the name of a frame that was sent before
//! purge count | low 16 bits of the stamp | purges | tag            each further frame
//! 0                                                                padding, which ends the batch
//! ```

use larkspur_frame::trailer::{Link, Tip};
use larkspur_frame::{FRAME_TAG_BYTES, Frame, FrameRef, LINK_BYTES, MAX_FRAME_PURGES, is_payload_length};
use larkspur_types::Purge;
use larkspur_types::position::{MAX_INTAKES, Position};

use crate::packet::append;

const WHOLE: u8 = 0xf0;
const NAMED: u8 = 0xe0;
const STREAM_BITS: u8 = 0x0f;
const _: () = assert!(MAX_FRAME_PURGES < NAMED as usize && MAX_INTAKES <= STREAM_BITS as usize);

/// A frame this large is sent whole if it begins a run. That costs little, and it can be read if the one before is
/// lost.
pub(crate) const LARGE_BYTES: usize = 256;

/// A frame's short name: 12 bits of its position and 20 of its link. The link's bits prevent a false match at a
/// receiver that is thousands of frames out.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FrameName(u32);

impl FrameName {
    const LINK_BITS: u32 = 20;
    /// A frame that is further than this from the link's last whole one is not looked for.
    const REACH: u32 = 1024;

    pub fn of(Tip { position, link: Link([a, b, c, ..]) }: Tip) -> Self {
        Self((position.0 as u32) << Self::LINK_BITS | u32::from_le_bytes([a, b, c & 0x0f, 0]))
    }

    pub(crate) fn position_near(self, newest: Position) -> Option<Position> {
        let step = self.0.wrapping_sub((newest.0 as u32) << Self::LINK_BITS) as i32 >> Self::LINK_BITS;
        newest.0.checked_add_signed(step.into()).filter(|_| step.unsigned_abs() <= Self::REACH).map(Position)
    }
}

#[derive(Clone, Copy, Debug)]
pub(crate) enum RunStart<'a> {
    Whole(FrameRef<'a>),
    After(FrameName),
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct FrameRun<'a> {
    pub stream: u8,
    pub start: RunStart<'a>,
    /// The further frames, for [`take_further`].
    pub rest: &'a [u8],
}

/// The low bits of the next frame's stamp, and its payload without the link.
pub(crate) fn take_further<'a>(bytes: &mut &'a [u8]) -> Option<(u16, &'a [u8])> {
    let (&[purges, low, high], rest) = bytes.split_first_chunk()?;
    let purges = Some(usize::from(purges)).filter(|purges| (1..=MAX_FRAME_PURGES).contains(purges))?;
    let (payload, rest) = rest.split_at_checked(purges * Purge::BYTES + FRAME_TAG_BYTES)?;
    *bytes = rest;
    Some((u16::from_le_bytes([low, high]), payload))
}

fn take_run<'a>(bytes: &mut &'a [u8], streams: usize) -> Option<FrameRun<'a>> {
    let (&first, fields) = std::mem::take(bytes).split_first()?;
    let stream = Some(first & STREAM_BITS).filter(|&stream| usize::from(stream) < streams)?;
    let (start, rest) = match first & !STREAM_BITS {
        WHOLE => {
            let ((position, skipped, stamp_us, payload), rest) = postcard::take_from_bytes(fields).ok()?;
            let frame: FrameRef = Frame { stream, position, skipped, stamp_us, payload };
            is_payload_length(frame.payload.0.len()).then_some((RunStart::Whole(frame), rest))?
        }
        NAMED => {
            let (&name, rest) = fields.split_first_chunk()?;
            (RunStart::After(FrameName(u32::from_le_bytes(name))), rest)
        }
        _ => return None,
    };
    *bytes = rest;
    while take_further(bytes).is_some() {}
    Some(FrameRun { stream, start, rest: &rest[..rest.len() - bytes.len()] })
}

/// A malformed run yields `None`, and ends the batch.
pub(crate) fn runs(mut bytes: &[u8], streams: usize) -> impl Iterator<Item = Option<FrameRun<'_>>> {
    std::iter::from_fn(move || (!matches!(bytes, [] | [0, ..])).then(|| take_run(&mut bytes, streams)))
}

/// Reads a batch that was made by [`Batches::add_whole`]. Anything else yields `None`.
pub fn whole_frames(bytes: &[u8], streams: usize) -> impl Iterator<Item = Option<FrameRef<'_>>> {
    runs(bytes, streams).map(|run| match run? {
        FrameRun { start: RunStart::Whole(frame), rest: [], .. } => Some(frame),
        _ => None,
    })
}

/// The position and stamp of the last frame of each stream that a link has carried whole.
///
/// A frame is abridged only within 16 bits of that stamp, so its own low bits are enough. It also means that a receiver
/// that has lost the thread finds it again within 66 ms.
#[derive(Default)]
pub(crate) struct LastWhole([Option<(Position, u64)>; MAX_INTAKES]);

impl LastWhole {
    fn allows_abridging(&self, frame: FrameRef) -> bool {
        self.0[usize::from(frame.stream)].is_some_and(|(position, stamp_us)| {
            position < frame.position
                && position.epoch() == frame.position.epoch()
                && frame.stamp_us.wrapping_sub(stamp_us) <= u16::MAX.into()
        }) && frame.skipped == 0
            && (1..=MAX_FRAME_PURGES).contains(&frame.words().len())
    }
}

/// The stream and the frame that a batch ends in, if a run may go on from that.
type BatchEnd = Option<(u8, Tip)>;

/// Fills few batches with frames, by putting each into the first that has room.
pub struct Batches {
    most_bytes: usize,
    all: Vec<(Vec<u8>, BatchEnd)>,
}

impl Batches {
    /// Only a frame that is larger by itself makes a batch of over `most_bytes`.
    pub fn new(most_bytes: usize) -> Self {
        Self { most_bytes, all: Vec::new() }
    }

    /// Adds a frame unabridged, and returns how many bytes it took.
    pub fn add_whole(&mut self, frame: FrameRef) -> usize {
        self.place(None, |bytes, _| write_whole(frame, bytes))
    }

    /// Adds a frame, abridged if possible. `link` is the frame's own hash.
    pub(crate) fn add(&mut self, frame: FrameRef, link: Link, last_whole: &mut LastWhole) {
        let Frame { stream, position, stamp_us, payload, .. } = frame;
        let follows = frame.follows().filter(|_| last_whole.allows_abridging(frame));
        let before = follows.map(|link| Tip { position: position.previous(), link });
        let mut is_whole = false;
        self.place(Some((stream, Tip { position, link })), |bytes, end| {
            is_whole = false;
            match before {
                Some(before) if end == Some((stream, before)) => {}
                Some(before) if payload.0.len() < LARGE_BYTES => {
                    bytes.push(NAMED | stream);
                    bytes.extend(FrameName::of(before).0.to_le_bytes());
                }
                _ => {
                    is_whole = true;
                    return write_whole(frame, bytes);
                }
            }
            bytes.push(frame.words().len() as u8);
            bytes.extend((stamp_us as u16).to_le_bytes());
            bytes.extend_from_slice(&payload.0[..payload.0.len() - LINK_BYTES]);
        });
        if is_whole {
            last_whole.0[usize::from(stream)] = Some((position, stamp_us));
        }
    }

    fn place(&mut self, new_end: BatchEnd, mut write: impl FnMut(&mut Vec<u8>, BatchEnd)) -> usize {
        // Looking further back would make a long backlog take quadratic time.
        for index in self.all.len().saturating_sub(4).. {
            if index == self.all.len() {
                self.all.push((Vec::with_capacity(LARGE_BYTES), None));
            }
            let (bytes, end) = &mut self.all[index];
            let before = bytes.len();
            write(bytes, *end);
            if before == 0 || bytes.len() <= self.most_bytes {
                *end = new_end;
                return bytes.len() - before;
            }
            bytes.truncate(before);
        }
        unreachable!("an empty batch takes any frame")
    }

    pub fn finish(self) -> impl Iterator<Item = Vec<u8>> {
        self.all.into_iter().map(|(bytes, _)| bytes)
    }
}

fn write_whole(Frame { stream, position, skipped, stamp_us, payload }: FrameRef, bytes: &mut Vec<u8>) {
    append(&(WHOLE | stream, position, skipped, stamp_us, payload), bytes);
}
