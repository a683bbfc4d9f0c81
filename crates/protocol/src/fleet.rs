//! What an intake has heard from each server. It gives receipts their counts and the status page its rows, and
//! never makes a purge `done`. A server that stays silent leaves the list for [`absent`], unless it holds receipts.
//! An autoscaled one stays until its leases have run out, and is then among the [`retirements`].

mod absent;
mod after_reboots;
mod first_format;
mod hearing;
mod lag;
mod observers;
mod retirements;

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use larkspur_base::timing::{
    ABOUT_INTERVAL, CITY_FORGOTTEN_AFTER, SERVER_FORGOTTEN_AFTER, SERVER_SILENT_AFTER,
};
use larkspur_credentials::{KeyTag, ServerId};
use larkspur_lease::Receipts;
use larkspur_replication::PurgeId;
use larkspur_types::position::{Position, Positions, Progress};
use larkspur_types::{Drains, STALENESS_BOUND, Time, autoscaler_of, lease_wait};
use larkspur_wire::{
    ANY_TABLE, About, Heartbeat, LeaseholderId, Nonce, OriginLeaseholder, PURGES_LATE, Symptom,
};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use self::hearing::Hearing;
use self::lag::Lag;
use self::observers::Observers;
pub use self::retirements::KeptRetirements;
use self::retirements::Retirements;
use crate::status::{CityStatus, Receipt, ServerState, ServerStatus};

struct KnownServer {
    /// Of its newest ask that was heard of.
    nonce: Nonce,
    /// When it sent `about`, on its own clock.
    described: Time,
    heard: Time,
    /// How much earlier than `heard` that really was, if it was before this machine booted.
    heard_earlier: Duration,
    /// `heard` is no guess: this process heard it then, or took its last word from one that did, and not from a file.
    is_dated: bool,
    lag: Option<Lag>,
    progress: Progress,
    about: About,
    /// As it was enrolled, unless it gave a false one.
    name: Option<String>,
    claims_unguarded: bool,
    /// That claim counts even while it is silent.
    holds_receipts: bool,
}

impl KnownServer {
    fn recalled(now: Time, SilentServer { server, nonce, silence, progress, about }: SilentServer) -> Self {
        Self {
            nonce,
            described: nonce.sent,
            heard: now - silence,
            heard_earlier: silence.saturating_sub(now - Time::ZERO),
            is_dated: false,
            lag: None,
            progress,
            name: about.true_name(server).map(String::from),
            about,
            claims_unguarded: false,
            holds_receipts: false,
        }
    }

    fn last_word(&self, now: Time, server: ServerId) -> SilentServer {
        let (progress, about) = (self.progress.clone(), self.about.clone());
        SilentServer { server, nonce: self.nonce, silence: self.silence(now), progress, about }
    }

    fn silence(&self, now: Time) -> Duration {
        (now - self.heard).saturating_add(self.heard_earlier)
    }

    fn is_live(&self, now: Time) -> bool {
        self.silence(now) < SERVER_SILENT_AFTER
    }

    fn name(&self) -> String {
        self.name.clone().unwrap_or_else(|| self.about.address.to_string())
    }

    /// Whether it is autoscaled, and silence shows that it has no readers. An observer passes its health check with no agent.
    fn expires(&self) -> bool {
        self.name.as_deref().and_then(autoscaler_of).is_some() && !self.observes()
    }

    /// Whether what its gate has applied is what its readers get.
    fn obeys(&self) -> bool {
        self.about.is_confirmed
            && !self.observes()
            && !Symptom::all_in(self.about.health).any(Symptom::stops_service)
    }

    /// When it will count as silent, if it obeys purges.
    fn sound_until(&self, now: Time) -> Time {
        if self.obeys() { now + SERVER_SILENT_AFTER.saturating_sub(self.silence(now)) } else { Time::ZERO }
    }

    /// Silence does not end that, since its cache serves on without a lease.
    fn observes(&self) -> bool {
        Symptom::Observing.is_in(self.about.health)
    }

    fn is_unguarded(&self, now: Time) -> bool {
        self.holds_receipts || self.claims_unguarded && self.is_live(now)
    }

    fn is_draining(&self, drains: &Drains) -> bool {
        drains
            .cover(self.name.iter().chain(&self.about.former_name).map(String::as_str), &self.about.city.name)
    }

