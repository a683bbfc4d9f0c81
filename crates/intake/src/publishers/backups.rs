//! Writes the table to numbered files, so that a recent backup needs no command.

use std::collections::BTreeSet;
use std::fs::DirBuilder;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use larkspur_protocol::{IntakeConfig, ServerId};
use larkspur_publishers::{FileRevision, Publishers, PublishersFile};
use larkspur_runtime::Protocol;
use larkspur_service::{LivePublishers, publishers_file};
use tokio::task::spawn_blocking;
use tokio::time::sleep;

use crate::machine::IntakeMachine;

const PREFIX: &str = "publishers.jsonl.";
const KEPT: usize = 3;
const LEAST_PAUSE: Duration = Duration::from_secs(5);
/// The pause after a write is this many times as long as the write, so any table takes at most 1% of a core.
const PAUSE_PER_WRITE: u32 = 100;

/// What a backup has beside the table.
#[derive(Clone, Default, PartialEq)]
struct NetworkFacts {
    servers: BTreeSet<ServerId>,
    longest_origin_lease: Duration,
}

/// The table as a file from which a network can be restored. That network must outwait this one's origin leases.
pub fn file_of(table: &Publishers, longest_origin_lease: Duration) -> PublishersFile {
    let mut file = PublishersFile::of(table);
    file.publishers.former_origin_lease_s =
        (longest_origin_lease > IntakeConfig::ORIGIN_LEASE).then_some(longest_origin_lease.as_secs() as u32);
    file
}

/// `index` is this intake's place in the roster. The latest backup is written again when its [`NetworkFacts`] change.
pub async fn keep(folder: PathBuf, publishers: LivePublishers, protocol: Protocol<IntakeMachine>, index: u8) {
    let (mut written, mut noted, mut took) = (0, NetworkFacts::default(), Duration::ZERO);
    loop {
        sleep(LEAST_PAUSE).await;
        let facts = protocol.call(|machine, _| NetworkFacts {
            servers: machine.core().known_servers(),
            longest_origin_lease: machine.core().longest_origin_lease(),
        });
        // A backup without them could end a restored network's waits too soon.
        let Some(facts) = facts.await.or_else(|| (written > 0).then(|| noted.clone())) else { continue };
        // A table that awaits approval may lack changes, and must not pass for the latest.
        let is_due = |table: &Publishers| {
            (table.version() != written || facts != noted) && !table.is_unused() && !table.awaits_approval()
        };
        if !is_due(&publishers.current()) {
            continue;
        }
        // Intakes take turns, so that a large write slows no majority of the disks that save purges.
        sleep(took * index.into()).await;
        let (table, folder, began) = (publishers.current().clone(), folder.clone(), Instant::now());
        if is_due(&table) {
            match spawn_blocking(move || write(&folder, &table, &facts).map(|()| (table.version(), facts)))
                .await
            {
                Ok(Ok(saved)) => (written, noted) = saved,
                Ok(Err(error)) => {
                    tracing::warn!(error = format!("{error:#}"), "cannot back up the publishers")
                }
                Err(_) => return,
            }
            took = began.elapsed();
            sleep(took * PAUSE_PER_WRITE).await;
        }
    }
}

/// It removes only backups whose changes this table has had. Those from before a restore or a loss of changes stay.
fn write(folder: &Path, table: &Publishers, facts: &NetworkFacts) -> Result<()> {
    let made = DirBuilder::new().recursive(true).mode(0o700).create(folder);
    made.with_context(|| format!("cannot make {}", folder.display()))?;
    let path = folder.join(format!("{PREFIX}{}", FileRevision::of(table)));
    let servers = facts.servers.iter().copied().collect();
    publishers_file::write(&path, &PublishersFile { servers, ..file_of(table, facts.longest_origin_lease) })?;
    let (mut earlier, latest) = (Vec::new(), table.version());
    for entry in folder.read_dir()? {
        let (name, path) = entry.map(|entry| (entry.file_name(), entry.path()))?;
        let name = name.to_string_lossy();
        match name.strip_prefix(PREFIX).and_then(|it| it.parse::<FileRevision>().ok()) {
            Some(it) if it.is_of(table) && (table.resumed_at()..latest).contains(&it.version) => {
                earlier.push((it.version, path))
            }
            // A write that a crash cut short leaves such a file.
            None if name.starts_with(".tmp") => std::fs::remove_file(path)?,
            _ => {}
        }
    }
    earlier.sort_unstable();
    Ok(earlier.iter().rev().skip(KEPT - 1).try_for_each(|(_, path)| std::fs::remove_file(path))?)
}

#[cfg(test)]
mod tests {
    use larkspur_publishers::{Operation, Publisher};

    use super::*;

    #[test]
    fn only_backups_that_the_table_has_outgrown_are_removed() {
        let folder = tempfile::tempdir().unwrap();
        let grow = |table: &mut Publishers, request, times| {
            for _ in 0..times {
                let id = format!("p{}", table.version());
                let publisher = Publisher::new(
                    id.clone(),
                    vec![format!("{id}.example")],
                    "http://192.0.2.1".parse().unwrap(),
                );
                let change = table.plan(request, &[Operation::Add(publisher)]).unwrap();
                let encoded = table.encode_checked(&change).unwrap();
                table.apply(table.version() + 1, &encoded.public, &encoded.secret).unwrap();
                write(folder.path(), table, &NetworkFacts::default()).unwrap();
            }
        };
        let versions = || {
            let files = folder
                .path()
                .read_dir()
                .unwrap()
                .map(|it| publishers_file::read(&it.unwrap().path()).unwrap());
            let mut versions = Vec::from_iter(files.map(|file| file.revision.unwrap().version));
            versions.sort_unstable();
            versions
        };
        let mut table = Publishers::default();
        grow(&mut table, 1, 5);
        assert_eq!(versions(), [3, 4, 5]);
        grow(&mut Publishers::default(), 2, 9);
        assert_eq!(versions(), [3, 4, 5, 7, 8, 9], "another network's table");
        table.apply(20, &[], &[]).unwrap();
        grow(&mut table, 1, 4);
        assert_eq!(versions(), [3, 4, 5, 7, 8, 9, 22, 23, 24], "a loss of changes");
    }
}
