//! The requests that a module answers itself, and that no operator's rule and no origin sees.

use std::ffi::{CStr, c_char};

use larkspur_shm::{Gate, Readiness, Request};

use crate::handles::{Text, Url};

#[repr(C)]
pub struct Answer {
    status: u16,
    body: *const c_char,
}

fn is_health_check(method: &[u8], target: &[u8]) -> bool {
    matches!(target.strip_prefix(b"/readyz"), Some([] | [b'?', ..])) && matches!(method, b"GET" | b"HEAD")
}

/// No origin would say these words, so a balancer that expects them also finds out a cache that lacks the module.
fn answer_for(readiness: Readiness) -> (u16, &'static CStr) {
    match readiness {
        Readiness::Ready => (200, c"larkspur ready\n"),
        Readiness::Unconfirmed => (503, c"unconfirmed\n"),
        Readiness::Unguarded => (503, c"unguarded\n"),
    }
}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn larkspur_own_answer(
    gate: &Gate,
    method: Text,
    url: Url,
    forwarded_host: Text,
    has_demand: bool,
) -> Answer {
    let (method, url, front_host) = unsafe { (method.bytes(), url.spelling(), forwarded_host.bytes()) };
    let answer = if has_demand {
        Some((501, c"only the built-in edge can be a shield\n"))
    } else if is_health_check(method, url.target) {
        let request = Request { urls: &[url], front_host, ..Request::default() };
        gate.readiness(&request).map(answer_for)
    } else {
        None
    };
    let (status, body) = answer.unwrap_or((0, c""));
    Answer { status, body: body.as_ptr() }
}
