//! The calls of a cache that has a shield.

use std::ffi::{CStr, c_char};

use larkspur_tier::vcl::Reading;

use crate::handles::{Fetch, Text, slice};

#[unsafe(no_mangle)]
pub unsafe extern "C" fn larkspur_vcl_read(sources: *const *const c_char, count: usize) -> Box<Reading> {
    let sources = unsafe { slice(sources, count) }.iter();
    Box::new(Reading::of(&Vec::from_iter(
        sources.map(|&source| unsafe { CStr::from_ptr(source) }.to_bytes()),
    )))
}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn larkspur_vcl_goes_by(vcl: &Reading, name: Text) -> bool {
    vcl.goes_by_header(unsafe { name.bytes() })
}

#[unsafe(no_mangle)]
pub extern "C" fn larkspur_vcl_goes_by_reader(vcl: &Reading) -> bool {
    vcl.goes_by_reader
}

#[unsafe(no_mangle)]
pub extern "C" fn larkspur_vcl_remembers_misses(vcl: &Reading) -> bool {
    vcl.remembers_misses
}

#[unsafe(no_mangle)]
pub extern "C" fn larkspur_vcl_free(_: Option<Box<Reading>>) {}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn larkspur_fetch_keep_apart(fetch: &mut Fetch, text: Text) {
    fetch.fetch.keep_apart(unsafe { text.bytes() });
}

#[unsafe(no_mangle)]
pub extern "C" fn larkspur_fetch_insist(fetch: &mut Fetch) {
    fetch.fetch.insist();
}

#[unsafe(no_mangle)]
pub extern "C" fn larkspur_fetch_limit_304(fetch: &mut Fetch) {
    fetch.fetch.limit_304();
}

#[unsafe(no_mangle)]
pub extern "C" fn larkspur_fetch_use_http_10(fetch: &mut Fetch) {
    fetch.fetch.use_http_10();
}

#[unsafe(no_mangle)]
pub extern "C" fn larkspur_fetch_demand(fetch: &mut Fetch) -> Text {
    Text::of(fetch.fetch.demand())
}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn larkspur_fetch_label(fetch: &mut Fetch, label: Text) -> bool {
    fetch.fetch.accept_label(unsafe { label.bytes() })
}

#[unsafe(no_mangle)]
pub extern "C" fn larkspur_fetch_held_s(fetch: &Fetch) -> f64 {
    fetch.fetch.held().as_secs_f64()
}

#[unsafe(no_mangle)]
pub extern "C" fn larkspur_fetch_is_shared(fetch: &Fetch) -> bool {
    fetch.fetch.is_shared()
}

#[unsafe(no_mangle)]
pub extern "C" fn larkspur_fetch_may_be_anothers(fetch: &Fetch, is_withheld: bool) -> bool {
    fetch.fetch.may_be_anothers(is_withheld)
}

#[unsafe(no_mangle)]
pub extern "C" fn larkspur_fetch_pass_over(fetch: &mut Fetch) {
    fetch.fetch.pass_over();
}
