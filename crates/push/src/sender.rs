//! Passes each new frame to whoever subscribes to its stream.

use std::net::SocketAddr;
use std::time::Duration;

use larkspur_frame::Frame;
use larkspur_frame::signature::Signature;
use larkspur_frame::trailer::Link;
use larkspur_types::Time;
use larkspur_types::position::MAX_INTAKES;

use crate::batch::LARGE_BYTES;
use crate::loss::Loss;
use crate::overflow::HEADER_BYTES;
use crate::pacer::{Pacer, Precedence};
use crate::queue::{Conditions, QueuedFrame, SendQueue};
use crate::room::{Inflow, PUSH_SHARE, Room, StreamRates, WITH_SUMS, on_the_wire};
use crate::subscription::{Feed, Spacing, Subscription};
use crate::timing::{
    BEAT, CROWDED_AFTER, CROWDED_FOR, FEEDER_RESTS_FOR, LEAST_SPACING, LONGEST_QUEUE, RATE_KEPT_FOR,
    SECOND_WAYS_PAUSE_FOR,
};

const MAX_SUBSCRIBERS: usize = 1024;
/// What a server's link is taken to carry, and a site's unless it is known to be less: 1 Gbit/s.
const USUAL_LINK_BYTES_PER_S: u32 = 125_000_000;
/// However little a node sends, it has this share of a link, for headers and repairs.
const LEAST_SHARE: f32 = 0.125;
/// So many other cities at most get the same packets, since a link has room for all of a group or for none.
const MOST_IN_A_FAR_GROUP: usize = 4;
/// Where there is room for only one way, the link could carry this much between two datagrams. Headers then take a tenth.
const BYTES_BETWEEN_DATAGRAMS: f32 = 6000.0;
/// A stream's frames wait until they fill this much at most. Urgent frames may have to queue behind a train for each child.
const TRAIN_BYTES: f32 = 24_000.0;
const THIN_TRAIN_BYTES: f32 = 4800.0;
/// After a lull each batch has a sum, and both go in fragments with parity until their path has been probed.
const COPIES_AS_A_BURST_BEGINS: f32 = 3.0;

/// It decides which packets wake a subscriber.
#[derive(Clone, Copy, PartialEq)]
pub enum SubscriberKind {
    Member,
    Feeder,
    Intake,
}

pub struct Subscriber {
    pub address: SocketAddr,
    /// When the subscription ends, unless it is renewed.
    pub until: Time,
    pub kind: SubscriberKind,
    /// It is in another city.
    pub is_far: bool,
}

/// A packet to send.
pub struct Outgoing<'a> {
    pub to: &'a [SocketAddr],
    /// Whether the packet can wait until something else wakes its receivers.
    pub is_patient: bool,
    pub packet: &'a [u8],
}

/// Subscribers who get the very same packets.
struct SubscriberGroup {
    /// What the members subscribe to. Its `loss_percent` is zero, since each member has its own.
    wants: Subscription,
    kind: SubscriberKind,
    is_far: bool,
    addresses: Vec<SocketAddr>,
    /// For each address, when its subscription ends and its loss in percent.
    members: Vec<(Time, u8)>,
    /// For each stream, whether it is wanted and the links have room for it.
    is_fed: [bool; MAX_INTAKES],
    room: Room,
    /// This node's share of each member's link.
    pacer: Pacer,
    /// Until then its second ways pause.
    paused_until: Time,
    queue: SendQueue,
}

impl SubscriberGroup {
    fn remove(&mut self, index: usize) {
        self.addresses.swap_remove(index);
        self.members.swap_remove(index);
    }

    /// The spacing that a feed really gets. It is narrower where so long a wait would gather more than a train, and wider
    /// on a thin link, to save headers and signatures.
    fn spacing(&self, feed: Feed, frame: &Frame, bytes_per_s: f32, is_site_thin: bool) -> Spacing {
        let is_thin = self.is_far && (is_site_thin || self.wants.link_bytes_per_s.is_some());
        let train_bytes = if is_thin { THIN_TRAIN_BYTES } else { TRAIN_BYTES };
        let filled_after = Duration::from_secs_f32(train_bytes / bytes_per_s.max(1.0));
        let spacing = feed.spacing.min(Spacing::new(filled_after.max(LEAST_SPACING)));
        if let Some(link) = self.wants.link_bytes_per_s.filter(|_| self.is_far && !self.room.has_second_ways)
        {
            let least = Duration::from_secs_f32(BYTES_BETWEEN_DATAGRAMS / link.max(1) as f32);
            // Only small frames can share a datagram and its signature, so only they gain by a longer wait.
            let wait = match frame.payload.len() < LARGE_BYTES {
                true => (2 * least).min((2 * least).saturating_sub(4 * BEAT).clamp(4 * BEAT, 16 * BEAT)),
                false => least.min(2 * BEAT),
            };
            return spacing.max(Spacing::new(wait));
        }
        spacing
    }

