//! The push: passes each new frame to whoever subscribes to its stream, and repeats it in later datagrams.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::time::Duration;

use larkspur_types::{Time, TokenBucket};

use crate::config::Tuning;
use crate::datagram::Network;
use crate::frame::Frame;
use crate::position::Position;
use crate::timing::{SUBSCRIPTION_LASTS_FOR, TREE_OUTLASTS_SPLIT_FOR};
use crate::wire::{Ask, Body, CityId, Lateness, MAX_PARITY_FRAMES, Outbox, Parity, Subscription};

const MAX_SUBSCRIBERS: usize = 1024;
/// A frame this large is worth a datagram of its own. It never waits, and parity protects it in place of copies.
const LARGE_FRAME_BYTES: usize = 256;
/// Spare subscribers get no more payload than this, averaged over a second.
const SPARE_BYTES_PER_S: u64 = 16 << 10;

/// How a class of link is fed.
#[derive(Clone, Copy, PartialEq)]
pub(super) struct Pace {
    /// The least time between sends. A frame that finds the link idle leaves at once.
    spacing: Duration,
    /// The same for a frame with slack.
    slack_spacing: Duration,
    slack_repeat_after: Duration,
    /// How many large frames share one parity. With none, a loss is left to a pull.
    parity_frames: usize,
    /// How long the link may be idle before the newest frames go again. It doubles each time.
    repeat_after: Duration,
    /// Copies that get a datagram of their own if need be.
    sure_copies: u8,
    /// Copies in all, room permitting.
    copies: u8,
    /// Copies in all when no newer frame follows, whose arrival would reveal a loss.
    tail_copies: u8,
}

impl Pace {
    pub fn between_cities(tuning: &Tuning) -> Self {
        Self {
            parity_frames: crate::knob("WP", 3) as usize,
            ..Self::new(
                tuning.wide_spacing_us,
                crate::knob("WS", 4000).into(),
                tuning.wide_sure_copies,
                tuning,
            )
        }
    }

    pub fn from_head(tuning: &Tuning) -> Self {
        Self::new(tuning.city_spacing_us, crate::knob("CS", 8000).into(), 1, tuning)
    }

    /// The head has batched already, so a relay only waits to merge what arrives close together.
    pub fn from_relay(tuning: &Tuning) -> Self {
        let spacing = Duration::from_micros(tuning.city_spacing_us / 2);
        Self { spacing, slack_spacing: spacing, ..Self::from_head(tuning) }
    }

    fn new(spacing_us: u64, slack_us: u64, sure_copies: u8, tuning: &Tuning) -> Self {
        Self {
            spacing: Duration::from_micros(spacing_us),
            parity_frames: crate::knob("CP", 3) as usize,
            slack_spacing: Duration::from_micros(slack_us),
            slack_repeat_after: Duration::from_micros(tuning.repeat_after_us.max(slack_us + 1000)),
            repeat_after: Duration::from_micros(tuning.repeat_after_us.max(spacing_us)),
            sure_copies: sure_copies.clamp(1, tuning.copies.max(1)),
            copies: tuning.copies,
            tail_copies: tuning.tail_copies.min(10),
        }
    }
}

struct Subscriber {
    renewed: Time,
    /// For a head its city, and for an intake its city and index. It is cleared when another node takes that place.
    speaks_for: Option<(CityId, Option<u8>)>,
}

impl Subscriber {
    fn has_expired(&self, now: Time) -> bool {
        now - self.renewed
            >= if self.speaks_for.is_some() { TREE_OUTLASTS_SPLIT_FOR } else { SUBSCRIPTION_LASTS_FOR }
    }
}

/// Subscribers who get the very same datagrams.
struct Group {
    wants: Subscription,
    pace: Pace,
    addresses: Vec<SocketAddr>,
    subscribers: Vec<Subscriber>,
    /// Oldest first, each with the number of sends since it was queued.
    queue: VecDeque<(Frame, Lateness, u8)>,
    /// The newest frame queued of each stream, in the order that datagrams will name them.
    newest: VecDeque<(u8, Position)>,
    /// Of the large frames sent since the last parity, with their payloads' XOR and the time of the first.
    parity: Option<(Parity, Vec<u8>, Time)>,
    /// When new frames were last sent. Repeats do not make a link busy.
    last_sent: Time,
    due: Time,
}

