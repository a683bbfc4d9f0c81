//! The wide-area network of feeders and intakes: who is there, how far away, and who feeds which stream.
//!
//! Each feeder keeps its own view of it, and takes its parents from the same way through other cities.

mod flow;
mod gossip;
mod heads;
mod link;
mod lookups;
mod parents;
mod peers;
mod routes;
mod train;

use std::net::SocketAddr;

use larkspur_base::timing::{
    BEAT, GOSSIP_BURST, LATE_AFTER, LOAD_INTERVAL, PEAK_LOAD_FADES_OVER, PEER_STALE_AFTER, TICK,
};
use larkspur_base::{Config, InputCursor};
use larkspur_push::{Overflow, PullSource, Spacing, Subscription};
use larkspur_types::position::{MAX_INTAKES, PerIntake, Position, widen};
use larkspur_types::{Time, TokenBucket};
use larkspur_wire::{CityId, CityView, MemberReport, NearestSites, Profile, Route, WAYS, Way};

use crate::lag::OwnLag;
use flow::FlowWatch;
pub(super) use gossip::subscription_lasts;
use heads::Heads;
use link::SiteLink;
use peers::OverlayPeers;
use routes::ParentChoice;

/// The most that a node sends for all who ask.
const TRAINS_PER_S: u64 = 10;
/// What an intake needs of its link for reports and leases.
const INTAKES_BYTES_PER_S: u32 = 1_000_000;

/// An ask that is due.
pub struct DueAsk {
    pub address: SocketAddr,
    pub subscribe: Option<Subscription>,
    pub wants_peers: bool,
    pub member: Option<MemberReport>,
}

impl DueAsk {
    pub(crate) fn plain(address: SocketAddr) -> Self {
        Self { address, subscribe: None, wants_peers: false, member: None }
    }

    /// It ends a subscription.
    pub(crate) fn goodbye(address: SocketAddr) -> Self {
        Self { subscribe: Some(Subscription::default()), ..Self::plain(address) }
    }
}

pub struct Overlay {
    city: CityId,
    /// The stream that starts here, at an intake.
    pub own_stream: Option<u8>,
    way: Way,
    is_one_machine: bool,
    /// The head decides it for both feeders, or each might leave a stream's first way to the other.
    is_stub: bool,
    peers: OverlayPeers,
    /// The city's other feeder.
    fellow: Option<SocketAddr>,
    link: SiteLink,
    /// An intake measures it here. A feeder's is a copy of its city's.
    pub(crate) lag: OwnLag,
    /// The least that it has been since the children were told of it.
    told_lag_ms: u8,
    /// It falls slowly, since bursts come again.
    peak_purges_per_s: f32,
    flows: [FlowWatch; MAX_INTAKES],
    /// Parents are told of it.
    pub(crate) has_backlog: bool,
    fan_out: u8,
    is_leaving: bool,
    choices: PerIntake<[ParentChoice; WAYS]>,
    /// For each stream, how many of its places are taken.
    children: PerIntake<u16>,
    city_spacings: PerIntake<Spacing>,
    /// As of the last choice of parents.
    announced: PerIntake<Option<Route>>,
    /// Whether the site was lossy then, and whether it was a stub.
    announced_poor: [bool; 2],
    /// A stub's, for each way.
    hubs: [Option<SocketAddr>; WAYS],
    heads: Heads,
    /// Pairs that an intake has heard as heads of one city since its last tick.
    rival_heads: Vec<[SocketAddr; 2]>,
    asks_sent: TokenBucket,
    trains_sent: TokenBucket,
    /// An intake that stalls again and again would otherwise have every feeder ask all its peers each time.
    searches: TokenBucket,
    began: Time,
    rounds: usize,
    /// For each stream, what a delay costs this site and all that it feeds.
    weights: PerIntake<f32>,
    last_choice: Time,
    next_choice: Time,
    next_round: Time,
    /// Whether to ask the next peer whom it knows.
    wants_list: bool,
    has_heard_others: bool,
    /// Since another site answered. Counting ticks excuses this node's own stalls.
    silent_ticks: u32,
}

