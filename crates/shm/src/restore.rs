//! Filling a new gate from a checkpoint.

use std::cmp::Reverse;
use std::fs::File;
use std::io::{self, Seek};
use std::path::Path;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::thread;

use larkspur_clock::boot_time;
use larkspur_gate::raw::{Ledger, Tables};
use larkspur_types::{Fingerprint, Time};

use crate::chunks;
use crate::commit::{CheckpointCommit, CheckpointRecord, Closing, FORMAT, FormerBlock, Sheet};
use crate::inherited::shortened;
use crate::region::{Layout, Region};
use crate::volumes::VolumeFolder;

/// A gate as it was saved.
pub struct SavedGate {
    commit: CheckpointCommit,
    closing: Closing,
    sheets: Sheets,
    shelf: VolumeFolder,
}

#[derive(Default)]
struct Sheets([Vec<u64>; Sheet::COUNT]);

impl Sheets {
    fn get(&self, sheet: Sheet) -> &[u64] {
        &self.0[sheet as usize]
    }

    fn put(&mut self, sheet: Sheet, block: u32, new: impl Iterator<Item = u64>) {
        let (words, start) = (&mut self.0[sheet as usize], block as usize * sheet.block_words());
        words.resize(words.len().max(start + sheet.block_words()), 0);
        words[start..].iter_mut().zip(new).for_each(|(word, new)| *word = new);
    }

    fn put_former<const WORDS: usize>(&mut self, sheet: Sheet, blocks: Vec<FormerBlock<WORDS>>) {
        blocks.into_iter().for_each(|(number, rows)| self.put(sheet, number, rows.into_iter().flatten()));
    }

    fn take(&mut self, chunk: CheckpointRecord) {
        match chunk {
            CheckpointRecord::FormerHosts(blocks) => self.put_former(Sheet::Hosts, blocks),
            CheckpointRecord::FormerSlots(blocks) => self.put_former(Sheet::Slots, blocks),
            CheckpointRecord::Blocks(sheet, bytes) => {
                let blocks = bytes.chunks_exact(4 + 8 * sheet.block_words());
                for (number, words) in blocks.filter_map(<[u8]>::split_first_chunk) {
                    let words = words.as_chunks().0.iter().copied().map(u64::from_le_bytes);
                    self.put(sheet, u32::from_le_bytes(*number), words);
                }
            }
            CheckpointRecord::NewVolume(words) => self.0[Sheet::OpenVolume as usize] = vec![0; words],
            CheckpointRecord::FormerCommit(..) | CheckpointRecord::Commit(..) => {}
        }
    }

    /// From format 1, in which a slot was its tenant and two dates. See [`crate::inherited`].
    fn upgrade(&mut self, commit: &CheckpointCommit) {
        let mut former = vec![commit.ancestors.first().map_or(0, |&(epoch, _)| epoch)];
        for [tenant, hard, _] in self.0[Sheet::Slots as usize].as_chunks_mut().0 {
            former.push(*tenant);
            if *tenant != 0 {
                (*tenant, *hard) = (shortened(Fingerprint::from_hash(*tenant)).to_bits() | 1, *hard << 1 | 1);
            }
        }
        former.resize(former.len().next_multiple_of(Sheet::FormerIndex.block_words()), 0);
        self.0[Sheet::FormerIndex as usize] = former;
        // That index could be full, and this one must have room to spare.
        let slots = &mut self.0[Sheet::Slots as usize];
        slots.resize(2 * slots.len(), 0);
    }
}

/// Format 1 saved no ledger.
fn former_closing(ended: Time) -> Closing {
    Closing { floor: ended, ended, ..Closing::default() }
}

fn fill(words: &[AtomicU64], saved: &[u64]) {
    words.iter().zip(saved).for_each(|(word, &value)| word.store(value, Relaxed));
}

