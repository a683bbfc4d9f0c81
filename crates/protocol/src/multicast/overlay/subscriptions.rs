//! Turns each stream's choice of parents into subscriptions, and into the routes that other cities are shown.

use std::net::SocketAddr;
use std::time::Duration;

use arrayvec::ArrayVec;
use larkspur_types::Time;

use super::Overlay;
use super::peers::Peer;
use super::routes::{Candidate, Choice, ONE_MACHINE_US, handicap_us, toll_us, usable_route};
use crate::config::Tuning;
use crate::context::Context;
use crate::event::{Event, RouteCause};
use crate::position::PerIntake;
use crate::timing::{
    BACKUP_SPACING, BEAT, DEADLINE, HOUSEKEEPING_INTERVAL, LEAST_SPACING, LONGEST_QUEUE, URGENT_SPACING,
};
use crate::wire::{Advice, Feed, LinkState, OverlayRole, Profile, Route, Spacing, Subscription};

impl Overlay {
    pub fn parents(&self, stream: u8) -> &[SocketAddr] {
        &self.choices[usize::from(stream)].parents
    }

    pub fn all_parents(&self) -> impl Iterator<Item = SocketAddr> {
        self.peers.all.values().filter(|peer| !peer.subscription.is_empty()).map(|peer| peer.contact.address)
    }

    pub fn profile(&self, role: OverlayRole) -> Profile {
        let risk_us = ONE_MACHINE_US * u32::from(self.is_one_machine);
        let routes = (0..).zip(&self.choices).map(|(stream, choice)| {
            if self.own_stream == Some(stream) {
                return Some(Route { cost_us: 0, transit: ArrayVec::new() });
            }
            let route = choice.route.clone()?;
            Some(Route { cost_us: route.cost_us.saturating_add(risk_us), ..route })
        });
        Profile {
            city: self.city,
            role,
            routes: routes.collect(),
            link: self.link,
            is_one_machine: self.is_one_machine,
        }
    }

    /// For each stream, the time between a parent's datagrams inside this city.
    pub fn city_spacings(&self) -> &[Spacing] {
        &self.city_spacings
    }

    /// Chooses parents afresh if it is time, and works out what to ask of each. `is_urgent` says whether a city
    /// that this node feeds wants a stream at once.
    pub fn revise(&mut self, now: Time, is_urgent: impl Fn(u8) -> bool, cx: &mut Context) {
        let link = self.health.state(now);
        let mut firsts = self.choices.iter().filter_map(|choice| choice.parents.first());
        let is_failing = |parent| self.reach(now, parent).is_none() || self.doubts(now, parent);
        let has_failing_parent = firsts.any(|&parent| is_failing(parent));
        if now < self.next_choice && link == self.link && !has_failing_parent {
            return;
        }
        self.next_choice = now + HOUSEKEEPING_INTERVAL;
        let is_silent =
            |parent: &SocketAddr| self.peers.all.get(parent).is_some_and(|it| it.contact.is_lost(now));
        let firsts = Vec::from_iter(self.choices.iter().filter_map(|choice| choice.parents.first().copied()));
        if firsts.iter().any(is_silent) {
            self.peers.call_roll(now, |address| firsts.contains(&address));
        }
        if std::mem::replace(&mut self.link, link) != link {
            cx.events.emit(now, Event::LinkChanged { link });
            self.tell_children(now);
        }
        let has_route = |&&intake: &&u8| Some(intake) == self.own_stream || !self.parents(intake).is_empty();
        let is_cut_off = 2 * self.peers.present.iter().filter(has_route).count() <= self.peers.present.len();
        self.peers.review(now, self.city, is_cut_off);
        let choices = self.choose(now, if self.is_thin() { 1 } else { cx.tuning().parents.max(1).into() });
        self.announce(now, &choices, cx);
        self.city_spacings = choices.iter().map(|choice| city_spacing(choice, cx.tuning())).collect();
        self.choices = choices;
        if cx.tuning().push {
            self.note_parents(now);
            self.renew_subscriptions(now, is_urgent);
        }
    }

    /// Whether a peer has stopped both pushing and answering. A thin link has no room to act on that.
    fn doubts(&self, now: Time, address: SocketAddr) -> bool {
        let is_silent = |peer: &Peer| peer.contact.is_doubtful() && now - peer.heard > LONGEST_QUEUE;
        !self.is_thin() && self.peers.all.get(&address).is_some_and(is_silent)
    }

    fn choose(&self, now: Time, parents: usize) -> PerIntake<Choice> {
        let candidates: Vec<_> = (self.peers.live(now))
            .filter(|(_, profile)| !self.is_fellow_feeder(profile))
            .filter_map(|(contact, profile)| {
                Some(Candidate {
                    address: contact.address,
                    profile,
                    one_way_us: u32::try_from(contact.round_trip().as_micros() / 2).unwrap_or(u32::MAX),
                    toll_us: toll_us(profile.link, self.link)?,
                    handicap_us: handicap_us(self.way, profile, self.peers.all[&contact.address].is_suspect),
                    is_doubtful: self.doubts(now, contact.address),
                })
            })
            .collect();
        let choose = |(stream, advice): (u8, &Advice)| {
            // A thin link has no room for two parents at once, so a change would leave a gap.
            let first = self.parents(stream).first().filter(|_| self.is_thin());
            let kept = first.and_then(|&parent| self.reach(now, parent)).map(|(_, profile)| [profile.site()]);
            let advised = kept.as_ref().map_or(&advice.parents[..], |kept| kept);
            match self.own_stream == Some(stream) {
                true => Choice::default(),
                false => Choice::new(stream, self.city, parents, advised, &candidates),
            }
        };
        (0..).zip(&self.advice).map(choose).collect()
    }

