//! A list that the next agent needs, one entry to a line. A thread of its own writes it, since the disk may hang.

use std::fmt::Display;
use std::path::{Path, PathBuf};
use std::sync::mpsc::{self, Sender};
use std::{fs, io, thread};

use anyhow::{Context, Result};
use larkspur_service::files;

pub struct ListFile {
    path: PathBuf,
    writer: Sender<String>,
}

impl ListFile {
    /// `loss` says what the next agent will not know if a write fails.
    pub fn open(path: PathBuf, loss: &'static str) -> io::Result<Self> {
        let ((writer, texts), file) = (mpsc::channel::<String>(), path.clone());
        thread::Builder::new().name("list-file".into()).spawn(move || {
            while let Ok(text) = texts.recv() {
                let latest = texts.try_iter().last().unwrap_or(text);
                if let Err(error) = files::replace(&file, latest.as_bytes(), files::PRIVATE) {
                    tracing::warn!(error = format!("{error:#}"), "the next agent will not know {loss}");
                }
            }
        })?;
        Ok(Self { path, writer })
    }

    pub fn read(&self) -> String {
        files::read_text(&self.path).unwrap_or_default()
    }

    pub fn save(&self, entries: impl IntoIterator<Item = impl Display>) {
        _ = self.writer.send(entries.into_iter().map(|entry| format!("{entry}\n")).collect());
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
