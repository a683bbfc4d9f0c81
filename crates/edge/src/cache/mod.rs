//! The copies in memory.

mod fill;
mod object;
mod store;

pub use fill::{Budget, Fill, Filled};
pub use object::Object;
pub use store::{Key, Resource, Store};
