//! Whom a server subscribes to, asks and pulls from, in whichever place it is.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::time::Duration;

use larkspur_base::Tuning;
use larkspur_base::timing::{
    ASK_AS_FEEDER, ASK_AS_STANDBY, ASK_IN_CITY, BACKUP_SPACING, BEAT, FEEDER_RESTS_FOR, LATE_AFTER,
    MEMBER_ROUND_TRIP, PARENT_LINGERS_FOR,
};
use larkspur_push::{Direct, Feed, PullReason, PullSource, Spacing, Subscription};
use larkspur_types::Time;
use larkspur_types::position::PerIntake;

use super::{CityState, Membership};
use crate::multicast::DueAsk;

const TRIES_LEFT_ON_A_THIN_LINK: u8 = 3;
/// A member whose feed has this spacing can pull a run from its other parent, and still be on time.
const LEAST_TIME_FOR_A_PULL: Duration = Duration::from_millis(8);

impl Membership {
    /// Those in the city.
    fn near_parents(&self) -> impl Iterator<Item = SocketAddr> {
        let parents = self.view.iter().flat_map(|view| &view.parents);
        parents.copied().chain(self.stand_in).filter(|&parent| parent != self.address)
    }

    /// The head moves only servers that it cannot hear itself, so it knows nothing of a broken path between two others.
    pub(super) fn review_parents(&mut self, now: Time) {
        let parents = self.view.as_ref().map_or(&[][..], |view| &view.parents);
        let is_cut_off =
            !parents.is_empty() && parents.iter().all(|&parent| self.contacts.is_lost(now, parent));
        self.stand_in = self.head().filter(|head| is_cut_off && !self.is_feeder() && !parents.contains(head));
    }

    /// Whether any server or city but another feeder, which has parents of its own, relies on this server.
    pub fn is_needed(&self, subscribers: &[SocketAddr]) -> bool {
        self.tree().is_some_and(|tree| tree.addresses().len() > 1)
            || subscribers.iter().any(|&subscriber| self.near_parents().all(|parent| parent != subscriber))
    }

    pub fn parents(&self) -> Vec<SocketAddr> {
        self.near_parents()
            .chain(self.overlay().into_iter().flat_map(|overlay| overlay.all_parents()))
            .collect()
    }

    /// The next hops towards the intakes. A member's are its feeders.
    pub fn upstreams(&self, now: Time) -> Vec<SocketAddr> {
        self.overlay().map_or_else(|| self.feeders().to_vec(), |overlay| overlay.upstreams(now).to_vec())
    }

    /// The line of succession, the nearest other cities, and on a feeder every other site, silent or not.
    pub fn acquaintances(&self) -> Vec<SocketAddr> {
        let near = self.view.iter().flat_map(|view| view.line.iter().chain(&view.neighbours)).copied();
        let mut seen = BTreeSet::from([self.address]);
        let all = near.chain(self.overlay().into_iter().flat_map(|overlay| overlay.known_sites()));
        all.filter(|&address| seen.insert(address)).collect()
    }

    /// For each stream, how long the other way may take to bring a frame that one has lost.
    pub fn spacings(&self) -> PerIntake<Spacing> {
        match self.overlay() {
            Some(overlay) => {
                overlay.feed_spacings().map(|it| Spacing::new(it.max(FEEDER_RESTS_FOR))).collect()
            }
            None => self.view.iter().flat_map(|view| view.spacings.clone()).collect(),
        }
    }

    fn near_subscription(&self, parent: SocketAddr) -> Option<Subscription> {
        let view = self.view.as_ref()?;
        let is_second = match view.parents.iter().position(|&it| it == parent) {
            // A feeder may have no other way.
            Some(place) => place != usize::from(view.way.index) && !self.is_feeder(),
            None => self.stand_in.filter(|&it| it == parent).map(|_| false)?,
        };
        // While the first way is on time, the second is read only when that wakes the member.
        let slower = |it: Duration| if is_second { (it * 8 / 5).min(BACKUP_SPACING).max(it) } else { it };
        let spacings = self.spacings().into_iter().map(|it| Spacing::new(slower(it.duration())));
        let is_prompt = self.lag.millis() == 0;
        let may_announce = |it: Spacing| is_second && is_prompt && it.duration() >= LEAST_TIME_FOR_A_PULL;
        let feeds =
            spacings.map(|spacing| Some(Feed { spacing, is_second, may_announce: may_announce(spacing) }));
        Some(Subscription::new(feeds.collect(), None))
    }

    /// Returns whether the push came from the parent on the way that this server relays.
    pub fn hear_push(&mut self, now: Time, from: SocketAddr) -> bool {
        if self.near_parents().any(|parent| parent == from) {
            (self.last_pusher, self.last_pushed) = (Some(from), now);
            if let Some(contact) = self.contacts.get_mut(from) {
                contact.is_alive();
            }
        } else if !self.overlay.as_mut().is_some_and(|overlay| overlay.hear_push(now, from))
            && now - self.parents_changed > PARENT_LINGERS_FOR
        {
            self.strays.insert(from);
        }
        self.first_parent() == Some(from)
    }

    /// The one on a member's own way.
    pub fn first_parent(&self) -> Option<SocketAddr> {
        self.view.as_ref().filter(|_| !self.is_feeder()).map(|view| view.parents[usize::from(view.way.index)])
    }

