//! Cities of several squads, in which no server's work grows with the city.

use larkspur_types::{LEAST_STALENESS_BOUND, lease_term};

use super::*;
use crate::network::kind;

fn large_city(servers: usize) -> (Net, Vec<NodeId>) {
    let mut net = Net::new(3);
    let head = net.add_city::<2>("north");
    let city = Vec::from_iter(head.into_iter().chain((2..servers).map(|_| net.add_server("north"))));
    net.settle();
    net.run(secs(4));
    (net, city)
}

#[test]
fn the_busiest_server_of_a_city_hears_no_more_when_the_city_triples() {
    let [small, large] = [150, 450].map(|servers| {
        let (mut net, city) = large_city(servers);
        let packets = net.record(|net| net.run(secs(2)));
        city.iter().map(|&server| packets.iter().filter(|packet| packet.to == server).count()).max().unwrap()
    });
    assert!(large < small * 5 / 4, "{large} datagrams against {small}");
}

#[test]
fn a_dead_relay_that_seldom_asks_its_head_is_soon_replaced() {
    let (mut net, city) = large_city(600);
    // It would be missed by its own silence only after 3.4 s.
    let packets = net.record(|net| net.run(ms(200)));
    let is_resting_relay = |&server: &NodeId| net.status(server).subscribers > 0 && server > city[70];
    let asks = packets.iter().filter(|packet| packet.kind() == kind::ASK && packet.to == city[0]);
    let relay = asks.map(|packet| packet.from).find(is_resting_relay).unwrap();
    let address = net[relay].config.address;
    net.crash(relay);
    net.run(ms(2200));
    assert!(tree(&net, &without(&city, &[relay])).iter().all(|parents| !parents.contains(&address)));
}

#[test]
fn the_shortest_lease_outlasts_an_intake_the_head_and_a_squads_courier() {
    let (mut net, mut city) = large_city(150);
    let packets = net.record(|net| net.run(ms(200)));
    let poll = packets.iter().find(|it| it.kind() == kind::LEASE_GRANT && it.from > city[1]).unwrap();
    for victim in [0, city[0], poll.from] {
        net.crash(victim);
        city.retain(|&server| server != victim);
        for _ in 0..100 {
            net.run_with_purges(ms(40), 1, ms(20));
            let age = |&server: &NodeId| net[server].now() - net[server].host.confirmed().unwrap();
            assert!(city.iter().map(age).max() < Some(lease_term(LEAST_STALENESS_BOUND)), "{victim}");
        }
    }
}

#[test]
fn a_squad_that_reaches_no_intake_asks_through_the_feeders() {
    let (mut net, city) = large_city(100);
    city[2..].iter().for_each(|&server| (0..3).for_each(|intake| net.cut(server, intake)));
    net.run_while(secs(9), |net| city.iter().all(|&server| net.is_serving(server)));
}
