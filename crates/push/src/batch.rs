//! Frames as they lie in a datagram.
//!
//! Most frames hold one purge, which their position, stamp and link would outweigh thrice. But all three follow from
//! the frame before. So a batch is a series of *runs*, and only the first frame of a run can be whole:
//!
//! ```text
//! 0xf0 + stream | position | skipped | stamp | length | payload    a whole frame begins a run
//! 0xe0 + stream | name, 4 bytes                                    or the name of a frame that was sent before
//! 0xd0 + stream | position                                         or only word of frames that are left out
//! purge count | low 16 bits of the stamp | purges | tag            each further frame
//! 0                                                                ends the runs
//! the frame's number in the batch, from 1 | its signature          for some frames, in order
//! 0                                                                padding, which ends the batch
//! ```
//!
//! A signature is left out if the links lead to its frame from another signed frame of the batch.

use std::cell::LazyCell;

use larkspur_frame::signature::Signature;
use larkspur_frame::trailer::{Link, Tip};
use larkspur_frame::{
    FRAME_TAG_BYTES, Frame, FrameRef, LINK_BYTES, MAX_FRAME_PURGES, MAX_STORED_FRAME_PURGES,
    is_payload_length,
};
use larkspur_types::Purge;
use larkspur_types::position::{MAX_INTAKES, Position};

use crate::packet::append;

const WHOLE: u8 = 0xf0;
const NAMED: u8 = 0xe0;
const ANNOUNCED: u8 = 0xd0;
const STREAM_BITS: u8 = 0x0f;
const _: () = assert!(MAX_STORED_FRAME_PURGES < ANNOUNCED as usize && MAX_INTAKES <= STREAM_BITS as usize);

/// A frame this large is sent whole if it begins a run. That costs little, and it can be read if the one before is
/// lost.
pub(crate) const LARGE_BYTES: usize = 256;

/// What a signature takes, with its frame's number.
const SIGNED_BYTES: usize = 1 + size_of::<Signature>();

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
    Announced(Position),
}

#[derive(Clone, Debug)]
pub(crate) struct FrameRun<'a> {
    pub stream: u8,
    pub start: RunStart<'a>,
    /// The further frames, for [`take_further`].
    pub rest: &'a [u8],
    pub further: u64,
    pub signatures: RunSignatures<'a>,
}

/// Yields for each frame of a run its signature, if it has one.
#[derive(Clone, Debug, Default)]
pub(crate) struct RunSignatures<'a> {
    /// The number of the frame before the next, and of the run's last.
    before: usize,
    last: usize,
    signed: &'a [[u8; SIGNED_BYTES]],
}

impl Iterator for RunSignatures<'_> {
    type Item = Option<Signature>;

    fn next(&mut self) -> Option<Self::Item> {
        self.before = Some(self.before + 1).filter(|&number| number <= self.last)?;
        let own = self.signed.iter().find(|[number, ..]| usize::from(*number) == self.before);
        Some(own.map(|&[_, signature @ ..]| Signature(signature)))
    }
}

/// The low bits of the next frame's stamp, and its payload without the link.
pub(crate) fn take_further<'a>(bytes: &mut &'a [u8]) -> Option<(u16, &'a [u8])> {
    let (&[purges, low, high], rest) = bytes.split_first_chunk()?;
    let purges = Some(usize::from(purges)).filter(|purges| (1..=MAX_STORED_FRAME_PURGES).contains(purges))?;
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
        ANNOUNCED => {
            let (position, rest) = postcard::take_from_bytes(fields).ok()?;
            (RunStart::Announced(position), rest)
        }
        _ => return None,
    };
    *bytes = rest;
    let further = std::iter::from_fn(|| take_further(bytes)).count();
    let last = further + usize::from(matches!(start, RunStart::Whole(_)));
    let signatures = RunSignatures { last, ..RunSignatures::default() };
    Some(FrameRun {
        stream,
        start,
        rest: &rest[..rest.len() - bytes.len()],
        further: further as u64,
        signatures,
    })
}

fn has_run(bytes: &[u8]) -> bool {
    !matches!(bytes, [] | [0, ..])
}

