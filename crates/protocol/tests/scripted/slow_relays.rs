//! A city reads a long gap through a member that is short of speed or of room.

use std::time::Duration;

use larkspur_types::{HeldKeys, KeyFilter, Time};

use crate::catch_up::{links_during, miss_a_minute, thin};
use crate::network::{Fate, Net, NodeId, kind, ms, secs};

/// A city that has just begun to catch up: its head, and then its members in the order of their addresses.
fn returning_city<const EDGES: usize>(held_keys: Option<HeldKeys>) -> (Net, [NodeId; EDGES]) {
    let mut net = Net::starting(3, thin());
    let mut city = net.add_city("north");
    city.iter().for_each(|&edge| net[edge].host.held_keys = held_keys.clone());
    miss_a_minute(&mut net, &city);
    net.run_until(secs(2), |net| city.iter().all(|&edge| net.status(edge).catching_up));
    city.sort_by_key(|&edge| !net.is_head(edge));
    (net, city)
}

/// It takes in about 2 Mbit/s of chunks.
fn slow_down(net: &mut Net, relay: NodeId) {
    let mut free_at = Duration::ZERO;
    net.filter(move |packet| match packet.to == relay && packet.kind() == kind::CHUNK_PIECE {
        true if free_at > packet.sent + ms(50) => Fate::Drop,
        true => {
            free_at = free_at.max(packet.sent) + ms(5);
            Fate::Delay(free_at - packet.sent)
        }
        false => Fate::Deliver,
    });
}

#[test]
fn a_slow_relay_is_replaced_and_delays_only_itself() {
    let (mut net, [_, relay, leaf]) = returning_city(None);
    slow_down(&mut net, relay);
    net.run_until(secs(8), |net| net.is_serving(leaf));
    assert!(!net.is_serving(relay));
}

#[test]
fn it_is_then_sifted_for_although_its_source_has_no_room_for_its_sieve() {
    let filter = KeyFilter::sized_for(0).unwrap();
    let (mut net, city) = returning_city::<19>(Some(HeldKeys { filter, complete_before: Time::NEVER }));
    net.run(ms(1200));
    // The second relay in the line has sent the less of the two.
    let sent = |&edge: &NodeId| net.status(edge).counters.catch_up_bytes_sent;
    let mut relays = [city[1], city[10]];
    relays.sort_by_key(sent);
    let [relay, source] = relays;
    assert!(links_during(&mut net, ms(200)).contains(&(source, relay)), "the script has missed its aim");
    slow_down(&mut net, relay);
    net.run(ms(2500));
    assert!(!links_during(&mut net, ms(200)).contains(&(source, relay)));
    net.run_until(secs(3), |net| net.is_serving(relay));
}

#[test]
fn a_relay_takes_in_only_a_few_large_sieves_at_once() {
    let filter = KeyFilter::sized_for(2_000_000).unwrap();
    let (mut net, city) = returning_city::<10>(Some(HeldKeys { filter, complete_before: Time::NEVER }));
    let mut most_bytes = 0;
    net.run_until(secs(8), |net| {
        most_bytes = most_bytes.max(net.status(city[1]).state_bytes);
        city.iter().all(|&edge| net.is_serving(edge))
    });
    // The bank takes 16 MiB, its own sieve 2, and those on their way 6.
    assert!((18 << 20..25 << 20).contains(&most_bytes), "{most_bytes}");
}
