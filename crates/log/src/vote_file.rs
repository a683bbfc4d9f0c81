//! Keeps an intake's [`VoteRecord`] in shared memory, which outlives the process and not the boot.
//!
//! The file is `[length: u16][checksum: u64][record][owner]`, little-endian. The checksum is seeded with the boot ID, so a
//! file that something has carried across a boot proves nothing.
//!
//! It is named after the data folder. An intake that starts on another folder takes its record along, or the one that it
//! left behind would vouch for the former folder.

use std::fs::{self, DirEntry, File};
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use larkspur_protocol::{NetworkId, VoteRecord};
use rustix::fs::OFlags;
use rustix::process::geteuid;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

/// Unlike a service's private `/tmp` and its runtime folder, this is not emptied when the service stops.
const SHARED_MEMORY: &str = "/dev/shm";
const NAME_PREFIX: &str = "larkspur-votes-";
const BOOT_ID: &str = "/proc/sys/kernel/random/boot_id";
/// Within one page, so that a process which is killed has written all of it or none.
const FILE_BYTES: usize = 1024;
const HEADER_BYTES: usize = 10;

/// Which intake a record belongs to, wherever its folder is.
#[derive(Clone, Copy)]
pub struct VoteOwner {
    /// Tells apart the networks that have no identity. It is no secret.
    pub keys: u64,
    pub network: NetworkId,
    pub index: u8,
}

pub struct VoteFile {
    path: PathBuf,
    file: File,
    boot: u64,
    owner: VoteOwner,
}

impl VoteFile {
    /// Where the record of a data folder lies. Deleting it while the intake is stopped has the effect of a reboot.
    pub fn path_for(data: &Path) -> io::Result<PathBuf> {
        let folder = xxh3_64(data.canonicalize()?.as_os_str().as_bytes());
        Ok(Path::new(SHARED_MEMORY).join(format!("{NAME_PREFIX}{folder:016x}")))
    }

    /// Call it with the data folder locked. Returns the last process's record too, if this boot has one.
    pub fn open(data: &Path, owner: VoteOwner) -> io::Result<(Self, Option<VoteRecord>)> {
        let path = Self::path_for(data)?;
        // A record that this process does not keep up must not be left for a later one.
        Self::take_over(path.clone(), owner).inspect_err(|_| _ = fs::remove_file(&path))
    }

    fn take_over(path: PathBuf, owner: VoteOwner) -> io::Result<(Self, Option<VoteRecord>)> {
        let boot = xxh3_64(&fs::read(BOOT_ID)?);
        let mut options = File::options();
        options.read(true).write(true).create(true).mode(0o600).custom_flags(OFlags::NOFOLLOW.bits() as i32);
        let file = options.open(&path)?;
        // Any user can create a file here.
        if file.metadata()?.uid() != geteuid().as_raw() {
            return Err(io::Error::other(format!("{} was another user's", path.display())));
        }
        // It tells a start on another folder that this process may cast further votes.
        file.lock_shared()?;
        let is_own = |whose: Option<_>| whose.is_none_or(|it| it == (owner.keys, owner.index));
        let own = read(&file, boot).and_then(|(record, whose)| is_own(whose).then_some(record));
        let votes = Self { path, file, boot, owner };
        let (paths, others): (Vec<_>, Vec<_>) = votes.of_other_folders()?.unzip();
        let records = others.into_iter().chain(own);
        let newest = records.max_by_key(|record| record.rank(owner.index));
        votes.write(newest.as_ref())?;
        paths.iter().try_for_each(fs::remove_file)?;
        Ok((votes, newest))
    }

    /// A file that cannot be read as this intake's would prove nothing at any start, so it is passed over.
    fn of_other_folders(&self) -> io::Result<impl Iterator<Item = (PathBuf, VoteRecord)>> {
        let VoteOwner { keys, network, index } = self.owner;
        let is_candidate = |entry: &DirEntry| {
            entry.file_name().as_bytes().starts_with(NAME_PREFIX.as_bytes())
                && entry.path() != self.path
                && entry.metadata().is_ok_and(|it| it.is_file() && it.uid() == geteuid().as_raw())
        };
        let entries = fs::read_dir(SHARED_MEMORY)?;
        Ok(entries.flatten().filter(is_candidate).filter_map(move |entry| {
            let file = File::open(entry.path()).ok()?;
            read(&file, self.boot)
                .filter(|(it, owner)| *owner == Some((keys, index)) && it.network() == network)?;
            let has_ended = file.try_lock().is_ok();
            let (record, _) = read(&file, self.boot)?;
            Some((entry.path(), if has_ended { record } else { record.without_proof() }))
        }))
    }

    /// It follows a failure that the caller reports, and nothing else is left to try.
    fn withdraw(&self) {
        _ = fs::remove_file(&self.path);
    }

