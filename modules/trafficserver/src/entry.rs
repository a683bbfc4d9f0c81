//! A page's entry in Traffic Server's own cache, with all its variants.

use std::ffi::c_int;

use crate::head::text;
use crate::sys::*;

/// It owns a cache key.
pub struct CacheEntry(Handle);

// SAFETY: a key is plain memory.
unsafe impl Send for CacheEntry {}

impl CacheEntry {
    /// That of a URL in a message's buffer, in no generation.
    pub unsafe fn of(buffer: Handle, url: Handle) -> Option<Self> {
        // SAFETY: the caller's handles are valid, and Traffic Server copies the host.
        unsafe {
            let (entry, host) = (Self(TSCacheKeyCreate()), text(|length| TSUrlHostGet(buffer, url, length)));
            let is_set = !host.is_empty()
                && TSCacheKeyDigestFromUrlSet(entry.0, url) == TS_SUCCESS
                && TSCacheKeyHostNameSet(entry.0, host.as_ptr(), host.len() as c_int) == TS_SUCCESS
                && TSCacheKeyDataTypeSet(entry.0, TS_CACHE_DATA_TYPE_HTTP) == TS_SUCCESS;
            is_set.then_some(entry)
        }
    }

    /// A body that is still being written then never enters the cache's directory.
    pub fn remove(self) {
        // SAFETY: Traffic Server calls the continuation once, and that frees both.
        unsafe {
            let waiter = TSContCreate(end_removal, TSMutexCreate());
            let key = std::mem::ManuallyDrop::new(self).0;
            TSContDataSet(waiter, key);
            TSCacheRemove(waiter, key);
        }
    }
}

/// A failure means that the directory had no such entry yet. Its writers are stopped all the same.
unsafe extern "C" fn end_removal(waiter: Handle, _: c_int, _: Handle) -> c_int {
    // SAFETY: the waiter's data is the key that it was given, and this is its only event.
    unsafe {
        drop(CacheEntry(TSContDataGet(waiter)));
        TSContDestroy(waiter);
    }
    0
}

impl Drop for CacheEntry {
    fn drop(&mut self) {
        // SAFETY: nothing else has the key.
        unsafe { TSCacheKeyDestroy(self.0) };
    }
}
