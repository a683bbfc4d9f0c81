//! Servers that die or are cut off. The push goes on long before anyone has judged them.

use larkspur_protocol::Role;

use super::*;
use crate::network::kind;

/// The slowest purge at the survivors, when `victims` die under load.
fn slowest_as_they_die(net: &mut Net, city: &[NodeId], victims: &[NodeId]) -> Duration {
    slowest(net, secs(2), &without(city, victims), |net, elapsed_ms| {
        victims.iter().filter(|_| elapsed_ms == 200).for_each(|&victim| net.crash(victim));
    })
}

#[track_caller]
fn assert_one_head_and_two_feeders(net: &Net, city: &[NodeId]) {
    let running = || city.iter().filter(|&&server| net[server].is_running());
    assert_eq!(running().filter(|&&server| net.is_head(server)).count(), 1);
    assert_eq!(running().filter(|&&server| net.status(server).role == Role::Feeder).count(), 2);
}

#[test]
fn one_death_delays_nothing_even_without_pulls_and_its_place_is_filled() {
    for place in 0..8 {
        let (mut net, city) = deep_city::<8>();
        net.drop_if(|packet| packet.kind() == kind::PULL);
        let took = slowest_as_they_die(&mut net, &city, &[city[place]]);
        assert!(took < PROMPT, "{place}: {took:?}");
        assert_one_head_and_two_feeders(&net, &city);
        let parents = tree(&net, &without(&city, &[city[place]])).concat();
        assert!(!parents.contains(&address(city[place])));
    }
}

#[test]
fn when_both_feeders_die_the_standbys_pull_from_other_cities_until_one_has_taken_over() {
    let (mut net, city) = deep_city::<8>();
    let took = slowest_as_they_die(&mut net, &city, &city[..2]);
    assert!(took < ms(200), "{took:?}");
    assert!(net.is_head(city[2]));
    assert_one_head_and_two_feeders(&net, &city);
}

#[test]
fn dead_standbys_are_passed_over_together() {
    let (mut net, city) = deep_city::<8>();
    let took = slowest_as_they_die(&mut net, &city, &city[..4]);
    assert!(took < ms(450), "{took:?}");
    assert!(net.is_head(city[4]));
    assert_one_head_and_two_feeders(&net, &city);
}

#[test]
fn a_city_that_loses_its_whole_line_of_succession_is_fed_before_it_has_joined_again() {
    let (mut net, city) = deep_city::<9>();
    let took = slowest_as_they_die(&mut net, &city, &city[..6]);
    assert!(took < ms(600), "{took:?}");
    assert_one_head_and_two_feeders(&net, &city);
}

#[test]
fn a_server_that_alone_cannot_hear_the_head_is_fed_and_deposes_nobody() {
    for place in 1..5 {
        let (mut net, city @ [head, ..]) = deep_city::<5>();
        net.cut(head, city[place]);
        let mut random = fastrand::Rng::with_seed(1);
        net.drop_if(move |packet| packet.involves(city[place]) && random.f32() < 0.2);
        net.run_while(secs(30), |net| net.is_head(head) && net.is_serving(city[place]));
        net.heal();
        net.cut(head, city[place]);
        assert!(slowest(&mut net, secs(1), &city, |_, _| {}) < PROMPT);
        net.heal();
        net.run_while(secs(5), |net| net.is_head(head));
        assert_one_head_and_two_feeders(&net, &city);
    }
}

#[test]
fn a_joiner_that_cannot_hear_the_head_serves_alone_and_does_not_depose_it_later() {
    let (mut net, city @ [head, _]) = deep_city();
    let (joiner, before) = (net.add_server("north"), role_changes(&net, &city));
    city.iter().for_each(|&server| net.cut(joiner, server));
    net.run_until(secs(2), |net| net.is_serving(joiner));
    net.heal();
    net.run_until(secs(5), |net| !net.is_head(joiner));
    assert!(net.is_head(head) && role_changes(&net, &city) == before);
}

#[test]
fn a_city_is_fed_by_its_second_parent_if_the_first_dies_with_the_head() {
    let (mut net, [first, _], city @ [head, ..], _) = transit_city(2, [ms(20), ms(25)]);
    let took = slowest_as_they_die(&mut net, &city, &[head, first]);
    assert!(took < ms(100), "{took:?}");
}

