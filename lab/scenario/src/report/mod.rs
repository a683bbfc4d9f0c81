//! The report of a run, as JSON, as text and as a page.

mod figure;
mod floors;
mod goals;
mod latency;
mod page;
mod phases;
mod summary;
mod terminal;

use std::collections::{BTreeMap, BTreeSet};
use std::io::Write;
use std::process::ExitCode;

use anyhow::{Context, Result};
pub use figure::{Figure, Quantiles};
use goals::GoalResult;
use larkspur_world::Fault;
use latency::Latency;
use phases::{Phase, Slice, Step};
use serde::ser::SerializeMap;
use serde::{Serialize, Serializer};
use serde_json::{Map, Value};

use crate::check::{Evidence, bystander_hit_ratio, bystanders_kept_ratio, check_all, lead_to_miss};
use crate::{Args, Micros, Plan, Record, SECOND, Served, Verdict, Wish, is_safety_check, seconds};

/// Without an outage there is nothing to catch up on, and on real processes nothing to show a lost save.
const CHECKS_OF_FAULTS: [&str; 2] = ["catch-up", "saved"];

/// What only the harness knows about a run.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Harness {
    pub simulated: bool,
    pub processes: usize,
    pub machines: usize,
    /// Sentences for the reader, such as how busy the machines were.
    pub notes: Vec<String>,
    /// Reasons to doubt the figures, such as a machine at its limit.
    pub warnings: Vec<String>,
    /// The nodes on real machines that were short of CPU.
    #[serde(skip)]
    pub starved_nodes: BTreeSet<usize>,
    /// The part of each node, on real machines.
    #[serde(skip)]
    pub machine_of: BTreeMap<usize, usize>,
    /// Further fields for the top level of the JSON.
    #[serde(flatten)]
    pub extra: Map<String, Value>,
}

#[derive(Clone, Debug, Serialize)]
pub struct Report {
    pub scenario: String,
    pub about: String,
    pub seed: u64,
    /// Each `--tune` of the run.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub tuned: Vec<String>,
    pub seconds: f64,
    pub servers: usize,
    pub intakes: Vec<String>,
    #[serde(flatten)]
    pub harness: Harness,
    pub clock_error_ms: f64,
    pub purges_offered: u64,
    pub purges_acknowledged: u64,
    #[serde(flatten)]
    pub latency: Latency,
    pub servers_missing_promise: u64,
    pub missing_on_starved_machines: usize,
    /// How many miss it in each city where any does.
    pub missing_by_city: BTreeMap<String, usize>,
    /// The same for each real machine, by its part.
    pub missing_by_machine: BTreeMap<usize, usize>,
    /// And how many were slowest after each kind of fault began or ended.
    pub missing_by_lead: BTreeMap<String, usize>,
    /// Over all servers, and at the one with the most.
    pub role_changes: u32,
    pub most_role_changes: u32,
    /// Among those that the schedule left connected throughout.
    pub servers_unconfirmed: usize,
    pub datagrams_per_server_s: Figure,
    pub bytes_per_purge_per_server: Figure,
    pub wide_area_bytes_per_purge_per_city: Figure,
    /// Of a core, in any one second of the load.
    pub busiest_intake_thread_percent: Figure,
    /// The node that sent the most in any one second of the load, and how much.
    pub busiest_sender: Option<String>,
    pub busiest_sender_mbit_s: Figure,
    pub largest_digest_bytes: usize,
    pub largest_edge_state_bytes: usize,
    pub last_resorts: u64,
    /// The longest that any server took, from its heal, to apply all that it had missed.
    pub catch_up_s: Figure,
    pub bystander_hit_ratio: Figure,
    /// With reads of servers that have no copy or are down, as in the timeline.
    pub bystander_hit_ratio_of_all: Figure,
    pub bystanders_kept_ratio: Figure,
    #[serde(flatten, serialize_with = "judged_and_not")]
    pub checks: BTreeMap<&'static str, Verdict>,
    pub checks_failed: usize,
    pub safety_violations: u64,
    pub goals: Vec<GoalResult>,
    pub phases: BTreeMap<String, Phase>,
    pub faults: Vec<Fault>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub changes: Vec<Wish>,
    pub timeline: Vec<Step>,
}

impl Report {
    pub fn new(plan: &Plan, record: &Record, harness: Harness) -> Self {
        Self::with_checks(plan, record, harness, [])
    }

