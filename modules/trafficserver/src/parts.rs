//! Keeps out of the cache what a transform has made of other pages, whose purges would not reach it.
//!
//! Nothing shows which transforms a reply has. But a plugin gets another page only by an internal request, and each of
//! those passes here before it is answered. It counts as a part of the transaction that it names, or else of every one
//! that is open. The invariant: no transformed body stays in the cache if its transaction has had a part.

use std::collections::BTreeMap;
use std::ffi::{CStr, c_int, c_void};
use std::sync::Mutex;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};

use larkspur_policy::SharedGate;

use crate::entry::CacheEntry;

/// The number of no transaction, for a request whose reply is discarded.
pub const NOBODY: u64 = 0;

static NEXT_NUMBER: AtomicU64 = AtomicU64::new(NOBODY + 1);
/// How many parts have named no transaction.
static UNNAMED: AtomicU64 = AtomicU64::new(0);
/// The open transactions that have a number. A plain hit has none.
static OPEN: Mutex<BTreeMap<u64, PartsState>> = Mutex::new(BTreeMap::new());

#[derive(Default)]
struct PartsState {
    has_part: bool,
    /// That of the transformed body which it has begun to store.
    stamp: Option<Vec<u8>>,
    /// Where that body goes.
    entry: Option<CacheEntry>,
    first_slice: Option<FirstSlice>,
}

/// Call it before an internal request is answered.
pub fn note(gate: &SharedGate, whole: Option<u64>) {
    let mut open = OPEN.lock().unwrap();
    if whole.is_none() {
        UNNAMED.fetch_add(1, SeqCst);
    }
    for (_, state) in open.range_mut(whole.unwrap_or(0)..=whole.unwrap_or(u64::MAX)) {
        state.has_part = true;
        if let Some(stamp) = state.stamp.take() {
            // The gate keeps it from readers who would join its writer. But a reboot may make the gate forget that.
            gate.drop_copies(&stamp, true);
            state.entry.take().into_iter().for_each(CacheEntry::remove);
        }
    }
}

/// A script's first `ts.fetch` may come after the head of its reply has left. A reload can bring the plugin at any time.
fn has_lua() -> bool {
    unsafe extern "C" fn is_lua(library: *mut libc::dl_phdr_info, _: usize, _: *mut c_void) -> c_int {
        // SAFETY: the loader describes a library that stays loaded during this call, and its name ends in a zero.
        unsafe { CStr::from_ptr((*library).dlpi_name) }.to_bytes().ends_with(b"/tslua.so").into()
    }
    // SAFETY: the callback takes no data.
    unsafe { libc::dl_iterate_phdr(Some(is_lua), std::ptr::null_mut()) != 0 }
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum SliceStanding {
    Live,
    Unconfirmed,
    /// So is any reply that no cache may store.
    Purged,
}

#[derive(Clone)]
pub struct FirstSlice {
    pub stamp: Vec<u8>,
    pub when_sent: SliceStanding,
}

/// The first slice of a transaction that is still open. If it has had none, it takes `next` for that.
pub fn first_slice(whole: u64, next: FirstSlice) -> Option<FirstSlice> {
    Some(OPEN.lock().unwrap().get_mut(&whole)?.first_slice.get_or_insert(next).clone())
}

/// A transaction, as something that may have parts.
pub struct Whole {
    unnamed_before: u64,
    number: Option<u64>,
}

impl Whole {
    pub fn begin() -> Self {
        Self { unnamed_before: UNNAMED.load(SeqCst), number: None }
    }

    /// By which a request can name it.
    pub fn number(&mut self) -> u64 {
        *self.number.get_or_insert_with(|| {
            let number = NEXT_NUMBER.fetch_add(1, Relaxed);
            OPEN.lock().unwrap().insert(number, PartsState::default());
            number
        })
    }

    /// Whether it has had no part, and no plugin of this process is known to fetch any without naming its transaction.
    pub fn expects_no_part(&self) -> bool {
        let has_part = |number| OPEN.lock().unwrap().get(&number).is_some_and(|state| state.has_part);
        UNNAMED.load(SeqCst) == 0 && !self.number.is_some_and(has_part) && !has_lua()
    }

    /// Whether its transformed body may be stored with this stamp. If so, a later part drops it again.
    pub fn begins_storing(&mut self, stamp: &[u8], entry: Option<CacheEntry>, is_hit: bool) -> bool {
        // That would drop the copy of a hit too. So where any parts name no transaction, hits do not risk it.
        let unnamed_before = if is_hit { 0 } else { self.unnamed_before };
        let number = self.number();
        let mut open = OPEN.lock().unwrap();
        let state = open.entry(number).or_default();
        state.stamp = (!state.has_part && UNNAMED.load(SeqCst) == unnamed_before).then(|| stamp.into());
        state.entry = entry;
        state.stamp.is_some()
    }
}

impl Drop for Whole {
    fn drop(&mut self) {
        if let Some(number) = self.number {
            OPEN.lock().unwrap().remove(&number);
        }
    }
}
