//! The calls for shields and their children.

use std::ffi::{CStr, c_char};

use larkspur_shm::{Gate, Making};
use larkspur_tier::template::Markup;
use larkspur_tier::vcl::{Assembler, Reading};
use larkspur_tier::{Life, OWN_CAPABILITY, POLL_INTERVAL, Rules, Sharing, Standing};

use crate::handles::{Child, Fetch, Request, Text, slice};

const MET: i32 = 0;

#[unsafe(no_mangle)]
pub unsafe extern "C" fn larkspur_fetch_cache_key(
    fetch: &mut Fetch,
    key: Text,
    sent: *const Text,
    count: usize,
) {
    unsafe { fetch.fetch.set_cache_key(key.bytes(), slice(sent, count).iter().map(|part| part.bytes())) }
}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn larkspur_fetch_keep_apart(fetch: &mut Fetch, text: Text) {
    fetch.fetch.keep_apart(unsafe { text.bytes() });
}

#[unsafe(no_mangle)]
pub extern "C" fn larkspur_fetch_keep_alone(fetch: &mut Fetch) {
    fetch.fetch.keep_alone();
}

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
pub extern "C" fn larkspur_vcl_rules(vcl: &Reading) -> Rules {
    vcl.rules
}

#[unsafe(no_mangle)]
pub extern "C" fn larkspur_vcl_assembler(vcl: &Reading) -> Assembler {
    vcl.assembler
}

#[unsafe(no_mangle)]
pub extern "C" fn larkspur_vcl_hides_life(vcl: &Reading) -> bool {
    vcl.lifetimes.are_hidden
}

#[unsafe(no_mangle)]
pub extern "C" fn larkspur_vcl_counts_age(vcl: &Reading) -> bool {
    vcl.lifetimes.count_age
}

#[unsafe(no_mangle)]
pub extern "C" fn larkspur_vcl_tailors(vcl: &Reading, has_vary: bool) -> bool {
    vcl.delivery.tailors(has_vary)
}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn larkspur_vcl_tailors_to(vcl: &Reading, name: Text, value: Text) -> bool {
    unsafe { vcl.delivery.tailors_to(name.bytes(), value.bytes()) }
}

#[unsafe(no_mangle)]
pub extern "C" fn larkspur_vcl_free(_: Option<Box<Reading>>) {}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn larkspur_add_rule(so_far: Rules, text: Text, may_withhold: bool) -> Rules {
    so_far.and(unsafe { text.bytes() }, may_withhold)
}

#[unsafe(no_mangle)]
pub extern "C" fn larkspur_fetch_rules(fetch: &mut Fetch, rules: Rules, needs_lifetime: bool) {
    fetch.fetch.set_rules(rules, needs_lifetime);
}

#[unsafe(no_mangle)]
pub extern "C" fn larkspur_fetch_demand(gate: &Gate, fetch: &mut Fetch) -> Text {
    let make = || {
        let demand = gate.demand(&fetch.fetch);
        (demand.to_text(), demand)
    };
    Text::of(&fetch.demand.get_or_insert_with(make).0)
}

#[unsafe(no_mangle)]
pub extern "C" fn larkspur_fetch_demand_uncached(gate: &Gate, fetch: &mut Fetch) -> Text {
    let demand = gate.demand_uncached(&mut fetch.fetch);
    Text::of(&fetch.demand.insert((demand.to_text(), demand)).0)
}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn larkspur_fetch_label(fetch: &mut Fetch, label: Text) -> bool {
    let Fetch { fetch, demand, .. } = fetch;
    demand.as_ref().is_some_and(|(_, demand)| fetch.accept_label(demand, unsafe { label.bytes() }))
}

#[unsafe(no_mangle)]
pub extern "C" fn larkspur_fetch_insist(fetch: &mut Fetch) {
    fetch.fetch.insist();
}

#[unsafe(no_mangle)]
pub extern "C" fn larkspur_fetch_take_esi(fetch: &mut Fetch, assembler: Assembler) {
    fetch.fetch.take_esi(assembler);
}

#[unsafe(no_mangle)]
pub extern "C" fn larkspur_fetch_want_ssi(fetch: &mut Fetch) {
    fetch.fetch.want_ssi();
}

#[unsafe(no_mangle)]
pub extern "C" fn larkspur_fetch_is_template(fetch: &Fetch) -> bool {
    fetch.fetch.is_template()
}

#[unsafe(no_mangle)]
pub extern "C" fn larkspur_fetch_life(fetch: &Fetch) -> Life {
    fetch.fetch.life()
}

