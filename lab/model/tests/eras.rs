//! Recovery without one peer, and why a bare majority is not enough for it.

use larkspur_model::*;
use stateright::{Checker, HasDiscoveries, Model};

fn sample_runs(runs: u64) {
    let bounds = Bounds::with_eras(5);
    let relies = |&seed: &u64| {
        let end = sample(&bounds, seed).unwrap_or_else(|violation| panic!("seed {seed}: {violation:?}"));
        relies_on_an_era(&bounds, &end)
    };
    let relied = (0..runs).filter(relies).count() as u64;
    println!("{relied} of {runs} runs ended with an era standing in for a frame");
    assert!(relied > runs / 300, "the runs show little");
}

#[test]
fn five_intakes() {
    sample_runs(3000);
}

#[test]
#[ignore = "slow"]
fn five_intakes_at_length() {
    sample_runs(100_000);
}

/// Two of three go on, which the protocol does not allow. It is small enough to search.
fn bare_majority(disks: &'static [Disk], victims: &'static [usize]) -> Bounds {
    Bounds { disks, victims, eras: 1, max_epoch: 2, without: Some(Rule::AllButOne), ..Bounds::new(3) }
}

#[test]
fn one_era_stands_in_for_any_frame_that_it_loses() {
    let disks = &[Disk::Kept, Disk::Wiped, Disk::RolledBack, Disk::Corrupted];
    let bounds = Bounds { confirmers: &[0, 1, 2], ..bare_majority(disks, &[0, 1]) };
    let checker = bounds.checker().threads(4).finish_when(HasDiscoveries::AnyFailures).spawn_dfs().join();
    checker.assert_properties();
    println!("{} states", checker.unique_state_count());
}

fn assert_search_breaks(invariant: &'static str, bounds: Bounds) {
    let checker = bounds.checker().finish_when(HasDiscoveries::AnyOf([invariant].into())).spawn_bfs().join();
    println!("{:?}", checker.assert_any_discovery(invariant).into_actions());
}

#[test]
fn a_bare_majority_can_forget_an_era_and_begin_it_again() {
    assert_search_breaks(POSITIONS_UNIQUE, Bounds { restarts: 2, ..bare_majority(&[Disk::Wiped], &[0]) });
}

#[test]
fn a_bare_majority_can_run_beside_another_with_the_replaced_machine() {
    assert_search_breaks(
        CONFIRMATIONS_TRUE,
        Bounds { confirmers: &[1], ..bare_majority(&[Disk::Replaced], &[1]) },
    );
}
