//! An edge's place in its city. It joins, and is then either the city's head or a member that follows the head.

mod head;
mod health;
mod member;
mod parents;
mod roster;
mod suspicion;

use std::net::SocketAddr;
use std::time::Duration;

use larkspur_types::Time;

use super::overlay::Overlay;
use crate::config::Config;
use crate::contact::{Source, Turn};
use crate::context::Context;
use crate::datagram::Network;
use crate::event::{Event, HeadCause};
use crate::position::Progress;
use crate::status::Role;
use crate::timing::{JOIN_INTERVAL, MEMBER_ROUND_TRIP};
use crate::wire::{
    Advice, Answer, Ask, Body, CityId, CityRow, Join, MemberReport, Neighbours, Placement, Profile,
    Subscription,
};
use head::Head;
use member::{Change, Member};
use parents::Parents;

enum Place {
    Joining { next_try: Time, acquaintances: Vec<SocketAddr>, dead_head: Option<SocketAddr> },
    Member(Box<Member>),
    Head(Box<Head>),
}

impl Place {
    fn following(head: SocketAddr) -> Self {
        Self::Member(Box::new(Member::new(head)))
    }
}

pub(crate) struct Membership {
    place: Place,
    /// The nearest other cities, which an edge remembers through every change of head.
    neighbours: Neighbours,
    /// They outlast a change of place too, so the push flows meanwhile.
    parents: Parents,
    is_leaving: bool,
}

impl Membership {
    pub fn new(now: Time) -> Self {
        Self {
            place: Place::Joining { next_try: now, acquaintances: Vec::new(), dead_head: None },
            neighbours: Neighbours::new(),
            parents: Parents::default(),
            is_leaving: false,
        }
    }

    fn head(&self) -> Option<&Head> {
        if let Place::Head(head) = &self.place { Some(head) } else { None }
    }

    fn member(&self) -> Option<&Member> {
        if let Place::Member(member) = &self.place { Some(member) } else { None }
    }

    pub fn is_joining(&self) -> bool {
        matches!(self.place, Place::Joining { .. })
    }

    pub fn is_head(&self) -> bool {
        self.head().is_some()
    }

    pub fn role(&self) -> Role {
        match self.place {
            Place::Joining { .. } => Role::Joining,
            Place::Member(_) => Role::Leaf,
            Place::Head(_) => Role::Head,
        }
    }

    /// Only a head has one.
    pub fn overlay(&self) -> Option<&Overlay> {
        self.head().map(Head::overlay)
    }

    /// Only a head has one. `depth` is that of its confirmation, if that is fresh.
    pub fn profile(&self, depth: Option<u8>) -> Option<Profile> {
        let mut profile = self.head()?.profile(depth);
        // With nobody to take over, it can only send other cities elsewhere.
        if self.is_leaving {
            profile.routes.fill(None);
            profile.depth = None;
        }
        Some(profile)
    }

    /// Only a member has one.
    pub fn followed_head(&self) -> Option<SocketAddr> {
        self.member().map(Member::head)
    }

    /// Only a member has one.
    pub fn assigned_grantor(&self, now: Time) -> Option<SocketAddr> {
        self.member().map(|member| member.grantor(now))
    }

    /// Only the root has one.
    pub fn spare_grantor(&self, own: SocketAddr) -> Option<SocketAddr> {
        self.member()?.spare_grantor(own)
    }

    /// Only a member has one.
    pub fn assigned_catch_up_source(&self) -> Option<Source> {
        self.member()?.catch_up_source()
    }

    /// Only a head has any.
    pub fn members(&self) -> &[SocketAddr] {
        self.head().map_or(&[], Head::members)
    }

    pub fn keeps_long_history(&self, own: SocketAddr) -> bool {
        self.member().is_none_or(|member| member.standbys().contains(&own))
    }

    /// Lowers `applied` to what every confirmed member has applied, if this edge is their head.
    pub fn lower_to_members(&self, applied: &mut Progress) {
        self.head().into_iter().for_each(|head| head.lower_to_members(applied));
    }

    pub fn parents(&self) -> Vec<SocketAddr> {
        let mut parents = self.overlay().map(Overlay::all_parents).unwrap_or_default();
        let others = Vec::from_iter(self.parents.addresses().filter(|other| !parents.contains(other)));
        parents.extend(others);
        parents
    }

    /// The streams that this edge wants pushed from `parent`, and whether that is in another city.
    pub fn subscription(&self, parent: SocketAddr) -> (Subscription, bool) {
        let routed = self.overlay().map(|overlay| overlay.subscription(parent));
        match self.parents.subscription(parent) {
            Some((own, is_far)) => {
                (Subscription { streams: own.streams | routed.unwrap_or(own).streams, ..own }, is_far)
            }
            None => (
                routed.unwrap_or_default(),
                routed.is_some() || self.member().is_some_and(|member| member.is_far(parent)),
            ),
        }
    }

