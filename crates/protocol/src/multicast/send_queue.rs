//! When the frames for one group of subscribers leave, and what guards them against loss.
//!
//! At normal load datagrams are what costs, so small frames wait for company and are repeated in later datagrams.
//! In a burst bytes are what costs, so large frames go once, with parity.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::time::Duration;

use larkspur_types::Time;

use crate::config::Tuning;
use crate::datagram::Network;
use crate::frame::Frame;
use crate::position::Position;
use crate::timing::PARITY_WAIT;
use crate::wire::{Body, Lateness, Outbox, Parity};

/// A frame this large is worth a datagram of its own, so it never waits.
const LARGE_FRAME_BYTES: usize = 256;

#[derive(Clone, Copy, PartialEq)]
struct Waits {
    /// The least time between sends of new frames. A frame that finds the link idle leaves at once.
    spacing: Duration,
    /// How long the link may be idle before the newest frames go again. It doubles each time.
    repeat_after: Duration,
}

impl Waits {
    /// A repeat waits a little longer than new frames would, so that it can ride with them.
    fn new(spacing_us: u64, tuning: &Tuning) -> Self {
        let spacing = Duration::from_micros(spacing_us);
        Self { spacing, repeat_after: Duration::from_micros(tuning.repeat_after_us).max(spacing * 9 / 8) }
    }
}

/// How a class of link is fed.
#[derive(Clone, Copy, PartialEq)]
pub(super) struct Pace {
    urgent: Waits,
    with_slack: Waits,
    /// Copies that get a datagram of their own if need be.
    sure_copies: u8,
    /// Copies in all, room permitting.
    copies: u8,
    /// Copies in all when no newer frame follows, whose arrival would reveal a loss.
    tail_copies: u8,
}

impl Pace {
    pub fn between_cities(tuning: &Tuning) -> Self {
        Self::new((0, tuning.wide_spacing_us), tuning.wide_sure_copies, tuning)
    }

    pub fn from_head(tuning: &Tuning) -> Self {
        Self::new((tuning.city_spacing_us / 4, tuning.city_spacing_us), 1, tuning)
    }

    /// The head has batched already, so a relay only waits to merge what arrives close together.
    pub fn from_relay(tuning: &Tuning) -> Self {
        let mut pace = Self::from_head(tuning);
        pace.urgent.spacing /= 2;
        pace.with_slack.spacing = pace.urgent.spacing;
        pace
    }

    fn new((urgent_us, with_slack_us): (u64, u64), sure_copies: u8, tuning: &Tuning) -> Self {
        Self {
            urgent: Waits::new(urgent_us, tuning),
            with_slack: Waits::new(with_slack_us, tuning),
            sure_copies: sure_copies.clamp(1, tuning.copies.max(1)),
            copies: tuning.copies,
            tail_copies: tuning.tail_copies.min(10),
        }
    }

    fn waits(&self, has_slack: bool) -> Waits {
        if has_slack { self.with_slack } else { self.urgent }
    }
}

struct Queued {
    frame: Frame,
    late: Lateness,
    has_slack: bool,
    /// Sends since it was queued, whether or not they had room for it.
    sends: u8,
}

impl Queued {
    fn is_large(&self) -> bool {
        self.frame.payload.len() >= LARGE_FRAME_BYTES
    }
}

/// Covers the large frames that were sent since the last parity.
struct OpenParity {
    parity: Parity,
    payloads: Vec<u8>,
    began: Time,
}

pub(super) struct SendQueue {
    pace: Pace,
    /// Oldest first.
    queue: VecDeque<Queued>,
    /// The newest frame queued of each stream, in the order that datagrams will name them.
    newest: VecDeque<(u8, Position)>,
    parity: Option<OpenParity>,
    /// When new frames were last sent. Repeats do not make a link busy.
    last_sent: Time,
    due: Time,
}

impl SendQueue {
    pub fn new(pace: Pace) -> Self {
        let (queue, newest) = Default::default();
        Self { pace, queue, newest, parity: None, last_sent: Time::ZERO, due: Time::NEVER }
    }

    pub fn pace(&self) -> Pace {
        self.pace
    }

