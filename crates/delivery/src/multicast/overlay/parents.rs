//! Chooses each stream's parents, subscribes to them, and shows other cities the routes that result.
//!
//! A site takes each stream by two ways. Each of two feeders has one parent, and a node that is alone has both. A
//! feeder that is far from the intake or from other cities, or on which many wait, has a spare as well.
//!
//! A site on a thin link is a *stub*. It feeds others only as a last resort, and takes all streams from one near *hub*,
//! with another for the second way. So one sender fills its link, and a pull is short. A stream that would be late that
//! way keeps a parent of its own.
//!
//! There is one rule for every change: a parent is taken only on an answer that has just come. Whoever looks better
//! on older news is asked first. So a cut that takes many parents at once costs one round trip, and not one for each.

use std::net::SocketAddr;
use std::time::Duration;

use arrayvec::ArrayVec;
use larkspur_base::timing::{
    BACKUP_SPACING, BEAT, DEADLINE, FEEDER_RESTS_FOR, HOUSEKEEPING_INTERVAL, LEAST_SPACING,
    LONGEST_FRAME_SPACING, OFFER_STANDS_FOR, PATIENT_ROUND_TRIP, ROUTE_PROVEN_AFTER, TICK,
    WEIGHT_FOLLOWS_OVER,
};
use larkspur_base::{Event, RouteCause, Tuning};
use larkspur_push::{Feed, PullSource, Spacing, Subscription};
use larkspur_types::Time;
use larkspur_types::position::PerIntake;
use larkspur_wire::{Context, OverlayRole, Profile, Route, WAYS, Way};

use super::Overlay;
use super::peers::OverlayPeer;
use super::routes::{ParentChoice, RouteOffer, Seeker, parents_city, weight};

/// Acknowledgements wait for an intake, so it weighs as much as this many near cities.
const INTAKE_WEIGHT: f32 = 20.0;
/// How many of the best offers are checked at once for a way that has a parent, and for one that has none.
const OFFERS_CHECKED: [usize; 2] = [2, 12];
/// Offers that gain this much are checked as if there were no parent.
const LARGE_GAIN_US: f32 = 10_000.0;
/// What a move must gain at least, for the first parent and the second. Round trips vary by less.
const GAINS_US: [f32; WAYS] = [700.0, 3000.0];
/// How much longer than the fastest route a site's first way and its second may be, where that is past the deadline.
/// If both were held to the fastest, they would crowd other cities off it.
const LATE_DETOURS_US: [u32; WAYS] = [2000, 10_000];
/// The chance of taking a better offer at each look. All who see it would otherwise move at once.
const MOVE_CHANCE: f32 = 0.4;
/// One of two feeders takes a spare parent from the first of these weights until it is under the second. Lighter ones
/// mostly have time to pull what a stall keeps from them.
const SPARE_FROM_WEIGHTS: [f32; 2] = [4.0, 3.0];
/// Where every site behind a feeder can wait longer than this, there is time for a pull however many they are.
const SPARE_UP_TO_SPACING: Duration = Duration::from_millis(16);
/// A spare is so seldom needed that a delay on it costs this share.
const SPARE_SHARE: f32 = 1.0 / 16.0;
/// Children are told of a change in cost from this size on.
const NEWS_US: u32 = 3000;
/// The share of a measured link that is offered as places. Heavy children fill it further.
const PUSH_SHARE: f32 = 0.45;
/// About what the push sends for a purge on one way.
const BYTES_PER_PURGE: f32 = 16.0;
/// Fewer purges take about as much, since each has a frame of its own.
const LEAST_PURGES_PER_S: f32 = 3000.0;
/// Up to this load, a copy on the second way takes about 1% of a gigabit. That is cheaper than the pulls between cities
/// which the first stall on a route would need.
const COPIED_UP_TO_PURGES_PER_S: f32 = 80_000.0;
/// A stub's link could carry this much between two runs on a second way, unless that is over two beats.
const BYTES_BETWEEN_SECOND_WAYS: u64 = 32_000;
/// A stub's stream comes by its hub if it is then there within this time, which leaves enough for a pull.
const BY_HUB_WITHIN_US: u32 = 100_000;

impl Overlay {
    /// The first way's is first.
    pub fn parents(&self, stream: u8) -> ArrayVec<SocketAddr, WAYS> {
        self.choices[usize::from(stream)].iter().filter_map(ParentChoice::address).collect()
    }

