//! Intakes are added, removed and moved while the network runs.

mod former;
mod rivals;

use std::collections::BTreeMap;

use larkspur_protocol::{IntakeState, Roster, RosterChange, RosterRefusal, Standing, Voters};
use larkspur_types::{STALENESS_BOUND, lease_wait};

use crate::clocks::assert_dated_despite_the_split;
use crate::network::{Disk, Net, NodeId, address, kind, ms, secs};

/// The protocol makes no table's first version by itself.
fn network(intakes: usize) -> Net {
    let mut net = Net::new(intakes);
    net.acknowledged_change(0, b"a");
    net
}

fn roster(net: &Net, node: NodeId) -> Roster {
    net.status(node).roster
}

fn standing(net: &Net, node: NodeId, city: &str) -> Option<Standing> {
    roster(net, node).find(city).map(|(_, member)| member.standing)
}

fn removal(city: &str) -> RosterChange {
    RosterChange::Remove { city: city.into() }
}

fn ask(net: &mut Net, at: NodeId, change: RosterChange) -> Result<(), RosterRefusal> {
    net.with_intake(at, |intake, now, _| intake.change_roster(now, change))
}

/// Asks until the city has that standing. Every purge meanwhile must be acknowledged.
#[track_caller]
fn change(net: &mut Net, at: NodeId, change: RosterChange, city: &str, wanted: Standing) {
    let deadline = net.now() + secs(12);
    while standing(net, at, city) != Some(wanted) {
        assert!(net.now() < deadline, "{city} is {:?}", standing(net, at, city));
        ask(net, at, change.clone()).unwrap();
        net.acknowledged_purge(at);
        net.run(ms(20));
    }
}

/// Lists the next machine, and starts it.
#[track_caller]
fn start_adding(net: &mut Net, at: NodeId, city: &str) -> (NodeId, RosterChange) {
    let addition = RosterChange::Add { city: city.into(), address: address(net.ids().end) };
    change(net, at, addition.clone(), city, Standing::Joining);
    (net.add_newcomer(roster(net, at).find(city).unwrap().0, city, at), addition)
}

#[track_caller]
pub fn add(net: &mut Net, at: NodeId, city: &str) -> NodeId {
    let (node, addition) = start_adding(net, at, city);
    change(net, at, addition, city, Standing::Voting);
    node
}

#[track_caller]
pub fn remove(net: &mut Net, at: NodeId, node: NodeId) {
    let city = net[node].config.city.name.clone();
    change(net, at, removal(&city), &city, Standing::Leaving);
    net.stop_intake(node);
    change(net, at, removal(&city), &city, Standing::Removed);
}

#[track_caller]
fn has_quick_receipts(net: &mut Net, intake: NodeId) {
    let purge = net.acknowledged_purge(intake);
    net.run_until(secs(1), |net| net.is_done(purge));
}

#[test]
fn three_grow_to_five_of_which_two_may_then_die() {
    let mut net = network(3);
    let servers = [net.add_city::<3>("north"), net.add_city("south")].concat();
    let added = ["oslo", "dakar"].map(|city| add(&mut net, 0, city));
    added.into_iter().for_each(|intake| has_quick_receipts(&mut net, intake));
    [0, 1].into_iter().for_each(|intake| net.crash(intake));
    net.acknowledged_change(added[1], b"b");
    let purge = net.acknowledged_purge(added[0]);
    net.run_while(secs(10), |net| servers.iter().all(|&server| net.is_serving(server)));
    assert!(net.is_done(purge) && servers.iter().all(|&server| net[server].host.last_resorts().is_empty()));
}

