//! The edge that speaks for its city: it takes the push from other cities, and places the city's members.

use std::net::SocketAddr;
use std::time::Duration;

use larkspur_purge::Time;

use super::member::Member;
use super::roster::Roster;
use super::sponsors::Sponsors;
use crate::Network;
use crate::node::Node;
use crate::overlay::Overlay;
use crate::wire::{
    Ask, Body, CityId, CityRow, CityView, MAX_TRANSIT_CITIES, Office, Placement, Profile, Rank,
};

const ROW_INTERVAL: Duration = Duration::from_millis(200);
/// A head that hears no other city for this long lets a deputy try, in case the fault is its own.
const ABDICATE_AFTER: Duration = Duration::from_secs(4);

pub(super) struct Head {
    rank: Rank,
    pub overlay: Overlay,
    pub roster: Roster,
    last_row: Time,
}

impl Head {
    pub fn new(
        now: Time,
        node: &Node,
        term: u32,
        acquaintances: impl IntoIterator<Item = SocketAddr>,
    ) -> Self {
        let mut overlay = Overlay::new(now, &node.config, None);
        overlay.inherit_neighbours(now, &node.neighbours, &node.config.tuning);
        acquaintances.into_iter().for_each(|address| overlay.learn(now, address));
        Self {
            rank: Rank { term, incarnation: node.config.incarnation },
            overlay,
            roster: Roster::new(node.config.address, node.config.tuning.fan_out),
            last_row: now,
        }
    }

    /// The former head and the other deputies may be heads too, and count as missing until they turn up.
    pub fn succeed(now: Time, node: &Node, former: SocketAddr, view: &CityView) -> Self {
        let city =
            view.deputies.iter().copied().filter(|&deputy| deputy != node.config.address).chain([former]);
        let mut head = Self::new(now, node, view.term.saturating_add(1), city.clone());
        city.for_each(|address| head.roster.miss(address, now));
        head
    }

    pub fn profile(&self, now: Time, node: &Node) -> Profile {
        self.overlay.profile(Office::Head(self.rank), node.lease.fresh_depth(now), None)
    }

    pub fn place(&mut self, now: Time, from: SocketAddr, ask: &Ask, node: &mut Node) -> Option<Placement> {
        let place =
            self.roster.hear(now, from, ask.member?, ask.ward.as_ref().map(|ward| ward.progress.clone()))?;
        Some(Placement::View(Box::new(CityView {
            term: self.rank.term,
            parents: self.roster.parents(place),
            catch_up_source: self.roster.catch_up_source(place),
            gossip_peer: self.roster.gossip_peer(place, &mut node.rng),
            deputies: self.roster.deputies(),
            neighbours: self.overlay.neighbours().clone(),
        })))
    }

    /// Returns what this edge becomes if it should step down.
    pub fn tick(
        &mut self,
        now: Time,
        node: &mut Node,
        sponsors: &mut Sponsors,
        network: &mut impl Network,
    ) -> Option<Member> {
        self.roster.expire(now);
        let rival = self.overlay.head_of(now, CityId::of(&node.config.city));
        if let Some((_, rival)) = rival.filter(|&(rank, _)| rank > self.rank) {
            return Some(Member::new(rival));
        }
        if self.overlay.silent_for(now) > ABDICATE_AFTER
            && let Some(&deputy) = self.roster.deputies().first()
        {
            return Some(Member::new(deputy));
        }

        node.counters.route_changes += self.overlay.revise(now, &node.config.tuning, node.sparse);
        node.neighbours.clone_from(self.overlay.neighbours());
        node.choose_supplier(now, self.overlay.supplier(now, node.supplier.map(|supplier| supplier.address)));
        sponsors.choose(now, self.overlay.sponsor(now, sponsors.present()));
        let profile = self.profile(now, node);
        for turn in self.overlay.turns(now, &node.config.tuning, sponsors.present()) {
            let ward = sponsors.report_for(now, turn.address, node);
            let ask =
                Ask { wants_peers: turn.wants_peers, ward, ..self.ask(now, node, turn.address, &profile) };
            node.send_ask(turn.address, ask, network);
        }
        sponsors.report_to_former(now, node, |node, to| self.ask(now, node, to, &profile), network);

        if now - self.last_row >= ROW_INTERVAL
            && let Some(sponsor) = sponsors.present()
        {
            let rows = vec![self.row(now, node)];
            node.outbox.send(sponsor, &Body::Cities { rows, hops_left: MAX_TRANSIT_CITIES as u8 }, network);
        }
        None
    }

    fn ask(&self, now: Time, node: &Node, to: SocketAddr, profile: &Profile) -> Ask {
        Ask {
            subscribe: self.overlay.subscription(to),
            profile: Some(profile.clone()),
            ..node.plain_ask(now)
        }
    }

    fn row(&mut self, now: Time, node: &Node) -> CityRow {
        let mut row = CityRow {
            city: node.config.city.clone(),
            live: 1,
            confirmed: node.lease.is_valid(now).into(),
            silent: 0,
            barred: 0,
            applied: node.progress(),
            table_version: node.table.installed(),
            loss_percent: self.overlay.loss_percent(),
            repaired_frames_per_s: 0,
        };
        self.roster.add_to(now, &mut row, now - std::mem::replace(&mut self.last_row, now));
        row
    }
}
