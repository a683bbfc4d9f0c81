//! The shared file: a header, the recent purges, the hosts, the index, the ledger, the holdings and any annexes
//! of hosts, in that order.

use std::fs::{self, File};
use std::hash::BuildHasher;
use std::io::{self, Read};
use std::path::Path;
use std::sync::LazyLock;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release, SeqCst};
use std::time::Duration;

use larkspur_clock::{Clock, FreezeWatch};
use larkspur_gate::rule;
use larkspur_keys::{Host, PublisherKeys};
use larkspur_tier::Holdings;
use larkspur_types::{Fingerprint, Time};
use rustc_hash::FxBuildHasher;

use crate::attendance::{Fault, Heartbeat, SocketBeats, Sockets};
use crate::file_id::FileId;
use crate::hosts::{HostEntry, Hosts, MAX_ANNEX_ENTRIES};
use crate::index::{Counts, Index, Slot, WAYS};
use crate::ledger::{Bucket, Ledger};
use crate::lineage::{Lineage, random};
use crate::mapping::Mapping;
use crate::note::Note;
use crate::recent::{Recent, RecentEntry};

/// Its last byte changes with the layout, or with the meaning of anything in it.
const MAGIC: u64 = u64::from_le_bytes(*b"larkspr3");
const MAX_ANNEX_BYTES: usize = MAX_ANNEX_ENTRIES * size_of::<HostEntry>();
const HEADER_BYTES: usize = 4096;
const _: () = assert!(size_of::<Header>() <= HEADER_BYTES);

/// Tells this machine's clock from that of another boot or time namespace, whose times mean nothing here.
pub static CLOCK_ID: LazyLock<u64> = LazyLock::new(|| {
    let files = ["/proc/sys/kernel/random/boot_id", "/proc/self/timens_offsets"];
    match files.map(fs::read) {
        [Ok(boot), offsets] => FxBuildHasher.hash_one((boot, offsets.ok())),
        // Matching nobody else is safe.
        _ => fastrand::u64(..),
    }
});

#[repr(C, align(64))]
pub struct CacheLine<T>(pub T);

#[repr(C)]
pub struct Header {
    magic: AtomicU64,
    clock_id: AtomicU64,
    slots: AtomicU64,
    network: AtomicU64,
    /// The fingerprint key of hosts that have no publisher.
    pub nobody: [AtomicU64; 2],
    pub confirmed_until: AtomicU64,
    lineage: Lineage,
    /// Every hit reads the fields above, so those that change often lie apart.
    recent_count: CacheLine<AtomicU64>,
    counts: CacheLine<Counts>,
    pub bookmark: Bookmark,
    /// The one that signs. Keys are zero until the agent has set them.
    tier_key: SharedKey,
    /// Release 0.4.0 used it.
    _spare: AtomicU64,
    /// The edge's.
    pub name: Note,
    ledger_opened: AtomicU64,
    pub fault: Fault,
    /// Fetches whose hosts had no publisher.
    pub unowned_fetches: AtomicU64,
    other_tier_keys: [SharedKey; 2],
    pub sender_key: SharedKey,
    pub edge_id: AtomicU64,
    pub cache_sockets: Sockets,
    pub heartbeat: Heartbeat,
    pub socket_beats: SocketBeats,
    /// See [`rule::judge`]. No checkpoint keeps it. It has a cache line to itself, since hits read it.
    pub late_until: CacheLine<AtomicU64>,
    /// In the annexes of hosts that are open. It rises only once the file has room for them.
    annex_entries: AtomicU64,
}

impl Header {
    fn annex_entries(&self) -> usize {
        (self.annex_entries.load(SeqCst) as usize).min(MAX_ANNEX_ENTRIES)
    }

    pub fn tier_keys(&self) -> [&SharedKey; 3] {
        [&self.tier_key, &self.other_tier_keys[0], &self.other_tier_keys[1]]
    }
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
pub struct Bookmark {
    /// Zero if the positions are not known.
    pub streams: AtomicU64,
    pub positions: [AtomicU64; 32],
    /// The version of the table that the hosts follow.
    pub table: AtomicU64,
}

impl Bookmark {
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

/// An agent takes over only a gate or a checkpoint for which these are its own.
#[derive(Clone, Copy)]
pub struct Layout {
    pub index_bytes: usize,
    /// Differs between any two networks whose fingerprints mean different things.
    pub network: u64,
    /// The same, as release 0.2.0 had it.
    pub former_network: u64,
}

impl Layout {
    fn slots(self) -> usize {
        (self.index_bytes / size_of::<Slot>()).max(1).next_multiple_of(8 * WAYS)
    }

