//! Each VCL's settings.

use std::ffi::{OsStr, c_char, c_void};
use std::os::unix::ffi::OsStrExt;
use std::sync::Arc;

use larkspur_policy::{DEFAULT_GATE, SharedGate};
use larkspur_tier::vcl::VclInputs;

use crate::backend::HostHeaders;
use crate::sys::*;
use crate::task::{Ctx, Ptr, StateKind, some, text};
use crate::{broken, watch};

pub struct VclSettings {
    pub gate: Arc<SharedGate>,
    pub lookups: Arc<watch::Lookups>,
    pub reading: VclInputs,
    pub host_headers: HostHeaders,
    pub may_add_filter: bool,
    pub default_backend: Ptr<VCL_BACKEND>,
    pub intakes: Vec<VCL_BACKEND>,
}

/// The module's slot in one VCL.
pub type Vcl = Ptr<vmod_priv>;

impl Vcl {
    pub fn settings(self) -> Ptr<VclSettings> {
        Ptr(self.priv_.cast())
    }

    /// A VCL is a shared object, which has its source and this slot.
    fn compiled(self) -> Ptr<VCL_conf> {
        // SAFETY: the VCL stays loaded during its own event, so its symbol outlives this extra handle. Zeros are a valid `Dl_info`.
        unsafe {
            let mut place = std::mem::zeroed();
            assert_ne!(libc::dladdr(self.0.cast(), &mut place), 0);
            let object = libc::dlopen(place.dli_fname, libc::RTLD_NOW | libc::RTLD_NOLOAD);
            assert!(!object.is_null());
            let compiled = some(libc::dlsym(object, c"VCL_conf".as_ptr()).cast::<VCL_conf>());
            libc::dlclose(object);
            compiled.filter(|it| it.magic == VCL_CONF_MAGIC).expect("a VCL describes itself")
        }
    }
}

extern "C" fn free(_: *const vrt_ctx, settings: *mut c_void) {
    // SAFETY: the pointer came from `Box::into_raw` when the VCL loaded, and Varnish frees it once.
    drop(unsafe { Box::from_raw(settings.cast::<VclSettings>()) });
}

#[unsafe(no_mangle)]
extern "C" fn vmod_event(ctx: Ctx, mut vcl: Vcl, event: vcl_event_e) -> i32 {
    static KIND: StateKind = StateKind::new(c"larkspur settings", free);
    if event == VCL_EVENT_LOAD {
        let compiled = vcl.compiled();
        // SAFETY: a VCL's description lists `nsrc` sources, which last while it is loaded.
        let sources = unsafe { std::slice::from_raw_parts(compiled.srcbody, compiled.nsrc as usize) };
        let sources = Vec::from_iter(sources.iter().copied().map(text));
        let settings = Box::new(VclSettings {
            gate: SharedGate::new(DEFAULT_GATE.into()).into(),
            lookups: Arc::default(),
            reading: VclInputs::of(&sources),
            host_headers: HostHeaders::of(&sources),
            may_add_filter: broken::suits(&sources),
            default_backend: Ptr(compiled.default_director),
            intakes: Vec::new(),
        });
        (vcl.priv_, vcl.methods) = (Box::into_raw(settings).cast(), &KIND.0);
        broken::add_filter(ctx);
    } else if event == VCL_EVENT_DISCARD {
        broken::remove_filter(ctx);
    } else if event == VCL_EVENT_WARM {
        let settings = vcl.settings();
        watch::add(ctx.vcl, Arc::clone(&settings.gate), Arc::clone(&settings.lookups), &settings.reading);
    } else if event == VCL_EVENT_COLD {
        watch::remove(ctx.vcl);
    }
    0
}

#[unsafe(no_mangle)]
extern "C" fn vmod_use_gate(ctx: Ctx, vcl: Vcl, path: *const c_char) {
    if ctx.is_in(VCL_MET_INIT) {
        vcl.settings().gate = SharedGate::new(OsStr::from_bytes(text(path)).into()).into();
    }
}

#[unsafe(no_mangle)]
extern "C" fn vmod_add_intake(ctx: Ctx, vcl: Vcl, intake: VCL_BACKEND) {
    if intake.is_null() {
        ctx.fail(c"add_intake() needs a backend");
    } else if ctx.is_in(VCL_MET_INIT) {
        vcl.settings().intakes.push(intake);
    }
}
