//! Decides when the frames for one link leave, and which packets carry sums.
//!
//! The main costs are wake-ups, datagrams, and a signature check for each run. So each stream's frames wait for as long
//! as its spacing allows, and a sum goes with a later batch if it can.
//!
//! A stream's clock is divided into *windows*. The first frame of each *ripens* itself and all before it, and a run is
//! cut there if it can be. Windows are powers of two, so a frame that ends a long one ends every shorter one too. The
//! waits along a route therefore overlap and do not add up, and a second way brings the very runs that the first did.

use std::time::Duration;

use larkspur_frame::Frame;
use larkspur_frame::signature::Signature;
use larkspur_frame::trailer::Link;
use larkspur_types::Time;
use larkspur_types::position::MAX_INTAKES;

use crate::batch::{Batches, LARGE_BYTES, LastWhole};
use crate::code::SumEncoder;
use crate::loss::Loss;
use crate::packet::PACKET_HEADER_BYTES;
use crate::room::Room;
use crate::subscription::Spacing;
use crate::timing::{FEEDER_RESTS_FOR, LEAST_SPACING, LONGEST_QUEUE, LULL, nearest_beat};

/// How many sums follow the last batch before a lull. No later packet would reveal its loss.
const SUMS_IN_A_LULL: f32 = 3.0;
/// Short sums go on for this long, which outlasts most spells of loss.
const SHORT_SUMS_FOR: Duration = Duration::from_millis(64);

/// What a link is like at the moment.
pub(crate) struct Conditions {
    pub packet_bytes: usize,
    /// The link leads to another city, where bandwidth is scarce.
    pub is_far: bool,
    /// All that it carries also comes by another way.
    pub is_second: bool,
    pub loss: Loss,
    pub room: Room,
}

/// A frame to send.
#[derive(Clone)]
pub(crate) struct QueuedFrame {
    pub frame: Frame,
    /// The frame's own hash.
    pub link: Link,
    pub signature: Option<Signature>,
}

/// One stream's frames that wait for a link.
#[derive(Clone)]
pub(crate) struct WaitingRun {
    frames: Vec<QueuedFrame>,
    /// So many of them are ripe.
    ripe: usize,
    /// The stamp of the last frame that ripened.
    ripened_us: u64,
    spacing: Spacing,
    due: Time,
}

impl Default for WaitingRun {
    fn default() -> Self {
        Self { frames: Vec::new(), ripe: 0, ripened_us: 0, spacing: Spacing::NONE, due: Time::NEVER }
    }
}

pub(crate) struct SendQueue {
    /// Each run leaves as it ripens. Otherwise it then waits for a more urgent one, to share its wake-up.
    is_in_step: bool,
    runs: [WaitingRun; MAX_INTAKES],
    last_whole: LastWhole,
    encoder: SumEncoder,
    /// How many sums are owed.
    owed: f32,
    /// When frames last left, and how many sums have left alone since. Lone sums do not make a link busy.
    last_sent: Time,
    lone_sums: u8,
    /// The mean time between the last few departures of frames.
    mean_gap: Duration,
    /// The least spacing among the frames that left last.
    spacing: Spacing,
    sum_due: Time,
    frames_due: Time,
}

impl SendQueue {
    pub fn new(first_number: u32, is_in_step: bool) -> Self {
        Self {
            is_in_step,
            runs: Default::default(),
            last_whole: LastWhole::default(),
            encoder: SumEncoder::new(first_number),
            owed: 0.0,
            last_sent: Time::ZERO,
            lone_sums: 0,
            mean_gap: Duration::ZERO,
            spacing: Spacing::NONE,
            sum_due: Time::NEVER,
            frames_due: Time::NEVER,
        }
    }

    /// The frames that are waiting, by stream.
    pub fn unsent(&self) -> Vec<WaitingRun> {
        self.runs.to_vec()
    }

    /// Prepares for a new subscriber: each stream's next frame goes whole. `unsent` has any frames that were waiting
    /// for that subscriber in another queue.
    pub fn begin_afresh(&mut self, unsent: Vec<WaitingRun>) {
        for (run, mut other) in self.runs.iter_mut().zip(unsent) {
            other.frames.retain(|queued| run.frames.iter().all(|known| known.link != queued.link));
            if !other.frames.is_empty() {
                run.frames.append(&mut other.frames);
                (run.due, run.spacing) = (run.due.min(other.due), other.spacing);
                self.frames_due = self.frames_due.min(run.due);
            }
        }
        self.last_whole = LastWhole::default();
    }

