//! Every interval and timeout of the protocol, and the relations that must hold between them.
//!
//! The lease's own term is shared with the gate, so it is defined beside `STALENESS_BOUND`. What an operator
//! may change is in [`Tuning`](crate::Tuning).

mod catch_up;
mod city;
mod lease;
mod node;
mod overlay;
mod push;
mod relations;
mod replication;
mod streams;
mod table;
mod units;

pub use catch_up::*;
pub use city::*;
pub use lease::*;
pub use node::*;
pub use overlay::*;
pub use push::*;
pub use replication::*;
pub use streams::*;
pub use table::*;
pub use units::Cadence;
