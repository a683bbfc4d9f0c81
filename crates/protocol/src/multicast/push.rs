//! The push: passes each new frame to whoever subscribes to its stream, and repeats it in later datagrams.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::time::Duration;

use larkspur_types::Time;

use crate::config::Tuning;
use crate::datagram::Network;
use crate::frame::Frame;
use crate::position::Position;
use crate::timing::{SUBSCRIPTION_LASTS_FOR, TREE_OUTLASTS_SPLIT_FOR};
use crate::wire::{Ask, Body, CityId, Lateness, Outbox, StreamMask};

const MAX_SUBSCRIBERS: usize = 1024;

/// How a class of link is fed.
#[derive(Clone, Copy, PartialEq)]
pub(super) struct Pace {
    /// The least time between sends. A frame that finds the link idle leaves at once.
    spacing: Duration,
    /// A frame this large leaves at once too. In a burst, waiting on every hop would save few datagrams.
    unbatched_bytes: usize,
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
        Self { unbatched_bytes: 256, ..Self::new(tuning.wide_spacing_us, tuning.wide_sure_copies, tuning) }
    }

    pub fn from_head(tuning: &Tuning) -> Self {
        Self::new(tuning.city_spacing_us, 1, tuning)
    }

    /// The head has batched already, so a relay only waits to merge what arrives close together.
    pub fn from_relay(tuning: &Tuning) -> Self {
        Self { spacing: Duration::from_micros(tuning.city_spacing_us / 2), ..Self::from_head(tuning) }
    }

    fn new(spacing_us: u64, sure_copies: u8, tuning: &Tuning) -> Self {
        Self {
            spacing: Duration::from_micros(spacing_us),
            unbatched_bytes: usize::MAX,
            repeat_after: Duration::from_micros(tuning.repeat_after_us.max(spacing_us)),
            sure_copies: sure_copies.clamp(1, tuning.copies.max(1)),
            copies: tuning.copies,
            tail_copies: tuning.tail_copies.min(10),
        }
    }
}

struct Subscription {
    renewed: Time,
    /// For a head its city, and for an intake its city and index. It is cleared when another node takes that place.
    speaks_for: Option<(CityId, Option<u8>)>,
}

impl Subscription {
    fn has_expired(&self, now: Time) -> bool {
        now - self.renewed
            >= if self.speaks_for.is_some() { TREE_OUTLASTS_SPLIT_FOR } else { SUBSCRIPTION_LASTS_FOR }
    }
}

/// Subscribers who get the very same datagrams.
struct Group {
    streams: StreamMask,
    pace: Pace,
    addresses: Vec<SocketAddr>,
    subscriptions: Vec<Subscription>,
    /// Oldest first, each with the number of sends since it was queued.
    queue: VecDeque<(Frame, Lateness, u8)>,
    /// The newest frame queued of each stream, in the order that datagrams will name them.
    newest: VecDeque<(u8, Position)>,
    last_sent: Time,
    due: Time,
}

pub(super) struct Push {
    groups: Vec<Group>,
    due: Time,
}

impl Push {
    pub fn new() -> Self {
        Self { groups: Vec::new(), due: Time::NEVER }
    }

    pub fn subscribers(&self) -> usize {
        self.groups.iter().map(|group| group.addresses.len()).sum()
    }

    pub fn addresses(&self) -> Vec<SocketAddr> {
        self.groups.iter().flat_map(|group| &group.addresses).copied().collect()
    }

    pub fn subscribe(&mut self, now: Time, address: SocketAddr, ask: &Ask, pace: Pace) {
        let (streams, speaks_for) =
            (ask.subscribe, ask.profile.as_ref().map(|profile| (profile.city, profile.intake())));
        if speaks_for.is_some() {
            let all = self.groups.iter_mut().flat_map(|group| &mut group.subscriptions);
            all.filter(|earlier| earlier.speaks_for == speaks_for)
                .for_each(|earlier| earlier.speaks_for = None);
        }
        let subscription = Subscription { renewed: now, speaks_for };
        for group in &mut self.groups {
            if let Some(index) = group.addresses.iter().position(|&known| known == address) {
                if (group.streams, group.pace) == (streams, pace) {
                    group.subscriptions[index] = subscription;
                    return;
                }
                group.remove(index);
            }
        }
        if streams == 0 || self.subscribers() >= MAX_SUBSCRIBERS {
            return;
        }
        let index = self.groups.iter().position(|group| (group.streams, group.pace) == (streams, pace));
        let index = index.unwrap_or_else(|| {
            self.groups.push(Group::new(streams, pace));
            self.groups.len() - 1
        });
        self.groups[index].addresses.push(address);
        self.groups[index].subscriptions.push(subscription);
    }

    pub fn expire(&mut self, now: Time) {
        self.groups.retain_mut(|group| {
            while let Some(index) = group.subscriptions.iter().position(|it| it.has_expired(now)) {
                group.remove(index);
            }
            !group.addresses.is_empty()
        });
    }

    pub fn enqueue(&mut self, frame: &Frame, late: Lateness) {
        for group in self.groups.iter_mut().filter(|group| group.streams >> frame.stream & 1 == 1) {
            group.queue.push_back((frame.clone(), late, 0));
            match group.newest.iter_mut().find(|(stream, _)| *stream == frame.stream) {
                Some((_, newest)) => *newest = frame.position.max(*newest),
                None => group.newest.push_back((frame.stream, frame.position)),
            }
            let is_large = frame.payload.len() >= group.pace.unbatched_bytes;
            group.due =
                group.due.min(group.last_sent + if is_large { Duration::ZERO } else { group.pace.spacing });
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

impl Group {
    fn new(streams: StreamMask, pace: Pace) -> Self {
        let (addresses, subscriptions, queue, newest) = Default::default();
        Self {
            streams,
            pace,
            addresses,
            subscriptions,
            queue,
            newest,
            last_sent: Time::ZERO,
            due: Time::NEVER,
        }
    }

    fn remove(&mut self, index: usize) {
        self.addresses.swap_remove(index);
        self.subscriptions.swap_remove(index);
    }

    fn send(&mut self, now: Time, outbox: &mut Outbox, network: &mut impl Network) -> usize {
        let mut bytes = 0;
        let newest_sends = self.queue.back().map_or(0, |&(_, _, sends)| sends);
        if newest_sends == 0 {
            while self.queue.pop_front_if(|(_, _, sends)| *sends >= self.pace.copies.max(1)).is_some() {}
        }
        if let Some(&(stream, newest)) = self.newest.front().filter(|_| !self.addresses.is_empty()) {
            self.newest.rotate_left(1);
            let mut packer = outbox.pack(&self.addresses, &Body::Push { stream, newest }, network);
            let sure = self.queue.partition_point(|&(_, _, sends)| sends >= self.pace.sure_copies);
            self.queue.range(sure..).for_each(|(frame, late, _)| packer.add(frame, *late));
            for (frame, late, _) in self.queue.range(..sure).rev() {
                packer.offer(frame, *late);
            }
            bytes = packer.finish() * self.addresses.len();
        }
        self.queue.iter_mut().for_each(|(_, _, sends)| *sends = sends.saturating_add(1));
        self.last_sent = now;
        self.due = if newest_sends + 1 < self.pace.tail_copies {
            now + self.pace.repeat_after * (1 << newest_sends)
        } else {
            self.queue.clear();
            Time::NEVER
        };
        bytes
    }
}
