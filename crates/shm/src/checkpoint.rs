//! The gate on disk, so that it outlives a reboot. docs/restarts.md argues why that is safe.
//!
//! A checkpoint stops nobody. It notes the bookmark and the time, appends each block of hosts and then of slots that
//! differs from what the file has, and ends with a commit. So the blocks show at least all that the commit claims.

use std::fs::{self, File};
use std::hash::BuildHasher;
use std::io::{self, Seek};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};

use larkspur_clock::boot_time;
use larkspur_types::Time;
use rustc_hash::FxBuildHasher;
use serde::{Deserialize, Serialize};

use crate::chunks::{self, Appender};
use crate::hosts::{HostEntry, Hosts};
use crate::index::Slot;
use crate::region::{Layout, Region};

/// Changes with the meaning of anything in a checkpoint, or of a stamp.
const FORMAT: u32 = 1;
/// Each block costs the agent eight bytes of memory, and is written whole if any of it changes.
const BLOCK_ROWS: usize = 4;
const CHUNK_BLOCKS: usize = 4096;
/// The file is written afresh when it has grown by its first length, and this much more.
const SLACK_BYTES: u64 = 4 << 20;

/// A block's number, and its rows.
type Block<const WORDS: usize> = (u32, [[u64; WORDS]; BLOCK_ROWS]);

#[derive(Serialize, Deserialize)]
enum Chunk {
    Hosts(Vec<Block<4>>),
    Slots(Vec<Block<3>>),
    /// With a time after every purge in the blocks.
    Commit(Commit, Time),
    AnnexedHosts(Vec<Block<4>>),
}

/// The gate's header as a checkpoint begins.
#[derive(Serialize, Deserialize)]
pub struct Commit {
    format: u32,
    identity: [u64; 2],
    nobody: [u64; 2],
    positions: Vec<u64>,
    table: u64,
    ancestors: Vec<(u64, Time)>,
}

impl Commit {
    pub(crate) fn of(region: &Region) -> Self {
        let header = region.header();
        Self {
            format: FORMAT,
            identity: region.identity(),
            nobody: header.nobody.each_ref().map(|word| word.load(Relaxed)),
            positions: header.bookmark.positions(),
            table: header.bookmark.table.load(Relaxed),
            ancestors: region.lineage().bequest(),
        }
    }
}

/// Writes a gate's checkpoints to one file.
pub struct Checkpoints {
    region: Arc<Region>,
    path: PathBuf,
    /// `None` until the first checkpoint, and after a failure.
    journal: Option<Journal>,
}

/// The extension of a file that is being written. No operator's file is named so, and a leftover is overwritten.
pub(crate) const DRAFT: &str = "larkspur-draft";

struct Journal {
    file: Appender,
    full_at_bytes: u64,
    /// A hash of each block as the file has it. Workers could be killed before they flagged a block as changed.
    hosts: Vec<u64>,
    annexed_hosts: Vec<u64>,
    slots: Vec<u64>,
}

impl Checkpoints {
    pub(crate) fn new(region: Arc<Region>, path: PathBuf) -> Self {
        Self { region, path, journal: None }
    }

    /// Returns how many bytes it wrote. If it fails or is cut short, the last checkpoint stands.
    pub fn save(&mut self, commit: Commit) -> io::Result<u64> {
        let is_in_use = |it: &Journal| it.file.bytes < it.full_at_bytes && it.file.is_at(&self.path);
        if let Some(mut journal) = self.journal.take().filter(is_in_use) {
            let before = journal.file.bytes;
            journal.append(&self.region, commit)?;
            return Ok(self.journal.insert(journal).file.bytes - before);
        }
        // A mistyped path must not cost another file.
        File::open(&self.path).iter().try_for_each(chunks::check_magic)?;
        let draft = self.path.with_added_extension(DRAFT);
        let file = File::options().write(true).create(true).truncate(true).mode(0o600).open(&draft)?;
        let mut journal = Journal {
            file: Appender::new(file)?,
            full_at_bytes: 0,
            hosts: vec![hash(&[[0; 4]; BLOCK_ROWS]); self.region.hosts().first.len() / BLOCK_ROWS],
            annexed_hosts: Vec::new(),
            slots: vec![hash(&[[0; 3]; BLOCK_ROWS]); self.region.index().slots.len() / BLOCK_ROWS],
        };
        journal.append(&self.region, commit).inspect_err(|_| _ = fs::remove_file(&draft))?;
        journal.full_at_bytes = 2 * journal.file.bytes + SLACK_BYTES;
        fs::rename(draft, &self.path)?;
        File::open(self.path.with_file_name("."))?.sync_all()?;
        Ok(self.journal.insert(journal).file.bytes)
    }
}