#[test]
fn every_intake_moves_and_then_all_restart_with_no_cache_emptied() {
    for intakes in [1, 3] {
        let mut net = network(intakes);
        let [head, member] = net.add_city("north");
        let mut moved = Vec::new();
        for old in 0..intakes {
            let new = add(&mut net, old, &format!("city-{old}"));
            remove(&mut net, new, old);
            has_quick_receipts(&mut net, new);
            moved.push(new);
        }
        moved.iter().for_each(|&intake| net.restart(intake));
        net.settle();
        let purge = net.acknowledged_purge(moved[0]);
        net.run_until(secs(11), |net| net.is_done(purge));
        assert!([head, member].iter().all(|&server| net[server].host.last_resorts().is_empty()));

        // A new server needs one name, and of any intake.
        let fresh = net.add_server("south");
        let config = &mut net[fresh].config;
        config.roster = Roster::founding([("somewhere".into(), address(moved[0]))]);
        config.intakes = config.roster.addresses();
        net.restart(fresh);
        net.run_until(secs(3), |net| net.is_serving(fresh));
    }
}

#[test]
fn a_newcomer_has_no_vote_until_it_has_caught_up() {
    let mut net = network(3);
    net.run_with_purges(secs(1), 1, ms(10));
    let (newcomer, _) = start_adding(&mut net, 0, "oslo");
    net[newcomer].host.disk.is_held = true;
    net.crash(2);
    net.run_while(secs(5), |net| standing(net, 0, "oslo") == Some(Standing::Joining));
    net.acknowledged_purge(0);
    net.restart(2);
    net[newcomer].host.disk.is_held = false;
    net.run_until(secs(5), |net| standing(net, 0, "oslo") == Some(Standing::Voting));
    assert!(net[newcomer].host.disk.frames.iter().filter(|frame| frame.stream == 1).count() >= 100);
}

#[test]
fn an_intake_that_does_not_vote_makes_up_no_majority() {
    let mut net = network(3);
    change(&mut net, 0, removal("intake-2"), "intake-2", Standing::Leaving);
    net.run(ms(200));
    net.acknowledged_purge(2);
    net.crash(1);
    let purges = [net.submit(0, 1), net.submit(2, 1)];
    net.run(secs(3));
    assert!(purges.iter().all(|&purge| matches!(net.outcome(purge), Some(Err(_)))));
}

#[test]
fn the_voters_change_again_only_when_the_leases_from_before_have_run_out() {
    let mut net = network(5);
    change(&mut net, 0, removal("intake-4"), "intake-4", Standing::Leaving);
    let began = net.now();
    change(&mut net, 0, removal("intake-3"), "intake-3", Standing::Leaving);
    assert!(net.now() - began > lease_wait(STALENESS_BOUND));
}

#[test]
fn a_purge_that_the_leavers_saved_outlives_them() {
    let mut net = network(5);
    let [server] = net.add_city("north");
    net.isolate(&[0, 1, server]);
    let purge = net.acknowledged_purge(4);
    net.heal();
    net.isolate(&[server]);
    net.run(ms(200));
    for leaver in [4, 3, 2] {
        remove(&mut net, 0, leaver);
    }
    [0, 1].into_iter().for_each(|intake| net.restart(intake));
    net.heal();
    net.settle();
    assert!(!net.lacks(server, purge) && net[server].host.last_resorts().is_empty());
}

#[test]
fn intakes_that_slept_through_the_changes_make_no_majority_of_their_own() {
    let mut net = network(3);
    net.crash(2);
    let added = ["oslo", "dakar", "lima"].map(|city| add(&mut net, 0, city));
    remove(&mut net, added[0], 1);
    // Its disk lists it still, and so does that of the one that slept.
    net.isolate(&[1, 2]);
    [1, 2].into_iter().for_each(|intake| net.restart(intake));
    net.run_while(secs(45), |net| [1, 2].iter().all(|&intake| net.state(intake) != IntakeState::Accepting));
    net.heal();
    net.run_until(secs(5), |net| {
        net.state(1) == IntakeState::Unlisted && net.state(2) == IntakeState::Accepting
    });
}

#[test]
fn a_wiped_intake_learns_the_roster_again_whatever_its_config_says() {
    let mut net = network(3);
    let added = ["oslo", "dakar"].map(|city| add(&mut net, 0, city));
    for intake in [1, added[1]] {
        net[intake].host.disk = Disk::empty(net[intake].config.intakes.len());
        net.restart(intake);
    }
    net.settle();
    assert!([1, added[1]].iter().all(|&intake| roster(&net, intake) == roster(&net, 0)));
}