    /// Replaces the record. On a failure the file is deleted, since an outdated record could vouch for an outdated
    /// disk.
    pub fn write(&self, record: Option<&VoteRecord>) -> io::Result<()> {
        let mut bytes = [0; FILE_BYTES];
        if let Some(record) = record {
            let (header, rest) = bytes.split_at_mut(HEADER_BYTES);
            let owner = Some((self.owner.keys, self.owner.index));
            let body = postcard::to_slice(&(record, owner), rest).expect("the largest record fits");
            header[..2].copy_from_slice(&(body.len() as u16).to_le_bytes());
            header[2..].copy_from_slice(&xxh3_64_with_seed(body, self.boot).to_le_bytes());
        }
        self.file.write_all_at(&bytes, 0).inspect_err(|_| self.withdraw())
    }
}

/// The record, and its owner's keys and index.
fn read(file: &File, boot: u64) -> Option<(VoteRecord, Option<(u64, u8)>)> {
    let mut bytes = [0; FILE_BYTES];
    file.read_exact_at(&mut bytes, 0).ok()?;
    let (&length, rest) = bytes.split_first_chunk()?;
    let (&checksum, rest) = rest.split_first_chunk()?;
    let body = rest.get(..u16::from_le_bytes(length).into())?;
    // The zeros after the body stand for the last fields, which release 0.5.0 did not write.
    postcard::from_bytes(rest).ok().filter(|_| xxh3_64_with_seed(body, boot) == u64::from_le_bytes(checksum))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Its keys are its own, since other tests share the machine's memory.
    fn owner_of(folder: &Path) -> VoteOwner {
        VoteOwner { keys: xxh3_64(folder.as_os_str().as_bytes()), network: NetworkId::default(), index: 0 }
    }

    fn record_with(write_count: u8) -> VoteRecord {
        let mut bytes = [0; 64];
        bytes[8] = write_count;
        postcard::from_bytes(&bytes).unwrap()
    }

    #[test]
    fn a_record_counts_only_for_its_own_intake_and_boot_and_until_it_is_withdrawn() {
        let [own, other] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let (record, owner) = (record_with(0), owner_of(own.path()));
        let found = |folder: &Path, owner| VoteFile::open(folder, owner).unwrap().1;
        let (mut file, first) = VoteFile::open(own.path(), owner).unwrap();
        assert_eq!(first, None);
        file.write(Some(&record)).unwrap();
        let (peer, stranger) =
            (VoteOwner { index: 1, ..owner }, VoteOwner { network: NetworkId(1), ..owner });
        for another in [peer, stranger, owner_of(other.path())] {
            assert_eq!(found(other.path(), another), None);
        }
        assert_eq!(found(own.path(), owner), Some(record.clone()));
        file.write(None).unwrap();
        assert_eq!(found(own.path(), owner), None);
        file.boot += 1;
        file.write(Some(&record)).unwrap();
        assert_eq!(found(own.path(), owner), None);
        [own, other].iter().for_each(|it| fs::remove_file(VoteFile::path_for(it.path()).unwrap()).unwrap());
    }

    #[test]
    fn a_file_that_cannot_be_opened_is_not_left_for_a_later_process() {
        let folder = tempfile::tempdir().unwrap();
        let path = VoteFile::path_for(folder.path()).unwrap();
        std::os::unix::fs::symlink(folder.path(), &path).unwrap();
        assert!(VoteFile::open(folder.path(), owner_of(folder.path())).is_err());
        assert_eq!(fs::remove_file(path).map_err(|error| error.kind()), Err(io::ErrorKind::NotFound));
    }

    #[test]
    fn the_newest_record_follows_an_intake_from_folder_to_folder() {
        let [first, second] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let owner = owner_of(first.path());
        VoteFile::open(first.path(), owner).unwrap().0.write(Some(&record_with(1))).unwrap();
        let (file, found) = VoteFile::open(second.path(), owner).unwrap();
        assert_eq!(found, Some(record_with(1)));
        file.write(Some(&record_with(2))).unwrap();
        // That process still runs, so its record may fall behind.
        for _ in 0..2 {
            assert_eq!(VoteFile::open(first.path(), owner).unwrap().1, Some(record_with(2).without_proof()));
        }
        assert!(!file.path.exists());
        fs::remove_file(VoteFile::path_for(first.path()).unwrap()).unwrap();
    }

    #[test]
    fn a_record_of_release_0_5_0_still_proves_its_disk() {
        let folder = tempfile::tempdir().unwrap();
        let (record, owner) = (record_with(1), owner_of(folder.path()));
        let (votes, _) = VoteFile::open(folder.path(), owner).unwrap();
        let mut body = postcard::to_extend(&record, Vec::new()).unwrap();
        body.pop();
        let checksum = xxh3_64_with_seed(&body, votes.boot).to_le_bytes();
        votes
            .file
            .write_all_at(&[&(body.len() as u16).to_le_bytes()[..], &checksum, &body].concat(), 0)
            .unwrap();
        assert_eq!(VoteFile::open(folder.path(), owner).unwrap().1, Some(record));
        votes.withdraw();
    }
}
