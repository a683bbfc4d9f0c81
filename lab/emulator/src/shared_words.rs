//! Atomics in a mapped file, which the processes of one machine share. One that is killed or frozen holds no lock.

use std::fs::File;
use std::ops::Deref;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;

use anyhow::{Context, Result};
use memmap2::MmapRaw;

#[derive(Clone)]
pub(crate) struct SharedWords(Arc<MmapRaw>);

impl SharedWords {
    /// Words that the file lacks are zero.
    pub fn open(path: &Path, words: usize) -> Result<Self> {
        let open = || {
            let file = File::options().read(true).write(true).create(true).truncate(false).open(path)?;
            file.set_len((words * size_of::<u64>()) as u64)?;
            MmapRaw::map_raw(&file)
        };
        open().map(|map| Self(map.into())).with_context(|| format!("cannot open {}", path.display()))
    }
}

impl Deref for SharedWords {
    type Target = [AtomicU64];

    fn deref(&self) -> &[AtomicU64] {
        // SAFETY: the mapping is aligned and outlives this borrow, and every access to it is atomic.
        unsafe { std::slice::from_raw_parts(self.0.as_mut_ptr().cast(), self.0.len() / size_of::<u64>()) }
    }
}
