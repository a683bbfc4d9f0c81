//! A reader's request, up to its lookup.

use std::cell::Cell;
use std::ffi::{c_char, c_void};
use std::os::fd::BorrowedFd;
use std::ptr::null_mut;

use larkspur_policy::{CacheRequest, OwnAnswer, Visit, is_purge_method, own_answer};

use crate::config::{Vcl, VclSettings};
use crate::handover::Handover;
use crate::http::{ASKED, DEMAND, Http, LABEL, OVERLOAD};
use crate::object::StoredObject;
use crate::own_purge;
use crate::restart::OwnRestart;
use crate::sys::*;
use crate::task::{Ctx, Ptr, StateKind, text};

/// How far a request has come towards a stale copy in place of an error.
#[derive(Clone, Copy, PartialEq)]
pub enum FallbackStage {
    None,
    /// Its lookup has met a copy that could stand in.
    Possible,
    /// Its fetch has failed, and it was restarted only to look again.
    Taken,
}

/// What `vcl_hash` makes of a request.
pub type RequestHash = [u8; 32];

/// It lies in the request's workspace.
#[derive(Clone, Copy)]
pub struct ClientTask {
    pub req: Ptr<req>,
    pub visit: Visit,
    pub asked: Handover,
    is_last_url_canonical: bool,
    pub filter: vcf,
    /// `None` until a lookup is guarded.
    pub settings: Option<Ptr<VclSettings>>,
    /// What this lookup's fetch is to replace, and whether that is served meanwhile. It is valid only under the lookup's lock.
    pub refused: Option<(StoredObject, bool)>,
    /// The request's own `t_req` and `hash_ignore_busy`, while a lookup has others.
    pub own_terms: Option<(f64, u32)>,
    /// A lookup has met an object, and may meet more.
    pub is_walking: bool,
    /// If not, even a hit may begin a fetch.
    pub has_fresh_object: bool,
    /// The request before `vcl_hash` could change it, if there was room.
    pub before_hash: Option<Http>,
    /// The request before `vcl_miss` could change it.
    pub as_looked_up: Option<Http>,
    pub answer: Option<OwnAnswer>,
    has_decided_answer: bool,
    /// The module's own restart, up to `vcl_hash` and then just beyond it.
    pub owed: Option<OwnRestart>,
    pub resumed: Option<OwnRestart>,
    pub fallback: FallbackStage,
    /// The hash under which `vcl_hit` last ran.
    pub last_hit: Option<RequestHash>,
    /// VCL had a hit under this very hash, and has restarted. So it wants no other cache's copy either.
    pub has_spurned_hit: bool,
}

thread_local! {
    /// `std.rollback(req)` ends a task's state. It waits here for the next call, which comes on the same thread.
    static ROLLED_BACK: Cell<Option<(RequestIdentity, *mut ClientTask)>> = const { Cell::new(None) };
    /// A restart after that begins afresh but for `last_hit`. It has a new ID, so the request's first time names it.
    static ROLLED_BACK_HIT: Cell<Option<((*mut req, f64), RequestHash)>> = const { Cell::new(None) };
}

/// A request's address and its transaction's ID, whose type differs by release.
type RequestIdentity = (*mut req, String);

fn identity(req: Ptr<req>) -> RequestIdentity {
    (req.0, format!("{:?}", req.vsl[0].wid))
}

extern "C" fn end(ctx: *const vrt_ctx, state: *mut c_void) {
    let (ctx, mut task) = (Ptr(ctx.cast_mut()), Ptr(state.cast::<ClientTask>()));
    let mut req = task.req;
    // VCL is rolling the request back after its lookup, which the fetch and the delivery must still know of.
    if task.settings.is_some() && ctx.method & (VCL_MET_MISS | VCL_MET_HIT) != 0 {
        if !task.hand_over(Ptr(req.http0)) {
            ctx.fail(c"no room to roll this request back: raise http_max_hdr or workspace_client");
        }
        // SAFETY: the workspace is this task's.
        req.ws_req = unsafe { WS_Snapshot(ctx.ws) };
        task.is_last_url_canonical = false;
        ROLLED_BACK.set(Some((identity(req), task.0)));
    }
    if ctx.method != 0 {
        ROLLED_BACK_HIT.set(task.last_hit.map(|digest| ((req.0, req.t_first), digest)));
    }
    // A pass never reaches the lookup, which would otherwise clear the filter.
    if req.vcf == &raw mut task.filter {
        req.vcf = null_mut();
    }
}

fn front_hosts(ctx: Ctx) -> &'static [u8] {
    let page = Ptr(Ptr(ctx.req().top).topreq);
    let forwarded = Ptr(page.http0).value(c"\x11X-Forwarded-Host:");
    if ctx.req().esi_level == 0 {
        return forwarded;
    }
    text(ctx.string(&[Ptr(page.http0).url().host, Ptr(page.http).url().host, forwarded].join(&b',')))
}

