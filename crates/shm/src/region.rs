//! The shared file: a header, the list of its parts, what has a fixed size, and then those parts.

use std::fs::{self, File};
use std::hash::BuildHasher;
use std::io::{self, Read};
use std::path::Path;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use larkspur_clock::{Clock, FreezeWatch, boot_time};
use larkspur_gate::Quota;
use larkspur_gate::raw::{Arena, GateEpochs, PinReason, Tables, random};
use larkspur_gate::rule::{self, Purged};
use larkspur_keys::{Host, PublisherKeys};
use larkspur_tier::{AppliedSet, READING_RULES};
use larkspur_types::{Fingerprint, LEASE_BORROWED_WITHIN, Time};
use rustc_hash::FxBuildHasher;

use crate::attendance::{CacheBeats, CacheHeartbeat, Fault, MAX_SOCKETS, Sockets};
use crate::file_arena::{CONTENTS_END, FileArena, allocate};
use crate::file_id::FileId;
use crate::hosts::{HOST_TABLES, HostEntry, Hosts};
use crate::inbox::{InboxRequest, RequestInbox};
use crate::inherited::FormerIndex;
use crate::note::ShortText;
use crate::observation::{MOST_OBSERVED_HOSTS, ObservedCounters, ObservedSpells, Spells};
use crate::recent::PurgeRing;
use crate::served_copies::{LOOKOUTS, Lookout};

/// Its last byte changes with the layout, or with the meaning of anything in it.
const MAGIC: u64 = u64::from_le_bytes(*b"larkspr4");
const FIXED_BYTES: usize = CONTENTS_END + size_of::<Fixtures>();
const FORMER_INDEX_PART: usize = HOST_TABLES.end;
const LOOKOUTS_PART: usize = FORMER_INDEX_PART + 1;
const SPELLS_PART: usize = LOOKOUTS_PART + 1;
const HEADER_BYTES: usize = 4096;
const _: () = assert!(size_of::<RegionHeader>() <= HEADER_BYTES);

/// Tells this machine's clock from that of another boot or time namespace, whose times mean nothing here.
pub static CLOCK_ID: LazyLock<u64> = LazyLock::new(|| {
    let files = ["/proc/sys/kernel/random/boot_id", "/proc/self/timens_offsets"];
    match files.map(fs::read) {
        [Ok(boot), offsets] => FxBuildHasher.hash_one((boot, offsets.ok())),
        // If the boot is unknown, an ID that matches no other process is safe.
        _ => fastrand::u64(..),
    }
});

#[repr(C)]
struct Fixtures {
    applied_set: AppliedSet,
    recent: PurgeRing,
    inbox: RequestInbox,
}

#[repr(C)]
pub struct RegionHeader {
    magic: AtomicU64,
    clock_id: AtomicU64,
    network: AtomicU64,
    /// The fingerprint key of hosts that have no publisher.
    pub nobody: [AtomicU64; 2],
    /// Releases up to 0.6.0 have their confirmation here. It stays zero, so that their modules give no hits.
    former_confirmation: AtomicU64,
    /// Purges dated before this may never have been applied.
    pub skipped_until: AtomicU64,
    /// Every hit reads the fields above, so those that change often lie apart.
    pub bookmark: AgentBookmark,
    /// The key that signs demands. Keys are zero until the agent has set them.
    tier_key: SharedKey,
    /// The server's name.
    pub name: ShortText,
    pub fault: Fault,
    /// Fetches whose hosts had no publisher.
    pub unowned_fetches: AtomicU64,
    other_tier_keys: [SharedKey; 2],
    pub sender_key: SharedKey,
    pub edge_id: AtomicU64,
    pub cache_sockets: Sockets,
    pub heartbeat: CacheHeartbeat,
    /// It keeps the later fields where the gates of earlier releases have them.
    _unused: [AtomicU64; 2 * MAX_SOCKETS],
    /// 1 while an operator has the server out of service.
    pub draining: AtomicU64,
    /// 1 while the agent knows of a cache that does not consult the gate.
    pub unguarded: AtomicU64,
    /// The agent raises it to have each cache list its sockets again.
    pub roll_calls: AtomicU64,
    pub cache_beats: CacheBeats,
    spells: ObservedSpells,
    pub observed: ObservedCounters,
    /// On the machine's clock, when a cache last began to attend while no other did.
    pub attended_since: AtomicU64,
    pub confirmation: SharedConfirmation,
}

impl RegionHeader {
    pub fn tier_keys(&self) -> [&SharedKey; 3] {
        [&self.tier_key, &self.other_tier_keys[0], &self.other_tier_keys[1]]
    }
}

