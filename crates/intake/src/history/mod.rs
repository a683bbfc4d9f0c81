//! The history of purges, and `larkspur explain`, as an intake answers them.
//!
//! `witnessing` and `keeping` keep the copies, and `asking` puts questions to the intakes. `listing` and `explain` turn a person's question into
//! those calls, and `diagnosis` words what the edges said.

mod asking;
mod diagnosis;
mod explain;
mod invalidations;
mod keeping;
mod listing;
pub mod messages;
mod turns;
mod witnessing;

pub(crate) use asking::History;
pub(crate) use listing::timestamp;
pub(crate) use turns::Turns;
pub(crate) use witnessing::{RECORDS_PURPOSE, Witnessing};

impl History {
    pub fn peers(&self) -> &crate::peers::OtherIntakes {
        &self.peers
    }
}
