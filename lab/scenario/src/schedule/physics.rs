//! Works out which purges no system could have delivered in the promised time, under the faults in force.

use std::collections::BTreeSet;

use anyhow::Result;
use larkspur_protocol::MAX_INTAKES;
use larkspur_types::Purge;
use larkspur_world::{FaultKind, LinkFault, Links, PROMISE_MS, World, shortest_paths};

use super::connectivity::{self, FAIR_LOSS, USABLE_MTU};
use super::groups::Groups;
use super::{Schedule, ScheduledFault, Standing, Timeline};
use crate::{MILLISECOND, Micros, SECOND};

/// Each server is promised 99.9% of purges within this time, if it stays connected for as long.
pub(crate) const TAIL_PROMISE_US: Micros = SECOND;
const PROMISE_US: Micros = PROMISE_MS as Micros * MILLISECOND;
/// A link is too thin if it cannot carry this many times the purges' own bytes.
const HEADROOM: f64 = 2.0;

/// For each second of the load, the purges that are first sent to each intake.
pub(crate) type Offered = Vec<[u64; MAX_INTAKES]>;

/// Which of the two limits of the speed promise a purge can meet at a server.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Reach {
    #[default]
    Both,
    TailOnly,
    Neither,
}

#[derive(Debug)]
pub(crate) struct Physics {
    /// For each node. Delays and caps are left out, since `paths` weighs them.
    standing: Vec<Timeline>,
    group_of: Vec<usize>,
    /// For each group of nodes, from each intake.
    paths: Vec<Vec<Timeline<Reach>>>,
}

/// All that the fastest paths depend on.
#[derive(PartialEq)]
struct Conditions {
    link_faults: Vec<usize>,
    /// For each group: whether one of its nodes is connected, healthy and so able to forward.
    forwards: Vec<bool>,
    /// For each city: whether its link can bring in the purges of the intakes elsewhere.
    can_receive: Vec<bool>,
    /// For each intake: whether its city's link can take out its purges.
    can_send: Vec<bool>,
}

impl Physics {
    pub fn new(world: &World, Schedule { faults, links, .. }: &Schedule, offered: &Offered) -> Result<Self> {
        let is_cap =
            |it: &&ScheduledFault| matches!(it.fault.kind, FaultKind::Link(LinkFault::Bandwidth { .. }));
        let is_delay =
            |it: &&ScheduledFault| matches!(it.fault.kind, FaultKind::Link(LinkFault::Delay { .. }));
        let others: Vec<_> = faults.iter().filter(|it| !is_cap(it) && !is_delay(it)).cloned().collect();
        let standing = connectivity::derive(world, &others, links)?.standing;
        let groups = Groups::new(world, faults)?;

        let mut changes_us = BTreeSet::from([0, Micros::MAX]);
        changes_us.extend(standing.iter().flat_map(Timeline::changes_us));
        changes_us.extend(faults.iter().flat_map(|fault| [fault.start_us, fault.end_us]));
        // Whether a cap is too thin follows the load.
        let is_capped = |&at_us: &Micros| faults.iter().filter(is_cap).any(|cap| cap.overlaps(at_us, at_us));
        changes_us.extend((0..=offered.len() as Micros).map(|second| second * SECOND).filter(is_capped));

        let mut paths = vec![vec![Timeline::default(); world.intakes().len()]; groups.members.len()];
        let (mut last_conditions, mut floors_ms) = (None, Vec::new());
        for &[now_us, until_us] in Vec::from_iter(changes_us).array_windows() {
            let now_ns = now_us as u64 * 1000;
            let links = links.during(now_ns..now_ns + 1);
            let purges = offered.get((now_us / SECOND) as usize).copied().unwrap_or_default();
            let carries = |city: usize, purges: u64| {
                links.wide_area_mbit_s(city, now_ns) * 1e6
                    >= HEADROOM * (purges * 8 * Purge::BYTES as u64) as f64
            };
            let from_elsewhere = |city: usize| {
                world
                    .intakes()
                    .iter()
                    .zip(purges)
                    .filter(|&(&home, _)| home != city)
                    .map(|(_, sent)| sent)
                    .sum()
            };
            let is_fair = |&node: &usize| standing[node].worst(now_us, now_us) == Standing::Fair;
            let conditions = Conditions {
                link_faults: (0..faults.len())
                    .filter(|&it| faults[it].action().is_none() && faults[it].overlaps(now_us, now_us))
                    .collect(),
                forwards: groups.members.iter().map(|nodes| nodes.iter().any(is_fair)).collect(),
                can_receive: (0..world.cities().len())
                    .map(|city| carries(city, from_elsewhere(city)))
                    .collect(),
                can_send: world
                    .intakes()
                    .iter()
                    .zip(purges)
                    .map(|(&city, sent)| carries(city, sent))
                    .collect(),
            };
            if last_conditions.as_ref() != Some(&conditions) {
                floors_ms = conditions.floors_ms(&groups, &links, now_ns);
                last_conditions = Some(conditions);
            }
            for (group, timelines) in paths.iter_mut().enumerate() {
                for (timeline, floors_ms) in timelines.iter_mut().zip(&floors_ms) {
                    timeline.extend(now_us..until_us, Reach::of_floor(floors_ms[group]));
                }
            }
        }
        Ok(Self { standing, group_of: groups.of, paths })
    }

    #[inline]
    pub fn reach(&self, intake: usize, server: usize, arrived_us: Micros) -> Reach {
        let at_us = arrived_us.max(0);
        let is_fair =
            |node: usize, for_us| self.standing[node].worst(at_us, at_us + for_us) == Standing::Fair;
        if is_fair(intake, 0) && is_fair(server, TAIL_PROMISE_US) {
            self.paths[self.group_of[server]][intake].worst(at_us, at_us + PROMISE_US)
        } else {
            Reach::Neither
        }
    }
}

impl Conditions {
    /// From each intake to each group. It is infinite where no path is left.
    fn floors_ms(&self, groups: &Groups, links: &Links, now_ns: u64) -> Vec<Vec<f64>> {
        let nodes: Vec<usize> = groups.members.iter().map(|nodes| nodes[0]).collect();
        let delay_ms = |from: usize, to: usize| {
            let quality = links.quality(from, to, USABLE_MTU.into(), now_ns);
            if quality.loss <= FAIR_LOSS { quality.delay_ms } else { f64::INFINITY }
        };
        let delays_ms: Vec<Vec<f64>> =
            nodes.iter().map(|&from| nodes.iter().map(|&to| delay_ms(from, to)).collect()).collect();
        let transit: Vec<usize> = (0..nodes.len()).filter(|&group| self.forwards[group]).collect();
        let city = |group: usize| links.city_of(nodes[group]);
        let from_intake = |(intake, &can_send): (usize, &bool)| {
            shortest_paths(intake, nodes.len(), transit.clone(), |from, to| {
                let has_room = city(from) == city(to) || can_send && self.can_receive[city(to)];
                if has_room { delays_ms[from][to] } else { f64::INFINITY }
            })
        };
        self.can_send.iter().enumerate().map(from_intake).collect()
    }
}

impl Reach {
    fn of_floor(floor_ms: f64) -> Self {
        if floor_ms <= PROMISE_MS {
            Self::Both
        } else if floor_ms <= (TAIL_PROMISE_US / MILLISECOND) as f64 {
            Self::TailOnly
        } else {
            Self::Neither
        }
    }
}
