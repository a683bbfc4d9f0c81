//! Builds one stream's tree over the measured links, so that no site feeds more than a few others.
//!
//! It starts from the fastest paths. A site with too many children then gives up those that lose least by moving.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use arrayvec::ArrayVec;

use super::routes::{DISJOINT_US, HOP_US, INTAKE_TRANSIT_US};
use crate::wire::{MAX_TRANSIT_CITIES, Site};

/// The index of the intake whose stream it is.
pub(super) const ROOT: usize = 0;

pub(super) struct Graph<'a> {
    pub sites: &'a [Site],
    /// Half the round trip between each pair of sites, if they reach each other.
    pub one_way_us: &'a dyn Fn(usize, usize) -> Option<u32>,
}

impl Graph<'_> {
    /// The cost that `child` would work out for itself, beyond the cost of `parent`.
    fn hop_us(&self, parent: usize, child: usize) -> Option<u32> {
        let is_transit_intake = parent != ROOT && self.sites[parent].is_intake;
        Some((self.one_way_us)(parent, child)? + HOP_US + INTAKE_TRANSIT_US * u32::from(is_transit_intake))
    }
}

/// Each site's parents.
#[derive(Default)]
pub(super) struct Tree {
    pub first: Vec<Option<usize>>,
    /// The second parent, and then a third for when traffic is sparse.
    pub further: Vec<ArrayVec<usize, 2>>,
}

impl Tree {
    pub fn build(graph: &Graph, fan_out: usize) -> Self {
        let count = graph.sites.len();
        let mut tree = Self { first: vec![None; count], further: vec![ArrayVec::new(); count] };
        let order = tree.take_fastest_paths(graph);
        let mut builder = Builder::new(graph, tree, fan_out);
        // Children move only to sites with room or to sites further on, which have yet to shed their own.
        for &site in &order {
            builder.shed_children(site);
        }
        // Third parents are bounded too, since a burst may begin while they are in use.
        for bound in [fan_out, fan_out * 3 / 2] {
            order.iter().rev().for_each(|&site| builder.add_parent(site, bound));
        }
        builder.tree
    }

    /// The site, and then those before it on its route, without the root.
    pub fn route(&self, site: usize) -> impl Iterator<Item = usize> + '_ {
        std::iter::successors(Some(site), |&site| self.first.get(site).copied().flatten())
            .take_while(|&site| site != ROOT)
    }

    /// When the stream reaches a site through first parents, if all those links work.
    pub fn cost_us(&self, graph: &Graph, site: usize) -> Option<u32> {
        self.route(site).map(|site| graph.hop_us((*self.first.get(site)?)?, site)).sum()
    }

    /// The sum of every site's delays, in which a second parent counts for little and a missing one for much.
    pub fn total_us(&self, graph: &Graph) -> u64 {
        let or_missing = |cost_us: Option<u32>| u64::from(cost_us.unwrap_or(u32::MAX));
        let second_us = |site: usize| {
            let parent = *self.further.get(site)?.first()?;
            Some(self.cost_us(graph, parent)? + graph.hop_us(parent, site)?)
        };
        (0..graph.sites.len())
            .filter(|&site| {
                site != ROOT && (0..graph.sites.len()).any(|peer| graph.hop_us(peer, site).is_some())
            })
            .map(|site| {
                or_missing(self.cost_us(graph, site)).min(5_000_000)
                    + or_missing(second_us(site)).min(5_000_000) / 4
            })
            .sum()
    }

    /// Whether routes allow `parent` to feed `child`, and through it `below` further levels.
    fn may_feed(&self, graph: &Graph, parent: usize, child: usize, below: usize) -> bool {
        self.route(parent).count() + below < MAX_TRANSIT_CITIES
            && self.route(parent).all(|site| graph.sites[site].city != graph.sites[child].city)
    }

    /// Dijkstra's algorithm. Returns the sites that it reached, nearest first.
    fn take_fastest_paths(&mut self, graph: &Graph) -> Vec<usize> {
        let mut costs_us = vec![u32::MAX; graph.sites.len()];
        costs_us[ROOT] = 0;
        let (mut order, mut waiting) = (Vec::new(), (0..graph.sites.len()).collect::<Vec<_>>());
        while let Some(nearest) = (0..waiting.len()).min_by_key(|&index| costs_us[waiting[index]]) {
            let parent = waiting.swap_remove(nearest);
            if costs_us[parent] == u32::MAX {
                break;
            }
            order.push(parent);
            for &child in &waiting {
                let cost_us =
                    graph.hop_us(parent, child).map_or(u32::MAX, |hop_us| costs_us[parent] + hop_us);
                if cost_us < costs_us[child] && self.may_feed(graph, parent, child, 0) {
                    (costs_us[child], self.first[child]) = (cost_us, Some(parent));
                }
            }
        }
        order
    }
}