    /// Returns the feeds that the members' links have room for, and marks none as fed. Of the second ways, those with
    /// the least time to spare come first.
    fn review_inflow(&mut self, now: Time, rates: [f32; MAX_INTAKES], site: &Pacer) -> Vec<(usize, Feed)> {
        let was_fed = std::mem::take(&mut self.is_fed);
        let mut feeds = Vec::from_iter(
            self.wants.feeds.iter().enumerate().filter_map(|(stream, &feed)| Some((stream, feed?))),
        );
        if !self.is_far {
            self.room = Room::AMPLE;
            return feeds;
        }
        if !self.pacer.admits(now, Precedence::SecondWay) || !site.admits(now, Precedence::SecondWay) {
            self.paused_until = self.paused_until.max(now + SECOND_WAYS_PAUSE_FOR);
        }
        let Inflow { rates, fits, copies } = Inflow::new(&self.wants, self.loss_percent(), rates);
        let (mut rooms, mut taken) = ([0.0; 2], [0.0; 2]);
        for &(stream, Feed { is_second, .. }) in feeds.iter().filter(|&&(stream, _)| fits[stream][0]) {
            rooms[usize::from(is_second)] += rates[stream] * copies[usize::from(is_second)];
        }
        feeds.sort_by_key(|(_, feed)| feed.spacing);
        feeds.retain(|&(stream, Feed { is_second, .. })| {
            let fits = match is_second {
                true => self.paused_until <= now && taken[1] + rates[stream] <= rooms[1],
                // A stream that is only briefly too fast is no burst.
                false => {
                    fits[stream][usize::from(!was_fed[stream])]
                        || was_fed[stream] && self.pacer.admits(now, Precedence::FirstWay)
                }
            };
            taken[usize::from(is_second)] += rates[stream] * f32::from(fits);
            fits
        });
        let (room, link) = (rooms[0] + rooms[1], self.wants.link_bytes_per_s.unwrap_or(u32::MAX) as f32);
        self.pacer.set_rate(link, (room / link.max(1.0)).max(LEAST_SHARE));
        self.room = Room {
            has_second_ways: copies[1] >= 1.0,
            most_sums: room / (taken[0] + taken[1]).max(1.0) - 1.0,
        };
        feeds
    }

    /// Whether the packets that have just left can wait until something else wakes their receivers.
    fn is_patient(&self) -> bool {
        let can_wait = |least| self.queue.urgency().is_none_or(|spacing| spacing.duration() >= least);
        match self.kind {
            SubscriberKind::Member => self.is_second() && can_wait(2 * LEAST_SPACING),
            SubscriberKind::Feeder => can_wait(FEEDER_RESTS_FOR),
            SubscriberKind::Intake => can_wait(LEAST_SPACING),
        }
    }

    fn is_second(&self) -> bool {
        self.wants.feeds.iter().flatten().all(|feed| feed.is_second)
    }

    fn loss_percent(&self) -> u8 {
        self.members.iter().map(|&(_, percent)| percent).max().unwrap_or(0)
    }
}

pub struct PushSender {
    /// Those who subscribed earlier are first.
    groups: Vec<SubscriberGroup>,
    rates: StreamRates,
    /// The stream that this node writes, if it is an intake.
    pub own_stream: Option<u8>,
    /// What its site's link to other cities has for the push, unless that is ample.
    site_bytes_per_s: Option<u32>,
    /// What the site's nodes were to send across that link at the last review, without sums.
    outflow_bytes_per_s: f32,
    /// For each stream, how many other cities the site's other feeder and its intake feed across that link.
    pub fed_by_others: [u16; MAX_INTAKES],
    /// This node's share of that link, which repairs draw on too.
    pub site: Pacer,
    /// Until then it is short of processor time, and has no room for second ways.
    crowded_until: Time,
    next_review: Time,
    random: fastrand::Rng,
    due: Time,
}

