//! The copies in memory.

mod budget;
mod fill;
mod object;
mod store;

pub use budget::{Budget, Content};
pub use fill::{Fill, Filled};
pub use object::Object;
pub use store::{Key, Resource, Store, Unshared};
