//! Where purges and leases enter a cache's gate. `rule.rs` says what they mean for a copy.

//! The gate of a cache in this process: it takes purges and leases, and tracks the fetches in flight.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use larkspur_types::{Fingerprint, Purge, Time};
use parking_lot::{Mutex, RwLock};

use crate::arena::Heap;
use crate::bounds::PublisherBounds;
use crate::recent::{RecentPurges, overtaking};
use crate::rule::Purged;
use crate::slot::PinReason;
use crate::tables::{Quota, Tables, in_batches};

/// An object may carry thousands of tags, and must not keep a purge waiting while it indexes them.
const KEYS_PER_LOCK: usize = 64;

/// One cache's record of purges. Clones share it. It starts unconfirmed.
///
/// Hits take no lock. Applying a frame can wait while a fetch begins or ends, or a copy is dropped. It hardly ever
/// waits for another frame, which matters because a thread of low priority may be applying that.
#[derive(Clone)]
pub struct Gate(Arc<GateInner>);

struct GateInner {
    standing: HitState,
    next_fetch: AtomicU64,
    /// No fetch in flight began before this time. It changes only under the lock of `state`. Purges dated earlier skip
    /// that lock, so the low-priority thread that applies them is never descheduled while holding it.
    fetches_since: AtomicU64,
    /// Every purge so far is dated before this time.
    purged_before: AtomicU64,
    bounds: RwLock<PublisherBounds>,
    state: Mutex<LockedState>,
}

/// Every hit reads this, so it has a cache line that purges and fetches do not write.
#[repr(align(64))]
struct HitState {
    confirmed_until: AtomicU64,
    tables: Arc<Tables>,
}

#[derive(Default)]
pub(crate) struct LockedState {
    pub recent: RecentPurges,
    /// When each fetch in flight began, and its number.
    in_flight: BTreeSet<(Time, u64)>,
}

impl LockedState {
    fn oldest_fetch(&self) -> Option<Time> {
        self.in_flight.first().map(|&(began, _)| began)
    }

