//! Watches the intake's publishers file. Each edit is saved whole as the table, or else reported as an error.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, Result, ensure};
use larkspur_history::wall_ms;
use larkspur_publishers::{Author, Credential, Publishers, PublishersFile};
use larkspur_service::files::FileWatch;
use larkspur_service::{NodeConfig, publishers_file, random_u64};
use tokio::sync::Mutex;
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};

use super::editor::{EditError, TableEditor};
use super::note::{FileStamp, LastFileNote};
use super::{APPROVAL_ADVICE, wait_until};
use crate::IntakeSettings;

const INTERVAL: Duration = Duration::from_millis(200);
/// All intakes may get the same edit at once. Each waits this long for every lower index, so that only one proposes it.
const WAIT_PER_INTAKE: Duration = Duration::from_millis(40);
/// A change to many publishers takes longer to save, and costs more to propose in vain.
const WAIT_PER_INTAKE_AND_UPDATE: Duration = Duration::from_micros(25);
const LONGEST_WAIT_PER_INTAKE: Duration = Duration::from_secs(2);
/// In a network with no table, an empty file gives another intake's file this long to come first.
const WAIT_IF_EMPTY: Duration = Duration::from_secs(1);
/// A disk that hangs must hold up no edit and no command.
const NOTE_PATIENCE: Duration = Duration::from_secs(2);
const ADVICE: &str = "`larkspur publisher pull` replaces the file with the table, and `larkspur publisher push --force` \
    does the reverse";
const OLD_EDIT: &str =
    "its edits may be older than changes that servers can still give back, so it waits for the approval";

pub struct Watcher {
    editor: Arc<TableEditor>,
    index: u8,
    city: String,
    note_folder: Arc<Path>,
    /// Held by the write of a note, which may outlast the wait for it.
    writing: Arc<Mutex<()>>,
    /// The versions that commands are about to write over the file. The table may move on before they have.
    expected: parking_lot::Mutex<BTreeSet<u64>>,
    state: Mutex<WatcherState>,
    error: parking_lot::Mutex<Option<String>>,
}

struct WatcherState {
    watch: FileWatch,
    task: Task,
    /// The table's version when the file was last seen unchanged.
    unchanged_at: u64,
    /// Read from disk once there is a table to compare it with.
    note: Option<LastFileNote>,
}

struct FoundFile {
    file: PublishersFile,
    stamp: FileStamp,
    /// The table had this version a moment before the file was written. It is `u64::MAX` if that was before the start.
    written_after: u64,
}

enum Task {
    None,
    Read,
    Missing,
    Take(Arc<FoundFile>),
    /// The file was refused at this version of the table, and is tried again at the next.
    Refused(Arc<FoundFile>, u64),
}

impl Watcher {
    pub fn new(
        editor: Arc<TableEditor>,
        index: u8,
        config: &NodeConfig<IntakeSettings>,
        note_folder: PathBuf,
    ) -> Self {
        Self {
            editor,
            index,
            city: config.city.clone(),
            note_folder: note_folder.into(),
            writing: Arc::default(),
            expected: Default::default(),
            state: Mutex::new(WatcherState {
                watch: FileWatch::new(&config.publishers),
                task: Task::Read,
                unchanged_at: u64::MAX,
                note: None,
            }),
            error: Default::default(),
        }
    }

    /// Why the file is not in force, if it is not.
    pub fn error(&self) -> Option<String> {
        self.error.lock().clone()
    }

    pub fn expect_copy_of(&self, version: u64) {
        self.expected.lock().insert(version);
    }

    pub async fn run(self: Arc<Self>) {
        let mut logged_loss = None;
        loop {
            let loss = self.editor.table().lost_after();
            if std::mem::replace(&mut logged_loss, loss) != loss
                && let Some(after_version) = loss
            {
                tracing::error!(after_version, "{APPROVAL_ADVICE}");
            }
            // Without a majority, the task stays for the next round.
            _ = self.look(self.index).await;
            sleep(INTERVAL).await;
        }
    }

    /// Takes any edit now, and gives the fingerprint of the last file that was settled.
    pub async fn catch_up(self: &Arc<Self>) -> Result<Option<u64>, EditError> {
        // In a task of its own, since an edit would be lost if a client that hung up ended this halfway.
        let watcher = Arc::clone(self);
        tokio::spawn(async move { watcher.look(0).await }).await.map_err(|_| EditError::Unavailable)??;
        Ok(self.state.lock().await.note.map(|note| note.stamp.fingerprint))
    }

