//! A bare majority may lack a change to the publishers, so tokens and the table wait for the rest or for the operator.

use larkspur_protocol::{IntakeState, TableRefusal};
use larkspur_types::{VERSIONS_IN_A_JUMP, ends_jump, reports_loss};

use crate::bare_majorities::{all_accept, await_service};
use crate::network::{Disk, Net, NodeId, ms, secs};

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

fn is_refused_as_frozen(net: &mut Net, intake: NodeId) -> bool {
    let change = net.propose(intake, b"refused");
    net.run_until(secs(6), |net| net.table_outcome(change).is_some());
    net.table_outcome(change) == Some(Err(TableRefusal::Frozen))
}

/// Nothing shows the copy for one.
#[test]
fn a_copied_disk_undoes_no_change_since_tokens_and_the_table_wait_for_the_missing_intake() {
    let mut net = Net::new(3);
    lose_change_to_a_copy(&mut net, |_| ());
    net.run_while(secs(15), |net| !net.takes_tokens(0) && !net.takes_tokens(2));
    assert!(is_refused_as_frozen(&mut net, 0) && is_refused_as_frozen(&mut net, 2));
    net.restart(1);
    net.run_until(secs(2), |net| net.all_have(2) && !net.intake_status(0).is_table_frozen);
    assert_eq!(net.acknowledged_change(2, b"c"), 3);
    net.run_until(secs(1), |net| (0..3).all(|intake| net.takes_tokens(intake)));
    assert_eq!(net.table(2).public, b"abc");
}

/// Its intakes see the same as in the test above, where a change would undo an acknowledged one.
#[test]
#[should_panic(expected = "the table is frozen")]
fn known_issue_a_bare_majority_of_sound_disks_takes_no_change_after_a_power_cut() {
    let mut net = Net::new(3);
    net.acknowledged_change(0, b"a");
    net.run(secs(1));
    (0..3).for_each(|intake| net.crash(intake));
    [0, 2].into_iter().for_each(|intake| net.restart(intake));
    net.run(secs(15));
    assert!(!is_refused_as_frozen(&mut net, 0), "the table is frozen");
}

#[test]
fn a_server_that_has_had_a_lost_change_holds_up_a_bare_majority_through_any_intake_and_after_a_restart() {
    for is_restarted in [false, true] {
        let mut net = Net::new(3);
        let [server] = net.add_city("north");
        lose_change_to_a_copy(&mut net, |net| {
            net.cut(0, server);
            if is_restarted {
                let claim = net.status(server).table_claim.unwrap();
                net.restart(server);
                net[server].server_mut().unwrap().recall_table(Some(claim));
            }
        });
        net.run_while(secs(15), |net| !net.takes_tokens(0) && !net.takes_tokens(2));
        assert_eq!([0, 2].map(|intake| net.state(intake)), [IntakeState::LacksTable; 2]);
        net.heal();
        net.restart(1);
        net.run_until(secs(5), |net| net.all_have(2) && all_accept(net, 0..3));
    }
}

#[test]
fn intakes_that_have_gone_on_stop_when_a_server_shows_a_later_table() {
    let mut net = Net::new(3);
    let [server] = net.add_city("north");
    net.checks_promises = false;
    lose_change_to_a_copy(&mut net, |net| net.isolate(&[server]));
    net.run_until(secs(7), |net| net.state(0) == IntakeState::Accepting);
    net.heal();
    net.run_until(secs(3), |net| [0, 2].iter().all(|&it| net.state(it) == IntakeState::LacksTable));
    let refused = net.submit(0, 1);
    assert!(matches!(net.outcome(refused), Some(Err(_))));
    net.run_until(secs(8), |net| !net.is_serving(server));
    net.restart(1);
    net.run_until(secs(5), |net| net.all_have(2) && all_accept(net, 0..3) && net.is_serving(server));
}

fn give_up(net: &mut Net, intake: NodeId) {
    net.with_intake(intake, |intake, _, _| intake.trust_disks());
    net.run_until(secs(5), |net| net.takes_tokens(intake) && !net.intake_status(intake).is_table_frozen);
}

/// The next change jumps, unless most disks are bad or given up. The report of a loss has then done so before it.
fn assert_jumps(net: &mut Net, intake: NodeId, are_most_bad: bool) {
    let (before, after) = (net.table(intake).version, net.acknowledged_change(intake, b"b"));
    assert!(after > VERSIONS_IN_A_JUMP);
    assert_eq!((reports_loss(1, before), ends_jump(after)), (are_most_bad, !are_most_bad));
}