/// A shield counts that time in `Age`.
#[unsafe(no_mangle)]
pub extern "C" fn larkspur_fetch_held_s(_: &Fetch) -> f64 {
    0.0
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
pub extern "C" fn larkspur_fetch_ask_again(fetch: &mut Fetch) -> bool {
    let asks_again = fetch.fetch.ask_again();
    if asks_again {
        fetch.demand = None;
    }
    asks_again
}

#[unsafe(no_mangle)]
pub extern "C" fn larkspur_fetch_pass_over(fetch: &mut Fetch) {
    fetch.fetch.pass_over();
}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn larkspur_fetch_body(fetch: &mut Fetch, bytes: Text) {
    fetch.fetch.add_body(unsafe { bytes.bytes() });
}

#[unsafe(no_mangle)]
pub extern "C" fn larkspur_fetch_end_body(fetch: &mut Fetch, own: Markup) -> bool {
    fetch.fetch.end_body(own)
}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn larkspur_child_admit(gate: &Gate, demand: Text) -> Box<Child> {
    let child = gate.admit(unsafe { demand.bytes() });
    // What is fetched for one reader, which may be an error, must not replace the others' copy.
    let partition = child.partition().to_text() + if child.refuses_copies() { " larkspur-alone" } else { "" };
    Box::new(Child { partition, child, label: String::new() })
}

#[unsafe(no_mangle)]
pub extern "C" fn larkspur_child_partition(child: &Child) -> Text {
    Text::of(&child.partition)
}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn larkspur_is_own_capability(value: Text) -> bool {
    unsafe { value.bytes() }.trim_ascii() == OWN_CAPABILITY.as_bytes()
}

#[unsafe(no_mangle)]
pub extern "C" fn larkspur_child_refuses_copies(child: &Child) -> bool {
    child.child.refuses_copies()
}

#[unsafe(no_mangle)]
pub extern "C" fn larkspur_child_is_uncached(child: &Child) -> bool {
    child.child.is_uncached()
}

#[unsafe(no_mangle)]
pub extern "C" fn larkspur_child_wants_ssi(child: &Child) -> bool {
    child.child.wants_ssi()
}

#[unsafe(no_mangle)]
pub extern "C" fn larkspur_child_wants_esi(child: &Child, own: &Reading) -> bool {
    child.child.wants_esi(own.tells_fragments)
}

#[unsafe(no_mangle)]
pub extern "C" fn larkspur_child_takes_esi(child: &Child) -> bool {
    child.child.takes_esi()
}

#[unsafe(no_mangle)]
pub extern "C" fn larkspur_child_standing(gate: &Gate, child: &Child) -> i32 {
    match gate.standing(&child.child) {
        Standing::Met => MET,
        Standing::Waiting => -(POLL_INTERVAL.as_millis() as i32),
        Standing::Refused(refusal) => refusal.status().into(),
    }
}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn larkspur_gather_s(gate: &Gate, host: Text) -> f64 {
    gate.gather_for(unsafe { host.bytes() }).as_secs_f64()
}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn larkspur_child_label(gate: &Gate, request: &Request, stamp: Text) -> Text {
    let making = Making {
        is_own: request.has_fetched,
        is_composed: request.is_composed,
        hides_copy: request.hides_copy,
        is_template: request.is_template,
        life: request.life,
    };
    let label = unsafe { request.lend(|lent| gate.label(lent, stamp.bytes(), making)) };
    let Some(child) = (unsafe { request.child.as_mut() }) else { return Text::of("") };
    child.label = label.unwrap_or_default();
    Text::of(&child.label)
}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn larkspur_add_sharing(so_far: Sharing, name: Text, value: Text) -> Sharing {
    so_far.max(unsafe { Sharing::of_line(name.bytes(), value.bytes()) })
}

#[unsafe(no_mangle)]
pub extern "C" fn larkspur_may_be_personal(
    sharing: Sharing,
    was_led_there: bool,
    is_authorised: bool,
) -> bool {
    sharing.may_be_personal(was_led_there, is_authorised)
}

#[unsafe(no_mangle)]
pub extern "C" fn larkspur_child_is_stricter(child: &Child, own: Rules) -> bool {
    child.child.is_stricter(own)
}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn larkspur_child_might_withhold(child: &Child, own: Rules, stamp: Text) -> bool {
    unsafe { child.child.might_withhold(own, stamp.bytes()) }
}

#[unsafe(no_mangle)]
pub extern "C" fn larkspur_child_free(_: Option<Box<Child>>) {}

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
