//! Traffic Server hides a copy while it is revalidated. A reader who tires of waiting sees a miss, and so would have nothing
//! to fall back on. If the copy may stand in for a failure, that reader looks again, and waits for the outcome.
//! So does one who has found the copy and got no write lock, since Traffic Server falls back only under that.

use std::collections::BTreeMap;
use std::sync::Mutex;

use larkspur_policy::unkept;

use crate::route::hash;
use crate::transaction::Transaction;

/// The pauses between a reader's looks add up to this at most. It is twice the default timeout for an origin.
const LONGEST_WAIT_MS: i64 = 60_000;

pub const PAUSE_MS: i64 = 10;

#[derive(Default)]
struct Revalidations {
    open: usize,
    answered: u64,
}

/// By the hash of each such copy's cache key.
static PAGES: Mutex<BTreeMap<u64, Revalidations>> = Mutex::new(BTreeMap::new());

/// It lasts as long as its transaction.
pub struct HiddenCopy(u64);

impl HiddenCopy {
    pub fn of(page: u64) -> Self {
        PAGES.lock().unwrap().entry(page).or_default().open += 1;
        Self(page)
    }

    /// Call it once the origin has given a reply that is no failure.
    pub fn note_answer(&self) {
        PAGES.lock().unwrap().entry(self.0).and_modify(|page| page.answered += 1);
    }

    /// Leaves the revalidation to the others.
    pub fn into_wait(self) -> OutcomeWait {
        OutcomeWait { page: self.0, answered: answered(self.0), pauses_left: LONGEST_WAIT_MS / PAUSE_MS }
    }
}

impl Drop for HiddenCopy {
    fn drop(&mut self) {
        let mut pages = PAGES.lock().unwrap();
        if let Some(page) = pages.remove(&self.0).filter(|page| page.open > 1) {
            pages.insert(self.0, Revalidations { open: page.open - 1, ..page });
        }
    }
}

fn answered(page: u64) -> Option<u64> {
    Some(PAGES.lock().unwrap().get(&page)?.answered)
}

pub struct OutcomeWait {
    page: u64,
    answered: Option<u64>,
    pauses_left: i64,
}

impl OutcomeWait {
    /// Whether to pause once more.
    pub fn goes_on(&mut self) -> bool {
        self.pauses_left -= 1;
        self.pauses_left > 0 && answered(self.page) == self.answered && !unkept::has_just_failed(self.page)
    }
}

/// Call it at most once, after a miss. Returns whether another lookup follows.
pub fn look_again(transaction: &Transaction) -> bool {
    let Some(key) = transaction.cache_key().filter(|key| PAGES.lock().unwrap().contains_key(&hash(key)))
    else {
        return false;
    };
    let pause_ms = transaction.setting("http.cache.open_read_retry_time").max(1);
    transaction.override_setting("http.cache.max_open_read_retries", LONGEST_WAIT_MS / pause_ms);
    transaction.redo_lookup(&key)
}
