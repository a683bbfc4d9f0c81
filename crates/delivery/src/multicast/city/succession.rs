//! How a server finds its head, takes over as head, or steps down.
//!
//! There is no election. Two heads in a city only cost traffic, and the lower-ranked steps down when it hears the other.

use std::net::SocketAddr;

use larkspur_base::timing::{ASK_AS_FEEDER, MEMBER_SILENT_AFTER};
use larkspur_base::{Config, Event, HeadCause, Network};
use larkspur_types::Time;
use larkspur_wire::{Body, CityId, Context, GossipAnswer, GossipAsk, Join, Placement};

use super::tree::CityTree;
use super::{CityState, Membership};
use crate::contact::Contact;

impl Membership {
    pub fn handle_join(
        &mut self,
        now: Time,
        joiner: SocketAddr,
        join: Join,
        message: &[u8],
        cx: &mut Context,
        network: &mut impl Network,
    ) {
        let head = if join.city == CityId::of(&cx.config().city) {
            self.trusted_head()
        } else if let Some(overlay) = &mut self.overlay {
            Some(overlay.welcome(now, join, joiner))
        } else {
            // Only feeders know other cities. The message names the joiner, so the head can answer it directly.
            network.send(self.trusted_head().as_slice(), message);
            None
        };
        if let Some(head) = head {
            cx.events.emit(now, Event::EdgeJoined { server: joiner });
            cx.outbox.send(joiner, &Body::Welcome(head), network);
        }
    }

    pub fn handle_welcome(&mut self, now: Time, from: SocketAddr, head: SocketAddr, cx: &mut Context) {
        // From its own head, that is a summons.
        if self.head().is_some() {
            return self.contacts.ask_soon(from);
        }
        if head != self.address {
            return self.follow(now, head, HeadCause::Joined, cx);
        }
        self.take_over(now, HeadCause::Joined, cx);
        if let Some(overlay) = &mut self.overlay {
            overlay.learn(now, from);
        }
    }

    fn trusted_head(&self) -> Option<SocketAddr> {
        self.head().filter(|_| !self.doubts_head())
    }

    pub(super) fn doubts_head(&self) -> bool {
        matches!(self.standing, CityState::Following(head) if self.contacts.get(head).is_some_and(Contact::is_doubtful))
    }

    /// Returns what to tell an asker that wants a place.
    pub fn hear_ask(
        &mut self,
        now: Time,
        from: SocketAddr,
        ask: &GossipAsk,
        cx: &mut Context,
    ) -> Option<Placement> {
        if let Some(overlay) = &mut self.overlay {
            overlay.hear_ask(now, from, ask);
        }
        if let Some(contact) = self.contacts.get_mut(from) {
            contact.is_alive();
        }
        let report = ask.member.filter(|_| from != self.address)?;
        // A head that asks for a place has stepped down. But a successor goes on asking until it hears that it is one.
        let may_be_old = self.stepped_down.is_some_and(|at| cx.input.came - at < MEMBER_SILENT_AFTER);
        if self.head() == Some(from) && !may_be_old {
            self.hold_lag(now);
            self.take_over(now, HeadCause::HandedOver, cx);
        }
        match &mut self.standing {
            CityState::Head { tree, .. } => {
                let place = tree.hear(from, report)?;
                Some(Placement::View(Box::new(self.view_for(now, place)?)))
            }
            _ => self.head().map(Placement::Redirect),
        }
    }

    /// Takes the placement out of the answer.
    pub fn hear_answer(&mut self, now: Time, from: SocketAddr, answer: &mut GossipAnswer, cx: &mut Context) {
        if let Some(overlay) = &mut self.overlay {
            overlay.hear_answer(now, from, answer);
        }
        let is_from_head = self.head() == Some(from) && !self.is_head();
        let is_heeded = is_from_head || self.doubts_head();
        let is_sign_of_life = match answer.placement.take() {
            Some(Placement::View(view)) if is_heeded => {
                if !is_from_head {
                    self.follow(now, from, HeadCause::Redirected, cx);
                }
                self.take_view(now, *view, cx);
                true
            }
            Some(Placement::Redirect(head))
                if is_heeded && Some(head) != self.head() && head != self.address =>
            {
                self.follow(now, head, HeadCause::Redirected, cx);
                true
            }
            // Otherwise a head that has restarted would go on answering for ever, and place nobody.
            _ => !is_from_head,
        };
        if is_sign_of_life {
            self.contacts.hear_answer(now, from, answer, from == self.address);
        }
    }

