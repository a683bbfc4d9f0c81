//! Hides from each lookup the objects that its reader may not have.

use larkspur_policy::{Candidate, CopyStanding, Occasion, Pick, Visit, displaces, is_failure, vary};

use crate::broken;
use crate::config::Vcl;
use crate::http::{ASKED, VARY};
use crate::object::StoredObject;
use crate::reader::{ClientTask, FallbackStage};
use crate::restart;
use crate::sys::*;
use crate::task::{Ctx, Ptr};
use crate::{trailer, watch};

type FilterStep = *const [vcf_return; 1];

const CAPABILITY: &[u8] = b"surrogate-capability:";
const EACH_OBJECT: i32 = 0;
const AFTER_OBJECTS: i32 = 1;

/// Finding the stamp walks the headers, which are seldom in the processor's cache. This has their misses overlap.
fn prefetch(head: &[u8]) {
    std::hint::black_box(head.iter().step_by(64).fold(0, |sum, byte| sum ^ byte));
}

/// If so, it returns the visit as that would leave it.
fn stands_in(mut task: Ptr<ClientTask>, object: StoredObject, occasion: Occasion) -> Option<Visit> {
    let (settings, ttl_left_s) = (task.settings?, object.ttl_left_s(task.req.t_prev));
    let (&mut mut visit, request) = task.visit();
    visit
        .stands_in(&settings.gate, &request, object.stamp(), object.head(), ttl_left_s, occasion)
        .then_some(visit)
}

fn note_fallback(mut task: Ptr<ClientTask>, mut copies: impl Iterator<Item = StoredObject>) {
    if task.fallback == FallbackStage::None
        && copies.any(|copy| stands_in(task, copy, Occasion::Failed).is_some())
    {
        task.fallback = FallbackStage::Possible;
    }
}

fn refuse(mut task: Ptr<ClientTask>, object: StoredObject) -> FilterStep {
    // With no `Vary` it hides them from every reader, so they are no loss.
    if !task.visit.is_only_unconfirmed() || object.value(VARY).is_empty() {
        discard_hidden(object);
    }
    note_fallback(task, [object].into_iter());
    let occasion =
        if task.fallback == FallbackStage::Taken { Occasion::Failed } else { Occasion::Revalidating };
    let stale = stands_in(task, object, occasion);
    task.refused = Some((object, stale.is_some()));
    if let Some((visit, (_, ignores_busy))) = stale.zip(task.own_terms) {
        task.visit = visit;
        // Nobody waits, so one fetch at a time is enough.
        task.req.set_hash_ignore_busy(ignores_busy);
    }
    if stale.is_some() && occasion == Occasion::Failed { &raw const VCF_HIT } else { &raw const VCF_CONTINUE }
}

fn judge(mut task: Ptr<ClientTask>, object: StoredObject) -> FilterStep {
    prefetch(object.head());
    let met = if !object.is_any(OC_F_HFM | OC_F_HFP) {
        Candidate::Reply(object.status())
    } else if !displaces(object.status(), CopyStanding::Unpurged) && object.stamp().is_empty() {
        Candidate::FailureMarker
    } else if object.is_any(OC_F_HFP) {
        Candidate::PassMarker
    } else {
        // This marker holds no content, and the first reply that may be cached replaces it.
        return &raw const VCF_DEFAULT;
    };
    let (settings, (visit, request)) = (task.settings.expect("the lookup is guarded"), task.visit());
    let pick = visit.choose(&settings.gate, &request, object.stamp(), met);
    let is_error = matches!(met, Candidate::Reply(status) if is_failure(status));
    match pick {
        Pick::Allow if is_error && task.fallback == FallbackStage::Taken => {}
        Pick::Allow => {
            if is_error {
                note_fallback(task, object.pages_behind());
            } else if met != Candidate::PassMarker && object.ttl_left_s(task.req.t_req) <= 0.0 {
                discard_hidden(object);
            }
            return &raw const VCF_DEFAULT;
        }
        Pick::Skip => {}
        Pick::Hurry => task.req.set_hash_ignore_busy(1),
        Pick::Discard => object.discard(),
        Pick::Refill => return refuse(task, object),
    }
    &raw const VCF_CONTINUE
}

