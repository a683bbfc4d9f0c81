//! The servers of a city on a thin link act as one.

use std::collections::{BTreeMap, BTreeSet};

use larkspur_push::Subscription;
use larkspur_wire::{Body, Message};

use crate::catch_up_sources::share_link;
use crate::network::{Net, NodeId, Packet, kind, ms, secs};
use crate::routes::measured_kbit_s;

const INTAKES: usize = 3;

/// The head, the other feeder and a leaf.
fn city() -> (Net, [NodeId; 3]) {
    let mut net = Net::new(INTAKES);
    let city = net.add_city("thin");
    city.iter().for_each(|&server| (0..INTAKES).for_each(|intake| net.set_delay(server, intake, ms(10))));
    (net, city)
}

/// What each feeder has last asked of each intake.
fn last_subscriptions(sent: &[Packet]) -> Vec<Subscription> {
    let mut subscriptions = BTreeMap::new();
    for packet in sent.iter().filter(|it| it.from >= INTAKES && it.to < INTAKES) {
        if let Ok((Message { body: Body::Ask(ask), .. }, _)) = Message::decode(&packet.bytes, INTAKES) {
            subscriptions.extend(ask.subscribe.map(|it| ((packet.from, packet.to), it)));
        }
    }
    subscriptions.into_values().collect()
}

#[test]
fn a_leaf_pulls_nothing_across_a_thin_link() {
    let (mut net, [head, feeder, leaf]) = city();
    share_link(&mut net, 3.0, ms(50));
    net.run_until(secs(20), |net| measured_kbit_s(net, head).is_some());
    net.run_with_purges(secs(1), 0, ms(2));
    net.drop_if(move |it| it.kind() == kind::PUSH && it.to == leaf);
    let mut purges = Vec::new();
    let sent = net.record(|net| purges = net.run_with_purges(ms(200), 0, ms(2)));
    let pulls = sent.iter().filter(|it| it.kind() == kind::PULL && it.from == leaf);
    assert!(BTreeSet::from_iter(pulls.map(|it| it.to)).is_subset(&[head, feeder].into()));
    assert!(purges[..80].iter().all(|&purge| !net.lacks(leaf, purge)), "the feeders' answers are too slow");
}

#[test]
fn a_new_feeder_knows_a_thin_link_before_it_has_measured_it() {
    let (mut net, [head, feeder, leaf]) = city();
    net.throttle(head, 3.0);
    net.run_until(secs(20), |net| measured_kbit_s(net, head).is_some());
    // No train reaches it.
    net.drop_if(move |it| it.kind() == kind::PEERS && it.to == leaf);
    net.crash(feeder);
    net.run_until(secs(3), |net| measured_kbit_s(net, leaf).is_some());
}

#[test]
fn each_stream_keeps_a_first_way_if_only_the_second_feeder_finds_the_link_thin() {
    let (mut net, [head, feeder, _]) = city();
    net.throttle(feeder, 3.0);
    let sent = net.record(|net| {
        net.run_until(secs(20), |net| measured_kbit_s(net, feeder).is_some());
        net.run(secs(2));
    });
    assert_eq!(measured_kbit_s(&net, head), None);
    let subscriptions = last_subscriptions(&sent);
    for stream in 0..INTAKES as u8 {
        let mut feeds = subscriptions.iter().filter_map(|it| it.feed(stream));
        assert!(feeds.any(|it| !it.is_second), "stream {stream} has no first way: {subscriptions:?}");
    }
}

/// The link has room for few asks, so the subscription is renewed only once a second.
#[test]
fn parents_stop_pushing_across_a_thin_link_to_a_feeder_that_is_gone() {
    let (mut net, [head, ..]) = city();
    net.throttle(head, 3.0);
    net.run_until(secs(20), |net| measured_kbit_s(net, head).is_some());
    let is_pushed_to_after = |net: &mut Net, time| {
        net.run(time);
        let sent = net.record(|net| drop(net.run_with_purges(ms(200), 0, ms(10))));
        sent.iter().any(|it| it.kind() == kind::PUSH && it.from < INTAKES && it.to == head)
    };
    assert!(is_pushed_to_after(&mut net, secs(7)));
    // No successor subscribes in its place, which would end its subscription too.
    net.isolate(&Vec::from_iter(head..head + 3));
    net.crash(head);
    assert!(!is_pushed_to_after(&mut net, secs(7)));
}

#[test]
fn a_far_stub_is_in_a_hurry_only_on_its_first_ways() {
    let (mut net, city) = city();
    city.iter().for_each(|&server| (0..INTAKES).for_each(|intake| net.set_delay(server, intake, ms(130))));
    share_link(&mut net, 3.0, ms(50));
    let subscriptions = last_subscriptions(&net.record(|net| {
        net.run_until(secs(20), |net| measured_kbit_s(net, city[0]).is_some());
        net.run(secs(6));
    }));
    let feeds = || subscriptions.iter().flat_map(|it| it.feeds.iter().flatten());
    let least =
        |is_second| feeds().filter(|it| it.is_second == is_second).map(|it| it.spacing.duration()).min();
    assert_eq!([false, true].map(least), [Some(ms(1)), Some(ms(8))], "{subscriptions:?}");
}
