//! Builds one stream's tree so that no site feeds more than a few others, and no site's death cuts another off.
//!
//! It starts from the fastest paths. A site with too many children then gives up those that lose least by moving.
//! That alone leaves long chains, so each site then takes another's place wherever it gains more than the other loses.
//! It works in small steps, so that a large plan never holds up the push.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use super::tree::{Graph, ROOT, Tree};
use crate::timing::AIM;

/// How many faster parents each site tries.
const SWAPS_TRIED: usize = 4;

/// How many children a site may have, second parents' included.
#[derive(Clone, Copy, Default, PartialEq)]
pub(super) struct FanOut {
    pub root: usize,
    pub others: usize,
}

/// Each but the first visits the sites in turn, and holds how many are done.
#[derive(Clone, Copy)]
enum Stage {
    FastestPaths,
    Shedding(usize),
    Swapping(usize),
    SecondParents(usize),
}

pub(super) struct Builder {
    graph: Graph,
    pub tree: Tree,
    pub fan_out: FanOut,
    stage: Stage,
    /// The sites that the fastest paths have reached, nearest first, and the rest.
    order: Vec<usize>,
    unreached: Vec<usize>,
    costs_us: Vec<Option<u32>>,
    /// What a microsecond more costs each site. Far ones have none to spare.
    weights: Vec<u64>,
    children: Vec<Vec<usize>>,
    /// Children of all kinds.
    loads: Vec<usize>,
    has_shed: Vec<bool>,
    /// The children of the site that is shedding, each with a lower bound of what it would lose by moving.
    moves: BinaryHeap<Reverse<(u64, usize)>>,
    /// How much later each site is reached when its first parent is dead.
    detours_us: Vec<Option<u32>>,
}

impl Builder {
    pub fn new(graph: Graph, fan_out: FanOut) -> Self {
        let count = graph.len();
        Self {
            tree: Tree { first: vec![None; count], second: vec![None; count] },
            stage: Stage::FastestPaths,
            order: Vec::new(),
            unreached: (0..count).collect(),
            costs_us: (0..count).map(|site| (site == ROOT).then_some(0)).collect(),
            weights: Vec::new(),
            children: vec![Vec::new(); count],
            loads: vec![0; count],
            has_shed: vec![false; count],
            moves: BinaryHeap::new(),
            detours_us: vec![None; count],
            graph,
            fan_out,
        }
    }

    /// The mean delay that a tree gives the sites that can be reached, by their weights.
    pub fn mean_delay_us(&self, tree: &Tree) -> u64 {
        let fed = || self.order.iter().skip(1).map(|&site| (site, self.weights[site]));
        let total_us: u64 = fed().map(|(site, weight)| weight * tree.delay_us(&self.graph, site)).sum();
        total_us / fed().map(|(_, weight)| weight).sum::<u64>().max(1)
    }

    /// Does work in proportion to the number of sites. Returns whether the tree is complete.
    pub fn step(&mut self) -> bool {
        let count = self.order.len();
        // Far sites choose their second parents first, while there is most room.
        let farthest = |done: usize| count - 1 - done;
        let stage = self.stage;
        self.stage = match stage {
            Stage::FastestPaths if self.reach_nearest() => Stage::FastestPaths,
            Stage::FastestPaths => {
                self.weigh();
                Stage::Shedding(0)
            }
            // Children move only to sites with room or to sites further on, which have yet to shed their own.
            Stage::Shedding(done) if done < count => {
                Stage::Shedding(done + usize::from(!self.shed_a_child(self.order[done])))
            }
            Stage::Shedding(_) => Stage::Swapping(0),
            Stage::Swapping(done) if done < count * SWAPS_TRIED => {
                self.try_faster_parent(self.order[done / SWAPS_TRIED], done % SWAPS_TRIED);
                Stage::Swapping(done + 1)
            }
            Stage::Swapping(_) => Stage::SecondParents(0),
            Stage::SecondParents(done) if done < count => {
                Stage::SecondParents(done + usize::from(!self.guard_a_child(self.order[farthest(done)])))
            }
            Stage::SecondParents(_) => return true,
        };
        false
    }

