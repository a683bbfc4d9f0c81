//! The log's two threads. Reads have their own, so that catch-up never delays an acknowledgement.

use std::sync::mpsc::{self, Receiver, Sender};
use std::sync::{Arc, OnceLock};
use std::thread;

use larkspur_log::{Log, Reader};
use larkspur_node::{Clock, Protocol};
use larkspur_protocol::{Batch, Read};

use crate::machine::{Command, IntakeMachine};

/// The protocol bounds both queues: one batch at a time, and a few reads. The threads end when this is dropped.
pub struct Disk {
    pub writes: Sender<Batch>,
    pub reads: Sender<Read>,
}

/// The error that ended voting, if one has.
pub type DiskFailure = Arc<OnceLock<String>>;

impl Disk {
    pub fn start(
        log: Log,
        clock: Clock,
        protocol: Protocol<IntakeMachine>,
        failure: DiskFailure,
    ) -> std::io::Result<Self> {
        let ((writes, batches), (reads, requests)) = (mpsc::channel(), mpsc::channel());
        let (reader, results) = (log.reader(), protocol.clone());
        thread::Builder::new().name("log-reader".into()).spawn(move || read(&reader, &requests, &results))?;
        thread::Builder::new()
            .name("log-writer".into())
            .spawn(move || write(log, &clock, &batches, &protocol, &failure))?;
        Ok(Self { writes, reads })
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
            Err(error) => {
                tracing::error!(%error, "cannot save to the log");
                failure.get_or_init(|| error.to_string());
                return protocol.send(Command::DiskFailed);
            }
        }
    }
}

fn read(reader: &Reader, requests: &Receiver<Read>, protocol: &Protocol<IntakeMachine>) {
    for read in requests {
        protocol.send(Command::Read { read, frames: reader.read(read) });
    }
}
