//! The server behind one of Varnish's backends.

use std::ffi::c_void;
use std::ptr::null;

use crate::sys::*;
use crate::task::{Ctx, Ptr, StateKind, some, text};

/// The backend that a director has picked for a fetch.
///
/// It needs a reference, since a module may delete a backend at any time. That must not outlast the VCL, as a task that
/// was rolled back can. So the reference is a state of its own, which Varnish ends with the fetch or at a rollback.
pub struct PickedBackend(());

extern "C" fn release(_: *const vrt_ctx, reference: *mut c_void) {
    // SAFETY: the reference is this task's own slot, which Varnish releases once.
    unsafe { VRT_Assign_Backend(reference.cast(), null()) };
}

fn reference(ctx: Ctx) -> Option<Ptr<VCL_BACKEND>> {
    static KIND: StateKind = StateKind::new(c"larkspur backend", release);
    ctx.state(ctx.method, &KIND, || ctx.keep(null()))
}

impl PickedBackend {
    /// It uses up a turn of a round robin, so the fetch must go there if the shield fails.
    pub fn of(ctx: Ctx, origin: VCL_BACKEND) -> Self {
        if let Some(reference) = reference(ctx).filter(|_| !origin.is_null()) {
            // SAFETY: `origin` is not null, and the slot lasts as long as the task.
            unsafe { VRT_Assign_Backend(reference.0, VRT_DirectorResolve(ctx.0, origin)) };
        }
        Self(())
    }

    /// `None` after a rollback too.
    pub fn get(&self, ctx: Ctx) -> Option<VCL_BACKEND> {
        Some(*reference(ctx)?).filter(|it| !it.is_null())
    }
}

/// What a VCL gives as `.host_header`. Varnish keeps that in place of `.host`, and it says nothing of the server.
pub struct HostHeaders(String);

impl HostHeaders {
    pub fn of(sources: &[&[u8]]) -> Self {
        let source = String::from_utf8_lossy(&sources.concat()).into_owned();
        Self(source.split("host_header").skip(1).filter_map(|rest| rest.split(';').next()).collect())
    }

    fn has(&self, host: &str) -> bool {
        self.0.split('"').any(|value| value == host)
    }
}

/// Its addresses and its `.host`, each with the port. The list is empty for a backend that another module implements.
pub fn server_names(ctx: Ctx, picked: &PickedBackend, host_headers: &HostHeaders) -> Vec<String> {
    let resolved = picked.get(ctx).map(|it| Ptr(it.cast_mut()));
    let is_plain = |it: &Ptr<director>| text(Ptr(Ptr(it.vdir).methods.cast_mut()).type_) == b"backend";
    let Some(server) = resolved.filter(is_plain).and_then(|it| some(it.priv_.cast::<backend>())) else {
        return Vec::new();
    };
    let (endpoint, host) = (Ptr(server.endpoint), String::from_utf8_lossy(text(server.hosthdr)));
    let mut names = Vec::new();
    for address in [endpoint.ipv4, endpoint.ipv6].into_iter().filter(|address| !address.is_null()) {
        let (ip, port) =
            // SAFETY: the address is not null, and belongs to a backend that this task holds.
            unsafe { (String::from_utf8_lossy(text(VRT_IP_string(ctx.0, address))), VSA_Port(address)) };
        names.push(if ip.contains(':') { format!("[{ip}]:{port}") } else { format!("{ip}:{port}") });
        if !host_headers.has(&host) {
            names.push(format!("{}:{port}", host.split([':', ' ']).next().unwrap_or_default()));
        }
    }
    names
}