    fn state(&self, now: Time) -> ServerState {
        match self.about.health {
            _ if self.holds_receipts => ServerState::CacheUnguarded,
            _ if !self.is_live(now) => ServerState::Down,
            health if Symptom::CacheUnguarded.is_in(health) => ServerState::CacheUnguarded,
            health if Symptom::CacheUnseen.is_in(health) => ServerState::CacheUnseen,
            health if Symptom::all_in(health).any(Symptom::stops_service) => ServerState::CacheDown,
            _ if self.about.is_confirmed && self.observes() => ServerState::Observing,
            _ if self.about.is_confirmed => ServerState::Serving,
            _ => ServerState::Unconfirmed,
        }
    }
}

/// The last words of an intake's silent servers, for one that has started since.
#[derive(Serialize, Deserialize)]
pub struct SilentServers {
    /// Each with whether its silence is more than a guess.
    servers: Vec<(SilentServer, bool)>,
    /// How many it knows, silent or not.
    known: u32,
    /// Agents that said goodbye while their caches ran.
    stopped_agents: Vec<SilentServer>,
}

#[derive(Serialize, Deserialize)]
struct SilentServer {
    #[serde(rename = "edge")]
    server: ServerId,
    nonce: Nonce,
    silence: Duration,
    progress: Progress,
    about: About,
}

/// Why a server is off the list.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Absence {
    LongSilent,
    /// Its agent said goodbye while the cache ran.
    AgentStopped,
    /// Only this intake's last process knew it. It may have left while no process ran.
    Remembered,
}

/// What an intake keeps of a server for its next process.
#[derive(Serialize, Deserialize)]
pub struct KeptServer {
    last_word: SilentServer,
    has_agent_stopped: bool,
}

/// What the servers that are in touch have applied. No promise of safety rests on it.
#[derive(Default)]
pub(crate) struct InTouch {
    /// Of this intake's leaseholders if any is in touch, and of those of every intake that it hears.
    pub own: Option<Progress>,
    pub all: Positions,
    /// Until then this intake is reading what came during a stall of its own, and takes nobody for silent.
    pub excused_until: Time,
}

/// The highest of the other intakes' latest counts.
#[derive(Default)]
pub(crate) struct PeerCount {
    count: u32,
    heard: Time,
}

impl PeerCount {
    pub fn hear(&mut self, now: Time, count: u32) {
        if count >= self.count || now - self.heard > ABOUT_INTERVAL {
            *self = Self { count, heard: now };
        }
    }
}

/// Never empty.
#[derive(Default)]
struct KnownCity {
    servers: FxHashMap<ServerId, KnownServer>,
    /// When any of them was last heard.
    heard: Time,
    /// Until then all are live and obey purges, so a receipt that is done need not look at each.
    sound_until: Time,
}

#[derive(Default)]
pub(crate) struct Fleet {
    cities: BTreeMap<String, KnownCity>,
    homes: FxHashMap<ServerId, String>,
    /// None of them has a home.
    absent: FxHashMap<ServerId, (Absence, KnownServer)>,
    pub observers: Observers,
    /// None of them has a home or is absent.
    pub retirements: Retirements,
    /// None of them is merely remembered.
    has_settled: bool,
    /// It rises when a process comes, goes, falls silent, or begins or ceases to observe.
    pub changes: u64,
    /// At the last count.
    live_servers: usize,
    /// Each server's last process that said goodbye, and when. Other intakes may have missed that.
    stopped: FxHashMap<ServerId, (u64, Time)>,
    hearing: Hearing,
    /// When this process first had a majority, through which it hears of every server.
    in_touch_since: Option<Time>,
    /// How many were live and obeyed purges at the last count.
    pub sound_servers: u32,
    /// The most that another intake has lately had.
    pub others_sound: PeerCount,
    /// How many the intake knew that last told it of silent ones.
    others_known: u32,
    pub drains: Arc<Drains>,
    newest_key: KeyTag,
}

impl Fleet {
    pub fn new(newest_key: KeyTag) -> Self {
        Self { newest_key, ..Self::default() }
    }

