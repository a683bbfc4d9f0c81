//! Keeps a body whose fetch has broken off from ending as if it were whole.
//!
//! Varnish notices a failure only before `vcl_deliver`, or once it has begun to send the body. After one in between, it
//! sends what it has and a last chunk. So each body of unknown length that is still arriving gets a filter.

use std::ffi::{c_char, c_int, c_void};
use std::ptr::null;

use crate::object::StoredObject;
use crate::sys::*;
use crate::task::{Ctx, Ptr, text};

#[allow(clippy::needless_update, reason = "later releases have more fields")]
static mut FILTER: vdp = vdp {
    name: c"larkspur".as_ptr(),
    // Some releases pass a fourth argument, which C's convention lets a function ignore.
    #[expect(clippy::missing_transmute_annotations, reason = "the type differs by release")]
    init: unsafe { std::mem::transmute(open as *const ()) },
    bytes: Some(pass),
    fini: Some(close),
    ..unsafe { std::mem::zeroed() }
};

fn has_failed(object: *mut c_void) -> bool {
    u32::from(unsafe { (&raw const (*object.cast::<objcore>()).flags).read_volatile() }) & OC_F_FAILED != 0
}

extern "C" fn open(ctx: Ctx, _: *mut vdp_ctx, mut object: Ptr<*mut c_void>) -> c_int {
    *object = ctx.req().objcore.cast();
    -c_int::from(has_failed(*object))
}

extern "C" fn pass(
    filters: *mut vdp_ctx,
    action: vdp_action,
    object: *mut *mut c_void,
    bytes: *const c_void,
    length: isize,
) -> c_int {
    if has_failed(*Ptr(object)) { -1 } else { unsafe { VDP_bytes(filters, action, bytes, length) } }
}

extern "C" fn close(_: *mut vdp_ctx, object: *mut *mut c_void) -> c_int {
    *Ptr(object) = std::ptr::null_mut();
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
    unsafe { VRT_AddFilter(ctx.0, null(), &raw const FILTER) };
}

pub fn remove_filter(ctx: Ctx) {
    unsafe { VRT_RemoveFilter(ctx.0, null(), &raw const FILTER) };
}

/// For `vcl_deliver`. It fixes the list of filters, so it leaves out a range, whose filter depends on the final status.
pub fn watch(ctx: Ctx, object: StoredObject) {
    let (mut req, is_whole) = (ctx.req(), object.core.boc.is_null() && !object.is_any(OC_F_FAILED));
    if is_whole
        || req.esi_level > 0
        || object.is_template()
        || Ptr(ctx.http_resp).has(c"\x0fContent-Length:")
        || Ptr(req.http).has(c"\x06Range:")
    {
        return;
    }
    *filter_list(&mut req) = ctx.string(&[text(unsafe { VRT_r_resp_filters(ctx.0) }), b" larkspur"].concat());
}

/// A VCL that chooses filters itself is left to that. With `resp.do_esi`, Varnish would even fail the request.
pub fn suits(sources: &[&[u8]]) -> bool {
    let source = String::from_utf8_lossy(&sources.concat()).replace("beresp.", "");
    !source.contains("resp.do_esi") && !source.contains("resp.filters")
}
