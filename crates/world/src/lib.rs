//! Cities, the links between them and the faults that befall both.
//!
//! The simulator and the real processes' link emulator share all of it. A city is named by its place
//! in [`World::cities`], and a node by its place in [`World::nodes`]. Times are nanoseconds since a
//! start that the caller chooses.

mod fault;
mod floor;
mod link;
mod load;
mod scale;
mod select;
mod world;

pub use fault::{Fault, FaultKind, LinkFault, NodeFault, ROLLBACK_MS, Victims};
pub use floor::{Floor, PROMISE_MS, Percentiles};
pub use link::{HEADER_BYTES, LINK_MBIT_S, Links, Queue};
pub use world::{City, Continent, Node, Role, World};

/// What is wrong with a world or a fault, in words for whoever wrote it.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct Error(String);

pub type Result<T> = std::result::Result<T, Error>;

/// Derives an independent seed, or a random number, from `seed` and `value`.
#[inline]
pub fn mix(seed: u64, value: u64) -> u64 {
    fastrand::Rng::with_seed(fastrand::Rng::with_seed(seed).u64(..) ^ value).u64(..)
}

pub fn ms_to_ns(ms: f64) -> u64 {
    (ms * 1e6).round() as u64
}
