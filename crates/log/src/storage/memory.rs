use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use parking_lot::{Mutex, MutexGuard};

use super::memory_file::MemoryFile;
use super::{Storage, StorageFile};

/// A deterministic disk in memory, with faults. A clone is another handle on the same disk.
///
/// Dropping a [`crate::Log`] is a crash of the process, which unsynced writes survive. Follow it with
/// [`Self::lose_power`] for a crash of the machine.
#[derive(Clone, Default)]
pub struct MemoryDisk(Arc<Mutex<MemoryDiskState>>);

#[derive(Default)]
struct MemoryDiskState {
    files: BTreeMap<String, MemoryFile>,
    created_unsynced: BTreeSet<String>,
    removed_unsynced: BTreeMap<String, MemoryFile>,
    capacity_bytes: Option<u64>,
    is_deleting_full: bool,
    syncs_fail: bool,
    syncs_hang: bool,
    wall_time: Duration,
    steps_left: Option<u64>,
}

impl MemoryDisk {
    /// Keeps, drops or tears whatever is not synced, as the seed decides. Drop the log first.
    pub fn lose_power(&self, seed: u64) {
        let mut random = fastrand::Rng::with_seed(seed);
        let disk = &mut *self.0.lock();
        disk.files.extend(std::mem::take(&mut disk.removed_unsynced).into_iter().filter(|_| random.bool()));
        let created = std::mem::take(&mut disk.created_unsynced);
        disk.files.retain(|name, _| !created.contains(name) || random.bool());
        disk.files.values_mut().for_each(|file| file.lose_power(&mut random));
    }

    /// A healthy, separate disk with a backup of the files as they read now. It shares their memory.
    pub fn snapshot(&self) -> Self {
        let mut files = self.0.lock().files.clone();
        files.values_mut().for_each(MemoryFile::settle);
        Self(Arc::new(Mutex::new(MemoryDiskState { files, ..MemoryDiskState::default() })))
    }

    /// Changes a run of up to `bytes` bytes in one file, at a place that the seed decides.
    pub fn corrupt(&self, seed: u64, bytes: usize) {
        let mut random = fastrand::Rng::with_seed(seed);
        let mut disk = self.0.lock();
        let mut offset = random.usize(..disk.used_bytes().max(1) as usize);
        for file in disk.files.values_mut() {
            if offset < file.size() {
                let mut run = vec![0; bytes.min(file.size() - offset)];
                file.read(offset, &mut run);
                run.iter_mut().for_each(|byte| *byte ^= random.u8(1..));
                return file.overwrite(offset, &run);
            }
            offset -= file.size();
        }
    }

    /// Its wall clock stands at this time after 1970 until it is set again.
    pub fn set_wall_time(&self, time: Duration) {
        self.0.lock().wall_time = time;
    }

    /// A write that would pass this size is cut short and fails.
    pub fn set_capacity(&self, bytes: Option<u64>) {
        self.0.lock().capacity_bytes = bytes;
    }

    /// Meanwhile there is no room even to delete a file, as on a full copy-on-write file system.
    pub fn set_deleting_is_full(&self, is_full: bool) {
        self.0.lock().is_deleting_full = is_full;
    }

    /// What a failed sync covered stays readable, but reaches the disk only if it is written again.
    pub fn set_syncs_fail(&self, fail: bool) {
        self.0.lock().syncs_fail = fail;
    }

    /// Syncs of files do not return meanwhile.
    pub fn set_syncs_hang(&self, hang: bool) {
        self.0.lock().syncs_hang = hang;
    }

    /// Lets this many more changes or syncs through, and fails the rest.
    pub fn set_steps_left(&self, steps: Option<u64>) {
        self.0.lock().steps_left = steps;
    }

    pub fn used_bytes(&self) -> u64 {
        self.0.lock().used_bytes()
    }