    pub fn all_parents(&self) -> impl Iterator<Item = SocketAddr> {
        self.peers.all.values().filter(|peer| peer.is_parent()).map(|peer| peer.contact.address)
    }

    pub fn profile(&self, role: OverlayRole) -> Profile {
        let link_bytes_per_s = if self.is_leaving { Some(0) } else { self.link.bytes_per_s() };
        let (city, is_lossy, is_one_machine) = (self.city, self.link.is_lossy, self.is_one_machine);
        Profile {
            city,
            role,
            routes: self.routes(),
            link_bytes_per_s,
            is_lossy,
            is_one_machine,
            lag_ms: self.lag.millis(),
        }
    }

    fn routes(&self) -> PerIntake<Option<Route>> {
        let route = |(stream, ways): (u8, &[ParentChoice; WAYS])| {
            let own = ways.iter().find_map(ParentChoice::route).cloned();
            // While a feeder seeks a parent, its fellow passes it every frame, and its children need not move.
            let borrowed = || Some(Route { is_borrowed: true, ..self.fellows_route(stream)?.clone() });
            let start =
                || Route { cost_us: self.link.outward_queue().as_micros() as u32, ..Route::default() };
            let route = if self.own_stream == Some(stream) { start() } else { own.or_else(borrowed)? };
            let (children, places_x8) = (self.children[usize::from(stream)], self.places_x8(stream));
            let is_dry = route.is_dry || self.flows[usize::from(stream)].is_dry();
            // No way avoids the stream's own intake.
            let lags = self.lag.millis() > 0 && self.own_stream != Some(stream);
            let is_shaky = route.is_shaky || lags || self.link.bytes_per_s().is_some();
            (!self.is_leaving).then_some(Route { children, places_x8, is_dry, is_shaky, ..route })
        };
        (0..).zip(&self.choices).map(route).collect()
    }

    /// Whether this node brings the stream's first way into its site, if only because the other feeder cannot.
    pub(crate) fn takes_first_way(&self, stream: u8) -> bool {
        self.leads(stream) || self.fellows_route(stream).is_none()
    }

    fn fellows_route(&self, stream: u8) -> Option<&Route> {
        let profile = self.peers.all.get(&self.fellow?)?.profile.as_ref()?;
        profile.routes[usize::from(stream)].as_ref().filter(|route| !route.is_borrowed)
    }

    /// For each stream, the time between a parent's datagrams inside this city.
    pub(crate) fn city_spacings(&self) -> &[Spacing] {
        &self.city_spacings
    }

    /// For each stream, how long it may wait on its way to this node.
    pub(crate) fn feed_spacings(&self) -> impl Iterator<Item = Duration> {
        self.flows.iter().map(|flow| flow.spacing)
    }

    /// The least spacing of any site that this node feeds with the stream, or that those feed.
    pub fn childrens_spacing(&self, now: Time, stream: u8) -> Option<Duration> {
        let wanted = self.peers.all.values().filter(|it| it.is_child(now)).filter_map(|child| {
            let profile = child.profile.as_ref().filter(|it| !self.is_fellow_feeder(it))?;
            let spacing = child.wants.feed(stream)?.spacing.duration();
            // An intake's frames must wake each feeder on their way, and can otherwise wait.
            Some(if profile.intake().is_some() { LONGEST_FRAME_SPACING } else { spacing })
        });
        wanted.min()
    }

