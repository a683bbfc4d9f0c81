//! Receipts under a publisher's own bound: searches, and each rule removed in turn.

use larkspur_model::publishers::terms::{Bounds, DONE_IS_TRUE, Rule};
use stateright::{Checker, HasDiscoveries, Model};

fn search(bounds: Bounds) {
    let checker = bounds.checker().finish_when(HasDiscoveries::AnyFailures).spawn_dfs().join();
    checker.assert_properties();
    println!("{} states", checker.unique_state_count());
}

fn three_bounds() -> Bounds {
    Bounds { choices: &[2, 6, 10], changes: 2, ticks: 4, without: None }
}

#[test]
fn two_changes_among_three_bounds() {
    search(three_bounds());
}

#[test]
fn three_changes_between_the_least_and_the_longest() {
    search(Bounds { choices: &[2, 10], changes: 3, ..three_bounds() });
}

#[test]
fn each_rule_is_needed() {
    use Rule::*;
    for rule in [TermsDone, KnownAfterSave, LeastMeanwhile, AskedAfterLearning, ChangedBack, VersionCovered] {
        // These are the bounds of a search that passes with every rule.
        let checker = Bounds { without: Some(rule), ..three_bounds() }.checker();
        let checker = checker.finish_when(HasDiscoveries::AnyFailures).spawn_bfs().join();
        println!("without {rule:?}: {:?}", checker.assert_any_discovery(DONE_IS_TRUE).into_actions());
    }
}
