//! Follows the intake's publishers file, and turns its edits into changes.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, Result, anyhow};
use larkspur_publishers::{Baseline, Merge, Publishers, PublishersFile};
use larkspur_service::files::{self, Watch};
use larkspur_service::{publishers_file, random_u64};
use tokio::sync::Mutex;
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};

use super::editor::{EditError, Editor};
use super::last_file::{LastFile, Refusal, Stamp, Taken};
use super::{LOSS_ADVICE, wait_until};

const INTERVAL: Duration = Duration::from_millis(200);
/// Intakes may all get one edit at once. Each waits for the seats before it, so that one proposes it.
const WAIT_PER_SEAT: Duration = Duration::from_millis(40);
/// A change to many publishers takes longer to save, and costs more to propose in vain.
const WAIT_PER_SEAT_AND_UPDATE: Duration = Duration::from_micros(25);
const LONGEST_WAIT_PER_SEAT: Duration = Duration::from_secs(2);
/// In a network with no table, an empty file gives another intake's file this long to come first.
const WAIT_IF_EMPTY: Duration = Duration::from_secs(1);
/// A disk that hangs must hold up no edit and no command.
const NOTE_PATIENCE: Duration = Duration::from_secs(2);
const ADVICE: &str = "`larkspur publisher pull` replaces the file with the table, and `larkspur publisher push` does the reverse";

pub struct Watcher {
    editor: Arc<Editor>,
    seat: u8,
    last_file: Arc<LastFile>,
    /// Held by the write of a note, which may outlast the wait for it.
    writing: Arc<Mutex<()>>,
    state: Mutex<State>,
    error: parking_lot::Mutex<Option<String>>,
}

struct State {
    watch: Watch,
    task: Task,
    /// Read from disk once there is a table to compare them with.
    notes: Option<Notes>,
}

#[derive(Clone, Default)]
struct Notes {
    baseline: Option<Arc<Baseline>>,
    stamp: Option<Stamp>,
    refusal: Option<Arc<Refusal>>,
}

struct Found {
    file: PublishersFile,
    stamp: Stamp,
}

enum Task {
    None,
    Read,
    Missing,
    TakeUp(Arc<Found>),
    /// The file is broken, and these are the revocations in it.
    Revoke(Box<PublishersFile>),
    /// Taken up at that version. A later one may bring an edit from here that had timed out.
    Taken(Arc<Found>, u64),
    /// Reported at that version. A later one may settle the matter.
    Reported(Arc<Found>, u64),
}

impl Notes {
    fn merge(&self, table: &Publishers, request: u64, Found { file, stamp }: &Found) -> Result<Merge> {
        let is_rewritten = self.stamp.is_some_and(|noted| noted != *stamp);
        match self.refusal.as_ref().filter(|it| (it.digest, it.stamp) == (file.publishers.digest(), *stamp)) {
            // The cause may have passed, but nobody expects a file that was refused to take effect later.
            Some(refusal) if !table.has_had(file) => Err(anyhow!(refusal.reason.clone())),
            _ => table.merge(request, file, self.baseline.as_deref(), is_rewritten),
        }
    }
}

impl Watcher {
    pub fn new(editor: Arc<Editor>, seat: u8, city: &str, path: &Path, baseline_path: PathBuf) -> Self {
        let state = State { watch: Watch::new(path), task: Task::Read, notes: None };
        let last_file = Arc::new(LastFile::new(baseline_path, city));
        Self {
            editor,
            seat,
            last_file,
            writing: Arc::default(),
            state: Mutex::new(state),
            error: Default::default(),
        }
    }

    /// Why the file has not been taken up, if it has not.
    pub fn error(&self) -> Option<String> {
        self.error.lock().clone()
    }

    pub async fn run(self: Arc<Self>) {
        let mut logged_loss = None;
        loop {
            let loss = self.editor.table().lost_after();
            if std::mem::replace(&mut logged_loss, loss) != loss
                && let Some(after_version) = loss
            {
                tracing::error!(after_version, "{LOSS_ADVICE}");
            }
            // Without a majority, the task stays for the next round.
            _ = self.look(self.seat).await;
            sleep(INTERVAL).await;
        }
    }

    /// Takes up any edit now, and gives the last file that was taken up.
    pub async fn catch_up(self: &Arc<Self>) -> Result<Option<Arc<Baseline>>, EditError> {
        // In a task of its own, since an edit would be lost if a client that hung up ended this halfway.
        let watcher = Arc::clone(self);
        tokio::spawn(async move { watcher.look(0).await }).await.map_err(|_| EditError::Unavailable)??;
        Ok(self.state.lock().await.notes.as_ref().and_then(|notes| notes.baseline.clone()))
    }

