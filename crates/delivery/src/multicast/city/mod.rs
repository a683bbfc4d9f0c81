//! A server's place in its city.
//!
//! One of the feeders is the *head*. It keeps the [`CityTree`], and gives each server a *view* that names its parents.
//! No frame waits for the head: a server goes on by its last view until it gets another, from whichever head.

mod contacts;
mod sources;
mod succession;
mod tree;

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::time::Duration;

use larkspur_base::timing::SUCCESSOR_KEPT_FOR;
use larkspur_base::{Event, InputCursor};
use larkspur_push::Spacing;
use larkspur_types::Time;
use larkspur_wire::{CityView, Context, MemberReport, OverlayRole, Profile, Rank, WAYS};

use super::overlay::Overlay;
use crate::contact::Contact;
use crate::lag::OwnLag;
use crate::multicast::Role;
use contacts::CityContacts;
use tree::{CityTree, HEAD};

enum CityState {
    Joining { next_try: Time, dead_head: Option<SocketAddr> },
    Following(SocketAddr),
    Head { term: u32, tree: Box<CityTree> },
}

pub struct Membership {
    address: SocketAddr,
    machine: u64,
    standing: CityState,
    view: Option<CityView>,
    /// The head feeds a member for as long as that reaches none of its parents.
    stand_in: Option<SocketAddr>,
    /// When the view last named other parents.
    parents_changed: Time,
    /// The parent that pushed last, and so is the likeliest to be awake.
    last_pusher: Option<SocketAddr>,
    last_pushed: Time,
    /// Those that still push to this server, though it wants nothing of them.
    strays: BTreeSet<SocketAddr>,
    contacts: CityContacts,
    /// Only a feeder has one.
    overlay: Option<Box<Overlay>>,
    lag: OwnLag,
    /// Until then it reports no more lag than it had when it took a duty over.
    held_lag_ms: (Time, u8),
    /// When it last handed its place as head over.
    stepped_down: Option<Time>,
    is_leaving: bool,
}

impl Membership {
    pub fn new(now: Time, cx: &Context) -> Self {
        Self {
            address: cx.address(),
            machine: cx.config().machine,
            standing: CityState::Joining { next_try: now, dead_head: None },
            view: None,
            stand_in: None,
            parents_changed: now,
            last_pusher: None,
            last_pushed: Time::ZERO,
            strays: BTreeSet::new(),
            contacts: CityContacts::default(),
            overlay: None,
            lag: OwnLag::new(now),
            held_lag_ms: (now, 0),
            stepped_down: None,
            is_leaving: false,
        }
    }

    pub fn head(&self) -> Option<SocketAddr> {
        match self.standing {
            CityState::Joining { .. } => None,
            CityState::Following(head) => Some(head),
            CityState::Head { .. } => Some(self.address),
        }
    }

    pub fn is_head(&self) -> bool {
        self.tree().is_some()
    }

    /// How many servers the city has, if this is its head.
    pub fn members(&self) -> Option<usize> {
        Some(self.tree()?.addresses().len())
    }

    pub fn is_feeder(&self) -> bool {
        self.overlay.is_some()
    }

    /// The head is first.
    pub fn feeders(&self) -> &[SocketAddr] {
        self.view.as_ref().map_or(&[], CityView::feeders)
    }

    /// Those who carry this server's asks for leases. It may be one of them.
    pub fn couriers(&self) -> &[SocketAddr] {
        self.view.as_ref().map_or(&[], |view| &view.couriers)
    }

    pub(crate) fn is_courier(&self) -> bool {
        self.couriers().contains(&self.address)
    }

    /// About how long a member waits for its next push while every stream is busy.
    pub(crate) fn push_spacing(&self) -> Duration {
        let spacings = self.view.iter().flat_map(|view| &view.spacings);
        spacings.map(|spacing| spacing.duration()).min().unwrap_or_default()
    }

    pub fn is_in_line(&self) -> bool {
        self.line().contains(&self.address)
    }

    fn line(&self) -> &[SocketAddr] {
        self.view.as_ref().map_or(&[], |view| &view.line)
    }

    fn tree(&self) -> Option<&CityTree> {
        if let CityState::Head { tree, .. } = &self.standing { Some(tree) } else { None }
    }

    /// A relay is a leaf that has subscribers, which only the push knows.
    pub fn role(&self) -> Role {
        match self.head() {
            _ if self.is_feeder() => Role::Feeder,
            Some(_) => Role::Leaf,
            None => Role::Joining,
        }
    }

    pub fn overlay(&self) -> Option<&Overlay> {
        self.overlay.as_deref()
    }

    pub fn overlay_mut(&mut self) -> Option<&mut Overlay> {
        self.overlay.as_deref_mut()
    }

    /// Only a feeder has one.
    pub fn profile(&self, cx: &Context) -> Option<Profile> {
        let (overlay, view) = self.overlay().zip(self.view.as_ref())?;
        let role = OverlayRole::Feeder { way: view.way, rank: self.rank(cx) };
        Some(overlay.profile(role))
    }

    fn rank(&self, cx: &Context) -> Option<Rank> {
        let CityState::Head { term, tree } = &self.standing else { return None };
        Some(Rank { following: tree.following(), term: *term, incarnation: cx.incarnation() })
    }

    /// How long every datagram lies in this server's socket just now.
    pub fn queue(&self) -> Duration {
        self.lag.queue()
    }

    /// A server asks itself, and so sees a queue before its socket too.
    fn queue_before_socket(&self) -> Duration {
        self.contacts.get(self.address).map_or(Duration::ZERO, |own| own.round_trip() / 2)
    }

