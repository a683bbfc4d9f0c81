//! The edge that speaks for its city: it takes the push from other cities, and places the city's members.

use std::net::SocketAddr;

use arrayvec::ArrayVec;
use larkspur_types::Time;

use super::member::Member;
use super::roster::Roster;
use crate::config::Config;
use crate::event::HeadCause;
use crate::multicast::overlay::Overlay;
use crate::position::Progress;
use crate::timing::{
    BLAMED_HEADS_SUCCESSOR_KEPT_FOR, CITY_ROW_INTERVAL, HEAD_TRIED_FOR, MEMBER_SILENT_AFTER,
};
use crate::wire::{
    Ask, CityId, CityRow, CityView, FAR_PARENTS, Neighbours, OverlayRole, Placement, Profile, Rank, STANDBYS,
    StreamMask,
};

pub(super) struct Head {
    rank: Rank,
    overlay: Overlay,
    roster: Roster,
    last_row: Time,
    /// Until then it stays even if its members blame it.
    kept_until: Time,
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
        overlay.inherit_neighbours(now, neighbours);
        acquaintances.into_iter().for_each(|address| overlay.learn(now, address));
        Self {
            rank: Rank { term, incarnation: config.incarnation },
            overlay,
            roster: Roster::new(config.address, config.tuning.fan_out),
            last_row: now,
            kept_until: now,
        }
    }

    /// The former head and the other standbys may be heads too, and count as missing until they turn up.
    pub fn succeed(now: Time, config: &Config, neighbours: &Neighbours, was: &Member) -> Self {
        let others = was.standbys().iter().copied().filter(|&standby| standby != config.address);
        let city = others.chain([was.head()]);
        let mut head = Self::new(now, config, was.term().saturating_add(1), neighbours, city.clone());
        city.for_each(|address| head.roster.miss(address, now));
        head.kept_until =
            now + if was.blames_head() { BLAMED_HEADS_SUCCESSOR_KEPT_FOR } else { HEAD_TRIED_FOR };
        head
    }

    pub fn overlay(&self) -> &Overlay {
        &self.overlay
    }

    pub fn overlay_mut(&mut self) -> &mut Overlay {
        &mut self.overlay
    }

    pub fn profile(&self, depth: Option<u8>) -> Profile {
        self.overlay.profile(OverlayRole::Head(self.rank), depth, false)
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
        // It outranks a joiner that has made itself head for want of an answer.
        self.rank.term = self.rank.term.max(1);
        // Where every member is a standby, the one peer that it asks may well be at fault too.
        // So may any one city.
        let is_small = self.roster.members().len() <= STANDBYS;
        let witness = is_small.then(|| rng.choice(self.overlay.neighbours().iter().take(2))).flatten();
        let mut parents = self.roster.parents(place);
        // The root may reach other cities although this head cannot.
        if self.overlay.silent_for(now) > MEMBER_SILENT_AFTER {
            parents.retain(|parent| self.roster.members().binary_search(parent).is_ok());
        }
        let standbys = self.roster.standbys();
        Some(Placement::View(Box::new(CityView {
            far_parents: self.far_parents(if standbys.contains(&from) { ask.digest.len() as u8 } else { 0 }),
            term: self.rank.term,
            parents,
            slack: self.overlay.streams_with_slack(),
            catch_up_source: self.roster.catch_up_source(place),
            gossip_peer: self.roster.gossip_peer(place, rng),
            far_witness: witness
                .and_then(|&it| self.overlay.source(now, it))
                .map(|it| (it.address, it.round_trip)),
            standbys,
            neighbours: self.overlay.neighbours().clone(),
        })))
    }

    /// Every stream's first parent, and then second ones as room allows.
    fn far_parents(&self, streams: u8) -> ArrayVec<(SocketAddr, StreamMask), FAR_PARENTS> {
        let mut all = ArrayVec::<(SocketAddr, StreamMask), FAR_PARENTS>::new();
        for (rank, stream) in (0..2).flat_map(|rank| (0..streams).map(move |stream| (rank, stream))) {
            let Some(&parent) = self.overlay.parents(stream).get(rank) else { continue };
            match all.iter_mut().find(|(known, _)| *known == parent) {
                Some((_, streams)) => *streams |= 1 << stream,
                None => _ = all.try_push((parent, 1 << stream)),
            }
        }
        all
    }

    pub fn members(&self) -> &[SocketAddr] {
        self.roster.members()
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
        (is_leaving, cities_fed): (bool, usize),
    ) -> Option<(SocketAddr, HeadCause)> {
        self.roster.review(now, cities_fed);
        let cause = match self.overlay.heads_of(now, CityId::of(&config.city)).max() {
            Some((rank, rival)) if rank > self.rank => return Some((rival, HeadCause::Outranked)),
            _ if is_leaving => HeadCause::Leaving,
            _ if self.overlay.silent_for(now) > HEAD_TRIED_FOR => HeadCause::Isolated,
            _ if self.kept_until <= now && self.roster.blames_head() => HeadCause::Unfit,
            _ => return None,
        };
        Some((self.roster.root()?, cause))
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
