//! What a node can tell about itself and the network.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::time::Duration;

use larkspur_base::{Counters, IntakeState, NetworkId, Roster, SignedRoster, Standing};
use larkspur_delivery::Role;
use larkspur_lease::ClockDisagreement;
use larkspur_replication::PeerStatus;
use larkspur_wire::{FormerTable, LeaseholderId, Symptom};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NodeStatus {
    pub role: Role,
    #[serde(default, with = "in_hex")]
    pub network: NetworkId,
    /// The age of the newest confirmation, if there has been one.
    pub confirmation_age_ms: Option<u64>,
    /// A built-in edge has yet to get an origin lease. If it were cut off now, it would soon answer 503.
    #[serde(default)]
    pub awaits_origin_lease: bool,
    pub catching_up: bool,
    /// The version of the table of publishers that is in force here.
    #[serde(default)]
    pub table_version: u64,
    /// The feeder that places the servers of this one's city.
    pub head: Option<SocketAddr>,
    /// Who pushes frames to this node.
    pub parents: Vec<SocketAddr>,
    /// Its next hops towards the intakes, the best first.
    #[serde(skip)]
    pub upstreams: Vec<SocketAddr>,
    /// The nodes that a server knows, and could turn to for a way back. The nearest are first.
    #[serde(skip)]
    pub acquaintances: Vec<SocketAddr>,
    /// Those that have stopped answering a feeder.
    #[serde(skip)]
    pub silent_intakes: Vec<SocketAddr>,
    #[serde(default)]
    pub roster: Roster,
    /// The same, for the node's next start. It has none while it goes by its config.
    #[serde(skip)]
    pub signed_roster: Option<SignedRoster>,
    /// The newest version of the table that a server can prove, for its next start.
    #[serde(skip)]
    pub table_claim: Option<FormerTable>,
    pub subscribers: usize,
    /// Memory held for the frame buffer, catch-up and the encoded table.
    pub state_bytes: usize,
    /// The largest whole datagram that has carried one of this node's digests.
    pub largest_digest_bytes: usize,
    /// Those of the last minute.
    #[serde(default)]
    pub clock_disagreements: Vec<ClockDisagreement>,
    #[serde(default)]
    pub symptoms: Vec<Symptom>,
    /// Over one in twenty of the latest purges took more than 300 ms to be applied here.
    #[serde(default)]
    pub are_purges_late: bool,
    pub counters: Counters,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct IntakeStatus {
    pub node: NodeStatus,
    pub state: IntakeState,
    pub epoch: u32,
    pub unsaved_purges: usize,
    /// The version of the table that is in force everywhere.
    #[serde(default)]
    pub table_done: u64,
    /// By index, with this one and those that have been removed.
    pub intakes: Vec<PeerStatus>,
    pub cities: Vec<CityStatus>,
    /// By city. `cities` leaves them out.
    #[serde(default)]
    pub missing: Vec<MissingServer>,
    /// The most servers that any intake knows to observe, heard or not. Their readers may get purged pages at any time.
    #[serde(default)]
    pub observing: u32,
    /// It lacks a majority, or has only just started or woken. So servers that it does not hear may be well.
    #[serde(default)]
    pub may_miss_servers: bool,
    /// The daemon sets it: the last purge that it took, moments ago, was not saved in time.
    #[serde(default)]
    pub is_timing_out: bool,
    /// A majority is at work, but the table takes no change until the missing intakes return.
    #[serde(default)]
    pub is_table_frozen: bool,
    /// Every intake has rebooted, and too few servers have been heard to show that their disks are not old copies.
    #[serde(default)]
    pub awaits_servers: bool,
    /// The daemon sets it: its table may lack a revocation, so it takes no purge until an operator has approved that.
    #[serde(default)]
    pub awaits_approval: bool,
    /// No server asks an origin that this version of the table, or an earlier one, has replaced.
    #[serde(default)]
    pub routes_done: u64,
    /// The daemon sets it: where servers may lack the latest change of origin.
    #[serde(default)]
    pub misrouting: Vec<String>,
    /// The daemon sets it, while that change is not done: about how long it can still take.
    #[serde(default)]
    pub misrouting_for_s: u64,
    /// No receipt is done, since a server may still hold an origin lease from before a restore.
    #[serde(default)]
    pub awaits_lost_leases: bool,
    /// It has yet to copy those of an intake that is up.
    #[serde(default)]
    pub is_copying_origin_leases: bool,
}

impl IntakeStatus {
    /// The intakes that have not been removed.
    pub fn present(&self) -> impl Iterator<Item = &PeerStatus> + Clone {
        self.intakes.iter().filter(|peer| peer.standing != Standing::Removed)
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct CityStatus {
    pub name: String,
    pub location: Option<(f32, f32)>,
    /// It and the later figures leave out the servers that are `draining` or `autoscaled_down`.
    pub servers: u32,
    #[serde(default)]
    pub draining: u32,
    /// Autoscaled servers that fell silent while the city was still heard.
    #[serde(default)]
    pub autoscaled_down: u32,
    /// Servers that were in touch when the city was last heard.
    #[serde(default)]
    pub live: u32,
    /// Servers that are heard now, and say that they hold a lease.
    pub confirmed: u32,
    /// Servers that can no longer serve unchecked. One that observes always can.
    pub barred: u32,
    /// The lowest version of the table that any of its live servers has in force.
    #[serde(default)]
    pub table_version: u64,
    /// The age of the oldest saved purge that its live servers have not reported applied.
    pub lag_ms: u64,
    /// Of round trips to other cities, converted to one way.
    pub loss_percent: f32,
    /// The daemon sets it, and keeps it for a while, since such a city is heard only now and then.
    #[serde(default)]
    pub has_heavy_loss: bool,
    /// Live servers at which [purges are late](NodeStatus::are_purges_late).
    #[serde(default)]
    pub late: u32,
    /// The live servers that have each, and the silent ones that observed when they were last heard.
    #[serde(default)]
    pub symptoms: BTreeMap<Symptom, Vec<SocketAddr>>,
    /// The enrolled names of the servers whose unguarded caches keep every receipt from being done.
    #[serde(default)]
    pub unguarded: BTreeSet<String>,
    /// How long each server that is out of touch has been silent, in ms, by its enrolled name or else its address.
    #[serde(default)]
    pub silent: BTreeMap<String, u64>,
    pub repaired_frames_per_s: u32,
    pub silent_ms: u64,
}

/// A server that is off the list, and may still have readers.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct MissingServer {
    pub name: String,
    pub city: String,
    pub location: Option<(f32, f32)>,
    pub silent_ms: u64,
    /// Its agent stopped cleanly while the cache ran. Otherwise it fell silent.
    pub has_agent_stopped: bool,
    /// When it was last heard.
    #[serde(default)]
    pub observes: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ServerState {
    Serving,
    /// It is confirmed, but enforces no purges for some hosts or all.
    Observing,
    Unconfirmed,
    CacheDown,
    CacheUnguarded,
    CacheUnseen,
    /// Silent, which may also mean cut off.
    Down,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ServerStatus {
    /// As it was enrolled, or its address if it gave a false one.
    pub name: String,
    pub city: String,
    pub address: SocketAddr,
    pub state: ServerState,
    /// When it was last heard, whatever its `state`.
    #[serde(default)]
    pub observes: bool,
    /// It is silent here, but this intake [may miss servers](IntakeStatus::may_miss_servers).
    #[serde(default)]
    pub may_be_well: bool,
    pub draining: bool,
    /// A former name, whose drain it has kept.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub drained_as: Option<String>,
    /// It is not known to have the newest intake key.
    #[serde(default)]
    pub key_behind: bool,
    /// The release that it runs.
    pub version: String,
    /// The age of the oldest saved purge that it has not reported applied, unless it is down.
    pub lag_ms: Option<u64>,
    pub silent_ms: u64,
}

/// What an intake has of one server.
#[derive(Debug, Default, PartialEq)]
pub struct ServerTraces {
    /// Those that it lists, or whose origin leases or holds have not run out.
    pub processes: Vec<LeaseholderId>,
    /// Since it last heard one of them itself.
    pub silence: Option<Duration>,
    /// It has been retired or has stopped cleanly, and is neither listed nor waited for.
    pub is_gone: bool,
    /// Its cache holds receipts, or was unguarded when it was last heard.
    pub is_unguarded: bool,
    /// The one that it last reported.
    pub release: Option<[u16; 3]>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Receipt {
    /// No server, present or future, can serve the old copy, but for a host that it only observes.
    pub done: bool,
    /// Every server that is in touch has applied it.
    pub connected: bool,
    /// It asked to be sent again, and that is done too.
    pub is_repeated: bool,
    pub applied: u32,
    pub barred: u32,
    pub pending: u32,
    /// They are in none of the counts above.
    pub observing: u32,
    /// Those of the pending whose caches ignore purges.
    pub unguarded: u32,
    /// The name of one of them.
    #[serde(skip)]
    pub held_by: Option<String>,
    /// Cities with servers that have not reported it applied.
    pub lagging: Vec<String>,
}

/// For JSON, whose numbers are too short.
mod in_hex {
    use larkspur_base::NetworkId;
    use serde::de::Error;
    use serde::{Deserialize, Deserializer, Serializer};

    pub fn serialize<S: Serializer>(network: &NetworkId, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(network)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<NetworkId, D::Error> {
        u64::from_str_radix(&String::deserialize(deserializer)?, 16).map(NetworkId).map_err(D::Error::custom)
    }
}