    pub fn hear(
        &mut self,
        now: Time,
        Heartbeat { server, nonce, dated, mut progress, about, .. }: Heartbeat,
    ) {
        let same = self.server(server).filter(|known| known.nonce.incarnation == nonce.incarnation);
        if dated == Time::NEVER {
            // Its next process may have been heard already.
            if self.last_process(server).is_some_and(|it| it.nonce.incarnation == nonce.incarnation) {
                self.see_off(server);
            }
            self.stopped.insert(server, (nonce.incarnation, now));
            return;
        }
        // Asks come by several ways, and overtake each other.
        if same.is_some_and(|known| nonce.sent <= known.described) {
            return;
        }
        same.inspect(|known| progress.raise_to(&known.progress));
        let by_own_clock = same.map(|last| (last.heard + (nonce.sent - last.nonce.sent), last.lag));
        self.changes += u64::from(same.is_none_or(|last| last.about.intake_keys != about.intake_keys));
        let came = self.hearing.date(now);
        let (heard, lag) = by_own_clock.map_or((came, None), |(sent, last)| lag::date(came, sent, last));
        let name = about.true_name(server).map(String::from);
        let claims_unguarded = about.is_unguarded(server);
        self.insert(
            now,
            server,
            KnownServer {
                nonce,
                described: nonce.sent,
                heard,
                heard_earlier: Duration::ZERO,
                is_dated: true,
                lag,
                progress,
                about,
                name,
                claims_unguarded,
                holds_receipts: false,
            },
        );
    }

    /// Takes an ask without an `About`. Returns the last one, unless that process must first say who it is.
    pub fn bare_heartbeat(
        &mut self,
        now: Time,
        server: ServerId,
        nonce: Nonce,
        progress: &Progress,
    ) -> Option<&About> {
        let city = self.cities.get_mut(self.homes.get(&server)?)?;
        let known = city.servers.get_mut(&server).filter(|it| it.nonce.incarnation == nonce.incarnation)?;
        // An agent that goes back to observing says so in every ask for this long, so a shorter gap cannot hide that.
        if !known.about.asks_origins && nonce.sent - known.nonce.sent >= SERVER_SILENT_AFTER {
            return None;
        }
        if nonce.sent > known.nonce.sent {
            let by_own_clock = known.heard + (nonce.sent - known.nonce.sent);
            (known.heard, known.lag) = lag::date(self.hearing.date(now), by_own_clock, known.lag);
            (known.nonce, known.heard_earlier, known.is_dated) = (nonce, Duration::ZERO, true);
            known.progress.raise_to(progress);
            city.heard = city.heard.max(known.heard);
        }
        Some(&known.about)
    }

    fn listed(&self) -> impl Iterator<Item = (&ServerId, &KnownServer)> {
        self.cities.values().flat_map(|city| &city.servers)
    }

    /// Those that have been silent for so long and have said no goodbye, on the list or off it.
    fn unexplained(&self, now: Time, least: Duration) -> impl Iterator<Item = (&ServerId, &KnownServer)> {
        let silent = self.listed().filter(move |(_, it)| it.silence(now) >= least);
        silent.chain(self.absent_for(|why| why != Absence::AgentStopped))
    }

    /// It includes those that still count as live, since one may have died before it could describe itself to the asker.
    pub fn silent(&self, now: Time) -> SilentServers {
        let last_word = |(&server, known): (&ServerId, &KnownServer)| known.last_word(now, server);
        let quiet = self.unexplained(now, 2 * ABOUT_INTERVAL);
        SilentServers {
            servers: quiet.map(|it| (last_word(it), it.1.is_dated)).collect(),
            known: self.count() as u32,
            stopped_agents: self.absent_for(|why| why == Absence::AgentStopped).map(last_word).collect(),
        }
    }

    pub fn hears(&self, now: Time, (server, incarnation): LeaseholderId) -> bool {
        self.server(server).is_some_and(|it| it.nonce.incarnation == incarnation && it.is_live(now))
    }

    /// How long ago that process was last heard, if that is known.
    pub fn silence_of(&self, now: Time, (server, incarnation): LeaseholderId) -> Option<Duration> {
        let process = self.last_process(server).filter(|it| it.nonce.incarnation == incarnation);
        process.filter(|it| it.is_dated || it.is_live(now)).map(|it| it.silence(now))
    }

    pub fn silent_processes(&self, now: Time) -> impl Iterator<Item = LeaseholderId> {
        self.unexplained(now, SERVER_SILENT_AFTER).map(|(&server, it)| (server, it.nonce.incarnation))
    }

