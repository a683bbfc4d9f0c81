//! The body of `/status`.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use larkspur_runtime::{CoreReport, Traffic};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Status {
    pub version: String,
    #[serde(default)]
    pub name: String,
    pub city: String,
    pub address: SocketAddr,
    pub uptime_s: u64,
    /// An edge is confirmed and its cache obeys the gate, or an intake is accepting purges.
    pub ready: bool,
    /// An operator has taken this edge out of service, so it is not ready.
    #[serde(default)]
    pub draining: bool,
    /// Why it is not ready.
    pub trouble: Option<String>,
    /// Under the key `edge` or `intake`.
    #[serde(flatten)]
    pub report: CoreReport,
    /// By index, with those that have been removed.
    pub intake_cities: Vec<String>,
    pub traffic: Traffic,
    /// The paths to these drop datagrams of full size, so large messages go in fragments.
    pub small_mtu_peers: Vec<SocketAddr>,
    pub protocol_cpu_ns: u64,
    pub process_cpu_ns: u64,
    /// Only in the lab: the operations that its threads have counted, and their time.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub work: BTreeMap<String, u64>,
    pub resident_bytes: u64,
    pub publishers: usize,
    /// Some publisher has chosen serve-stale, or a server that is cut off may still think so.
    #[serde(default)]
    pub may_serve_stale: bool,
    /// The lines of `/readyz` after its first.
    #[serde(default)]
    pub findings: Vec<String>,
    /// On an intake: changes to the publishers that came after this version may have been lost.
    #[serde(default)]
    pub publishers_lost_after: Option<u64>,
    /// On an intake: it takes no purge until `larkspur publisher approve`.
    #[serde(default)]
    pub publishers_await_approval: bool,
    /// The same on nodes that are at the same step of a key rotation.
    pub packet_keys: String,
    /// The name by which an edge is revoked.
    pub enrolled_as: Option<String>,
    /// Why an edit to the publishers or secrets file has not been taken up.
    pub reload_errors: Vec<String>,
    /// The role's own figures.
    pub details: serde_json::Value,
}

pub(super) fn resident_bytes() -> u64 {
    let statm = std::fs::read_to_string("/proc/self/statm").unwrap_or_default();
    let pages: u64 = statm.split(' ').nth(1).and_then(|field| field.parse().ok()).unwrap_or(0);
    pages * rustix::param::page_size() as u64
}
