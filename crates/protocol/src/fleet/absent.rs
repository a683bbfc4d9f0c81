//! Servers that are off the list, although nothing shows that they have no readers. Time takes none of them away: it
//! takes word from the server, another server at its address, or an operator. Only autoscaled ones expire.

use std::time::Duration;

use larkspur_base::timing::{CITY_FORGOTTEN_AFTER, RETIRE_WAIT, SERVER_SILENT_AFTER};
use larkspur_credentials::ServerId;
use larkspur_lease::Receipts;
use larkspur_types::Time;
use larkspur_types::position::Position;
use larkspur_wire::{About, LeaseholderId, ServerName, Symptom};
use rustc_hash::FxHashSet;

use super::{Absence, Fleet, KeptServer, KnownServer, SilentServer};
use crate::status::{MissingServer, ServerStatus};

/// As many as the largest fleet. Past that, those that have been silent for longest are dropped.
const MOST_ABSENT: usize = 20_000;

impl Fleet {
    pub(super) fn absent_for(
        &self,
        is_wanted: impl Fn(Absence) -> bool,
    ) -> impl Iterator<Item = (&ServerId, &KnownServer)> {
        self.absent.iter().filter(move |(_, it)| is_wanted(it.0)).map(|(server, it)| (server, &it.1))
    }

    pub(super) fn set_aside(&mut self, server: ServerId, why: Absence, known: KnownServer) {
        self.observers.note(server, known.observes());
        self.absent.insert(server, (why, known));
    }

    /// That process has said goodbye. A built-in edge's cache goes with it, but an agent's does not. One that observes may
    /// even start again without its agent, and pass its health check.
    pub(super) fn see_off(&mut self, server: ServerId) {
        let is_without_cache =
            |health| Symptom::CacheDown.is_in(health) || Symptom::CacheUnseen.is_in(health);
        let may_have_readers =
            |it: &KnownServer| it.observes() || !it.about.asks_origins && !is_without_cache(it.about.health);
        if let Some(known) = self.take(server).filter(may_have_readers) {
            self.set_aside(server, Absence::AgentStopped, known);
        }
    }

    /// Takes another intake's word of such a goodbye. Its own word of a server comes first, unless only its file has that.
    pub(super) fn recall_stopped_agent(&mut self, now: Time, word: SilentServer) {
        let is_outdated = |(why, known): &(Absence, KnownServer)| {
            *why == Absence::Remembered && known.nonce.incarnation == word.nonce.incarnation
        };
        if !self.homes.contains_key(&word.server) && self.absent.get(&word.server).is_none_or(is_outdated) {
            self.changes += 1;
            self.set_aside(word.server, Absence::AgentStopped, KnownServer::recalled(now, word));
        }
    }

    pub(super) fn review_absent(&mut self, now: Time) {
        if self.absent.is_empty() {
            return;
        }
        let before = self.absent.len();
        let live = self.listed().filter(|(_, it)| it.is_live(now));
        let taken = FxHashSet::from_iter(live.map(|(_, it)| it.about.address));
        self.absent.retain(|_, (_, it)| !taken.contains(&it.about.address));
        let settled = self.absent_for(|why| why != Absence::Remembered);
        let mut by_age = Vec::from_iter(settled.map(|(&server, it)| (it.silence(now), server)));
        if by_age.len() > MOST_ABSENT {
            by_age.select_nth_unstable(MOST_ABSENT);
            by_age[MOST_ABSENT..].iter().for_each(|(_, server)| _ = self.absent.remove(server));
        }
        if self.absent.len() != before {
            self.changes += 1;
            self.observers
                .retain(|server| self.homes.contains_key(server) || self.absent.contains_key(server));
        }
    }

    /// Takes the server off every list, unless it has been heard since it was retired or its cache holds receipts.
    pub fn retire(&mut self, now: Time, server: ServerId, ago: Duration) {
        let stays =
            |it: &KnownServer| it.holds_receipts || it.is_live(now) || it.is_dated && it.silence(now) < ago;
        if !self.last_process(server).is_some_and(stays) {
            self.remove(server);
            self.changes += u64::from(self.retirements.add(now, server, ago));
        }
    }

    /// Retires the autoscaled servers that have been silent for longer than any lease lasts, unless one `is_awaited`.
    pub fn retire_expired(
        &mut self,
        now: Time,
        longest_lease: Duration,
        is_awaited: impl Fn(ServerId) -> bool,
    ) {
        let all = self.listed().chain(self.absent_for(|_| true));
        let expired = all.filter(|(_, it)| it.silence(now) > longest_lease && it.expires());
        for (server, silence) in Vec::from_iter(expired.map(|(&server, it)| (server, it.silence(now)))) {
            // Dated by its last word here, so that an intake which has heard it since keeps it.
            if !is_awaited(server) {
                self.retire(now, server, silence.saturating_sub(RETIRE_WAIT));
            }
        }
    }

    /// Takes an operator's word that every server which is off the list is off.
    pub fn retire_absent(&mut self, now: Time) {
        for server in Vec::from_iter(self.absent_for(|why| why != Absence::Remembered).map(|it| *it.0)) {
            self.retire(now, server, Duration::ZERO);
        }
    }

