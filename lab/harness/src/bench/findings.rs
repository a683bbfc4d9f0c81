//! What the harness has to say about the machines and processes, beside the record.

use std::collections::{BTreeMap, BTreeSet};

use larkspur_emulator::Readings;
use larkspur_scenario::{Harness, Histogram};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use super::census::{RoleCost, Roles};
use super::incidents::Incident;
use super::lags;
use super::machine::MachineLoad;
use super::threads::RoleSeconds;

/// Past these, processes wait for a core long enough to show in the latency.
const BUSY_PERCENT: f64 = 65.0;
const LATE_MS: f64 = 5.0;
const FAILURES_NAMED: usize = 5;
const MIB: f64 = (1 << 20) as f64;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Findings {
    pub machines: Vec<MachineLoad>,
    pub starved_nodes: BTreeSet<usize>,
    pub machine_of: BTreeMap<usize, usize>,
    pub roles: Roles,
    pub role_seconds: RoleSeconds,
    pub readings: Readings,
    /// Part 0 adds them once all else is merged.
    pub incidents: Vec<Incident>,
    pub load_lateness: Histogram,
    /// How many attempts the load generator failed to send, for each reason.
    pub unsent: BTreeMap<String, u64>,
    pub read_wait: Histogram,
    /// Nodes that ended unasked.
    pub failures: Vec<String>,
    /// The parts that did not come back after the load. Part 0 adds them too.
    pub lost_parts: Vec<usize>,
}

impl Findings {
    pub fn merge(&mut self, other: Self) {
        self.machines.extend(other.machines);
        self.starved_nodes.extend(other.starved_nodes);
        self.machine_of.extend(other.machine_of);
        self.roles.merge(other.roles);
        self.role_seconds.merge(other.role_seconds);
        self.readings.merge(&other.readings);
        self.load_lateness.merge(&other.load_lateness);
        other.unsent.into_iter().for_each(|(reason, count)| *self.unsent.entry(reason).or_default() += count);
        self.read_wait.merge(&other.read_wait);
        self.failures.extend(other.failures);
    }

    pub fn into_harness(mut self, mut notes: Vec<String>) -> Harness {
        self.machines.sort_by_key(|machine| machine.part);
        let limits = self.machine_limits();
        notes.extend(self.machine_notes());
        notes.extend(lags::note(&self.readings));
        notes.extend(self.roles.0.iter().map(|(role, cost)| role_note(role, cost)));
        let roles: BTreeMap<_, _> =
            self.roles.0.iter().map(|(role, cost)| (role, role_figures(cost))).collect();
        let extra = [
            ("machine_is_the_limit", json!(!limits.is_empty())),
            ("starved_machines", json!(self.machines.iter().filter(|it| it.was_starved()).count())),
            ("machine_load", json!(self.machines)),
            ("load_lateness_p99_ms", json!(self.load_lateness.quantile_ms(0.99))),
            ("load_unsent", json!(self.unsent.values().sum::<u64>())),
            (
                "intake_read_wait_ms",
                json!({"p50": self.read_wait.quantile_ms(0.5), "p95": self.read_wait.quantile_ms(0.95)}),
            ),
            ("roles", json!(roles)),
            ("role_seconds", self.role_seconds.into_json()),
            ("lost_parts", json!(self.lost_parts)),
            ("lag_ms", lags::figures(&self.readings)),
            ("lost_between_machines_ratio", json!(lags::lost_ratio(&self.readings))),
            ("incidents", json!(self.incidents)),
            ("failed_nodes", json!(self.failures.len())),
        ];
        let mut warnings: Vec<String> = self.failures.into_iter().take(FAILURES_NAMED).collect();
        if !self.lost_parts.is_empty() {
            warnings.push(format!(
                "Parts {:?} were lost. Their servers fail `fast`, and a check that needed their purges may fail wrongly.",
                self.lost_parts
            ));
        }
        if !limits.is_empty() {
            warnings
                .push(format!("The machine, not the system, limits these figures: {}.", limits.join("; ")));
        }
        Harness {
            simulated: false,
            processes: self.machines.iter().map(|machine| machine.nodes).sum(),
            machines: self.machines.len(),
            notes,
            warnings,
            starved_nodes: self.starved_nodes,
            machine_of: self.machine_of,
            extra: extra.into_iter().map(|(name, value)| (name.to_owned(), value)).collect(),
        }
    }

    fn worst(&self, figure: impl Fn(&MachineLoad) -> f64) -> f64 {
        self.machines.iter().map(figure).fold(0.0, f64::max)
    }

    fn median(&self, figure: impl Fn(&MachineLoad) -> f64) -> f64 {
        let mut figures: Vec<f64> = self.machines.iter().map(figure).collect();
        figures.sort_by(f64::total_cmp);
        figures.get(figures.len() / 2).copied().unwrap_or(0.0)
    }

