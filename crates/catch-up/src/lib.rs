//! Catch-up as a swarm, in the manner of BitTorrent: who fetches which chunk of the logs from whom.
//!
//! A *reader* is a node that lacks chunks. It keeps asking its peers which of those they have, and fetches only what
//! has been offered, the rarest first. So it never waits for a promise, and any peer that has a chunk will do.
//!
//! Peers lie in *tiers*: the same host, the city, the region, the logs. Readers take turns to bring each chunk in from
//! an outer tier, so about one copy crosses each link. A turn is only a head start. When it has passed, the next reader
//! fetches the chunk, and a slow download moves to another source. So a slow, dead or lying peer delays only itself.
//!
//! Nothing here bears on safety, and chunks are opaque. The protocol checks their frames, and decides what is held.

mod chunk;
mod messages;
mod peers;
mod rank;
mod relays;
mod shelf;
mod spans;
mod swarm;
mod timing;
mod tracker;
mod view;
mod wants;

pub use chunk::{CHUNK_FRAMES, Chunk, ChunkName};
pub use messages::{LogSource, Neighbours, Offer, OfferRequest, SwarmMessage};
pub use shelf::SpoolJob;
pub use spans::PackedSpans;
pub use swarm::{Outlet, Swarm, SwarmSettings};
pub use timing::{CHUNKS_KEPT_FOR, VIEW_INTERVAL};
pub use view::{NodeView, StreamView, Surroundings};
pub use wants::CatchUpReport;
