//! The disk's threads. Reads and the table of publishers have their own, so that neither delays an acknowledgement.

use std::sync::mpsc::{self, Receiver};
use std::sync::{Arc, OnceLock};
use std::thread;

use larkspur_log::{Log, Reader, TableStore};
use larkspur_protocol::{Batch, Read, TableBatch};
use larkspur_runtime::{Clock, Protocol};

use crate::machine::{Command, Disk, IntakeMachine};

/// The error that ended voting, if one has.
pub type DiskFailure = Arc<OnceLock<String>>;

impl Disk {
    pub fn start(
        log: Log,
        store: TableStore,
        clock: Clock,
        protocol: Protocol<IntakeMachine>,
        failure: DiskFailure,
    ) -> std::io::Result<Self> {
        let ((writes, batches), (reads, requests)) = (mpsc::channel(), mpsc::channel());
        let (reader, results) = (log.reader(), protocol.clone());
        thread::Builder::new().name("log-reader".into()).spawn(move || read(&reader, &requests, &results))?;
        let (table_writes, table_batches) = mpsc::channel();
        let (results, table_failure) = (protocol.clone(), Arc::clone(&failure));
        thread::Builder::new()
            .name("table-writer".into())
            .spawn(move || write_table(store, &table_batches, &results, &table_failure))?;
        thread::Builder::new()
            .name("log-writer".into())
            .spawn(move || write(log, &clock, &batches, &protocol, &failure))?;
        Ok(Self { writes, reads, table_writes })
    }
}

fn write(
    mut log: Log,
    clock: &Clock,
    batches: &Receiver<Batch>,
    protocol: &Protocol<IntakeMachine>,
    failure: &DiskFailure,
) {
    for batch in batches {
        match log.commit(clock.now(), &batch) {
            Ok(discarded) => protocol.send(Command::Synced { discarded }),
            Err(error) => return fail("the log", &error, protocol, failure),
        }
    }
}

fn write_table(
    mut store: TableStore,
    batches: &Receiver<TableBatch>,
    protocol: &Protocol<IntakeMachine>,
    failure: &DiskFailure,
) {
    for batch in batches {
        match store.write(&batch) {
            Ok(()) => protocol.send(Command::TableSynced),
            Err(error) => return fail("the table of publishers", &error, protocol, failure),
        }
    }
}

fn fail(what: &str, error: &larkspur_log::Error, protocol: &Protocol<IntakeMachine>, failure: &DiskFailure) {
    tracing::error!(%error, "cannot save to {what}");
    failure.get_or_init(|| error.to_string());
    protocol.send(Command::DiskFailed);
}

fn read(reader: &Reader, requests: &Receiver<Read>, protocol: &Protocol<IntakeMachine>) {
    for read in requests {
        protocol.send(Command::Read { read, frames: reader.read(read) });
    }
}
