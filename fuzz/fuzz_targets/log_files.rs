#![no_main]

#[path = "../../crates/log/tests/hostile_files/harness.rs"]
mod harness;

libfuzzer_sys::fuzz_target!(init: write_seed(), |input: &[u8]| {
    harness::check(input);
});

fn write_seed() {
    let corpus = concat!(env!("CARGO_MANIFEST_DIR"), "/corpus/log_files");
    std::fs::create_dir_all(corpus).unwrap();
    std::fs::write(format!("{corpus}/seed"), harness::seed()).unwrap();
}
