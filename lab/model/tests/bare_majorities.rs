//! A bare majority may go on, however old its disks are.

use larkspur_model::*;
use stateright::{Checker, HasDiscoveries, Model};

fn sample_runs(members: usize, runs: u64) {
    let bounds = Bounds::with_skips(members);
    let relies = |&seed: &u64| {
        let end = sample(&bounds, seed).unwrap_or_else(|violation| panic!("seed {seed}: {violation:?}"));
        relies_on_a_sweep(&bounds, &end)
    };
    let relied = (0..runs).filter(relies).count() as u64;
    println!("{relied} of {runs} runs ended with a sweep standing in for a frame");
    assert!(relied > runs / 100, "the runs show little");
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
    sample_runs(5, 30_000);
}

fn search(bounds: Bounds) {
    let checker = bounds.checker().threads(4).finish_when(HasDiscoveries::AnyFailures).spawn_dfs().join();
    checker.assert_properties();
    println!("{} states", checker.unique_state_count());
}

fn three(disks: &'static [Disk], victims: &'static [usize]) -> Bounds {
    Bounds { disks, victims, skips: 1, max_epoch: 3, ..Bounds::new(3) }
}

#[test]
fn a_sweep_after_a_restart_on_any_disk() {
    search(three(&[Disk::Kept, Disk::Wiped, Disk::RolledBack, Disk::Corrupted], &[0, 1]));
}

#[test]
#[ignore = "slow"]
fn a_sweep_beside_a_replaced_machine() {
    search(three(&[Disk::Replaced], &[1]));
}

#[test]
#[ignore = "slow"]
fn a_sweep_and_a_second_restart() {
    search(Bounds { restarts: 2, max_epoch: 4, ..three(&[Disk::Proven, Disk::RolledBack], &[0]) });
}
