//! Switches between observing and enforcing: a search, and each rule removed in turn.

use larkspur_model::observing::{Bounds, RECEIPT_IS_TRUE, Rule};
use stateright::{Checker, HasDiscoveries, Model};

fn search(without: Option<Rule>) -> impl Checker<Bounds> {
    Bounds { without }.checker().finish_when(HasDiscoveries::AnyFailures).spawn_bfs().join()
}

#[test]
fn no_switch_makes_a_receipt_false() {
    let checker = search(None);
    checker.assert_properties();
    println!("{} states", checker.unique_state_count());
}

#[test]
fn each_rule_is_needed() {
    use Rule::*;
    for rule in [
        RenewalKeepsDates,
        NoticeFirst,
        HoldsDemand,
        OlderCopiesObey,
        RemembersEnforcing,
        EnforcesFirst,
        GapNeedsFullAsk,
        TakesOthersCount,
        AbsenceEndsStamps,
        StampsShowEnforcing,
    ] {
        let run = search(Some(rule)).assert_any_discovery(RECEIPT_IS_TRUE);
        println!("without {rule:?}: {:?}", run.into_actions());
    }
}
