use std::fs::Metadata;
use std::os::unix::fs::MetadataExt;

/// Tells a file from any other. An inode alone does not: each new tmpfs numbers its files from the start.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct FileId {
    device: u64,
    pub inode: u64,
}

impl FileId {
    pub fn of(file: &Metadata) -> Self {
        Self { device: file.dev(), inode: file.ino() }
    }
}
