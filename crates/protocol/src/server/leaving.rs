//! A planned stop, a revocation, and the end of earlier origin leases.

use larkspur_base::Network;
use larkspur_base::timing::HAND_OVER_TIMEOUT;
use larkspur_credentials::ServerId;
use larkspur_delivery::courier;
use larkspur_push::Subscription;
use larkspur_types::Time;
use larkspur_wire::{Body, Goodbye, GossipAsk, IDS_IN_A_MESSAGE, LeaseholderId};

use super::Server;
use crate::host::ServerHost;

impl Server {
    /// Begins a planned stop: others take over as head, relay and courier. The cache may serve on meanwhile.
    pub fn hand_over(&mut self, now: Time) {
        self.city.begin_leaving(now);
        self.leaves_by = self.leaves_by.min(now + HAND_OVER_TIMEOUT);
    }

    /// Whether nobody depends on this server any longer, or it has waited long enough.
    pub fn has_handed_over(&self, now: Time) -> bool {
        self.leaves_by <= now
            || !self.city.is_needed(&self.node.multicast.subscriber_addresses())
                && !self.courier.is_needed(now, &self.node.cx)
    }

    /// Stops all serving, stale or not, if these are its keys. They get no further lease, so intakes need not wait for
    /// the incarnation that this returns.
    pub fn give_up_leases(
        &mut self,
        now: Time,
        revoked: ServerId,
        host: &mut impl ServerHost,
    ) -> Option<u64> {
        (self.keys().id == revoked).then(|| {
            host.withdraw_confirmation();
            self.node.lease.void(now);
            self.void_origin_lease(now, host);
            self.node.cx.incarnation()
        })
    }

    /// Ends the origin leases of earlier processes, newest first, once this one has replaced its cache's. Call it only with
    /// proof that they have ended, and that each had this very cache or one that has ended too.
    pub fn outlive(&mut self, incarnations: &[u64]) {
        for incarnations in incarnations.chunks(IDS_IN_A_MESSAGE) {
            self.past.goodbyes.owe(Goodbye::new(incarnations.into(), self.keys()));
        }
    }

    /// Gives up the origin lease under its present keys for good, at the next tick.
    pub fn end_origin_lease(&mut self) {
        self.past.goodbyes.owe(Goodbye::new(vec![self.node.cx.incarnation()], self.keys()));
    }

    /// Whether a majority has heard every goodbye that it will say. One that never found its network has nobody to tell.
    pub fn are_goodbyes_heard(&self) -> bool {
        let (goodbyes, voters) = (&self.past.goodbyes, self.node.cx.roster().voters());
        !goodbyes.awaits_no_lease(self.holder_id())
            && (self.started.is_none() || goodbyes.unheard(voters).next().is_none())
    }

    /// Whether a majority has yet to hear of an earlier process's end, so that the next process must say it.
    pub fn owes_earlier_goodbyes(&self) -> bool {
        let unheard = self.past.goodbyes.unheard(self.node.cx.roster().voters());
        unheard.flat_map(|goodbye| &goodbye.incarnations).any(|&it| it != self.node.cx.incarnation())
    }

    /// Call it before the keys change. The former name's lease serves until the new name has one.
    pub(super) fn change_name(&mut self, new: ServerId) {
        if new != self.keys().id {
            self.end_origin_lease();
            self.past.goodbyes.cancel((new, self.node.cx.incarnation()));
        }
    }

    pub(super) fn holder_id(&self) -> LeaseholderId {
        (self.keys().id, self.node.cx.incarnation())
    }

    /// Asks say this goodbye too, since couriers find their way round a broken path.
    pub(super) fn unheard_predecessor(&self) -> Option<u64> {
        let ((server, own), voters) = (self.holder_id(), self.node.cx.roster().voters());
        let unheard = self.past.goodbyes.unheard(voters).filter(|goodbye| goodbye.server == server);
        unheard.flat_map(|goodbye| goodbye.incarnations.iter().copied()).find(|&it| it != own)
    }

    pub(super) fn repeat_goodbyes(&mut self, now: Time, host: &mut impl ServerHost) {
        if self.past.goodbyes.awaits_no_lease(self.holder_id()) {
            self.void_origin_lease(now, host);
        }
        let (overlay, cx) = (self.city.overlay(), &mut self.node.cx);
        for goodbye in self.past.goodbyes.take_due(now, cx.roster().voters()) {
            let intakes = (0..self.node.streams.count() as u8).filter(|&intake| cx.roster().has(intake));
            let intakes = Vec::from_iter(intakes.map(|intake| courier::intake_address(intake, overlay, cx)));
            host.send(&intakes, cx.outbox.encode(&Body::Goodbye(Box::new(goodbye)), &[]));
        }
    }

    /// Tells receipts not to wait for this server. Call it only once the cache has stopped serving for good.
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
