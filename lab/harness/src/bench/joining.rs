//! When each edge starts, so that a relay and its children share a machine.
//!
//! A city's tree follows the order in which its edges joined, and its machines hold runs of consecutive edges.
//! So those join in the order that makes each run a branch. If they started together, nearly every datagram in a large
//! city would cross machines, and the quickest machine would get all the relays.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use futures_util::future::try_join_all;
use larkspur_world::World;

use super::placement::is_first_of_its_kind;
use crate::fleet::Fleet;

/// Processes take uneven times to start. A relay out of turn misplaces its children too, so it gets longer.
const RELAY_GAP: Duration = Duration::from_millis(120);
const LEAF_GAP: Duration = Duration::from_millis(20);

/// Starts this machine's edges other than heads, and waits until they are ready.
pub async fn start_members(fleet: &Arc<Fleet>) -> Result<()> {
    let (world, fan_out) = (&fleet.blueprint.world, fleet.blueprint.tuning.fan_out.max(2).into());
    let members = fleet.blueprint.local.iter().filter(|&&node| !is_first_of_its_kind(world, node));
    let start = async |&edge: &usize| {
        tokio::time::sleep(wait(world, edge, fan_out)).await;
        fleet.start(|node| node == edge).await
    };
    try_join_all(members.map(start)).await.map(drop)
}

fn wait(world: &World, edge: usize, fan_out: usize) -> Duration {
    let is_member = |&node: &usize| {
        world.nodes()[node].city == world.nodes()[edge].city && !is_first_of_its_kind(world, node)
    };
    let members = (0..world.nodes().len()).filter(is_member).count();
    let place = depth_first(members, fan_out)[(0..edge).filter(is_member).count()];
    let relays_before = place.min((members - 1).div_ceil(fan_out));
    RELAY_GAP * relays_before as u32 + LEAF_GAP * (place - relays_before) as u32
}

/// The places of a tree that is filled level by level, each followed by its whole branch.
fn depth_first(places: usize, fan_out: usize) -> Vec<usize> {
    let (mut order, mut next) = (Vec::new(), vec![0]);
    while let Some(place) = next.pop() {
        order.push(place);
        next.extend((place * fan_out + 1..places.min((place + 1) * fan_out + 1)).rev());
    }
    order
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn few_edges_of_a_large_city_have_their_parent_on_another_machine() {
        let world = World::open(None, Some(4000)).unwrap();
        let mut members = world.select("frankfurt").unwrap();
        members.retain(|&node| !is_first_of_its_kind(&world, node));
        members.sort_by_key(|&edge| wait(&world, edge, 8));
        let machine = |place: usize| members[place] / 30;
        let apart = (1..members.len()).filter(|&place| machine(place) != machine((place - 1) / 8)).count();
        assert!(members.len() > 140 && 3 * apart < members.len(), "{apart} of {}", members.len());
    }
}