/// Every hit reads it, so it shares its cache line with nothing.
#[repr(C, align(64))]
pub struct SharedConfirmation {
    pub until: AtomicU64,
    /// The agent's [`READING_RULES`]. Under others a module could look for a purge by the wrong key.
    rules: AtomicU64,
    /// Those of the last agent that the intakes confirmed. Until they have, they may be of a release with other keys.
    pub agreed_rules: AtomicU64,
}

/// A reader that meets half of a new key makes one proof that is refused.
#[repr(C)]
pub struct SharedKey([AtomicU64; 2]);

impl SharedKey {
    pub fn get(&self) -> Option<u128> {
        let [low, high] = self.0.each_ref().map(|word| u128::from(word.load(SeqCst)));
        Some(high << 64 | low).filter(|&key| key != 0)
    }

    pub fn set(&self, key: u128) {
        self.0[0].store(key as u64, SeqCst);
        self.0[1].store((key >> 64) as u64, SeqCst);
    }
}

/// How far the agent has come. No word is ever ahead of the index, so any mix of old and new words is true.
#[repr(C, align(64))]
pub struct AgentBookmark {
    /// Zero if the positions are not known.
    pub streams: AtomicU64,
    pub positions: [AtomicU64; 32],
    /// The version of the table that the hosts follow.
    pub table: AtomicU64,
}

impl AgentBookmark {
    pub fn positions(&self) -> Vec<u64> {
        let positions = self.positions.iter().take(self.streams.load(Acquire) as usize);
        positions.map(|word| word.load(Acquire)).collect()
    }

    pub fn set_positions(&self, positions: impl IntoIterator<Item = u64>) {
        let stored =
            self.positions.iter().zip(positions).map(|(word, position)| word.store(position, Release));
        self.streams.store(stored.count() as u64, Release);
    }
}

#[derive(Clone, Copy)]
pub struct Layout {
    pub quota: Quota,
    /// Differs between any two networks whose fingerprints mean different things. An agent takes over only its own.
    pub network: u64,
    /// The same, as release 0.2.0 had it.
    pub former_network: u64,
}

impl Layout {
    pub(crate) fn fits(self, network: u64) -> bool {
        [self.network, self.former_network].contains(&network)
    }
}

pub struct Region {
    arena: Arc<FileArena>,
    pub tables: Arc<Tables>,
    pub file: FileId,
    /// The cache's path no longer leads to the file, so an agent may have begun to enforce in another.
    pub is_lost: AtomicBool,
    freezes: FreezeWatch,
}

pub fn no_room() -> io::Error {
    io::ErrorKind::StorageFull.into()
}

impl Region {
    fn over(arena: FileArena, file: FileId) -> Option<Self> {
        let arena = Arc::new(arena);
        let tables = Arc::new(Tables::new(arena.clone())?);
        Some(Self { arena, tables, file, is_lost: false.into(), freezes: FreezeWatch::new(Clock::default()) })
    }

    /// Lays out a new, empty file.
    pub fn create(file: File, layout: Layout) -> io::Result<Self> {
        allocate(&file, 0, FIXED_BYTES)?;
        let id = FileId::of(&file.metadata()?);
        let region = Self::over(FileArena::of(file, true)?, id).ok_or_else(no_room)?;
        let header = region.header();
        region.tables.set_quota(layout.quota);
        region.epochs().begin_epoch();
        header.nobody.iter().for_each(|word| word.store(random(), Relaxed));
        header.network.store(layout.network, Relaxed);
        header.clock_id.store(*CLOCK_ID, Relaxed);
        region.set_own_rules();
        header.magic.store(MAGIC, Release);
        Ok(region)
    }

    /// Fails if the path names anything but a gate, of whatever release or boot. A mistyped path must not cost a file.
    /// `has_been_gate` if an agent has used the path before.
    pub fn check_replaceable(path: &Path, has_been_gate: bool) -> io::Result<()> {
        let Ok(found) = fs::metadata(path) else { return Ok(()) };
        let (family, mut start) = (&MAGIC.to_le_bytes()[..7], Vec::new());
        if found.is_file() {
            File::open(path)?.take(family.len() as u64).read_to_end(&mut start)?;
            // A gate is never synced, so on a disk a power cut can leave it blank.
            if family.starts_with(&start) || has_been_gate && start == [0; 7] {
                return Ok(());
            }
        }
        Err(io::Error::other("it is not an agent's gate: delete it, or name another file"))
    }

