//! Origin leases: searches, and each rule removed in turn.

use larkspur_model::origins::{Bounds, DONE_IS_TRUE, Rule};
use stateright::{Checker, HasDiscoveries, Model};

const THREE: Bounds =
    Bounds { rosters: &[&[0, 1, 2]], restarts: 2, wipes: 1, rollbacks: 0, is_restored: false, without: None };
const RESTORED: Bounds = Bounds { is_restored: true, ..THREE };
const ONE_OLD_DISK: Bounds = Bounds { wipes: 0, rollbacks: 1, ..THREE };
const MOST_DISKS_LOST: Bounds = Bounds { wipes: 2, ..THREE };
const ONE_ADDED: Bounds = Bounds { rosters: &[&[0, 1], &[0, 1, 2]], restarts: 1, ..THREE };
const ONE_REMOVED: Bounds = Bounds { rosters: &[&[0, 1, 2], &[1, 2]], ..ONE_ADDED };
const OLD_DISK_AND_ONE_REMOVED: Bounds = Bounds { wipes: 0, rollbacks: 1, ..ONE_REMOVED };
const LONE_INTAKE_MOVES: Bounds =
    Bounds { rosters: &[&[0], &[0, 1], &[1], &[1, 2], &[2]], restarts: 0, ..THREE };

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
fn most_disks_may_be_empty() {
    search(MOST_DISKS_LOST);
}

/// Nobody can learn of the lease, so no copy ends.
#[test]
fn a_restored_network_waits_for_a_lease_that_it_cannot_know() {
    RESTORED.checker().spawn_dfs().join().assert_no_discovery(DONE_IS_TRUE);
}

#[test]
fn the_voters_change() {
    [ONE_ADDED, ONE_REMOVED, OLD_DISK_AND_ONE_REMOVED, LONE_INTAKE_MOVES].into_iter().for_each(search);
}

#[test]
#[ignore = "takes minutes"]
fn all_three_intakes_restart() {
    for bounds in [THREE, ONE_OLD_DISK, Bounds { wipes: 3, ..THREE }] {
        search(Bounds { restarts: 3, ..bounds });
    }
}

#[test]
fn an_old_file_still_counts_once_a_voter_has_been_added() {
    search(Bounds { wipes: 0, rollbacks: 1, ..ONE_ADDED });
}

/// Each has the bounds of a search that passes with every rule.
#[test]
fn each_rule_is_needed() {
    use Rule::*;
    let cases = [
        (THREE, &[MajorityNotes, MajorityReleases, NotedOnDisk, ReleasedAfterConfirmations][..]),
        (THREE, &[AdoptedWhileConfirmed, RestartVoidsAnswer, ReviewReadsMajority]),
        (ONE_OLD_DISK, &[FileMayBeOld, FilesOfEveryone]),
        (OLD_DISK_AND_ONE_REMOVED, &[RemovalVoidsFiles]),
        (RESTORED, &[NewNetworkReleasesAnew, WaitOutlastsFormerTerm]),
        (MOST_DISKS_LOST, &[MostHaveFiles]),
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
