//! Keeps an intake's [`VoteRecord`] in shared memory, which outlives the process and not the boot.
//!
//! The file is `[length: u16][checksum: u64][record]`, little-endian. The checksum is seeded with the boot ID, so a file
//! that something has carried across a boot proves nothing.

use std::fs::{self, File};
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use larkspur_protocol::VoteRecord;
use rustix::fs::OFlags;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

/// Unlike a service's private `/tmp` and its runtime folder, this is not emptied when the service stops.
const SHARED_MEMORY: &str = "/dev/shm";
const BOOT_ID: &str = "/proc/sys/kernel/random/boot_id";
/// Within one page, so that a process which is killed has written all of it or none.
const FILE_BYTES: usize = 1024;
const HEADER_BYTES: usize = 10;

pub struct VoteFile {
    path: PathBuf,
    file: File,
    boot: u64,
}

impl VoteFile {
    /// Where the record of a data folder lies. Deleting it while the intake is stopped has the effect of a reboot.
    pub fn path_for(data: &Path) -> io::Result<PathBuf> {
        let folder = xxh3_64(data.canonicalize()?.as_os_str().as_bytes());
        Ok(Path::new(SHARED_MEMORY).join(format!("larkspur-votes-{folder:016x}")))
    }

    /// Call it with the data folder locked. Returns the last process's record too, if this boot has one.
    pub fn open(data: &Path) -> io::Result<(Self, Option<VoteRecord>)> {
        let (path, boot) = (Self::path_for(data)?, xxh3_64(&fs::read(BOOT_ID)?));
        let mut options = File::options();
        options.read(true).write(true).create(true).mode(0o600).custom_flags(OFlags::NOFOLLOW.bits() as i32);
        let file = options.open(&path)?;
        // Any user can create a file here. One that this process does not keep up must not be left for a later one.
        if file.metadata()?.uid() != rustix::process::geteuid().as_raw() {
            _ = fs::remove_file(&path);
            return Err(io::Error::other(format!("{} was another user's", path.display())));
        }
        let mut bytes = [0; FILE_BYTES];
        let record = file.read_exact_at(&mut bytes, 0).ok().and_then(|()| decode(&bytes, boot));
        Ok((Self { path, file, boot }, record))
    }

    /// Replaces the record. On a failure the file is deleted, since an outdated record could vouch for an outdated
    /// disk.
    pub fn write(&self, record: Option<&VoteRecord>) -> io::Result<()> {
        let mut bytes = [0; FILE_BYTES];
        if let Some(record) = record {
            let (header, rest) = bytes.split_at_mut(HEADER_BYTES);
            let body = postcard::to_slice(record, rest).expect("the largest record fits");
            header[..2].copy_from_slice(&(body.len() as u16).to_le_bytes());
            header[2..].copy_from_slice(&xxh3_64_with_seed(body, self.boot).to_le_bytes());
        }
        self.file.write_all_at(&bytes, 0).inspect_err(|_| _ = fs::remove_file(&self.path))
    }
}

fn decode(bytes: &[u8], boot: u64) -> Option<VoteRecord> {
    let (&length, rest) = bytes.split_first_chunk()?;
    let (&checksum, rest) = rest.split_first_chunk()?;
    let body = rest.get(..u16::from_le_bytes(length).into())?;
    postcard::from_bytes(body).ok().filter(|_| xxh3_64_with_seed(body, boot) == u64::from_le_bytes(checksum))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_record_counts_only_for_its_own_folder_and_boot_and_until_it_is_withdrawn() {
        let [own, other] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let record: VoteRecord = postcard::from_bytes(&[0; 64]).unwrap();
        let found = |folder: &Path| VoteFile::open(folder).unwrap().1;
        let (mut file, first) = VoteFile::open(own.path()).unwrap();
        assert_eq!(first, None);
        file.write(Some(&record)).unwrap();
        assert_eq!([found(own.path()), found(other.path())], [Some(record.clone()), None]);
        file.write(None).unwrap();
        assert_eq!(found(own.path()), None);
        file.boot += 1;
        file.write(Some(&record)).unwrap();
        assert_eq!(found(own.path()), None);
        [own, other].iter().for_each(|it| fs::remove_file(VoteFile::path_for(it.path()).unwrap()).unwrap());
    }
}