#[test]
fn one_word_from_the_operator_thaws_the_table_and_lets_an_empty_disk_count() {
    for is_wiped in [false, true] {
        let mut net = Net::new(5);
        let [server] = net.add_city("north");
        net.acknowledged_change(0, b"a");
        net.run(secs(1));
        (3..5).for_each(|intake| net.crash(intake));
        if is_wiped {
            net[2].host.disk = Disk::empty(5);
        }
        (0..3).for_each(|intake| net.restart(intake));
        net.run(secs(5));
        assert_eq!(all_accept(&net, 0..3), !is_wiped);
        give_up(&mut net, 1);
        await_service(&mut net, &[0, 1, 2], server);
        assert_jumps(&mut net, 2, is_wiped);

        // The word is spent.
        (0..3).for_each(|intake| net.restart(intake));
        await_service(&mut net, &[0, 1, 2], server);
        assert!(is_refused_as_frozen(&mut net, 1));
    }
}

#[test]
fn the_operators_word_may_go_to_an_intake_that_never_stopped() {
    for is_wiped in [false, true] {
        let mut net = Net::new(3);
        let [server] = net.add_city("north");
        net.acknowledged_change(0, b"a");
        net.run(secs(1));
        net.crash(2);
        if is_wiped {
            net[1].host.disk = Disk::empty(3);
        }
        net.restart(1);
        net.run(secs(10));
        give_up(&mut net, 0);
        await_service(&mut net, &[0, 1], server);
        assert_jumps(&mut net, 0, is_wiped);
        net.run(secs(5));
        assert_eq!(net[server].host.last_resorts(), []);
    }
}

#[test]
fn one_word_suffices_when_an_intake_has_lost_its_table_and_the_other_has_an_older_one() {
    for told in 0..2 {
        let mut net = Net::new(3);
        net.checks_promises = false;
        net.acknowledged_change(0, b"a");
        net.run(secs(1));
        net.crash(1);
        net.acknowledged_change(0, b"b");
        net.run(secs(2));
        [0, 2].into_iter().for_each(|intake| net.crash(intake));
        net[0].host.disk.table.clear();
        (0..2).for_each(|intake| net.restart(intake));
        net.run(secs(6));
        give_up(&mut net, told);
        net.run(secs(5));
        assert!(all_accept(&net, 0..2));
        // The version that ends the jump is passed over, and the next reports the loss.
        assert_eq!(net.acknowledged_change(0, b"z") % VERSIONS_IN_A_JUMP, 3);
    }
}

#[test]
fn a_change_that_was_given_up_returns_with_its_intake_unless_a_later_one_was_made() {
    for (later_change, table) in [(None, "ab"), (Some(b"z"), "az")] {
        let mut net = Net::new(3);
        net.checks_promises = false;
        lose_change_to_a_copy(&mut net, |_| ());
        net.run(secs(5));
        give_up(&mut net, 0);
        let later = later_change.map(|text| net.acknowledged_change(0, text));
        // The loss is reported once.
        for _ in 0..2 {
            net.restart(1);
            net.run(secs(5));
            assert!(net.ids().all(|node| net.table(node).public == table.as_bytes()));
            assert!(net.all_have(later.map_or(2, |later| later + 2)), "{}", net.table(0).version);
        }
    }
}

#[test]
fn a_server_with_a_change_that_was_given_up_has_the_loss_reported() {
    for is_in_reach in [true, false] {
        let mut net = Net::new(3);
        let [server] = net.add_city("north");
        net.checks_promises = false;
        lose_change_to_a_copy(&mut net, |net| net.isolate(&Vec::from_iter((!is_in_reach).then_some(server))));
        net.run(secs(5));
        give_up(&mut net, 0);
        let base = if is_in_reach { 1 } else { net.acknowledged_change(0, b"c") };
        net.heal();
        net.run_until(secs(5), |net| {
            reports_loss(base, net.table(0).version) && net.all_have(net.table(0).version)
        });
    }
}

/// The first version past a jump that reports a loss.
const REPORT: u64 = VERSIONS_IN_A_JUMP + 2;