    /// Weighs its parents if it is time, and works out what to ask of each.
    pub fn revise(&mut self, now: Time, cx: &mut Context) {
        let mut parents = self.choices.iter().flatten().filter_map(ParentChoice::address);
        let has_silent_parent = parents.any(|it| self.peers.all.get(&it).is_none_or(|it| it.is_silent(now)));
        if now < self.next_choice && !has_silent_parent {
            return;
        }
        self.next_choice = now + HOUSEKEEPING_INTERVAL;
        let is_fellow =
            |(_, it): &(_, &Profile)| self.is_fellow_feeder(it) && it.way().index != self.way.index;
        self.fellow = self
            .peers
            .live(now)
            .find(is_fellow)
            .map(|(contact, _)| contact.address)
            .filter(|fellow| self.way != Way::ONLY && !self.peers.all[fellow].is_silent(now));
        self.count_children(now);
        self.hubs = std::array::from_fn(|slot| self.choose_hub(now, slot));

        let mut shortfalls = vec![None; self.peers.all.len()];
        for stream in 0..self.choices.len() as u8 {
            if Some(stream) != self.own_stream {
                self.choose(now, stream, &mut shortfalls, cx);
            }
        }
        self.last_choice = now;
        for (peer, shortfall_us) in self.peers.all.values_mut().zip(shortfalls) {
            peer.shortfall_us = shortfall_us.unwrap_or(peer.shortfall_us);
        }
        let routeless = self.other_intakes().filter(|&intake| self.parents(intake).is_empty()).count();
        self.announce(now);
        let is_thin = self.link.bytes_per_s().is_some();
        self.city_spacings =
            self.choices.iter().map(|[first, _]| city_spacing(first, is_thin, cx.tuning())).collect();
        if cx.tuning().push {
            self.renew_subscriptions(now);
        }
        self.peers.review(now, self.city, 2 * routeless >= self.peers.present.len());
    }

    /// How many children it can feed with a stream, in eighths. An intake feeds both ways, but a burst loads it most.
    fn places_x8(&self, stream: u8) -> u16 {
        let most = u16::from(self.fan_out) * if self.own_stream == Some(stream) { 11 } else { 8 };
        let link = self.link_share_bytes_per_s().map_or(f32::INFINITY, |link| link as f32 * PUSH_SHARE);
        ((8.0 * link / (BYTES_PER_PURGE * self.peak_purges_per_s.max(LEAST_PURGES_PER_S))) as u16)
            .clamp(1, most)
    }

    /// A feeder shares its link with the intake in its city, and so counts half of that one's children as its own.
    pub(super) fn count_children(&mut self, now: Time) {
        self.children.fill(0);
        for peer in self.peers.all.values() {
            let Some(profile) = &peer.profile else { continue };
            if profile.city != self.city && peer.is_child(now) {
                (0..).zip(&mut self.children).for_each(|(it, count)| {
                    *count = count.saturating_add(peer.wants.feed(it).is_some().into())
                });
            } else if let Some(stream) =
                profile.intake().filter(|_| profile.city == self.city).map(usize::from)
            {
                let shared = profile.routes[stream].as_ref().map_or(0, |it| it.children / WAYS as u16);
                self.children[stream] = self.children[stream].saturating_add(shared);
            }
        }
    }

    /// What a delay costs this site, and what it costs all that this node feeds.
    fn weigh(&self, now: Time, seeker: &Seeker) -> [f32; 2] {
        let (mut fastest_us, mut total) = (u32::MAX, 0.0);
        for peer in self.peers.all.values().filter(|peer| !peer.is_silent(now)) {
            fastest_us = seeker.offer(peer).map_or(fastest_us, |offer| offer.cost_us.min(fastest_us));
            if peer.wants.feed(seeker.stream).is_some() && peer.is_child(now) {
                // Only the route that a child shows counts. Two may be each other's second parents.
                let is_next = |route: &&Route| parents_city(route).is_none_or(|it| it == self.city.tag());
                let route =
                    peer.profile.as_ref().and_then(|it| it.routes[usize::from(seeker.stream)].as_ref());
                total += route.filter(is_next).map_or(0.0, |route| route.weight.into());
            }
        }
        // One that tolls keep off its fastest route is nearer to the promise, so a delay costs it more.
        let present_us = self.choices[usize::from(seeker.stream)][0].route().map_or(0, |it| it.cost_us);
        let cost_us = present_us.clamp(fastest_us, fastest_us.saturating_add(LARGE_GAIN_US as u32));
        [weight(cost_us) + INTAKE_WEIGHT * f32::from(seeker.is_intake), total]
    }

    /// The cost of the fastest route that a prompt peer offers, unless all are stubs.
    fn fastest_us(&self, now: Time, seeker: &Seeker) -> Option<u32> {
        let peers =
            self.peers.all.values().filter(|it| !(it.is_silent(now) || it.is_lagging() || it.is_stub()));
        peers.filter_map(|peer| Some(seeker.offer(peer)?.cost_us)).min()
    }

