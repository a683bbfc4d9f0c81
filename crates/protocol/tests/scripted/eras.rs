//! A bare majority of intakes goes on while the rest stay away.

use larkspur_protocol::{Era, IntakeState, Skip};

use crate::network::{Disk, Net, NodeId, Ticket, kind, ms, secs};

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
        restore_unnoticed(net, intake, disk);
    }
    result
}

/// Runs until these intakes accept purges, and the edge serves from cache.
#[track_caller]
fn await_service(net: &mut Net, intakes: &[NodeId], edge: NodeId) {
    net.run(secs(10));
    let accepts = |net: &Net| intakes.iter().all(|&intake| net.state(intake) == IntakeState::Accepting);
    net.run_until(secs(15), |net| accepts(net) && net.is_serving(edge));
}

/// Restarts an intake on a disk whose age no peer can show. Eras must keep purges safe even then.
fn restore_unnoticed(net: &mut Net, intake: NodeId, mut disk: Disk) {
    disk.marks.mileages.counts = net[intake].host.disk.marks.mileages.counts;
    disk.marks.era.era = disk.marks.era.era.within(net[intake].host.disk.marks.era.era.network());
    net[intake].host.disk = disk;
    net.restart(intake);
}

fn wipe(net: &mut Net, intake: NodeId) {
    restore_unnoticed(net, intake, Disk::empty(net[intake].host.disk.marks.fences.len()));
}

#[test]
fn any_majority_goes_on_at_the_cost_of_one_refetch_and_the_rest_may_return() {
    for (intakes, restarted, wiped) in [(3, 1, 0), (3, 2, 2), (5, 1, 1), (5, 3, 2), (7, 4, 0), (7, 4, 4)] {
        let mut net = Net::new(intakes);
        let [head, member] = net.add_city("north");
        net.acknowledged_purge(0);
        let majority = intakes / 2 + 1;
        (majority..intakes).for_each(|intake| net.crash(intake));
        (0..restarted).for_each(|intake| net.restart(intake));
        (0..wiped).for_each(|intake| wipe(&mut net, intake));
        net.run_while(secs(19), |net| net.state(0) == IntakeState::AwaitingPeers);
        net.run_until(secs(4), |net| all_accept(net, 0..majority) && net.is_serving(member));
        assert!((0..majority).all(|intake| net.status(intake).counters.fleet_refetches == 1));
        net.acknowledged_purge(0);

        // Neither their return, nor a later restart of one or of all, costs another refetch.
        for restarted in [majority..intakes, 0..1, 0..intakes] {
            let last = restarted.end - 1;
            restarted.for_each(|intake| net.restart(intake));
            net.settle();
            let purge = net.acknowledged_purge(last);
            net.run_until(secs(11), |net| net.is_done(purge));
        }
        wipe(&mut net, 0);
        (1..intakes).for_each(|intake| net.restart(intake));
        net.settle();
        for edge in [head, member] {
            assert_eq!(net[edge].host.last_resorts(), [Skip::NewEra]);
        }
    }
}

/// Intake 0 founds so many eras with intake 1, which only the first edge sees. Then it is wiped, and founds
/// another with intake 2, which only the second sees. Returns both edges, and a purge that the first lacks.
fn forget_eras(net: &mut Net, eras: usize) -> ([NodeId; 2], Ticket) {
    let ([first], [second]) = (net.add_city("north"), net.add_city("south"));
    net.crash(2);
    net.isolate(&[second]);
    for _ in 0..eras {
        net.restart(0);
        await_service(net, &[0, 1], first);
        net.run_with_purges(ms(100), 0, ms(10));
    }
    [0, 1].into_iter().for_each(|intake| net.crash(intake));
    net.run(ms(100));
    net.heal();
    net.isolate(&[first]);
    wipe(net, 0);
    net.restart(2);
    await_service(net, &[0, 2], second);
    ([first, second], net.acknowledged_purge(0))
}

#[test]
fn an_edge_from_a_forgotten_era_is_not_served_until_it_has_emptied_its_cache() {
    for eras in [1, 2] {
        let mut net = Net::new(3);
        let ([first, _], purge) = forget_eras(&mut net, eras);
        net.heal();
        await_service(&mut net, &[0, 2], first);
        assert!(!net.lacks(first, purge));
    }
}

#[test]
fn all_intakes_together_do_not_go_back_to_a_forgotten_era() {
    let mut net = Net::new(3);
    let ([first, _], purge) = forget_eras(&mut net, 2);
    net.restart(1);
    net.heal();
    await_service(&mut net, &[0, 1, 2], first);
    assert!(!net.lacks(first, purge));
}

