//! An edge that follows its city's head, and watches for that head's death.

use std::net::SocketAddr;
use std::time::Duration;

use arrayvec::ArrayVec;
use larkspur_types::Time;

use super::standby_probe::StandbyProbe;
use crate::contact::{Contact, Source, Turn};
use crate::context::Context;
use crate::event::{Event, HeadCause};
use crate::timing::{
    ASK_HEAD, ASK_HEAD_AS_STANDBY, ASK_RELAY, HEAD_DEAD_AFTER, HEAD_SUSPECT_AFTER,
    MEMBER_GIVES_UP_ALONE_AFTER, NEW_HEAD_DEAD_AFTER, PROBE_STANDBYS_AFTER, TICK,
};
use crate::wire::{CityView, Placement, StreamMask, Subscription};

pub(super) enum Change {
    /// Take over from this head, which gave this view last.
    Succeed(SocketAddr, Box<CityView>),
    /// No standby answers, so join afresh, and ask these nodes too.
    Rejoin(Vec<SocketAddr>),
}

pub(super) struct Member {
    head: Contact,
    view: Option<Box<CityView>>,
    /// How many of the view's standbys have been tried since it came.
    standbys_tried: usize,
    /// The head that gave the view.
    last_head: SocketAddr,
    /// When this member last sent an indirect probe to a standby that still hears the head.
    heard_indirectly: Time,
    probe: Option<StandbyProbe>,
    parents: ArrayVec<Contact, 2>,
    next_gossip: Time,
}

impl Member {
    pub fn new(head: SocketAddr) -> Self {
        Self {
            head: Contact::new(head),
            view: None,
            standbys_tried: 0,
            last_head: head,
            heard_indirectly: Time::ZERO,
            probe: None,
            parents: ArrayVec::new(),
            next_gossip: Time::ZERO,
        }
    }

    pub fn head(&self) -> SocketAddr {
        self.head.address
    }

    /// The head, unless there is reason to doubt it.
    pub fn trusted_head(&self, now: Time) -> Option<SocketAddr> {
        (self.head.last_answered().is_some() && !self.head.is_overdue(now, TICK)).then_some(self.head.address)
    }

    pub fn is_standby(&self, address: SocketAddr) -> bool {
        self.view.as_ref().is_some_and(|view| view.standbys.contains(&address))
    }

    pub fn parents(&self) -> Vec<SocketAddr> {
        self.parents.iter().map(|parent| parent.address).collect()
    }

    fn has_parent(&self, address: SocketAddr) -> bool {
        self.parents.iter().any(|parent| parent.address == address)
    }

    pub fn subscription(&self, parent: SocketAddr) -> Subscription {
        let Some(view) = self.view.as_ref().filter(|_| self.has_parent(parent)) else {
            return Subscription::default();
        };
        let spare = if view.parents.get(1) == Some(&parent) { StreamMask::MAX } else { 0 };
        Subscription { streams: StreamMask::MAX, slack: view.slack, spare }
    }

    /// Any node in the city is about as near as the head.
    pub fn source(&self, address: SocketAddr) -> Source {
        Source { address, ..self.head.source() }
    }

    pub fn jitter(&self) -> Duration {
        self.head.jitter()
    }

    pub fn catch_up_source(&self) -> Option<Source> {
        self.view.as_ref().map(|view| self.source(view.catch_up_source))
    }

    /// The first parent and the gossip peer, in turn.
    pub fn repair_source(&self, tries: u8) -> Option<Source> {
        let view = self.view.as_ref()?;
        let parent = view.parents.first().filter(|_| tries.is_multiple_of(2));
        Some(self.source(*parent.unwrap_or(&view.gossip_peer)))
    }

    /// Whom to ask while the first parent is silent: the spare parent and the gossip peer, in turn.
    pub fn tail_probe_target(&self, tries: u32) -> Option<SocketAddr> {
        let view = self.view.as_ref()?;
        Some(*view.parents.get(1).filter(|_| tries.is_multiple_of(2)).unwrap_or(&view.gossip_peer))
    }

    pub fn excuse_silence(&mut self) {
        self.head.excuse();
        self.probe = None;
    }

    /// Takes the answer to an ask that was sent at `asked`. Returns the view, if the head has given a new one.
    pub fn hear(
        &mut self,
        now: Time,
        (from, asked): (SocketAddr, Time),
        placement: Option<Placement>,
        cx: &mut Context,
    ) -> Option<&CityView> {
        self.parents
            .iter_mut()
            .filter(|parent| parent.address == from)
            .for_each(|parent| parent.answered(now, asked));
        let is_standby = self.is_standby(from);
        self.probe.iter_mut().filter(|_| is_standby).for_each(|probe| probe.hear(from));
        // Whoever gives a placement knows of a live head, so no standby need take over.
        self.probe.take_if(|_| placement.is_some());
        match placement? {
            Placement::Redirect(head) if head == self.head.address => self.heard_indirectly = asked,
            // A standby that was probed has just taken over.
            Placement::View(_) if from != self.head.address => {
                self.follow(now, from, HeadCause::Redirected, cx)
            }
            Placement::View(view) => {
                self.head.answered(now, asked);
                (self.standbys_tried, self.last_head) = (0, from);
                return Some(self.view.insert(view));
            }
            Placement::Redirect(head) if from == self.head.address && head != cx.address() => {
                self.follow(now, head, HeadCause::Redirected, cx);
                self.standbys_tried = 0;
            }
            Placement::Redirect(_) => {}
        }
        None
    }

