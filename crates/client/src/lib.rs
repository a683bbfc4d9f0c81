//! The clients of an intake: one for purges, one for their feed, and one for the operators' API.

mod connection;
pub mod follow;
pub mod publishers;
pub mod purge;
mod sender;
pub mod text;

pub use connection::{Access, ConnectionArgs};
pub use sender::ApiClient;
