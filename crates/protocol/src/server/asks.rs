//! Whom a server asks on each tick, and what it reports to them.

use larkspur_base::Network;
use larkspur_base::timing::QUEUEING_TARGET;
use larkspur_delivery::{DueAsk, Meter};
use larkspur_types::Time;
use larkspur_wire::{Body, CityCapacity, GossipAsk, Queueing};

use super::Server;

impl Server {
    pub(super) fn send_asks(&mut self, now: Time, network: &mut impl Network) {
        self.node.multicast.direct.receivers = self.city.direct_receivers(now);
        for DueAsk { address, subscribe, wants_peers, member } in self.city.turns(now, self.node.cx.tuning())
        {
            let profile = self.city.profile(&self.node.cx);
            let ask = GossipAsk { subscribe, profile, wants_peers, member, ..self.node.plain_ask(now) };
            self.node.send_ask(address, ask, network);
        }
    }

    /// A feeder measures the load, and a head tells the intakes how long frames queue and what it could carry.
    pub(super) fn review_queueing(&mut self, now: Time, network: &mut impl Network) {
        let members = self.city.members();
        let Some(overlay) = self.city.overlay_mut() else {
            self.node.meter = None;
            return;
        };
        let meter = self.node.meter.get_or_insert_with(|| Meter::new(now, self.node.streams.count()));
        let (load, capacity) = (meter.take_load(now), meter.processor.tick(now));
        if let Some(load) = &load {
            overlay.hear_load(now, &load.purges_per_s);
        }
        // The gap and the queue of a city that is back from a split say nothing of what the push can carry.
        let is_returning = self.node.catch_up.backlog().is_long() && !self.node.lease.is_valid(now);
        let Some(servers) = members.filter(|_| !is_returning) else { return };
        let queueing =
            load.and_then(|load| load.delay).filter(|&delay| delay > QUEUEING_TARGET).map(|delay| {
                Body::Queueing(Queueing {
                    delay_us: delay.as_micros() as u32,
                    is_behind: overlay.is_behind(now),
                })
            });
        let capacity = capacity
            .map(|purges_per_s| Body::Capacity(CityCapacity { purges_per_s, servers: servers as u16 }));
        for body in queueing.into_iter().chain(capacity) {
            let intakes = Vec::from_iter(overlay.other_intakes().map(|index| overlay.intake_address(index)));
            network
                .send(&intakes, self.node.cx.outbox.encode_as(matches!(body, Body::Capacity(_)), &body, &[]));
        }
    }
}
