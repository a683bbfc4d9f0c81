//! Which segments go, and what that does to `discarded`.

use std::collections::VecDeque;
use std::time::Duration;

use larkspur_protocol::{Frame, Position, Positions, Read, Span, SpanSet};

use crate::options::MIN_SEGMENTS;
use crate::reader::LogShared;
use crate::record::bytes_at_most;
use crate::segment::Segment;
use crate::{LogOptions, checkpoint};

/// A byte of index counts as this many against the disk cap, if that is more than its segment's size.
/// So the index stays under this share of the cap, in whatever order frames arrive.
const INDEX_WEIGHT: u64 = 64;

/// How much of a segment may be copied forward when it goes.
const CARRIED_SHARE: u64 = 16;

const SMALL_SEGMENT_BYTES: u64 = 256 << 10;

/// The oldest segments, which are deleted once the commit in progress is synced.
#[derive(Default)]
pub struct Expiry {
    pub segments: usize,
    /// How many of them go because of the cap.
    pub early: u64,
    /// The disk is full, so they go before anything can be written again.
    pub is_for_room: bool,
}

pub fn weight(segment: &Segment) -> u64 {
    segment.file_bytes.max(segment.index.memory_bytes() * INDEX_WEIGHT)
}

/// Of all but the newest.
pub fn sealed_weight(segments: &VecDeque<Segment>) -> u64 {
    segments[segments.len() - 1].weight_before - segments[0].weight_before
}

/// The newest must not be written again.
pub fn add_segment(segments: &mut VecDeque<Segment>, next: Segment) {
    let weight_before = segments.back().map_or(0, |newest| newest.weight_before + weight(newest));
    segments.push_back(Segment { weight_before, ..next });
}

/// The weight at which the newest segment ends. A small log has small segments, so that one on a small disk
/// can make room by deleting a part of itself.
pub fn full_weight(segments: &VecDeque<Segment>, options: &LogOptions) -> u64 {
    let share = (sealed_weight(segments) + weight(&segments[segments.len() - 1])) / u64::from(MIN_SEGMENTS);
    share.max(SMALL_SEGMENT_BYTES).min(options.segment_bytes())
}

/// Stops at the first segment that may not go.
pub fn due(
    segments: &VecDeque<Segment>,
    uptime: Duration,
    options: &LogOptions,
    may_go: impl Fn(&Segment) -> bool,
) -> Expiry {
    // The newest segment counts as full, so that it has room to grow.
    let sealed = segments.range(..segments.len() - 1);
    let mut total = sealed_weight(segments) + options.segment_bytes() + checkpoint::FILE_BYTES as u64;
    let mut expiry = Expiry::default();
    for (segment, next) in sealed.take_while(|it| may_go(it)).zip(segments.range(1..)) {
        if uptime.saturating_sub(next.began) < options.retention {
            if total <= options.max_disk_bytes {
                break;
            }
            expiry.early += 1;
        }
        total -= weight(segment);
        expiry.segments += 1;
    }
    expiry
}

/// Whether either limit could have removed the segment before the oldest of these.
pub fn explains_start(segments: &VecDeque<Segment>, uptime: Duration, options: &LogOptions) -> bool {
    let is_old = |oldest: &Segment| uptime.saturating_sub(oldest.began) >= options.retention;
    // Nothing tells what the disk allowed at the time, so such a log goes by the cap that all once had.
    let cap = options.max_disk_bytes.min(options.least_disk_bytes.max(LogOptions::DEFAULT_MAX_DISK_BYTES));
    segments.front().is_some_and(is_old) || segments.iter().map(weight).sum::<u64>() > cap / 2
}