/// Intakes 0 and 1 alone save a second change, and die. Returns every disk from before that.
fn save_without_the_third(net: &mut Net) -> [Disk; 3] {
    net.checks_promises = false;
    net.acknowledged_change(0, b"a");
    net.run(secs(1));
    let copies = [0, 1, 2].map(|intake| net[intake].host.disk.clone());
    net.run(secs(3));
    net.crash(2);
    net.acknowledged_change(0, b"b");
    (0..2).for_each(|intake| net.crash(intake));
    net.run(ms(100));
    copies
}

/// The host takes no token from a table that reports a loss, so only a confirmation of any other is wrong.
fn is_held(net: &Net) -> bool {
    (0..3).all(|intake| !net.takes_tokens(intake) || net.table(intake).version >= REPORT)
}

#[test]
fn a_majority_of_empty_old_or_damaged_disks_reports_a_loss_before_any_token_is_taken() {
    let harms: [fn(&mut Disk, Disk); 3] =
        [|disk, _| *disk = Disk::empty(3), |disk, copy| *disk = copy, |disk, _| disk.table.clear()];
    for pair in harms.iter().flat_map(|first| harms.iter().map(move |second| [first, second])) {
        let mut net = Net::new(3);
        for (intake, (harm, copy)) in pair.into_iter().zip(save_without_the_third(&mut net)).enumerate() {
            harm(&mut net[intake].host.disk, copy);
        }
        (0..3).for_each(|intake| net.restart_process(intake));
        net.run_while(secs(15), is_held);
        assert!((0..3).all(|intake| net.takes_tokens(intake) && net.table(intake).version == REPORT));
    }
}

#[test]
fn an_intake_that_is_given_up_counts_as_one_more_bad_disk() {
    for told in [0, 2] {
        let mut net = Net::new(3);
        save_without_the_third(&mut net);
        net[0].host.disk = Disk::empty(3);
        [0, 2].into_iter().for_each(|intake| net.restart_process(intake));
        net.run(secs(1));
        net.with_intake(told, |intake, _, _| intake.trust_disks());
        net.run_while(secs(10), |net| {
            [0, 2].iter().all(|&it| !net.takes_tokens(it) || reports_loss(1, net.table(it).version))
        });
        assert!(net.takes_tokens(0) && net.takes_tokens(2));
    }
}

#[test]
fn an_empty_intake_that_is_slow_to_install_the_old_table_takes_no_token_on_it() {
    for delay in (20..400).step_by(20).map(ms) {
        let mut net = Net::new(3);
        save_without_the_third(&mut net);
        (0..2).for_each(|intake| net[intake].host.disk = Disk::empty(3));
        (0..3).for_each(|intake| net.restart_process(intake));
        for _ in 0..10 {
            net[0].host.table.is_held = true;
            net.run_while(delay, is_held);
            net[0].host.table.is_held = false;
            net.advance();
        }
        net.run_while(secs(15), is_held);
        assert!(net.takes_tokens(0));
    }
}

#[test]
fn a_power_cut_at_any_step_of_that_recovery_does_not_hide_the_loss() {
    for lifetime in (0..120).step_by(8).map(ms) {
        let mut net = Net::new(3);
        save_without_the_third(&mut net);
        (0..2).for_each(|intake| net[intake].host.disk = Disk::empty(3));
        (0..3).for_each(|intake| net.restart(intake));
        net.run_until(secs(15), |net| net.intake_status(0).intakes.iter().any(|it| it.recovered));
        net.run_while(lifetime, is_held);
        (0..3).for_each(|intake| net.restart(intake));
        net.run_while(secs(15), is_held);
        assert!(net.takes_tokens(0));
    }
}

#[test]
fn a_snapshot_that_is_found_out_only_after_an_empty_disk_has_copied_from_it_has_the_loss_reported() {
    let mut net = Net::new(3);
    let [_, copy, _] = save_without_the_third(&mut net);
    (net[0].host.disk, net[1].host.disk) = (Disk::empty(3), copy);
    net.cut(1, 2);
    net.drop_if(|packet| packet.kind() == crate::network::kind::FORWARD);
    (0..3).for_each(|intake| net.restart(intake));
    net.run_until(secs(10), |net| net.intake_status(0).intakes[0].recovered);
    net.run(secs(1));
    net.heal();
    net.run_while(secs(10), is_held);
    assert!(net.all_have(REPORT));
}

