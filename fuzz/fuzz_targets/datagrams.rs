#![no_main]

#[path = "../../crates/protocol/tests/hostile_messages/harness.rs"]
mod harness;

libfuzzer_sys::fuzz_target!(init: larkspur_fuzz::write_seeds("datagrams", harness::seeds), |input: &[u8]| {
    harness::check(input);
});
