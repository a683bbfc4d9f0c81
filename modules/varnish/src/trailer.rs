//! Keeps a body from other readers while it may have trailers, and takes the one by which a shield says that the origin's
//! had tags. Varnish alone fails a body at any trailer.

use std::ffi::c_void;
use std::time::{Duration, Instant};

use larkspur_policy::unkept;

use crate::fetch::{BackendTask, Leg};
use crate::http::{Http, VarnishHeaderName};
use crate::object::StoredObject;
use crate::reader::{ClientTask, FallbackStage};
use crate::sys::*;
use crate::task::Ptr;

const TE: VarnishHeaderName = c"\x03TE:";
const TRAILER: VarnishHeaderName = c"\x08Trailer:";
const VERDICT: &[u8] = b"larkspur-tags: hidden\r\n\r\n";

/// How long a reader waits for another's body before it fetches for itself, and how long once that fetch has failed.
const PATIENCE: Duration = Duration::from_secs(2);
const PATIENCE_AFTER_FAILURE: Duration = Duration::from_secs(30);

unsafe extern "C" {
    /// Its header is not installed.
    fn HSH_Kill(object: *mut objcore);
}

/// For `vcl_hit`. Waits while a trailer may yet call the object private or name a tag that was purged, and returns
/// whether the reader may have it.
pub fn outwait(task: Ptr<ClientTask>) -> bool {
    // This is set only if the module itself runs `vcl_hit`, for the reader's own fetch.
    let is_own = task.req.is_hit() != 0;
    let Some(object) = StoredObject::new(task.req.wrk, task.req.objcore).filter(|_| !is_own) else {
        return true;
    };
    if !object.may_have_trailer() {
        return true;
    }
    let patience = if task.fallback == FallbackStage::Taken { PATIENCE_AFTER_FAILURE } else { PATIENCE };
    let began = Instant::now();
    // Varnish's own wait has no timeout.
    while object.is_unfinished() && began.elapsed() < patience {
        std::thread::sleep(Duration::from_millis(1) + began.elapsed().min(PATIENCE) / 64);
    }
    !object.may_have_trailer()
}

/// A later release might skip a trailer unseen. Without this line, a shield breaks such a body off.
pub fn invite(request: Http) {
    if cfg!(fails_at_trailers) {
        request.add(TE, b"trailers");
    }
}

/// VCL must see the request and the reply as they would be without a shield.
pub fn hide(request: Http, reply: Http) {
    request.unset(TE);
    if reply.value(TRAILER).eq_ignore_ascii_case(b"larkspur-tags") {
        reply.unset(TRAILER);
    }
}

impl BackendTask {
    fn page(&self) -> u64 {
        u64::from_le_bytes(*self.bo.digest.first_chunk().expect("a digest is longer"))
    }

    /// Whether the body needs [`pull`]. A page that has lately had the trailer is kept from other readers at once.
    pub fn expect_trailer(&mut self) -> bool {
        let may_come = self.leg == Leg::ShieldAnswered && Ptr(self.bo.htc).content_length < 0;
        if may_come && unkept::contains(self.page()) {
            self.bo.set_uncacheable(1);
        }
        may_come
    }
}

/// Whether Varnish has failed at the first byte of the trailer. If the rest is yet to come, the body stays broken.
fn has_verdict(connection: Ptr<http_conn>) -> bool {
    // A release that reads ahead leaves that byte in its buffer, and leaves the buffer no end after a failed read.
    const TAKEN: usize = if cfg!(reads_ahead) { 0 } else { 1 };
    let mut rest = [0u8; VERDICT.len() - TAKEN];
    let buffered = connection.pipeline_e.addr().saturating_sub(connection.pipeline_b.addr()).min(rest.len());
    // SAFETY: `buffered` is at most the length of both buffers, and `recv` gets only the rest of this one.
    unsafe {
        if buffered > 0 {
            rest.as_mut_ptr().copy_from(connection.pipeline_b.cast(), buffered);
        }
        let unread = &mut rest[buffered..];
        libc::recv(*connection.rfd, unread.as_mut_ptr().cast(), unread.len(), libc::MSG_DONTWAIT);
    }
    rest.eq_ignore_ascii_case(&VERDICT[TAKEN..])
}

/// The filter just above Varnish's own reader of chunks.
pub extern "C" fn pull(
    filters: *mut vfp_ctx,
    entry: *mut vfp_entry,
    bytes: *mut c_void,
    length: *mut isize,
) -> vfp_status {
    let task = Ptr(Ptr(entry).priv1.cast::<BackendTask>());
    // SAFETY: these are the arguments that Varnish gave this filter, for the one below.
    let (status, object) = (unsafe { VFP_Suck(filters, bytes, length) }, Ptr(task.bo.fetch_objcore));
    if status == VFP_END {
        unkept::note(task.page(), true);
    } else if status == VFP_ERROR && has_verdict(Ptr(task.bo.htc)) {
        unkept::note(task.page(), false);
        if task.bo.uncacheable() == 0 {
            // SAFETY: the fetch holds its object.
            unsafe { HSH_Kill(object.0) };
        }
        // The same call may have brought the body's last bytes.
        Ptr(filters).failed = 0;
        Ptr(task.bo.htc).doclose = (&raw const SC_RESP_CLOSE).cast();
        return VFP_END;
    }
    status
}
