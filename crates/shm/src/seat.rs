//! A cache's side of [`crate::attendance`]: the shared lock that it holds on the gate's file.

use std::fs::File;
use std::path::Path;
use std::sync::{Mutex, MutexGuard, PoisonError};

use crate::file_id::FileId;
use crate::region::Region;

struct Taken {
    file: File,
    has_named_sockets: bool,
}

/// A cache's handle on the file, while it holds the lock.
#[derive(Default)]
pub struct Seat(Mutex<Option<Taken>>);

impl Seat {
    fn taken(&self) -> MutexGuard<'_, Option<Taken>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Locks `path`, if that is still the region's file.
    pub fn take(&self, path: &Path, region: &Region) {
        let is_it = |file: &File| file.metadata().is_ok_and(|file| FileId::of(&file) == region.file);
        region.header().heartbeat.beat();
        let mut taken = self.taken();
        if !taken.as_ref().is_some_and(|taken| is_it(&taken.file)) {
            let file = File::open(path).ok().filter(|file| is_it(file) && file.try_lock_shared().is_ok());
            *taken = file.map(|file| Taken { file, has_named_sockets: false });
        }
        // Varnish loads its VCL before it listens.
        if let Some(taken) = taken.as_mut().filter(|taken| !taken.has_named_sockets) {
            taken.has_named_sockets = region.header().cache_sockets.add_own();
        }
    }

    /// Returns whether it was taken.
    pub fn leave(&self) -> bool {
        self.taken().take().is_some()
    }
}
