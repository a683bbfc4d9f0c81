//! A small file that says how much the segments must hold. They cannot show that an end of the log is missing.
//!
//! It is saved after each commit is synced and before the commit counts. So it never claims more than was
//! on disk, and never less than was voted for.

use std::time::Duration;

use crate::record::{self, Checkpoint, LogRecord, RecordEncoder};
use crate::{Error, Storage, StorageFile};

pub const FILE_NAME: &str = "checkpoint";

/// Two slots take turns, so that a torn write leaves the other. Each has a block to itself, since a disk or a file
/// system may lose the whole block that it was writing.
const BLOCK_BYTES: usize = 4096;
pub const FILE_BYTES: usize = 2 * BLOCK_BYTES;
const SLOT_BYTES: usize = 2048;
/// Release 0.2.0 had slots of 512 bytes, and kept the second right after the first.
const SLOT_OFFSETS: [usize; 3] = [0, 512, BLOCK_BYTES];

/// The file holds nothing that a publisher wrote, so it needs no secret.
const SALT: u64 = 0;

/// The file as it was found.
pub struct FoundCheckpoint {
    bytes: [u8; FILE_BYTES],
    /// The newest slot that is intact.
    newest: Option<CheckpointSlot>,
}

struct CheckpointSlot {
    block: usize,
    /// How many checkpoints were saved before this one.
    serial: u64,
    checkpoint: Checkpoint,
}

impl FoundCheckpoint {
    pub fn read(storage: &dyn Storage) -> Result<Self, Error> {
        let mut bytes = [0; FILE_BYTES];
        if storage.list()?.iter().any(|name| name == FILE_NAME) {
            let file = storage.open(FILE_NAME)?;
            file.read_at(0, &mut bytes[..file.size()?.min(FILE_BYTES as u64) as usize])?;
        }
        let slots = SLOT_OFFSETS.into_iter().filter_map(|offset| read_slot(offset, &bytes));
        Ok(Self { newest: slots.max_by_key(|slot| slot.serial), bytes })
    }

    pub fn checkpoint(&self) -> Option<&Checkpoint> {
        self.newest.as_ref().map(|slot| &slot.checkpoint)
    }

    pub fn open(&self, storage: &dyn Storage) -> Result<CheckpointFile, Error> {
        Ok(CheckpointFile {
            file: storage.open_to_write(FILE_NAME)?,
            next_block: self.newest.as_ref().map_or(0, |slot| 1 - slot.block),
            next_serial: self.newest.as_ref().map_or(0, |slot| slot.serial.wrapping_add(1)),
        })
    }

    /// Writes the file again, since a failed sync may have left it only in the kernel's cache.
    pub fn settle(&self, CheckpointFile { file, .. }: &CheckpointFile) -> Result<(), Error> {
        for (offset, block) in (0..).step_by(BLOCK_BYTES).zip(self.bytes.chunks(BLOCK_BYTES)) {
            file.write_at(offset, block)?;
            file.sync()?;
        }
        Ok(())
    }
}

fn read_slot(offset: usize, file: &[u8]) -> Option<CheckpointSlot> {
    let mut records =
        record::decode(SALT, offset as u64, &file[offset..][..SLOT_BYTES]).map(|(_, record)| record);
    let LogRecord::Checkpoint(serial, mut checkpoint) = records.next()? else { return None };
    for record in records {
        match record {
            LogRecord::Network(network) => checkpoint.network = network,
            LogRecord::Voted(ms) => checkpoint.voted_at = Some(Duration::from_millis(ms)),
            LogRecord::WriteCounts(write_counts) => checkpoint.write_counts = Some(*write_counts),
            LogRecord::Roster(roster) => checkpoint.roster = Some(roster.into()),
            LogRecord::Branches(branches) => checkpoint.branches = Some(branches),
            _ => break,
        }
    }
    Some(CheckpointSlot { block: offset / BLOCK_BYTES, serial, checkpoint: *checkpoint })
}

pub struct CheckpointFile {
    file: Box<dyn StorageFile>,
    next_block: usize,
    next_serial: u64,
}

impl CheckpointFile {
    pub fn save(&mut self, checkpoint: Checkpoint) -> Result<(), Error> {
        let mut encoder = RecordEncoder::new(SALT, (self.next_block * BLOCK_BYTES) as u64);
        let Checkpoint { network, write_counts, voted_at, roster, branches, .. } = checkpoint.clone();
        encoder.push(&LogRecord::Checkpoint(self.next_serial, Box::new(checkpoint)));
        encoder.push(&LogRecord::Network(network));
        encoder.push(&LogRecord::WriteCounts(Box::new(write_counts.unwrap_or_default())));
        encoder.push_roster(roster.as_deref());
        if let Some(at) = voted_at {
            encoder.push(&LogRecord::Voted(at.as_millis() as u64));
        }
        branches.into_iter().for_each(|it| _ = encoder.push(&LogRecord::Branches(it)));
        // This also wipes the slot of release 0.2.0, which must not stand in for newer ones that are lost.
        encoder.bytes.resize(SLOT_BYTES, 0);
        encoder.write_to(&*self.file)?;
        self.file.sync()?;
        (self.next_block, self.next_serial) = (1 - self.next_block, self.next_serial.wrapping_add(1));
        Ok(())
    }
}
