//! The fastest paths that the faults leave: as they stand at one moment, and as they change under a purge.

use std::ops::Range;

use larkspur_world::{Links, World, shortest_paths};

use super::connectivity::{FAIR_LOSS, USABLE_MTU};
use super::groups::Groups;
use crate::{MILLISECOND, Micros, ms_to_us};

/// All that the fastest paths depend on.
#[derive(Debug, PartialEq)]
pub(super) struct Conditions {
    pub link_faults: Vec<usize>,
    /// Whether some loss comes in spells.
    pub has_spells: bool,
    /// For each group: whether one of its nodes is connected, healthy and so able to forward.
    pub forwards: Vec<bool>,
    /// For each intake: whether it is able to send its own purges.
    pub issues: Vec<bool>,
    /// For each city: whether its link can bring in the purges of the intakes elsewhere.
    pub can_receive: Vec<bool>,
    /// For each intake: whether its city's link can take out its purges.
    pub can_send: Vec<bool>,
}

/// A span of time in which the conditions stay the same.
#[derive(Debug)]
struct Stage {
    span_us: Range<Micros>,
    conditions: Conditions,
    links: Links,
}

impl Stage {
    /// Whether a group can send this intake's purges on.
    fn sends(&self, intake: usize, group: usize) -> bool {
        if group == intake { self.conditions.issues[intake] } else { self.conditions.forwards[group] }
    }
}

#[derive(Debug)]
pub(super) struct Paths {
    pub groups: Groups,
    /// From each group to each other, on a link with no fault.
    least_ms: Vec<Vec<f64>>,
    stages: Vec<Stage>,
}

impl Paths {
    pub fn new(world: &World, groups: Groups) -> Self {
        let cities = || groups.members.iter().map(|nodes| world.nodes()[nodes[0]].city);
        let least_ms = cities().map(|from| cities().map(|to| world.one_way_ms(from, to)).collect()).collect();
        Self { groups, least_ms, stages: Vec::new() }
    }

    /// Spans come in order, with no gaps. `links` holds the faults in force.
    pub fn extend(&mut self, span_us: Range<Micros>, conditions: Conditions, links: Links) {
        match self.stages.last_mut() {
            Some(last) if last.conditions == conditions => last.span_us.end = span_us.end,
            _ => self.stages.push(Stage { span_us, conditions, links }),
        }
    }

    /// For each stage: from this intake to each group, if nothing changed on the way and no spell fell.
    pub fn floors_ms(&self, intake: usize) -> impl Iterator<Item = (Range<Micros>, Vec<f64>)> {
        self.stages.iter().map(move |stage| {
            let hop_ms = |from, to, _| {
                if stage.sends(intake, from) { self.link_ms(stage, intake, from, to) } else { f64::INFINITY }
            };
            (stage.span_us.clone(), self.shortest_paths(intake, hop_ms))
        })
    }

    /// Whether the floors hold throughout a span.
    pub fn are_steady(&self, span_us: Range<Micros>) -> bool {
        self.stages_in(span_us).enumerate().all(|(index, stage)| index == 0 && !stage.conditions.has_spells)
    }

    /// How long a purge takes to reach each group if every node that gets it sends it to every other, again and
    /// again through any spell of loss. What is on a link as a fault begins still arrives.
    pub fn flood_ms(&self, intake: usize, span_us: Range<Micros>) -> Vec<f64> {
        self.shortest_paths(intake, |from, to, so_far_ms| {
            let held_us = span_us.start.saturating_add(ms_to_us(so_far_ms));
            let link_ms = |stage| self.link_ms(stage, intake, from, to);
            // Like the floors, it counts on no fault's ending.
            let mut open = self
                .stages_in(held_us..span_us.end)
                .take_while(|stage| stage.sends(intake, from) && link_ms(stage).is_finite());
            let hop_ms = open.find_map(|stage| {
                let chances_us = held_us.max(stage.span_us.start)..span_us.end.min(stage.span_us.end);
                let is_clear = |&at_us: &Micros| !self.is_in_spell(stage, from, to, at_us);
                let sent_us = chances_us.step_by(MILLISECOND as usize).find(is_clear)?;
                let waited_ms = (sent_us - held_us) as f64 / MILLISECOND as f64;
                Some(waited_ms + link_ms(stage))
            });
            hop_ms.unwrap_or(f64::INFINITY)
        })
    }

    fn shortest_paths(&self, intake: usize, hop_ms: impl Fn(usize, usize, f64) -> f64) -> Vec<f64> {
        let groups = self.groups.members.len();
        let transit = (0..groups).filter(|&group| group != intake).collect();
        shortest_paths(intake, groups, transit, |from, to| self.least_ms[from][to], hop_ms)
    }

    fn stages_in(&self, span_us: Range<Micros>) -> impl Iterator<Item = &Stage> {
        let first = self.stages.partition_point(|stage| stage.span_us.end <= span_us.start);
        self.stages[first..].iter().take_while(move |stage| stage.span_us.start < span_us.end)
    }

    /// For one intake's purges, from group to group. It is infinite if they cannot go that way.
    fn link_ms(
        &self,
        Stage { span_us, conditions, links }: &Stage,
        intake: usize,
        from: usize,
        to: usize,
    ) -> f64 {
        let [from, to] = [from, to].map(|group| self.groups.members[group][0]);
        let has_room = links.city_of(from) == links.city_of(to)
            || conditions.can_send[intake] && conditions.can_receive[links.city_of(to)];
        let quality = links.quality(from, to, USABLE_MTU.into(), span_us.start as u64 * 1000);
        if has_room && quality.loss <= FAIR_LOSS { quality.delay_ms } else { f64::INFINITY }
    }

    /// Inside a city each pair of nodes has spells of its own, so a group of several has a way round.
    fn is_in_spell(&self, Stage { links, .. }: &Stage, from: usize, to: usize, at_us: Micros) -> bool {
        let (from, to) = (&self.groups.members[from], &self.groups.members[to]);
        (links.city_of(from[0]) != links.city_of(to[0]) || from.len() + to.len() == 2)
            && links.is_in_spell(from[0], to[0], at_us as u64 * 1000)
    }
}
