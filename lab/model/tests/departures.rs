//! Origin leases that end early: searches, and each rule removed in turn.

use larkspur_model::departures::{Bounds, DONE_IS_TRUE, Rule};
use stateright::{Checker, HasDiscoveries, Model};

#[test]
fn done_is_true_unless_an_operators_word_is_wrong() {
    for is_restored in [false, true] {
        Bounds { is_restored, without: None }.checker().spawn_dfs().join().assert_properties();
    }
}

#[test]
fn each_rule_is_needed() {
    use Rule::*;
    let cases = [
        (false, &[GoodbyeNeedsProof, GoodbyeAfterLeaseIsReplaced, NoLeaseAfterGoodbye, NoteEndsGivingUp][..]),
        (true, &[ListedBecomeHolders, RestoreHoldsEveryone, HoldLastsUntilRelease]),
        (false, &[LongStopEndsBorrowing]),
    ];
    for (is_restored, rules) in cases {
        for &rule in rules {
            let checker = Bounds { is_restored, without: Some(rule) }.checker();
            let checker = checker.finish_when(HasDiscoveries::AnyFailures).spawn_bfs().join();
            println!("without {rule:?}: {:?}", checker.assert_any_discovery(DONE_IS_TRUE).into_actions());
        }
    }
}
