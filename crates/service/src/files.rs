//! Reading and replacing the small files that configure a node.

use std::fs::{self, File, Permissions};
use std::io::{Read, Write};
use std::os::unix::fs::{MetadataExt, PermissionsExt, fchown};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use tempfile::NamedTempFile;

/// The mode of a file that only its owner may read.
pub const PRIVATE: u32 = 0o600;
pub const PUBLIC: u32 = 0o644;
const SETTLING_TIME: Duration = Duration::from_millis(100);
/// Twice the largest table of publishers, whose text is the longest of all inputs.
pub const MAX_INPUT_MIB: usize = 512;

/// Refuses an endless input, such as a device or a runaway pipe, before it takes all the memory.
pub fn read_all(input: impl Read) -> Result<Vec<u8>> {
    let (mut bytes, limit) = (Vec::new(), MAX_INPUT_MIB << 20);
    input.take(limit as u64 + 1).read_to_end(&mut bytes)?;
    ensure!(bytes.len() <= limit, "it is larger than the limit of {MAX_INPUT_MIB} MiB");
    Ok(bytes)
}

pub fn read(path: &Path) -> Result<Vec<u8>> {
    let read = || read_all(File::open(path)?);
    read().with_context(|| format!("cannot read {}", path.display()))
}

pub fn read_text(path: &Path) -> Result<String> {
    String::from_utf8(read(path)?)
        .with_context(|| format!("cannot read {}: save it as UTF-8", path.display()))
}

/// The folder that holds `path`.
pub fn folder_of(path: &Path) -> &Path {
    path.parent().filter(|folder| !folder.as_os_str().is_empty()).unwrap_or(Path::new("."))
}

/// Holds off other editors until it is dropped. It cannot lock the folder, which may be a running intake's.
pub fn lock(path: &Path) -> Result<File> {
    let lock = || -> std::io::Result<File> {
        loop {
            let file = File::open(path)?;
            file.lock()?;
            // Each edit replaces the file, and a lock on one that has been replaced holds off nobody.
            if file.metadata()?.ino() == fs::metadata(path)?.ino() {
                return Ok(file);
            }
        }
    };
    lock().with_context(|| format!("cannot open {}", path.display()))
}

/// Writes a file so that a reader, or a restart after a power cut, sees all of it or none.
/// A file that is already there passes on its mode and owner, so the daemon can still read it.
pub fn replace(path: &Path, contents: &[u8], mode: u32) -> Result<()> {
    let write = || -> Result<()> {
        // Follow a link, since renaming onto it would leave its target unchanged.
        let path = &fs::canonicalize(path).unwrap_or_else(|_| path.to_owned());
        let mut file = NamedTempFile::new_in(folder_of(path))?;
        let old = fs::metadata(path).ok();
        if let Some(old) = &old {
            fchown(&file, Some(old.uid()), Some(old.gid()))?;
        }
        file.as_file().set_permissions(old.map_or(Permissions::from_mode(mode), |old| old.permissions()))?;
        file.write_all(contents)?;
        file.as_file().sync_all()?;
        file.persist(path)?;
        Ok(File::open(folder_of(path))?.sync_all()?)
    };
    write().with_context(|| format!("cannot write {}", path.display()))
}

/// Tells when a file has been edited, replaced or removed.
#[derive(Clone, Debug)]
pub struct FileWatch {
    pub path: PathBuf,
    seen: Option<[i64; 4]>,
}

impl FileWatch {
    /// Make it before the first read, so that an edit in between is not missed.
    pub fn new(path: &Path) -> Self {
        let mut watch = Self { path: path.to_owned(), seen: None };
        watch.changed();
        watch
    }

    pub fn changed(&mut self) -> bool {
        let stamp = fs::metadata(&self.path)
            .ok()
            .map(|file| [file.ino() as i64, file.size() as i64, file.ctime(), file.ctime_nsec()]);
        std::mem::replace(&mut self.seen, stamp) != stamp
    }

    /// Like [`FileWatch::changed`], but it waits until writing has stopped, since half of a file can be a valid one.
    pub async fn settled_change(&mut self) -> bool {
        let mut changed = false;
        while self.changed() {
            changed = true;
            tokio::time::sleep(SETTLING_TIME).await;
        }
        changed
    }
}
