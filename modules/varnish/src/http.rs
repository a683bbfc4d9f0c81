//! The headers of a request or a reply.

use std::ffi::CStr;
use std::ptr::null;

use larkspur_policy::{HeaderLine, Spelling};

use crate::sys::*;
use crate::task::{Ptr, some, text};

/// As Varnish spells it: a length, and the name with a colon.
pub type VarnishHeaderName = &'static CStr;

pub const ASKED: VarnishHeaderName = c"\x0fLarkspur-Asked:";
pub const DATE: VarnishHeaderName = c"\x05Date:";
pub const DEMAND: VarnishHeaderName = c"\x10Larkspur-Demand:";
pub const EDGE: VarnishHeaderName = c"\x0eLarkspur-Edge:";
pub const HOST: VarnishHeaderName = c"\x05Host:";
pub const IF_MODIFIED_SINCE: VarnishHeaderName = c"\x12If-Modified-Since:";
pub const IF_NONE_MATCH: VarnishHeaderName = c"\x0eIf-None-Match:";
pub const LABEL: VarnishHeaderName = c"\x0fLarkspur-Label:";
pub const OVERLOAD: VarnishHeaderName = c"\x12Larkspur-Overload:";
pub const STAMP: VarnishHeaderName = c"\x0fLarkspur-Stamp:";
pub const RANGE: VarnishHeaderName = c"\x06Range:";
pub const VARY: VarnishHeaderName = c"\x05Vary:";
pub const X_VARNISH: VarnishHeaderName = c"\x0aX-Varnish:";

/// For the headers that Varnish adds to a message after VCL has run.
const SPARE_LINES: u16 = 3;

pub type Http = Ptr<http>;

pub fn split(line: &[u8]) -> HeaderLine<'_> {
    // Varnish's own calls keep this one in the processor's cache.
    // SAFETY: the search stays within `line`.
    let colon = some(unsafe { libc::memchr(line.as_ptr().cast(), b':'.into(), line.len()) });
    let (name, rest) = line.split_at(colon.map_or(line.len(), |colon| colon.0.addr() - line.as_ptr().addr()));
    HeaderLine { name, value: rest.get(1..).unwrap_or_default() }
}

impl Http {
    fn field<'a>(self, number: u32) -> &'a [u8] {
        // SAFETY: callers give a number below the head's count of fields.
        let txt { b, e } = unsafe { *self.hd.add(number as usize) };
        // SAFETY: a field is the bytes from `b` to `e`, which stay in place until the task ends.
        if b.is_null() { &[] } else { unsafe { std::slice::from_raw_parts(b.cast(), e.addr() - b.addr()) } }
    }

    pub fn method<'a>(self) -> &'a [u8] {
        self.field(HTTP_HDR_METHOD)
    }

    pub fn url<'a>(self) -> Spelling<'a> {
        Spelling { host: self.value(HOST), target: self.field(HTTP_HDR_URL) }
    }

    pub fn status(self) -> u16 {
        self.status % 1000
    }

    pub fn whole_lines<'a>(self) -> impl Iterator<Item = &'a [u8]> {
        (HTTP_HDR_FIRST..self.nhd.into()).map(move |number| self.field(number))
    }

    pub fn lines<'a>(self) -> impl Iterator<Item = HeaderLine<'a>> {
        self.whole_lines().map(split)
    }

    pub fn get<'a>(self, name: VarnishHeaderName) -> Option<&'a [u8]> {
        let mut value = null();
        // SAFETY: the head is this task's, and the name is in Varnish's form.
        (unsafe { http_GetHdr(self.0, name.as_ptr().cast(), &mut value) } != 0).then(|| text(value))
    }

    /// Empty if there is no such header.
    pub fn value<'a>(self, name: VarnishHeaderName) -> &'a [u8] {
        self.get(name).unwrap_or_default()
    }

    pub fn has(self, name: VarnishHeaderName) -> bool {
        self.get(name).is_some()
    }

    pub fn unset(self, name: VarnishHeaderName) {
        // SAFETY: the head is this task's, and the name is in Varnish's form.
        unsafe { http_Unset(self.0, name.as_ptr().cast()) }
    }

    /// It leaves half of the workspace, since an overflow would fail the task.
    fn allocate(self, size: usize) -> Option<Ptr<u8>> {
        // SAFETY: only this task's thread uses the workspace, and it has no other reservation.
        let (fits, start) = unsafe { (size <= WS_ReserveAll(self.ws) as usize / 2, (*self.ws).f) };
        // SAFETY: this ends the reservation above, and keeps no more than it granted.
        unsafe { WS_Release(self.ws, if fits { size as u32 } else { 0 }) };
        fits.then_some(Ptr(start.cast()))
    }

    pub fn has_spare_line(self) -> bool {
        self.nhd + SPARE_LINES < self.shd
    }

    /// Returns whether there was room.
    pub fn add(self, name: VarnishHeaderName, value: &[u8]) -> bool {
        let parts = [&name.to_bytes()[1..], b" ", value, b"\0"];
        let size = parts.iter().map(|part| part.len()).sum();
        let Some(line) = self.has_spare_line().then(|| self.allocate(size)).flatten() else {
            return false;
        };
        // SAFETY: `line` has room for the sum of the parts, and is new, so it overlaps none.
        parts.into_iter().fold(line.0, |place, part| unsafe {
            place.copy_from_nonoverlapping(part.as_ptr(), part.len());
            place.add(part.len())
        });
        // SAFETY: the line ends in a zero, and lies in the head's own workspace.
        unsafe { http_SetHeader(self.0, line.0.cast()) };
        true
    }

    pub fn copy(self) -> Option<Self> {
        // SAFETY: the copy gets the room that Varnish estimates for so many fields.
        unsafe {
            let size = HTTP_estimate(self.nhd.into());
            let copy = HTTP_create(self.allocate(size as usize)?.0.cast(), self.nhd, size);
            HTTP_Dup(copy, self.0);
            Some(Ptr(copy))
        }
    }

    /// It takes one pass. Each [`Self::unset`] compares every line, for over 1% of a hit.
    pub fn retain(mut self, mut is_kept: impl FnMut(&[u8]) -> bool) {
        let mut kept = HTTP_HDR_FIRST as usize;
        for (line, number) in self.lines().zip(kept..) {
            // SAFETY: `kept` never passes `number`, which is below the head's count of fields.
            unsafe {
                if is_kept(line.name) {
                    (*self.hd.add(kept), *self.hdf.add(kept)) = (*self.hd.add(number), *self.hdf.add(number));
                    kept += 1;
                } else {
                    VSLbt(self.vsl, SLT_RespUnset, *self.hd.add(number));
                }
            }
        }
        self.nhd = kept as u16;
    }
}
