//! A model of the table of publishers: agreement, confirmations, revocations and, in [`terms`], a publisher's
//! own bound. README.md says what it covers.

#![allow(private_interfaces, reason = "stateright needs a public state, which tests never look inside")]

mod bounds;
mod invariants;
mod member;
mod real;
mod runs;
mod sketch;
pub mod terms;
mod voter;
mod world;

pub use bounds::{Action, Bounds, Rule};
pub use invariants::{AGREEMENT, CONFIRMATIONS_TRUE, NEVER_LOST, PROGRESS, REVOCATIONS_TRUE};
pub use runs::{Outcome, replay, sample};