    /// The last of its processes that has lately said goodbye.
    pub fn last_stopped(&self, server: ServerId) -> Option<u64> {
        self.stopped.get(&server).map(|it| it.0)
    }

    /// That process has said goodbye. A cache that skips the gate does not go with it.
    pub fn forget(&mut self, (server, incarnation): LeaseholderId) {
        if self
            .last_process(server)
            .is_some_and(|it| it.nonce.incarnation == incarnation && !it.holds_receipts)
        {
            self.see_off(server);
        }
    }

    /// Every server, as if it had an origin lease with no steps left.
    pub fn as_holders(&self) -> impl Iterator<Item = OriginLeaseholder> {
        self.listed().map(|(&server, it)| OriginLeaseholder {
            id: (server, it.nonce.incarnation),
            address: it.about.address,
            table: if it.about.asks_origins { it.progress.table } else { ANY_TABLE },
            steps: 0,
        })
    }

    /// The silence keeps its length, so that every intake forgets the server at the same time.
    pub fn recall(&mut self, now: Time, silent: SilentServers, is_revoked: impl Fn(&ServerId) -> bool) {
        self.others_known = silent.known;
        for (word, is_dated) in silent.servers.into_iter().filter(|it| !is_revoked(&it.0.server)) {
            // This intake may have missed the return of a retired server.
            if self.retirements.age(now, word.server).is_none_or(|ago| is_dated && word.silence < ago) {
                self.recall_one(now, word, is_dated);
            }
        }
        for agent in silent.stopped_agents {
            if !is_revoked(&agent.server) && !self.retirements.contains(agent.server) {
                self.recall_stopped_agent(now, agent);
            }
        }
    }

    fn recall_one(&mut self, now: Time, word: SilentServer, is_dated: bool) {
        if !self.homes.contains_key(&word.server) {
            self.retirements.undo(word.server);
            self.insert_silent(
                now,
                word.server,
                KnownServer { is_dated, ..KnownServer::recalled(now, word) },
            );
        }
    }

    /// Has receipts and the status name a server whose last word holds them, even if this process never heard it.
    pub fn show_hold(&mut self, now: Time, word: &Heartbeat) {
        let &Heartbeat { server, nonce, .. } = word;
        let is_other =
            |known: &KnownServer| known.nonce.incarnation != nonce.incarnation && !known.is_live(now);
        if self.server(server).is_none_or(is_other) {
            self.remove(server);
            let (progress, about) = (word.progress.clone(), word.about.clone());
            let word = SilentServer { server, nonce, silence: SERVER_SILENT_AFTER, progress, about };
            self.recall_one(now, word, false);
        }
        if let Some(known) = self.process_mut(server, nonce.incarnation) {
            known.holds_receipts = true;
        }
    }

    fn process_mut(&mut self, server: ServerId, incarnation: u64) -> Option<&mut KnownServer> {
        let known = self.cities.get_mut(self.homes.get(&server)?)?.servers.get_mut(&server);
        known.filter(|known| known.nonce.incarnation == incarnation)
    }

    fn insert(&mut self, now: Time, server: ServerId, known: KnownServer) {
        let home = &known.about.city.name;
        if self.homes.get(&server) != Some(home) {
            self.remove(server);
            self.retirements.undo(server);
            self.changes += 1;
            self.homes.insert(server, home.clone());
            self.cities.entry(home.clone()).or_default();
        }
        self.changes += u64::from(self.observers.note(server, known.observes()));
        let city = self.cities.get_mut(home).expect("a server's home has a row");
        city.heard = city.heard.max(known.heard);
        city.sound_until = city.sound_until.min(known.sound_until(now));
        city.servers.insert(server, known);
    }

    /// Any ask can end an unguarded cache's hold, and the next with an `About` may be some way off.
    pub fn end_hold(&mut self, server: ServerId, incarnation: u64) {
        if let Some(known) = self.process_mut(server, incarnation) {
            (known.claims_unguarded, known.holds_receipts) = (false, false);
        }
    }

    pub fn forget_positions(&mut self) {
        let servers = self.cities.values_mut().flat_map(|city| city.servers.values_mut());
        servers.for_each(|known| known.progress.positions.fill(Position(0)));
    }

