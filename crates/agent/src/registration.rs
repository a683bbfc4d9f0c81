//! An edge asks an origin only while a change of origin would wait for it.
//!
//! The intakes wait for an edge from its first confirmation until its goodbye, and believe that it has the last table
//! that it told them of. A file lasts just as long, so that a process which starts in a split knows as much.
//!
//! No table waits for the disk. While the file is behind, the edge says so, and the intakes do not believe it.

use std::fs::{self, File};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, OnceLock};
use std::thread::{self, Thread};
use std::time::Duration;

use anyhow::Result;
use larkspur_publishers::Publishers;
use larkspur_service::files;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

const RETRY_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
struct Record {
    edge: u64,
    /// A digest of each host with its origin.
    routes: u64,
    /// No later version changes them, up to the last that the edge has had.
    version: u64,
}

struct State {
    /// What the file holds.
    stored: Option<Record>,
    /// What it may hold instead.
    writing: Option<Record>,
    /// Of the table that is in force, or about to be.
    current: Record,
    /// The edge has had every version from this one to the current, all with the same routes.
    unbroken_from: u64,
    is_confirmed: bool,
    is_withdrawn: bool,
    is_leaving: bool,
    is_failing: bool,
}

impl State {
    /// Whether a later process could go back to routes from before the current ones.
    fn has_outgrown(&self, old: Record) -> bool {
        let Record { routes, version, .. } = self.current;
        let is_newer = version > if self.is_confirmed { 0 } else { old.version };
        is_newer && (old.routes != routes || !(self.unbroken_from..=version).contains(&old.version))
    }

    /// What the file should hold.
    fn wanted(&self) -> Option<Record> {
        match self.stored {
            _ if self.is_leaving || self.is_withdrawn => None,
            Some(old) if !self.has_outgrown(old) => Some(Record { edge: self.current.edge, ..old }),
            Some(_) => Some(self.current),
            None => (self.is_confirmed && self.current.version > 0).then_some(self.current),
        }
    }

    fn records(&self) -> impl Iterator<Item = Record> {
        self.stored.into_iter().chain(self.writing)
    }
}

pub struct Registration {
    path: Option<PathBuf>,
    /// See [`crate::Guard::least_version`].
    pub least_version: Arc<AtomicU64>,
    /// Never held while the disk is waited for.
    state: Mutex<State>,
    writer: OnceLock<Thread>,
}

impl Registration {
    pub fn open(path: Option<PathBuf>, edge: u64) -> Self {
        let read = |path: &PathBuf| serde_json::from_slice::<Record>(&files::read(path).ok()?).ok();
        let stored = path.as_ref().and_then(read).filter(|record| record.edge == edge);
        let least_version = Arc::new(stored.map_or(u64::MAX, |record| record.version).into());
        let state = State {
            stored,
            writing: None,
            current: Record { edge, routes: 0, version: 0 },
            unbroken_from: 0,
            is_confirmed: false,
            is_withdrawn: false,
            is_leaving: false,
            is_failing: false,
        };
        Self { path, least_version, state: state.into(), writer: OnceLock::new() }
    }

    /// Starts the thread that keeps the file. Nobody joins it, since its disk may hang.
    pub fn start(self) -> io::Result<Arc<Self>> {
        let registration = Arc::new(self);
        let kept = Arc::downgrade(&registration);
        let writer = thread::Builder::new().name("routes".into()).spawn(move || {
            while kept.upgrade().inspect(|registration| registration.flush()).is_some() {
                thread::park_timeout(RETRY_INTERVAL);
            }
        })?;
        registration.writer.get_or_init(|| writer.thread().clone());
        Ok(registration)
    }

    /// Whether the intakes wait for this edge, and it last had these very routes.
    pub fn has_routes_of(&self, table: &Publishers) -> bool {
        let routes = routes(table);
        self.state.lock().stored.is_some_and(|record| record.routes == routes)
    }

    /// Call it before the intakes can hear that the edge has this table.
    pub fn prepare(&self, table: &Publishers) {
        let (routes, version) = (routes(table), table.version());
        self.change(|state| {
            if version != state.current.version + 1 || routes != state.current.routes {
                state.unbroken_from = version;
            }
            state.current = Record { routes, version, ..state.current };
        });
    }

