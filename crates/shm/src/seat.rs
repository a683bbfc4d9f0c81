//! A cache's side of [`crate::attendance`]: the shared lock that it holds on the gate's file.

use std::fs::File;
use std::path::Path;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use crate::file_id::FileId;
use crate::region::Region;

struct Taken {
    file: File,
    region: Arc<Region>,
    /// The inodes that it has named.
    sockets: Vec<u64>,
}

/// A cache's handle on the file, while it holds the lock.
#[derive(Default)]
pub struct CacheSeat(Mutex<Option<Taken>>);

impl CacheSeat {
    fn taken(&self) -> MutexGuard<'_, Option<Taken>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Locks `path`, if that is still the region's file.
    pub fn take(&self, path: &Path, region: &Arc<Region>) {
        let is_it = |file: &File| file.metadata().is_ok_and(|file| FileId::of(&file) == region.file);
        region.header().heartbeat.beat();
        let mut taken = self.taken();
        if !taken.as_ref().is_some_and(|taken| is_it(&taken.file)) {
            let file = File::open(path).ok().filter(|file| is_it(file) && file.try_lock_shared().is_ok());
            *taken = file.map(|file| Taken { file, region: Arc::clone(region), sockets: Vec::new() });
        }
        let (Some(Taken { sockets, .. }), header) = (taken.as_mut(), region.header()) else { return };
        // Varnish loads its VCL before it listens.
        if sockets.is_empty() {
            *sockets = header.cache_sockets.add_own();
        }
        header.socket_beats.beat(&header.cache_sockets, sockets);
    }

    pub fn leave(&self) {
        if let Some(taken) = self.taken().take() {
            taken.region.header().socket_beats.forget(&taken.sockets);
        }
    }
}
