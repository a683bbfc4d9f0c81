//! Repeats: searches, and each rule removed in turn.

use larkspur_model::repeats::endings::{
    EndingRule, Endings, IS_NOT_DROPPED, IS_NOT_REVIVED, WAITS_FOR_NO_DEAD,
};
use larkspur_model::repeats::logs::{COVERS_ONLY_WHAT_CAME, IS_KNOWN, LogRule, Logs};
use larkspur_model::repeats::sweeps::{SECOND_IS_OWED, SweepRule, Sweeps};
use larkspur_model::repeats::{Bounds, NEVER_EARLY, NEVER_LOST, RECEIPT_IS_TRUE, Rule};
use stateright::{Checker, HasDiscoveries, Model};

const BOUNDS: Bounds = Bounds { wait: 2, restarts: 1, without: None };

fn search(bounds: Bounds) {
    let checker = bounds.checker().spawn_dfs().join();
    checker.assert_properties();
    println!("{} states", checker.unique_state_count());
}

#[test]
fn a_restart_and_a_racing_clock() {
    search(BOUNDS);
}

#[test]
#[ignore = "takes a minute"]
fn three_restarts() {
    search(Bounds { restarts: 3, ..BOUNDS });
}

#[test]
fn each_rule_is_needed() {
    for (rule, broken) in [
        (Rule::TwoClocks, NEVER_EARLY),
        (Rule::OneStreamsTime, NEVER_EARLY),
        (Rule::MemoAfterSaving, NEVER_LOST),
        (Rule::MemoAfterSaving, RECEIPT_IS_TRUE),
        (Rule::ForgottenWhenDone, RECEIPT_IS_TRUE),
    ] {
        let checker = Bounds { without: Some(rule), ..BOUNDS }
            .checker()
            .finish_when(HasDiscoveries::AnyOf([broken].into()))
            .spawn_bfs()
            .join();
        println!("without {rule:?}: {:?}", checker.assert_any_discovery(broken).into_actions());
    }
}

#[test]
fn logs_that_drop_a_request_or_fork() {
    let checker = Logs { without: None }.checker().spawn_dfs().join();
    checker.assert_properties();
    println!("{} states", checker.unique_state_count());
}

#[test]
fn no_receipt_covers_a_repeat_that_the_logs_of_an_earlier_release_have_lost() {
    let checker = Logs { without: Some(LogRule::KeptUntilCopied) }.checker().spawn_dfs().join();
    checker.assert_any_discovery(IS_KNOWN);
    checker.assert_no_discovery(COVERS_ONLY_WHAT_CAME);
}

#[test]
fn each_rule_for_logs_is_needed() {
    for (rule, broken) in [
        (LogRule::CopiedForward, IS_KNOWN),
        (LogRule::KeptUntilCopied, IS_KNOWN),
        (LogRule::SweptIfGivenUp, IS_KNOWN),
        (LogRule::DebtOutlastsProcess, IS_KNOWN),
        (LogRule::OwedUntilSaved, IS_KNOWN),
        (LogRule::DamagedIsUnread, COVERS_ONLY_WHAT_CAME),
        (LogRule::DroppedIsUnread, COVERS_ONLY_WHAT_CAME),
        (LogRule::OnlyItsOwnBranch, COVERS_ONLY_WHAT_CAME),
        (LogRule::NamedByBranch, COVERS_ONLY_WHAT_CAME),
    ] {
        let checker = Logs { without: Some(rule) }.checker().spawn_bfs().join();
        println!("without {rule:?}: {:?}", checker.assert_any_discovery(broken).into_actions());
    }
}

#[test]
fn a_sweep_over_a_request_with_empty_and_old_disks() {
    let checker = Sweeps { without: None }.checker().spawn_dfs().join();
    checker.assert_properties();
    println!("{} states", checker.unique_state_count());
}

#[test]
fn each_rule_for_sweeps_is_needed() {
    for (rule, broken) in
        [(SweepRule::EveryVotersWord, SECOND_IS_OWED), (SweepRule::LossIsStored, SECOND_IS_OWED)]
    {
        let checker = Sweeps { without: Some(rule) }.checker().spawn_bfs().join();
        println!("without {rule:?}: {:?}", checker.assert_any_discovery(broken).into_actions());
    }
}

#[test]
fn new_disks_and_absences_beside_logs_that_expire() {
    let checker = Endings { without: None }.checker().spawn_dfs().join();
    checker.assert_properties();
    println!("{} states", checker.unique_state_count());
}

#[test]
fn each_rule_for_endings_is_needed() {
    for (rule, broken) in [
        (EndingRule::OnlyWhatItHasRead, IS_NOT_DROPPED),
        (EndingRule::OnlyWhatDoesNotWait, IS_NOT_DROPPED),
        (EndingRule::CopiedBeforeActing, IS_NOT_REVIVED),
        (EndingRule::Stored, IS_NOT_REVIVED),
        (EndingRule::PassedOn, IS_NOT_REVIVED),
        (EndingRule::OnlyPeersInTouch, WAITS_FOR_NO_DEAD),
    ] {
        let checker = Endings { without: Some(rule) }.checker().spawn_bfs().join();
        println!("without {rule:?}: {:?}", checker.assert_any_discovery(broken).into_actions());
    }
}
