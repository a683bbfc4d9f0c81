//! Votes, epochs and recovery.

use larkspur_protocol::{IntakeConfig, IntakeState, Refusal, Tuning};

use crate::network::{Disk, Net, NodeId, Ticket, kind, ms, secs};

fn is_on_disk(net: &Net, intake: NodeId, purge: Ticket) -> bool {
    let mut purges = net[intake].host.disk.frames.iter().flat_map(|frame| frame.purges());
    purges.any(|held| held.to_bytes() == purge.to_le_bytes())
}

fn restart_with(net: &mut Net, intake: NodeId, disk: Disk) {
    net[intake].host.disk = disk;
    net.restart(intake);
}

fn accepts(net: &Net, intake: NodeId) -> bool {
    net.state(intake) == IntakeState::Accepting
}

#[test]
fn a_purge_is_acknowledged_once_a_majority_has_synced_it() {
    for intakes in 1..=5 {
        let mut net = Net::new(intakes);
        net.ids().for_each(|intake| net[intake].host.disk.is_held = true);
        let purge = net.submit(0, 1);
        // The intake's own disk is the last, and counts as any other.
        for (synced, intake) in net.ids().rev().enumerate() {
            net.run(ms(200));
            assert_eq!(net.outcome(purge).is_some(), synced > intakes / 2, "{synced} of {intakes}");
            net[intake].host.disk.is_held = false;
        }
        net.run(ms(100));
        assert!(net.outcome(purge).is_some_and(|outcome| outcome.is_ok()));
    }
}

#[test]
fn an_intake_accepts_purges_only_while_a_majority_is_in_touch() {
    for intakes in 2..=5 {
        let mut net = Net::new(intakes);
        for running in (1..intakes).rev() {
            net.crash(running);
            net.run(ms(1100));
            assert_eq!(accepts(&net, 0), running > intakes / 2, "{running} of {intakes}");
        }
    }
}

#[test]
fn an_intake_that_nobody_hears_stops_accepting() {
    let mut net = Net::new(3);
    net.drop_if(|packet| packet.from == 0);
    net.run(ms(3100));
    assert_eq!(net.state(0), IntakeState::NoMajority);
}

#[test]
fn a_request_waits_briefly_for_a_majority_to_return() {
    let mut net = Net::new(3);
    net.isolate(&[0]);
    net.run(secs(2));
    let too_early = net.submit(0, 1);
    net.run(ms(400));
    let in_time = net.submit(0, 1);
    net.run(ms(200));
    net.heal();
    net.run(secs(1));
    assert_eq!(net.outcome(too_early), Some(Err(Refusal::NoMajority)));
    assert!(net.outcome(in_time).is_some_and(|outcome| outcome.is_ok()));
}

#[test]
fn it_is_pushed_as_soon_as_a_majority_is_heard_again() {
    let mut net = Net::new(3);
    let [server] = net.add_city("north");
    (1..3).for_each(|intake| [0, server].into_iter().for_each(|near| net.set_delay(near, intake, ms(100))));
    net.run(secs(1));
    net.isolate(&[0, server]);
    net.run(secs(4));
    net.heal();
    let purge = net.submit(0, 1);
    net.run_until(ms(150), |net| !net.lacks(server, purge));
}

#[test]
fn it_is_refused_promptly_if_that_majority_turns_out_to_be_deaf() {
    let mut net = Net::new(3);
    net.isolate(&[0]);
    net.run(secs(4));
    net.heal();
    net.drop_if(|packet| packet.from == 0);
    let request = net.submit(0, 1);
    net.run_until(ms(600), |net| net.outcome(request) == Some(Err(Refusal::NoMajority)));
}

/// The reports that it hears again still echo one that it sent a moment ago.
#[test]
fn it_is_refused_within_two_seconds_if_a_one_way_cut_turns_round() {
    let mut net = Net::new(3);
    (1..3).for_each(|peer| net.cut_one_way(peer, 0));
    net.run(secs(4));
    let request = net.submit(0, 1);
    net.run(ms(400));
    net.heal();
    (1..3).for_each(|peer| net.cut_one_way(0, peer));
    net.run_until(ms(1200), |net| net.outcome(request) == Some(Err(Refusal::NoMajority)));
}

