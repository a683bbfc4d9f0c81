//! The nodes that a reader asks, how near each is, and when to ask it next.
//!
//! Each has a slot, so that what is known of a chunk at all peers is a few [`Mask`]s.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use larkspur_transport::SOURCE_SILENT_AFTER;
use larkspur_types::Time;
use larkspur_types::position::PerIntake;

use crate::messages::{LogSource, MOST_COPIES, Neighbours};
use crate::rank::{hash, mix};
use crate::timing::{
    ASK_INTERVAL, LEAST_HEAD_START, LONGEST_ROUND_TRIP, RARE_ASK_INTERVAL, REGION_ROUND_TRIP, SLOW_AFTER,
    SPARING_ASK_INTERVAL,
};
use crate::view::Surroundings;

/// A set of peers, by slot.
pub(crate) type Mask = u128;

/// A region with more takes more than one copy from the logs.
const MOST_IN_A_REGION: usize = 64;
const SITES_FOR_A_SEEDER: usize = 6;
/// So many of the remaining sites are asked for a chunk that no log has.
const MOST_FAR_SITES: usize = 24;
/// A reader fetches from so many at once on its host, in its city, in its region, and beyond.
/// Unanswered asks are counted as well as timed, so that a reader that was paused blames nobody.
const SILENT_AFTER_ASKS: u32 = 2;

pub(crate) fn slots(mut mask: Mask) -> impl Iterator<Item = usize> {
    std::iter::from_fn(move || {
        let slot = (mask != 0).then(|| mask.trailing_zeros() as usize);
        mask &= mask.wrapping_sub(1);
        slot
    })
}

/// How near a peer is. Each tier costs more to fetch from than those before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Tier {
    Host,
    /// Feeders have the push to send, so they come after the members that are as near.
    FeederOnHost,
    City,
    Feeder,
    Region,
    Log,
    /// Relays, and sites that may have kept a frame that no log has.
    Far,
}

impl Tier {
    pub const ALL: [Self; 7] =
        [Self::Host, Self::FeederOnHost, Self::City, Self::Feeder, Self::Region, Self::Log, Self::Far];

    pub(crate) fn is_on_host(self) -> bool {
        self <= Self::FeederOnHost
    }

    pub(crate) fn is_feeder(self) -> bool {
        matches!(self, Self::Feeder | Self::FeederOnHost)
    }

    /// Readers with this duty have their turns at the tier before those with less.
    fn duty(self) -> Duty {
        match self {
            Self::Host | Self::FeederOnHost | Self::City => Duty::Member,
            Self::Feeder => Duty::Seeder,
            Self::Region | Self::Log | Self::Far => Duty::Feeder,
        }
    }
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Duty {
    Member,
    Seeder,
    Feeder,
}

pub(crate) struct SwarmPeer {
    pub address: SocketAddr,
    pub hash: u64,
    pub tier: Tier,
    duty: Duty,
    /// The least that is known.
    pub round_trip: Duration,
    asked: Option<Time>,
    /// When the oldest unanswered ask was sent, and how many there are.
    unanswered: Option<(Time, u32)>,
    /// When the newest ask that it has answered was sent.
    answered: Time,
    /// Its last chunk took long, or never came.
    is_slow: bool,
}

/// Under loss a first chunk takes about eight round trips: to grow the window, and for the pieces that are lost.
fn in_round_trips(round_trip: Duration) -> Duration {
    8 * round_trip.min(LONGEST_ROUND_TRIP)
}

fn smooth(average: &mut Duration, sample: Duration) {
    *average = if average.is_zero() { sample } else { (*average * 7 + sample) / 8 };
}

impl SwarmPeer {
    fn is_silent(&self, now: Time) -> bool {
        let is_overdue = |since| now - since > SOURCE_SILENT_AFTER + self.round_trip.min(LONGEST_ROUND_TRIP);
        self.unanswered.is_some_and(|(since, asks)| asks >= SILENT_AFTER_ASKS && is_overdue(since))
    }
}

/// Peers that are equally near, and all that decides when this node may fetch from them.
pub(crate) struct PeerGroup {
    pub tier: Tier,
    pub members: Mask,
    /// Peers that this node would rather fetch from.
    pub nearer: Mask,
    /// Those of them whose turns at this group come before this node's for every chunk, and by their ranks.
    pub seniors: Mask,
    pub rivals: Mask,
    /// This node is not meant to fetch from here, and those who are may be none of its peers.
    pub is_for_others: bool,
    /// What each earlier turn adds to this node's wait.
    pub head_start: Duration,
    /// The same if links and hosts are idle.
    pub least_head_start: Duration,
}

pub(crate) struct SwarmPeers {
    own: SocketAddr,
    is_intake: bool,
    duty: Duty,
    slots: Vec<Option<SwarmPeer>>,
    /// To each site. It is known from before a catch-up, since a queue may stand all through one.
    round_trips: BTreeMap<SocketAddr, Duration>,
    /// How long a chunk has lately taken from each tier beyond the host, and when to ask there next.
    chunk_times: [Duration; Tier::ALL.len()],
    next_asks: [Time; Tier::ALL.len()],
    /// How long peers on this host have lately taken to answer, which is how long a thread here waits for a core.
    host_wait: Duration,
}

impl SwarmPeers {
    pub fn new(own: SocketAddr, is_intake: bool) -> Self {
        Self {
            own,
            is_intake,
            duty: Duty::Member,
            slots: Vec::new(),
            round_trips: BTreeMap::new(),
            chunk_times: Default::default(),
            next_asks: [Time::ZERO; _],
            host_wait: Duration::ZERO,
        }
    }

