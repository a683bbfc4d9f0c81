//! Births and eras: searches, and each rule removed in turn.

use larkspur_model::networks::Fault::*;
use larkspur_model::networks::*;
use stateright::{Checker, HasDiscoveries, Model};

fn bounds(faults: &[Fault], most_faults: u8, versions: u8, eras: u8) -> Bounds {
    Bounds { faults: faults.into(), most_faults, has_purge: false, versions, eras, without: None }
}

/// The search passes, and breaks each invariant without its rule.
#[track_caller]
fn needs(bounds: Bounds, rules: &[(Rule, &'static str)]) {
    let checker = bounds.clone().checker().finish_when(HasDiscoveries::AnyFailures).spawn_bfs().join();
    checker.assert_properties();
    println!("{bounds:?}: {} states", checker.unique_state_count());
    for &(rule, invariant) in rules {
        let checker = Bounds { without: Some(rule), ..bounds.clone() }.checker();
        let checker = checker.finish_when(HasDiscoveries::AnyOf([invariant].into())).spawn_bfs().join();
        println!("without {rule:?}: {:?}", checker.assert_any_discovery(invariant).into_actions());
    }
}

#[test]
fn a_restore_before_or_after_an_era() {
    let rules = [
        (Rule::Identity, VERSION_NAMES_TABLE),
        (Rule::SkipsShow, LOSS_IS_REPORTED),
        (Rule::EmptyChangesBeginEras, REPORT_IS_TRUE),
    ];
    needs(bounds(&[Restore, Restart(0)], 2, 2, 1), &rules);
    needs(
        Bounds { has_purge: true, ..bounds(&[Restore, Restart(0)], 2, 0, 1) },
        &[(Rule::Identity, PURGE_IS_APPLIED)],
    );
}

#[test]
fn a_disk_is_put_back() {
    let rules = [
        (Rule::CopiesShow, CHANGE_IS_KEPT),
        (Rule::BackersHeedEdges, CHANGE_IS_KEPT),
        (Rule::EdgesRemember, CHANGE_IS_KEPT),
        (Rule::FleetIsHeard, FLEETS_CHANGE_IS_KEPT),
    ];
    needs(bounds(&[Copy(1), Snapshot(1), EdgeRestart], 2, 1, 1), &rules);
}

#[test]
fn an_era_has_dropped_a_change() {
    let rules = [(Rule::ReturnersReport, LOSS_IS_REPORTED), (Rule::LateClaimsReport, LOSS_IS_REPORTED)];
    needs(bounds(&[Snapshot(1)], 1, 3, 1), &rules);
}

#[test]
fn former_voters_found_an_era() {
    needs(
        Bounds { has_purge: true, ..bounds(&[FormerVoters, Restart(0)], 2, 0, 2) },
        &[(Rule::OpenedEras, PURGE_IS_APPLIED)],
    );
}

#[test]
fn an_intake_has_missed_a_move_or_an_era() {
    let rules = [(Rule::RosterBeforeHome, CAN_GO_ON), (Rule::EveryoneFounds, CAN_GO_ON)];
    needs(bounds(&[Move, Wipe(1), Restart(0)], 3, 0, 2), &rules);
}

#[test]
#[ignore = "wider"]
fn a_disk_is_put_back_among_more_faults_and_changes() {
    let faults = [Copy(1), Snapshot(1), Restart(2), EdgeRestart];
    needs(Bounds { has_purge: true, ..bounds(&faults, 3, 3, 1) }, &[]);
}
