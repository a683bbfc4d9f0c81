//! What a fetch knows as the child of a shield.

use larkspur_clock::boot_time;
use larkspur_tier::{Demand, Provenance};
use larkspur_types::{Fingerprint, Purge, Time};

use crate::region::Region;

#[derive(Default)]
pub(crate) struct Child {
    /// The index keeps under this key when the page was last fetched past the shield, even once that copy is evicted.
    page: Option<Fingerprint>,
    pub cache_key: u64,
    pub insists: bool,
    pub is_http_10: bool,
    pub takes_any_304: bool,
    /// With its text.
    pub demand: Option<(Demand, String)>,
    /// The reply is a shield's, and so from the origin that the table has for its host.
    pub is_answered: bool,
    /// `None` unless the reply is a copy of the shield's.
    pub shields_copy: Option<Provenance>,
    pub has_passed_shield: bool,
}

impl Child {
    pub fn new(page: Option<Fingerprint>) -> Self {
        Self { page, takes_any_304: true, ..Self::default() }
    }

    pub fn forget_demand(&mut self) {
        self.demand = None;
    }

    /// Call it when a copy is stamped. The shield may hold an earlier version than one that came from the origin.
    pub fn note_detour(&self, region: &Region) {
        let Some(page) = self.page.filter(|_| self.has_passed_shield) else { return };
        let (index, now) = (region.index(), boot_time());
        if let Some(slot) = index.slot(index.claim(page, now, None)) {
            slot.purged.record(Purge::new(page, true), region.lineage().time(now));
        }
    }

    pub fn last_detour(&self, region: &Region) -> Option<Time> {
        region.index().holding(self.page?).filter_map(|slot| slot.purged.last()).max()
    }
}