impl Overlay {
    pub fn new(now: Time, config: &Config, own_stream: Option<u8>) -> Self {
        let city = CityId::of(&config.city);
        Self {
            city,
            own_stream,
            way: Way::ONLY,
            is_one_machine: true,
            is_stub: false,
            peers: OverlayPeers::new(now, config),
            fellow: None,
            link: SiteLink::new(now, own_stream.is_some()),
            lag: OwnLag::new(now),
            told_lag_ms: 0,
            peak_purges_per_s: 0.0,
            flows: Default::default(),
            has_backlog: false,
            fan_out: config.tuning.wide_fan_out.max(1),
            is_leaving: false,
            choices: config.intakes.iter().map(|_| Default::default()).collect(),
            children: config.intakes.iter().map(|_| 0).collect(),
            city_spacings: config.intakes.iter().map(|_| Spacing::new(BEAT)).collect(),
            announced: PerIntake::new(),
            announced_poor: [false; _],
            hubs: [None; _],
            heads: Heads::default(),
            rival_heads: Vec::new(),
            asks_sent: TokenBucket::default(),
            trains_sent: TokenBucket::new(TRAINS_PER_S, GOSSIP_BURST),
            searches: TokenBucket::new(1, PEER_STALE_AFTER),
            began: now,
            rounds: 0,
            weights: config.intakes.iter().map(|_| 1.0).collect(),
            last_choice: now,
            next_choice: now,
            next_round: now,
            wants_list: true,
            has_heard_others: false,
            silent_ticks: 0,
        }
    }

    /// The roster has changed, and has given the `moved` indexes new addresses.
    pub fn follow_roster(&mut self, now: Time, config: &Config, moved: &[u8]) {
        let intakes = config.intakes.len();
        self.peers.follow_roster(now, config, moved);
        widen(&mut self.choices, intakes, Default::default);
        widen(&mut self.weights, intakes, || 1.0);
        widen(&mut self.children, intakes, || 0);
        widen(&mut self.city_spacings, intakes, || Spacing::new(BEAT));
    }

    /// Takes a feeder's place in its city. A new feeder starts from the head's neighbours.
    pub(crate) fn follow_view(&mut self, now: Time, view: &CityView) {
        (self.way, self.is_one_machine) = (view.way, view.is_one_machine);
        if std::mem::replace(&mut self.is_stub, view.stub_link_bytes_per_s.is_some()) != self.is_stub {
            self.next_choice = now;
        }
        // A new feeder would otherwise ask for two whole copies, until it had measured the link itself.
        if let Some(bytes_per_s @ 1..) = view.stub_link_bytes_per_s.filter(|_| !self.link.is_known) {
            self.link.hear_overflow(now, bytes_per_s as f32);
        }
        if self.peers.neighbours.is_empty() {
            view.neighbours.iter().for_each(|&address| self.learn(now, address));
            self.peers.neighbours.clone_from(&view.neighbours);
        }
    }

    /// Those two pass each other frames inside their city, and have no route through each other.
    fn is_fellow_feeder(&self, profile: &Profile) -> bool {
        self.own_stream.is_none() && profile.city == self.city && profile.intake().is_none()
    }

    pub fn learn(&mut self, now: Time, address: SocketAddr) {
        self.peers.learn(now, address);
    }

    /// Forgets what a peer has said of itself, and asks it afresh.
    pub(crate) fn relearn(&mut self, now: Time, address: SocketAddr) {
        self.peers.all.remove(&address);
        self.learn(now, address);
    }

    pub fn place_intake(&mut self, now: Time, index: u8, address: SocketAddr, epoch: u32) {
        self.peers.place_intake(now, index, address, epoch);
    }

    pub fn intake_address(&self, index: u8) -> SocketAddr {
        self.peers.intakes[usize::from(index)].0
    }

