//! The pages whose last reply this process kept out of the cache. Their readers have no fetch to share, so they must
//! not wait for each other. It is for a cache with no marker of its own for that.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use larkspur_clock::boot_time;

/// How long a page is remembered. Each further reply that may not be kept begins the term anew.
const TERM: Duration = Duration::from_secs(120);
const FAILURE_TERM: Duration = Duration::from_secs(1);

/// A hash of the cache key, and when its term ends. A race or a collision only changes who waits.
static SLOTS: [[AtomicU64; 2]; 4096] = [const { [AtomicU64::new(0), AtomicU64::new(0)] }; _];

pub fn contains(hash: u64) -> bool {
    let [page, until] = &SLOTS[hash as usize % SLOTS.len()];
    page.load(Relaxed) == hash && boot_time().as_nanos() < until.load(Relaxed)
}

/// Call it for each reply that says something of the page.
pub fn note(hash: u64, may_store: bool) {
    if !may_store || contains(hash) {
        remember(hash, if may_store { Duration::ZERO } else { TERM });
    }
}

/// For a cache that hides a copy while it is revalidated. If each reader of a busy page asked a failing origin, few
/// would ever find the copy to fall back on. So for a moment they share the failure, if the copy may stand in for it.
pub fn note_failure(hash: u64) {
    remember(!hash, FAILURE_TERM);
}

pub fn has_just_failed(hash: u64) -> bool {
    contains(!hash)
}

fn remember(hash: u64, term: Duration) {
    let [page, until] = &SLOTS[hash as usize % SLOTS.len()];
    page.store(hash, Relaxed);
    until.store((boot_time() + term).as_nanos(), Relaxed);
}