    async fn look(&self, seats_ahead: u8) -> Result<(), EditError> {
        let state = &mut *self.state.lock().await;
        let path = state.watch.path.clone();
        if state.watch.settled_change().await || matches!(state.task, Task::Read) {
            state.task = self.read(path.clone()).await;
        }
        let found = match &mut state.task {
            Task::TakeUp(found) => Arc::clone(found),
            Task::Revoke(file) if self.editor.table().version() > 0 => {
                self.revoke_as(file).await?;
                state.task = Task::None;
                return Ok(());
            }
            Task::Missing => {
                self.note(None);
                self.start_table(seats_ahead).await?;
                state.task = Task::None;
                return Ok(());
            }
            Task::Taken(found, version) => {
                let table = self.editor.table();
                let (baseline, seen) = (state.notes.as_ref().and_then(|it| it.baseline.as_ref()), *version);
                if baseline.is_none_or(|baseline| baseline.successor(&table, seen).is_none()) {
                    *version = table.version();
                    return Ok(());
                }
                Arc::clone(found)
            }
            Task::Reported(found, version) if *version != self.editor.table().version() => {
                let (table, notes) = (self.editor.table(), state.notes.clone().unwrap_or_default());
                let trial = trial(Arc::clone(&table), notes, Arc::clone(found)).await;
                if trial.is_none_or(|trial| trial.dispute.is_some()) {
                    *version = table.version();
                    return Ok(());
                }
                Arc::clone(found)
            }
            _ => return Ok(()),
        };
        let version = self.editor.table().version();
        let report = self.take_up(&mut state.notes, &found, seats_ahead).await?;
        state.task =
            if report.is_some() { Task::Reported(found, version) } else { Task::Taken(found, version) };
        self.note(report.map(|report| format!("{} {report}. {ADVICE}", path.display())));
        Ok(())
    }

    async fn read(&self, path: PathBuf) -> Task {
        let broken = path.clone();
        match spawn_blocking(move || read(&path)).await.unwrap_or_else(|error| Err(error.into())) {
            Ok(Some(found)) => Task::TakeUp(Arc::new(found)),
            Ok(None) => Task::Missing,
            Err(error) => {
                self.note(Some(format!("{error:#}")));
                // A failure to read may pass, as when descriptors run out, and must not lose a revocation.
                if error.is::<std::io::Error>() {
                    return Task::Read;
                }
                match spawn_blocking(move || {
                    files::read(&broken).map(|it| PublishersFile::revoked_tokens_in(&it))
                })
                .await
                {
                    Ok(Ok(Some(file))) => Task::Revoke(Box::new(file)),
                    Ok(Err(error)) if error.is::<std::io::Error>() => Task::Read,
                    _ => Task::None,
                }
            }
        }
    }

    /// Nodes wait for a first version, so a network with no publishers in any file gets an empty one.
    async fn start_table(&self, seats_ahead: u8) -> Result<(), EditError> {
        let has_table = || self.editor.table().version() > 0;
        if !has_table() {
            self.editor.latest().await?;
        }
        if !wait_until(WAIT_IF_EMPTY + WAIT_PER_SEAT * seats_ahead.into(), has_table).await {
            let request = random_u64();
            let plan = move |table: &Publishers| {
                Ok(table.merge(request, &PublishersFile::default(), None, false)?.change)
            };
            self.editor.commit(request, plan).await?;
        }
        Ok(())
    }

    /// Returns what an operator must be told about the file, if anything.
    async fn take_up(
        &self,
        notes: &mut Option<Notes>,
        found: &Arc<Found>,
        seats_ahead: u8,
    ) -> Result<Option<String>, EditError> {
        if found.file.publishers.is_empty() {
            self.start_table(seats_ahead).await?;
        }
        let mut table = self.editor.table();
        if table.version() == 0 || !self.editor.confirmation.holds(self.editor.clock.now()) {
            table = self.editor.latest().await?;
        }
        let notes = match notes {
            Some(notes) => notes,
            None => notes.insert(self.load_notes(table.id()).await?),
        };
        let (table, is_taken, dispute) =
            match trial(Arc::clone(&table), notes.clone(), Arc::clone(found)).await {
                // No later version can undo that the table has had a file, so this needs no majority.
                Some(Merge { change, dispute: None, .. }) if change.is_empty() && table.version() > 0 => {
                    (table, true, None)
                }
                trial => {
                    if let Some(trial) = trial {
                        self.give_way(&table, trial.change.updates().len(), seats_ahead).await;
                    }
                    match self.save(notes, found).await {
                        Err(EditError::Refused(error)) => {
                            let report = self.refuse(notes, found, &error).await;
                            self.revoke_as(&found.file).await?;
                            return Ok(Some(report));
                        }
                        saved => saved?,
                    }
                }
            };
        if is_taken {
            self.note_taken(notes, found, table).await;
        }
        let state = if is_taken { "is not all that is in force" } else { "is not in force" };
        Ok(dispute.map(|dispute| format!("{state}: {dispute}")))
    }

