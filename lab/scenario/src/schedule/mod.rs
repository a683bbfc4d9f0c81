//! The faults of a run, and what follows from them. The system under test has no say in it.

mod clocks;
mod connectivity;
mod freezes;
mod groups;
mod paths;
mod physics;
mod sweeps;
#[cfg(test)]
mod tests;
mod timeline;

use std::ops::Range;

use anyhow::{Context, Result};
pub(crate) use clocks::PROMPT_US;
pub use freezes::Freezes;
use groups::Groups;
use larkspur_world::{Fault, FaultKind, LinkFault, Links, NodeFault, Rates, STALL_MS, World};
pub(crate) use physics::{Offered, Physics, Reach, TAIL_PROMISE_US};
use timeline::IntakeSet;
pub(crate) use timeline::{CATCH_UP_US, NodeCondition, Timeline};

use crate::{MILLISECOND, Micros, SECOND, ms_to_us};

/// The longest that a frame is taken to spend on wires and in receive queues, on a healthy network.
const TRANSIT_US: Micros = 500 * MILLISECOND;
/// How many times a frame's route may cross the border of a place whose links are delayed.
const DELAYED_HOPS: f64 = 6.0;
/// The longest that an intake's graceful stop takes: 5 s to answer the requests in progress, and 2 s to hand over.
const INTAKE_HAND_OVER_US: Micros = 7 * SECOND;
/// An agent has no requests to answer, and nor has a simulated edge.
const EDGE_HAND_OVER_US: Micros = 2 * SECOND;
/// A disk stays bad until its intake has been recovered and connected for this long.
const DISK_MENDING_US: Micros = 10 * SECOND;

#[derive(Clone, Debug)]
pub struct ScheduledFault {
    pub fault: Fault,
    pub start_us: Micros,
    pub end_us: Micros,
    /// The nodes that it strikes; none for a fault of links.
    pub victims: Vec<usize>,
    /// The victims on which it has an effect, or the nodes whose links it worsens.
    affected: Vec<usize>,
}

impl ScheduledFault {
    fn new(world: &World, fault: Fault, seed: u64) -> Result<Self> {
        use {LinkFault::*, NodeFault::*};
        let victims = world.victims(&fault, seed)?;
        let affected = match &fault.kind {
            FaultKind::Link(
                Loss { place, .. } | Delay { place, .. } | Bandwidth { place, .. } | Mtu { place, .. },
            ) => world.select(place)?,
            FaultKind::Node { action: DiskFull | SyncFailure | SlowDisk { .. }, .. } => {
                victims.iter().copied().filter(|&node| node < world.intakes().len()).collect()
            }
            _ => victims.clone(),
        };
        let (start_us, end_us) = (ms_to_us(fault.at_ms), ms_to_us(fault.at_ms + fault.for_ms));
        Ok(Self { fault, start_us, end_us, victims, affected })
    }

    pub fn action(&self) -> Option<NodeFault> {
        match self.fault.kind {
            FaultKind::Node { action, .. } => Some(action),
            FaultKind::Link(_) => None,
        }
    }

    /// Whether its victims start afresh when it ends.
    pub fn restarts(&self) -> bool {
        self.action().is_some_and(|action| {
            action.stops_process()
                || matches!(action, NodeFault::DiskFull | NodeFault::SyncFailure | NodeFault::Remove)
        })
    }

    /// Whether it freezes its victims so briefly that they count as connected throughout.
    fn only_stalls(&self) -> bool {
        match self.action() {
            Some(NodeFault::Stalls(stalls)) => !stalls.starves(),
            Some(NodeFault::Pause) => self.fault.for_ms <= STALL_MS.end,
            _ => false,
        }
    }

    pub(crate) fn intake_halt_us(&self) -> Range<Micros> {
        self.halt_us(INTAKE_HAND_OVER_US)
    }

    pub(crate) fn edge_halt_us(&self) -> Range<Micros> {
        self.halt_us(EDGE_HAND_OVER_US)
    }

