//! Decides when the frames for one link leave, and which packets carry sums.
//!
//! The main costs are wake-ups, datagrams, and a signature check for each run. So each stream's frames wait for as long
//! as its spacing allows, and a sum goes with a later batch if it can.
//!
//! A stream's clock is divided into *windows*. The first frame of each *ripens* itself and all before it, and a run is
//! cut there if it can be. Windows are powers of two, so a frame that ends a long one ends every shorter one too. The
//! waits along a route therefore overlap and do not add up, and a second way brings the very runs that the first did.
//!
//! A run counts only once it is whole. One of several packets is *long*, and seldom comes whole by a plain copy. So the
//! first way's sums mend it, and a second way with time to spare only *announces* it, until the first is seen to fail.

use std::time::Duration;

use larkspur_frame::Frame;
use larkspur_frame::signature::Signature;
use larkspur_frame::trailer::Link;
use larkspur_types::Time;
use larkspur_types::position::MAX_INTAKES;

use crate::batch::{Batches, LastWhole};
use crate::code::SumEncoder;
use crate::loss::Loss;
use crate::packet::PACKET_HEADER_BYTES;
use crate::room::Room;
use crate::subscription::{Feed, Spacing};
use crate::timing::{BEAT, LEAST_SPACING, LONGEST_QUEUE, LULL, nearest_beat};

/// Lone sums go on for this long, which outlasts most spells of loss, or until they have taken up to so many bytes.
const LONE_SUMS_FOR: Duration = Duration::from_millis(64);
const LONE_SUMS_BYTES: f32 = 2000.0;
/// Sums follow so many batches at most, which keeps them all within reach.
const BATCHES_BETWEEN_SUMS: usize = 12;
/// What the only way fails to mend must be pulled across a full link, so it counts on less luck.
const POOLED_ON_THE_ONLY_WAY: f32 = 6.0;
/// How long runs are copied after a subscriber has had to pull one. A machine that stalls tends to do so again.
const COPIED_FOR: Duration = Duration::from_secs(2);

/// What a link is like at the moment.
pub(crate) struct Conditions {
    pub packet_bytes: usize,
    /// The link leads to another city, where bandwidth is scarce.
    pub is_far: bool,
    pub loss: Loss,
    pub room: Room,
}

impl Conditions {
    fn batch_bytes(&self) -> usize {
        self.packet_bytes - PACKET_HEADER_BYTES
    }
}

/// A frame to send.
#[derive(Clone)]
pub(crate) struct QueuedFrame {
    pub frame: Frame,
    /// The frame's own hash.
    pub link: Link,
    pub signature: Option<Signature>,
}

type LeavingRun = (Feed, Vec<QueuedFrame>);

/// One stream's frames that wait for a link.
#[derive(Clone)]
pub(crate) struct WaitingRun {
    frames: Vec<QueuedFrame>,
    /// So many of them are ripe.
    ripe: usize,
    /// The stamp of the last frame that ripened.
    ripened_us: u64,
    /// How many frames the last run that was announced had.
    announced: u64,
    feed: Feed,
    /// The feed's, as far as the link allows.
    spacing: Spacing,
    due: Time,
}

