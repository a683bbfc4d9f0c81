//! Varnish's pointers, and the context in which VCL calls the module.

use std::ffi::{CStr, c_char, c_void};
use std::ops::{Deref, DerefMut};

use crate::sys::*;

/// Varnish changes what this points to during calls into it, so no reference is held across one.
#[repr(transparent)]
pub struct Ptr<T>(pub *mut T);

impl<T> Clone for Ptr<T> {
    fn clone(&self) -> Self {
        *self
    }
}

impl<T> Copy for Ptr<T> {}

impl<T> Deref for Ptr<T> {
    type Target = T;

    fn deref(&self) -> &T {
        // SAFETY: a `Ptr` is made only from a pointer that Varnish keeps valid during the hook.
        unsafe { &*self.0 }
    }
}

impl<T> DerefMut for Ptr<T> {
    fn deref_mut(&mut self) -> &mut T {
        // SAFETY: the pointer is valid during the hook, and no reference is held across a call into Varnish.
        unsafe { &mut *self.0 }
    }
}

pub fn some<T>(pointer: *mut T) -> Option<Ptr<T>> {
    (!pointer.is_null()).then_some(Ptr(pointer))
}

/// Empty for a null pointer.
pub fn text<'a>(string: *const c_char) -> &'a [u8] {
    // SAFETY: Varnish's strings end in a zero, and last until the task ends.
    if string.is_null() { &[] } else { unsafe { CStr::from_ptr(string) }.to_bytes() }
}

/// Its address names one kind of state, which Varnish ends with its task or VCL.
#[repr(transparent)]
pub struct StateKind(pub vmod_priv_methods);

// SAFETY: it holds only pointers to a static name and to functions, and is never written.
unsafe impl Sync for StateKind {}

impl StateKind {
    pub const fn new(name: &'static CStr, end: extern "C" fn(*const vrt_ctx, *mut c_void)) -> Self {
        Self(vmod_priv_methods { magic: VMOD_PRIV_METHODS_MAGIC, type_: name.as_ptr(), fini: Some(end) })
    }
}

pub type Ctx = Ptr<vrt_ctx>;

impl Ctx {
    pub fn req(self) -> Ptr<req> {
        Ptr(self.req)
    }

    pub fn bo(self) -> Ptr<busyobj> {
        Ptr(self.bo)
    }

    pub fn fail(self, why: &CStr) {
        // SAFETY: the format takes one C string.
        unsafe { VRT_fail(self.0, c"larkspur: %s".as_ptr(), why.as_ptr()) }
    }

    pub fn log(self, error: &str) {
        // SAFETY: the format reads only `error.len()` bytes.
        unsafe { VSLb(self.vsl, SLT_Error, c"larkspur: %.*s".as_ptr(), error.len() as i32, error.as_ptr()) }
    }

    /// Fails the task if it is in none of these subroutines.
    pub fn is_in(self, methods: u32) -> bool {
        if self.method & methods == 0 {
            self.fail(c"that function cannot be called in this subroutine");
        }
        self.method & methods != 0
    }

    /// Fails the task if an allocation has failed.
    pub fn allocated<T>(self, pointer: *mut T) -> Option<Ptr<T>> {
        if pointer.is_null() {
            self.fail(c"out of workspace");
        }
        some(pointer)
    }

    /// A C string in the workspace. It is null once the task has failed.
    pub fn string(self, text: &[u8]) -> *const c_char {
        // SAFETY: the format reads only `text.len()` bytes.
        let copy = unsafe { WS_Printf(self.ws, c"%.*s".as_ptr(), text.len() as i32, text.as_ptr()) };
        self.allocated(copy.cast_mut());
        copy
    }

    /// Moves a value to the workspace, if there is room.
    pub fn keep<T: Copy>(self, value: T) -> *mut T {
        const { assert!(align_of::<T>() <= align_of::<usize>()) };
        // SAFETY: the value is `Copy`, and a workspace is aligned for pointers, as asserted above.
        unsafe { WS_Copy(self.ws, (&raw const value).cast(), size_of::<T>() as _) }.cast()
    }

    /// This task's state of one kind, made on first use. `None` once the task has failed.
    pub fn state<T>(
        self,
        methods: u32,
        kind: &'static StateKind,
        make: impl FnOnce() -> *mut T,
    ) -> Option<Ptr<T>> {
        self.is_in(methods).then_some(())?;
        // The call that can make a slot reserves workspace each time, and costs five times as much.
        let name = (&raw const kind.0).cast();
        // SAFETY: the context is this hook's, and Varnish only compares `name`.
        let known = some(unsafe { VRT_priv_task_get(self.0, name) });
        // SAFETY: the context is this hook's, and Varnish only compares `name`.
        let mut slot = known.or_else(|| self.allocated(unsafe { VRT_priv_task(self.0, name) }))?;
        if slot.priv_.is_null() {
            (slot.priv_, slot.methods) = (make().cast(), &kind.0);
        }
        self.allocated(slot.priv_.cast())
    }

    pub fn backend(self) -> VCL_BACKEND {
        // SAFETY: only a fetch's hooks call this, with their own context.
        unsafe { VRT_r_bereq_backend(self.0) }
    }

    pub fn set_backend(self, backend: VCL_BACKEND) {
        // SAFETY: only a fetch's hooks call this, with their own context.
        unsafe { VRT_l_bereq_backend(self.0, backend) }
    }

    pub fn is_healthy(self, backend: VCL_BACKEND) -> bool {
        // SAFETY: the backend is not null, and the time of its last change is optional.
        !backend.is_null() && unsafe { VRT_Healthy(self.0, backend, std::ptr::null_mut()) } != 0
    }
}

pub fn max_retries() -> u32 {
    // SAFETY: Varnish sets its parameters before it loads any VCL, and never frees them.
    unsafe { (*cache_param).max_retries }
}
