//! Samples every node's status and traffic once a second, for the record's costs and the summary.

use std::collections::BTreeMap;
use std::fmt;

use larkspur_protocol::{NodeStatus, Role};
use larkspur_scenario::{Micros, NodeCost, Plan, Record, SECOND};
use larkspur_types::STALENESS_BOUND;
use larkspur_types::work::Work;

use crate::cpu::Usage;
use crate::network::Traffic;
use crate::simulation::Simulation;

const ROLES: [Role; 5] = [Role::Intake, Role::Feeder, Role::Relay, Role::Leaf, Role::Joining];

pub struct Sampler<'plan> {
    plan: &'plan Plan,
    taken_us: Micros,
    nodes: Vec<Tracked>,
    links: Vec<[u64; 2]>,
    traffic: Vec<larkspur_scenario::Traffic>,
    counters_at_start: Counters,
    summary: Summary,
}

#[derive(Default)]
struct Tracked {
    traffic: Traffic,
    usage: [Usage; 2],
    cost: NodeCost,
    /// How many of its earlier processes are in `cost`.
    exits_counted: usize,
    role: Option<Role>,
}

type Counters = BTreeMap<String, u64>;

/// Where the traffic went. A node counts under the role that it had at the end of each second.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Summary {
    /// How long after they were switched on every node was confirmed, if that happened.
    pub confirmed_after_ms: Option<u64>,
    load_s: f64,
    roles: [RoleSummary; ROLES.len()],
    /// The protocol's counters, summed over every process, from the start of the load to its end.
    pub counters_under_load: Counters,
    /// The same, to the end of the run.
    pub counters: Counters,
    pub queue_drops: u64,
}

#[derive(Clone, Debug, Default, PartialEq)]
struct RoleSummary {
    node_seconds: f64,
    reader_seconds: f64,
    total: Traffic,
    /// Of any one node in any one second.
    most: Traffic,
    /// Of the protocol threads and the bulk threads.
    usage: [Usage; 2],
    /// Of any one node in any one second, as a share of a core.
    peak_cpu: f64,
    largest_state_bytes: usize,
}

impl<'plan> Sampler<'plan> {
    /// At the start of the load.
    pub fn new(plan: &'plan Plan, simulation: &Simulation, confirmed_after_ms: Option<u64>) -> Self {
        let track = |machine: &crate::machine::Machine| Tracked {
            traffic: machine.nic().traffic,
            usage: machine.usage(),
            cost: NodeCost { node: machine.nic().node, ..NodeCost::default() },
            exits_counted: 0,
            role: machine.status(simulation.now_ns).map(|status| status.role),
        };
        Self {
            plan,
            taken_us: 0,
            nodes: simulation.machines().map(track).collect(),
            links: simulation.wide_area_links().map(|(_, totals)| totals).collect(),
            traffic: Vec::new(),
            counters_at_start: counters(simulation),
            summary: Summary { confirmed_after_ms, load_s: plan.load_us as f64 / 1e6, ..Summary::default() },
        }
    }

