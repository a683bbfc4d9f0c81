//! The thread that puts each version of the table in force, so that a large one delays nothing else.

use std::sync::mpsc::{self, Sender};
use std::thread::{JoinHandle, spawn};

use anyhow::Result;
use larkspur_protocol::{TableContent, TableEntry, TableUpdate};
use larkspur_publishers::{Encoded, Publishers};

use super::LivePublishers;

const _: () = assert!(
    larkspur_publishers::MAX_TABLE_BYTES + larkspur_publishers::MAX_AUDIT_BYTES
        < larkspur_protocol::MAX_TABLE_BYTES
);

/// The snapshot of a table with more hosts takes so long that leases could run out, so no version waits for it.
const MAX_AWAITED_SNAPSHOT_HOSTS: usize = 50_000;

pub fn table_content(Encoded { public, secret }: Encoded) -> TableContent {
    TableContent { public: public.into(), secret: secret.into() }
}

/// The thread ends when this is dropped.
pub struct Installer(Sender<InstallJob>);

enum InstallJob {
    Install(TableUpdate),
    StartOver,
}

impl Installer {
    /// `prepare` sees the old table and the new one before any request sees the new one. `installed` is
    /// called afterwards, with the last snapshot that the protocol asked for, once that is ready.
    pub fn start(
        live: LivePublishers,
        prepare: impl Fn(&Publishers, &Publishers) + Send + 'static,
        installed: impl Fn(Option<TableContent>) + Send + 'static,
    ) -> std::io::Result<Self> {
        let (sender, jobs) = mpsc::channel();
        let run = move || {
            let (mut table, mut is_foreign) = (Publishers::default(), false);
            let mut snapshot: Option<JoinHandle<_>> = None;
            for job in jobs {
                let InstallJob::Install(update) = job else {
                    is_foreign = true;
                    continue;
                };
                let new = match apply_entries(table.clone(), &update.entries) {
                    Ok(new) => new,
                    Err(error) => {
                        let error = format!("{error:#}");
                        return tracing::error!(
                            error,
                            "cannot read the publishers, so this node stays unconfirmed"
                        );
                    }
                };
                if std::mem::take(&mut is_foreign) {
                    prepare(&std::mem::take(&mut table), &Publishers::default());
                }
                prepare(&table, &new);
                live.replace(new.clone());
                tracing::info!(version = new.version(), publishers = new.len(), "publishers in force");
                if update.wants_snapshot {
                    let table = new.clone();
                    snapshot = Some(spawn(move || table_content(table.snapshot())));
                }
                let waits = update.lacks_snapshot || new.host_count() <= MAX_AWAITED_SNAPSHOT_HOSTS;
                let made = snapshot.take_if(|it| waits || it.is_finished());
                installed(made.map(|it| it.join().expect("any table can be encoded")));
                table = new;
            }
        };
        std::thread::Builder::new().name("publishers".into()).spawn(run).map(|_| Self(sender))
    }

    pub fn install(&self, update: TableUpdate) {
        // The thread has ended only if it could not read an update, and has said so.
        _ = self.0.send(InstallJob::Install(update));
    }

    /// The next table is another network's, whose versions and generations say nothing of what has changed. So
    /// `prepare` sees every publisher go, and then the new ones come.
    pub fn start_over(&self) {
        _ = self.0.send(InstallJob::StartOver);
    }
}

pub fn apply_entries(mut table: Publishers, entries: &[TableEntry]) -> Result<Publishers> {
    for entry in entries {
        let TableContent { public, secret } = &entry.content;
        if entry.is_snapshot() {
            table = Publishers::from_snapshot(entry.version(), public, secret)?;
        } else {
            table.apply(entry.version(), public, secret)?;
        }
        table.note_revision(entry.revision().id);
    }
    Ok(table)
}
