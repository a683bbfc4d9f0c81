//! Cuts the world into shards, each of which one thread can run for a while without the others.
//!
//! A shard is a city, or a part of a large one. The first part keeps the city's wide-area queues, and what the others
//! send or receive on that link passes through it. That hop is taken out of the time in transit, and so costs none.

use std::cmp::Reverse;

use larkspur_scenario::Plan;
use larkspur_world::World;

/// The least that a datagram takes between two parts of a city.
pub const HOP_NS: u64 = 150_000;
/// Cities nearer than this are treated as this far apart, or they could not run apart at all.
pub const LEAST_DELAY_NS: u64 = 100_000;
/// Smaller parts would have too little to do in one hop's time.
const MOST_NODES: usize = 160;

pub struct Shards {
    /// The nodes of each. The busiest come first, so that no thread starts one last.
    pub nodes: Vec<Vec<usize>>,
    /// For each node.
    pub places: Vec<Place>,
}

/// Where a node's machine is kept: its shard, and its index there.
#[derive(Clone, Copy, Default)]
pub struct Place {
    pub shard: usize,
    pub machine: usize,
    /// A node of the shard that keeps its city's wide-area queues, if that is another.
    pub gateway: Option<u32>,
}

impl Shards {
    pub fn new(plan: &Plan) -> Self {
        let world = &plan.world;
        let mut cities = vec![Vec::new(); world.cities().len()];
        world.nodes().iter().enumerate().for_each(|(node, details)| cities[details.city].push(node));
        cities.retain(|nodes| !nodes.is_empty());
        cities.sort_by_key(|nodes| Reverse((nodes[0] < world.intakes().len(), nodes.len())));
        let mut shards = Self { nodes: Vec::new(), places: vec![Place::default(); world.nodes().len()] };
        for nodes in cities {
            // Servers that share a machine's cores must share a shard too.
            let can_be_cut = plan.group == 1 && has_time_for_hops(world, world.nodes()[nodes[0]].city);
            let parts = if can_be_cut { nodes.len().div_ceil(MOST_NODES) } else { 1 };
            for part in nodes.chunks(nodes.len().div_ceil(parts)) {
                let (shard, gateway) = (shards.nodes.len(), (part[0] != nodes[0]).then_some(nodes[0] as u32));
                for (machine, &node) in part.iter().enumerate() {
                    shards.places[node] = Place { shard, machine, gateway };
                }
                shards.nodes.push(part.to_vec());
            }
        }
        shards
    }

    /// The least time in which either of two shards can affect the other, if they exchange events at all.
    pub fn delay_ns(&self, world: &World, shards: [usize; 2]) -> Option<u64> {
        let nodes = shards.map(|shard| self.nodes[shard][0]);
        let [a, b] = nodes.map(|node| world.nodes()[node].city);
        if a == b {
            return Some(HOP_NS);
        }
        let in_city = |city: usize| world.cities()[city].servers + usize::from(world.cities()[city].intake);
        let hops =
            shards.into_iter().zip([a, b]).filter(|&(shard, city)| self.nodes[shard].len() < in_city(city));
        let transit_ns = least_ns(world, a, b).max(LEAST_DELAY_NS);
        let are_gateways = nodes.iter().all(|&node| self.places[node].gateway.is_none());
        are_gateways.then(|| transit_ns - hops.count() as u64 * HOP_NS)
    }
}

fn least_ns(world: &World, a: usize, b: usize) -> u64 {
    (world.one_way_ms(a, b).min(world.one_way_ms(b, a)) * 1e6) as u64
}

fn has_time_for_hops(world: &World, city: usize) -> bool {
    (0..world.cities().len())
        .all(|other| least_ns(world, city, other) >= if other == city { HOP_NS } else { 3 * HOP_NS })
}
