//! The JSON of the history and of explanations, which the API, the admin port and the commands share.

use std::net::{IpAddr, SocketAddr};

use jiff::Timestamp;
pub use larkspur_history::{Api, Match, Relation, Understood};
use larkspur_service::inquiry::CopyView;
use serde::{Deserialize, Serialize};

/// Among the `details` of an intake's status. It is null until the others have said what they hold.
pub const ROWS_TO_REFILL: &str = "history_rows_to_refill";
pub const MAX_PAGE: usize = 1000;

#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Search {
    pub url: Option<String>,
    pub tag: Option<String>,
    pub id: Option<String>,
    pub since: Option<String>,
    /// The `next` of the previous page.
    pub cursor: Option<String>,
    pub limit: Option<usize>,
    /// A token can give only its own.
    pub publisher: Option<String>,
}

#[derive(Serialize, Deserialize)]
pub struct PurgeListing {
    /// Newest first.
    pub purges: Vec<ListedPurge>,
    pub next: Option<String>,
    pub kept_since: Timestamp,
    /// False if there are warnings.
    pub complete: bool,
    pub warnings: Vec<String>,
}

impl PurgeListing {
    /// Adds the page that follows.
    pub fn extend(&mut self, page: Self) {
        self.purges.extend(page.purges);
        self.next = page.next;
        page.warnings.into_iter().for_each(|warning| self.warn(warning));
    }

    pub fn warn(&mut self, warning: String) {
        self.complete = false;
        self.warnings.extend((!self.warnings.contains(&warning)).then_some(warning));
    }
}

#[derive(Serialize, Deserialize)]
pub struct ListedPurge {
    pub id: String,
    pub publisher: String,
    pub at: Timestamp,
    /// If not, its sender got 503. It may have taken effect all the same, but is never `done`, and has no receipt.
    #[serde(default = "as_earlier_releases_list")]
    pub acknowledged: bool,
    pub done: bool,
    pub done_at: Option<Timestamp>,
    /// As `larkspur token list` shows it.
    pub token_id: Option<String>,
    pub from: IpAddr,
    pub intake: String,
    pub api: Api,
    pub reason: Option<String>,
    pub understood: Understood,
    /// The keys that bear on what was searched for.
    pub matches: Vec<Match>,
}

fn as_earlier_releases_list() -> bool {
    true
}

#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ExplainQuery {
    pub url: String,
    pub city: Option<String>,
    pub edge: Option<String>,
}

#[derive(Serialize, Deserialize)]
pub struct Explanation {
    /// As purges see it.
    pub url: String,
    pub publisher: String,
    pub edges: Vec<EdgeReport>,
    /// Edges and cities that are left out, and why.
    pub warnings: Vec<String>,
    /// The purges that cover the page, and those that came close.
    pub history: PurgeListing,
}

#[derive(Serialize, Deserialize)]
pub struct EdgeReport {
    pub name: String,
    pub city: String,
    /// Only an operator gets it.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub address: Option<SocketAddr>,
    /// One for each copy, or one that says why there is none.
    pub findings: Vec<CopyFinding>,
}

#[derive(Serialize, Deserialize)]
pub struct CopyFinding {
    pub verdict: CopyVerdict,
    pub reason: String,
    /// The purge that the reason speaks of.
    pub purge: Option<String>,
    pub fetched_at: Option<Timestamp>,
    pub copy: Option<CopyView>,
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum CopyVerdict {
    NoCopy,
    Purged,
    SoftPurged,
    Expired,
    Unconfirmed,
    PurgePending,
    FetchedAfterPurge,
    NotPurged,
    /// Varnish or nginx is down, or does not consult the gate.
    Unguarded,
    /// Varnish or nginx may hold a copy, or not all purges that may cover a copy were searched.
    Unknown,
}
