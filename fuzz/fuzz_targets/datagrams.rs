#![no_main]

#[path = "../../crates/protocol/tests/hostile_messages/harness.rs"]
mod harness;

libfuzzer_sys::fuzz_target!(init: larkspur_fuzz::write_seeds("datagrams", seeds), |input: &[u8]| {
    harness::check(input);
});

/// Each run must first start a network, so it had better try many messages.
fn seeds() -> Vec<Vec<u8>> {
    harness::seeds().chunks(12).map(<[_]>::concat).collect()
}
