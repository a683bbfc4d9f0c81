//! Proves that earlier processes have ended, so that changes of origin need not wait out their origin leases.
//!
//! Each process adds itself to a file while it holds the [lock](crate::process_lock). In the same boot, that lock proves the
//! end of all who had the same lock or gate. One of another boot has ended if it had this process's address, since a copy
//! of a running server's disk is started at another.

use std::net::SocketAddr;
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use larkspur_service::files;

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
    pub path: PathBuf,
    /// The gate, or else the lock.
    pub witness: PathBuf,
    pub boot: u64,
    pub address: SocketAddr,
}

impl PredecessorsFile {
    /// Adds an incarnation of this process, and returns those that have ended, newest first.
    pub fn extend(&self, incarnation: u64) -> Vec<u64> {
        extend(&self.path, &self.witness, self.boot, self.address, incarnation)
    }
}

fn extend(path: &Path, witness: &Path, boot: u64, address: SocketAddr, incarnation: u64) -> Vec<u64> {
    // A file that is missing or damaged proves less, which only costs time.
    let text = std::fs::read_to_string(path).unwrap_or_default();
    let (boot, address, mut ended) = (boot.to_string(), address.to_string(), Vec::new());
    let mut rewrite = || -> Result<()> {
        let witness = std::fs::metadata(witness).map(|it| format!("{}:{}", it.dev(), it.ino()))?;
        ended.extend(text.lines().filter_map(|line| {
            let [their_boot, their_witness, their_address, theirs] = *Vec::from_iter(line.split(' ')) else {
                return None;
            };
            let has_ended =
                if their_boot == boot { their_witness == witness } else { their_address == address };
            theirs.parse::<u64>().ok().filter(|_| has_ended)
        }));
        // Whatever proves this process's end proves theirs too.
        let kept = std::iter::once(&incarnation).chain(&ended).take(PROCESSES_KEPT);
        let lines = String::from_iter(kept.map(|it| format!("{boot} {witness} {address} {it}\n")));
        std::fs::create_dir_all(files::folder_of(path))?;
        files::replace(path, lines.as_bytes(), files::PRIVATE)
    };
    if let Err(error) = rewrite() {
        tracing::warn!(error = format!("{error:#}"), "after a crash, changes may wait for an origin lease");
    }
    ended
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_takes_the_same_lock_in_one_boot_or_the_same_address_in_another() {
        let folder = tempfile::tempdir().unwrap();
        let [path, lock, copy] = ["lineage", "lock", "copy"].map(|name| folder.path().join(name));
        [&lock, &copy].into_iter().for_each(|file| std::fs::write(file, "").unwrap());
        let start =
            |witness, boot, port, own| extend(&path, witness, boot, ([127, 0, 0, 1], port).into(), own);
        assert_eq!(start(&lock, 7, 80, 1), [0; 0]);
        assert_eq!(start(&lock, 7, 81, 2), [1]);
        assert_eq!(start(&copy, 8, 81, 3), [2, 1]);
        assert_eq!(start(&lock, 8, 81, 4), [0; 0]);
        assert_eq!(start(&lock, 9, 82, 5), [0; 0]);
    }
}
