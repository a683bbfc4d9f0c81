//! Machines of removed intakes run again.

use larkspur_protocol::{IntakeState, Roster, RosterChange, Standing};
use larkspur_types::reports_loss;

use super::{add, change, network, removal, remove, revive_former_voters, roster, standing};
use crate::aged::{outlive_logs, replace_disk};
use crate::network::{Disk, Machine, Net, NodeId, address, kind, ms, secs};

#[test]
fn a_removed_intake_does_not_take_the_place_of_one_that_is_added_in_its_city() {
    let (mut net, city) = (network(4), "intake-3");
    change(&mut net, 0, removal(city), city, Standing::Leaving);
    net.crash(3);
    net.run_until(secs(5), |net| standing(net, 0, city) == Some(Standing::Removed));
    net.restart(3);
    net.run(secs(9));
    let addition = RosterChange::Add { city: city.into(), address: address(4) };
    change(&mut net, 0, addition.clone(), city, Standing::Joining);
    for _ in 0..2 {
        net.run_while(secs(5), |net| standing(net, 0, city) == Some(Standing::Joining));
        assert_eq!(net.state(3), IntakeState::Unlisted);
        net.restart(3);
    }
    let successor = net.add_newcomer(3, city, 0);
    change(&mut net, 0, addition, city, Standing::Voting);
    net.crash(successor);
    net.run_while(secs(8), |net| roster(net, 0).members[3].address == address(successor));
    assert_eq!(net.state(3), IntakeState::Unlisted);
}

/// It may have learned of its removal or not, and the roster may have grown, which its log must follow.
#[test]
fn a_removed_intake_that_starts_again_does_not_take_the_place_of_a_successor_that_is_down() {
    for (was_told, has_grown) in [(true, false), (false, false), (true, true), (false, true)] {
        let (mut net, city) = (network(4), "intake-3");
        net.run(secs(2));
        if was_told {
            change(&mut net, 0, removal(city), city, Standing::Leaving);
            net.run(secs(2));
        }
        net.crash(3);
        change(&mut net, 0, removal(city), city, Standing::Removed);
        let successor = add(&mut net, 0, city);
        if has_grown {
            add(&mut net, 0, "oslo");
        }
        net.crash(successor);
        for _ in 0..2 {
            net.restart(3);
            net.run_while(secs(8), |net| roster(net, 0).members[3].address == address(successor));
            assert_eq!(net.state(3), IntakeState::Unlisted, "told: {was_told}, grown: {has_grown}");
        }
        // With an empty disk it is a replacement like any other.
        net.crash(3);
        net[3].host.disk = Disk::empty(4);
        net.restart(3);
        net.run_until(secs(12), |net| roster(net, 0).members[3].address == address(3));
    }
}

/// Seed 12100358 of `chaos` found it. The machine took its predecessor's address in the roster for a successor's.
#[test]
fn a_replacement_on_a_disk_from_before_a_change_of_voters_keeps_its_place() {
    let mut net = network(4);
    net.run(secs(2));
    let copy = net[2].host.disk.clone();
    remove(&mut net, 0, 3);
    net.crash(2);
    let replacement = net.add_intake(2);
    net.crash(replacement);
    let Machine { config, host, .. } = &mut net[replacement];
    let listed = |node| (format!("intake-{node}"), address(if node == 2 { replacement } else { node }));
    config.roster = Roster::founding((0..4).map(listed));
    (config.intakes, host.disk) = (config.roster.addresses(), copy);
    net.restart(replacement);
    net.run_until(secs(20), |net| {
        net.state(replacement) == IntakeState::Accepting
            && roster(net, 0).members[2].address == address(replacement)
    });
}

#[test]
fn a_joining_intake_may_be_replaced_at_another_address() {
    let mut net = network(3);
    let addition = RosterChange::Add { city: "oslo".into(), address: address(20) };
    change(&mut net, 0, addition, "oslo", Standing::Joining);
    let replacement = net.add_newcomer(3, "oslo", 0);
    net.run_until(secs(12), |net| standing(net, 0, "oslo") == Some(Standing::Voting));
    assert_eq!(roster(&net, 0).members[3].address, address(replacement));
}