impl SavedGate {
    /// The last whole checkpoint in a file.
    pub fn open(path: &Path) -> io::Result<Self> {
        let mut file = File::open(path)?;
        chunks::check_magic(&file)?;
        let commits = chunks::read(&file).enumerate().filter_map(|(number, chunk)| match chunk {
            CheckpointRecord::FormerCommit(commit, ended) => Some((number, commit, former_closing(ended))),
            CheckpointRecord::Commit(commit, closing) => Some((number, commit, closing)),
            _ => None,
        });
        let last = commits.last().filter(|(_, commit, _)| commit.format <= FORMAT);
        let (count, mut commit, closing) =
            last.ok_or_else(|| io::Error::other("it is damaged, or in another format"))?;
        file.rewind()?;
        chunks::check_magic(&file)?;
        let mut sheets = Sheets::default();
        if chunks::read(&file).take(count).map(|chunk| sheets.take(chunk)).count() < count {
            return Err(io::Error::other("it has changed"));
        }
        if commit.format < FORMAT {
            sheets.upgrade(&commit);
            commit.agreed_rules = 0;
        }
        Ok(Self { commit, closing, sheets, shelf: VolumeFolder::beside(path) })
    }

    pub fn fitting(self, layout: Layout) -> io::Result<Self> {
        layout
            .fits(self.commit.network)
            .then_some(self)
            .ok_or_else(|| io::Error::other("it is for another network"))
    }

    /// Fills a new file. After an error that file must not be used.
    pub(crate) fn restore(self, region: &Region, layout: Layout) -> io::Result<()> {
        let (header, Self { commit, closing, sheets, .. }) = (region.header(), &self);
        let hosts = sheets.get(Sheet::Hosts).as_chunks::<4>().0.iter().filter(|row| row[0] != 0);
        region.hosts().reserve(hosts.clone().count());
        for row in hosts {
            let entry = region.host_entry(Fingerprint::from_hash(row[0]))?;
            entry.words().into_iter().zip(row).for_each(|(word, &value)| word.store(value, Relaxed));
        }
        fill(region.open_former_words(sheets.get(Sheet::FormerIndex).len())?, sheets.get(Sheet::FormerIndex));
        fill(&header.nobody, &commit.nobody);
        header.confirmation.agreed_rules.store(commit.agreed_rules, Relaxed);
        header.skipped_until.store(closing.skipped_until.as_nanos(), Relaxed);
        header.bookmark.set_positions(self.restore_tables(&region.tables, layout).iter().copied());
        header.bookmark.table.store(commit.table, Relaxed);
        Ok(())
    }

    /// Fills tables that nobody has used yet, and returns the positions up to which they have every purge.
    pub fn restore_tables(&self, tables: &Tables, layout: Layout) -> &[u64] {
        let Self { commit, closing, sheets, .. } = self;
        thread::scope(|scope| {
            scope.spawn(|| self.restore_ledger(tables.ledger(), layout.quota.ledger_bytes));
            tables.restore(sheets.get(Sheet::Slots).as_chunks().0, closing.swept_before, closing.ended);
        });
        tables.epochs().inherit(&commit.ancestors, closing.ended, boot_time());
        tables.open_ledger();
        &commit.positions
    }

    /// The floor rises over each volume that is damaged or missing, or for which there is no room.
    fn restore_ledger(&self, ledger: Ledger<'_>, mut room: usize) {
        let (open, mut sealed) = (self.sheets.get(Sheet::OpenVolume), self.closing.sealed.clone());
        sealed.sort_by_key(|volume| Reverse(volume.date));
        let sealed = sealed.iter().map(|volume| (Some(volume.edition), volume.words, volume.date));
        let saved =
            (!open.is_empty()).then_some((None, open.len(), self.closing.ended)).into_iter().chain(sealed);
        ledger.raise_floor(self.closing.floor);
        let mut editions = Vec::new();
        thread::scope(|scope| {
            for (edition, length, date) in saved {
                let blank =
                    room.checked_sub(8 * length).and_then(|_| ledger.blank_volume(editions.len(), length));
                let Some(words) = blank else { return ledger.raise_floor(date) };
                room -= 8 * length;
                editions.push(edition);
                scope.spawn(move || match edition {
                    Some(edition) => {
                        self.shelf.get(edition, words).unwrap_or_else(|_| ledger.raise_floor(date))
                    }
                    None => fill(words, open),
                });
            }
        });
        editions.into_iter().for_each(|edition| ledger.shelve(edition));
    }
}
