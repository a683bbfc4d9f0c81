use std::net::SocketAddr;

use larkspur_credentials::Credentials;
use serde::{Deserialize, Serialize};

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
    /// Every intake, in the same order on every node: from 1 to [`crate::MAX_INTAKES`], each in a city of
    /// its own. Nodes learn the new address of one that is replaced.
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

/// Which intake a process is.
#[derive(Clone, Copy, Debug)]
pub struct IntakeConfig {
    /// Its place in [`Config::intakes`].
    pub index: u8,
    /// The operator's override: recover from any majority, on the promise that none of its disks is old or empty.
    pub trust_disks: bool,
}

/// Settings that trade speed against cost. None affects safety, and nodes need not agree on them.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Tuning {
    /// Without the push, gossip alone delivers everything, more slowly.
    pub push: bool,
    /// How many edges one edge feeds. Fewer spreads the sending, and adds hops.
    pub fan_out: u8,
    /// How many cities feed each stream to a city. A second hides the loss of a whole city.
    pub parents: u8,
    /// How many cities one node feeds with this intake's stream, unless more have no other way to get it.
    pub wide_fan_out: u8,
    /// Whether an intake also sends its stream straight to every city while that is small.
    pub direct_push: bool,
    /// The least time between an intake's frames, or half of it while they hold few purges.
    pub frame_spacing_us: u64,
    /// The longest time between a parent's datagrams inside a city. It sets most of an edge's protocol CPU.
    pub city_spacing_us: u64,
    /// How many successive datagrams carry a small frame, room permitting.
    pub copies: u8,
    /// The time between gossip rounds.
    pub gossip_ms: u64,
    /// How long an edge's progress may take to reach its intake, with the wait for a round. Less gives quicker
    /// receipts, and costs every node: see journal/leases-in-rounds.md.
    pub progress_ms: u16,
    /// What a node may send in repairs.
    pub repair_mbit_s: u32,
    /// What a node may fetch in catch-up, and what an edge may send, less what the push takes. Keep it below the link's rate.
    pub catch_up_mbit_s: u32,
    /// What an intake may send. Its link is on every purge's way.
    pub catch_up_root_mbit_s: u32,
}

impl Default for Tuning {
    fn default() -> Self {
        Self {
            push: true,
            fan_out: 10,
            parents: 2,
            wide_fan_out: 6,
            direct_push: true,
            frame_spacing_us: 2000,
            city_spacing_us: 24_000,
            copies: 3,
            gossip_ms: 100,
            progress_ms: 100,
            repair_mbit_s: 100,
            catch_up_mbit_s: 850,
            catch_up_root_mbit_s: 500,
        }
    }
}
