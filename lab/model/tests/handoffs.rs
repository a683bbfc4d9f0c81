//! Handoffs: the search, and each rule removed in turn.

use larkspur_model::handoffs::{HandoffRule, Handoffs, NONE_IS_LOST, NONE_IS_REVIVED};
use stateright::{Checker, Model};

#[test]
fn a_removed_intake_returns_to_logs_that_have_passed() {
    Handoffs { without: None }.checker().spawn_dfs().join().assert_properties();
}

#[test]
fn each_rule_is_needed() {
    for (rule, broken) in
        [(HandoffRule::SilenceIsNoted, NONE_IS_REVIVED), (HandoffRule::NamedByLink, NONE_IS_LOST)]
    {
        let checker = Handoffs { without: Some(rule) }.checker().spawn_bfs().join();
        println!("without {rule:?}: {:?}", checker.assert_any_discovery(broken).into_actions());
    }
}