    /// How many sound servers a new process has yet to hear of, by the other intakes' counts.
    fn unheard(&self, now: Time) -> u32 {
        if self.in_touch_since.is_some_and(|since| now - since >= SERVER_SILENT_AFTER) {
            return 0;
        }
        let servers = self.cities.values().flat_map(|city| city.servers.values());
        let (sound, silent) = (self.others_sound.count, servers.filter(|it| !it.is_live(now)).count() as u32);
        // A server that is silent here may be back and sound there, so the sum counts only up to what one intake knew.
        (sound + silent).min(self.others_known).max(sound).saturating_sub(self.count() as u32)
    }

    pub fn tick(&mut self, now: Time, has_majority: bool) {
        self.hearing.tick(now, has_majority);
        self.in_touch_since = self.in_touch_since.or(has_majority.then_some(now));
    }

    /// Whether it has been in touch for long enough to have heard of each unguarded cache.
    pub fn is_abreast(&self, now: Time) -> bool {
        self.hearing.has_lasted(now, ABOUT_INTERVAL)
    }

    /// Whether a message that is read now may have waited out a stall of this intake.
    pub fn reads_backlog(&mut self, now: Time) -> bool {
        self.hearing.date(now) < now
    }

    /// Whether a server that is silent here is silent to the network.
    pub fn hears_all(&self, now: Time) -> bool {
        self.hearing.has_lasted(now, SERVER_SILENT_AFTER)
    }

    pub fn count(&self) -> usize {
        self.homes.len()
    }

    fn server(&self, server: ServerId) -> Option<&KnownServer> {
        self.cities.get(self.homes.get(&server)?)?.servers.get(&server)
    }

    /// On the list or off it.
    fn last_process(&self, server: ServerId) -> Option<&KnownServer> {
        self.server(server).or(self.absent.get(&server).map(|it| &it.1))
    }

    pub fn city_of(&self, server: ServerId) -> Option<&str> {
        self.homes.get(&server).map(String::as_str)
    }

    /// On the list or off it.
    pub fn last_city_of(&self, server: ServerId) -> Option<&str> {
        self.last_process(server).map(|known| known.about.city.name.as_str())
    }

    /// Whether an open [receipt](Self::receipt) counts that server.
    pub fn is_counted(&self, server: ServerId) -> bool {
        self.homes.contains_key(&server)
            || self.absent.get(&server).is_some_and(|it| it.0 == Absence::Remembered)
    }

    pub fn address_of(&self, server: ServerId) -> Option<SocketAddr> {
        self.server(server).map(|known| known.about.address)
    }

    pub fn live_in(&self, now: Time, city: &str) -> impl Iterator<Item = SocketAddr> {
        let servers = self.cities.get(city).into_iter().flat_map(|city| city.servers.values());
        servers.filter(move |known| known.is_live(now)).map(|known| known.about.address)
    }

    pub fn remove(&mut self, server: ServerId) {
        self.take(server);
    }

    fn take(&mut self, server: ServerId) -> Option<KnownServer> {
        self.changes += u64::from(self.last_process(server).is_some());
        self.observers.note(server, false);
        let Some(name) = self.homes.remove(&server) else {
            return self.absent.remove(&server).map(|it| it.1);
        };
        let city = self.cities.get_mut(&name)?;
        let known = city.servers.remove(&server);
        if city.servers.is_empty() {
            self.cities.remove(&name);
        }
        known
    }

    /// A city that is cut off is listed for longer than a server that is missing from its city.
    pub fn keep_house(&mut self, now: Time) {
        let (mut forgotten, mut live) = (Vec::new(), 0);
        self.stopped.retain(|_, (_, at)| now - *at <= CITY_FORGOTTEN_AFTER);
        self.sound_servers = 0;
        for city in self.cities.values_mut() {
            let sound = city.servers.values().filter(|known| known.is_live(now) && known.obeys()).count();
            live += city.servers.values().filter(|known| known.is_live(now)).count();
            city.sound_until = city.servers.values().map(|it| it.sound_until(now)).min().unwrap_or_default();
            self.sound_servers += sound as u32;
            let is_gone = |known: &KnownServer| {
                (city.heard - known.heard > SERVER_FORGOTTEN_AFTER
                    || known.silence(now) > CITY_FORGOTTEN_AFTER)
                    && !known.expires()
            };
            forgotten.extend(
                city.servers
                    .iter()
                    .filter(|(_, known)| is_gone(known) && !known.holds_receipts)
                    .map(|(&server, _)| server),
            );
        }
        for server in forgotten {
            if let Some(known) = self.take(server) {
                self.set_aside(server, Absence::LongSilent, known);
            }
        }
        self.changes += u64::from(std::mem::replace(&mut self.live_servers, live) != live);
        self.review_absent(now);
    }

