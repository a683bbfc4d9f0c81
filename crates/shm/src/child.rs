use std::sync::OnceLock;

use larkspur_clock::boot_time;
use larkspur_tier::{Demand, Partition, Refusal, Rules, Sharing};
use larkspur_types::{Fingerprint, Time};

use crate::region::Region;
use crate::stamp::Stamp;

/// A child's request, at its shield.
pub struct Child {
    pub(crate) demand: Result<Demand, Refusal>,
    pub(crate) arrived: Time,
    /// When the demand was found to be met. Only from then on is the child a reader.
    pub(crate) met: OnceLock<Time>,
}

/// On the machine's clock. The gate's stood still between its epochs, so it cannot date an earlier one's copies.
pub fn at_origin(region: &Region, stamp: &Stamp) -> Time {
    if stamp.at_origin == Time::ZERO || stamp.epoch != Some(region.lineage().epoch()) {
        return Time::ZERO;
    }
    let now = boot_time();
    now - (region.lineage().time(now) - stamp.at_origin)
}

impl Child {
    pub(crate) fn demand(&self) -> Option<&Demand> {
        self.demand.as_ref().ok()
    }

    /// To be added to the cache key.
    pub fn partition(&self) -> Partition {
        self.demand().map_or(Partition::NONE, Demand::partition)
    }

    /// If so, each lookup for it is to fetch, and to wait for no other reader's fetch.
    pub fn refuses_copies(&self) -> bool {
        self.demand().is_some_and(Demand::refuses_copies)
    }

    /// If so, nothing is to be stored for it.
    pub fn is_uncached(&self) -> bool {
        self.demand().is_some_and(Demand::is_uncached)
    }

    pub fn takes_esi(&self) -> bool {
        self.demand().is_some_and(Demand::takes_esi)
    }

    pub fn wants_ssi(&self) -> bool {
        self.demand().is_some_and(Demand::wants_ssi)
    }

    pub fn wants_esi(&self, tells_fragments: bool) -> bool {
        self.demand().is_some_and(|demand| demand.wants_esi(tells_fragments))
    }

    /// Whether the child may withhold a reply that a shield with these rules has stored, though the origin allows that.
    pub fn is_stricter(&self, own: Rules) -> bool {
        self.demand().is_some_and(|demand| demand.rules().may_exceed(own))
    }

    /// For a copy whose headers the child will not see.
    pub fn might_withhold(&self, own: Rules, stamp: &[u8]) -> bool {
        let Some(demand) = self.demand() else { return false };
        self.is_stricter(own)
            || match Stamp::parse(stamp).map(|stamp| stamp.sharing) {
                Some(Sharing::Forbidden) => !demand.rules().are_same_as(own),
                Some(Sharing::Unstated) => demand.needs_lifetime(),
                Some(Sharing::Allowed) | None => false,
            }
    }

    /// A fetch from while the child waited may lack the very purge that it waited for.
    pub(crate) fn was_met_before(&self, began: Time) -> bool {
        self.met.get().is_some_and(|&met| met < began)
    }

    pub(crate) fn keys(&self) -> &[Fingerprint] {
        self.demand().map_or(&[], Demand::keys)
    }

    pub(crate) fn is_answered_by(&self, region: &Region, stamp: &Stamp) -> bool {
        let carried = stamp.carried(region);
        self.demand().is_some_and(|demand| {
            demand.is_answered_by(at_origin(region, stamp), |key| carried.contains(key))
        })
    }
}