    /// Whether a later process might go back to former routes. The intakes must hear that with the table.
    /// Until it has a table this one might too, and an intake that has never heard the edge would take it for a newcomer.
    pub fn is_behind(&self) -> bool {
        let state = self.state.lock();
        state.records().any(|record| state.current.version == 0 || state.has_outgrown(record))
    }

    /// The intakes have heard the edge under this ID.
    pub fn confirm(&self, edge: u64) {
        self.least_version.store(0, SeqCst);
        self.change(|state| {
            (state.is_confirmed, state.is_withdrawn, state.current.edge) = (true, false, edge)
        });
    }

    /// Its ID has been revoked, or has been replaced and soon will be. The intakes then wait for it no longer.
    pub fn withdraw(&self) {
        self.least_version.store(u64::MAX, SeqCst);
        self.change(|state| state.is_withdrawn = true);
    }

    /// Returns whether it is on its way out. One that is cut off stays registered, so that it can be restarted.
    pub fn leave(&self, is_in_touch: bool) -> bool {
        self.change(|state| {
            state.is_leaving = is_in_touch || state.records().next().is_none();
            state.is_leaving
        })
    }

    /// Whether the edge may say goodbye.
    pub fn has_left(&self) -> bool {
        let state = self.state.lock();
        state.is_leaving && state.records().next().is_none()
    }

    fn change<T>(&self, change: impl FnOnce(&mut State) -> T) -> T {
        let outcome = change(&mut self.state.lock());
        self.writer.get().inspect(|writer| writer.unpark());
        outcome
    }

    fn flush(&self) {
        self.flush_with(write);
    }

    fn flush_with(&self, write: impl FnOnce(&Path, Record) -> Result<()>) {
        let Some(path) = &self.path else { return };
        let mut state = self.state.lock();
        let wanted = state.wanted();
        if wanted == state.stored && state.writing.is_none() {
            return;
        }
        state.writing = wanted.or(state.writing);
        drop(state);
        let written = wanted.map_or_else(|| Ok(erase(path)?), |record| write(path, record));
        // With no file, a later process asks no origin until it is confirmed.
        let is_erased = written.is_err() && erase(path).is_ok();
        let is_absent = written.is_err() && !path.exists();
        let mut state = self.state.lock();
        if written.is_ok() || is_erased {
            state.stored = wanted.filter(|_| !is_erased);
        }
        state.writing.take_if(|_| written.is_ok() || is_erased || is_absent);
        let was_failing = std::mem::replace(&mut state.is_failing, written.is_err());
        let has_record = state.records().next().is_some();
        drop(state);
        if let Some(error) = written.err().filter(|_| !was_failing) {
            let (error, file) = (format!("{error:#}"), path.display());
            if has_record {
                tracing::error!(error, %file, "changes of origin wait for this edge until it can write this file");
            } else {
                tracing::warn!(error, %file, "after a restart, this edge will ask no origin until it is confirmed");
            }
        }
    }
}

fn erase(path: &Path) -> io::Result<()> {
    match fs::remove_file(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        removed => removed.and_then(|()| File::open(files::folder_of(path))?.sync_all()),
    }
}

fn write(path: &Path, record: Record) -> Result<()> {
    fs::create_dir_all(files::folder_of(path))?;
    files::replace(path, &serde_json::to_vec(&record)?, files::PRIVATE)
}

fn routes(table: &Publishers) -> u64 {
    let routes = table.iter().flat_map(|it| it.hosts.iter().map(move |host| (host, &*it.origin)));
    routes.map(|route| BuildHasherDefault::<DefaultHasher>::new().hash_one(route)).fold(0, u64::wrapping_add)
}

#[cfg(test)]
mod tests {
    use larkspur_publishers::Publisher;
    use tempfile::TempDir;

    use super::*;

    const OLD: &str = "http://old.example";
    const NEW: &str = "http://new.example";

    fn open(folder: &TempDir, edge: u64) -> Registration {
        Registration::open(Some(folder.path().join("data/routes.json")), edge)
    }

    fn least(folder: &TempDir, edge: u64) -> u64 {
        open(folder, edge).least_version.load(SeqCst)
    }

    fn table(version: u64, origin: &str) -> Publishers {
        let publisher = Publisher::new("a", vec!["a.example".into()], origin.parse().unwrap());
        let mut table = Publishers::new([publisher]).unwrap();
        table.apply(version, &[], &[]).unwrap();
        table
    }

