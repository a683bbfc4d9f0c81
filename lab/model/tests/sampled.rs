//! Random runs with every kind of fault together, each beside the protocol's own `quorum.rs`.

use larkspur_model::{Bounds, Rule, has_recovered_from_every_restart, sample};

fn sample_runs(members: usize, runs: u64) {
    let mut recovered = 0;
    for seed in 0..runs {
        let bounds = Bounds { from_first_boot: seed % 4 == 0, ..Bounds::wide(members) };
        let end = sample(&bounds, seed).unwrap_or_else(|violation| panic!("seed {seed}: {violation:?}"));
        recovered += u64::from(has_recovered_from_every_restart(&bounds, &end));
    }
    println!("{recovered} of {runs} runs recovered from all six restarts");
    assert!(recovered > runs / 20, "the runs get stuck, so they show little");
}

#[test]
fn three_intakes() {
    sample_runs(3, 3000);
}

#[test]
fn five_intakes() {
    sample_runs(5, 3000);
}

#[test]
#[ignore = "slow"]
fn three_intakes_at_length() {
    sample_runs(3, 100_000);
}

#[test]
#[ignore = "slow"]
fn five_intakes_at_length() {
    sample_runs(5, 100_000);
}

/// Shows how deep the sampler reaches: this bug takes a lost disk, a cut link and a well-timed frame.
#[test]
#[ignore = "slow"]
fn sampling_finds_the_bug_without_crash_vectors() {
    let bounds = Bounds { without: Some(Rule::CrashVectors), ..Bounds::wide(5) };
    let finds = (0..100_000).filter(|&seed| sample(&bounds, seed).is_err()).count();
    println!("{finds} finds");
    assert!(finds > 0);
}