#[test]
fn one_of_the_first_intakes_can_be_replaced_by_a_machine_that_knows_only_its_index() {
    let mut net = Net::new(3);
    net.run(ms(100));
    net.crash(1);
    // Even while no other has recovered.
    [0, 2].into_iter().for_each(|intake| net.restart(intake));
    let successor = net.add_newcomer(1, "intake-1", 0);
    net.settle();
    [0, 2, successor].into_iter().for_each(|intake| net.restart(intake));
    net.settle();
    net.acknowledged_purge(successor);

    // So can its config, on the disk that it has.
    let config = &mut net[0].config;
    (config.roster, config.seeds) = (Roster::unknown(0), vec![address(2)]);
    config.intakes = config.roster.addresses();
    net.restart(0);
    net.settle();
}

#[test]
fn intakes_that_are_all_wiped_learn_the_roster_from_a_server() {
    let mut net = network(3);
    let [server] = net.add_city("north");
    let added = add(&mut net, 1, "oslo");
    remove(&mut net, 1, 0);
    net.run(secs(1));
    // The table is lost, and so the promises do not hold.
    net.checks_promises = false;
    for intake in [1, 2, added] {
        net[intake].host.disk = Disk::empty(net[intake].config.intakes.len());
        net.restart(intake);
    }
    net.run_until(secs(10), |net| [1, 2, added].iter().all(|&it| net.state(it) == IntakeState::Accepting));
    net.acknowledged_change(1, b"b");
    net.run_until(secs(10), |net| net.is_serving(server));
    add(&mut net, 1, "dakar");
    assert_eq!(roster(&net, 1).voters().count(), 4);
}

#[test]
fn a_removal_that_would_leave_no_working_majority_is_refused_and_a_dead_intake_can_be_removed() {
    let mut net = network(3);
    net.crash(2);
    net.run(secs(2));
    assert_eq!(ask(&mut net, 0, removal("intake-1")), Err(RosterRefusal::TooFewUp));
    assert_eq!(ask(&mut net, 0, removal("atlantis")), Err(RosterRefusal::NoSuchCity("atlantis".into())));
    change(&mut net, 0, removal("intake-2"), "intake-2", Standing::Removed);
    remove(&mut net, 0, 1);
    assert_eq!(ask(&mut net, 0, removal("intake-0")), Err(RosterRefusal::TooFewUp));
    let back = add(&mut net, 0, "intake-2");
    assert_eq!(roster(&net, back).members.len(), 3);
}

#[test]
fn an_intake_that_is_added_after_a_sweep_costs_no_copy() {
    let mut net = network(3);
    let ([server], [away]) = (net.add_city("north"), net.add_city("south"));
    net.crash(2);
    net.restart(0);
    net.run(secs(25));
    net.restart(2);
    net.settle();
    let bookmark = net[away].server().unwrap().bookmark();
    net[away].is_paused = true;
    let added = add(&mut net, 0, "oslo");
    let purge = net.acknowledged_purge(added);
    net.resume(away, bookmark);
    net.run(secs(5));
    assert!([server, away].iter().all(|&server| net.is_serving(server) && !net.lacks(server, purge)));
    assert_eq!([server, away].map(|server| net[server].host.last_resorts()), [vec![], vec![]]);
}

#[test]
fn a_replaced_machines_address_is_recorded_and_a_config_can_still_name_another() {
    let mut net = network(3);
    let mut successors = Vec::new();
    for old in 0..3 {
        net.crash(old);
        let new = net.add_intake(old);
        net[new].config.seeds = successors.iter().copied().map(address).collect();
        net.restart(new);
        net.run_until(secs(10), |net| {
            roster(net, new).members[old].address == address(new) && roster(net, new).version > 0
        });
        net.settle();
        successors.push(new);
    }
    successors.iter().for_each(|&intake| net.restart(intake));
    net.settle();

    // All move at once with their disks, so only the configs know where to.
    successors.iter().for_each(|&intake| net.crash(intake));
    let moved = [0, 1, 2].map(|index| net.add_intake(index));
    for (index, intake) in moved.into_iter().enumerate() {
        net.crash(intake);
        net[intake].host.disk = net[successors[index]].host.disk.clone();
        net[intake].config.seeds = moved.map(address).into();
        net.restart(intake);
    }
    net.settle();
    net.run_until(secs(3), |net| roster(net, moved[0]).addresses() == moved.map(address));
}

