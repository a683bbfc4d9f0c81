//! A witness's batches on its disk: files that are only appended to, and deleted whole.
//!
//! They are apart from the history's file, whose commits cost several times as much and can wait behind its upkeep.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::DirBuilderExt;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use rustc_hash::{FxHashMap, FxHashSet};
use serde::{Deserialize, Serialize};

use super::{BatchName, Series};
use crate::record::PurgeRecord;

/// Before compression, since a file's records are in memory while they are adopted.
const FILE_BYTES: usize = 16 << 20;
/// No file is written for longer, so that what has been released soon leaves the disk.
const FILE_SPAN: Duration = Duration::from_secs(10);
/// Whatever has not been released by now is adopted, even if its intake seems well.
const LONGEST_WAIT: Duration = Duration::from_secs(300);

/// This is the format on disk. Each is in postcard, after the CRC-32 of that.
#[derive(Serialize, Deserialize)]
pub struct SpooledBatch {
    pub name: BatchName,
    /// As a row's.
    #[serde(with = "serde_bytes")]
    pub data: Vec<u8>,
}

struct SpoolFile {
    path: PathBuf,
    bytes: u64,
    began: Instant,
    /// The last batch of each series and epoch that is neither released nor read. `None` if an earlier process wrote it.
    unread: Option<FxHashMap<(Series, u32), u64>>,
    /// Read, and not yet adopted.
    orphans: Vec<PurgeRecord>,
    /// The series that they may be of, also while a caller has taken them.
    adopting: FxHashSet<Series>,
    /// The last try failed. It is kept and tried again, but nothing waits for it, and it takes none of the spool's room.
    is_unreadable: bool,
}

impl SpoolFile {
    fn new(path: PathBuf, bytes: u64, unread: Option<FxHashMap<(Series, u32), u64>>) -> Self {
        Self {
            path,
            bytes,
            began: Instant::now(),
            unread,
            orphans: Vec::new(),
            adopting: FxHashSet::default(),
            is_unreadable: false,
        }
    }
}

/// Each method may wait for the disk.
pub struct RecordSpool {
    folder: PathBuf,
    /// Oldest first.
    files: Vec<SpoolFile>,
    /// The last of them while it takes more, with the bytes of its records.
    open: Option<(File, usize)>,
    has_listed: bool,
    /// The last batch that has been released, of each series that this process has heard of.
    released: FxHashMap<Series, u64>,
}

impl RecordSpool {
    pub fn new(folder: PathBuf) -> Self {
        Self { folder, files: Vec::new(), open: None, has_listed: false, released: FxHashMap::default() }
    }

    fn readable(&self) -> impl Iterator<Item = &SpoolFile> {
        self.files.iter().filter(|file| !file.is_unreadable)
    }

    pub fn bytes(&self) -> u64 {
        self.readable().map(|file| file.bytes).sum()
    }

    /// Those with records that are neither released nor adopted. `None` until it has read an earlier process's files.
    pub fn series(&self) -> Option<Vec<Series>> {
        let mut all = FxHashSet::default();
        for file in self.readable() {
            all.extend(file.unread.as_ref()?.keys().map(|(series, _)| series).chain(&file.adopting).copied());
        }
        self.has_listed.then(|| all.into_iter().collect())
    }

    fn list(&mut self) -> io::Result<()> {
        if !self.has_listed {
            // URLs can hold secrets.
            fs::DirBuilder::new().recursive(true).mode(0o700).create(&self.folder)?;
            // The folder's own entry, and the history's, must outlast a power cut too.
            self.folder.ancestors().skip(1).take(2).try_for_each(sync_folder)?;
            let found = fs::read_dir(&self.folder)?.map(|entry| {
                let path = entry?.path();
                let bytes = path.metadata().map_or(0, |it| it.len());
                Ok(SpoolFile::new(path, bytes, None))
            });
            self.files = found.collect::<io::Result<_>>()?;
            self.has_listed = true;
        }
        Ok(())
    }

    /// Returns once they are synced.
    pub fn append(&mut self, batches: &[SpooledBatch]) -> io::Result<()> {
        self.list()?;
        // After a failure the file may end in part of a batch, and so stays closed.
        let (mut open, mut filled) = match self.open.take() {
            Some(open) => open,
            None => (self.create()?, 0),
        };
        let file = self.files.last_mut().expect("the open file is listed");
        let mut bytes = Vec::new();
        for batch @ SpooledBatch { name, data } in batches {
            let encoded = postcard::to_stdvec(batch).map_err(io::Error::other)?;
            bytes.extend(crc32fast::hash(&encoded).to_le_bytes());
            bytes.extend(encoded);
            filled += lz4_flex::block::uncompressed_size(data).map_or(0, |(length, _)| length);
            let last = file.unread.get_or_insert_default().entry((name.series, name.epoch)).or_default();
            *last = name.number.max(*last);
        }
        file.bytes += bytes.len() as u64;
        open.write_all(&bytes)?;
        open.sync_data()?;
        self.open = (filled < FILE_BYTES).then_some((open, filled));
        Ok(())
    }

