//! What is left when a machine freezes together with its clock. `clocks` has the signs that end its lease.

use larkspur_types::{STALENESS_BOUND, lease_term};

use crate::network::{Net, ms, secs};

/// The guarantees assume that this does not happen, since nothing on the machine shows that time has passed.
#[test]
fn a_server_that_wakes_with_no_sign_serves_old_copies_for_the_rest_of_its_lease_or_until_an_intake_answers() {
    for is_cut_off in [true, false] {
        let mut net = Net::new(3);
        let [server] = net.add_city("south");
        net.excused.push(server);
        net.isolate(&[server]);
        net[server].set_clock_rate(0.0);
        let purge = net.acknowledged_purge(0);
        net.run(secs(11));
        net[server].set_clock_rate(1.0);
        let serves_old_copy = |net: &Net| net.is_serving(server) && net.lacks(server, purge);
        assert!(serves_old_copy(&net), "the script has missed its aim");
        if !is_cut_off {
            net.heal();
        }
        net.run(if is_cut_off { lease_term(STALENESS_BOUND) } else { ms(200) });
        net.run_while(secs(10), |net| !serves_old_copy(net));
    }
}

/// Here the clock runs on. The socket keeps the first datagrams, and loses the rest.
#[test]
fn a_paused_server_with_a_full_socket_gets_the_changes_that_it_missed_and_both_leases() {
    for seed in 0..8 {
        let (mut net, mut rng) = (Net::new(3), fastrand::Rng::with_seed(seed));
        net.acknowledged_change(0, b"a");
        let server = net.add_server("south");
        let is_ready = |net: &Net| net.is_serving(server) && net.has_origin_lease(server);
        net.run_until(secs(10), is_ready);
        net.run(ms(rng.u64(..400)));
        net[server].is_paused = true;
        let mut room = 0..rng.choice([0, 5, 50, 300, 100_000]).unwrap();
        net.drop_if(move |packet| packet.to == server && room.next().is_none());
        let mut version = 0;
        for _ in 0..4 {
            let text = vec![rng.u8(b'a'..=b'z'); rng.choice([10, 10, 5000, 200_000]).unwrap()];
            version = net.acknowledged_change(0, &text);
            let stalled = rng.usize(1..3);
            net[stalled].is_paused = rng.bool();
            net.run(ms(rng.choice([10, 500, 9000, 33_000]).unwrap()));
            net[stalled].is_paused = false;
        }
        net.heal();
        let (mut losses, loss) = (rng.fork(), rng.choice([0.0, 0.1]).unwrap());
        net.drop_if(move |_| losses.f32() < loss);
        for _ in 0..rng.u8(..10) {
            net.ids().for_each(|node| net[node].is_paused = rng.bool());
            net.run(ms(rng.u64(..700)));
        }
        net.ids().for_each(|node| net[node].is_paused = false);
        let took = net.time_until(secs(2), |net| net.all_have(version) && is_ready(net));
        assert!(took.is_some(), "seed {seed}");
    }
}

/// The same script gives the same run, so a twin network stands for the snapshot.
#[test]
fn an_intake_that_is_resumed_from_a_snapshot_beside_a_peer_that_was_away_undoes_nothing() {
    let [(mut net, server), (mut twin, _)] = [(); 2].map(|()| {
        let mut net = Net::new(3);
        let [server] = net.add_city("south");
        net.acknowledged_change(0, b"a");
        net.run(secs(1));
        net.isolate(&[2, server]);
        net.run(secs(1));
        (net, server)
    });
    net.acknowledged_change(0, b"b");
    let purge = net.acknowledged_purge(0);
    (0..2).for_each(|intake| net.crash(intake));
    net.run(secs(11));
    // A bare majority confirms servers on the table that it has.
    net.checks_promises = false;
    std::mem::swap(&mut net[1], &mut twin[1]);
    net.with_intake(1, |intake, _, _| intake.give_up_epoch());
    net.advance();
    net.heal();
    net.run_while(secs(15), |net| !net.takes_tokens(1) && !net.takes_tokens(2));
    assert!(net.is_serving(server) && !net.lacks(server, purge));
    net.restart(0);
    net.run_until(secs(5), |net| net.all_have(2) && net.takes_tokens(1));
}

#[test]
fn an_intake_that_is_only_migrated_is_soon_back_and_costs_no_sweep() {
    let mut net = Net::new(3);
    let [server] = net.add_city("south");
    for intake in 0..3 {
        net.with_intake(intake, |intake, _, _| intake.give_up_epoch());
        net.run_while(ms(1500), |net| net.is_serving(server));
        net.acknowledged_purge(intake);
    }
    assert_eq!((net[server].host.sweeps(), net[server].host.last_resorts()), (0, vec![]));
}
