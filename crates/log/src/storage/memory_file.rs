//! One simulated file: what a reader sees, and how the disk beneath differs from that.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

/// Copies of a file share their pages until one of them writes.
const PAGE_BYTES: usize = 32 << 10;
const SECTOR_BYTES: usize = 512;

#[derive(Clone, Default)]
pub struct MemoryFile {
    /// All zeros beyond `size`.
    pages: Vec<Arc<[u8; PAGE_BYTES]>>,
    size: usize,
    synced_size: usize,
    /// The sectors that differ on disk, by offset.
    stale: BTreeMap<usize, StaleSector>,
}

#[derive(Clone)]
struct StaleSector {
    on_disk: Box<[u8; SECTOR_BYTES]>,
    /// A failed sync clears this without writing, as Linux does. Later syncs then pass it by.
    is_dirty: bool,
}

/// Cuts `range` at each multiple of `unit`.
fn pieces(range: Range<usize>, unit: usize) -> impl Iterator<Item = Range<usize>> {
    (range.start / unit..range.end.div_ceil(unit))
        .map(move |index| range.start.max(index * unit)..range.end.min((index + 1) * unit))
        .filter(|piece| !piece.is_empty())
}

impl MemoryFile {
    pub fn size(&self) -> usize {
        self.size
    }

    pub fn read(&self, offset: usize, buffer: &mut [u8]) {
        for piece in pieces(offset..offset + buffer.len(), PAGE_BYTES) {
            let page = &self.pages[piece.start / PAGE_BYTES][piece.start % PAGE_BYTES..];
            buffer[piece.start - offset..piece.end - offset].copy_from_slice(&page[..piece.len()]);
        }
    }

    pub fn write(&mut self, offset: usize, bytes: &[u8]) {
        self.size = self.size.max(offset + bytes.len());
        self.pages.resize_with(self.pages.len().max(self.size.div_ceil(PAGE_BYTES)), || [0; _].into());
        for piece in pieces(offset..offset + bytes.len(), SECTOR_BYTES) {
            let start = piece.start - piece.start % SECTOR_BYTES;
            let mut on_disk = Box::new([0; SECTOR_BYTES]);
            self.read(start, &mut *on_disk);
            self.stale.entry(start).or_insert(StaleSector { on_disk, is_dirty: true }).is_dirty = true;
        }
        self.overwrite(offset, bytes);
    }

    /// Changes bytes behind the file system's back.
    pub fn overwrite(&mut self, offset: usize, bytes: &[u8]) {
        for piece in pieces(offset..offset + bytes.len(), PAGE_BYTES) {
            let page =
                &mut Arc::make_mut(&mut self.pages[piece.start / PAGE_BYTES])[piece.start % PAGE_BYTES..];
            page[..piece.len()].copy_from_slice(&bytes[piece.start - offset..piece.end - offset]);
        }
    }

    pub fn truncate(&mut self, size: usize) {
        self.write(size, &vec![0; self.size.saturating_sub(size)]);
        self.size = size;
    }

    pub fn sync(&mut self) {
        self.stale.retain(|_, sector| !sector.is_dirty);
        self.synced_size = self.size;
    }

    pub fn fail_sync(&mut self) {
        self.stale.values_mut().for_each(|sector| sector.is_dirty = false);
    }

    /// Makes the disk match what a reader sees.
    pub fn settle(&mut self) {
        self.stale.clear();
        self.synced_size = self.size;
    }

    /// Unsynced sectors reach the disk in any order, and one may be cut short.
    pub fn lose_power(&mut self, random: &mut fastrand::Rng) {
        let written_chance = [0.0, 0.5, 0.9, 1.0][random.usize(..4)];
        for (offset, sector) in std::mem::take(&mut self.stale) {
            let written_bytes = match sector.is_dirty && random.f64() < written_chance {
                true if random.u8(..8) == 0 => random.usize(..SECTOR_BYTES),
                true => SECTOR_BYTES,
                false => 0,
            };
            self.overwrite(offset + written_bytes, &sector.on_disk[written_bytes..]);
        }
        let (least, most) = (self.size.min(self.synced_size), self.size.max(self.synced_size));
        let size = [least, most, random.usize(least..=most)][random.usize(..3)];
        self.overwrite(size, &vec![0; most - size]);
        self.size = size;
        self.settle();
    }
}
