//! What a node can tell about itself and the network.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::network_id::NetworkId;
use crate::roster::{Roster, SignedRoster, Standing};
use crate::symptom::Symptom;
use crate::timing::{INTAKE_DOWN_AFTER, INTAKE_UNHEARD_AFTER};
use crate::wire::FormerTable;

/// Totals since the process started. They serialise as a flat map, so exporters need not list them.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Counters {
    pub malformed_messages: u64,
    /// From a holder of the packet key, who claimed to be an intake or to have its signature.
    pub forged_messages: u64,
    pub frames_pushed: u64,
    pub frames_repaired: u64,
    pub frames_caught_up: u64,
    pub frames_duplicated: u64,
    /// Frames that no intake made. Some node that holds the packet key is lying.
    pub false_frames: u64,
    pub purges_received: u64,
    pub repair_requests_sent: u64,
    pub repair_requests_dropped: u64,
    pub repair_bytes_sent: u64,
    pub catch_up_bytes_sent: u64,
    pub table_bytes_sent: u64,
    pub last_resorts: u64,
    #[serde(default)]
    pub late_starts: u64,
    #[serde(default)]
    pub sweeps: u64,
    pub route_changes: u64,
    /// How often the edge has become a feeder or the head, or has ceased to be.
    pub role_changes: u64,
    pub clock_disagreements: u64,
    /// Asks and grants that were not made with the right edge's key, or came from an edge that is revoked.
    pub forged_lease_messages: u64,
    /// Full and short asks that have reached this intake, with every repeat.
    pub lease_asks: u64,
    pub short_lease_asks: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    Joining,
    Leaf,
    /// Feeds other edges in its city.
    Relay,
    /// Takes frames from other cities.
    Feeder,
    Intake,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NodeStatus {
    pub role: Role,
    #[serde(default, with = "crate::network_id::in_hex")]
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
    /// The feeder that places the edges of this one's city.
    pub head: Option<SocketAddr>,
    /// Who pushes frames to this node.
    pub parents: Vec<SocketAddr>,
    /// Its next hops towards the intakes, the best first.
    #[serde(skip)]
    pub upstreams: Vec<SocketAddr>,
    /// The nodes that an edge knows, and could turn to for a way back. The nearest are first.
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
    /// The newest version of the table that an edge can prove, for its next start.
    #[serde(skip)]
    pub table_claim: Option<FormerTable>,
    pub subscribers: usize,
    /// Memory held for history, catch-up and the encoded table.
    pub state_bytes: usize,
    /// The largest whole datagram that has carried one of this node's digests.
    pub largest_digest_bytes: usize,
    /// Those of the last minute.
    #[serde(default)]
    pub clock_disagreements: Vec<ClockDisagreement>,
    #[serde(default)]
    pub symptoms: Vec<Symptom>,
    pub counters: Counters,
}