#[test]
fn a_replacement_founds_no_era_while_the_old_machine_may_be_running() {
    let mut net = Net::new(3);
    net.isolate(&[0, 1]);
    let successor = net.add_intake(0);
    [0, 1].into_iter().for_each(|old| net.cut(old, successor));
    net.run_while(secs(45), |net| net.state(successor) == IntakeState::AwaitingPeers);
    net.acknowledged_purge(0);
}

#[test]
fn nor_does_the_old_machine_while_its_replacement_may_be() {
    let mut net = Net::new(3);
    net.crash(0);
    let successor = net.add_intake(0);
    net.settle();
    net.isolate(&[successor, 1]);
    [0, 2].into_iter().for_each(|intake| net.restart(intake));
    net.run_while(secs(45), |net| net.state(0) == IntakeState::AwaitingPeers);
    net.acknowledged_purge(successor);
}

/// Replaces an intake, unseen by those that are down.
fn replace(net: &mut Net, intake: NodeId) -> NodeId {
    net.crash(intake);
    let successor = net.add_intake(intake);
    net.settle();
    net.run(ms(200));
    successor
}

#[test]
fn nor_does_an_intake_that_missed_the_replacement_count_the_old_machine() {
    let mut net = Net::new(5);
    net.crash(0);
    let successor = replace(&mut net, 1);
    net.isolate(&[successor, 3, 4]);
    [0, 1].into_iter().for_each(|intake| net.restart(intake));
    net.run_while(secs(45), |net| net.state(0) == IntakeState::AwaitingPeers);
    net.acknowledged_purge(successor);
}

#[test]
fn a_replacement_that_has_once_recovered_counts_like_any_intake() {
    for intakes in [3, 5] {
        let mut net = Net::new(intakes);
        let [edge] = net.add_city("north");
        let mut majority = vec![replace(&mut net, 0), replace(&mut net, 1)];
        majority.extend(2..=intakes / 2);
        (intakes / 2 + 1..intakes).for_each(|intake| net.crash(intake));
        majority.iter().for_each(|&intake| net.restart(intake));
        await_service(&mut net, &majority, edge);
    }
}

#[test]
fn an_intake_that_hears_too_few_of_a_working_majority_founds_no_era() {
    let mut net = Net::new(3);
    net.cut(0, 2);
    net.drop_if(|packet| packet.kind() == kind::FORWARD);
    net.restart(0);
    net.run_while(secs(45), |net| net.state(0) == IntakeState::AwaitingPeers && all_accept(net, 1..3));
}

#[test]
fn an_intake_whose_disk_is_stuck_counts_as_missing() {
    let mut net = Net::new(3);
    net[2].host.disk.is_held = true;
    net.restart(0);
    net.run(secs(23));
    net.acknowledged_purge(0);
}

#[test]
fn an_intake_that_has_used_its_eras_last_epoch_takes_everyone_to_the_next_unless_there_is_none() {
    for (number, goes_on) in [(1, true), (u32::MAX, false)] {
        let mut net = Net::new(3);
        let next = Era::new(number, 0).within(net.status(0).network);
        let disk = &mut net[0].host.disk;
        disk.marks.era.era = Era::new(next.number() - 1, 0).within(next.network());
        disk.marks.fences[0].epoch = next.floor_epoch() - 1;
        net.restart(0);
        assert_eq!(net.time_until(secs(30), |net| all_accept(net, 0..3)).is_some(), goes_on);
        assert!(net.ids().all(|intake| net[intake].host.disk.marks.era.era == next));
    }
}

