//! Signed frames against a thief: a search, and each rule removed in turn.

use larkspur_model::signatures::{Bounds, NO_FORGERY_APPLIES, Rule};
use stateright::{Checker, HasDiscoveries, Model};

fn search(without: Option<Rule>) -> impl Checker<Bounds> {
    Bounds { frames: 4, waiting: 6, without }
        .checker()
        .finish_when(HasDiscoveries::AnyFailures)
        .spawn_bfs()
        .join()
}

#[test]
fn no_order_of_frames_chunks_and_signatures_gets_a_forgery_applied() {
    let checker = search(None);
    checker.assert_properties();
    println!("{} states", checker.unique_state_count());
}

#[test]
fn each_rule_is_needed() {
    use Rule::*;
    for rule in
        [Quarantine, IntakesKey, SignedHash, SignedNetwork, NamedHash, LinksLeadBack, OnlyTrueFramesName]
    {
        let run = search(Some(rule)).assert_any_discovery(NO_FORGERY_APPLIES);
        println!("without {rule:?}: {:?}", run.into_actions());
    }
}