    /// Call it at least at each whole second and at the end of the load.
    pub fn take(&mut self, simulation: &Simulation) {
        let (plan, now_us) = (self.plan, simulation.now_us());
        let (seconds, second) = ((now_us - self.taken_us) as f64 / 1e6, (self.taken_us / SECOND) as u32);
        self.taken_us = now_us;
        let mut cities: Vec<_> = (0..plan.world.cities().len())
            .map(|city| larkspur_scenario::Traffic { city, second, ..Default::default() })
            .collect();
        for ((city, totals), before) in simulation.wide_area_links().zip(&mut self.links) {
            let [bytes, drops] = std::mem::replace(before, totals);
            cities[city].wide_area_bytes = Some(totals[0] - bytes);
            self.summary.queue_drops += totals[1] - drops;
        }
        for (node, (machine, tracked)) in simulation.machines().zip(&mut self.nodes).enumerate() {
            let traffic =
                machine.nic().traffic - std::mem::replace(&mut tracked.traffic, machine.nic().traffic);
            let before = std::mem::replace(&mut tracked.usage, machine.usage());
            let [cpu_ns, bulk_ns] = [0, 1].map(|thread| tracked.usage[thread].ns - before[thread].ns);
            self.summary.queue_drops += traffic.queue_drops;
            if node >= plan.world.intakes().len() {
                let city = &mut cities[plan.world.nodes()[node].city];
                city.datagrams += traffic.datagrams_received;
                city.bytes += traffic.bytes_received;
            }
            let status = machine.status(simulation.now_ns);
            let statuses = || machine.exited.iter().chain(&status);
            tracked.cost.last_resorts = statuses().map(|status| status.counters.last_resorts).sum();
            statuses().skip(tracked.exits_counted).for_each(|status| note(&mut tracked.cost, status));
            tracked.role.take_if(|_| tracked.exits_counted < machine.exited.len());
            tracked.exits_counted = machine.exited.len();

            let Some(status) = status else { continue };
            if let Some(before) = tracked.role.replace(status.role) {
                tracked.cost.note_roles(before, status.role);
            }
            let role =
                &mut self.summary.roles[ROLES.iter().position(|&role| role == status.role).unwrap_or(0)];
            role.largest_state_bytes = role.largest_state_bytes.max(status.state_bytes);
            if now_us <= plan.load_us {
                tracked.cost.note_sent(traffic.bytes_sent, seconds);
                let sender_ns = tracked.usage[0].sender_ns - before[0].sender_ns;
                let busiest = cpu_ns.max(bulk_ns).max(sender_ns) as f64 / 1e9 / seconds;
                tracked.cost.peak_thread_cpu = tracked.cost.peak_thread_cpu.max(busiest);
                role.node_seconds += seconds;
                (0..2).for_each(|it| role.usage[it].add_growth(&before[it], &tracked.usage[it]));
                role.reader_seconds +=
                    if plan.readers.servers.binary_search(&node).is_ok() { seconds } else { 0.0 };
                role.peak_cpu = role.peak_cpu.max(cpu_ns as f64 / 1e9 / seconds);
                role.total += traffic;
                role.most = role.most.max(traffic);
            }
        }
        self.traffic.extend(cities.into_iter().filter(|city| city.wide_area_bytes.is_some()));
        if now_us == plan.load_us {
            self.summary.counters_under_load = self.counters_since_start(simulation);
        }
    }

    fn counters_since_start(&self, simulation: &Simulation) -> Counters {
        let since = |(name, total): (String, u64)| {
            let at_start = self.counters_at_start.get(&name).copied().unwrap_or(0);
            (name, total.saturating_sub(at_start))
        };
        counters(simulation).into_iter().map(since).collect()
    }

    pub fn finish(self, simulation: &Simulation) -> (Record, Summary) {
        let summary = Summary { counters: self.counters_since_start(simulation), ..self.summary };
        let nodes = self.nodes.into_iter().map(|tracked| tracked.cost).collect();
        (Record { nodes, traffic: self.traffic, ..Record::default() }, summary)
    }
}

fn note(cost: &mut NodeCost, status: &NodeStatus) {
    cost.largest_digest_bytes = cost.largest_digest_bytes.max(status.largest_digest_bytes);
    cost.peak_state_bytes = cost.peak_state_bytes.max(status.state_bytes);
    cost.lapsed |= status.confirmation_age_ms.is_some_and(|ms| u128::from(ms) >= STALENESS_BOUND.as_millis());
}

fn counters(simulation: &Simulation) -> Counters {
    let mut sums = Counters::new();
    for machine in simulation.machines() {
        for status in machine.exited.iter().chain(&machine.status(simulation.now_ns)) {
            let counters = serde_json::to_value(status.counters).and_then(serde_json::from_value::<Counters>);
            for (name, count) in counters.expect("counters are a flat map of numbers") {
                *sums.entry(name).or_default() += count;
            }
        }
    }
    for (kind, bytes) in simulation.wide_area_kinds() {
        *sums.entry(format!("wide_area_{kind}")).or_default() += bytes;
    }
    sums
}