    /// Returns a table that has the file's change, and the rest of its [`Merge`].
    async fn save(
        &self,
        notes: &Notes,
        found: &Arc<Found>,
    ) -> Result<(Arc<Publishers>, bool, Option<String>), EditError> {
        let (request, verdict) = (random_u64(), Arc::new(parking_lot::Mutex::new((false, None))));
        let plan = {
            let (notes, found, verdict) = (notes.clone(), Arc::clone(found), Arc::clone(&verdict));
            move |table: &Publishers| {
                let merge = notes.merge(table, request, &found)?;
                *verdict.lock() = (merge.is_taken, merge.dispute);
                Ok(merge.change)
            }
        };
        let table = self.editor.commit(request, plan).await?;
        if let Some(version) = table.version_made_by(request) {
            tracing::info!(version, "saved an edit of the publishers file");
            // It may have been made from a file that was pulled on another machine.
            if found.file.revision.is_none()
                && let Some(tokens) = table.tokens_lacked_by(&found.file.publishers)
            {
                tracing::warn!(
                    tokens,
                    "the publishers file has no `revision`, and lacks tokens that still work"
                );
            }
        }
        let (is_taken, dispute) = std::mem::take(&mut *verdict.lock());
        Ok((table, is_taken, dispute))
    }

    /// A first version is left to a file that can be taken whole.
    async fn revoke_as(&self, file: &PublishersFile) -> Result<(), EditError> {
        let (request, file) = (random_u64(), file.clone());
        if self.editor.table().version() > 0
            && let Err(EditError::Unavailable) =
                self.editor.commit(request, move |table| table.revocations_in(request, &file)).await
        {
            return Err(EditError::Unavailable);
        }
        Ok(())
    }

    async fn load_notes(&self, table_id: u64) -> Result<Notes, EditError> {
        let last_file = Arc::clone(&self.last_file);
        let load = move || {
            let taken =
                last_file.taken(table_id).map(|Taken { baseline, stamp }| (Arc::new(baseline), stamp));
            let (baseline, stamp) = taken.unzip();
            Notes { baseline, stamp: stamp.flatten(), refusal: last_file.refusal(table_id).map(Arc::new) }
        };
        spawn_blocking(load).await.map_err(|_| EditError::Unavailable)
    }

    async fn note_taken(&self, notes: &mut Notes, found: &Found, table: Arc<Publishers>) {
        let Found { file, stamp } = found;
        let holder = self.last_file.new_holder();
        let baseline = Arc::new(Baseline::new(file.clone(), &table, notes.baseline.as_deref(), holder));
        let new = Notes { baseline: Some(Arc::clone(&baseline)), stamp: Some(*stamp), refusal: None };
        let (old, last_file, stamp) = (std::mem::replace(notes, new), Arc::clone(&self.last_file), *stamp);
        let write = move || {
            let is_noted =
                |old: Arc<Baseline>| old.file.is_same(&baseline.file) && old.doubted == baseline.doubted;
            if old.stamp != Some(stamp) || !old.baseline.is_some_and(is_noted) {
                last_file.note_taken(table.id(), &baseline, stamp);
            }
            last_file.clear_refusal();
        };
        self.write_note(write).await;
    }

    async fn write_note(&self, write: impl FnOnce() + Send + 'static) {
        let writing = Arc::clone(&self.writing);
        let in_turn = async move {
            let _turn = writing.lock().await;
            spawn_blocking(write).await
        };
        _ = timeout(NOTE_PATIENCE, tokio::spawn(in_turn)).await;
    }

    async fn refuse(&self, notes: &mut Notes, found: &Found, error: &anyhow::Error) -> String {
        let reason = format!("{error:#}");
        let report = format!("is not in force: {reason}");
        let refusal =
            Arc::new(Refusal { digest: found.file.publishers.digest(), stamp: found.stamp, reason });
        notes.refusal = Some(Arc::clone(&refusal));
        let (last_file, table_id) = (Arc::clone(&self.last_file), self.editor.table().id());
        self.write_note(move || last_file.note_refusal(table_id, &refusal)).await;
        report
    }

    /// Ends early once another intake has saved a change, which is most likely this one.
    async fn give_way(&self, table: &Publishers, updates: usize, seats_ahead: u8) {
        let per_seat = WAIT_PER_SEAT + WAIT_PER_SEAT_AND_UPDATE * updates as u32;
        let has_changed = || self.editor.table().version() != table.version();
        wait_until(per_seat.min(LONGEST_WAIT_PER_SEAT) * seats_ahead.into(), has_changed).await;
    }

    /// Logs each failure that differs from the last.
    fn note(&self, error: Option<String>) {
        let mut last = self.error.lock();
        if let Some(error) = error.as_ref().filter(|_| error != *last) {
            tracing::error!(error, "ignoring the publishers file");
        }
        *last = error;
    }
}

/// What the file comes to on this version, unless it is refused.
async fn trial(table: Arc<Publishers>, notes: Notes, found: Arc<Found>) -> Option<Merge> {
    spawn_blocking(move || notes.merge(&table, 0, &found)).await.ok()?.ok()
}

fn read(path: &Path) -> Result<Option<Found>> {
    let unreadable = || format!("cannot read {}", path.display());
    if !path.try_exists().with_context(unreadable)? {
        return Ok(None);
    }
    let written = path.metadata().and_then(|metadata| metadata.modified()).with_context(unreadable)?;
    let stamp = written.duration_since(UNIX_EPOCH).unwrap_or_default().as_nanos() as Stamp;
    Ok(Some(Found { file: publishers_file::read(path)?, stamp }))
}