/// Raises `discarded` over the expiring segments, and returns the frames that must be written again.
///
/// It never passes a gap, such as a dead intake leaves. That would claim the gap as held, and send every server after
/// frames that never existed. The frames above one are written again, or join `dropped` if they are too many. A quiet
/// stream's last frame is written again too, since its link tells a new server where to start. So are [early frames](early_frames).
pub fn discard(
    shared: &LogShared,
    expiry: &Expiry,
    held: &[SpanSet],
    (discarded, dropped): (&mut Positions, &mut [SpanSet]),
    options: &LogOptions,
) -> Vec<Frame> {
    let (mut carried, budget_bytes) = (Vec::new(), options.segment_bytes() / CARRIED_SHARE);
    for (stream, (held, discarded)) in held.iter().zip(discarded.iter_mut()).enumerate() {
        let highest = |segment: &Segment| segment.index.highest(stream);
        let highest = shared.segments.read().range(..expiry.segments).map(highest).max().unwrap_or_default();
        let (read, mut through) = (|span| Read { stream: stream as u8, span }, highest.min(held.prefix()));
        let last = Span { after: held.prefix().previous(), through };
        carried.extend(read_expiring(shared, expiry, read(last), u64::MAX).unwrap_or_default());
        let above_gap = Span { after: held.prefix(), through: highest };
        match read_expiring(shared, expiry, read(above_gap), budget_bytes) {
            Some(frames) => carried.extend(frames),
            None => held.within(above_gap).for_each(|span| dropped[stream].insert(span)),
        }
        if !expiry.is_for_room
            && let Some((rest_through, frames)) =
                early_frames(shared, expiry, read(Span { after: *discarded, through }), budget_bytes)
        {
            through = rest_through;
            carried.extend(frames.into_iter().filter(|frame| frame.position < held.prefix()));
        }
        *discarded = (*discarded).max(through);
    }
    carried
}

/// Raises `discarded` over the `dropped` frames whose gap has been filled, since the intake's votes now count them.
pub fn discard_reached(held: &[SpanSet], discarded: &mut Positions, dropped: &mut [SpanSet]) {
    for ((held, discarded), dropped) in held.iter().zip(discarded.iter_mut()).zip(dropped) {
        let reached = Span { after: Position(0), through: held.prefix() };
        let Some(last) = dropped.within(reached).next_back() else { continue };
        *discarded = (*discarded).max(last.through);
        dropped.remove(reached);
    }
}

/// `None` if those frames take more than the budget.
fn read_expiring(shared: &LogShared, expiry: &Expiry, read: Read, budget_bytes: u64) -> Option<Vec<Frame>> {
    let mut frames = Vec::new();
    if read.span.is_empty() {
        return Some(frames);
    }
    let segments = shared.segments.read();
    let places = Vec::from_iter(segments.range(..expiry.segments).map(|it| (it.name, it.index.find(read))));
    drop(segments);
    let fits = places.iter().filter(|(_, extents)| !extents.is_empty()).all(|(name, extents)| {
        shared.read_extents(*name, extents, read, &mut frames);
        frames.iter().map(bytes_at_most).sum::<u64>() <= budget_bytes
    });
    fits.then_some(frames)
}

/// The expiring frames that were written long before lower ones, and where the other expiring frames end.
///
/// An intake that catches up writes fresh frames among old ones. To discard those would discard all between, which later
/// segments still hold. So it goes down through the runs of chunks, and stops at the last gap that the budget reaches.
fn early_frames(
    shared: &LogShared,
    expiry: &Expiry,
    going: Read,
    mut budget_bytes: u64,
) -> Option<(Position, Vec<Frame>)> {
    let (mut expiring, mut staying) = (SpanSet::default(), SpanSet::default());
    let segments = shared.segments.read();
    segments.range(..expiry.segments).for_each(|it| it.index.list_chunks(going.stream.into(), &mut expiring));
    let overlapping = segments.range(expiry.segments..).filter(|it| !it.index.find(going).is_empty());
    overlapping.for_each(|it| it.index.list_chunks(going.stream.into(), &mut staying));
    drop(segments);

    let runs = Vec::from_iter(expiring.spans().filter_map(|run| run.intersection(going.span)));
    let gap_below = |index: usize| Span {
        after: index.checked_sub(1).map_or(going.span.after, |lower| runs[lower].through),
        through: runs[index].after,
    };
    let saves_frames =
        |index| !gap_below(index).is_empty() && staying.within(gap_below(index)).next().is_some();
    let lowest = (0..runs.len()).find(|&index| saves_frames(index))?;
    let (mut frames, mut cut) = (Vec::new(), None);
    for index in (lowest..runs.len()).rev() {
        let Some(run) = read_expiring(shared, expiry, Read { span: runs[index], ..going }, budget_bytes)
        else {
            break;
        };
        budget_bytes -= run.iter().map(bytes_at_most).sum::<u64>();
        frames.extend(run);
        if saves_frames(index) {
            cut = Some((gap_below(index).after, frames.len()));
        }
    }
    let (through, count) = cut?;
    frames.truncate(count);
    Some((through, frames))
}
