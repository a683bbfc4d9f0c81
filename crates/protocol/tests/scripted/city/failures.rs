use larkspur_protocol::Role;

use super::*;
use crate::network::kind;

/// The slowest purge at the survivors, when `victims` die under load.
fn slowest_as_they_die(net: &mut Net, city: &[NodeId], victims: &[NodeId]) -> Duration {
    slowest(net, secs(2), &without(city, victims), |net, elapsed_ms| {
        victims.iter().filter(|_| elapsed_ms == 200).for_each(|&victim| net.crash(victim));
    })
}

#[test]
fn the_push_goes_on_long_before_a_dead_head_is_replaced() {
    let (mut net, city @ [head, root, ..]) = deep_city::<8>();
    let took = slowest_as_they_die(&mut net, &city, &[head]);
    // The silence, a round trip to subscribe and one to pull the gap.
    assert!(took < FAR + ms(60) + 4 * FAR, "{took:?}");
    assert!(net.is_head(root) && head_changes(&net, &city) == 1);
}

#[test]
fn a_dead_relays_children_turn_to_their_spares() {
    let (mut net, city @ [.., leaf]) = deep_city::<8>();
    let relay = parent(&net, leaf);
    // With no pulls, only the spare's push can bring what follows.
    net.drop_if(move |packet| packet.kind() == kind::PULL && packet.from == leaf);
    net.run_with_purges(ms(100), 0, ms(4));
    net.crash(relay);
    let purges = net.run_with_purges(ms(120), 0, ms(4));
    assert!(without(&city, &[relay]).iter().all(|&edge| !net.lacks(edge, purges[15])));
}

#[test]
fn dead_standbys_are_passed_over_together() {
    let (mut net, city) = deep_city::<8>();
    let took = slowest_as_they_die(&mut net, &city, &city[..4]);
    assert!(took < ms(450), "{took:?}");
    assert!(net.is_head(city[4]) && head_changes(&net, &city) == 1);
}

#[test]
fn a_city_that_loses_its_head_and_every_standby_finds_another_within_a_second() {
    let (mut net, city) = deep_city::<8>();
    let took = slowest_as_they_die(&mut net, &city, &city[..5]);
    assert!(took < secs(1), "{took:?}");
    assert_eq!(city.iter().filter(|&&edge| net.is_head(edge)).count(), 1);
}

#[test]
fn a_standby_that_alone_cannot_hear_the_head_leaves_it_be_and_stays_confirmed() {
    let (mut net, city @ [head, root, ..]) = deep_city::<5>();
    net.cut(head, root);
    let asks = net.record(|net| net.run(secs(2)));
    let probes =
        city.map(|to| asks.iter().filter(|it| (it.from, it.to, it.kind()) == (root, to, kind::ASK)).count());
    assert_eq!(probes.iter().filter(|&&count| count > 60).count(), 1, "one standby is enough: {probes:?}");

    let mut random = fastrand::Rng::with_seed(1);
    net.drop_if(move |packet| packet.involves(root) && random.f32() < 0.2);
    net.run_while(secs(30), |net| head_changes(net, &city) == 0 && net.is_serving(root));
    net.heal();
    net.cut(head, root);
    assert!(slowest(&mut net, secs(1), &city, |_, _| {}) < FAR + ms(30));
}

#[test]
fn a_head_feeds_fewer_members_for_each_city_that_it_feeds() {
    let mut net = Net::starting(1, Tuning { fan_out: 2, sparse_frames_per_s: 0, ..Tuning::default() });
    let [head, members @ ..] = net.add_city::<5>("north");
    let fed = |net: &Net| members.iter().filter(|&&member| parent(net, member) == head).count();
    assert_eq!(fed(&net), 3);
    for city in ["east", "west"] {
        let [edge] = net.add_city(city);
        net.set_delay(edge, 0, ms(100));
    }
    net.run_until(secs(10), |net| fed(net) == 1);
    assert_eq!(net.status(members[0]).role, Role::Relay);
}

#[test]
fn a_lost_last_push_does_not_leave_the_root_subscribed_to_other_cities() {
    let (mut net, [head, root]) = deep_city();
    net.submit(0, 1);
    net.run(FAR + ms(5));
    net.drop_if(move |packet| packet.from == head && packet.kind() == kind::PUSH);
    net.run_until(ms(200), |net| net.status(root).parents.len() > 1);
    net.run_until(secs(1), |net| net.status(root).parents == [address(head)]);
}

#[test]
fn a_joiner_that_cannot_hear_the_head_serves_alone_and_does_not_depose_it_later() {
    let (mut net, city @ [head, _]) = deep_city();
    let joiner = net.add_edge("north");
    city.iter().for_each(|&edge| net.cut(joiner, edge));
    net.run_until(secs(2), |net| net.is_serving(joiner));
    net.heal();
    net.run_until(secs(5), |net| !net.is_head(joiner));
    assert!(net.is_head(head) && head_changes(&net, &city) == 0);
}

#[test]
fn the_root_turns_to_the_heads_second_parent_if_the_first_dies_too() {
    let (mut net, [first, _], city @ [head, ..], _) = transit_city(2, [ms(20), ms(25)]);
    let took = slowest_as_they_die(&mut net, &city, &[head, first]);
    assert!(took < ms(200), "{took:?}");
}

