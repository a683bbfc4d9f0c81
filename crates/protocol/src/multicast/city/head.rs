//! The edge that speaks for its city: it takes the push from other cities, and places the city's members.

use std::net::SocketAddr;

use larkspur_types::Time;

use super::roster::Roster;
use crate::config::Config;
use crate::event::HeadCause;
use crate::multicast::overlay::Overlay;
use crate::position::Progress;
use crate::timing::{CITY_ROW_INTERVAL, HEAD_ISOLATED_AFTER};
use crate::wire::{Ask, CityId, CityRow, CityView, Neighbours, OverlayRole, Placement, Profile, Rank, Slack};

pub(super) struct Head {
    rank: Rank,
    overlay: Overlay,
    roster: Roster,
    last_row: Time,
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
        }
    }

    /// The former head and the other standbys may be heads too, and count as missing until they turn up.
    pub fn succeed(
        now: Time,
        config: &Config,
        neighbours: &Neighbours,
        former: SocketAddr,
        view: &CityView,
    ) -> Self {
        let city = view.standbys.iter().copied().filter(|&standby| standby != config.address).chain([former]);
        let mut head = Self::new(now, config, view.term.saturating_add(1), neighbours, city.clone());
        city.for_each(|address| head.roster.miss(address, now));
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
        Some(Placement::View(Box::new(CityView {
            term: self.rank.term,
            parents: self.roster.parents(place),
            slack: self.overlay.streams_with(Slack::InCity),
            catch_up_source: self.roster.catch_up_source(place),
            gossip_peer: self.roster.gossip_peer(place, rng),
            standbys: self.roster.standbys(),
            neighbours: self.overlay.neighbours().clone(),
        })))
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

    /// Drops silent members. Returns whom to follow and why, if this head should step down.
    pub fn review(&mut self, now: Time, config: &Config) -> Option<(SocketAddr, HeadCause)> {
        self.roster.expire(now);
        match self.overlay.head_of(now, CityId::of(&config.city)) {
            Some((rank, rival)) if rank > self.rank => Some((rival, HeadCause::Outranked)),
            _ if self.overlay.silent_for(now) > HEAD_ISOLATED_AFTER => {
                Some((*self.roster.standbys().first()?, HeadCause::Isolated))
            }
            _ => None,
        }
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