impl PushSender {
    /// No two processes may have the same `seed`.
    pub fn new(seed: u64) -> Self {
        Self {
            groups: Vec::new(),
            rates: StreamRates::default(),
            own_stream: None,
            site_bytes_per_s: None,
            outflow_bytes_per_s: 0.0,
            fed_by_others: [0; _],
            site: Pacer::default(),
            crowded_until: Time::ZERO,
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

    /// Begins, renews or ends a subscription.
    pub fn subscribe(
        &mut self,
        Subscriber { address, until, kind, is_far }: Subscriber,
        wants: &Subscription,
    ) {
        let member = (until, wants.loss_percent);
        let wants = Subscription { loss_percent: 0, ..wants.clone() };
        let suits =
            |group: &SubscriberGroup| group.wants == wants && (group.kind, group.is_far) == (kind, is_far);
        let mut unsent = Vec::new();
        let place = self.groups.iter().position(|group| group.addresses.contains(&address));
        if let Some((group, index)) = Self::find(&mut self.groups, address) {
            if suits(group) {
                group.members[index] = member;
                return;
            }
            group.remove(index);
            // So that a change of terms loses no frame.
            unsent = group.queue.unsent();
        }
        self.groups.retain(|group| !group.addresses.is_empty());
        if wants.is_empty() || self.subscribers().count() >= MAX_SUBSCRIBERS {
            return;
        }
        let is_open = |group: &SubscriberGroup| {
            suits(group) && (!is_far || group.addresses.len() < MOST_IN_A_FAR_GROUP)
        };
        let index = self.groups.iter().position(is_open).unwrap_or_else(|| {
            // On a thin link, streams wait for each other to share headers.
            let is_in_step = wants.link_bytes_per_s.is_none() && (is_far || kind != SubscriberKind::Member);
            let queue = SendQueue::new(self.random.u32(..), is_in_step);
            let ((addresses, members, is_fed), room) = (Default::default(), Room::AMPLE);
            let place = place.unwrap_or(usize::MAX).min(self.groups.len());
            self.groups.insert(
                place,
                SubscriberGroup {
                    wants,
                    kind,
                    is_far,
                    addresses,
                    members,
                    is_fed,
                    room,
                    pacer: Pacer::default(),
                    paused_until: Time::ZERO,
                    queue,
                },
            );
            place
        });
        let group = &mut self.groups[index];
        group.addresses.push(address);
        group.members.push(member);
        group.queue.begin_afresh(unsent);
        self.next_review = Time::ZERO;
    }

    fn find(groups: &mut [SubscriberGroup], address: SocketAddr) -> Option<(&mut SubscriberGroup, usize)> {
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

    /// Takes note that a node asks for so many frames of a stream.
    pub fn hear_pull(&mut self, now: Time, asker: SocketAddr, stream: u8, frames: u64) {
        if let Some((group, _)) = Self::find(&mut self.groups, asker) {
            group.queue.hear_pull(now, stream, frames);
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

    /// Queues a new frame for every subscriber to its stream. `link` is the frame's own hash.
    pub fn enqueue(
        &mut self,
        now: Time,
        frame: &Frame,
        link: Link,
        signature: Option<Signature>,
        from: Option<SocketAddr>,
    ) {
        self.rates.count(now, frame.borrowed());
        if self.next_review <= now {
            self.review_room(now);
        }
        let bytes_per_s = self.rates.bytes_per_s(now)[usize::from(frame.stream)];
        for group in self.groups.iter_mut().filter(|group| group.addresses != from.as_slice()) {
            if let Some(feed) = group.wants.feed(frame.stream)
                && group.is_fed[usize::from(frame.stream)]
            {
                let spacing = group.spacing(feed, frame, bytes_per_s, self.site_bytes_per_s.is_some());
                group.queue.push(now, QueuedFrame { frame: frame.clone(), link, signature }, feed, spacing);
                self.due = self.due.min(group.queue.due());
            }
        }
    }

    /// Decides which feeds the links have room for, and how many sums.
    ///
    /// A packet crosses this server's link, and on its way to another city both sites' links as well. The streams' rates
    /// show at once what will fit, and the pacers then correct that by the bytes that were really sent.
    ///
    /// First ways get room before second ways, this city before others, light streams before heavy ones, and earlier
    /// subscribers before later ones. So a crowd that turns to one parent takes nothing from those whom it already feeds.
    fn review_room(&mut self, now: Time) {
        self.next_review = now + BEAT;
        let rates = self.rates.bytes_per_s(now);
        let (mut feeds, mut own_load) = (Vec::new(), 1.0);
        for (index, group) in self.groups.iter_mut().enumerate() {
            let may_have_second_ways = self.crowded_until <= now;
            for (stream, Feed { is_second, spacing, .. }) in group.review_inflow(now, rates, &self.site) {
                let rate = on_the_wire(rates[stream], spacing) * group.addresses.len() as f32;
                own_load += rate * f32::from(group.is_far);
                if may_have_second_ways || !is_second {
                    feeds.push((is_second, group.is_far, rates[stream] as u32, index, stream, rate as u32));
                }
            }
        }
        feeds.sort_unstable();
        let others = rates.iter().zip(self.fed_by_others);
        let others_load: f32 =
            others.map(|(&rate, fed)| on_the_wire(rate, Spacing::new(BEAT)) * f32::from(fed)).sum();
        self.outflow_bytes_per_s = own_load + others_load;
        let site = PUSH_SHARE * self.site_bytes_per_s.unwrap_or(USUAL_LINK_BYTES_PER_S) as f32;
        self.site.set_rate(site, (own_load / self.outflow_bytes_per_s).max(LEAST_SHARE));
        let (links, mut taken) =
            ([PUSH_SHARE * USUAL_LINK_BYTES_PER_S as f32, self.site.bytes_per_s()], [1.0; 2]);
        // A stream must get out of its intake however thin the link, and elsewhere if it would fit alone.
        let mut has_outlet = [[false; MAX_INTAKES]; 2];
        for (is_second, is_far, _, index, stream, rate) in feeds {
            let (rate, crossed) = (rate as f32, 0..=usize::from(is_far));
            let copies = if is_second { WITH_SUMS } else { 1.0 };
            let has_outlet = &mut has_outlet[usize::from(is_far)][stream];
            let may_overdraw = !is_far || self.own_stream == Some(stream as u8) || rate < site;
            if crossed.clone().all(|at| (taken[at] + rate) * copies <= links[at])
                || !is_second && !*has_outlet && may_overdraw
            {
                (self.groups[index].is_fed[stream], *has_outlet) = (true, true);
                crossed.for_each(|at| taken[at] += rate);
            }
        }
        for group in &mut self.groups {
            let has_room =
                !group.is_far || [group.pacer, self.site].iter().all(|it| it.admits(now, Precedence::Sums));
            let ours = (0..=usize::from(group.is_far)).map(|at| links[at] / taken[at] - 1.0);
            group.room.most_sums =
                if has_room { ours.fold(group.room.most_sums, f32::min).max(0.0) } else { 0.0 };
        }
    }

    /// What the site pushes to other cities just now, without sums.
    pub fn outflow_bytes_per_s(&self, now: Time) -> f32 {
        let is_current = self.next_review == Time::ZERO || now - self.next_review < RATE_KEPT_FOR;
        if is_current { self.outflow_bytes_per_s } else { 0.0 }
    }

    /// Takes what the site's link has for the push, unless that is ample. A link that is found thin in a burst may hold
    /// a queue that no pacer has counted, so an intake's second ways pause until that has drained.
    pub fn set_site_link(&mut self, now: Time, bytes_per_s: Option<u32>) {
        let was_ample = std::mem::replace(&mut self.site_bytes_per_s, bytes_per_s).is_none();
        let most_sent = COPIES_AS_A_BURST_BEGINS * self.outflow_bytes_per_s(now);
        if was_ample && self.own_stream.is_some() && bytes_per_s.is_some_and(|link| most_sent > link as f32) {
            self.groups.iter_mut().for_each(|group| group.paused_until = now + LONGEST_QUEUE);
        }
    }

    /// For each stream, whether parents can be relied on to push it across a link of this capacity.
    pub fn fitting_streams(&self, now: Time, limit_bytes_per_s: Option<u32>) -> [bool; MAX_INTAKES] {
        let wants = Subscription { limit_bytes_per_s, ..Subscription::default() };
        Inflow::new(&wants, 0, self.rates.bytes_per_s(now)).fits.map(|[fits, _]| fits)
    }

    /// Takes how long every datagram lies in this node's socket just now.
    pub fn follow_queue(&mut self, now: Time, queue: Duration) {
        if queue >= CROWDED_AFTER {
            self.crowded_until = now + CROWDED_FOR;
        }
    }

    /// Lets all frames that are waiting for a first way leave now.
    pub fn hurry(&mut self, now: Time) {
        for group in self.groups.iter_mut().filter(|group| !group.is_second()) {
            group.queue.hurry(now);
            self.due = self.due.min(group.queue.due());
        }
    }

    pub fn due(&self) -> Time {
        self.due
    }

    /// Whether anything is due, or so nearly that it should leave while the node is awake.
    pub fn is_ready(&self, now: Time) -> bool {
        self.due <= now || self.groups.iter().any(|group| group.queue.is_ready(now))
    }

    /// Sends what is due, in packets of up to `packet_bytes`.
    pub fn send(&mut self, now: Time, packet_bytes: usize, mut send: impl FnMut(Outgoing)) {
        self.due = Time::NEVER;
        for group in &mut self.groups {
            if group.queue.is_ready(now) {
                let loss = Loss::from_percent(group.loss_percent());
                let link = Conditions { packet_bytes, is_far: group.is_far, loss, room: group.room };
                let packets = group.queue.take_packets(now, &link);
                let is_patient = group.is_patient();
                for packet in &packets {
                    let bytes = (packet.len() + HEADER_BYTES) * usize::from(group.is_far);
                    group.pacer.spend(now, bytes, Precedence::FirstWay);
                    self.site.spend(now, bytes * group.addresses.len(), Precedence::FirstWay);
                    send(Outgoing { to: &group.addresses, is_patient, packet });
                }
            }
            self.due = self.due.min(group.queue.due());
        }
    }
}
