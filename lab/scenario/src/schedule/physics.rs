//! Works out which purges no system could have delivered in the promised time, under the faults in force.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::{Mutex, PoisonError};

use anyhow::Result;
use larkspur_protocol::MAX_INTAKES;
use larkspur_types::Purge;
use larkspur_world::{FaultKind, LINK_MBIT_S, LinkFault, NodeFault, PROMISE_MS, World};
use rustc_hash::FxHashMap;

use super::connectivity;
use super::groups::Groups;
use super::paths::{Conditions, Paths};
use super::{Freezes, NodeCondition, Schedule, ScheduledFault, Timeline};
use crate::{MILLISECOND, Micros, SECOND, ms_to_us};

/// Each server is promised 99.9% of purges within this time, if it stays connected for as long.
pub(crate) const TAIL_PROMISE_US: Micros = SECOND;
const PROMISE_US: Micros = PROMISE_MS as Micros * MILLISECOND;
/// A link is too thin if it cannot carry this many times the purges' own bytes.
const HEADROOM: f64 = 2.0;
/// A stall that begins this soon after a purge reaches its intake may catch it there.
const DEPARTURE_US: Micros = 3 * MILLISECOND;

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
    /// For each node, under only those faults that [`disconnects`] names, and as if no edge were paused.
    standing: Vec<Timeline>,
    /// The same under every kind of fault.
    presence: Vec<Timeline>,
    freezes: Vec<Freezes>,
    /// For each intake and node: the fastest path between them when nothing is wrong.
    least_us: Vec<Vec<Micros>>,
    paths: Paths,
    /// For each intake and group of nodes: the fastest path as the faults stand.
    floors_us: Vec<Vec<Timeline<Micros>>>,
    /// A purge with a longer path is left out of p95. None is if that limit follows each server's own floor.
    prompt_us: Micros,
    /// By intake and time of arrival, for each group: what a flood achieves.
    floods: Mutex<FxHashMap<(usize, Micros), Vec<Reach>>>,
}

/// Whether a fault can put a node outside the speed promise. The paths weigh delays and caps. A purge needs
/// no disk to travel, and a fast clock slows nothing.
fn disconnects(fault: &ScheduledFault) -> bool {
    match fault.fault.kind {
        FaultKind::Link(LinkFault::Bandwidth { .. } | LinkFault::Delay { .. }) => false,
        FaultKind::Node { action: NodeFault::SlowDisk { .. }, .. } => false,
        FaultKind::Node { action: NodeFault::ClockRate { ppm }, .. } => ppm < 0.0,
        _ => true,
    }
}

/// Whether a fault keeps an intake from sending a purge that has reached it. It needs no majority for that.
fn holds_up(fault: &ScheduledFault, at_us: Micros) -> bool {
    let is_slow = matches!(fault.action(), Some(NodeFault::SlowCpu { .. })) || fault.slows_clock_wildly();
    is_slow && fault.overlaps(at_us, at_us) || fault.intake_halt_us().contains(&at_us) && !fault.only_stalls()
}

