//! What a fetch knows as the child of a shield.

use larkspur_tier::{CopyProvenance, Demand};
use larkspur_types::{Fingerprint, Purge, Time};

use crate::inbox::InboxRequest;
use crate::region::Region;

/// What a child wants of its shield, beyond the purges.
#[derive(Clone, Copy, Default)]
#[repr(C)]
pub struct Wishes {
    /// The shield's copy is known to be old, as when a file's slices differ.
    pub insists: bool,
    /// This cache would ask the origin in HTTP/1.0.
    pub is_http_10: bool,
    /// It cannot refuse a 304 once its config has judged that. So a copy with new headers must come whole.
    pub cannot_refuse_304: bool,
}

#[derive(Default)]
pub(crate) struct ChildRequest {
    /// The gate keeps under this key when the page was last fetched past the shield, even once that copy is evicted.
    page: Option<Fingerprint>,
    pub cache_key: u64,
    pub backends: Vec<Fingerprint>,
    pub wishes: Wishes,
    /// With its text.
    pub demand: Option<(Demand, String)>,
    /// The reply is a shield's, and so from the origin that the table has for its host.
    pub is_answered: bool,
    /// `None` unless the reply is a copy of the shield's.
    pub shields_copy: Option<CopyProvenance>,
    pub has_passed_shield: bool,
}

impl ChildRequest {
    pub fn new(page: Option<Fingerprint>) -> Self {
        Self { page, ..Self::default() }
    }

    pub fn forget_demand(&mut self) {
        self.demand = None;
    }

    /// Call it when a copy is stamped. The shield may hold an earlier version than one that came from the origin.
    pub fn note_detour(&self, region: &Region) {
        let Some(page) = self.page.filter(|_| self.has_passed_shield) else { return };
        region.inbox().post(InboxRequest::Purge(Purge::new(page, true), region.now()));
    }

    pub fn last_detour(&self, region: &Region) -> Option<Time> {
        let (page, tables) = (self.page?, &region.tables);
        let pending = region.inbox().pending(page);
        let noted = tables.indexed(page, None).unwrap_or_else(|| tables.unindexed(page, Time::ZERO));
        pending.max(Some(noted.soft_before).filter(|&time| time > Time::ZERO))
    }
}