    /// No packet leaves later than the last one said.
    pub fn due(&self) -> Time {
        self.frames_due.min(self.sum_due)
    }

    /// Whether a node that is awake anyway should send now. Frames that are nearly due then need no timer.
    pub fn is_ready(&self, now: Time) -> bool {
        let early = if self.is_in_step { Duration::ZERO } else { self.spacing.duration() / 4 };
        self.sum_due <= now || self.frames_due <= now + early
    }

    /// The least spacing among the frames that have just left, unless that was only a sum.
    pub fn urgency(&self) -> Option<Spacing> {
        (self.lone_sums == 0).then_some(self.spacing)
    }

    /// A frame that finds the link idle leaves at once.
    pub fn push(&mut self, now: Time, queued: QueuedFrame, spacing: Spacing) {
        let run = &mut self.runs[usize::from(queued.frame.stream)];
        (run.spacing, run.due) = (spacing, run.due.min(now.max(self.last_sent + spacing.duration())));
        let (stamp_us, is_signed, window_us) =
            (queued.frame.stamp_us, queued.signature.is_some(), spacing.window_us());
        run.frames.push(queued);
        // Frames that were sealed together have one stamp.
        if is_signed && (stamp_us / window_us != run.ripened_us / window_us || stamp_us == run.ripened_us) {
            (run.ripe, run.ripened_us) = (run.frames.len(), stamp_us);
            if self.is_in_step {
                run.due = now;
            }
        }
        self.frames_due = self.frames_due.min(run.due);
    }

    /// Lets the frames that are waiting leave as soon as any may.
    pub fn hurry(&mut self, now: Time) {
        for run in self.runs.iter_mut().filter(|run| !run.frames.is_empty()) {
            (run.ripe, run.due) = (run.frames.len(), run.due.min(now.max(self.last_sent + LEAST_SPACING)));
            self.frames_due = self.frames_due.min(run.due);
        }
    }

    /// Takes what is ripe, and all of each run that would not last until the next departure.
    fn take_frames(&mut self, now: Time) -> Vec<QueuedFrame> {
        let waiting = self.runs.iter().filter(|run| !run.frames.is_empty());
        let Some(least) = waiting.map(|run| run.spacing).min() else { return Vec::new() };
        let to_next = if self.is_in_step { Duration::ZERO } else { least.duration() };
        let mut frames = Vec::new();
        (self.spacing, self.frames_due) = (least, Time::NEVER);
        for run in self.runs.iter_mut().filter(|run| !run.frames.is_empty()) {
            let is_due = run.due <= now + to_next || self.sum_due <= now;
            let is_whole = run.spacing.duration() <= 2 * to_next || run.ripe == 0 && is_due;
            let count = if is_whole { run.frames.len() } else { std::mem::take(&mut run.ripe) };
            frames.extend(run.frames.drain(..count));
            if run.frames.is_empty() {
                (run.ripe, run.due) = (0, Time::NEVER);
            } else if count > 0 {
                run.due = now + run.spacing.duration();
            }
            self.frames_due = self.frames_due.min(run.due);
        }
        frames
    }

    pub fn take_packets(&mut self, now: Time, link: &Conditions) -> Vec<Vec<u8>> {
        let frames = self.take_frames(now);
        if frames.is_empty() {
            self.lone_sums += 1;
        } else {
            self.mean_gap = (3 * self.mean_gap + (now - self.last_sent).min(LONGEST_QUEUE)) / 4;
            (self.last_sent, self.lone_sums) = (now, 0);
        }
        self.sum_due = self.next_sum(now, link);
        let next_ms = (self.sum_due - now).as_micros().div_ceil(1000).try_into().unwrap_or(0);
        let packets = match self.lone_sums {
            0 => self.pack(frames, next_ms, link),
            _ => vec![self.packet(next_ms, true, Vec::new())],
        };
        if self.sum_due == Time::NEVER {
            self.encoder.forget();
        }
        packets
    }

