//! An edge asks an origin only while a change of origin would wait for it.
//!
//! The intakes wait for an edge from its first confirmation until its goodbye, and believe that it has the last table
//! that it told them of. A file lasts just as long, so that a process which starts in a split knows as much.

use std::fs::{self, File};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;

use anyhow::Result;
use larkspur_publishers::Publishers;
use larkspur_service::files;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Record {
    edge: u64,
    /// A digest of each host with its origin.
    routes: u64,
    /// No later version changes them, up to the last that the edge has had.
    version: u64,
}

#[derive(Default)]
struct State {
    /// What the file holds.
    record: Option<Record>,
    /// The one in force, or about to be.
    table: Publishers,
    /// The edge has had every version from this one to that of `table`. Any that it skipped may have other routes.
    unbroken_from: u64,
    is_confirmed: bool,
    has_left: bool,
}

pub struct Registration {
    path: Option<PathBuf>,
    edge: u64,
    /// See [`crate::Guard::least_version`].
    pub least_version: Arc<AtomicU64>,
    state: Mutex<State>,
}

impl Registration {
    pub fn open(path: Option<PathBuf>, edge: u64) -> Self {
        let read = |path: &PathBuf| serde_json::from_slice::<Record>(&files::read(path).ok()?).ok();
        let record = path.as_ref().and_then(read).filter(|record| record.edge == edge);
        let least_version = Arc::new(record.map_or(u64::MAX, |record| record.version).into());
        Self { path, edge, least_version, state: State { record, ..State::default() }.into() }
    }

    /// Whether the intakes wait for this edge, and it last had these very routes.
    pub fn has_routes_of(&self, table: &Publishers) -> bool {
        self.state.lock().record.is_some_and(|record| record.routes == routes(table))
    }

    /// Call it before the intakes can hear that the edge has this table.
    pub fn prepare(&self, table: &Publishers) {
        let mut state = self.state.lock();
        if table.version() != state.table.version() + 1 {
            state.unbroken_from = table.version();
        }
        state.table = table.clone();
        if state.is_confirmed || state.record.is_some_and(|record| record.version < table.version()) {
            self.store(&mut state);
        }
    }

    pub fn confirm(&self) {
        self.least_version.store(0, SeqCst);
        let mut state = self.state.lock();
        state.is_confirmed = true;
        self.store(&mut state);
    }

    /// Returns whether the edge may say goodbye. One that is cut off stays registered, so that it can be restarted.
    pub fn leave(&self, is_in_touch: bool) -> bool {
        let mut state = self.state.lock();
        state.has_left = true;
        state.record.is_none() || is_in_touch && self.erase(&mut state)
    }

    fn store(&self, state: &mut State) {
        let Some(path) = self.path.as_ref().filter(|_| state.table.version() > 0) else { return };
        let new = Record { edge: self.edge, routes: routes(&state.table), version: state.table.version() };
        let seen = state.unbroken_from..=new.version;
        let is_stored = |old: Record| old.routes == new.routes && seen.contains(&old.version);
        if state.record.map_or(state.has_left, is_stored) {
            return;
        }
        match write(path, new) {
            Ok(()) => state.record = Some(new),
            Err(error) => {
                let error = format!("{error:#}");
                tracing::warn!(error, "after a restart, this edge will ask no origin until it is confirmed");
                self.erase(state);
            }
        }
    }

    fn erase(&self, state: &mut State) -> bool {
        if let Some(path) = self.path.as_ref().filter(|path| path.exists())
            && let Err(error) =
                fs::remove_file(path).and_then(|()| File::open(files::folder_of(path))?.sync_all())
        {
            tracing::error!(%error, file = %path.display(), "delete this file before the edge starts again");
            return false;
        }
        state.record = None;
        true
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

    use super::*;

    fn table(version: u64, origin: &str) -> Publishers {
        let publisher = Publisher::new("a", vec!["a.example".into()], origin.parse().unwrap());
        let mut table = Publishers::new([publisher]).unwrap();
        table.apply(version, &[], &[]).unwrap();
        table
    }

    #[test]
    fn a_later_process_of_the_same_edge_goes_by_no_table_from_before_its_last_routes() {
        let folder = tempfile::tempdir().unwrap();
        let open = |edge| Registration::open(Some(folder.path().join("routes.json")), edge);
        let least = |edge| open(edge).least_version.load(SeqCst);
        let first = open(1);
        first.prepare(&table(1, "http://old.example"));
        assert_eq!(least(1), u64::MAX);
        first.confirm();
        first.prepare(&table(2, "http://old.example"));
        assert_eq!([least(1), least(2)], [1, u64::MAX]);
        open(1).prepare(&table(3, "http://new.example"));
        open(1).prepare(&table(2, "http://old.example"));
        assert_eq!(least(1), 3);
        assert!(!open(1).leave(false));
        assert!(open(1).leave(true));
        assert_eq!(least(1), u64::MAX);
    }

    #[test]
    fn nor_by_a_version_that_it_skipped_though_the_next_put_the_routes_back() {
        let folder = tempfile::tempdir().unwrap();
        let open = || Registration::open(Some(folder.path().join("routes.json")), 1);
        let first = open();
        first.prepare(&table(1, "http://old.example"));
        first.confirm();
        first.prepare(&table(3, "http://old.example"));
        assert_eq!(open().least_version.load(SeqCst), 3);
        open().prepare(&table(5, "http://old.example"));
        assert_eq!(open().least_version.load(SeqCst), 5, "in a later process");
    }
}
