//! Receipts of a publisher that serves stale: a search, and each rule removed in turn.

use larkspur_model::graces::{Bounds, DONE_IS_TRUE, HARD_IS_HARD, Rule};
use stateright::{Checker, HasDiscoveries, Model};

const BOUNDS: Bounds = Bounds { changes: 2, ticks: 3, has_sweeps: false, without: None };

#[test]
fn two_changes_among_three_settings() {
    let checker = BOUNDS.checker().finish_when(HasDiscoveries::AnyFailures).spawn_dfs().join();
    checker.assert_properties();
    println!("{} states", checker.unique_state_count());
}

#[test]
fn a_sweep_may_stand_in_for_the_purge_only_if_it_ends_the_grace_and_the_validators() {
    let search = |without| {
        let checker = Bounds { changes: 1, has_sweeps: true, without, ..BOUNDS }.checker();
        checker.finish_when(HasDiscoveries::AnyFailures).spawn_dfs().join()
    };
    search(None).assert_properties();
    search(Some(Rule::SweepEndsGrace)).assert_any_discovery(DONE_IS_TRUE);
    for rule in [Rule::SweptCopyHasNoValidator, Rule::UnconfirmedCopyHasNoValidator] {
        search(Some(rule)).assert_any_discovery(HARD_IS_HARD);
    }
}

#[test]
fn each_rule_is_needed() {
    use Rule::*;
    let at_servers =
        [DatedByLapse, RiseAwaitsConfirmation, SkipEndsGrace, RebootEndsGrace, DatedByOriginLease];
    for rule in at_servers.into_iter().chain([SoftWaits, FormerSettingsCount, FormerNeedsVersion]) {
        let checker = Bounds { without: Some(rule), ..BOUNDS }.checker();
        let checker = checker.finish_when(HasDiscoveries::AnyFailures).spawn_bfs().join();
        println!("without {rule:?}: {:?}", checker.assert_any_discovery(DONE_IS_TRUE).into_actions());
    }
}
