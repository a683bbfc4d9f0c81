//! The purge gate in shared memory, for a cache in another process. The rules are `larkspur_gate::rule`.
//!
//! The agent has the one [`Writer`]. A cache's workers each use a [`Gate`], and keep a stamp, which is text, in
//! each copy. Nobody takes a lock, and every change is one atomic write after which the state is sound. So any
//! process can be killed or frozen at any instruction. The file holds no pointers.
//!
//! A new agent adopts the file. After a reboot it rebuilds it from [`Checkpoints`] on disk.
//!
//! ```
//! use larkspur_gate::Verdict;
//! use larkspur_keys::{Fingerprinter, Host};
//! use larkspur_shm::{Gate, Layout, Writer};
//! # use larkspur_clock::boot_time;
//! # let folder = tempfile::tempdir()?;
//! # let path = folder.path().join("gate");
//!
//! let (host, keys) = (Host::parse("news.example")?, Fingerprinter::new([7; 32]).publisher("news"));
//! let (mut agent, _) = Writer::open(&path, Layout { index_bytes: 1 << 20, network: 1 }, None)?;
//! assert!(agent.set_owner(&host, keys, 1));
//! agent.confirm(boot_time());
//!
//! let cache = Gate::new(path);
//! let mut fetch = cache.begin_fetch();
//! fetch.add_url(b"news.example", b"/a");
//! let stamp = fetch.stamp(None);
//! assert_eq!(cache.check(b"news.example", stamp.as_bytes()).verdict, Verdict::Serve);
//!
//! agent.apply([larkspur_types::Purge::new(keys.host(&host), false)], boot_time());
//! assert_eq!(cache.check(b"news.example", stamp.as_bytes()).verdict, Verdict::Refetch);
//! # Ok::<_, Box<dyn std::error::Error>>(())
//! ```

mod checkpoint;
mod chunks;
mod fetch;
mod gate;
mod hosts;
mod index;
mod lineage;
mod listing;
mod per_core;
mod recent;
mod region;
mod stamp;
mod tier;
mod writer;

pub use checkpoint::{Checkpoints, Commit};
pub use fetch::{Fetch, Renewal};
pub use gate::{Finding, Gate};
pub use region::Layout;
pub use tier::Child;
pub use writer::{Inheritance, Usage, Writer};
