//! The changes of origin that some server may still lack. The table marks them too, but a restore makes that anew from
//! a file that does not. So they are kept with the register, and one from an earlier network still waits.

use std::collections::BTreeSet;

use larkspur_protocol::NetworkId;
use larkspur_publishers::Publishers;
use serde::{Deserialize, Serialize};

/// A version of the table. A restored network counts them afresh.
pub type Version = (NetworkId, u64);

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Waits {
    /// Each with the new origin, which stays with a host that passes to another publisher.
    open: BTreeSet<(Version, String)>,
    /// Every server has had those up to this one.
    settled: Version,
}

impl Waits {
    pub fn follow(&mut self, network: NetworkId, table: &Publishers) {
        if (network, table.last_rerouted_at()) <= self.settled || table.last_rerouted_at() == 0 {
            return;
        }
        let marks = table.iter().map(|it| ((network, table.rerouted_at(&it.id)), &it.origin));
        let open = marks.filter(|&(version, _)| version.1 > 0 && version > self.settled);
        self.open.extend(open.map(|(version, origin)| (version, origin.to_string())));
    }

    pub fn settle(&mut self, version: Version) {
        self.settled = self.settled.max(version);
        self.open.retain(|&(version, _)| version > self.settled);
    }

    pub fn merge(&mut self, theirs: Self) {
        self.open.extend(theirs.open);
        self.settle(theirs.settled);
    }

    /// The origins that were still awaited when an earlier network was lost.
    pub fn inherited_by(&self, network: NetworkId) -> BTreeSet<String> {
        self.open
            .iter()
            .filter(|(version, _)| version.0 < network)
            .map(|(_, origin)| origin.clone())
            .collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_later_network_inherits_a_wait_and_no_merge_opens_a_settled_one() {
        let (lost, restored) = (NetworkId(7), NetworkId(8));
        let open = [((lost, 2), "early".into()), ((lost, 5), "late".into())].into();
        let behind = Waits { open, ..Waits::default() };
        let mut waits = behind.clone();
        waits.settle((lost, 2));
        waits.merge(behind.clone());
        assert_eq!([lost, restored].map(|it| waits.inherited_by(it)), [[].into(), ["late".into()].into()]);
        waits.settle((restored, 1));
        waits.merge(behind);
        assert!(waits.inherited_by(restored).is_empty());
    }
}
