//! A file of checksummed chunks, of which any intact prefix can be read.
//!
//! It begins with [`MAGIC`]. A chunk is its length and a CRC-32 of all chunks so far, each in four bytes, and then Postcard.

use std::fs::{self, File, Metadata};
use std::io::{self, BufReader, Read, Write};
use std::iter;
use std::path::Path;

use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::file_id::FileId;

/// The extension of a file that is being written. No operator's file is named so, and a leftover is overwritten.
pub const DRAFT: &str = "larkspur-draft";
const MAGIC: &[u8] = b"larkspur checkpoint\n";
/// A longer length is damage.
const MAX_CHUNK_BYTES: u32 = 16 << 20;

pub struct Appender {
    file: File,
    crc: crc32fast::Hasher,
    pub bytes: u64,
}

impl Appender {
    /// `file` is empty.
    pub fn new(mut file: File) -> io::Result<Self> {
        file.write_all(MAGIC)?;
        Ok(Self { file, crc: crc32fast::Hasher::new(), bytes: MAGIC.len() as u64 })
    }

    pub fn append(&mut self, value: &impl Serialize) -> io::Result<()> {
        let body = postcard::to_stdvec(value).map_err(io::Error::other)?;
        self.crc.update(&body);
        let head = [body.len() as u32, self.crc.clone().finalize()].map(u32::to_le_bytes);
        let chunk = [head.as_flattened(), &body].concat();
        self.bytes += chunk.len() as u64;
        self.file.write_all(&chunk)
    }

    /// False once the file has been deleted or replaced.
    pub fn is_at(&self, path: &Path) -> bool {
        let identity = |found: io::Result<Metadata>| found.map(|it| FileId::of(&it)).ok();
        identity(fs::metadata(path)).is_some_and(|named| Some(named) == identity(self.file.metadata()))
    }

    pub fn sync(&self) -> io::Result<()> {
        self.file.sync_data()
    }
}

/// Reads past the magic, or as much of it as a torn file has.
pub fn check_magic(file: impl Read) -> io::Result<()> {
    let mut start = Vec::new();
    file.take(MAGIC.len() as u64).read_to_end(&mut start)?;
    let refusal = || io::Error::other("it is not a checkpoint: delete it, or name another file");
    MAGIC.starts_with(&start).then_some(()).ok_or_else(refusal)
}

/// Call it after [`check_magic`]. Ends at the first chunk that is torn, damaged or out of place.
pub fn read<T: DeserializeOwned>(file: &File) -> impl Iterator<Item = T> {
    let (mut file, mut crc) = (BufReader::new(file), crc32fast::Hasher::new());
    iter::from_fn(move || {
        let mut head = [[0; 4]; 2];
        file.read_exact(head.as_flattened_mut()).ok()?;
        let [length, sum] = head.map(u32::from_le_bytes);
        let mut body = vec![0; (length <= MAX_CHUNK_BYTES).then_some(length as usize)?];
        file.read_exact(&mut body).ok()?;
        crc.update(&body);
        (crc.clone().finalize() == sum).then(|| postcard::from_bytes(&body).ok())?
    })
}
