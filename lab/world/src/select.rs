//! Turns selectors into nodes.

use crate::{Continent, Error, Fault, FaultKind, Links, Result, World, mix};

/// From the widest to the narrowest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Selector {
    All,
    Continent(Continent),
    City(usize),
    Node(usize),
}

impl World {
    pub(crate) fn selector(&self, text: &str) -> Result<Selector> {
        let node = || self.nodes().iter().position(|node| node.name.eq_ignore_ascii_case(text));
        (text.eq_ignore_ascii_case("all").then_some(Selector::All))
            .or_else(|| Continent::from_code(text).map(Selector::Continent))
            .or_else(|| self.find_city(text).ok().map(Selector::City))
            .or_else(|| node().map(Selector::Node))
            .ok_or_else(|| {
                Error(format!("`{text}` is not `all`, a continent's code, a city or a node of this world"))
            })
    }

    /// For each node, and after them for each city as a whole, whether it is selected.
    pub(crate) fn members(&self, selector: Selector) -> Vec<bool> {
        let cities = self.nodes().iter().map(|node| node.city).chain(0..self.cities().len());
        let is_member = |(index, city): (usize, usize)| match selector {
            Selector::All => true,
            Selector::Continent(continent) => self.cities()[city].continent == continent,
            Selector::City(selected) => city == selected,
            Selector::Node(selected) => index == selected,
        };
        cities.enumerate().map(is_member).collect()
    }

    /// The nodes that `all`, a continent's code, a city or a node's name stands for.
    pub fn select(&self, selector: &str) -> Result<Vec<usize>> {
        let members = self.members(self.selector(selector)?);
        Ok((0..self.nodes().len()).filter(|&node| members[node]).collect())
    }

    /// The nodes that a fault strikes, in order; none for a fault of links. The same fault and seed always
    /// give the same nodes. A `count` beyond the matching nodes takes them all.
    pub fn victims(&self, fault: &Fault, seed: u64) -> Result<Vec<usize>> {
        self.victims_among(fault, seed, |_| true)
    }

    /// The same, where only some of the world's nodes exist.
    pub fn victims_among(
        &self,
        fault: &Fault,
        seed: u64,
        exists: impl Fn(usize) -> bool,
    ) -> Result<Vec<usize>> {
        let FaultKind::Node { victims, .. } = &fault.kind else { return Ok(Vec::new()) };
        let mut nodes = self.select(&victims.place)?;
        nodes.retain(|&node| exists(node) && victims.role.is_none_or(|role| role == self.nodes()[node].role));
        // Only `stalls` knows of shared machines. To other faults each node is a machine.
        let group = fault.stalls().and_then(|stalls| stalls.group).unwrap_or(1);
        let mut machines = Vec::from_iter(nodes.iter().map(|&node| self.machine(node, group)));
        machines.dedup();
        let share = match fault.stalls() {
            Some(stalls) => stalls.one_in.map(|one_in| machines.len().div_ceil(one_in)),
            None => victims.percent.map(|percent| (machines.len() as f64 * percent / 100.0).ceil() as usize),
        };
        let seed = if victims.turn.is_some() { seed } else { fault.seed(seed) };
        machines.sort_by_key(|&machine| mix(seed, machine as u64));
        let count = victims.count.or(share).unwrap_or(usize::MAX);
        machines.drain(..count.saturating_mul(victims.turn.unwrap_or(0)).min(machines.len()));
        machines.truncate(count);
        machines.sort_unstable();
        nodes.retain(|&node| machines.binary_search(&self.machine(node, group)).is_ok());
        Ok(nodes)
    }

    /// Whether every selector in the fault means something here.
    pub fn check(&self, fault: &Fault) -> Result<()> {
        Links::new(self, 0).add(fault)?;
        self.victims(fault, 0).map(drop)
    }
}
