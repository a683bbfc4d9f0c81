use std::net::SocketAddr;
use std::time::Duration;

use larkspur_credentials::Credentials;
use serde::{Deserialize, Serialize};

use crate::roster::{Member, Roster};

pub const MAX_CITY_NAME_BYTES: usize = 48;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct City {
    /// Nodes with the same name are in the same city. At most [`MAX_CITY_NAME_BYTES`] long.
    pub name: String,
    /// Latitude and longitude, only for drawing the status map.
    pub location: Option<(f32, f32)>,
}

#[derive(Clone, Debug)]
pub struct Config {
    /// Where other nodes reach this one.
    pub address: SocketAddr,
    pub city: City,
    /// Who the intakes are. A node follows any later one that it is shown, and an intake keeps that in its log.
    pub roster: Roster,
    /// The address of each member of `roster`. A server follows one that has moved before the roster says so.
    pub intakes: Vec<SocketAddr>,
    /// Further nodes to ask when joining, in case no intake can be reached directly.
    pub seeds: Vec<SocketAddr>,
    /// Equal for nodes that share a machine, and so stall and die together.
    pub machine: u64,
    /// Random, and new at each start. It names this process and seeds its choices.
    pub incarnation: u64,
    pub tuning: Tuning,
    pub credentials: Credentials,
}

impl Config {
    /// The addresses of the intakes that have not been removed.
    pub fn present_intakes(&self) -> impl Iterator<Item = SocketAddr> {
        (0..).zip(&self.intakes).filter(|&(index, _)| self.roster.has(index)).map(|(_, &address)| address)
    }

    /// Drops the roster, for a server that moves to an unrelated network. The former intakes' addresses become seeds.
    pub fn forget_roster(&mut self) {
        let known = Vec::from_iter(self.present_intakes().filter(|address| !self.seeds.contains(address)));
        self.seeds.extend(known);
        self.roster = Roster::default();
    }

    /// An address with no port stands for a name that did not resolve. That intake is where an earlier start found it.
    pub fn recall_addresses(&mut self, earlier: &Roster) {
        let places = self.roster.members.iter_mut().zip(&mut self.intakes).zip(&earlier.members);
        for ((member, address), known) in places {
            if member.address.port() == 0 && member.city == known.city {
                (member.address, *address) = (known.address, known.address);
            }
        }
    }

    /// Adopts a roster, and returns the indexes of the intakes that it gives new addresses.
    pub fn follow(&mut self, roster: Roster) -> Vec<u8> {
        // A first roster is only some intake's config, and no better than this one's.
        let is_news = |&(index, member): &(u8, &Member)| {
            self.roster.members.get(usize::from(index)).is_none_or(|known| {
                known.city != member.city || known.address != member.address && roster.version > 0
            })
        };
        let moved = Vec::from_iter(roster.with_indexes().filter(is_news).map(|(index, _)| index));
        let configured = Vec::from_iter(self.present_intakes().filter(|_| self.roster.version == 0));
        self.intakes.resize(roster.members.len(), self.address);
        for index in moved.iter().copied().map(usize::from) {
            self.intakes[index] = roster.members[index].address;
        }
        // If the roster is out of date, the configured addresses may still lead into the network.
        self.seeds.extend(configured.into_iter().filter(|address| !self.intakes.contains(address)));
        self.roster = roster;
        moved
    }
}

/// Which intake a process is.
#[derive(Clone, Copy, Debug)]
pub struct IntakeConfig {
    /// Its place in [`Config::roster`].
    pub index: u8,
    /// As if `Intake::trust_disks` were called at the start. A majority of blank logs may then begin a network too.
    pub trust_disks: bool,
    /// The wall clock at the start, since 1970. It orders a new network after earlier ones, and tells a disk's age.
    pub wall_time: Duration,
    /// Set only by the lab, which knows that no earlier network had these keys. No server can then hold an old lease.
    pub has_fresh_keys: bool,
    /// How long a server that is cut off may go on asking origins.
    pub origin_lease: Duration,
}

impl IntakeConfig {
    pub const ORIGIN_LEASE: Duration = Duration::from_secs(3600);

    pub fn new(index: u8) -> Self {
        Self {
            index,
            trust_disks: false,
            wall_time: Duration::ZERO,
            has_fresh_keys: false,
            origin_lease: Self::ORIGIN_LEASE,
        }
    }
}

/// Settings that trade speed against cost. None affects safety, and nodes need not agree on them.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Tuning {
    /// Without the push, gossip alone delivers everything, more slowly.
    pub push: bool,
    /// How many servers a relay feeds, and twice what a feeder does. Fewer spreads the sending, and adds hops.
    pub fan_out: u8,
    /// How many cities feed each stream to a city. A second hides the loss of a whole city.
    pub parents: u8,
    /// How many cities one node feeds with this intake's stream, unless more have no other way to get it.
    pub wide_fan_out: u8,
    /// The least time between an intake's frames.
    pub frame_spacing_us: u64,
    /// The longest that a stream's frames wait for each other inside a city. Less costs every server CPU.
    pub city_spacing_us: u64,
    /// The time between gossip rounds.
    pub gossip_ms: u64,
    /// How long a server's progress may take to reach its intake, with the wait for a round. Less gives quicker
    /// receipts, and costs every node: see journal/leases-in-rounds.md.
    pub progress_ms: u16,
    /// What a node may send in repairs.
    pub repair_mbit_s: u32,
    /// What a node may fetch in catch-up, and what a server may send, less what the push takes. Keep it below the link's rate.
    pub catch_up_mbit_s: u32,
    /// What an intake may send. Its link is on every purge's way.
    pub catch_up_root_mbit_s: u32,
}

impl Default for Tuning {
    fn default() -> Self {
        Self {
            push: true,
            fan_out: 12,
            parents: 2,
            wide_fan_out: 6,
            frame_spacing_us: 2000,
            city_spacing_us: 44_000,
            gossip_ms: 100,
            progress_ms: 100,
            repair_mbit_s: 100,
            catch_up_mbit_s: 850,
            catch_up_root_mbit_s: 500,
        }
    }
}