    fn step(&self) -> io::Result<MutexGuard<'_, MemoryDiskState>> {
        let mut disk = self.0.lock();
        if let Some(steps) = &mut disk.steps_left {
            *steps =
                steps.checked_sub(1).ok_or_else(|| io::Error::other("the simulated disk has stopped"))?;
        }
        Ok(disk)
    }

    fn handle(&self, name: &str) -> Box<dyn StorageFile> {
        Box::new(MemoryFileHandle { disk: self.clone(), name: name.to_owned() })
    }
}

impl MemoryDiskState {
    fn file(&mut self, name: &str) -> io::Result<&mut MemoryFile> {
        self.files.get_mut(name).ok_or(ErrorKind::NotFound.into())
    }

    fn free_bytes(&self) -> u64 {
        self.capacity_bytes.map_or(u64::MAX, |most| most.saturating_sub(self.used_bytes()))
    }

    fn used_bytes(&self) -> u64 {
        self.files.values().map(|file| file.size() as u64).sum()
    }
}

fn failed_sync() -> io::Error {
    io::Error::other("the simulated sync failed")
}

impl Storage for MemoryDisk {
    fn wall_time(&self) -> SystemTime {
        SystemTime::UNIX_EPOCH + self.0.lock().wall_time
    }

    fn free_bytes(&self) -> io::Result<u64> {
        Ok(self.0.lock().free_bytes())
    }

    fn list(&self) -> io::Result<Vec<String>> {
        Ok(self.0.lock().files.keys().cloned().collect())
    }

    fn open(&self, name: &str) -> io::Result<Box<dyn StorageFile>> {
        self.0.lock().file(name)?;
        Ok(self.handle(name))
    }

    fn open_to_write(&self, name: &str) -> io::Result<Box<dyn StorageFile>> {
        let mut disk = self.step()?;
        if !disk.files.contains_key(name) {
            disk.files.insert(name.to_owned(), MemoryFile::default());
            disk.created_unsynced.insert(name.to_owned());
        }
        Ok(self.handle(name))
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        let mut disk = self.step()?;
        if disk.is_deleting_full {
            return Err(ErrorKind::StorageFull.into());
        }
        let file = disk.files.remove(name).ok_or(ErrorKind::NotFound)?;
        disk.removed_unsynced.insert(name.to_owned(), file);
        Ok(())
    }

    fn sync_names(&self) -> io::Result<()> {
        let mut disk = self.step()?;
        if disk.syncs_fail {
            return Err(failed_sync());
        }
        disk.created_unsynced.clear();
        disk.removed_unsynced.clear();
        Ok(())
    }
}

struct MemoryFileHandle {
    disk: MemoryDisk,
    name: String,
}

impl StorageFile for MemoryFileHandle {
    fn size(&self) -> io::Result<u64> {
        Ok(self.disk.0.lock().file(&self.name)?.size() as u64)
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let mut disk = self.disk.0.lock();
        let file = disk.file(&self.name)?;
        if offset as usize + buffer.len() > file.size() {
            return Err(ErrorKind::UnexpectedEof.into());
        }
        file.read(offset as usize, buffer);
        Ok(())
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let mut disk = self.disk.step()?;
        let free_bytes = disk.free_bytes();
        let file = disk.file(&self.name)?;
        let room = free_bytes.saturating_add(file.size() as u64).saturating_sub(offset);
        let written = &bytes[..room.min(bytes.len() as u64) as usize];
        file.write(offset as usize, written);
        if written.len() < bytes.len() { Err(ErrorKind::StorageFull.into()) } else { Ok(()) }
    }

    fn truncate(&self, size: u64) -> io::Result<()> {
        self.disk.step()?.file(&self.name).map(|file| file.truncate(size as usize))
    }

    fn sync(&self) -> io::Result<()> {
        while self.disk.0.lock().syncs_hang {
            std::thread::sleep(Duration::from_millis(10));
        }
        let mut disk = self.disk.step()?;
        if disk.syncs_fail {
            disk.file(&self.name)?.fail_sync();
            return Err(failed_sync());
        }
        disk.file(&self.name).map(MemoryFile::sync)
    }
}
