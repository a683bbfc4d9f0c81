//! Power cuts, old disks and restores: searches, and each rule removed in turn.

use larkspur_model::networks::Fault::*;
use larkspur_model::networks::*;
use stateright::{Checker, HasDiscoveries, Model};

fn bounds(faults: &[Fault], most_faults: u8, versions: u8) -> Bounds {
    Bounds { faults: faults.into(), most_faults, versions, without: None }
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
fn a_restore_before_or_after_a_jump() {
    let rules = [(Rule::Identity, VERSION_NAMES_TABLE), (Rule::SkipsShow, LOSS_IS_REPORTED)];
    needs(bounds(&[Restore, Reboot(1), GiveUp], 3, 3), &rules);
}

#[test]
fn a_disk_is_put_back_among_crashes_and_reboots() {
    let rules = [
        (Rule::OnlyVerifiedVote, CHANGE_IS_KEPT),
        (Rule::RecordKeepsStanding, CHANGE_IS_KEPT),
        (Rule::ShownTableStops, OLD_TABLE_IS_UNUSED),
    ];
    let faults = [Snapshot(1), Wipe(1), Crash(0), Crash(1), Reboot(0), Reboot(1), Reboot(2)];
    needs(bounds(&faults, 4, 2), &rules);
}

#[test]
fn an_operator_gives_up_an_intake_that_returns() {
    let rules = [
        (Rule::Jumps, LATER_CHANGE_WINS),
        (Rule::ReturnersReport, LOSS_IS_REPORTED),
        (Rule::LateClaimsReport, LOSS_IS_REPORTED),
    ];
    needs(bounds(&[Snapshot(1), GiveUp], 2, 4), &rules);
}