    fn seeker(&self, now: Time, stream: u8) -> Seeker<'static> {
        Seeker {
            stream,
            city: self.city,
            way: self.way,
            is_intake: self.own_stream.is_some(),
            is_lossy: self.link.is_lossy,
            is_stub: self.is_stub,
            shuns_stubs: true,
            ran_dry: self.flows[usize::from(stream)].ran_dry(now),
            weight: 1.0,
            latest_us: u32::MAX,
            gain_us: GAINS_US[1],
            beside: None,
            hub: None,
        }
    }

    /// The peer that is nearest and serves all streams best. Each stream still moves only on a fresh answer.
    fn choose_hub(&self, now: Time, slot: usize) -> Option<SocketAddr> {
        let score_us = |peer: &OverlayPeer| {
            let is_present = self.hubs[slot] == Some(peer.contact.address);
            let for_stream = |stream: u8| {
                let beside = match slot {
                    0 => self.fellows_route(stream).filter(|_| self.way.index > 0),
                    _ => self.choices[usize::from(stream)][0].route(),
                };
                let offer = Seeker { beside, ..self.seeker(now, stream) }.offer(peer);
                let score_us =
                    offer.map_or(u32::MAX, |it| (if is_present { it.bar_us } else { it.score_us }) as u32);
                u128::from(score_us) + peer.contact.round_trip().as_micros()
            };
            self.other_intakes().map(for_stream).sum::<u128>()
        };
        let peers = self.peers.all.values().filter(|it| self.is_stub && !it.is_silent(now) && !it.is_stub());
        peers.min_by_key(|peer| score_us(peer)).map(|peer| peer.contact.address)
    }

    /// Lowers each peer's place in `shortfalls` to what it is in this stream.
    fn choose(&mut self, now: Time, stream: u8, shortfalls: &mut [Option<f32>], cx: &mut Context) {
        let (way, seeker) = (self.way, self.seeker(now, stream));
        let fastest_us = self.fastest_us(now, &seeker);
        let seeker = Seeker { shuns_stubs: fastest_us.is_some(), ..seeker };
        // The children's weight follows slowly, or those that come and go would move their parent too.
        let ([own, children], smoothed) = (self.weigh(now, &seeker), &mut self.weights[usize::from(stream)]);
        let share =
            (now - self.last_choice).div_duration_f32(WEIGHT_FOLLOWS_OVER[usize::from(children < *smoothed)]);
        *smoothed += (children - *smoothed) * share.min(1.0);
        let weight = (own + *smoothed) * f32::from(way.of) / WAYS as f32;
        // One that is heavy enough for a spare leaves it to that to go through other cities.
        let has_no_spare = weight < SPARE_FROM_WEIGHTS[0] || seeker.is_stub;
        let mut beside = self.fellows_route(stream).filter(|_| way.index > 0 && has_no_spare).cloned();
        let is_short_of_time = self.flows[usize::from(stream)].spacing <= SPARE_UP_TO_SPACING;
        let allowed_us = LATE_DETOURS_US[usize::from(!self.leads(stream))];
        let latest_us =
            fastest_us.map_or(u32::MAX, |it| it.saturating_add(allowed_us).max(DEADLINE.as_micros() as u32));
        let mut taken = None;
        let detour_us = BY_HUB_WITHIN_US.saturating_sub(fastest_us.unwrap_or(0)).max(GAINS_US[1] as u32);
        for (slot, gain_us) in GAINS_US.into_iter().enumerate() {
            let old = std::mem::take(&mut self.choices[usize::from(stream)][slot]);
            let is_spare = slot > 0 && way != Way::ONLY;
            let least_weight = SPARE_FROM_WEIGHTS[usize::from(old.parent.is_some())];
            let is_needed = || {
                weight >= least_weight && is_short_of_time
                    || self.is_remote(now, stream, old.parent.is_some())
            };
            let is_worthwhile = is_spare && is_needed() && self.link.bytes_per_s().is_none();
            if slot >= cx.tuning().parents.max(1).into() || is_spare && !is_worthwhile {
                break;
            }
            let weight = if is_spare { weight * SPARE_SHARE } else { weight };
            let latest_us = if slot == 0 { latest_us } else { u32::MAX };
            // A node that is behind would gain nothing by a faster route, and pay for the move.
            let gain_us = if self.is_behind(now) { f32::INFINITY } else { gain_us };
            let hub = self.hubs[slot].map(|hub| (hub, detour_us));
            let seeker = Seeker { weight, latest_us, beside: beside.as_ref(), gain_us, hub, ..seeker };
            let peers =
                self.peers.all.values().enumerate().filter(|(_, it)| Some(it.contact.address) != taken);
            let mut offers = Vec::with_capacity(self.peers.all.len());
            offers.extend(peers.filter_map(|(index, peer)| Some((index, seeker.offer(peer)?))));
            offers.retain(|(_, offer)| slot == 0 || !offer.is_shunned);
            let is_idle = self.flows[usize::from(stream)].is_idle();
            let (best, to_ask) = pick(now, &old, is_idle, offers.iter().map(|(_, offer)| offer), &mut cx.rng);
            for ((index, offer), best) in offers.iter().zip(best.iter().cycle()) {
                let shortfall_us = offer.score_us - best.score_us;
                shortfalls[*index] = Some(shortfalls[*index].map_or(shortfall_us, |it| it.min(shortfall_us)));
            }
            let mut new = ParentChoice { parent: best.map(|it| (it.address, seeker.route_by(it))), ..old };
            let may_be_cut_off = |address| {
                let has_left =
                    |it: &OverlayPeer| it.profile.as_ref().is_none_or(|it| it.link_bytes_per_s == Some(0));
                let peer = self.peers.all.get(&address).filter(|it| !has_left(it));
                peer.is_some_and(|it| it.is_silent(now) || seeker.offer(it).is_none())
            };
            if new.address() != old.address() {
                (new.since, new.former) = (now, old.former.or(old.address()));
                if slot == 0 {
                    let cause = self.route_cause(now, &seeker, old.address());
                    cx.counters.route_changes += 1;
                    cx.events.emit(now, Event::RouteChanged { stream, parent: new.address(), cause });
                }
            } else if best.is_some_and(|best| best.peer.counts_us[usize::from(stream)]) {
                let is_proven = now - new.since > ROUTE_PROVEN_AFTER;
                let is_best = best.is_some_and(|best| {
                    !offers.iter().any(|(_, it)| it.beats(best) && !it.peer.is_silent(now))
                });
                // A stub has no room for a third copy, and a stream that flows shows that there is no split.
                let is_surplus = self.is_stub && !is_idle;
                new.former.take_if(|&mut it| is_proven || is_surplus || is_best && !may_be_cut_off(it));
            }
            // A thin link carries no second way for others, even while that has no successor.
            let is_shunned =
                |it| self.peers.all.get(&it).and_then(|it| seeker.offer(it)).is_some_and(|it| it.is_shunned);
            new.former.take_if(|&mut it| slot > 0 && is_shunned(it));
            for address in to_ask {
                self.peers.all.entry(address).and_modify(|peer| peer.refresh(now));
            }
            (beside, taken) = (new.route().cloned(), new.address());
            self.choices[usize::from(stream)][slot] = new;
        }
    }

    /// Whether a pull from the best stand-in would be too late if it took two tries. A spare is kept a little longer.
    fn is_remote(&self, now: Time, stream: u8, has_spare: bool) -> bool {
        let latest = DEADLINE + 2 * BEAT * u32::from(!has_spare);
        self.stand_ins(now, stream).first().is_none_or(|&(source, here)| here + source.round_trip > latest)
    }

    /// Why `former` is no longer the parent.
    fn route_cause(&self, now: Time, seeker: &Seeker, former: Option<SocketAddr>) -> RouteCause {
        let Some(former) = former else { return RouteCause::Found };
        match self.peers.all.get(&former).filter(|it| !it.is_silent(now)).and_then(|it| it.profile.as_ref()) {
            None => RouteCause::ParentGone,
            Some(profile) if seeker.usable_route(profile).is_none() => RouteCause::Withdrawn,
            Some(_) => RouteCause::Faster,
        }
    }

    /// Children seldom ask, so each is told when a stream that it takes has another route, fewer places, heavy loss or a thin link.
    fn announce(&mut self, now: Time) {
        let new = self.routes();
        let old = std::mem::replace(&mut self.announced, new.clone());
        let is_poor = [self.link.is_lossy, self.is_stub];
        let was_poor = std::mem::replace(&mut self.announced_poor, is_poor);
        let has_turned_poor = is_poor.into_iter().zip(was_poor).any(|(is, was)| is && !was);
        for (stream, routes) in (0..).zip(new.iter().zip(&old)) {
            let is_news = match routes {
                (Some(new), Some(old)) => {
                    new.transit != old.transit
                        || old.is_dry && !new.is_dry && self.flows[usize::from(stream)].ran_dry(now).is_some()
                        || new.is_shaky && !old.is_shaky
                        || new.cost_us.abs_diff(old.cost_us) > NEWS_US
                        || new.fullness(0) > 1.0 && new.places_x8 < old.places_x8 - old.places_x8 / 4
                }
                (new, old) => new.is_some() != old.is_some(),
            };
            if is_news || has_turned_poor {
                self.peers
                    .all
                    .values_mut()
                    .filter(|it| it.wants.feed(stream).is_some())
                    .for_each(|it| it.tell(now));
            }
        }
    }

    /// Other cities turn elsewhere at once, and need not wait until another feeder has taken over.
    pub fn begin_leaving(&mut self, now: Time) {
        self.is_leaving = true;
        self.peers.all.values_mut().filter(|peer| peer.is_child(now)).for_each(|child| child.tell(now));
    }

    /// How long a stream's frames may wait at this node's parent, on the site's first way and on its second.
    fn spacings(&self, now: Time, stream: u8) -> [Duration; WAYS] {
        let in_city = self.city_spacings[usize::from(stream)].duration();
        let is_near = |intake: PullSource| intake.round_trip < PATIENT_ROUND_TRIP;
        let own = match in_city {
            // An intake reads them on the beat on which it commits. Beside a short round trip a beat is long.
            _ if self.own_stream.is_some() => {
                let is_near = self.source(now, self.intake_address(stream)).is_some_and(is_near);
                [LEAST_SPACING * u32::from(!is_near); _]
            }
            _ if in_city < FEEDER_RESTS_FOR / 2 => [in_city; _],
            _ => [in_city, in_city.max(FEEDER_RESTS_FOR)],
        };
        // Each datagram of a light stream is mostly headers, a signature and a sum, which the link's plan does not count.
        let thin_link = self.link.bytes_per_s().filter(|_| self.is_stub);
        let between = |link: u32| Duration::from_secs(BYTES_BETWEEN_SECOND_WAYS) / link.max(1);
        let own = [own[0], own[1].max(thin_link.map_or(Duration::ZERO, between).min(2 * BEAT))];
        let wanted = self.childrens_spacing(now, stream);
        own.map(|own| wanted.map_or(own, |wanted| wanted.min(own)))
    }

    /// Whether this feeder's way is the stream's first in its city. At a stub one hub brings all first ways.
    pub(crate) fn leads(&self, stream: u8) -> bool {
        if self.is_stub { self.way.index == 0 } else { self.way.leads(stream) }
    }

    fn renew_subscriptions(&mut self, now: Time) {
        let spacings = PerIntake::from_iter((0..self.choices.len() as u8).map(|it| self.spacings(now, it)));
        self.flows.iter_mut().zip(&spacings).for_each(|(flow, [first, _])| flow.spacing = *first);
        let subscription = |peer: &OverlayPeer| {
            let address = Some(peer.contact.address);
            let feed = |(stream, ways): (u8, &[ParentChoice; WAYS])| {
                let slot = ways.iter().position(|it| it.address() == address);
                let slot = slot.or_else(|| ways.iter().position(|it| it.former == address))?;
                let successor = ways[slot]
                    .address()
                    .filter(|&it| Some(it) != address)
                    .and_then(|it| self.peers.all.get(&it));
                let is_second = slot > 0
                    || successor.is_some_and(|it| it.counts_us[usize::from(stream)])
                    || !self.takes_first_way(stream);
                let is_spare = slot > 0 && self.way != Way::ONLY;
                let [first, second] = spacings[usize::from(stream)];
                let spacing = match (is_spare, is_second) {
                    // It is needed only while two ways stall together.
                    (true, _) => (2 * second).clamp(BACKUP_SPACING, second.max(2 * BACKUP_SPACING)),
                    (false, true) => second,
                    (false, false) => first,
                };
                // About two spacings are left when a run has been announced.
                let has_time = is_second && peer.contact.round_trip() + BEAT <= 2 * first;
                let is_worth_a_pull =
                    is_spare || has_time && self.peak_purges_per_s >= COPIED_UP_TO_PURGES_PER_S;
                // Otherwise many runs would be pulled, at one hop after another.
                let routes = [
                    self.announced[usize::from(stream)].as_ref(),
                    self.fellows_route(stream),
                    ways[slot].route(),
                ];
                let may_announce =
                    is_worth_a_pull && routes.into_iter().flatten().all(|route| !route.is_shaky);
                Some(Feed { spacing: Spacing::new(spacing), is_second, may_announce })
            };
            let new =
                Subscription::new((0..).zip(&self.choices).map(feed).collect(), self.push_bytes_per_s());
            let new = Subscription {
                limit_bytes_per_s: self.link.bytes_per_s().filter(|_| self.link.is_certain),
                has_backlog: self.has_backlog,
                ..new
            };
            let is_news = (peer.is_parent() || !new.is_empty()) && peer.subscription.as_ref() != Some(&new);
            is_news.then_some((peer.contact.address, new))
        };
        for (address, new) in Vec::from_iter(self.peers.all.values().filter_map(subscription)) {
            self.peers.all.entry(address).and_modify(|peer| {
                peer.subscription = Some(new);
                peer.tell(now);
            });
        }
    }
}

