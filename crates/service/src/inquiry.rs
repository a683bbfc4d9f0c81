//! What an intake asks an edge for `larkspur explain`, and what it is told. Both are JSON, in [`crate::Questions`].

use std::time::Duration;

use larkspur_gate::{Doubt, Verdict};
use larkspur_keys::Tag;
use larkspur_publishers::{HostRoute, Publishers};
use serde::{Deserialize, Serialize};

/// All of a page's variants must fit in one answer.
const MAX_TAG_BYTES: usize = 32 << 10;
const MAX_VALUE_BYTES: usize = 200;

/// The answer is an [`EdgeView`], or null from an edge that does not have the name.
#[derive(Serialize, Deserialize)]
pub struct Inquiry {
    pub page: RequestedPage,
    pub name: Option<String>,
}

/// As a reader asks for it.
#[derive(Clone, Serialize, Deserialize)]
pub struct RequestedPage {
    /// The host's owner, by the intake's table.
    pub publisher: String,
    /// The host, and perhaps a port.
    pub authority: String,
    pub target: String,
}

impl RequestedPage {
    /// An edge whose table is behind may still hold the copies of the host's last owner, and must not show them.
    pub fn site<'a>(&self, publishers: &'a Publishers, host: &str) -> Option<HostRoute<'a>> {
        publishers.route(host).filter(|site| site.id == self.publisher)
    }
}

#[derive(Serialize, Deserialize)]
pub struct EdgeView {
    pub name: String,
    pub holding: PageState,
}

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum PageState {
    /// The edge's table gives the host to nobody, or to another publisher.
    UnknownHost,
    Copies(Vec<CopyView>),
    /// The agent's cache is down, only observes the host, or serves readers without asking the gate.
    Unguarded,
    /// An agent sees only its gate, until its cache next serves the page.
    Gate {
        /// Under this spelling. If not, the cache may still answer it with another's copy.
        was_fetched: bool,
        is_confirmed: bool,
        /// No copy that the cache serves is older than this.
        purged_ms_ago: Option<u64>,
    },
}

#[derive(Clone, Default, Serialize, Deserialize)]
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

impl CopyView {
    /// The headers' names are in lower case.
    pub fn new<'a>(
        status: u16,
        verdict: Verdict,
        since_fetch: Duration,
        headers: impl Iterator<Item = (&'a str, &'a [u8])>,
    ) -> Self {
        let state = match verdict {
            Verdict::Serve => CopyState::Served,
            Verdict::Revalidate(Doubt::SoftPurged) => CopyState::SoftPurged,
            Verdict::Revalidate(Doubt::Unconfirmed) => CopyState::Unconfirmed,
            Verdict::Refetch => CopyState::Purged,
        };
        let mut view =
            Self { status, state, fetched_ms_ago: since_fetch.as_millis() as u64, ..Self::default() };
        let text = |bytes: &[u8]| String::from_utf8_lossy(bytes).into_owned();
        for (name, value) in headers {
            let short = text(&value[..value.len().min(MAX_VALUE_BYTES)]);
            match name {
                "age" => view.origin_age_s = short.parse().unwrap_or(0),
                "etag" => view.etag = Some(short),
                "last-modified" => view.last_modified = Some(short),
                "vary" => view.variant.push(short.to_ascii_lowercase()),
                _ => Tag::for_each_in_header(name, value, |tag| view.tags.push(text(tag.as_bytes()))),
            }
        }
        view.tags.sort_unstable();
        view.tags.dedup();
        view.cut_tags(MAX_TAG_BYTES);
        view
    }

    pub fn cut_tags(&mut self, most_bytes: usize) {
        let (count, mut bytes) = (self.tags.len(), 0);
        self.tags.retain(|tag| {
            bytes += tag.len();
            bytes <= most_bytes
        });
        self.omitted_tags += count - self.tags.len();
    }
}

impl PageState {
    pub fn copies(&self) -> &[CopyView] {
        if let Self::Copies(copies) = self { copies } else { &[] }
    }
}

/// What the next read will do with a copy.
#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum CopyState {
    #[default]
    Served,
    Expired,
    Purged,
    SoftPurged,
    Unconfirmed,
}
