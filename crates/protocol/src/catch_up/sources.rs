//! Whom a node asks for a chunk.
//!
//! Each chunk ranks all nodes afresh, by a hash. A reader asks the nearest other reader that outranks it, so readers
//! that are near each other bring in one copy between them, and nobody waits in a circle. Since every chunk has its
//! own tree, each reader sends about as much as it receives, and no tree is deep.
//!
//! A member's neighbours are the readers in its city, nearest by address, and beyond them lie its feeders. A *site*
//! is a feeder or an intake. Its neighbours are the sites within a short round trip. The logs come last. Only the
//! higher-ranked of a city's feeders brings a chunk in, and the other takes it from a member.
//!
//! If none of those will do, a reader asks for a *relay*: a node that fetches the chunk for its sake. Relays lie up the
//! routes to the intakes, and wait for no reader, so they make no circle either.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use larkspur_types::Time;

use crate::contact::Source;
use crate::position::{PerIntake, Positions};
use crate::timing::{NEIGHBOURHOOD, SOURCE_SILENT_AFTER};
use crate::wire::{ChunkName, ChunkSources, Log, READERS_IN_A_MESSAGE, Reading, Standing};

/// A reader is told of so many others. A larger city takes more than one copy from its feeders.
const MOST_NEIGHBOURS: usize = 5 * READERS_IN_A_MESSAGE;
/// How many of a group of readers take a chunk from each.
const FAN_OUT: usize = 4;
/// So many of each kind of neighbour are asked for a chunk before the logs are.
const NEIGHBOURS_TRIED: usize = 3;

/// What the layer that pushes knows of the nodes round this one.
#[derive(Default)]
pub(crate) struct Surroundings {
    /// Of this node's city, apart from itself.
    pub feeders: Vec<SocketAddr>,
    /// The other sites that answer, if this node is a site.
    pub sites: Option<Vec<Source>>,
    /// On a site: its next hops towards the intakes, the best first.
    pub upstreams: PerIntake<SocketAddr>,
    pub intakes: PerIntake<SocketAddr>,
    /// How far other logs reach without a gap. Only an intake is told.
    pub synced: Vec<(SocketAddr, Positions)>,
    /// This node is an intake that has yet to recover. Edges may be waiting for it, so it must not wait for them.
    pub is_recovering: bool,
    /// This node is an intake that has long been unable to confirm itself.
    pub is_unconfirmed: bool,
}

pub(super) struct Sources {
    own: SocketAddr,
    has_log: bool,
    /// The node asks its peers only when no log will do.
    pub prefers_logs: bool,
    /// Counts the times that its neighbours have changed.
    pub changes: u32,
    around: Surroundings,
    /// Who has lately said that it is reading, or has been named by a feeder.
    heard: BTreeMap<SocketAddr, (Time, Reading)>,
    /// In groups that are about equally near, the nearest first. Each has the hash of its address.
    readers: Vec<Vec<(SocketAddr, u64)>>,
    /// On a feeder: the members that are reading, or only those on its own host if there are any.
    members: Vec<(SocketAddr, u64)>,
    /// Feeders that are not reading. They keep the last minute.
    feeders: Vec<SocketAddr>,
    logs: PerIntake<Log>,
    /// To each site. It is known from before a catch-up, since a queue may stand all through one.
    least_round_trips: BTreeMap<SocketAddr, Duration>,
}

impl Sources {
    pub fn new(own: SocketAddr, has_log: bool) -> Self {
        let (around, heard, readers, members, feeders, logs, least_round_trips) = Default::default();
        Self {
            own,
            has_log,
            prefers_logs: false,
            changes: 0,
            around,
            heard,
            readers,
            members,
            feeders,
            logs,
            least_round_trips,
        }
    }

    pub fn is_site(&self) -> bool {
        self.around.sites.is_some()
    }

    pub fn is_recovering(&self) -> bool {
        self.around.is_recovering
    }

    pub fn standing(&self) -> Standing {
        match () {
            () if self.has_log => Standing::Intake,
            () if self.is_site() => Standing::Feeder,
            () => Standing::Member,
        }
    }

