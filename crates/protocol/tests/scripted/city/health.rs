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

fn assert_harm_stays_with(victim: impl Fn(&Net, [NodeId; 10]) -> NodeId) {
    for fault in [Grey::Lossy, Grey::Jittery, Grey::Slow] {
        let (mut net, city) = deep_city();
        let victim = victim(&net, city);
        afflict(&mut net, victim, fault);
        net.run_with_purges(secs(4), 0, ms(4));
        let took = slowest(&mut net, secs(2), &without(&city, &[victim]), |_, _| {});
        assert!(took < FAR + ms(15), "{fault:?}: {took:?}");
        assert_eq!(net.status(victim).role, Role::Leaf, "{fault:?}");

        let head = city.into_iter().find(|&edge| net.is_head(edge)).unwrap();
        net.crash(head);
        net.run_while(secs(1), |net| !net.is_head(victim));
    }
}

#[test]
fn a_grey_head_hands_over() {
    assert_harm_stays_with(|_, [head, ..]| head);
}

#[test]
fn a_lossy_head_hands_over_although_its_whole_city_is_lossy_too() {
    for loss in [0.4, 0.35] {
        let (mut net, [head, ..]) = deep_city::<8>();
        let mut random = fastrand::Rng::with_seed(1);
        net.drop_if(move |packet| random.f32() < if packet.involves(head) { loss } else { 0.1 });
        net.run_until(secs(6), |net| !net.is_head(head));
    }
}

#[test]
fn a_grey_standby_loses_its_place() {
    assert_harm_stays_with(|_, [_, root, ..]| root);
}

#[test]
fn a_grey_relay_becomes_a_leaf() {
    assert_harm_stays_with(|net, [.., leaf]| parent(net, leaf));
}

#[test]
fn the_root_turns_to_other_cities_before_a_slow_head_may_hand_over() {
    let (mut net, [old, head, root, other]) = deep_city();
    net.crash(old);
    net.run(secs(1));
    afflict(&mut net, head, Grey::Slow);
    net.run_with_purges(secs(2), 0, ms(4));
    let took = slowest(&mut net, secs(1), &[root, other], |_, _| {});
    assert!(net.is_head(head), "a successor is kept for a while");
    assert!(took < FAR + ms(15), "{took:?}");
}

#[test]
fn in_a_city_of_two_the_healthy_one_ends_as_head_and_stays() {
    for (fault, victim) in
        [Grey::Jittery, Grey::Slow, Grey::Swamped].into_iter().flat_map(|it| [(it, 0), (it, 1)])
    {
        let (mut net, city) = deep_city::<2>();
        let (victim, healthy) = (city[victim], city[1 - victim]);
        afflict(&mut net, victim, fault);
        net.run_with_purges(secs(4), 0, ms(4));
        let took =
            slowest(&mut net, secs(15), &[healthy], |net, _| assert!(net.is_head(healthy), "{fault:?}"));
        assert!(took < FAR + ms(15), "{fault:?}: {took:?}");
    }
}

#[test]
fn the_one_healthy_server_of_three_ends_as_head() {
    let (mut net, [head, slow, healthy]) = deep_city();
    [head, slow].into_iter().for_each(|victim| afflict(&mut net, victim, Grey::Slow));
    net.run_until(secs(3), |net| net.is_head(healthy));
}

#[test]
fn an_overloaded_member_takes_no_spare_that_would_add_to_its_load() {
    let (mut net, [.., leaf]) = deep_city::<6>();
    afflict(&mut net, leaf, Grey::Swamped);
    net.run_with_purges(secs(4), 0, ms(20));
    for _ in 0..250 {
        net.run_with_purges(ms(20), 0, ms(20));
        assert_eq!(net.status(leaf).parents.len(), 1);
    }
}

#[test]
fn no_role_changes_when_the_whole_city_is_lossy_or_slow() {
    for (percent, delay) in [(10, ms(0)), (30, ms(0)), (10, ms(20))] {
        let (mut net, city @ [head, root, ..]) = deep_city::<10>();
        let mut random = fastrand::Rng::with_seed(percent);
        net.filter(move |packet| match city.iter().any(|&edge| packet.involves(edge)) {
            true if random.u64(..100) < percent => Fate::Drop,
            true => Fate::Delay(delay),
            false => Fate::Deliver,
        });
        let before = city.map(|edge| net.status(edge).parents[0]);
        // A member's first parent is its oldest, so spares that come and go do not show here.
        let is_unchanged =
            |net: &Net| (1..10).all(|place| net.status(city[place]).parents[0] == before[place]);
        net.run_while(secs(30), |net| net.is_head(head) && !net.is_head(root) && is_unchanged(net));
    }
}

#[test]
fn a_head_that_stalls_for_a_moment_stays() {
    let (mut net, city @ [head, ..]) = deep_city::<4>();
    for _ in 0..2 {
        net[head].is_paused = true;
        net.run(ms(180));
        net[head].is_paused = false;
        net.run(ms(100));
    }
    net.run_while(secs(2), |net| head_changes(net, &city) == 0);
}

