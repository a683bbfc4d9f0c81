//! A note in shared memory that the journal lacks no purge, and that the machine has not rebooted since it was written.
//!
//! The note outlives the process and not the boot, like the journal's unsynced writes. It can be withdrawn when no disk
//! takes a write.

use std::fs::File;
use std::io::{self, Read};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf, absolute};

use rustix::fs::OFlags;
use xxhash_rust::xxh3::xxh3_64;

pub struct JournalWitness(File);

fn path_for(journal: &Path) -> io::Result<PathBuf> {
    let name = xxh3_64(absolute(journal)?.as_os_str().as_bytes());
    Ok(format!("/dev/shm/larkspur-disk-{name:016x}").into())
}

impl JournalWitness {
    pub fn vouches_for(journal: &Path, writer: u64) -> bool {
        let mut bytes = [0; 8];
        let outcome = path_for(journal).and_then(File::open).and_then(|mut file| file.read_exact(&mut bytes));
        outcome.is_ok() && bytes == writer.to_le_bytes()
    }

    /// The new note vouches for nothing.
    pub fn create(journal: &Path) -> io::Result<Self> {
        let mut options = File::options();
        options.write(true).create(true).truncate(true).mode(0o600);
        options.custom_flags(OFlags::NOFOLLOW.bits() as i32).open(path_for(journal)?).map(Self)
    }

    pub fn vouch(&self, writer: u64) {
        // If this fails, the note still vouches for nothing.
        _ = self.0.write_all_at(&writer.to_le_bytes(), 0);
    }

    pub fn withdraw(&self) {
        self.0.set_len(0).expect("an open file in memory can be emptied");
    }
}
