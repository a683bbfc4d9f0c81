//! A server follows the intakes as they are added, removed and moved.

use larkspur_base::{NetworkId, RosterProof, SignedRoster};
use larkspur_types::Time;

use super::Server;

impl Server {
    /// Takes the roster from an earlier process's status, before any other input. That network may be gone, so the
    /// roster only says where to look.
    pub fn recall_roster(&mut self, now: Time, network: NetworkId, signed: SignedRoster) {
        let proof = RosterProof(Some(Box::new(signed)));
        if !network.is_named() {
            self.node.learn_roster(&proof);
            self.follow_roster(now);
        } else if let Some(roster) = self.node.check_roster(network, &proof) {
            let mut config = self.node.cx.config().clone();
            config.follow(roster.clone());
            self.past.latest = self.past.latest.max(network);
            self.begin_again(now, config, false);
            self.node.remembered = Some((network, proof));
        }
    }

    /// Returns whether the node had taken another.
    pub(super) fn follow_roster(&mut self, now: Time) -> bool {
        let Some(moved) = self.node.follow_roster(now) else { return false };
        if let Some(overlay) = self.city.overlay_mut() {
            overlay.follow_roster(now, self.node.cx.config(), &moved);
        }
        true
    }
}