    /// The asks that are due.
    pub fn turns(&mut self, now: Time, tuning: &Tuning) -> Vec<DueAsk> {
        let mut turns = self.overlay.as_mut().map(|it| it.turns(now, tuning)).unwrap_or_default();
        let heads = self.possible_heads();
        // Its own answers show how long datagrams queue for it.
        let itself = self.head().map(|_| self.address);
        let wanted = Vec::from_iter(self.near_parents().chain(heads.iter().copied()).chain(itself));
        let cadence = match (self.is_feeder(), self.is_in_line()) {
            (true, _) => ASK_AS_FEEDER,
            (false, true) => ASK_AS_STANDBY,
            (false, false) => ASK_IN_CITY,
        };
        for address in self.contacts.turns(now, &wanted, cadence) {
            turns.push(DueAsk {
                subscribe: self.near_subscription(address).filter(|_| tuning.push && address != self.address),
                member: heads.contains(&address).then(|| self.report(now)),
                ..DueAsk::plain(address)
            });
        }
        let strays = std::mem::take(&mut self.strays).into_iter();
        turns.extend(strays.filter(|stray| !self.parents().contains(stray)).map(DueAsk::goodbye));
        turns
    }

    /// The head, and while it is in doubt all who might have taken over.
    fn possible_heads(&self) -> Vec<SocketAddr> {
        let CityState::Following(head) = self.standing else { return Vec::new() };
        let line = self.line().iter().copied().filter(|&other| other != self.address && self.doubts_head());
        line.chain([head]).collect()
    }

    /// Whether this server may pull from a peer. Only a feeder pulls from another city.
    pub fn source(&self, now: Time, address: SocketAddr, is_far: bool) -> Option<PullSource> {
        match self.overlay() {
            Some(overlay) if is_far => overlay.source(now, address),
            _ if is_far && !self.line().contains(&address) => None,
            _ => Some(self.near_source(address)),
        }
    }

    fn near_source(&self, address: SocketAddr) -> PullSource {
        let measured = self.contacts.get(address).map_or(Duration::ZERO, |it| it.source().round_trip);
        PullSource { address, round_trip: measured.max(MEMBER_ROUND_TRIP) }
    }

    /// Whom to ask on each try.
    pub fn repair_source(&self, now: Time, need: PullReason, tries: u8) -> Option<PullSource> {
        let view = self.view.as_ref()?;
        let stream = match need {
            PullReason::Gap { stream, .. } => stream,
            PullReason::Backlog { .. } => return self.overlay()?.repair_source(now, need, tries),
            PullReason::News { stream } => return self.news_source(now, stream, tries),
        };
        // It is the one that is awake.
        let parent = self.near_parents().max_by_key(|&parent| Some(parent) == self.last_pusher);
        let Some(overlay) = self.overlay() else {
            let others = [parent, Some(view.peer), in_turn(view.feeders(), tries / 3)];
            return Some(self.near_source(others[usize::from(tries % 3)]?));
        };
        let Some(fellow) = parent.map(|parent| self.near_source(parent)) else {
            return overlay.repair_source(now, need, tries);
        };
        let is_fellow_awake = now - self.last_pushed < LATE_AFTER;
        // On a thin link one pacer must see all that is pulled.
        let left_to_fellow = if overlay.push_bytes_per_s().is_some() { TRIES_LEFT_ON_A_THIN_LINK } else { 1 };
        match tries.checked_sub(1).and_then(|tries| overlay.repair_source(now, need, tries)) {
            // What both feeders lack need cross between cities only once, so the one on the first way has a head start.
            Some(far) if is_fellow_awake && tries <= left_to_fellow && !overlay.takes_first_way(stream) => {
                Some(PullSource { address: fellow.address, ..far })
            }
            far => far.or(Some(fellow)),
        }
    }

    /// A member in another part of the city's tree.
    pub fn peer(&self) -> Option<PullSource> {
        Some(self.near_source(self.view.as_ref()?.peer)).filter(|peer| peer.address != self.address)
    }

    /// Its peer, and for a feeder the nearest cities too, where both links have room.
    pub fn direct_receivers(&self, now: Time) -> Vec<SocketAddr> {
        let mut receivers = Vec::from_iter(self.peer().map(|peer| peer.address));
        if let Some(overlay) = self.overlay().filter(|it| Direct::fits(it.link_share_bytes_per_s())) {
            let neighbours = overlay.neighbours().iter().filter_map(|&it| overlay.reach(now, it));
            let with_room = neighbours.filter(|(_, profile)| Direct::fits(profile.link_bytes_per_s));
            receivers.extend(with_room.map(|(source, _)| source.address));
        }
        receivers
    }

    /// Those whose parents are the feeders turn to other cities at once. The rest try a peer and each standby first.
    fn news_source(&self, now: Time, stream: u8, tries: u8) -> Option<PullSource> {
        if let Some(overlay) = self.overlay() {
            return overlay.repair_source(now, PullReason::News { stream }, tries);
        }
        let view = self.view.as_ref()?;
        // No pacer would see a member's pulls, and one answer can fill a stub's link for a tenth of a second.
        if view.stub_link_bytes_per_s.is_some() {
            return Some(self.near_source(in_turn(view.feeders(), tries)?));
        }
        let standbys = view.line[view.feeders().len()..].iter().copied();
        let mut near = [view.peer].into_iter().chain(standbys).filter(|_| view.stand_ins.is_empty());
        if let Some(address) = near.nth(tries.into()) {
            return Some(self.near_source(address));
        }
        let stand_in = view.stand_ins.get(usize::from(stream)).copied().flatten().filter(|_| tries % 3 < 2);
        // Its round trip is unknown, and no answer is waited for.
        Some(PullSource { address: stand_in.or_else(|| in_turn(&view.neighbours, tries))?, round_trip: BEAT })
    }
}

fn in_turn(addresses: &[SocketAddr], turn: u8) -> Option<SocketAddr> {
    addresses.get(usize::from(turn).checked_rem(addresses.len())?).copied()
}
