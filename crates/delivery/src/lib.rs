//! Gets frames and leases to every server quickly. A fault here can cost time, but never a right answer.
//!
//! - [`Overlay`] chooses who feeds whom between cities, and [`Membership`] does so inside one.
//! - [`Multicast`] pushes new frames along those links, and pulls the ones that were lost.
//! - A [`courier`] carries many servers' asks for leases to an intake in one datagram, and hands out the grants.
//! - [`Meter`] and [`PushCapacity`] hold the intakes to what the push can carry in time.
//!
//! Invariant: this crate can lose, delay, repeat or misdirect messages, as the network itself can, and nothing more.
//! It is lent the streams only to read, and does not depend on the crates that acknowledge purges or grant leases. Nor
//! do those depend on it.

mod backpressure;
mod contact;
pub mod courier;
mod lag;
mod multicast;

pub use backpressure::{Meter, PushAllowance, PushCapacity};
pub use multicast::{Detour, DueAsk, Membership, Multicast, Overlay, Role, forward, send_to_intake};
