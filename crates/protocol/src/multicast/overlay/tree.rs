//! The measured links between sites, and one stream's tree over them.

use super::routes::{HOP_US, ONE_MACHINE_US, toll_us};
use crate::wire::{Distance, LinkState, MAX_TRANSIT_CITIES, Site};

/// The index of the intake whose stream it is.
pub(super) const ROOT: usize = 0;
/// What a site without a parent counts as, in comparing trees.
const UNFED_US: u32 = 5_000_000;

#[derive(Clone, Copy)]
pub(super) struct Vertex {
    pub site: Site,
    pub is_live: bool,
    pub link: LinkState,
    pub is_one_machine: bool,
}

#[derive(Clone, Default)]
pub(super) struct Graph {
    pub vertices: Vec<Vertex>,
    /// Between each pair, as either end last measured it.
    distances: Vec<Vec<Distance>>,
}

impl Graph {
    pub fn len(&self) -> usize {
        self.vertices.len()
    }

    pub fn add(&mut self, site: Site) {
        self.vertices.push(Vertex {
            site,
            is_live: true,
            link: LinkState::Sound,
            is_one_machine: site.is_intake,
        });
        self.distances.iter_mut().for_each(|row| row.push(Distance::UNREACHABLE));
        self.distances.push(vec![Distance::UNREACHABLE; self.len()]);
    }

    pub fn link(&mut self, a: usize, b: usize, distance: Distance) {
        if a != b {
            (self.distances[a][b], self.distances[b][a]) = (distance, distance);
        }
    }

    pub fn share_city(&self, a: usize, b: usize) -> bool {
        self.vertices[a].site.city == self.vertices[b].site.city
    }

    /// The cost that `child` would work out for itself, beyond the cost of `parent`.
    pub fn hop_us(&self, parent: usize, child: usize) -> Option<u32> {
        let (from, to) = (self.vertices[parent], self.vertices[child]);
        let one_way_us = self.distances[child][parent].one_way_us().filter(|_| from.is_live && to.is_live)?;
        let transit_us = toll_us(from.link, to.link)? + ONE_MACHINE_US * u32::from(from.is_one_machine);
        Some(one_way_us + HOP_US + if self.share_city(parent, ROOT) { 0 } else { transit_us })
    }
}

/// Each site's parents.
#[derive(Default)]
pub(super) struct Tree {
    pub first: Vec<Option<usize>>,
    pub second: Vec<Option<usize>>,
}

impl Tree {
    /// The site, and then those before it on its route, without the root.
    pub fn route(&self, site: usize) -> impl Iterator<Item = usize> + '_ {
        std::iter::successors(Some(site), |&site| self.first.get(site).copied().flatten())
            .take_while(|&site| site != ROOT)
    }

    /// When the stream reaches a site through first parents, if all those links work.
    pub fn cost_us(&self, graph: &Graph, site: usize) -> Option<u32> {
        self.route(site).map(|site| graph.hop_us((*self.first.get(site)?)?, site)).sum()
    }

    /// A site's delay, in which a second parent counts for little and a missing one for much.
    pub fn delay_us(&self, graph: &Graph, site: usize) -> u64 {
        let or_unfed = |cost_us: Option<u32>| u64::from(cost_us.unwrap_or(UNFED_US).min(UNFED_US));
        let second = self.second.get(site).copied().flatten();
        let second_us =
            second.and_then(|parent| Some(self.cost_us(graph, parent)? + graph.hop_us(parent, site)?));
        or_unfed(self.cost_us(graph, site)) + or_unfed(second_us) / 4
    }

    /// Whether routes allow `parent` to feed `child`, and through it `below` further levels.
    pub fn may_feed(&self, graph: &Graph, parent: usize, child: usize, below: usize) -> bool {
        self.route(parent).count() + below < MAX_TRANSIT_CITIES
            && self.route(parent).all(|site| !graph.share_city(site, child))
    }
}
