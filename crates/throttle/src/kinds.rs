//! Sorts requests into kinds, by which of their traits have lately failed.
//!
//! Each request is of exactly one kind, and a kind's pace hears only of its own replies. No pace spans kinds, so one
//! kind's failures cannot slow another or use up its turns. Overload fails every kind, and each then slows by itself.

use std::hash::BuildHasher;
use std::time::Duration;

use larkspur_types::Time;
use rustc_hash::{FxBuildHasher, FxHashMap};

use crate::pace::Pace;

/// A failure puts its traits in doubt for this long.
const DOUBT_TIME: Duration = Duration::from_secs(60);
/// A trait is dead once so many requests in a row have failed, and only others were served for this long.
const DEAD_STREAK: u8 = 3;
const DEAD_TIME: Duration = Duration::from_secs(10);
/// At least so many traits and paces are remembered, and at most twice as many.
const KEPT: usize = 1024;
/// `Retry-After` holds once nothing has been served for this long. To obey it sooner would leave a busy origin idle.
const RETRY_AFTER_DELAY: Duration = Duration::from_secs(2);
const LONGEST_PAUSE: Duration = Duration::from_secs(25);
/// Readers of a broken page share a request this often, however quickly it fails.
const BROKEN_PAGE_GAP: Duration = Duration::from_millis(50);

/// Hashes of what an origin may refuse a request for, other than its load.
#[derive(Clone, Copy, Debug, Default)]
pub struct Traits {
    pub page: u64,
    /// The page without its query.
    pub path: u64,
    /// The first segment of the path, which may have a backend of its own.
    pub section: u64,
    /// The next folders of the path, since many sites begin every path alike. The last stands for all the rest.
    pub folders: [u64; 5],
    /// The reader's address.
    pub reader: u64,
    pub user_agent: u64,
}

impl Traits {
    const COUNT: usize = 10;
    /// The places of the section and of the folders within it.
    const NESTED: [usize; 6] = [2, 5, 6, 7, 8, 9];

    /// Each with its place, so that equal values of two traits differ.
    fn all(self) -> [(usize, u64); Self::COUNT] {
        let within = |depth| FxBuildHasher.hash_one((self.section, &self.folders[..depth]));
        [
            (0, self.reader),
            (1, self.user_agent),
            (2, self.section),
            (3, self.path),
            (4, self.page),
            (5, within(1)),
            (6, within(2)),
            (7, within(3)),
            (8, within(4)),
            (9, within(5)),
        ]
    }
}

/// The values of each trait among some requests. A trait that has shown `N` values is not why they failed.
#[derive(Default)]
pub struct Tried<const N: usize>([Vec<u64>; Traits::COUNT]);

impl<const N: usize> Tried<N> {
    pub fn add(&mut self, traits: Traits) {
        for key in traits.all() {
            if !self.has(key) {
                self.0[key.0].push(key.1);
            }
        }
    }

    pub fn covers(&self, traits: Traits) -> bool {
        traits.all().into_iter().all(|key| self.has(key))
    }

    pub fn bytes(&self) -> usize {
        self.0.iter().map(|values| values.capacity() * size_of::<u64>()).sum()
    }

    fn has(&self, (place, value): (usize, u64)) -> bool {
        self.0[place].len() == N || self.0[place].contains(&value)
    }
}

#[derive(Default)]
struct KindOutcomes {
    last_success: Option<Time>,
    last_failure: Time,
    streak: u8,
}

#[derive(Hash)]
enum KindHealth {
    Sound,
    /// Overload puts many traits in doubt, so those share a kind.
    InDoubt,
    /// Each dead trait makes a kind of its own.
    Dead(u64),
}

#[derive(Default)]
pub struct Kinds {
    outcomes: RecentMap<(usize, u64), KindOutcomes>,
    paces: RecentMap<u64, Pace>,
    /// Until when `Retry-After` holds, for this reader's requests with exactly these dead traits.
    pauses: RecentMap<(u64, [Option<u64>; Traits::COUNT]), Time>,
    /// When each broken page may next be asked for.
    broken: RecentMap<u64, Time>,
    last_success: Time,
    last_refusal: Option<Time>,
}

impl Kinds {
    pub fn next_turn(&self, now: Time, traits: Traits) -> Time {
        let turn = self.paces.get(self.kind(now, traits)).map_or(Time::ZERO, Pace::next_turn);
        let waits = [self.broken.get(traits.page), self.pauses.get((traits.reader, self.dead(now, traits)))];
        waits.into_iter().flatten().copied().fold(turn, Time::max)
    }