/// A malformed run yields `None`, and ends the batch.
pub(crate) fn runs(mut bytes: &[u8], streams: usize) -> impl Iterator<Item = Option<FrameRun<'_>>> {
    let mut end = bytes;
    while has_run(end) && take_run(&mut end, streams).is_some() {}
    let (signed, mut last) = (end.get(1..).unwrap_or_default().as_chunks().0, 0);
    std::iter::from_fn(move || {
        let run = has_run(bytes).then(|| take_run(&mut bytes, streams))?;
        Some(run.map(|run| {
            let before = last;
            last += run.signatures.last;
            FrameRun { signatures: RunSignatures { before, last, signed }, ..run }
        }))
    })
}

/// How much of a batch is purges, and how much signatures. The rest is framing.
pub fn purge_and_signature_bytes(bytes: &[u8]) -> [usize; 2] {
    runs(bytes, MAX_INTAKES).flatten().fold(
        [0; 2],
        |[purges, signed], FrameRun { start, mut rest, signatures, .. }| {
            let first =
                if let RunStart::Whole(frame) = start { frame.words().len() * Purge::BYTES } else { 0 };
            let further =
                std::iter::from_fn(|| take_further(&mut rest)).map(|(_, it)| it.len() - FRAME_TAG_BYTES);
            [purges + first + further.sum::<usize>(), signed + signatures.flatten().count() * SIGNED_BYTES]
        },
    )
}

