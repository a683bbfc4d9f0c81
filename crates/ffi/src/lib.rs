//! The C interface to `larkspur-shm`. `include/larkspur.h` describes each function.
#![expect(clippy::missing_safety_doc, reason = "the header states what a caller must do")]

mod changes;
mod handles;
mod note;
mod own_answer;
mod renewal;
mod tier;
mod vary;

use std::ffi::{OsStr, c_char};
use std::os::unix::ffi::OsStrExt;

use larkspur_gate::validators::{Usable, Validators};
use larkspur_gate::{Doubt, Verdict};
use larkspur_keys::Tag;
use larkspur_shm::{Gate, HeaderLine, Joint, Renewal, Slices, Spelling, parse_date};
use larkspur_types::Time;
use smallvec::SmallVec;

use crate::handles::{Fetch, Request, Text};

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
    validators: Usable,
    is_newer: bool,
    is_confirmed: bool,
    lacks_publisher: bool,
    is_second_hand: bool,
    is_shared: bool,
    is_inherited: bool,
    is_swept: bool,
    began: u64,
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
pub unsafe extern "C" fn larkspur_attend(gate: &Gate, fault: Text) {
    gate.attend(Some(unsafe { fault.bytes() }).filter(|fault| !fault.is_empty()));
}

#[unsafe(no_mangle)]
pub extern "C" fn larkspur_leave(gate: &Gate) {
    gate.leave();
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
pub unsafe extern "C" fn larkspur_check(gate: &Gate, request: &Request, stamp: Text) -> Finding {
    let finding = unsafe { request.lend(|request| gate.check(request, stamp.bytes())) };
    let verdict = match finding.verdict {
        Verdict::Serve => CVerdict::Serve,
        Verdict::Revalidate(Doubt::SoftPurged) => CVerdict::SoftPurged,
        Verdict::Revalidate(Doubt::Unconfirmed) => CVerdict::Unconfirmed,
        Verdict::Refetch => CVerdict::Purged,
    };
    Finding {
        verdict,
        validators: finding.validators,
        is_newer: finding.is_newer_than(Time::from_nanos(request.arrived)),
        is_confirmed: finding.is_confirmed,
        lacks_publisher: finding.lacks_publisher,
        is_second_hand: finding.is_second_hand,
        is_shared: finding.is_shared,
        is_inherited: finding.is_inherited,
        is_swept: finding.is_swept,
        began: finding.began.as_nanos(),
    }
}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn larkspur_check_joint(
    gate: &Gate,
    request: &Request,
    first: Text,
    next: Text,
    have_same_validator: bool,
) -> Joint {
    unsafe {
        let slices = Slices { first: first.bytes(), next: next.bytes(), have_same_validator };
        request.lend(|request| gate.check_joint(request, slices))
    }
}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn larkspur_reader_has_date(since: Text, last_modified: Text, date: Text) -> bool {
    let [since, last_modified, date] =
        [since, last_modified, date].map(|text| parse_date(unsafe { text.bytes() }));
    since.is_some_and(|since| Validators { etag: None, last_modified, date }.is_unmodified_since(since))
}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn larkspur_is_tag_header(name: Text) -> bool {
    let mut name = SmallVec::<[u8; 64]>::from_slice(unsafe { name.bytes() });
    name.make_ascii_lowercase();
    str::from_utf8(&name).is_ok_and(Tag::is_header)
}

#[unsafe(no_mangle)]
pub extern "C" fn larkspur_hit_status(finding: Finding) -> *const c_char {
    if finding.lacks_publisher { c"larkspur; detail=no-publisher; hit" } else { c"larkspur; hit" }.as_ptr()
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
pub unsafe extern "C" fn larkspur_fetch_begin(gate: &Gate, request: &Request) -> Box<Fetch> {
    let fetch = unsafe { request.lend(|request| gate.begin_fetch(request)) };
    Box::new(Fetch { fetch, stamp: String::new() })
}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn larkspur_fetch_url(fetch: &mut Fetch, host: Text, target: Text) {
    unsafe { fetch.fetch.add_url(Spelling { host: host.bytes(), target: target.bytes() }) }
}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn larkspur_fetch_replaces(fetch: &mut Fetch, stamp: Text) {
    fetch.fetch.replaces(unsafe { stamp.bytes() });
}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn larkspur_fetch_name_page(fetch: &mut Fetch, cache_key: Text) {
    fetch.fetch.name_page(unsafe { cache_key.bytes() });
}

#[unsafe(no_mangle)]
pub extern "C" fn larkspur_fetch_be_variant(fetch: &mut Fetch) {
    fetch.fetch.be_variant();
}

#[unsafe(no_mangle)]
pub extern "C" fn larkspur_fetch_drop_variants(fetch: &Fetch) {
    fetch.fetch.drop_variants();
}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn larkspur_fetch_header(fetch: &mut Fetch, name: Text, value: Text) {
    unsafe { fetch.fetch.add_header(HeaderLine { name: name.bytes(), value: value.bytes() }) }
}

#[unsafe(no_mangle)]
pub extern "C" fn larkspur_fetch_may_store(fetch: &Fetch) -> bool {
    fetch.fetch.may_store()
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

#[unsafe(no_mangle)]
pub unsafe extern "C" fn larkspur_is_purge(method: Text) -> bool {
    larkspur_keys::is_purge_method(unsafe { method.bytes() })
}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn larkspur_sender(gate: &Gate, host: Text, address: Text, buffer: &mut [u8; 96]) {
    let address = str::from_utf8(unsafe { address.bytes() }).ok().and_then(|text| text.parse().ok());
    let vouch = |address: std::net::IpAddr| gate.vouch(unsafe { host.bytes() }, address.to_canonical());
    // Without any text, the intake would take the cache itself for the sender.
    let text = address.and_then(vouch).unwrap_or_else(|| "unknown".into());
    buffer.fill(0);
    buffer[..text.len()].copy_from_slice(text.as_bytes());
}