    /// An operator may have given up a server that was off for so long, and no receipt waits for its stale copies then.
    /// Call it before each heartbeat, and before a new process uses the gate.
    pub fn end_lease_if_long_off(&self) {
        if self.header().heartbeat.has_stopped_for(LEASE_BORROWED_WITHIN)
            && self.confirmed_until() <= boot_time()
        {
            self.tables.lapses().set_origin_lease(Time::ZERO, Time::ZERO);
        }
    }

    /// Only the agent `may_grow` it.
    pub fn open(path: &Path, may_grow: bool) -> io::Result<Self> {
        let file = File::options().read(true).write(true).open(path)?;
        let require = |holds: bool, or_else| holds.then_some(()).ok_or_else(|| io::Error::other(or_else));
        require(file.metadata()?.len() >= CONTENTS_END as u64, "it is not an agent's gate")?;
        let arena = FileArena::of(file.try_clone()?, may_grow)?;
        let (header, end): (&RegionHeader, _) = (&arena.array(0, 1)[0], arena.end().max(FIXED_BYTES as u64));
        require(header.magic.load(Acquire) == MAGIC, "it is not the gate of an agent of this release")?;
        require(header.clock_id.load(Relaxed) == *CLOCK_ID, "it is from another boot or time namespace")?;
        require(file.metadata()?.len() >= end, "it has the wrong length")?;
        let region = Self::over(arena, FileId::of(&file.metadata()?));
        region.inspect(Self::end_lease_if_long_off).ok_or_else(|| io::Error::other("it is damaged"))
    }

    pub fn header(&self) -> &RegionHeader {
        &self.arena.array(0, 1)[0]
    }

    fn fixtures(&self) -> &Fixtures {
        &self.arena.array(CONTENTS_END, 1)[0]
    }

    pub fn recent(&self) -> &PurgeRing {
        &self.fixtures().recent
    }

    pub fn inbox(&self) -> &RequestInbox {
        &self.fixtures().inbox
    }

    pub fn applied_set(&self) -> &AppliedSet {
        &self.fixtures().applied_set
    }

