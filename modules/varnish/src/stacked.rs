//! Refuses a reply from a guarded cache behind this one that did not get the reader's URL.
//!
//! Only the fetch knows what that cache was sent, and for a pass only the delivery knows what the reader asked. So the
//! one tells the other in a header. No other reader gets such a reply.

use larkspur_policy::{CacheRequest, SharedGate, stacked};

use crate::config::Vcl;
use crate::handover::Handover;
use crate::http::{DEMAND, Http};
use crate::reader::ClientTask;
use crate::sys::*;
use crate::task::{Ctx, Ptr};

fn as_sent(request: Http) -> Handover {
    Handover {
        urls: [request.url(); 2],
        front_host: request.value(c"\x11X-Forwarded-Host:"),
        is_forced: false,
        is_aside: false,
    }
}

fn escapes_purges(gate: &SharedGate, task: Ptr<ClientTask>, sent: Handover) -> bool {
    let reader = CacheRequest { urls: &task.asked.urls[..1], ..task.asked.request() };
    stacked::escapes_purges(gate, &sent.request(), &reader)
}

/// No module sees a piped reply, so the cache behind must refuse. Each does that for a false demand, which origins ignore.
#[unsafe(no_mangle)]
extern "C" fn vmod_begin_pipe(ctx: Ctx, vcl: Vcl) {
    let Some(task) = ClientTask::of(ctx, VCL_MET_PIPE) else { return };
    let (request, settings) = (Ptr(ctx.http_bereq), vcl.settings());
    let is_read = matches!(request.method(), b"GET" | b"HEAD")
        && !Ptr(task.req.http).value(c"\x08Upgrade:").eq_ignore_ascii_case(b"websocket");
    let mut sent = as_sent(request);
    if settings.reading.changes_front_host_in_pipe {
        sent.front_host = b"";
    }
    if is_read
        && !task.visit.is_stock()
        && (settings.reading.renames_in_pipe || escapes_purges(&settings.gate, task, sent))
    {
        request.unset(DEMAND);
        if !request.add(DEMAND, b"renamed-and-piped") {
            ctx.fail(c"no room to pipe this request: raise workspace_client or http_max_hdr");
        }
    }
}

/// For a backend's reply, unless it is a shield's.
pub fn note_request(ctx: Ctx) {
    let (request, reply) = (Ptr(ctx.http_bereq), Ptr(ctx.http_beresp));
    let is_read = matches!(request.method(), b"GET" | b"HEAD") || ctx.bo().uncacheable() == 0;
    if is_read && stacked::is_from_cache(reply.lines()) && !as_sent(request).write_to(reply) {
        ctx.fail(c"no room to check another cache's reply: raise workspace_backend or http_max_hdr");
    }
}

/// Returns whether it has put the refusal in the reply's place.
pub fn refuses(ctx: Ctx, gate: &SharedGate, mut task: Ptr<ClientTask>, sent: Handover) -> bool {
    if !escapes_purges(gate, task, sent) {
        return false;
    }
    task.answer = Some(stacked::REFUSAL);
    ctx.log(stacked::REFUSAL.body.trim_end());
    // SAFETY: the context is that of `vcl_deliver`, which may end in a synthetic reply.
    unsafe {
        VRT_synth(ctx.0, stacked::REFUSAL.status.into(), std::ptr::null());
        VRT_handling(ctx.0, VCL_RET_SYNTH);
    }
    true
}
