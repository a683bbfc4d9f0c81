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
    net.run_while(secs(12), |net| head_changes(net, &city) == 0 && net.is_serving(root));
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
