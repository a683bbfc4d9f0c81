use std::net::SocketAddr;
use std::time::Duration;

use larkspur_base::Standing;
use larkspur_base::timing::{INTAKE_DOWN_AFTER, INTAKE_UNHEARD_AFTER};
use serde::{Deserialize, Serialize};

/// What one intake knows of another, for status pages.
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