    /// Keeps the purges for the fetches in flight that they may have overtaken.
    fn remember(&mut self, purges: &[Purge], drop_by: Time, heard_by: Time) {
        if self.oldest_fetch().is_some_and(|oldest| oldest <= drop_by.max(heard_by)) {
            self.recent.remember(purges.iter().copied(), (drop_by, drop_by.max(heard_by)));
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
pub struct GateUsage {
    pub indexed_keys: usize,
    pub fetches_in_flight: usize,
    /// At most [`crate::MAX_RECENT_BYTES`].
    pub recent_bytes: usize,
}

impl Default for Gate {
    fn default() -> Self {
        let tables = Tables::new(Arc::new(Heap::default())).expect("the heap has room");
        tables.set_quota(Quota::default());
        tables.epochs().begin_epoch();
        Self(Arc::new(GateInner {
            standing: HitState { confirmed_until: 0.into(), tables: Arc::new(tables) },
            next_fetch: 1.into(),
            fetches_since: 0.into(),
            purged_before: 0.into(),
            bounds: RwLock::default(),
            state: Mutex::default(),
        }))
    }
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
        self.apply_frames([purges], drop_by, heard_by);
    }

    /// The same for the purges of several frames.
    pub fn apply_frames(
        &self,
        frames: impl IntoIterator<Item: IntoIterator<Item = Purge>>,
        drop_by: Time,
        heard_by: Time,
    ) {
        self.tables().note_any_lapse(self.confirmed_until(), drop_by.max(heard_by));
        let [drop_by, heard_by] = [drop_by, heard_by].map(|date| self.tables().epochs().purge_time(date));
        if self.latest_purge() <= drop_by.max(heard_by) {
            self.0
                .purged_before
                .fetch_max(drop_by.max(heard_by).as_nanos().saturating_add(1), Ordering::SeqCst);
        }
        in_batches(frames, |batch| {
            // `Fetch::finish` indexes its keys and then reads the recent purges. This writes the recent purges and then
            // the index. So however the two interleave, at least one sees the other.
            if self.0.fetches_since.load(Ordering::SeqCst) <= drop_by.max(heard_by).as_nanos() {
                let mut state = self.lock();
                state.remember(batch, drop_by, heard_by);
                self.0
                    .fetches_since
                    .store(state.oldest_fetch().unwrap_or(Time::NEVER).as_nanos(), Ordering::SeqCst);
            }
            self.tables().record(batch, drop_by, heard_by);
        });
    }

    /// Kills every copy and every fetch in flight. Call it before skipping any purges.
    pub fn invalidate_all(&self) {
        self.tables().epochs().begin_epoch();
    }

    /// Starts a lease: every purge acknowledged before `as_of` has been applied, so copies may be served for a term
    /// from then.
    pub fn confirm(&self, as_of: Time) {
        let until = crate::rule::confirmed_until(as_of);
        self.tables().lapses().confirm(self.confirmed_until(), as_of);
        self.0.standing.confirmed_until.fetch_max(until.as_nanos(), Ordering::Release);
        self.0.bounds.write().confirm(as_of, self.tables().epochs().reading(self.latest_purge()));
    }

    /// Ends the lease at once, so that every read is revalidated until the next confirmation.
    pub fn withdraw_confirmation(&self) {
        self.0.standing.confirmed_until.store(0, Ordering::SeqCst);
    }

    /// Gives the copies that carry `key`, now or later, a staleness bound of their own. For a
    /// publisher, that is its key for everything.
    ///
    /// The least bound holds until a confirmation from after `now`. A receipt may have counted an
    /// earlier confirmation as lapsed, under a lower bound that this cache never heard of.
    pub fn set_bound(&self, key: Fingerprint, bound: Duration, now: Time) {
        self.0.bounds.write().set(key, bound, now);
    }

    /// Sets the bound as [`Self::set_bound`] does, and the publisher's `serve_stale_s` as [`crate::raw::GraceCap::set`] does.
    pub fn set_terms(&self, key: Fingerprint, bound: Duration, (seconds, follows): (u32, bool), now: Time) {
        let mut bounds = self.0.bounds.write();
        bounds.caps.entry(key).or_default().set(seconds, follows);
        bounds.set(key, bound, now);
    }

    pub(crate) fn caps_cover(&self, keys: &[Fingerprint], since: Time, now: Time) -> bool {
        let bounds = self.0.bounds.read();
        keys.iter().find_map(|key| bounds.caps.get(key)).is_some_and(|cap| cap.covers(since, now))
    }

    /// Whether the lease holds under the default staleness bound. A publisher's own bound may end it sooner.
    pub fn is_confirmed(&self, now: Time) -> bool {
        !self.confirmed_for(now).is_zero()
    }

    /// What is left of the lease, under the default staleness bound.
    #[inline]
    pub(crate) fn confirmed_for(&self, now: Time) -> Duration {
        self.confirmed_until() - now
    }

    #[inline]
    pub(crate) fn confirmed_until(&self) -> Time {
        Time::from_nanos(self.0.standing.confirmed_until.load(Ordering::Acquire))
    }

    /// How much sooner a confirmation lapses for a copy with these keys.
    pub(crate) fn shortening(&self, keys: &[Fingerprint]) -> Duration {
        self.0.bounds.read().shortening(keys)
    }

    pub fn usage(&self) -> GateUsage {
        let indexed_keys = self.tables().occupancy().indexed_keys;
        let state = self.lock();
        GateUsage {
            indexed_keys,
            fetches_in_flight: state.in_flight.len(),
            recent_bytes: state.recent.bytes(),
        }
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

    pub(crate) fn lock(&self) -> parking_lot::MutexGuard<'_, LockedState> {
        self.0.state.lock()
    }

    #[inline]
    pub fn tables(&self) -> &Arc<Tables> {
        &self.0.standing.tables
    }

    /// Just after the date of the latest purge so far.
    pub(crate) fn latest_purge(&self) -> Time {
        Time::from_nanos(self.0.purged_before.load(Ordering::SeqCst))
    }

    /// Indexes the keys, and returns them sorted. The recent purges must include all those from `remembered_from` on.
    pub(crate) fn acquire(&self, mut keys: Vec<Fingerprint>, remembered_from: Time) -> Box<[Fingerprint]> {
        keys.sort_unstable();
        keys.dedup();
        let later = |key| {
            let state = self.lock();
            let pages = state
                .oldest_fetch()
                .filter(|&it| it <= remembered_from)
                .and(state.recent.since(remembered_from))?;
            drop(state);
            let purges = overtaking(&pages, remembered_from, &[key]).into_iter();
            let dates = purges.map(|(purge, (drop_by, heard_by))| Purged::by(purge, drop_by, heard_by));
            Some(dates.fold(Purged::default(), Purged::and))
        };
        for keys in keys.chunks(KEYS_PER_LOCK) {
            let editor = self.tables().edit();
            for &key in keys {
                editor.admit(key, PinReason::Held, |rounded| rounded.refined(remembered_from, || later(key)));
            }
        }
        keys.into()
    }

    pub(crate) fn release(&self, keys: &[Fingerprint]) {
        for keys in keys.chunks(KEYS_PER_LOCK) {
            let editor = self.tables().edit();
            keys.iter().for_each(|&key| editor.release(key));
        }
    }
}
