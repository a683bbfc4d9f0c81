//! Keeps a copy of the table on the server's disk, and the earlier copies that no intake has seen yet.
//!
//! A server with no data folder keeps them in nameless files, which last as long as its process.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, Read, Seek, SeekFrom, Write};
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use bytes::Bytes;
use larkspur_protocol::{CopyEnd, CopyLabel, CopyWrite};
use larkspur_runtime::Protocol;
use larkspur_service::copies::{CopyQuestion, MAX_COPIES, PART_BYTES};
use larkspur_service::{LivePublishers, random_u64};
use parking_lot::Mutex;
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};

use crate::machine::EdgeMachine;

/// A snapshot comes with no new version, so only this finds it.
const INTERVAL: Duration = Duration::from_secs(1);
/// A run of changes shares its syncs.
const REST: Duration = Duration::from_millis(20);
const EXTENSION: &str = "table";
/// Of a copy that is being written.
const DRAFT_EXTENSION: &str = "draft";

struct TableCopy {
    file: File,
    path: Option<PathBuf>,
    end: CopyEnd,
}

impl TableCopy {
    fn delete(self) {
        // One that stays is offered to the intakes again by the next process.
        _ = self.path.map(fs::remove_file);
    }
}

pub struct TableCopies {
    folder: Option<PathBuf>,
    /// For nameless files.
    spool: PathBuf,
    current: Option<TableCopy>,
    set_aside: BTreeMap<CopyLabel, TableCopy>,
    /// The version that was in force when nothing was left to write.
    kept_version: u64,
}

impl TableCopies {
    pub fn new(folder: Option<PathBuf>, spool: PathBuf) -> Arc<Mutex<Self>> {
        Arc::new(Self { folder, spool, current: None, set_aside: BTreeMap::new(), kept_version: 0 }.into())
    }

    /// Finds the copies of earlier processes. The latest is taken for the current one.
    fn recall(&mut self) -> io::Result<()> {
        let Some(folder) = &self.folder else { return Ok(()) };
        fs::create_dir_all(folder)?;
        for entry in fs::read_dir(folder)? {
            let path = entry?.path();
            let is_whole = path.extension().is_some_and(|it| it == EXTENSION);
            let end = if is_whole { CopyEnd::of(fs::read(&path)?.into()) } else { None };
            match end.filter(|end| !self.set_aside.contains_key(&end.label)) {
                Some(end) => {
                    let copy = TableCopy { file: File::open(&path)?, path: Some(path), end };
                    self.set_aside.insert(end.label, copy);
                }
                None => fs::remove_file(path)?,
            }
        }
        self.current = self.set_aside.pop_last().map(|(_, copy)| copy);
        Ok(())
    }

    fn write(&mut self, write: CopyWrite) -> io::Result<()> {
        match write {
            CopyWrite::Append(parts, end) => {
                let Some(copy) = &mut self.current else { return Ok(()) };
                copy.end = copy.end.torn();
                append(&mut copy.file, &parts)?;
                copy.end = end;
            }
            CopyWrite::Replace(parts, end) => {
                let copy = self.create(&parts, end)?;
                self.current.replace(copy).into_iter().for_each(TableCopy::delete);
            }
            CopyWrite::SetAside => {
                let Some(copy) = self.current.take() else { return Ok(()) };
                // It may have been another network's.
                self.kept_version = 0;
                let twin = self.set_aside.insert(copy.end.label, copy);
                let is_full = self.set_aside.len() > MAX_COPIES;
                let earliest = is_full.then(|| self.set_aside.pop_first()).flatten().map(|(_, copy)| copy);
                twin.into_iter().chain(earliest).for_each(TableCopy::delete);
            }
        }
        Ok(())
    }

    fn create(&self, parts: &[Bytes], end: CopyEnd) -> io::Result<TableCopy> {
        let Some(folder) = &self.folder else {
            let mut file = tempfile::tempfile_in(&self.spool)?;
            return append(&mut file, parts).map(|()| TableCopy { file, path: None, end });
        };
        fs::create_dir_all(folder)?;
        let mut draft =
            tempfile::Builder::new().suffix(&format!(".{DRAFT_EXTENSION}")).tempfile_in(folder)?;
        append(draft.as_file_mut(), parts)?;
        let path = folder.join(format!("{:016x}.{EXTENSION}", random_u64()));
        let file = draft.persist(&path)?;
        File::open(folder)?.sync_all()?;
        Ok(TableCopy { file, path: Some(path), end })
    }

    pub fn answer(&mut self, question: CopyQuestion) -> io::Result<Vec<u8>> {
        let mut answer = Vec::new();
        match question {
            CopyQuestion::List => serde_json::to_writer(&mut answer, &Vec::from_iter(self.set_aside.keys()))?,
            CopyQuestion::Read { label, offset } => {
                let mut file = &self.set_aside.get(&label).ok_or(io::ErrorKind::NotFound)?.file;
                file.seek(SeekFrom::Start(offset))?;
                file.take(PART_BYTES as u64).read_to_end(&mut answer)?;
            }
            CopyQuestion::Release { label, version } if version <= self.kept_version => {
                self.set_aside.remove(&label).into_iter().for_each(TableCopy::delete)
            }
            CopyQuestion::Release { .. } => {}
        }
        Ok(answer)
    }
}

fn append(file: &mut File, parts: &[Bytes]) -> io::Result<()> {
    file.seek(SeekFrom::End(0))?;
    let mut writer = io::BufWriter::new(&*file);
    parts.iter().try_for_each(|part| writer.write_all(part))?;
    writer.flush()?;
    file.sync_data()
}

/// Runs until the protocol stops. Only blocking threads take the lock, since the disk may hang.
pub async fn keep(
    copies: Arc<Mutex<TableCopies>>,
    has_copies: Arc<AtomicBool>,
    protocol: Protocol<EdgeMachine>,
    live: LivePublishers,
) {
    let (mut versions, mut next, mut is_failing) = (live.changes(), None, false);
    let recalling = Arc::clone(&copies);
    if let Ok(Err(error)) = spawn_blocking(move || recalling.lock().recall()).await {
        tracing::warn!(%error, "cannot read this server's copies of the publishers");
    }
    loop {
        let copies = Arc::clone(&copies);
        let step = move || {
            let copies = &mut *copies.lock();
            let outcome = match next {
                Some((Some(write), _)) => copies.write(write),
                Some((None, version)) => {
                    copies.kept_version = version;
                    Ok(())
                }
                None => Ok(()),
            };
            (outcome, copies.current.as_ref().map(|copy| copy.end), !copies.set_aside.is_empty())
        };
        let Ok((outcome, end, has_set_aside)) = spawn_blocking(step).await else { return };
        if let Err(error) = &outcome {
            if !std::mem::replace(&mut is_failing, true) {
                tracing::warn!(%error, "cannot keep a copy of the publishers, and will try again");
            }
            sleep(INTERVAL).await;
        }
        has_copies.store(has_set_aside, Ordering::Relaxed);
        let ask = || protocol.call(move |machine, _| machine.core.next_copy_write(end));
        next = ask().await;
        if matches!(next, None | Some((None, _))) {
            is_failing = false;
            _ = timeout(INTERVAL, versions.changed()).await;
            sleep(REST).await;
            next = ask().await;
        }
    }
}
