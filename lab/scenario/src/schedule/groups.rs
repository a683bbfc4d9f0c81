//! Groups nodes with the same links, so that routes are worked out between hundreds and not thousands.

use std::collections::BTreeSet;

use anyhow::Result;
use larkspur_world::{FaultKind, LinkFault, Links, World};

use super::ScheduledFault;

/// Nodes that no fault of links tells apart. Each intake is a group of its own, with its node's number.
#[derive(Clone, Debug)]
pub(super) struct Groups {
    pub of: Vec<usize>,
    pub members: Vec<Vec<usize>>,
}

impl Groups {
    pub fn new(world: &World, faults: &[ScheduledFault]) -> Result<Self> {
        let mut alone: BTreeSet<usize> = (0..world.intakes().len()).collect();
        for fault in faults {
            if let FaultKind::Link(LinkFault::Partition { sides, .. }) = &fault.fault.kind {
                for place in sides.iter().flatten().filter(|place| !place.eq_ignore_ascii_case("rest")) {
                    if let [node] = world.select(place)?[..] {
                        alone.insert(node);
                    }
                }
            } else if let (FaultKind::Link(_), &[node]) = (&fault.fault.kind, &fault.affected[..]) {
                alone.insert(node);
            }
        }
        let mut groups = Self { of: Vec::new(), members: Vec::new() };
        let mut of_city = vec![None; world.cities().len()];
        for (node, details) in world.nodes().iter().enumerate() {
            let next = groups.members.len();
            let group = if alone.contains(&node) { next } else { *of_city[details.city].get_or_insert(next) };
            if group == next {
                groups.members.push(Vec::new());
            }
            groups.members[group].push(node);
            groups.of.push(group);
        }
        Ok(groups)
    }

    /// For each group, the first intake with which it has routes both ways through usable nodes.
    pub fn sides(
        &self,
        intakes: usize,
        links: &Links,
        now_ns: u64,
        usable: impl Fn(usize) -> bool,
    ) -> Vec<Option<usize>> {
        let usable: Vec<bool> =
            self.members.iter().map(|nodes| nodes.iter().any(|&node| usable(node))).collect();
        let carries = |from, to| self.carries(links, now_ns, from, to);
        let mut sides = vec![None; usable.len()];
        for intake in (0..intakes).filter(|&intake| usable[intake]) {
            if sides[intake].is_none() {
                let (there, back) =
                    (reach(intake, &usable, carries), reach(intake, &usable, |from, to| carries(to, from)));
                let both = (0..usable.len()).filter(|&group| there[group] && back[group]);
                both.for_each(|group| sides[group] = Some(intake));
            }
        }
        sides
    }

    /// Whether partitions leave any route from one node to another.
    pub fn has_route(&self, links: &Links, now_ns: u64, from: usize, to: usize) -> bool {
        let carries = |from, to| self.carries(links, now_ns, from, to);
        reach(self.of[from], &vec![true; self.members.len()], carries)[self.of[to]]
    }

    fn carries(&self, links: &Links, now_ns: u64, from: usize, to: usize) -> bool {
        !links.is_cut(self.members[from][0], self.members[to][0], now_ns)
    }
}

/// For each group: whether `source` has a route to it through usable ones.
fn reach(source: usize, usable: &[bool], is_linked: impl Fn(usize, usize) -> bool) -> Vec<bool> {
    let mut reached = vec![false; usable.len()];
    let mut open = vec![source];
    while let Some(from) = open.pop() {
        for to in 0..usable.len() {
            if !reached[to] && usable[to] && is_linked(from, to) {
                reached[to] = true;
                open.push(to);
            }
        }
    }
    reached
}
