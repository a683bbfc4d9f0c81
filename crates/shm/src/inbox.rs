//! What a cache's workers ask of the agent, which alone writes the tables.
//!
//! A request may be lost, as when the agent is away or a worker is killed. A key that is not indexed is answered by the
//! ledger. A purge shows among the pending ones from before it is posted until after it is applied.

use std::hash::BuildHasher;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{AcqRel, Acquire, Relaxed, Release};

use larkspur_types::{Fingerprint, Purge, Time};
use rustc_hash::FxBuildHasher;

const ENTRIES: usize = 1 << 16;
/// Only purges may take the last of them, since one that finds no room stays pending for good.
const KEPT_FOR_PURGES: usize = ENTRIES / 4;
const KEPT_FOR_RACES: usize = 1024;
const CELLS: usize = 1 << 14;
const IS_PURGE: u64 = 1 << 63;

#[derive(Clone, Copy)]
pub enum InboxRequest {
    /// A copy has this key.
    Index(Fingerprint),
    /// One that only this server applies.
    Purge(Purge, Time),
}

#[repr(C, align(64))]
pub struct RequestInbox {
    /// How many entries have ever been given out, and taken.
    head: AtomicU64,
    tail: AtomicU64,
    /// Two words, and a hash of them and of the entry's number.
    entries: [[AtomicU64; 3]; ENTRIES],
    /// For the keys that share a cell: the sum of each pending purge's [`weight`], and the latest date of any.
    pending: [[AtomicU64; 2]; CELLS],
}

fn seal(number: u64, first: u64, second: u64) -> u64 {
    FxBuildHasher.hash_one((number + 1, first, second))
}

/// In a sum of these, the low half counts the purges. If there is only one, the high half tells its key from the others.
fn weight(key: Fingerprint) -> u64 {
    key.to_bits() >> 32 << 32 | 1
}

impl RequestInbox {
    fn cell(&self, key: Fingerprint) -> &[AtomicU64; 2] {
        &self.pending[(key.to_bits() >> 1) as usize % CELLS]
    }

    pub fn post(&self, request: InboxRequest) {
        let (first, second) = match request {
            InboxRequest::Index(key) => (key.to_bits(), 0),
            InboxRequest::Purge(purge, issued_by) => {
                let [sum, date] = self.cell(purge.fingerprint());
                date.fetch_max(issued_by.as_nanos(), AcqRel);
                sum.fetch_add(weight(purge.fingerprint()), AcqRel);
                (u64::from_le_bytes(purge.to_bytes()), issued_by.as_nanos() | IS_PURGE)
            }
        };
        let room = if second & IS_PURGE == 0 { ENTRIES - KEPT_FOR_PURGES } else { ENTRIES };
        let next = |head: u64| (head < self.tail.load(Acquire) + room as u64).then_some(head + 1);
        if let Ok(number) = self.head.fetch_update(AcqRel, Acquire, next) {
            let words = self.entries[number as usize % ENTRIES].iter();
            words
                .zip([first, second, seal(number, first, second)])
                .for_each(|(word, new)| word.store(new, Release));
        }
    }

    /// Whether a purge that is posted soon will find room.
    pub fn has_room(&self) -> bool {
        self.head() < self.tail.load(Acquire) + (ENTRIES - KEPT_FOR_RACES) as u64
    }

    /// No earlier than the date of any purge of the key that the agent has yet to apply. Ask before the tables.
    pub fn pending(&self, key: Fingerprint) -> Option<Time> {
        let [sum, date] = self.cell(key);
        let may_have_key = |sum: u64| sum == weight(key) || sum as u32 > 1;
        let latest = || Time::from_nanos(date.load(Acquire));
        let first = sum.load(Acquire);
        if first as u32 <= 1 {
            return may_have_key(first).then(latest);
        }
        // Several share the cell, so their entries must tell. Read in this order, the sum has each entry of the range.
        let (head, mut rest, mut own) = (self.head(), sum.load(Acquire), None);
        for number in self.tail.load(Acquire)..head {
            if let Some(InboxRequest::Purge(purge, issued_by)) = self.read(number)
                && std::ptr::eq(self.cell(purge.fingerprint()), self.cell(key))
            {
                rest = rest.wrapping_sub(weight(purge.fingerprint()));
                own = own.max((purge.fingerprint() == key).then_some(issued_by));
            }
        }
        may_have_key(rest).then(latest).or(own)
    }

    /// `None` if the entry is half written, or has been used again.
    fn read(&self, number: u64) -> Option<InboxRequest> {
        let [first, second, hash] =
            self.entries[number as usize % ENTRIES].each_ref().map(|it| it.load(Acquire));
        let purge = Purge::from_bytes(first.to_le_bytes());
        (hash == seal(number, first, second)).then(|| match second & IS_PURGE {
            0 => InboxRequest::Index(purge.fingerprint()),
            _ => InboxRequest::Purge(purge, Time::from_nanos(second & !IS_PURGE)),
        })
    }

    /// Says that a purge which was taken has been applied.
    pub fn settle(&self, key: Fingerprint) {
        self.cell(key)[0].fetch_sub(weight(key), AcqRel);
    }

    /// The number of the next entry to be given out.
    pub fn head(&self) -> u64 {
        self.head.load(Acquire)
    }

    pub fn has_any_before(&self, number: u64) -> bool {
        self.tail.load(Relaxed) < number
    }

    /// For one thread at a time. It stops at an entry that is half written, unless its number is below `overdue`.
    pub fn take(&self, overdue: u64) -> Option<InboxRequest> {
        loop {
            let number = Some(self.tail.load(Relaxed)).filter(|&tail| tail < self.head())?;
            let request = self.read(number);
            if request.is_none() && number >= overdue {
                return None;
            }
            self.tail.store(number + 1, Release);
            if request.is_some() {
                return request;
            }
        }
    }
}