impl Journal {
    fn append(&mut self, region: &Region, commit: Commit) -> io::Result<()> {
        // Hosts come first, so that the slots have the purge that ended each change in them.
        let Hosts { first, annexes } = region.hosts();
        self.annexed_hosts.resize(annexes.len() / BLOCK_ROWS, hash(&[[0; 4]; BLOCK_ROWS]));
        let hosts = (changes(first, HostEntry::words, &mut self.hosts).map(Chunk::Hosts))
            .chain(changes(annexes, HostEntry::words, &mut self.annexed_hosts).map(Chunk::AnnexedHosts));
        let slots = changes(region.index().slots, Slot::words, &mut self.slots).map(Chunk::Slots);
        hosts.chain(slots).try_for_each(|chunk| self.file.append(&chunk))?;
        self.file.append(&Chunk::Commit(commit, region.lineage().time(boot_time())))?;
        self.file.sync()
    }
}

fn hash<const WORDS: usize>(rows: &[[u64; WORDS]; BLOCK_ROWS]) -> u64 {
    FxBuildHasher.hash_one(rows)
}

/// The blocks that differ from their `hashes`, a chunk at a time.
fn changes<Row, const WORDS: usize>(
    rows: &[Row],
    words: impl Fn(&Row) -> [&AtomicU64; WORDS],
    hashes: &mut [u64],
) -> impl Iterator<Item = Vec<Block<WORDS>>> {
    let mut changed =
        (0..).zip(rows.as_chunks().0).zip(hashes).filter_map(move |((number, block), saved)| {
            let block =
                <[Row; BLOCK_ROWS]>::each_ref(block).map(|row| words(row).map(|word| word.load(SeqCst)));
            let hash = hash(&block);
            (std::mem::replace(saved, hash) != hash).then_some((number, block))
        });
    std::iter::from_fn(move || {
        Some(changed.by_ref().take(CHUNK_BLOCKS).collect::<Vec<_>>()).filter(|blocks| !blocks.is_empty())
    })
}

/// The last whole checkpoint in a file.
pub(crate) struct Saved {
    file: File,
    /// How many come before its commit.
    chunks: usize,
    commit: Commit,
    ended: Time,
}

impl Saved {
    pub fn open(path: &Path) -> io::Result<Self> {
        let file = File::open(path)?;
        chunks::check_magic(&file)?;
        let commits = chunks::read(&file).enumerate().filter_map(|(number, chunk)| match chunk {
            Chunk::Commit(commit, ended) => Some((number, commit, ended)),
            _ => None,
        });
        let last = commits.last().filter(|(_, commit, _)| commit.format == FORMAT);
        let (chunks, commit, ended) =
            last.ok_or_else(|| io::Error::other("it is damaged, or in another format"))?;
        Ok(Self { file, chunks, commit, ended })
    }

    pub fn fitting(self, layout: Layout) -> io::Result<Self> {
        let fits = layout.fits(self.commit.identity);
        fits.then_some(self).ok_or_else(|| io::Error::other("it is for another network or size of index"))
    }

    /// Fills a new file. After an error that file must not be used.
    pub fn restore(mut self, region: &Region, gate: &File) -> io::Result<()> {
        let (header, index, changed) =
            (region.header(), region.index(), || io::Error::other("it has changed"));
        self.file.rewind()?;
        chunks::check_magic(&self.file)?;
        let mut chunks = chunks::read(&self.file);
        for _ in 0..self.chunks {
            match chunks.next().ok_or_else(changed)? {
                Chunk::Hosts(blocks) => put(region.hosts().first, HostEntry::words, blocks),
                Chunk::AnnexedHosts(blocks) => {
                    let rows = blocks.last().map_or(0, |&(number, _)| (number as usize + 1) * BLOCK_ROWS);
                    while region.hosts().annexes.len() < rows {
                        region.open_annex(gate)?;
                    }
                    put(region.hosts().annexes, HostEntry::words, blocks);
                }
                Chunk::Slots(blocks) => put(index.slots, Slot::words, blocks),
                Chunk::Commit(..) => {}
            }
        }
        index.counts.keys.store(index.slots.iter().filter(|slot| slot.is_used()).count() as u64, Relaxed);
        header.nobody.iter().zip(self.commit.nobody).for_each(|(word, value)| word.store(value, Relaxed));
        header.bookmark.set_positions(self.commit.positions);
        header.bookmark.table.store(self.commit.table, Relaxed);
        region.lineage().inherit(&self.commit.ancestors, self.ended);
        Ok(())
    }
}

fn put<Row, const WORDS: usize>(
    rows: &[Row],
    words: impl Fn(&Row) -> [&AtomicU64; WORDS],
    blocks: Vec<Block<WORDS>>,
) {
    for (number, block) in blocks {
        let words = rows.iter().skip(number as usize * BLOCK_ROWS).flat_map(&words);
        words.zip(block.as_flattened()).for_each(|(word, &value)| word.store(value, Relaxed));
    }
}
