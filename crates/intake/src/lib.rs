//! The intake daemon: it takes purges over HTTP, saves them on a majority and gives receipts.
//!
//! A request passes through `http` (connections), `api` (one translation for each API), `service` (the one
//! path that they share, with `admission`, `order` and `meaning`) and `machine` (the protocol thread, which
//! drives `disk`). `outcomes` brings the answer back, and `history` keeps the request's text.

mod admission;
mod answerer;
mod api;
mod body;
mod caller;
mod daemon;
mod desk;
mod disk;
mod done;
mod failure;
mod head;
mod health;
pub mod history;
mod http;
mod id;
mod index;
mod machine;
mod meaning;
mod metrics;
mod old_register;
mod operator;
mod order;
mod origin_file;
mod outcomes;
mod owner;
mod peers;
pub mod publishers;
mod receipt_times;
mod roster;
mod service;
mod settings;
mod succession;
mod waiters;

pub use admission::{REFUSAL_PAUSE, RateLimiter};
pub use api::lines::{LineOutcome, LineResult};
pub use api::native::{Covers, ReceiptBody, SavedBody};
pub use api::request::{MAX_AGAIN_AFTER_S, MAX_REASON_BYTES};
pub use daemon::{Daemon, IntakeExit, run};
pub use id::parse_id;
pub use meaning::{LiteralKind, without_comment};
pub use order::count_readings;
pub use roster::check_company;
pub use settings::{HistorySettings, IntakeLimits, IntakeSettings, MAX_BODY_BYTES};

/// With the lab on, replies say when the request's first byte was read, in nanoseconds on the node's clock.
pub const ARRIVAL_HEADER: &str = "larkspur-arrival-ns";
