//! Works out, from the faults alone, who can reach a majority of intakes at each moment.

use std::collections::BTreeSet;
use std::ops::Range;

use anyhow::Result;
use larkspur_world::{FaultKind, LinkFault, Links, NodeFault, World};

use super::clocks::{is_wild, rates};
use super::groups::Groups;
use super::sweeps::{silences, sweep_within};
use super::{IntakeSet, NodeCondition, ScheduledFault, Timeline};
use crate::{Micros, SECOND};

/// A restarted edge counts as connected this long after it can first reach an intake. Its cache is empty meanwhile.
const JOIN_US: Micros = 2 * SECOND;
/// A restarted intake counts as recovered once it has been able to reach enough others for this long.
const RECOVERY_US: Micros = 3 * SECOND;
/// The voters change no more often than this.
const VOTER_CHANGE_US: Micros = 10 * SECOND;
/// At this rate of its clock, an intake's reports come a second apart.
const SILENT_RATE: f64 = 0.025;
/// By when a bare majority with sound disks must be at work again.
const BARE_MAJORITY_US: Micros = 7 * SECOND;

/// The speed promise covers this much loss.
pub(super) const FAIR_LOSS: f64 = 0.1001;
/// Links beyond these limits are not counted on as routes.
const USABLE_LOSS: f64 = 0.4;
const USABLE_DELAY_MS: f64 = 300.0;
const USABLE_MBIT_S: f64 = 20.0;
pub(super) const USABLE_MTU: u16 = 576;
const USABLE_SYNC_MS: f64 = 500.0;

pub(super) struct Connectivity {
    /// For each node.
    pub standing: Vec<Timeline>,
    /// For each intake: absent while partitions leave it no route at all to a majority of intakes.
    pub isolation: Vec<Timeline>,
    pub out_of_touch: Vec<Timeline<IntakeSet>>,
    /// For each intake: absent unless it is surely verified, and connected to a majority that is.
    pub verified: Vec<Timeline>,
    pub lone_intake: Timeline,
    pub sweeps: Vec<(usize, Range<Micros>)>,
}

/// What the faults in force do to one node.
#[derive(Clone, Copy, Default)]
struct Condition {
    loss: f64,
    delay_ms: f64,
    capped: bool,
    unusable: bool,
}

impl Condition {
    fn suffer(&mut self, kind: &FaultKind) {
        match *kind {
            FaultKind::Link(LinkFault::Loss { percent, .. }) => {
                self.loss += (1.0 - self.loss) * percent / 100.0
            }
            FaultKind::Link(LinkFault::Delay { ms, jitter_ms, .. }) => self.delay_ms += ms + jitter_ms,
            FaultKind::Link(LinkFault::Bandwidth { mbit_s, .. })
            | FaultKind::Node { action: NodeFault::SlowCpu { mbit_s }, .. } => {
                self.capped = true;
                self.unusable |= mbit_s < USABLE_MBIT_S;
            }
            FaultKind::Link(LinkFault::Mtu { bytes, .. }) => self.unusable |= bytes < USABLE_MTU,
            FaultKind::Link(LinkFault::Partition { .. }) => {}
            FaultKind::Node { action, .. } => match action {
                NodeFault::ClockStep { .. } => {}
                NodeFault::Stalls(stalls) => self.capped |= stalls.starves(),
                NodeFault::ClockRate { ppm } => self.unusable |= is_wild(ppm),
                NodeFault::SlowDisk { ms } => self.unusable |= ms > USABLE_SYNC_MS,
                _ => self.unusable = true,
            },
        }
    }

    fn standing(self) -> NodeCondition {
        if self.unusable || self.loss > USABLE_LOSS || self.delay_ms > USABLE_DELAY_MS {
            NodeCondition::Absent
        } else if self.capped || self.loss > FAIR_LOSS || self.delay_ms > 0.0 {
            NodeCondition::Strained
        } else {
            NodeCondition::Fair
        }
    }
}

