//! The ledger's sealed volumes on disk, in a folder beside the checkpoint. Each is written once, under its edition: its
//! words, and a CRC-32.

use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::path::{Path, PathBuf};
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Acquire, Relaxed};

use larkspur_gate::raw::Volume;

use crate::chunks::DRAFT;

const EXTENSION: &str = "volume";
const WORDS_AT_ONCE: usize = 1 << 15;

pub struct VolumeFolder(PathBuf);

impl VolumeFolder {
    pub fn beside(checkpoint: &Path) -> Self {
        Self(checkpoint.with_added_extension("ledger"))
    }

    fn path(&self, edition: u64) -> PathBuf {
        self.0.join(format!("{edition:016x}.{EXTENSION}"))
    }

    /// Returns how many bytes it wrote. One that is cleared meanwhile does no harm, since the floor has risen over it.
    pub fn put(&self, volume: &Volume<'_>) -> io::Result<u64> {
        let (path, draft) = (self.path(volume.edition), self.0.join(DRAFT));
        if path.exists() {
            return Ok(0);
        }
        fs::create_dir_all(&self.0)?;
        let write = || {
            let (mut file, mut crc) = (File::create(&draft)?, crc32fast::Hasher::new());
            for words in volume.words.chunks(WORDS_AT_ONCE) {
                let bytes = Vec::from_iter(words.iter().map(|word| word.load(Acquire).to_le_bytes()));
                crc.update(bytes.as_flattened());
                file.write_all(bytes.as_flattened())?;
            }
            file.write_all(&crc.finalize().to_le_bytes())?;
            file.sync_data()
        };
        write().inspect_err(|_| _ = fs::remove_file(&draft))?;
        fs::rename(draft, path)?;
        File::open(&self.0)?.sync_all()?;
        Ok(size_of_val(volume.words) as u64)
    }

    /// After an error the words are all zeros.
    pub fn get(&self, edition: u64, words: &[AtomicU64]) -> io::Result<()> {
        let (mut file, mut crc) = (File::open(self.path(edition))?, crc32fast::Hasher::new());
        let (mut buffer, mut sum) = (vec![[0; 8]; WORDS_AT_ONCE], [0; 4]);
        let read = || {
            for words in words.chunks(WORDS_AT_ONCE) {
                let bytes = &mut buffer[..words.len()];
                file.read_exact(bytes.as_flattened_mut())?;
                crc.update(bytes.as_flattened());
                words
                    .iter()
                    .zip(bytes)
                    .for_each(|(word, bytes)| word.store(u64::from_le_bytes(*bytes), Relaxed));
            }
            file.read_exact(&mut sum)?;
            (sum == crc.finalize().to_le_bytes()).then_some(()).ok_or(io::ErrorKind::InvalidData.into())
        };
        read().inspect_err(|_| words.iter().for_each(|word| word.store(0, Relaxed)))
    }

    /// Deletes the others, as far as it can.
    pub fn retain(&self, editions: impl Iterator<Item = u64>) {
        let kept = Vec::from_iter(editions.map(|edition| self.path(edition)));
        for path in fs::read_dir(&self.0).into_iter().flatten().flatten().map(|entry| entry.path()) {
            if path.extension().is_some_and(|it| it == EXTENSION) && !kept.contains(&path) {
                _ = fs::remove_file(path);
            }
        }
    }
}