    /// Whether this edge may pull from a peer. Only a head, or a standby in its place, pulls from other cities.
    pub fn source(&self, now: Time, address: SocketAddr, is_far: bool) -> Option<Source> {
        match &self.place {
            Place::Head(head) if is_far => head.overlay().source(now, address),
            Place::Head(_) => Some(Source { address, round_trip: MEMBER_ROUND_TRIP }),
            Place::Member(member) if !is_far => {
                let near = Some(member.source(address)).filter(|_| !member.is_far(address));
                self.parents.far_source(address).or(near)
            }
            _ => None,
        }
    }

    /// Whom to ask for a missing frame on each try.
    pub fn repair_source(&self, now: Time, stream: u8, tries: u8) -> Option<Source> {
        match &self.place {
            Place::Head(head) => head
                .overlay()
                .repair_source(now, stream, tries)
                .or_else(|| self.parents.repair_source(stream, tries)),
            Place::Member(member) => member.repair_source(stream, tries, &self.parents),
            Place::Joining { .. } => None,
        }
    }

    pub fn handle_join(
        &mut self,
        now: Time,
        (joiner, join): (SocketAddr, Join),
        message: &[u8],
        cx: &mut Context,
        network: &mut impl Network,
    ) {
        let is_own_city = join.city == CityId::of(&cx.config().city);
        let head = match &mut self.place {
            Place::Head(_) if is_own_city => Some(cx.address()),
            Place::Head(head) => Some(head.overlay_mut().welcome(now, join, joiner)),
            Place::Member(member) if is_own_city => member.trusted_head(),
            // Only heads know other cities. The message names the joiner, so the head can answer it directly.
            Place::Member(member) => {
                network.send(member.trusted_head().as_slice(), message);
                None
            }
            Place::Joining { .. } => None,
        };
        if let Some(head) = head {
            cx.events.emit(now, Event::EdgeJoined { edge: joiner });
            cx.outbox.send(joiner, &Body::Welcome(head), network);
        }
    }

    pub fn handle_welcome(&mut self, now: Time, from: SocketAddr, head: SocketAddr, cx: &mut Context) {
        let Place::Joining { acquaintances, .. } = &mut self.place else { return };
        self.place = if head == cx.address() {
            let acquaintances = acquaintances.drain(..).chain([from]);
            Place::Head(Box::new(Head::new(now, cx.config(), 0, &self.neighbours, acquaintances)))
        } else {
            Place::following(head)
        };
        cx.events.emit(now, Event::HeadChanged { head: Some(head), cause: HeadCause::Joined });
    }

    pub fn handle_leave(&mut self, leaver: SocketAddr) {
        if let Place::Head(head) = &mut self.place {
            head.remove(leaver);
        }
    }

    pub fn handle_peers(&mut self, now: Time, peers: Vec<SocketAddr>) {
        if let Place::Head(head) = &mut self.place {
            peers.into_iter().for_each(|peer| head.overlay_mut().learn(now, peer));
        }
    }

    pub fn handle_advice(&mut self, advice: Advice) {
        if let Place::Head(head) = &mut self.place {
            head.overlay_mut().handle_advice(advice);
        }
    }

    /// Returns what to tell an asker that takes this edge for its head, or is probing for one.
    pub fn hear_ask(
        &mut self,
        now: Time,
        from: SocketAddr,
        ask: &Ask,
        cx: &mut Context,
    ) -> Option<Placement> {
        if ask.member.is_some_and(|report| report.hands_over)
            && self.followed_head() == Some(from)
            && let Some(place) = self.succeed(now, cx.config())
        {
            self.move_to(now, (place, HeadCause::HandedOver), cx);
        }
        match &mut self.place {
            Place::Head(head) => {
                head.overlay_mut().hear_ask(now, from, ask);
                head.place(now, from, ask, &mut cx.rng)
            }
            Place::Member(member) => {
                let head = if ask.member?.is_probe { member.vouch(now) } else { member.trusted_head() };
                head.map(Placement::Redirect)
            }
            Place::Joining { .. } => None,
        }
    }

    /// Takes the profile or the placement out of the answer.
    pub fn hear_answer(&mut self, now: Time, from: SocketAddr, answer: &mut Answer, cx: &mut Context) {
        let asked = answer.nonce.sent;
        self.parents.hear_answer(now, (from, asked));
        match &mut self.place {
            Place::Head(head) => head.overlay_mut().hear_answer(now, from, answer.profile.take(), asked),
            Place::Member(member) => {
                if let Some(view) = member.hear(now, (from, asked), answer.placement.take(), cx) {
                    self.neighbours.clone_from(&view.neighbours);
                }
            }
            Place::Joining { .. } => {}
        }
    }

    pub fn hear_promise(&mut self, now: Time, from: SocketAddr, next_ms: u8) {
        if let Place::Head(head) = &mut self.place {
            head.overlay_mut().hear_push(now, from);
        }
        self.parents.hear_push(now, from, (next_ms > 0).then(|| Duration::from_millis(next_ms.into())));
    }

    pub fn expects_push(&self, now: Time) -> bool {
        self.member().is_some() && self.parents.expects_push(now)
    }

