//! A planned stop, or a revocation.

use larkspur_base::Network;
use larkspur_base::timing::HAND_OVER_TIMEOUT;
use larkspur_credentials::EdgeId;
use larkspur_push::Subscription;
use larkspur_types::Time;
use larkspur_wire::{Body, GossipAsk};

use super::Edge;
use crate::host::EdgeHost;

impl Edge {
    /// Begins a planned stop: others take over as head, relay and courier. The cache may serve on meanwhile.
    pub fn hand_over(&mut self, now: Time) {
        self.city.begin_leaving(now);
        self.leaves_by = self.leaves_by.min(now + HAND_OVER_TIMEOUT);
    }

    /// Whether nobody depends on this edge any longer, or it has waited long enough.
    pub fn has_handed_over(&self, now: Time) -> bool {
        self.leaves_by <= now
            || !self.city.is_needed(&self.node.multicast.subscriber_addresses())
                && !self.courier.is_needed(now, &self.node.cx)
    }

    /// Stops all serving, stale or not, if these are its keys. They get no further lease, so intakes need not wait for
    /// the incarnation that this returns.
    pub fn give_up_leases(&mut self, now: Time, revoked: EdgeId, host: &mut impl EdgeHost) -> Option<u64> {
        (self.keys().id == revoked).then(|| {
            host.withdraw_confirmation();
            self.node.lease.void(now);
            self.void_origin_lease(now, host);
            self.node.cx.incarnation()
        })
    }

    /// Tells receipts not to wait for this edge. Call it only once the cache has stopped serving for good.
    pub fn leave(mut self, network: &mut impl Network) {
        // A parent that is stopping too waits for its subscribers.
        for parent in self.city.parents() {
            let ask =
                GossipAsk { subscribe: Some(Subscription::default()), ..self.node.plain_ask(self.next_tick) };
            self.node.send_ask(parent, ask, network);
        }
        let leave = Body::Leave { incarnation: self.node.cx.incarnation() };
        network.send(self.city.feeders(), self.node.cx.outbox.encode(&leave, &[]));
        self.say_goodbye(network);
    }
}
