//! A list that the next agent needs, one entry to a line.

use std::fmt::Display;
use std::path::{Path, PathBuf};
use std::time::Duration;
use std::{fs, io};

use anyhow::{Context, Result};
use larkspur_service::{KeptFile, files};

pub struct ListFile {
    path: PathBuf,
    writer: KeptFile,
}

impl ListFile {
    /// `loss` says what the next agent will not know while a write fails.
    pub fn open(path: PathBuf, loss: &'static str) -> io::Result<Self> {
        let harm = format!("the next agent will not know {loss}");
        Ok(Self { writer: KeptFile::open(path.clone(), Duration::ZERO, harm)?, path })
    }

    pub fn read(&self) -> String {
        files::read_text(&self.path).unwrap_or_default()
    }

    pub fn save(&self, entries: impl IntoIterator<Item = impl Display>) {
        let text = String::from_iter(entries.into_iter().map(|entry| format!("{entry}\n")));
        self.writer.save(|| text.into());
    }
}

/// Moves to `path` any entries that an earlier agent has left at `former`. A crash can only repeat them.
pub fn take_over(path: &Path, former: &Path) -> Result<()> {
    // Two names may lead to one file.
    if former == path
        || !former.try_exists()?
        || path.try_exists()? && former.canonicalize()? == path.canonicalize()?
    {
        return Ok(());
    }
    let (own, left) =
        (if path.exists() { files::read_text(path)? } else { String::new() }, files::read_text(former)?);
    let joined: String = own.lines().chain(left.lines()).flat_map(|line| [line, "\n"]).collect();
    files::replace(path, joined.as_bytes(), files::PRIVATE)?;
    fs::remove_file(former).with_context(|| format!("cannot delete {}", former.display()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_list_reaches_a_disk_that_took_no_write_at_first() {
        let folder = tempfile::tempdir().unwrap();
        let obstacle = folder.path().join("data");
        fs::write(&obstacle, "").unwrap();
        let list = ListFile::open(obstacle.join("list"), "").unwrap();
        list.save(["a"]);
        std::thread::sleep(Duration::from_millis(100));
        fs::remove_file(&obstacle).unwrap();
        fs::create_dir_all(&obstacle).unwrap();
        let mut reads = (0..3000).map(|_| (std::thread::sleep(Duration::from_millis(10)), list.read()).1);
        assert!(reads.any(|text| text == "a\n"));
    }

    #[test]
    fn entries_move_once_and_never_out_of_their_own_file() {
        let folder = tempfile::tempdir().unwrap();
        let [path, former, link] = ["new", "old", "link"].map(|name| folder.path().join(name));
        for entry in ["a", "b"] {
            fs::write(&former, entry).unwrap();
            take_over(&path, &former).unwrap();
        }
        std::os::unix::fs::symlink(folder.path(), &link).unwrap();
        for former in [former, link.join("new")] {
            take_over(&path, &former).unwrap();
            assert_eq!(fs::read_to_string(&path).unwrap(), "a\nb\n");
        }
    }
}
