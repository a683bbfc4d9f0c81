//! The gate on disk, so that it outlives a reboot. This crate's README argues why that is safe.
//!
//! A checkpoint stops nobody. It notes the bookmark and the time, appends each block that differs from what the file
//! has, and ends with a commit. Knowledge of a purge moves from the hosts to the index, the ledger and its floor, and
//! they are read in that order. So the blocks show at least all that the commit claims.

use std::fs::{self, File};
use std::hash::BuildHasher;
use std::io;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Acquire;

use larkspur_clock::boot_time;
use larkspur_gate::raw::{Tables, Volume};
use rustc_hash::FxBuildHasher;

use crate::chunks::{self, Appender, DRAFT};
use crate::commit::{CheckpointCommit, CheckpointRecord, Closing, SealedVolume, Sheet};
use crate::region::Region;
use crate::volumes::VolumeFolder;

const CHUNK_BYTES: usize = 1 << 20;
/// The file is written afresh when it has grown by its first length, and this much more.
const SLACK_BYTES: u64 = 4 << 20;

/// Writes a gate's checkpoints to one file, and the sealed volumes of its ledger beside that.
pub struct Checkpoints {
    tables: Arc<Tables>,
    /// `None` for a gate that no other process shares.
    region: Option<Arc<Region>>,
    path: PathBuf,
    /// `None` until the first checkpoint, and after a failure.
    journal: Option<CheckpointJournal>,
}

struct CheckpointJournal {
    file: Appender,
    shelf: VolumeFolder,
    full_at_bytes: u64,
    /// A hash of each block of each sheet, as the file has it. Flagging blocks as they change would slow every purge.
    hashes: [Vec<u64>; Sheet::COUNT],
    open_edition: Option<u64>,
    /// Those that the last commit names.
    sealed: Vec<SealedVolume>,
}

impl Checkpoints {
    pub(crate) fn new(region: Arc<Region>, path: PathBuf) -> Self {
        Self { tables: Arc::clone(&region.tables), region: Some(region), path, journal: None }
    }

    /// For a gate in this process alone, whose times come from [`boot_time`].
    pub fn of_tables(tables: Arc<Tables>, path: PathBuf) -> Self {
        Self { tables, region: None, path, journal: None }
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    /// Returns how many bytes it wrote. If it fails or is cut short, the last checkpoint stands.
    pub fn save(&mut self, commit: CheckpointCommit) -> io::Result<u64> {
        let is_in_use =
            |it: &CheckpointJournal| it.file.bytes < it.full_at_bytes && it.file.is_at(&self.path);
        let (bytes, journal) = match self.journal.take().filter(is_in_use) {
            Some(mut journal) => (journal.append(&self.tables, self.region.as_deref(), commit)?, journal),
            None => self.begin_file(commit)?,
        };
        journal.shelf.retain(journal.sealed.iter().map(|volume| volume.edition));
        self.journal = Some(journal);
        Ok(bytes)
    }

    fn begin_file(&self, commit: CheckpointCommit) -> io::Result<(u64, CheckpointJournal)> {
        // A mistyped path must not cost another file.
        File::open(&self.path).iter().try_for_each(chunks::check_magic)?;
        let draft = self.path.with_added_extension(DRAFT);
        let file = File::options().write(true).create(true).truncate(true).mode(0o600).open(&draft)?;
        let mut journal = CheckpointJournal {
            file: Appender::new(file)?,
            shelf: VolumeFolder::beside(&self.path),
            full_at_bytes: 0,
            hashes: Default::default(),
            open_edition: None,
            sealed: Vec::new(),
        };
        let bytes = journal
            .append(&self.tables, self.region.as_deref(), commit)
            .inspect_err(|_| _ = fs::remove_file(&draft))?;
        journal.full_at_bytes = 2 * journal.file.bytes + SLACK_BYTES;
        fs::rename(draft, &self.path)?;
        File::open(self.path.with_file_name("."))?.sync_all()?;
        Ok((journal.file.bytes.max(bytes), journal))
    }
}

impl CheckpointJournal {
    fn append(
        &mut self,
        tables: &Tables,
        region: Option<&Region>,
        commit: CheckpointCommit,
    ) -> io::Result<u64> {
        let bytes_before = self.file.bytes;
        if let Some(region) = region {
            let hosts = region.hosts().iter().map(|host| host.words().map(|it| it.load(Acquire)));
            self.append_changes(Sheet::Hosts, hosts)?;
            self.append_changes(Sheet::FormerIndex, rows(region.former_words()))?;
        }
        self.append_changes(Sheet::Slots, tables.slots())?;
        let (sealed, open): (Vec<_>, Vec<_>) = tables.volumes().into_iter().partition(|it| it.is_sealed);
        self.append_open_volume(open.first())?;
        let shelved: u64 = sealed.iter().map(|volume| self.shelf.put(volume)).sum::<io::Result<_>>()?;
        let listed =
            |it: &Volume<'_>| SealedVolume { edition: it.edition, words: it.words.len(), date: it.date };
        self.sealed = sealed.iter().map(listed).collect();
        let closing = Closing {
            sealed: self.sealed.clone(),
            floor: tables.ledger().floor(),
            swept_before: tables.swept_before(),
            skipped_until: region.map(Region::skipped_until).unwrap_or_default(),
            ended: tables.epochs().time(boot_time()),
        };
        self.file.append(&CheckpointRecord::Commit(commit, closing))?;
        self.file.sync()?;
        Ok(self.file.bytes - bytes_before + shelved)
    }

    fn append_open_volume(&mut self, volume: Option<&Volume<'_>>) -> io::Result<()> {
        let (edition, words) = (volume.map(|it| it.edition), volume.map_or(&[][..], |it| it.words));
        if std::mem::replace(&mut self.open_edition, edition) != edition {
            self.hashes[Sheet::OpenVolume as usize] = Vec::new();
            self.file.append(&CheckpointRecord::NewVolume(words.len()))?;
        }
        self.append_changes(Sheet::OpenVolume, rows(words))
    }

    /// The rows make up whole blocks.
    fn append_changes<const WORDS: usize>(
        &mut self,
        sheet: Sheet,
        mut rows: impl Iterator<Item = [u64; WORDS]>,
    ) -> io::Result<()> {
        let (hashes, mut block) = (&mut self.hashes[sheet as usize], vec![0_u64; sheet.block_words()]);
        let (blank, mut bytes, mut number, mut filled) = (FxBuildHasher.hash_one(&block), Vec::new(), 0, 0);
        rows.try_for_each(|row| {
            block[filled..][..WORDS].copy_from_slice(&row);
            filled += WORDS;
            if filled < block.len() {
                return Ok(());
            }
            let hash = FxBuildHasher.hash_one(&block);
            hashes.extend((number == hashes.len()).then_some(blank));
            if std::mem::replace(&mut hashes[number], hash) != hash {
                bytes.extend((number as u32).to_le_bytes());
                bytes.extend(block.iter().flat_map(|word| word.to_le_bytes()));
            }
            (number, filled) = (number + 1, 0);
            if bytes.len() < CHUNK_BYTES {
                return Ok(());
            }
            self.file.append(&CheckpointRecord::Blocks(sheet, std::mem::take(&mut bytes)))
        })?;
        if bytes.is_empty() { Ok(()) } else { self.file.append(&CheckpointRecord::Blocks(sheet, bytes)) }
    }
}

fn rows(words: &[AtomicU64]) -> impl Iterator<Item = [u64; 8]> {
    words.as_chunks::<8>().0.iter().map(|row| std::array::from_fn(|place| row[place].load(Acquire)))
}
