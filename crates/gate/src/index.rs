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

/// A whole frame.
pub(crate) const BATCH: usize = 160;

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

fn table_of(key: Fingerprint) -> usize {
    (key.to_bits() >> 1) as usize % TABLES
}

impl Index {
    pub fn keys(&self) -> usize {
        self.keys
    }

    /// Takes at most [`BATCH`] purges. An atomic write waits for memory on its own, so all the
    /// marks are found and read first, while those waits can overlap.
    pub fn record(&self, purges: &[Purge], drop_by: Time, heard_by: Time) {
        if self.filters.is_empty() {
            return;
        }
        let filter = |purge: &Purge| &self.filters[table_of(purge.fingerprint())];
        let places: ArrayVec<_, BATCH> = purges.iter().map(|it| filter(it).word(it.fingerprint())).collect();
        // A loop that does nothing else has the most reads under way at once, which is three times as fast.
        let mut words = [0; BATCH];
        for (word, &&place) in words.iter_mut().zip(&places) {
            *word = place;
        }
        let words = std::hint::black_box(&words);
        let passed =
            purges.iter().zip(words).filter(|&(purge, &word)| Filter::admits(word, purge.fingerprint()));
        let passed = passed.map(|(purge, _)| purge);
        let find = |&purge: &Purge| {
            let key = purge.fingerprint();
            Some((purge, &**self.tables.get(table_of(key))?.get(&key)?))
        };
        let mut found: ArrayVec<_, BATCH> = passed.filter_map(find).collect();
        found.retain(|(_, mark)| mark.purged.hard_before() <= drop_by.max(heard_by));
        for (purge, mark) in found {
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
