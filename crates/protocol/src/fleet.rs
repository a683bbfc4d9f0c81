//! What an intake has heard from each server. It gives receipts their counts and the status page its rows, and
//! never makes a purge `done`.

mod hearing;
mod hearsay;
mod holds;
mod lag;
mod rival;

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use larkspur_credentials::EdgeId;
use larkspur_types::{STALENESS_BOUND, Time};
use rustc_hash::FxHashMap;

use self::hearing::Hearing;
use self::holds::Holds;
use self::lag::Lag;
use self::rival::Rival;
use crate::frame::PurgeId;
use crate::lease::Receipts;
use crate::position::Progress;
use crate::status::{CityStatus, LiveServer, Receipt};
use crate::symptom::{ROUTES_UNRECORDED, Symptom};
use crate::timing::{ABOUT_INTERVAL, CITY_FORGOTTEN_AFTER, SERVER_FORGOTTEN_AFTER, SERVER_SILENT_AFTER};
use crate::wire::{About, Nonce, Sighting};

struct Server {
    /// Of its newest ask that had an `About`.
    nonce: Nonce,
    /// Since when it has been live without a break.
    arrived: Time,
    heard: Time,
    lag: Option<Lag>,
    progress: Progress,
    about: About,
    rival: Rival,
}

impl Server {
    fn is_live(&self, now: Time) -> bool {
        now - self.heard < SERVER_SILENT_AFTER
    }

    /// Whether what its gate has applied is what its readers get.
    fn obeys(&self) -> bool {
        let is_bypassed = [Symptom::CacheDown, Symptom::CacheUnguarded].map(|it| it.is_in(self.about.health));
        self.about.is_confirmed && is_bypassed == [false; 2] && !self.is_unguarded()
    }

    /// No lease bars such a cache from serving old copies, so neither does silence.
    fn is_unguarded(&self) -> bool {
        self.about.unguarded_as.is_some()
    }
}

/// Never empty.
#[derive(Default)]
struct City {
    servers: FxHashMap<EdgeId, Server>,
    /// When any of them was last heard.
    heard: Time,
    /// All were live and confirmed at the last count, so a receipt that is done need not look at each.
    is_sound: bool,
}

#[derive(Default)]
pub(crate) struct Fleet {
    cities: BTreeMap<String, City>,
    homes: FxHashMap<EdgeId, String>,
    hearing: Hearing,
    holds: Holds,
    /// The process that said goodbye, of each edge that has not been heard since, and when it last asked.
    departures: BTreeMap<EdgeId, (u64, Option<Time>)>,
    /// How often it has heard a process that it did not hold.
    pub arrivals: u64,
    /// When this process first had a majority, through which it hears of every server.
    in_touch_since: Option<Time>,
    /// The most servers that this process has known of at once, in each city of the census.
    most_known: BTreeMap<String, u32>,
    /// The census of the cities in which it has never known so many. A restart forgets those that are silent.
    incomplete: BTreeMap<String, u32>,
}

