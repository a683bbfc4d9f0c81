//! Rosters on two sides of a fork: searches, and each rule removed.

use larkspur_model::rival_rosters::{Bounds, YIELDS_ONLY_TO_DESCENDANTS};
use stateright::{Checker, HasDiscoveries, Model};

const FEW_CHANGES: Bounds =
    Bounds { steps: 6, goes_by_version: false, churns: false, presumes_descent: false };
const MANY_CHANGES: Bounds = Bounds { steps: 4, churns: true, ..FEW_CHANGES };

fn search(bounds: Bounds) -> impl Checker<Bounds> {
    bounds.checker().finish_when(HasDiscoveries::AnyFailures).spawn_bfs().join()
}

#[test]
fn no_roster_displaces_one_that_it_does_not_descend_from() {
    for bounds in [FEW_CHANGES, MANY_CHANGES] {
        let checker = search(bounds);
        checker.assert_properties();
        println!("{} states", checker.unique_state_count());
    }
}

#[test]
fn versions_alone_let_a_rival_displace_the_voters() {
    search(Bounds { goes_by_version: true, ..FEW_CHANGES }).assert_any_discovery(YIELDS_ONLY_TO_DESCENDANTS);
}

#[test]
fn presumed_descent_lets_a_rival_displace_the_voters() {
    search(Bounds { presumes_descent: true, ..MANY_CHANGES })
        .assert_any_discovery(YIELDS_ONLY_TO_DESCENDANTS);
}
