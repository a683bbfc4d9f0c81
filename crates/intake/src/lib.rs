//! The intake daemon: it takes purges over HTTP, saves them on a majority and gives receipts.

mod id;

pub use id::{IdKey, parse_id};

/// With the lab on, replies say when the request's first byte was read, in nanoseconds on the node's clock.
pub const ARRIVAL_HEADER: &str = "larkspur-arrival-ns";
