//! Stamps the object that a fetch makes.

use std::ffi::c_char;

use larkspur_policy::{Fate, Sent, vary};

use crate::fetch::{BackendTask, Leg};
use crate::http::{ASKED, EDGE, IF_NONE_MATCH, STAMP, VARY, split};
use crate::object::{SIZE_DIGITS, StoredObject};
use crate::stacked;
use crate::sys::*;
use crate::task::{Ctx, Ptr, some};

/// It takes itself out of the chain when it is opened, unless a trailer may come.
static mut STAMPER: vfp = vfp {
    name: c"larkspur".as_ptr(),
    init: Some(stamp_last),
    pull: Some(crate::trailer::pull),
    // SAFETY: the other fields are pointers, for which null means absent.
    ..unsafe { std::mem::zeroed() }
};

impl BackendTask {
    /// The reply's head as it came.
    fn received_head<'a>(&self) -> Option<&'a [u8]> {
        let (htc, workspace) = (some(self.bo.htc)?, self.bo.ws[0]);
        // SAFETY: both pointers lie in the fetch's workspace, with `start` first.
        let between = |start: *mut c_char, end: *mut c_char| unsafe {
            std::slice::from_raw_parts(start.cast::<u8>(), end.addr() - start.addr())
        };
        if !htc.rxbuf_b.is_null() {
            return Some(between(htc.rxbuf_b, htc.rxbuf_e));
        }
        // Varnish 9.1 forgets where that is. It lies in the part of the workspace that this try has used.
        let used = between(workspace.s, workspace.f).get(self.before_try.workspace_bytes..)?;
        let is_start =
            |text: &[u8]| matches!(text, [b'H', b'T', b'T', b'P', b'/', b'1', b'.', _, 0, b'2'..=b'9', ..]);
        let rest = &used[used.windows(10).position(is_start)?..];
        Some(&rest[..rest.len().min((self.bo.acct.beresp_hdrbytes - self.before_try.head_bytes) as usize)])
    }

    /// An object that can be no hit becomes a hit-for-miss marker, so that its readers neither share it nor queue.
    fn write_stamp(&mut self, ctx: Ctx, renewed: Option<StoredObject>) {
        let reply = Ptr(self.bo.beresp);
        reply.unset(STAMP);
        let size = renewed
            .map_or_else(|| reply.whole_lines().map(|line| line.len() + 1).sum(), StoredObject::first_size);
        let fits = reply
            .add(STAMP, format!("{:0SIZE_DIGITS$x}{}", size & 0xff_ffff, self.refill.stamp()).as_bytes());
        if !fits {
            ctx.log("no room to cache this object: raise workspace_backend or http_max_hdr");
        }
        if !fits || !self.refill.may_store() {
            self.bo.set_uncacheable(1);
        }
    }

    fn renew(&mut self, ctx: Ctx, old: StoredObject) {
        let reply = Ptr(self.bo.beresp);
        let sent = if Ptr(self.bo.bereq).has(IF_NONE_MATCH) { Sent::Etag } else { Sent::Date };
        if self.refill.fate(304, sent) != Fate::Renewed {
            return ctx.fail(c"the backend said 304 to a request with no validator");
        }
        if !old.value(VARY).is_empty() {
            let both = vary::join([old.value(VARY), reply.value(VARY)]);
            reply.unset(VARY);
            if !reply.add(VARY, &both) {
                self.bo.set_uncacheable(1);
            }
        }
        self.write_stamp(ctx, Some(old));
    }
}

/// `vcl_backend_error` follows, and retries at the origin.
fn refuse_shields_copy(filters: *mut vfp_ctx) -> vfp_status {
    // SAFETY: Varnish has passed these filters to the caller, and the text is static.
    unsafe { VFP_Error(filters, c"larkspur: the shield's copy may be another reader's page".as_ptr()) }
}

/// Varnish opens the filters after all of `vcl_backend_response`, which may have added tags, and before it stores.
extern "C" fn stamp_last(ctx: *const vrt_ctx, filters: *mut vfp_ctx, entry: *mut vfp_entry) -> vfp_status {
    let (ctx, mut task) = (Ptr(ctx.cast_mut()), Ptr(Ptr(entry).priv1.cast::<BackendTask>()));
    let (mut bo, reply) = (task.bo, Ptr(task.bo.beresp));
    task.refill.hear(reply.lines());
    let ttl = (bo.uncacheable() == 0).then(|| Ptr(bo.fetch_objcore).ttl);
    if task.leg == Leg::ShieldAnswered && task.may_be_anothers(ctx, ttl) {
        return refuse_shields_copy(filters);
    }
    task.backdate();
    let sent =
        if Ptr(bo.bereq).has(IF_NONE_MATCH) && reply.status() != 304 { Sent::Etag } else { Sent::Nothing };
    if task.refill.fate(reply.status(), sent) == Fate::Spared {
        // Its own reader gets the reply. It leaves a marker, which a lookup knows by its lack of a stamp.
        (task.spared, bo.stale_oc) = (task.old(), std::ptr::null_mut());
        bo.set_uncacheable(1);
    } else {
        task.write_stamp(ctx, None);
    }
    // Only a stamp can tell `vcl_deliver` that the origin made this reply for another reader.
    if task.refill.is_shared() && !reply.has(STAMP) {
        return refuse_shields_copy(filters);
    }
    if task.asked.is_aside {
        // Lookups pass over an object with no lifetime.
        let mut object = Ptr(bo.fetch_objcore);
        (object.ttl, object.grace, object.keep) = (0.0, 0.0, 0.0);
        bo.set_uncacheable(1);
    }
    if task.expect_trailer() { VFP_OK } else { VFP_NULL }
}

#[unsafe(no_mangle)]
extern "C" fn vmod_stamp(ctx: Ctx) {
    if !ctx.is_in(VCL_MET_BACKEND_RESPONSE | VCL_MET_BACKEND_ERROR) {
        return;
    }
    let (bo, reply) = (ctx.bo(), Ptr(ctx.http_beresp));
    [STAMP, c"\x0fLarkspur-Label:", EDGE, ASKED].into_iter().for_each(|name| reply.unset(name));
    let task = BackendTask::of(ctx, ctx.method);
    if task.as_ref().is_none_or(|task| task.leg != Leg::ShieldAnswered) {
        stacked::note_request(ctx);
    }
    let Some(task) = task else { return };
    // A subroutine above the include may have removed tags. Varnish has ended each line in its buffer with a zero.
    if let Some(received) = task.received_head().filter(|_| ctx.method == VCL_MET_BACKEND_RESPONSE) {
        task.refill.hear(received.split(|&byte| byte == 0).map(|line| split(line.trim_ascii_start())));
    }
    task.refill.hear(reply.lines());
    if ctx.method == VCL_MET_BACKEND_ERROR {
        task.refill.fate(reply.status(), Sent::Nothing);
        task.write_stamp(ctx, None);
    } else if let Some(old) = task.old().filter(|_| bo.was_304() != 0) {
        task.renew(ctx, old);
    } else if some(Ptr(bo.vfc).vfp.vtqh_first).is_none_or(|first| first.vfp != &raw const STAMPER)
        // SAFETY: the chain is this fetch's, and the filter is static.
        && let Some(mut entry) = ctx.allocated(unsafe { VFP_Push(bo.vfc, &raw const STAMPER) })
    {
        entry.priv1 = std::ptr::from_mut(task).cast();
    }
}