struct Builder<'a> {
    graph: &'a Graph<'a>,
    tree: Tree,
    fan_out: usize,
    costs_us: Vec<Option<u32>>,
    /// What a microsecond more costs each site. Far ones have none to spare.
    weights: Vec<u64>,
    children: Vec<Vec<usize>>,
    /// Children of both kinds.
    loads: Vec<usize>,
    has_shed: Vec<bool>,
}

impl<'a> Builder<'a> {
    fn new(graph: &'a Graph, tree: Tree, fan_out: usize) -> Self {
        let count = graph.sites.len();
        let costs_us: Vec<_> = (0..count).map(|site| tree.cost_us(graph, site)).collect();
        let mean_us = costs_us.iter().flatten().map(|&us| u64::from(us)).sum::<u64>() / count as u64;
        // It is twice the least at the mean distance, and nine times at double that.
        let weight =
            |cost_us: &Option<u32>| 64 + (4 * u64::from(cost_us.unwrap_or(0)) / mean_us.max(1)).pow(3);
        let mut children = vec![Vec::new(); count];
        for (child, parent) in tree.first.iter().enumerate() {
            parent.iter().for_each(|&parent| children[parent].push(child));
        }
        Self {
            weights: costs_us.iter().map(weight).collect(),
            loads: children.iter().map(Vec::len).collect(),
            has_shed: vec![false; count],
            graph,
            tree,
            fan_out,
            costs_us,
            children,
        }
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

    /// The allowed parent with the lowest cost, counting `penalty_us`, and that cost.
    fn best_parent(
        &self,
        child: usize,
        is_allowed: impl Fn(usize) -> bool,
        penalty_us: impl Fn(usize) -> u32,
    ) -> Option<(u32, usize)> {
        let mut best = None;
        for (parent, cost_us) in self.costs_us.iter().enumerate() {
            let Some((cost_us, hop_us)) = cost_us.zip(self.graph.hop_us(parent, child)) else { continue };
            if best.is_none_or(|(best_us, _)| cost_us + hop_us < best_us) && is_allowed(parent) {
                let offer = (cost_us + hop_us + penalty_us(parent), parent);
                best = Some(best.map_or(offer, |best| offer.min(best)));
            }
        }
        best
    }

    /// What the subtree of `child` would lose by its best move, and the new parent.
    fn best_move(&self, child: usize) -> Option<(u64, usize)> {
        let subtree = self.subtree(child);
        let below = subtree.last().map_or(0, |&(_, depth)| depth);
        let is_allowed = |parent: usize| {
            (!self.has_shed[parent] || self.loads[parent] < self.fan_out)
                && self.tree.may_feed(self.graph, parent, child, below)
        };
        let (cost_us, parent) = self.best_parent(child, is_allowed, |_| 0)?;
        let weight: u64 = subtree.iter().map(|&(site, _)| self.weights[site]).sum();
        Some((u64::from(cost_us.saturating_sub(self.costs_us[child]?)) * weight, parent))
    }

    /// A child that has nowhere else to go stays, even beyond the bound.
    fn shed_children(&mut self, site: usize) {
        self.has_shed[site] = true;
        // Each move makes others dearer, so a loss in the heap is a lower bound until it is worked out again.
        let mut moves: BinaryHeap<_> = self.children[site].iter().map(|&child| Reverse((0, child))).collect();
        while self.loads[site] > self.fan_out
            && let Some(Reverse((bound, child))) = moves.pop()
        {
            match self.best_move(child) {
                Some((loss, _)) if loss > bound => moves.push(Reverse((loss, child))),
                Some((_, parent)) => self.move_child(child, site, parent),
                None => {}
            }
        }
    }

    fn move_child(&mut self, child: usize, from: usize, to: usize) {
        self.children[from].retain(|&other| other != child);
        self.children[to].push(child);
        self.loads[from] -= 1;
        self.loads[to] += 1;
        self.tree.first[child] = Some(to);
        for (site, _) in self.subtree(child) {
            self.costs_us[site] = self.tree.cost_us(self.graph, site);
        }
    }

    fn add_parent(&mut self, child: usize, bound: usize) {
        let Some(first) = self.tree.first[child] else { return };
        let (tree, sites) = (&self.tree, self.graph.sites);
        let is_allowed = |parent: usize| {
            self.loads[parent] < bound
                && tree.further[child]
                    .iter()
                    .chain([&first])
                    .all(|&other| sites[other].city != sites[parent].city)
                && tree.may_feed(self.graph, parent, child, 0)
        };
        let overlaps = |parent| tree.route(parent).any(|site| tree.route(first).any(|other| other == site));
        if let Some((_, parent)) =
            self.best_parent(child, is_allowed, |parent| DISJOINT_US * u32::from(overlaps(parent)))
        {
            self.loads[parent] += 1;
            self.tree.further[child].push(parent);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::config::City;
    use crate::wire::CityId;

    fn sites(count: usize) -> Vec<Site> {
        let city = |number: usize| CityId::of(&City { name: number.to_string(), location: None });
        (0..count).map(|number| Site { city: city(number), is_intake: number == ROOT }).collect()
    }

    #[test]
    fn nobody_feeds_more_than_the_bound_though_every_direct_path_is_the_fastest() {
        for (seed, count) in [(1, 30), (2, 100), (3, 330)] {
            let mut rng = fastrand::Rng::with_seed(seed);
            let places: Vec<_> = (0..count).map(|_| (rng.f32() * 100_000.0, rng.f32() * 50_000.0)).collect();
            let one_way_us = |a: usize, b: usize| {
                (a != b).then(|| 1000 + (places[a].0 - places[b].0).hypot(places[a].1 - places[b].1) as u32)
            };
            let graph = Graph { sites: &sites(count), one_way_us: &one_way_us };
            let tree = Tree::build(&graph, 8);

            let mut loads = vec![0; count];
            for site in 1..count {
                loads[tree.first[site].unwrap()] += 1;
                loads[tree.further[site][0]] += 1;
                assert!(tree.route(site).count() <= MAX_TRANSIT_CITIES);
            }
            assert!(loads.iter().all(|&load| load <= 8), "{loads:?}");
            let slowest_us = (1..count).map(|site| tree.cost_us(&graph, site).unwrap()).max().unwrap();
            let farthest_us = (1..count).map(|site| graph.hop_us(ROOT, site).unwrap()).max().unwrap();
            assert!(slowest_us < farthest_us + 12_000, "{slowest_us} against {farthest_us}");
        }
    }

    #[test]
    fn sites_that_reach_only_the_root_all_stay_with_it() {
        let one_way_us = |a: usize, b: usize| ((a == ROOT) != (b == ROOT) && a.max(b) < 20).then_some(5000);
        let tree = Tree::build(&Graph { sites: &sites(21), one_way_us: &one_way_us }, 8);
        assert!(tree.first[1..20].iter().all(|&parent| parent == Some(ROOT)));
        assert_eq!(tree.first[20], None);
    }
}
