//! The history of purges, and `larkspur explain`, as an intake answers them.
//!
//! `copies` asks the other intakes and keeps the copies. `listing` and `explain` turn a person's question into
//! those calls, and `diagnosis` words what the edges said. `admin` is the operator's way in.

pub(crate) mod admin;
mod copies;
mod diagnosis;
mod explain;
mod listing;
pub mod messages;
mod turns;

pub(crate) use copies::History;
