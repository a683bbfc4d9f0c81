//! Hides from each lookup the objects that its reader may not have.

use std::ffi::c_char;

use larkspur_policy::{Candidate, Pick, is_failure, vary};

use crate::config::Vcl;
use crate::http::{ASKED, VARY, split};
use crate::object::Stored;
use crate::reader::ClientTask;
use crate::sys::*;
use crate::task::{Ctx, Ptr};

const EACH_OBJECT: i32 = 0;
const AFTER_OBJECTS: i32 = 1;

/// Finding the stamp walks the headers, which are seldom in the processor's cache. This has their misses overlap.
fn prefetch(head: &[u8]) {
    std::hint::black_box(head.iter().step_by(64).fold(0, |sum, byte| sum ^ byte));
}

fn allows(mut task: Ptr<ClientTask>, object: Stored) -> bool {
    prefetch(object.head());
    let met = if object.is_any(OC_F_HFP) {
        Candidate::PassMarker
    } else if !object.is_any(OC_F_HFM) {
        Candidate::Reply(object.status())
    } else if is_failure(object.status()) && object.stamp().is_empty() {
        Candidate::FailureMarker
    } else {
        // This marker holds no content, and the first reply that may be cached replaces it.
        return true;
    };
    let (settings, (visit, request)) = (task.settings.expect("the lookup is guarded"), task.visit());
    let pick = visit.choose(&settings.gate, &request, object.stamp(), met);
    let is_page = matches!(met, Candidate::Reply(status) if !is_failure(status));
    match pick {
        Pick::Allow if is_page && object.core.t_origin + f64::from(object.core.ttl) <= task.req.t_req => {
            discard_hidden(object)
        }
        Pick::Allow | Pick::Skip => {}
        Pick::Hurry => task.req.set_hash_ignore_busy(1),
        Pick::Discard => object.discard(),
        Pick::Refill => {
            task.refused = Some(object);
            // With no `Vary` it hides them from every reader, so they are no loss.
            if !task.visit.is_only_unconfirmed() || object.value(VARY).is_empty() {
                discard_hidden(object);
            }
        }
    }
    pick == Pick::Allow
}

/// A lookup meets only its own reader's variants, and not the others that would come back once an object is replaced.
fn discard_hidden(newer: Stored) {
    for older in std::iter::successors(newer.older(), Stored::older) {
        let is_page =
            older.core.boc.is_null() && !older.is_any(OC_F_DYING | OC_F_FAILED | OC_F_HFM | OC_F_HFP);
        if is_page && vary::may_hide(newer.value(VARY), older.value(VARY)) {
            older.discard();
        }
    }
}

/// Varnish calls this inside each lookup, also when a reader comes off the waiting list. A forced miss has only the
/// last step, and a reader who has to wait does not have that.
extern "C" fn filter(
    req: *mut req,
    object: *mut *mut objcore,
    stale: *mut *mut objcore,
    step: i32,
) -> *const vcf_return {
    let mut req = Ptr(req);
    let mut task = Ptr(unsafe { (*req.vcf).priv_ }.cast::<ClientTask>());
    let (t_req, ignores_busy) = *task.own_terms.get_or_insert((req.t_req, req.hash_ignore_busy()));
    req.t_req = t_req;
    if !std::mem::replace(&mut task.is_walking, step == EACH_OBJECT) && step <= AFTER_OBJECTS {
        task.visit.begin_lookup();
    }
    task.asked.urls[1] = Ptr(req.http).url();
    match step {
        EACH_OBJECT if Stored::new(req.wrk, *Ptr(object)).is_some_and(|met| allows(task, met)) => {}
        EACH_OBJECT => return (&raw const VCF_CONTINUE).cast(),
        AFTER_OBJECTS => {
            req.set_hash_ignore_busy(ignores_busy);
            task.has_fresh_object = !Ptr(object).is_null();
            if let Some(refused) =
                task.refused.take().filter(|_| !task.has_fresh_object && Ptr(stale).is_null())
            {
                // The fetch renews or replaces the stale object. To a request from the far future that has no grace.
                (*Ptr(stale), req.t_req) = (refused.core.0, f64::INFINITY);
            }
        }
        _ => task.own_terms = None,
    }
    (&raw const VCF_DEFAULT).cast()
}

fn hash(ctx: Ctx, string: *const c_char) {
    unsafe {
        if let Some(mut strands) = ctx.allocated(VRT_AllocStrandsWS(ctx.ws, 1)) {
            *strands.p = string;
            VRT_hashdata(ctx.0, strands.0);
        }
    }
}

#[unsafe(no_mangle)]
extern "C" fn vmod_guard_lookup(ctx: Ctx, vcl: Vcl) {
    let Some(mut task) = ClientTask::of(ctx, VCL_MET_HASH) else { return };
    let mut req = task.req;
    if !req.vcf.is_null() && req.vcf != &raw mut task.filter {
        return ctx.fail(c"another module filters this lookup, and Varnish allows only one");
    }
    task.settings = Some(vcl.settings());
    task.visit.begin_lookup();
    task.filter = vcf { magic: VCF_MAGIC, func: Some(filter), priv_: task.0.cast() };
    req.vcf = &raw mut task.filter;
    // So a lookup that skips this call cannot find a stamped object.
    hash(ctx, c"L".as_ptr());
    // An origin may answer this header with a template, and no `Vary`. Each line has a zero after it.
    let is_capability = |line: &&[u8]| split(line).name.eq_ignore_ascii_case(b"surrogate-capability");
    Ptr(req.http0).whole_lines().filter(is_capability).for_each(|line| hash(ctx, line.as_ptr().cast()));
}

#[unsafe(no_mangle)]
extern "C" fn vmod_prepare_fetch(ctx: Ctx) -> VCL_BOOL {
    let Some(mut task) = ClientTask::of(ctx, VCL_MET_MISS | VCL_MET_HIT) else { return 0 };
    if ctx.method == VCL_MET_HIT && task.has_fresh_object {
        return 1;
    }
    let request = Ptr(ctx.http_req);
    request.unset(ASKED);
    if task.settings.is_none() {
        return 1;
    }
    task.as_looked_up = request.copy();
    let fits = task.as_looked_up.is_some() && task.hand_over(request);
    if !fits {
        ctx.log("no room to cache this request: raise http_max_hdr or workspace_client");
    }
    fits.into()
}
