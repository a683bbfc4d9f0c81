//! Bad disks for a node: an old copy of its data folder, an empty one or a damaged one.

use std::collections::VecDeque;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant, SystemTime};
use std::{fs, io};

/// How old a rolled-back disk is, or up to one [`INTERVAL`] more.
const AGE: Duration = Duration::from_millis(larkspur_world::ROLLBACK_MS as u64);
pub const INTERVAL: Duration = Duration::from_secs(5);

struct Backup {
    folder: PathBuf,
    taken: Instant,
    /// Comparable with modification times, which the kernel takes from a coarse clock.
    unchanged_since: SystemTime,
}

pub struct Backups {
    data: PathBuf,
    root: PathBuf,
    kept: VecDeque<Backup>,
    taken: u64,
}

impl Backups {
    pub fn new(data: PathBuf, root: PathBuf) -> Self {
        Self { data, root, kept: VecDeque::new(), taken: 0 }
    }

    pub fn take(&mut self, now: Instant) -> io::Result<()> {
        self.taken += 1;
        let folder = self.root.join(self.taken.to_string());
        let unchanged_since = SystemTime::now() - Duration::from_secs(1);
        let previous = self.kept.back().map(|backup| (backup.folder.as_path(), backup.unchanged_since));
        copy_folder(&self.data, &folder, previous)?;
        self.kept.push_back(Backup { folder, taken: now, unchanged_since });
        while self.kept.get(1).is_some_and(|next| now - next.taken >= AGE) {
            self.kept.pop_front().map_or(Ok(()), |oldest| fs::remove_dir_all(oldest.folder))?;
        }
        Ok(())
    }

    /// Puts the oldest copy in the data folder's place. Without one, the folder ends up empty.
    pub fn restore(&self) -> io::Result<()> {
        empty_folder(&self.data)?;
        self.kept.front().map_or(Ok(()), |oldest| copy_folder(&oldest.folder, &self.data, None))
    }
}

pub fn remove_folder(folder: &Path) -> io::Result<()> {
    ignore_missing(fs::remove_dir_all(folder))
}

pub fn empty_folder(folder: &Path) -> io::Result<()> {
    remove_folder(folder)?;
    fs::create_dir_all(folder)
}

/// Inverts some bytes in the middle of the folder's largest file.
pub fn corrupt_folder(folder: &Path) -> io::Result<()> {
    let Some((_, path)) = largest_file(folder)? else { return Ok(()) };
    let mut bytes = fs::read(&path)?;
    let written = bytes.iter().rposition(|&byte| byte != 0).unwrap_or(0);
    bytes.iter_mut().skip(written / 2).take(64).for_each(|byte| *byte = !*byte);
    fs::write(path, bytes)
}

/// No promise rests on the history or the publishers' backups, whose large files keep changing. So they take no damage
/// that is meant for the log, and are left out of copies: a rollback empties them.
fn is_spared(path: &Path) -> bool {
    path.ends_with("history") || path.ends_with("backups")
}

fn largest_file(path: &Path) -> io::Result<Option<(u64, PathBuf)>> {
    if !path.is_dir() {
        return Ok(Some((path.metadata()?.len(), path.to_owned())));
    }
    if is_spared(path) {
        return Ok(None);
    }
    fs::read_dir(path)?.try_fold(None, |largest, entry| Ok(largest.max(largest_file(&entry?.path())?)))
}

/// Files that have not changed since the previous copy are linked to it, so a long log is copied once.
fn copy_folder(from: &Path, to: &Path, previous: Option<(&Path, SystemTime)>) -> io::Result<()> {
    fs::create_dir_all(to)?;
    fs::read_dir(from)?.try_for_each(|entry| {
        let entry = entry?;
        let target = to.join(entry.file_name());
        let earlier = previous.map(|(folder, since)| (folder.join(entry.file_name()), since));
        // The node is running, and may remove or rename a file at any moment.
        ignore_missing(entry.metadata().and_then(|metadata| match &earlier {
            _ if is_spared(&entry.path()) => Ok(()),
            _ if metadata.is_dir() => {
                copy_folder(&entry.path(), &target, earlier.as_ref().map(|(path, since)| (&**path, *since)))
            }
            Some((path, since)) if metadata.modified()? < *since && path.exists() => {
                fs::hard_link(path, target)
            }
            _ => fs::copy(entry.path(), target).map(drop),
        }))
    })
}

fn ignore_missing(result: io::Result<()>) -> io::Result<()> {
    result.or_else(|error| if error.kind() == io::ErrorKind::NotFound { Ok(()) } else { Err(error) })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn restores_the_copy_from_thirty_seconds_earlier() {
        let root = tempfile::tempdir().unwrap();
        let data = root.path().join("data");
        fs::create_dir_all(data.join("log")).unwrap();
        let mut backups = Backups::new(data.clone(), root.path().join("backups"));
        let start = Instant::now();
        for step in 0..=10 {
            fs::write(data.join("log/marks"), step.to_string()).unwrap();
            fs::write(data.join(format!("segment-{step}")), "frames").unwrap();
            backups.take(start + INTERVAL * step).unwrap();
        }
        backups.restore().unwrap();
        assert_eq!(fs::read_to_string(data.join("log/marks")).unwrap(), "4");
        assert!(data.join("segment-4").exists() && !data.join("segment-5").exists());
        assert_eq!(fs::read_dir(root.path().join("backups")).unwrap().count(), 7);
    }
}