/// Operators at every intake ask for rival changes, to the roster and the table, while the network splits and intakes
/// restart. The network checks the promises at every step.
fn muddle(seed: u64) {
    let (mut net, mut rng) = (network(3), fastrand::Rng::with_seed(seed));
    net.step = ms(2);
    let [server] = net.add_city("north");
    let mut intakes = vec![0, 1, 2];
    for city in ["a", "b", "c"] {
        let (node, _) = start_adding(&mut net, 0, city);
        intakes.push(node);
    }
    let mut chosen = BTreeMap::new();
    for _ in 0..600 {
        let [one, other] = [(); 2].map(|()| intakes[rng.usize(..intakes.len())]);
        let city = net[other].config.city.name.clone();
        match rng.u8(..100) {
            0..2 => net.isolate(&Vec::from_iter(net.ids().filter(|_| rng.u8(..3) == 0))),
            2..4 => net.cut_one_way(one, other),
            4..10 => net.heal(),
            10 => net.restart(one),
            11..20 => _ = ask(&mut net, one, RosterChange::Remove { city }),
            20..40 => _ = ask(&mut net, one, RosterChange::Add { city, address: address(other) }),
            40..60 => _ = net.propose(one, b"b"),
            _ => _ = net.submit(one, 1),
        }
        // An intake that is leaving stops for long enough to be removed.
        net[other].is_paused = standing(&net, one, &net[other].config.city.name) == Some(Standing::Leaving);
        net.run(ms(rng.u64(..300)));
        for roster in net.ids().map(|node| roster(&net, node)).filter(|roster| roster.version > 0) {
            assert_eq!(*chosen.entry(roster.version).or_insert(roster.clone()), roster, "seed {seed}");
        }
    }
    let voters = Vec::from_iter(chosen.values().map(|roster| roster.voters()));
    let differences =
        |[old, new]: &[Voters; 2]| (0..6).filter(|&it| old.contains(it) != new.contains(it)).count();
    assert!(voters.array_windows().all(|pair| differences(pair) <= 1), "seed {seed}: {voters:?}");

    net.heal();
    intakes.iter().for_each(|&intake| net[intake].is_paused = false);
    let is_working = |net: &Net, &intake: &NodeId| {
        matches!(net.state(intake), IntakeState::Accepting | IntakeState::Unlisted)
    };
    net.run_until(secs(30), |net| {
        net.is_serving(server) && intakes.iter().all(|intake| is_working(net, intake))
    });
}

#[test]
fn rival_changes_amid_splits_and_restarts_keep_every_promise() {
    (0..10).for_each(muddle);
}

#[test]
#[ignore = "takes minutes"]
fn rival_changes_keep_every_promise_in_many_more_seeds() {
    (10..400).for_each(muddle);
}

#[test]
fn a_change_goes_through_whoever_crashes_at_whatever_moment() {
    for (victims, after_ms) in [&[0][..], &[1], &[3], &[0, 1, 2, 3]]
        .into_iter()
        .flat_map(|it| (0..12).map(move |step| (it, step * 60)))
    {
        let mut net = network(3);
        let (newcomer, _) = start_adding(&mut net, 0, "oslo");
        let [server] = [net.add_server("north")];
        let purges = net.run_with_purges(ms(after_ms), 1, ms(20));
        victims.iter().for_each(|&victim| net.restart(victim));
        net.run_until(secs(10), |net| {
            net.ids().all(|node| standing(net, node, "oslo") == Some(Standing::Voting))
        });
        net.settle();
        net.acknowledged_purge(newcomer);
        let is_lost = |&purge: &_| matches!(net.outcome(purge), Some(Ok(_))) && net.lacks(server, purge);
        assert!(!purges.iter().any(is_lost) && net[server].host.last_resorts().is_empty());
    }
}

