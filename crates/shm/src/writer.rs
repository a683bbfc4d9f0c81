//! The agent's side of the shared gate: it creates or adopts the file, and writes purges, leases and hosts to it.

use std::cell::LazyCell;
use std::collections::BTreeSet;
use std::fs::{self, File, Permissions};
use std::io;
use std::os::unix::fs::{OpenOptionsExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::Ordering::{Relaxed, Release, SeqCst};
use std::time::Duration;

use larkspur_clock::boot_time;
use larkspur_gate::Verdict;
use larkspur_gate::raw::Lapses;
use larkspur_gate::{Occupancy, rule};
use larkspur_keys::{Host, PublisherKeys};
use larkspur_tier::{AppliedSet, HeldStream, TierKeys};
use larkspur_types::{Fingerprint, LEAST_STALENESS_BOUND, Purge, Time};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::attendance::{Attendance, SocketGuard};
use crate::checkpoint::Checkpoints;
use crate::chunks::DRAFT;
use crate::commit::CheckpointCommit;
use crate::observation::{HostChoice, ObservedTally};
use crate::purger::Purger;
use crate::region::{Layout, Region, no_room};
use crate::restore::SavedGate;
use crate::served_copies::JudgedServedCopy;
use crate::socket_locks;
use crate::stamp::StoredStamp;

/// The gate's one writer. Every time that it is given must come from [`boot_time`].
pub struct GateWriter {
    region: Arc<Region>,
    purger: Purger,
    /// Bounds that wait for a confirmation, each with the time at which it was set.
    waiting: FxHashMap<Fingerprint, (Time, Duration)>,
    is_retired: bool,
    /// The gate's file, on which caches hold their locks.
    file: File,
    _lock: File,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SharedUsage {
    pub tables: Occupancy,
    /// Fetches for hosts that no publisher has. No purge can reach those copies.
    pub unowned_fetches: u64,
    pub is_confirmed: bool,
}

/// What a new agent found of its predecessor's work.
#[derive(Debug)]
pub enum Inheritance {
    Gate,
    Checkpoint,
    /// With the reason why the checkpoint would not do.
    Nothing(io::Error),
}

impl GateWriter {
    /// Takes over the gate at `path`, or else rebuilds it from the checkpoint, or else makes an empty one in
    /// which every earlier stamp is dead. It is unconfirmed. Apply every purge after [`Self::bookmark`] before
    /// confirming it, each dated no earlier than now, or else call [`Self::invalidate_all`].
    pub fn open(path: &Path, layout: Layout, checkpoint: Option<&Path>) -> io::Result<(Self, Inheritance)> {
        let open = |path: &Path| {
            File::options().read(true).write(true).create(true).truncate(false).mode(0o600).open(path)
        };
        let lock = path.with_added_extension("lock");
        Region::check_replaceable(path, lock.exists())?;
        let lock = open(&lock)?;
        lock.try_lock().map_err(|_| io::Error::other("another agent is using it"))?;
        // Caches look for a new file once the old one is unconfirmed.
        let old =
            Region::open(path, true).ok().inspect(Region::set_own_rules).inspect(Region::end_confirmation);
        let (region, inheritance) = if let Some(old) = old.filter(|old| layout.fits(old.network())) {
            old.tables.set_quota(layout.quota);
            (old, Inheritance::Gate)
        } else {
            let draft = path.with_added_extension(DRAFT);
            let file = open(&draft)?;
            file.set_len(0)?;
            file.set_permissions(Permissions::from_mode(0o660))?;
            let region = Region::create(file, layout)?;
            let inheritance = inherit(&region, layout, checkpoint)?;
            region.recent().begin(region.now());
            region.tables.open_ledger().then_some(()).ok_or_else(no_room)?;
            fs::rename(draft, path)?;
            (region, inheritance)
        };
        region.applied_set().expect_through(HeldStream::Table, region.header().bookmark.table.load(Relaxed));
        let (region, waiting) = (Arc::new(region), FxHashMap::default());
        let (purger, file) =
            (Purger::new(Arc::clone(&region)), File::options().read(true).write(true).open(path)?);
        Ok((Self { region, purger, waiting, is_retired: false, file, _lock: lock }, inheritance))
    }

    /// As `larkspur_gate::Gate::apply`.
    pub fn apply(&mut self, purges: impl IntoIterator<Item = Purge>, issued_by: Time) {
        self.purger.apply(purges, issued_by, issued_by);
    }

    pub fn purger(&self) -> Purger {
        self.purger.clone()
    }

    /// Kills every copy and every fetch in flight, and drops the bookmark.
    pub fn invalidate_all(&mut self) {
        self.region.header().bookmark.streams.store(0, SeqCst);
        self.region.header().skipped_until.store(self.region.now().as_nanos(), SeqCst);
        self.region.epochs().begin_epoch();
    }

    /// The words by which the protocol says how far every purge has been applied. There is room for 32.
    pub fn bookmark(&self) -> Option<Vec<u64>> {
        Some(self.region.header().bookmark.positions()).filter(|positions| !positions.is_empty())
    }

    pub fn set_bookmark(&mut self, positions: impl IntoIterator<Item = u64>) {
        self.region.header().bookmark.set_positions(positions);
    }

    /// The version of the table that the hosts were last said to follow.
    pub fn table_version(&self) -> u64 {
        self.region.header().bookmark.table.load(Relaxed)
    }

    pub fn set_table_version(&mut self, version: u64) {
        self.region.header().bookmark.table.store(version, Relaxed);
        self.applied_set().hold_through(HeldStream::Table, version);
    }

    pub fn checkpoints(&self, path: PathBuf) -> Checkpoints {
        Checkpoints::new(Arc::clone(&self.region), path)
    }

    /// Begins a checkpoint. The rest of the work needs no writer.
    pub fn commit(&self) -> CheckpointCommit {
        let header = self.region.header();
        let mut commit = CheckpointCommit {
            nobody: header.nobody.each_ref().map(|word| word.load(Relaxed)),
            table: header.bookmark.table.load(Relaxed),
            agreed_rules: header.confirmation.agreed_rules.load(Relaxed),
            ..CheckpointCommit::new(&self.region.tables, self.region.network(), header.bookmark.positions())
        };
        // Nothing would show whether the cache ran without its module before the next gate was made.
        if self.region.spells().has_never_enforced_any() {
            commit.ancestors.clear();
        }
        self.purger.empty_inbox();
        commit
    }

    /// Says that every purge acknowledged before `as_of` has been applied.
    pub fn confirm(&mut self, as_of: Time) {
        if self.is_retired {
            return;
        }
        self.region.agree_on_rules();
        self.region.tables.lapses().confirm(self.region.confirmed_until(), as_of);
        self.region.header().confirmation.until.fetch_max(rule::confirmed_until(as_of).as_nanos(), Release);
        for (host, (_, bound)) in self.waiting.extract_if(|_, (set_at, _)| *set_at < as_of) {
            if let Some(entry) = self.region.hosts().find(host) {
                entry.shorten(rule::shortening(bound));
                entry.grace.confirm(boot_time());
            }
        }
    }

    pub fn withdraw_confirmation(&self) {
        self.region.withdraw_confirmation();
    }

    /// Leaves the cache unconfirmed for good.
    pub fn retire(&mut self) {
        self.is_retired = true;
        self.region.end_confirmation();
    }

    /// Gives a host or a wildcard to a publisher, under the default staleness bound. Unless the owner and `source` are
    /// as before, that kills the host's copies and fetches. The file grows as needed. If it cannot, the host's purges
    /// could not match, so this retires the gate and returns false.
    #[must_use]
    pub fn set_owner(&mut self, host: &Host, owner: PublisherKeys, source: u64) -> bool {
        self.set_owners(&[(host.clone(), owner, source)])
    }

    /// As [`Self::set_owner`] for each. Some hundreds at once are several times cheaper.
    #[must_use]
    pub fn set_owners(&mut self, hosts: &[(Host, PublisherKeys, u64)]) -> bool {
        let ownerships = Vec::from_iter(hosts.iter().map(|(host, ..)| self.region.ownership_key(host)));
        let (region, mut changed) = (Arc::clone(&self.region), Vec::with_capacity(hosts.len()));
        region.hosts().prefetch(&ownerships);
        let fits = hosts.iter().zip(ownerships).all(|(&(_, owner, source), ownership)| {
            let Ok(entry) = region.host_entry(ownership) else { return false };
            self.waiting.remove(&ownership);
            changed.extend(entry.assign(ownership, owner, source).then_some((entry, ownership, source)));
            true
        });
        if !changed.is_empty() {
            let now = boot_time();
            self.purger.apply(
                changed.iter().map(|&(_, ownership, _)| Purge::new(ownership, false)),
                now,
                now,
            );
        }
        changed.into_iter().for_each(|(entry, _, source)| entry.finish(source));
        if !fits {
            self.retire();
        }
        fits
    }

    /// Call it before many hosts come at once, with the number that there will be in all.
    pub fn reserve_hosts(&mut self, count: usize) {
        self.region.hosts().reserve(count);
    }

    /// Kills its copies and fetches, even if the gate never knew that it had an owner.
    pub fn remove_host(&mut self, host: &Host) {
        let ownership = self.region.ownership_key(host);
        self.waiting.remove(&ownership);
        match self.region.hosts().find(ownership) {
            Some(entry) => entry.free(|| end_ownership(&self.purger, ownership)),
            None => end_ownership(&self.purger, ownership),
        }
    }

    /// Removes every other host that an earlier agent left.
    pub fn retain_hosts(&mut self, hosts: impl IntoIterator<Item = Host>) {
        let ownerships = hosts.into_iter().map(|host| self.region.ownership_key(&host));
        let kept = LazyCell::new(|| FxHashSet::from_iter(ownerships));
        for entry in self.region.hosts().iter() {
            if let Some((ownership, is_leaving)) = entry.tenant()
                && (is_leaving || !kept.contains(&ownership))
            {
                entry.free(|| end_ownership(&self.purger, ownership));
            }
        }
    }

    /// As `larkspur_gate::Gate::set_bound`, for a host that has an owner.
    pub fn set_bound(&mut self, host: &Host, bound: Duration, now: Time) {
        let ownership = self.region.ownership_key(host);
        if let Some(entry) = self.region.hosts().find(ownership) {
            entry.shorten(rule::shortening(LEAST_STALENESS_BOUND));
            self.waiting.insert(ownership, (now, bound));
        }
    }

    /// As `larkspur_gate::Gate::set_terms`, for a host that has an owner.
    pub fn set_terms(&mut self, host: &Host, bound: Duration, (seconds, follows): (u32, bool), now: Time) {
        self.set_bound(host, bound, now);
        if let Some(entry) = self.region.hosts().find(self.region.ownership_key(host)) {
            entry.grace.set(seconds, follows);
        }
    }

    pub fn lapses(&self) -> &Lapses {
        self.region.tables.lapses()
    }

    pub fn applied_set(&self) -> &AppliedSet {
        self.purger.applied_set()
    }

    /// Sets the keys that sign demands. Until it is called, every shield refuses the cache.
    pub fn set_tier_keys(&self, TierKeys(keys): TierKeys) {
        self.region.header().tier_keys().into_iter().zip(keys).for_each(|(shared, key)| shared.set(key));
    }

    pub fn set_sender_key(&self, larkspur_keys::SenderKey { edge, key }: larkspur_keys::SenderKey) {
        self.region.header().edge_id.store(edge, SeqCst);
        self.region.header().sender_key.set(key);
    }

    pub fn set_draining(&self, is_draining: bool) {
        self.region.header().draining.store(is_draining.into(), Relaxed);
    }

    /// `None` for all hosts. Call it before `spells()`, which has no entries until then.
    fn spell_keys(&self, hosts: &HostChoice) -> Option<BTreeSet<u64>> {
        (!hosts.listed.is_empty()).then(|| self.region.open_spells());
        (!hosts.has_all)
            .then(|| hosts.hosts().map(|host| self.region.ownership_key(&host).to_bits()).collect())
    }

    /// Without its module, a cache keeps a stamp through a 304 that may bring another tag. So this kills the stamps from
    /// before the end of any fault that a cache has reported. One that has never enforced may leave unseen, and so also
    /// loses those from before the present stretch of attendance. It takes a system call or two.
    pub fn sweep_unattended(&mut self) {
        let header = self.region.header();
        let mut until = header.fault.until().min(boot_time());
        if self.region.spells().has_never_enforced_any() {
            until = until.max(match self.attendance() {
                Attendance::Guarded => Time::from_nanos(header.attended_since.load(SeqCst)),
                _ => boot_time(),
            });
        }
        if until > Time::ZERO && self.region.tables.swept_before() < self.region.epochs().time(until) {
            self.apply([Purge::SWEEP], until);
        }
    }

    /// Returns whether all of these are observed already.
    pub fn enforce_all_but(&mut self, hosts: &HostChoice) -> io::Result<bool> {
        self.sweep_unattended();
        let Some(keys) = self.spell_keys(hosts) else { return Ok(self.region.spells().has_all()) };
        self.region.spells().keep_only(&keys)?;
        Ok(keys.iter().all(|&key| self.region.spells().since(|| Some(key)).is_some()))
    }

    /// For hosts that no cache here has ever enforced. All their copies are left to the cache.
    pub fn observe_from_the_first(&mut self, hosts: &HostChoice) -> io::Result<()> {
        let keys = self.spell_keys(hosts);
        self.region.spells().begin(keys.as_ref(), Time::ZERO)
    }

    /// Call it only once the gate has every purge for which a receipt could count this server as applied or barred.
    pub fn observe_from_now(&mut self, hosts: &HostChoice) -> io::Result<()> {
        let keys = self.spell_keys(hosts);
        self.region.spells().begin(keys.as_ref(), self.region.now())
    }

    pub fn observed(&self) -> ObservedTally {
        self.region.header().observed.tally()
    }

    /// For the cache's replies.
    pub fn set_name(&self, name: &str) {
        self.region.header().name.set(name.as_bytes());
    }

    /// How long ago a key was last purged, if the gate still has that. The ledger makes it a little too short.
    pub fn since_purge(&self, key: Fingerprint) -> Option<Duration> {
        let (tables, recent) = (&self.region.tables, self.region.recent());
        let rounded = tables.unindexed(key, Time::ZERO);
        let exact = tables.indexed(key, None).unwrap_or(rounded).last();
        let last = exact.min(self.region.refine(key, rounded, recent.reach()).last());
        (last > tables.ledger().floor()).then(|| self.region.now() - last)
    }

    /// Whether a copy may have been stamped with this key.
    pub fn may_be_carried(&self, key: Fingerprint) -> bool {
        self.purger.empty_inbox();
        self.region.tables.is_crowded() || self.region.tables.indexed(key, None).is_some()
    }

    /// The copy that a reader of the page last got, since the first such call and the last fetch. `target` is its path
    /// and query, as readers spell them.
    pub fn watch_for(&self, page: Fingerprint, target: &[u8]) -> Option<JudgedServedCopy> {
        let (region, now) = (&self.region, boot_time());
        region.open_lookouts();
        let copy = region.lookout(target)?.watch(page, target, now)?;
        let stamp = StoredStamp::parse(&copy.stamp, Some(region))?;
        let is_confirmed = region.is_confirmed_for(now, stamp.hosts.iter().copied());
        let fits = stamp.carries(page) || region.is_clean(page, stamp.at_origin);
        let verdict = if fits { stamp.purges(region, now).given(is_confirmed) } else { Verdict::Refetch };
        Some(JudgedServedCopy { copy, verdict, since_fetch: region.now() - stamp.stamped })
    }

    /// It takes a system call or two.
    pub fn attendance(&self) -> Attendance {
        self.region.header().fault.attendance(&self.file)
    }

    /// Whether no cache has run for seconds. Ask while one attends.
    pub fn is_cache_frozen(&self) -> bool {
        self.region.header().heartbeat.has_stopped()
    }

    /// What the caches say of the listening socket with this inode. It takes a system call.
    pub fn guard_of(&self, inode: u64) -> io::Result<SocketGuard> {
        let header = self.region.header();
        Ok(match socket_locks::is_held(&self.file, inode)? {
            true if header.cache_beats.has_stopped(inode) => SocketGuard::Frozen,
            true => SocketGuard::Running,
            false => SocketGuard::Absent,
        })
    }

    /// Has each cache list its sockets again.
    pub fn call_roll(&self) {
        self.region.header().roll_calls.fetch_add(1, Relaxed);
    }

    /// While it is set, every cache fails its health check.
    pub fn set_unguarded(&self, is_unguarded: bool) {
        self.region.header().unguarded.store(is_unguarded.into(), Relaxed);
    }

    pub fn is_unguarded(&self) -> bool {
        self.region.header().unguarded.load(Relaxed) != 0
    }

    /// The inodes of the last few listening sockets that caches have named.
    pub fn cache_sockets(&self) -> Vec<u64> {
        self.region.header().cache_sockets.inodes()
    }

    pub fn usage(&self) -> SharedUsage {
        self.purger.empty_inbox();
        SharedUsage {
            tables: self.region.tables.occupancy(),
            unowned_fetches: self.region.header().unowned_fetches.load(Relaxed),
            is_confirmed: !self.region.confirmed_for(boot_time()).is_zero(),
        }
    }
}

/// Fills a new gate from the checkpoint.
fn inherit(region: &Region, layout: Layout, checkpoint: Option<&Path>) -> io::Result<Inheritance> {
    let checkpoint = checkpoint.ok_or_else(|| io::Error::other("none is configured"));
    match checkpoint.and_then(SavedGate::open).and_then(|saved| saved.fitting(layout)) {
        Ok(saved) => saved.restore(region, layout).map(|()| Inheritance::Checkpoint),
        Err(error) => {
            region.header().skipped_until.store(region.now().as_nanos(), SeqCst);
            // Such a gate has no hosts, and each that comes ends its earlier copies.
            region.agree_on_rules();
            Ok(Inheritance::Nothing(error))
        }
    }
}

fn end_ownership(purger: &Purger, ownership: Fingerprint) {
    let now = boot_time();
    purger.apply([Purge::new(ownership, false)], now, now);
}
