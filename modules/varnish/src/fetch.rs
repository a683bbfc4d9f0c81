//! A fetch, up to its request.

use std::cell::Cell;
use std::ffi::{c_char, c_void};
use std::ptr::null;

use larkspur_policy::{Fate, OldCopy, Refill, Sent, Spelling, Usable};

use crate::backend::PickedBackend;
use crate::config::{Vcl, VclSettings};
use crate::handover::Handover;
use crate::http::{ASKED, DEMAND, IF_MODIFIED_SINCE, IF_NONE_MATCH, VarnishHeaderName, X_VARNISH};
use crate::object::StoredObject;
use crate::sys::*;
use crate::task::{Ctx, Ptr, StateKind, max_retries, text};
use crate::variants::discard_unreachable;

#[derive(Clone, Copy, PartialEq)]
pub enum Leg {
    AtOrigin,
    AtShield,
    ShieldAnswered,
    ShieldFailed,
}

/// A pass has none, nor has the fetch of a lookup that was not guarded.
pub struct BackendTask {
    pub bo: Ptr<busyobj>,
    /// With `bo`, it tells this fetch from every other.
    t_first: f64,
    pub refill: Refill,
    pub asked: Handover,
    pub leg: Leg,
    /// As `vcl_backend_fetch` first found it, as it was at `try_shield()`, and the one that stands in for that.
    hinted: VCL_BACKEND,
    pub origin: VCL_BACKEND,
    pub shield: VCL_BACKEND,
    /// What `origin` stood for in the demand, until the origin has been asked once.
    pub picked: Option<PickedBackend>,
    /// For how long the shield had held its reply, until the object has been backdated by that.
    pub held_s: f64,
    /// The old object, while Varnish is not to know that the reply would replace it.
    pub spared: Option<StoredObject>,
    owed_error: Option<OwedError>,
    pub before_try: FetchUsage,
}

/// What a fetch has used of its workspace, and read of replies' heads.
#[derive(Default)]
pub struct FetchUsage {
    pub workspace_bytes: usize,
    pub head_bytes: u64,
}

/// Varnish notes the old object before `vcl_backend_error`, and kills it if VCL gives the error a ttl. So the module
/// hides that object, and has a retry that sends nothing come to the same error.
struct OwedError {
    status: u16,
    reason: *const c_char,
    retries: u32,
}

type TaskSlot = Option<BackendTask>;

thread_local! {
    /// `std.rollback(bereq)` ends a task's state. A fetch keeps to one thread, so that waits here for the next call.
    static ROLLED_BACK: Cell<Option<Box<TaskSlot>>> = const { Cell::new(None) };
}

extern "C" fn end(ctx: *const vrt_ctx, state: *mut c_void) {
    // SAFETY: `state` made this pointer with `Box::into_raw`, and Varnish ends it once.
    let mut state = unsafe { Box::from_raw(state.cast::<TaskSlot>()) };
    let Some(task) = &mut *state else { return };
    task.return_spared();
    if Ptr(ctx.cast_mut()).method != 0 {
        task.before_try.workspace_bytes = 0;
        return ROLLED_BACK.set(Some(state));
    }
    // After a 304 nothing runs sooner than this.
    task.backdate();
    if let Some(new) = StoredObject::new(task.bo.wrk, task.bo.fetch_objcore) {
        discard_unreachable(new, task.asked.is_forced);
    }
}

fn state<'a>(ctx: Ctx, methods: u32) -> Option<&'a mut TaskSlot> {
    static KIND: StateKind = StateKind::new(c"larkspur fetch", end);
    let is_this = |task: &BackendTask| task.bo.0 == ctx.bo && task.t_first == ctx.bo().t_first;
    let resume = || ROLLED_BACK.take().filter(|state| state.iter().any(is_this)).unwrap_or_default();
    // SAFETY: the box lasts until the task ends, and only the task's own thread uses it.
    unsafe { ctx.state(methods, &KIND, || Box::into_raw(resume()))?.0.as_mut() }
}

/// From `bereq0` too, so that no rollback brings it back.
fn withhold(bo: Ptr<busyobj>, name: VarnishHeaderName) {
    Ptr(bo.bereq0).unset(name);
    Ptr(bo.bereq).unset(name);
}

pub fn has_body(bo: Ptr<busyobj>) -> bool {
    !bo.req.is_null() || !bo.bereq_body.is_null()
}

impl BackendTask {
    pub fn of<'a>(ctx: Ctx, methods: u32) -> Option<&'a mut Self> {
        state(ctx, methods)?.as_mut()
    }

    fn begin(ctx: Ctx, settings: &VclSettings) -> Option<Self> {
        let bo = ctx.bo();
        let asked = Handover::read_from(Ptr(bo.bereq0)).filter(|_| bo.uncacheable() == 0)?;
        settings.gate.trouble().inspect(|trouble| ctx.log(trouble));
        let mut refill = Refill::begin(&settings.gate, &asked.request());
        // `vcl_miss` may have changed it since the lookup.
        if Ptr(bo.bereq0).url() != asked.urls[1] {
            refill.add_url(Ptr(bo.bereq0).url());
        }
        let (t_first, hinted, leg) = (bo.t_first, bo.director_req, Leg::AtOrigin);
        Some(Self {
            bo,
            t_first,
            refill,
            asked,
            leg,
            hinted,
            origin: null(),
            shield: null(),
            picked: None,
            held_s: 0.0,
            spared: None,
            owed_error: None,
            before_try: FetchUsage::default(),
        })
    }