/// Reads a batch that was made by [`Batches::add_whole`]. Anything else yields `None`.
pub fn whole_frames(
    bytes: &[u8],
    streams: usize,
) -> impl Iterator<Item = Option<(FrameRef<'_>, Option<Signature>)>> {
    runs(bytes, streams).map(|run| match run? {
        FrameRun { start: RunStart::Whole(frame), rest: [], mut signatures, .. } => {
            Some((frame, signatures.next()?))
        }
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

#[derive(Default)]
struct OpenBatch {
    runs: Vec<u8>,
    frames: u8,
    end: BatchEnd,
    signatures: Vec<(u8, Signature)>,
    /// The links lead from `end` to the last signed frame, whose signature a later one can therefore replace.
    has_spare_signature: bool,
    /// The frame that `end` names, if a signature covers `end`. Repairs go newest first, so it is likely to come next.
    named: BatchEnd,
}

impl OpenBatch {
    fn bytes_with(&self, signatures: usize) -> usize {
        self.runs.len() + usize::from(signatures > 0) + signatures * SIGNED_BYTES
    }

    fn finish(mut self) -> Vec<u8> {
        self.runs.extend(self.signatures.first().map(|_| 0));
        for (number, Signature(signature)) in self.signatures {
            self.runs.push(number);
            self.runs.extend(signature);
        }
        self.runs
    }
}

/// Fills few batches with frames, by putting each into the first that has room.
pub struct Batches {
    most_bytes: usize,
    all: Vec<OpenBatch>,
}

impl Batches {
    /// Only a frame that is larger by itself makes a batch of over `most_bytes`.
    pub fn new(most_bytes: usize) -> Self {
        Self { most_bytes, all: Vec::new() }
    }

    /// Says how far a stream has come, in place of its frames. Call it before any frame is added.
    pub(crate) fn announce(&mut self, stream: u8, position: Position) {
        self.all.resize_with(1, OpenBatch::default);
        append(&(ANNOUNCED | stream, position), &mut self.all[0].runs);
    }

    /// Adds a frame unabridged, and returns how many bytes it took. Its `signature` is asked for only if it is needed.
    pub fn add_whole(&mut self, frame: FrameRef, signature: impl FnOnce(Tip) -> Option<Signature>) -> usize {
        let tip = frame.tip();
        self.place(frame, tip, || signature(tip), |bytes, _| write_whole(frame, bytes))
    }

    /// Adds a frame, abridged if possible. `link` is the frame's own hash.
    pub(crate) fn add(
        &mut self,
        frame: FrameRef,
        link: Link,
        signature: Option<Signature>,
        last_whole: &mut LastWhole,
    ) {
        let Frame { stream, position, stamp_us, payload, .. } = frame;
        let before = frame.named().filter(|_| last_whole.allows_abridging(frame));
        let mut is_whole = false;
        let write = |bytes: &mut Vec<u8>, end| {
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
        };
        self.place(frame, Tip { position, link }, || signature, write);
        if is_whole {
            last_whole.0[usize::from(stream)] = Some((position, stamp_us));
        }
    }

    fn place(
        &mut self,
        frame: FrameRef,
        tip: Tip,
        signature: impl FnOnce() -> Option<Signature>,
        mut write: impl FnMut(&mut Vec<u8>, BatchEnd),
    ) -> usize {
        let (own, named) = (Some((frame.stream, tip)), frame.named().map(|tip| (frame.stream, tip)));
        let signature = LazyCell::new(signature);
        let least_bytes = frame.payload.0.len().saturating_sub(LINK_BYTES);
        // Looking further back would make a long backlog take quadratic time.
        for index in self.all.len().saturating_sub(4).. {
            if index == self.all.len() {
                let runs = Vec::with_capacity(LARGE_BYTES + least_bytes);
                self.all.push(OpenBatch { runs, ..OpenBatch::default() });
            }
            let batch = &mut self.all[index];
            if batch.frames > 0 && batch.runs.len() + least_bytes > self.most_bytes {
                continue;
            }
            // Every server keeps the signature of a chunk's last frame, to go with the chunks that it cuts.
            let is_named = batch.named == own;
            let signature = if is_named && !tip.ends_chunk() { None } else { *signature };
            let follows_spare = batch.has_spare_signature && batch.end == named;
            let kept = batch.signatures.len() - usize::from(follows_spare && signature.is_some());
            let (runs_before, before) = (batch.runs.len(), batch.bytes_with(batch.signatures.len()));
            write(&mut batch.runs, batch.end);
            let bytes = batch.bytes_with(kept + usize::from(signature.is_some()));
            if before == 0 || bytes <= self.most_bytes && batch.frames < u8::MAX {
                (batch.frames, batch.end) = (batch.frames + 1, own);
                batch.signatures.truncate(kept);
                batch.signatures.extend(signature.map(|signature| (batch.frames, signature)));
                batch.has_spare_signature = signature.map_or(follows_spare, |_| !tip.ends_chunk());
                batch.named = named.filter(|_| is_named || signature.is_some());
                return bytes - before;
            }
            batch.runs.truncate(runs_before);
        }
        unreachable!("an empty batch takes any frame")
    }

    pub fn finish(self) -> impl Iterator<Item = Vec<u8>> {
        self.all.into_iter().map(OpenBatch::finish)
    }
}

fn write_whole(Frame { stream, position, skipped, stamp_us, payload }: FrameRef, bytes: &mut Vec<u8>) {
    append(&(WHOLE | stream, position, skipped, stamp_us, payload), bytes);
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Linked frames of one purge each.
    fn chain(positions: std::ops::Range<u64>) -> Vec<Frame> {
        let mut follows = Link([1; _]);
        let frames = positions.map(Position).map(|position| {
            let payload = [7; Purge::BYTES + FRAME_TAG_BYTES].into_iter().chain(follows.0).collect();
            let frame: Frame = Frame { stream: 0, position, skipped: 0, stamp_us: 0, payload };
            follows = frame.borrowed().tip().link;
            frame
        });
        frames.collect()
    }

    fn signature(position: Position) -> Signature {
        Signature([position.0 as u8; _])
    }

    /// The positions whose frames have their own signature when the batch is read, with padding.
    fn signed(frames: impl IntoIterator<Item = Frame>) -> Vec<u64> {
        let mut batches = Batches::new(usize::MAX);
        for frame in frames {
            batches.add_whole(frame.borrowed(), |tip| Some(signature(tip.position)));
        }
        let batch = [batches.finish().next().unwrap(), vec![0; 200]].concat();
        let read = whole_frames(&batch, 1).map(Option::unwrap);
        read.filter(|(frame, it)| *it == Some(signature(frame.position))).map(|it| it.0.position.0).collect()
    }

    #[test]
    fn a_run_is_signed_at_its_newest_frame_and_at_a_chunks_end() {
        assert_eq!(signed(chain(250..260)), [256, 259]);
        assert_eq!(signed(chain(250..260).into_iter().rev()), [259, 256]);
    }

    #[test]
    fn a_frame_before_a_gap_keeps_its_signature() {
        let frames = || chain(1..9).into_iter().filter(|frame| frame.position != Position(5));
        assert_eq!([signed(frames()), signed(frames().rev())], [[4, 8], [8, 4]]);
    }
}
