//! How long a reader waits for the write lock of a copy.
//!
//! The same settings rule the lock for a transform's output, which Traffic Server asks for once it has freed the copy.
//! A second retry of that lock, or any `open_write_fail_action` but 0, then reads the copy and crashes it. So the wait must
//! end before the first retry of a transform's lock.

use crate::transaction::Transaction;

const ACTION: &str = "http.cache.open_write_fail_action";
const RETRIES: &str = "http.cache.max_open_write_retries";

/// When the lock spares the origin a body, and when it may spare the reader an error.
const WAIT_MS: i64 = 200;
const WAIT_FOR_FALLBACK_MS: i64 = 1000;

/// Traffic Server runs timers of up to 5 ms in the order of their setting, and before any that is set later. So a check is
/// always ahead of a transform's retry.
pub const CHECK_MS: i64 = 1;

/// Call [`check`] from then on, since no hook runs between a failed connection and the fallback's transform.
pub fn begin_wait(transaction: &Transaction, falls_back: bool) {
    // A reader who cannot get the lock asks the origin. With 2, the copy is first judged again.
    transaction.override_setting(ACTION, if falls_back { 2 } else { 0 });
    let wait_ms = if falls_back { WAIT_FOR_FALLBACK_MS } else { WAIT_MS };
    let pause_ms = transaction.setting("http.cache.open_read_retry_time").clamp(1, wait_ms);
    transaction.override_setting(RETRIES, wait_ms / pause_ms);
}

/// It ends a wait that the config has asked for too.
pub fn end_wait(transaction: &Transaction) {
    transaction.override_setting(ACTION, 0);
    transaction.override_setting(RETRIES, transaction.setting(RETRIES).min(1));
}

/// Returns whether the wait goes on.
pub fn check(transaction: &Transaction) -> bool {
    let is_over = transaction.has_tried_lock() || transaction.is_transformed();
    if is_over {
        end_wait(transaction);
    }
    !is_over
}
