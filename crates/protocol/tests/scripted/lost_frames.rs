//! When intakes give up frames that their logs have lost, and when they must not.

use larkspur_protocol::{IntakeConfig, IntakeState, Position, Skip};

use crate::network::{Disk, Fate, Net, NodeId, ms, secs};

fn restart_without(net: &mut Net, intake: NodeId, is_lost: impl Fn(u64) -> bool) {
    net[intake].host.disk.frames.retain(|frame| frame.stream != 0 || !is_lost(frame.position.sequence()));
    net.restart(intake);
}

fn has_given_up(net: &Net, stream: usize) -> bool {
    (0..3).any(|intake| net[intake].host.disk.marks.discarded[stream] > Position(0))
}

#[test]
fn a_server_empties_its_cache_for_a_purge_that_was_only_on_a_wiped_disk_and_a_damaged_one() {
    let mut net = Net::new(3);
    let [server] = net.add_city("north");
    net.isolate(&[2, server]);
    net.acknowledged_purge(0);
    net.run(ms(100));
    net[0].host.disk = Disk::empty(3);
    net.restart(0);
    restart_without(&mut net, 1, |sequence| sequence == 1);
    net.run(ms(10));
    net.heal();
    net.run_until(secs(10), |net| net[server].host.last_resorts().contains(&Skip::PastRetention));
    net.settle();
    assert!(!has_given_up(&net, 1) && !has_given_up(&net, 2), "the other streams lost nothing");
}

/// Intakes 0 and 1 alone save a purge, and die. Returns the server that has missed it.
fn save_on_two(net: &mut Net) -> NodeId {
    let [server] = net.add_city("north");
    net.isolate(&[2, server]);
    net.acknowledged_purge(0);
    net.run(ms(100));
    (0..2).for_each(|intake| net.crash(intake));
    net.run(ms(100));
    net.heal();
    server
}

#[test]
fn so_it_does_if_the_wiped_intake_has_been_started_twice() {
    let mut net = Net::new(3);
    let server = save_on_two(&mut net);
    net[0].host.disk = Disk::empty(3);
    for _ in 0..2 {
        net.restart(0);
        net.run(secs(3));
    }
    restart_without(&mut net, 1, |sequence| sequence == 1);
    net.run_until(secs(10), |net| net[server].host.last_resorts().contains(&Skip::PastRetention));
}

#[test]
fn and_if_the_other_disk_is_gone_and_the_survivors_are_trusted() {
    let mut net = Net::new(3);
    let server = save_on_two(&mut net);
    for index in 1..3 {
        net[usize::from(index)].intake_config =
            Some(IntakeConfig { trust_disks: true, ..IntakeConfig::new(index) });
        restart_without(&mut net, index.into(), |sequence| sequence == 1);
    }
    net.run_until(secs(10), |net| net[server].host.last_resorts().contains(&Skip::PastRetention));
}

#[test]
fn one_damaged_log_gives_up_nothing_however_long_its_copying_stalls() {
    let mut net = Net::new(3);
    net.run_with_purges(ms(100), 0, ms(10));
    net.drop_if(|packet| packet.carries_frames());
    restart_without(&mut net, 1, |sequence| sequence == 5);
    net.run(secs(5));
    assert_eq!(net.state(1), IntakeState::Copying);
    assert!(!has_given_up(&net, 0));
}

#[test]
fn nothing_is_given_up_while_logs_are_still_mending_each_other() {
    let mut net = Net::new(3);
    net.run_with_purges(secs(3), 0, ms(10));
    net.filter(|packet| if packet.carries_frames() { Fate::Delay(ms(150)) } else { Fate::Deliver });
    for intake in 0..3 {
        restart_without(&mut net, intake, |sequence| sequence % 30 == 5 + 10 * intake as u64);
    }
    let took = net.run_until(secs(60), |net| net.state(0) == IntakeState::Accepting);
    assert!(!has_given_up(&net, 0));
    assert!(took > secs(3), "the script has missed its aim: {took:?}");
}

#[test]
fn an_intake_takes_no_more_frames_than_its_disk_can_wait_for() {
    let mut net = Net::new(3);
    net.checks_promises = false;
    net[2].host.disk.is_held = true;
    // 48 MB of purges.
    for _ in 0..600 {
        net.submit(0, 10_000);
        net.run(ms(10));
    }
    net.run(secs(3));
    let received = net.status(2).counters.purges_received;
    assert!(received < 5_000_000, "it holds {received} purges in memory");
    net[2].host.disk.is_held = false;
    net.run_until(secs(10), |net| net.status(2).counters.purges_received == 6_000_000);
}

/// The survivors see the same whether or not the lost disks alone had saved a purge. The rig fails a server that is
/// confirmed with neither that purge nor a sweep.
#[test]
fn the_loss_of_most_disks_costs_a_sweep_and_empties_no_cache() {
    for seed in 0..40 {
        let mut rng = fastrand::Rng::with_seed(seed);
        let intakes = if seed % 2 == 0 { 3 } else { 5 };
        let mut net = Net::new(intakes);
        let ([north], [south]) = (net.add_city("north"), net.add_city("south"));
        let lost = 0..intakes / 2 + 1;
        net.isolate(&Vec::from_iter((lost.end..intakes).chain([south])));
        net.acknowledged_purge(0);
        lost.clone().for_each(|intake| net.crash(intake));
        net.run(ms(100));
        net.heal();
        net.drop_if(move |packet| packet.from == north && packet.carries_frames());
        for intake in lost.clone() {
            net[intake].host.disk = Disk::empty(intakes);
            net.restart(intake);
            net.run(ms(rng.u64(0..2000)));
        }
        net.run(ms(rng.u64(0..4000)));
        net.restart(rng.usize(0..intakes));
        net.run(secs(20));
        for server in [north, south] {
            assert!(net.is_serving(server) && net[server].host.sweeps() > 0, "seed {seed}");
            assert_eq!(net[server].host.last_resorts(), [], "seed {seed}");
        }
    }
}