fn role_name(role: &Role) -> String {
    format!("{role:?}").to_lowercase()
}

impl RoleSummary {
    /// The mean and the peak.
    fn cpu_percent(&self) -> [f64; 2] {
        [self.usage[0].ns as f64 / 1e9 / self.node_seconds, self.peak_cpu].map(|share| share * 100.0)
    }

    fn wake_ups_per_s(&self) -> f64 {
        self.usage[0].units[Work::Turn as usize] as f64 / self.node_seconds
    }

    /// Each thread's time and counts, under the names that real nodes give them.
    fn rates(&self) -> BTreeMap<String, f64> {
        let named = |(thread, usage): (&'static str, Usage)| {
            let totals = Work::ALL.map(Work::name).into_iter().zip(usage.units).chain([("cpu_ns", usage.ns)]);
            totals.map(move |(name, total)| (format!("{thread}.{name}"), total as f64 / self.node_seconds))
        };
        ["protocol", "bulk"].into_iter().zip(self.usage).flat_map(named).collect()
    }
}

impl Summary {
    /// Under load, by all nodes.
    pub fn datagrams_sent(&self) -> u64 {
        self.roles.iter().map(|role| role.total.datagrams_sent).sum()
    }

    fn roles(&self) -> impl Iterator<Item = (&Role, &RoleSummary)> {
        ROLES.iter().zip(&self.roles).filter(|(_, summary)| summary.node_seconds > 0.0)
    }

    /// With the same names as in a report of real processes.
    pub(crate) fn roles_json(&self) -> serde_json::Value {
        let figures = |(role, summary): (&Role, &RoleSummary)| {
            let [mean, peak] = summary.cpu_percent();
            let figures = serde_json::json!({
                "node_seconds": summary.node_seconds, "protocol_cpu_percent": mean, "peak_protocol_cpu_percent": peak,
                "wake_ups_per_s": summary.wake_ups_per_s(), "per_node_s": summary.rates(),
            });
            (role_name(role), figures)
        };
        self.roles().map(figures).collect()
    }
}

impl fmt::Display for Summary {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        if let Some(ms) = self.confirmed_after_ms {
            writeln!(out, "Every node was confirmed {ms} ms after the start.")?;
        }
        writeln!(out, "Under load, a second for each node (mean / most):")?;
        let titles = ["datagrams in", "kB in", "datagrams out", "kB out"].map(|title| format!("{title:>18}"));
        writeln!(
            out,
            "  role      nodes   read{}       CPU, %  wake-ups   drops  state, kB",
            titles.concat()
        )?;
        for (role, summary) in self.roles() {
            let RoleSummary { node_seconds, reader_seconds, total, most, largest_state_bytes, .. } = summary;
            let (nodes, read) = (node_seconds / self.load_s, reader_seconds / self.load_s);
            write!(out, "  {:<8}{nodes:>7.0}{read:>7.0}", role_name(role))?;
            for (total, most, unit) in [
                (total.datagrams_received, most.datagrams_received, 1),
                (total.bytes_received, most.bytes_received, 1000),
                (total.datagrams_sent, most.datagrams_sent, 1),
                (total.bytes_sent, most.bytes_sent, 1000),
            ] {
                write!(
                    out,
                    "{:>18}",
                    format!("{:.0} / {}", (total / unit) as f64 / node_seconds, most / unit)
                )?;
            }
            let [mean, peak] = summary.cpu_percent();
            write!(out, "{:>13}", format!("{mean:.1} / {peak:.0}"))?;
            write!(out, "{:>10.0}", summary.wake_ups_per_s())?;
            writeln!(out, "{:>8}{:>11}", total.queue_drops, largest_state_bytes / 1000)?;
        }
        writeln!(out, "{:<30}{:>16}{:>16}", "Counters", "under load", "whole run")?;
        for (name, total) in &self.counters {
            writeln!(out, "  {name:<28}{:>16}{total:>16}", self.counters_under_load.get(name).unwrap_or(&0))?;
        }
        writeln!(out, "  {:<44}{:>16}", "dropped by full queues", self.queue_drops)
    }
}