    /// The index of every intake but this node's own, and those that have been removed.
    pub fn other_intakes(&self) -> impl Iterator<Item = u8> + use<> {
        let own = self.own_stream;
        self.peers.present.clone().into_iter().filter(move |&index| Some(index) != own)
    }

    pub fn other_intake_at(&self, address: SocketAddr) -> Option<u8> {
        self.other_intakes().find(|&index| self.intake_address(index) == address)
    }

    /// A peer that answers.
    pub(crate) fn reach(&self, now: Time, address: SocketAddr) -> Option<(PullSource, &Profile)> {
        let peer = self.peers.all.get(&address)?;
        Some((peer.contact.source(), peer.live_profile(now)?))
    }

    pub fn source(&self, now: Time, address: SocketAddr) -> Option<PullSource> {
        self.reach(now, address).map(|(source, _)| source)
    }

    /// Whether an intake finds its link worse than this node finds its own. Two nodes cannot both say so.
    pub fn has_worse_link(&self, now: Time, intake: u8) -> bool {
        self.reach(now, self.intake_address(intake))
            .is_some_and(|(_, it)| (it.is_lossy || it.link_bytes_per_s.is_some()) && self.is_sound())
    }

    /// Whether no other site has answered for long. It then lets another server try, in case the fault is its own.
    pub(crate) fn is_isolated(&self) -> bool {
        TICK * self.silent_ticks > PEER_STALE_AFTER
    }

    pub(crate) fn is_connected(&self) -> bool {
        self.has_heard_others && TICK * self.silent_ticks < PEER_STALE_AFTER / 2
    }

    /// Takes what each stream has brought in the last [`LOAD_INTERVAL`].
    pub fn hear_load(&mut self, now: Time, purges_per_s: &[u32]) {
        let rate: f32 = purges_per_s.iter().map(|&rate| rate as f32).sum();
        if rate > 2.0 * self.peak_purges_per_s && self.link.bytes_per_s().is_some() {
            self.next_choice = now;
        }
        let kept = 1.0 - LOAD_INTERVAL.div_duration_f32(PEAK_LOAD_FADES_OVER);
        self.peak_purges_per_s = (self.peak_purges_per_s * kept).max(rate);
    }

    /// The site's link by this node's own measure, if that makes the site a stub.
    pub(crate) fn stub_link_bytes_per_s(&self) -> Option<u32> {
        self.link.bytes_per_s().filter(|&link| peers::is_stub(Some(link)))
    }

    /// This node's share of the site's link to other cities, unless that is too wide to measure.
    pub(crate) fn link_share_bytes_per_s(&self) -> Option<u32> {
        self.push_bytes_per_s().map(|link| link / u32::from(self.way.of))
    }

    /// For each stream, how many other cities the site's other nodes feed.
    pub(crate) fn fed_by_site(&self, now: Time) -> [u16; MAX_INTAKES] {
        let others = Vec::from_iter(self.peers.live(now).map(|(_, it)| it).filter(|it| it.city == self.city));
        std::array::from_fn(|stream| {
            let fed =
                |it: &&Profile| it.routes.get(stream).and_then(Option::as_ref).map_or(0, |it| it.children);
            let intakes = match self.own_stream == Some(stream as u8) {
                true => self.children[stream],
                false => others.iter().find(|it| it.intake() == Some(stream as u8)).map_or(0, fed),
            };
            // A feeder counts half of its intake's children as its own.
            let shared = |it: &Profile| if it.intake().is_none() { intakes / WAYS as u16 } else { 0 };
            others.iter().map(|it| fed(it).saturating_sub(shared(it))).fold(0, u16::saturating_add)
        })
    }

    pub(crate) fn set_backlog(&mut self, now: Time, has_backlog: bool) {
        if std::mem::replace(&mut self.has_backlog, has_backlog) != has_backlog {
            self.next_choice = now;
        }
    }

