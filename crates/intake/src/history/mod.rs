//! The history of purges, and `larkspur explain`, as an intake answers them.
//!
//! `peers` asks the other intakes and keeps the copies. `listing` and `explain` turn a person's question into
//! those calls, and `diagnosis` words what the edges said. `admin` is the operator's way in.

pub(crate) mod admin;
mod diagnosis;
mod explain;
mod listing;
pub mod messages;
mod peers;
mod turns;

pub(crate) use peers::History;