    async fn look(&self, intakes_ahead: u8) -> Result<(), EditError> {
        let state = &mut *self.state.lock().await;
        let path = state.watch.path.clone();
        let before = std::mem::replace(&mut state.unchanged_at, self.editor.table().version());
        if state.watch.settled_change().await || matches!(state.task, Task::Read) {
            state.task = self.read(path.clone(), before).await;
        }
        let version = self.editor.table().version();
        let found = match &state.task {
            Task::Take(found) => Arc::clone(found),
            Task::Refused(found, at) if *at != version => Arc::clone(found),
            Task::Missing => {
                self.report(None);
                self.start_table(intakes_ahead).await?;
                state.task = Task::None;
                return Ok(());
            }
            _ => {
                self.require_note(&mut state.note).await;
                return Ok(());
            }
        };
        let refusal = match self.take(&mut state.note, &found, intakes_ahead).await {
            Err(EditError::Refused(cause)) => {
                Some(format!("{} is not in force: {cause:#}. {ADVICE}", path.display()))
            }
            Err(error @ (EditError::Frozen | EditError::Adopting)) => {
                self.report(Some(format!("{} is not in force yet: {error}", path.display())));
                return Ok(());
            }
            outcome => outcome.map(|()| None)?,
        };
        state.task = if refusal.is_some() { Task::Refused(found, version) } else { Task::None };
        self.report(refusal);
        Ok(())
    }

    async fn read(&self, path: PathBuf, written_after: u64) -> Task {
        match spawn_blocking(move || read(&path, written_after))
            .await
            .unwrap_or_else(|error| Err(error.into()))
        {
            Ok(Some(found)) => Task::Take(Arc::new(found)),
            Ok(None) => Task::Missing,
            Err(error) => {
                self.report(Some(format!("no edit of the publishers file is in force: {error:#}")));
                // A failure to read may pass, as when descriptors run out.
                if error.is::<std::io::Error>() { Task::Read } else { Task::None }
            }
        }
    }

    /// Nodes wait for a first version, so a network with no publishers in any file gets an empty one.
    async fn start_table(&self, intakes_ahead: u8) -> Result<(), EditError> {
        let has_table = || self.editor.table().version() > 0;
        if !has_table() {
            self.editor.latest().await?;
        }
        if !wait_until(WAIT_IF_EMPTY + WAIT_PER_INTAKE * intakes_ahead.into(), has_table).await {
            let request = random_u64();
            let plan = move |table: &Publishers| match table.version() {
                0 => table.plan_file(request, &PublishersFile::default(), false),
                _ => table.plan(request, &[]),
            };
            self.editor.commit(self.author(), self.editor.clock.now(), request, plan).await?;
        }
        Ok(())
    }

    async fn take(
        &self,
        note: &mut Option<LastFileNote>,
        found: &Arc<FoundFile>,
        intakes_ahead: u8,
    ) -> Result<(), EditError> {
        if found.file.publishers.is_empty() {
            self.start_table(intakes_ahead).await?;
        }
        let mut table = self.editor.table();
        if table.version() == 0 || !self.editor.confirmation.holds(self.editor.clock.now()) {
            table = self.editor.latest().await?;
        }
        self.load_note(note, &table).await;
        let version = match self.version_having(found, &table, *note) {
            Some(version) => version,
            None => match self.save(found, table, intakes_ahead).await {
                Ok(version) => version,
                // Another intake may have taken the same file meanwhile, and the table have moved on.
                Err(error) => self.version_having(found, &self.editor.table(), *note).ok_or(error)?,
            },
        };
        self.expected.lock().retain(|&expected| expected > version);
        let new = LastFileNote { table_id: self.editor.table().id(), version, stamp: found.stamp };
        if note.replace(new) != Some(new) {
            self.write_note(new).await;
        }
        Ok(())
    }

    /// The version of the table that already had all of the file, if any. The file then asks for no change.
    fn version_having(
        &self,
        FoundFile { file, stamp, written_after }: &FoundFile,
        table: &Publishers,
        note: Option<LastFileNote>,
    ) -> Option<u64> {
        let is_left_alone = note.filter(|note| note.is_of(*stamp)).map(|note| note.version);
        // An intake with no note has an empty disk, so to it any copy of the table is one that was left alone.
        // Intakes may share a file, and a command tells only one of them that it will bring that up to date.
        let is_awaited = |version| {
            note.is_none_or(|note| note.version < version && *written_after <= version)
                || self.expected.lock().contains(&version)
        };
        let copied =
            file.revision.filter(|it| it.is_of(table) && is_awaited(it.version) && file.is_unedited());
        let taken = table.version_made_by_file(stamp.fingerprint);
        let taken = taken.filter(|&version| note.is_none_or(|note| note.version < version));
        is_left_alone.or(copied.map(|revision| revision.version)).or(taken)
    }