#[derive(Clone, Copy, PartialEq)]
enum Recovery {
    Waiting,
    /// With a bare majority, which must have gone on by then.
    SweepingBy(Micros),
    DoneAt(Micros),
}

/// No smaller group of intakes can be a majority by then. The faults do not show when a removal is undone, so what is
/// demanded takes a majority of all intakes, and only what is forbidden goes by this.
pub(super) fn least_majority(intakes: usize, faults: &[ScheduledFault], at_us: Micros) -> usize {
    let removed = faults.iter().filter(|fault| fault.start_us <= at_us).flat_map(ScheduledFault::removed);
    (intakes - BTreeSet::from_iter(removed).len()) / 2 + 1
}

pub(super) fn derive(world: &World, faults: &[ScheduledFault], links: &Links) -> Result<Connectivity> {
    let (nodes, intakes) = (world.nodes().len(), world.intakes().len());
    let majority = intakes / 2 + 1;
    let faults = &Vec::from_iter(faults.iter().filter(|fault| !fault.only_stalls()).cloned());
    let groups = Groups::new(world, faults)?;
    let mut result = Connectivity {
        standing: vec![Timeline::default(); nodes],
        isolation: vec![Timeline::default(); intakes],
        out_of_touch: vec![Timeline::default(); intakes],
        verified: vec![Timeline::default(); intakes],
        lone_intake: Timeline::default(),
        sweeps: Vec::new(),
    };
    let rates = rates(nodes, faults);
    let (mut started_us, mut is_proven) = (vec![0; intakes], vec![true; intakes]);
    // Whether some intake may be at work that is not verified.
    let mut is_in_doubt = false;
    let mut recovery = vec![Recovery::DoneAt(Micros::MIN); intakes];
    let mut verified_us = vec![Micros::MIN; intakes];
    let mut is_outdated = vec![false; intakes];
    // One that is added again may have to wait for every other change, each way.
    let removals = faults.iter().flat_map(ScheduledFault::removed).count() as Micros;
    let mut votes_after_us = vec![0; intakes];
    let mut is_empty = vec![false; intakes];
    let mut joined_us = vec![Micros::MIN; nodes];
    let mut changes: BTreeSet<Micros> = faults
        .iter()
        .flat_map(|fault| {
            [
                fault.start_us,
                fault.edge_halt_us().start,
                fault.intake_halt_us().start,
                fault.felt_until_us(),
                fault.end_us + JOIN_US,
            ]
        })
        .collect();

    while let Some(now) = changes.pop_first() {
        let mut conditions = vec![Condition::default(); nodes];
        let mut halted = vec![false; nodes];
        let mut halted_for_sweeps = vec![false; nodes];
        for fault in
            faults.iter().filter(|fault| (fault.start_us..fault.felt_until_us() + JOIN_US).contains(&now))
        {
            for &node in &fault.affected {
                let halt_us = if node < intakes { fault.intake_halt_us() } else { fault.edge_halt_us() };
                halted[node] |= halt_us.contains(&now);
                // A proxy that still answers its readers relays as long as an intake would, which may be enough for a sweep.
                halted_for_sweeps[node] |= fault.intake_halt_us().contains(&now);
                if now < fault.felt_until_us() {
                    conditions[node].suffer(&fault.fault.kind);
                }
                if now <= fault.end_us && fault.restarts() && node >= intakes {
                    joined_us[node] = Micros::MAX;
                }
                if now <= fault.end_us && fault.restarts() && node < intakes {
                    recovery[node] = Recovery::Waiting;
                    is_proven[node] &= matches!(fault.action(), Some(NodeFault::Crash | NodeFault::Leave));
                    if !is_proven[node] || verified_us[node] > now {
                        verified_us[node] = Micros::MAX;
                    }
                    started_us[node] = if fault.fills_disk() { started_us[node] } else { now };
                }
            }
        }
        let now_ns = now as u64 * 1000;
        let links = links.during(now_ns..now_ns + 1);
        // The lab's edges have no seeds, so a new process knows only the intakes' addresses.
        for (edge, joined_us) in joined_us.iter_mut().enumerate() {
            let is_in_reach = |intake: usize| {
                !halted[intake] && !links.is_cut(edge, intake, now_ns) && !links.is_cut(intake, edge, now_ns)
            };
            if *joined_us == Micros::MAX && (0..intakes).any(is_in_reach) {
                *joined_us = now + JOIN_US;
                changes.insert(*joined_us);
            }
            conditions[edge].unusable |= now < *joined_us;
        }
        let standings: Vec<NodeCondition> = conditions.into_iter().map(Condition::standing).collect();
        let sides = groups.sides(intakes, &links, now_ns, |node| standings[node] != NodeCondition::Absent);
        let any_route = groups.sides(intakes, &links, now_ns, |_| true);
        let count = |side: Option<usize>, counts: &dyn Fn(usize) -> bool| {
            (0..intakes).filter(|&intake| side.is_some() && sides[intake] == side && counts(intake)).count()
        };

        for state in recovery.iter_mut().filter(|state| **state == Recovery::SweepingBy(now)) {
            *state = Recovery::DoneAt(now);
        }
        let recovered: Vec<bool> =
            recovery.iter().map(|state| matches!(*state, Recovery::DoneAt(at) if at <= now)).collect();
        // An intake whose disk may have lost a change to the table counts in no bare majority until it has once recovered.
        for intake in 0..intakes {
            let harms = |fault: &ScheduledFault| {
                fault.spoils_disk() && fault.start_us == now && fault.victims.contains(&intake)
            };
            is_outdated[intake] = faults.iter().any(harms) || is_outdated[intake] && !recovered[intake];
            is_proven[intake] |= recovered[intake];
        }
        for (intake, wait_us) in votes_after_us.iter_mut().enumerate() {
            if faults.iter().any(|fault| fault.start_us == now && fault.removed().contains(&intake)) {
                *wait_us = 2 * removals * VOTER_CHANGE_US;
            } else if recovered[intake] {
                *wait_us = 0;
            }
        }
        // The product may find an old or damaged disk sound, but never an empty one.
        for (intake, is_empty) in is_empty.iter_mut().enumerate() {
            let empties = |fault: &ScheduledFault| {
                matches!(fault.action(), Some(NodeFault::Wipe | NodeFault::Replace))
                    && (fault.start_us..=fault.end_us).contains(&now)
                    && fault.victims.contains(&intake)
            };
            *is_empty |= faults.iter().any(empties);
        }
        let least_majority = least_majority(intakes, faults, now);
        let is_sound = |intake: usize| !is_outdated[intake];
        let has_majority = |side| count(side, &|intake| recovered[intake]) >= majority;
        for intake in (0..intakes).filter(|&intake| !recovered[intake]) {
            let side = sides[intake];
            let is_everyone = count(side, &|_| true) == intakes;
            let has_proof = is_proven[intake] && count(side, &|peer| is_proven[peer]) >= majority;
            let is_prompt = is_everyone || has_proof || has_majority(side) && !is_in_doubt;
            let may_go_on = has_majority(side) || is_sound(intake) && count(side, &is_sound) >= majority;
            recovery[intake] = match recovery[intake] {
                state @ Recovery::DoneAt(_) if is_prompt => state,
                _ if is_prompt => Recovery::DoneAt(now + RECOVERY_US + votes_after_us[intake]),
                _ if !may_go_on => Recovery::Waiting,
                state @ Recovery::SweepingBy(_) => state,
                _ => Recovery::SweepingBy(now + BARE_MAJORITY_US + votes_after_us[intake]),
            };
            if let Recovery::SweepingBy(at) | Recovery::DoneAt(at) = recovery[intake] {
                changes.insert(at);
            }
        }

        let verified = Vec::from_iter((0..intakes).map(|it| recovered[it] && verified_us[it] <= now));
        let has_verified_majority = |intake: usize| count(sides[intake], &|peer| verified[peer]) >= majority;
        for (intake, at_us) in verified_us.iter_mut().enumerate().filter(|(_, at_us)| **at_us > now) {
            if count(sides[intake], &|_| true) == intakes || has_verified_majority(intake) {
                *at_us = (*at_us).min(now + RECOVERY_US + votes_after_us[intake]);
                changes.insert(*at_us);
            } else {
                *at_us = Micros::MAX;
            }
        }

        let Some(&until) = changes.first() else { break };
        for intake in (0..intakes).filter(|&intake| !(verified[intake] && has_verified_majority(intake))) {
            result.verified[intake].extend(now..until, NodeCondition::Absent);
        }
        let in_touch = groups.sides(intakes, &links, now_ns, |node| !halted[node]);
        let is_near = |sides: &[Option<usize>], intake: usize, peer: usize| {
            !halted[peer] && sides[peer] == sides[intake]
        };
        for (intake, timeline) in result.out_of_touch.iter_mut().enumerate() {
            let away = (0..intakes).filter(|&peer| !is_near(&in_touch, intake, peer));
            timeline.extend(now..until, away.map(|peer| 1 << peer).sum());
        }
        // One that is handing over may already have said goodbye.
        let is_leaving = |server: usize| {
            let mut leaves = faults.iter().filter(|fault| fault.action() == Some(NodeFault::Leave));
            leaves.any(|fault| {
                (fault.start_us..fault.end_us).contains(&now) && fault.affected.contains(&server)
            })
        };
        let is_heard = |server: usize| {
            !halted[server]
                && !is_leaving(server)
                && in_touch[groups.of[server]].is_some()
                && links.quality(server, 0, USABLE_MTU.into(), now_ns).loss <= USABLE_LOSS
        };
        if intakes == 1 && !halted[0] && !(1..nodes).any(is_heard) {
            result.lone_intake.extend(now..until, NodeCondition::Absent);
        }
        // Reports follow an intake's own clock, so one that has all but stopped helps nobody to recover.
        let is_too_slow = |intake: usize| rates[intake].at(now).0 < SILENT_RATE;
        // Links too poor to count on may still carry enough for a sweep.
        let poor_sides = groups.sides(intakes, &links, now_ns, |node| !halted_for_sweeps[node]);
        is_in_doubt &= count(sides[0], &|intake| recovered[intake]) < intakes;
        for intake in 0..intakes {
            let side = || (0..intakes).filter(|&peer| is_near(&poor_sides, intake, peer));
            // It may have recovered as soon as it could reach a majority of others.
            is_empty[intake] &= halted[intake] || side().count() <= least_majority.min(intakes - 1);
            let is_prompt = |peer| !silences(links.quality(peer, intake, USABLE_MTU.into(), now_ns).delay_ms);
            let helpers =
                side().filter(|&peer| recovered[peer] && !is_too_slow(peer) && is_prompt(peer)).count();
            let is_bare = !is_empty[intake]
                && side().filter(|&peer| !is_empty[peer]).count() >= least_majority
                && helpers < majority;
            let may_sweep = !halted[intake]
                && matches!(recovery[intake], Recovery::Waiting | Recovery::SweepingBy(_))
                && (is_bare || is_in_doubt && is_outdated[intake]);
            if may_sweep && let Some(span_us) = sweep_within(now..until, started_us[intake], &rates[intake]) {
                result.sweeps.push((intake, span_us));
                is_in_doubt = true;
            }
        }

        let leading = sides[..intakes].iter().copied().find(|&side| has_majority(side)).flatten();
        for (node, timeline) in result.standing.iter_mut().enumerate() {
            let connected = leading.is_some() && sides[groups.of[node]] == leading;
            let counts = connected && recovered.get(node).is_none_or(|&recovered| recovered);
            timeline.extend(now..until, if counts { standings[node] } else { NodeCondition::Absent });
        }
        for (intake, timeline) in result.isolation.iter_mut().enumerate() {
            if any_route[..intakes].iter().filter(|&&side| side == any_route[intake]).count() < least_majority
            {
                timeline.extend(now..until, NodeCondition::Absent);
            }
        }
    }
    Ok(result)
}
