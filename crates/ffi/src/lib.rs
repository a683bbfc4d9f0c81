//! The C interface to `larkspur-policy`. Its comments become those of `include/larkspur.h`.
#![expect(clippy::missing_safety_doc, reason = "each pointer must be valid during the call")]

mod files;
mod handles;
mod notes;
mod other_masters;
mod refill;
mod stacked;
mod visit;

use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;

use larkspur_policy::{self as policy, SharedGate};

use crate::handles::{CRequest, Pool, Text};

/// Never fails. Until an agent has made the file, every copy reads as purged.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn larkspur_open(path: Text) -> Box<SharedGate> {
    // SAFETY: C keeps `path` valid until this call returns, and it is copied.
    Box::new(SharedGate::new(OsStr::from_bytes(unsafe { path.bytes() }).into()))
}

#[unsafe(no_mangle)]
pub extern "C" fn larkspur_close(gate: Option<Box<SharedGate>>) {
    drop(gate);
}

/// Why the file cannot be used, for the cache's log. It is empty if it can.
#[unsafe(no_mangle)]
pub extern "C" fn larkspur_trouble(gate: &SharedGate, pool: Pool) -> Text {
    pool.keep(gate.trouble().unwrap_or_default().as_bytes())
}

/// Tells the agent that this process takes readers, and consults the gate for all of them. Without that, its server
/// counts in no receipt. Call it only after any fork, and again after as many milliseconds as it returns.
#[unsafe(no_mangle)]
pub extern "C" fn larkspur_attend(gate: &SharedGate) -> u32 {
    gate.attend(None);
    policy::ATTEND_INTERVAL.subsec_millis()
}

/// Call it in place of larkspur_attend while some of this cache's readers skip the gate. Receipts wait, and the server
/// fetches all its copies again.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn larkspur_report_fault(gate: &SharedGate, reason: Text) -> u32 {
    // SAFETY: C keeps `reason` valid until this call returns.
    gate.attend(Some(unsafe { reason.bytes() }));
    policy::ATTEND_INTERVAL.subsec_millis()
}

/// This process takes no new readers. Its end says so too.
#[unsafe(no_mangle)]
pub extern "C" fn larkspur_leave(gate: &SharedGate) {
    gate.leave();
}

/// For the reply header Larkspur-Edge. It is empty if no agent has run.
#[unsafe(no_mangle)]
pub extern "C" fn larkspur_name(gate: &SharedGate, pool: Pool) -> Text {
    let mut name = [0; policy::NAME_BYTES];
    let length = gate.name(&mut name);
    pool.keep(&name[..length])
}

#[repr(C)]
pub struct CAnswer {
    /// Zero if the request is the config's to answer.
    status: u16,
    /// Plain text, which lasts for ever.
    body: Text,
}

/// Call it before any rule of the config, with the request as it was sent. It answers health checks, and refuses demands.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn larkspur_own_answer(
    gate: &SharedGate,
    method: Text,
    request: &CRequest,
    has_demand: bool,
) -> CAnswer {
    let answer =
        // SAFETY: C keeps the request and `method` valid until this call returns.
        unsafe { request.lend(|request| policy::own_answer(gate, method.bytes(), request, has_demand)) };
    let (status, body) = answer.map_or((0, ""), |answer| (answer.status, answer.body));
    CAnswer { status, body: Text::of(body.as_bytes()) }
}

/// For the header Larkspur-Label on the refusal of a demand, which came on this descriptor. Unless it is empty, send it
/// with `Larkspur-Overload: 1`, so that the child does not go past this cache to the origin.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn larkspur_label_refusal(
    gate: &SharedGate,
    demand: Text,
    connection: std::ffi::c_int,
    pool: Pool,
) -> Text {
    // SAFETY: the descriptor is not negative, and the cache keeps it open until this call returns.
    let connection = (connection >= 0).then(|| unsafe { std::os::fd::BorrowedFd::borrow_raw(connection) });
    // SAFETY: C keeps `demand` valid until this call returns.
    let label = connection.and_then(|it| gate.label_refusal(unsafe { demand.bytes() }, it));
    pool.keep(label.unwrap_or_default().as_bytes())
}

/// Whether a request with this method is for an intake, and must never reach an origin.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn larkspur_is_purge(method: Text) -> bool {
    // SAFETY: C keeps `method` valid until this call returns.
    policy::is_purge_method(unsafe { method.bytes() })
}

/// For the header Larkspur-Sender, on such a request.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn larkspur_sender(
    gate: &SharedGate,
    host: Text,
    ip_address: Text,
    pool: Pool,
) -> Text {
    // SAFETY: C keeps both texts valid until this call returns.
    pool.keep(unsafe { policy::sender(gate, host.bytes(), ip_address.bytes()) }.as_bytes())
}

/// Whether a header lists tags. No reader may get it. In its place send `Larkspur-Tags`.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn larkspur_is_tag_header(name: Text) -> bool {
    // SAFETY: C keeps `name` valid until this call returns.
    policy::is_tag_header(unsafe { name.bytes() })
}

/// Whether a reader's If-Modified-Since shows that it has this very copy, and not one that was rolled back.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn larkspur_reader_has_date(since: Text, last_modified: Text, date: Text) -> bool {
    // SAFETY: C keeps all three texts valid until this call returns.
    unsafe { policy::reader_has_date(since.bytes(), last_modified.bytes(), date.bytes()) }
}
