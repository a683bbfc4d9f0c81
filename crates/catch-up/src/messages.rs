//! What readers and their sources say to each other. No source keeps state for an ask, so any may be lost or repeated.

use std::net::SocketAddr;

use larkspur_transport::{Piece, PieceRequest};
use larkspur_types::Time;
use larkspur_types::position::{PerIntake, Positions};
use serde::{Deserialize, Serialize};

use crate::chunk::ChunkName;
use crate::spans::PackedSpans;

/// So many spans of whole chunks fit a datagram. Those that are left out have their turn when these have come.
pub(crate) const SPANS_IN_A_MESSAGE: usize = 480;
pub(crate) const MOST_COPIES: u8 = 4;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum SwarmMessage {
    Ask(Box<OfferRequest>),
    Offer(Box<Offer>),
    Neighbours(Box<Neighbours>),
    Fetch(Box<PieceRequest<ChunkName>>),
    /// The piece's bytes follow.
    Piece(Piece),
}

/// Asks which of these chunks the receiver has.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct OfferRequest {
    pub wanted: PackedSpans,
    /// On the sender's clock.
    pub sent: Time,
    /// How often to send the answer. It is more than once when earlier ones have not come.
    pub copies: u8,
    /// A member asks its feeders so.
    pub wants_neighbours: bool,
    /// If the receiver should fetch them for the sender's sake: how many nodes have done so already.
    pub relays: Option<u8>,
}

/// Answers an [`OfferRequest`]. The sender wants for itself whatever it leaves out, and takes its turn at that.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Offer {
    /// When the ask was sent.
    pub asked: Time,
    pub ready: PackedSpans,
    /// The sender is fetching these.
    pub coming: PackedSpans,
    /// It neither has these nor wants them.
    pub declined: PackedSpans,
    /// From an intake: no log holds frames up to here any longer.
    pub gone: Option<Positions>,
}

/// A feeder tells a member which other readers of the city to ask.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Neighbours {
    pub host: Vec<SocketAddr>,
    pub city: Vec<SocketAddr>,
    /// The members that read from the feeders. Only they are told of each other.
    pub seeders: Vec<SocketAddr>,
    pub logs: PerIntake<LogSource>,
    /// For a seeder: feeders of cities nearby, from which it may fetch what its own have yet to begin.
    pub region: Vec<SocketAddr>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct LogSource {
    pub address: SocketAddr,
    pub round_trip_ms: u16,
}