    pub fn is_intake(&self, address: SocketAddr) -> bool {
        self.around.intakes.contains(&address) || self.logs.iter().any(|log| log.address == address)
    }

    pub fn is_upstream(&self, address: SocketAddr) -> bool {
        self.around.upstreams.contains(&address)
    }

    pub fn knows_logs(&self) -> bool {
        !self.logs.is_empty()
    }

    pub fn hear_reading(&mut self, now: Time, from: SocketAddr, reading: Reading) {
        if from != self.own && (self.heard.len() < 64 * MOST_NEIGHBOURS || self.heard.contains_key(&from)) {
            self.heard.insert(from, (now, reading));
        }
    }

    pub fn hear_sources(&mut self, now: Time, from: SocketAddr, sources: ChunkSources) {
        if !self.is_site() && self.around.feeders.contains(&from) {
            self.logs = sources.logs;
            for reader in sources.readers {
                self.hear_reading(
                    now,
                    reader,
                    Reading { is_done: false, wants_neighbours: false, standing: Standing::Member },
                );
            }
        }
    }

    /// What a feeder tells one of its members.
    pub fn for_member(&self, member: SocketAddr) -> Vec<ChunkSources> {
        let members = self
            .heard
            .iter()
            .filter(|&(&it, (_, reading))| it != member && reading.standing == Standing::Member);
        let mut readers = Vec::from_iter(members.map(|(&address, _)| address));
        if readers.len() > MOST_NEIGHBOURS {
            readers.select_nth_unstable_by_key(MOST_NEIGHBOURS, |&reader| distance(member, reader));
            readers.truncate(MOST_NEIGHBOURS);
        }
        let lists = readers.chunks(READERS_IN_A_MESSAGE).chain(readers.is_empty().then_some(&[][..]));
        lists.map(|readers| ChunkSources { readers: readers.to_vec(), logs: self.logs.clone() }).collect()
    }

    /// Those who should know that this node is reading.
    pub fn audience(&self) -> Vec<SocketAddr> {
        let near = self.around.sites.iter().flatten().filter(|site| site.round_trip < NEIGHBOURHOOD);
        let others = near.map(|site| site.address).filter(|site| !self.around.feeders.contains(site));
        self.around.feeders.iter().copied().chain(others).collect()
    }

    pub fn review(&mut self, now: Time, mut around: Surroundings) {
        self.heard.retain(|_, (heard, _)| now - *heard < SOURCE_SILENT_AFTER);
        let count =
            |it: &Self| it.readers.iter().map(Vec::len).sum::<usize>() + it.members.len() + it.logs.len();
        let before = count(self);
        let members = self.heard.iter().filter(|(_, (_, it))| it.standing == Standing::Member);
        let mut members = Vec::from_iter(members.map(|(&address, _)| (address, hash(address))));
        if let Some(sites) = &mut around.sites {
            let is_on_host = |(address, _): &(SocketAddr, u64)| address.ip() == self.own.ip();
            if members.iter().any(is_on_host) {
                members.retain(is_on_host);
            }
            self.members = members;
            let unlisted = around.feeders.iter().filter(|&&it| sites.iter().all(|site| site.address != it));
            let unlisted =
                Vec::from_iter(unlisted.map(|&address| Source { address, round_trip: Duration::ZERO }));
            sites.extend(unlisted);
            for site in sites.iter_mut() {
                let least = self.least_round_trips.entry(site.address).or_insert(site.round_trip);
                // It creeps up, so that it follows a path that has grown.
                *least = site.round_trip.min(*least + *least / 4096);
                site.round_trip = *least;
            }
            if self.least_round_trips.len() > 4 * MOST_NEIGHBOURS.max(sites.len()) {
                self.least_round_trips.clear();
            }
            sites.sort_by_key(|site| site.round_trip);
            let is_intake = |site: &&Source| around.intakes.contains(&site.address);
            self.logs = sites.iter().filter(is_intake).map(|&intake| self.log(intake)).collect();
            let nearest_log_ms = self.logs.iter().map(|log| log.round_trip_ms).min().unwrap_or(u16::MAX);
            let near = sites.iter().filter(|site| site.round_trip < NEIGHBOURHOOD && !is_intake(site));
            let (reading, others): (Vec<&Source>, Vec<_>) =
                near.partition(|it| self.heard.contains_key(&it.address));
            // Sites in the middle of a region are the nearest to many, so only its own city counts as nearer.
            let tier = |site: &Source| site.round_trip > NEIGHBOURHOOD / 32;
            let tiers = reading.chunk_by(|one, other| tier(one) == tier(other));
            self.readers =
                tiers.map(|tier| tier.iter().map(|it| (it.address, hash(it.address))).collect()).collect();
            let is_nearer = |site: &&Source| 2 * site.round_trip.as_millis() < nearest_log_ms.into();
            let feeders = others.into_iter().filter(is_nearer);
            self.feeders = feeders.take(NEIGHBOURS_TRIED).map(|site| site.address).collect();
        } else {
            members.sort_by_key(|&(member, _)| distance(self.own, member));
            self.readers = members.into_iter().map(|member| vec![member]).collect();
            self.feeders.clone_from(&around.feeders);
        }
        self.around = around;
        self.changes += u32::from(count(self) != before);
    }