pub(super) struct Push {
    groups: Vec<Group>,
    spare_budget: TokenBucket,
    due: Time,
}

impl Push {
    pub fn new() -> Self {
        Self {
            groups: Vec::new(),
            spare_budget: TokenBucket::new(SPARE_BYTES_PER_S, Duration::from_secs(1)),
            due: Time::NEVER,
        }
    }

    pub fn subscribers(&self) -> usize {
        self.groups.iter().map(|group| group.addresses.len()).sum()
    }

    pub fn addresses(&self) -> Vec<SocketAddr> {
        self.groups.iter().flat_map(|group| &group.addresses).copied().collect()
    }

    pub fn subscribe(&mut self, now: Time, address: SocketAddr, ask: &Ask, pace: Pace) {
        let (wants, speaks_for) =
            (ask.subscribe, ask.profile.as_ref().map(|profile| (profile.city, profile.intake())));
        if speaks_for.is_some() {
            let all = self.groups.iter_mut().flat_map(|group| &mut group.subscribers);
            all.filter(|earlier| earlier.speaks_for == speaks_for)
                .for_each(|earlier| earlier.speaks_for = None);
        }
        let subscriber = Subscriber { renewed: now, speaks_for };
        for group in &mut self.groups {
            if let Some(index) = group.addresses.iter().position(|&known| known == address) {
                if (group.wants, group.pace) == (wants, pace) {
                    group.subscribers[index] = subscriber;
                    return;
                }
                group.remove(index);
            }
        }
        if wants.streams == 0 || self.subscribers() >= MAX_SUBSCRIBERS {
            return;
        }
        let index = self.groups.iter().position(|group| (group.wants, group.pace) == (wants, pace));
        let index = index.unwrap_or_else(|| {
            self.groups.push(Group::new(wants, pace));
            self.groups.len() - 1
        });
        self.groups[index].addresses.push(address);
        self.groups[index].subscribers.push(subscriber);
    }

    pub fn expire(&mut self, now: Time) {
        self.groups.retain_mut(|group| {
            while let Some(index) = group.subscribers.iter().position(|it| it.has_expired(now)) {
                group.remove(index);
            }
            !group.addresses.is_empty()
        });
    }

    pub fn enqueue(&mut self, now: Time, frame: &Frame, late: Lateness) {
        let feeds_spares = self.spare_budget.is_ready(now);
        if feeds_spares {
            self.spare_budget.spend(now, frame.payload.len());
        }
        let fed =
            |wants: Subscription| if feeds_spares { wants.streams } else { wants.streams & !wants.spare };
        for group in self.groups.iter_mut().filter(|group| fed(group.wants) >> frame.stream & 1 == 1) {
            group.queue.push_back((frame.clone(), late, 0));
            match group.newest.iter_mut().find(|(stream, _)| *stream == frame.stream) {
                Some((_, newest)) => *newest = frame.position.max(*newest),
                None => group.newest.push_back((frame.stream, frame.position)),
            }
            group.due = group.due.min(
                group.last_sent
                    + if is_large(frame) {
                        Duration::ZERO
                    } else if group.has_slack(frame) {
                        group.pace.slack_spacing
                    } else {
                        group.pace.spacing
                    },
            );
            self.due = self.due.min(group.due);
        }
    }

    pub fn due(&self) -> Time {
        self.due
    }

    /// Returns how many bytes it sent.
    pub fn send(&mut self, now: Time, outbox: &mut Outbox, network: &mut impl Network) -> usize {
        let mut bytes = 0;
        if self.due <= now {
            self.due = Time::NEVER;
            for group in &mut self.groups {
                if group.due <= now {
                    bytes += group.send(now, outbox, network);
                }
                self.due = self.due.min(group.due);
            }
        }
        bytes
    }
}