    /// When its victims surely talk to nobody. A full disk leaves them talking, and a hand-over does for a while.
    fn halt_us(&self, hand_over_us: Micros) -> Range<Micros> {
        match self.action() {
            Some(NodeFault::Leave) => self.start_us + hand_over_us..self.end_us,
            Some(NodeFault::Pause) => self.start_us..self.end_us,
            Some(NodeFault::Remove) => self.start_us..self.start_us,
            Some(action) if self.restarts() && action != NodeFault::DiskFull => self.start_us..self.end_us,
            _ => self.start_us..self.start_us,
        }
    }

    /// A sync that begins just before a disk recovers is still slow.
    fn felt_until_us(&self) -> Micros {
        match self.action() {
            Some(NodeFault::SlowDisk { ms }) => self.end_us + ms_to_us(ms),
            _ => self.end_us,
        }
    }

    pub(crate) fn spoils_disk(&self) -> bool {
        use NodeFault::*;
        matches!(self.action(), Some(Wipe | Rollback | Corrupt | Replace | Remove))
    }

    /// The intakes that it removes.
    pub fn removed(&self) -> &[usize] {
        if self.action() == Some(NodeFault::Remove) { &self.victims } else { &[] }
    }

    pub(crate) fn is_partition(&self) -> bool {
        matches!(self.fault.kind, FaultKind::Link(LinkFault::Partition { .. }))
    }

    /// Its process goes on, though it counts as an outage.
    fn fills_disk(&self) -> bool {
        self.action() == Some(NodeFault::DiskFull)
    }

    fn slows_clock_wildly(&self) -> bool {
        matches!(self.action(), Some(NodeFault::ClockRate { ppm }) if ppm < 0.0 && clocks::is_wild(ppm))
    }

    pub(crate) fn overlaps(&self, from_us: Micros, to_us: Micros) -> bool {
        self.start_us <= to_us && self.end_us > from_us
    }
}

#[derive(Clone, Debug)]
pub struct Schedule {
    /// In order of their start.
    pub faults: Vec<ScheduledFault>,
    /// With every fault of links added, and zero at the start of the load.
    pub links: Links,
    /// Each span in which an intake may sweep.
    sweeps: Vec<(usize, Range<Micros>)>,
    groups: Groups,
    standing: Vec<Timeline>,
    isolation: Vec<Timeline>,
    /// For each intake: the intakes that are halted, or that it cannot reach on any links.
    out_of_touch: Vec<Timeline<IntakeSet>>,
    verified: Vec<Timeline>,
    /// If there is only one intake: absent while it runs and no running server has a usable link to it.
    lone_intake: Timeline,
    bad_disks: Vec<(usize, Range<Micros>)>,
    /// Of each node's clock.
    rates: Vec<Rates>,
    freezes: Vec<Freezes>,
    /// Those of them that the checker is told of.
    excused_freezes: Vec<Freezes>,
}

impl Schedule {
    pub(crate) fn new(world: &World, faults: &[Fault], seed: u64) -> Result<Self> {
        let mut links = Links::new(world, seed);
        let mut scheduled = Vec::new();
        for fault in faults {
            links.add(fault).with_context(|| format!("in {fault}"))?;
            scheduled.push(
                ScheduledFault::new(world, fault.clone(), seed).with_context(|| format!("in {fault}"))?,
            );
        }
        scheduled.sort_by_key(|fault| fault.start_us);
        let connectivity::Connectivity { standing, isolation, out_of_touch, verified, lone_intake, sweeps } =
            connectivity::derive(world, &scheduled, &links)?;
        let mut bad_disks = Vec::new();
        for fault in scheduled.iter().filter(|fault| fault.spoils_disk()) {
            for &intake in fault.victims.iter().filter(|&&node| node < isolation.len()) {
                let mended = standing[intake]
                    .returns(fault.start_us)
                    .find(|span| span.end - span.start >= DISK_MENDING_US);
                let mended_us = mended.map_or(fault.end_us, |span| span.start) + DISK_MENDING_US;
                bad_disks.push((intake, fault.start_us..mended_us));
            }
        }
        let rates = clocks::rates(world.nodes().len(), &scheduled);
        let is_excused = |it: &&ScheduledFault| it.fault.stalls().is_none_or(|it| it.excused != Some(false));
        Ok(Self {
            groups: Groups::new(world, &scheduled)?,
            freezes: Freezes::of_all(world, scheduled.iter(), seed),
            excused_freezes: Freezes::of_all(world, scheduled.iter().filter(is_excused), seed),
            faults: scheduled,
            links,
            sweeps,
            standing,
            isolation,
            out_of_touch,
            verified,
            lone_intake,
            bad_disks,
            rates,
        })
    }