    /// When a sum is to leave alone, unless a frame comes first.
    fn next_sum(&self, now: Time, link: &Conditions) -> Time {
        let (quiet, is_short) = (now - self.last_sent, self.encoder.sum_bytes() < LARGE_BYTES);
        let is_cheap = is_short && link.room.most_sums >= 2.0 * SUMS_IN_A_LULL;
        let share = if is_short { 1.0 } else { link.loss.sums_in_a_hurry() };
        let has_next = self.lone_sums == 0
            || is_cheap && quiet < SHORT_SUMS_FOR
            || f32::from(self.lone_sums) < (share * SUMS_IN_A_LULL).min(link.room.most_sums);
        // Where frames are few, none is likely to come and give the sum a ride.
        let is_sparse = is_cheap && self.mean_gap > (3 * LULL).max(2 * self.spacing.duration());
        let least = match () {
            _ if is_sparse => 2 * LEAST_SPACING,
            _ if link.is_far => 2 * LULL,
            _ => LULL,
        };
        let lull = match self.lone_sums {
            0 => least.max(self.spacing.duration() * if is_sparse { 1 } else { 3 } / 2),
            _ => (quiet + least / 2).min(2 * LULL + quiet / 4),
        };
        // Without room, a stream of many short lulls must not have a sum in each.
        let lull = if link.room.most_sums < 0.5 { 4 * lull } else { lull };
        match has_next {
            true if lull < LULL => now + lull,
            true => nearest_beat(now + lull),
            false => Time::NEVER,
        }
    }

    fn packet(&mut self, next_ms: u8, has_sum: bool, batch: Vec<u8>) -> Vec<u8> {
        self.owed = (self.owed - f32::from(has_sum)).max(0.0);
        self.encoder.packet(next_ms, has_sum, batch)
    }

    fn pack(&mut self, mut frames: Vec<QueuedFrame>, next_ms: u8, link: &Conditions) -> Vec<Vec<u8>> {
        let most_bytes = link.packet_bytes - PACKET_HEADER_BYTES;
        let mut batches = Batches::new(most_bytes);
        frames.sort_by_key(|QueuedFrame { frame, .. }| (frame.stream, frame.position));
        for QueuedFrame { frame, link, signature } in frames {
            batches.add(frame.borrowed(), link, signature, &mut self.last_whole);
        }
        let mut packets = Vec::new();
        for batch in batches.finish() {
            let sums = self.sums_for(&batch, packets.is_empty(), link);
            if self.owed >= 1.0 && self.encoder.sum_bytes() + batch.len() > most_bytes {
                packets.push(self.packet(next_ms, true, Vec::new()));
            }
            let is_oversized = batch.len() > most_bytes;
            packets.push(self.packet(next_ms, self.owed >= 1.0, batch));
            // Only the logs of earlier releases have so large a frame, and no sum of it would fit a datagram.
            if is_oversized {
                self.encoder.forget();
            }
            self.owed += sums;
        }
        // A long sum would not fit beside the next batch, so it gains nothing by waiting. A run counts only once it is
        // whole, so it is sent before it is fully owed unless the next batch follows at once.
        let least_owed = if self.spacing.duration() < FEEDER_RESTS_FOR { 1.0 } else { 0.25 };
        if self.owed >= least_owed && self.encoder.sum_bytes() > most_bytes / 2 {
            packets.push(self.packet(next_ms, true, Vec::new()));
        }
        form_train(&mut packets, link);
        packets
    }

    fn sums_for(&self, batch: &[u8], is_first: bool, link: &Conditions) -> f32 {
        let is_cheap = batch.len() < if link.is_far { LARGE_BYTES } else { link.packet_bytes / 2 };
        let wanted = if is_first && is_cheap && (!link.is_far || self.spacing.duration() < FEEDER_RESTS_FOR) {
            link.loss.sums_in_a_hurry()
        } else if !link.room.has_second_ways {
            link.loss.sums_on_the_only_way()
        } else if link.is_far && is_cheap {
            link.loss.sums_for_small_frames()
        } else if link.is_far || !link.is_second {
            link.loss.sums_beside_another_way()
        } else {
            0.0
        };
        wanted.min(link.room.most_sums)
    }
}

/// Pads all packets but the last to one size. They then cross both network stacks in one piece, and wake the receiver once.
fn form_train(packets: &mut [Vec<u8>], link: &Conditions) {
    let longest = packets.iter().map(Vec::len).max().unwrap_or(0).min(link.packet_bytes);
    let shortest = if link.is_far { longest - longest / 32 } else { 0 };
    for packet in packets.iter_mut().rev().skip(1).filter(|it| (shortest..longest).contains(&it.len())) {
        packet.resize(longest, 0);
    }
}
