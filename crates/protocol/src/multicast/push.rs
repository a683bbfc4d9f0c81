//! The push: passes each new frame to whoever subscribes to its stream.

use std::net::SocketAddr;

use larkspur_types::{Time, TokenBucket};

use super::send_queue::{Audience, SendQueue};
use crate::backpressure::LEAST_CAPACITY;
use crate::config::Config;
use crate::datagram::Network;
use crate::frame::Frame;
use crate::position::PerIntake;
use crate::timing::{LONGEST_QUEUE, MEMBER_SILENT_AFTER, TREE_OUTLASTS_SPLIT_FOR};
use crate::wire::{CityId, Feed, MAX_SITES, Outbox, Profile, Site, Spacing, Subscription};

struct Subscriber {
    renewed: Time,
    /// For a feeder or an intake, its site and way. It is cleared when another node takes that place.
    speaks_for: Option<(Site, u8)>,
}

impl Subscriber {
    fn has_expired(&self, now: Time) -> bool {
        now - self.renewed
            >= if self.speaks_for.is_some() { TREE_OUTLASTS_SPLIT_FOR } else { MEMBER_SILENT_AFTER }
    }
}

/// Subscribers who get the very same datagrams.
struct Group {
    wants: Subscription,
    /// They are feeders or intakes.
    is_in_overlay: bool,
    /// They are in other cities.
    is_far: bool,
    addresses: Vec<SocketAddr>,
    subscribers: Vec<Subscriber>,
    queue: SendQueue,
}

impl Group {
    fn remove(&mut self, index: usize) {
        self.addresses.swap_remove(index);
        self.subscribers.swap_remove(index);
    }
}

pub(super) struct Push {
    city: CityId,
    groups: Vec<Group>,
    /// For each stream, in purges. Beyond it a stream is a flood, and each way carries only its turns.
    second_copies: PerIntake<TokenBucket>,
    copies: u8,
    pub feeds_cities: bool,
    due: Time,
}

impl Push {
    pub fn new(config: &Config) -> Self {
        // A stall's backlog is no flood.
        let budget = TokenBucket::new(LEAST_CAPACITY.into(), LONGEST_QUEUE);
        Self {
            city: CityId::of(&config.city),
            groups: Vec::new(),
            second_copies: [budget; _].into(),
            copies: config.tuning.copies.clamp(1, 8),
            feeds_cities: true,
            due: Time::NEVER,
        }
    }

    pub fn subscribers(&self) -> usize {
        self.groups.iter().map(|group| group.addresses.len()).sum()
    }

    pub fn addresses(&self) -> Vec<SocketAddr> {
        self.groups.iter().flat_map(|group| &group.addresses).copied().collect()
    }

    /// Whether some subscriber wants this stream's frames at once.
    pub fn is_urgent(&self, stream: u8) -> bool {
        let mut feeds = self.groups.iter().filter_map(|group| group.wants.feed(stream));
        feeds.any(|feed| feed.spacing == Spacing::NONE)
    }

    /// Begins, renews or ends a subscription. Only feeders and intakes have a `profile`.
    pub fn subscribe(
        &mut self,
        now: Time,
        address: SocketAddr,
        wants: &Subscription,
        profile: Option<&Profile>,
    ) {
        let speaks_for = profile.map(|profile| (profile.site(), profile.way().index));
        if speaks_for.is_some() {
            let all = self.groups.iter_mut().flat_map(|group| &mut group.subscribers);
            all.filter(|earlier| earlier.speaks_for == speaks_for)
                .for_each(|earlier| earlier.speaks_for = None);
        }
        let subscriber = Subscriber { renewed: now, speaks_for };
        let is_in_overlay = profile.is_some();
        let is_far = profile.is_some_and(|profile| profile.city != self.city);
        let suits = |group: &Group| {
            group.wants == *wants && (group.is_in_overlay, group.is_far) == (is_in_overlay, is_far)
        };
        // A new group goes on from the old one's queue, so that a change of terms loses no frame.
        let mut queue = SendQueue::new();
        for group in &mut self.groups {
            if let Some(index) = group.addresses.iter().position(|&known| known == address) {
                if suits(group) {
                    group.subscribers[index] = subscriber;
                    return;
                }
                group.remove(index);
                queue = group.queue.clone();
            }
        }
        self.groups.retain(|group| !group.addresses.is_empty());
        if wants.is_empty() || self.subscribers() >= MAX_SITES {
            return;
        }
        let index = self.groups.iter().position(suits).unwrap_or_else(|| {
            let (addresses, subscribers) = Default::default();
            self.groups.push(Group {
                wants: wants.clone(),
                is_in_overlay,
                is_far,
                addresses,
                subscribers,
                queue,
            });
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

    pub fn enqueue(&mut self, now: Time, frame: &Frame) {
        let budget = &mut self.second_copies[usize::from(frame.stream)];
        let is_flood = !budget.is_ready(now);
        if !is_flood {
            budget.spend(now, frame.purges().len());
        }
        for group in &mut self.groups {
            // A city that is thin too has no better parent to turn to.
            let is_fed = self.feeds_cities || !group.is_far || group.wants.is_thin;
            let Some(feed) = group.wants.feed(frame.stream).filter(|_| is_fed) else { continue };
            if group.wants.way.has_turn(frame.position) {
                group.queue.push(now, frame, feed);
            } else if !is_flood && !group.wants.is_thin {
                group.queue.push(now, frame, Feed { has_parity: false, ..feed });
            }
            self.due = self.due.min(group.queue.due());
        }
    }

    /// Lets all frames that are waiting leave now.
    pub fn hurry(&mut self, now: Time) {
        for group in &mut self.groups {
            group.queue.hurry(now);
            self.due = self.due.min(group.queue.due());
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
                if group.queue.due() <= now {
                    // Between cities a frame has four links, so one repeat on each is plenty.
                    let copies = if group.is_far { self.copies.min(2) } else { self.copies };
                    let (copies, repeats) = if group.wants.is_thin { (1, 1) } else { (copies, self.copies) };
                    let audience = Audience {
                        addresses: &group.addresses,
                        has_beat: group.is_in_overlay,
                        is_far: group.is_far,
                        copies,
                        repeats,
                    };
                    bytes += group.queue.send(now, &audience, outbox, network);
                }
                self.due = self.due.min(group.queue.due());
            }
        }
        bytes
    }
}