impl Fleet {
    pub fn hear(&mut self, now: Time, Sighting { edge, nonce, dated, progress, about, .. }: Sighting) {
        let held = self.server(edge);
        let same = held.filter(|server| server.nonce.incarnation == nonce.incarnation);
        if dated == Time::NEVER {
            // Its next process may have been heard already.
            let is_last = same.is_some() || held.is_none();
            let departure = (nonce.incarnation, same.map(|it| it.heard));
            if same.is_some_and(Server::is_unguarded) {
                self.holds.end(edge, nonce);
            }
            if is_last {
                self.remove(edge);
                // A goodbye is repeated, and only the first finds the server.
                if self.departures.get(&edge).is_none_or(|&(last, _)| last != nonce.incarnation) {
                    self.departures.insert(edge, departure);
                }
            }
            return;
        }
        // Asks come by several ways, and overtake each other.
        if held.is_some_and(|server| nonce.is_up_to(server.nonce))
            || about.unguarded_as.is_some() && self.holds.has_ended(edge, nonce)
        {
            return;
        }
        let by_own_clock = same.map(|last| (last.heard + (nonce.sent - last.nonce.sent), last.lag));
        if by_own_clock.is_none() {
            let holding = self.server_mut(edge).filter(|server| server.is_unguarded());
            if holding.is_some_and(|server| !server.rival.is_running(now, nonce)) {
                return;
            }
            self.arrivals += 1;
        }
        let came = self.hearing.date(now);
        let (heard, lag) = by_own_clock.map_or((came, None), |(sent, last)| lag::date(came, sent, last));
        let held = self.server(edge).filter(|it| it.is_live(heard) && it.about.city.name == about.city.name);
        let arrived = held.map_or(heard, |it| it.arrived);
        self.insert(
            now,
            edge,
            Server { nonce, arrived, heard, lag, progress, about, rival: Rival::default() },
        );
    }

    fn insert(&mut self, now: Time, edge: EdgeId, mut server: Server) {
        // It stalls every receipt, so a thief must give the name that revokes it. All else that it says could be false.
        server.about.unguarded_as.take_if(|name| EdgeId::named(name) != edge);
        match self.server(edge).filter(|last| last.is_unguarded()).map(|last| last.nonce) {
            Some(last) if last.incarnation != server.nonce.incarnation => self.holds.end(edge, last),
            Some(_) if !server.is_unguarded() => self.holds.end(edge, server.nonce),
            _ => {}
        }
        let home = &server.about.city.name;
        if self.homes.get(&edge) != Some(home) {
            self.remove(edge);
            self.homes.insert(edge, home.clone());
            self.cities.entry(home.clone()).or_default();
        }
        let city = self.cities.get_mut(home).expect("a server's home has a row");
        self.holds.set(edge, server.is_unguarded());
        self.departures.remove(&edge);
        city.heard = city.heard.max(server.heard);
        city.is_sound &= server.obeys() && server.is_live(now);
        city.servers.insert(edge, server);
    }

    pub fn tick(&mut self, now: Time, has_majority: bool) {
        self.hearing.tick(now, has_majority);
        self.in_touch_since = self.in_touch_since.or(has_majority.then_some(now));
    }

    /// Whether this process has listened for long enough to know of the unguarded caches that its predecessor knew.
    /// The census may be new or too low, so a full count only shortens the wait.
    pub fn has_met_servers(&self, now: Time) -> bool {
        let is_full = || self.incomplete.iter().all(|(city, &expected)| self.known_in(city) >= expected);
        self.in_touch_since.is_some_and(|since| {
            now - since >= SERVER_SILENT_AFTER || now - since >= 2 * ABOUT_INTERVAL && is_full()
        })
    }

    /// Whether it has been in touch for long enough to know of holds that began while it was stalled or cut off.
    pub fn is_abreast(&self, now: Time) -> bool {
        self.hearing.has_lasted(now, ABOUT_INTERVAL)
    }

    /// Whether an unguarded cache keeps every receipt from being done.
    pub fn is_holding(&self) -> bool {
        !self.holds.is_empty()
    }

    /// Whether a message that is read now may have waited out a stall of this intake.
    pub fn reads_backlog(&mut self, now: Time) -> bool {
        self.hearing.date(now) < now
    }

    /// Whether a server that is silent here is silent to the network.
    pub fn hears_all(&self, now: Time) -> bool {
        self.hearing.has_lasted(now, SERVER_SILENT_AFTER)
    }

    pub fn expect(&mut self, census: impl IntoIterator<Item = (String, u32)>) {
        self.incomplete.clear();
        for (city, expected) in census {
            let known = self.known_in(&city);
            self.incomplete.extend((known < expected).then(|| (city.clone(), expected)));
            self.most_known.insert(city, known);
        }
    }