    fn bound(&self, site: usize) -> usize {
        match site {
            ROOT => self.fan_out.root,
            // They share their city's link with the intake, which needs most of it in a flood.
            _ if self.graph.share_city(site, ROOT) => 1,
            _ => self.fan_out.others,
        }
    }

    /// One step of Dijkstra's algorithm. Returns whether any site was left to reach.
    fn reach_nearest(&mut self) -> bool {
        let costs =
            self.unreached.iter().enumerate().filter_map(|(at, &site)| Some((self.costs_us[site]?, at)));
        let Some((parent_us, at)) = costs.min() else { return false };
        let parent = self.unreached.swap_remove(at);
        self.order.push(parent);
        for &child in &self.unreached {
            if let Some(cost_us) = self.graph.hop_us(parent, child).map(|hop_us| parent_us + hop_us)
                && self.costs_us[child].is_none_or(|best_us| cost_us < best_us)
                && self.tree.may_feed(&self.graph, parent, child, 0)
            {
                (self.costs_us[child], self.tree.first[child]) = (Some(cost_us), Some(parent));
            }
        }
        true
    }

    fn weigh(&mut self) {
        self.weights = self.costs_us.iter().map(|cost_us| weight(cost_us.unwrap_or(0))).collect();
        for (child, parent) in self.tree.first.iter().enumerate() {
            if let Some(parent) = *parent {
                self.children[parent].push(child);
            }
        }
        self.loads = self.children.iter().map(Vec::len).collect();
    }

    /// A site and all that it feeds, each with its depth below that site.
    fn subtree(&self, site: usize) -> Vec<(usize, usize)> {
        let (mut found, mut next) = (vec![(site, 0)], 0);
        while let Some(&(parent, depth)) = found.get(next) {
            found.extend(self.children[parent].iter().map(|&child| (child, depth + 1)));
            next += 1;
        }
        found
    }

    /// The parent with the lowest cost, and that cost. `extra_us` adds to a parent's, or rules it out.
    fn best_parent(&self, child: usize, extra_us: impl Fn(usize) -> Option<u32>) -> Option<(u32, usize)> {
        let mut best = None;
        for (parent, cost_us) in self.costs_us.iter().enumerate() {
            let Some((cost_us, hop_us)) = cost_us.zip(self.graph.hop_us(parent, child)) else { continue };
            if best.is_none_or(|(best_us, _)| cost_us + hop_us < best_us)
                && let Some(extra_us) = extra_us(parent)
            {
                let offer = (cost_us + hop_us + extra_us, parent);
                best = Some(best.map_or(offer, |best| offer.min(best)));
            }
        }
        best
    }

    /// The weight of a site and all that it feeds, and how many levels lie below it.
    fn burden(&self, site: usize) -> (u64, usize) {
        let subtree = self.subtree(site);
        (subtree.iter().map(|&(site, _)| self.weights[site]).sum(), subtree.last().map_or(0, |it| it.1))
    }

    /// What the subtree of `child` would lose by its best move, and the new parent.
    fn best_move(&self, child: usize) -> Option<(u64, usize)> {
        let (weight, below) = self.burden(child);
        let is_allowed = |parent: usize| {
            (!self.has_shed[parent] || self.loads[parent] < self.bound(parent))
                && self.tree.may_feed(&self.graph, parent, child, below)
        };
        let (cost_us, parent) = self.best_parent(child, |parent| is_allowed(parent).then_some(0))?;
        Some((u64::from(cost_us.saturating_sub(self.costs_us[child]?)) * weight, parent))
    }

