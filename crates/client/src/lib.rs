//! The clients of an intake: one for purges, and one for the operators' API.

mod connection;
pub mod publishers;
pub mod purge;
mod sender;
pub mod text;

pub use connection::{Access, ConnectionArgs};
pub use sender::ApiClient;
