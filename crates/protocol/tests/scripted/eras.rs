//! A majority of intakes restarts, and one stays away.

use larkspur_protocol::{IntakeState, Skip};

use crate::network::{Disk, Net, NodeId, Ticket, ms, secs};

fn all_accept(net: &Net, intakes: std::ops::Range<NodeId>) -> bool {
    intakes.into_iter().all(|intake| net.state(intake) == IntakeState::Accepting)
}

/// Intakes 0, 1 and 4 alone see what `act` does. Then 4 dies, and the other two come back on older disks.
fn lose<T>(net: &mut Net, unaware: &[NodeId], is_wiped: bool, act: impl FnOnce(&mut Net) -> T) -> T {
    let disks = [0, 1].map(|intake| if is_wiped { Disk::empty(5) } else { net[intake].host.disk.clone() });
    net.isolate(&[&[2, 3], unaware].concat());
    let result = act(net);
    [0, 1, 4].into_iter().for_each(|intake| net.crash(intake));
    // Until nothing is left on the wire.
    net.run(ms(100));
    net.heal();
    for (intake, disk) in disks.into_iter().enumerate() {
        net[intake].host.disk = disk;
        net.restart(intake);
    }
    result
}

#[test]
fn the_rest_go_on_without_one_intake_and_it_may_return() {
    for intakes in [5, 7] {
        let mut net = Net::new(intakes);
        let [edge] = net.add_city("north");
        let missing = intakes - 1;
        net.crash(missing);
        (0..intakes / 2).for_each(|intake| net.restart(intake));
        net.run_while(secs(19), |net| net.state(0) == IntakeState::AwaitingPeers);
        net.run_until(secs(4), |net| all_accept(net, 0..missing) && net.is_serving(edge));
        assert!(net[edge].host.last_resorts().contains(&Skip::NewEra));
        assert_eq!(net.status(0).counters.fleet_refetches, 1);
        net.acknowledged_purge(0);

        // Neither its return nor a later restart costs another refetch.
        net.run(secs(1));
        let refetches = net[edge].host.last_resorts().len();
        for intake in [missing, 0] {
            net.restart(intake);
            net.settle();
            let purge = net.acknowledged_purge(intake);
            net.run_until(secs(11), |net| net.is_done(purge));
        }
        assert_eq!(net[edge].host.last_resorts().len(), refetches);
    }
}

#[test]
fn an_intake_that_returns_in_time_saves_the_refetch() {
    let mut net = Net::new(5);
    let [edge] = net.add_city("north");
    net.crash(4);
    (0..2).for_each(|intake| net.restart(intake));
    net.run(secs(19));
    net.restart(4);
    net.settle();
    assert_eq!(net[edge].host.last_resorts(), []);
}

#[test]
fn a_purge_that_only_the_missing_intake_holds_still_removes_its_copy() {
    for (owner, is_wiped, is_edge_away) in
        [(0, false, false), (4, false, true), (1, true, true), (4, true, false)]
    {
        let mut net = Net::new(5);
        let [edge] = net.add_city("north");
        let purge: Ticket = lose(&mut net, &[edge], is_wiped, |net| net.acknowledged_purge(owner));
        if is_edge_away {
            net.isolate(&[edge]);
        }
        net.run(secs(15));
        assert!(net.lacks(edge, purge), "the script has missed its aim");
        net.run_until(secs(15), |net| all_accept(net, 0..4));
        net.heal();
        net.run_until(secs(5), |net| net.is_serving(edge));
        assert!(!net.lacks(edge, purge));
        net.restart(4);
        net.settle();
    }
}

#[test]
fn two_missing_intakes_are_waited_for_and_so_is_one_of_three() {
    for (intakes, running) in [(5, 3), (3, 2)] {
        let mut net = Net::new(intakes);
        (running..intakes).for_each(|intake| net.crash(intake));
        net.restart(0);
        net.run_while(secs(45), |net| net.state(0) == IntakeState::AwaitingPeers);
    }
}

#[test]
fn an_edge_that_holds_a_lost_change_keeps_the_intakes_waiting_for_it() {
    let mut net = Net::new(5);
    let [edge] = net.add_city("north");
    net.acknowledged_change(0, b"a");
    net.run(secs(1));
    lose(&mut net, &[], false, |net| {
        net.acknowledged_change(0, b"b");
        net.run_until(secs(5), |net| net.table(edge).version == 2);
    });
    net.run_while(secs(45), |net| net.state(0) == IntakeState::AwaitingPeers);
    net.restart(4);
    net.settle();
    net.run_until(secs(1), |net| net.all_have(2));
}

#[test]
fn a_lost_change_returns_with_its_intake_unless_a_later_one_was_made() {
    for (later_change, table) in [(None, "abc"), (Some(b"z"), "az")] {
        let mut net = Net::new(5);
        let [edge] = net.add_city("north");
        net.acknowledged_change(0, b"a");
        net.run(secs(1));
        lose(&mut net, &[edge], false, |net| [b"b", b"c"].map(|text| net.acknowledged_change(0, text)));
        // Nodes are about to be confirmed without two acknowledged changes.
        net.excused = net.ids().collect();
        net.run_until(secs(25), |net| all_accept(net, 0..4));
        net.run(secs(1));
        later_change.map(|text| net.acknowledged_change(0, text));
        net.restart(4);
        net.settle();
        net.run_until(secs(2), |net| net.ids().all(|node| net.table(node).public == table.as_bytes()));
    }
}
