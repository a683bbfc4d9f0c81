//! Runs the operator's own rules for a purge that an intake has answered, since an observing cache obeys no other.
//!
//! The request is restarted as it came, with `req.restarts` at zero. However those rules end, the sender gets the intake's
//! answer. They may pass the request to a cache behind, but not its token. Varnish's built-in rules pipe it, so a pipe ends it.

use std::cell::Cell;
use std::ffi::{c_int, c_uint, c_void};
use std::ptr::null;

use larkspur_policy::{TOKEN_HEADERS, WITHHELD_TOKEN, is_purge_method};

use crate::http::{Http, VarnishHeaderName};
use crate::sys::*;
use crate::task::{Ctx, Ptr, StateKind};

const ANSWERS_HEADERS: [VarnishHeaderName; 4] =
    [c"\x0dContent-Type:", c"\x12Larkspur-Purge-Id:", c"\x0cRetry-After:", c"\x11WWW-Authenticate:"];
/// An intake's answer is far shorter. It must fit in the workspace.
const MAX_ANSWER_BYTES: usize = 4096;

pub struct IntakesAnswer {
    status: u16,
    headers: Vec<(VarnishHeaderName, Vec<u8>)>,
    pub body: Vec<u8>,
}

enum Stage {
    /// With the request as `vcl_recv` first had it.
    AtIntake(Http),
    Restarting(IntakesAnswer),
    InOwnRules(IntakesAnswer),
}

/// A request's address and first time.
type Owner = (*mut req, f64);
type PurgeSlot = (Owner, Option<Stage>);

thread_local! {
    /// A switch to a labelled VCL ends a task's state, as a rollback does. It waits here for the next call on this thread.
    static ROLLED_BACK: Cell<Option<Box<PurgeSlot>>> = const { Cell::new(None) };
}

extern "C" fn end(ctx: *const vrt_ctx, state: *mut c_void) {
    // SAFETY: `stage` made this pointer with `Box::into_raw`, and Varnish ends it once.
    let state = unsafe { Box::from_raw(state.cast::<PurgeSlot>()) };
    if Ptr(ctx.cast_mut()).method != 0 && matches!(state.1, Some(Stage::InOwnRules(_))) {
        ROLLED_BACK.set(Some(state));
    }
}

/// `None` unless the reader has sent a purge.
fn stage<'a>(ctx: Ctx) -> Option<&'a mut Option<Stage>> {
    static KIND: StateKind = StateKind::new(c"larkspur own purge", end);
    is_purge_method(Ptr(ctx.req().http0).method()).then_some(())?;
    let owner = (ctx.req, ctx.req().t_first);
    let resume = || ROLLED_BACK.take().filter(|it| it.0 == owner).unwrap_or_else(|| Box::new((owner, None)));
    // SAFETY: the box lasts until the task ends, and only the task's own thread uses it.
    unsafe { ctx.state(VCL_MET_TASK_C, &KIND, || Box::into_raw(resume()))?.0.as_mut() }
        .map(|slot| &mut slot.1)
}

/// For `vcl_recv`, before the request is changed for the intake.
pub fn plan(ctx: Ctx) {
    if let Some(stage) = stage(ctx) {
        *stage = Some(Stage::AtIntake(Ptr(ctx.http_req).copy().unwrap_or(Ptr(ctx.req().http0))));
    }
}

fn read_body(req: Ptr<req>) -> Vec<u8> {
    unsafe extern "C" fn take(body: *mut c_void, _: c_uint, bytes: *const c_void, length: isize) -> c_int {
        let mut body = Ptr(body.cast::<Vec<u8>>());
        if length > 0 {
            // SAFETY: Varnish has given so many bytes.
            body.extend_from_slice(unsafe { std::slice::from_raw_parts(bytes.cast(), length as usize) });
        }
        (body.len() > MAX_ANSWER_BYTES).into()
    }
    let mut body = Vec::new();
    // SAFETY: the request holds its object during `vcl_deliver`, and `body` outlasts the call.
    unsafe { ObjIterate(req.wrk, req.objcore, (&raw mut body).cast(), Some(take), 0) };
    body.truncate(MAX_ANSWER_BYTES);
    body
}

/// For the start of `vcl_deliver` and `vcl_synth`. Returns whether it has ended the subroutine.
pub fn takes_reply(ctx: Ctx) -> bool {
    let (Some(stage), reply) = (stage(ctx), Ptr(ctx.http_resp)) else { return false };
    let is_delivery = ctx.method == VCL_MET_DELIVER;
    match *stage {
        Some(Stage::AtIntake(request)) => {
            let kept = ANSWERS_HEADERS.into_iter().filter_map(|name| Some((name, reply.get(name)?.to_vec())));
            let body = if is_delivery { read_body(ctx.req()) } else { Vec::new() };
            *stage = Some(Stage::Restarting(IntakesAnswer {
                status: reply.status(),
                headers: kept.collect(),
                body,
            }));
            // SAFETY: the context is this hook's, and both heads belong to its request.
            unsafe {
                HTTP_Dup(ctx.http_req, request.0);
                VRT_handling(ctx.0, VCL_RET_RESTART);
            }
        }
        // SAFETY: the context is that of `vcl_deliver`, which may end in a synthetic reply.
        Some(Stage::InOwnRules(_)) if is_delivery => unsafe {
            VRT_synth(ctx.0, 200, null());
            VRT_handling(ctx.0, VCL_RET_SYNTH);
        },
        _ => return false,
    }
    true
}

/// For `vcl_recv`. Returns whether the request is the operator's.
pub fn resumes(ctx: Ctx) -> bool {
    let Some(stage) = stage(ctx) else { return false };
    if let Some(Stage::Restarting(answer)) = stage.take_if(|it| matches!(it, Stage::Restarting(_))) {
        (*stage, ctx.req().restarts) = (Some(Stage::InOwnRules(answer)), 0);
    }
    answer(ctx).is_some()
}

/// Once the operator's rules have the request.
pub fn answer<'a>(ctx: Ctx) -> Option<&'a IntakesAnswer> {
    match stage(ctx)? {
        Some(Stage::InOwnRules(answer)) => Some(answer),
        _ => None,
    }
}

/// Returns whether the request may be passed on.
pub fn hide_token(request: Http) -> bool {
    request.retain(|name| !TOKEN_HEADERS.iter().any(|it| name.eq_ignore_ascii_case(it.as_bytes())));
    request.add(c"\x0bFastly-Key:", WITHHELD_TOKEN.as_bytes())
}

impl IntakesAnswer {
    /// For `vcl_synth`.
    pub fn write_to(&self, reply: Http) {
        // SAFETY: the reply is this hook's, and the text is static. Varnish supplies the reason.
        unsafe { http_PutResponse(reply.0, c"HTTP/1.1".as_ptr(), self.status, null()) };
        self.headers.iter().for_each(|(name, value)| _ = reply.add(name, value));
    }
}
