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
pub(crate) use city::*;
pub(crate) use lease::*;
pub use node::*;
pub(crate) use overlay::*;
pub(crate) use push::*;
pub(crate) use replication::*;
pub(crate) use streams::*;
pub(crate) use table::*;
pub(crate) use units::Cadence;