/// A peer's clock and this node's have moved apart by more than drift explains.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClockDisagreement {
    pub peer: SocketAddr,
    /// The least that the peer's clock had gained when this was noticed. It is negative for a loss.
    pub gained_ms: i64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum IntakeState {
    /// Too few intakes have answered for it to trust its disk.
    AwaitingPeers,
    /// Enough have answered, and it is copying what they hold.
    Copying,
    /// A node has had a change to the table that this intake's disk may have lost, and only missing intakes hold.
    LacksTable,
    /// Recovered, but out of touch with a majority.
    NoMajority,
    Accepting,
    /// Another live process has taken this intake's place.
    Replaced,
    /// A network that began later has taken the place of the one on its disk. It does nothing more.
    Outlived,
    /// It has been removed, or is yet to hear that it has been added.
    Unlisted,
    /// Until a restart, or if the disk is only full, until there is room.
    DiskFailed,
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
    /// It lacks a majority, or has only just started or woken. So servers that it does not hear may be well.
    #[serde(default)]
    pub may_miss_servers: bool,
    /// The daemon sets it: the last purge that it took, moments ago, was not saved in time.
    #[serde(default)]
    pub is_timing_out: bool,
    /// A majority is at work, but the table takes no change until the missing intakes return.
    #[serde(default)]
    pub is_table_frozen: bool,
    /// The daemon sets it: its table may lack a revocation, so it takes no purge until an operator has approved that.
    #[serde(default)]
    pub awaits_approval: bool,
    /// No edge asks an origin that this version of the table, or an earlier one, has replaced.
    #[serde(default)]
    pub routes_done: u64,
    /// The daemon sets it: where edges may lack the latest change of origin.
    #[serde(default)]
    pub misrouting: Vec<String>,
    /// The daemon sets it, while that change is not done: about how long it can still take.
    #[serde(default)]
    pub misrouting_for_s: u64,
    /// It has yet to copy those of an intake that is up.
    #[serde(default)]
    pub is_copying_origin_leases: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PeerStatus {
    pub city: String,
    pub standing: Standing,
    pub address: SocketAddr,
    pub epoch: u32,
    pub recovered: bool,
    /// The newest version of the table on its disk.
    #[serde(default)]
    pub table_version: u64,
    pub silent_ms: Option<u64>,
    /// It has recovered, but too few intakes answer it, so it refuses purges however well it is heard here.
    #[serde(default)]
    pub lacks_majority: bool,
    /// The daemon learns it, by asking that intake.
    #[serde(default)]
    pub disk_failed: bool,
}

impl IntakeStatus {
    /// The intakes that have not been removed.
    pub fn present(&self) -> impl Iterator<Item = &PeerStatus> + Clone {
        self.intakes.iter().filter(|peer| peer.standing != Standing::Removed)
    }
}

impl PeerStatus {
    /// Whether its reports are recent enough to count towards a majority.
    pub fn is_heard(&self) -> bool {
        self.is_heard_within(INTAKE_UNHEARD_AFTER)
    }

    /// Whether it can vote, apart from brief pauses.
    pub fn is_up(&self) -> bool {
        self.recovered && self.is_heard_within(INTAKE_DOWN_AFTER)
    }

    fn is_heard_within(&self, limit: Duration) -> bool {
        self.silent_ms.is_some_and(|silent_ms| Duration::from_millis(silent_ms) < limit)
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct CityStatus {
    pub name: String,
    pub location: Option<(f32, f32)>,
    /// It and the figures after `draining` leave out the servers that are draining.
    pub servers: u32,
    #[serde(default)]
    pub draining: u32,
    /// Servers that were in touch when the city was last heard.
    #[serde(default)]
    pub live: u32,
    pub confirmed: u32,
    /// Servers that can no longer serve unchecked.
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
    /// The live servers that have each.
    #[serde(default)]
    pub symptoms: BTreeMap<Symptom, Vec<SocketAddr>>,
    /// The enrolled names of the live servers whose unguarded caches keep every receipt from being done.
    #[serde(default)]
    pub unguarded: BTreeSet<String>,
    /// How long each server that is out of touch has been silent, in ms, by its enrolled name or else its address.
    #[serde(default)]
    pub silent: BTreeMap<String, u64>,
    pub repaired_frames_per_s: u32,
    pub silent_ms: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ServerState {
    Serving,
    Unconfirmed,
    CacheDown,
    CacheUnguarded,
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
    pub draining: bool,
    /// The release that it runs.
    pub version: String,
    /// The age of the oldest saved purge that it has not reported applied, unless it is down.
    pub lag_ms: Option<u64>,
    pub silent_ms: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Receipt {
    /// No server, present or future, can serve the old copy.
    pub done: bool,
    /// Every server that is in touch has applied it.
    pub connected: bool,
    /// It asked to be sent again, and that is done too.
    pub is_repeated: bool,
    pub applied: u32,
    pub barred: u32,
    pub pending: u32,
    /// Those of the pending whose caches ignore purges.
    pub unguarded: u32,
    /// Cities with servers that have not reported it applied.
    pub lagging: Vec<String>,
}