/// Their versions have jumped past the present ones. A change that they confirmed is lost, and that is reported.
#[test]
fn snapshots_that_were_told_to_give_up_the_rest_yield_to_the_present_intakes() {
    for added in 0..3 {
        let mut net = network(3);
        let [north] = net.add_city("north");
        let server = revive_former_voters(&mut net);
        net.with_intake(1, |intake, _, _| intake.trust_disks());
        net.run(secs(2));
        let theirs = net.acknowledged_change(1, b"x");
        for (node, city) in (20..).zip(["lima", "cairo"]).take(added) {
            let addition = RosterChange::Add { city: city.into(), address: address(node) };
            change(&mut net, 1, addition, city, Standing::Joining);
        }
        net.run_until(secs(2), |net| net.table(server).version >= theirs);
        let present = roster(&net, 0);
        net.heal();
        net.run(secs(20));
        assert_eq!([1, 2].map(|old| net.state(old)), [IntakeState::Unlisted; 2]);
        assert!([0, 4, 5].iter().all(|&it| net.state(it) == IntakeState::Accepting && net.takes_tokens(it)));
        assert!(roster(&net, 0) == present && reports_loss(present.version, net.table(0).version));
        let purge = net.acknowledged_purge(0);
        net.run_until(secs(1), |net| [north, server].iter().all(|&it| net.has_applied(it, purge)));
        assert!([north, server].iter().all(|&it| net.is_serving(it) && net.table(it).public == b"a"));
    }
}

/// Intake 3 is cut off and removed, and runs on. Returns a server, and the purges that all had saved by then.
fn remove_in_a_split() -> (Net, NodeId, Vec<u64>) {
    let mut net = network(4);
    let [server] = net.add_city("north");
    let shared = Vec::from_iter((0..4).flat_map(|intake| net.run_with_purges(secs(1), intake, ms(10))));
    net.run(ms(500));
    net.isolate(&[3]);
    change(&mut net, 0, removal("intake-3"), "intake-3", Standing::Removed);
    (net, server, shared)
}

/// Returns how many of these purges the server is given again.
fn heal_and_hand_off(net: &mut Net, server: NodeId, purges: &[u64], is_answered: bool) -> usize {
    let before = net[server].host.applied().count();
    net.heal();
    net.drop_if(move |packet| packet.kind() == kind::ENDINGS && !is_answered);
    net.run_until(secs(15), |net| {
        net.state(3) == IntakeState::Unlisted && !net[3].intake().unwrap().owes_handoff()
    });
    net.run(secs(1));
    let applied = net[server].host.applied().skip(before).flat_map(|frame| frame.purges());
    applied.filter(|purge| purges.contains(&u64::from_le_bytes(purge.to_bytes()))).count()
}

#[test]
fn a_removed_intake_that_returns_after_the_logs_have_passed_makes_no_old_purge_again() {
    let (mut net, server, shared) = remove_in_a_split();
    outlive_logs(&mut net, &[0, 1]);
    (0..3).for_each(|intake| replace_disk(&mut net, intake));
    (0..3).for_each(|intake| net.restart_process(intake));
    assert_eq!(heal_and_hand_off(&mut net, server, &shared, true), 0);
}

/// An earlier release gives no answer.
#[test]
fn one_that_is_not_told_what_the_present_intakes_have_had_hands_over_all_that_is_in_doubt() {
    let (mut net, server, shared) = remove_in_a_split();
    outlive_logs(&mut net, &[0, 1]);
    assert!(heal_and_hand_off(&mut net, server, &shared, false) >= shared.len());
}

#[test]
fn what_former_voters_have_acknowledged_is_handed_over_long_after_and_nothing_else_is() {
    let mut net = network(3);
    let [north] = net.add_city("north");
    let shared = net.acknowledged_purge(0);
    revive_former_voters(&mut net);
    let theirs = net.run_with_purges(secs(1), 1, ms(10));
    outlive_logs(&mut net, &[0]);
    net.heal();
    net.run_until(secs(10), |net| theirs.iter().all(|&purge| net.has_applied(north, purge)));
    net.run(secs(5));
    let applied = net[north].host.applied().flat_map(|frame| frame.purges());
    assert_eq!(applied.filter(|purge| purge.to_bytes() == shared.to_le_bytes()).count(), 1);
}
