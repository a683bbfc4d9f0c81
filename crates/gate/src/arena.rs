//! The memory of the gate's tables: numbered parts that are opened as they are needed, and never move.

use std::ptr::NonNull;
use std::sync::OnceLock;
use std::sync::atomic::AtomicU64;

/// How many parts the gate may open. Higher numbers are the arena's own.
pub const PARTS: usize = 64;

const LINE_BYTES: usize = 64;
const HUGE_PAGE_BYTES: usize = 2 << 20;

/// Where the tables lie: the heap, or a file that processes share.
pub trait Arena: Send + Sync {
    /// The part with this number, which is aligned to a cache line. It is empty until it has been opened.
    fn part(&self, number: usize) -> &[AtomicU64];

    /// Makes a part of zeros, unless it is open already. Returns false if there is no room.
    fn open(&self, number: usize, words: usize) -> bool;
}

/// An allocation, and the aligned part of it.
type AlignedAllocation = (Box<[AtomicU64]>, std::ops::Range<usize>);

pub(crate) struct Heap([OnceLock<AlignedAllocation>; PARTS]);

impl Default for Heap {
    fn default() -> Self {
        Self([const { OnceLock::new() }; PARTS])
    }
}

impl Arena for Heap {
    fn part(&self, number: usize) -> &[AtomicU64] {
        let Some((words, range)) = self.0[number].get() else { return &[] };
        &words[range.clone()]
    }

    fn open(&self, number: usize, words: usize) -> bool {
        // Alignment is done by hand. An allocator that aligns would write every page, while the kernel zeroes lazily.
        self.0[number].get_or_init(|| {
            let is_large = words * 8 > HUGE_PAGE_BYTES;
            let unit = if is_large { HUGE_PAGE_BYTES } else { LINE_BYTES };
            // SAFETY: zeros are a valid atomic.
            let all: Box<[AtomicU64]> = unsafe { Box::new_zeroed_slice(words + unit / 8).assume_init() };
            let start = all.as_ptr().align_offset(unit);
            if is_large {
                // SAFETY: it changes nothing that the range holds. With small pages, every look would miss the TLB too.
                unsafe { libc::madvise(all[start].as_ptr().cast(), words * 8, libc::MADV_HUGEPAGE) };
            }
            (all, start..start + words)
        });
        true
    }
}

/// An arena with its parts' addresses cached, so that a lookup makes no virtual call.
pub(crate) struct Directory {
    known: [OnceLock<NonNull<[AtomicU64]>>; PARTS],
    arena: std::sync::Arc<dyn Arena>,
}

// SAFETY: the pointers are to atomics that the arena owns.
unsafe impl Send for Directory {}
// SAFETY: as for `Send`.
unsafe impl Sync for Directory {}

impl Directory {
    pub fn new(arena: std::sync::Arc<dyn Arena>) -> Self {
        Self { known: [const { OnceLock::new() }; PARTS], arena }
    }

    /// The part must be open.
    #[inline]
    pub fn part(&self, number: usize) -> &[AtomicU64] {
        let part = self.known[number].get_or_init(|| self.arena.part(number).into());
        // SAFETY: it was lent for as long as the arena is shared, which is as long as this lives.
        unsafe { part.as_ref() }
    }

    pub fn open(&self, number: usize, words: usize) -> bool {
        self.arena.open(number, words)
    }
}

/// Starts to read a cache line that is about to be needed, so that the waits for several overlap.
#[inline]
pub(crate) fn prefetch(word: &AtomicU64) {
    #[cfg(target_arch = "x86_64")]
    // SAFETY: every x86-64 has the instruction, and it only hints.
    unsafe {
        std::arch::x86_64::_mm_prefetch(word.as_ptr().cast(), std::arch::x86_64::_MM_HINT_T0);
    }
    #[cfg(not(target_arch = "x86_64"))]
    std::hint::black_box(word.load(std::sync::atomic::Ordering::Relaxed));
}