impl Physics {
    pub fn new(world: &World, schedule: &Schedule, offered: &Offered, follows_floors: bool) -> Result<Self> {
        let Schedule { faults, links, .. } = schedule;
        let standing_under = |faults: &[ScheduledFault], counts: fn(&ScheduledFault) -> bool| {
            let faults = Vec::from_iter(faults.iter().filter(|it| counts(it)).cloned());
            connectivity::derive(world, &faults, links).map(|connectivity| connectivity.standing)
        };
        let standing = standing_under(faults, disconnects)?;
        let intakes = 0..world.intakes().len();

        let mut changes_us = BTreeSet::from([0, Micros::MAX]);
        changes_us.extend(standing.iter().flat_map(Timeline::changes_us));
        changes_us.extend(faults.iter().flat_map(|it| [it.start_us, it.intake_halt_us().start, it.end_us]));
        // Whether a cap is too thin follows the load.
        let is_cap =
            |it: &&ScheduledFault| matches!(it.fault.kind, FaultKind::Link(LinkFault::Bandwidth { .. }));
        let has_thin_city = world.cities().iter().any(|city| city.mbit_s < LINK_MBIT_S);
        let is_capped = |&at_us: &Micros| {
            has_thin_city || faults.iter().filter(is_cap).any(|cap| cap.overlaps(at_us, at_us))
        };
        changes_us.extend((0..=offered.len() as Micros).map(|second| second * SECOND).filter(is_capped));

        let mut paths = Paths::new(world, Groups::new(world, faults)?);
        for &[now_us, until_us] in Vec::from_iter(changes_us).array_windows() {
            let now_ns = now_us as u64 * 1000;
            let links = links.during(now_ns..now_ns + 1);
            let purges = offered.get((now_us / SECOND) as usize).copied().unwrap_or_default();
            let carries = |city: usize, purges: u64| {
                links.wide_area_mbit_s(city, now_ns) * 1e6
                    >= HEADROOM * (purges * 8 * Purge::BYTES as u64) as f64
            };
            let sent_by_city = || world.intakes().iter().copied().zip(purges);
            let from_elsewhere =
                |city: usize| sent_by_city().filter(|&(home, _)| home != city).map(|(_, sent)| sent).sum();
            let is_fair = |&node: &usize| standing[node].worst(now_us, now_us) == NodeCondition::Fair;
            let issues =
                |intake| !faults.iter().any(|it| it.affected.contains(&intake) && holds_up(it, now_us));
            let link_faults: Vec<usize> = (0..faults.len())
                .filter(|&it| faults[it].action().is_none() && faults[it].overlaps(now_us, now_us))
                .collect();
            let conditions = Conditions {
                has_spells: link_faults.iter().any(|&it| {
                    matches!(
                        faults[it].fault.kind,
                        FaultKind::Link(LinkFault::Loss { burst_ms: Some(_), .. })
                    )
                }),
                link_faults,
                forwards: paths.groups.members.iter().map(|nodes| nodes.iter().any(is_fair)).collect(),
                issues: intakes.clone().map(issues).collect(),
                can_receive: (0..world.cities().len())
                    .map(|city| carries(city, from_elsewhere(city)))
                    .collect(),
                can_send: sent_by_city().map(|(city, sent)| carries(city, sent)).collect(),
            };
            paths.extend(now_us..until_us, conditions, links);
        }

        let floors = |intake| {
            let mut timelines = vec![Timeline::default(); paths.groups.members.len()];
            for (span_us, floors_ms) in paths.floors_ms(intake) {
                for (timeline, floor_ms) in timelines.iter_mut().zip(floors_ms) {
                    timeline.extend(span_us.clone(), ms_to_us(floor_ms));
                }
            }
            timelines
        };
        let least_us = |&city: &usize| {
            let fastest_ms = world.fastest_paths_ms(city);
            world.nodes().iter().map(|node| ms_to_us(fastest_ms[node.city])).collect()
        };
        let unpaused = schedule.without_pauses_of_edges();
        Ok(Self {
            standing: standing_under(&unpaused, disconnects)?,
            presence: standing_under(&unpaused, |_| true)?,
            freezes: schedule.excused_freezes.clone(),
            least_us: world.intakes().iter().map(least_us).collect(),
            floors_us: intakes.map(floors).collect(),
            prompt_us: if follows_floors { TAIL_PROMISE_US } else { PROMISE_US },
            paths,
            floods: Mutex::default(),
        })
    }

    /// Whether the server is to get this purge by catching up, with no promise of speed.
    #[inline]
    pub fn is_absent(&self, server: usize, arrived_us: Micros) -> bool {
        self.presence[server].worst(arrived_us, arrived_us + TAIL_PROMISE_US) == NodeCondition::Absent
            || self.sleeps_in(server, arrived_us..arrived_us + TAIL_PROMISE_US)
    }