    fn known_in(&self, city: &str) -> u32 {
        let present = self.cities.get(city).map_or(0, |city| city.servers.len() as u32);
        self.most_known.get(city).map_or(present, |&most| most.max(present))
    }

    pub fn count(&self) -> usize {
        self.homes.len()
    }

    fn server(&self, edge: EdgeId) -> Option<&Server> {
        self.cities.get(self.homes.get(&edge)?)?.servers.get(&edge)
    }

    fn server_mut(&mut self, edge: EdgeId) -> Option<&mut Server> {
        self.cities.get_mut(self.homes.get(&edge)?)?.servers.get_mut(&edge)
    }

    pub fn address_of(&self, edge: EdgeId) -> Option<SocketAddr> {
        self.server(edge).map(|server| server.about.address)
    }

    pub fn live_in(&self, now: Time, city: &str) -> impl Iterator<Item = SocketAddr> {
        let servers = self.cities.get(city).into_iter().flat_map(|city| city.servers.values());
        servers.filter(move |server| server.is_live(now)).map(|server| server.about.address)
    }

    pub fn live(&self, now: Time) -> impl Iterator<Item = LiveServer<'_>> {
        let servers = self.cities.values().flat_map(|city| &city.servers);
        servers.filter(move |(_, server)| server.is_live(now)).map(move |(&edge, server)| LiveServer {
            edge,
            incarnation: server.nonce.incarnation,
            city: &server.about.city.name,
            table_version: server.progress.table,
            may_go_back: server.about.health & ROUTES_UNRECORDED != 0,
            silent_for: now - server.heard,
        })
    }

    pub fn take_departures(&mut self, now: Time) -> Vec<(EdgeId, u64, Option<Duration>)> {
        let departures = std::mem::take(&mut self.departures).into_iter();
        departures.map(|(edge, (incarnation, heard))| (edge, incarnation, heard.map(|at| now - at))).collect()
    }

    pub fn remove(&mut self, edge: EdgeId) {
        let Some(name) = self.homes.remove(&edge) else { return };
        self.holds.set(edge, false);
        if let Some(city) = self.cities.get_mut(&name) {
            city.servers.remove(&edge);
            if city.servers.is_empty() {
                self.cities.remove(&name);
            }
        }
    }

    /// A city that is cut off is remembered for longer than a server that is missing from its city.
    pub fn keep_house(&mut self, now: Time) {
        let mut forgotten = Vec::new();
        for city in self.cities.values_mut() {
            city.is_sound = city.servers.values().all(|server| server.is_live(now) && server.obeys());
            let is_gone = |server: &Server| {
                let is_silent = city.heard - server.heard > SERVER_FORGOTTEN_AFTER
                    || now - server.heard > CITY_FORGOTTEN_AFTER;
                is_silent && !server.is_unguarded()
            };
            forgotten
                .extend(city.servers.iter().filter(|(_, server)| is_gone(server)).map(|(&edge, _)| edge));
        }
        for edge in forgotten {
            self.remove(edge);
        }
    }

    pub fn cities_in_touch(&self, now: Time) -> usize {
        self.cities.values().filter(|city| now - city.heard < SERVER_SILENT_AFTER).count()
    }

    /// `done` says whether leases allow it, and may rest on the publisher's own bound.
    pub fn receipt(&self, now: Time, id: PurgeId, done: bool, receipts: &Receipts) -> Receipt {
        let (is_done_for_all, version) = (id.is_within(&receipts.done().positions), receipts.version_for(id));
        // Servers' words travel more slowly than `done`, which proves that every confirmed one has applied it.
        let has_applied = |server: &&Server| {
            let has_said_so = id.is_within(&server.progress.positions) && server.progress.table >= version;
            server.obeys() && (has_said_so || is_done_for_all && server.is_live(now))
        };
        let mut receipt = Receipt { done, ..Receipt::default() };
        for (name, city) in &self.cities {
            let servers = city.servers.len() as u32;
            let applied = match is_done_for_all && city.is_sound && now - city.heard < SERVER_SILENT_AFTER {
                true => servers,
                false => city.servers.values().filter(has_applied).count() as u32,
            };
            receipt.applied += applied;
            if applied < servers {
                let is_pending = |server: &&Server| !done || server.is_unguarded();
                let pending =
                    city.servers.values().filter(|it| !has_applied(it)).filter(is_pending).count() as u32;
                receipt.pending += pending;
                receipt.unguarded += city.servers.values().filter(|it| it.is_unguarded()).count() as u32;
                receipt.barred += servers - applied - pending;
                receipt.lagging.push(name.clone());
            }
        }
        for (name, expected) in &self.incomplete {
            let unheard = expected.saturating_sub(self.known_in(name));
            *(if done { &mut receipt.barred } else { &mut receipt.pending }) += unheard;
            if let (1.., Err(place)) = (unheard, receipt.lagging.binary_search(name)) {
                receipt.lagging.insert(place, name.clone());
            }
        }
        receipt.done &= !self.is_holding();
        receipt
    }

    pub fn cities(&self, now: Time, receipts: &Receipts) -> Vec<CityStatus> {
        self.cities.iter().map(|(name, city)| city.status(now, name, receipts)).collect()
    }
}