    pub fn old(&self) -> Option<StoredObject> {
        StoredObject::new(self.bo.wrk, self.bo.stale_oc)
    }

    /// Varnish holds a reference to it, which it gives up at the end of the fetch.
    fn return_spared(&mut self) {
        if let Some(old) = self.spared.take() {
            self.bo.stale_oc = old.core.0;
        }
    }

    /// A ttl that VCL sets counts from now, so this comes after VCL.
    pub fn backdate(&mut self) {
        if self.held_s > 0.0 {
            Ptr(self.bo.fetch_objcore).t_origin -= std::mem::take(&mut self.held_s);
        }
    }

    /// Returns whether there was room.
    pub fn write_demand(&mut self) -> bool {
        Ptr(self.bo.bereq).unset(DEMAND);
        Ptr(self.bo.bereq).add(DEMAND, self.refill.demand().as_bytes())
    }

    /// The operator's subroutines are about to run again, and must find all as if the shield had never been asked.
    fn start_over(&mut self, ctx: Ctx) {
        let (mut bo, request) = (self.bo, Ptr(self.bo.bereq));
        ctx.set_backend(self.hinted);
        bo.retries = 0;
        // Varnish keeps these over a retry, and VCL cannot take them back.
        bo.set_uncacheable(0);
        Ptr(bo.fetch_objcore).flags &= !((OC_F_HFM | OC_F_HFP) as u8);
        let transaction = request.get(X_VARNISH);
        // SAFETY: both heads belong to this fetch.
        unsafe { HTTP_Clone(bo.bereq, bo.bereq0) };
        transaction.inspect(|number| _ = request.add(X_VARNISH, number));
    }

    fn limit_validators(&mut self, settings: &VclSettings, old: StoredObject) {
        let (stamp, head) = (old.stamp(), old.head());
        // `vcl_backend_response` runs on its own output at each 304, so whatever it appends piles up.
        let growth = head.len().saturating_sub(stamp.len() + old.first_size());
        let (would_grow, may_have_trailer) =
            (old.names().any(|name| settings.reading.rewrites_again(name)), old.may_have_trailer());
        let old = OldCopy { stamp, head, growth, shows_miss: settings.reading.remembers_misses };
        let usable = self.refill.replaces(&settings.gate, &self.asked.request(), old);
        let needs_body = may_have_trailer || would_grow && !self.refill.is_stock();
        // VCL has yet to make a `POST` of it. To that, a validator that matches brings a 412.
        let usable = if has_body(self.bo) || needs_body { Usable::None } else { usable };
        if usable != Usable::Any {
            withhold(self.bo, IF_MODIFIED_SINCE);
        }
        if usable == Usable::None {
            withhold(self.bo, IF_NONE_MATCH);
        }
    }
}

#[unsafe(no_mangle)]
extern "C" fn vmod_begin_fetch(ctx: Ctx, vcl: Vcl) {
    let Some(state) = state(ctx, VCL_MET_BACKEND_FETCH) else { return };
    if state.is_none() {
        *state = BackendTask::begin(ctx, &vcl.settings());
    }
    withhold(ctx.bo(), ASKED);
    let Some(task) = state else { return };
    if task.leg == Leg::ShieldFailed {
        task.start_over(ctx);
    }
    if task.leg != Leg::AtOrigin {
        task.refill.pass_over_shield();
    }
    (task.leg, task.held_s) = (Leg::AtOrigin, 0.0);
    let (workspace, head_bytes) = (task.bo.ws[0], task.bo.acct.beresp_hdrbytes);
    task.before_try = FetchUsage { workspace_bytes: workspace.f.addr() - workspace.s.addr(), head_bytes };
    task.return_spared();
    if let Some(old) = task.old() {
        task.limit_validators(&vcl.settings(), old);
    }
}

#[unsafe(no_mangle)]
extern "C" fn vmod_add_url(ctx: Ctx, host: *const c_char, target: *const c_char) {
    let Some(task) = BackendTask::of(ctx, VCL_MET_BACKEND_FETCH) else { return };
    task.refill.add_url(Spelling { host: text(host), target: text(target) });
    if task.leg == Leg::AtShield {
        task.write_demand();
    }
}

#[unsafe(no_mangle)]
extern "C" fn vmod_spares_copy(ctx: Ctx) -> VCL_BOOL {
    let Some(task) = BackendTask::of(ctx, VCL_MET_BACKEND_ERROR) else { return 0 };
    let mut bo = task.bo;
    let can_retry = max_retries() > 0 && bo.no_retry.is_null();
    let Some(old) = task.old().filter(|_| can_retry) else { return 0 };
    if task.refill.fate(Ptr(bo.beresp).status(), Sent::Nothing) != Fate::Spared {
        return 0;
    }
    task.owed_error =
        Some(OwedError { status: bo.err_code, reason: bo.err_reason, retries: bo.retries as _ });
    (task.spared, bo.stale_oc, bo.retries) = (Some(old), std::ptr::null_mut(), 0);
    1
}

#[unsafe(no_mangle)]
extern "C" fn vmod_owes_error(ctx: Ctx) -> VCL_BOOL {
    let task = BackendTask::of(ctx, VCL_MET_BACKEND_FETCH);
    let Some(owed) = task.and_then(|task| task.owed_error.take()) else { return 0 };
    let mut bo = ctx.bo();
    (bo.err_code, bo.err_reason, bo.retries) = (owed.status, owed.reason, owed.retries as _);
    1
}