    pub fn take_turn(&mut self, now: Time, traits: Traits) {
        self.pace(now, traits).take_turn(now);
        if self.broken.get(traits.page).is_some() {
            *self.broken.entry(traits.page) = now + BROKEN_PAGE_GAP;
        }
    }

    pub fn served(&mut self, now: Time, sent: Time, traits: Traits) {
        self.pace(now, traits).served(now, sent);
        self.last_success = now;
        self.broken.remove(traits.page);
        for key in traits.all() {
            let outcomes = self.outcomes.entry(key);
            (outcomes.last_success, outcomes.streak) = (Some(now), 0);
        }
    }

    /// The request's kind is taken as it is now, so a burst from a new crawler counts only once against others.
    pub fn refused(&mut self, now: Time, sent: Time, traits: Traits, retry_after: Duration) {
        self.pace(now, traits).refused(now, sent);
        self.last_refusal = Some(now);
        for key in traits.all() {
            let outcomes = self.outcomes.entry(key);
            (outcomes.last_failure, outcomes.streak) = (now, outcomes.streak.saturating_add(1));
        }
        // `Retry-After` may be meant for this reader alone, so it never holds for another.
        let dead = self.dead(now, traits);
        if dead.iter().any(Option::is_some)
            && !retry_after.is_zero()
            && now - self.last_success > RETRY_AFTER_DELAY
        {
            *self.pauses.entry((traits.reader, dead)) = now + retry_after.min(LONGEST_PAUSE);
        }
    }

    pub fn broken(&mut self, now: Time, traits: Traits) {
        if self.broken.get(traits.page).is_none() {
            *self.broken.entry(traits.page) = now + BROKEN_PAGE_GAP;
        }
    }

    pub fn has_recovered(&self) -> bool {
        self.last_refusal.is_none_or(|time| self.last_success - time > DOUBT_TIME)
    }

    pub fn bytes(&self) -> usize {
        let paces = self.paces.bytes(Pace::HEAP_BYTES);
        paces + self.outcomes.bytes(0) + self.pauses.bytes(0) + self.broken.bytes(0)
    }

    fn health(&self, now: Time, traits: Traits) -> [KindHealth; Traits::COUNT] {
        let mut health = traits.all().map(|key| match self.outcomes.get(key) {
            Some(it)
                if it.streak >= DEAD_STREAK
                    && it.last_success.is_none_or(|time| self.last_success - time > DEAD_TIME) =>
            {
                KindHealth::Dead(key.1)
            }
            Some(it) if now - it.last_failure < DOUBT_TIME => KindHealth::InDoubt,
            _ => KindHealth::Sound,
        });
        // Folders only divide what is in doubt. Otherwise a dead section would have a pace for each of its folders.
        let mut inner = Traits::NESTED.into_iter();
        inner.find(|&place| !matches!(health[place], KindHealth::InDoubt));
        inner.for_each(|place| health[place] = KindHealth::Sound);
        health
    }

    fn dead(&self, now: Time, traits: Traits) -> [Option<u64>; Traits::COUNT] {
        self.health(now, traits)
            .map(|health| if let KindHealth::Dead(value) = health { Some(value) } else { None })
    }

    fn kind(&self, now: Time, traits: Traits) -> u64 {
        FxBuildHasher.hash_one(self.health(now, traits))
    }

    fn pace(&mut self, now: Time, traits: Traits) -> &mut Pace {
        self.paces.entry(self.kind(now, traits))
    }
}

/// A map that forgets the entries that were changed longest ago. No key is in both halves.
#[derive(Default)]
struct RecentMap<K, V> {
    newer: FxHashMap<K, V>,
    older: FxHashMap<K, V>,
}

impl<K: Copy + Eq + std::hash::Hash, V: Default> RecentMap<K, V> {
    fn get(&self, key: K) -> Option<&V> {
        self.newer.get(&key).or_else(|| self.older.get(&key))
    }

    fn entry(&mut self, key: K) -> &mut V {
        if self.newer.len() == KEPT && !self.newer.contains_key(&key) {
            let kept = self.older.remove_entry(&key);
            self.older = std::mem::replace(&mut self.newer, kept.into_iter().collect());
        }
        self.newer.entry(key).or_insert_with(|| self.older.remove(&key).unwrap_or_default())
    }

    /// Each value may own so many further bytes. A hash map keeps an eighth of its slots free, and a byte for each.
    fn bytes(&self, owned: usize) -> usize {
        (self.newer.capacity() + self.older.capacity()) * (size_of::<(K, V)>() + 1 + owned) * 8 / 7
    }

    fn remove(&mut self, key: K) {
        self.newer.remove(&key);
        self.older.remove(&key);
    }
}
