//! The purge gate in shared memory, for a cache in another process. Its tables and rules are `larkspur_gate`'s.
//!
//! The agent has the one [`GateWriter`]. A cache's workers each use a [`SharedGate`], and keep a stamp, which is text, in
//! each copy. No process waits for another, and the state is sound after every atomic write. So any
//! process can be killed or frozen at any instruction. The file holds no pointers.
//!
//! A new agent adopts the file. After a reboot it rebuilds it from [`Checkpoints`] on disk.
//!
//! ```
//! use larkspur_gate::Verdict;
//! use larkspur_keys::{Fingerprinter, Host};
//! use larkspur_shm::{SharedGate, Layout, CacheRequest, Spelling, GateWriter};
//! # use larkspur_clock::boot_time;
//! # let folder = tempfile::tempdir()?;
//! # let path = folder.path().join("gate");
//!
//! let (host, keys) = (Host::parse("news.example")?, Fingerprinter::new([7; 32]).publisher("news"));
//! let layout = Layout { quota: Default::default(), network: 1, former_network: 1 };
//! let (mut agent, _) = GateWriter::open(&path, layout, None)?;
//! assert!(agent.set_owner(&host, keys, 1));
//! agent.confirm(boot_time());
//!
//! let cache = SharedGate::new(path);
//! let request = CacheRequest { urls: &[Spelling { host: b"news.example", target: b"/a" }], ..CacheRequest::default() };
//! let stamp = cache.begin_fetch(&request).stamp(None);
//! assert_eq!(cache.check(&request, stamp.as_bytes()).verdict, Verdict::Serve);
//!
//! agent.apply([larkspur_types::Purge::new(keys.host(&host), false)], boot_time());
//! assert_eq!(cache.check(&request, stamp.as_bytes()).verdict, Verdict::Refetch);
//! # Ok::<_, Box<dyn std::error::Error>>(())
//! ```

mod attendance;
mod cache_lock;
mod checkpoint;
mod child;
mod chunks;
mod commit;
mod fetch;
mod file_arena;
mod file_id;
mod gate;
mod hosts;
mod inbox;
mod inherited;
mod mapping;
mod mode;
mod note;
mod observation;
mod per_core;
mod purger;
mod readiness;
mod recent;
mod region;
mod request;
mod restore;
mod served_copies;
mod shield;
mod shut_out;
mod slices;
mod socket_locks;
mod stacked;
mod stamp;
mod volumes;
mod writer;

pub use attendance::{Attendance, SocketGuard};
pub use checkpoint::Checkpoints;
pub use child::Wishes;
pub use commit::CheckpointCommit;
pub use fetch::{Renewal, SharedFetch, is_late_header, parse_date};
pub use gate::{GateFinding, SharedGate};
pub use observation::{HostChoice, MOST_OBSERVED_HOSTS, ObservedHit, ObservedTally};
pub use purger::Purger;
pub use readiness::Readiness;
pub use region::Layout;
pub use request::{CacheRequest, HeaderLine, Spelling};
pub use restore::SavedGate;
pub use served_copies::{JudgedServedCopy, ServedCopy};
pub use shield::peer_of;
pub use shut_out::is_shut_out;
pub use slices::{Joint, Likeness};
pub use writer::{GateWriter, Inheritance, SharedUsage};