#[test]
fn a_starting_intake_holds_requests_only_if_it_is_the_only_one() {
    for (intakes, outcome) in [(3, Some(Err(Refusal::Recovering))), (1, None)] {
        let mut net = Net::new(intakes);
        net.restart(0);
        let request = net.submit(0, 1);
        assert_eq!(net.outcome(request), outcome);
    }
}

#[test]
fn every_start_claims_the_next_epoch_even_on_an_old_or_empty_disk() {
    let mut net = Net::new(3);
    let [server] = net.add_city("north");
    let backup = net[0].host.disk.clone();
    for (epoch, disk) in (2..).zip([backup.clone(), backup, Disk::empty(3)]) {
        restart_with(&mut net, 0, disk);
        net.run_until(secs(3), |net| accepts(net, 0));
        let purge = net.acknowledged_purge(0);
        assert!(net.intake_status(0).epoch >= epoch);
        net.run_until(secs(1), |net| !net.lacks(server, purge));
    }
}

#[test]
fn an_intake_that_lost_its_disk_copies_every_acknowledged_purge_before_it_votes() {
    let mut net = Net::new(3);
    let [server] = net.add_city("north");
    net.isolate(&[2, server]);
    let purge = net.acknowledged_purge(0);
    // No repeat of it may still be on its way.
    net.run(ms(200));

    // Intakes 1 and 2 are a majority, but neither has the purge.
    net.heal();
    net.isolate(&[0]);
    restart_with(&mut net, 1, Disk::empty(3));
    net.run(secs(3));
    assert_eq!([net.state(1), net.state(2)], [IntakeState::AwaitingPeers, IntakeState::NoMajority]);

    net.heal();
    net.drop_if(|packet| packet.from == 0 && packet.carries_frames());
    net.run(secs(3));
    assert_eq!(net.state(1), IntakeState::Copying);

    net.heal();
    net.run_until(secs(3), |net| accepts(net, 1));
    assert!(is_on_disk(&net, 1, purge));
}

#[test]
fn a_restart_needs_a_majority_of_recovered_intakes_or_else_all() {
    let mut net = Net::new(5);
    net.crash(4);
    net.restart(0);
    net.settle();

    (0..2).for_each(|intake| net.restart(intake));
    net.run_while(secs(3), |net| (0..4).all(|intake| !accepts(net, intake) || intake >= 2));
    net.restart(4);
    net.settle();
}

#[test]
fn an_operator_who_trusts_the_disks_needs_any_majority() {
    let mut net = Net::new(5);
    net.ids().for_each(|intake| net.crash(intake));
    for intake in 0..3 {
        assert!((0..intake).all(|earlier| net.state(earlier) == IntakeState::AwaitingPeers));
        net[intake].intake_config =
            Some(IntakeConfig { trust_disks: true, ..IntakeConfig::new(intake as u8) });
        net.restart(intake);
        net.run(secs(2));
    }
    net.acknowledged_purge(0);
}

#[test]
fn a_claim_counts_only_once_a_majority_has_synced_it() {
    for held in 0..2 {
        let mut net = Net::new(3);
        net[held].host.disk.is_held = true;
        net.restart(0);
        net.run(secs(2));
        assert_eq!(net.state(0), IntakeState::AwaitingPeers, "with disk {held} held");
        net[held].host.disk.is_held = false;
        net.settle();
    }
}

#[test]
fn a_vote_stops_counting_once_its_intake_is_known_to_have_restarted() {
    let mut net = Net::new(5);
    net.drop_if(|packet| packet.to > 1 && packet.carries_frames());
    let purge = net.submit(0, 1);
    net.run(ms(100));
    assert!(is_on_disk(&net, 1, purge));

    // Intake 0 hears of the restart only from the others.
    net.drop_if(|packet| packet.from == 1 && (packet.to == 0 || packet.kind() == kind::FORWARD));
    net[1].host.disk.frames.clear();
    net.restart(1);
    net.run(ms(100));
    net.heal();
    net.isolate(&[1]);
    (3..5).for_each(|intake| net[intake].host.disk.is_held = true);
    net.run_until(ms(500), |net| is_on_disk(net, 2, purge));
    net.run(ms(200));
    assert_eq!(net.outcome(purge), None, "it is on two disks of five");
}

