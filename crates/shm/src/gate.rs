//! The cache's side.

use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, RwLockReadGuard};
use std::time::Duration;
use std::{fs, io};

use larkspur_clock::boot_time;
use larkspur_gate::{Verdict, rule};
use larkspur_keys::Host;
use larkspur_types::Time;

use crate::fetch::Fetch;
use crate::per_core::PerCore;
use crate::region::Region;
use crate::stamp::Stamp;

/// How often an unconfirmed cache looks for a new agent's file.
const REOPEN_INTERVAL: Duration = Duration::from_millis(20);

/// Follows whichever agent has the path. It has no threads, so it may be made before a fork.
pub struct Gate {
    path: PathBuf,
    region: PerCore<Option<Arc<Region>>>,
    next_look: AtomicU64,
    /// Tells this cache from others, even beside the same agent.
    pub(crate) id: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Finding {
    pub verdict: Verdict,
    /// Whether the cache is confirmed, under the copy's own bound.
    pub is_confirmed: bool,
    began: Time,
}

impl Finding {
    /// Whatever the verdict, a reader may have a copy whose fetch began after it arrived: its own fetch would have
    /// been no newer. So readers that wait together are served by their second reply at the latest.
    pub fn is_newer_than(&self, arrived: Time) -> bool {
        self.began > arrived
    }
}

impl Gate {
    pub fn new(path: PathBuf) -> Self {
        Self { path, region: PerCore::default(), next_look: AtomicU64::new(0), id: fastrand::u64(..) }
    }

    /// Why the file cannot be used, for the cache's log.
    pub fn trouble(&self) -> Option<String> {
        let is_confirmed =
            self.region.read().as_ref().is_some_and(|region| !region.confirmed_for(boot_time()).is_zero());
        let error = if is_confirmed { None } else { self.reopen().err() }?;
        Some(format!("cannot use {}: {error}", self.path.display()))
    }

    /// Copies as much of the edge's name as fits, and returns that length. There is none until an agent has run.
    pub fn name(&self, buffer: &mut [u8]) -> usize {
        let region = self.region.read();
        let bytes = region.iter().flat_map(|region| &region.header().name).map(|byte| byte.load(Relaxed));
        buffer
            .iter_mut()
            .zip(bytes.take_while(u8::is_ascii_graphic))
            .map(|(place, byte)| *place = byte)
            .count()
    }

    fn reopen(&self) -> io::Result<()> {
        let inode = fs::metadata(&self.path)?.ino();
        if !self.region.all(|region| region.as_ref().is_some_and(|region| region.inode == inode)) {
            self.region.replace(&Some(Arc::new(Region::open(&self.path)?)));
        }
        Ok(())
    }

    pub(crate) fn region(&self, now: Time) -> RwLockReadGuard<'_, Option<Arc<Region>>> {
        let region = self.region.read();
        // A confirmation that is new enough for any bound shows that this file's agent is alive.
        let least = [rule::shortening(Duration::ZERO)];
        if region.as_ref().is_some_and(|region| rule::covers(region.confirmed_for(now), least))
            || now.as_nanos() < self.next_look.load(Relaxed)
        {
            return region;
        }
        drop(region);
        // An old file stays safe: its agent's lease is honoured until it runs out.
        _ = self.reopen();
        self.next_look.store((now + REOPEN_INTERVAL).as_nanos(), Relaxed);
        self.region.read()
    }

    /// Call it before the origin request is sent.
    pub fn begin_fetch(&self) -> Fetch {
        Fetch::new(self.region(boot_time()).clone())
    }

    /// Judges a copy for a reader of `host`. Call it on every read, before any stale fallback too.
    pub fn check(&self, host: &[u8], stamp: &[u8]) -> Finding {
        let now = boot_time();
        let (region, stamp) = (self.region(now), Stamp::parse(stamp));
        let began = stamp.as_ref().map_or(Time::ZERO, |stamp| stamp.began);
        let (Some(region), Some(stamp)) = (region.as_deref(), stamp) else {
            let is_confirmed = region.as_ref().is_some_and(|region| !region.confirmed_for(now).is_zero());
            return Finding { verdict: Verdict::Refetch, is_confirmed, began };
        };
        let entries = stamp.hosts.iter().filter_map(|&host| region.hosts().find(host));
        let is_confirmed = rule::covers(region.confirmed_for(now), entries.map(|entry| entry.shortening()));
        // A cache key may leave the host out, and one publisher's purges do not match another's copy.
        let is_foreign = Host::parse(host).is_ok_and(|host| {
            !stamp.hosts.contains(&region.tenure_key(&host))
                && region.tenure_keys(&host).any(|tenure| region.hosts().find(tenure).is_some())
        });
        let verdict =
            if is_foreign { Verdict::Refetch } else { stamp.purges(region, now).given(is_confirmed) };
        Finding { verdict, is_confirmed, began }
    }
}