    pub fn cities_in_touch(&self, now: Time) -> usize {
        self.cities.values().filter(|city| now - city.heard < SERVER_SILENT_AFTER).count()
    }

    /// `done` says whether leases allow it, and may rest on the publisher's own bound. An unguarded cache holds the
    /// receipt only if it `is_open`, since a purge that was done before the hold stays so.
    pub fn receipt(&self, now: Time, id: PurgeId, done: bool, is_open: bool, receipts: &Receipts) -> Receipt {
        let (is_done_for_all, version) = (id.is_within(&receipts.done().positions), receipts.version_for(id));
        // Servers' words travel more slowly than `done`, which proves that every confirmed one has applied it.
        let has_applied = |known: &&KnownServer| {
            let has_said_so = id.is_within(&known.progress.positions) && known.progress.table >= version;
            let did_obey = known.obeys() || !is_open && known.is_unguarded(now) && !known.observes();
            did_obey && (has_said_so || is_done_for_all && known.is_live(now))
        };
        let holds = |known: &&KnownServer| is_open && known.is_unguarded(now);
        let observes = |known: &&KnownServer| known.observes() && !holds(known);
        let mut receipt = Receipt { done, observing: self.observers.most(), ..Receipt::default() };
        for (name, city) in &self.cities {
            let count = |is_counted: &dyn Fn(&&KnownServer) -> bool| {
                city.servers.values().filter(is_counted).count() as u32
            };
            let (applied, observing) = match is_done_for_all && now < city.sound_until {
                true => (city.servers.len() as u32, 0),
                false => (count(&has_applied), count(&observes)),
            };
            let servers = city.servers.len() as u32 - observing;
            receipt.applied += applied;
            if applied < servers {
                let pending = count(&|it| !has_applied(it) && !observes(it) && (!done || holds(it)));
                receipt.pending += pending;
                for holder in city.servers.values().filter(holds) {
                    receipt.unguarded += 1;
                    receipt.observing -= u32::from(holder.observes());
                    receipt.held_by.get_or_insert_with(|| holder.name());
                }
                receipt.barred += servers - applied - pending;
                receipt.lagging.push(name.clone());
            }
        }
        // A server that is silent here may have told the others that it observes, and then nothing bars its cache.
        receipt.barred = receipt.barred.saturating_sub(self.observers.most() - self.observers.known());
        let unheard = match (is_done_for_all, done) {
            (true, _) => &mut receipt.applied,
            (false, true) => &mut receipt.barred,
            (false, false) => &mut receipt.pending,
        };
        // Until the purge is done, any server that the last process knew may still serve the old copy.
        let remembered =
            (!done && !self.has_settled).then(|| self.absent_for(|why| why == Absence::Remembered));
        let homes = Vec::from_iter(
            remembered
                .into_iter()
                .flatten()
                .filter(|(_, it)| !it.observes())
                .map(|(_, it)| &it.about.city.name),
        );
        *unheard += self.unheard(now).max(homes.len() as u32);
        let others = BTreeSet::from_iter(homes).into_iter().filter(|&city| !receipt.lagging.contains(city));
        let others = Vec::from_iter(others.cloned());
        receipt.lagging.extend(others);
        receipt
    }

    pub fn cities(&self, now: Time, receipts: &Receipts) -> Vec<CityStatus> {
        self.cities.iter().map(|(name, city)| city.status(now, name, receipts, &self.drains)).collect()
    }

    pub fn losses(&self) -> impl Iterator<Item = (&str, f32, Time)> {
        self.cities.iter().map(|(name, city)| (name.as_str(), city.loss_percent(), city.heard))
    }

    /// Those of the first city whose name comes after this one.
    pub fn servers_after(&self, now: Time, city: Option<&str>, receipts: &Receipts) -> Vec<ServerStatus> {
        let next = self.cities.iter().find(|(name, _)| Some(name.as_str()) > city);
        let servers = next.into_iter().flat_map(|(_, city)| city.servers.values());
        servers.map(|known| self.status_of(now, known, receipts)).collect()
    }