    /// Returns a version that is as the file has it.
    async fn save(
        &self,
        found: &Arc<FoundFile>,
        table: Arc<Publishers>,
        intakes_ahead: u8,
    ) -> Result<u64, EditError> {
        let (request, found) = (random_u64(), Arc::clone(found));
        let plan = move |table: &Publishers| {
            let change = table.plan_file(request, &found.file, false)?;
            // Nobody has chosen to make it now, and a server that has yet to return may hold it and later changes.
            let is_old_edit =
                table.expects_copies() && !(table.resumed_at()..u64::MAX).contains(&found.written_after);
            ensure!(!(is_old_edit && table.would_end_adoption(&change)), OLD_EDIT);
            Ok(change)
        };
        let (trial, base) = (plan.clone(), Arc::clone(&table));
        match spawn_blocking(move || trial(&base)).await.map_err(|_| EditError::Unavailable)? {
            Ok(change) if change.is_empty() && table.version() > 0 => return Ok(table.version()),
            Ok(change) => self.give_way(&table, change.updates().len(), intakes_ahead).await,
            Err(_) => {}
        }
        let table = self.editor.commit(self.author(), self.editor.clock.now(), request, plan).await?;
        if let Some(version) = table.version_made_by(request) {
            tracing::info!(version, "saved the publishers file as the table");
        }
        Ok(table.version())
    }

    fn author(&self) -> Author {
        Author { credential: Credential::File(self.city.clone()), from: None, at_ms: wall_ms() }
    }

    async fn load_note(&self, note: &mut Option<LastFileNote>, table: &Arc<Publishers>) {
        if note.is_none() {
            let (folder, table) = (Arc::clone(&self.note_folder), Arc::clone(table));
            *note = spawn_blocking(move || LastFileNote::load(&folder, &table)).await.ok().flatten();
        }
    }

    /// An intake that began with no file, or a bad one, must still know that a later file is new.
    async fn require_note(&self, note: &mut Option<LastFileNote>) {
        let table = self.editor.table();
        if table.version() == 0 {
            return;
        }
        self.load_note(note, &table).await;
        if note.is_none() {
            let blank = LastFileNote {
                table_id: table.id(),
                version: 0,
                stamp: FileStamp { fingerprint: 0, modified: None },
            };
            self.write_note(*note.insert(blank)).await;
        }
    }

    async fn write_note(&self, note: LastFileNote) {
        let (writing, folder) = (Arc::clone(&self.writing), Arc::clone(&self.note_folder));
        let in_turn = async move {
            let _turn = writing.lock().await;
            if let Ok(Err(error)) = spawn_blocking(move || note.save(&folder)).await {
                tracing::warn!(error = format!("{error:#}"), "cannot keep a note of the publishers file");
            }
        };
        _ = timeout(NOTE_PATIENCE, tokio::spawn(in_turn)).await;
    }

    /// Ends early once another intake has saved a change, which is most likely this one.
    async fn give_way(&self, table: &Publishers, updates: usize, intakes_ahead: u8) {
        let per_intake = WAIT_PER_INTAKE + WAIT_PER_INTAKE_AND_UPDATE * updates as u32;
        let has_changed = || self.editor.table().version() != table.version();
        wait_until(per_intake.min(LONGEST_WAIT_PER_INTAKE) * intakes_ahead.into(), has_changed).await;
    }

    /// Logs each failure that differs from the last.
    fn report(&self, error: Option<String>) {
        let mut last = self.error.lock();
        if let Some(error) = error.as_ref().filter(|_| error != *last) {
            tracing::error!(error, "refusing the publishers file");
        }
        *last = error;
    }
}

fn read(path: &Path, written_after: u64) -> Result<Option<FoundFile>> {
    let unreadable = || format!("cannot read {}", path.display());
    if !path.try_exists().with_context(unreadable)? {
        return Ok(None);
    }
    let modified = path.metadata().and_then(|metadata| metadata.modified()).with_context(unreadable)?;
    let modified = Some(modified.duration_since(UNIX_EPOCH).unwrap_or_default().as_nanos() as u64);
    let file = publishers_file::read(path)?;
    Ok(Some(FoundFile {
        stamp: FileStamp { fingerprint: file.fingerprint(), modified },
        file,
        written_after,
    }))
}
