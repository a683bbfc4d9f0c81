//! Machines that freeze for a moment now and then, as they do under a hypervisor or a crowded scheduler.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::{Fault, Role, World, mix, ms_to_ns};

/// How long one stall lasts. Each length is as likely as any other.
pub const STALL_MS: Range<f64> = 20.0..200.0;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Stalls {
    /// The share of the time for which each victim is frozen.
    pub percent: f64,
    /// This many of a city's servers share a machine, and freeze together.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub group: Option<usize>,
    /// It strikes only one machine in this many.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub one_in: Option<usize>,
    /// A machine's servers compete for this many cores. Half a core is one that runs at half speed.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub cores: Option<f64>,
    /// They also share one link of this rate each way, and those cores move its packets.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub mbit_s: Option<f64>,
    /// How much sending time that link's queues hold.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub queue_ms: Option<f64>,
    /// Whether the checker is told of them. It is not told of a real machine's.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub excused: Option<bool>,
}

impl Stalls {
    /// Whether its victims are slow even between stalls.
    pub fn starves(self) -> bool {
        self.cores.is_some_and(|cores| cores < 1.0)
    }
}

impl World {
    /// The first node on this one's machine, if each city's servers fill machines of `group` in order.
    /// An intake has a machine to itself.
    pub fn machine(&self, node: usize, group: usize) -> usize {
        let details = &self.nodes()[node];
        if details.role == Role::Intake {
            return node;
        }
        let edges = &self.nodes()[self.intakes().len()..];
        let first_of_city = self.intakes().len() + edges.partition_point(|edge| edge.city < details.city);
        node - (node - first_of_city) % group
    }

    /// When a fault freezes one of its victims, in order. There are none unless it is a `stalls` fault.
    pub fn stalls_ns(
        &self,
        fault: &Fault,
        node: usize,
        seed: u64,
    ) -> impl Iterator<Item = Range<u64>> + use<> {
        let stalls = fault.stalls().filter(|stalls| stalls.percent > 0.0);
        let machine = self.machine(node, stalls.and_then(|stalls| stalls.group).unwrap_or(1));
        let mut random = fastrand::Rng::with_seed(mix(fault.seed(seed), machine as u64));
        let (mut now_ns, end_ns) = (fault.start_ns(), fault.end_ns());
        std::iter::from_fn(move || {
            let mean_gap_ms = STALL_MS.start.midpoint(STALL_MS.end) * (100.0 / stalls?.percent - 1.0);
            let gap_ms = -mean_gap_ms * (1.0 - random.f64()).ln();
            let length_ms = STALL_MS.start + random.f64() * (STALL_MS.end - STALL_MS.start);
            let start_ns = now_ns.saturating_add(ms_to_ns(gap_ms));
            now_ns = start_ns.saturating_add(ms_to_ns(length_ms)).min(end_ns);
            (start_ns < end_ns).then_some(start_ns..now_ns)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn stalls(fields: &str) -> (World, Fault) {
        let fault = format!(r#"{{"fault": "stalls", "role": "edge", "for_ms": 1e6, {fields}}}"#);
        (World::open(None, None).unwrap(), fault.parse().unwrap())
    }

    #[test]
    fn a_node_is_frozen_for_its_share_of_the_time() {
        for percent in [0.0, 5.0, 30.0, 100.0] {
            let (world, fault) = stalls(&format!(r#""where": "all", "percent": {percent}"#));
            assert_eq!(fault.to_string().parse(), Ok(fault.clone()));
            assert_eq!(world.victims(&fault, 1).unwrap().len(), world.servers());
            let lengths_ms = Vec::from_iter(world.stalls_ns(&fault, 50, 1).map(|it| it.count() as f64 / 1e6));
            assert!(lengths_ms.iter().rev().skip(1).all(|ms| STALL_MS.contains(ms)));
            let frozen_percent = lengths_ms.iter().sum::<f64>() / 1e4;
            assert!((frozen_percent - percent).abs() <= percent / 10.0, "{frozen_percent}");
        }
    }

    #[test]
    fn the_servers_of_a_machine_are_chosen_and_frozen_together() {
        let (world, fault) = stalls(r#""where": "tokyo", "percent": 5, "group": 8, "one_in": 1000"#);
        let victims = world.victims(&fault, 3).unwrap();
        let machine = world.machine(victims[0], 8);
        assert_eq!(victims, Vec::from_iter(machine..machine + 8));
        let spans = |node| Vec::from_iter(world.stalls_ns(&fault, node, 3));
        assert_eq!(spans(machine), spans(machine + 7));
        assert_ne!(spans(machine), spans(machine + 8));
    }
}
