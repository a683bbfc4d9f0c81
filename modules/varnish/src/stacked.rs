//! Refuses a reply from a guarded cache behind this one that did not get the reader's URL.
//!
//! Only the fetch knows what that cache was sent, and for a pass only the delivery knows what the reader asked. So the
//! one tells the other in a header. No other reader gets such a reply.

use larkspur_policy::{CacheRequest, SharedGate, stacked};

use crate::handover::Handover;
use crate::reader::ClientTask;
use crate::sys::*;
use crate::task::{Ctx, Ptr};

/// For a backend's reply, unless it is a shield's.
pub fn note_request(ctx: Ctx) {
    let (request, reply) = (Ptr(ctx.http_bereq), Ptr(ctx.http_beresp));
    let is_read = matches!(request.method(), b"GET" | b"HEAD") || ctx.bo().uncacheable() == 0;
    if is_read && stacked::is_from_cache(reply.lines()) {
        let front_host = request.value(c"\x11X-Forwarded-Host:");
        if !(Handover { urls: [request.url(); 2], front_host, is_forced: false }).write_to(reply) {
            ctx.fail(c"no room to check another cache's reply: raise workspace_backend or http_max_hdr");
        }
    }
}

/// Returns whether it has put the refusal in the reply's place.
pub fn refuses(ctx: Ctx, gate: &SharedGate, mut task: Ptr<ClientTask>, sent: Handover) -> bool {
    let reader = CacheRequest { urls: &task.asked.urls[..1], ..task.asked.request() };
    if !stacked::escapes_purges(gate, &sent.request(), &reader) {
        return false;
    }
    task.answer = Some(stacked::REFUSAL);
    ctx.log(stacked::REFUSAL.body.trim_end());
    unsafe {
        VRT_synth(ctx.0, stacked::REFUSAL.status.into(), std::ptr::null());
        VRT_handling(ctx.0, VCL_RET_SYNTH);
    }
    true
}
