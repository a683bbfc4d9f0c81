//! The copies in memory.

mod budget;
mod fifo;
mod fill;
mod headroom;
mod object;
mod resource;
mod store;

pub use budget::{BodyLoan, MemoryBudget, PartialBody, WholeBody};
pub use fifo::{CacheKey, Fifo};
pub use fill::{Fill, Filled};
pub use object::Object;
pub use resource::{Objects, Resource, Unshared};
pub use store::MemoryCache;
