//! The keys that copies and fetches carry now. Its size follows the cache, not the purge history.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use arrayvec::ArrayVec;
use larkspur_types::{Fingerprint, Purge, Time};
use rustc_hash::FxHashMap;

use crate::filter::Filter;
use crate::rule::Purged;

/// A table moves all its entries when it grows, with the lock held. Many tables keep that pause short.
const TABLES: usize = 256;

/// So many purges are looked up together, each with a bit in one word.
pub(crate) const BATCH: usize = u64::BITS as usize;

pub(crate) type Batch = ArrayVec<Purge, BATCH>;

/// When one key was last purged. Every copy that carries the key points here, so a purge is one write.
pub(crate) struct Mark {
    pub key: Fingerprint,
    pub purged: Purged,
    /// For copies with this key, a confirmation lapses this many nanoseconds early.
    shortening: AtomicU64,
}

impl Mark {
    pub fn shorten(&self, by: Duration) {
        self.shortening.store(by.as_nanos() as u64, Ordering::Release);
    }

    pub fn shortening(&self) -> Duration {
        Duration::from_nanos(self.shortening.load(Ordering::Acquire))
    }
}

/// Marks are cloned and dropped only here, under its lock, so their reference counts are exact.
#[derive(Default)]
pub(crate) struct Index {
    /// Empty until the first key comes.
    tables: Vec<FxHashMap<Fingerprint, Arc<Mark>>>,
    /// One for each table.
    filters: Vec<Filter>,
    keys: usize,
}

#[inline]
fn table_of(key: Fingerprint) -> usize {
    (key.to_bits() >> 1) as usize % TABLES
}

impl Index {
    pub fn keys(&self) -> usize {
        self.keys
    }

    /// An atomic write waits for memory on its own, so all the marks are found and read first, while those waits can
    /// overlap.
    pub fn record(&self, purges: &Batch, drop_by: Time, heard_by: Time) {
        let Some(filters) = self.filters.first_chunk::<TABLES>() else { return };
        // A loop that does nothing else has the most reads under way at once, which is three times as fast.
        let mut words = [0; BATCH];
        for (word, purge) in words.iter_mut().zip(purges) {
            *word = filters[table_of(purge.fingerprint())].word(purge.fingerprint());
        }
        let mut passed = 0_u64;
        for (place, (&word, purge)) in std::hint::black_box(&words).iter().zip(purges).enumerate() {
            passed |= u64::from(Filter::admits(word, purge.fingerprint())) << place;
        }
        let mut found = ArrayVec::<_, BATCH>::new();
        while passed != 0 {
            let purge = purges[passed.trailing_zeros() as usize];
            passed &= passed - 1;
            if let Some(mark) = self.tables[table_of(purge.fingerprint())].get(&purge.fingerprint()) {
                found.push((purge, mark));
            }
        }
        found.retain(|(_, mark)| mark.purged.hard_before() <= drop_by.max(heard_by));
        for &(purge, mark) in &found {
            mark.purged.record_late(purge, drop_by, heard_by);
        }
    }

    pub fn acquire(&mut self, key: Fingerprint) -> Arc<Mark> {
        self.tables.resize_with(TABLES, FxHashMap::default);
        self.filters.resize_with(TABLES, || Filter::of(std::iter::empty()));
        let (table, filter) = (&mut self.tables[table_of(key)], &mut self.filters[table_of(key)]);
        if filter.is_full() {
            *filter = Filter::of(table.keys().copied());
        }
        let mark = table.entry(key).or_insert_with(|| {
            self.keys += 1;
            filter.insert(key);
            Arc::new(Mark { key, purged: Purged::default(), shortening: 0.into() })
        });
        Arc::clone(mark)
    }

    pub fn release(&mut self, mark: Arc<Mark>) {
        let only_the_table_remains = Arc::strong_count(&mark) == 2;
        if only_the_table_remains {
            let table = &mut self.tables[table_of(mark.key)];
            table.remove(&mark.key);
            self.keys -= 1;
            if table.len() < table.capacity() / 8 {
                table.shrink_to(2 * table.len());
            }
        }
    }
}
