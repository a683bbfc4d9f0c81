//! The parts of the shared file that are added at its end as the gate grows. Only the agent adds them.

use std::fs::File;
use std::io;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Acquire, Release};

use larkspur_gate::raw::{Arena, PARTS};
use parking_lot::Mutex;
use rustix::fs::{FallocateFlags, fallocate, fstatvfs};

use crate::mapping::{HUGE_PAGE_BYTES, Mapping};

/// Every process maps this much, so that none need map the file again when it grows.
pub const MAX_FILE_BYTES: usize = 32 << 30;
/// The tables leave this much of the file system to others, or a quarter of it if that is less.
const LEFT_FREE_BYTES: u64 = 256 << 20;
const PAGE_BYTES: usize = 4096;
const ALL_PARTS: usize = PARTS + 16;
/// The header has the first page, and the list of parts the second.
pub const CONTENTS_END: usize = 2 * PAGE_BYTES;

/// Each part's offset, and its length in words. The length is written last.
type PartOffsets = [[AtomicU64; 2]; ALL_PARTS];

pub struct FileArena {
    map: Mapping,
    /// `None` in a cache.
    file: Option<Mutex<File>>,
}

/// With holes, a full file system would kill the cache with SIGBUS.
pub fn allocate(file: &File, offset: usize, bytes: usize) -> io::Result<()> {
    Ok(fallocate(file, FallocateFlags::empty(), offset as u64, bytes as u64)?)
}

impl FileArena {
    /// The file must reach [`CONTENTS_END`].
    pub fn of(file: File, may_grow: bool) -> io::Result<Self> {
        Ok(Self { map: Mapping::of(&file, MAX_FILE_BYTES)?, file: may_grow.then(|| file.into()) })
    }

    /// `T` is made of atomics alone.
    pub fn array<T>(&self, offset: usize, length: usize) -> &[T] {
        assert!(offset + length * size_of::<T>() <= MAX_FILE_BYTES && offset.is_multiple_of(align_of::<T>()));
        // SAFETY: the range is mapped and aligned. Any bits are valid in atomics, whoever else writes them.
        unsafe { std::slice::from_raw_parts(self.map.start().add(offset).cast(), length) }
    }

    /// A part, as rows of such a type.
    pub fn rows<T>(&self, number: usize) -> &[T] {
        let [offset, words] = &self.contents()[number];
        let bytes = words.load(Acquire) as usize * 8;
        self.array(offset.load(Acquire) as usize, bytes / size_of::<T>())
    }

    fn contents(&self) -> &PartOffsets {
        &self.array(PAGE_BYTES, 1)[0]
    }

    /// Where its last part ends.
    pub fn end(&self) -> u64 {
        let end = |[offset, words]: &[AtomicU64; 2]| {
            words.load(Acquire).saturating_mul(8).saturating_add(offset.load(Acquire))
        };
        self.contents().iter().map(end).max().unwrap_or(0)
    }

    /// Returns where it begins.
    fn extend(file: &File, bytes: usize, may_fill: bool) -> io::Result<usize> {
        let (system, unit) =
            (fstatvfs(file)?, if bytes < HUGE_PAGE_BYTES { PAGE_BYTES } else { HUGE_PAGE_BYTES });
        let offset = (file.metadata()?.len() as usize).next_multiple_of(unit);
        let left = (system.f_bavail * system.f_frsize).saturating_sub(bytes as u64);
        let is_greedy = !may_fill && left < LEFT_FREE_BYTES.min(system.f_blocks * system.f_frsize / 4);
        if is_greedy || offset + bytes > MAX_FILE_BYTES {
            return Err(io::ErrorKind::StorageFull.into());
        }
        allocate(file, offset, bytes).map(|()| offset)
    }
}

impl Arena for FileArena {
    fn part(&self, number: usize) -> &[AtomicU64] {
        self.rows(number)
    }

    fn open(&self, number: usize, words: usize) -> bool {
        let file = self.file.as_ref().filter(|_| self.part(number).is_empty()).map(Mutex::lock);
        if let Some(file) = file.filter(|_| self.part(number).is_empty())
            // The gate cannot do without its own parts, or the first of the tables'.
            && let Ok(offset) = Self::extend(&file, words * 8, number >= PARTS || words * 8 <= HUGE_PAGE_BYTES)
        {
            self.contents()[number][0].store(offset as u64, Release);
            self.contents()[number][1].store(words as u64, Release);
            drop(file);
            self.map.use_huge_pages(offset, words * 8 / HUGE_PAGE_BYTES * HUGE_PAGE_BYTES);
        }
        !self.part(number).is_empty()
    }
}
