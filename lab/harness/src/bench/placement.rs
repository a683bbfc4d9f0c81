//! Which part runs which node. Every part works it out for itself, from the world and each part's cores.
//!
//! A real city's servers do not stall together, so each city is put on at least two machines. But a datagram that
//! crosses machines costs several that do not, so it is cut into no more pieces than fit. Only a city that will catch
//! up is spread thinly: that takes all the processor that it can get, which a real server would have to itself.

use std::net::{Ipv4Addr, SocketAddr};

use anyhow::{Context, Result};
use larkspur_scenario::{Micros, Plan, SECOND};
use larkspur_world::{Role, World};

use crate::blueprint::Addresses;

/// Costs in CPU, where a city's mean member costs 1. They are as measured on 4,000 servers, with the kernel's share.
const INTAKE_COST: f64 = 20.0;
const FEEDER_COST: f64 = 3.0;
const LONG_SPLIT_US: Micros = 40 * SECOND;
/// What each of a city's servers adds to each of its feeders.
const FEEDER_COST_PER_SERVER: f64 = 0.01;
/// How many of a city's edges feed it.
const FEEDERS: usize = 2;
/// With this many parts for each intake, part 0 only keeps time and each intake has a part to itself.
const ROOMY_PARTS_PER_INTAKE: usize = 2;

/// Whether the plan leaves this edge with a long backlog to catch up.
pub fn will_catch_up(plan: &Plan, edge: usize) -> bool {
    let intakes = plan.world.intakes().len();
    plan.schedule.faults.iter().filter(|fault| fault.end_us - fault.start_us >= LONG_SPLIT_US).any(|fault| {
        let is_cut = |&intake: &usize| plan.schedule.links.is_cut(intake, edge, fault.fault.start_ns());
        2 * (0..intakes).filter(is_cut).count() > intakes
    })
}

/// The part of each node.
pub fn place(world: &World, cores: &[usize], will_catch_up: impl Fn(usize) -> bool) -> Vec<usize> {
    let intakes = world.intakes().len();
    let reserved = if cores.len() > ROOMY_PARTS_PER_INTAKE * intakes { 1 + intakes } else { 0 };
    let mut cities = vec![Vec::new(); world.cities().len()];
    for (number, node) in world.nodes().iter().enumerate().filter(|(_, node)| node.role == Role::Edge) {
        cities[node.city].push(number);
    }
    cities.retain(|edges| !edges.is_empty());

    let feeder_cost = |edges: &[usize]| FEEDER_COST + FEEDER_COST_PER_SERVER * edges.len() as f64;
    let city_cost =
        |edges: &[usize]| FEEDERS.min(edges.len()) as f64 * feeder_cost(edges) + edges.len() as f64;
    cities.sort_by(|a, b| city_cost(b).total_cmp(&city_cost(a)));
    let shared_intakes = if reserved == 0 { intakes } else { 0 };
    let total_cost = cities.iter().map(|it| city_cost(it)).sum::<f64>() + shared_intakes as f64 * INTAKE_COST;
    let cost_per_core = total_cost / cores[reserved..].iter().sum::<usize>() as f64;
    let mut room: Vec<f64> = cores.iter().map(|&cores| cores as f64 * cost_per_core).collect();
    // The emptiest machine that is not among those to avoid, if there is one.
    let emptiest = |room: &[f64], avoid: &[usize]| {
        let by_room = |&a: &usize, &b: &usize| {
            avoid.contains(&b).cmp(&avoid.contains(&a)).then(room[a].total_cmp(&room[b]))
        };
        (reserved..room.len()).rev().max_by(by_room).unwrap_or(0)
    };

    let mut parts: Vec<usize> = (1..=world.nodes().len()).collect();
    for part in &mut parts[..shared_intakes] {
        *part = emptiest(&room, &[]);
        room[*part] -= INTAKE_COST;
    }
    let returning = Vec::from_iter(cities.extract_if(.., |edges| will_catch_up(edges[0])));
    let (shared, returning_edges) = (cores.len() - reserved, returning.iter().map(Vec::len).sum::<usize>());
    let mut machines = (reserved..cores.len()).cycle();
    for edges in &returning {
        let count = (edges.len() * shared + returning_edges / 2) / returning_edges;
        let own = Vec::from_iter(machines.by_ref().take(count.max(FEEDERS)));
        for (rank, (&edge, &part)) in edges.iter().zip(own.iter().cycle()).enumerate() {
            parts[edge] = part;
            room[part] -= if rank < FEEDERS { 1.0 + feeder_cost(edges) } else { 1.0 };
        }
    }
    for edges in &cities {
        for (rank, &feeder) in edges.iter().take(FEEDERS).enumerate() {
            let taken = Vec::from_iter(edges[..rank].iter().map(|&other| parts[other]));
            parts[feeder] = emptiest(&room, &taken);
            room[parts[feeder]] -= feeder_cost(edges) + 1.0;
        }
    }
    // Beside its feeders, a city takes the room that is there. The rest of each is laid end to end over the others.
    let mut rest = Vec::new();
    for edges in cities.iter().rev() {
        let (feeders, others) = edges.split_at(FEEDERS.min(edges.len()));
        for &edge in others {
            let beside = feeders.iter().map(|&it| parts[it]).max_by(|&a, &b| room[a].total_cmp(&room[b]));
            match beside.filter(|&part| room[part] >= 1.0) {
                Some(part) => {
                    parts[edge] = part;
                    room[part] -= 1.0;
                }
                None => rest.push(edge),
            }
        }
    }
    lay_end_to_end(rest, &room, reserved, &mut parts);
    parts
}

