//! What the cache counts.

use larkspur_policy::Reason;
use prometheus_client::metrics::counter::Counter;

use crate::disk::DiskCounts;
use crate::shields::PASSED_OVER_NAMES;

/// Why a reply was not stored.
#[derive(Clone, Copy)]
pub enum Unstored {
    Rules,
    Size,
    Tags,
    Overtaken,
    /// Another fetch of the page was still in progress.
    Duplicate,
}

pub const UNSTORED_NAMES: [&str; 5] = ["http_rules", "size", "tags", "overtaken", "duplicate"];

#[derive(Default)]
pub struct ProxyMetrics {
    pub hits: Counter,
    pub disk: DiskCounts,
    pub stale: Counter,
    pub collapsed: Counter,
    pub refused: Counter,
    pub fetches: Counter,
    pub fetch_failures: Counter,
    pub held_back: Counter,
    pub shield_requests: Counter,
    pub passed_over: [Counter; PASSED_OVER_NAMES.len()],
    forwarded: [Counter; Reason::ALL.len()],
    pub unstored: [Counter; UNSTORED_NAMES.len()],
}

impl ProxyMetrics {
    pub fn forwarded(&self, reason: Reason) -> &Counter {
        &self.forwarded[reason as usize]
    }

    pub fn unstored(&self, cause: Unstored) -> &Counter {
        &self.unstored[cause as usize]
    }
}
