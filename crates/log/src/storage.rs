//! The little that the log needs of a file system.

mod folder;
mod memory;
mod memory_file;

use std::io;
use std::time::SystemTime;

pub use folder::Folder;
pub use memory::MemoryDisk;

/// A flat folder of files.
pub trait Storage: Send + Sync {
    fn list(&self) -> io::Result<Vec<String>>;

    fn open(&self, name: &str) -> io::Result<Box<dyn StorageFile>>;

    /// Creates the file if there is none.
    fn open_to_write(&self, name: &str) -> io::Result<Box<dyn StorageFile>>;

    /// A file that somebody else has removed is no error.
    fn remove(&self, name: &str) -> io::Result<()>;

    /// Makes creations and removals durable.
    fn sync_names(&self) -> io::Result<()>;

    /// What the file system has left, for all its users.
    fn free_bytes(&self) -> io::Result<u64>;

    /// The machine's wall clock, which is the only one that runs on through a reboot.
    fn wall_time(&self) -> SystemTime;
}

pub trait StorageFile: Send {
    fn size(&self) -> io::Result<u64>;

    /// Fills the whole buffer, or fails.
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()>;

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()>;

    fn truncate(&self, size: u64) -> io::Result<()>;

    /// Makes the contents and the size durable. After a failure, what it covered may never reach the disk.
    fn sync(&self) -> io::Result<()>;
}
