//! The record of who changed what. Entries travel in the change that they describe, so they are saved exactly if it is,
//! and every intake has the same ones.

use std::collections::VecDeque;
use std::net::IpAddr;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::checksum::append;

const PAGE_BYTES: usize = 64 << 10;
/// What publishers and autoscalers do has pages of its own, so that none of them can push out what operators did.
const PAGES_KEPT: [usize; 2] = [256, 64];
pub const MAX_AUDIT_BYTES: usize = (PAGES_KEPT[0] + PAGES_KEPT[1]) * PAGE_BYTES;

/// It is stored.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct AuditEntry {
    /// Counts up from 1. It and the version are zero until the change is applied.
    pub number: u64,
    pub version: u64,
    pub at_ms: u64,
    pub by: AuthorKind,
    pub token_id: Option<String>,
    /// The token's, or else the intake's city.
    pub label: Option<String>,
    pub from: Option<IpAddr>,
    pub action: AuditAction,
    pub publisher: Option<String>,
    pub detail: String,
}

/// It is stored, so variants keep their order.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum AuthorKind {
    Operator,
    Publisher,
    Local,
    File,
    /// Its own token, or a join token that it has made.
    Autoscaler,
}

/// It is stored, so variants keep their order.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum AuditAction {
    AddPublisher,
    ChangePublisher,
    RemovePublisher,
    AddToken,
    RevokeToken,
    AddOperator,
    RevokeOperator,
    RevokeEdge,
    Approve,
    TakeFile,
    ChangeIntakes,
    /// The request did more than is recorded.
    Omitted,
    Drain,
    Undrain,
    JoinEdge,
    /// What a server's copy of a lost table had.
    TakeCopy,
    RetireEdges,
}

/// Pages of entries in Postcard, oldest first. A copy shares them.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct AuditLog {
    count: u64,
    pages: [VecDeque<Arc<Vec<u8>>>; 2],
}

impl AuditLog {
    pub fn note(&mut self, version: u64, entry: &AuditEntry) {
        self.count += 1;
        let bytes = append(Vec::new(), &AuditEntry { number: self.count, version, ..entry.clone() });
        let shelf = usize::from(matches!(entry.by, AuthorKind::Publisher | AuthorKind::Autoscaler));
        let pages = &mut self.pages[shelf];
        match pages.back_mut().filter(|page| page.len() + bytes.len() <= PAGE_BYTES) {
            Some(page) => Arc::make_mut(page).extend(bytes),
            None => pages.push_back(bytes.into()),
        }
        pages.drain(..pages.len().saturating_sub(PAGES_KEPT[shelf]));
    }

    pub fn entries(&self) -> impl Iterator<Item = AuditEntry> {
        self.pages.iter().flatten().flat_map(|page| {
            let take = |rest| postcard::take_from_bytes::<AuditEntry>(rest).ok();
            std::iter::successors(take(page), move |taken| take(taken.1)).map(|taken| taken.0)
        })
    }
}
