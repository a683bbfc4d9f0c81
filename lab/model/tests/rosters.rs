//! Changes of voters: searches, and each rule removed in turn.

use larkspur_model::rosters::{Bounds, CONFIRMATION_IS_TRUE, DONE_IS_TRUE, Rule};
use stateright::{Checker, HasDiscoveries, Model};

const GROWTH: &[&[u8]] = &[&[0, 1, 2], &[0, 1, 2, 3], &[0, 1, 2, 3, 4]];
const SHRINKING: &[&[u8]] = &[&[0, 1, 2, 3, 4], &[0, 1, 2, 3], &[0, 1, 2]];
const ONE_MOVE: &[&[u8]] = &[&[0, 1, 2], &[0, 1, 2, 3], &[1, 2, 3]];
const TWO_MOVES: &[&[u8]] = &[&[0, 1, 2], &[0, 1, 2, 3], &[1, 2, 3], &[1, 2, 3, 4], &[2, 3, 4]];

fn search(rosters: &'static [&'static [u8]], wipes: u8) {
    let checker = Bounds { rosters, wipes, without: None }.checker();
    let checker = checker.finish_when(HasDiscoveries::AnyFailures).spawn_dfs().join();
    checker.assert_properties();
    println!("{rosters:?} with {wipes} wipes: {} states", checker.unique_state_count());
}

#[track_caller]
fn breaks(invariant: &'static str, bounds: Bounds) {
    let (checker, wanted) = (bounds.clone().checker(), HasDiscoveries::AnyOf([invariant].into()));
    let run = checker.finish_when(wanted).spawn_bfs().join().assert_any_discovery(invariant).into_actions();
    println!("{bounds:?}: {run:?}");
}

#[test]
fn three_grow_to_five() {
    search(GROWTH, 0);
}

#[test]
fn five_shrink_to_three() {
    search(SHRINKING, 0);
}

#[test]
fn one_of_three_moves() {
    search(ONE_MOVE, 1);
}

#[test]
fn an_only_intake_moves_twice() {
    search(&[&[0], &[0, 1], &[1], &[1, 2], &[2]], 1);
}

#[test]
fn an_intake_leaves_and_returns() {
    search(&[&[0, 1, 2], &[0, 1], &[0, 1, 2], &[1, 2]], 2);
}

#[test]
#[ignore = "wider"]
fn with_more_wipes_or_more_moves() {
    for (rosters, wipes) in [(GROWTH, 1), (SHRINKING, 1), (ONE_MOVE, 2), (TWO_MOVES, 0)] {
        search(rosters, wipes);
    }
}

#[test]
fn each_rule_is_needed() {
    use Rule::*;
    // These are the bounds of searches that pass with every rule.
    let without = |rule| Bounds { rosters: GROWTH, wipes: 0, without: Some(rule) };
    for rule in [OnlyVoters, SameVoters, VotersOnDisk, MajorityCaughtUp, CatchingUp] {
        breaks(CONFIRMATION_IS_TRUE, without(rule));
    }
    breaks(CONFIRMATION_IS_TRUE, Bounds { rosters: ONE_MOVE, wipes: 1, without: Some(SoundDisks) });
    breaks(DONE_IS_TRUE, without(LeasesRunOut));
}

#[test]
fn two_voters_cannot_change_at_once() {
    for rosters in [const { &[GROWTH[0], GROWTH[2]] }, const { &[ONE_MOVE[0], ONE_MOVE[2]] }] {
        breaks(CONFIRMATION_IS_TRUE, Bounds { rosters, wipes: 0, without: None });
    }
}
