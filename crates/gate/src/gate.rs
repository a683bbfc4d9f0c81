use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use larkspur_types::{Fingerprint, Purge, Time};
use parking_lot::{Mutex, RwLock};

use crate::bounds::Bounds;
use crate::index::{BATCH, Batch, Index, Mark};
use crate::recent::Recent;
use crate::rule::Purged;

/// An object may carry thousands of tags, and must not keep a purge waiting while it indexes them.
const KEYS_PER_LOCK: usize = 64;

/// One cache's gate. Clones share it. It starts unconfirmed.
///
/// Hits take no lock. Applying a frame waits for the start and end of a fetch and the drop of a copy, but hardly
/// for another frame, which a thread of low priority may be applying.
#[derive(Clone, Default)]
pub struct Gate(Arc<Shared>);

#[derive(Default)]
struct Shared {
    standing: Standing,
    next_fetch: AtomicU64,
    /// No fetch in flight began before this. It changes only under the state's lock. Older purges need not take that,
    /// so a thread of low priority that applies them is not stopped while it holds it.
    fetches_since: AtomicU64,
    index: RwLock<Index>,
    bounds: Mutex<Bounds>,
    state: Mutex<State>,
}

/// Every hit reads this, so it has a cache line that purges and fetches do not write.
#[derive(Default)]
#[repr(align(64))]
struct Standing {
    confirmed_until: AtomicU64,
    first_valid_fetch: AtomicU64,
    /// See [`crate::rule::judge`].
    late_until: AtomicU64,
    /// Stands for the key of [`Purge::CHECK_ALL`], which every copy and fetch carries.
    everything: Purged,
}

#[derive(Default)]
pub(crate) struct State {
    pub recent: Recent,
    /// When each fetch in flight began, and its number.
    in_flight: BTreeSet<(Time, u64)>,
}

impl State {
    fn oldest_fetch(&self) -> Option<Time> {
        self.in_flight.first().map(|&(began, _)| began)
    }

    /// Keeps the purges for the fetches in flight that they may have overtaken.
    fn remember(&mut self, purges: &[Purge], drop_by: Time, heard_by: Time) {
        let Some(oldest) = self.oldest_fetch() else { return };
        if oldest <= drop_by {
            self.recent.remember(purges.iter().copied(), drop_by);
        }
        if oldest <= heard_by && drop_by < heard_by {
            self.recent.remember(purges.iter().map(|purge| Purge::new(purge.fingerprint(), true)), heard_by);
        }
    }

