//! Where test equipment can attach to a node. A deployed node has nothing attached, and pays one branch for each.

use std::net::SocketAddr;
use std::sync::Arc;

use larkspur_protocol::{Position, Skip};
use larkspur_types::Time;

use crate::batch::SendBatch;
use larkspur_clock::Clock;

/// The default is the machine's own clock and network, and no observer.
#[derive(Default)]
pub struct Seams {
    pub clock: Clock,
    pub transport: Option<Box<dyn Transport>>,
    pub observer: Option<Arc<dyn Observer>>,
    /// Which machine the node says that it is on.
    pub machine: Option<u64>,
}

/// Carries sealed datagrams between a node and its socket, and may delay or drop them.
///
/// Each `real` is a reading of [`crate::boot_time`], whatever the node's own clock shows.
pub trait Transport: Send {
    /// Takes a datagram from the node. Copies that may leave at once go into `batch`.
    fn send(&mut self, real: Time, to: &[SocketAddr], datagram: &[u8], batch: &mut SendBatch);

    /// Takes a datagram that reached the socket at `arrived`, and returns what the node may have at once, with
    /// when it was due.
    fn receive<'a>(&mut self, arrived: Time, datagram: &'a [u8]) -> Option<(Time, &'a [u8])>;

    /// Another on the same link, for the bulk thread.
    fn for_bulk(&self) -> Box<dyn Transport>;

    /// Begins each turn of the loop.
    fn poll(&mut self, real: Time);

    /// Moves held datagrams that are due to leave into `batch`.
    fn release_outgoing(&mut self, real: Time, batch: &mut SendBatch);

    /// The next held datagram that is due to arrive, with when.
    fn release_incoming(&mut self, real: Time) -> Option<(Time, Vec<u8>)>;

    /// When the loop must next turn, at the latest. A resting thread is not woken for patient datagrams.
    fn deadline(&self, is_resting: bool) -> Time;

    /// The node is stopping, so all of its held datagrams are now due to leave.
    fn stop_holding(&mut self);
}

/// Hears of each change to an edge's cache just after it has taken effect. Only `flush` may block.
pub trait Observer: Send + Sync {
    fn applied(&self, stream: u8, position: Position) {
        self.applied_run(stream, position, 1);
    }

    /// So many frames at consecutive positions, which took effect together.
    fn applied_run(&self, stream: u8, first: Position, frames: usize);

    /// The process has started with a cache that had applied the stream up to here.
    fn resumed(&self, stream: u8, position: Position);

    /// Every copy was invalidated.
    fn skipped(&self, cause: Skip);

    /// This version of the table of publishers is in force.
    fn installed(&self, version: u64);

    /// Called several times a second, and once more when the protocol thread has stopped.
    fn flush(&self);
}