/// Shares edges among the machines from `first` on, in proportion to their room.
fn lay_end_to_end(edges: Vec<usize>, room: &[f64], first: usize, parts: &mut [usize]) {
    let mut roomiest_first = Vec::from_iter((first..room.len()).filter(|&part| room[part] > 0.0));
    roomiest_first.sort_by(|&a, &b| room[b].total_cmp(&room[a]));
    let stretch = roomiest_first.iter().map(|&part| room[part]).sum::<f64>() / edges.len() as f64;
    let (mut machines, mut part, mut left) = (roomiest_first.into_iter(), first, 0.0);
    for edge in edges {
        while left < stretch / 2.0
            && let Some(next) = machines.next()
        {
            (part, left) = (next, left + room[next]);
        }
        (parts[edge], left) = (part, left - stretch);
    }
}

/// Whether the node is an intake or one of the first edges of its city.
pub fn starts_first(world: &World, node: usize) -> bool {
    node - world.machine(node, usize::MAX) < FEEDERS
}

/// The part of each node, given the city where each part really is. A city's intake goes on its first
/// part, and its edges on the others in turn. A part in no city runs nothing.
pub fn place_by_city(world: &World, cities: &[Option<usize>]) -> Result<Vec<usize>> {
    let place = |(number, node): (usize, &larkspur_world::Node)| {
        let city = &world.cities()[node.city];
        let parts: Vec<usize> = (0..cities.len()).filter(|&part| cities[part] == Some(node.city)).collect();
        let first = *parts.first().with_context(|| format!("--parts has no machine in {}", city.id))?;
        let for_edges = &parts[usize::from(city.intake && parts.len() > 1)..];
        Ok(if node.role == Role::Intake { first } else { for_edges[number % for_edges.len()] })
    };
    world.nodes().iter().enumerate().map(place).collect()
}

