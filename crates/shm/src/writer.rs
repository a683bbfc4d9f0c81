//! The agent's side.

use std::fs::{self, File, Permissions};
use std::io;
use std::os::unix::fs::{OpenOptionsExt, PermissionsExt};
use std::path::Path;
use std::sync::atomic::Ordering::{Relaxed, Release, SeqCst};
use std::time::Duration;

use larkspur_clock::boot_time;
use larkspur_gate::rule;
use larkspur_keys::{Host, PublisherKeys};
use larkspur_types::{Fingerprint, LEAST_STALENESS_BOUND, Purge, Time};
use rustc_hash::FxHashMap;

use crate::region::Region;

/// Every time that it is given must come from [`boot_time`].
pub struct Writer {
    region: Region,
    /// Bounds that wait for a confirmation, each with the time at which it was set.
    waiting: FxHashMap<Fingerprint, (Time, Duration)>,
    is_retired: bool,
    _lock: File,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Usage {
    pub slots: usize,
    pub keys: u64,
    /// Keys that lost their slots. Any copies that carried them were fetched again.
    pub evictions: u64,
    pub is_confirmed: bool,
}

impl Writer {
    /// Puts a new, unconfirmed gate at `path`. Every stamp from an earlier one is dead in it.
    pub fn create(path: &Path, index_bytes: usize) -> io::Result<Self> {
        let open = |path: &Path| {
            File::options().read(true).write(true).create(true).truncate(false).mode(0o600).open(path)
        };
        let lock = open(&path.with_added_extension("lock"))?;
        lock.try_lock().map_err(|_| io::Error::other("another agent is using it"))?;
        // Caches look for a new file once the old one is unconfirmed.
        if let Ok(old) = Region::open(path) {
            old.withdraw_confirmation();
        }
        let draft = path.with_added_extension("new");
        let file = open(&draft)?;
        file.set_len(0)?;
        file.set_permissions(Permissions::from_mode(0o660))?;
        let region = Region::create(&file, index_bytes)?;
        fs::rename(draft, path)?;
        Ok(Self { region, waiting: FxHashMap::default(), is_retired: false, _lock: lock })
    }

    /// As `larkspur_gate::Gate::apply`.
    pub fn apply(&mut self, purges: impl IntoIterator<Item = Purge>, issued_by: Time) {
        let (recent, index) = (self.region.recent(), self.region.index());
        for purge in purges {
            recent.push(purge, issued_by);
            index.record(purge, issued_by);
        }
    }

    /// Kills every copy and every fetch in flight.
    pub fn invalidate_all(&mut self) {
        self.region.header().epoch.fetch_add(1, SeqCst);
    }

    /// Says that every purge acknowledged before `as_of` has been applied.
    pub fn confirm(&mut self, as_of: Time) {
        if self.is_retired {
            return;
        }
        self.region.header().confirmed_until.fetch_max(rule::confirmed_until(as_of).as_nanos(), Release);
        for (host, (_, bound)) in self.waiting.extract_if(|_, (set_at, _)| *set_at < as_of) {
            if let Some(entry) = self.region.hosts().find(host) {
                entry.shorten(rule::shortening(bound));
            }
        }
    }

    /// Leaves the cache unconfirmed for good.
    pub fn retire(&mut self) {
        self.is_retired = true;
        self.region.withdraw_confirmation();
    }

    /// Gives a host or a wildcard to a publisher, under everyone's bound, and kills its copies and fetches. If there is no
    /// room for the host, its purges could not match, so this retires the gate and returns false.
    #[must_use]
    pub fn set_owner(&mut self, host: &Host, owner: PublisherKeys) -> bool {
        let tenure = self.region.tenure_key(host);
        let Some(entry) = self.region.hosts().find_or_free(tenure) else {
            self.retire();
            return false;
        };
        entry.assign(tenure, owner);
        self.end_tenure(tenure);
        true
    }

    pub fn remove_host(&mut self, host: &Host) {
        let tenure = self.region.tenure_key(host);
        if let Some(entry) = self.region.hosts().find(tenure) {
            entry.free();
        }
        self.end_tenure(tenure);
    }

    fn end_tenure(&mut self, tenure: Fingerprint) {
        self.waiting.remove(&tenure);
        self.apply([Purge::new(tenure, false)], boot_time());
    }

    /// As `larkspur_gate::Gate::set_bound`, for a host that has an owner.
    pub fn set_bound(&mut self, host: &Host, bound: Duration, now: Time) {
        let tenure = self.region.tenure_key(host);
        if let Some(entry) = self.region.hosts().find(tenure) {
            entry.shorten(rule::shortening(LEAST_STALENESS_BOUND));
            self.waiting.insert(tenure, (now, bound));
        }
    }

    pub fn usage(&self) -> Usage {
        let index = self.region.index();
        Usage {
            slots: index.slots.len(),
            keys: index.counts.keys.load(Relaxed),
            evictions: index.counts.evictions.load(Relaxed),
            is_confirmed: !self.region.confirmed_for(boot_time()).is_zero(),
        }
    }
}