    fn log(&self, intake: Source) -> Log {
        let is_behind = self.heard.get(&intake.address).is_some_and(|(_, reading)| !reading.is_done);
        let round_trip_ms = u16::try_from(intake.round_trip.as_millis()).ok().filter(|_| !is_behind);
        Log { address: intake.address, round_trip_ms: round_trip_ms.unwrap_or(u16::MAX) }
    }

    /// The least that is known from elsewhere.
    pub fn round_trip(&self, source: SocketAddr) -> Option<Duration> {
        let log = self.logs.iter().find(|log| log.address == source);
        let from_feeder = log.map(|log| Duration::from_millis(log.round_trip_ms.into()));
        self.least_round_trips.get(&source).copied().or(from_feeder)
    }

    /// Whether a majority of the logs lacks the chunk after an outage. Publishers are then waiting for it, and no edge
    /// is likely to have it. In a flood logs lack frames too, but there haste would only lengthen the queues.
    pub fn is_unsaved(&self, name: ChunkName) -> bool {
        let Surroundings { synced, intakes, is_unconfirmed, .. } = &self.around;
        let others_lacking = synced.iter().filter(|(_, it)| it[name.stream.into()] < name.position).count();
        *is_unconfirmed && 2 * (others_lacking + 1) > intakes.len()
    }

    /// Whether to go on asking a source that has fallen silent. The push's layer drops a log that has died.
    pub fn is_only_hope(&self, source: SocketAddr, name: ChunkName) -> bool {
        self.is_intake(source) && self.is_unsaved(name)
    }

    /// Whether a reader may wait for this node to fetch the chunk.
    pub fn outranks(&self, name: ChunkName, reader: SocketAddr, standing: Standing) -> bool {
        (self.standing(), rank(name, hash(self.own))) > (standing, rank(name, hash(reader)))
            || !self.is_site() && self.around.feeders.contains(&reader) && self.is_second(name, reader)
    }

    /// Whether it is a near reader's turn to fetch the chunk from the logs, and not this edge's.
    pub fn is_outranked(&self, name: ChunkName) -> bool {
        let own_rank = rank(name, hash(self.own));
        let mut readers = self.readers.iter().flatten();
        !self.has_log && !self.prefers_logs && readers.any(|&(_, hash)| rank(name, hash) > own_rank)
    }

    /// Whether another feeder brings the chunk into this one's city.
    fn is_second(&self, name: ChunkName, feeder: SocketAddr) -> bool {
        self.around.feeders.iter().any(|&other| rank(name, hash(other)) > rank(name, hash(feeder)))
    }

