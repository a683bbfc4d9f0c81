//! The history of purges, and `larkspur explain`, as an intake answers them.
//!
//! `keeping` keeps the copies, and `asking` puts questions to the intakes. `listing` and `explain` turn a person's question into
//! those calls, and `diagnosis` words what the edges said.

mod asking;
mod diagnosis;
mod explain;
mod keeping;
mod listing;
pub mod messages;
mod turns;

pub(crate) use asking::History;
pub(crate) use listing::timestamp;

impl History {
    pub fn peers(&self) -> &crate::peers::OtherIntakes {
        &self.peers
    }
}