    fn follow(&mut self, now: Time, head: SocketAddr, cause: HeadCause, cx: &mut Context) {
        self.head = Contact::new(head);
        cx.events.emit(now, Event::HeadChanged { head: Some(head), cause });
    }

    /// Turns to the next standby if the head is dead. Returns what to become if this edge stops being a member.
    pub fn review(&mut self, now: Time, cx: &mut Context) -> Option<Change> {
        let is_heard_indirectly = now - self.heard_indirectly <= HEAD_DEAD_AFTER;
        let patience = match () {
            () if is_heard_indirectly => MEMBER_GIVES_UP_ALONE_AFTER,
            () if self.last_head == self.head.address && self.view.is_some() => HEAD_DEAD_AFTER,
            () => NEW_HEAD_DEAD_AFTER,
        };
        if !is_heard_indirectly && self.head.is_overdue(now, PROBE_STANDBYS_AFTER) {
            self.probe.get_or_insert_with(|| StandbyProbe::new(now));
        }
        while self.head.is_overdue(now, patience) || self.awaits_absent_standby(now, cx.address()) {
            let Some(view) = &self.view else { return Some(Change::Rejoin(Vec::new())) };
            match view.standbys.get(self.standbys_tried) {
                None => return Some(Change::Rejoin(view.standbys.to_vec())),
                Some(&standby) if standby == cx.address() => {
                    return Some(Change::Succeed(self.last_head, view.clone()));
                }
                Some(&standby) => self.follow(now, standby, HeadCause::HeadSilent, cx),
            }
            self.standbys_tried += 1;
        }
        None
    }

    fn awaits_absent_standby(&self, now: Time, own: SocketAddr) -> bool {
        let line =
            self.view.as_ref().and_then(|view| view.standbys.get(self.standbys_tried.checked_sub(1)?..));
        self.probe.as_ref().zip(line).is_some_and(|(probe, line)| probe.passes_over_first(now, line, own))
    }

    /// The asks that are due: to parents old and new, the head, the gossip peer, and standbys if the head is suspect.
    pub fn turns(&mut self, now: Time, is_sparse: bool, cx: &mut Context) -> Vec<Turn> {
        let (own, parents) = (cx.address(), if cx.tuning().push { 1 + usize::from(is_sparse) } else { 0 });
        let mut turns: Vec<_> = self.adopt_parents(parents).into_iter().map(Turn::plain).collect();
        let relays = self.parents.iter_mut().filter(|parent| parent.address != self.head.address);
        turns.extend(
            relays.filter_map(|relay| relay.take_turn(now, ASK_RELAY).then(|| Turn::plain(relay.address))),
        );
        let cadence =
            if self.is_standby(own) && self.standbys_tried == 0 { ASK_HEAD_AS_STANDBY } else { ASK_HEAD };
        if self.head.take_turn(now, cadence) {
            turns.push(Turn::plain(self.head.address));
        }
        let Some(view) = &self.view else { return turns };
        if self.next_gossip <= now {
            self.next_gossip = now + Duration::from_millis(cx.tuning().gossip_ms) - TICK / 2;
            turns.push(Turn::plain(view.gossip_peer));
        }

        let is_suspect = self.probe.is_some() || self.head.is_overdue(now, HEAD_SUSPECT_AFTER);
        let drawn = is_suspect.then(|| cx.rng.choice(&view.standbys[..]).copied()).flatten();
        let is_probed = |standby| {
            drawn == Some(standby) || self.probe.as_ref().is_some_and(|probe| probe.awaits(now, standby))
        };
        let probed = view.standbys.iter().copied().filter(|&standby| standby != own && is_probed(standby));
        turns.extend(probed.map(|standby| Turn { is_probe: true, ..Turn::plain(standby) }));
        turns
    }

    /// Takes up to `count` of the parents that the view names. Returns those that were dropped, which must be told.
    fn adopt_parents(&mut self, count: usize) -> ArrayVec<SocketAddr, 2> {
        let named: ArrayVec<_, 2> =
            self.view.iter().flat_map(|view| &view.parents).copied().take(count).collect();
        let dropped = self
            .parents
            .iter()
            .map(|parent| parent.address)
            .filter(|address| !named.contains(address))
            .collect();
        self.parents.retain(|parent| named.contains(&parent.address));
        for address in named {
            if !self.has_parent(address) {
                self.parents.push(Contact::new(address));
                if address == self.head.address {
                    self.head.ask_soon();
                }
            }
        }
        dropped
    }
}