    /// Acts on who has fallen silent, and then keeps this server's place up. It is called on every tick.
    pub fn review(&mut self, now: Time, cx: &mut Context, network: &mut impl Network) {
        self.review_lag(now);
        match self.standing {
            CityState::Following(head) if self.contacts.is_lost(now, head) => {
                self.replace_head(now, head, cx)
            }
            CityState::Head { .. } => self.review_own_headship(now, cx),
            _ => {}
        }
        self.review_tree(now, cx);
        self.review_parents(now);
        self.contacts.spared = self.spared_head();
        if let CityState::Head { tree, .. } = &mut self.standing {
            tree.summon()
                .into_iter()
                .for_each(|to| cx.outbox.send(to, &Body::Welcome(self.address), network));
        }
        if let CityState::Joining { next_try, dead_head } = &mut self.standing
            && *next_try <= now
        {
            *next_try = now + ASK_AS_FEEDER.interval;
            let Config { seeds, city, .. } = cx.config();
            let join = Body::Join(Join { city: CityId::of(city), dead_head: *dead_head });
            let acquaintances = self.view.iter().flat_map(|view| view.neighbours.iter().chain(&view.line));
            let to = cx.config().present_intakes().chain(seeds.iter().chain(acquaintances).copied());
            network.send(&Vec::from_iter(to.filter(|&it| it != self.address)), cx.outbox.encode(&join, &[]));
        }
    }

    fn replace_head(&mut self, now: Time, head: SocketAddr, cx: &mut Context) {
        let mut ahead = self.line().iter().take_while(|&&other| other != self.address);
        let is_next = ahead.all(|&other| self.contacts.is_lost(now, other));
        let has_waited =
            self.contacts.get(head).is_some_and(|it| it.has_been_lost_for(now, MEMBER_SILENT_AFTER));
        // Pushes show that a feeder lives, and that one takes over if need be. The silence may be this machine's own.
        let is_fed = now - self.last_pushed < MEMBER_SILENT_AFTER;
        if is_next && self.is_in_line() {
            self.take_over(now, HeadCause::HeadSilent, cx);
        } else if is_next && !is_fed || has_waited {
            self.standing = CityState::Joining { next_try: now, dead_head: Some(head).filter(|_| !is_fed) };
            cx.events.emit(now, Event::HeadChanged { head: None, cause: HeadCause::NoSuccessor });
        }
    }

    fn review_own_headship(&mut self, now: Time, cx: &mut Context) {
        let city = CityId::of(&cx.config().city);
        let rival = self.overlay().and_then(|overlay| overlay.heads_of(now, city).max());
        if let Some((_, rival)) = rival.filter(|&(rank, _)| Some(rank) > self.rank(cx)) {
            self.follow(now, rival, HeadCause::Outranked, cx);
        } else if let Some(deputy) = self.tree().and_then(CityTree::better_head) {
            self.stepped_down = Some(now);
            self.follow(now, deputy, HeadCause::Unfit, cx);
        }
    }

    fn follow(&mut self, now: Time, head: SocketAddr, cause: HeadCause, cx: &mut Context) {
        self.standing = CityState::Following(head);
        self.contacts.forget(head);
        cx.events.emit(now, Event::HeadChanged { head: Some(head), cause });
    }

    /// The tree starts empty, and fills as members find the new head. Until then they keep their parents.
    fn take_over(&mut self, now: Time, cause: HeadCause, cx: &mut Context) {
        let (term, way) =
            self.view.as_ref().map_or((0, 0), |view| (view.term.saturating_add(1), view.way.index));
        self.standing = CityState::Head {
            term,
            tree: Box::new(CityTree::new(self.address, self.machine, cx.tuning(), way)),
        };
        cx.events.emit(now, Event::HeadChanged { head: Some(self.address), cause });
        self.set_feeder(now, true, cx);
        // The last head, or another of the line, may be head too. Only what it says from now on counts.
        if let Some((overlay, view)) = self.overlay.as_mut().zip(self.view.as_ref()) {
            view.line.iter().for_each(|&other| overlay.relearn(now, other));
        }
        self.review_tree(now, cx);
    }
}
