//! An intake's plan for its own stream. Sites tell it their round trips, and it advises each which parents to take.

use std::collections::BTreeMap;

use larkspur_types::Time;

use super::tree::{Graph, ROOT, Tree};
use crate::timing::{PLAN_INTERVAL, SITE_SILENT_AFTER};
use crate::wire::{Advice, Distance, Links, Site, Slack};

/// Further sites get no advice, and choose by speed alone.
const MAX_SITES: usize = 1024;
/// A new tree must save one part in so many of the delay, or noise would keep every route changing.
const LEAST_GAIN: u64 = 50;
/// At most this share of the sites have slack.
const NEAR_PERCENT: usize = 85;
/// Two thirds of the 150 ms that are promised.
const FAR_US: u32 = 100_000;

pub(super) struct Planner {
    stream: u8,
    sites: Vec<Site>,
    indexes: BTreeMap<Site, usize>,
    /// When each site last sent its links.
    heard: Vec<Option<Time>>,
    /// For each site, the distance to those before it, as either end last measured it.
    distances: Vec<Vec<Distance>>,
    tree: Tree,
    slack: Vec<Slack>,
    next_plan: Time,
}

impl Planner {
    pub fn new(now: Time, stream: u8, own: Site) -> Self {
        let (sites, indexes, heard, distances, tree, slack) = Default::default();
        let mut planner = Self { stream, sites, indexes, heard, distances, tree, slack, next_plan: now };
        planner.index(own);
        planner
    }

    fn index(&mut self, site: Site) -> Option<usize> {
        if self.sites.len() < MAX_SITES && !self.indexes.contains_key(&site) {
            self.indexes.insert(site, self.sites.len());
            self.distances.push(vec![Distance::UNREACHABLE; self.sites.len()]);
            self.sites.push(site);
            self.heard.push(None);
        }
        self.indexes.get(&site).copied()
    }

    pub fn hear(&mut self, now: Time, links: &Links) -> Option<Advice> {
        let sender = self.index(links.site)?;
        self.heard[sender] = Some(now);
        for &(site, distance) in &links.distances {
            if let Some(peer) = self.index(site).filter(|&peer| peer != sender) {
                self.distances[sender.max(peer)][sender.min(peer)] = distance;
            }
        }
        let first = self.tree.first.get(sender)?.as_ref()?;
        let parents = [first].into_iter().chain(&self.tree.further[sender]).map(|&parent| self.sites[parent]);
        Some(Advice { stream: self.stream, parents: parents.collect(), slack: self.slack[sender] })
    }

    pub fn revise(&mut self, now: Time, fan_out: usize) {
        if now < self.next_plan {
            return;
        }
        self.next_plan = now + PLAN_INTERVAL;
        let mut is_live: Vec<_> =
            self.heard.iter().map(|heard| heard.is_some_and(|at| now - at < SITE_SILENT_AFTER)).collect();
        is_live[ROOT] = true;
        let one_way_us = |a: usize, b: usize| {
            self.distances[a.max(b)].get(a.min(b)).filter(|_| is_live[a] && is_live[b])?.one_way_us()
        };
        let graph = Graph { sites: &self.sites, one_way_us: &one_way_us };
        let tree = Tree::build(&graph, fan_out);
        let total_us = tree.total_us(&graph);
        if total_us + total_us / LEAST_GAIN < self.tree.total_us(&graph) {
            (self.slack, self.tree) = (slack(&tree, &graph), tree);
        }
    }
}

/// A site is far if the stream reaches most others well before it, or takes most of the promised time to get there.
fn slack(tree: &Tree, graph: &Graph) -> Vec<Slack> {
    let costs_us: Vec<_> = (0..graph.sites.len()).map(|site| tree.cost_us(graph, site)).collect();
    let mut sorted_us: Vec<_> = costs_us.iter().flatten().copied().collect();
    sorted_us.sort_unstable();
    let far_us = sorted_us[sorted_us.len() * NEAR_PERCENT / 100].min(FAR_US);
    let mut slack = vec![Slack::Everywhere; costs_us.len()];
    let far = || (0..costs_us.len()).filter(|&site| costs_us[site].is_none_or(|cost_us| cost_us >= far_us));
    far().flat_map(|site| tree.route(site)).for_each(|site| slack[site] = Slack::InCity);
    far().for_each(|site| slack[site] = Slack::Nowhere);
    slack
}
