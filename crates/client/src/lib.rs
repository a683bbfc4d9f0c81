//! The clients of an intake: a publisher's, with a token, and an operator's, through the admin port.

mod connection;
pub mod publishers;
pub mod purge;
mod sender;
pub mod text;

pub use connection::Connection;
pub use sender::Sender;