    pub fn due(&self) -> Time {
        self.due
    }

    pub fn push(&mut self, frame: &Frame, late: Lateness, has_slack: bool) {
        match self.newest.iter_mut().find(|(stream, _)| *stream == frame.stream) {
            Some((_, newest)) => *newest = frame.position.max(*newest),
            None => self.newest.push_back((frame.stream, frame.position)),
        }
        let queued = Queued { frame: frame.clone(), late, has_slack, sends: 0 };
        let spacing = if queued.is_large() { Duration::ZERO } else { self.pace.waits(has_slack).spacing };
        self.due = self.due.min(self.last_sent + spacing);
        self.queue.push_back(queued);
    }

    /// Returns how many bytes it sent in all.
    pub fn send(
        &mut self,
        now: Time,
        to: &[SocketAddr],
        outbox: &mut Outbox,
        network: &mut impl Network,
    ) -> usize {
        let repeats = self.queue.back().map_or(0, |newest| newest.sends);
        if repeats == 0 {
            self.last_sent = now;
            while self.queue.pop_front_if(|oldest| oldest.sends >= self.pace.copies.max(1)).is_some() {}
        }
        let mut last_batch = self.queue.iter().rev().take_while(|queued| queued.sends == repeats);
        let waits = self.pace.waits(last_batch.all(|queued| queued.has_slack));
        let next = (repeats + 1 < self.pace.tail_copies).then(|| waits.repeat_after * (1 << repeats));

        let bytes = self.send_frames((repeats > 0, next), to, outbox, network)
            + self.send_parity(now, to, outbox, network);
        self.queue.iter_mut().for_each(|queued| queued.sends = queued.sends.saturating_add(1));
        self.due = next.map_or(Time::NEVER, |next| now + next);
        if next.is_none() {
            self.queue.clear();
        }
        bytes * to.len()
    }

    /// Large frames are repeated only in a lull, when the link has room and no later frame would reveal their loss.
    fn send_frames(
        &mut self,
        (is_lull, next): (bool, Option<Duration>),
        to: &[SocketAddr],
        outbox: &mut Outbox,
        network: &mut impl Network,
    ) -> usize {
        let Some(&(stream, newest)) = self.newest.front().filter(|_| !to.is_empty()) else { return 0 };
        self.newest.rotate_left(1);
        let next_ms = next.and_then(|next| next.as_micros().div_ceil(1000).try_into().ok()).unwrap_or(0);
        let mut packer = outbox.pack(to, &Body::Push { stream, newest, next_ms }, network);
        let goes = |queued: &&Queued| queued.sends == 0 || is_lull || !queued.is_large();
        let sure = self.queue.partition_point(|queued| queued.sends >= self.pace.sure_copies);
        self.queue.range(sure..).filter(goes).for_each(|queued| packer.add(&queued.frame, queued.late));
        for queued in self.queue.range(..sure).rev().filter(goes) {
            packer.offer(&queued.frame, queued.late);
        }
        packer.finish()
    }

    /// Adds the new large frames to the parity, which goes when it is full or they have stopped coming.
    fn send_parity(
        &mut self,
        now: Time,
        to: &[SocketAddr],
        outbox: &mut Outbox,
        network: &mut impl Network,
    ) -> usize {
        let mut bytes = 0;
        let mut send = |closed: Option<OpenParity>| {
            if let Some(OpenParity { parity, payloads, .. }) = closed.filter(|_| !to.is_empty()) {
                let message = outbox.encode(&Body::Parity(parity), &payloads);
                network.send(to, message);
                bytes += message.len();
            }
        };
        for queued in self.queue.iter().filter(|queued| queued.sends == 0 && queued.is_large()) {
            let fresh = || OpenParity { parity: Parity::default(), payloads: Vec::new(), began: now };
            let open = self.parity.get_or_insert_with(fresh);
            open.parity.add(&queued.frame, queued.late, &mut open.payloads);
            send(self.parity.take_if(|open| open.parity.frames.is_full()));
        }
        send(self.parity.take_if(|open| now - open.began >= PARITY_WAIT));
        bytes
    }
}
