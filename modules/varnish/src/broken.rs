//! Keeps a body whose fetch has broken off from ending as if it were whole.
//!
//! Varnish notices a failure only before `vcl_deliver`, or once it has begun to send the body. After one in between, it
//! sends what it has and a last chunk. So each body of unknown length that is still arriving gets a filter.
//! HTTP/1.0 has no last chunk to leave out, so its connection is reset.

use std::ffi::{c_char, c_int, c_void};
use std::ptr::null;

use crate::http::RANGE;
use crate::object::StoredObject;
use crate::sys::*;
use crate::task::{Ctx, Ptr, some, text};

#[allow(clippy::needless_update, reason = "later releases have more fields")]
static mut FILTER: vdp = vdp {
    name: c"larkspur".as_ptr(),
    // Some releases pass a fourth argument, which C's convention lets a function ignore.
    #[expect(clippy::missing_transmute_annotations, reason = "the type differs by release")]
    // SAFETY: `open` has C's convention, and reads only the arguments that every release passes.
    init: unsafe { std::mem::transmute(open as *const ()) },
    bytes: Some(pass),
    fini: Some(close),
    // SAFETY: the other fields are pointers, for which null means absent.
    ..unsafe { std::mem::zeroed() }
};

/// The filter's state is the request, which holds its object until the filters are closed.
fn has_failed(req: *mut c_void) -> bool {
    let object = Ptr(req.cast::<req>()).objcore;
    // SAFETY: the request holds its object. The read is volatile because the fetch's thread sets the flag.
    u32::from(unsafe { (&raw const (*object).flags).read_volatile() }) & OC_F_FAILED != 0
}

extern "C" fn open(ctx: Ctx, _: *mut vdp_ctx, mut req: Ptr<*mut c_void>) -> c_int {
    *req = ctx.req().0.cast();
    -c_int::from(has_failed(*req))
}

extern "C" fn pass(
    filters: *mut vdp_ctx,
    action: vdp_action,
    req: *mut *mut c_void,
    bytes: *const c_void,
    length: isize,
) -> c_int {
    // SAFETY: these are the arguments that Varnish gave this filter, for the next one.
    if has_failed(*Ptr(req)) { -1 } else { unsafe { VDP_bytes(filters, action, bytes, length) } }
}

extern "C" fn close(_: *mut vdp_ctx, state: *mut *mut c_void) -> c_int {
    let req = some(std::mem::take(&mut *Ptr(state)).cast::<req>());
    if let Some(req) =
        req.filter(|req| Ptr(req.http).protover < 11 && !req.objcore.is_null() && has_failed(req.0.cast()))
    {
        let abrupt = libc::linger { l_onoff: 1, l_linger: 0 };
        let (value, size) = ((&raw const abrupt).cast(), size_of_val(&abrupt) as _);
        // It fails only if the connection is closed already.
        // SAFETY: `value` points to `size` bytes on this stack.
        unsafe { libc::setsockopt(Ptr(req.sp).fd, libc::SOL_SOCKET, libc::SO_LINGER, value, size) };
    }
    0
}

fn filter_list(req: &mut req) -> &mut *const c_char {
    #[cfg(has_two_filter_lists)]
    return &mut req.vdp_filter_list;
    #[cfg(not(has_two_filter_lists))]
    &mut req.filter_list
}

/// For `vcl_hash`. Varnish keeps the list over a restart, whose reply may need other filters.
pub fn forget(mut req: Ptr<req>) {
    if text(*filter_list(&mut req)).ends_with(b" larkspur") {
        *filter_list(&mut req) = null();
    }
}

pub fn add_filter(ctx: Ctx) {
    // Varnish fails the VCL's load itself if the name is taken.
    // SAFETY: the filter is static, and is never written.
    unsafe { VRT_AddFilter(ctx.0, null(), &raw const FILTER) };
}

pub fn remove_filter(ctx: Ctx) {
    // SAFETY: the filter is static, and was added for this VCL.
    unsafe { VRT_RemoveFilter(ctx.0, null(), &raw const FILTER) };
}

/// For `vcl_deliver`. It fixes the list of filters, so it leaves out a range, whose filter depends on the final status.
pub fn watch(ctx: Ctx, object: StoredObject) {
    let (mut req, is_whole) = (ctx.req(), !object.is_unfinished() && !object.is_any(OC_F_FAILED));
    if is_whole || req.esi_level > 0 || object.is_template() {
        return;
    }
    let (request, reply) = (Ptr(req.http), Ptr(ctx.http_resp));
    // SAFETY: the context is that of `vcl_deliver`, and the text lies in its workspace.
    let filters = || text(unsafe { VRT_r_resp_filters(ctx.0) });
    // The stated length is that of the compressed body, so Varnish drops it for a reader who gets the plain one.
    let is_unzipped = || filters().split(u8::is_ascii_whitespace).any(|name| name == b"gunzip");
    if reply.has(c"\x0fContent-Length:") && !is_unzipped() {
        return;
    }
    // A part has a stated length. But without the body's length, Varnish answers other ranges with all of it.
    let is_closed = |range: &[u8]| !range.ends_with(b"-") && !range.starts_with(b"bytes=-");
    if request.get(RANGE).is_some_and(is_closed) && !request.has(c"\x09If-Range:") && reply.status() == 200 {
        return;
    }
    request.unset(RANGE);
    *filter_list(&mut req) = ctx.string(&[filters(), b" larkspur"].concat());
}

/// A VCL that chooses filters itself is left to that. With `resp.do_esi`, Varnish would even fail the request.
pub fn suits(sources: &[&[u8]]) -> bool {
    let source = String::from_utf8_lossy(&sources.concat()).replace("beresp.", "");
    !source.contains("resp.do_esi") && !source.contains("resp.filters")
}
