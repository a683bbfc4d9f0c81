//! A small file that says how much the segments must hold. They cannot show that an end of the log is missing.
//!
//! It is saved after each commit is synced and before the commit counts. So it never claims more than was
//! on disk, and never less than was voted for.

use crate::record::{self, Checkpoint, Encoder, Record};
use crate::{Error, File, Storage};

const FILE_NAME: &str = "checkpoint";

/// Two slots of one sector take turns, so that a torn write leaves the other.
const SLOT_BYTES: usize = 512;
pub const FILE_BYTES: usize = 2 * SLOT_BYTES;

/// The file holds nothing that a publisher wrote, so it needs no secret.
const SALT: u64 = 0;

/// The file as it was found.
pub struct Found {
    bytes: [u8; FILE_BYTES],
    /// The newest intact checkpoint, and how many were saved before it.
    newest: Option<(u64, Checkpoint)>,
}

impl Found {
    pub fn read(storage: &dyn Storage) -> Result<Self, Error> {
        let mut bytes = [0; FILE_BYTES];
        if storage.list()?.iter().any(|name| name == FILE_NAME) {
            let file = storage.open(FILE_NAME)?;
            file.read_at(0, &mut bytes[..file.size()?.min(FILE_BYTES as u64) as usize])?;
        }
        let slots = (0..).step_by(SLOT_BYTES).zip(bytes.chunks(SLOT_BYTES));
        let newest =
            slots.filter_map(|(offset, slot)| read_slot(offset, slot)).max_by_key(|&(serial, _)| serial);
        Ok(Self { bytes, newest })
    }

    pub fn checkpoint(&self) -> Option<&Checkpoint> {
        self.newest.as_ref().map(|(_, checkpoint)| checkpoint)
    }

    pub fn open(&self, storage: &dyn Storage) -> Result<CheckpointFile, Error> {
        let next_serial = self.newest.as_ref().map_or(0, |(serial, _)| serial.wrapping_add(1));
        Ok(CheckpointFile { file: storage.open_to_write(FILE_NAME)?, next_serial })
    }

    /// Writes the file again, since a failed sync may have left it only in the kernel's cache.
    pub fn settle(&self, CheckpointFile { file, .. }: &CheckpointFile) -> Result<(), Error> {
        file.write_at(0, &self.bytes)?;
        Ok(file.sync()?)
    }
}

fn read_slot(offset: u64, slot: &[u8]) -> Option<(u64, Checkpoint)> {
    let mut records = record::decode(SALT, offset, slot).map(|(_, record)| record);
    let Record::Checkpoint(serial, mut checkpoint) = records.next()? else { return None };
    if let Some(Record::Era(era)) = records.next() {
        checkpoint.era = era;
    }
    Some((serial, *checkpoint))
}

pub struct CheckpointFile {
    file: Box<dyn File>,
    next_serial: u64,
}

impl CheckpointFile {
    pub fn save(&mut self, checkpoint: Checkpoint) -> Result<(), Error> {
        let offset = self.next_serial % 2 * SLOT_BYTES as u64;
        let mut encoder = Encoder::new(SALT, offset);
        let era = checkpoint.era;
        encoder.push(&Record::Checkpoint(self.next_serial, Box::new(checkpoint)));
        encoder.push(&Record::Era(era));
        self.file.write_at(offset, &encoder.bytes)?;
        self.file.sync()?;
        self.next_serial = self.next_serial.wrapping_add(1);
        Ok(())
    }
}
