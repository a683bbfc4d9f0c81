//! The threads that write and read the log and the table of publishers. Reads and the table have their own, so that
//! neither delays an acknowledgement.
//!
//! The protocol hears `Synced` only after the sync has succeeded. A full disk is tried again until there is room, and
//! any other error stops that writer for good.

use std::sync::mpsc::{self, Receiver, RecvTimeoutError};
use std::sync::{Arc, Weak};
use std::thread;
use std::time::{Duration, Instant};

use larkspur_log::{Error, Log, LogReader, TableStore, VoteFile};
use larkspur_protocol::{Batch, Positions, Read, TableBatch};
use larkspur_runtime::{Clock, Protocol};
use parking_lot::{Mutex, MutexGuard};

use crate::machine::{DiskQueues, IntakeCommand, IntakeMachine};

const ROOM_CHECK_INTERVAL: Duration = Duration::from_millis(200);
/// A commit that is open for this long counts as hung. By then every request that waited for it has been refused.
const HUNG_AFTER: Duration = Duration::from_secs(3);
const HUNG: &str = "the disk does not answer: a write to the log has been open for over 3 s";

/// The error that keeps the intake from voting, if one does.
pub type DiskFailure = Arc<DiskStatus>;

#[derive(Default)]
pub struct DiskStatus {
    error: Mutex<Option<String>>,
    commit: Mutex<CommitState>,
}

#[derive(Clone, Copy, Default, PartialEq)]
enum CommitState {
    #[default]
    None,
    Open(Instant),
    Hung,
}

impl DiskStatus {
    pub fn get(&self) -> Option<String> {
        let is_hung = *self.commit.lock() == CommitState::Hung;
        self.error.lock().clone().or(is_hung.then(|| HUNG.into()))
    }
}

/// What the log's writer and the table's have in common.
#[derive(Clone)]
struct DiskWriter {
    log: Arc<Mutex<Log>>,
    spare: Arc<Mutex<Positions>>,
    protocol: Protocol<IntakeMachine>,
    failure: DiskFailure,
}

impl DiskQueues {
    pub fn start(
        log: Log,
        store: TableStore,
        votes: Option<VoteFile>,
        clock: Clock,
        protocol: Protocol<IntakeMachine>,
        failure: DiskFailure,
    ) -> std::io::Result<Self> {
        let ((writes, batches), (reads, requests)) = (mpsc::channel(), mpsc::channel());
        let (reader, results) = (log.reader(), protocol.clone());
        thread::Builder::new().name("log-reader".into()).spawn(move || read(&reader, &requests, &results))?;
        let (table_writes, table_batches) = mpsc::channel();
        let spare = Arc::<Mutex<_>>::default();
        let writer = DiskWriter { log: Arc::new(Mutex::new(log)), spare: spare.clone(), protocol, failure };
        let (watched, protocol) = (Arc::downgrade(&writer.failure), writer.protocol.clone());
        thread::Builder::new().name("log-watch".into()).spawn(move || watch(&watched, &protocol))?;
        let table_writer = writer.clone();
        thread::Builder::new()
            .name("table-writer".into())
            .spawn(move || table_writer.write_table(store, &table_batches))?;
        thread::Builder::new().name("log-writer".into()).spawn(move || writer.write(&clock, &batches))?;
        Ok(Self { writes, reads, table_writes, spare, votes })
    }
}

impl DiskWriter {
    fn log(&self) -> MutexGuard<'_, Log> {
        let mut log = self.log.lock();
        log.set_spare(self.spare.lock().clone());
        log
    }

    fn write(&self, clock: &Clock, batches: &Receiver<Batch>) {
        for batch in batches {
            let mut is_appended = false;
            let committed = self.until_there_is_room(batches, || {
                *self.failure.commit.lock() = CommitState::Open(Instant::now());
                let mut log = self.log();
                let appended = if is_appended { Ok(()) } else { log.append(clock.now(), &batch) };
                is_appended = appended.is_ok();
                let synced = appended.and_then(|()| log.sync());
                *self.failure.commit.lock() = CommitState::None;
                if matches!(synced, Err(Error::Full)) {
                    self.protocol.send(IntakeCommand::DiskFull);
                }
                synced.map(|discarded| IntakeCommand::Synced { discarded, expiring: log.expiring().into() })
            });
            match committed {
                Ok(synced) => self.protocol.send(synced),
                Err(error) => return self.fail("the log", &error),
            }
        }
    }

    fn write_table(&self, mut store: TableStore, batches: &Receiver<TableBatch>) {
        for batch in batches {
            let written = self.until_there_is_room(batches, || {
                loop {
                    match store.write(&batch) {
                        Err(Error::Full) => self.log().make_room()?,
                        written => return written,
                    }
                }
            });
            match written {
                Ok(()) => self.protocol.send(IntakeCommand::TableSynced),
                Err(error) => return self.fail("the table of publishers", &error),
            }
        }
    }

    /// Repeats `write` while the disk is full. No batch is sent meanwhile, so `queue` only shows if the intake has
    /// stopped.
    fn until_there_is_room<T, B>(
        &self,
        queue: &Receiver<B>,
        mut write: impl FnMut() -> Result<T, Error>,
    ) -> Result<T, Error> {
        let mut result = write();
        if let Err(full @ Error::Full) = &result {
            tracing::error!("{full}. The intake votes again when there is room");
            let message = full.to_string();
            while matches!(result, Err(Error::Full)) {
                self.failure.error.lock().get_or_insert_with(|| message.clone());
                if !matches!(queue.recv_timeout(ROOM_CHECK_INTERVAL), Err(RecvTimeoutError::Timeout)) {
                    return result;
                }
                result = write();
            }
            self.failure.error.lock().take_if(|failure| *failure == message);
        }
        result
    }

    fn fail(&self, what: &str, error: &Error) {
        tracing::error!(%error, "cannot save to {what}");
        *self.failure.error.lock() = Some(error.to_string());
        self.protocol.send(IntakeCommand::DiskFailed);
    }
}

/// A hung disk gives no error, so it is treated as a full one until the commit returns.
fn watch(failure: &Weak<DiskStatus>, protocol: &Protocol<IntakeMachine>) {
    while let Some(failure) = failure.upgrade() {
        // The lock is held while `DiskFull` is sent, so that the commit's `Synced` cannot overtake it.
        let mut commit = failure.commit.lock();
        if matches!(*commit, CommitState::Open(since) if since.elapsed() >= HUNG_AFTER) {
            *commit = CommitState::Hung;
            tracing::error!("{HUNG}. The intake votes again when it returns");
            protocol.send(IntakeCommand::DiskFull);
        }
        drop(commit);
        thread::sleep(ROOM_CHECK_INTERVAL);
    }
}

fn read(reader: &LogReader, requests: &Receiver<Read>, protocol: &Protocol<IntakeMachine>) {
    for read in requests {
        protocol.send(IntakeCommand::Read { read, frames: reader.read(read) });
    }
}