    fn iter(&self) -> impl Iterator<Item = (usize, &SwarmPeer)> {
        self.slots.iter().enumerate().filter_map(|(slot, peer)| Some((slot, peer.as_ref()?)))
    }

    pub fn mask(&self, is_in: impl Fn(&SwarmPeer) -> bool) -> Mask {
        self.iter().filter(|(_, peer)| is_in(peer)).map(|(slot, _)| 1 << slot).sum()
    }

    pub fn get(&self, slot: usize) -> &SwarmPeer {
        self.slots[slot].as_ref().expect("masks name only slots that are in use")
    }

    pub fn find(&self, address: SocketAddr) -> Option<usize> {
        self.iter().find(|(_, peer)| peer.address == address).map(|(slot, _)| slot)
    }

    pub fn live(&self, now: Time) -> Mask {
        self.mask(|peer| !peer.is_silent(now))
    }

    /// The logs, as this site tells its members of them.
    pub fn logs(&self, around: &Surroundings) -> PerIntake<LogSource> {
        let log = |&address| LogSource {
            address,
            round_trip_ms: self.known_round_trip(address).as_millis() as u16,
        };
        around.intakes.iter().map(log).collect()
    }

    /// A few of these peers in other cities. Each seeder gets its own, and the same from both feeders.
    pub fn region_for(&self, seeder: SocketAddr, among: Mask) -> Vec<SocketAddr> {
        let mut region =
            Vec::from_iter(slots(among).map(|slot| self.get(slot)).filter(|it| it.tier == Tier::Region));
        region.sort_by_key(|peer| mix(peer.hash ^ hash(seeder)));
        region.iter().take(SITES_FOR_A_SEEDER).map(|peer| peer.address).collect()
    }

    fn known_round_trip(&self, address: SocketAddr) -> Duration {
        self.round_trips.get(&address).map_or(LONGEST_ROUND_TRIP, |&it| it.min(LONGEST_ROUND_TRIP))
    }

    /// Call it with each view, also while the node reads nothing.
    pub fn note_round_trips(&mut self, around: &Surroundings) {
        let sites = around.sites.as_deref().unwrap_or_default();
        if self.round_trips.len() > 4 * sites.len().max(MOST_IN_A_REGION) {
            self.round_trips.clear();
        }
        for &(address, round_trip) in sites {
            let least = self.round_trips.entry(address).or_insert(round_trip);
            // It creeps up, so that it follows a path that has grown.
            *least = round_trip.min(*least + *least / 4096);
        }
    }

    /// Forgets all peers, when the node has nothing left to read.
    pub fn clear(&mut self) {
        *self = Self {
            round_trips: std::mem::take(&mut self.round_trips),
            ..Self::new(self.own, self.is_intake)
        };
    }

