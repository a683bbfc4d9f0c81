//! Origin leases: searches, and each rule removed in turn.

use larkspur_model::origins::{Bounds, DONE_IS_TRUE, Rule};
use stateright::{Checker, HasDiscoveries, Model};

const THREE: Bounds = Bounds { rosters: &[&[0, 1, 2]], restarts: 3, wipes: 1, rollbacks: 0, without: None };
const ONE_OLD_DISK: Bounds = Bounds { wipes: 0, rollbacks: 1, ..THREE };
const EVERY_DISK_LOST: Bounds = Bounds { wipes: 3, ..THREE };
const ONE_MOVE: Bounds =
    Bounds { rosters: &[&[0, 1, 2], &[0, 1, 2, 3], &[1, 2, 3]], restarts: 0, wipes: 0, ..THREE };
const LONE_INTAKE_MOVES: Bounds =
    Bounds { rosters: &[&[0], &[0, 1], &[1], &[1, 2], &[2]], restarts: 1, ..ONE_MOVE };

fn search(bounds: Bounds) {
    let checker = bounds.clone().checker().finish_when(HasDiscoveries::AnyFailures).spawn_dfs().join();
    checker.assert_properties();
    println!("{bounds:?}: {} states", checker.unique_state_count());
}

#[test]
fn three_intakes_restart_with_one_disk_empty_or_old() {
    [THREE, ONE_OLD_DISK].into_iter().for_each(search);
}

#[test]
fn any_number_of_disks_may_be_empty() {
    search(EVERY_DISK_LOST);
}

#[test]
fn the_voters_change() {
    [ONE_MOVE, LONE_INTAKE_MOVES].into_iter().for_each(search);
}

#[test]
#[ignore = "takes minutes"]
fn five_intakes_restart_with_two_disks_empty_or_old() {
    search(Bounds { rosters: &[&[0, 1, 2, 3, 4]], restarts: 2, wipes: 2, rollbacks: 2, without: None });
}

/// Each has the bounds of a search that passes with every rule.
#[test]
fn each_rule_is_needed() {
    use Rule::*;
    let cases = [
        (THREE, &[MajorityNotes, MajorityReleases, NotedOnDisk, ReleasedAfterConfirmations][..]),
        (THREE, &[AdoptedWhileConfirmed, AdoptedSoon, CopiedAfterWait]),
        (ONE_OLD_DISK, &[FileMayBeOld, FilesOfEveryone]),
        (EVERY_DISK_LOST, &[MostHaveFiles]),
        (LONE_INTAKE_MOVES, &[CopiedAfterNewVoters, OnlyVotersJustBefore, WaitAfterConfirmation]),
    ];
    for (bounds, rules) in cases {
        for &rule in rules {
            let checker = Bounds { without: Some(rule), ..bounds.clone() }.checker();
            let checker = checker.finish_when(HasDiscoveries::AnyFailures).spawn_bfs().join();
            println!("without {rule:?}: {:?}", checker.assert_any_discovery(DONE_IS_TRUE).into_actions());
        }
    }
}
