use std::fs;
use std::path::Path;

/// Starts a target's corpus from real inputs, so that none has to be committed and go stale.
pub fn write_seeds(target: &str, seeds: impl FnOnce() -> Vec<Vec<u8>>) {
    let corpus = Path::new(env!("CARGO_MANIFEST_DIR")).join("corpus").join(target);
    if !corpus.join("seed-0").exists() {
        fs::create_dir_all(&corpus).expect("the corpus folder can be made");
        for (number, seed) in seeds().iter().enumerate() {
            fs::write(corpus.join(format!("seed-{number}")), seed).expect("a seed can be written");
        }
    }
}
