//! An intake's plan for its own stream. Sites tell it their round trips, and it advises each which parents to take.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use larkspur_types::Time;

use super::builder::{Builder, FanOut};
use super::tree::{Graph, ROOT, Tree};
use crate::timing::{PEER_STALE_AFTER, PLAN_INTERVAL};
use crate::wire::{Advice, Links, Site, Slack};

/// Further sites get no advice, and choose by speed alone.
const MAX_SITES: usize = 1024;
/// A new tree must save one part in so many of the delay, or noise would keep every route changing.
const LEAST_GAIN: u64 = 50;
/// Four fifths of the 150 ms that are promised.
const LATEST_AIM_US: u32 = 120_000;
/// A site that is reached this late has only 15 ms left of them, and real hops take some of that.
const EXHAUSTED_US: u32 = 135_000;
/// What a frame with slack may wait inside a city, and again on its way there.
const SLACK_US: u32 = 10_000;
/// Each tick takes as many of the builder's steps as visit about so many sites.
const VISITS_IN_A_TICK: usize = 30_000;

pub(super) struct Planner {
    stream: u8,
    graph: Graph,
    indexes: BTreeMap<Site, usize>,
    /// Who last spoke for each site, and when.
    heard: Vec<Option<(SocketAddr, Time)>>,
    builder: Option<Builder>,
    tree: Tree,
    /// What the tree was built for.
    fan_out: FanOut,
    slack: Vec<Slack>,
    next_plan: Time,
}

impl Planner {
    pub fn new(now: Time, stream: u8, own: Site) -> Self {
        let (graph, indexes, heard, builder, tree, fan_out, slack) = Default::default();
        let mut planner =
            Self { stream, graph, indexes, heard, builder, tree, fan_out, slack, next_plan: now };
        planner.index(own);
        planner
    }

    fn index(&mut self, site: Site) -> Option<usize> {
        if self.graph.len() < MAX_SITES && !self.indexes.contains_key(&site) {
            self.indexes.insert(site, self.graph.len());
            self.graph.add(site);
            self.heard.push(None);
        }
        self.indexes.get(&site).copied()
    }

    /// A site has asked this intake something.
    pub fn notice(&mut self, now: Time, from: SocketAddr, site: Site, is_impaired: bool) {
        if let Some(index) = self.index(site) {
            self.heard[index] = Some((from, now));
            self.graph.vertices[index].is_impaired = is_impaired;
        }
    }

    pub fn hear(&mut self, links: &Links) -> Option<Advice> {
        let sender = self.index(links.site)?;
        for &(site, distance) in &links.distances {
            self.index(site).into_iter().for_each(|peer| self.graph.link(sender, peer, distance));
        }
        self.advice(sender)
    }

    fn advice(&self, site: usize) -> Option<Advice> {
        let first = self.tree.first.get(site)?.as_ref()?;
        let parents = [first].into_iter().chain(&self.tree.further[site]);
        let parents = parents.map(|&parent| self.graph.vertices[parent].site).collect();
        Some(Advice { stream: self.stream, parents, slack: self.slack[site] })
    }

    /// Works on the next plan for a moment. Returns every site's advice if it has adopted one.
    pub fn revise(&mut self, now: Time, fan_out: FanOut) -> Vec<(SocketAddr, Advice)> {
        if self.builder.is_none() && (self.next_plan <= now || fan_out != self.fan_out) {
            self.next_plan = now + PLAN_INTERVAL;
            for (site, (vertex, heard)) in self.graph.vertices.iter_mut().zip(&self.heard).enumerate() {
                vertex.is_live = site == ROOT || heard.is_some_and(|(_, at)| now - at < PEER_STALE_AFTER);
            }
            self.builder = Some(Builder::new(self.graph.clone(), fan_out));
        }
        let steps = VISITS_IN_A_TICK / self.graph.len();
        let Some(built) = self.builder.take_if(|builder| (0..steps).any(|_| builder.step())) else {
            return Vec::new();
        };
        let [new_us, old_us] = [&built.tree, &self.tree].map(|tree| tree.total_us(&built.graph, built.fed()));
        if new_us + new_us / LEAST_GAIN >= old_us && built.fan_out == self.fan_out {
            return Vec::new();
        }
        (self.slack, self.fan_out, self.tree) = (slack(&built.tree, &built.graph), built.fan_out, built.tree);
        (0..self.graph.len()).filter_map(|site| Some((self.heard[site]?.0, self.advice(site)?))).collect()
    }
}

/// A site has slack unless it is among this stream's slowest twentieth, or waiting would put it among the slowest
/// twentieth of all streams, or near the promise.
fn slack(tree: &Tree, graph: &Graph) -> Vec<Slack> {
    let sites = || 0..graph.len();
    let costs_us: &Vec<_> = &sites().map(|site| tree.cost_us(graph, site)).collect();
    let own_us = p95(costs_us.iter().flatten().copied().collect());
    let intakes = sites().filter(|&site| graph.vertices[site].site.is_intake);
    let direct_us = intakes.flat_map(|intake| sites().filter_map(move |site| graph.hop_us(intake, site)));
    let aim_us = p95(direct_us.collect()).min(LATEST_AIM_US);
    let late_after = |wait_us: u32| {
        let far_us = own_us.min(aim_us.saturating_sub(wait_us));
        sites().filter(move |&site| costs_us[site].is_none_or(|cost_us| cost_us >= far_us))
    };
    let mut slack = vec![Slack::Everywhere; graph.len()];
    late_after(2 * SLACK_US).flat_map(|site| tree.route(site)).for_each(|site| slack[site] = Slack::InCity);
    late_after(SLACK_US).for_each(|site| slack[site] = Slack::Nowhere);
    sites()
        .filter(|&site| costs_us[site] >= Some(EXHAUSTED_US))
        .for_each(|site| slack[site] = Slack::Exhausted);
    slack
}

fn p95(mut values: Vec<u32>) -> u32 {
    values.sort_unstable();
    values.get(values.len() * 19 / 20).copied().unwrap_or(0)
}
