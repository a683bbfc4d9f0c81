//! Tells an intake's own folder from a copy of it, which may lack changes that the intake has voted for.
//!
//! A mark holds the time at which the file system created it, and no copy of the file has that time. The mark is made
//! anew before each vote counts, so that a copy which is written over the folder shows too. A snapshot of a disk does not.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use larkspur_protocol::IntakeState;
use larkspur_runtime::Protocol;
use parking_lot::Mutex;

use crate::machine::IntakeMachine;

const FILE_NAME: &str = "original";
const POLL: Duration = Duration::from_millis(100);

type Text = fn(&File) -> io::Result<String>;

pub struct Mark {
    folder: PathBuf,
    state: Mutex<State>,
}

struct State {
    is_copy: bool,
    has_warned: bool,
}

impl Mark {
    /// It is made anew at once, since the last process may have died between a write and its mark.
    pub fn open(folder: PathBuf) -> Arc<Self> {
        let mark = Self { state: Mutex::new(State { is_copy: is_copy(&folder), has_warned: false }), folder };
        mark.renew();
        Arc::new(mark)
    }

    pub fn is_on_copy(&self) -> bool {
        self.state.lock().is_copy
    }

    /// Makes every earlier copy of the folder show. A failure holds up no vote, which may be for a revocation.
    pub fn renew(&self) {
        self.renew_by(birth);
    }

    fn renew_by(&self, birth: Text) {
        let mut state = self.state.lock();
        let Err(error) = write(&self.folder, if state.is_copy { |_| Ok("copy\n".into()) } else { birth })
        else {
            return;
        };
        _ = fs::remove_file(draft_in(&self.folder));
        if !state.is_copy {
            // A backup would match the mark that is left, and one from another file system would never match.
            _ = fs::remove_file(self.folder.join(FILE_NAME)).and_then(|()| sync(&self.folder));
        }
        if !std::mem::replace(&mut state.has_warned, true) {
            tracing::warn!(%error, "cannot mark the data folder with a creation time, so a copy of it may pass for it");
        }
    }

    /// A copy is as good as the original once the intake has recovered on it.
    pub async fn adopt_once_recovered(self: Arc<Self>, protocol: Protocol<IntakeMachine>) {
        let state = |machine: &mut IntakeMachine, now| machine.core().status(now).state;
        while protocol.call(state).await != Some(IntakeState::Accepting) {
            tokio::time::sleep(POLL).await;
        }
        _ = tokio::task::spawn_blocking(move || self.adopt()).await;
    }

    fn adopt(&self) {
        self.state.lock().is_copy = false;
        self.renew();
    }
}

fn birth(file: &File) -> io::Result<String> {
    let born = file.metadata()?.created()?.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default();
    Ok(format!("{}\n", born.as_nanos()))
}

/// A folder of an earlier release has no mark, and shows nothing.
fn is_copy(folder: &Path) -> bool {
    File::open(folder.join(FILE_NAME)).is_ok_and(|mark| birth(&mark).ok() != io::read_to_string(&mark).ok())
}

fn draft_in(folder: &Path) -> PathBuf {
    folder.join(FILE_NAME).with_extension("new")
}

fn write(folder: &Path, text: Text) -> io::Result<()> {
    let draft = draft_in(folder);
    // One that a crash left may have been copied with the folder.
    _ = fs::remove_file(&draft);
    let mut file = File::create_new(&draft)?;
    file.write_all(text(&file)?.as_bytes())?;
    file.sync_all()?;
    fs::rename(draft, folder.join(FILE_NAME))?;
    sync(folder)
}

fn sync(folder: &Path) -> io::Result<()> {
    File::open(folder)?.sync_all()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// File times move in steps of up to 10 ms.
    fn back_up(folder: &Path) -> Vec<u8> {
        std::thread::sleep(Duration::from_millis(30));
        fs::read(folder.join(FILE_NAME)).unwrap()
    }

    #[test]
    fn a_folder_that_was_moved_to_where_files_have_no_creation_times_loses_its_mark() {
        let folder = tempfile::tempdir().unwrap();
        fs::write(folder.path().join(FILE_NAME), "1\n").unwrap();
        let (mark, undated) =
            (Mark::open(folder.path().into()), |_: &File| Err(io::ErrorKind::Unsupported.into()));
        mark.renew_by(undated);
        assert!(is_copy(folder.path()));
        mark.state.lock().is_copy = false;
        mark.renew_by(undated);
        assert!(!is_copy(folder.path()));
        assert_eq!(fs::read_dir(folder.path()).unwrap().count(), 0);
    }

    #[test]
    fn a_copy_shows_beside_the_folder_and_over_it_but_a_rename_does_not() {
        let root = tempfile::tempdir().unwrap();
        let [first, folder, beside] = ["first", "renamed", "backup"].map(|name| root.path().join(name));
        [&first, &beside].into_iter().for_each(|folder| fs::create_dir(folder).unwrap());
        assert!(!Mark::open(first.clone()).is_on_copy());
        fs::rename(first, &folder).unwrap();
        let mark = Mark::open(folder.clone());
        assert!(!mark.is_on_copy());

        let backup = back_up(&folder);
        fs::write(beside.join(FILE_NAME), &backup).unwrap();
        assert!(is_copy(&beside));
        mark.renew();
        assert!(!is_copy(&folder));
        fs::write(folder.join(FILE_NAME), backup).unwrap();
        assert!(is_copy(&folder));
    }

    #[test]
    fn a_copy_stays_one_through_writes_and_restarts_until_it_is_adopted() {
        let folder = tempfile::tempdir().unwrap();
        let open = || Mark::open(folder.path().into());
        open();
        let newest = back_up(folder.path());
        fs::write(folder.path().join(FILE_NAME), "1\n").unwrap();
        open().renew();
        assert!(open().is_on_copy());
        // The backup that once matched the file is out of date too.
        fs::write(folder.path().join(FILE_NAME), newest).unwrap();
        assert!(is_copy(folder.path()));
        open().adopt();
        assert!(!open().is_on_copy());
    }
}
