//! Leases and receipts: searches, random runs beside the protocol's own code, and each rule removed in turn.

use larkspur_model::leases::*;
use stateright::{Checker, HasDiscoveries, Model};

/// Intake 0, its head 1, and that head's member 2.
fn chain() -> Bounds {
    Bounds::new(1, 2, &[(1, 0), (2, 1)])
}

/// As `chain`, and the member may take over, with the former head as its member.
fn change_of_head() -> Bounds {
    Bounds { links: vec![(1, 0), (2, 1), (2, 0), (1, 2)], ..chain() }
}

/// Edge 3 holds its lease through intake 0, which reaches intake 2 only as far as intake 1 answers for it.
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

fn releasing(bounds: Bounds) -> Bounds {
    Bounds { releases: true, ..bounds }
}

/// As `chain`, and the member may turn to the intake.
fn two_grantors() -> Bounds {
    releasing(Bounds { links: vec![(1, 0), (2, 1), (2, 0)], ..chain() })
}

/// Head 3 has member 4 and a lease from intake 0, and may turn to intake 1.
fn moving_head() -> Bounds {
    let bounds = Bounds::new(3, 2, &[(0, 1), (1, 0), (3, 0), (4, 3)]);
    releasing(Bounds { links: [&bounds.links[..], &[(3, 1)]].concat(), term: 4, ..bounds })
}

fn among_edges() -> Vec<Bounds> {
    vec![
        chain(),
        within(3, delaying(chain())),
        within(3, change_of_head()),
        brief(change_of_head()),
        within(4, brief(restarting(&[1, 2], change_of_head()))),
        within(5, brief(delaying(restarting(&[1], chain())))),
        within(3, restarting(&[0, 1], chain())),
        within(4, with_clock(Clock::Stops(0), chain())),
        within(4, with_clock(Clock::Stops(1), chain())),
        within(4, with_clock(Clock::Leaps(1), chain())),
        within(2, two_grantors()),
        within(3, brief(delaying(two_grantors()))),
        within(4, brief(Bounds { term: 4, ..releasing(change_of_head()) })),
    ]
}

fn among_intakes() -> Vec<Bounds> {
    vec![
        within(4, pair_of_intakes()),
        within(4, restarting(&[1], pair_of_intakes())),
        within(4, with_clock(Clock::Leaps(1), pair_of_intakes())),
        within(4, with_clock(Clock::Stops(0), pair_of_intakes())),
        late_intake(),
        within(5, brief(moving_head())),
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
fn every_order_among_edges_is_safe() {
    search(among_edges(), 0);
}

#[test]
fn every_order_among_intakes_is_safe() {
    search(among_intakes(), 0);
}

#[test]
#[ignore = "takes minutes"]
fn every_order_is_safe_with_one_more_message() {
    search([among_edges(), among_intakes()].concat(), 1);
}

fn everything(intakes: u8, seed: u64) -> Bounds {
    let nodes = intakes + 3;
    let pairs = (0..nodes).flat_map(|from| (0..nodes).map(move |to| (from, to)));
    let links: Vec<_> = pairs.filter(|&(from, to)| from != to && (from >= intakes || to < intakes)).collect();
    let is_warm = |&&(from, to): &&(u8, u8)| from < intakes || to == from - 1;
    let node = (seed / 3 % u64::from(nodes)) as u8;
    Bounds {
        warm_links: links.iter().filter(is_warm).copied().collect(),
        ticks: 200,
        lingering: 4,
        restarts: 4,
        victims: (0..nodes).collect(),
        // A lone intake has no witness.
        clock: [Clock::Sound, Clock::Stops(node), Clock::Leaps(node.max(u8::from(intakes == 1)))]
            [seed as usize % 3],
        slow_disks: true,
        releases: true,
        term: 3 + (seed / 2 % 2) as u8,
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
    assert_needed(Rule::DatedByAsk, BOUNDED_STALENESS, Bounds { lingering: 1, ..chain() });
    assert_needed(Rule::DemandMet, BOUNDED_STALENESS, chain());
    for rule in [Rule::NoAges, Rule::TiesProveNothing] {
        assert_needed(rule, BOUNDED_STALENESS, Bounds { clock: Clock::Stops(0), ..line_of_intakes() });
    }
}

#[test]
fn each_rule_for_answering_for_leaseholders_is_needed() {
    assert_needed(Rule::HoldersCounted, DONE_IS_TRUE, chain());
    assert_needed(Rule::FullWait, DONE_IS_TRUE, chain());
    assert_needed(Rule::NewcomerDemand, DONE_IS_TRUE, Bounds { warm_links: vec![(1, 0)], ..chain() });
    assert_needed(Rule::Incarnations, DONE_IS_TRUE, restarting(&[1], chain()));
    assert_needed(Rule::LeaveWithoutHolders, DONE_IS_TRUE, restarting(&[1], chain()));
    assert_needed(
        Rule::OwnNonce,
        DONE_IS_TRUE,
        Bounds { lingering: 2, ..restarting(&[1], Bounds::new(1, 1, &[(1, 0)])) },
    );
    assert_needed(Rule::Witness, DONE_IS_TRUE, Bounds { clock: Clock::Leaps(1), ..chain() });
}

#[test]
fn each_rule_for_releasing_a_grantor_is_needed() {
    use Action::*;
    assert_needed(
        Rule::ReleaseNeedsSuccessor,
        DONE_IS_TRUE,
        releasing(Bounds::new(1, 2, &[(1, 0), (2, 1), (2, 0)])),
    );

    let reports = [Send(0, 1), Send(1, 0), Send(0, 1)];
    let moves = [Receive(0), Receive(1), Receive(3), Send(3, 1), Release(3, 1), Inform(3, 0)];
    let actions = [&[Inform(3, 1), Tick][..], &reports, &moves, &reports].concat();
    assert_breaks(Rule::ReleaseNeedsHolders, DONE_IS_TRUE, moving_head(), &actions);

    let answer_outlives_release = [Tick, Inform(2, 0), Tick, DelayAnswer(2, 0), Tick, Release(2, 1)];
    let actions = [&answer_outlives_release[..], &[Inform(2, 0), Receive(0), Deliver(0)]].concat();
    assert_breaks(Rule::ReleaseVoidsAnswers, DONE_IS_TRUE, delaying(two_grantors()), &actions);

    let returns_to_a_released_grantor =
        [Tick, Tick, Inform(2, 0), Tick, Release(2, 1), Send(2, 0), Receive(0)];
    assert_breaks(Rule::ReleaseIsOrdered, DONE_IS_TRUE, two_grantors(), &returns_to_a_released_grantor);
}

#[test]
fn each_rule_among_the_intakes_is_needed() {
    assert_needed(Rule::AskersCounted, DONE_IS_TRUE, line_of_intakes());
    assert_needed(Rule::SameCircle, DONE_IS_TRUE, line_of_intakes());
    assert_needed(Rule::MajoritySettles, DONE_IS_TRUE, line_of_intakes());
    assert_needed(Rule::RecoveryGuard, DONE_IS_TRUE, restarting(&[1], line_of_intakes()));
    assert_needed(Rule::Witness, DONE_IS_TRUE, Bounds { clock: Clock::Leaps(1), ..line_of_intakes() });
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
