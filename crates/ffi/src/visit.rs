use std::mem::MaybeUninit;
use std::time::Duration;

use larkspur_policy::{Served, SharedGate, Visit};

use crate::handles::{CRequest, Pool, Text};

/// One reader's request. It may be copied, and needs no freeing.
#[repr(C)]
pub struct CVisit {
    opaque: [MaybeUninit<u64>; 14],
}

const _: () =
    assert!(size_of::<Visit>() <= size_of::<CVisit>() && align_of::<Visit>() <= align_of::<CVisit>());

impl CVisit {
    pub(crate) fn get(&mut self) -> &mut Visit {
        // SAFETY: only `larkspur_arrive` makes one.
        unsafe { &mut *self.opaque.as_mut_ptr().cast() }
    }
}

#[repr(C)]
pub enum Ruling {
    /// Apply HTTP's own rules.
    Allowed,
    /// Ask the origin. If that fails, refuse.
    InDoubt,
    /// The same, and the copy is of no more use.
    Dead,
}

impl Ruling {
    pub(crate) fn of(visit: &Visit) -> Self {
        match visit.is_refused() {
            false => Self::Allowed,
            true if visit.is_in_doubt() => Self::InDoubt,
            true => Self::Dead,
        }
    }
}

/// Call it once for each request, after that has arrived.
#[unsafe(no_mangle)]
pub extern "C" fn larkspur_arrive() -> CVisit {
    let mut opaque = [MaybeUninit::<u64>::uninit(); _];
    // SAFETY: `opaque` has the size and alignment of a `Visit`, and nothing else refers to it yet.
    unsafe { opaque.as_mut_ptr().cast::<Visit>().write(Visit::arrive()) };
    CVisit { opaque }
}

/// Call it before the cache key is made.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn larkspur_name_host(visit: &mut CVisit, gate: &SharedGate, request: &CRequest) {
    // SAFETY: C keeps the request valid until this call returns.
    unsafe { request.lend(|request| visit.get().name_host(gate, request)) };
}

/// Whether the host is only observed, so that neither the cache key nor the reply is to be altered. Each copy must still
/// be judged, and each reply stamped.
#[unsafe(no_mangle)]
pub extern "C" fn larkspur_is_stock(visit: &mut CVisit) -> bool {
    visit.get().is_stock()
}

/// Call it once for each such hit.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn larkspur_count_hit(
    visit: &mut CVisit,
    gate: &SharedGate,
    request: &CRequest,
    stamp: Text,
) {
    // SAFETY: C keeps the request and `stamp` valid until this call returns.
    unsafe { request.lend(|request| visit.get().count_hit(gate, request, || stamp.bytes())) };
}

/// Call it before every use of a copy. A missing or malformed stamp reads as purged.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn larkspur_judge(
    visit: &mut CVisit,
    gate: &SharedGate,
    request: &CRequest,
    stamp: Text,
) -> Ruling {
    // SAFETY: C keeps the request and `stamp` valid until this call returns.
    unsafe { request.lend(|request| visit.get().judge(gate, request, stamp.bytes())) };
    Ruling::of(visit.get())
}

/// Whether a reader whose copy is refused is to wait for another's fetch. All its waits together get the limit.
#[unsafe(no_mangle)]
pub extern "C" fn larkspur_begins_wait(visit: &mut CVisit, limit_ms: u64) -> bool {
    visit.get().begins_wait(Duration::from_millis(limit_ms))
}

/// When to look again whether that fetch has ended. It is 0 once the time is up.
#[unsafe(no_mangle)]
pub extern "C" fn larkspur_pause_ms(visit: &mut CVisit, limit_ms: u64) -> u64 {
    visit.get().pause(Duration::from_millis(limit_ms)).map_or(0, |pause| pause.as_millis() as u64)
}

/// This cache's member of Cache-Status (RFC 9211).
#[unsafe(no_mangle)]
pub extern "C" fn larkspur_cache_status(visit: &mut CVisit, served: Served, pool: Pool) -> Text {
    pool.keep(visit.get().cache_status(served).as_bytes())
}

/// If so, a purge that is passed to an intake must also go through the cache's own rules.
#[unsafe(no_mangle)]
pub extern "C" fn larkspur_observes_any(gate: &SharedGate) -> bool {
    gate.observes_any()
}

/// The value of `Fastly-Key` in a purge that goes through the cache's own rules.
#[unsafe(no_mangle)]
pub extern "C" fn larkspur_withheld_token() -> Text {
    Text::of(larkspur_policy::WITHHELD_TOKEN.as_bytes())
}

/// Whether a purge's sender may give its token in this header.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn larkspur_is_token_header(name: Text) -> bool {
    // SAFETY: C keeps `name` valid until this call returns.
    let name = unsafe { name.bytes() };
    larkspur_policy::TOKEN_HEADERS.iter().any(|it| it.as_bytes().eq_ignore_ascii_case(name))
}

/// The value of `Larkspur-Tags`.
#[unsafe(no_mangle)]
pub extern "C" fn larkspur_tags_mark(has_removed: bool) -> Text {
    Text::of(larkspur_policy::stacked::tags_mark(has_removed).value.as_bytes())
}
