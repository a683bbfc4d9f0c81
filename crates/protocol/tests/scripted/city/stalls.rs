//! Servers that stall, queue or lose datagrams. None delays another, and only one that lags for long changes places.

use larkspur_protocol::Role;

use super::*;
use crate::network::{Fate, Packet, kind};

#[derive(Clone, Copy, Debug)]
enum Grey {
    Lossy,
    Jittery,
    /// Its socket's queue is full: all that it receives is late, and some is dropped.
    Slow,
    /// The same, and most is dropped.
    Swamped,
}

fn afflict(net: &mut Net, node: NodeId, fault: Grey) {
    let mut random = fastrand::Rng::with_seed(1);
    net.filter(move |packet: &Packet| match fault {
        Grey::Lossy if packet.involves(node) && random.f32() < 0.45 => Fate::Drop,
        Grey::Jittery if packet.involves(node) => Fate::Delay(ms(random.u64(..30))),
        Grey::Slow if packet.to == node && random.f32() < 0.2 => Fate::Drop,
        Grey::Swamped if packet.to == node && random.f32() < 0.6 => Fate::Drop,
        Grey::Slow | Grey::Swamped if packet.to == node => Fate::Delay(ms(50)),
        _ => Fate::Deliver,
    });
}

/// Freezes the victims for 150 ms of every 500.
fn stall(net: &mut Net, victims: &[NodeId], elapsed_ms: u64) {
    victims.iter().for_each(|&victim| net[victim].is_paused = elapsed_ms % 500 < 150);
}

#[test]
fn a_stalled_server_delays_no_other_whatever_its_place_and_even_without_pulls() {
    for place in 0..8 {
        let (mut net, city) = deep_city::<8>();
        net.drop_if(|packet| packet.kind() == kind::PULL);
        let (victim, before) = (city[place], role_changes(&net, &city));
        let took =
            slowest(&mut net, secs(1), &without(&city, &[victim]), |net, at| stall(net, &[victim], at));
        assert!(took < PROMPT, "{place}: {took:?}");
        assert_eq!(role_changes(&net, &city), before);
    }
}

#[test]
fn a_grey_server_delays_no_other_from_its_first_moment() {
    for fault in [Grey::Lossy, Grey::Jittery, Grey::Slow, Grey::Swamped] {
        for place in 0..4 {
            let (mut net, city) = deep_city::<10>();
            afflict(&mut net, city[place], fault);
            let took = slowest(&mut net, secs(6), &without(&city, &[city[place]]), |_, _| {});
            assert!(took < PROMPT, "{fault:?} at {place}: {took:?}");
        }
    }
}

#[test]
fn when_both_parents_stall_their_children_pull_from_others() {
    for team in [0..2, 2..4] {
        let (mut net, city) = deep_city::<8>();
        let victims = &city[team];
        let took =
            slowest(&mut net, secs(1), &without(&city, victims), |net, at| stall(net, victims, at + 200));
        assert!(took < 3 * FAR + ms(25), "{victims:?}: {took:?}");
    }
}

#[test]
fn a_server_that_goes_on_lagging_becomes_a_leaf_and_stays_one() {
    for place in 0..4 {
        for is_stalling in [false, true] {
            let (mut net, city) = deep_city::<10>();
            let victim = city[place];
            if !is_stalling {
                afflict(&mut net, victim, Grey::Slow);
            }
            let others = without(&city, &[victim]);
            let step = |net: &mut Net, at| stall(net, &[victim][..usize::from(is_stalling)], at);
            assert!(slowest(&mut net, secs(6), &others, step) < PROMPT);
            let changes = role_changes(&net, &city);
            assert!(slowest(&mut net, secs(6), &others, step) < PROMPT);
            assert_eq!((net.status(victim).role, role_changes(&net, &city)), (Role::Leaf, changes));
        }
    }
}

#[test]
fn a_machine_that_stalls_takes_only_one_of_any_servers_parents_with_it() {
    let mut net = deep_network();
    // Those on the first machine start first, and so would take every place that matters.
    let city = [0; 6].into_iter().chain([1; 6]).map(|machine| {
        let server = net.add_server("north");
        net[server].config.machine = machine;
        net.restart(server);
        net.run_until(secs(5), |net| net.is_serving(server));
        server
    });
    let city = Vec::from_iter(city);
    net.run(secs(3));
    net.drop_if(|packet| packet.kind() == kind::PULL);
    for (victims, others) in [(&city[..6], &city[6..]), (&city[6..], &city[..6])] {
        let took = slowest(&mut net, ms(900), others, |net, at| stall(net, victims, at));
        assert!(took < ms(20), "{took:?}");
    }
}

#[test]
fn in_a_city_of_two_or_three_the_healthy_one_ends_as_head_and_stays() {
    for victims in [&[0][..], &[1], &[0, 1]] {
        let (mut net, city) = deep_city::<3>();
        if victims.len() == 1 {
            net.crash(city[2]);
        }
        victims.iter().for_each(|&victim| afflict(&mut net, city[victim], Grey::Slow));
        let healthy = city[(0..3).find(|place| !victims.contains(place)).unwrap()];
        net.run_with_purges(secs(4), 0, ms(4));
        let took =
            slowest(&mut net, secs(15), &[healthy], |net, _| assert!(net.is_head(healthy), "{victims:?}"));
        assert!(took < PROMPT, "{victims:?}: {took:?}");
    }
}

#[test]
fn no_place_changes_when_the_whole_city_is_lossy_slow_or_jittery() {
    for (percent, delays_ms) in [(10, 0..1), (30, 0..1), (10, 20..21), (0, 0..10), (0, 0..60)] {
        let (mut net, city @ [head, ..]) = deep_city::<10>();
        let (mut random, before) = (fastrand::Rng::with_seed(percent), tree(&net, &city));
        net.filter(move |packet| match city.iter().any(|&server| packet.involves(server)) {
            true if random.u64(..100) < percent => Fate::Drop,
            true => Fate::Delay(ms(random.u64(delays_ms.clone()))),
            false => Fate::Deliver,
        });
        net.run_while(secs(30), |net| net.is_head(head) && tree(net, &city) == before);
    }
}

#[test]
fn no_place_changes_when_every_server_stalls_as_much_as_the_next() {
    let (mut net, city) = deep_city::<10>();
    let before = tree(&net, &city);
    slowest(&mut net, secs(20), &[], |net, at| {
        (0..).zip(city).for_each(|(place, server)| stall(net, &[server], at + 170 * place));
    });
    assert_eq!(tree(&net, &city), before);
}

#[test]
fn a_load_that_slows_whoever_feeds_the_city_moves_the_role_seldom() {
    let (mut net, city) = deep_city::<6>();
    let before = role_changes(&net, &city);
    for _ in 0..100 {
        let heads = city.map(|server| net.is_head(server).then_some(server));
        net.heal();
        net.filter(
            move |packet| if heads.contains(&Some(packet.to)) { Fate::Delay(ms(30)) } else { Fate::Deliver },
        );
        net.run(ms(200));
    }
    assert!(role_changes(&net, &city) - before <= 2, "one steps down, and one takes over");
}
