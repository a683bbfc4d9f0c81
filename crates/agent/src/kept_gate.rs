//! The gate of a cache in this process whose copies outlive the process.

use std::io;
use std::path::Path;
use std::sync::Arc;

use larkspur_gate::{Gate, Occupancy};
use larkspur_keys::Fingerprinter;
use larkspur_protocol::{Bookmark, Dates, FrameRef};
use larkspur_publishers::Publishers;
use larkspur_shm::{CheckpointCommit, Checkpoints, Layout, SavedGate};
use larkspur_tier::AppliedSet;
use larkspur_types::{Purge, Time};
use parking_lot::Mutex;

use crate::checkpoints::CheckpointThread;
use crate::sink::Sink;

pub struct KeptGate {
    gate: Gate,
    network: u64,
    bookmark: Mutex<Vec<u64>>,
}

impl KeptGate {
    /// Fills a new gate from its checkpoint, if there is one.
    pub fn restore(gate: Gate, path: &Path, layout: Layout) -> Self {
        let bookmark = match SavedGate::open(path).and_then(|saved| saved.fitting(layout)) {
            Ok(saved) => saved.restore_tables(gate.tables(), layout).to_vec(),
            Err(reason) => {
                tracing::info!(%reason, "no checkpoint to start from, so any earlier copies will be fetched again");
                Vec::new()
            }
        };
        gate.tables().open_ledger();
        Self { gate, network: layout.network, bookmark: bookmark.into() }
    }

    pub fn keep(self: Arc<Self>, path: &Path) -> io::Result<CheckpointThread> {
        let checkpoints = Checkpoints::of_tables(Arc::clone(self.gate.tables()), path.into());
        let commit = move || {
            self.gate.tables().prepare();
            let bookmark = self.bookmark.lock();
            CheckpointCommit::new(self.gate.tables(), self.network, bookmark.clone())
        };
        CheckpointThread::start(checkpoints, commit, Arc::default())
    }
}

impl Sink for KeptGate {
    fn apply(&self, frames: &[FrameRef<'_>], dates: Dates) {
        if frames.iter().any(|frame| frame.skipped > 0) {
            self.gate.apply([Purge::new(AppliedSet::WRITTEN_OFF, true)], dates.heard_by);
        }
        Sink::apply(&self.gate, frames, dates);
    }

    fn invalidate_all(&self) {
        let mut bookmark = self.bookmark.lock();
        bookmark.clear();
        self.gate.invalidate_all();
    }

    fn confirm(&self, as_of: Time) {
        self.gate.confirm(as_of);
    }

    fn withdraw_confirmation(&self) {
        self.gate.withdraw_confirmation();
    }

    fn set_origin_lease(&self, overdue: Time, ends: Time) {
        self.gate.set_origin_lease(overdue, ends);
    }

    fn occupancy(&self) -> Occupancy {
        self.gate.occupancy()
    }

    fn bookmark(&self) -> Option<Bookmark> {
        Bookmark::from_words(Some(&*self.bookmark.lock()).filter(|words| !words.is_empty())?)
    }

    fn set_bookmark(&self, bookmark: &Bookmark) {
        let mut words = self.bookmark.lock();
        words.clear();
        words.extend(bookmark.words());
    }

    fn prepare(&self, fingerprinter: &Fingerprinter, old: &Publishers, new: &Publishers, now: Time) {
        self.gate.prepare(fingerprinter, old, new, now);
    }
}
