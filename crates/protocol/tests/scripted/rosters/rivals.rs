//! Snapshots of removed intakes are told to give up the rest, and go on to choose rosters of their own.

use larkspur_protocol::{IntakeState, RosterChange, Standing};
use larkspur_types::reports_loss;

use super::{add, change, network, remove, revive_former_voters, roster};
use crate::network::{Disk, Net, NodeId, address, secs};

const PRESENT: [NodeId; 3] = [0, 4, 5];

/// Returns a server of the present intakes, and one that is cut off with the snapshots, which are nodes 1 and 2.
fn fork() -> (Net, [NodeId; 2]) {
    let mut net = network(3);
    let [north] = net.add_city("north");
    let south = revive_former_voters(&mut net);
    net.with_intake(1, |intake, _, _| intake.trust_disks());
    net.run(secs(2));
    (net, [north, south])
}

/// Both sides have changed their voters, and then the split ends. Also returns the snapshots' side.
fn contest() -> (Net, [NodeId; 2], [NodeId; 3]) {
    let (mut net, servers) = fork();
    let lima = net.ids().end;
    (0..lima).filter(|node| ![1, 2, servers[1]].contains(node)).for_each(|node| net.cut(node, lima));
    assert_eq!(add(&mut net, 1, "lima"), lima);
    net.run(secs(2));
    (net, servers, [1, 2, lima])
}

fn are_all(net: &Net, intakes: &[NodeId], state: IntakeState) -> bool {
    intakes.iter().all(|&intake| net.state(intake) == state)
}

#[track_caller]
fn assert_one_network(net: &mut Net, intake: NodeId, servers: [NodeId; 2]) {
    net.run_until(secs(30), |net| {
        let follows = |&server: &NodeId| net.is_serving(server) && roster(net, server) == roster(net, intake);
        net.state(intake) == IntakeState::Accepting && servers.iter().all(follows)
    });
    let purge = net.acknowledged_purge(intake);
    net.run_until(secs(10), |net| {
        servers.iter().all(|&server| net.has_applied(server, purge)) && net.is_done(purge)
    });
}

#[test]
fn neither_side_displaces_the_other_and_both_stop_until_an_operator_chooses() {
    for chooses_present in [true, false] {
        let (mut net, servers, snapshots) = contest();
        let before = [0, 1].map(|intake| roster(&net, intake));
        let purges = [0, 1].map(|intake| net.acknowledged_purge(intake));
        net.run(secs(11));
        let emptied = servers.map(|server| net[server].host.last_resorts().len());
        net.heal();
        net.run_until(secs(3), |net| are_all(net, &[PRESENT, snapshots].concat(), IntakeState::Contested));
        net.run(secs(12));
        assert_eq!([0, 1].map(|intake| roster(&net, intake)), before);
        assert!(!servers.iter().any(|&server| net.is_serving(server)));
        assert!(![0, 1].iter().any(|&intake| net.takes_tokens(intake)));

        let (chosen, unlisted) = if chooses_present { (0, &snapshots[..]) } else { (1, &PRESENT[1..]) };
        net.with_intake(chosen, |intake, _, _| intake.trust_disks());
        let version = net.table(chosen).version;
        net.run_until(secs(10), |net| {
            let has_reported = reports_loss(version, net.table(chosen).version);
            assert!(has_reported || !net.takes_tokens(chosen), "a token that the rivals revoked may work");
            has_reported && are_all(net, unlisted, IntakeState::Unlisted)
        });
        assert_one_network(&mut net, chosen, servers);
        // Each server gets the purge that the other side had acknowledged, unless the fork has cost it its copies.
        let is_safe = |net: &Net, side: usize| {
            net.has_applied(servers[side], purges[1 - side])
                || net[servers[side]].host.last_resorts().len() > emptied[side]
        };
        net.run_until(secs(10), |net| is_safe(net, 0) && is_safe(net, 1));
    }
}

