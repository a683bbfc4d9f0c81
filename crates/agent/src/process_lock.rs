//! Proves that the process before this one can serve no more, so that receipts need not wait out its lease.
//!
//! Each process locks a file for its life, and writes its incarnation there. Whoever gets the lock on the same file in
//! the same boot knows that the writer has exited. An agent's cache outlives it, so an agent must also have ended the
//! confirmation in the very gate that the writer used. A reboot proves nothing: it cannot be told from a start on
//! another machine, with a copy of the disk, while the first runs on.

use std::fs::File;
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::Path;

/// Returns the lock, and the incarnation that has ended if there is proof. An agent calls it once it has its `gate`.
pub fn take(
    path: &Path,
    gate: Option<&Path>,
    boot: u64,
    incarnation: u64,
) -> io::Result<(File, Option<u64>)> {
    std::fs::create_dir_all(larkspur_service::files::folder_of(path))?;
    let file = File::options().read(true).write(true).create(true).truncate(false).mode(0o600).open(path)?;
    file.try_lock()?;
    // No other file gets an inode's number while any process has it open or mapped.
    let witness = gate.map_or_else(|| file.metadata(), std::fs::metadata)?;
    let place = format!("{} {} {} ", boot, witness.dev(), witness.ino());
    let last = io::read_to_string(&file).unwrap_or_default();
    file.set_len(0)?;
    file.write_all_at(format!("{place}{incarnation}").as_bytes(), 0)?;
    Ok((file, last.strip_prefix(&place).and_then(|incarnation| incarnation.parse().ok())))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_live_process_another_gate_and_another_boot_give_no_proof() {
        let folder = tempfile::tempdir().unwrap();
        let [lock, gate] = ["lock", "gate"].map(|name| folder.path().join(name));
        let _mapped_by_the_cache = File::create(&gate).unwrap();
        let first = take(&lock, Some(&gate), 7, 1).unwrap();
        assert!(take(&lock, Some(&gate), 7, 2).is_err());
        drop(first);
        let ended = |boot, incarnation| take(&lock, Some(&gate), boot, incarnation).unwrap().1;
        assert_eq!(ended(7, 3), Some(1));
        std::fs::remove_file(&gate).unwrap();
        File::create(&gate).unwrap();
        assert_eq!([ended(7, 4), ended(8, 5), ended(8, 6)], [None, None, Some(5)]);
    }
}