    /// Logs each change of route.
    fn announce(&mut self, now: Time, choices: &[Choice], cx: &mut Context) {
        let mut has_news = false;
        for (stream, (new, old)) in (0..).zip(choices.iter().zip(&self.choices)) {
            has_news |= new.route.as_ref().map(|it| &it.transit) != old.route.as_ref().map(|it| &it.transit);
            let (parent, former) = (new.parents.first().copied(), old.parents.first().copied());
            if parent != former {
                let cause = self.route_cause(now, stream, former);
                cx.counters.route_changes += 1;
                cx.events.emit(now, Event::RouteChanged { stream, parent, cause });
            }
        }
        // The children of a thin feeder have been told to leave.
        if has_news && !self.is_thin() {
            self.tell_children(now);
        }
    }

    /// The cities that this one feeds seldom ask.
    pub fn tell_children(&mut self, now: Time) {
        self.peers.all.values_mut().filter(|peer| peer.is_child).for_each(|child| child.tell(now));
    }

    /// Why `former` is no longer a stream's first parent.
    fn route_cause(&self, now: Time, stream: u8, former: Option<SocketAddr>) -> RouteCause {
        match former.map(|former| self.reach(now, former)) {
            None => RouteCause::Found,
            Some(None) => RouteCause::ParentGone,
            Some(Some((_, profile))) if usable_route(profile, stream, self.city).is_none() => {
                RouteCause::Withdrawn
            }
            Some(Some(_)) => RouteCause::Faster,
        }
    }

    /// Marks the chosen parents as wanted. So is the planned one while it has no route to offer: if every city keeps
    /// that subscription, the tree outlasts a split and carries the first frames after it.
    fn note_parents(&mut self, now: Time) {
        for (stream, choice) in (0..).zip(&self.choices) {
            let advised = self.advice[usize::from(stream)].parents.first().copied();
            let is_advised =
                |peer: &Peer| advised.is_some() && peer.profile.as_ref().map(Profile::site) == advised;
            let is_planned = |address: &SocketAddr| self.peers.all.get(address).is_some_and(is_advised);
            let planned = &mut self.planned_parents[usize::from(stream)];
            *planned = choice.parents.first().copied().filter(is_planned).or(planned.filter(is_planned));
            let is_cut_off = |address: &SocketAddr| {
                let peer = &self.peers.all[address];
                peer.link() == LinkState::Sound
                    && peer.live_profile(now).is_none_or(|it| usable_route(it, stream, self.city).is_none())
            };
            for parent in choice.parents.iter().copied().chain(planned.filter(is_cut_off)) {
                self.peers.all.entry(parent).and_modify(|peer| peer.chosen[usize::from(stream)] = Some(now));
            }
        }
    }

    fn renew_subscriptions(&mut self, now: Time, is_urgent: impl Fn(u8) -> bool) {
        let is_thin = self.is_thin();
        let backup = Feed { spacing: Spacing::new(BACKUP_SPACING), is_second: true };
        let first = |stream: u8| {
            let is_far = self.city_spacings[usize::from(stream)].duration() <= URGENT_SPACING;
            let spacing = if is_far || is_urgent(stream) { Spacing::NONE } else { Spacing::new(BEAT) };
            let spacing = if is_thin { backup.spacing } else { spacing };
            Feed { spacing, is_second: !self.way.leads(self.city.tag(), stream) }
        };
        for peer in self.peers.all.values_mut() {
            let feed = |(stream, choice): (u8, &Choice)| {
                let is_backup = choice.parents.first().is_some_and(|&it| it != peer.contact.address);
                peer.is_wanted(now, stream, is_thin).then(|| if is_backup { backup } else { first(stream) })
            };
            let feeds = (0..).zip(&self.choices).map(feed).collect();
            let subscription = Subscription::new(feeds, is_thin.then_some(0));
            if subscription != peer.subscription && !(subscription.is_empty() && peer.subscription.is_empty())
            {
                peer.subscription = subscription;
                peer.tell(now);
            }
        }
    }
}

/// A quarter of the time that is left, since the last of thousands of servers has lost a few datagrams in a row.
fn city_spacing(choice: &Choice, tuning: &Tuning) -> Spacing {
    let Some(route) = &choice.route else { return Spacing::new(BEAT) };
    let left = DEADLINE.saturating_sub(Duration::from_micros(route.cost_us.into()));
    Spacing::new((left / 4).min(Duration::from_micros(tuning.city_spacing_us)).max(LEAST_SPACING))
}