#[test]
fn a_majority_that_breaks_up_at_the_last_moment_draws_no_era() {
    let mut net = Net::new(3);
    net.crash(2);
    net.restart(0);
    net.run(ms(19_600));
    net.isolate(&[0]);
    net.run(secs(3));
    net.heal();
    net.restart(2);
    net.settle();
    assert_eq!(net[0].host.disk.marks.era.era.number(), 0);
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
fn a_disk_that_is_empty_or_known_to_be_old_makes_up_no_majority() {
    let harms: [fn(&mut Disk, Disk); 3] =
        [|disk, _| *disk = Disk::empty(3), |disk, backup| *disk = backup, |disk, _| disk.table.clear()];
    for harm in harms {
        let mut net = Net::new(3);
        let backup = net[2].host.disk.clone();
        net.run(secs(2));
        net.crash(1);
        net.acknowledged_change(0, b"a");
        net.run(ms(100));
        net.isolate(&[0]);
        harm(&mut net[2].host.disk, backup);
        // The second time, its disk is no longer empty.
        for _ in 0..2 {
            [1, 2].into_iter().for_each(|intake| net.restart(intake));
            net.run_while(secs(25), |net| (1..3).all(|it| net.state(it) == IntakeState::AwaitingPeers));
        }
        net.heal();
        net.settle();
        net.run_until(secs(1), |net| net.all_have(1));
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

#[test]
fn a_resumed_edge_empties_its_cache_only_if_an_era_began_while_it_was_away() {
    let mut net = Net::new(5);
    let ([away], [other]) = (net.add_city("north"), net.add_city("south"));
    let bookmark = net[away].edge().unwrap().bookmark();
    net[away].is_paused = true;
    lose(&mut net, &[], true, |net| net.acknowledged_purge(0));
    await_service(&mut net, &[0, 1, 2, 3], other);
    net.resume(away, bookmark);
    net.run_until(secs(5), |net| net.is_serving(away));
    assert_eq!(net[away].host.last_resorts(), [Skip::NewEra]);

    net.resume(away, net[away].edge().unwrap().bookmark());
    net.run_until(secs(5), |net| net.is_serving(away));
    assert_eq!(net[away].host.last_resorts(), []);
}

#[test]
fn an_intake_with_a_full_disk_leaves_the_era_to_the_others() {
    let mut net = Net::new(5);
    let [edge] = net.add_city("north");
    net.crash(4);
    (0..4).for_each(|intake| net.restart(intake));
    net.run(secs(1));
    net[0].host.disk.is_held = true;
    net.run(secs(1));
    net.with_intake(0, |intake, _, _| intake.handle_disk_full());
    await_service(&mut net, &[1, 2, 3], edge);
}

#[test]
fn a_survivor_that_missed_a_second_era_goes_on_with_two_empty_replacements() {
    let mut net = Net::new(3);
    let [edge] = net.add_city("north");
    for (missing, present) in [(1, [0, 2]), (2, [0, 1])] {
        net.crash(missing);
        net.restart(0);
        await_service(&mut net, &present, edge);
        if missing == 1 {
            net.restart(missing);
            net.settle();
        }
    }
    for intake in 0..2 {
        net[intake].host.disk = Disk::empty(3);
        net.restart(intake);
    }
    net.restart(2);
    await_service(&mut net, &[0, 1, 2], edge);
}

#[test]
fn two_intakes_do_not_draw_at_once_whenever_the_first_starts() {
    for late in (1000..1300).step_by(50) {
        let mut net = Net::new(5);
        for one in 0..5 {
            (0..one).for_each(|other| net.set_delay(one, other, ms(60)));
            net.crash(one);
        }
        net.run(ms(200));
        (1..4).for_each(|intake| net.restart(intake));
        net.run(ms(late));
        net.restart(0);
        net.run_until(secs(25), |net| all_accept(net, 0..4));
    }
}

/// Intakes 0 and 1 alone save a change. Both die, and 0 comes back beside 2 on a copy from before it.
fn lose_change_to_a_copy(net: &mut Net, meanwhile: impl FnOnce(&mut Net)) {
    net.acknowledged_change(0, b"a");
    net.run(secs(1));
    net.crash(2);
    net.run(secs(2));
    let copy = net[0].host.disk.clone();
    net.acknowledged_change(1, b"b");
    net.run(secs(1));
    (0..2).for_each(|intake| net.crash(intake));
    net.run(ms(100));
    meanwhile(net);
    net[0].host.disk = copy;
    [0, 2].into_iter().for_each(|intake| net.restart(intake));
}

#[test]
fn an_edge_that_has_had_a_lost_change_holds_up_an_era_through_any_intake_and_after_a_restart() {
    for is_restarted in [false, true] {
        let mut net = Net::new(3);
        let [edge] = net.add_city("north");
        lose_change_to_a_copy(&mut net, |net| {
            net.cut(0, edge);
            if is_restarted {
                let claim = net.status(edge).table_claim.unwrap();
                net.restart(edge);
                net[edge].edge_mut().unwrap().recall_table(claim);
            }
        });
        net.run_while(secs(45), |net| net.state(0) == IntakeState::AwaitingPeers);
        net.heal();
        net.restart(1);
        net.run_until(secs(5), |net| net.all_have(2));
    }
}

#[test]
fn a_disk_that_its_host_knows_for_a_copy_neither_draws_nor_backs_an_era() {
    for copied in [0, 2] {
        let mut net = Net::new(3);
        lose_change_to_a_copy(&mut net, |_| ());
        net.with_intake(copied, |intake, _, _| intake.distrust_disk());
        net.run_while(secs(45), |net| [0, 2].iter().all(|&it| net.state(it) == IntakeState::AwaitingPeers));
        net.restart(1);
        net.run_until(secs(5), |net| net.all_have(2) && all_accept(net, 0..3));

        net.run(secs(1));
        net.crash(1);
        net.restart(2 - copied);
        net.run_until(secs(25), |net| net.state(2 - copied) == IntakeState::Accepting);
    }
}

#[test]
fn an_intake_that_returns_with_a_change_that_an_era_passed_over_reports_the_loss_once() {
    let mut net = Net::new(3);
    net.checks_promises = false;
    lose_change_to_a_copy(&mut net, |_| ());
    net.run_until(secs(25), |net| net.takes_tokens(0));
    let first = net.acknowledged_change(0, b"c");
    for _ in 0..2 {
        net.restart(1);
        net.run(secs(5));
        assert!(net.all_have(first + 2), "{}", net.table(0).version);
    }
}

#[test]
fn an_edge_that_returns_with_a_change_that_an_era_passed_over_has_the_loss_reported() {
    let mut net = Net::new(3);
    let [edge] = net.add_city("north");
    net.checks_promises = false;
    lose_change_to_a_copy(&mut net, |net| net.isolate(&[edge]));
    net.run_until(secs(25), |net| net.takes_tokens(0));
    let first = net.acknowledged_change(0, b"c");
    net.heal();
    net.run_until(secs(5), |net| net.all_have(first + 2));
}

#[test]
fn a_snapshot_undoes_no_change_while_most_of_the_fleet_is_out_of_reach() {
    let mut net = Net::new(3);
    let (north, [south]) = (net.add_city::<2>("north"), net.add_city("south"));
    net.write_census(&[("north", 2), ("south", 1)]);
    // The edge that stays in reach has never had the change.
    net.crash(south);
    lose_change_to_a_copy(&mut net, |net| {
        net.isolate(&north);
        net.restart(south);
    });
    net.run_while(secs(45), |net| [0, 2].iter().all(|&it| net.state(it) == IntakeState::AwaitingPeers));
    net.heal();
    net.run_while(secs(25), |net| [0, 2].iter().all(|&it| net.state(it) == IntakeState::AwaitingPeers));
    net.restart(1);
    net.run_until(secs(5), |net| net.all_have(2));
}

#[test]
fn a_bare_majority_goes_on_after_a_power_cut_with_half_of_the_fleet_which_remembers_nothing() {
    let mut net = Net::new(3);
    let ([north], _) = (net.add_city("north"), net.add_city::<1>("south"));
    net.write_census(&[("north", 1), ("south", 1), ("closed", 0)]);
    net.acknowledged_change(0, b"a");
    net.run(secs(1));
    net.ids().for_each(|node| net.crash(node));
    net.run(ms(100));
    [0, 1, north].into_iter().for_each(|node| net.restart(node));
    await_service(&mut net, &[0, 1], north);
}

#[test]
fn one_starting_intake_that_hears_the_fleet_is_enough_for_an_era() {
    let mut net = Net::new(3);
    let [edge] = net.add_city("north");
    net.write_census(&[("north", 1)]);
    net.crash(2);
    net.cut(0, edge);
    (0..2).for_each(|intake| net.restart(intake));
    await_service(&mut net, &[0, 1], edge);
}

#[test]
fn a_majority_whose_fleet_is_gone_goes_on_once_that_is_forgotten_or_its_disks_are_trusted() {
    for trusts_disks in [false, true] {
        let mut net = Net::new(3);
        net.run(secs(1));
        net.write_census(&[("closed", 5)]);
        net.crash(2);
        (0..2).for_each(|intake| net.restart(intake));
        net.run_while(secs(25), |net| net.state(0) == IntakeState::AwaitingPeers);
        assert_eq!(net.with_intake(0, |intake, now, _| intake.status(now).awaited_cities), ["closed"]);
        for intake in 0..2 {
            if trusts_disks {
                net[intake].intake_config.as_mut().unwrap().trust_disks = true;
                net.restart(intake);
            } else {
                net.with_intake(intake, |intake, _, _| intake.expect_servers([("closed".into(), 0)]));
            }
        }
        net.run_until(secs(25), |net| all_accept(net, 0..2));
    }
}

/// No host can tell a snapshot of a whole disk from the disk, and here the census has no edge that could.
#[test]
#[should_panic(expected = "a copied disk has undone a change")]
fn known_issue_a_copied_disk_can_undo_a_change_while_no_edge_is_in_reach() {
    let mut net = Net::new(3);
    net.checks_promises = false;
    lose_change_to_a_copy(&mut net, |_| ());
    if net.time_until(secs(25), |net| net.takes_tokens(0)).is_some() {
        assert_eq!(net.table(0).public, b"ab", "a copied disk has undone a change");
    }
}