/// How long frames may wait for a site, by its route. All other waits follow from it.
///
/// It is a third of the time that is left, since frames wait both between cities and inside one, and a lost datagram
/// doubles a wait. Between cities they wait for only part of a long spacing, so a near site takes nearly half.
/// A site on a thin link may have only one way, and keeps most of its time for queues and pulls.
fn city_spacing(choice: &ParentChoice, is_thin: bool, tuning: &Tuning) -> Spacing {
    let Some(route) = choice.route() else { return Spacing::new(BEAT) };
    let left = DEADLINE.saturating_sub(Duration::from_micros(route.cost_us.into()));
    let spacing = if is_thin { left / 8 } else { (left / 3).max((left / 2).saturating_sub(BEAT)) };
    Spacing::new(spacing.min(Duration::from_micros(tuning.city_spacing_us)).max(LEAST_SPACING))
}

/// The offer to take now, and the peers to ask because theirs may be better.
fn pick<'a>(
    now: Time,
    old: &ParentChoice,
    is_idle: bool,
    offers: impl Iterator<Item = &'a RouteOffer<'a>>,
    rng: &mut fastrand::Rng,
) -> (Option<&'a RouteOffer<'a>>, Vec<SocketAddr>) {
    let mut offers = Vec::from_iter(offers);
    offers.retain(|offer| !offer.peer.is_silent(now));
    let find = |address| offers.iter().copied().find(|offer| Some(offer.address) == address);
    let present = find(old.address()).or_else(|| find(old.former));
    let is_fresh = |offer: &&RouteOffer| now - offer.peer.answered < OFFER_STANDS_FOR;
    let has_failed = |it: &&RouteOffer| it.is_in_doubt && (is_idle || now - it.peer.pushed > 2 * TICK);
    let sound = present.filter(|it| !has_failed(it));
    offers.retain(|it| sound.is_none_or(|present| it.beats(present) && !(it.route.is_dry && is_fresh(it))));
    offers.sort_by(|a, b| a.score_us.total_cmp(&b.score_us));
    let Some(present) = sound else {
        let unasked = offers.iter().filter(|it| !is_fresh(it) && it.peer.news_since.is_none());
        let fresh = || offers.iter().copied().filter(is_fresh);
        return (
            fresh()
                .find(|it| it.is_flowing && !it.is_shunned)
                .or(present)
                .or(fresh().min_by_key(|it| it.is_in_doubt)),
            unasked.take(OFFERS_CHECKED[1]).map(|it| it.address).collect(),
        );
    };
    let far_better = offers.iter().take_while(|it| it.score_us + LARGE_GAIN_US < present.score_us).count();
    offers.truncate(far_better.clamp(OFFERS_CHECKED[0], OFFERS_CHECKED[1]));
    let stands = |it: &&RouteOffer| is_fresh(it) && it.peer.contact.is_current() && !it.is_in_doubt;
    let best = offers.iter().copied().find(stands).filter(|_| {
        present.peer.is_lagging() || present.is_shunned || is_fresh(&present) && rng.f32() < MOVE_CHANCE
    });
    let doubted = offers.iter().copied().chain(offers.first().map(|_| present));
    (best.or(Some(present)), doubted.filter(|it| !stands(it)).map(|it| it.address).collect())
}
