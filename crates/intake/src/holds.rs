//! The file that keeps the protocol's holds, so that unguarded caches are known after every intake has restarted.

use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::Result;
use larkspur_protocol::{Hold, Intake};
use larkspur_service::files;
use larkspur_types::Time;
use tokio::sync::watch;
use tokio::task::spawn_blocking;
use tokio::time::sleep;

/// Many change at once as a fleet's caches start.
const COPY_INTERVAL: Duration = Duration::from_millis(100);
const RETRY_INTERVAL: Duration = Duration::from_secs(1);

pub struct HoldsFile {
    latest: watch::Sender<Vec<Hold>>,
    /// The protocol's count of changes, as of `latest`.
    changes: u64,
    next_copy: Time,
}

impl HoldsFile {
    /// Gives the intake what the file has.
    pub fn open(path: PathBuf, now: Time, intake: &mut Intake) -> Self {
        match read(&path) {
            Ok(holds) => intake.hear_holds(now, holds),
            Err(error) => {
                tracing::warn!(?path, %error, "cannot read which caches are unguarded, so that is taken from the other intakes")
            }
        }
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

fn read(path: &Path) -> Result<Vec<Hold>> {
    match std::fs::read(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(Vec::new()),
        bytes => Ok(postcard::from_bytes(&bytes?)?),
    }
}

async fn save(path: PathBuf, mut latest: watch::Receiver<Vec<Hold>>) {
    let mut is_failing = false;
    while latest.changed().await.is_ok() {
        let bytes = postcard::to_stdvec(&*latest.borrow_and_update()).expect("a Vec takes any write");
        let path = path.clone();
        let Ok(saved) = spawn_blocking(move || files::replace(&path, &bytes, files::PRIVATE)).await else {
            return;
        };
        if let Some(error) = saved.as_ref().err().filter(|_| !is_failing) {
            tracing::warn!(
                error = format!("{error:#}"),
                "cannot save which caches are unguarded; it tries again"
            );
        }
        is_failing = saved.is_err();
        if is_failing && latest.has_changed().is_ok() {
            sleep(RETRY_INTERVAL).await;
            latest.mark_changed();
        }
    }
}
