//! An intake's plan for its own stream. Sites tell it their round trips, and it advises each which parents to take.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use larkspur_types::Time;

use super::builder::{Builder, FanOut};
use super::slack::slack;
use super::tree::{Graph, ROOT, Tree};
use crate::timing::{AIM, PEER_STALE_AFTER, PLAN_INTERVAL};
use crate::wire::{Advice, Links, Site, Slack};

/// Further sites get no advice, and choose by speed alone.
const MAX_SITES: usize = 1024;
/// A new tree must save one part in so many of the delay, or noise would keep every route changing.
const LEAST_GAIN: u64 = 50;
/// Or it must be no worse, and save so much for a site that is near the promise.
const LEAST_FAR_GAIN_US: u32 = 2000;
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
        let helps_far_site = built.fed().any(|site| {
            let [new_us, old_us] = [&built.tree, &self.tree].map(|tree| tree.cost_us(&built.graph, site));
            old_us > new_us.map(|new_us| new_us.max(AIM.as_micros() as u32) + LEAST_FAR_GAIN_US)
        });
        let least_gain_us = if helps_far_site { 0 } else { new_us / LEAST_GAIN };
        if new_us + least_gain_us >= old_us && built.fan_out == self.fan_out {
            return Vec::new();
        }
        (self.slack, self.fan_out, self.tree) = (slack(&built.tree, &built.graph), built.fan_out, built.tree);
        (0..self.graph.len()).filter_map(|site| Some((self.heard[site]?.0, self.advice(site)?))).collect()
    }
}