    /// A near reader that is likely to get the chunk before this node, and is not `is_passed`.
    pub fn choose_reader(
        &self,
        name: ChunkName,
        is_passed: impl Fn(SocketAddr) -> bool,
    ) -> Option<SocketAddr> {
        if self.prefers_logs || self.is_unsaved(name) {
            return None;
        }
        // Feeders have the most to send, so they do not supply each other. Members are many.
        if self.is_site() && self.is_second(name, self.own) {
            let first = self.members.iter().max_by_key(|&&(_, hash)| rank(name, hash));
            if let Some(&(member, _)) = first.filter(|&&(member, _)| !is_passed(member)) {
                return Some(member);
            }
        }
        // An intake's neighbours are feeders, which all outrank it.
        let own_rank = if self.has_log { 0 } else { rank(name, hash(self.own)) };
        let above = self.readers.iter().flat_map(|equally_near| {
            let ranked = equally_near.iter().map(|&(address, hash)| (Reverse(rank(name, hash)), address));
            let mut above = Vec::from_iter(ranked.filter(|&(rank, _)| rank.0 > own_rank));
            above.sort_unstable();
            // They form a heap in order of rank, which is shallow.
            let parent = above.len().saturating_sub(1) / FAN_OUT;
            above.rotate_left(parent);
            above
        });
        let mut above = above.map(|(_, address)| address).take(NEIGHBOURS_TRIED).peekable();
        if above.peek().is_some() {
            return above.find(|&address| !is_passed(address));
        }
        // One of the runners-up may have fetched it, before this node began to read.
        let mut below = Vec::from_iter(self.readers.iter().flatten());
        below.sort_by_cached_key(|&&(_, hash)| Reverse(rank(name, hash)));
        below
            .into_iter()
            .map(|&(address, _)| address)
            .take(NEIGHBOURS_TRIED)
            .find(|&address| !is_passed(address))
    }

    /// The first source beyond the readers that is not `is_passed`.
    pub fn choose_further(
        &self,
        name: ChunkName,
        is_passed: impl Fn(SocketAddr) -> bool,
    ) -> Option<SocketAddr> {
        let is_open = |address: &SocketAddr| !is_passed(*address);
        let feeder = || {
            let mut feeders = self.feeders.iter().copied().filter(is_open);
            if self.is_site() { feeders.next() } else { feeders.max_by_key(|&it| rank(name, hash(it))) }
        };
        let log = || self.choose_log(name, is_open);
        if self.prefers_logs || self.is_unsaved(name) { log().or_else(feeder) } else { feeder().or_else(log) }
    }

    /// The first relay that is not `is_passed`. The other sites come last, for a frame that only some edge has kept.
    pub fn choose_relay(
        &self,
        name: ChunkName,
        is_passed: impl Fn(SocketAddr) -> bool,
    ) -> Option<SocketAddr> {
        let Surroundings { sites, upstreams, intakes, .. } = &self.around;
        let is_open = |address: &SocketAddr| !is_passed(*address);
        match sites {
            // Just after a heal it knows of no way yet, and nor do its neighbours.
            Some(_) if upstreams.is_empty() && self.logs.is_empty() => None,
            Some(sites) => {
                let logs = self.logs.iter().map(|log| log.address);
                // One that is reading may have this node for its way up, and the two would relay for each other.
                let others = sites.iter().map(|it| it.address).filter(|it| !self.heard.contains_key(it));
                upstreams.iter().copied().chain(logs).chain(others).find(is_open)
            }
            None => self.choose_further(name, &is_passed).or_else(|| intakes.iter().copied().find(is_open)),
        }
    }

    /// The nearer logs share the work, so that none has to fill the link on which it pushes. One that has gaps
    /// there comes last, since it may supply a single frame.
    fn choose_log(&self, name: ChunkName, is_open: impl Fn(&SocketAddr) -> bool) -> Option<SocketAddr> {
        let near_ms = self.logs.iter().map(|log| log.round_trip_ms).min()?.saturating_mul(2);
        let open = self.logs.iter().filter(|log| is_open(&log.address));
        let has_gaps = |log: &Log| {
            let mut synced = self.around.synced.iter();
            synced.any(|(it, prefixes)| *it == log.address && prefixes[name.stream.into()] < name.position)
        };
        open.min_by_key(|log| (has_gaps(log), log.round_trip_ms.max(near_ms), rank(name, hash(log.address))))
            .map(|it| it.address)
    }
}

