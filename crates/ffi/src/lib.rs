//! The C interface to `larkspur-shm`. `include/larkspur.h` describes each function.
#![expect(clippy::missing_safety_doc, reason = "the header states what a caller must do")]

mod handles;
mod tier;

use std::ffi::{OsStr, c_char};
use std::os::unix::ffi::OsStrExt;

use larkspur_gate::{Doubt, Verdict};
use larkspur_shm::{Gate, Renewal};
use larkspur_types::Time;

use crate::handles::{Fetch, Text};

#[repr(C)]
pub enum CVerdict {
    Serve,
    SoftPurged,
    Unconfirmed,
    Purged,
}

#[repr(C)]
pub struct Finding {
    verdict: CVerdict,
    is_newer: bool,
    is_confirmed: bool,
}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn larkspur_open(path: Text) -> Box<Gate> {
    Box::new(Gate::new(OsStr::from_bytes(unsafe { path.bytes() }).into()))
}

#[unsafe(no_mangle)]
pub extern "C" fn larkspur_close(_: Option<Box<Gate>>) {}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn larkspur_trouble(gate: &Gate, buffer: *mut u8, size: usize) -> bool {
    let Some(trouble) = gate.trouble() else { return false };
    let length = trouble.len().min(size - 1);
    // SAFETY: the buffer has `size` bytes.
    unsafe {
        buffer.copy_from(trouble.as_ptr(), length);
        buffer.add(length).write(0);
    }
    true
}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn larkspur_name(gate: &Gate, buffer: *mut u8, size: usize) -> usize {
    // SAFETY: the buffer has `size` bytes, which are initialised here.
    gate.name(unsafe {
        buffer.write_bytes(0, size);
        std::slice::from_raw_parts_mut(buffer, size)
    })
}

#[unsafe(no_mangle)]
pub extern "C" fn larkspur_now() -> u64 {
    larkspur_clock::boot_time().as_nanos()
}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn larkspur_check(gate: &Gate, host: Text, stamp: Text, arrived: u64) -> Finding {
    let finding = unsafe { gate.check(host.bytes(), stamp.bytes()) };
    let verdict = match finding.verdict {
        Verdict::Serve => CVerdict::Serve,
        Verdict::Revalidate(Doubt::SoftPurged) => CVerdict::SoftPurged,
        Verdict::Revalidate(Doubt::Unconfirmed) => CVerdict::Unconfirmed,
        Verdict::Refetch => CVerdict::Purged,
    };
    let is_newer = finding.is_newer_than(Time::from_nanos(arrived));
    Finding { verdict, is_newer, is_confirmed: finding.is_confirmed }
}

#[unsafe(no_mangle)]
pub extern "C" fn larkspur_forward_status(finding: Finding) -> *const c_char {
    let status = match finding.verdict {
        CVerdict::Serve => c"larkspur; fwd=miss",
        CVerdict::SoftPurged => c"larkspur; fwd=stale; detail=soft-purged",
        CVerdict::Unconfirmed => c"larkspur; fwd=stale; detail=unconfirmed",
        CVerdict::Purged if finding.is_confirmed => c"larkspur; fwd=miss; detail=purged",
        CVerdict::Purged => c"larkspur; fwd=miss; detail=unconfirmed",
    };
    status.as_ptr()
}

#[unsafe(no_mangle)]
pub extern "C" fn larkspur_fetch_begin(gate: &Gate) -> Box<Fetch> {
    Box::new(Fetch { fetch: gate.begin_fetch(), stamp: String::new(), demand: None, is_for_child: false })
}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn larkspur_fetch_url(fetch: &mut Fetch, host: Text, target: Text) {
    unsafe { fetch.fetch.add_url(host.bytes(), target.bytes()) }
}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn larkspur_fetch_header(fetch: &mut Fetch, name: Text, value: Text) {
    unsafe { fetch.fetch.add_header(name.bytes(), value.bytes()) }
}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn larkspur_fetch_stamp(
    fetch: &mut Fetch,
    renewed: Option<&Text>,
    by_etag: bool,
) -> Text {
    fetch.stamp =
        fetch.fetch.stamp(renewed.map(|stamp| Renewal { stamp: unsafe { stamp.bytes() }, by_etag }));
    Text::of(&fetch.stamp)
}

#[unsafe(no_mangle)]
pub extern "C" fn larkspur_fetch_free(_: Option<Box<Fetch>>) {}