#[test]
fn a_lone_purge_comes_through_the_spare_when_the_parents_copies_are_all_lost() {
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
fn a_head_that_had_to_step_down_is_not_next_in_line() {
    let (mut net, city @ [head, root, ..]) = deep_city::<4>();
    (0..3).for_each(|intake| net.cut(head, intake));
    net.run_until(secs(5), |net| net.is_head(root));
    net.run(ms(500));
    net.crash(root);
    net.run_until(secs(1), |net| city.iter().any(|&edge| net.is_head(edge)));
    assert!(!net.is_head(head));
}

#[test]
fn a_head_that_pushes_on_needs_a_spare_only_once_many_of_its_answers_are_lost() {
    let (mut net, [head, root]) = deep_city();
    net.run_with_purges(ms(100), 0, ms(4));
    let mut answers = 0;
    net.drop_if(move |packet| {
        let is_answer = (packet.from, packet.to, packet.kind()) == (head, root, kind::ANSWER);
        answers += usize::from(is_answer);
        is_answer && answers <= 4
    });
    net.run_with_purges(ms(300), 0, ms(4));
    assert_eq!(net.status(root).parents, [address(head)]);

    net.drop_if(move |packet| packet.from == head && packet.kind() == kind::ANSWER);
    net.run_with_purges(ms(260), 0, ms(4));
    assert!(net.is_head(head) && net.status(root).parents.len() > 1);
}

#[test]
fn a_standby_turns_to_other_cities_when_the_head_and_the_root_push_on_but_stop_answering() {
    let (mut net, [head, root, next, ..]) = deep_city::<8>();
    net.run_with_purges(ms(100), 0, ms(4));
    // The others still hear the head, and vouch for it.
    net.drop_if(move |packet| {
        [head, root].contains(&packet.from) && packet.to == next && packet.kind() == kind::ANSWER
    });
    net.run_with_purges(ms(400), 0, ms(4));
    assert!(net.is_head(head) && net.status(next).parents.contains(&address(0)));
}

#[test]
fn the_nearest_city_fills_the_gap_that_a_dead_head_leaves() {
    let mut net = Net::starting(1, Tuning { parents: 1, sparse_frames_per_s: 0, ..Tuning::default() });
    let ([near], city @ [head, _]) = (net.add_city("near"), net.add_city("north"));
    city.into_iter().chain([near]).for_each(|edge| net.set_delay(edge, 0, ms(100)));
    city.into_iter().for_each(|edge| net.set_delay(edge, near, ms(8)));
    net.run(secs(10));
    assert_eq!(net.status(head).parents, [address(0)], "the script has missed its aim");
    let took = slowest_as_they_die(&mut net, &city, &[head]);
    assert!(took < ms(200), "{took:?}");
}

#[test]
fn the_push_goes_on_before_a_head_that_dies_with_the_root_is_replaced() {
    let (mut net, [head, root, next, ..]) = deep_city::<8>();
    net.run_with_purges(ms(100), 0, ms(4));
    [head, root].into_iter().for_each(|victim| net.crash(victim));
    net.run_with_purges(ms(180), 0, ms(4));
    assert!(!net.is_head(next) && net.status(next).parents.contains(&address(0)));
}

#[test]
fn a_member_whose_head_and_standbys_all_die_is_fed_before_it_has_joined_again() {
    let (mut net, city @ [.., last]) = deep_city::<6>();
    net.drop_if(move |packet| packet.from == last && packet.kind() == kind::JOIN);
    let took = slowest(&mut net, ms(900), &[last], |net, elapsed_ms| {
        city[..5].iter().filter(|_| elapsed_ms == 200).for_each(|&victim| net.crash(victim));
    });
    assert!(took < ms(600), "{took:?}");
}

#[test]
fn the_root_feeds_the_city_while_its_head_hears_no_other() {
    let (mut net, [head, root, member]) = deep_city();
    (0..3).for_each(|intake| net.cut(head, intake));
    net.run_with_purges(ms(800), 0, ms(4));
    let took = slowest(&mut net, secs(3), &[root, member], |_, _| {});
    assert!(net.is_head(head) && took < FAR + ms(40), "{took:?}");
}

#[test]
fn a_root_whose_clock_stops_with_the_heads_is_passed_over() {
    for phase_ms in (0..100).step_by(20) {
        let (mut net, [head, root, next, _]) = deep_city();
        net.run(ms(phase_ms));
        [head, root].into_iter().for_each(|edge| net[edge].set_clock_rate(0.0));
        net.run_until(secs(2), |net| net.is_head(next));
    }
}

#[test]
fn an_edge_that_started_in_a_split_joins_soon_after_the_heal() {
    for phase_ms in (0..400).step_by(100) {
        let mut net = Net::new(3);
        let edge = net.add_edge("north");
        net.isolate(&[edge]);
        net.run(ms(1000 + phase_ms));
        net.heal();
        net.run_until(ms(150), |net| net.is_head(edge));
    }
}

#[test]
fn the_root_turns_to_other_cities_when_the_head_dies_in_a_lull() {
    for phase_ms in (0..300).step_by(20) {
        let (mut net, [head, root]) = deep_city();
        net.run(ms(phase_ms));
        net.crash(head);
        net.run_until(ms(220), |net| net.status(root).parents.len() > 1);
        assert!(!net.is_head(root));
    }
}
