//! A ring of the latest purges, since a fetch learns its tags only from the reply. Only the agent writes it.

use std::sync::atomic::Ordering::{Acquire, Release, SeqCst};
use std::sync::atomic::{AtomicU64, fence};

use larkspur_types::{Purge, Time};

#[repr(C)]
pub struct RecentEntry {
    purge: AtomicU64,
    issued_by: AtomicU64,
}

#[derive(Clone, Copy)]
pub struct Recent<'a> {
    /// How many have ever been pushed.
    pub count: &'a AtomicU64,
    /// A power of two.
    pub entries: &'a [RecentEntry],
}

impl Recent<'_> {
    fn entry(&self, number: u64) -> &RecentEntry {
        &self.entries[number as usize & (self.entries.len() - 1)]
    }

    pub fn end(self) -> u64 {
        self.count.load(SeqCst)
    }

    pub fn push(self, purge: Purge, issued_by: Time) {
        let number = self.end();
        self.entry(number).purge.store(u64::from_le_bytes(purge.to_bytes()), Release);
        self.entry(number).issued_by.store(issued_by.as_nanos(), Release);
        self.count.store(number + 1, Release);
    }

    /// Call it between pushing purges and looking for their keys. A fetch that ends does the reverse, so one sees the other.
    pub fn publish(self) {
        fence(SeqCst);
    }

    /// The purges from number `start` on that are wanted, or `None` if any has been overwritten.
    pub fn since(self, start: u64, is_wanted: impl Fn(Purge) -> bool) -> Option<Vec<(Purge, Time)>> {
        let intact_end =
            || Some(self.end()).filter(|end| end.wrapping_sub(start) < self.entries.len() as u64);
        let read = |number| {
            let entry = self.entry(number);
            let purge = Purge::from_bytes(entry.purge.load(Acquire).to_le_bytes());
            is_wanted(purge).then(|| (purge, Time::from_nanos(entry.issued_by.load(Acquire))))
        };
        let found = (start..intact_end()?).filter_map(read).collect();
        intact_end().map(|_| found)
    }
}