#[test]
fn an_intake_that_was_added_in_a_split_has_its_late_purges_dated() {
    let mut net = network(3);
    let [server] = net.add_city("north");
    net.isolate(&[server]);
    let added = add(&mut net, 0, "new");
    net.isolate(&[server]);
    net.run_until(secs(5), |net| net.state(added) == IntakeState::Accepting);
    net.run(secs(1));
    assert_dated_despite_the_split(&mut net, server, added, secs(1));
}

#[test]
fn an_intake_that_is_given_its_index_restarts_from_its_own_log() {
    let mut net = network(1);
    net.run(secs(1));
    let config = &mut net[0].config;
    config.roster = Roster::unknown(0);
    config.intakes = config.roster.addresses();
    net.restart(0);
    net.settle();
}

#[test]
fn a_server_that_remembers_other_intakes_follows_a_restored_network_and_stops_none() {
    let mut net = network(3);
    let [server] = net.add_city("north");
    let added = add(&mut net, 0, "oslo");
    net.run(secs(1));
    let remembered = net.status(server);
    net.ids().for_each(|node| net.crash(node));
    net.run(ms(100));
    net.forget_network();
    for intake in 0..3 {
        net[intake].host.disk = Disk::empty(3);
        net.restart(intake);
    }
    net.settle();
    net.restart(server);
    let now = net[server].now();
    net[server].server_mut().unwrap().recall_roster(
        now,
        remembered.network,
        remembered.signed_roster.unwrap(),
    );
    assert!(roster(&net, server).has(added as u8 - 1));
    net.settle();
    assert!([0, 1, 2, server].into_iter().all(|node| roster(&net, node).members.len() == 3));
}

#[test]
fn an_intake_with_a_full_disk_is_neither_up_for_a_removal_nor_part_of_a_majority() {
    let mut net = network(3);
    net[2].host.disk.is_held = true;
    net.run(secs(1));
    net.with_intake(2, |intake, _, _| intake.handle_disk_full());
    net.run(ms(100));
    assert_eq!(ask(&mut net, 0, removal("intake-1")), Err(RosterRefusal::TooFewUp));
    net.crash(1);
    net.run_until(secs(2), |net| net.state(0) == IntakeState::NoMajority);
    net[2].host.disk.is_held = false;
    net.settle();
}

#[test]
fn an_intake_that_missed_a_recorded_replacement_goes_on_with_it() {
    let mut net = network(5);
    [0, 4].into_iter().for_each(|intake| net.crash(intake));
    let successor = net.add_intake(0);
    net.run_until(secs(10), |net| roster(net, 1).members[0].address == address(successor));
    net.run(secs(1));
    for (one, other) in [(successor, 1), (successor, 4), (1, 4)] {
        net.set_delay(one, other, ms(60));
    }
    [2, 3].into_iter().for_each(|intake| net.crash(intake));
    net.restart(successor);
    net.run(secs(3));
    // It hears the successor before it has the roster that names it.
    let until = net.now() + ms(500);
    net.drop_if(move |packet| packet.to == 4 && packet.kind() != kind::REPORT && packet.sent < until);
    net.restart(4);
    net.run_until(secs(25), |net| net.state(4) == IntakeState::Accepting);
}

