//! Empty, old and damaged disks, in any number: a search, and each rule removed in turn.

use larkspur_model::disks::Fault::*;
use larkspur_model::disks::*;
use stateright::{Checker, HasDiscoveries, Model};

#[test]
fn four_faults_of_any_kind_lose_no_purge_and_revive_no_token() {
    let faults = vec![Crash, Reboot, Wipe, Damage, PutBack, MoveBack, Snapshot, Refound, GiveUp];
    let checker = Bounds { faults, most_faults: 4, without: None }.checker();
    let checker = checker.finish_when(HasDiscoveries::AnyFailures).spawn_bfs().join();
    checker.assert_properties();
    println!("{} states", checker.unique_state_count());
}

#[test]
fn each_rule_is_needed() {
    for (rule, faults, invariant) in [
        (Rule::OnlyVerifiedConfirm, vec![Snapshot], TOKEN_STAYS_REVOKED),
        (Rule::LossIsPresumed, vec![Wipe], TOKEN_STAYS_REVOKED),
        (Rule::LossIsPresumed, vec![PutBack], TOKEN_STAYS_REVOKED),
        (Rule::GivenUpDisksCount, vec![Wipe, GiveUp], TOKEN_STAYS_REVOKED),
        (Rule::LossIsStored, vec![Wipe, Crash], TOKEN_STAYS_REVOKED),
        (Rule::LossIsShown, vec![Wipe], TOKEN_STAYS_REVOKED),
        (Rule::TokensAwaitReport, vec![Damage], TOKEN_STAYS_REVOKED),
        (Rule::OutdatedMajoritySweeps, vec![Wipe], PURGE_IS_KEPT),
        (Rule::RecordIsKept, vec![PutBack], TOKEN_STAYS_REVOKED),
        (Rule::RecordFollowsIntake, vec![MoveBack], PURGE_IS_KEPT),
        (Rule::FirstFileAwaitsApproval, vec![Refound], TOKEN_STAYS_REVOKED),
    ] {
        let checker = Bounds { faults, most_faults: 4, without: Some(rule) }.checker();
        let checker = checker.finish_when(HasDiscoveries::AnyOf([invariant].into())).spawn_bfs().join();
        println!("without {rule:?}: {:?}", checker.assert_any_discovery(invariant).into_actions());
    }
}
