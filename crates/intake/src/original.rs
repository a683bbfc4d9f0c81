//! Tells an intake's own folder from a copy of it, which may lack changes that the intake has voted for.
//!
//! A mark holds the time at which the file system created it, and no copy of the file has that time. The mark is made
//! anew after each change, so that a copy which is written over the folder shows too, unless the intake died before
//! that. A snapshot of a disk does not.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use larkspur_protocol::IntakeState;
use larkspur_runtime::Protocol;

use crate::machine::IntakeMachine;

const FILE_NAME: &str = "original";
const POLL: Duration = Duration::from_millis(500);

fn birth(file: &File) -> io::Result<String> {
    let born = file.metadata()?.created()?.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default();
    Ok(format!("{}\n", born.as_nanos()))
}

fn is_undated(error: &io::Error) -> bool {
    error.kind() == io::ErrorKind::Unsupported
}

/// A folder of an earlier release has no mark, and shows nothing.
pub fn is_copy(folder: &Path) -> bool {
    File::open(folder.join(FILE_NAME)).is_ok_and(|mark| birth(&mark).ok() != io::read_to_string(&mark).ok())
}

fn mark(folder: &Path) -> io::Result<()> {
    mark_by(folder, birth)
}

fn mark_by(folder: &Path, birth: fn(&File) -> io::Result<String>) -> io::Result<()> {
    let draft = folder.join(FILE_NAME).with_extension("new");
    // One that a crash left may have been copied with the folder.
    _ = fs::remove_file(&draft);
    let mut file = File::create_new(&draft)?;
    let born = birth(&file);
    if born.as_ref().is_err_and(is_undated) {
        // A mark that came from another file system would make this folder a copy for good.
        _ = fs::remove_file(&draft);
        _ = fs::remove_file(folder.join(FILE_NAME));
    }
    file.write_all(born?.as_bytes())?;
    file.sync_all()?;
    fs::rename(draft, folder.join(FILE_NAME))
}

/// A copy is as good as the original once the intake has recovered on it.
pub async fn keep_marked(protocol: Protocol<IntakeMachine>, folder: PathBuf) {
    let version_if_recovered = |machine: &mut IntakeMachine, now| {
        let status = machine.core().status(now);
        (status.state == IntakeState::Accepting).then_some(status.node.table_version)
    };
    let (mut marked, mut has_warned) = (None, false);
    loop {
        let version = protocol.call(version_if_recovered).await.flatten();
        if version > marked {
            let folder = folder.clone();
            match tokio::task::spawn_blocking(move || mark(&folder)).await {
                Ok(Err(error)) if is_undated(&error) => {
                    tracing::warn!(%error, "files have no creation times here, so a copy of the data folder may pass for it");
                    return;
                }
                Ok(Err(error)) if !std::mem::replace(&mut has_warned, true) => {
                    tracing::warn!(%error, "cannot mark the data folder, so a copy of it may pass for it");
                }
                Ok(Ok(())) => marked = version,
                _ => {}
            }
        }
        tokio::time::sleep(POLL).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_folder_that_was_moved_to_where_files_have_no_creation_times_loses_its_mark() {
        let folder = tempfile::tempdir().unwrap();
        fs::write(folder.path().join(FILE_NAME), "1\n").unwrap();
        mark_by(folder.path(), |_| Err(io::ErrorKind::Other.into())).unwrap_err();
        assert!(is_copy(folder.path()));
        mark_by(folder.path(), |_| Err(io::ErrorKind::Unsupported.into())).unwrap_err();
        assert!(!is_copy(folder.path()));
        assert_eq!(fs::read_dir(folder.path()).unwrap().count(), 0);
    }

    #[test]
    fn a_copy_shows_beside_the_folder_and_over_it_but_a_rename_does_not() {
        let root = tempfile::tempdir().unwrap();
        let [first, folder, backup] = ["first", "renamed", "backup"].map(|name| root.path().join(name));
        [&first, &backup].into_iter().for_each(|folder| fs::create_dir(folder).unwrap());
        assert!(!is_copy(&first));
        mark(&first).unwrap();
        fs::rename(first, &folder).unwrap();
        assert!(!is_copy(&folder));

        // File times move in steps of up to 10 ms.
        std::thread::sleep(Duration::from_millis(30));
        fs::copy(folder.join(FILE_NAME), backup.join(FILE_NAME)).unwrap();
        assert!(is_copy(&backup));
        mark(&folder).unwrap();
        assert!(!is_copy(&folder));
        fs::copy(backup.join(FILE_NAME), folder.join(FILE_NAME)).unwrap();
        assert!(is_copy(&folder));
    }
}
