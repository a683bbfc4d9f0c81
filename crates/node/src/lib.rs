//! What the edge and intake daemons share: configuration, keys, publishers, the protocol thread,
//! the HTTP accept loop and the admin port.

mod admin;
mod clock;
mod config;
mod driver;
pub mod files;
pub mod http;
pub mod lab;
mod logging;
mod node;
mod publishers;
mod reload;
mod secrets;
pub mod tls;

pub use admin::{Admin, Report, Status, Verifier, is_up, sign};
pub use clock::{Clock, boot_time};
pub use config::{Config, IntakeEntry, RoleSettings};
pub use driver::{Machine, Outbox, Protocol, Traffic};
pub use lab::{LabConfig, Trace};
pub use larkspur_publishers::{Publisher, Publishers, Site, TokenHash};
pub use logging::init_logging;
pub use node::Node;
pub use publishers::{Installer, LivePublishers, file as publishers_file, table_content};
pub use secrets::{Key, Secrets, new_token, random_u64};
pub use tls::TlsFiles;
pub use tokio_util::sync::CancellationToken;
