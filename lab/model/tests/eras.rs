//! Any majority may found an era, whatever its disks hold.

use larkspur_model::*;
use stateright::{Checker, HasDiscoveries, Model};

fn sample_runs(seats: usize, runs: u64) {
    let bounds = Bounds::with_eras(seats);
    let relies = |&seed: &u64| {
        let end = sample(&bounds, seed).unwrap_or_else(|violation| panic!("seed {seed}: {violation:?}"));
        relies_on_an_era(&bounds, &end)
    };
    let relied = (0..runs).filter(relies).count() as u64;
    println!("{relied} of {runs} runs ended with an era standing in for a frame");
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
    Bounds { disks, victims, eras: 1, max_epoch: 2, ..Bounds::new(3) }
}

#[test]
fn an_era_after_a_restart_on_any_disk() {
    search(three(&[Disk::Kept, Disk::Wiped, Disk::RolledBack, Disk::Corrupted], &[0, 1]));
}

#[test]
#[ignore = "slow"]
fn an_era_through_two_wipes() {
    search(Bounds { restarts: 2, ..three(&[Disk::Wiped], &[0, 1]) });
}

#[test]
#[ignore = "slow"]
fn two_eras_after_a_wipe() {
    search(Bounds { eras: 2, ..three(&[Disk::Wiped], &[0]) });
}
