//! An intake's durable log: a bag of frames plus the latest marks, in checksummed segment files.
//!
//! One thread owns the [`Log`] and commits batches. Any number of [`LogReader`]s read beside it. The same
//! code runs on a real [`Folder`] and on the simulator's [`MemoryDisk`].
//!
//! ```
//! use larkspur_log::{Log, MemoryDisk, LogOptions};
//! use larkspur_protocol::{Batch, Frame, Position, Read};
//! use larkspur_types::Time;
//!
//! let (mut log, _stored) = Log::open(MemoryDisk::default(), LogOptions::new(0, 3, 42), Time::ZERO)?;
//! let frame = Frame { stream: 2, position: Position(1), skipped: 0, stamp_us: 0, payload: [7; 8].into() };
//! log.append(Time::ZERO, &Batch { frames: vec![frame.clone()], marks: None })?;
//! let _discarded = log.sync()?;
//! assert_eq!(log.reader().read(Read { stream: 2, span: frame.span() }), [frame]);
//! # Ok::<(), larkspur_log::Error>(())
//! ```

mod checkpoint;
mod damage;
mod error;
mod index;
mod options;
mod reader;
mod record;
mod recovery;
mod retention;
mod segment;
mod storage;
mod summary;
mod table_store;
mod vote_file;
mod writer;

pub use damage::Damage;
pub use error::Error;
pub use options::LogOptions;
pub use reader::{LogReader, Stats};
pub use recovery::erase;
pub use storage::{Folder, MemoryDisk, Storage, StorageFile};
pub use table_store::TableStore;
pub use vote_file::{VoteFile, VoteOwner};
pub use writer::Log;