    fn status_of(&self, now: Time, known: &KnownServer, receipts: &Receipts) -> ServerStatus {
        ServerStatus {
            name: known.name(),
            city: known.about.city.name.clone(),
            address: known.about.address,
            state: known.state(now),
            observes: known.observes(),
            may_be_well: known.state(now) == ServerState::Down && !self.hears_all(now),
            version: known.about.release.map(|number| number.to_string()).join("."),
            draining: known.is_draining(&self.drains),
            drained_as: known.about.former_name.clone().filter(|name| self.drains.servers.contains(name)),
            key_behind: !known.about.intake_keys.has(self.newest_key),
            lag_ms: known
                .is_live(now)
                .then(|| receipts.lag(known.heard, &known.progress.positions).as_millis() as u64),
            silent_ms: known.silence(now).as_millis() as u64,
        }
    }
}

impl KnownCity {
    /// Only feeders measure it.
    fn loss_percent(&self) -> f32 {
        let measured = |it: &KnownServer| it.about.loss_percent.filter(|_| it.is_live(self.heard));
        let losses = Vec::from_iter(self.servers.values().filter_map(measured));
        losses.iter().sum::<f32>() / losses.len().max(1) as f32
    }

    /// A city that has fallen silent is shown as it was when last heard.
    fn status(&self, now: Time, name: &str, receipts: &Receipts, drains: &Drains) -> CityStatus {
        // An unguarded cache holds every receipt, so nothing may hide it.
        let (autoscaled_down, mut in_service): (Vec<_>, Vec<_>) = (self.servers.values())
            .partition(|it| !it.is_live(self.heard) && it.expires() && !it.is_unguarded(now));
        in_service.retain(|it| !it.is_draining(drains) || it.is_unguarded(now));
        let live = || in_service.iter().copied().filter(|known| known.is_live(self.heard));
        let may_serve = in_service.iter().filter(|known| {
            known.observes()
                || now - known.heard <= lease_wait(STALENESS_BOUND)
                    && (known.about.is_confirmed || !known.is_live(self.heard))
        });
        let confirmed = || live().filter(|known| known.about.is_confirmed);
        let lag = |known: &KnownServer| {
            receipts.lag(if known.is_live(now) { known.heard } else { now }, &known.progress.positions)
        };
        // A version that is done is in force on every confirmed server, though its word may be on the way.
        let version = |known: &KnownServer| match known.about.is_confirmed && known.is_live(now) {
            true => known.progress.table.max(receipts.done().table),
            false => known.progress.table,
        };
        let mut symptoms = BTreeMap::<_, Vec<_>>::new();
        for known in &in_service {
            let is_current = known.is_live(self.heard) || known.holds_receipts;
            for symptom in
                Symptom::all_in(known.about.health).filter(|&it| is_current || it == Symptom::Observing)
            {
                symptoms.entry(symptom).or_default().push(known.about.address);
            }
        }
        CityStatus {
            symptoms,
            unguarded: self
                .servers
                .values()
                .filter(|it| it.is_unguarded(now))
                .map(KnownServer::name)
                .collect(),
            silent: in_service
                .iter()
                .filter(|it| !it.is_live(now))
                .map(|it| (it.name(), it.silence(now).as_millis() as u64))
                .collect(),
            has_heavy_loss: false,
            late: live().filter(|it| it.about.health & PURGES_LATE != 0).count() as u32,
            name: name.into(),
            location: self.servers.values().find_map(|known| known.about.city.location),
            servers: in_service.len() as u32,
            draining: (self.servers.len() - autoscaled_down.len() - in_service.len()) as u32,
            autoscaled_down: autoscaled_down.len() as u32,
            live: live().count() as u32,
            confirmed: confirmed().filter(|known| known.is_live(now)).count() as u32,
            barred: (in_service.len() - may_serve.count()) as u32,
            table_version: live().map(version).min().unwrap_or(0),
            lag_ms: live().map(lag).max().unwrap_or_default().as_millis() as u64,
            loss_percent: self.loss_percent(),
            repaired_frames_per_s: live()
                .fold(0, |sum, it| it.about.repaired_frames_per_s.saturating_add(sum)),
            silent_ms: (now - self.heard).as_millis() as u64,
        }
    }
}
