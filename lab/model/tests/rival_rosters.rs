//! Rosters on two sides of a fork: a search, and the rule removed.

use larkspur_model::rival_rosters::{Bounds, YIELDS_ONLY_TO_DESCENDANTS};
use stateright::{Checker, HasDiscoveries, Model};

fn search(goes_by_version: bool) -> impl Checker<Bounds> {
    Bounds { steps: 6, goes_by_version }.checker().finish_when(HasDiscoveries::AnyFailures).spawn_bfs().join()
}

#[test]
fn no_roster_displaces_one_that_it_does_not_descend_from() {
    let checker = search(false);
    checker.assert_properties();
    println!("{} states", checker.unique_state_count());
}

#[test]
fn versions_alone_let_a_rival_displace_the_voters() {
    search(true).assert_any_discovery(YIELDS_ONLY_TO_DESCENDANTS);
}
