use larkspur_policy::{Fate, OldCopy, Refill, Sent, SharedGate, StoragePlan, Usable, Wishes};

use crate::handles::{CRequest, Lines, Text, slice};

/// Call it before the origin request is sent. One thread at a time may use the result.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn larkspur_refill_begin(gate: &SharedGate, request: &CRequest) -> Box<Refill> {
    // SAFETY: C keeps the request valid until this call returns.
    Box::new(unsafe { request.lend(|request| Refill::begin(gate, request)) })
}

/// Names the old copy, if any, and returns which of its validators may be sent. `head` holds its stored header lines.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn larkspur_refill_replaces(
    refill: &mut Refill,
    gate: &SharedGate,
    request: &CRequest,
    stamp: Text,
    head: Text,
) -> Usable {
    // SAFETY: C keeps both texts valid until this call returns.
    let old = unsafe { OldCopy { stamp: stamp.bytes(), head: head.bytes(), ..OldCopy::default() } };
    // SAFETY: C keeps the request valid until this call returns.
    unsafe { request.lend(|request| refill.replaces(gate, request, old)) }
}

/// Whether the host is only observed, so that the cache is to fetch by its own rules, and from no shield.
#[unsafe(no_mangle)]
pub extern "C" fn larkspur_refill_is_stock(refill: &Refill) -> bool {
    refill.is_stock()
}

/// Call it for each reply that is used, before the stamp is made.
#[unsafe(no_mangle)]
pub extern "C" fn larkspur_refill_fate(refill: &mut Refill, status: u16, sent: Sent) -> Fate {
    refill.fate(status, sent)
}

/// Sets the stamp to store with the reply, which is valid until the next is made. If it returns false, store nothing,
/// and give the reply to no reader that waits.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn larkspur_refill_stamp(refill: &mut Refill, reply: Lines, stamp: &mut Text) -> bool {
    // SAFETY: C keeps the reply's lines valid until this call returns.
    refill.hear(unsafe { reply.to_vec() });
    *stamp = Text::of(refill.stamp().as_bytes());
    refill.may_store()
}

#[unsafe(no_mangle)]
pub extern "C" fn larkspur_refill_free(refill: Option<Box<Refill>>) {
    drop(refill);
}

/// Names the servers that the shield is to stand in for. Call it before the demand is made.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn larkspur_name_backends(refill: &mut Refill, names: *const Text, count: usize) {
    // SAFETY: C keeps `count` texts at `names` valid until this call returns.
    refill.name_backends(unsafe { slice(names, count).iter().map(|name| name.bytes()) });
}

/// The value of Larkspur-Demand, which only a shield may get. It lasts as long as the refill. The shield shares its
/// copy only among requests whose cache keys have the same parts.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn larkspur_ask_shield(
    refill: &mut Refill,
    key: *const Text,
    parts: usize,
    wishes: Wishes,
) -> Text {
    // SAFETY: C keeps `parts` texts at `key` valid until this call returns.
    refill.ask_shield(unsafe { slice(key, parts).iter().map(|part| part.bytes()) }, wishes);
    Text::of(refill.demand().as_bytes())
}

#[repr(C)]
pub struct ShieldsReply {
    /// If not, drop it and ask the origin.
    is_labelled: bool,
    /// The shield is sparing the origin, so the config must not retry.
    is_final: bool,
    /// It is a copy, and the config must see a hit.
    is_shared: bool,
    /// For how long the shield has held that. Make it that much older.
    held_s: f64,
}

/// Give the descriptor of the connection that the reply came on.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn larkspur_hear_shield(
    refill: &mut Refill,
    reply: Lines,
    connection: std::ffi::c_int,
) -> ShieldsReply {
    // SAFETY: C keeps the reply's lines valid until this call returns.
    let reply = unsafe { reply.to_vec() };
    // SAFETY: the descriptor is not negative, and the cache keeps it open until this call returns.
    let connection = (connection >= 0).then(|| unsafe { std::os::fd::BorrowedFd::borrow_raw(connection) });
    let is_labelled = refill.hear_shield(reply.iter().copied(), connection);
    refill.hear(reply);
    ShieldsReply {
        is_labelled,
        is_final: refill.is_final(),
        is_shared: refill.is_shared(),
        held_s: refill.held_s(),
    }
}

/// Whether to drop a labelled reply all the same. Give the time for which the config would still keep it, which is
/// negative if it would not.
#[unsafe(no_mangle)]
pub extern "C" fn larkspur_may_be_anothers(refill: &Refill, lifetime_s: f64) -> bool {
    refill.may_be_anothers(Some(StoragePlan { lifetime_s, vary: &[] }))
}

/// Call it whenever a cache that has a shield asks the origin. It forgets any earlier reply.
#[unsafe(no_mangle)]
pub extern "C" fn larkspur_pass_over_shield(refill: &mut Refill) {
    refill.pass_over_shield();
}

/// Takes each piece of a chunked body, with its framing.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn larkspur_hear_chunks(refill: &mut Refill, bytes: Text) {
    // SAFETY: C keeps `bytes` valid until this call returns.
    refill.hear_chunks(unsafe { bytes.bytes() });
}

/// Takes the name of a trailer that the cache has parsed itself.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn larkspur_hear_trailer(refill: &mut Refill, name: Text) {
    // SAFETY: C keeps `name` valid until this call returns.
    refill.hear_trailer(unsafe { name.bytes() });
}

/// Ask once the body has ended, since a trailer may forbid it.
#[unsafe(no_mangle)]
pub extern "C" fn larkspur_refill_may_store(refill: &Refill) -> bool {
    refill.may_store()
}

/// Whether a copy may stand in for a reply with this status.
#[unsafe(no_mangle)]
pub extern "C" fn larkspur_is_failure(status: u16) -> bool {
    larkspur_policy::is_failure(status)
}