/// Intakes 1 and 2 are moved. Their old machines then start from earlier copies, cut off with the server that is returned.
fn revive_former_voters(net: &mut Net) -> NodeId {
    net.run(secs(1));
    let copies = [1, 2].map(|intake| net[intake].host.disk.clone());
    add(net, 0, "oslo");
    add(net, 0, "madrid");
    for old in ["intake-1", "intake-2"] {
        change(net, 0, removal(old), old, Standing::Leaving);
    }
    (1..3).for_each(|old| net.crash(old));
    net.run_until(secs(5), |net| standing(net, 0, "intake-2") == Some(Standing::Removed));
    net.checks_promises = false;
    // Until nothing is left on the wire.
    net.isolate(&[1, 2]);
    net.run(ms(100));
    for (old, copy) in (1..).zip(copies) {
        net[old].host.disk = copy;
        net.restart(old);
    }
    let server = net.add_server("south");
    net.heal();
    net.isolate(&[1, 2, server]);
    net.run(secs(10));
    server
}

#[test]
fn snapshots_of_former_voters_serve_only_a_new_server_and_only_until_the_heal() {
    let mut net = network(3);
    let [north] = net.add_city("north");
    let server = revive_former_voters(&mut net);
    // They cannot tell this from a power cut.
    assert!(net.is_serving(server) && net.intake_status(1).is_table_frozen);
    let (theirs, purge) = (net.acknowledged_purge(1), net.acknowledged_purge(0));
    net.heal();
    net.run_until(secs(3), |net| (1..3).all(|old| net.state(old) == IntakeState::Unlisted));
    net.run_while(secs(10), |net| net.is_serving(north));
    assert!(net.is_serving(server) && net.has_applied(server, purge) && net.has_applied(north, theirs));
    // No present intake takes their branch, so the server that has counted on it begins again.
    assert_eq!([north, server].map(|server| net[server].host.last_resorts().len()), [0, 1]);
}

/// The heal comes long after the push, which would otherwise carry the frames across by chance.
#[test]
fn purges_that_former_voters_have_acknowledged_reach_the_present_network_at_the_heal() {
    let faults: [fn(&mut Net); 3] =
        [|_| (), |net| net.crash(1), |net| (1..3).for_each(|old| net.restart(old))];
    for fault in faults {
        let mut net = network(3);
        let [north] = net.add_city("north");
        let shared = net.acknowledged_purge(1);
        revive_former_voters(&mut net);
        let (theirs, twice) = (net.run_with_purges(secs(2), 1, ms(3)), 1 << 50);
        let purge = larkspur_types::Purge::from_bytes(u64::to_le_bytes(twice));
        net.with_intake(1, |intake, _, host| intake.submit_twice(twice, 0, &[purge], 20, host));
        net.run(secs(11));
        assert!(theirs.iter().chain([&twice]).all(|&it| net.outcome(it).unwrap().is_ok()));
        fault(&mut net);
        net.heal();
        let times = |net: &Net, number: u64| {
            let purges = net[north].host.applied().flat_map(|frame| frame.purges());
            purges.filter(|purge| purge.to_bytes() == number.to_le_bytes()).count()
        };
        let is_over = |net: &Net, old: NodeId| {
            net[old].intake().is_none_or(|it| it.standing() == Standing::Removed && !it.owes_handoff())
        };
        net.run_until(secs(8), |net| (1..3).all(|old| is_over(net, old)));
        (1..3).for_each(|old| net.crash(old));
        net.run(secs(1));
        assert!(theirs.iter().all(|&purge| net.has_applied(north, purge)));
        let first = times(&net, twice);
        net.run_until(secs(30), |net| times(net, twice) > first);
        assert_eq!(times(&net, shared), 1);
    }
}

#[test]
#[should_panic(expected = "the cache is emptied")]
fn known_issue_a_server_that_snapshots_of_former_voters_have_served_empties_its_cache() {
    let mut net = network(3);
    net.add_city::<1>("north");
    let server = revive_former_voters(&mut net);
    [1, 0].into_iter().for_each(|intake| _ = net.acknowledged_purge(intake));
    net.heal();
    net.run(secs(13));
    assert_eq!(net[server].host.last_resorts(), [], "the cache is emptied");
}

