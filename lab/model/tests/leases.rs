//! Leases and receipts: searches, random runs beside the protocol's own code, and each rule removed in turn.

use larkspur_model::leases::*;
use stateright::{Checker, HasDiscoveries, Model};

/// The only intake, and server 1.
fn lone_intake() -> Bounds {
    Bounds::new(1, 1, &[(1, 0)])
}

/// Server 3 holds its lease from intake 0, which reaches intake 2 only as far as intake 1 answers for it.
fn line_of_intakes() -> Bounds {
    Bounds::new(3, 1, &[(0, 1), (1, 0), (1, 2), (2, 1), (3, 0)])
}

/// As `line_of_intakes`, with intake 2 cut off.
fn pair_of_intakes() -> Bounds {
    Bounds::new(3, 1, &[(0, 1), (1, 0), (3, 0)])
}

/// As `line_of_intakes`, with every link between the intakes.
fn triangle() -> Bounds {
    Bounds::new(3, 1, &[(0, 1), (1, 0), (1, 2), (2, 1), (0, 2), (2, 0), (3, 0)])
}

/// As `line_of_intakes`, but intake 0 has not yet been heard, and disks are slow.
fn late_intake() -> Bounds {
    Bounds { warm_links: vec![(1, 2), (2, 1), (3, 0)], slow_disks: true, ticks: 0, ..line_of_intakes() }
}

/// As `line_of_intakes`, and intake 0 may abstain in any report. It has not been heard yet, so nobody waits for it.
fn abstaining_intake() -> Bounds {
    Bounds { abstainers: vec![0], warm_links: vec![(1, 2), (2, 1), (3, 0)], ticks: 1, ..line_of_intakes() }
}

fn restarting(victims: &[u8], bounds: Bounds) -> Bounds {
    Bounds { restarts: 1, victims: victims.to_vec(), ..bounds }
}

fn within(messages: u8, bounds: Bounds) -> Bounds {
    Bounds { messages: Some(messages), ..bounds }
}

fn with_clock(clock: Clock, bounds: Bounds) -> Bounds {
    Bounds { clock, ..bounds }
}

/// Too short for a wait to end, which leaves room for more messages.
fn brief(bounds: Bounds) -> Bounds {
    Bounds { ticks: 1, ..bounds }
}

fn delaying(bounds: Bounds) -> Bounds {
    Bounds { lingering: 1, ..bounds }
}

/// As `pair_of_intakes`, and the server may turn to intake 1.
fn change_of_intake() -> Bounds {
    Bounds { links: vec![(0, 1), (1, 0), (3, 0), (3, 1)], ..pair_of_intakes() }
}

/// The server has asked both intakes all along.
fn two_intakes_at_once() -> Bounds {
    Bounds::new(3, 1, &change_of_intake().links)
}

fn between_servers_and_intakes() -> Vec<Bounds> {
    vec![
        lone_intake(),
        Bounds::new(1, 2, &[(1, 0), (2, 0)]),
        within(5, delaying(lone_intake())),
        within(4, delaying(restarting(&[0, 1], lone_intake()))),
        with_clock(Clock::Stops(0), lone_intake()),
        with_clock(Clock::Jumps(0), lone_intake()),
        with_clock(Clock::Jumps(1), lone_intake()),
        within(3, change_of_intake()),
        within(6, brief(change_of_intake())),
        within(6, brief(two_intakes_at_once())),
        within(4, brief(delaying(two_intakes_at_once()))),
        within(4, brief(restarting(&[0, 3], two_intakes_at_once()))),
    ]
}

fn among_intakes() -> Vec<Bounds> {
    vec![
        within(4, pair_of_intakes()),
        within(3, restarting(&[1], pair_of_intakes())),
        within(4, with_clock(Clock::Jumps(1), pair_of_intakes())),
        within(4, with_clock(Clock::Stops(0), pair_of_intakes())),
        late_intake(),
        within(6, abstaining_intake()),
        within(3, Bounds { abstainers: vec![0, 1], ..pair_of_intakes() }),
        within(4, brief(delaying(line_of_intakes()))),
        within(5, brief(restarting(&[0, 1], line_of_intakes()))),
        within(7, Bounds { ticks: 0, ..restarting(&[0, 1], triangle()) }),
    ]
}

fn search(all: Vec<Bounds>, more_messages: u8) {
    for mut bounds in all {
        bounds.messages = bounds.messages.map(|messages| messages + more_messages);
        let checker = bounds.checker().threads(4).finish_when(HasDiscoveries::AnyFailures).spawn_dfs().join();
        println!("{} states", checker.unique_state_count());
        checker.assert_properties();
    }
}

#[test]
fn every_order_between_servers_and_intakes_is_safe() {
    search(between_servers_and_intakes(), 0);
}

#[test]
fn every_order_among_intakes_is_safe() {
    search(among_intakes(), 0);
}

#[test]
#[ignore = "takes minutes"]
fn every_order_is_safe_with_one_more_message() {
    search([between_servers_and_intakes(), among_intakes()].concat(), 1);
}

fn everything(intakes: u8, seed: u64) -> Bounds {
    let nodes = intakes + 3;
    let pairs = (0..nodes).flat_map(|from| (0..nodes).map(move |to| (from, to)));
    let links: Vec<_> = pairs.filter(|&(from, to)| from != to && to < intakes).collect();
    let is_warm = |&&(from, to): &&(u8, u8)| from < intakes || to == from % intakes;
    let node = (seed / 3 % u64::from(nodes)) as u8;
    Bounds {
        warm_links: links.iter().filter(is_warm).copied().collect(),
        ticks: 200,
        lingering: 4,
        restarts: 4,
        victims: (0..nodes).collect(),
        clock: [Clock::Sound, Clock::Stops(node), Clock::Jumps(node)][seed as usize % 3],
        slow_disks: true,
        abstainers: (0..intakes).filter(|_| seed % 2 == 1).collect(),
        ..Bounds::new(intakes, 3, &links)
    }
}