/// A lookup meets only its own reader's variants, and not the others that would come back once an object is replaced.
fn discard_hidden(newer: StoredObject) {
    newer
        .pages_behind()
        .filter(|older| vary::may_hide(newer.value(VARY), older.value(VARY)))
        .for_each(StoredObject::discard);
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
    // SAFETY: Varnish calls this only through `req.vcf`, which the module has set with the task as its data.
    let mut task = Ptr(unsafe { (*req.vcf).priv_ }.cast::<ClientTask>());
    let (t_req, ignores_busy) = *task.own_terms.get_or_insert((req.t_req, req.hash_ignore_busy()));
    req.t_req = t_req;
    if !std::mem::replace(&mut task.is_walking, step == EACH_OBJECT) && step <= AFTER_OBJECTS {
        task.visit.begin_lookup();
    }
    if step != AFTER_OBJECTS && !task.has_fresh_object {
        task.asked.urls[1] = Ptr(req.http).url();
    }
    match step {
        EACH_OBJECT => {
            return judge(task, StoredObject::new(req.wrk, *Ptr(object)).expect("it has met one")).cast();
        }
        AFTER_OBJECTS => {
            req.set_hash_ignore_busy(ignores_busy);
            task.has_fresh_object = !Ptr(object).is_null();
            if let Some((refused, is_served)) =
                task.refused.take().filter(|_| !task.has_fresh_object && Ptr(stale).is_null())
            {
                // The fetch renews or replaces the stale object. To a request from the far future that has no grace,
                // and to one from the far past it has.
                *Ptr(stale) = refused.core.0;
                req.t_req = if is_served { f64::NEG_INFINITY } else { f64::INFINITY };
            }
        }
        _ => task.own_terms = None,
    }
    (&raw const VCF_DEFAULT).cast()
}

/// As `hash_data()` does, without its line in the log.
fn hash(ctx: Ctx, text: &[u8]) {
    for part in [text, b"\0"] {
        // SAFETY: in `vcl_hash` the context's `specific` is the hash's state.
        unsafe { VSHA256_Update(ctx.specific.cast(), part.as_ptr().cast(), part.len()) };
    }
}

#[unsafe(no_mangle)]
extern "C" fn vmod_guard_lookup(ctx: Ctx, vcl: Vcl) {
    let Some(mut task) = ClientTask::of(ctx, VCL_MET_HASH) else { return };
    let mut req = task.req;
    if !req.vcf.is_null() && req.vcf != &raw mut task.filter {
        return ctx.fail(c"another module filters this lookup, and Varnish allows only one");
    }
    vcl.settings().lookups.note();
    restart::before_hash(task);
    broken::forget(req);
    (task.settings, task.has_fresh_object) = (Some(vcl.settings()), false);
    task.visit.begin_lookup();
    task.filter = vcf { magic: VCF_MAGIC, func: Some(filter), priv_: task.0.cast() };
    req.vcf = &raw mut task.filter;
    // So a lookup that skips this call cannot find a stamped object.
    if !watch::keeps_stock_hash() {
        hash(ctx, b"L");
    }
    // A request keeps the hash that it had before the module restarted it.
    if task.resumed.is_none() {
        let (visit, request) = task.visit();
        visit.name_host(&vcl.settings().gate, &request);
    }
    if task.visit.is_stock() {
        return;
    }
    // An origin may answer this header with a template, and no `Vary`.
    let is_capability =
        |line: &&[u8]| line.get(..CAPABILITY.len()).is_some_and(|it| it.eq_ignore_ascii_case(CAPABILITY));
    Ptr(req.http0).whole_lines().filter(is_capability).for_each(|line| hash(ctx, line));
}

#[unsafe(no_mangle)]
extern "C" fn vmod_prepare_fetch(ctx: Ctx) -> VCL_BOOL {
    let Some(mut task) = ClientTask::of(ctx, VCL_MET_MISS | VCL_MET_HIT) else { return 0 };
    task.asked.is_aside = restart::is_aside(task);
    // VCL may not return once the task has failed or been restarted.
    if !restart::after_hash(ctx, task) {
        return 1;
    }
    if task.asked.is_aside {
        task.req.set_hash_always_miss(0);
        // If the origin refuses this fetch, the reader looks again, and waits for the body after all.
        task.fallback = FallbackStage::Possible;
    }
    if ctx.method == VCL_MET_HIT && !task.visit.is_stock() && !trailer::outwait(task) {
        // A pass goes straight to the origin, whose trailer would fail the body. A miss goes through the shield.
        let may_miss = task.fallback != FallbackStage::Taken;
        return (may_miss && restart::begin(ctx, task, restart::Purpose::FetchAside)).into();
    }
    let digest = Some(task.req.digest);
    task.has_spurned_hit = task.last_hit == digest;
    if ctx.method == VCL_MET_HIT {
        task.last_hit = digest;
    }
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
