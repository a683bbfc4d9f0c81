//! Whatever couriers do, they only delay. And servers have ways round one that does.

use std::collections::BTreeMap;
use std::time::Duration;

use larkspur_protocol::Event;
use larkspur_types::{LEAST_STALENESS_BOUND, STALENESS_BOUND, lease_term};

use crate::network::{Fate, Net, NodeId, Packet, edge_keys, kind, ms, secs};

fn is_for_leases(packet: &Packet) -> bool {
    matches!(packet.kind(), kind::LEASE_ASK | kind::LEASE_ASKS | kind::LEASE_GRANTS | kind::LEASE_GRANT)
}

/// A city that is 40 ms from intake 0 and 70 ms from the others, which are 90 ms from each other.
fn far_city() -> (Net, [NodeId; 4]) {
    let mut net = Net::new(3);
    let city = net.add_city("north");
    for (intake, delay) in [(0, 40), (1, 70), (2, 70)] {
        net.set_delay(intake, (intake + 1) % 3, ms(90));
        city.iter().for_each(|&server| net.set_delay(server, intake, ms(delay)));
    }
    net.run(secs(8));
    (net, city)
}

/// The longest that a receipt takes, with a purge every 20 ms. `script` is called before each.
fn slowest_receipt(net: &mut Net, duration: Duration, mut script: impl FnMut(&mut Net, u128)) -> Duration {
    let (mut open, mut slowest) = (Vec::new(), Duration::ZERO);
    for elapsed_ms in (0..duration.as_millis()).step_by(20) {
        script(net, elapsed_ms);
        open.push((net.submit(1, 1), net.now()));
        net.run(ms(20));
        open.retain(|&(purge, _)| !net.is_done(purge));
        slowest = open.first().map_or(slowest, |&(_, submitted)| slowest.max(net.now() - submitted));
    }
    slowest
}

fn changes_of_intake(net: &Net, server: NodeId) -> usize {
    let (_, events) = net[server].server().unwrap().events().read(&mut Default::default());
    events.filter(|(_, event)| matches!(event, Event::IntakeChosen { .. })).count()
}

#[test]
fn the_shortest_lease_outlasts_an_intake_or_a_feeder_at_a_tenth_lost() {
    for seed in 0..12 {
        let (mut net, [head, root, others @ ..]) = far_city();
        let mut random = fastrand::Rng::with_seed(seed);
        net.drop_if(move |_| random.u8(..10) == 0);
        net.run_with_purges(secs(1) + ms(20 * seed), 1, ms(20));
        net.crash([0, head, root][seed as usize % 3]);
        for _ in 0..150 {
            net.run_with_purges(ms(20), 1, ms(20));
            for server in others {
                let age = net[server].now() - net[server].host.confirmed().unwrap();
                assert!(age < lease_term(LEAST_STALENESS_BOUND), "seed {seed}: {age:?}");
            }
        }
    }
}

#[test]
fn a_feeder_that_carries_nothing_delays_receipts_once_by_half_a_second() {
    for place in 0..2 {
        let (mut net, city @ [.., member]) = far_city();
        let usual = slowest_receipt(&mut net, secs(1), |_, _| {});
        net.drop_if(move |packet| packet.kind() == kind::LEASE_ASK && packet.to == city[place]);
        let at_first = slowest_receipt(&mut net, secs(1), |_, _| {});
        let later = slowest_receipt(&mut net, secs(2), |_, _| {});
        assert!(at_first <= usual + ms(500), "{at_first:?} against {usual:?}");
        assert!(later <= usual + ms(20), "{later:?} against {usual:?}");
        assert_eq!(changes_of_intake(&net, member), 0, "a member asked by itself");
    }
}

/// Each loss would otherwise cost a whole round.
#[test]
fn lost_polls_asks_and_batches_are_mended_within_their_round() {
    for lost in [kind::LEASE_GRANT, kind::LEASE_ASK, kind::LEASE_ASKS] {
        let (mut net, _) = far_city();
        let usual = slowest_receipt(&mut net, secs(2), |_, _| {});
        let mut counts = BTreeMap::<_, u32>::new();
        net.drop_if(move |packet| {
            let count = counts.entry((packet.from, packet.to)).or_default();
            *count += u32::from(packet.kind() == lost);
            packet.kind() == lost && *count % 3 != 0
        });
        let slowest = slowest_receipt(&mut net, secs(3), |_, _| {});
        assert!(slowest <= usual + ms(40), "kind {lost}: {slowest:?} against {usual:?}");
    }
}

