//! What makes a protocol thread into a daemon: its config, secrets, publishers, HTTP and TLS, and the admin port.

mod admin;
mod bulk;
mod cache_keys;
mod calls;
mod config;
pub mod files;
pub mod http;
pub mod inquiry;
mod intake_entry;
mod logging;
mod memory;
mod node;
mod per_publisher;
pub mod pool;
mod publishers;
mod questions;
mod rekeying;
mod reload;
mod secrets;
pub mod tls;
pub mod workers;

pub use admin::{Admin, Status, Verifier, sign};
pub use bulk::{Bulk, ChunkHost};
pub use cache_keys::{CacheKeys, sender_key};
pub use calls::Calls;
pub use config::{Config, RoleSettings, check_city};
pub use intake_entry::{IntakeEntry, is_dns_name};
pub use logging::init_logging;
pub use node::{Node, city_in_name};
pub use per_publisher::PerPublisher;
pub use publishers::{Installer, LivePublishers, file as publishers_file, table_content};
pub use questions::Questions;
pub use rekeying::KeysInForce;
pub use secrets::{EdgeSecrets, Key, NodeKeys, Secrets, new_token, random_u64};
pub use tls::TlsFiles;
pub use tokio_util::sync::CancellationToken;
