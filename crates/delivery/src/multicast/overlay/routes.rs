//! What each parent would cost a feeder: the delay of its route, and a *toll* for a place among its children.
//!
//! A feeder's *weight* is what a delay costs it and all that it feeds. The toll is the same for each child, and rises
//! steeply as the parent's places fill. So a full parent keeps those who gain most by it, and the others leave of their
//! own accord. Each move lowers the sum of all weighted delays and tolls (Rosenthal's potential, 1973), so moves end.

use std::net::SocketAddr;
use std::time::Duration;

use larkspur_base::timing::{AIM, LAG_ALLOWANCE};
use larkspur_types::Time;
use larkspur_wire::{CityId, Profile, Route, Way};

use super::peers::OverlayPeer;

/// What a hop costs beyond the wire, in batching and risk.
const HOP_US: u32 = 1000;
/// Counts against a site where one stalled machine would stop both ways. It counts less for a seeker of over this
/// weight, which has a spare, and no time for a detour.
const FRAIL_US: f32 = 5000.0;
const FRAIL_UP_TO_WEIGHT: f32 = 20.0;
/// Counts against a second way that shares a city with the first, and twice if that is the parent's.
const SHARED_US: u32 = 4000;
/// The toll for a child of weight one when all places are taken. It goes by this power of their share.
const FULL_TOLL_US: f32 = 4000.0;
const TOLL_POWER: i32 = 8;
/// So much of its parent's toll drives a child away. One or two who arrive at the same time must not, or routes would
/// never settle.
const STAYERS_SHARE: f32 = 0.1;
/// Counts against a hop that is to be taken only if there is no other.
const LAST_RESORT_US: u32 = 200_000;
/// A feeder stays on its own way unless the other is this much faster. Otherwise both would follow the same parent.
const OTHER_WAY_US: u32 = 10_000;
/// Counts against another stream's intake, which would then be woken by each frame.
const INTAKE_US: u32 = 3000;
/// What a move costs a child of weight one, since it shifts the tolls of all who share either parent.
const MOVE_US: f32 = 2000.0;
/// Added to a hop from a lossy site, unless the child is lossy too. Then its own link may be what ails its peers.
const LOSSY_US: u32 = 20_000;
/// A parent's slow frames wait about so many times its excess lag. Beyond the limit all count alike, so that nobody moves
/// while all are slow.
const LAG_FACTOR: u32 = 6;
const MOST_LAG_US: u32 = 200_000;
/// Each microsecond beyond a seeker's latest counts so many times more. Tolls would otherwise keep a site on a detour
/// that breaks the promise. It holds for the farthest sites too, or those with time to spare would outbid them.
const LATE_FACTOR: f32 = 64.0;

/// How one way of a stream reaches this node.
#[derive(Clone, Default)]
pub(super) struct ParentChoice {
    pub parent: Option<(SocketAddr, Route)>,
    pub since: Time,
    /// It stays subscribed until its successor has taken over. If it failed, that is when the successor's route has
    /// lasted. None does in a split, so the tree outlasts that, and carries the first frames after the heal.
    pub former: Option<SocketAddr>,
}

impl ParentChoice {
    pub fn address(&self) -> Option<SocketAddr> {
        self.parent.as_ref().map(|(address, _)| *address)
    }

    pub fn route(&self) -> Option<&Route> {
        self.parent.as_ref().map(|(_, route)| route)
    }
}

/// One way of one stream at this node, for which a parent is sought.
pub(super) struct Seeker<'a> {
    pub stream: u8,
    pub city: CityId,
    pub way: Way,
    pub is_intake: bool,
    pub is_lossy: bool,
    pub is_stub: bool,
    /// Some peer that is no stub offers the stream.
    pub shuns_stubs: bool,
    /// When the stream ran dry, if that was lately.
    pub ran_dry: Option<Time>,
    pub weight: f32,
    /// A route that costs more is too late, and needlessly so.
    pub latest_us: u32,
    /// What a move must gain at least.
    pub gain_us: f32,
    /// The route of the site's first way, if this is the second.
    pub beside: Option<&'a Route>,
    /// A stub's hub for this way, and how much slower than another parent that may be.
    pub hub: Option<(SocketAddr, u32)>,
}

pub(super) struct RouteOffer<'a> {
    pub address: SocketAddr,
    pub peer: &'a OverlayPeer,
    pub route: &'a Route,
    /// The stream has run dry here, and the peer has not said since that it still gets it.
    pub is_in_doubt: bool,
    /// It has said so, and has shown the frames.
    pub is_flowing: bool,
    is_in_city: bool,
    /// It is a stub, and need not feed this node.
    pub is_shunned: bool,
    pub cost_us: u32,
    /// The cost, and all else that counts in choosing.
    pub score_us: f32,
    /// The score that another offer must be under, to take this one's place.
    pub bar_us: f32,
}

