//! Which part runs which node. Every part works it out for itself, from the world and each part's cores.
//!
//! Most datagrams stay inside a city, and one that crosses machines costs several that do not. So a city
//! is split only when it does not fit on the emptiest machine, and the room that is left then goes to those.

use std::net::{Ipv4Addr, SocketAddr};

use anyhow::{Context, Result};
use larkspur_scenario::{Micros, Plan, SECOND};
use larkspur_world::{Role, World};

use crate::blueprint::Addresses;

/// Costs in CPU, where an edge that only receives costs 1.
const INTAKE_COST: f64 = 50.0;
const HEAD_COST: f64 = 20.0;
const CATCHING_UP_COST: f64 = 3.0;
const LONG_SPLIT_US: Micros = 40 * SECOND;
/// What feeding each server adds to its city's head.
const HEAD_COST_PER_SERVER: f64 = 0.05;
/// A machine takes up to this many times its share, if that keeps a city whole.
const SLACK: f64 = 1.7;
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

    let head_cost = |edges: &Vec<usize>| HEAD_COST + HEAD_COST_PER_SERVER * edges.len() as f64;
    let edge_cost = |edges: &Vec<usize>| if will_catch_up(edges[0]) { CATCHING_UP_COST } else { 1.0 };
    let city_cost = |edges: &Vec<usize>| head_cost(edges) + edge_cost(edges) * edges.len() as f64;
    cities.sort_by(|a, b| city_cost(b).total_cmp(&city_cost(a)));
    let shared_intakes = if reserved == 0 { intakes } else { 0 };
    let total_cost = cities.iter().map(city_cost).sum::<f64>() + shared_intakes as f64 * INTAKE_COST;
    let cost_per_core = total_cost / cores[reserved..].iter().sum::<usize>() as f64;
    let mut room: Vec<f64> = cores.iter().map(|&cores| cores as f64 * cost_per_core).collect();
    let emptiest =
        |room: &[f64]| (reserved..room.len()).rev().max_by(|&a, &b| room[a].total_cmp(&room[b])).unwrap_or(0);

    let mut parts: Vec<usize> = (1..=world.nodes().len()).collect();
    for part in &mut parts[..shared_intakes] {
        *part = emptiest(&room);
        room[*part] -= INTAKE_COST;
    }
    let mut too_large = Vec::new();
    for edges in &cities {
        let (part, cost) = (emptiest(&room), city_cost(edges));
        if cost <= room[part] + cores[part] as f64 * cost_per_core * (SLACK - 1.0) {
            edges.iter().for_each(|&edge| parts[edge] = part);
            room[part] -= cost;
        } else {
            too_large.push(edges);
        }
    }
    // Heads choose first. One that is too much for a small machine has it to itself, and takes no other's room.
    for edges in &too_large {
        parts[edges[0]] = emptiest(&room);
        room[parts[edges[0]]] -= head_cost(edges) + edge_cost(edges);
    }
    // Beside its head, a city takes the room that is there. The rest of each is laid end to end over the others.
    let mut rest = Vec::new();
    for edges in too_large {
        let (part, cost) = (parts[edges[0]], edge_cost(edges));
        let (near, far) = edges[1..].split_at(((room[part] / cost) as usize).min(edges.len() - 1));
        near.iter().for_each(|&edge| parts[edge] = part);
        room[part] -= near.len() as f64 * cost;
        rest.extend(far.iter().map(|&edge| (edge, cost)));
    }
    lay_end_to_end(rest, &room, reserved, &mut parts);
    parts
}

/// Shares edges, each with its cost, among the machines from `first` on, in proportion to their room.
fn lay_end_to_end(mut edges: Vec<(usize, f64)>, room: &[f64], first: usize, parts: &mut [usize]) {
    let mut roomiest_first = Vec::from_iter((first..room.len()).filter(|&part| room[part] > 0.0));
    roomiest_first.sort_by(|&a, &b| room[b].total_cmp(&room[a]));
    let free: f64 = roomiest_first.iter().map(|&part| room[part]).sum();
    let stretch = free / edges.iter().map(|&(_, cost)| cost).sum::<f64>();
    let (mut machines, mut part, mut left) = (roomiest_first.into_iter(), first, 0.0);
    // Edges that catch up start on a fresh machine, or they would slow those that are measured beside them.
    edges.sort_by(|a, b| a.1.total_cmp(&b.1));
    for kind in edges.chunk_by(|a, b| a.1 == b.1) {
        for (place, &(edge, cost)) in kind.iter().enumerate() {
            let mut must_move = place == 0;
            while (std::mem::take(&mut must_move) || left < cost * stretch / 2.0)
                && let Some(next) = machines.next()
            {
                (part, left) = (next, left.min(cost) + room[next]);
            }
            (parts[edge], left) = (part, left - cost * stretch);
        }
    }
}

/// Whether the node is an intake or the first edge of its city.
pub fn is_first_of_its_kind(world: &World, node: usize) -> bool {
    node <= world.intakes().len() || world.nodes()[node - 1].city != world.nodes()[node].city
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
    fn machines_get_even_shares_and_cities_are_seldom_split() {
        let world = World::open(None, Some(4000)).unwrap();
        for count in [100, 250, 1000] {
            let parts = place(&world, &vec![2; count], |_| false);
            let nodes = nodes_on_each(&parts, count);
            assert_eq!(nodes[..8], [0, 1, 1, 1, 1, 1, 1, 1]);
            assert_eq!(nodes.iter().sum::<usize>(), 4007);
            assert!(nodes.iter().all(|&nodes| nodes <= 2 * 6000 / (count - 8)), "{nodes:?}");
            let pieces: HashSet<_> = world.nodes().iter().map(|node| node.city).zip(parts).skip(7).collect();
            assert!(pieces.len() <= count + 180, "{} pieces on {count} machines", pieces.len());
        }
    }

    #[test]
    fn a_thousand_small_machines_are_all_used_and_heads_get_the_larger_ones() {
        let world = World::open(None, Some(4000)).unwrap();
        let cores = [vec![4; 8], vec![2; 90], vec![1; 902]].concat();
        let parts = place(&world, &cores, |_| false);
        let nodes = nodes_on_each(&parts, 1000);
        assert!(nodes[98..].iter().all(|nodes| (4..=5).contains(nodes)), "{nodes:?}");
        for head in (7..4007).filter(|&node| is_first_of_its_kind(&world, node)) {
            assert_eq!((cores[parts[head]], nodes[parts[head]]), (2, 1));
        }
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
    fn edges_that_will_catch_up_get_more_room() {
        let args =
            larkspur_scenario::Args { rate: Some(10.0), ..larkspur_scenario::Args::scenario("long-split") };
        let plan = Plan::new(&args).unwrap();
        let parts = place(&plan.world, &[4; 240], |edge| will_catch_up(&plan, edge));
        let nodes = nodes_on_each(&parts, 240);
        let most =
            |place| plan.world.select(place).unwrap().iter().map(|&node| nodes[parts[node]]).max().unwrap();
        assert!(2 * most("eu") <= most("na"), "{nodes:?}");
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
