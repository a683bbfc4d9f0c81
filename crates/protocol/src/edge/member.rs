//! An edge that follows its city's head.

use std::net::SocketAddr;
use std::time::Duration;

use arrayvec::ArrayVec;
use larkspur_purge::Time;

use super::roll_call::RollCall;
use super::sponsors::Sponsors;
use crate::Network;
use crate::contact::{Cadence, Contact};
use crate::node::{Node, TICK};
use crate::repair::Source;
use crate::wire::{ALL_STREAMS, Answer, Ask, CityView, MemberReport, Placement};

const HEAD: Cadence = Cadence { interval: Duration::from_millis(100), retry: Duration::from_millis(25) };
/// Deputies watch more closely, so that one is head by the time the others turn to it.
const HEAD_AS_DEPUTY: Cadence = Cadence { interval: Duration::from_millis(40), retry: TICK };
/// The head's silence is checked with other members from here on.
const DOUBT: Duration = Duration::from_millis(60);
/// If nobody has vouched for it by now, every deputy is asked.
const ROLL_CALL: Duration = Duration::from_millis(90);
/// A deputy takes over when neither it nor anyone it asks has heard the head for this long. The others
/// turn to it at the same time, and give each deputy as long again.
const GIVE_UP: Duration = Duration::from_millis(140);
/// A member that alone cannot hear the head gives up too in the end, well before its lease does.
const GIVE_UP_ALONE: Duration = Duration::from_secs(3);
const PARENT: Cadence = Cadence { interval: Duration::from_millis(300), retry: Duration::from_millis(40) };

pub(super) enum Change {
    /// Become head after this one, whose last view this is.
    Succeed(SocketAddr, Box<CityView>),
    /// Nobody in the line of succession answers, so join afresh, through these too.
    Rejoin(Vec<SocketAddr>),
}

pub(super) struct Member {
    head: Contact,
    view: Option<Box<CityView>>,
    /// How many of the view's deputies have been tried since it came.
    deputies_tried: usize,
    /// The head that gave the view.
    last_head: SocketAddr,
    /// When another member last said that it still hears the head.
    vouched_for: Time,
    roll_call: Option<RollCall>,
    parents: ArrayVec<Contact, 2>,
    next_gossip: Time,
}

impl Member {
    pub fn new(head: SocketAddr) -> Self {
        Self {
            head: Contact::new(head),
            view: None,
            deputies_tried: 0,
            last_head: head,
            vouched_for: Time::ZERO,
            roll_call: None,
            parents: ArrayVec::new(),
            next_gossip: Time::ZERO,
        }
    }

    /// The head, unless there is reason to doubt it.
    pub fn trusted_head(&self, now: Time) -> Option<SocketAddr> {
        (self.head.last_answered().is_some() && !self.head.is_overdue(now, TICK)).then_some(self.head.address)
    }

    pub fn is_deputy(&self, own: SocketAddr) -> bool {
        self.view.as_ref().is_some_and(|view| view.deputies.contains(&own))
    }

    pub fn parents(&self) -> Vec<SocketAddr> {
        self.parents.iter().map(|parent| parent.address).collect()
    }

    /// Any node in the city is about as near as the head.
    pub fn source(&self, address: SocketAddr) -> Source {
        Source { address, ..self.head.source() }
    }

    pub fn jitter(&self) -> Duration {
        self.head.jitter()
    }

    pub fn repair_source(&self, tries: u8) -> Option<Source> {
        let view = self.view.as_ref()?;
        Some(
            self.source(
                *view.parents.first().filter(|_| tries.is_multiple_of(2)).unwrap_or(&view.gossip_peer),
            ),
        )
    }

    /// Whom to ask while the parent is silent.
    pub fn stand_in(&self, tries: u32) -> Option<SocketAddr> {
        let view = self.view.as_ref()?;
        Some(*view.parents.get(1).filter(|_| tries.is_multiple_of(2)).unwrap_or(&view.gossip_peer))
    }

    pub fn excuse_silence(&mut self) {
        self.head.excuse();
        self.roll_call = None;
    }

    pub fn hear(&mut self, now: Time, from: SocketAddr, answer: &mut Answer, node: &mut Node) {
        let asked = answer.nonce.sent;
        self.parents
            .iter_mut()
            .filter(|parent| parent.address == from)
            .for_each(|parent| parent.answered(now, asked));
        let is_deputy = self.is_deputy(from);
        self.roll_call.iter_mut().filter(|_| is_deputy).for_each(|roll_call| roll_call.hear(from));
        // Whoever gives a placement knows of a head.
        self.roll_call.take_if(|_| answer.placement.is_some());
        match answer.placement.take() {
            Some(Placement::Redirect(head)) if head == self.head.address => self.vouched_for = asked,
            // A witness that has just taken over.
            Some(Placement::View(_)) if from != self.head.address => self.head = Contact::new(from),
            _ if from != self.head.address => {}
            Some(Placement::View(view)) => {
                self.head.answered(now, asked);
                node.neighbours.clone_from(&view.neighbours);
                (self.view, self.deputies_tried, self.last_head) = (Some(view), 0, from);
            }
            Some(Placement::Redirect(head)) if head != node.config.address => {
                self.head = Contact::new(head);
                self.deputies_tried = 0;
            }
            _ => {}
        }
    }

