//! A cache's side of [`crate::attendance`]: the shared locks that it holds on the gate's file.

use std::fs::File;
use std::path::Path;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use larkspur_clock::boot_time;

use crate::attendance::own_sockets;
use crate::file_id::FileId;
use crate::region::Region;
use crate::shut_out::ShutOutSigns;
use crate::socket_locks;

/// A cache that is starting may open its sockets one by one. Listing them takes too long to do all the time.
const LISTS_AGAIN_AFTER: Duration = Duration::from_millis(500);

/// Every cache that attends also locks this byte, which is no socket's. Unlike the file's lock, it can be tested untaken.
const ANY_CACHE: u64 = 0;

struct Taken {
    file: File,
    /// The lowest inode that it has vouched for.
    first_socket: Option<u64>,
    next_listing: Option<Instant>,
    /// How many of the agent's roll calls it has answered.
    roll_calls: u64,
}

impl Taken {
    fn vouch(&mut self, region: &Region) {
        let (header, now) = (region.header(), Instant::now());
        let roll_calls = header.roll_calls.load(Relaxed);
        let is_called = std::mem::replace(&mut self.roll_calls, roll_calls) != roll_calls;
        let is_due = self.next_listing.take_if(|at| *at <= now).is_some();
        // Varnish loads its VCL before it listens.
        if self.first_socket.is_none() || is_called || is_due {
            let sockets = own_sockets();
            let failures =
                sockets.iter().filter(|&&inode| socket_locks::take(&self.file, inode).is_err()).count();
            if failures > 0 || self.first_socket.is_none() {
                self.next_listing = Some(now + LISTS_AGAIN_AFTER);
            }
            header.cache_sockets.add(&sockets);
            self.first_socket = self.first_socket.or(sockets.into_iter().min());
        }
        self.first_socket.inspect(|&inode| header.cache_beats.beat(inode));
    }
}

fn lock(file: &File, region: &Region) -> bool {
    // First, so that whoever finds the lock taken finds the time too.
    if !socket_locks::is_held(file, ANY_CACHE).unwrap_or(false) {
        region.header().attended_since.fetch_max(boot_time().as_nanos(), SeqCst);
    }
    _ = socket_locks::take(file, ANY_CACHE);
    file.try_lock_shared().is_ok()
}

/// What a cache's process holds, by which the agent knows of it.
#[derive(Default)]
struct CacheClaims {
    taken: Option<Taken>,
    signs: ShutOutSigns,
}

/// A cache's handle on the file, while it holds the lock.
#[derive(Default)]
pub struct CacheLock(Mutex<CacheClaims>);

impl CacheLock {
    fn held(&self) -> MutexGuard<'_, CacheClaims> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Locks `path`, if that is still the region's file. If not, it says that the cache is shut out.
    pub fn take(&self, path: &Path, region: Option<&Region>) {
        let CacheClaims { taken, signs } = &mut *self.held();
        if let Some(region) = region {
            let is_it = |file: &File| file.metadata().is_ok_and(|file| FileId::of(&file) == region.file);
            region.end_lease_if_long_off();
            region.header().heartbeat.beat();
            if !taken.as_ref().is_some_and(|taken| is_it(&taken.file)) {
                let file = File::open(path).ok().filter(|file| is_it(file) && lock(file, region));
                *taken =
                    file.map(|file| Taken { file, first_socket: None, next_listing: None, roll_calls: 0 });
            }
            taken.iter_mut().for_each(|taken| taken.vouch(region));
        }
        if taken.is_none() || region.is_none_or(|region| region.is_lost.load(Relaxed)) {
            signs.show();
        } else {
            *signs = ShutOutSigns::default();
        }
    }

    pub fn leave(&self) {
        *self.held() = CacheClaims::default();
    }
}
