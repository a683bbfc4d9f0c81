//! The start of `vcl_deliver`.

use larkspur_policy::stacked::tags_mark;
use larkspur_policy::{Served, head, is_failure, is_tag_header, reader_has_date};

use crate::broken;
use crate::config::Vcl;
use crate::handover::Handover;
use crate::http::{DATE, EDGE, Http, IF_MODIFIED_SINCE, IF_NONE_MATCH, VarnishHeaderName, X_VARNISH};
use crate::object::StoredObject;
use crate::own_purge;
use crate::reader::{ClientTask, FallbackStage};
use crate::relay::is_for_intake;
use crate::restart::{self, Purpose};
use crate::stacked;
use crate::sys::*;
use crate::task::{Ctx, Ptr};

const LAST_MODIFIED: VarnishHeaderName = c"\x0eLast-Modified:";

/// Varnish answers 304 after `vcl_deliver`, by rules under which a reader could keep a version that was purged.
fn limit_conditions(request: Http, reply: Http, is_assembled: bool) {
    if is_assembled {
        // They are those of the template, and stay the same when a fragment changes.
        reply.unset(c"\x05ETag:");
        reply.unset(LAST_MODIFIED);
        request.unset(IF_NONE_MATCH);
    }
    let has_reply = |since| reader_has_date(since, reply.value(LAST_MODIFIED), reply.value(DATE));
    if !request.get(IF_MODIFIED_SINCE).is_none_or(has_reply) {
        request.unset(IF_MODIFIED_SINCE);
    }
}

/// Nothing that VCL can see may tell this read from a hit.
fn turn_into_hit(ctx: Ctx, mut task: Ptr<ClientTask>, mut object: Ptr<objcore>) {
    let (mut req, reply) = (task.req, Ptr(ctx.http_resp));
    req.set_is_hit(1);
    req.set_is_hitmiss(0);
    // Lookups count under a lock that no module can take, so a race may lose one. It is never left at zero.
    object.hits += 1;
    // A hit names the transaction that fetched as well. With an origin's line in front, VCL cannot read this one.
    // SAFETY: the reply is this hook's, and the name is in Varnish's form.
    if unsafe { http_CountHdr(reply.0, X_VARNISH.as_ptr().cast()) } == 1 {
        let both = [reply.value(X_VARNISH); 2].join(&b' ');
        reply.unset(X_VARNISH);
        // SAFETY: the format reads only `both.len()` bytes.
        unsafe { http_PrintfHeader(reply.0, c"X-Varnish: %.*s".as_ptr(), both.len() as i32, both.as_ptr()) };
    }
    task.has_fresh_object = true;
    // SAFETY: this thread owns the request, and both heads are in its workspace.
    let action = unsafe {
        HTTP_Dup(req.http, task.as_looked_up.map_or(req.http0, |copy| copy.0));
        // The reply is in the workspace already, and a rollback in `vcl_hit` must not free it.
        req.ws_req = WS_Snapshot(ctx.ws);
        VCL_hit_method(req.vcl, req.wrk, req.0, std::ptr::null_mut(), std::ptr::null_mut());
        VRT_handled(ctx.0)
    };
    if matches!(action, VCL_RET_DELIVER | VCL_RET_PASS) {
        // Only this takes a return back, so that `vcl_deliver` goes on.
        // SAFETY: the call fills in a context on this stack, from this thread's own request.
        unsafe { VCL_Req2Ctx(&mut vrt_ctx { magic: VRT_CTX_MAGIC, ..Default::default() }, req.0) };
    }
    // `vcl_deliver` cannot pass. The start of `vcl_recv` can, before the operator's has rewritten the request again.
    let passes = |request| restart::begin(ctx, task, Purpose::Pass(request));
    if action == VCL_RET_PASS && !Ptr(req.http).copy().is_some_and(passes) {
        ctx.fail(c"this request cannot pass: raise max_restarts or workspace_client");
    }
}

/// Restarts a request whose fetch has failed, if a stale copy may stand in.
fn falls_back(ctx: Ctx, mut task: Ptr<ClientTask>) -> bool {
    std::mem::replace(&mut task.fallback, FallbackStage::None) == FallbackStage::Possible
        && is_failure(Ptr(ctx.http_resp).status())
        && restart::begin(ctx, task, Purpose::Lookup)
}