    pub fn tick(
        &mut self,
        now: Time,
        node: &mut Node,
        sponsors: &mut Sponsors,
        network: &mut impl Network,
    ) -> Option<Change> {
        let own = node.config.address;
        let cadence = if self.is_deputy(own) && self.deputies_tried == 0 { HEAD_AS_DEPUTY } else { HEAD };
        let patience =
            if self.last_head == self.head.address && self.view.is_some() { GIVE_UP } else { 2 * GIVE_UP };
        let is_vouched_for = now - self.vouched_for <= GIVE_UP;
        if !is_vouched_for && self.head.is_overdue(now, ROLL_CALL) {
            self.roll_call.get_or_insert_with(|| RollCall::new(now));
        }
        while self.head.is_overdue(now, if is_vouched_for { GIVE_UP_ALONE } else { patience })
            || self.awaits_absent_deputy(now, own)
        {
            if let Some(change) = self.turn_to_next_deputy(own) {
                return Some(change);
            }
        }
        sponsors.choose(now, Some(self.head.address));
        node.supplier = self.view.as_ref().map(|view| self.source(view.catch_up_source));

        let mut due: ArrayVec<SocketAddr, 6> = self.adopt_parents(node).into_iter().collect();
        let others = self.parents.iter_mut().filter(|parent| parent.address != self.head.address);
        due.extend(others.filter_map(|parent| parent.take_turn(now, PARENT).then_some(parent.address)));
        if self.head.take_turn(now, cadence) {
            due.push(self.head.address);
        }
        if let Some(view) = self.view.as_ref().filter(|_| self.next_gossip <= now) {
            self.next_gossip = now + Duration::from_millis(node.config.tuning.gossip_ms) - TICK / 2;
            due.push(view.gossip_peer);
        }
        for to in due {
            let ward = sponsors.report_for(now, to, node);
            node.send_ask(to, Ask { ward, ..self.ask(now, node, to) }, network);
        }
        let deputies = self.view.as_ref().map_or(&[][..], |view| &view.deputies);
        let is_doubted = self.roll_call.is_some() || self.head.is_overdue(now, DOUBT);
        let drawn = is_doubted.then(|| node.rng.choice(deputies)).flatten();
        let is_called =
            |deputy: &SocketAddr| self.roll_call.as_ref().is_some_and(|call| call.calls(now, *deputy));
        for &witness in
            deputies.iter().filter(|&deputy| *deputy != own && (drawn == Some(deputy) || is_called(deputy)))
        {
            node.send_ask(
                witness,
                Ask { member: Some(self.report(now, node)), ..self.ask(now, node, witness) },
                network,
            );
        }
        sponsors.report_to_former(now, node, |node, to| self.ask(now, node, to), network);
        None
    }

    fn report(&self, now: Time, node: &Node) -> MemberReport {
        MemberReport {
            confirmed: node.lease.is_valid(now),
            table_version: node.table.installed(),
            frames_repaired: node.counters.frames_repaired,
        }
    }

    fn ask(&self, now: Time, node: &Node, to: SocketAddr) -> Ask {
        Ask {
            subscribe: if self.parents.iter().any(|parent| parent.address == to) { ALL_STREAMS } else { 0 },
            member: (to == self.head.address).then(|| self.report(now, node)),
            ..node.plain_ask(now)
        }
    }

    /// Takes the parents that the view names, and returns those that were dropped, which must be told.
    fn adopt_parents(&mut self, node: &Node) -> ArrayVec<SocketAddr, 2> {
        let count = if node.config.tuning.push { 1 + usize::from(node.sparse) } else { 0 };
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
            if self.parents.iter().all(|parent| parent.address != address) {
                self.parents.push(Contact::new(address));
                if address == self.head.address {
                    self.head.ask_soon();
                }
            }
        }
        dropped
    }

    fn awaits_absent_deputy(&self, now: Time, own: SocketAddr) -> bool {
        let line =
            self.view.as_ref().and_then(|view| view.deputies.get(self.deputies_tried.checked_sub(1)?..));
        self.roll_call
            .as_ref()
            .zip(line)
            .is_some_and(|(roll_call, line)| roll_call.passes_over_first(now, line, own))
    }

    fn turn_to_next_deputy(&mut self, own: SocketAddr) -> Option<Change> {
        let Some(view) = &self.view else { return Some(Change::Rejoin(Vec::new())) };
        match view.deputies.get(self.deputies_tried) {
            None => Some(Change::Rejoin(view.deputies.to_vec())),
            Some(&deputy) if deputy == own => Some(Change::Succeed(self.last_head, view.clone())),
            Some(&deputy) => {
                self.head = Contact::new(deputy);
                self.deputies_tried += 1;
                None
            }
        }
    }
}