    /// With checks that only this harness can make. They count in the totals and the goals like the rest.
    pub fn with_checks(
        plan: &Plan,
        record: &Record,
        mut harness: Harness,
        own_checks: impl IntoIterator<Item = (&'static str, Verdict)>,
    ) -> Self {
        let evidence = Evidence::new(plan, record);
        let mut checks = check_all(&evidence);
        checks.extend(own_checks);
        let offered = offered(record);
        let purges_offered = offered.iter().map(|&(_, purges)| u64::from(purges)).sum();
        let saved = record.attempts.iter().filter(|attempt| attempt.saved().is_some());
        let purges_acknowledged: u64 = saved.map(|attempt| u64::from(attempt.purges)).sum();
        let load_s = (plan.load_us as usize).div_ceil(SECOND as usize);
        let under_load = Slice::new(plan, record, 0..load_s, |_| true);
        let edges = record.nodes.iter().filter(|cost| plan.servers().contains(&cost.node));
        let intakes = record.nodes.iter().filter(|cost| !plan.servers().contains(&cost.node));
        let senders = record.nodes.iter().filter(|cost| cost.peak_sent_mbit_s > 0.0);
        let busiest = senders.max_by(|a, b| a.peak_sent_mbit_s.total_cmp(&b.peak_sent_mbit_s));
        harness.notes.extend(plan.notes.iter().cloned());
        harness.warnings.extend(doubts(plan, record, purges_offered));
        let missing = plan.servers_missing(record);
        let missing_on_starved_machines =
            missing.clone().filter(|it| harness.starved_nodes.contains(it)).count();
        let (mut missing_by_city, mut missing_by_lead) = (BTreeMap::new(), BTreeMap::new());
        let mut missing_by_machine = BTreeMap::new();
        for node in missing {
            harness.machine_of.get(&node).inspect(|&&part| *missing_by_machine.entry(part).or_default() += 1);
            let city = &plan.world.cities()[plan.world.nodes()[node].city];
            *missing_by_city.entry(city.id.clone()).or_default() += 1;
            *missing_by_lead.entry(lead_to_miss(plan, &record.tally.servers[&node])).or_default() += 1;
        }

        let mut report = Self {
            scenario: plan.name().to_owned(),
            about: plan.scenario.about.clone(),
            seed: plan.seed,
            tuned: plan.tuned.clone(),
            seconds: seconds(plan.load_us),
            servers: plan.world.servers(),
            intakes: plan.world.intakes().iter().map(|&city| plan.world.cities()[city].id.clone()).collect(),
            harness,
            clock_error_ms: record.clock_error_us as f64 / 1e3,
            purges_offered,
            purges_acknowledged,
            latency: Latency::new(&evidence),
            servers_missing_promise: checks["fast"].violations,
            missing_on_starved_machines,
            missing_by_city,
            missing_by_machine,
            missing_by_lead,
            role_changes: edges.clone().map(|cost| cost.role_changes).sum(),
            most_role_changes: edges.clone().map(|cost| cost.role_changes).max().unwrap_or(0),
            servers_unconfirmed: servers_unconfirmed(plan, record),
            datagrams_per_server_s: under_load.datagrams_per_server_s,
            bytes_per_purge_per_server: Figure(
                under_load.bytes_per_server_s.0 * load_s as f64 / purges_acknowledged as f64,
            ),
            wide_area_bytes_per_purge_per_city: phases::wide_area_bytes(plan, record, 0..load_s),
            busiest_intake_thread_percent: Figure(
                intakes.map(|cost| cost.peak_thread_cpu * 100.0).fold(f64::NAN, f64::max),
            ),
            busiest_sender: busiest.map(|cost| plan.node_name(cost.node).to_owned()),
            busiest_sender_mbit_s: Figure(busiest.map_or(f64::NAN, |cost| cost.peak_sent_mbit_s)),
            largest_digest_bytes: record
                .nodes
                .iter()
                .map(|cost| cost.largest_digest_bytes)
                .max()
                .unwrap_or(0),
            largest_edge_state_bytes: edges.map(|cost| cost.peak_state_bytes).max().unwrap_or(0),
            last_resorts: record.nodes.iter().map(|cost| cost.last_resorts).sum(),
            catch_up_s: catch_up_s(record),
            bystander_hit_ratio: Figure(bystander_hit_ratio(&evidence)),
            bystander_hit_ratio_of_all: phases::bystander_hit_ratio(plan, record),
            bystanders_kept_ratio: Figure(bystanders_kept_ratio(&evidence)),
            checks_failed: checks.values().filter(|verdict| verdict.violations > 0).count(),
            safety_violations: checks
                .iter()
                .filter(|(name, _)| is_safety_check(name))
                .map(|(_, it)| it.violations)
                .sum(),
            checks,
            goals: Vec::new(),
            phases: phases::phases(plan, record),
            faults: plan.schedule.faults.iter().map(|scheduled| scheduled.fault.clone()).collect(),
            changes: plan.table.changes.iter().map(|change| change.wish.clone()).collect(),
            timeline: phases::timeline(plan, record, &offered),
        };
        let (figures, warnings) = (report.to_json(), &mut report.harness.warnings);
        report.goals =
            plan.scenario.goals.iter().map(|goal| GoalResult::new(goal, &figures, warnings)).collect();
        report
    }

    pub fn is_safe(&self) -> bool {
        self.safety_violations == 0
    }

    pub fn to_json(&self) -> Value {
        serde_json::to_value(self).expect("a report's maps have text for keys")
    }

    /// Prints it and writes its page, as the arguments ask. The code is 1 if any promise was broken.
    pub fn deliver(&self, args: &Args) -> Result<ExitCode> {
        let text = if args.json { serde_json::to_string(self)? + "\n" } else { self.to_string() };
        match std::io::stdout().write_all(text.as_bytes()) {
            Err(error) if error.kind() != std::io::ErrorKind::BrokenPipe => return Err(error.into()),
            _ => {}
        }
        if let Some(path) = &args.html {
            std::fs::write(path, self.to_html())
                .with_context(|| format!("cannot write {}", path.display()))?;
            eprintln!("wrote {}", path.display());
        }
        Ok(if self.checks_failed == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE })
    }
}