#[test]
fn a_late_vote_from_a_process_that_has_been_replaced_does_not_count() {
    let mut net = Net::new(3);
    net[2].host.disk.is_held = true;
    net.drop_if(|packet| packet.kind() == kind::FORWARD);
    net.hold_if(|packet| (packet.from, packet.to) == (1, 0));
    let purge = net.submit(0, 1);
    net.run_until(ms(100), |net| is_on_disk(net, 1, purge));
    net.run(ms(50));

    net.heal();
    net.drop_if(|packet| packet.to == 1 && packet.carries_frames());
    net[1].host.disk.frames.clear();
    net.restart(1);
    net.run(ms(200));
    net.release();
    net.run(ms(200));
    assert_eq!(net.outcome(purge), None, "it is on one disk of three");
}

#[test]
fn a_second_process_waits_while_the_index_is_held() {
    let mut net = Net::new(3);
    let second = net.add_intake(0);
    net.run_while(secs(5), |net| accepts(net, 0) && !accepts(net, second));
    assert_eq!(net.state(second), IntakeState::Replaced);

    net.crash(0);
    net.run_until(secs(3), |net| accepts(net, second));
    net.acknowledged_purge(second);
}

#[test]
fn it_also_waits_if_gossip_reaches_it_before_any_report() {
    let mut net = Net::new(3);
    let second = net.add_intake(0);
    let until = net.now() + ms(150);
    net.drop_if(move |packet| packet.to == second && packet.kind() == kind::REPORT && packet.sent < until);
    net.run_while(secs(5), |net| accepts(net, 0) && !accepts(net, second));
}

#[test]
fn it_also_waits_if_it_hears_little() {
    for intakes in [3, 5] {
        let mut net = Net::new(intakes);
        let second = net.add_intake(0);
        let mut random = fastrand::Rng::with_seed(1);
        net.drop_if(move |packet| packet.to == second && random.u8(..100) < 97);
        net.run_while(secs(10), |net| accepts(net, 0) && net.intake_status(1).intakes[0].epoch == 1);
    }
}

#[test]
fn it_also_waits_if_it_starts_on_a_copy_of_the_holders_disk() {
    let mut net = Net::new(3);
    let clone = net.add_intake(0);
    let disk = net[0].host.disk.clone();
    restart_with(&mut net, clone, disk);
    net.run_while(secs(5), |net| accepts(net, 0));
    assert_eq!(net.state(clone), IntakeState::Replaced);
}

#[test]
fn a_replaced_process_that_comes_back_gives_way() {
    let mut net = Net::new(3);
    net.isolate(&[0]);
    let request = net.submit(0, 1);
    let successor = net.add_intake(0);
    net.cut(0, successor);
    net.run_until(secs(3), |net| accepts(net, successor));

    net.heal();
    net.run_while(secs(5), |net| accepts(net, successor));
    assert_eq!(net.state(0), IntakeState::Replaced);
    assert!(net.outcome(request).is_some_and(|outcome| outcome.is_err()));

    net.restart(0);
    net.run_while(secs(5), |net| accepts(net, successor));
}

#[test]
fn of_two_processes_that_claim_an_index_together_one_gets_it() {
    for delay_ms in [1, 5, 40] {
        let mut net = Net::new(3);
        let twin = net.add_intake(0);
        net[twin].host.disk = net[0].host.disk.clone();
        // Each is heard first by a different intake.
        net.set_delay(0, 2, ms(delay_ms));
        net.set_delay(twin, 1, ms(delay_ms));
        net.restart(0);
        net.restart(twin);
        net.run_while(secs(5), |net| !(accepts(net, 0) && accepts(net, twin)));
        let winner = if accepts(&net, 0) { 0 } else { twin };
        net.run_while(secs(3), |net| accepts(net, winner));
    }
}

#[test]
fn purges_reach_a_server_that_remembers_a_network_whose_disks_are_all_lost() {
    // The server is heard before the first epoch opens, or only after.
    for unheard in [ms(0), secs(2)] {
        let mut net = Net::new(3);
        let [server] = net.add_city("north");
        net.run_with_purges(secs(10), 0, ms(500));
        (0..3).for_each(|intake| restart_with(&mut net, intake, Disk::empty(3)));
        net.forget_network();
        net.isolate(&[server]);
        net.run(unheard);
        net.heal();
        if !unheard.is_zero() {
            net.run(secs(1));
        }
        net.run_until(secs(5), |net| accepts(net, 0));
        let purge = net.acknowledged_purge(0);
        net.run_until(secs(2), |net| !net.lacks(server, purge));
    }
}