    fn create(&mut self) -> io::Result<File> {
        let mut paths = (0u64..).map(|number| self.folder.join(number.to_string()));
        let is_free = |path: &PathBuf| self.files.iter().all(|file| file.path != *path) && !path.exists();
        let path = paths.find(is_free).expect("numbers never end");
        let open = File::create_new(&path)?;
        self.files.push(SpoolFile::new(path, 0, Some(FxHashMap::default())));
        sync_folder(&self.folder)?;
        Ok(open)
    }

    pub fn release(&mut self, series: Series, through: u64) {
        self.released.retain(|known, _| {
            (known.stream, known.process) != (series.stream, series.process) || *known == series
        });
        let known = self.released.entry(series).or_default();
        *known = through.max(*known);
    }

    /// Deletes the files that are no longer needed, and returns the place of the first from `start` on that has records to
    /// adopt, with those. They are of series that `has_ended`, or else the oldest while the spool is over `most_bytes`.
    /// The records are then the caller's, until it gives back those that it has not adopted.
    pub fn take_orphans(
        &mut self,
        start: usize,
        most_bytes: u64,
        has_ended: impl Fn(Series, u32) -> bool,
    ) -> io::Result<Option<(usize, Vec<PurgeRecord>)>> {
        self.list()?;
        let mut place = start;
        while place < self.files.len() {
            let (is_over, is_last) = (self.bytes() > most_bytes, place + 1 == self.files.len());
            let (file, released) = (&mut self.files[place], &self.released);
            let is_released =
                |series, number| released.get(&series).is_some_and(|&through| number <= through);
            file.unread.iter_mut().for_each(|it| it.retain(|&(series, _), last| !is_released(series, *last)));
            let is_late = is_over || file.began.elapsed() > LONGEST_WAIT;
            let is_due = |series, epoch| is_late || has_ended(series, epoch);
            let must_read =
                file.unread.as_ref().is_none_or(|it| it.keys().any(|&(series, epoch)| is_due(series, epoch)));
            if is_last && (must_read || file.began.elapsed() > FILE_SPAN) {
                self.open = None;
            }
            if must_read {
                let bytes = fs::read(&file.path);
                if !std::mem::replace(&mut file.is_unreadable, bytes.is_err())
                    && let Err(error) = &bytes
                {
                    tracing::error!(file = %file.path.display(), %error, "cannot read other intakes' records of purges");
                }
                let Ok(bytes) = bytes else {
                    place += 1;
                    continue;
                };
                let is_wanted = |&BatchName { series, epoch, number }: &_| {
                    let is_unread =
                        |it: &FxHashMap<_, _>| it.contains_key(&(series, epoch)) && is_due(series, epoch);
                    let is_wanted =
                        !is_released(series, number) && file.unread.as_ref().is_none_or(is_unread);
                    file.adopting.extend(is_wanted.then_some(series));
                    is_wanted
                };
                let records = read(&bytes, is_wanted);
                file.orphans.extend(records);
                file.unread.get_or_insert_default().retain(|&(series, epoch), _| !is_due(series, epoch));
            }
            if !file.orphans.is_empty() {
                return Ok(Some((place, std::mem::take(&mut file.orphans))));
            }
            if file.unread.as_ref().is_some_and(FxHashMap::is_empty) && !(is_last && self.open.is_some()) {
                // The next process adopts a file that stays, which only repeats its records.
                _ = fs::remove_file(self.files.remove(place).path);
            } else {
                place += 1;
            }
        }
        Ok(None)
    }

    pub fn give_back(&mut self, place: usize, orphans: Vec<PurgeRecord>) {
        let file = &mut self.files[place];
        file.adopting.retain(|series| orphans.iter().any(|it| it.spot.id().stream == series.stream));
        file.orphans = orphans;
    }
}

fn sync_folder(folder: &std::path::Path) -> io::Result<()> {
    // The parent of a bare name is empty.
    File::open(folder.join("."))?.sync_all()
}

/// A write that was cut short ends the file. Nobody was told that it was synced.
fn read(mut bytes: &[u8], mut is_wanted: impl FnMut(&BatchName) -> bool) -> Vec<PurgeRecord> {
    let batches = std::iter::from_fn(|| {
        let (crc, encoded) = bytes.split_first_chunk()?;
        let batch: SpooledBatch;
        (batch, bytes) = postcard::take_from_bytes(encoded).ok()?;
        (crc32fast::hash(&encoded[..encoded.len() - bytes.len()]).to_le_bytes() == *crc).then_some(batch)
    });
    let wanted = batches.filter(|batch| is_wanted(&batch.name));
    wanted.flat_map(|batch| PurgeRecord::all_in(&batch.data)).collect()
}