    fn install(registration: &Registration, version: u64, origin: &str) {
        registration.prepare(&table(version, origin));
        registration.flush();
    }

    /// Edge 1, with version 1 on its disk.
    fn registered() -> (TempDir, Registration) {
        let folder = tempfile::tempdir().unwrap();
        let first = open(&folder, 1);
        install(&first, 1, OLD);
        assert_eq!(least(&folder, 1), u64::MAX);
        first.confirm(1);
        first.flush();
        (folder, first)
    }

    fn leaves(registration: &Registration, is_in_touch: bool) -> bool {
        registration.leave(is_in_touch);
        registration.flush();
        registration.has_left()
    }

    #[test]
    fn a_later_process_of_the_same_edge_goes_by_no_table_from_before_its_last_routes() {
        let (folder, first) = registered();
        install(&first, 2, OLD);
        assert_eq!([least(&folder, 1), least(&folder, 2)], [1, u64::MAX]);
        install(&open(&folder, 1), 3, NEW);
        install(&open(&folder, 1), 2, OLD);
        assert_eq!(least(&folder, 1), 3);
        assert!(!leaves(&open(&folder, 1), false));
        assert!(leaves(&open(&folder, 1), true));
        assert_eq!(least(&folder, 1), u64::MAX);
    }

    #[test]
    fn nor_by_a_version_that_it_skipped_though_the_next_put_the_routes_back() {
        let (folder, first) = registered();
        install(&first, 3, OLD);
        assert_eq!(least(&folder, 1), 3);
        install(&open(&folder, 1), 5, OLD);
        assert_eq!(least(&folder, 1), 5, "in a later process");
    }

    #[test]
    fn nor_by_a_version_that_was_undone_before_it_could_be_written() {
        let (folder, first) = registered();
        first.prepare(&table(2, NEW));
        first.prepare(&table(3, OLD));
        assert!(first.is_behind());
        first.flush();
        assert_eq!(least(&folder, 1), 3);
    }

    #[test]
    fn a_later_process_is_behind_until_it_has_a_table_unless_it_is_a_newcomer() {
        let (folder, _first) = registered();
        let (later, newcomer) = (open(&folder, 1), open(&folder, 2));
        assert_eq!([later.is_behind(), newcomer.is_behind()], [true, false]);
        install(&later, 1, OLD);
        assert!(!later.is_behind());
    }

    #[test]
    fn it_is_behind_and_says_no_goodbye_until_its_disk_works_again() {
        let (folder, first) = registered();
        first.prepare(&table(2, NEW));
        assert!(first.is_behind(), "while the write is awaited");
        let [data, aside] = ["data", "aside"].map(|name| folder.path().join(name));
        fs::rename(&data, &aside).unwrap();
        fs::write(&data, "").unwrap();
        first.flush();
        assert!(first.is_behind() && !leaves(&first, true));
        fs::remove_file(&data).unwrap();
        fs::rename(&aside, &data).unwrap();
        first.flush();
        assert!(!first.is_behind() && first.has_left());
    }

    #[test]
    fn neither_a_table_nor_a_stop_waits_for_a_disk_that_hangs() {
        let (folder, first) = registered();
        let (first, (sender, answers)) = (Arc::new(first), std::sync::mpsc::channel());
        first.prepare(&table(2, NEW));
        first.flush_with(|path, record| {
            let first = Arc::clone(&first);
            thread::spawn(move || {
                first.prepare(&table(3, OLD));
                sender.send([first.is_behind(), first.leave(true), first.has_left()])
            });
            assert_eq!(answers.recv_timeout(60 * RETRY_INTERVAL), Ok([true, true, false]));
            write(path, record)
        });
        first.flush();
        assert!(first.has_left() && least(&folder, 1) == u64::MAX);
    }

    #[test]
    fn one_that_could_never_write_holds_nothing_up() {
        let folder = tempfile::tempdir().unwrap();
        fs::write(folder.path().join("data"), "").unwrap();
        let first = open(&folder, 1);
        first.confirm(1);
        install(&first, 1, OLD);
        first.prepare(&table(2, NEW));
        assert!(!first.is_behind() && leaves(&first, false));
    }
}