#[test]
fn a_claim_that_overtakes_its_frame_counts_as_soon_as_the_frame_comes() {
    let mut net = Net::new(3);
    let [server] = net.add_city("north");
    (1..3).for_each(|intake| net.set_delay(server, intake, ms(10)));
    net.run(secs(5));
    let usual = slowest_receipt(&mut net, secs(2), |_, _| {});
    net.filter(|packet| match packet.to == 0 && packet.carries_frames() {
        true => Fate::Delay(ms(40)),
        false => Fate::Deliver,
    });
    let slowest = slowest_receipt(&mut net, secs(2), |_, _| {});
    assert!(slowest <= usual + ms(40), "{slowest:?} against {usual:?}");
}

#[test]
fn a_stall_of_any_node_changes_no_intake() {
    let (mut net, city) = far_city();
    let before = city.map(|server| changes_of_intake(&net, server));
    for node in [0, 1, 2].into_iter().chain(city) {
        net[node].is_paused = true;
        net.run(ms(200));
        net[node].is_paused = false;
        net.run(secs(2));
    }
    assert_eq!(city.map(|server| changes_of_intake(&net, server)), before);
}

#[test]
fn a_server_asks_by_itself_for_as_long_as_its_feeders_carry_nothing() {
    let (mut net, [head, root, _, member]) = far_city();
    net.drop_if(move |packet| {
        is_for_leases(packet) && packet.from == member && [head, root].contains(&packet.to)
    });
    net.run_while(STALENESS_BOUND, |net| net.is_serving(member));
    assert!(slowest_receipt(&mut net, secs(2), |_, _| {}) < ms(500));

    net.heal();
    net.run(secs(3));
    let packets = net.record(|net| net.run(secs(2)));
    assert!(!packets.iter().any(|packet| packet.from == member && packet.kind() == kind::LEASE_ASKS));
}

#[test]
fn an_intake_learns_from_the_others_that_a_city_which_it_cannot_hear_has_turned_to_them() {
    let (mut net, city) = far_city();
    let slowest = slowest_receipt(&mut net, secs(4), |net, elapsed_ms| {
        if elapsed_ms == 500 {
            net.drop_if(move |packet| is_for_leases(packet) && packet.to == 0 && city.contains(&packet.from));
        }
    });
    assert!((ms(500)..ms(1500)).contains(&slowest), "{slowest:?}");
}

#[test]
fn every_intake_counts_each_server_once_while_its_city_changes_intake() {
    let (mut net, _) = far_city();
    net.crash(0);
    net.run_while(secs(5), |net| {
        let rows = [1, 2].map(|intake| net.intake_status(intake).cities);
        rows.iter()
            .all(|rows| matches!(&rows[..], [city] if [city.servers, city.live, city.confirmed] == [4; 3]))
    });
}

#[test]
fn a_dead_server_is_counted_alone_and_a_stopped_one_not_at_all() {
    let (mut net, [.., dead, stopped]) = far_city();
    net.crash(dead);
    net.leave(stopped);
    let purge = net.acknowledged_purge(1);
    let counts = |net: &Net| {
        let receipt =
            net[1].intake().unwrap().receipt(net[1].now(), net.outcome(purge).unwrap().unwrap(), None, 0);
        (receipt.applied, receipt.pending, receipt.barred)
    };
    net.run(secs(1));
    assert_eq!(counts(&net), (2, 1, 0));
    net.run(STALENESS_BOUND);
    assert_eq!(counts(&net), (2, 0, 1));
}

#[test]
fn a_late_ask_does_not_undo_a_goodbye() {
    let (mut net, [.., stopped]) = far_city();
    let packets = net.record(|net| net.run(secs(2)));
    net.leave(stopped);
    net.run(ms(500));
    for packet in packets.iter().filter(|packet| packet.kind() == kind::LEASE_ASKS) {
        net.inject(packet.to, &packet.bytes);
    }
    net.run(ms(500));
    assert_eq!([0, 1, 2].map(|intake| net.intake_status(intake).cities[0].servers), [3; 3]);
}

/// The network fails the script if the server serves too long, or the receipt comes too soon.
#[test]
fn old_or_altered_messages_neither_keep_a_server_serving_nor_end_a_receipt() {
    let (mut net, [.., member]) = far_city();
    let packets = net.record(|net| net.run(ms(300)));
    let old =
        Vec::from_iter(packets.into_iter().filter(|packet| is_for_leases(packet) && packet.bytes.len() > 80));
    net.isolate(&[member]);
    let purge = net.acknowledged_purge(1);
    let mut random = fastrand::Rng::with_seed(1);
    while !net.is_done(purge) {
        let packet = random.choice(&old).unwrap();
        let mut bytes = packet.bytes.clone();
        // The envelope is left alone, since another network there is not a matter of leases.
        let place = random.usize(packet.header().len()..2 * bytes.len());
        bytes.get_mut(place).into_iter().for_each(|byte| *byte = byte.wrapping_add(1));
        net.inject(packet.to, &bytes);
        net.advance();
    }
    assert!(!net.is_serving(member));
    assert!([0, member].iter().all(|&node| net.status(node).counters.forged_lease_messages > 0));
}