    pub(crate) fn fits(self, [slots, network]: [u64; 2]) -> bool {
        slots == self.slots() as u64 && [self.network, self.former_network].contains(&network)
    }
}

pub struct Region {
    map: Mapping,
    slots: usize,
    pub file: FileId,
    freezes: FreezeWatch,
}

/// A million at most, which is 26 s at 40,000 purges a second.
fn recent_entries(slots: usize) -> usize {
    (slots * 4).next_power_of_two().min(1 << 20)
}

fn host_entries(slots: usize) -> usize {
    slots / 8
}

fn hosts_offset(slots: usize) -> usize {
    HEADER_BYTES + recent_entries(slots) * size_of::<RecentEntry>()
}

fn index_offset(slots: usize) -> usize {
    hosts_offset(slots) + host_entries(slots) * size_of::<HostEntry>()
}

fn ledger_offset(slots: usize) -> usize {
    index_offset(slots) + slots * size_of::<Slot>()
}

/// A quarter of the index's size. By default that holds 3.7 million keys, or 90 s at 40,000 purges a second.
fn ledger_buckets(slots: usize) -> usize {
    slots / 8
}

fn holdings_offset(slots: usize) -> usize {
    (ledger_offset(slots) + ledger_buckets(slots) * size_of::<Bucket>())
        .next_multiple_of(align_of::<Holdings>())
}

/// With no annex of hosts.
fn file_bytes(slots: usize) -> usize {
    holdings_offset(slots) + size_of::<Holdings>()
}

/// With holes, a full file system would kill the cache with SIGBUS.
fn allocate(file: &File, bytes: usize) -> io::Result<()> {
    Ok(rustix::fs::fallocate(file, rustix::fs::FallocateFlags::empty(), 0, bytes as u64)?)
}

impl Region {
    /// Lays out a new, empty file.
    pub fn create(file: &File, layout: Layout) -> io::Result<Self> {
        let slots = layout.slots();
        allocate(file, file_bytes(slots))?;
        let region = Self {
            map: Mapping::of(file, MAX_ANNEX_BYTES)?,
            slots,
            file: FileId::of(&file.metadata()?),
            freezes: FreezeWatch::new(Clock::default()),
        };
        region.map.use_huge_pages(file_bytes(slots));
        let header = region.header();
        header.nobody.iter().for_each(|word| word.store(random(), Relaxed));
        header.lineage.begin_epoch();
        header.network.store(layout.network, Relaxed);
        header.clock_id.store(*CLOCK_ID, Relaxed);
        header.slots.store(slots as u64, Relaxed);
        header.magic.store(MAGIC, Release);
        Ok(region)
    }

    /// Fails if the path names anything but a gate, of whatever release or boot. A mistyped path must not cost a file.
    pub fn check_replaceable(path: &Path, layout: Layout) -> io::Result<()> {
        let Ok(found) = fs::metadata(path) else { return Ok(()) };
        let (family, mut start) = (&MAGIC.to_le_bytes()[..7], Vec::new());
        if found.is_file() {
            File::open(path)?.take(family.len() as u64).read_to_end(&mut start)?;
            // A gate is never synced, so on a disk a power cut can leave it blank.
            let is_blank = start == [0; 7] && {
                let (slots, beyond) = (layout.slots(), |bytes| (found.len() as usize).checked_sub(bytes));
                let annex_bytes = host_entries(slots) / WAYS * WAYS * size_of::<HostEntry>();
                beyond(file_bytes(slots)).is_some_and(|bytes| bytes.is_multiple_of(annex_bytes))
            };
            if family.starts_with(&start) || is_blank {
                return Ok(());
            }
        }
        Err(io::Error::other("it is not an agent's gate: delete it, or name another file"))
    }

