use std::net::SocketAddr;
use std::time::Duration;

use larkspur_base::Network;
use larkspur_delivery::{Overlay, send_to_intake};
use larkspur_replication::IntakeRoutes;
use larkspur_types::Time;
use larkspur_wire::{Body, Outbox};

/// All that replication is shown of the overlay.
pub(super) struct OverlayRoutes<'a>(pub &'a Overlay);

impl IntakeRoutes for OverlayRoutes<'_> {
    fn others(&self) -> impl Iterator<Item = u8> {
        self.0.other_intakes()
    }

    fn address(&self, index: u8) -> SocketAddr {
        self.0.intake_address(index)
    }

    fn round_trip(&self, now: Time, index: u8) -> Option<Duration> {
        self.0.source(now, self.address(index)).map(|source| source.round_trip)
    }

    fn random_relay(&self, now: Time, rng: &mut fastrand::Rng) -> Option<SocketAddr> {
        let relays = self.0.list(now, rng);
        rng.choice(relays)
    }

    fn send(&self, now: Time, index: u8, body: &Body, outbox: &mut Outbox, network: &mut impl Network) {
        send_to_intake(now, self.0, index, body, &[], outbox, network);
    }
}
