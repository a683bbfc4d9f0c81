//! Passes a purge that was sent to the site on to an intake. Many origins answer 200 to any method, and the request may
//! carry a token, so `larkspur.vcl` keeps it from the subroutines that choose origins.

use std::ffi::{c_char, c_void};

use larkspur_policy::{is_purge_method, sender, settles_purge};

use crate::config::Vcl;
use crate::http::{Http, VarnishHeaderName};
use crate::own_purge;
use crate::sys::*;
use crate::task::{Ctx, Ptr, StateKind, max_retries, some, text};

const SENDER: VarnishHeaderName = c"\x10Larkspur-Sender:";
/// An intake takes only a blank body, but a retry must be able to send it again.
const MAX_BODY_BYTES: VCL_BYTES = 4096;

#[derive(Clone, Copy)]
struct RelayTask {
    intake: VCL_BACKEND,
    /// How many of the VCL's intakes have been asked, or passed over.
    tried: usize,
}

impl RelayTask {
    fn of(ctx: Ctx, vcl: Vcl, methods: u32) -> Option<Ptr<Self>> {
        extern "C" fn end(_: *const vrt_ctx, _: *mut c_void) {}
        static KIND: StateKind = StateKind::new(c"larkspur relay", end);
        // Without `add_intake()`, `vcl_recv` has chosen.
        ctx.state(methods, &KIND, || {
            ctx.keep(Self::after(ctx, vcl, 0).unwrap_or(Self { intake: ctx.backend(), tried: 0 }))
        })
    }

    fn after(ctx: Ctx, vcl: Vcl, tried: usize) -> Option<Self> {
        let settings = vcl.settings();
        let mut rest = settings.intakes.iter().zip(1..).skip(tried);
        rest.find_map(|(&intake, tried)| ctx.is_healthy(intake).then_some(Self { intake, tried }))
    }
}

/// Whether the reader's request is a purge that must reach an intake or nothing.
pub fn is_for_intake(ctx: Ctx, vcl: Vcl) -> bool {
    is_purge_method(Ptr(ctx.req().http0).method())
        && (!vcl.settings().intakes.is_empty() || Ptr(ctx.http_req).has(SENDER))
}

/// Varnish marks the headers that `Connection` lists, and drops them from the fetch. A `BAN` of one tag would then be a
/// `BAN` of everything. It drops HTTP's own hop-by-hop headers by their names.
fn keep_listed_headers(request: Http) {
    // SAFETY: a head has one flag for each of its `nhd` fields.
    unsafe { request.hdf.write_bytes(0, request.nhd.into()) };
}

#[unsafe(no_mangle)]
extern "C" fn vmod_sender(ctx: Ctx, vcl: Vcl, address: VCL_IP) -> *const c_char {
    if !ctx.is_in(VCL_MET_RECV) {
        return std::ptr::null();
    }
    keep_listed_headers(Ptr(ctx.http_req));
    // SAFETY: the context is this hook's, and VCL has given the address.
    let address = text(unsafe { VRT_IP_string(ctx.0, address) });
    ctx.string(sender(&vcl.settings().gate, Ptr(ctx.http_req).url().host, address).as_bytes())
}

#[unsafe(no_mangle)]
extern "C" fn vmod_takes_purge(ctx: Ctx, vcl: Vcl) -> VCL_BOOL {
    if !ctx.is_in(VCL_MET_RECV) || !is_purge_method(Ptr(ctx.http_req).method()) {
        return 0;
    }
    // Only VCL may say that a request is for an intake.
    Ptr(ctx.http_req).unset(SENDER);
    if own_purge::resumes(ctx) || vcl.settings().intakes.is_empty() {
        return 0;
    }
    if vcl.settings().gate.observes_any() {
        own_purge::plan(ctx);
    }
    // SAFETY: the context is that of `vcl_recv`, where a body may be read.
    unsafe { VRT_CacheReqBody(ctx.0, MAX_BODY_BYTES) };
    1
}

#[unsafe(no_mangle)]
extern "C" fn vmod_is_relay(ctx: Ctx) -> VCL_BOOL {
    let request = Ptr(some(ctx.bo).map_or(ctx.http_req, |bo| bo.bereq0));
    (ctx.is_in(VCL_MET_PASS | VCL_MET_TASK_B) && is_purge_method(request.method()) && request.has(SENDER))
        .into()
}

#[unsafe(no_mangle)]
extern "C" fn vmod_misses_intake(ctx: Ctx, vcl: Vcl) -> VCL_BOOL {
    if !ctx.is_in(VCL_MET_MISS | VCL_MET_PASS | VCL_MET_PIPE) {
        return 0;
    }
    if own_purge::answer(ctx).is_some() {
        return (!own_purge::hide_token(Ptr(ctx.http_req)) || ctx.method == VCL_MET_PIPE).into();
    }
    (is_for_intake(ctx, vcl) && (ctx.method != VCL_MET_PASS || vmod_is_relay(ctx) == 0)).into()
}

#[unsafe(no_mangle)]
extern "C" fn vmod_aim_at_intake(ctx: Ctx, vcl: Vcl) {
    if let Some(task) = RelayTask::of(ctx, vcl, VCL_MET_BACKEND_FETCH) {
        ctx.set_backend(task.intake);
    }
}

#[unsafe(no_mangle)]
extern "C" fn vmod_tries_next_intake(ctx: Ctx, vcl: Vcl) -> VCL_BOOL {
    let reply = Ptr(ctx.http_beresp);
    let Some(mut task) = RelayTask::of(ctx, vcl, VCL_MET_BACKEND_RESPONSE | VCL_MET_BACKEND_ERROR) else {
        return 0;
    };
    if settles_purge(reply.status(), reply.has(c"\x12Larkspur-Purge-Id:")) {
        return 0;
    }
    if let Some(next) =
        RelayTask::after(ctx, vcl, task.tried).filter(|_| ctx.bo().retries < max_retries() as _)
    {
        *task = next;
        return 1;
    }
    // SAFETY: the reply is this hook's, and both texts are static.
    unsafe {
        http_PutResponse(reply.0, c"HTTP/1.1".as_ptr(), 503, c"No intake confirmed the purge".as_ptr())
    };
    0
}
