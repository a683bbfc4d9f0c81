//! How an edge comes by its place: it joins, takes over as head, or steps down.

use std::net::SocketAddr;

use larkspur_types::Time;

use super::head::Head;
use super::member::{Change, Member};
use super::{Membership, Place};
use crate::config::Config;
use crate::context::Context;
use crate::datagram::Network;
use crate::event::{Event, HeadCause};
use crate::timing::ASK_HEAD;
use crate::wire::{Ask, Body, CityId, Join, Placement};

impl Membership {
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
                *next_try = now + ASK_HEAD.interval;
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
}
