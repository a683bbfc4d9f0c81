//! Demands to a shield across forks: a search, and each rule removed in turn.

use larkspur_model::shields::{Bounds, DEMAND_IS_TRUE, Rule};
use stateright::{Checker, HasDiscoveries, Model};

fn search(without: Option<Rule>) -> impl Checker<Bounds> {
    Bounds { frames: 5, without }.checker().finish_when(HasDiscoveries::AnyFailures).spawn_bfs().join()
}

#[test]
fn no_fork_lets_a_shield_meet_a_demand_without_its_purges() {
    let checker = search(None);
    checker.assert_properties();
    println!("{} states", checker.unique_state_count());
}

#[test]
fn each_rule_is_needed() {
    for rule in [Rule::SameBranch, Rule::NamedEpochs] {
        let run = search(Some(rule)).assert_any_discovery(DEMAND_IS_TRUE);
        println!("without {rule:?}: {:?}", run.into_actions());
    }
}
