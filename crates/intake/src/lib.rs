//! The intake daemon: it takes purges over HTTP, saves them on a majority of intakes, and gives receipts.
//!
//! A purge passes through these modules in turn.
//!
//! 1. `http` accepts the connection, and `api` translates the request from our API or a vendor's into an `order`.
//! 2. `service` checks the token, and `admission` checks the rate.
//! 3. `meaning` lists the *readings* of each key, which are all that its sender may mean. `order` fingerprints them.
//! 4. `machine` runs the protocol on its own thread. That pushes the purges to servers and has `disk` sync them.
//! 5. Once a majority has synced them, `outcomes` records the request for `history`, and the reply is sent.
//! 6. A request that wants a receipt waits in `waiters` until `done` says that no old copy can be served.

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
mod feed;
mod head;
mod health;
pub mod history;
mod holds;
mod http;
mod id;
mod index;
mod machine;
mod meaning;
mod metrics;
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
mod unsettled;
mod waiters;

pub use admission::{Backlog, BacklogShares, REFUSAL_PAUSE, RateLimiter};
pub use api::lines::{LineOutcome, LineResult};
pub use api::native::{Covers, ReceiptBody, SavedBody};
pub use api::request::{MAX_AGAIN_AFTER_S, MAX_REASON_BYTES};
pub use daemon::{Daemon, IntakeExit, run};
pub use feed::HeartbeatLine;
pub use id::parse_id;
pub use larkspur_history::MAX_LIST_BYTES;
pub use meaning::{LiteralKind, without_comment};
pub use order::count_readings;
pub use roster::check_company;
pub use settings::{HistorySettings, IntakeLimits, IntakeSettings, MAX_BODY_BYTES};

/// With the lab on, replies say when the request's first byte was read, in nanoseconds on the node's clock.
pub const ARRIVAL_HEADER: &str = "larkspur-arrival-ns";
