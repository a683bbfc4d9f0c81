//! Passes each new frame to whoever subscribes to its stream.

use std::net::SocketAddr;

use larkspur_frame::Frame;
use larkspur_frame::trailer::Link;
use larkspur_types::{Time, TokenBucket};

use crate::queue::{Conditions, SendQueue};
use crate::room::{Load, Loss, Rates, Room};
use crate::subscription::{Feed, Spacing, Subscription};
use crate::timing::{BEAT, LEAST_SPACING, QUICKENED_SPACINGS, RATE_AVERAGED_OVER};

const MAX_SUBSCRIBERS: usize = 1024;
/// What a server's link is taken to carry, and a site's unless it is known to be less: 1 Gbit/s.
const USUAL_LINK_BYTES_PER_S: u32 = 125_000_000;
/// The push's share of a link. The rest is for the datagrams' headers, leases, gossip and pulls.
const SHARE_OF_A_LINK: f32 = 0.8;

pub struct Subscriber {
    pub address: SocketAddr,
    /// Unless it renews its subscription.
    pub until: Time,
    /// It is a feeder or an intake, which hears so much that it reads what can wait only on its beat.
    pub has_beat: bool,
    /// It is in another city.
    pub is_far: bool,
}

/// A packet to send.
pub struct Outgoing<'a> {
    pub to: &'a [SocketAddr],
    /// It need not wake its receivers.
    pub is_patient: bool,
    pub packet: &'a [u8],
}

/// Subscribers who get the very same packets.
struct Group {
    /// With no loss, since that is each member's own.
    wants: Subscription,
    has_beat: bool,
    is_far: bool,
    addresses: Vec<SocketAddr>,
    /// For each address, when its subscription ends and its loss in percent.
    members: Vec<(Time, u8)>,
    room: Room,
    queue: SendQueue,
}

impl Group {
    fn remove(&mut self, index: usize) {
        self.addresses.swap_remove(index);
        self.members.swap_remove(index);
    }

    /// A member that leaves its second way unread no longer has the sooner of two. Where time is short, its first makes up for that.
    fn spacing(&self, Feed { spacing, is_second }: Feed) -> Spacing {
        if self.is_far && !self.room.has_second_ways {
            // Fuller datagrams leave more room.
            return spacing.max(Spacing::new(2 * BEAT));
        }
        let is_quickened = !self.has_beat && !is_second && QUICKENED_SPACINGS.contains(&spacing.duration());
        if is_quickened { Spacing::new(spacing.duration() * 5 / 8) } else { spacing }
    }

    /// Whether the next packets can wait until something else wakes their receivers.
    fn is_patient(&self) -> bool {
        let can_wait = |least| self.queue.urgency().is_none_or(|spacing| spacing.duration() >= least);
        match self.has_beat {
            true => can_wait(LEAST_SPACING),
            false => {
                self.wants.feeds.iter().flatten().all(|feed| feed.is_second)
                    && can_wait(*QUICKENED_SPACINGS.start())
            }
        }
    }

    fn loss_percent(&self) -> u8 {
        self.members.iter().map(|&(_, percent)| percent).max().unwrap_or(0)
    }
}

pub struct Sender {
    groups: Vec<Group>,
    rates: Rates,
    /// This node's share of its site's link to other cities, unless that is ample.
    pub site_bytes_per_s: Option<u32>,
    /// While the first ways alone are too much for that, they get half of it, until their subscribers have turned elsewhere.
    is_site_overfull: bool,
    site_budget: TokenBucket,
    next_review: Time,
    random: fastrand::Rng,
    due: Time,
}

impl Sender {
    /// No two processes may have the same `seed`.
    pub fn new(seed: u64) -> Self {
        Self {
            groups: Vec::new(),
            rates: Rates::default(),
            site_bytes_per_s: None,
            is_site_overfull: false,
            site_budget: TokenBucket::default(),
            next_review: Time::ZERO,
            random: fastrand::Rng::with_seed(seed),
            due: Time::NEVER,
        }
    }

    pub fn subscribers(&self) -> impl Iterator<Item = SocketAddr> {
        self.groups.iter().flat_map(|group| &group.addresses).copied()
    }

    /// Whether that is a subscriber in this city.
    pub fn is_near(&self, address: SocketAddr) -> bool {
        self.groups.iter().any(|group| !group.is_far && group.addresses.contains(&address))
    }

    /// The least spacing at which any subscriber wants the stream.
    pub fn least_spacing(&self, stream: u8) -> Option<Spacing> {
        self.groups
            .iter()
            .filter(|it| it.has_beat)
            .filter_map(|group| group.wants.feed(stream))
            .map(|feed| feed.spacing)
            .min()
    }