    /// Returns whether the fetch was in flight.
    pub fn end_fetch(&mut self, began: Time, number: u64) -> bool {
        let was_in_flight = self.in_flight.remove(&(began, number));
        self.recent.trim(self.oldest_fetch());
        was_in_flight
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Usage {
    pub indexed_keys: usize,
    pub fetches_in_flight: usize,
    /// At most [`crate::MAX_RECENT_BYTES`].
    pub recent_bytes: usize,
}

impl Gate {
    pub fn new() -> Self {
        Self::default()
    }

    /// Kills each matching copy whose fetch began at or before `issued_by`, a local time no earlier
    /// than the purges were issued. Repeats and order make no difference.
    pub fn apply(&self, purges: impl IntoIterator<Item = Purge>, issued_by: Time) {
        self.apply_late(purges, issued_by, issued_by);
    }

    /// The same for purges that were probably issued by `drop_by`, and surely by `heard_by`. A copy from between the two
    /// keeps its body, and is checked.
    pub fn apply_late(&self, purges: impl IntoIterator<Item = Purge>, drop_by: Time, heard_by: Time) {
        if drop_by < heard_by {
            self.0.standing.late_until.fetch_max(heard_by.as_nanos(), Ordering::SeqCst);
        }
        let (mut purges, mut batch) = (purges.into_iter(), Batch::new());
        loop {
            batch.extend(purges.by_ref().take(BATCH));
            if batch.is_empty() {
                return;
            }
            if batch.iter().fold(false, |found, &purge| found | (purge == Purge::CHECK_ALL)) {
                self.0.standing.everything.record_late(Purge::CHECK_ALL, drop_by, heard_by);
            }
            // A fetch that ends indexes its keys and then looks at these. This does the reverse, so one sees the other.
            if self.0.fetches_since.load(Ordering::SeqCst) <= drop_by.max(heard_by).as_nanos() {
                let mut state = self.lock();
                state.remember(&batch, drop_by, heard_by);
                self.0
                    .fetches_since
                    .store(state.oldest_fetch().unwrap_or(Time::NEVER).as_nanos(), Ordering::SeqCst);
            }
            // Readers go ahead of a waiting writer, which may be waiting for a reader that is not running.
            self.0.index.read_recursive().record(&batch, drop_by, heard_by);
            batch.clear();
        }
    }

    /// Kills every copy and every fetch in flight. Call it before skipping any purges.
    pub fn invalidate_all(&self) {
        self.0.standing.first_valid_fetch.fetch_max(self.next_fetch(), Ordering::SeqCst);
    }

    /// Says that every purge acknowledged before `as_of` has been applied.
    pub fn confirm(&self, as_of: Time) {
        let until = crate::rule::confirmed_until(as_of);
        self.0.standing.confirmed_until.fetch_max(until.as_nanos(), Ordering::Release);
        for mark in self.0.bounds.lock().confirm(as_of) {
            self.0.index.write().release(mark);
        }
    }

    /// For when another process takes over the feeding of this gate.
    pub fn withdraw_confirmation(&self) {
        self.0.standing.confirmed_until.store(0, Ordering::SeqCst);
    }

    /// Gives the copies that carry `key`, now or later, a staleness bound of their own. For a
    /// publisher, that is its key for everything.
    ///
    /// The least bound holds until a confirmation from after `now`. A receipt may have counted an
    /// earlier confirmation as lapsed, under a lower bound that this cache never heard of.
    pub fn set_bound(&self, key: Fingerprint, bound: Duration, now: Time) {
        self.0.bounds.lock().set(key, bound, now, || self.0.index.write().acquire(key));
    }

    /// Under everyone's bound.
    pub fn is_confirmed(&self, now: Time) -> bool {
        !self.confirmed_for(now).is_zero()
    }

    /// What is left of the latest confirmation, under everyone's bound.
    #[inline]
    pub(crate) fn confirmed_for(&self, now: Time) -> Duration {
        Time::from_nanos(self.0.standing.confirmed_until.load(Ordering::Acquire)) - now
    }

    pub fn usage(&self) -> Usage {
        let indexed_keys = self.0.index.read().keys();
        let state = self.lock();
        Usage { indexed_keys, fetches_in_flight: state.in_flight.len(), recent_bytes: state.recent.bytes() }
    }

    /// The number that the next fetch will get.
    pub(crate) fn next_fetch(&self) -> u64 {
        self.0.next_fetch.load(Ordering::SeqCst)
    }

    /// Numbers a fetch, and counts it as in flight.
    pub(crate) fn enter_fetch(&self, began: Time) -> u64 {
        let mut state = self.lock();
        let number = self.0.next_fetch.fetch_add(1, Ordering::SeqCst);
        state.in_flight.insert((began, number));
        self.0.fetches_since.fetch_min(began.as_nanos(), Ordering::SeqCst);
        number
    }

    pub(crate) fn lock(&self) -> parking_lot::MutexGuard<'_, State> {
        self.0.state.lock()
    }

    #[inline]
    pub(crate) fn late_until(&self) -> Time {
        Time::from_nanos(self.0.standing.late_until.load(Ordering::Acquire))
    }

    #[inline]
    pub(crate) fn everything(&self) -> &Purged {
        &self.0.standing.everything
    }

    pub(crate) fn is_invalidated(&self, fetch_number: u64) -> bool {
        fetch_number < self.0.standing.first_valid_fetch.load(Ordering::SeqCst)
    }

    /// Indexes the keys, and returns their marks in order of key.
    pub(crate) fn acquire(&self, mut keys: Vec<Fingerprint>) -> Box<[Arc<Mark>]> {
        keys.sort_unstable();
        keys.dedup();
        let mut marks = Vec::with_capacity(keys.len());
        for keys in keys.chunks(KEYS_PER_LOCK) {
            let mut index = self.0.index.write();
            marks.extend(keys.iter().map(|&key| index.acquire(key)));
        }
        marks.into()
    }

    pub(crate) fn release(&self, marks: Box<[Arc<Mark>]>) {
        let mut marks = marks.into_vec().into_iter();
        while marks.len() > 0 {
            let mut index = self.0.index.write();
            marks.by_ref().take(KEYS_PER_LOCK).for_each(|mark| index.release(mark));
        }
    }
}