fn is_large(frame: &Frame) -> bool {
    frame.payload.len() >= LARGE_FRAME_BYTES
}

impl Group {
    /// Adds the new large frames to the parity, and sends it when it is full or they have stopped coming.
    fn send_parity(&mut self, now: Time, outbox: &mut Outbox, network: &mut impl Network) -> usize {
        let (mut bytes, size) = (0, self.pace.parity_frames.min(MAX_PARITY_FRAMES));
        let mut send = |parity: Option<(Parity, Vec<u8>, Time)>| {
            if let Some((parity, payloads, _)) = parity {
                let message = outbox.encode(&Body::Parity(parity), &payloads);
                network.send(&self.addresses, message);
                bytes += message.len();
            }
        };
        for (frame, late, _) in
            self.queue.iter().filter(|(frame, _, sends)| *sends == 0 && size > 0 && is_large(frame))
        {
            let (parity, payloads, _) =
                self.parity.get_or_insert_with(|| (Parity::default(), Vec::new(), now));
            parity.add(frame, *late, payloads);
            send(self.parity.take_if(|(parity, ..)| parity.frames.len() == size));
        }
        send(self.parity.take_if(|(.., began)| now - *began >= Duration::from_millis(2) * size as u32));
        bytes
    }

    fn new(wants: Subscription, pace: Pace) -> Self {
        let (addresses, subscribers, queue, newest) = Default::default();
        Self {
            wants,
            pace,
            addresses,
            subscribers,
            queue,
            newest,
            parity: None,
            last_sent: Time::ZERO,
            due: Time::NEVER,
        }
    }

    fn has_slack(&self, frame: &Frame) -> bool {
        self.wants.slack >> frame.stream & 1 == 1
    }

    fn remove(&mut self, index: usize) {
        self.addresses.swap_remove(index);
        self.subscribers.swap_remove(index);
    }

    fn send(&mut self, now: Time, outbox: &mut Outbox, network: &mut impl Network) -> usize {
        let mut bytes = 0;
        let newest_sends = self.queue.back().map_or(0, |&(_, _, sends)| sends);
        if newest_sends == 0 {
            while self.queue.pop_front_if(|(_, _, sends)| *sends >= self.pace.copies.max(1)).is_some() {}
        }
        let mut newest_frames = self.queue.iter().rev().take_while(|(_, _, sends)| *sends == newest_sends);
        let has_slack = newest_frames.all(|(frame, ..)| self.has_slack(frame));
        let repeat_after = if has_slack { self.pace.slack_repeat_after } else { self.pace.repeat_after };
        let next = (newest_sends + 1 < self.pace.tail_copies).then(|| repeat_after * (1 << newest_sends));
        let next_ms = next.and_then(|next| next.as_micros().div_ceil(1000).try_into().ok()).unwrap_or(0);
        if let Some(&(stream, newest)) = self.newest.front().filter(|_| !self.addresses.is_empty()) {
            self.newest.rotate_left(1);
            let mut packer = outbox.pack(&self.addresses, &Body::Push { stream, newest, next_ms }, network);
            let sure = self.queue.partition_point(|&(_, _, sends)| sends >= self.pace.sure_copies);
            let is_lull = newest_sends > 0;
            let goes =
                |(frame, _, sends): &&(Frame, Lateness, u8)| *sends == 0 || is_lull || !is_large(frame);
            self.queue.range(sure..).filter(goes).for_each(|(frame, late, _)| packer.add(frame, *late));
            for (frame, late, _) in self.queue.range(..sure).rev().filter(goes) {
                packer.offer(frame, *late);
            }
            bytes = (packer.finish() + self.send_parity(now, outbox, network)) * self.addresses.len();
        }
        self.queue.iter_mut().for_each(|(_, _, sends)| *sends = sends.saturating_add(1));
        if newest_sends == 0 {
            self.last_sent = now;
        }
        self.due = if let Some(next) = next {
            now + next
        } else {
            self.queue.clear();
            Time::NEVER
        };
        bytes
    }
}
