//! The module's own restarts, of which the operator's VCL must see no trace.
//!
//! Only a restart leads from a reply back to a lookup or a pass. `vcl_recv` is then skipped. `vcl_hash` cannot be, since
//! nothing else sets the hash. So it gets the request and the `req.restarts` that it got before, and the request fails
//! unless it comes to the same hash.

use crate::http::Http;
use crate::reader::{ClientTask, FallbackStage, RequestHash};
use crate::sys::*;
use crate::task::{Ctx, Ptr};

#[derive(Clone, Copy)]
pub enum Purpose {
    /// The fetch has failed, and a stale copy may stand in.
    Lookup,
    /// The reader has waited in vain for a body that may have trailers, and fetches for itself.
    FetchAside,
    /// `vcl_hit` has passed the request, and left it like this.
    Pass(Http),
}

#[derive(Clone, Copy)]
pub struct OwnRestart {
    purpose: Purpose,
    before_hash: Http,
    restarts: u32,
    digest: RequestHash,
}

/// Returns whether Varnish allows another restart.
pub fn begin(ctx: Ctx, mut task: Ptr<ClientTask>, purpose: Purpose) -> bool {
    let (restarts, digest) = (task.req.restarts, task.req.digest);
    // SAFETY: Varnish sets its parameters before it loads any VCL, and never frees them.
    let is_allowed = restarts < unsafe { (*cache_param).max_restarts };
    let Some(before_hash) = task.before_hash.filter(|_| is_allowed) else { return false };
    task.owed = Some(OwnRestart { purpose, before_hash, restarts, digest });
    // SAFETY: the context is this hook's, and the copy of the head is in the request's workspace.
    unsafe {
        HTTP_Dup(ctx.http_req, before_hash.0);
        VRT_handling(ctx.0, VCL_RET_RESTART);
    }
    true
}

/// For the start of each `vcl_hash`, which every request reaches, even if a `vcl_recv` above the include returns.
pub fn before_hash(mut task: Ptr<ClientTask>) {
    let mut req = task.req;
    (task.resumed, task.fallback) = (task.owed.take(), FallbackStage::None);
    let Some(restart) = task.resumed else {
        task.before_hash = Ptr(req.http).copy();
        return;
    };
    req.restarts = restart.restarts;
    // SAFETY: both heads belong to this request, and the copy was made from the other.
    unsafe { HTTP_Dup(req.http, restart.before_hash.0) };
    match restart.purpose {
        Purpose::Lookup => task.fallback = FallbackStage::Taken,
        Purpose::FetchAside => req.set_hash_always_miss(1),
        Purpose::Pass(_) => {}
    }
}

/// Ask before [`after_hash`].
pub fn is_aside(task: Ptr<ClientTask>) -> bool {
    task.resumed.is_some_and(|restart| matches!(restart.purpose, Purpose::FetchAside))
}

/// For the first subroutine after `vcl_hash`. Returns false once it has failed the task.
pub fn after_hash(ctx: Ctx, mut task: Ptr<ClientTask>) -> bool {
    let Some(restart) = task.resumed.take().or(task.owed.take()) else { return true };
    if restart.digest != task.req.digest {
        ctx.fail(c"vcl_hash has given the same request another hash");
        return false;
    }
    if let Purpose::Pass(request) = restart.purpose {
        // SAFETY: both heads belong to this request, and the copy was made from the other.
        unsafe { HTTP_Dup(ctx.http_req, request.0) };
    }
    true
}

fn owed(ctx: Ctx) -> Option<Purpose> {
    Some(ClientTask::of(ctx, VCL_MET_RECV)?.owed?.purpose)
}

#[unsafe(no_mangle)]
extern "C" fn vmod_owes_pass(ctx: Ctx) -> VCL_BOOL {
    matches!(owed(ctx), Some(Purpose::Pass(_))).into()
}

#[unsafe(no_mangle)]
extern "C" fn vmod_owes_lookup(ctx: Ctx) -> VCL_BOOL {
    matches!(owed(ctx), Some(Purpose::Lookup | Purpose::FetchAside)).into()
}

#[unsafe(no_mangle)]
extern "C" fn vmod_begin_pass(ctx: Ctx) {
    ClientTask::of(ctx, VCL_MET_PASS).map(|task| after_hash(ctx, task));
}
