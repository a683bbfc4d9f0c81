//! The edge that speaks for its city: it takes the push from other cities, and places the city's members.

use std::net::SocketAddr;

use larkspur_types::Time;

use super::member::Member;
use super::parents::Parents;
use super::roster::Roster;
use crate::config::Config;
use crate::event::HeadCause;
use crate::multicast::overlay::Overlay;
use crate::position::{PerIntake, Progress};
use crate::timing::{CITY_ROW_INTERVAL, HEAD_BLAMED_FOR, HEAD_ISOLATED_AFTER, SUCCESSOR_KEPT_FOR};
use crate::wire::{
    Ask, CityId, CityRow, CityView, Link, Neighbours, OverlayRole, Placement, Profile, Rank, Slack,
    StreamMask, Subscription,
};

pub(super) struct Head {
    rank: Rank,
    overlay: Overlay,
    roster: Roster,
    last_row: Time,
    /// When it hands over if its members go on blaming it.
    resigns_at: Time,
}

impl Head {
    pub fn new(
        now: Time,
        config: &Config,
        term: u32,
        neighbours: &Neighbours,
        acquaintances: impl IntoIterator<Item = SocketAddr>,
    ) -> Self {
        let mut overlay = Overlay::new(now, config, None);
        overlay.inherit_neighbours(now, neighbours, &config.tuning);
        acquaintances.into_iter().for_each(|address| overlay.learn(now, address));
        Self {
            rank: Rank { term, incarnation: config.incarnation },
            overlay,
            roster: Roster::new(config.address, config.tuning.fan_out),
            last_row: now,
            resigns_at: now + HEAD_BLAMED_FOR,
        }
    }

    /// The former head and the other standbys may be heads too, and count as missing until they turn up.
    pub fn succeed(now: Time, config: &Config, neighbours: &Neighbours, was: &Member) -> Self {
        let others = was.standbys().iter().copied().filter(|&standby| standby != config.address);
        let city = others.chain([was.head()]);
        let mut head = Self::new(now, config, was.term().saturating_add(1), neighbours, city.clone());
        city.for_each(|address| head.roster.miss(address, now));
        head.resigns_at = now + SUCCESSOR_KEPT_FOR;
        head
    }

    pub fn overlay(&self) -> &Overlay {
        &self.overlay
    }

    pub fn overlay_mut(&mut self) -> &mut Overlay {
        &mut self.overlay
    }

    pub fn profile(&self, depth: Option<u8>) -> Profile {
        self.overlay.profile(OverlayRole::Head(self.rank), depth, None)
    }

    pub fn place(
        &mut self,
        now: Time,
        from: SocketAddr,
        ask: &Ask,
        rng: &mut fastrand::Rng,
    ) -> Option<Placement> {
        let progress = ask.holder.as_ref().map(|holder| holder.progress.clone());
        let place = self.roster.hear(now, from, ask.member?, progress)?;
        let is_root = self.roster.root().is_some_and(|(root, _)| root == from);
        Some(Placement::View(Box::new(CityView {
            is_root,
            feeds: if is_root { self.second_parents(ask.digest.len()) } else { PerIntake::new() },
            term: self.rank.term,
            parents: self.roster.parents(place),
            slack: self.overlay.streams_with(Slack::InCity),
            catch_up_source: self.roster.catch_up_source(place),
            gossip_peer: self.roster.gossip_peer(place, rng),
            standbys: self.roster.standbys(),
            neighbours: self.overlay.neighbours().clone(),
        })))
    }

    fn streams_seconded_by(&self, parent: SocketAddr, streams: impl Iterator<Item = u8>) -> StreamMask {
        let seconded = streams.filter(|&stream| self.overlay.parents(stream).get(1) == Some(&parent));
        seconded.fold(0, |mask, stream| mask | 1 << stream)
    }

    /// What the root should take from other cities. So the city is fed whichever of the two dies.
    fn second_parents(&self, streams: usize) -> PerIntake<(SocketAddr, Subscription)> {
        let feed = |parent| {
            let seconded = self.streams_seconded_by(parent, 0..streams as u8);
            (parent, self.overlay.subscription(parent).only(seconded))
        };
        self.overlay.all_parents().into_iter().map(feed).filter(|(_, wanted)| wanted.streams != 0).collect()
    }

    /// The head goes on taking a second parent's streams until the root does.
    pub fn subscription(&self, parent: SocketAddr, streams: usize) -> Subscription {
        let at_root = self.roster.root().map_or(0, |(_, streams)| streams);
        self.overlay
            .subscription(parent)
            .only(!(at_root & self.streams_seconded_by(parent, 0..streams as u8)))
    }

    pub fn want_root(&self, now: Time, parents: &mut Parents) {
        if let Some((root, _)) = self.roster.root() {
            let slack = self.overlay.streams_with(Slack::Everywhere);
            parents.want(now, root, Subscription { streams: StreamMask::MAX, slack, spare: 0 }, Link::Entry);
        }
    }

    pub fn remove(&mut self, member: SocketAddr) {
        self.roster.remove(member);
    }

    pub fn lower_to_members(&self, applied: &mut Progress) {
        self.roster.lower_to_applied(applied);
    }

    pub fn excuse_silence(&mut self, now: Time) {
        self.overlay.excuse_silence(now);
        self.roster.excuse_silence(now);
    }

    /// Keeps the roster up. Returns whom to follow and why, if this head should step down.
    pub fn review(
        &mut self,
        now: Time,
        config: &Config,
        is_leaving: bool,
    ) -> Option<(SocketAddr, HeadCause)> {
        self.roster.review(now);
        if !self.roster.blames_head() {
            self.resigns_at = self.resigns_at.max(now + HEAD_BLAMED_FOR);
        }
        let cause = match self.overlay.head_of(now, CityId::of(&config.city)) {
            Some((rank, rival)) if rank > self.rank => return Some((rival, HeadCause::Outranked)),
            _ if is_leaving => HeadCause::Leaving,
            _ if self.overlay.silent_for(now) > HEAD_ISOLATED_AFTER => HeadCause::Isolated,
            _ if self.resigns_at <= now => HeadCause::Unfit,
            _ => return None,
        };
        Some((self.roster.root()?.0, cause))
    }

    pub fn is_row_due(&self, now: Time) -> bool {
        now - self.last_row >= CITY_ROW_INTERVAL
    }

    pub fn take_row(
        &mut self,
        now: Time,
        config: &Config,
        (is_confirmed, applied): (bool, Progress),
    ) -> CityRow {
        let mut row = CityRow {
            city: config.city.clone(),
            live: 1,
            confirmed: is_confirmed.into(),
            silent: 0,
            barred: 0,
            table_version: applied.table,
            applied,
            loss_percent: self.overlay.loss_percent(),
            repaired_frames_per_s: 0,
        };
        self.roster.add_to(now, &mut row, now - std::mem::replace(&mut self.last_row, now));
        row
    }
}
