//! Each host's publisher, as far as a cache needs it. Only the agent writes this table.
//!
//! Every copy carries its host's *ownership key*, which the agent purges after each change to the host's entry. So a fetch
//! that read a half-written entry gets a dead stamp. Only after that purge does the agent mark the change as finished,
//! so that its successor repeats any change that a crash or a checkpoint caught half done.
//!
//! Hosts that find no place go to further tables, which the agent opens one at a time. The least size of each is
//! twice the last one's. No entry ever moves, so readers need no lock while they grow.

use std::hint::black_box;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::time::Duration;

use larkspur_gate::raw::{Arena, GraceCap, PARTS};
use larkspur_keys::PublisherKeys;
use larkspur_types::Fingerprint;

use crate::file_arena::FileArena;

const WAYS: usize = 8;
const FIRST_ENTRIES: usize = 1 << 15;
/// Their numbers in the arena. They hold well over twice the most hosts that the intakes accept.
pub const HOST_TABLES: std::ops::Range<usize> = PARTS..PARTS + 9;

#[repr(C)]
pub struct HostEntry {
    /// The host's ownership key with the lowest bit set, or without it while the host is leaving. Zero if free.
    name: AtomicU64,
    /// Stands for the host's publisher, origin and generation. Zero while they are changing.
    source: AtomicU64,
    owner: [AtomicU64; 2],
    /// For this host's copies, a confirmation lapses this many nanoseconds early.
    shortening: AtomicU64,
    pub grace: GraceCap,
}

impl HostEntry {
    /// All that a checkpoint keeps. A new agent sets every bound again.
    pub fn words(&self) -> [&AtomicU64; 4] {
        [&self.name, &self.source, &self.owner[0], &self.owner[1]]
    }

    /// The ownership key, and whether the host is leaving.
    pub fn tenant(&self) -> Option<(Fingerprint, bool)> {
        let name = self.name.load(SeqCst);
        (name != 0).then(|| (Fingerprint::from_hash(name), name & 1 == 0))
    }

    pub fn owner(&self) -> PublisherKeys {
        let [low, high] = self.owner.each_ref().map(|word| u128::from(word.load(SeqCst)));
        PublisherKeys::from_bits(high << 64 | low)
    }

    /// Returns whether this is a change. Purge the ownership key then, and afterwards call [`Self::finish`].
    pub fn assign(&self, host: Fingerprint, owner: PublisherKeys, source: u64) -> bool {
        self.grace.set(0, false);
        self.shorten(Duration::ZERO);
        let name = host.to_bits() | 1;
        if (self.name.load(SeqCst), self.source.load(SeqCst)) == (name, source.max(1))
            && self.owner().to_bits() == owner.to_bits()
        {
            return false;
        }
        self.source.store(0, SeqCst);
        self.owner[0].store(owner.to_bits() as u64, SeqCst);
        self.owner[1].store((owner.to_bits() >> 64) as u64, SeqCst);
        self.name.store(name, SeqCst);
        true
    }

    pub fn finish(&self, source: u64) {
        self.source.store(source.max(1), SeqCst);
    }

    pub fn free(&self, purge: impl FnOnce()) {
        self.name.fetch_and(!1, SeqCst);
        self.source.store(0, SeqCst);
        purge();
        self.name.store(0, SeqCst);
    }

    pub fn shorten(&self, by: Duration) {
        self.shortening.store(by.as_nanos() as u64, SeqCst);
    }

    pub fn shortening(&self) -> Duration {
        Duration::from_nanos(self.shortening.load(SeqCst))
    }
}

/// The two sets that a host may be in.
fn sets(host: Fingerprint, table: &[HostEntry]) -> [&[HostEntry; WAYS]; 2] {
    let sets = table.as_chunks().0;
    let set = |odd: u64| {
        &sets[((u128::from((host.to_bits() >> 1).wrapping_mul(odd)) * sets.len() as u128) >> 64) as usize]
    };
    [set(0x9e37_79b9_7f4a_7c15), set(0xc2b2_ae3d_27d4_eb4f)]
}

#[derive(Clone, Copy)]
pub struct Hosts<'a>(pub &'a FileArena);

impl<'a> Hosts<'a> {
    fn tables(self) -> impl Iterator<Item = &'a [HostEntry]> {
        HOST_TABLES.map(move |number| self.0.rows(number)).take_while(|table| !table.is_empty())
    }

    pub fn iter(self) -> impl Iterator<Item = &'a HostEntry> {
        self.tables().flatten()
    }

    fn entry_named(self, host: Fingerprint, name: u64) -> Option<&'a HostEntry> {
        for table in self.tables() {
            let [one, other] = sets(host, table);
            // The sets are taken in turn, so that they fill evenly.
            for way in 0..WAYS {
                for entry in [&one[way], &other[way]] {
                    if entry.name.load(SeqCst) == name {
                        return Some(entry);
                    }
                }
            }
        }
        None
    }

    /// Brings the hosts' sets into the processor's cache. A loop that does nothing else has many reads under way at once.
    pub fn prefetch(self, hosts: &[Fingerprint]) {
        for table in self.tables() {
            let sets = hosts.iter().flat_map(|&host| sets(host, table));
            black_box(sets.map(|set| set.iter().fold(0, |all, entry| all | entry.name.load(Relaxed))).max());
        }
    }

    pub fn find(self, host: Fingerprint) -> Option<&'a HostEntry> {
        self.entry_named(host, host.to_bits() | 1)
    }

    /// Only the agent calls it. `None` if the file cannot grow.
    pub fn find_or_free(self, host: Fingerprint) -> Option<&'a HostEntry> {
        let free = || self.entry_named(host, 0);
        self.find(host).or_else(free).or_else(|| self.open(0).then(free)?)
    }

    /// Opens one table for all the hosts that the others lack room for. It takes less memory than a series of doublings,
    /// and a lookup has fewer to try.
    pub fn reserve(self, hosts: usize) {
        let (room, wanted) = (self.tables().map(<[_]>::len).sum(), hosts + hosts / 8);
        if hosts > room {
            // If the file cannot grow by so much, the first host that finds no place will tell.
            self.open(wanted - room);
        }
    }

    fn open(self, least_entries: usize) -> bool {
        let open = self.tables().count();
        let entries = least_entries.next_multiple_of(FIRST_ENTRIES).max(FIRST_ENTRIES << open);
        open < HOST_TABLES.len()
            && self.0.open(HOST_TABLES.start + open, entries * size_of::<HostEntry>() / 8)
    }
}