#[test]
fn a_first_epoch_opens_only_after_listening_for_half_a_second() {
    let mut net = Net::starting(3, Tuning::default());
    let took = net.run_until(secs(1), |net| accepts(net, 0));
    assert!((ms(500)..ms(600)).contains(&took), "{took:?}");
    net.restart(0);
    net.run_until(ms(200), |net| accepts(net, 0));
}

#[test]
fn intakes_mend_each_others_damage_before_a_new_epoch_skips_it() {
    let mut net = Net::new(3);
    let purges = net.run_with_purges(secs(1), 0, ms(10));
    for intake in net.ids() {
        let is_damaged = |sequence: u64| sequence % 30 == 5 + 10 * intake as u64;
        net[intake]
            .host
            .disk
            .frames
            .retain(|frame| frame.stream != 0 || !is_damaged(frame.position.sequence()));
        net.restart(intake);
    }
    net.run_until(secs(20), |net| accepts(net, 0));
    assert!(purges.iter().all(|&purge| is_on_disk(&net, 0, purge)));
}

#[test]
fn a_gap_that_nobody_can_mend_delays_the_epoch_by_two_seconds() {
    let mut net = Net::new(3);
    net.run_with_purges(ms(100), 0, ms(10));
    for intake in net.ids() {
        net[intake].host.disk.frames.retain(|frame| frame.position.sequence() != 5);
        net.restart(intake);
    }
    let took = net.run_until(secs(3), |net| accepts(net, 0));
    assert!(took > secs(2), "{took:?}");
}

#[test]
fn replayed_reports_do_not_keep_dead_intakes_in_touch() {
    let mut net = Net::new(3);
    let mut reports = net.record(|net| net.run(ms(100)));
    reports.retain(|packet| packet.to == 0 && packet.kind() == kind::REPORT);
    net.run(ms(5));
    (1..3).for_each(|intake| net.crash(intake));
    for _ in 0..11 {
        reports.iter().for_each(|report| net.inject(0, &report.bytes));
        net.run(ms(100));
    }
    assert_eq!(net.state(0), IntakeState::NoMajority);
}

#[test]
fn the_process_that_recovered_in_an_epoch_is_heard_after_a_rival_with_a_later_clock() {
    let mut net = Net::new(5);
    let rival = net.add_intake(0);
    net[rival].host.disk = net[0].host.disk.clone();
    net[rival].jump_clock(secs(100_000));
    net.crash(0);
    // The rival hears that the index is free, and only intake 4 hears its claim.
    (1..4).for_each(|intake| [4, rival].into_iter().for_each(|from| net.cut_one_way(from, intake)));
    net.drop_if(|packet| packet.kind() == kind::FORWARD);
    net.crash(rival);
    net.run(secs(3));
    net.restart(rival);
    let free =
        net.record(|net| net.run(ms(50))).into_iter().filter(|it| it.to == 0 && it.kind() == kind::REPORT);
    free.for_each(|report| net.inject(rival, &report.bytes));
    net.run_until(ms(100), |net| net.intake_status(4).intakes[0].epoch == 2);
    net.isolate(&[4, rival]);
    net.restart(0);
    net.run_until(secs(1), |net| accepts(net, 0));
    net.crash(rival);
    net.heal();
    net.run_until(ms(200), |net| net.intake_status(4).intakes[0].recovered);
    assert_eq!(net.intake_status(4).intakes[0].epoch, 2);
}

#[test]
fn an_intake_with_a_full_disk_refuses_purges_and_votes_again_when_there_is_room() {
    let mut net = Net::new(3);
    let [server] = net.add_city("north");
    net[0].host.disk.is_held = true;
    net.with_intake(0, |intake, _, _| intake.handle_disk_full());
    let refused = net.submit(0, 1);
    assert_eq!(net.outcome(refused), Some(Err(Refusal::DiskFailed)));
    for _ in 0..12 {
        net.acknowledged_purge(1);
        net.run_while(secs(1), |net| net.is_serving(server));
    }

    net[0].host.disk.is_held = false;
    net.crash(2);
    net.run_until(secs(1), |net| accepts(net, 0));
    net.acknowledged_purge(0);
}