#[test]
fn a_server_with_anothers_key_gets_no_lease() {
    let (mut net, [.., other, member]) = far_city();
    let mut keys = edge_keys(other);
    keys.id = edge_keys(member).id;
    net[member].config.credentials = larkspur_protocol::Credentials::Server(keys);
    net.restart(member);
    net.run_while(secs(3), |net| !net.is_serving(member) && net.is_serving(other));
}

#[test]
fn leases_cost_a_member_one_exchange_a_round_whatever_the_load() {
    for (delay, rounds) in [(ms(1), 45..=53), (ms(40), 75..=88)] {
        let mut net = Net::new(3);
        let city @ [.., member] = net.add_city::<4>("north");
        (0..3).for_each(|intake| city.iter().for_each(|&server| net.set_delay(server, intake, delay)));
        net.run_with_purges(secs(8), 1, ms(20));
        let packets = net.record(|net| _ = net.run_with_purges(secs(5), 1, ms(2)));
        let own = || packets.iter().filter(|packet| is_for_leases(packet) && packet.involves(member));
        let counts = [true, false].map(|is_in| own().filter(|packet| (packet.to == member) == is_in).count());
        assert!(counts.iter().all(|count| rounds.contains(count)), "{delay:?}: {counts:?}");
    }
}

#[test]
fn repeats_and_early_rounds_give_way_to_the_purges_on_a_thin_link() {
    let (mut net, [head, root, ..]) = far_city();
    let is_up = move |packet: &Packet| packet.to < 3 && [head, root].contains(&packet.from);
    let bytes_up = |net: &mut Net| {
        let packets = net.record(|net| _ = net.run_with_purges(secs(6), 1, ms(10)));
        let bytes = |is_counted: fn(&Packet) -> bool| {
            packets.iter().filter(|it| is_up(it) && is_counted(it)).map(|it| it.bytes.len()).sum::<usize>()
        };
        [bytes(|_| true), bytes(is_for_leases)]
    };
    let [usual, usual_for_leases] = bytes_up(&mut net);
    // What the feeders send to intakes shares a link that carries two thirds of it.
    let (byte_time, mut free_at) = (secs(9) / usual as u32, Duration::ZERO);
    net.filter(move |packet| match is_up(packet) {
        true => {
            free_at = free_at.max(packet.sent) + byte_time * packet.bytes.len() as u32;
            Fate::Delay(free_at - packet.sent)
        }
        false => Fate::Deliver,
    });
    let [_, thinned] = bytes_up(&mut net);
    assert!(thinned < usual_for_leases * 2 / 3, "{thinned} of {usual_for_leases}");
}

/// Otherwise a large fleet's asks would keep intakes from ever answering again.
#[test]
fn a_member_that_no_intake_answers_sends_each_about_a_datagram_a_second() {
    let (mut net, [.., member]) = far_city();
    net.drop_if(|packet| packet.kind() == kind::LEASE_GRANTS);
    net.run(secs(2));
    let packets = net.record(|net| _ = net.run_with_purges(secs(10), 1, ms(20)));
    for intake in 0..3 {
        let sent = packets.iter().filter(|packet| (packet.from, packet.to) == (member, intake)).count();
        assert!((5..=15).contains(&sent), "{sent}");
    }
}

#[test]
fn a_member_that_asks_by_itself_sends_only_its_renewals() {
    let (mut net, [.., member]) = far_city();
    net.drop_if(move |packet| packet.kind() == kind::LEASE_ASK && packet.from == member);
    net.run(secs(3));
    let packets = net.record(|net| _ = net.run_with_purges(secs(10), 1, ms(20)));
    let sent = packets.iter().filter(|packet| packet.from == member && packet.to < 3).count();
    assert!(net.is_serving(member) && sent < 150, "{sent}");
}

#[test]
fn every_intake_knows_of_a_new_server_by_the_time_that_it_serves() {
    let mut net = Net::new(3);
    for (number, city) in ["north", "south", "east", "west"].into_iter().enumerate() {
        net.run(ms(7));
        let server = net.add_server(city);
        net.run_until(secs(2), |net| net.is_serving(server));
        assert_eq!([0, 1, 2].map(|intake| net.intake_status(intake).cities.len()), [number + 1; 3]);
    }
}