    /// This node's share of what is left for catch-up, after gossip, leases and the push. A queue shows that something
    /// else takes a part.
    pub(crate) fn spare_bytes_per_s(&self, push: &Overflow) -> Option<u32> {
        let link = self.link.bytes_per_s()? as f32;
        let spare =
            (0.9 * link - push.bytes_per_s) / (1.0 + push.queue.div_duration_f32(5 * LATE_AFTER).powi(2));
        Some(spare.max(link / 10.0) as u32 / u32::from(self.way.of))
    }

    /// What the site's link has for the push. An intake's reports and leases need a part of it.
    pub(crate) fn push_bytes_per_s(&self) -> Option<u32> {
        let link = self.link.bytes_per_s()?;
        Some(if self.has_intake() { link - (link / 2).min(INTAKES_BYTES_PER_S) } else { link })
    }

    fn has_intake(&self) -> bool {
        let city = |intake| Some(self.peers.all.get(&self.intake_address(intake))?.profile.as_ref()?.city);
        self.own_stream.is_some() || self.other_intakes().any(|it| city(it) == Some(self.city))
    }

    /// For an intake.
    pub fn hear_input(&mut self, now: Time, input: &InputCursor) {
        self.lag.hear_input(now, input);
    }

    /// Whether this node has lately lacked the processor time to keep up.
    pub fn is_behind(&self, now: Time) -> bool {
        self.lag.is_behind(now)
    }

    /// Takes what reaches this node through a link that overflows. The other feeder gets as much. A socket that
    /// overflows also delays and drops frames, and shows nothing of the link.
    pub(crate) fn hear_overflow(&mut self, now: Time, bytes_per_s: f32) {
        if !self.is_behind(now) {
            self.link.hear_overflow(now, bytes_per_s * f32::from(self.way.of));
        }
    }

    /// Takes what the site pushes to other cities. Only an intake acts on it, since no route avoids its link.
    pub(crate) fn hear_outflow(&mut self, now: Time, bytes_per_s: f32) {
        if self.own_stream.is_some() {
            self.link.hear_outflow(now, bytes_per_s);
        }
    }

    /// Frames have been late for some time.
    pub(crate) fn hear_queue(&mut self, now: Time) {
        if !self.is_behind(now) {
            self.link.hear_queue(now);
        }
    }

    /// A full queue loses most trains. The other feeder shares the link, and may have measured it before it filled.
    pub(crate) fn hear_deep_queue(&mut self, now: Time) {
        let fellow = self.fellow.and_then(|fellow| self.peers.all.get(&fellow)?.profile.as_ref());
        if let (None, Some(bytes_per_s @ 1..)) =
            (self.link.bytes_per_s(), fellow.and_then(|it| it.link_bytes_per_s))
        {
            self.hear_overflow(now, bytes_per_s as f32 / f32::from(self.way.of));
        }
    }

    /// Takes how many fresh frames each stream has brought since the last tick. If one runs dry, every peer is asked.
    pub(crate) fn hear_frames(&mut self, now: Time, frames: [(u32, Position); MAX_INTAKES]) {
        let is_behind = self.is_behind(now);
        for ((stream, flow), frames) in (0..).zip(&mut self.flows).zip(frames) {
            // The frames may be waiting to be read.
            if is_behind && frames.0 == 0 {
                continue;
            }
            if flow.tick(now, frames) && Some(stream) != self.own_stream && self.searches.is_ready(now) {
                self.searches.spend(now, 1);
                self.peers.all.values_mut().for_each(|peer| peer.refresh(now));
            }
            if flow.is_dry() {
                self.next_choice = now;
            }
        }
    }

    pub fn is_sound(&self) -> bool {
        !self.link.is_lossy && self.link.bytes_per_s().is_none()
    }

    pub fn is_lossy(&self) -> bool {
        self.link.is_lossy
    }

    pub fn loss_percent(&self) -> f32 {
        self.link.loss_percent()
    }

    pub(crate) fn neighbours(&self) -> &NearestSites {
        &self.peers.neighbours
    }
}