/// A part's nodes take the ports that follow its own, two each. Admin ports stay on loopback.
pub fn addresses(parts: &[usize], part_addresses: &[SocketAddr]) -> Result<Vec<Addresses>> {
    let mut last = part_addresses.to_vec();
    let mut next = |part: usize| {
        let port = last[part].port().checked_add(1);
        last[part].set_port(port.with_context(|| format!("too few ports follow {}", part_addresses[part]))?);
        anyhow::Ok(last[part])
    };
    let node = |&part: &usize| {
        let (service, mut admin) = (next(part)?, next(part)?);
        if !admin.ip().is_loopback() {
            admin.set_ip(Ipv4Addr::LOCALHOST.into());
        }
        Ok(Addresses { service, admin })
    };
    parts.iter().map(node).collect()
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use super::*;

    fn nodes_on_each(parts: &[usize], count: usize) -> Vec<usize> {
        (0..count).map(|part| parts.iter().filter(|&&other| other == part).count()).collect()
    }

    #[test]
    fn machines_get_even_shares_and_each_city_is_on_several_but_few() {
        let world = World::open(None, Some(4000)).unwrap();
        for count in [100, 250, 1000] {
            let parts = place(&world, &vec![2; count], |_| false);
            let nodes = nodes_on_each(&parts, count);
            assert_eq!(nodes[..8], [0, 1, 1, 1, 1, 1, 1, 1]);
            assert_eq!(nodes.iter().sum::<usize>(), 4007);
            assert!(nodes.iter().all(|&nodes| nodes <= 2 * 6000 / (count - 8)), "{nodes:?}");
            let city = |node: usize| world.nodes()[node].city;
            for second in (8..4007).filter(|&node| starts_first(&world, node) && city(node) == city(node - 1))
            {
                assert_ne!(parts[second], parts[second - 1]);
            }
            let pieces: HashSet<_> = world.nodes().iter().map(|node| node.city).zip(parts).skip(7).collect();
            assert!(pieces.len() <= count + 270, "{} pieces on {count} machines", pieces.len());
        }
    }

    #[test]
    fn a_thousand_small_machines_are_all_used_and_feeders_get_the_larger_ones() {
        let world = World::open(None, Some(4000)).unwrap();
        let cores = [vec![4; 8], vec![2; 180], vec![1; 812]].concat();
        let parts = place(&world, &cores, |_| false);
        let nodes = nodes_on_each(&parts, 1000);
        assert!(nodes[188..].iter().all(|nodes| (3..=5).contains(nodes)), "{nodes:?}");
        for feeder in (7..4007).filter(|&node| starts_first(&world, node)) {
            assert_eq!(cores[parts[feeder]], 2);
            assert!(nodes[parts[feeder]] <= 5, "{nodes:?}");
        }
    }

    #[test]
    fn no_machine_of_two_hundred_gets_far_more_than_twenty_servers() {
        let world = World::open(None, Some(4000)).unwrap();
        let nodes = nodes_on_each(&place(&world, &[4; 200], |_| false), 200);
        assert!(nodes[8..].iter().all(|nodes| (18..=25).contains(nodes)), "{nodes:?}");
    }

    #[test]
    fn a_few_machines_share_everything_by_their_cores() {
        let world = World::open(None, Some(600)).unwrap();
        assert_eq!(place(&world, &[32], |_| false), vec![0; 607]);
        let nodes = nodes_on_each(&place(&world, &[2, 8, 2], |_| false), 3);
        assert!(nodes[1] > 2 * nodes[0] && nodes[0] > 0 && nodes[2] > 0, "{nodes:?}");
    }

    #[test]
    fn machines_that_name_a_city_run_that_city() {
        let cities = "city,continent,lat,lon,servers,intake\nlima,sa,-12,-77,4,1\nquito,sa,0,-78,2,0\n";
        let world = World::parse(cities, None).unwrap();
        let parts = place_by_city(&world, &[None, Some(0), Some(0), Some(1), Some(0)]).unwrap();
        assert_eq!(parts, [1, 4, 2, 4, 2, 3, 3]);
        assert!(place_by_city(&world, &[Some(0)]).unwrap_err().to_string().contains("quito"));
    }

    #[test]
    fn edges_that_will_catch_up_are_spread_over_all_machines() {
        let args =
            larkspur_scenario::Args { rate: Some(10.0), ..larkspur_scenario::Args::scenario("long-split") };
        let plan = Plan::new(&args).unwrap();
        let parts = place(&plan.world, &[4; 200], |edge| will_catch_up(&plan, edge));
        let (europe, mut returning, mut costs) = (plan.world.select("eu").unwrap(), [0; 200], [0.0; 200]);
        for edge in 7..4007 {
            returning[parts[edge]] += usize::from(europe.contains(&edge));
            costs[parts[edge]] += if starts_first(&plan.world, edge) { 1.0 + FEEDER_COST } else { 1.0 };
        }
        let mean = costs.iter().sum::<f64>() / 192.0;
        assert!(costs.iter().all(|&cost| cost < 1.15 * mean), "{costs:?}");
        assert!(returning.iter().all(|&edges| edges <= europe.len() / 192 + 2), "{returning:?}");
    }

    #[test]
    fn ports_follow_the_parts_own() {
        let parts = ["192.0.2.1:9000".parse().unwrap(), "192.0.2.2:65533".parse().unwrap()];
        let found = addresses(&[0, 1, 0], &parts).unwrap();
        let ports: Vec<_> = found.iter().map(|node| (node.service.port(), node.admin.port())).collect();
        assert_eq!(ports, [(9001, 9002), (65534, 65535), (9003, 9004)]);
        assert!(addresses(&[1, 1], &parts).is_err());
    }
}
