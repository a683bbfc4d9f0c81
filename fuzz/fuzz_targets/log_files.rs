#![no_main]

#[path = "../../crates/log/tests/hostile_files/harness.rs"]
mod harness;

libfuzzer_sys::fuzz_target!(init: larkspur_fuzz::write_seeds("log_files", || vec![harness::seed()]), |input: &[u8]| {
    harness::check(input);
});
