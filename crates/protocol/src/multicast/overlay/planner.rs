//! An intake's plan for its own stream. Sites tell it their round trips, and it advises each which parents to take.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use larkspur_types::Time;

use super::builder::{Builder, FanOut};
use super::tree::{Graph, ROOT, Tree};
use crate::timing::{LATE_AFTER, PEER_STALE_AFTER, PLAN_INTERVAL};
use crate::wire::{Advice, LinkState, Links, MAX_SITES, Profile, Site, WAYS};

/// A new tree must save one part in so many of the sites' mean delay, or noise would keep every route changing.
const LEAST_GAIN: u64 = 200;
/// Each tick takes as many of the builder's steps as visit about so many sites.
const VISITS_IN_A_TICK: usize = 30_000;

/// The last ask from one of a site's nodes.
#[derive(Clone, Copy)]
struct Word {
    from: SocketAddr,
    came: Time,
    link: LinkState,
}

pub(super) struct Planner {
    stream: u8,
    graph: Graph,
    indexes: BTreeMap<Site, usize>,
    /// For each site, and each way through it.
    heard: Vec<[Option<Word>; WAYS]>,
    builder: Option<Builder>,
    tree: Tree,
    /// What the tree was built for.
    fan_out: FanOut,
    next_plan: Time,
}

impl Planner {
    pub fn new(now: Time, stream: u8, own: Site) -> Self {
        let (graph, indexes, heard, builder, tree, fan_out) = Default::default();
        let mut planner = Self { stream, graph, indexes, heard, builder, tree, fan_out, next_plan: now };
        planner.index(own);
        planner
    }

    fn index(&mut self, site: Site) -> Option<usize> {
        if self.graph.len() < MAX_SITES && !self.indexes.contains_key(&site) {
            self.indexes.insert(site, self.graph.len());
            self.graph.add(site);
            self.heard.push([None; WAYS]);
        }
        self.indexes.get(&site).copied()
    }

    /// A site has asked this intake something.
    pub fn notice(&mut self, now: Time, from: SocketAddr, profile: &Profile) {
        if let Some(index) = self.index(profile.site()) {
            let word = Word { from, came: now, link: profile.link };
            self.heard[index][usize::from(profile.way().index)] = Some(word);
            self.graph.vertices[index].is_one_machine = profile.is_one_machine;
        }
    }

    pub fn hear(&mut self, links: &Links) {
        let Some(sender) = self.index(links.site) else { return };
        for &(site, distance) in &links.distances {
            if let Some(peer) = self.index(site) {
                self.graph.link(sender, peer, distance);
            }
        }
    }

    pub fn advice_for(&self, site: Site) -> Option<Advice> {
        self.advice(*self.indexes.get(&site)?)
    }

    fn advice(&self, site: usize) -> Option<Advice> {
        let first = self.tree.first.get(site)?.as_ref()?;
        let parents = [first].into_iter().chain(&self.tree.second[site]);
        let parents = parents.map(|&parent| self.graph.vertices[parent].site).collect();
        Some(Advice { stream: self.stream, parents })
    }

    /// Works on the next plan for a moment. Returns every site's advice if it has adopted one.
    pub fn revise(
        &mut self,
        now: Time,
        children: usize,
        link: LinkState,
        is_flood: bool,
    ) -> Vec<(SocketAddr, Advice)> {
        let root = if link == LinkState::Sound { children } else { children / 2 };
        let fan_out = FanOut { root, others: children };
        if self.builder.is_none() && (self.next_plan <= now || fan_out != self.fan_out) {
            self.next_plan = now + PLAN_INTERVAL;
            for (site, (vertex, heard)) in self.graph.vertices.iter_mut().zip(&self.heard).enumerate() {
                let words = heard.iter().flatten().filter(|word| now - word.came < PEER_STALE_AFTER);
                // One feeder alone may only be short of processor time.
                let link = words.map(|word| word.link).min();
                vertex.is_live = site == ROOT || link.is_some();
                vertex.link = link.unwrap_or_default();
            }
            self.builder = Some(Builder::new(self.graph.clone(), fan_out));
        }
        let steps = VISITS_IN_A_TICK / self.graph.len();
        let Some(built) = self.builder.take_if(|builder| (0..steps).any(|_| builder.step())) else {
            return Vec::new();
        };
        let [new_us, old_us] = [&built.tree, &self.tree].map(|tree| built.mean_delay_us(tree));
        // A busy link blurs the round trips, and has no room for both trees while one replaces the other.
        let blur_us = if link == LinkState::Sound && !is_flood { 0 } else { LATE_AFTER.as_micros() as u64 };
        if new_us + new_us / LEAST_GAIN + blur_us >= old_us && built.fan_out == self.fan_out {
            return Vec::new();
        }
        (self.fan_out, self.tree) = (built.fan_out, built.tree);
        let nodes = self
            .heard
            .iter()
            .enumerate()
            .flat_map(|(site, words)| words.iter().flatten().map(move |word| (site, word)));
        nodes.filter_map(|(site, word)| Some((word.from, self.advice(site)?))).collect()
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;
    use crate::config::City;
    use crate::wire::{CityId, Distance, OverlayRole, Way};

    /// Whether the last of twenty sites is moved to a direct link that saves it 3 ms.
    fn takes_shortcut(one_way_ms: u64, is_flood: bool) -> bool {
        let site = |number: u16| {
            let city = CityId::of(&City { name: number.to_string(), location: None });
            Site { city, is_intake: number == 0 }
        };
        let (mut planner, mut now) = (Planner::new(Time::ZERO, 0, site(0)), Time::ZERO);
        let mut plan_with = |links: Vec<(u16, u16, u64)>| {
            now = now + PLAN_INTERVAL;
            for (from, to, ms) in links {
                let profile = Profile {
                    city: site(from).city,
                    role: OverlayRole::Feeder { way: Way::ONLY, rank: None },
                    routes: Default::default(),
                    link: LinkState::Sound,
                    is_one_machine: false,
                };
                planner.notice(now, ([127, 0, 0, 1], from).into(), &profile);
                let distances = vec![(site(to), Distance::new(Duration::from_millis(2 * ms)))];
                planner.hear(&Links { site: site(from), distances });
            }
            planner.revise(now, 20, LinkState::Sound, is_flood)
        };
        let near = (1..20).flat_map(|number| [(number, 0, 50), (number, number % 19 + 1, 1)]);
        assert_eq!(plan_with(near.chain([1, 2].map(|via| (20, via, one_way_ms - 48))).collect()).len(), 20);
        !plan_with(vec![(20, 0, one_way_ms)]).is_empty()
    }

    #[test]
    fn a_small_gain_changes_the_plan_only_for_a_site_near_the_promise() {
        assert_eq!([90, 140].map(|one_way_ms| takes_shortcut(one_way_ms, false)), [false, true]);
    }

    #[test]
    fn no_small_gain_changes_it_in_a_flood() {
        assert!(!takes_shortcut(140, true));
    }
}