    /// Chooses the peers anew. A member that is no longer listed stays while it is `useful`. Returns the slots that have
    /// been freed or have changed hands.
    pub fn choose(&mut self, around: &Surroundings, neighbours: &Neighbours, useful: Mask) -> Mask {
        self.duty = match around.sites {
            Some(_) => Duty::Feeder,
            None if neighbours.seeders.is_empty() => Duty::Member,
            None => Duty::Seeder,
        };
        let mut chosen = self.candidates(around, neighbours);
        let leavers = slots(useful).map(|slot| self.get(slot)).filter(|peer| peer.duty < Duty::Feeder);
        chosen.extend(leavers.map(|peer| (peer.address, peer.tier, peer.round_trip)));
        let mut unplaced = BTreeMap::new();
        for (address, tier, round_trip) in chosen {
            if address != self.own && unplaced.len() < Mask::BITS as usize {
                unplaced.entry(address).or_insert((tier, round_trip));
            }
        }
        let duty = |address, tier| match tier {
            Tier::Host | Tier::City if neighbours.seeders.contains(&address) => Duty::Seeder,
            Tier::Host | Tier::City => Duty::Member,
            _ => Duty::Feeder,
        };
        let mut changed = 0;
        for (slot, place) in self.slots.iter_mut().enumerate() {
            let Some(peer) = place else { continue };
            if let Some((tier, round_trip)) = unplaced.remove(&peer.address) {
                (peer.tier, peer.duty) = (tier, duty(peer.address, tier));
                peer.round_trip = peer.round_trip.min(round_trip);
            } else {
                (*place, changed) = (None, changed | 1 << slot);
            }
        }
        for (address, (tier, round_trip)) in unplaced {
            let slot = self.slots.iter().position(Option::is_none).unwrap_or(self.slots.len());
            self.slots.resize_with(self.slots.len().max(slot + 1), || None);
            let (hash, duty, answered) = (hash(address), duty(address, tier), Time::ZERO);
            self.slots[slot] = Some(SwarmPeer {
                address,
                hash,
                tier,
                duty,
                round_trip,
                asked: None,
                unanswered: None,
                answered,
                is_slow: false,
            });
            changed |= 1 << slot;
        }
        changed
    }

    /// Those that must not be left out come first, and the first mention of an address counts.
    fn candidates(
        &self,
        around: &Surroundings,
        neighbours: &Neighbours,
    ) -> Vec<(SocketAddr, Tier, Duration)> {
        let in_city = |tier| move |&address| (address, tier, Duration::ZERO);
        let site = |tier| move |address| (address, tier, self.known_round_trip(address));
        let told =
            |log: &LogSource| (log.address, Tier::Log, Duration::from_millis(log.round_trip_ms.into()));
        let mut all = Vec::from_iter(neighbours.logs.iter().map(told));
        if all.is_empty() {
            all.extend(around.intakes.iter().copied().map(site(Tier::Log)));
        }
        all.extend(around.feeders.iter().map(|feeder| {
            in_city(if feeder.ip() == self.own.ip() { Tier::FeederOnHost } else { Tier::Feeder })(feeder)
        }));
        let mut sites = Vec::from_iter(around.sites.iter().flatten().map(|&(address, _)| address));
        sites.sort_by_cached_key(|&address| self.known_round_trip(address));
        // Publishers may be waiting for an intake, so it waits for no server.
        let is_near =
            |&address: &SocketAddr| !self.is_intake && self.known_round_trip(address) < REGION_ROUND_TRIP;
        let (region, far) = sites.split_at(sites.partition_point(is_near).min(MOST_IN_A_REGION));
        all.extend(
            around
                .upstreams
                .iter()
                .map(|&it| site(if region.contains(&it) { Tier::Region } else { Tier::Far })(it)),
        );
        all.extend(neighbours.host.iter().map(in_city(Tier::Host)));
        all.extend(neighbours.seeders.iter().chain(&neighbours.city).map(in_city(Tier::City)));
        all.extend(region.iter().copied().map(site(Tier::Region)));
        all.extend(neighbours.region.iter().map(|&address| (address, Tier::Region, REGION_ROUND_TRIP)));
        all.extend(far.iter().copied().take(MOST_FAR_SITES).map(site(Tier::Far)));
        all
    }

