#![no_main]

#[path = "../../crates/intake/tests/hostile_requests/harness.rs"]
mod harness;

libfuzzer_sys::fuzz_target!(init: larkspur_fuzz::write_seeds("requests", harness::seeds), |input: &[u8]| {
    harness::check(input);
});