#[test]
fn the_root_turns_to_other_cities_at_the_first_late_answer_of_a_head_that_still_pushes() {
    let (mut net, [head, root, ..]) = deep_city::<4>();
    net.run_with_purges(secs(1), 0, ms(4));
    net.filter(move |packet| if packet.to == head { Fate::Delay(ms(30)) } else { Fate::Deliver });
    net.run_with_purges(ms(160), 0, ms(4));
    assert!(net.is_head(head) && net.status(root).parents.len() > 1);
}

#[test]
fn a_slow_root_does_not_take_its_own_queue_for_the_heads() {
    let (mut net, [head, root, ..]) = deep_city::<4>();
    net.run_with_purges(secs(1), 0, ms(4));
    net.filter(move |packet| if packet.to == root { Fate::Delay(ms(30)) } else { Fate::Deliver });
    for _ in 0..50 {
        net.run_with_purges(ms(20), 0, ms(4));
        assert!(net.status(root).parents.iter().all(|&parent| (0..3).all(|it| parent != address(it))));
    }
    assert!(net.is_head(head));
}

#[test]
fn the_root_turns_to_other_cities_well_before_a_lossy_head_is_blamed() {
    let (mut net, [head, root, ..]) = deep_city::<4>();
    net.run_with_purges(secs(1), 0, ms(4));
    let mut answers = 0;
    net.drop_if(move |packet| {
        let is_answer = (packet.from, packet.to, packet.kind()) == (head, root, kind::ANSWER);
        answers += usize::from(is_answer);
        is_answer && answers % 3 != 0
    });
    net.run_with_purges(ms(1200), 0, ms(4));
    assert!(net.is_head(head) && net.status(root).parents.len() > 1);
}

#[test]
fn a_standby_feeds_the_city_when_the_head_and_the_root_are_both_slow() {
    let (mut net, city @ [head, root, ..]) = deep_city::<8>();
    net.run_with_purges(secs(1), 0, ms(4));
    net.filter(move |packet| match [head, root].contains(&packet.to) {
        true => Fate::Delay(ms(50)),
        false => Fate::Deliver,
    });
    net.run_with_purges(ms(320), 0, ms(4));
    let took = slowest(&mut net, ms(100), &city[2..], |_, _| {});
    assert!(took < FAR + ms(15), "{took:?}");
}

#[test]
fn no_role_changes_when_the_whole_city_is_jittery() {
    let (mut net, city @ [head, ..]) = deep_city::<10>();
    let mut random = fastrand::Rng::with_seed(1);
    net.filter(move |packet| match city.contains(&packet.from) && city.contains(&packet.to) {
        true => Fate::Delay(ms(random.u64(..10))),
        false => Fate::Deliver,
    });
    net.run(secs(5));
    let first_parents = |net: &Net| city.map(|edge| net.status(edge).parents[0])[1..].to_vec();
    let before = first_parents(&net);
    net.run_while(secs(30), |net| net.is_head(head) && first_parents(net) == before);
}

#[test]
fn a_small_city_goes_round_a_slow_head_although_the_nearest_citys_is_slow_too() {
    let (mut net, [head, root]) = deep_city();
    let [near] = net.add_city("near");
    (0..3).for_each(|intake| net.set_delay(near, intake, FAR));
    net.run(secs(3));
    net.filter(move |packet| match packet.to == head || (packet.from, packet.to) == (root, near) {
        true => Fate::Delay(ms(50)),
        false => Fate::Deliver,
    });
    net.run_until(secs(1), |net| net.status(root).parents.len() > 1);
}

#[test]
fn a_city_whose_machines_all_stall_now_and_then_keeps_its_head_and_takes_few_spares() {
    let (mut net, city @ [head, ..]) = deep_city::<10>();
    let mut random = fastrand::Rng::with_seed(1);
    // The head is the busiest.
    net.filter(move |packet| match random.f32() < if packet.to == head { 0.6 } else { 0.15 } {
        true if city.contains(&packet.to) => Fate::Delay(ms(random.u64(20..60))),
        _ => Fate::Deliver,
    });
    net.run_with_purges(secs(5), 0, ms(4));
    let spares = |_| {
        net.run_with_purges(ms(100), 0, ms(4));
        city[1..].iter().map(|&edge| net.status(edge).parents.len() - 1).sum::<usize>()
    };
    let spares: usize = (0..100).map(spares).sum();
    assert_eq!(head_changes(&net, &city), 0);
    assert!(spares < 100, "{spares}");
}

#[test]
fn a_load_that_slows_whoever_is_head_moves_the_role_only_once() {
    let (mut net, city) = deep_city::<6>();
    for _ in 0..100 {
        let heads = city.map(|edge| net.is_head(edge).then_some(edge));
        net.heal();
        net.filter(
            move |packet| if heads.contains(&Some(packet.to)) { Fate::Delay(ms(30)) } else { Fate::Deliver },
        );
        net.run(ms(200));
    }
    assert_eq!(head_changes(&net, &city), 2, "one steps down, and one takes over");
}
