//! The file that keeps the protocol's holds, so that unguarded caches are known after every intake has restarted.

use std::path::PathBuf;
use std::time::Duration;

use larkspur_protocol::{Hold, Intake};
use larkspur_types::Time;
use tokio::sync::watch;
use tokio::task::spawn_blocking;
use tokio::time::sleep;

use crate::state_file;

/// Many change at once as a fleet's caches start.
const COPY_INTERVAL: Duration = Duration::from_millis(100);
const RETRY_INTERVAL: Duration = Duration::from_secs(1);
const WHAT: &str = "which caches are unguarded";

pub struct HoldsFile {
    latest: watch::Sender<Vec<Hold>>,
    /// The protocol's count of changes, as of `latest`.
    changes: u64,
    next_copy: Time,
}

impl HoldsFile {
    /// Gives the intake what the file has.
    pub fn open(path: PathBuf, now: Time, intake: &mut Intake) -> Self {
        intake.hear_holds(now, state_file::read(&path, WHAT));
        let (latest, changed) = watch::channel(Vec::new());
        tokio::spawn(save(path, changed));
        Self { latest, changes: intake.hold_changes(), next_copy: now }
    }

    /// It never waits for the disk.
    pub fn follow(&mut self, now: Time, intake: &Intake) {
        if self.changes != intake.hold_changes() && now >= self.next_copy {
            (self.changes, self.next_copy) = (intake.hold_changes(), now + COPY_INTERVAL);
            self.latest.send_replace(intake.holds());
        }
    }
}

async fn save(path: PathBuf, mut latest: watch::Receiver<Vec<Hold>>) {
    let mut is_failing = false;
    while latest.changed().await.is_ok() {
        let (holds, path) = (latest.borrow_and_update().clone(), path.clone());
        is_failing = !spawn_blocking(move || state_file::write(&path, &holds, WHAT, is_failing))
            .await
            .unwrap_or(false);
        if is_failing && latest.has_changed().is_ok() {
            sleep(RETRY_INTERVAL).await;
            latest.mark_changed();
        }
    }
}
