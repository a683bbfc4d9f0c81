//! Decides when the frames for one link leave, and which packets carry sums.
//!
//! The main costs are datagrams and wake-ups. So frames wait briefly to share a datagram, and a sum goes with a later
//! batch if it can.

use std::time::Duration;

use larkspur_frame::Frame;
use larkspur_frame::signature::Signature;
use larkspur_frame::trailer::Link;
use larkspur_types::Time;

use crate::batch::{Batches, LARGE_BYTES, LastWhole};
use crate::code::SumEncoder;
use crate::packet::PACKET_HEADER_BYTES;
use crate::room::{Loss, Room};
use crate::subscription::Spacing;
use crate::timing::{BEAT, LEAST_SPACING, LONGEST_QUEUE, LULL, nearest_beat};

/// Frames that fill this much leave without waiting for more. A longer train saves little, and queues behind others.
const TRAIN_BYTES: usize = 4800;
/// How many sums follow the last batch before a lull. No later packet would reveal its loss.
const SUMS_IN_A_LULL: f32 = 3.0;
/// Short sums go on for this long, which outlasts most spells of loss.
const SHORT_SUMS_FOR: Duration = Duration::from_millis(64);

/// What a link is like at the moment.
pub(crate) struct Conditions {
    pub packet_bytes: usize,
    /// The link leads to another city, where bandwidth is scarce.
    pub is_far: bool,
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

pub(crate) struct SendQueue {
    waiting: Vec<QueuedFrame>,
    waiting_bytes: usize,
    last_whole: LastWhole,
    encoder: SumEncoder,
    /// How many sums are owed.
    owed: f32,
    /// When frames last left, and how many sums have left alone since. Lone sums do not make a link busy.
    last_sent: Time,
    lone_sums: u8,
    /// The mean time between the last few departures of frames.
    mean_gap: Duration,
    /// The least spacing among the newest frames, which leave or have left together.
    spacing: Spacing,
    due: Time,
}

impl SendQueue {
    pub fn new(first_number: u32) -> Self {
        Self {
            waiting: Vec::new(),
            waiting_bytes: 0,
            last_whole: LastWhole::default(),
            encoder: SumEncoder::new(first_number),
            owed: 0.0,
            last_sent: Time::ZERO,
            lone_sums: 0,
            mean_gap: Duration::ZERO,
            spacing: Spacing::NONE,
            due: Time::NEVER,
        }
    }

    /// The frames that are waiting, and when they are to leave.
    pub fn unsent(&self) -> (Vec<QueuedFrame>, Time) {
        (self.waiting.clone(), self.due)
    }

    /// Prepares for a new subscriber: each stream's next frame goes whole. `unsent` has any frames that were waiting
    /// for that subscriber in another queue.
    pub fn begin_afresh(&mut self, (unsent, due): (Vec<QueuedFrame>, Time)) {
        for queued in unsent {
            if self.waiting.iter().all(|known| known.link != queued.link) {
                (self.due, self.waiting_bytes) =
                    (self.due.min(due), self.waiting_bytes + queued.frame.payload.len());
                self.waiting.push(queued);
            }
        }
        self.last_whole = LastWhole::default();
    }

    pub fn due(&self) -> Time {
        self.due
    }

    /// The least spacing among the frames that are waiting.
    pub fn urgency(&self) -> Option<Spacing> {
        (!self.waiting.is_empty()).then_some(self.spacing)
    }

    /// A frame that finds the link idle leaves at once. None waits beyond the time that the last packet named.
    pub fn push(&mut self, now: Time, queued: QueuedFrame, spacing: Spacing) {
        self.spacing = if self.waiting.is_empty() { spacing } else { self.spacing.min(spacing) };
        let spaced = self.last_sent + spacing.duration();
        let due = if spacing.duration() < BEAT || spaced <= now { spaced } else { nearest_beat(spaced) };
        self.due = self.due.min(due.max(now));
        self.waiting_bytes += queued.frame.payload.len();
        self.waiting.push(queued);
        if self.waiting_bytes >= TRAIN_BYTES {
            self.hurry(now);
        }
    }

    /// Lets the frames that are waiting leave as soon as any may.
    pub fn hurry(&mut self, now: Time) {
        if !self.waiting.is_empty() {
            self.due = self.due.min(now.max(self.last_sent + LEAST_SPACING));
        }
    }

    pub fn take_packets(&mut self, now: Time, link: &Conditions) -> Vec<Vec<u8>> {
        if self.waiting.is_empty() {
            self.lone_sums += 1;
        } else {
            self.mean_gap = (3 * self.mean_gap + (now - self.last_sent).min(LONGEST_QUEUE)) / 4;
            (self.last_sent, self.lone_sums, self.waiting_bytes) = (now, 0, 0);
        }
        self.due = self.next_sum(now, link);
        let next_ms = (self.due - now).as_micros().div_ceil(1000).try_into().unwrap_or(0);
        let packets = match self.lone_sums {
            0 => self.pack(next_ms, link),
            _ => vec![self.packet(next_ms, true, Vec::new())],
        };
        if self.due == Time::NEVER {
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
        let least = match () {
            _ if is_cheap && self.mean_gap > 3 * LULL => 2 * LEAST_SPACING,
            _ if link.is_far => 2 * LULL,
            _ => LULL,
        };
        let lull = match self.lone_sums {
            0 => least.max(self.spacing.duration() * 3 / 2),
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

    fn pack(&mut self, next_ms: u8, link: &Conditions) -> Vec<Vec<u8>> {
        let most_bytes = link.packet_bytes - PACKET_HEADER_BYTES;
        let mut batches = Batches::new(most_bytes);
        self.waiting.sort_by_key(|QueuedFrame { frame, .. }| (frame.stream, frame.position));
        for QueuedFrame { frame, link, signature } in self.waiting.drain(..) {
            batches.add(frame.borrowed(), link, signature, &mut self.last_whole);
        }
        let mut packets = Vec::new();
        for batch in batches.finish() {
            let sums = self.sums_for(&batch, packets.is_empty(), link);
            if self.owed >= 1.0 && self.encoder.sum_bytes() + batch.len() > most_bytes {
                packets.push(self.packet(next_ms, true, Vec::new()));
            }
            packets.push(self.packet(next_ms, self.owed >= 1.0, batch));
            self.owed += sums;
        }
        // A long sum would not fit beside the next batch, so it gains nothing by waiting.
        if self.owed >= 1.0 && self.encoder.sum_bytes() > most_bytes / 2 {
            packets.push(self.packet(next_ms, true, Vec::new()));
        }
        form_train(&mut packets, link);
        packets
    }

    fn sums_for(&self, batch: &[u8], is_first: bool, link: &Conditions) -> f32 {
        let is_cheap = batch.len() < if link.is_far { LARGE_BYTES } else { link.packet_bytes / 2 };
        let wanted = if is_first && is_cheap && (!link.is_far || self.spacing == Spacing::NONE) {
            link.loss.sums_in_a_hurry()
        } else if !link.room.has_second_ways {
            link.loss.sums_on_the_only_way()
        } else if link.is_far && is_cheap {
            link.loss.sums_for_small_frames()
        } else if link.is_far {
            link.loss.sums_beside_another_way()
        } else {
            // Inside a city a pull takes a millisecond.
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