/// Names every check that examined nothing, and so has not passed. Those that no fault gave anything to judge by
/// are left out of `checks`.
fn judged_and_not<S: Serializer>(checks: &BTreeMap<&str, Verdict>, serializer: S) -> Result<S::Ok, S::Error> {
    let judged = checks.iter().filter(|(name, it)| it.examined > 0 || !CHECKS_OF_FAULTS.contains(name));
    let unjudged = checks.iter().filter(|(_, it)| it.examined == 0).map(|(name, _)| name);
    let mut fields = serializer.serialize_map(None)?;
    fields.serialize_entry("checks", &BTreeMap::from_iter(judged))?;
    fields.serialize_entry("checks_not_judged", &Vec::from_iter(unjudged))?;
    fields.end()
}

/// The due time and size of each request that was sent at all.
fn offered(record: &Record) -> Vec<(Micros, u32)> {
    let mut requests: Vec<_> = record.attempts.iter().map(|it| (it.request, it.due_us, it.purges)).collect();
    requests.sort_unstable();
    requests.dedup();
    requests.into_iter().map(|(_, due_us, purges)| (due_us, purges)).collect()
}

fn servers_unconfirmed(plan: &Plan, record: &Record) -> usize {
    let reads = record
        .reads
        .iter()
        .filter(|read| read.reply.is_some_and(|reply| reply.served == Served::Unconfirmed));
    let lapsed = record.nodes.iter().filter(|cost| cost.lapsed).map(|cost| cost.node);
    let servers: BTreeSet<usize> = reads.map(|read| read.server).chain(lapsed).collect();
    let stayed_connected = |&node: &usize| plan.schedule.standing(node).absences().next().is_none();
    servers.into_iter().filter(|node| plan.servers().contains(node)).filter(stayed_connected).count()
}

fn catch_up_s(record: &Record) -> Figure {
    let servers = record.tally.servers.values().filter(|server| server.missed_in_all() > 0);
    let times =
        servers.map(|it| if it.outstanding > 0 { f64::INFINITY } else { seconds(it.slowest_catch_up_us) });
    Figure(times.fold(f64::NAN, f64::max))
}

/// Where the record falls short of the plan, or the plan goes beyond the guarantees.
fn doubts(plan: &Plan, record: &Record, purges_offered: u64) -> Vec<String> {
    let changes_saved = record.changes.iter().filter(|change| change.saved.is_some()).count();
    let parts = [
        ("purges", purges_offered, plan.purges),
        ("reads", record.reads.len() as u64, plan.readers.reads.len() as u64),
        ("acknowledged changes", changes_saved as u64, plan.table.changes.len() as u64),
        ("servers", record.tally.servers.len() as u64, plan.world.servers() as u64),
    ];
    let lacking = parts.into_iter().filter(|(_, recorded, planned)| recorded < planned);
    let mut doubts: Vec<String> = lacking
        .map(|(what, recorded, planned)| format!("The record has {recorded} of the plan's {planned} {what}."))
        .collect();
    if plan.schedule.spoils_too_many_disks() {
        doubts.push(
            "Half or more of the intakes' disks are bad at once, which no guarantee covers.".to_owned(),
        );
    }
    doubts
}