    /// Begins, renews or ends a subscription.
    pub fn subscribe(
        &mut self,
        Subscriber { address, until, has_beat, is_far }: Subscriber,
        wants: &Subscription,
    ) {
        let member = (until, wants.loss_percent);
        let wants = Subscription { loss_percent: 0, ..wants.clone() };
        let suits =
            |group: &Group| group.wants == wants && (group.has_beat, group.is_far) == (has_beat, is_far);
        let mut queue = None;
        if let Some((group, index)) = Self::find(&mut self.groups, address) {
            if suits(group) {
                group.members[index] = member;
                return;
            }
            group.remove(index);
            // So that a change of terms loses no frame.
            queue = Some(group.queue.branch(self.random.u32(..)));
        }
        self.groups.retain(|group| !group.addresses.is_empty());
        if wants.is_empty() || self.subscribers().count() >= MAX_SUBSCRIBERS {
            return;
        }
        let index = self.groups.iter().position(suits).unwrap_or_else(|| {
            let queue = queue.unwrap_or_else(|| SendQueue::new(self.random.u32(..)));
            let (addresses, members) = Default::default();
            self.groups.push(Group { wants, has_beat, is_far, addresses, members, room: Room::AMPLE, queue });
            self.groups.len() - 1
        });
        let group = &mut self.groups[index];
        group.addresses.push(address);
        group.members.push(member);
        group.queue.begin_afresh();
        self.next_review = Time::ZERO;
    }

    fn find(groups: &mut [Group], address: SocketAddr) -> Option<(&mut Group, usize)> {
        groups.iter_mut().find_map(|group| {
            let index = group.addresses.iter().position(|&known| known == address)?;
            Some((group, index))
        })
    }

    /// Has a subscription end by this time, unless it is renewed.
    pub fn shorten(&mut self, address: SocketAddr, until: Time) {
        if let Some((group, index)) = Self::find(&mut self.groups, address) {
            group.members[index].0 = group.members[index].0.min(until);
        }
    }

    pub fn expire(&mut self, now: Time) {
        self.groups.retain_mut(|group| {
            while let Some(index) = group.members.iter().position(|&(until, _)| until <= now) {
                group.remove(index);
            }
            !group.addresses.is_empty()
        });
    }

    /// Takes a new frame with its own link, and whom it came `from`.
    pub fn enqueue(&mut self, now: Time, frame: &Frame, link: Link, from: Option<SocketAddr>) {
        self.rates.count(now, frame.borrowed());
        if self.next_review <= now {
            self.review_room(now);
        }
        for group in self.groups.iter_mut().filter(|group| group.addresses != from.as_slice()) {
            if let Some(feed) = group.wants.feed(frame.stream)
                && (group.room.has_second_ways || !feed.is_second)
            {
                group.queue.push(now, frame, link, group.spacing(feed));
                self.due = self.due.min(group.queue.due());
            }
        }
    }

    /// A packet crosses this server's link, and on its way to another city both sites' links as well.
    fn review_room(&mut self, now: Time) {
        self.next_review = now + BEAT;
        let rates = self.rates.bytes_per_s(now);
        let [mut own, mut far] = [Load::default(); 2];
        let (mut lost_percent, mut receivers) = (0, 0);
        for group in &self.groups {
            for (feed, rate) in group.wants.feeds.iter().zip(rates) {
                let Some(feed) = feed else { continue };
                for load in [&mut own].into_iter().chain(group.is_far.then_some(&mut far)) {
                    let ways = if feed.is_second { &mut load.second_ways } else { &mut load.first_ways };
                    *ways += rate * group.addresses.len() as f32;
                }
            }
            lost_percent += usize::from(group.loss_percent()) * group.addresses.len();
            receivers += group.addresses.len();
        }
        self.is_site_overfull =
            self.site_bytes_per_s.is_some_and(|link| far.first_ways > SHARE_OF_A_LINK * link as f32);
        self.site_budget.set_rate((self.site_bytes_per_s.unwrap_or(0) / 2).into(), RATE_AVERAGED_OVER);
        let room = |link: u32, load, percent| {
            Room::on_link(SHARE_OF_A_LINK * link as f32, load, Loss::from_percent(percent))
        };
        let mean_percent = (lost_percent / receivers.max(1)) as u8;
        let own = room(USUAL_LINK_BYTES_PER_S, own, mean_percent);
        let far =
            own.min(room(self.site_bytes_per_s.unwrap_or(USUAL_LINK_BYTES_PER_S / 2), far, mean_percent));
        let all = rates.iter().sum();
        for group in &mut self.groups {
            let theirs = |link| room(link, Load { first_ways: all, second_ways: all }, group.loss_percent());
            let theirs = group.wants.link_bytes_per_s.map_or(Room::AMPLE, theirs);
            group.room = if group.is_far { far.min(theirs) } else { own };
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

    /// Sends what is due, in packets of up to `packet_bytes`.
    pub fn send(&mut self, now: Time, packet_bytes: usize, mut send: impl FnMut(Outgoing)) {
        if self.due > now {
            return;
        }
        self.due = Time::NEVER;
        for group in &mut self.groups {
            if group.queue.due() <= now {
                let is_patient = group.is_patient();
                let loss = Loss::from_percent(group.loss_percent());
                let link = Conditions { packet_bytes, is_far: group.is_far, loss, room: group.room };
                for packet in &group.queue.take_packets(now, &link) {
                    // First ways that overfill the site's link would push its own asks and leases out of the queue.
                    if group.is_far && self.is_site_overfull {
                        if !self.site_budget.is_ready(now) {
                            continue;
                        }
                        self.site_budget.spend(now, group.addresses.len() * packet.len());
                    }
                    send(Outgoing { to: &group.addresses, is_patient, packet });
                }
            }
            self.due = self.due.min(group.queue.due());
        }
    }
}