#[test]
fn a_restore_to_the_first_intakes_does_not_wait_for_one_that_only_the_servers_remember() {
    let mut net = network(3);
    let [server] = net.add_city("north");
    let added = add(&mut net, 0, "oslo");
    net.run(secs(1));
    [0, 1, 2, added].into_iter().for_each(|intake| net.crash(intake));
    net.run(ms(100));
    net.forget_network();
    for intake in 0..3 {
        net[intake].host.disk = Disk::empty(3);
        net.restart(intake);
    }
    net.run_until(secs(12), |net| net.state(0) == IntakeState::Accepting);
    net.run_until(secs(3), |net| net.is_serving(server));
}

#[test]
fn intakes_that_have_an_index_and_have_lost_their_logs_find_the_roster() {
    for has_grown in [true, false] {
        let mut net = network(3);
        let mut intakes = vec![0, 1, 2];
        match has_grown {
            true => intakes.push(add(&mut net, 0, "oslo")),
            false => _ = net.add_city::<1>("north"),
        }
        net.run(secs(1));
        intakes.iter().for_each(|&intake| net.crash(intake));
        net.run(ms(100));
        net.forget_network();
        for (index, &intake) in (0..).zip(&intakes) {
            let machine = &mut net[intake];
            machine.config.roster = Roster::unknown(index);
            machine.config.intakes = machine.config.roster.addresses();
            let table = std::mem::take(&mut machine.host.disk.table);
            machine.host.disk = Disk::empty(usize::from(index) + 1);
            machine.host.disk.table = table;
            net.restart(intake);
        }
        net.settle();
    }
}

/// Every intake dies, and the first three start on empty disks at once. Returns the server.
fn restore_after_a_move(net: &mut Net, keeps_index: bool) -> NodeId {
    let [server] = net.add_city("north");
    let added = add(net, 0, "oslo");
    remove(net, 0, 2);
    net.run(secs(1));
    [0, 1, added].into_iter().for_each(|intake| net.crash(intake));
    net.run(ms(100));
    net.forget_network();
    for intake in if keeps_index { [0, 1, added] } else { [0, 1, 2] } {
        let machine = &mut net[intake];
        let index = machine.intake_config.unwrap().index;
        if keeps_index {
            machine.config.roster = Roster::unknown(index);
            machine.config.intakes = machine.config.roster.addresses();
            machine.config.seeds = vec![address(server)];
        }
        machine.host.disk = Disk::empty(machine.config.intakes.len());
        net.restart(intake);
    }
    server
}

#[test]
fn a_restore_to_intakes_of_which_one_was_removed_does_not_go_by_a_lease_from_the_lost_ones() {
    let mut net = network(3);
    let server = restore_after_a_move(&mut net, false);
    net.run_until(secs(12), |net| (0..3).all(|intake| net.state(intake) == IntakeState::Accepting));
    net.run_until(secs(3), |net| net.is_serving(server));
}

#[test]
fn intakes_that_were_restored_under_the_servers_roster_can_change_it() {
    let mut net = network(3);
    restore_after_a_move(&mut net, true);
    net.settle();
    net.acknowledged_change(0, b"restored");
    let added = add(&mut net, 0, "madrid");
    remove(&mut net, 0, added);
}

#[test]
fn an_intake_whose_disk_has_failed_learns_that_it_is_removed() {
    let mut net = network(3);
    net.run(secs(1));
    net.with_intake(2, |intake, _, _| intake.handle_disk_failure());
    net.run(secs(3));
    change(&mut net, 0, removal("intake-2"), "intake-2", Standing::Removed);
    net.run_until(secs(2), |net| net[2].intake().unwrap().standing() == Standing::Removed);
    assert_eq!(net.state(2), IntakeState::DiskFailed);
}

#[test]
fn a_name_that_does_not_resolve_at_a_restart_blocks_no_bare_majority() {
    let mut net = network(3);
    net.run(secs(1));
    (0..3).for_each(|intake| net.crash(intake));
    let config = &mut net[0].config;
    config.roster.members[1].address = ([0, 0, 0, 2], 0).into();
    config.intakes = config.roster.addresses();
    (0..2).for_each(|intake| net.restart(intake));
    net.run_until(secs(25), |net| (0..2).all(|intake| net.state(intake) == IntakeState::Accepting));
}