fn sample_runs(runs: u64) {
    for intakes in [1, 3] {
        let mut fruitful = 0;
        for seed in 0..runs {
            let outcome = sample(&everything(intakes, seed), 400, seed);
            assert_eq!(outcome.broken, None, "{intakes} intakes, seed {seed}: {:?}", outcome.actions);
            fruitful += u64::from(outcome.was_done_while_serving);
        }
        println!("{intakes} intakes: in {fruitful} runs an edge served after a receipt said done");
        assert!(fruitful > runs / 5);
    }
}

#[test]
fn the_protocol_and_its_copy_agree_and_are_safe_in_random_runs() {
    sample_runs(3000);
}

#[test]
#[ignore = "takes minutes"]
fn many_more_random_runs() {
    sample_runs(100_000);
}

/// The run must break the invariant without the rule, and the protocol's own code must survive it.
fn assert_breaks(rule: Rule, invariant: &str, bounds: Bounds, actions: &[Action]) {
    assert_eq!(replay(&bounds, actions).broken, None, "the run is unsafe even with {rule:?}");
    assert_eq!(replay(&Bounds { without: Some(rule), ..bounds }, actions).broken, Some(invariant));
}

fn assert_needed(rule: Rule, invariant: &'static str, bounds: Bounds) {
    // The limit keeps a failure from filling the memory.
    let checker = Bounds { without: Some(rule), ..bounds.clone() }.checker().target_state_count(3_000_000);
    let checker = checker.finish_when(HasDiscoveries::AnyOf([invariant].into())).spawn_bfs().join();
    let actions = checker.assert_any_discovery(invariant).into_actions();
    println!("without {rule:?}: {actions:?}");
    assert_breaks(rule, invariant, bounds, &actions);
}

#[test]
fn each_rule_for_dating_a_lease_is_needed() {
    assert_needed(Rule::DatedByAsk, BOUNDED_STALENESS, delaying(lone_intake()));
    assert_needed(Rule::DemandMet, BOUNDED_STALENESS, lone_intake());
    assert_needed(Rule::AskCameFirst, BOUNDED_STALENESS, line_of_intakes());
    assert_needed(Rule::TiesProveNothing, BOUNDED_STALENESS, with_clock(Clock::Stops(0), line_of_intakes()));
    assert_needed(Rule::GrantsAuthentic, BOUNDED_STALENESS, lone_intake());
}

#[test]
fn each_rule_for_waiting_for_leaseholders_is_needed() {
    for rule in [Rule::HoldersCounted, Rule::FullWait, Rule::AsksAuthentic] {
        assert_needed(rule, DONE_IS_TRUE, lone_intake());
    }
    assert_needed(Rule::NewcomerDemand, DONE_IS_TRUE, Bounds { warm_links: Vec::new(), ..lone_intake() });
    assert_needed(Rule::Incarnations, DONE_IS_TRUE, delaying(restarting(&[1], lone_intake())));
    assert_needed(Rule::OwnNonce, DONE_IS_TRUE, delaying(restarting(&[1], lone_intake())));
}

#[test]
fn each_rule_for_ending_a_wait_early_is_needed() {
    assert_needed(Rule::SupersededByLater, DONE_IS_TRUE, lone_intake());
    assert_needed(Rule::EndsOnlyWithProof, DONE_IS_TRUE, restarting(&[1], lone_intake()));
    assert_needed(Rule::SaysOnlyAdopted, DONE_IS_TRUE, brief(change_of_intake()));
    assert_needed(Rule::LeaveWithoutHolders, DONE_IS_TRUE, brief(restarting(&[0], line_of_intakes())));
}

#[test]
fn each_rule_among_the_intakes_is_needed() {
    assert_needed(Rule::AskersCounted, DONE_IS_TRUE, line_of_intakes());
    assert_needed(Rule::AbstentionBinds, DONE_IS_TRUE, abstaining_intake());
    assert_needed(Rule::SameCircle, DONE_IS_TRUE, line_of_intakes());
    assert_needed(Rule::MajoritySettles, DONE_IS_TRUE, line_of_intakes());
    assert_needed(Rule::RecoveryGuard, DONE_IS_TRUE, restarting(&[1], line_of_intakes()));
    assert_needed(Rule::Witness, DONE_IS_TRUE, Bounds { clock: Clock::Jumps(1), ..line_of_intakes() });
    assert_needed(Rule::SettledIsSynced, DONE_IS_TRUE, late_intake());
}

/// Intake 2 alone has the purge while everyone keeps in touch, which takes too many messages to search.
#[test]
fn a_timer_that_starts_before_the_save_ends_before_the_leases() {
    let bounds = line_of_intakes();
    let sends = bounds.links.iter().map(|&(from, to)| Action::Send(from, to));
    let round: Vec<_> = [Action::Tick].into_iter().chain(sends.clone()).chain(sends).collect();
    let actions = [vec![Action::Receive(2)], round.repeat(4), vec![Action::Receive(1)]].concat();
    assert_breaks(Rule::TimerFromSave, DONE_IS_TRUE, bounds, &actions);
}
