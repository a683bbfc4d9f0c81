//! One file of a fixed size: a header, a hash table, and a ring of records in which the newest overwrite the oldest.
//!
//! Nothing is kept in memory or scanned at the start, and no write needs to reach the disk before another. The table only
//! says where to look, and a record counts only if its checksum holds for this file and this position.

use std::fs::File;
use std::io::{self, ErrorKind, IoSliceMut};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use rustix::fs::{Advice, FallocateFlags, fadvise, fallocate};
use rustix::io::{ReadWriteFlags, preadv2};
use xxhash_rust::xxh3::{Xxh3, xxh3_64_with_seed};

/// Seeds the header's checksum. A file of another format, of this module or of its records, is begun afresh.
const FORMAT: u64 = 1;
const HEADER_BYTES: u64 = 4096;
const BUCKET_BYTES: usize = 512;
const ENTRY_BYTES: usize = 16;
pub const SEALED_BYTES: usize = 32;

pub struct DiskRing {
    file: File,
    /// A random number, drawn when the file is begun. It seeds the checksums.
    pub id: u64,
    buckets: u64,
    capacity: u64,
    /// The position of the next record. Positions go on rising from one lap to the next.
    pub head: AtomicU64,
}

/// Where a record lies. The length of a free entry is zero.
#[derive(Clone, Copy)]
pub struct RingEntry {
    position: u64,
    pub length: u32,
    tag: u32,
}

#[derive(Clone, Copy, PartialEq)]
pub enum MayBlock {
    /// Fail unless the kernel has the bytes in its cache.
    No,
    Yes,
}

/// Three words and their checksum.
pub fn seal(words: [u64; 3], seed: u64) -> Vec<u8> {
    let words = words.map(u64::to_le_bytes);
    [words.as_flattened(), &xxh3_64_with_seed(words.as_flattened(), seed).to_le_bytes()].concat()
}

pub fn unseal(bytes: &[u8], seed: u64) -> Option<[u64; 3]> {
    let words = bytes.as_chunks().0.first_chunk()?.map(u64::from_le_bytes);
    (seal(words, seed) == bytes).then_some(words)
}

/// Creates the file if need be, and holds it against other processes.
pub fn open_locked(path: &Path) -> io::Result<File> {
    path.parent().map_or(Ok(()), std::fs::create_dir_all)?;
    let file = File::options().read(true).write(true).create(true).truncate(false).mode(0o600).open(path)?;
    file.try_lock()?;
    Ok(file)
}

impl DiskRing {
    pub fn open(path: &Path, bytes: u64) -> io::Result<Self> {
        // An entry for each 512 bytes of a small disk, and for each 8 KiB of a large one.
        let entries = (bytes / 512).min(1 << 24).max(bytes >> 13);
        let buckets = entries / (BUCKET_BYTES / ENTRY_BYTES) as u64;
        let capacity = bytes - HEADER_BYTES - buckets * BUCKET_BYTES as u64;
        let (file, mut header) = (open_locked(path)?, [0; SEALED_BYTES]);
        fadvise(&file, 0, None, Advice::Random)?;
        let saved = file.read_exact_at(&mut header, 0).ok().and_then(|()| unseal(&header, FORMAT));
        let [id, _, head] = saved.filter(|&[_, size, _]| size == bytes).unwrap_or_default();
        let ring = Self { file, id, buckets, capacity, head: head.into() };
        if id == 0 { ring.emptied() } else { Ok(ring) }
    }

    /// Begins the file afresh under a new `id`, so that no old record can be read again even if its bytes come back.
    pub fn emptied(self) -> io::Result<Self> {
        let ring = Self { id: larkspur_gate::raw::random(), head: 0.into(), ..self };
        ring.file.set_len(0)?;
        // Records can make do with less room than they were promised, but the table cannot.
        fallocate(&ring.file, FallocateFlags::empty(), 0, ring.offset_of(0))?;
        ring.write_header()?;
        Ok(ring)
    }

    fn write_header(&self) -> io::Result<()> {
        let words = [self.id, self.offset_of(0) + self.capacity, self.head.load(Relaxed)];
        self.file.write_all_at(&seal(words, FORMAT), 0)
    }

    /// How far the head may be ahead of the journal's note of it.
    pub fn stride(&self) -> u64 {
        self.capacity / 64
    }

    pub fn sync(&self) -> io::Result<()> {
        self.file.sync_data()
    }