    /// Returns whether there was more to do. A child that has nowhere else to go stays, even beyond the bound.
    fn shed_a_child(&mut self, site: usize) -> bool {
        if !std::mem::replace(&mut self.has_shed[site], true) {
            self.moves = self.children[site].iter().map(|&child| Reverse((0, child))).collect();
        }
        let is_over = self.loads[site] > self.bound(site);
        let Some(Reverse((bound, child))) = self.moves.pop().filter(|_| is_over) else { return false };
        match self.best_move(child) {
            // Each move makes others dearer, so a loss holds only if it has just been worked out.
            Some((loss, _)) if loss > bound => self.moves.push(Reverse((loss, child))),
            Some((_, parent)) => self.move_child(child, site, parent),
            None => {}
        }
        true
    }

    /// Moves a site to its `rank`th fastest parent, if that has room, or a child that loses less by making room.
    fn try_faster_parent(&mut self, child: usize, rank: usize) -> Option<()> {
        let (from, present_us) = self.tree.first[child].zip(self.costs_us[child])?;
        let (weight, below) = self.burden(child);
        let mut offers: Vec<_> = (0..self.graph.len())
            .filter_map(|parent| Some((self.costs_us[parent]? + self.graph.hop_us(parent, child)?, parent)))
            .filter(|&(us, parent)| us < present_us && self.tree.may_feed(&self.graph, parent, child, below))
            .collect();
        offers.sort_unstable();
        let &(cost_us, parent) = offers.get(rank)?;
        self.move_child(child, from, parent);
        if self.loads[parent] > self.bound(parent) {
            let others = self.children[parent].iter().filter(|&&other| other != child);
            match others.filter_map(|&other| Some((self.best_move(other)?, other))).min() {
                Some(((loss, to), other)) if loss < u64::from(present_us - cost_us) * weight => {
                    self.move_child(other, parent, to)
                }
                _ => self.move_child(child, parent, from),
            }
        }
        Some(())
    }

    fn move_child(&mut self, child: usize, from: usize, to: usize) {
        self.children[from].retain(|&other| other != child);
        self.children[to].push(child);
        self.loads[from] -= 1;
        self.loads[to] += 1;
        self.tree.first[child] = Some(to);
        for (site, _) in self.subtree(child) {
            self.costs_us[site] = self.tree.cost_us(&self.graph, site);
        }
    }

    fn may_also_feed(&self, parent: usize, child: usize) -> bool {
        self.loads[parent] < self.bound(parent)
            && self.tree.first[child].is_none_or(|first| !self.graph.share_city(first, parent))
            && self.tree.may_feed(&self.graph, parent, child, 0)
    }

    /// Gives a second parent to the child that could be reached soonest if `site` died, and returns whether any
    /// could. It may be fed through a sibling only once that has a way round, or both would starve together.
    fn guard_a_child(&mut self, site: usize) -> bool {
        let detour_us = |parent: usize| {
            let sibling = self.tree.route(parent).find(|&it| self.tree.first[it] == Some(site));
            sibling.filter(|_| site != ROOT).map_or(Some(0), |sibling| self.detours_us[sibling])
        };
        let offer = |&child: &usize| {
            let (cost_us, parent) = self.best_parent(child, |parent| {
                self.may_also_feed(parent, child).then(|| detour_us(parent))?
            })?;
            Some((cost_us, parent, child))
        };
        let unguarded = self.children[site].iter().filter(|&&child| self.detours_us[child].is_none());
        let Some((cost_us, parent, child)) = unguarded.filter_map(offer).min() else { return false };
        self.detours_us[child] = self.costs_us[child].map(|usual_us| cost_us.saturating_sub(usual_us));
        self.loads[parent] += 1;
        self.tree.second[child] = Some(parent);
        true
    }
}

