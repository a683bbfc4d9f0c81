//! Roles inside a city: who takes over, who is passed over, and how little anyone else notices.

mod crowded;
mod failures;
mod hand_over;
mod heavy;
mod large;
mod stalls;

use std::net::SocketAddr;
use std::time::Duration;

use larkspur_protocol::Tuning;

use crate::network::{Net, NodeId, Ticket, address, ms, secs};

/// One way between a city and the intakes.
const FAR: Duration = ms(20);

/// The most that a purge takes from there to any server, while nothing is amiss.
const PROMPT: Duration = ms(35);

/// Its cities have the deepest trees: the two feeders feed two relays, who feed the next two, and so on.
fn deep_network() -> Net {
    Net::starting(3, Tuning { fan_out: 2, city_spacing_us: 4000, ..Tuning::default() })
}

/// The servers are in the order of their places.
fn deep_city<const SERVERS: usize>() -> (Net, [NodeId; SERVERS]) {
    let mut net = deep_network();
    let city = net.add_city("north");
    city.iter().for_each(|&server| (0..3).for_each(|intake| net.set_delay(server, intake, FAR)));
    net.run(secs(3));
    (net, city)
}

/// A city that is fed through `upstream`, each at its distance, and feeds two near cities. The intakes are far
/// from all three.
fn transit_city(parents: u8, upstream: [Duration; 2]) -> (Net, [NodeId; 2], [NodeId; 3], [NodeId; 2]) {
    let mut net = Net::starting(1, Tuning { parents, ..Tuning::default() });
    let [[first], [second], [east], [west]] = ["first", "second", "east", "west"].map(|it| net.add_city(it));
    let city = net.add_city("transit");
    for server in city.into_iter().chain([east, west]) {
        let detour = if city.contains(&server) { ms(0) } else { ms(70) };
        net.set_delay(server, 0, ms(240));
        net.set_delay(server, first, upstream[0] + detour);
        net.set_delay(server, second, upstream[1] + detour);
    }
    net.run(secs(15));
    (net, [first, second], city, [east, west])
}

/// Each server's parents in the city.
fn tree(net: &Net, city: &[NodeId]) -> Vec<Vec<SocketAddr>> {
    let is_intake = |parent: &SocketAddr| (0..3).any(|intake| address(intake) == *parent);
    city.iter()
        .map(|&server| net.status(server).parents.into_iter().filter(|it| !is_intake(it)).collect())
        .collect()
}

fn role_changes(net: &Net, city: &[NodeId]) -> u64 {
    city.iter()
        .filter(|&&server| net[server].is_running())
        .map(|&server| net.status(server).counters.role_changes)
        .sum()
}

/// Sends a purge every 4 ms, with a `step` of the script each millisecond. Returns the longest that any of `servers`
/// took to apply one.
fn slowest(
    net: &mut Net,
    duration: Duration,
    servers: &[NodeId],
    mut step: impl FnMut(&mut Net, u64),
) -> Duration {
    let (mut waiting, mut slowest) = (Vec::<(Ticket, Duration)>::new(), Duration::ZERO);
    for elapsed_ms in 0..duration.as_millis() as u64 {
        step(net, elapsed_ms);
        if elapsed_ms % 4 == 0 {
            waiting.push((net.submit(0, 1), net.now()));
        }
        net.advance();
        waiting.retain(|&(purge, _)| servers.iter().any(|&server| net.lacks(server, purge)));
        slowest = waiting.first().map_or(slowest, |&(_, sent)| slowest.max(net.now() - sent));
    }
    slowest
}

fn without(servers: &[NodeId], left_out: &[NodeId]) -> Vec<NodeId> {
    servers.iter().copied().filter(|server| !left_out.contains(server)).collect()
}
