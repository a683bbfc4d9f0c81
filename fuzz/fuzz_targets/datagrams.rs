#![no_main]

#[path = "../../crates/protocol/tests/hostile_messages/injection.rs"]
mod injection;
#[path = "../../crates/protocol/tests/network/mod.rs"]
mod network;

libfuzzer_sys::fuzz_target!(init: larkspur_fuzz::write_seeds("datagrams", seeds), |input: &[u8]| {
    injection::check(input);
});

/// Each run must first start a network, so it had better try many messages.
fn seeds() -> Vec<Vec<u8>> {
    injection::seeds().chunks(12).map(<[_]>::concat).collect()
}
