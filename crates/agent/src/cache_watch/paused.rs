//! Tells a paused program from a dead one. Neither accepts a connection, but the paused one keeps its copies and readers.

use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::{fs, io};

const CGROUPS: &str = "/sys/fs/cgroup";

/// Whether a process that a signal, a debugger or its cgroup has stopped may have the socket with this inode.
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
pub fn network_of(process: &Path) -> io::Result<u64> {
    Ok(fs::metadata(process.join("net/tcp"))?.ino())
}

/// `groups` is a process's list of its cgroups. Such a process looks asleep, so only the group's own files show it.
fn is_frozen(groups: &str, root: &Path) -> bool {
    groups.lines().filter_map(|line| line.split_once(':')?.1.split_once(":/")).any(|(controllers, group)| {
        let signs: &[_] = match controllers {
            "" => &[("", "cgroup.freeze", "1"), ("unified", "cgroup.freeze", "1")],
            // That is FREEZING or FROZEN.
            "freezer" => &[("freezer", "freezer.state", "FR")],
            _ => &[],
        };
        signs.iter().any(|(mount, file, sign)| {
            // Only one of the mounts exists, and a root has no such file.
            let read =
                |group| fs::read_to_string(root.join(mount).join(group).join(file)).unwrap_or_default();
            Path::new(group).ancestors().any(|group| read(group).starts_with(sign))
        })
    })
}

fn is_paused_with(process: &Path, network: u64, inode: u64) -> io::Result<bool> {
    let stat = String::from_utf8_lossy(&fs::read(process.join("stat"))?).into_owned();
    let fields = Vec::from_iter(stat.rsplit(')').next().unwrap_or_default().split_whitespace());
    let [state, _, _, _, terminal, ..] = fields[..] else { return Ok(false) };
    if !matches!(state, "T" | "t")
        && !is_frozen(&fs::read_to_string(process.join("cgroup"))?, Path::new(CGROUPS))
    {
        return Ok(false);
    }
    let files: io::Result<Vec<_>> =
        fs::read_dir(process.join("fd")).and_then(|all| all.map(|it| fs::read_link(it?.path())).collect());
    Ok(match files {
        Ok(files) => files.contains(&format!("socket:[{inode}]").into()),
        // Another user's files are hidden. Any daemon counts then, but not a job that someone has suspended in a shell.
        Err(_) => terminal == "0" && network_of(process)? == network,
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_process_is_frozen_with_any_group_above_it_in_either_version_of_cgroups() {
        for (groups, file, states) in [
            ("0::/a/b", "a/cgroup.freeze", ["0", "1"]),
            ("6:freezer:/\n0::/a", "unified/a/cgroup.freeze", ["0", "1"]),
            ("7:cpu:/\n6:freezer:/a", "freezer/a/freezer.state", ["THAWED", "FROZEN"]),
        ] {
            let root = tempfile::tempdir().unwrap();
            let file = root.path().join(file);
            fs::create_dir_all(file.parent().unwrap()).unwrap();
            let found = states.map(|state| {
                fs::write(&file, state).unwrap();
                [groups, "6:freezer:/b\n0::/b"].map(|groups| is_frozen(groups, root.path()))
            });
            assert_eq!(found, [[false, false], [true, false]], "{groups}");
        }
    }
}
