//! Varnish as a child. The shield takes a fetch's first try, and a retry goes to the origin.

use std::ffi::c_char;
use std::os::fd::BorrowedFd;

use larkspur_policy::{StoragePlan, Wishes};

use crate::backend::{PickedBackend, server_names};
use crate::config::Vcl;
use crate::fetch::{BackendTask, Leg, has_body};
use crate::http::{DEMAND, HOST, VARY, split};
use crate::sys::*;
use crate::task::{Ctx, Ptr, max_retries, some, text};
use crate::trailer;

/// A retry must neither repeat a `POST` that VCL caches nor need a body.
fn can_retry(bo: Ptr<busyobj>) -> bool {
    bo.retries == 0 && max_retries() > 0 && Ptr(bo.bereq).method() == b"GET" && !has_body(bo)
}

#[unsafe(no_mangle)]
extern "C" fn vmod_try_shield(
    ctx: Ctx,
    vcl: Vcl,
    shield: VCL_BACKEND,
    origin: VCL_BACKEND,
    same_as: *const c_char,
) {
    let Some(task) = BackendTask::of(ctx, VCL_MET_BACKEND_FETCH) else { return };
    let (bo, request, reading) = (task.bo, Ptr(ctx.http_bereq), &vcl.settings().reading);
    let origin = if origin.is_null() { *vcl.settings().default_backend } else { origin };
    // It may have fallen sick while the shield was silent.
    if let Some(picked) = task.picked.as_ref().and_then(|it| it.get(ctx))
        && ctx.backend() == task.origin
        && ctx.is_healthy(picked)
    {
        return ctx.set_backend(picked);
    }
    // With no `Host`, the shield's backend would supply its own.
    let can_stand_in = task.shield.is_null() && can_retry(bo) && ctx.backend() == origin && request.has(HOST);
    if !can_stand_in || reading.goes_by_reader || reading.remembers_misses {
        return;
    }
    // `vcl_backend_response` may withhold the reply because of such a line, and by then the shield has stored it.
    let lines = request.whole_lines().filter(|line| reading.goes_by_header(split(line).name));
    let wishes = Wishes { cannot_refuse_304: true, ..Wishes::default() };
    task.refill.ask_shield([&bo.digest[..]].into_iter().chain(lines), wishes);
    if task.asked.is_forced || task.refill.is_stock() || !ctx.is_healthy(shield) {
        return task.refill.pass_over_shield();
    }
    match text(same_as) {
        b"" => {
            let picked = task.picked.insert(PickedBackend::of(ctx, origin));
            let names = server_names(ctx, picked, &vcl.settings().host_headers);
            task.refill.name_backends(names.iter().map(String::as_bytes));
        }
        url => task.refill.name_backends([url]),
    }
    if !task.write_demand() {
        return task.refill.pass_over_shield();
    }
    trailer::invite(request);
    (task.leg, task.origin, task.shield) = (Leg::AtShield, origin, shield);
    ctx.set_backend(shield);
}

impl BackendTask {
    /// `ttl` is `None` if VCL has made the shield's reply uncacheable.
    pub fn may_be_anothers(&self, ctx: Ctx, ttl: Option<f32>) -> bool {
        let age_s = ctx.now - Ptr(self.bo.fetch_objcore).t_origin + self.refill.held_s();
        let vary = Ptr(self.bo.beresp).value(VARY);
        self.refill.may_be_anothers(ttl.map(|ttl| StoragePlan { lifetime_s: f64::from(ttl) - age_s, vary }))
    }

    fn takes_reply(&mut self, ctx: Ctx) -> bool {
        let (mut bo, reply) = (self.bo, Ptr(self.bo.beresp));
        let descriptor = some(bo.htc).and_then(|it| some(it.rfd)).map(|it| *it).filter(|&it| it >= 0);
        // SAFETY: the descriptor is not negative, and the fetch keeps it open during the hook.
        let connection = descriptor.map(|it| unsafe { BorrowedFd::borrow_raw(it) });
        if !self.refill.hear_shield(reply.lines(), connection) {
            return false;
        }
        if self.refill.is_final() {
            bo.retries = max_retries() as _;
        }
        // No hook follows VCL's verdict on a 304. A copy's has the headers of the old object, whose ttl so stands for that.
        if bo.was_304() != 0 {
            self.refill.hear(reply.lines());
            if self.may_be_anothers(ctx, self.old().map(|old| old.core.ttl)) {
                return false;
            }
        }
        self.held_s = self.refill.held_s();
        true
    }
}

#[unsafe(no_mangle)]
extern "C" fn vmod_shield_failed(ctx: Ctx) -> VCL_BOOL {
    let Some(task) = BackendTask::of(ctx, VCL_MET_BACKEND_RESPONSE | VCL_MET_BACKEND_ERROR) else { return 0 };
    task.leg = match task.leg {
        // VCL has chosen another backend since.
        Leg::AtShield if ctx.backend() != task.shield => Leg::AtOrigin,
        Leg::AtShield => {
            // The operator's subroutines see the request that the origin would have got.
            ctx.set_backend(task.origin);
            Ptr(ctx.http_bereq).unset(DEMAND);
            trailer::hide(Ptr(ctx.http_bereq), Ptr(ctx.http_beresp));
            if task.takes_reply(ctx) { Leg::ShieldAnswered } else { Leg::ShieldFailed }
        }
        Leg::ShieldAnswered if Ptr(task.bo.vfc).failed != 0 => Leg::ShieldFailed,
        leg => leg,
    };
    // The first try is over, whoever has answered. The operator's own retry asks the director again.
    if task.leg != Leg::ShieldFailed
        && task.picked.take().is_some_and(|it| it.get(ctx) == Some(ctx.backend()))
    {
        ctx.set_backend(task.origin);
    }
    (task.leg == Leg::ShieldFailed).into()
}