#[test]
fn the_cities_behind_a_transit_city_do_not_notice_the_death_of_either_feeder() {
    for place in 0..2 {
        let mut net = Net::starting(1, Tuning { parents: 1, city_spacing_us: 4000, ..Tuning::default() });
        let (city, behind) = (net.add_city::<3>("transit"), net.add_city::<3>("behind"));
        city.into_iter().for_each(|server| net.set_delay(server, 0, ms(60)));
        behind.into_iter().for_each(|server| net.set_delay(server, 0, ms(200)));
        net.run(secs(10));
        net.drop_if(|packet| packet.kind() == kind::PULL);
        let usual = slowest(&mut net, ms(500), &behind, |_, _| {});
        let took = slowest_as_they_die(&mut net, &behind, &[city[place]]);
        assert!(took < usual + ms(10), "{place}: {took:?} against {usual:?}");
    }
}

#[test]
fn a_lone_purge_comes_the_other_way_when_one_parents_copies_are_all_lost() {
    let mut net = Net::new(3);
    let [head, _, member] = net.add_city("north");
    net.run(secs(1));
    let parent = net.status(member).parents[0];
    net.drop_if(move |packet| {
        address(packet.from) == parent && packet.to == member && packet.carries_frames()
    });
    net.drop_if(move |packet| packet.kind() == kind::PULL && packet.from == member);
    let purge = net.submit(0, 1);
    net.run_until(ms(15), |net| !net.lacks(head, purge) && !net.lacks(member, purge));
}

#[test]
fn the_other_feeder_feeds_the_city_while_its_head_hears_no_other_and_then_takes_over() {
    let (mut net, city @ [head, other, ..]) = deep_city::<4>();
    (0..3).for_each(|intake| net.cut(head, intake));
    let took = slowest(&mut net, secs(6), &without(&city, &[head]), |_, _| {});
    assert!(net.is_head(other) && took < PROMPT, "{took:?}");
    assert_one_head_and_two_feeders(&net, &city);
}

#[test]
fn feeders_whose_clocks_stop_are_passed_over() {
    for phase_ms in (0..100).step_by(20) {
        let (mut net, [head, other, next, _]) = deep_city();
        net.run(ms(phase_ms));
        [head, other].into_iter().for_each(|server| net[server].set_clock_rate(0.0));
        net.run_until(secs(2), |net| net.is_head(next));
    }
}

#[test]
fn a_server_that_started_in_a_split_joins_soon_after_the_heal() {
    for phase_ms in (0..400).step_by(100) {
        let mut net = Net::new(3);
        let server = net.add_server("north");
        net.isolate(&[server]);
        net.run(ms(1000 + phase_ms));
        net.heal();
        net.run_until(ms(150), |net| net.is_head(server));
    }
}

#[test]
fn a_purge_just_after_the_heads_death_in_a_lull_is_on_time() {
    for phase_ms in (0..300).step_by(20) {
        let (mut net, [head, other, member]) = deep_city();
        net.run(ms(phase_ms));
        net.crash(head);
        let purge = net.submit(0, 1);
        net.run_until(PROMPT, |net| !net.lacks(other, purge) && !net.lacks(member, purge));
    }
}

#[test]
fn a_former_feeder_is_soon_sent_nothing_from_other_cities() {
    let (mut net, [_, former, ..]) = deep_city::<4>();
    net.crash(former);
    net.run(secs(2));
    net.restart(former);
    net.run_with_purges(secs(1), 0, ms(4));
    let sent = net.record(|net| drop(net.run_with_purges(ms(200), 0, ms(4))));
    assert_eq!(net.status(former).role, Role::Leaf);
    let mut from_intake = sent.iter().filter(|it| (it.from, it.to) == (0, former));
    assert!(!from_intake.any(|it| matches!(it.kind(), kind::PUSH)));
}

#[test]
fn a_server_that_reaches_neither_parent_is_fed_by_the_head_until_it_does() {
    let (mut net, city) = deep_city::<8>();
    let (leaf, parents) = (city[7], net.status(city[7]).parents);
    let is_parent = |&server: &NodeId| parents.contains(&address(server));
    city.into_iter().filter(is_parent).for_each(|parent| net.cut(leaf, parent));
    net.run(secs(2));
    let took = slowest(&mut net, secs(2), &[leaf], |_, _| {});
    assert!(took < PROMPT, "{took:?}");
    net.heal();
    net.run(secs(2));
    assert_eq!(net.status(leaf).parents, parents);
}