    /// The nearest first. Each log is a group by itself, and those within about twice the round trip are equally near.
    pub fn groups(&self, prefers_logs: bool) -> Vec<PeerGroup> {
        let mut logs = Vec::from_iter(self.iter().filter(|(_, peer)| peer.tier == Tier::Log));
        logs.sort_by_key(|(_, log)| log.round_trip);
        let logs = logs.into_iter().map(|(slot, log)| {
            let is_nearer = |peer: &SwarmPeer| match peer.tier {
                Tier::Log => 2 * peer.round_trip + ASK_INTERVAL / 4 < log.round_trip,
                tier => tier < Tier::Log && !prefers_logs,
            };
            self.group(Tier::Log, 1 << slot, self.mask(is_nearer))
        });
        let others = Tier::ALL.into_iter().filter(|&tier| tier != Tier::Log).map(|tier| {
            let nearer = self.mask(|peer| peer.tier < tier || prefers_logs && peer.tier == Tier::Log);
            self.group(tier, self.mask(|peer| peer.tier == tier), nearer)
        });
        let mut groups = Vec::from_iter(logs.chain(others).filter(|group| group.members != 0));
        groups.sort_by_key(|group| (!prefers_logs || group.tier != Tier::Log, group.tier));
        groups
    }

    fn group(&self, tier: Tier, members: Mask, nearer: Mask) -> PeerGroup {
        let (duty, readers) =
            (|it: Duty| it.min(tier.duty()), nearer & self.mask(|peer| peer.tier != Tier::Log));
        let round_trip = slots(members).map(|slot| self.get(slot).round_trip).max().unwrap_or_default();
        // Each round trip waits for a core at both ends.
        let chunk_time = self.chunk_times[tier as usize].max(in_round_trips(round_trip + 2 * self.host_wait));
        PeerGroup {
            tier,
            members,
            nearer,
            seniors: readers & self.mask(|peer| duty(peer.duty) > duty(self.duty)),
            rivals: readers & self.mask(|peer| duty(peer.duty) == duty(self.duty)),
            is_for_others: self.duty == Duty::Member && tier.duty() > Duty::Member,
            head_start: LEAST_HEAD_START + chunk_time,
            least_head_start: LEAST_HEAD_START + in_round_trips(round_trip),
        }
    }

    pub fn is_site(&self) -> bool {
        self.duty == Duty::Feeder
    }

    /// Whether this node is the one that brings a chunk from this tier into its city, to its city's members, or into
    /// its host. It then keeps that for slower readers, and so each of the three has one whole copy.
    pub fn is_keeper(&self, tier: Tier) -> bool {
        match tier {
            Tier::Host | Tier::FeederOnHost => false,
            Tier::City | Tier::Feeder => self.iter().any(|(_, it)| it.tier < tier && it.duty < Duty::Feeder),
            Tier::Region | Tier::Log | Tier::Far => true,
        }
    }

    /// The peers from which another download may begin. A few sources with wide windows cost less than many with
    /// narrow ones, and each chunk is whole sooner.
    pub fn within_limit(&self, in_use: Mask, most_sources: u32) -> Mask {
        let classes = [
            Tier::Host..=Tier::FeederOnHost,
            Tier::City..=Tier::Feeder,
            Tier::Region..=Tier::Region,
            Tier::Log..=Tier::Far,
        ];
        let classes = classes.into_iter().map(|tiers| self.mask(|peer| tiers.contains(&peer.tier)));
        classes
            .filter(|class| (class & in_use).count_ones() < most_sources)
            .fold(in_use, |all, class| all | class)
    }

    /// A chunk has come from this peer.
    pub fn note_chunk(&mut self, slot: usize, took: Duration) {
        let peer = self.peer_mut(slot);
        (peer.unanswered, peer.is_slow) = (None, false);
        let tier = peer.tier;
        self.note_wait(slot, took);
        if !tier.is_on_host() {
            smooth(&mut self.chunk_times[tier as usize], took);
        }
    }