    fn review_lag(&mut self, now: Time) {
        self.lag.tick(now, self.queue_before_socket());
        self.contacts.queue = self.lag.queue();
        if let Some(overlay) = &mut self.overlay {
            overlay.lag = self.lag;
        }
    }

    /// The duty itself may be what made the last holder lag, and then passing it on again and again only adds work.
    fn hold_lag(&mut self, now: Time) {
        self.held_lag_ms = (now + SUCCESSOR_KEPT_FOR, self.lag.millis());
    }

    fn suspect(&self) -> Option<SocketAddr> {
        let mut parents = self.view.iter().flat_map(|view| &view.parents).copied();
        parents.find(|&parent| self.contacts.get(parent).is_some_and(Contact::is_doubtful))
    }

    /// A member of a large city asks its head seldom while all is well.
    fn spared_head(&self) -> Option<(SocketAddr, Duration)> {
        let (head, view) = self.head().zip(self.view.as_ref())?;
        let is_well = !self.is_leaving && !self.doubts_head() && self.suspect().is_none();
        let may_rest = is_well && view.line.first() == Some(&head) && !view.parents.contains(&head);
        Some((head, Duration::from_millis(view.rest_ms.filter(|_| may_rest)?.into())))
    }

    fn report(&self, now: Time) -> MemberReport {
        let is_isolated = self.overlay().is_some_and(Overlay::is_isolated);
        let (held_until, held_ms) = self.held_lag_ms;
        let lag_ms = self.lag.millis().min(if now < held_until { held_ms } else { u8::MAX });
        MemberReport {
            machine: self.machine,
            lag_ms: if self.is_leaving || is_isolated { u8::MAX } else { lag_ms },
            queue_ms: (self.queue() + self.queue_before_socket()).as_millis().try_into().unwrap_or(u8::MAX),
            suspect: self.suspect(),
            is_connected: self.overlay().is_some_and(Overlay::is_connected),
        }
    }

    /// What the head tells the server at `place`.
    fn view_for(&self, now: Time, place: usize) -> Option<CityView> {
        let (CityState::Head { term, tree }, Some(overlay)) = (&self.standing, &self.overlay) else {
            return None;
        };
        // A relay sends when the parent on its own way does. Its timer is only for when that one fails.
        let stretch = if tree.is_fed_by_relays(place) { 1.5 } else { 1.0 };
        let spacings = overlay.city_spacings().iter().map(|it| Spacing::new(it.duration().mul_f32(stretch)));
        let stand_in = |stream| Some(overlay.stand_in(now, stream, place % WAYS)?.address);
        let streams = if place < WAYS || tree.is_fed_by_relays(place) { 0 } else { spacings.len() as u8 };
        Some(CityView {
            term: *term,
            rest_ms: tree.rest(place).map(|rest| rest.as_millis() as u16),
            parents: tree.parents(place),
            way: tree.way(place),
            spacings: spacings.collect(),
            couriers: tree.couriers(place),
            line: tree.line(),
            is_one_machine: tree.has_feeders_on_one_machine(),
            peer: tree.peer(place),
            neighbours: overlay.neighbours().clone(),
            stand_ins: (0..streams).map(stand_in).collect(),
            stub_link_bytes_per_s: overlay.stub_link_bytes_per_s(),
        })
    }

    fn take_view(&mut self, now: Time, view: CityView, cx: &mut Context) {
        if self.view.as_ref().is_none_or(|old| old.parents != view.parents) {
            self.parents_changed = now;
            view.parents.iter().for_each(|&parent| self.contacts.ask_soon(parent));
        }
        let is_feeder = view.parents.contains(&self.address);
        if is_feeder && !self.is_feeder() && self.view.is_some() {
            self.hold_lag(now);
        }
        self.view = Some(view);
        self.set_feeder(now, is_feeder, cx);
    }

    fn set_feeder(&mut self, now: Time, is_feeder: bool, cx: &mut Context) {
        if is_feeder != self.is_feeder() {
            self.overlay = is_feeder.then(|| Box::new(Overlay::new(now, cx.config(), None)));
            cx.counters.role_changes += 1;
            cx.events.emit(now, Event::FeederChanged { is_feeder });
        }
        if let Some((overlay, view)) = self.overlay.as_mut().zip(self.view.as_ref()) {
            overlay.follow_view(now, view);
        }
    }

    /// The head takes its own view from the tree, like any other server.
    fn review_tree(&mut self, now: Time, cx: &mut Context) {
        let report = self.report(now);
        let CityState::Head { tree, .. } = &mut self.standing else { return };
        tree.hear(self.address, report);
        tree.review(self.lag.queue());
        if let Some(view) = self.view_for(now, HEAD) {
            self.take_view(now, view, cx);
        }
    }

    pub fn hear_input(&mut self, now: Time, input: &InputCursor) {
        self.lag.hear_input(now, input);
    }

    pub fn woke_late(&mut self, late: Duration) {
        self.lag.woke_late(late);
    }

    pub fn handle_leave(&mut self, leaver: SocketAddr) {
        if let CityState::Head { tree, .. } = &mut self.standing {
            tree.remove(leaver);
        }
    }

    /// From now on this server sheds its duties, and takes no new ones.
    pub fn begin_leaving(&mut self, now: Time) {
        if std::mem::replace(&mut self.is_leaving, true) {
            return;
        }
        if let Some(overlay) = &mut self.overlay {
            overlay.begin_leaving(now);
        }
        if let Some(head) = self.head() {
            self.contacts.ask_soon(head);
        }
    }
}