impl City {
    /// A city that has fallen silent is shown as it was when last heard.
    fn status(&self, now: Time, name: &str, receipts: &Receipts) -> CityStatus {
        let live = || self.servers.values().filter(|server| server.is_live(self.heard));
        let may_serve = self.servers.values().filter(|server| {
            now - server.heard <= STALENESS_BOUND
                && (server.about.is_confirmed || !server.is_live(self.heard))
        });
        // One that has just died or changed its name still counts as live beside its successor.
        let last_arrival = live().map(|server| server.arrived).max().unwrap_or_default();
        let together = live().filter(|server| server.heard - last_arrival >= ABOUT_INTERVAL);
        let confirmed = || live().filter(|server| server.about.is_confirmed);
        let lag = |server: &Server| {
            receipts.lag(if server.is_live(now) { server.heard } else { now }, &server.progress.positions)
        };
        // A version that is done is in force on every confirmed server, though its word may be on the way.
        let version = |server: &Server| match server.about.is_confirmed && server.is_live(now) {
            true => server.progress.table.max(receipts.done().table),
            false => server.progress.table,
        };
        let losses = Vec::from_iter(live().filter_map(|server| server.about.loss_percent));
        let mut symptoms = BTreeMap::<_, Vec<_>>::new();
        for server in self.servers.values().filter(|it| it.is_live(self.heard) || it.is_unguarded()) {
            for symptom in Symptom::all_in(server.about.health) {
                symptoms.entry(symptom).or_default().push(server.about.address);
            }
        }
        CityStatus {
            symptoms,
            unguarded: self.servers.values().filter_map(|it| it.about.unguarded_as.clone()).collect(),
            has_heavy_loss: false,
            name: name.into(),
            location: live().find_map(|server| server.about.city.location),
            servers: self.servers.len() as u32,
            live: live().count() as u32,
            together: together.count() as u32,
            confirmed: confirmed().filter(|server| now - server.heard <= STALENESS_BOUND).count() as u32,
            barred: (self.servers.len() - may_serve.count()) as u32,
            table_version: live().map(version).min().unwrap_or(0),
            lag_ms: live().map(lag).max().unwrap_or_default().as_millis() as u64,
            loss_percent: losses.iter().sum::<f32>() / losses.len().max(1) as f32,
            repaired_frames_per_s: live()
                .fold(0, |sum, it| it.about.repaired_frames_per_s.saturating_add(sum)),
            silent_ms: (now - self.heard).as_millis() as u64,
        }
    }
}