    fn offset_of(&self, position: u64) -> u64 {
        HEADER_BYTES + self.buckets * BUCKET_BYTES as u64 + position % self.capacity
    }

    fn read_at(&self, bytes: &mut [u8], offset: u64, wait: MayBlock) -> io::Result<()> {
        if wait == MayBlock::Yes {
            return self.file.read_exact_at(bytes, offset);
        }
        let count = preadv2(&self.file, &mut [IoSliceMut::new(bytes)], offset, ReadWriteFlags::NOWAIT)?;
        if count == bytes.len() { Ok(()) } else { Err(ErrorKind::WouldBlock.into()) }
    }

    /// The entries that may be for this hash, each with its offset.
    fn bucket(
        &self,
        hash: u64,
        wait: MayBlock,
    ) -> io::Result<[(RingEntry, u64); BUCKET_BYTES / ENTRY_BYTES]> {
        let (offset, mut bytes) =
            (HEADER_BYTES + (hash >> 32) % self.buckets * BUCKET_BYTES as u64, [0; BUCKET_BYTES]);
        self.read_at(&mut bytes, offset, wait)?;
        Ok(std::array::from_fn(|place| {
            let bits = u128::from_le_bytes(bytes.as_chunks().0[place]);
            let entry =
                RingEntry { position: bits as u64, length: (bits >> 64) as u32, tag: (bits >> 96) as u32 };
            (entry, offset + (place * ENTRY_BYTES) as u64)
        }))
    }

    fn written_since(&self, entry: RingEntry) -> u64 {
        self.head.load(Relaxed).saturating_sub(entry.position)
    }

    pub fn is_near_its_end(&self, entry: RingEntry) -> bool {
        self.written_since(entry) > self.capacity / 4 * 3
    }

    /// The latest record that was written under this hash, or under one much like it.
    pub fn find(&self, hash: u64, wait: MayBlock) -> io::Result<Option<RingEntry>> {
        let is_live = |entry: RingEntry| entry.length > 0 && self.written_since(entry) <= self.capacity;
        Ok(self.bucket(hash, wait)?.iter().map(|it| it.0).find(|&it| it.tag == hash as u32 && is_live(it)))
    }

    /// Fills a buffer of the entry's length, and cuts off the checksum.
    pub fn read(&self, entry: RingEntry, bytes: &mut Vec<u8>, wait: MayBlock) -> io::Result<()> {
        self.read_at(bytes, self.offset_of(entry.position), wait)?;
        let (record, sum) = bytes.split_last_chunk().ok_or(ErrorKind::InvalidData)?;
        if xxh3_64_with_seed(record, self.id ^ entry.position) != u64::from_le_bytes(*sum) {
            return Err(io::Error::new(ErrorKind::InvalidData, "a record is damaged"));
        }
        bytes.truncate(record.len());
        Ok(())
    }

    /// Appends one record, to be found under each of the hashes. Only one thread may call it.
    pub fn append(&self, hashes: &[u64], parts: &[&[u8]]) -> io::Result<()> {
        let length = parts.iter().map(|part| part.len() as u64).sum::<u64>() + 8;
        if length > self.capacity.min(u32::MAX.into()) {
            return Ok(());
        }
        let head = self.head.load(Relaxed);
        let fits = head % self.capacity + length <= self.capacity;
        let position = if fits { head } else { head.next_multiple_of(self.capacity) };
        self.head.store(position + length, Relaxed);
        self.write_header()?;
        let (mut sum, mut offset) = (Xxh3::with_seed(self.id ^ position), self.offset_of(position));
        parts.iter().for_each(|part| sum.update(part));
        for part in parts.iter().chain([&&sum.digest().to_le_bytes()[..]]) {
            self.file.write_all_at(part, offset).inspect_err(|error| {
                // On a full disk, the ring wraps round here.
                if matches!(error.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded) {
                    self.head.store((position + 1).next_multiple_of(self.capacity), Relaxed);
                }
            })?;
            offset += part.len() as u64;
        }
        hashes.iter().try_for_each(|&hash| {
            let bucket = self.bucket(hash, MayBlock::Yes)?.into_iter();
            let replaced =
                bucket.min_by_key(|(old, _)| (old.tag != hash as u32, old.length > 0, old.position));
            let bits = u128::from(position) | u128::from(length) << 64 | u128::from(hash as u32) << 96;
            self.file.write_all_at(&bits.to_le_bytes(), replaced.expect("a bucket has entries").1)
        })
    }
}