    /// From now on this edge sheds its duties, and takes no new ones.
    pub fn begin_leaving(&mut self) {
        self.is_leaving = true;
    }

    /// Ends the subscriptions inside the city, and returns the parents to tell.
    pub fn drop_parents(&mut self) -> Vec<SocketAddr> {
        self.parents.clear()
    }

    /// Adds what the city knows to a member's report.
    pub fn report(&self, report: MemberReport) -> Option<MemberReport> {
        Some(self.member()?.report(MemberReport { is_leaving: self.is_leaving, ..report }))
    }

    /// This process was frozen, so nobody else is to blame for the silence.
    pub fn excuse_silence(&mut self, now: Time) {
        match &mut self.place {
            Place::Head(head) => head.excuse_silence(now),
            Place::Member(member) => member.excuse_silence(),
            Place::Joining { .. } => {}
        }
    }

    /// Acts on who has fallen silent, which may change this edge's place, and then keeps that place up.
    pub fn review(
        &mut self,
        now: Time,
        (is_sparse, cities_fed): (bool, usize),
        cx: &mut Context,
        network: &mut impl Network,
    ) {
        if let Some(next) = self.next_place(now, cities_fed, cx.config()) {
            self.move_to(now, next, cx);
        }
        match &mut self.place {
            Place::Head(head) => {
                head.overlay_mut().revise(now, is_sparse, cx);
                head.overlay_mut().send_links(now, cx, network);
                self.neighbours.clone_from(head.overlay().neighbours());
            }
            Place::Joining { next_try, acquaintances, dead_head } if *next_try <= now => {
                *next_try = now + JOIN_INTERVAL;
                let Config { intakes, seeds, city, .. } = cx.config();
                let (to, join) = (
                    [&intakes[..], seeds, &self.neighbours, acquaintances].concat(),
                    Join { city: CityId::of(city), dead_head: *dead_head },
                );
                network.send(&to, cx.outbox.encode(&Body::Join(join), &[]));
            }
            _ => {}
        }
    }

    fn next_place(&mut self, now: Time, cities_fed: usize, config: &Config) -> Option<(Place, HeadCause)> {
        match &mut self.place {
            Place::Head(head) => {
                let (next, cause) = head.review(now, config, (self.is_leaving, cities_fed))?;
                let overlay = head.overlay();
                for parent in overlay.all_parents() {
                    self.parents.want(now, parent, overlay.subscription(parent), true);
                }
                let member =
                    if cause == HeadCause::Outranked { Member::new(next) } else { Member::resigning(next) };
                Some((Place::Member(Box::new(member)), cause))
            }
            Place::Member(member) => Some(match member.review(now, config.address)? {
                Change::Succeed => (self.succeed(now, config)?, HeadCause::HeadSilent),
                Change::Rejoin => {
                    let acquaintances = [member.standbys(), &[member.head()]].concat();
                    (
                        Place::Joining { next_try: now, acquaintances, dead_head: Some(member.head()) },
                        HeadCause::StandbysSilent,
                    )
                }
            }),
            Place::Joining { .. } => None,
        }
    }

    /// Takes over as head. The last head's parents feed it until it has routes.
    fn succeed(&mut self, now: Time, config: &Config) -> Option<Place> {
        let Place::Member(was) = &self.place else { return None };
        if config.tuning.push {
            was.want_far_parents(now, &mut self.parents);
        }
        Some(Place::Head(Box::new(Head::succeed(now, config, &self.neighbours, was))))
    }

    fn move_to(&mut self, now: Time, (place, cause): (Place, HeadCause), cx: &mut Context) {
        self.place = place;
        cx.counters.head_changes += 1;
        let head = if self.is_head() { Some(cx.address()) } else { self.followed_head() };
        cx.events.emit(now, Event::HeadChanged { head, cause });
    }

    /// The asks that are due.
    pub fn turns(
        &mut self,
        now: Time,
        is_sparse: bool,
        grantor: Option<SocketAddr>,
        cx: &mut Context,
    ) -> Vec<Turn> {
        if let Place::Member(member) = &mut self.place
            && cx.tuning().push
        {
            member.want_parents(now, is_sparse, cx.address(), &mut self.parents);
        }
        let mut turns = match &mut self.place {
            Place::Head(head) => head.overlay_mut().turns(now, cx.tuning(), grantor),
            Place::Member(member) => member.turns(now, cx),
            Place::Joining { .. } => Vec::new(),
        };
        for address in self.parents.take_due(now) {
            if turns.iter().all(|turn| turn.address != address) {
                turns.push(Turn::plain(address));
            }
        }
        turns
    }

    /// The city's counts, if this edge is its head and they are due. `own` says whether this edge is confirmed,
    /// and what it has applied.
    pub fn take_row(
        &mut self,
        now: Time,
        config: &Config,
        own: impl FnOnce() -> (bool, Progress),
    ) -> Option<CityRow> {
        let Place::Head(head) = &mut self.place else { return None };
        head.is_row_due(now).then(|| head.take_row(now, config, own()))
    }
}
