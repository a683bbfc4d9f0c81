//! Tells a paused program from a dead one. Neither accepts a connection, but the paused one keeps its copies and readers.

use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::{fs, io};

/// Whether a process that a signal or a debugger has stopped may have the socket with this inode.
pub fn may_hold(inode: u64) -> io::Result<bool> {
    let network = network_of(Path::new("/proc/self"))?;
    for entry in fs::read_dir("/proc")? {
        // An entry that cannot be read is no process, or one that has ended.
        if is_paused_with(&entry?.path(), network, inode).unwrap_or(false) {
            return Ok(true);
        }
    }
    Ok(false)
}

/// Unlike the namespace's own link, this is open to every user.
fn network_of(process: &Path) -> io::Result<u64> {
    Ok(fs::metadata(process.join("net/tcp"))?.ino())
}

fn is_paused_with(process: &Path, network: u64, inode: u64) -> io::Result<bool> {
    let stat = String::from_utf8_lossy(&fs::read(process.join("stat"))?).into_owned();
    let fields = Vec::from_iter(stat.rsplit(')').next().unwrap_or_default().split_whitespace());
    let ["T" | "t", _, _, _, terminal, ..] = fields[..] else { return Ok(false) };
    let files: io::Result<Vec<_>> =
        fs::read_dir(process.join("fd")).and_then(|all| all.map(|it| fs::read_link(it?.path())).collect());
    Ok(match files {
        Ok(files) => files.contains(&format!("socket:[{inode}]").into()),
        // Another user's files are hidden. Any daemon counts then, but not a job that someone has suspended in a shell.
        Err(_) => terminal == "0" && network_of(process)? == network,
    })
}