impl Seeker<'_> {
    /// A peer's route, unless it is too long to extend or passes through this city already. An intake may take that
    /// of its city's feeders, since they never take another stream than its own from it.
    pub fn usable_route<'a>(&self, profile: &'a Profile) -> Option<&'a Route> {
        let route = profile.routes[usize::from(self.stream)].as_ref()?;
        let is_loop = match profile.city == self.city && profile.intake().is_none() {
            true => !self.is_intake,
            false => route.transit.contains(&self.city.tag()),
        };
        (!route.transit.is_full() && !is_loop).then_some(route)
    }

    /// By what the peer said last, however long ago.
    pub fn offer<'a>(&self, peer: &'a OverlayPeer) -> Option<RouteOffer<'a>> {
        let profile = peer.profile.as_ref().filter(|_| peer.contact.has_answered())?;
        let (route, is_in_city) = (self.usable_route(profile)?, profile.city == self.city);
        // No route avoids the stream's own city.
        let is_transit = !route.transit.is_empty();
        let hop_us = HOP_US + LOSSY_US * u32::from(is_transit && profile.is_lossy && !self.is_lossy);
        let round_trip = peer.contact.round_trip();
        let one_way_us = u32::try_from(round_trip.as_micros() / 2).unwrap_or(u32::MAX);
        let cost_us = route.cost_us.saturating_add(one_way_us).saturating_add(hop_us);

        // A spell of loss on the path from the first way's parent would stop both.
        let beside = self.beside.filter(|_| !is_in_city);
        let is_same_path = beside.is_some_and(|first| parents_city(first).as_ref() == route.transit.last());
        let is_shared = |city| beside.is_some_and(|first| first.transit.contains(city));
        let is_on_first = is_same_path || route.transit.last().is_some_and(is_shared);
        let shared = if is_on_first { 2 } else { route.transit.iter().any(is_shared).into() };
        let frail_us = FRAIL_US * f32::from(is_transit && profile.is_one_machine);
        let is_shunned = self.shuns_stubs && peer.is_stub() && !is_in_city && is_transit;
        let off_hub_us = self.hub.filter(|it| it.0 != peer.contact.address).map_or(0, |it| it.1);
        let handicap_us = OTHER_WAY_US
            * u32::from(self.way != Way::ONLY && !self.way.continues(profile.way()))
            + INTAKE_US * u32::from(profile.intake().is_some_and(|own| own != self.stream))
            + SHARED_US * shared
            + (frail_us * (FRAIL_UP_TO_WEIGHT / self.weight).min(1.0)) as u32
            + LAST_RESORT_US * u32::from(is_shunned || is_same_path && self.is_stub)
            + off_hub_us;
        // No route avoids the stream's own intake.
        let lag = Duration::from_millis(profile.lag_ms.into()).saturating_sub(LAG_ALLOWANCE);
        let lag_us = MOST_LAG_US
            .min(LAG_FACTOR * lag.as_micros() as u32 * u32::from(profile.intake() != Some(self.stream)))
            as f32;
        let newcomers = u16::from(!peer.counts_us[usize::from(self.stream)]);
        let toll_us = if is_in_city {
            0.0
        } else {
            FULL_TOLL_US * route.fullness(newcomers).min(1000.0).powi(TOLL_POWER)
        };
        let late_us = LATE_FACTOR * cost_us.saturating_sub(self.latest_us) as f32;
        let score_us = cost_us as f32 + late_us + handicap_us as f32 + lag_us + toll_us / self.weight;
        let gain_us = self.gain_us + MOVE_US / self.weight.max(1.0);
        let bar_us = score_us
            - gain_us
            // Lags wander, so it takes twice as much to drive a child away as to keep one from coming.
            - lag_us / 2.0
            - toll_us / self.weight * (1.0 - STAYERS_SHARE);
        let is_in_doubt =
            self.ran_dry.is_some_and(|since| route.is_dry || peer.answered < since + round_trip / 2);
        Some(RouteOffer {
            address: peer.contact.address,
            peer,
            route,
            is_in_doubt,
            is_flowing: !is_in_doubt && peer.was_ahead[usize::from(self.stream)],
            is_in_city,
            is_shunned,
            cost_us,
            score_us,
            bar_us,
        })
    }

    pub fn route_by(&self, offer: &RouteOffer) -> Route {
        let mut transit = offer.route.transit.clone();
        // A stream's own city is on every route, so there is no need to name it.
        if !(offer.is_in_city && transit.is_empty()) {
            transit.push(self.city.tag());
        }
        Route {
            cost_us: offer.cost_us,
            transit,
            weight: self.weight.ceil() as u16,
            is_dry: offer.is_in_doubt,
            is_shaky: offer.route.is_shaky,
            ..Route::default()
        }
    }
}

impl RouteOffer<'_> {
    /// A move must gain more than round trips vary, or noise would keep every route changing.
    pub fn beats(&self, present: &Self) -> bool {
        self.score_us < present.bar_us
    }
}

/// There is no answer if that is the stream's own city.
pub(super) fn parents_city(route: &Route) -> Option<[u8; 2]> {
    route.transit.iter().nth_back(1).copied()
}

/// A site's own weight, if its route has this cost. One at the aim weighs seven times as much as a near one.
/// Near the promise, one outweighs a continent.
pub(super) fn weight(cost_us: u32) -> f32 {
    let (cost_ms, aim_ms) = (cost_us as f32 / 1000.0, AIM.as_millis() as f32);
    1.0 + 6.0 * (cost_ms / aim_ms).min(1.0).powi(6) + (cost_ms - aim_ms).clamp(0.0, 30.0).powi(3) / 20.0
}
