//! Traffic Server hides a copy while it is revalidated. A reader who tires of waiting sees a miss, and so would have nothing
//! to fall back on. If the copy may stand in for a failure, that reader looks again, and waits for the outcome.

use std::collections::BTreeMap;
use std::sync::Mutex;

use crate::route::hash;
use crate::transaction::Transaction;

/// The pauses between a reader's looks add up to this at most. It is twice the default timeout for an origin.
const LONGEST_WAIT_MS: i64 = 60_000;

/// How many transactions revalidate such a copy, by the hash of its cache key.
static PAGES: Mutex<BTreeMap<u64, usize>> = Mutex::new(BTreeMap::new());

/// It lasts as long as its transaction.
pub struct HiddenCopy(u64);

impl HiddenCopy {
    pub fn of(page: u64) -> Self {
        *PAGES.lock().unwrap().entry(page).or_default() += 1;
        Self(page)
    }
}

impl Drop for HiddenCopy {
    fn drop(&mut self) {
        let mut pages = PAGES.lock().unwrap();
        if let Some(count @ 2..) = pages.remove(&self.0) {
            pages.insert(self.0, count - 1);
        }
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