/// A site at the aim weighs seven times as much as a near one. Near the promise, one outweighs a continent.
fn weight(cost_us: u32) -> u64 {
    let (cost_ms, aim_ms) = (u64::from(cost_us / 1000), AIM.as_millis() as u64);
    let over_aim_ms = cost_ms.saturating_sub(aim_ms).min(30);
    160 + 1000 * cost_ms.min(aim_ms).pow(6) / aim_ms.pow(6) + over_aim_ms.pow(3)
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;
    use crate::config::City;
    use crate::wire::{CityId, Distance, MAX_TRANSIT_CITIES, Site};

    fn built(count: usize, one_way_us: impl Fn(usize, usize) -> Option<u32>) -> Builder {
        let mut graph = Graph::default();
        for a in 0..count {
            let city = CityId::of(&City { name: a.to_string(), location: None });
            graph.add(Site { city, is_intake: a == ROOT });
            for (b, us) in (0..a).filter_map(|b| Some((b, one_way_us(a, b)?))) {
                graph.link(a, b, Distance::new(2 * Duration::from_micros(us.into())));
            }
        }
        let mut builder = Builder::new(graph, FanOut { root: 8, others: 8 });
        while !builder.step() {}
        builder
    }

    fn on_a_plain(seed: u64, count: usize) -> Builder {
        let mut rng = fastrand::Rng::with_seed(seed);
        let places: Vec<_> = (0..count).map(|_| (rng.f32() * 100_000.0, rng.f32() * 50_000.0)).collect();
        built(count, |a, b| Some(1000 + (places[a].0 - places[b].0).hypot(places[a].1 - places[b].1) as u32))
    }

    #[test]
    fn nobody_feeds_more_than_the_bound_though_every_direct_path_is_the_fastest() {
        for (seed, count) in [(1, 30), (2, 100), (3, 330)] {
            let Builder { graph, tree, .. } = on_a_plain(seed, count);
            let mut loads = vec![0; count];
            for site in 1..count {
                loads[tree.first[site].unwrap()] += 1;
                loads[tree.second[site].unwrap()] += 1;
                assert!(tree.route(site).count() <= MAX_TRANSIT_CITIES);
            }
            assert!(loads.iter().all(|&load| load <= 8), "{loads:?}");
            let slowest_us = (1..count).map(|site| tree.cost_us(&graph, site).unwrap()).max().unwrap();
            let farthest_us = (1..count).map(|site| graph.hop_us(ROOT, site).unwrap()).max().unwrap();
            assert!(slowest_us < farthest_us + 12_000, "{slowest_us} against {farthest_us}");
        }
    }

    #[test]
    fn a_site_near_the_promise_is_fed_directly_and_no_chain_is_long() {
        for seed in 0..5 {
            let mut rng = fastrand::Rng::with_seed(seed);
            let mut places: Vec<_> = (0..90).map(|_| (rng.f32() * 100_000.0, rng.f32() * 50_000.0)).collect();
            (places[ROOT], places[1]) = ((0.0, 0.0), (130_000.0, 55_000.0));
            let far = |a: usize, b: usize| (places[a].0 - places[b].0).hypot(places[a].1 - places[b].1);
            let Builder { tree, .. } = built(90, |a, b| Some(2500 + far(a, b) as u32));
            assert_eq!(tree.first[1], Some(ROOT));
            let hops: usize = (0..90).map(|site| tree.route(site).count()).sum();
            assert!(hops < 250, "{hops} hops");
        }
    }

    #[test]
    fn no_sites_death_cuts_another_off() {
        for (seed, count) in [(1, 30), (2, 100), (4, 100)] {
            let tree = on_a_plain(seed, count).tree;
            for dead in 1..count {
                let mut is_fed: Vec<_> = (0..count).map(|site| site == ROOT).collect();
                while let Some(site) = (1..count).find(|&site| {
                    let has_fed_parent =
                        is_fed[tree.first[site].unwrap()] || is_fed[tree.second[site].unwrap()];
                    site != dead && !is_fed[site] && has_fed_parent
                }) {
                    is_fed[site] = true;
                }
                assert_eq!(is_fed.iter().filter(|&&is_fed| !is_fed).count(), 1, "without {dead} of {count}");
            }
        }
    }

    #[test]
    fn sites_that_reach_only_the_root_all_stay_with_it() {
        let tree = built(21, |a, b| (b == ROOT && a < 20).then_some(5000)).tree;
        assert!(tree.first[1..20].iter().all(|&parent| parent == Some(ROOT)));
        assert_eq!(tree.first[20], None);
    }
}