    pub fn open(path: &Path) -> io::Result<Self> {
        let file = File::options().read(true).write(true).open(path)?;
        let require = |holds: bool, or_else| holds.then_some(()).ok_or_else(|| io::Error::other(or_else));
        require(file.metadata()?.len() >= HEADER_BYTES as u64, "it is not an agent's gate")?;
        let mut region = Self {
            map: Mapping::of(&file, MAX_ANNEX_BYTES)?,
            slots: 0,
            file: FileId::of(&file.metadata()?),
            freezes: FreezeWatch::new(Clock::default()),
        };
        let header = region.header();
        require(header.magic.load(Acquire) == MAGIC, "it is not the gate of an agent of this release")?;
        require(header.clock_id.load(Relaxed) == *CLOCK_ID, "it is from another boot or time namespace")?;
        let slots = header.slots.load(Relaxed) as u32 as usize;
        let annex_bytes = header.annex_entries().saturating_mul(size_of::<HostEntry>());
        let (least, length) = (file_bytes(slots).saturating_add(annex_bytes), file.metadata()?.len());
        require(slots >= 8 * WAYS && length >= least as u64, "it has the wrong length")?;
        region.slots = slots;
        Ok(region)
    }

    /// `T` is made of atomics alone.
    fn array<T>(&self, offset: usize, length: usize) -> &[T] {
        assert!(
            offset + length * size_of::<T>() <= self.map.length() && offset.is_multiple_of(align_of::<T>())
        );
        // SAFETY: the range is mapped and aligned. Any bits are valid in atomics, whoever else writes them.
        unsafe { std::slice::from_raw_parts(self.map.start().add(offset).cast(), length) }
    }

    pub fn header(&self) -> &Header {
        &self.array(0, 1)[0]
    }

    pub fn recent(&self) -> Recent<'_> {
        let entries = self.array(HEADER_BYTES, recent_entries(self.slots));
        Recent { count: &self.header().recent_count.0, entries }
    }

    pub fn hosts(&self) -> Hosts<'_> {
        Hosts {
            first: self.array(hosts_offset(self.slots), host_entries(self.slots)),
            annexes: self.array(file_bytes(self.slots), self.header().annex_entries()),
        }
    }

    /// Only the agent calls it, with this region's own file.
    pub fn open_annex(&self, file: &File) -> io::Result<()> {
        let open = self.hosts().annexes.len();
        let entries = open + self.hosts().annex_entries(open);
        if entries > MAX_ANNEX_ENTRIES {
            return Err(io::Error::other("the gate has as many hosts as it can hold"));
        }
        allocate(file, file_bytes(self.slots) + entries * size_of::<HostEntry>())?;
        self.header().annex_entries.store(entries as u64, SeqCst);
        Ok(())
    }

    pub fn index(&self) -> Index<'_> {
        Index { slots: self.array(index_offset(self.slots), self.slots), counts: &self.header().counts.0 }
    }

    pub fn ledger(&self) -> Ledger<'_> {
        let buckets = self.array(ledger_offset(self.slots), ledger_buckets(self.slots));
        Ledger { buckets, opened: &self.header().ledger_opened }
    }

    pub fn holdings(&self) -> &Holdings {
        &self.array(holdings_offset(self.slots), 1)[0]
    }

    pub fn nobody(&self) -> PublisherKeys {
        let [low, high] = self.header().nobody.each_ref().map(|word| u128::from(word.load(Relaxed)));
        PublisherKeys::from_bits(high << 64 | low)
    }

    /// A key that every copy of the host carries, and that the agent purges when the host changes hands.
    pub fn tenure_key(&self, host: &Host) -> Fingerprint {
        self.nobody().host(host)
    }

    /// The tenure keys of the names under which a publisher may list this host, the narrowest first.
    pub fn tenure_keys(&self, host: &Host) -> impl Iterator<Item = Fingerprint> {
        [self.tenure_key(host)].into_iter().chain(host.wildcards().map(|wildcard| self.tenure_key(&wildcard)))
    }

    pub fn lineage(&self) -> &Lineage {
        &self.header().lineage
    }

    pub fn identity(&self) -> [u64; 2] {
        [self.slots as u64, self.header().network.load(Relaxed)]
    }

    /// What is left of the latest confirmation, under everyone's bound.
    pub fn confirmed_for(&self, now: Time) -> Duration {
        // Reads that queued during a freeze may be handled before the agent has run.
        self.freezes.check(|| self.withdraw_confirmation());
        Time::from_nanos(self.header().confirmed_until.load(Acquire)) - now
    }

    /// Under the bounds of the hosts with these tenure keys. It seldom needs to read them.
    pub fn is_confirmed_for(&self, now: Time, tenures: impl Iterator<Item = Fingerprint>) -> bool {
        let entries = tenures.filter_map(|tenure| self.hosts().find(tenure));
        rule::covers(self.confirmed_for(now), entries.map(HostEntry::shortening))
    }

    pub fn withdraw_confirmation(&self) {
        self.header().confirmed_until.store(0, SeqCst);
    }
}