#[test]
fn a_minority_of_bad_disks_needs_no_operator() {
    for (intakes, bad) in [(2, 1), (3, 0), (3, 1), (4, 2), (7, 3)] {
        let mut net = Net::new(intakes);
        net.acknowledged_change(0, b"a");
        for intake in 0..intakes {
            net.crash(intake);
        }
        (0..bad).for_each(|intake| net[intake].host.disk = Disk::empty(intakes));
        (0..intakes).for_each(|intake| net.restart(intake));
        net.run(secs(5));
        assert!((0..intakes).all(|intake| net.takes_tokens(intake) && net.table(intake).version == 1));
    }
}

#[test]
fn so_does_a_server_of_an_earlier_network_that_the_founders_hear() {
    let mut net = Net::new(3);
    let [_] = net.add_city("north");
    save_without_the_third(&mut net);
    for intake in 0..3 {
        net[intake].host.disk = Disk::empty(3);
        net.restart(intake);
    }
    net.run_until(secs(10), |net| net.state(0) == IntakeState::Accepting);
    assert_eq!(net.acknowledged_change(0, b"a"), REPORT);
}

#[test]
fn a_version_has_not_spread_while_most_servers_are_still_installing_it() {
    let mut net = Net::new(3);
    let servers: [_; 3] = net.add_city("north");
    servers.iter().for_each(|&server| net[server].host.table.is_held = true);
    let version = net.acknowledged_change(0, b"a");
    for (server, has_spread) in servers.into_iter().zip([false, true]) {
        net[server].host.table.is_held = false;
        net.run(secs(2));
        assert_eq!(net.with_intake(0, |intake, now, _| intake.has_spread(now, version)), has_spread);
    }
}

/// The servers that an intake's disk lists, in postcard.
fn list_of_servers(net: &mut Net, intake: NodeId) -> Vec<u8> {
    postcard::to_stdvec(&net.with_intake(intake, |it, now, _| it.kept_servers_after(now, None).0)).unwrap()
}

fn recall_list(net: &mut Net, intake: NodeId, list: &[u8]) {
    net.with_intake(intake, |it, now, _| {
        it.remember_servers(now, postcard::from_bytes(list).unwrap(), secs(60))
    });
}

/// Every intake is off, on a copy from before the second version, which three servers have. Returns those, and their list.
fn put_back_every_disk(to_servers_ms: u64) -> (Net, [NodeId; 3], Vec<u8>) {
    let mut net = Net::new(3);
    let servers = net.add_city("north");
    net.checks_promises = false;
    (0..3).for_each(|intake| {
        servers.iter().for_each(|&server| net.set_delay(intake, server, ms(to_servers_ms)))
    });
    net.acknowledged_change(0, b"a");
    net.run(secs(2));
    let (copies, list) =
        ([0, 1, 2].map(|intake| net[intake].host.disk.clone()), list_of_servers(&mut net, 0));
    net.acknowledged_change(0, b"b");
    net.run(secs(2));
    for (intake, copy) in copies.into_iter().enumerate() {
        net.crash(intake);
        net[intake].host.disk = copy;
    }
    net.run(secs(20));
    (net, servers, list)
}

fn reboot(net: &mut Net, intakes: impl IntoIterator<Item = NodeId>, list: &[u8]) {
    for intake in intakes {
        net.restart(intake);
        recall_list(net, intake, list);
    }
}

fn takes_no_token_on_the_copies(net: &Net) -> bool {
    (0..3).all(|intake| !net.takes_tokens(intake) || net.table(intake).version > 2)
}

#[test]
fn intakes_that_have_all_rebooted_hear_the_servers_before_they_take_a_token() {
    for to_servers_ms in [1, 40, 150] {
        for is_listed in [true, false] {
            let (mut net, _, list) = put_back_every_disk(to_servers_ms);
            let empty = postcard::to_stdvec::<[u8]>(&[]).unwrap();
            reboot(&mut net, 0..3, if is_listed { &list } else { &empty });
            net.run_while(secs(10), takes_no_token_on_the_copies);
            assert!((0..3).all(|intake| net.takes_tokens(intake)), "{to_servers_ms} ms, {is_listed}");
        }
    }
}