    /// The last processes of that name, on the list or off it. Each comes with its silence, if that is known.
    pub fn processes_of(&self, now: Time, name: ServerName) -> Vec<(LeaseholderId, Option<Duration>)> {
        let process =
            |server, it: &KnownServer| ((server, it.nonce.incarnation), it.is_dated.then(|| it.silence(now)));
        if let ServerName::Enrolled(server) = name {
            return Vec::from_iter(self.last_process(server).map(|it| process(server, it)));
        }
        let all = self.listed().chain(self.absent_for(|_| true));
        all.filter(|(server, it)| name.matches(**server, it.about.address))
            .map(|(&server, it)| process(server, it))
            .collect()
    }

    /// What it last said of itself, on the list or off it.
    pub fn last_about(&self, server: ServerId) -> Option<&About> {
        self.last_process(server).map(|known| &known.about)
    }

    /// On the list or off it, but for those that have stopped.
    pub fn known(&self) -> impl Iterator<Item = ServerId> {
        self.listed().chain(self.absent_for(|why| why != Absence::AgentStopped)).map(|(&server, _)| server)
    }

    pub fn absent_names(&self) -> impl Iterator<Item = String> {
        self.absent.values().map(|(_, known)| known.name())
    }

    pub fn absent_servers(&self, now: Time, receipts: &Receipts) -> Option<Vec<ServerStatus>> {
        let statuses = self.absent.values().map(|(_, known)| self.status_of(now, known, receipts));
        (self.has_settled && self.hears_all(now)).then(|| statuses.collect())
    }

    pub fn missing(&self, now: Time) -> Vec<MissingServer> {
        let in_service =
            self.absent.values().filter(|(_, it)| !it.is_draining(&self.drains) && !it.expires());
        let mut missing = Vec::from_iter(in_service.map(|(why, known)| MissingServer {
            name: known.name(),
            city: known.about.city.name.clone(),
            location: known.about.city.location,
            silent_ms: known.silence(now).as_millis() as u64,
            has_agent_stopped: *why == Absence::AgentStopped,
            observes: known.observes(),
        }));
        missing.sort_unstable_by(|a, b| (&a.city, &a.name).cmp(&(&b.city, &b.name)));
        missing
    }

    /// The servers of the first city after this one, with its name. After the last city come those off the list.
    pub fn kept_after(&self, now: Time, city: Option<&str>) -> (Vec<KeptServer>, Option<String>) {
        let kept = |server, known: &KnownServer, has_agent_stopped| KeptServer {
            last_word: known.last_word(now, server),
            has_agent_stopped,
        };
        if let Some((name, city)) = self.cities.iter().find(|(name, _)| Some(name.as_str()) > city) {
            return (
                city.servers.iter().map(|(&server, it)| kept(server, it, false)).collect(),
                Some(name.clone()),
            );
        }
        let absent =
            self.absent.iter().map(|(&server, (why, it))| kept(server, it, *why == Absence::AgentStopped));
        (absent.collect(), None)
    }

    /// Takes what the last process kept, `age` ago.
    pub fn remember(
        &mut self,
        now: Time,
        kept: Vec<KeptServer>,
        age: Duration,
        is_revoked: impl Fn(&ServerId) -> bool,
    ) {
        for KeptServer { last_word: mut word, has_agent_stopped } in kept {
            let server = word.server;
            let has_left = self.stopped.contains_key(&server) || self.retirements.contains(server);
            if is_revoked(&server) || self.homes.contains_key(&server) || has_left {
                continue;
            }
            // One that was live then may have been so until a moment ago.
            let was_live = word.silence < SERVER_SILENT_AFTER && !has_agent_stopped;
            word.silence = if was_live { Duration::ZERO } else { word.silence.saturating_add(age) }
                .max(SERVER_SILENT_AFTER);
            // The streams may have taken another branch since.
            word.progress.positions.fill(Position(0));
            let why = if has_agent_stopped { Absence::AgentStopped } else { Absence::Remembered };
            if !self.absent.contains_key(&server) {
                self.set_aside(server, why, KnownServer::recalled(now, word));
            }
        }
    }

    /// Lists as silent those remembered that nobody has heard or named, unless they `have_left`.
    pub fn settle_remembered(&mut self, now: Time, have_left: bool) {
        self.has_settled = true;
        for server in Vec::from_iter(self.absent_for(|why| why == Absence::Remembered).map(|it| *it.0)) {
            if let Some(known) = self.take(server).filter(|_| !have_left) {
                self.insert_silent(now, server, known);
            }
        }
    }

    /// One that has long been silent stays off the list, or it would stop counting as missing until it left again.
    pub(super) fn insert_silent(&mut self, now: Time, server: ServerId, known: KnownServer) {
        if known.silence(now) > CITY_FORGOTTEN_AFTER && !known.holds_receipts && !known.expires() {
            self.changes += 1;
            self.set_aside(server, Absence::LongSilent, known);
        } else {
            self.insert(now, server, known);
        }
    }
}
