//! Path-vector routing. Each city picks its own parents for each stream, from round trips that it measured
//! and the advice of the stream's intake.

use std::net::SocketAddr;

use arrayvec::ArrayVec;

use crate::wire::{CityId, LinkState, Profile, Route, Site, Way};

pub(super) const MAX_PARENTS: usize = 4;

/// What a hop costs beyond the wire, in batching and risk.
pub(super) const HOP_US: u32 = 1000;
/// Added to the cost of a route through a site at which one stalled machine would stop both ways.
pub(super) const ONE_MACHINE_US: u32 = 5000;
/// A feeder stays on its own way unless the other is this much faster. Otherwise both would follow the same parent.
const OTHER_WAY_US: u32 = 10_000;
/// The parent that the stream's intake advises may be this much slower than another. So a plan that is out of
/// date, or wrong, can cost no more than this on a hop. A further parent may be thrice as slow.
const ADVICE_US: u32 = 20_000;

/// Added to the cost of a hop from an impaired city. It outweighs any advice.
const IMPAIRED_US: u32 = 4 * ADVICE_US;

/// What it costs to be fed over a link that is worse than the child's own. A child's own link may be what ails its
/// peers, and then all routes are alike. A thin parent feeds nobody who is better off.
pub(super) fn toll_us(parent: LinkState, child: LinkState) -> Option<u32> {
    match parent {
        _ if parent <= child => Some(0),
        LinkState::Thin => None,
        _ => Some(IMPAIRED_US),
    }
}

pub(super) fn handicap_us(own: Way, parent: &Profile, is_suspect: bool) -> u32 {
    let way_us = if own.continues(parent.way()) { 0 } else { OTHER_WAY_US };
    // A suspect comes after all that are known to answer.
    if is_suspect { u32::MAX } else { way_us }
}

pub(super) struct Candidate<'a> {
    pub address: SocketAddr,
    pub profile: &'a Profile,
    pub one_way_us: u32,
    pub toll_us: u32,
    /// It counts in choosing, and is no part of the route's cost.
    pub handicap_us: u32,
    /// It may be dead or only stalled. It keeps its place, and a further parent feeds until that is known.
    pub is_doubtful: bool,
}

/// A peer's route for a stream, unless it is too long to extend or passes through `city` already.
pub(super) fn usable_route(profile: &Profile, stream: u8, city: CityId) -> Option<&Route> {
    let route = profile.routes[usize::from(stream)].as_ref()?;
    (!route.transit.is_full() && !route.transit.contains(&city.tag())).then_some(route)
}

/// How one stream reaches this node.
#[derive(Default)]
pub(super) struct Choice {
    /// The fastest first.
    pub parents: ArrayVec<SocketAddr, MAX_PARENTS>,
    pub route: Option<Route>,
}

impl Choice {
    pub fn new(stream: u8, city: CityId, parents: usize, advised: &[Site], candidates: &[Candidate]) -> Self {
        let mut offers: Vec<(&Candidate, &Route, u32)> = candidates
            .iter()
            .filter_map(|candidate| {
                let route = usable_route(candidate.profile, stream, city)?;
                // No route avoids the stream's own city.
                let toll_us = if route.transit.is_empty() { 0 } else { candidate.toll_us };
                let cost_us =
                    route.cost_us.saturating_add(candidate.one_way_us).saturating_add(HOP_US + toll_us);
                Some((candidate, route, cost_us))
            })
            .collect();
        let mut choice = Self::default();
        let mut wanted = parents;
        while choice.parents.len() < wanted.min(MAX_PARENTS) {
            let advised = advised.get(choice.parents.len());
            let is_first = choice.parents.is_empty();
            let advice_us = if is_first { ADVICE_US } else { 3 * ADVICE_US };
            let score = |&(candidate, _, cost_us): &(&Candidate, &Route, u32)| {
                u64::from(cost_us)
                    + u64::from(candidate.handicap_us)
                    + u64::from(advice_us) * u64::from(advised != Some(&candidate.profile.site()))
            };
            let Some((best, route, cost_us)) = offers.iter().copied().min_by_key(score) else { break };
            if is_first {
                let mut own = Route { cost_us, ..route.clone() };
                // A stream's own city is on every route, so there is no need to name it.
                if best.profile.intake() != Some(stream) || best.profile.city != city {
                    own.transit.push(city.tag());
                }
                choice.route = Some(own);
                // With a sound first parent, a further one is not worth the load on an impaired city.
                offers.retain(|(other, route, _)| other.toll_us <= best.toll_us || route.transit.is_empty());
            }
            choice.parents.push(best.address);
            wanted += usize::from(best.is_doubtful);
            // Loss comes in spells that a pair of cities share.
            offers.retain(|(candidate, ..)| candidate.profile.city != best.profile.city);
        }
        choice
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::config::City;
    use crate::wire::OverlayRole;

    fn city(name: &str) -> CityId {
        CityId::of(&City { name: name.into(), location: None })
    }

    fn head(name: &str, cost_ms: u32, transit: &[&str]) -> Profile {
        let transit = transit.iter().chain([&name]).map(|name| city(name).tag()).collect();
        let routes = [Some(Route { cost_us: cost_ms * 1000, transit })].into_iter().collect();
        Profile {
            city: city(name),
            role: OverlayRole::Feeder { way: Way::ONLY, rank: None },
            routes,
            link: LinkState::Sound,
            is_one_machine: false,
        }
    }

    fn parents(heads: &[(Profile, u32)]) -> Vec<u16> {
        let candidates: Vec<_> = (0..)
            .zip(heads)
            .map(|(port, (profile, ms))| Candidate {
                address: ([127, 0, 0, 1], port).into(),
                profile,
                one_way_us: ms * 1000,
                toll_us: 0,
                handicap_us: 0,
                is_doubtful: false,
            })
            .collect();
        Choice::new(0, city("here"), 2, &[], &candidates).parents.iter().map(SocketAddr::port).collect()
    }

    #[test]
    fn a_route_through_this_city_is_never_taken() {
        assert_eq!(parents(&[(head("a", 5, &["here"]), 1), (head("b", 90, &[]), 50)]), [1]);
    }
}