#[unsafe(no_mangle)]
extern "C" fn vmod_fall_back(ctx: Ctx) {
    ClientTask::of(ctx, VCL_MET_SYNTH).map(|task| own_purge::takes_reply(ctx) || falls_back(ctx, task));
}

fn deliver(ctx: Ctx, vcl: Vcl, mut task: Ptr<ClientTask>) {
    let (req, reply, gate) = (task.req, Ptr(ctx.http_resp), &vcl.settings().gate);
    let object = StoredObject::new(req.wrk, req.objcore).expect("there is an object to deliver");
    let served = match req.is_hit() != 0 {
        true if task.settings.is_none() => {
            return ctx.fail(c"this hit was not checked: include larkspur.vcl above your own vcl_hash");
        }
        _ if object.is_any(OC_F_PRIVATE) => Served::Bypass,
        true => Served::Hit,
        false if object.is_any(OC_F_HFM | OC_F_HFP) => Served::Fetched,
        false => Served::FetchedAndStored,
    };
    // No reply of another cache is ever a hit.
    if served != Served::Hit
        && Handover::read_from(reply).is_some_and(|sent| stacked::refuses(ctx, gate, task, sent))
    {
        return;
    }
    let (is_assembled, mut had_tags) = (object.is_template() && req.disable_esi() == 0, false);
    let is_stock = task.visit.is_stock();
    reply.retain(|name| {
        let has_tags = is_tag_header(name);
        had_tags |= has_tags;
        (is_stock || !has_tags) && name != b"Larkspur-Stamp" && name != b"Larkspur-Asked"
    });
    if had_tags || served != Served::Bypass || is_assembled || req.restarts > 0 {
        // SAFETY: Varnish keeps the pointer, and the line is static.
        unsafe { http_SetHeader(reply.0, tags_mark(had_tags && !is_stock).line.as_ptr()) };
    }
    match &*task.visit.cache_status(served) {
        // A constant needs no workspace.
        // SAFETY: Varnish keeps the pointer, and the line is static.
        "larkspur; hit" if reply.has_spare_line() => unsafe {
            http_SetHeader(reply.0, c"Cache-Status: larkspur; hit".as_ptr())
        },
        status => _ = reply.add(c"\x0dCache-Status:", status.as_bytes()),
    }
    let (visit, request) = task.visit();
    if served == Served::Hit {
        visit.count_hit(gate, &request, || object.stamp());
        visit.show(gate, &request, || (object.stamp(), object.status(), head::whole_lines(object.head())));
    } else if served != Served::Bypass && visit.is_reuse(gate, &request, object.stamp()) {
        turn_into_hit(ctx, task, object.core);
    }
    if !is_stock {
        limit_conditions(Ptr(req.http), reply, is_assembled);
    }
    if !is_stock && vcl.settings().may_add_filter {
        broken::watch(ctx, object);
    }
    let mut name = [0; larkspur_policy::NAME_BYTES];
    let length = task.settings.map_or(0, |_| gate.name(&mut name));
    if length > 0 {
        reply.add(EDGE, &name[..length]);
    }
}

fn is_final(ctx: Ctx, vcl: Vcl, task: Ptr<ClientTask>) -> bool {
    task.answer.is_some() || is_for_intake(ctx, vcl)
}

#[unsafe(no_mangle)]
extern "C" fn vmod_deliver(ctx: Ctx, vcl: Vcl) -> VCL_BOOL {
    let task = ClientTask::of(ctx, VCL_MET_DELIVER)
        .filter(|&task| !own_purge::takes_reply(ctx) && !falls_back(ctx, task));
    task.inspect(|&task| deliver(ctx, vcl, task));
    // VCL may not return once the task has failed or been restarted.
    // SAFETY: the context is this hook's.
    task.is_some_and(|task| is_final(ctx, vcl, task) && unsafe { VRT_handled(ctx.0) } == 0).into()
}

#[unsafe(no_mangle)]
extern "C" fn vmod_is_final(ctx: Ctx, vcl: Vcl) -> VCL_BOOL {
    crate::reader::label_refusal(ctx, vcl);
    let Some(task) = ClientTask::of(ctx, VCL_MET_SYNTH) else { return 0 };
    let of_intake = own_purge::answer(ctx).inspect(|answer| answer.write_to(Ptr(ctx.http_resp)));
    (of_intake.is_some() || is_final(ctx, vcl, task)).into()
}