impl ClientTask {
    pub fn of(ctx: Ctx, methods: u32) -> Option<Ptr<Self>> {
        static KIND: StateKind = StateKind::new(c"larkspur reader", end);
        ctx.state(methods, &KIND, || {
            match (ctx.method != VCL_MET_RECV).then(|| ROLLED_BACK.take()).flatten() {
                Some((owner, task)) if owner == identity(ctx.req()) => task,
                _ => ctx.keep(Self::new(ctx)),
            }
        })
    }

    fn new(ctx: Ctx) -> Self {
        let urls = [Ptr(ctx.req().http0).url(); 2];
        let req = ctx.req();
        let rolled_back = (req.restarts > 0).then(|| ROLLED_BACK_HIT.take()).flatten();
        Self {
            req,
            visit: Visit::arrive(),
            asked: Handover { urls, front_host: front_hosts(ctx), is_forced: false, is_aside: false },
            is_last_url_canonical: false,
            filter: vcf::default(),
            settings: None,
            refused: None,
            own_terms: None,
            is_walking: false,
            has_fresh_object: false,
            before_hash: None,
            as_looked_up: None,
            answer: None,
            has_decided_answer: false,
            owed: None,
            resumed: None,
            fallback: FallbackStage::None,
            last_hit: rolled_back
                .filter(|(owner, _)| *owner == (req.0, req.t_first))
                .map(|(_, digest)| digest),
            has_spurned_hit: false,
        }
    }

    fn decide_answer(&mut self, vcl: Vcl) -> Option<OwnAnswer> {
        if self.req.esi_level == 0 && !std::mem::replace(&mut self.has_decided_answer, true) {
            let (sent, request) =
                (Ptr(self.req.http0), CacheRequest { urls: &self.asked.urls[..1], ..self.asked.request() });
            self.answer = own_answer(&vcl.settings().gate, sent.method(), &request, sent.has(DEMAND));
        }
        self.answer
    }

    /// With what it asks for.
    pub fn visit(&mut self) -> (&mut Visit, CacheRequest<'_>) {
        (
            &mut self.visit,
            CacheRequest { is_last_url_canonical: self.is_last_url_canonical, ..self.asked.request() },
        )
    }

    /// Returns whether there was room.
    pub fn hand_over(&self, request: Http) -> bool {
        let is_forced = self.req.hash_always_miss() != 0 || self.req.d_ttl >= 0.0 || self.has_spurned_hit;
        Handover { is_forced, ..self.asked }.write_to(request)
    }
}

#[unsafe(no_mangle)]
extern "C" fn vmod_arrive(ctx: Ctx, vcl: Vcl) -> VCL_BOOL {
    let Some(mut task) = ClientTask::of(ctx, VCL_MET_RECV) else { return 0 };
    let (request, is_restart) = (Ptr(ctx.http_req), task.req.restarts > 0);
    if is_restart {
        // A request that is piped now would take this to the origin.
        request.unset(ASKED);
    }
    (is_restart || task.decide_answer(vcl).is_some() || is_purge_method(request.method())).into()
}

#[unsafe(no_mangle)]
extern "C" fn vmod_own_status(ctx: Ctx, vcl: Vcl) -> VCL_INT {
    let answer = ClientTask::of(ctx, VCL_MET_TASK_C).and_then(|mut task| task.decide_answer(vcl));
    answer.map_or(0, |answer| answer.status.into())
}

#[unsafe(no_mangle)]
extern "C" fn vmod_own_text(ctx: Ctx) -> *const c_char {
    let Some(task) = ClientTask::of(ctx, VCL_MET_SYNTH) else { return std::ptr::null() };
    let own = task.answer.map_or("", |answer| answer.body).as_bytes();
    ctx.string(own_purge::answer(ctx).map_or(own, |answer| &answer.body))
}

/// See [`larkspur_policy::SharedGate::label_refusal`].
pub fn label_refusal(ctx: Ctx, vcl: Vcl) {
    let Some(task) = ClientTask::of(ctx, VCL_MET_SYNTH).filter(|task| task.answer.is_some()) else { return };
    let (descriptor, reply) = (Ptr(task.req.sp).fd, Ptr(task.req.resp));
    // SAFETY: the descriptor is not negative, and the session keeps it open during the hook.
    let connection = (descriptor >= 0).then(|| unsafe { BorrowedFd::borrow_raw(descriptor) });
    if let Some((demand, connection)) = Ptr(task.req.http0).get(DEMAND).zip(connection)
        && let Some(label) = vcl.settings().gate.label_refusal(demand, connection)
        && reply.add(LABEL, label.as_bytes())
    {
        reply.add(OVERLOAD, b"1");
    }
}

#[unsafe(no_mangle)]
extern "C" fn vmod_share_across_publishers(ctx: Ctx) {
    if let Some(mut task) = ClientTask::of(ctx, VCL_MET_RECV) {
        task.is_last_url_canonical = true;
    }
}
