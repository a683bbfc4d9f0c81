//! A one-way channel that delivers bundles whole, in any order. It knows nothing of what they hold.
//!
//! Loss is detected as in QUIC (RFC 9002), but seldom slows the sender: see [`Window`](crate::window::Window).
//! A receiver may forget a channel at any time, so a bundle can still be lost. Its user then asks again.

mod receiver;
mod sender;
#[cfg(test)]
mod tests;

pub(super) use receiver::Receiver;
pub(super) use sender::Sender;
