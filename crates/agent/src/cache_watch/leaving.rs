//! Finds nginx's workers that have been told to quit. Such a one has closed its listening sockets, and serves on the
//! connections that it has. A new nginx is no kin of it, and so cannot report it.

use std::collections::BTreeSet;
use std::path::Path;
use std::{fs, io};

use super::paused::network_of;

/// A worker puts this in its title before it closes its listening sockets.
const ROLE: &str = "worker process is shutting down";

/// False once it has ended, even if another process has its number.
pub fn is_leaving(process: u32) -> bool {
    let title = fs::read_to_string(format!("/proc/{process}/cmdline")).unwrap_or_default();
    title.trim_end_matches(['\0', ' ']).split_once(": ").is_some_and(|(_, role)| role == ROLE)
}

/// Those of this network namespace. Another user's files are hidden, so nothing shows whose readers they have.
pub fn workers() -> io::Result<BTreeSet<u32>> {
    let (network, mut found) = (network_of(Path::new("/proc/self"))?, BTreeSet::new());
    for entry in fs::read_dir("/proc")? {
        let entry = entry?;
        let process = entry.file_name().to_str().and_then(|name| name.parse().ok());
        let is_here = || network_of(&entry.path()).is_ok_and(|it| it == network);
        found.extend(process.filter(|&process| is_leaving(process) && is_here()));
    }
    Ok(found)
}
