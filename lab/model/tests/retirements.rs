//! A retired server that is heard again: the search, and each rule removed in turn.

use larkspur_model::retirements::{Bounds, HEARD_IS_AWAITED, Rule};
use stateright::{Checker, HasDiscoveries, Model};

#[test]
fn a_server_that_is_heard_again_is_waited_for_again() {
    let checker = Bounds { without: None }.checker().spawn_dfs().join();
    println!("{} states", checker.unique_state_count());
    checker.assert_properties();
}

#[test]
fn each_rule_is_needed() {
    use Rule::*;
    for rule in [
        AskEndsRetirement,
        AskVoidsOperatorsWord,
        WordCoversLastAsk,
        UndatedTakesNoWord,
        UndatedGivesNoWord,
        SilenceEndsNothing,
    ] {
        let checker = Bounds { without: Some(rule) }.checker();
        let checker = checker.finish_when(HasDiscoveries::AnyFailures).spawn_bfs().join();
        println!("without {rule:?}: {:?}", checker.assert_any_discovery(HEARD_IS_AWAITED).into_actions());
    }
}
