//! A stored object. Its stamp is one of its headers.

use std::sync::atomic::{Ordering, fence};

use crate::http::{STAMP, VarnishHeaderName, split};
use crate::sys::*;
use crate::task::{Ptr, some, text};

/// That header begins with the size that the object's others had before any 304, in this many hexadecimal digits.
pub const SIZE_DIGITS: usize = 6;

// Their header is not installed.
unsafe extern "C" {
    fn HSH_RefBoc(object: *const objcore) -> *mut boc;
    fn HSH_DerefBoc(worker: *mut worker, object: *mut objcore);
}

#[derive(Clone, Copy)]
pub struct StoredObject {
    worker: *mut worker,
    pub core: Ptr<objcore>,
}

impl StoredObject {
    pub fn new(worker: *mut worker, core: *mut objcore) -> Option<Self> {
        Some(Self { worker, core: some(core)? })
    }

    pub fn is_any(self, flags: u32) -> bool {
        u32::from(self.core.flags) & flags != 0
    }

    /// Whether a trailer may yet condemn it, or may have done so. Varnish would still copy it after a 304.
    pub fn may_have_trailer(self) -> bool {
        // A trailer kills the object before its fetch ends, so the two are read in the other order.
        // SAFETY: the object is held. The read is volatile because the fetch's thread clears the pointer.
        let has_fetch_state = !unsafe { (&raw const (*self.core.0).boc).read_volatile() }.is_null();
        // A slow reader keeps that state after the fetch has ended. Only a lock can tell, which most hits are spared.
        let is_arriving = has_fetch_state && self.is_unfinished();
        fence(Ordering::Acquire);
        (is_arriving || self.is_any(OC_F_DYING | OC_F_FAILED))
            && self.value(c"\x0fContent-Length:").is_empty()
    }

    /// Whether its fetch has yet to end.
    pub fn is_unfinished(self) -> bool {
        // SAFETY: the caller holds the object. Only an unfinished fetch gives out its state, which goes back at once.
        unsafe {
            if HSH_RefBoc(self.core.0).is_null() {
                return false;
            }
            HSH_DerefBoc(self.worker, self.core.0);
        }
        true
    }

    pub fn status(self) -> u16 {
        // SAFETY: the worker is this thread's, and the object is held during the hook.
        unsafe { HTTP_GetStatusPack(self.worker, self.core.0) % 1000 }
    }

    /// Each line ends in a zero.
    pub fn head<'a>(self) -> &'a [u8] {
        self.attribute(OA_HEADERS)
    }

    /// Those of its headers. The protocol, the status and the reason come first, and may yield some that are none.
    pub fn names<'a>(self) -> impl Iterator<Item = &'a [u8]> {
        self.head().split(|&byte| byte == 0).map(|line| split(line).name)
    }

    /// What `Vary` demands of a request, in Varnish's own encoding.
    pub fn variant<'a>(self) -> &'a [u8] {
        // SAFETY: the worker is this thread's, and the object is held during the hook.
        if unsafe { ObjHasAttr(self.worker, self.core.0, OA_VARY) } == 0 {
            &[]
        } else {
            self.attribute(OA_VARY)
        }
    }

    fn attribute<'a>(self, name: obj_attr) -> &'a [u8] {
        let mut length = 0;
        // SAFETY: the worker is this thread's, and the object is held during the hook.
        let start = unsafe { ObjGetAttr(self.worker, self.core.0, name, &mut length) };
        if start.is_null() {
            &[]
        } else {
            // SAFETY: Varnish has given the attribute's length, and keeps it as long as the object.
            unsafe { std::slice::from_raw_parts(start.cast(), length as usize) }
        }
    }

    pub fn value<'a>(self, name: VarnishHeaderName) -> &'a [u8] {
        // SAFETY: the worker is this thread's, and the object is held during the hook.
        text(unsafe { HTTP_GetHdrPack(self.worker, self.core.0, name.as_ptr().cast()) })
    }

    pub fn stamp<'a>(self) -> &'a [u8] {
        self.value(STAMP).get(SIZE_DIGITS..).unwrap_or_default()
    }

    pub fn first_size(self) -> usize {
        let digits = self.value(STAMP).get(..SIZE_DIGITS).and_then(|digits| str::from_utf8(digits).ok());
        digits.and_then(|digits| usize::from_str_radix(digits, 16).ok()).unwrap_or(0)
    }

    /// Negative once it has expired.
    pub fn ttl_left_s(self, now: f64) -> f64 {
        self.core.t_origin + f64::from(self.core.ttl) - now
    }

    pub fn is_template(self) -> bool {
        // SAFETY: the worker is this thread's, and the object is held during the hook.
        unsafe { ObjHasAttr(self.worker, self.core.0, OA_ESIDATA) != 0 }
    }

    /// The next under the same hash. This needs the lock of that hash, as does [`Self::discard`].
    fn older(&self) -> Option<Self> {
        Self::new(self.worker, self.core.hsh_list.vtqe_next)
    }

    pub fn pages_behind(self) -> impl Iterator<Item = Self> {
        std::iter::successors(self.older(), Self::older)
            .filter(|it| it.core.boc.is_null() && !it.is_any(OC_F_DYING | OC_F_FAILED | OC_F_HFM | OC_F_HFP))
    }

    /// What a lookup does with a banned object.
    pub fn discard(mut self) {
        self.core.flags |= OC_F_DYING as u8;
        // SAFETY: the caller holds the lock of the object's head, as a lookup does.
        unsafe {
            EXP_Remove(
                self.core.0,
                #[cfg(names_successor)]
                std::ptr::null(),
            );
        }
    }
}
