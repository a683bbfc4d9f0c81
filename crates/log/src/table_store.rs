//! An intake's copy of the table of publishers: one file of checksummed records, which the protocol fills.
//!
//! A record is `[length: u64][checksum: u64][body]`, little-endian. Opening keeps the records before the first
//! bad one. That is a state that the intake once had, so a damaged store is no worse than an old disk.

use bytes::Bytes;
use larkspur_protocol::{StoredTable, TableBatch};
use xxhash_rust::xxh3::{Xxh3, xxh3_64_with_seed};

use crate::{Error, Storage, StorageFile};

const FORMAT_VERSION: u32 = 1;
const SUFFIX: &str = ".table";
const HEADER_BYTES: usize = 16;

pub struct TableStore {
    storage: Box<dyn Storage>,
    /// The present file's number. It is created by the first write.
    number: u64,
    file: Option<Box<dyn StorageFile>>,
    end: u64,
    damaged_bytes: u64,
    is_poisoned: bool,
}

impl TableStore {
    /// Everything that it returns is synced.
    pub fn open(storage: impl Storage + 'static) -> Result<(Self, StoredTable), Error> {
        let mut numbers = Vec::new();
        for file in storage.list()? {
            numbers.extend(parse_name(&file)?);
        }
        numbers.sort_unstable();
        let mut store = Self {
            storage: Box::new(storage),
            number: numbers.last().map_or(0, |newest| newest + 1),
            file: None,
            end: 0,
            damaged_bytes: 0,
            is_poisoned: false,
        };
        // A crash can leave a new file torn, and then the one that it was to replace is still there.
        let mut stored = None;
        for &number in numbers.iter().rev() {
            if stored.is_none() {
                stored = store.resume(number)?;
            }
        }
        store.storage.sync_names()?;
        for number in numbers.into_iter().filter(|&number| number != store.number) {
            store.storage.remove(&name(number))?;
        }
        store.storage.sync_names()?;
        Ok((store, stored.unwrap_or_default()))
    }

    /// Goes on with this file, unless it has no intact first record.
    fn resume(&mut self, number: u64) -> Result<Option<StoredTable>, Error> {
        let reader = self.storage.open(&name(number))?;
        let mut bytes = vec![0; reader.size()? as usize];
        reader.read_at(0, &mut bytes)?;
        let bytes = Bytes::from(bytes);
        let (mut records, mut last) = (Vec::new(), 0..0);
        while let Some(body) = intact_body(&bytes, last.end) {
            last = last.end..last.end + HEADER_BYTES + body.len();
            records.push(body);
        }
        self.damaged_bytes += (bytes.len() - last.end) as u64;
        if records.is_empty() {
            return Ok(None);
        }
        let stored = StoredTable::from_records(records).ok_or_else(|| Error::ForeignTable(name(number)))?;
        // After a failed sync, only writing the same bytes again makes the next one save them.
        let file = self.storage.open_to_write(&name(number))?;
        file.truncate(last.end as u64)?;
        file.write_at(last.start as u64, &bytes[last.clone()])?;
        file.sync()?;
        (self.number, self.file, self.end) = (number, Some(file), last.end as u64);
        Ok(Some(stored))
    }

    /// What was torn or corrupt, or lay beyond such a place, when it was opened. Other intakes supply it again.
    pub fn damaged_bytes(&self) -> u64 {
        self.damaged_bytes
    }

    /// Appends and syncs. After [`Error::Full`], give it the same batch again. After any other failure it takes no more.
    pub fn write(&mut self, batch: &TableBatch) -> Result<(), Error> {
        if self.is_poisoned {
            return Err(Error::Poisoned);
        }
        let written = self.try_write(batch);
        self.is_poisoned = written.as_ref().is_err_and(|error| !matches!(error, Error::Full));
        written
    }

    fn try_write(&mut self, batch: &TableBatch) -> Result<(), Error> {
        if !batch.replaces_all {
            self.write_again_if_deleted()?;
        }
        if let Some(file) = self.file.as_ref().filter(|_| !batch.replaces_all) {
            self.end = write_record(&**file, self.end, batch)?;
            return Ok(());
        }
        let replaced = self.file.as_ref().map(|_| self.number);
        let number = self.number + u64::from(replaced.is_some());
        let file = self.storage.open_to_write(&name(number))?;
        let end = write_record(&*file, 0, batch)?;
        self.storage.sync_names()?;
        (self.number, self.file, self.end) = (number, Some(file), end);
        replaced.map_or(Ok(()), |number| self.storage.remove(&name(number)).map_err(Error::Disk))
    }

    /// A record that is added to a deleted file would count as a vote, and be gone at the next start.
    fn write_again_if_deleted(&mut self) -> Result<(), Error> {
        let Some(file) = &self.file else { return Ok(()) };
        if self.storage.list()?.contains(&name(self.number)) {
            return Ok(());
        }
        let mut bytes = vec![0; self.end as usize];
        file.read_at(0, &mut bytes)?;
        let copy = self.storage.open_to_write(&name(self.number + 1))?;
        copy.write_at(0, &bytes)?;
        copy.sync()?;
        self.storage.sync_names()?;
        (self.number, self.file) = (self.number + 1, Some(copy));
        Ok(())
    }
}

/// Writes and syncs one record, and returns where it ends.
fn write_record(file: &dyn StorageFile, start: u64, batch: &TableBatch) -> Result<u64, Error> {
    let mut checksum = Xxh3::with_seed(start);
    let mut end = start + HEADER_BYTES as u64;
    for part in batch.parts.iter().filter(|part| !part.is_empty()) {
        checksum.update(part);
        file.write_at(end, part)?;
        end += part.len() as u64;
    }
    let length = end - start - HEADER_BYTES as u64;
    file.write_at(start, [length, checksum.digest()].map(u64::to_le_bytes).as_flattened())?;
    file.sync()?;
    Ok(end)
}

fn name(number: u64) -> String {
    format!("v{FORMAT_VERSION}-{number:010}{SUFFIX}")
}

/// `None` for a file that does not claim to hold a table.
fn parse_name(file: &str) -> Result<Option<u64>, Error> {
    let Some(stem) = file.strip_suffix(SUFFIX) else { return Ok(None) };
    let number = stem.split_once('-').and_then(|(_, number)| number.parse::<u32>().ok()).map(u64::from);
    number
        .filter(|&number| name(number) == file)
        .map(Some)
        .ok_or_else(|| Error::ForeignTable(file.to_owned()))
}

fn intact_body(bytes: &Bytes, start: usize) -> Option<Bytes> {
    let (length, rest) = bytes[start..].split_first_chunk()?;
    let (expected, rest) = rest.split_first_chunk()?;
    let body = rest.get(..usize::try_from(u64::from_le_bytes(*length)).ok()?)?;
    (xxh3_64_with_seed(body, start as u64) == u64::from_le_bytes(*expected)).then(|| bytes.slice_ref(body))
}
