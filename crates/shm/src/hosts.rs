//! Each host's publisher, as far as a cache needs it. Only the agent writes this table.
//!
//! Every copy carries its host's *tenure key*, which the agent purges after each change to the host's entry. So a fetch
//! that read a half-written entry gets a dead stamp. Only after that purge does the agent mark the change as finished,
//! so that its successor repeats any change that a crash or a checkpoint caught half done.
//!
//! Hosts that find no place go to further tables, which the agent opens one at a time. Each is twice as large as the
//! last. No entry ever moves, so readers need no lock while they grow.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;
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
    /// The host's tenure key with the lowest bit set, or without it while the host is leaving. Zero if free.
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

    /// The tenure key, and whether the host is leaving.
    pub fn tenant(&self) -> Option<(Fingerprint, bool)> {
        let name = self.name.load(SeqCst);
        (name != 0).then(|| (Fingerprint::from_hash(name), name & 1 == 0))
    }

    pub fn owner(&self) -> PublisherKeys {
        let [low, high] = self.owner.each_ref().map(|word| u128::from(word.load(SeqCst)));
        PublisherKeys::from_bits(high << 64 | low)
    }

    /// Calls `purge` if this is a change.
    pub fn assign(&self, host: Fingerprint, owner: PublisherKeys, source: u64, purge: impl FnOnce()) {
        self.grace.set(0, false);
        self.shorten(Duration::ZERO);
        let (name, source) = (host.to_bits() | 1, source.max(1));
        if (self.name.load(SeqCst), self.source.load(SeqCst)) == (name, source)
            && self.owner().to_bits() == owner.to_bits()
        {
            return;
        }
        self.source.store(0, SeqCst);
        self.owner[0].store(owner.to_bits() as u64, SeqCst);
        self.owner[1].store((owner.to_bits() >> 64) as u64, SeqCst);
        self.name.store(name, SeqCst);
        purge();
        self.source.store(source, SeqCst);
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

/// The places of the two sets that a host may be in, taken in turn so that they fill evenly.
fn places(host: Fingerprint, length: usize) -> impl Iterator<Item = usize> {
    let start = |odd: u64| {
        let mixed = u128::from((host.to_bits() >> 1).wrapping_mul(odd));
        ((mixed * (length / WAYS) as u128) >> 64) as usize * WAYS
    };
    let starts = [0x9e37_79b9_7f4a_7c15, 0xc2b2_ae3d_27d4_eb4f].map(start);
    (0..WAYS).flat_map(move |way| starts.map(|start| start + way))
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
        self.tables().find_map(|table| {
            places(host, table.len()).map(|place| &table[place]).find(|entry| entry.name.load(SeqCst) == name)
        })
    }

    pub fn find(self, host: Fingerprint) -> Option<&'a HostEntry> {
        self.entry_named(host, host.to_bits() | 1)
    }

    /// Only the agent calls it. `None` if the file cannot grow.
    pub fn find_or_free(self, host: Fingerprint) -> Option<&'a HostEntry> {
        self.find(host).or_else(|| self.entry_named(host, 0)).or_else(|| {
            let open = self.tables().count();
            let words = (FIRST_ENTRIES << open) * size_of::<HostEntry>() / 8;
            (open < HOST_TABLES.len() && self.0.open(HOST_TABLES.start + open, words))
                .then(|| self.entry_named(host, 0))?
        })
    }
}