#[test]
fn a_server_alone_reports_rivals_that_are_off_and_a_sweep_stands_in_for_their_purges() {
    let (mut net, servers, snapshots) = contest();
    snapshots.into_iter().for_each(|intake| net.crash(intake));
    net.heal();
    net.run_until(secs(5), |net| are_all(net, &PRESENT, IntakeState::Contested));
    let sweeps = |net: &Net| net[servers[0]].host.applied().filter(|frame| frame.is_sweep()).count();
    let before = sweeps(&net);
    net.run_until(secs(10), |net| !net.is_serving(servers[0]));
    net.with_intake(4, |intake, _, _| intake.trust_disks());
    net.run_until(secs(10), |net| net.is_serving(servers[0]));
    assert!(sweeps(&net) > before);
    assert_one_network(&mut net, 0, servers);
}

#[test]
fn snapshots_whose_list_has_grown_longer_yield_with_no_operator() {
    let (mut net, servers) = fork();
    for (node, city) in (20..).zip(["lima", "cairo", "perth"]) {
        let addition = RosterChange::Add { city: city.into(), address: address(node) };
        change(&mut net, 1, addition, city, Standing::Joining);
    }
    net.run(secs(1));
    let voters = roster(&net, 0).voters();
    net.heal();
    net.run_until(secs(5), |net| {
        assert!(PRESENT.iter().all(|&intake| net.state(intake) != IntakeState::Contested));
        are_all(net, &[1, 2], IntakeState::Unlisted)
    });
    assert_one_network(&mut net, 0, servers);
    assert_eq!(roster(&net, 0).voters(), voters);
}

/// Adds an intake and removes it, so many times. Each is cut off from the nodes that are `apart`.
fn churn(net: &mut Net, at: NodeId, times: usize, apart: &[NodeId]) {
    for _ in 0..times {
        let lima = net.ids().end;
        apart.iter().for_each(|&node| net.cut(node, lima));
        add(net, at, "lima");
        remove(net, at, lima);
    }
}

#[test]
fn snapshots_that_change_their_voters_too_often_to_name_them_displace_no_intake() {
    for chosen in [0, 1] {
        let (mut net, servers) = fork();
        let apart = Vec::from_iter(net.ids().filter(|node| ![1, 2, servers[1]].contains(node)));
        churn(&mut net, 1, 10, &apart);
        let before = roster(&net, 0);
        assert!(before.is_outrun_by(&roster(&net, 1)));
        net.heal();
        net.run_until(secs(5), |net| {
            assert!(PRESENT.iter().all(|&it| roster(net, it).members == before.members), "it is displaced");
            are_all(net, &[&PRESENT[..], &[1, 2]].concat(), IntakeState::Contested)
        });
        net.run(secs(12));
        assert!(!servers.iter().any(|&server| net.is_serving(server)));
        net.with_intake(chosen, |intake, _, _| intake.trust_disks());
        assert_one_network(&mut net, chosen, servers);
    }
}

#[test]
fn neither_a_server_nor_an_intake_that_was_away_for_as_many_changes_stops_the_rest() {
    let mut net = network(4);
    let servers = [net.add_city::<1>("north")[0], net.add_city::<1>("south")[0]];
    churn(&mut net, 0, 1, &[]);
    let (before, away) = (roster(&net, 3), [3, servers[1]]);
    net.ids().for_each(|node| away.iter().filter(|&&it| it != node).for_each(|&it| net.cut(node, it)));
    churn(&mut net, 0, 8, &away);
    assert!(before.is_outrun_by(&roster(&net, 0)));
    net.heal();
    net.run_while(secs(15), |net| are_all(net, &[0, 1, 2], IntakeState::Accepting));
    assert_one_network(&mut net, 0, servers);
    assert_eq!(net.state(3), IntakeState::Contested);

    net.crash(3);
    net[3].host.disk = Disk::empty(4);
    net.restart(3);
    assert_one_network(&mut net, 3, servers);
}
