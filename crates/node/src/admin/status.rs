//! The body of `/status`.

use std::net::SocketAddr;

use larkspur_protocol::{IntakeState, IntakeStatus, NodeStatus};
use larkspur_types::{STALENESS_BOUND, lease_term};
use serde::{Deserialize, Serialize};

use crate::Traffic;

/// What a role's protocol core says of itself.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Report {
    Edge(NodeStatus),
    Intake(IntakeStatus),
}

impl Report {
    pub fn node(&self) -> &NodeStatus {
        match self {
            Self::Edge(node) => node,
            Self::Intake(intake) => &intake.node,
        }
    }

    /// Why the node should not be sent traffic, if it should not.
    pub fn trouble(&self) -> Option<&'static str> {
        let has_table = self.node().table_version > 0;
        self.protocol_trouble().or((!has_table).then_some("waiting for the table of publishers"))
    }

    fn protocol_trouble(&self) -> Option<&'static str> {
        match self {
            Self::Edge(node) => match node.confirmation_age_ms {
                None => Some("not confirmed yet"),
                Some(age_ms) if u128::from(age_ms) >= lease_term(STALENESS_BOUND).as_millis() => {
                    Some("no longer confirmed, so it revalidates every read")
                }
                Some(_) => None,
            },
            Self::Intake(intake) => match intake.state {
                IntakeState::Accepting => None,
                IntakeState::AwaitingPeers => Some("recovering: too few intakes have answered"),
                IntakeState::Copying => Some("recovering: copying from the other intakes"),
                IntakeState::NoMajority => Some("out of touch with a majority of intakes"),
                IntakeState::Replaced => Some("another process has taken this intake's place"),
                IntakeState::DiskFailed => Some("its disk has failed"),
            },
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Status {
    pub version: String,
    pub city: String,
    pub address: SocketAddr,
    pub uptime_s: u64,
    /// An edge is confirmed, or an intake is accepting purges.
    pub ready: bool,
    /// Why it is not ready.
    pub trouble: Option<String>,
    /// Under the key `edge` or `intake`.
    #[serde(flatten)]
    pub report: Report,
    /// In configured order.
    pub intake_cities: Vec<String>,
    pub traffic: Traffic,
    /// The paths to these drop datagrams of full size, so large messages go in fragments.
    pub small_mtu_peers: Vec<SocketAddr>,
    pub protocol_cpu_ns: u64,
    pub process_cpu_ns: u64,
    pub resident_bytes: u64,
    pub publishers: usize,
    /// The same on nodes that are at the same step of a key rotation.
    pub packet_keys: String,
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