    pub fn freezes(&self, node: usize) -> &Freezes {
        &self.freezes[node]
    }

    /// The faults, as if no edge were ever paused.
    fn without_pauses_of_edges(&self) -> Vec<ScheduledFault> {
        let mut faults = self.faults.clone();
        for fault in faults.iter_mut().filter(|fault| fault.action() == Some(NodeFault::Pause)) {
            fault.affected.retain(|&node| node < self.isolation.len());
        }
        faults
    }

    /// In a split a publisher reaches only its own side.
    pub fn publisher_reaches(&self, city: usize, intake: usize, at_us: Micros) -> bool {
        at_us < 0 || self.links.client_reaches(city, intake, at_us as u64 * 1000)
    }

    pub(crate) fn publisher_stays_in_reach(&self, city: usize, intake: usize, span: &Range<Micros>) -> bool {
        let cuts_us = self.faults.iter().map(|fault| fault.start_us).filter(|at_us| span.contains(at_us));
        cuts_us.chain([span.start]).all(|at_us| self.publisher_reaches(city, intake, at_us))
    }

    /// Whether one process runs for the whole span, on a clock that shows it.
    pub(crate) fn runs_throughout(&self, node: usize, span: &Range<Micros>) -> bool {
        let faults =
            self.faults.iter().filter(|it| it.overlaps(span.start, span.end) && it.affected.contains(&node));
        { faults }.all(|fault| match fault.action() {
            Some(NodeFault::DiskFull) => fault.end_us > span.end,
            Some(NodeFault::Pause) => false,
            _ => !fault.restarts() && !fault.slows_clock_wildly(),
        })
    }

    /// It may hear a majority in turns, so every intake that is on its side at some time in the span counts.
    pub(crate) fn lacks_majority_throughout(&self, intake: usize, span: &Range<Micros>) -> bool {
        let in_touch =
            self.isolation.len() - self.out_of_touch[intake].throughout(span).count_ones() as usize;
        in_touch < self.least_majority(span.end)
    }

    pub(crate) fn least_majority(&self, at_us: Micros) -> usize {
        connectivity::least_majority(self.isolation.len(), &self.faults, at_us)
    }

    /// How many intakes the network begins with. If the last is removed from the very start, it was never one of them.
    pub fn founders(&self) -> usize {
        let last = self.isolation.len() - 1;
        let is_late = |fault: &ScheduledFault| fault.start_us == 0 && fault.removed().contains(&last);
        self.isolation.len() - usize::from(last > 0 && self.faults.iter().any(is_late))
    }

    pub(crate) fn is_split(&self, from_us: Micros, to_us: Micros) -> bool {
        self.faults.iter().any(|fault| fault.is_partition() && fault.overlaps(from_us, to_us))
    }

    /// Whether every majority of the intakes that are connected throughout the span has a slow disk in it.
    pub(crate) fn must_wait_for_slow_disk(&self, from_us: Micros, to_us: Micros) -> bool {
        let slow = self.faults.iter().filter(|fault| {
            matches!(fault.action(), Some(NodeFault::SlowDisk { .. })) && fault.overlaps(from_us, to_us)
        });
        let is_quick = |intake: &usize| {
            self.standing[*intake].worst(from_us, to_us) != NodeCondition::Absent
                && !slow.clone().any(|fault| fault.affected.contains(intake))
        };
        let intakes = self.isolation.len();
        slow.clone().next().is_some() && 2 * (0..intakes).filter(is_quick).count() <= intakes
    }