impl Default for WaitingRun {
    fn default() -> Self {
        let (frames, ripe, ripened_us, feed, spacing) = Default::default();
        Self { frames, ripe, ripened_us, announced: u64::MAX, feed, spacing, due: Time::NEVER }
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
    /// Until then no run is announced.
    copies_until: Time,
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
            copies_until: Time::ZERO,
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
                (run.due, run.feed, run.spacing) = (run.due.min(other.due), other.feed, other.spacing);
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
    pub fn push(&mut self, now: Time, queued: QueuedFrame, feed: Feed, spacing: Spacing) {
        let run = &mut self.runs[usize::from(queued.frame.stream)];
        run.feed = feed;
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

    /// A subscriber that pulls as much as a whole announced run has lost its other way.
    pub fn hear_pull(&mut self, now: Time, stream: u8, frames: u64) {
        if self.runs.get(usize::from(stream)).is_some_and(|run| frames >= run.announced) {
            self.copies_until = now + COPIED_FOR;
        }
    }

    /// Lets the frames that are waiting leave as soon as any may.
    pub fn hurry(&mut self, now: Time) {
        for run in self.runs.iter_mut().filter(|run| !run.frames.is_empty()) {
            (run.ripe, run.due) = (run.frames.len(), run.due.min(now.max(self.last_sent + LEAST_SPACING)));
            self.frames_due = self.frames_due.min(run.due);
        }
    }

    /// Takes what is ripe, and all of each run that would not last until the next departure.
    fn take_runs(&mut self, now: Time) -> Vec<LeavingRun> {
        let waiting = self.runs.iter().filter(|run| !run.frames.is_empty());
        let Some(least) = waiting.map(|run| run.spacing).min() else { return Vec::new() };
        let to_next = if self.is_in_step { Duration::ZERO } else { least.duration() };
        let mut runs = Vec::new();
        (self.spacing, self.frames_due) = (least, Time::NEVER);
        for run in self.runs.iter_mut().filter(|run| !run.frames.is_empty()) {
            let is_due = run.due <= now + to_next || self.sum_due <= now;
            let is_whole = run.spacing.duration() <= 2 * to_next || run.ripe == 0 && is_due;
            let count = if is_whole { run.frames.len() } else { std::mem::take(&mut run.ripe) };
            runs.extend((count > 0).then(|| (run.feed, run.frames.drain(..count).collect())));
            if run.frames.is_empty() {
                (run.ripe, run.due) = (0, Time::NEVER);
            } else if count > 0 {
                run.due = now + run.spacing.duration();
            }
            self.frames_due = self.frames_due.min(run.due);
        }
        runs
    }

    pub fn take_packets(&mut self, now: Time, link: &Conditions) -> Vec<Vec<u8>> {
        let mut runs = self.take_runs(now);
        if runs.is_empty() {
            self.lone_sums += 1;
        } else {
            self.mean_gap = (3 * self.mean_gap + (now - self.last_sent).min(LONGEST_QUEUE)) / 4;
            (self.last_sent, self.lone_sums) = (now, 0);
        }
        self.sum_due = self.next_sum(now, link);
        let next_ms = (self.sum_due - now).as_micros().div_ceil(1000).try_into().unwrap_or(0);
        let packets = match self.lone_sums {
            0 => {
                let batches = self.batches(now, &mut runs, link);
                let sums = self.sums_for(&runs, &batches, link);
                self.pack(batches, sums, next_ms, link)
            }
            // Without room, a stream of many short lulls must not have a sum in each.
            _ => {
                self.owed = self.owed.min(0.0);
                vec![self.packet(next_ms, link.room.most_sums >= 0.5, Vec::new())]
            }
        };
        if self.sum_due == Time::NEVER {
            self.encoder.forget();
        }
        packets
    }

    /// When a sum is to leave alone, unless a frame comes first. No later packet would reveal a loss before a lull.
    fn next_sum(&self, now: Time, link: &Conditions) -> Time {
        let (spacing, quiet) = (self.spacing.duration(), now - self.last_sent);
        let least = match (link.is_far, link.room.has_second_ways) {
            (false, _) => LULL,
            (true, true) => 2 * LULL,
            // Only the packet that fails to come reveals a spell of loss.
            (true, false) => (3 * self.mean_gap).clamp(BEAT + LEAST_SPACING, 2 * LULL),
        };
        let lull = least.max(spacing * 3 / 2);
        let bytes = LONE_SUMS_BYTES * link.loss.sums(1.0);
        let most = (bytes / self.encoder.sum_bytes() as f32).min(link.room.most_sums);
        match self.lone_sums {
            0 if self.mean_gap <= lull * 3 / 2 => nearest_beat(now + lull),
            // Where frames are few, none is likely to come and give the sum a ride.
            0 => now + (spacing / 2).max(2 * LEAST_SPACING),
            sent if f32::from(sent) < most && quiet < LONE_SUMS_FOR => now + quiet.min(2 * LULL + quiet / 4),
            _ => Time::NEVER,
        }
    }

    fn packet(&mut self, next_ms: u8, has_sum: bool, batch: Vec<u8>) -> Vec<u8> {
        self.owed -= f32::from(has_sum && self.owed >= 0.5);
        self.encoder.packet(next_ms, has_sum, batch)
    }

    fn batches(&mut self, now: Time, runs: &mut Vec<LeavingRun>, link: &Conditions) -> Vec<Vec<u8>> {
        let mut batches = Batches::new(link.batch_bytes());
        runs.retain_mut(|(feed, frames)| {
            frames.sort_by_key(|queued| queued.frame.position);
            let is_long =
                frames.iter().map(|queued| queued.frame.payload.len()).sum::<usize>() > link.batch_bytes();
            let is_announced = feed.may_announce && is_long && self.copies_until <= now;
            if let Some(QueuedFrame { frame, .. }) = frames.last().filter(|_| is_announced) {
                batches.announce(frame.stream, frame.position);
                self.runs[usize::from(frame.stream)].announced = frames.len() as u64;
            }
            !is_announced
        });
        for QueuedFrame { frame, link, signature } in runs.iter().flat_map(|(_, frames)| frames) {
            batches.add(frame.borrowed(), *link, *signature, &mut self.last_whole);
        }
        batches.finish().collect()
    }

    /// The sums for each of these batches, by the run that has the least time to spare.
    fn sums_for(&self, runs: &[LeavingRun], batches: &[Vec<u8>], link: &Conditions) -> f32 {
        // A member puts both ways' packets together, so its second needs only the sums that take no datagram.
        let can_ride = matches!(batches, [only] if only.len() <= link.batch_bytes() / 2);
        let feeds =
            runs.iter().map(|(feed, _)| feed).filter(|feed| link.is_far || !feed.is_second || can_ride);
        let Some(spacing) = feeds.map(|feed| feed.spacing).min() else { return 0.0 };
        // Other sums are too dear to follow every batch, however short the time.
        let time = if can_ride { spacing.duration() } else { spacing.duration().max(LULL) };
        let departures = time.div_duration_f32(self.mean_gap.max(LEAST_SPACING)).max(0.5);
        let pooled = if link.room.has_second_ways { f32::INFINITY } else { POOLED_ON_THE_ONLY_WAY };
        link.loss.sums(pooled.min(batches.len() as f32 * departures)).min(link.room.most_sums)
    }

    /// A sum that is half owed is sent, and leaves a credit.
    fn pack(&mut self, batches: Vec<Vec<u8>>, sums: f32, next_ms: u8, link: &Conditions) -> Vec<Vec<u8>> {
        let (most_bytes, count, mut packets) = (link.batch_bytes(), batches.len(), Vec::new());
        for (packed, batch) in (1..).zip(batches) {
            let is_oversized = batch.len() > most_bytes;
            let has_sum = self.owed >= 0.5 && self.encoder.sum_bytes() + batch.len() <= most_bytes;
            packets.push(self.packet(next_ms, has_sum, batch));
            // Only the logs of earlier releases have so large a frame, and no sum of it would fit a datagram.
            if is_oversized {
                self.encoder.forget();
            }
            self.owed += sums;
            // Sums that come last can mend any of the batches. One short sum may wait to ride beside the next batch.
            let riders = f32::from(self.encoder.sum_bytes() <= most_bytes / 2);
            while (packed == count || packed % BATCHES_BETWEEN_SUMS == 0) && self.owed >= 0.5 + riders {
                packets.push(self.packet(next_ms, true, Vec::new()));
            }
        }
        form_train(&mut packets, link);
        packets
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
