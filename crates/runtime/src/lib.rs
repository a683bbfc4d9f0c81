//! Runs a protocol state machine on a real machine: its thread, UDP socket, clock and packet keys.
//!
//! Each turn of the thread's loop gives the [`Machine`] new datagrams and commands, polls it, and sends what it has
//! written. Other threads reach it through a [`Protocol`] handle. Datagrams come in three lanes. *Prompt* ones wake the
//! thread at once, *patient* ones can wait for its next turn, and *bulk* ones go to a thread of lower priority.
//!
//! Test equipment reaches a node only through its [`Seams`].

mod batch;
mod bell;
mod bulk;
mod crowding;
mod driver;
mod event_log;
mod mailbox;
mod outbox;
mod priority;
mod report;
mod rest;
mod seal;
mod seams;
mod sender;
mod socket;
mod thread;
mod trains;

pub use batch::{DATAGRAMS_IN_A_SERVERS_TURN, RECEIVE_BATCH, SendBatch};
pub use bulk::{BulkMachine, BulkThread};
pub use driver::{Driver, Machine};
pub use larkspur_clock::{Clock, ClockSource, FreezeWatch, boot_time, process_cpu_ns, thread_cpu_ns};
pub use mailbox::Protocol;
pub use outbox::{SocketOutbox, Traffic};
pub use report::CoreReport;
pub use rest::Rest;
pub use seal::{Keyring, REKEYING_MARK, Unsealed};
pub use seams::{Observer, Seams, Transport};
pub use socket::{Socket, WANTED_BUFFER_BYTES};
pub use thread::{Wiring, spawn};
pub use trains::Trains;