    /// A download from this peer has been under way for so long.
    pub fn note_wait(&mut self, slot: usize, waited: Duration) {
        // On a starved host every source seems slow. One there counts as slow only if others are much faster.
        let elsewhere = self.chunk_times.into_iter().filter(|time| !time.is_zero()).min().unwrap_or_default();
        let on_host = (4 * elsewhere).max(in_round_trips(2 * self.host_wait));
        let peer = self.peer_mut(slot);
        let excuse = if peer.tier.is_on_host() { on_host } else { in_round_trips(peer.round_trip) };
        peer.is_slow |= waited > SLOW_AFTER + excuse;
    }

    /// It has long ignored a download, which counts as much as unanswered asks.
    pub fn note_silence(&mut self, now: Time, slot: usize) {
        let peer = self.peer_mut(slot);
        peer.unanswered = Some((now - SOURCE_SILENT_AFTER - LONGEST_ROUND_TRIP, SILENT_AFTER_ASKS));
    }

    pub fn slow(&self) -> Mask {
        self.mask(|peer| peer.is_slow)
    }

    /// Returns false if a later offer has overtaken this one.
    pub fn hear_offer(&mut self, now: Time, slot: usize, asked: Time) -> bool {
        let peer = self.peer_mut(slot);
        let is_newest = peer.answered <= asked && asked <= now;
        if is_newest {
            (peer.answered, peer.unanswered) = (asked, None);
            peer.round_trip = peer.round_trip.min(now - asked);
            if peer.tier.is_on_host() {
                smooth(&mut self.host_wait, (now - asked).min(LONGEST_ROUND_TRIP));
            }
        }
        is_newest
    }

    fn peer_mut(&mut self, slot: usize) -> &mut SwarmPeer {
        self.slots[slot].as_mut().expect("masks name only slots that are in use")
    }

    /// Whom to ask now, of the `open` peers: all that are new, and in each tier the two that have waited longest.
    /// One that is `in_use` is asked as well, so that sources whose windows have grown stay busy.
    pub fn due(&mut self, now: Time, open: Mask, in_use: Mask) -> Mask {
        let mut due = open & self.mask(|peer| peer.asked.is_none());
        let ready =
            open & self.mask(|peer| peer.asked.is_some_and(|asked| now - asked >= self.interval(now, peer)));
        for tier in Tier::ALL {
            if now >= self.next_asks[tier as usize] {
                let mut left = ready & self.mask(|peer| peer.tier == tier);
                for preferred in [Mask::MAX, in_use] {
                    let among = if left & preferred != 0 { left & preferred } else { left };
                    let next =
                        slots(among).min_by_key(|&slot| self.get(slot).asked).map_or(0, |slot| 1 << slot);
                    (due, left) = (due | next, left & !next);
                }
                // Asks and offers take a small share of any link.
                self.next_asks[tier as usize] =
                    now + (self.chunk_times[tier as usize] / 16).min(RARE_ASK_INTERVAL);
            }
        }
        due
    }

    fn interval(&self, now: Time, peer: &SwarmPeer) -> Duration {
        let round_trip = peer.round_trip.min(LONGEST_ROUND_TRIP);
        match peer.tier {
            Tier::Feeder if self.duty == Duty::Member => RARE_ASK_INTERVAL,
            Tier::FeederOnHost | Tier::Feeder if self.duty < Duty::Feeder => SPARING_ASK_INTERVAL,
            Tier::Region if self.duty < Duty::Feeder => 2 * SPARING_ASK_INTERVAL,
            Tier::Log => SPARING_ASK_INTERVAL,
            _ if peer.is_silent(now) => RARE_ASK_INTERVAL / 2,
            _ => ASK_INTERVAL.max(round_trip),
        }
    }

    /// Returns how many copies to send. A peer that does not answer may lie behind heavy loss.
    pub fn note_ask(&mut self, now: Time, slot: usize) -> u8 {
        let peer = self.peer_mut(slot);
        let (since, asks) = peer.unanswered.unwrap_or((now, 0));
        (peer.asked, peer.unanswered) = (Some(now), Some((since, asks + 1)));
        let overdue = (now - since).saturating_sub(peer.round_trip);
        (overdue.div_duration_f32(SPARING_ASK_INTERVAL) as u8).clamp(1, MOST_COPIES)
    }
}