#[test]
fn copies_on_rebooted_machines_take_no_token_with_no_server_in_reach_even_after_a_restart_or_beside_an_empty_disk()
 {
    for is_one_empty in [false, true] {
        let (mut net, servers, list) = put_back_every_disk(1);
        net.isolate(&servers);
        reboot(&mut net, 0..3, &list);
        if is_one_empty {
            net[2].host.disk = Disk::empty(3);
            net.restart(2);
        }
        net.run_while(secs(30), takes_no_token_on_the_copies);
        assert!((0..3).all(|intake| net.intake_status(intake).awaits_servers));
        net.restart_process(0);
        recall_list(&mut net, 0, &list);
        net.run_while(secs(30), takes_no_token_on_the_copies);
        net.heal();
        net.run_while(secs(10), takes_no_token_on_the_copies);
        assert!((0..3).all(|intake| net.takes_tokens(intake) && reports_loss(1, net.table(intake).version)));
    }
}

#[test]
fn after_a_power_cut_half_the_servers_or_an_operators_word_will_do_and_one_reboot_needs_neither() {
    for (dead, rebooted, waits) in [(2, 3, false), (3, 3, true), (4, 2, false)] {
        let mut net = Net::new(3);
        let servers: [_; 4] = net.add_city("north");
        net.acknowledged_change(0, b"a");
        net.run(secs(2));
        let list = list_of_servers(&mut net, 0);
        servers[4 - dead..].iter().for_each(|&server| net.crash(server));
        reboot(&mut net, 0..rebooted, &list);
        net.run(secs(8));
        assert_eq!([0, 1, 2].map(|intake| net.takes_tokens(intake)), [!waits; 3], "{dead} are dead");
        net.with_intake(1, |intake, _, _| intake.trust_disks());
        net.run_until(secs(2), |net| (0..3).all(|intake| net.takes_tokens(intake)));
    }
}

#[test]
fn servers_that_have_no_memory_of_a_table_do_not_count_as_heard() {
    let (mut net, servers, list) = put_back_every_disk(1);
    servers.into_iter().for_each(|server| net.crash(server));
    net.run(secs(1));
    servers.into_iter().for_each(|server| net.restart(server));
    reboot(&mut net, 0..3, &list);
    net.run_while(secs(30), takes_no_token_on_the_copies);
    assert!((0..3).all(|intake| net.intake_status(intake).awaits_servers));
}

#[test]
fn after_a_total_power_cut_servers_that_remember_need_no_operator_and_others_do() {
    for (remembering, waits) in [(2, false), (1, true)] {
        let mut net = Net::new(3);
        let servers: [_; 4] = net.add_city("north");
        net.acknowledged_change(0, b"a");
        net.run(secs(2));
        let (list, claims) = (list_of_servers(&mut net, 0), servers.map(|it| net.status(it).table_claim));
        servers.into_iter().for_each(|server| net.restart(server));
        for (&server, claim) in servers.iter().zip(claims).take(remembering) {
            net[server].server_mut().unwrap().recall_table(claim);
        }
        reboot(&mut net, 0..3, &list);
        net.run(secs(8));
        assert_eq!([0, 1, 2].map(|intake| net.takes_tokens(intake)), [!waits; 3], "{remembering} remember");
        net.with_intake(1, |intake, _, _| intake.trust_disks());
        net.run_until(secs(2), |net| (0..3).all(|intake| net.takes_tokens(intake)));
    }
}

/// The intakes hear and hold just what they would after a power cut.
#[test]
#[should_panic(expected = "the revoked token works")]
fn known_issue_servers_that_never_had_a_change_cannot_show_that_the_disks_are_copies() {
    let (mut net, servers, list) = put_back_every_disk(1);
    for server in servers {
        net.restart(server);
        net[server].server_mut().unwrap().recall_table(None);
    }
    reboot(&mut net, 0..3, &list);
    net.run_until(secs(10), |net| (0..3).any(|intake| net.takes_tokens(intake)));
    assert!(takes_no_token_on_the_copies(&net), "the revoked token works");
}

#[test]
fn nor_do_servers_with_no_memory_count_once_they_have_said_goodbye() {
    let (mut net, servers, list) = put_back_every_disk(1);
    servers.into_iter().for_each(|server| net.restart(server));
    reboot(&mut net, 0..3, &list);
    net.run(secs(5));
    servers.into_iter().for_each(|server| net.leave(server));
    net.run_while(secs(10), takes_no_token_on_the_copies);
}
