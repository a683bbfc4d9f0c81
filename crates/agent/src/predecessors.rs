//! Proves that earlier processes have ended, so that changes of origin need not wait out their origin leases.
//!
//! Each process adds itself to a file while it holds the [lock](crate::process_lock). In the same boot, that lock proves the
//! end of all who had the same lock or gate. One of another boot has ended if it had this process's address, since a copy
//! of a running server's disk is started at another.

use std::io;
use std::net::SocketAddr;
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use larkspur_service::{KeptFile, WriteAttempt};
use parking_lot::Mutex;

const PROCESSES_KEPT: usize = 32;

/// A private folder for the lock and the predecessors of an edge that has no `data`. It lasts until a reboot.
pub fn folder_in_memory(name: u64) -> Result<PathBuf> {
    let path = format!("/dev/shm/larkspur-edge-{name:016x}");
    std::fs::DirBuilder::new().recursive(true).mode(0o700).create(&path)?;
    let found = std::fs::symlink_metadata(&path)?;
    ensure!(found.is_dir() && found.uid() == rustix::process::geteuid().as_raw(), "{path} is another user's");
    Ok(path.into())
}

/// The file, for a process that holds the lock.
#[derive(Clone)]
pub struct PredecessorsFile {
    file: KeptFile,
    /// The boot, the gate or else the lock, and the address.
    proof: String,
    /// This process's incarnations, and then those that had ended before it. Whatever proves its end proves theirs too.
    known: Arc<Mutex<Vec<u64>>>,
}

impl PredecessorsFile {
    /// `witness` is the gate, or else the lock.
    pub fn open(path: PathBuf, witness: &Path, boot: u64, address: SocketAddr) -> io::Result<Self> {
        let witness = std::fs::metadata(witness).map(|it| format!("{}:{}", it.dev(), it.ino()))?;
        let (boot, address) = (boot.to_string(), address.to_string());
        // A file that is missing or damaged proves less, which only costs time.
        let text = std::fs::read_to_string(&path).unwrap_or_default();
        let ended = text.lines().filter_map(|line| {
            let [their_boot, their_witness, their_address, theirs] = *Vec::from_iter(line.split(' ')) else {
                return None;
            };
            let has_ended =
                if their_boot == boot { their_witness == witness } else { their_address == address };
            theirs.parse().ok().filter(|_| has_ended)
        });
        Ok(Self {
            file: KeptFile::open(path, Duration::ZERO, "changes may wait for an origin lease after a crash")?,
            known: Arc::new(Mutex::new(ended.collect())),
            proof: format!("{boot} {witness} {address}"),
        })
    }

    /// Adds an incarnation of this process, and returns those that have ended, newest first.
    pub fn extend(&self, incarnation: u64) -> (Vec<u64>, WriteAttempt) {
        let mut known = self.known.lock();
        let ended = known.clone();
        known.insert(0, incarnation);
        known.truncate(PROCESSES_KEPT);
        let lines = String::from_iter(known.iter().map(|it| format!("{} {it}\n", self.proof)));
        (ended, self.file.save(|| lines.into()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_takes_the_same_lock_in_one_boot_or_the_same_address_in_another() {
        let folder = tempfile::tempdir().unwrap();
        let [path, lock, copy] = ["lineage", "lock", "copy"].map(|name| folder.path().join(name));
        [&lock, &copy].into_iter().for_each(|file| std::fs::write(file, "").unwrap());
        let start = |witness: &Path, boot, port, own| {
            let file =
                PredecessorsFile::open(path.clone(), witness, boot, ([127, 0, 0, 1], port).into()).unwrap();
            let (ended, attempt) = file.extend(own);
            attempt.wait();
            ended
        };
        assert_eq!(start(&lock, 7, 80, 1), [0; 0]);
        assert_eq!(start(&lock, 7, 81, 2), [1]);
        assert_eq!(start(&copy, 8, 81, 3), [2, 1]);
        assert_eq!(start(&lock, 8, 81, 4), [0; 0]);
        assert_eq!(start(&lock, 9, 82, 5), [0; 0]);
    }
}
