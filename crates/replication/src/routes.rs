use std::net::SocketAddr;
use std::time::Duration;

use larkspur_base::Network;
use larkspur_types::Time;
use larkspur_wire::{Body, Outbox};

/// How this intake reaches the others. A wrong answer can only lose or delay messages, as the network itself may.
pub trait IntakeRoutes {
    /// The index of each other intake that has not been removed.
    fn others(&self) -> impl Iterator<Item = u8>;

    fn address(&self, index: u8) -> SocketAddr;

    /// The round trip of the direct path, unless the intake does not answer on that.
    fn round_trip(&self, now: Time, index: u8) -> Option<Duration>;

    /// A node in some other city, which can pass a message on.
    fn random_relay(&self, now: Time, rng: &mut fastrand::Rng) -> Option<SocketAddr>;

    /// Sends directly, and by any faster route as well.
    fn send(&self, now: Time, index: u8, body: &Body, outbox: &mut Outbox, network: &mut impl Network);
}
