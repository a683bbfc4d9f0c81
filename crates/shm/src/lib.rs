//! The purge gate in shared memory, for a cache in another process. The rules are `larkspur_gate::rule`.
//!
//! The agent has the one [`Writer`]. A cache's workers each use a [`Gate`], and keep a stamp, which is text, in
//! each copy. Nobody takes a lock, and every change is one atomic write after which the state is sound. So any
//! process can be killed or frozen at any instruction. The file holds no pointers.
//!
//! ```
//! use larkspur_gate::Verdict;
//! use larkspur_keys::{Fingerprinter, Host};
//! use larkspur_shm::{Gate, Writer};
//! # use larkspur_clock::boot_time;
//! # let folder = tempfile::tempdir()?;
//! # let path = folder.path().join("gate");
//!
//! let (host, keys) = (Host::parse("news.example")?, Fingerprinter::new([7; 32]).publisher("news"));
//! let mut agent = Writer::create(&path, 1 << 20)?;
//! assert!(agent.set_owner(&host, keys));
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

mod fetch;
mod gate;
mod hosts;
mod index;
mod recent;
mod region;
mod stamp;
mod writer;

pub use fetch::{Fetch, Renewal};
pub use gate::{Finding, Gate};
pub use writer::{Usage, Writer};