    pub(crate) fn standing(&self, node: usize) -> &Timeline {
        &self.standing[node]
    }

    /// Whether the intake must take tokens throughout the span. Rebooted intakes rightly take none while they cannot
    /// tell that a missing one holds no revocation.
    pub(crate) fn must_take_tokens(&self, intake: usize, from_us: Micros, to_us: Micros) -> bool {
        [&self.standing, &self.verified]
            .iter()
            .all(|it| it[intake].worst(from_us, to_us) == NodeCondition::Fair)
    }

    /// Whether the intake has no route to a majority in the span. If the partitions change meanwhile, a
    /// route may exist leg by leg although there is none at any one moment, so that is not isolation.
    pub(crate) fn is_isolated(&self, intake: usize, from_us: Micros, to_us: Micros) -> bool {
        let changes = |fault: &ScheduledFault| {
            [fault.start_us, fault.end_us].iter().any(|at_us| (from_us..=to_us).contains(at_us))
        };
        self.isolation[intake].worst(from_us, to_us) == NodeCondition::Absent
            && !self.faults.iter().any(|fault| fault.is_partition() && changes(fault))
    }

    /// Whether partitions leave a route from one node to another at some moment of the span.
    fn has_route(&self, from: usize, to: usize, span: &Range<Micros>) -> bool {
        let heals_us = self.faults.iter().map(|fault| fault.end_us).filter(|at_us| span.contains(at_us));
        let mut moments_us = heals_us.chain([span.start.max(0)]);
        moments_us.any(|at_us| self.groups.has_route(&self.links, at_us as u64 * 1000, from, to))
    }

    /// Whether a fault is in force in the span that may make any save slower than a round trip to a majority.
    pub(crate) fn hinders_intakes(&self, from_us: Micros, to_us: Micros) -> bool {
        self.is_split(from_us, to_us)
            || self.must_wait_for_slow_disk(from_us, to_us)
            || self.standing[..self.isolation.len()]
                .iter()
                .any(|it| it.worst(from_us, to_us) != NodeCondition::Fair)
    }

    /// The spans for which a node's process is down, each ending in a fresh start.
    pub(crate) fn outages(&self, node: usize) -> impl Iterator<Item = &ScheduledFault> {
        self.faults
            .iter()
            .filter(move |fault| fault.restarts() && fault.affected.binary_search(&node).is_ok())
    }

    /// How many intakes have a disk that was spoilt, and may not have been made good yet.
    fn bad_disks(&self, at_us: Micros) -> usize {
        let is_bad =
            |intake| self.bad_disks.iter().any(|(bad, span)| *bad == intake && span.contains(&at_us));
        (0..self.isolation.len()).filter(|&intake| is_bad(intake)).count()
    }

    /// The guarantees assume that fewer than half of the disks are bad at once.
    pub(crate) fn spoils_too_many_disks(&self) -> bool {
        self.bad_disks.iter().any(|(_, span)| 2 * self.bad_disks(span.start) >= self.isolation.len())
    }

    /// The last fault to begin or end by this time, in words. It is a lead, and need not be the cause of anything.
    pub(crate) fn last_change(&self, at_us: Micros) -> String {
        let changes =
            self.faults.iter().flat_map(|it| [(it.start_us, "began", it), (it.end_us, "ended", it)]);
        let last =
            changes.filter(|&(change_us, ..)| change_us <= at_us).max_by_key(|&(change_us, ..)| change_us);
        last.map_or("the start".to_owned(), |(_, verb, it)| format!("{} {verb}", it.fault.name()))
    }

    pub(crate) fn faults_end_us(&self) -> Micros {
        self.faults.iter().map(|fault| fault.end_us).fold(0, Micros::max)
    }