    /// A server that is frozen for longer than the promise allows has been away, and not merely late.
    #[inline]
    fn sleeps_in(&self, server: usize, span_us: Range<Micros>) -> bool {
        let freezes = self.freezes[server].from(span_us.start).iter();
        freezes.take_while(|it| it.start <= span_us.end).any(|it| it.end - it.start > TAIL_PROMISE_US)
    }

    /// How much of a purge's latency freezes account for: one that held it in its intake, and the server's own
    /// from when it could first have been there. Those of servers on the way account for nothing.
    #[inline]
    pub fn frozen_us(&self, intake: usize, server: usize, arrived_us: Micros, applied_us: Micros) -> Micros {
        let least_us = self.least_us[intake][server];
        let held_us = match self.freezes[intake].from(arrived_us).first() {
            Some(freeze) if freeze.start <= arrived_us + DEPARTURE_US => {
                let longest_us = (applied_us - least_us - arrived_us).max(0);
                (freeze.end - freeze.start.max(arrived_us)).min(longest_us)
            }
            _ => 0,
        };
        held_us + self.freezes[server].within(arrived_us + held_us + least_us..applied_us)
    }

    /// The fastest path that the faults left when a purge arrived.
    #[inline]
    pub fn floor_us(&self, intake: usize, server: usize, arrived_us: Micros) -> Micros {
        self.floors_us[intake][self.paths.groups.of[server]].worst(arrived_us.max(0), arrived_us.max(0))
    }

    /// A limit does not bind if the paths were too slow when the purge arrived, or if faults that began
    /// on its way, or spells of loss, would have held up even a flood.
    #[inline]
    pub fn reach(&self, intake: usize, server: usize, arrived_us: Micros, applied_us: Micros) -> Reach {
        self.reach_within(TAIL_PROMISE_US, intake, server, arrived_us, applied_us)
    }

    /// Whether the limit on p95 binds, whatever befalls the server once that limit has passed.
    pub fn is_due_promptly(
        &self,
        intake: usize,
        server: usize,
        arrived_us: Micros,
        applied_us: Micros,
    ) -> bool {
        self.reach_within(PROMISE_US, intake, server, arrived_us, applied_us) == Reach::Both
    }

    #[inline]
    fn reach_within(
        &self,
        limit_us: Micros,
        intake: usize,
        server: usize,
        arrived_us: Micros,
        applied_us: Micros,
    ) -> Reach {
        let (at_us, group) = (arrived_us.max(0), self.paths.groups.of[server]);
        let span_us = at_us..at_us + TAIL_PROMISE_US;
        if self.standing[server].worst(at_us, at_us + limit_us) != NodeCondition::Fair
            || self.sleeps_in(server, at_us..at_us + limit_us)
        {
            return Reach::Neither;
        }
        let reach = self.reach_of(self.floor_us(intake, server, at_us));
        // Floods are costly to work out, and a purge that met its limits has shown that it could.
        let was_prompt = match reach {
            Reach::Both => applied_us <= arrived_us + self.prompt_us,
            Reach::TailOnly => applied_us <= arrived_us + TAIL_PROMISE_US,
            Reach::Neither => true,
        };
        if was_prompt || self.paths.are_steady(span_us.clone()) {
            return reach;
        }
        let mut floods = self.floods.lock().unwrap_or_else(PoisonError::into_inner);
        let flood = || {
            self.paths.flood_ms(intake, span_us).into_iter().map(|ms| self.reach_of(ms_to_us(ms))).collect()
        };
        reach.max(floods.entry((intake, at_us)).or_insert_with(flood)[group])
    }

    fn reach_of(&self, floor_us: Micros) -> Reach {
        if floor_us <= self.prompt_us {
            Reach::Both
        } else if floor_us <= TAIL_PROMISE_US {
            Reach::TailOnly
        } else {
            Reach::Neither
        }
    }
}
