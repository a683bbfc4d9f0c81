//! Cities, the links between them and the faults that befall both.
//!
//! The simulator and the real processes' link emulator share all of it. A city is named by its place
//! in [`World::cities`], and a node by its place in [`World::nodes`]. Times are nanoseconds since a
//! start that the caller chooses.

mod fault;
mod floor;
mod grow;
mod link;
mod load;
mod placement;
mod rates;
mod scale;
mod select;
mod sites;
mod stalls;
mod world;

pub use fault::{Fault, FaultKind, LinkFault, NodeFault, ROLLBACK_MS, STOPPED_PPM, Victims};
pub use floor::{Floor, PROMISE_MS, Percentiles, shortest_paths};
pub use link::{HEADER_BYTES, LINK_MBIT_S, LinkQuality, Links, Queue};
pub use placement::{CityFloor, IntakePlace, Placement};
pub use rates::{Rates, clock_rate};
pub use stalls::{STALL_MS, Stalls};
pub use world::{City, Continent, Node, Role, World};

/// What is wrong with a world or a fault, in words for whoever wrote it.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct Error(String);

pub type Result<T> = std::result::Result<T, Error>;

/// Derives an independent seed, or a random number, from `seed` and `value`.
#[inline]
pub fn mix(seed: u64, value: u64) -> u64 {
    split_mix(split_mix(seed) ^ value)
}

/// SplitMix64. Unlike a generator's first output, it is uncorrelated across consecutive inputs.
#[inline]
fn split_mix(value: u64) -> u64 {
    let value = value.wrapping_add(0x9e37_79b9_7f4a_7c15);
    let value = (value ^ (value >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let value = (value ^ (value >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    value ^ (value >> 31)
}

pub fn ms_to_ns(ms: f64) -> u64 {
    (ms * 1e6).round() as u64
}