    pub fn hosts(&self) -> Hosts<'_> {
        Hosts(&self.arena)
    }

    /// The host's own, or else a free one.
    pub fn host_entry(&self, ownership: Fingerprint) -> io::Result<&HostEntry> {
        self.hosts().find_or_free(ownership).ok_or_else(no_room)
    }

    /// Those of [`FormerIndex`], if the gate descends from one.
    pub fn former_words(&self) -> &[AtomicU64] {
        let words = self.arena.part(FORMER_INDEX_PART);
        let is_alive = words.first().is_some_and(|epoch| self.epochs().end_of(epoch.load(Relaxed)).is_some());
        if is_alive { words } else { &[] }
    }

    pub fn open_former_words(&self, count: usize) -> io::Result<&[AtomicU64]> {
        let is_open = count == 0 || self.arena.open(FORMER_INDEX_PART, count);
        is_open.then(|| self.arena.part(FORMER_INDEX_PART)).ok_or_else(no_room)
    }

    pub fn former_index(&self) -> Option<FormerIndex<'_>> {
        let (epoch, tenants) = self.former_words().split_first()?;
        Some(FormerIndex { epoch: epoch.load(Relaxed), tenants })
    }

    /// There is none until the agent has called [`Self::open_lookouts`].
    pub(crate) fn lookout(&self, target: &[u8]) -> Option<&Lookout> {
        Lookout::for_target(self.arena.rows(LOOKOUTS_PART), target)
    }

    pub fn open_lookouts(&self) {
        self.arena.open(LOOKOUTS_PART, LOOKOUTS * size_of::<Lookout>() / 8);
    }

    /// A lost file has none. They need no lease, so nothing else would end them.
    pub(crate) fn spells(&self) -> Spells<'_> {
        match self.is_lost.load(Relaxed) {
            true => Spells::none(),
            false => Spells(&self.header().spells, self.arena.rows(SPELLS_PART)),
        }
    }

    /// No host can be listed before this.
    pub fn open_spells(&self) {
        self.arena.open(SPELLS_PART, 2 * MOST_OBSERVED_HOSTS);
    }

    /// The gate's time.
    pub fn now(&self) -> Time {
        self.epochs().time(boot_time())
    }

    pub fn skipped_until(&self) -> Time {
        Time::from_nanos(self.header().skipped_until.load(Acquire))
    }

    /// Makes the ledger's dates exact for a fetch that began lately.
    pub fn refine(&self, key: Fingerprint, rounded: Purged, began: Time) -> Purged {
        rounded.refined(began, || self.recent().since(key, began))
    }

    /// A fetch that began at this time or later is clean of every purge of the key. Up to `since` it may be much too late.
    pub fn clean_from(&self, key: Fingerprint, since: Time) -> Time {
        self.purged(key, since).last().max(self.skipped_until())
    }

    /// Whether any purges of the key that a body of this age has missed are soft.
    pub fn has_no_hard_purge(&self, key: Fingerprint, at_origin: Time) -> bool {
        self.purged(key, at_origin).hard_before.max(self.skipped_until()) <= at_origin
    }

    fn purged(&self, key: Fingerprint, since: Time) -> Purged {
        self.tables.indexed(key, Some(PinReason::Read(since))).unwrap_or_else(|| {
            let rounded = self.tables.unindexed(key, since);
            // Readers with random queries must not fill the index, so only a key that has been purged enters it.
            if rounded.last() > since.max(self.tables.ledger().floor()) {
                self.inbox().post(InboxRequest::Index(key));
            }
            self.refine(key, rounded, since)
        })
    }

    /// Whether a body of this age is clean of every purge of a key that its copy does not carry.
    pub fn is_clean(&self, key: Fingerprint, at_origin: Time) -> bool {
        let is_clean = self.clean_from(key, at_origin) <= at_origin;
        if !is_clean && at_origin >= self.skipped_until() {
            self.tables.count_any_shortfall(at_origin);
        }
        is_clean
    }

    pub fn nobody(&self) -> PublisherKeys {
        let [low, high] = self.header().nobody.each_ref().map(|word| u128::from(word.load(Relaxed)));
        PublisherKeys::from_bits(high << 64 | low)
    }

    /// A key that every copy of the host carries, and that the agent purges when the host changes hands.
    pub fn ownership_key(&self, host: &Host) -> Fingerprint {
        self.nobody().host(host)
    }

    /// The ownership keys of the names under which a publisher may list this host, the narrowest first.
    pub fn ownership_keys(&self, host: &Host) -> impl Iterator<Item = Fingerprint> {
        [self.ownership_key(host)]
            .into_iter()
            .chain(host.wildcards().map(|wildcard| self.ownership_key(&wildcard)))
    }

    pub fn epochs(&self) -> &GateEpochs {
        self.tables.epochs()
    }

    pub fn network(&self) -> u64 {
        self.header().network.load(Relaxed)
    }

    /// What is left of the lease, under the default staleness bound.
    pub fn confirmed_for(&self, now: Time) -> Duration {
        self.confirmed_until() - now
    }

    pub fn confirmed_until(&self) -> Time {
        // Reads that queued during a freeze may be handled before the agent has run.
        self.freezes.check(|| self.withdraw_confirmation());
        self.unchecked_lease_end()
    }

    /// It may not show a freeze yet, so no copy may be served by it.
    pub fn unchecked_lease_end(&self) -> Time {
        // An agent names its rules before it confirms, so they are read last.
        let until = Time::from_nanos(self.header().confirmation.until.load(Acquire));
        if self.has_own_rules() { until } else { Time::ZERO }
    }

    /// Whether the gate's agent reads URLs and headers as this process does.
    pub fn has_own_rules(&self) -> bool {
        self.header().confirmation.rules.load(Acquire) == READING_RULES.into()
    }

    /// Whether purges come under the keys that this process would give a copy.
    pub fn has_agreed_rules(&self) -> bool {
        self.has_own_rules() && self.header().confirmation.agreed_rules.load(Acquire) == READING_RULES.into()
    }

    pub fn agree_on_rules(&self) {
        self.header().confirmation.agreed_rules.store(READING_RULES.into(), Release);
    }

    /// For a new agent. It withdraws any confirmation that was given under other rules.
    pub fn set_own_rules(&self) {
        if !self.has_own_rules() {
            self.header().former_confirmation.store(0, SeqCst);
            self.withdraw_confirmation();
            self.header().confirmation.rules.store(READING_RULES.into(), SeqCst);
        }
    }

    /// Under the bounds of the hosts with these ownership keys. It seldom needs to read them.
    pub fn is_confirmed_for(&self, now: Time, ownerships: impl Iterator<Item = Fingerprint>) -> bool {
        rule::covers(self.confirmed_for(now), self.shortenings(ownerships))
    }

    pub fn shortenings(
        &self,
        ownerships: impl Iterator<Item = Fingerprint>,
    ) -> impl Iterator<Item = Duration> {
        ownerships.filter_map(|ownership| self.hosts().find(ownership)).map(HostEntry::shortening)
    }

    /// Unlike a withdrawal, it leaves the time at which the cache was last known to hold every purge.
    pub fn end_confirmation(&self) {
        self.header().confirmation.until.fetch_min(boot_time().as_nanos(), SeqCst);
    }

    pub fn withdraw_confirmation(&self) {
        self.header().confirmation.until.store(0, SeqCst);
    }
}