fn bits(address: SocketAddr) -> u128 {
    match address.ip() {
        IpAddr::V4(ip) => ip.to_bits().into(),
        IpAddr::V6(ip) => ip.to_bits(),
    }
}

/// The longer the prefix that two addresses share, the nearer they are. So one copy of a chunk enters each host and
/// each subnet, which is commonly a rack.
fn distance(one: SocketAddr, other: SocketAddr) -> (u128, u16) {
    (bits(one) ^ bits(other), one.port() ^ other.port())
}

/// Every node must compute the same, so it rests on no library's choice of hash.
fn hash(address: SocketAddr) -> u64 {
    let bits = bits(address);
    mix(mix(mix((bits >> 64) as u64) ^ bits as u64) ^ u64::from(address.port()))
}

fn rank(name: ChunkName, node: u64) -> u64 {
    mix(node ^ name.first().position.0 ^ u64::from(name.stream).rotate_right(8))
}

/// SplitMix64's finaliser.
fn mix(value: u64) -> u64 {
    let value = (value ^ (value >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let value = (value ^ (value >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    value ^ (value >> 31)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::frame::CHUNK_FRAMES;
    use crate::position::Position;

    fn member_of(member: SocketAddr, feeder: SocketAddr, members: &[SocketAddr]) -> Sources {
        let mut sources = Sources::new(member, false);
        let around = || Surroundings { feeders: vec![feeder], ..Surroundings::default() };
        sources.review(Time::ZERO, around());
        sources.hear_sources(
            Time::ZERO,
            feeder,
            ChunkSources { readers: members.to_vec(), logs: PerIntake::new() },
        );
        sources.review(Time::ZERO, around());
        sources
    }

    #[test]
    fn a_site_that_is_reading_is_asked_to_relay_only_if_it_lies_up_the_route() {
        let [own, upstream, reading, idle] =
            [1, 2, 3, 4].map(|host| SocketAddr::from(([192, 0, 2, host], 1)));
        let mut sources = Sources::new(own, false);
        for site in [upstream, reading] {
            let word = Reading { is_done: false, wants_neighbours: false, standing: Standing::Feeder };
            sources.hear_reading(Time::ZERO, site, word);
        }
        let sites = [upstream, reading, idle].map(|address| Source { address, round_trip: Duration::ZERO });
        let upstreams = [upstream].into_iter().collect();
        sources.review(
            Time::ZERO,
            Surroundings { sites: Some(sites.into()), upstreams, ..Surroundings::default() },
        );
        let name = ChunkName { stream: 0, position: Position::new(1, 1) };
        assert_eq!(sources.choose_relay(name, |_| false), Some(upstream));
        assert_eq!(sources.choose_relay(name, |it| it == upstream), Some(idle));
    }

    #[test]
    fn one_copy_enters_each_host_and_every_member_sends_about_as_much_as_it_receives() {
        const CHUNKS: usize = 500;
        let feeder = SocketAddr::from(([192, 0, 2, 200], 1));
        let members =
            Vec::from_iter((0..156).map(|it| SocketAddr::from(([192, 0, 2, 1 + it / 13], it.into()))));
        let (mut sent, mut entered) = (BTreeMap::<_, usize>::new(), BTreeMap::<_, usize>::new());
        for &member in &members {
            let sources = member_of(member, feeder, &members);
            for index in 0..CHUNKS as u64 {
                let name = ChunkName { stream: 1, position: Position::new(3, 9 + index * CHUNK_FRAMES) };
                let source = sources.choose_reader(name, |_| false);
                let outranks = |&it: &SocketAddr| rank(name, hash(it)) > rank(name, hash(member));
                let source = source.filter(outranks).unwrap_or(feeder);
                *sent.entry(source).or_default() += 1;
                *entered.entry(member.ip()).or_default() += usize::from(source.ip() != member.ip());
            }
        }
        assert!(entered.values().all(|&chunks| chunks == CHUNKS), "{entered:?}");
        assert_eq!(sent[&feeder], CHUNKS);
        assert!(sent.values().all(|&chunks| chunks < CHUNKS * 7 / 4), "{sent:?}");
    }
}