    /// When the faults have ended and every node has had time to rejoin.
    pub(crate) fn healed_us(&self) -> Micros {
        let absences = self.standing.iter().flat_map(Timeline::absences);
        absences.map(|absence| absence.end).fold(self.faults_end_us(), Micros::max)
    }

    /// Whether every intake's disk is full at some time in this span, and so may drop what was saved in it.
    /// An emptied disk counts too, if no other log need be whole by the time that its intake starts to copy.
    pub(crate) fn fills_every_disk(&self, span: &Range<Micros>) -> bool {
        let empties = |it: &ScheduledFault| {
            matches!(it.action(), Some(NodeFault::Wipe | NodeFault::Replace | NodeFault::Remove))
        };
        let emptyings = self.faults.iter().filter(|it| empties(it) && span.contains(&it.end_us));
        emptyings.map(|it| it.end_us).chain([span.end]).any(|at_us| {
            let fills = |it: &ScheduledFault| it.fills_disk() && it.overlaps(span.start, at_us);
            let is_empty = |it: &ScheduledFault| empties(it) && (it.start_us..=it.end_us).contains(&at_us);
            let intakes = || 0..self.isolation.len();
            intakes().any(|intake| self.outages(intake).any(fills))
                && intakes().all(|intake| self.outages(intake).any(|it| fills(it) || is_empty(it)))
        })
    }

    /// How much later than the truth a server may date a purge that it applies within this span.
    pub(crate) fn doubt_us(&self, from_us: Micros, to_us: Micros) -> Micros {
        let intakes = self.isolation.len();
        // Ages shrink by twice the drift bound on each hop, and so do the clocks' own errors.
        let mut doubt_us = TRANSIT_US + (to_us - from_us).max(0) / 250;
        let mut catching_up = false;
        for fault in self.faults.iter().filter(|fault| fault.overlaps(from_us - CATCH_UP_US, to_us)) {
            // A wait that the purge had no part in counts only if the intake may have sent no newer reading.
            let is_last_word = || {
                self.standing[..intakes]
                    .iter()
                    .any(|it| it.worst(fault.start_us, to_us) == NodeCondition::Absent)
            };
            match fault.fault.kind {
                FaultKind::Link(LinkFault::Delay { ms, jitter_ms, .. }) => {
                    let delay_us = ms_to_us(DELAYED_HOPS * (ms + jitter_ms));
                    doubt_us +=
                        if fault.end_us + delay_us > from_us || is_last_word() { delay_us } else { 0 };
                }
                FaultKind::Node { action: NodeFault::Pause, .. } => {
                    let since_us = if is_last_word() { fault.start_us } else { fault.start_us.max(from_us) };
                    doubt_us += (fault.end_us - since_us).max(0);
                }
                // A clock adds to the doubt only at its own node, or for its own intake's purges.
                FaultKind::Node { action: NodeFault::ClockStep { .. }, .. } => continue,
                FaultKind::Node { action: NodeFault::ClockRate { ppm }, .. } if !clocks::is_wild(ppm) => {
                    continue;
                }
                _ => {}
            }
            catching_up |= fault.affected.is_empty() || fault.action().is_some();
            catching_up |= fault
                .affected
                .iter()
                .take(1)
                .any(|&node| self.standing[node].worst(from_us, to_us) != NodeCondition::Fair);
        }
        // If every intake restarts, none is left to say how long the outage was.
        let restarted = |intake| {
            self.outages(intake)
                .any(|outage| outage.start_us <= to_us && outage.end_us + CATCH_UP_US > from_us)
        };
        if (0..intakes).all(restarted) {
            let outage_us = |intake: usize| -> Micros {
                let absences = self.standing[intake].absences();
                absences.map(|span| (span.end.min(to_us) - span.start.max(from_us)).max(0)).sum()
            };
            doubt_us += (0..intakes).map(outage_us).fold(0, Micros::max) + SECOND;
        }
        doubt_us + if catching_up { SECOND } else { 0 }
    }
}
