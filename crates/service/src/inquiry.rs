//! What an intake asks an edge for `larkspur explain`, and what it is told. Both are JSON, in [`crate::Questions`].

use larkspur_publishers::{Publishers, Site};
use serde::{Deserialize, Serialize};

/// The answer is an [`EdgeView`], or null from an edge that does not have the name.
#[derive(Serialize, Deserialize)]
pub struct Inquiry {
    pub page: Page,
    pub name: Option<String>,
}

/// As a reader asks for it.
#[derive(Clone, Serialize, Deserialize)]
pub struct Page {
    /// The host's owner, by the intake's table.
    pub publisher: String,
    /// The host, and perhaps a port.
    pub authority: String,
    pub target: String,
}

impl Page {
    /// An edge whose table is behind may still hold the copies of the host's last owner, and must not show them.
    pub fn site<'a>(&self, publishers: &'a Publishers, host: &str) -> Option<Site<'a>> {
        publishers.by_host(host).filter(|site| site.publisher.id == self.publisher)
    }
}

#[derive(Serialize, Deserialize)]
pub struct EdgeView {
    pub name: String,
    pub holding: Holding,
}

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Holding {
    /// The edge's table gives the host to nobody, or to another publisher.
    UnknownHost,
    Copies(Vec<CopyView>),
    /// The agent's cache is down, or serves readers without asking the gate.
    Unguarded,
    /// An agent sees only its gate. Its cache does not say what it stores or evicts.
    Gate {
        /// Under this spelling. If not, the cache may still answer it with another's copy.
        was_fetched: bool,
        is_confirmed: bool,
        /// No copy that the cache serves is older than this.
        purged_ms_ago: Option<u64>,
    },
}

#[derive(Clone, Serialize, Deserialize)]
pub struct CopyView {
    /// Which readers it is for: their scheme, and what the origin varied on. Values are left out.
    pub variant: Vec<String>,
    pub status: u16,
    pub state: CopyState,
    /// Since the origin was last asked, for the body or to revalidate it.
    pub fetched_ms_ago: u64,
    /// The origin's `Age`, which shows that it answered from a cache of its own.
    pub origin_age_s: u64,
    pub etag: Option<String>,
    pub last_modified: Option<String>,
    pub tags: Vec<String>,
    pub omitted_tags: usize,
}

/// What the next read will do with a copy.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum CopyState {
    Served,
    Expired,
    Purged,
    SoftPurged,
    Unconfirmed,
}