    fn machine_limits(&self) -> Vec<String> {
        let over = |limit: f64, figure: fn(&MachineLoad) -> f64| {
            let count = self.machines.iter().filter(|machine| figure(machine) > limit).count();
            let place = if self.machines.len() > 1 {
                format!(" (over {limit} on {count} machines)")
            } else {
                String::new()
            };
            (count > 0).then(|| (self.worst(figure), place))
        };
        let busy = over(BUSY_PERCENT, |machine| machine.busy_percent);
        let slow = over(LATE_MS, |machine| machine.wake_up_p99_ms);
        let late_ms = self.load_lateness.quantile_ms(0.99);
        let drops: u64 = self.roles.0.values().map(|cost| cost.total("receive_drops")).sum();
        [
            busy.map(|(percent, place)| format!("its cores were {percent:.0}% busy{place}")),
            slow.map(|(ms, place)| format!("1% of timers woke {ms:.0} ms late{place}")),
            (late_ms > LATE_MS).then(|| format!("1% of requests were sent {late_ms:.0} ms late")),
            (drops > 0).then(|| format!("the kernel dropped {drops} datagrams from full buffers")),
        ]
        .into_iter()
        .flatten()
        .chain(
            self.unsent.iter().map(|(reason, count)| {
                format!("the load generator failed to send {count} requests ({reason})")
            }),
        )
        .collect()
    }

    fn machine_notes(&self) -> Vec<String> {
        let cores: usize = self.machines.iter().map(|machine| machine.cores).sum();
        let (busiest, peak) = (self.worst(|it| it.busy_percent), self.worst(|it| it.busiest_second_percent));
        if self.machines.len() == 1 {
            return vec![format!(
                "The machine's {cores} cores were {busiest:.0}% busy, and {peak:.0}% in the worst second."
            )];
        }
        let median = self.median(|it| it.busy_percent);
        let load = format!(
            "{cores} cores in all. The median machine was {median:.0}% busy and the busiest {busiest:.0}%; the worst second was {peak:.0}%."
        );
        let clocks = format!(
            "Clocks were up to {:.1} ms apart, and corrected to within {:.2} ms as a rule and {:.2} ms at worst.",
            self.worst(|it| it.clock_offset_us.abs() as f64 / 1e3),
            self.median(|it| it.clock_error_median_us as f64 / 1e3),
            self.worst(|it| it.clock_error_worst_us as f64 / 1e3),
        );
        vec![load, clocks]
    }
}

fn cpu_percent(cost: &RoleCost, counter: &str) -> f64 {
    cost.total(counter) as f64 / 1e7 / cost.node_seconds
}

fn role_note(role: &str, cost: &RoleCost) -> String {
    format!(
        "Each {role}: protocol CPU {:.1}% of a core (peak {:.0}%), whole process {:.1}%, purge state up to {:.1} MiB, resident up to {:.0} MiB.",
        cpu_percent(cost, "protocol_cpu_ns"),
        cost.peak_protocol_cpu * 100.0,
        cpu_percent(cost, "process_cpu_ns"),
        cost.peak_state_bytes as f64 / MIB,
        cost.peak_resident_bytes as f64 / MIB,
    )
}

fn role_figures(cost: &RoleCost) -> Value {
    let rates = cost.totals.iter().map(|(name, &total)| (name, total as f64 / cost.node_seconds));
    json!({
        "node_seconds": cost.node_seconds,
        "protocol_cpu_percent": cpu_percent(cost, "protocol_cpu_ns"),
        "peak_protocol_cpu_percent": cost.peak_protocol_cpu * 100.0,
        "process_cpu_percent": cpu_percent(cost, "process_cpu_ns"),
        "peak_state_mib": cost.peak_state_bytes as f64 / MIB,
        "peak_resident_mib": cost.peak_resident_bytes as f64 / MIB,
        "per_node_s": rates.collect::<BTreeMap<_, _>>(),
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_saturated_machine_among_many_is_named_as_the_limit() {
        let machine = |busy_percent| MachineLoad { cores: 2, busy_percent, ..MachineLoad::default() };
        let harness = |busy: [f64; 3]| {
            Findings { machines: busy.map(machine).into(), ..Findings::default() }.into_harness(Vec::new())
        };
        assert!(harness([30.0, 50.0, 60.0]).warnings.is_empty());
        let limited = harness([30.0, 97.0, 60.0]);
        assert!(limited.warnings[0].contains("97% busy"), "{:?}", limited.warnings);
        assert_eq!(limited.extra["machine_is_the_limit"], true);
    }

    #[test]
    fn the_load_generator_owns_up_to_what_it_could_not_send() {
        let part = || Findings { unsent: [("no ports".to_owned(), 2)].into(), ..Findings::default() };
        let mut findings = part();
        findings.merge(part());
        let harness = findings.into_harness(Vec::new());
        assert!(harness.warnings[0].contains("the load generator failed to send 4 requests (no ports)"));
        assert_eq!(harness.extra["load_unsent"], 4);
    }
}
