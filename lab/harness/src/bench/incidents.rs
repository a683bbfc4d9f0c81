//! The cities with the slowest purges, and what their nodes and machines were doing at the time.

use std::collections::{BTreeMap, BTreeSet};
use std::time::SystemTime;

use larkspur_scenario::{Micros, Plan, SECOND, Tally};
use serde::{Deserialize, Serialize};
use serde_json::{Map, Value};

use super::machine::MachineSecond;
use super::stage::Stage;
use crate::blueprint::Blueprint;

const CITIES: usize = 5;
/// Causes are looked for from this long before the purge, and until this long after it was applied.
const MARGIN_US: Micros = 2 * SECOND;
const MOST_EVENTS: usize = 40;
const MOST_MACHINE_SECONDS: usize = 12;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Incident {
    city: String,
    /// The server that took longest, when that purge reached its intake, and how long it took.
    server: String,
    at_s: f64,
    latency_ms: f64,
    /// How many of the city's servers had their own slowest purge at about that time.
    servers: usize,
    events: Vec<Event>,
    /// The seconds of the city's machines in which a timer woke latest.
    machines: Vec<MachineSecond>,
}

/// What one or more nodes logged within a second.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct Event {
    at_s: f64,
    first_node: String,
    times: usize,
    text: String,
}

/// As yet without events or machines.
pub fn choose(plan: &Plan, tally: &Tally) -> Vec<Incident> {
    let mut slowest = Vec::from_iter(tally.slowest().filter(|(_, span_us)| !span_us.is_empty()));
    slowest.sort_by_key(|(_, span_us)| span_us.start - span_us.end);
    let (city_of, mut seen) = (|node: usize| plan.world.nodes()[node].city, BTreeSet::new());
    let worst_of_each = slowest.iter().filter(|(server, _)| seen.insert(city_of(*server))).take(CITIES);
    let incident = |(server, span_us): &(usize, std::ops::Range<Micros>)| Incident {
        city: plan.world.cities()[city_of(*server)].id.clone(),
        server: plan.world.nodes()[*server].name.clone(),
        at_s: span_us.start as f64 / 1e6,
        latency_ms: (span_us.end - span_us.start) as f64 / 1e3,
        servers: (slowest.iter().filter(|(other, _)| city_of(*other) == city_of(*server)))
            .filter(|(_, theirs)| theirs.start < span_us.end && span_us.start < theirs.end)
            .count(),
        events: Vec::new(),
        machines: Vec::new(),
    };
    worst_of_each.map(incident).collect()
}

/// Adds what this machine knows.
pub fn explain(incidents: &mut [Incident], stage: &Stage, blueprint: &Blueprint, seconds: &[MachineSecond]) {
    let world = &blueprint.world;
    let zero_s =
        SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs_f64() - stage.now_us() as f64 / 1e6;
    for incident in incidents {
        let margin_s = MARGIN_US as f64 / 1e6;
        let span_s = incident.at_s - margin_s..incident.at_s + incident.latency_ms / 1e3 + margin_s;
        let is_there = |&&node: &&usize| world.cities()[world.nodes()[node].city].id == incident.city;
        let nodes = Vec::from_iter(blueprint.local.iter().filter(is_there));
        for &&node in &nodes {
            let log = std::fs::read_to_string(blueprint.files(node).log).unwrap_or_default();
            let first_node = &world.nodes()[node].name;
            let events = log.lines().filter_map(|line| parse(line, first_node, zero_s));
            incident.events.extend(events.filter(|event| span_s.contains(&event.at_s)));
        }
        let is_then = |second: &&MachineSecond| span_s.contains(&(second.second as f64 + 0.5));
        incident.machines.extend(seconds.iter().filter(|_| !nodes.is_empty()).filter(is_then).cloned());
        incident.trim();
    }
}

pub fn merge(ours: &mut [Incident], theirs: Vec<Incident>) {
    for (ours, theirs) in ours.iter_mut().zip(theirs) {
        ours.events.extend(theirs.events);
        ours.machines.extend(theirs.machines);
        ours.trim();
    }
}

/// `zero_s` is the date at which the load started.
fn parse(line: &str, node: &str, zero_s: f64) -> Option<Event> {
    let mut fields: Map<String, Value> = serde_json::from_str(line).ok()?;
    let date: jiff::Timestamp = fields.remove("timestamp")?.as_str()?.parse().ok()?;
    let message = fields.remove("message")?;
    fields.retain(|name, _| !["level", "target", "topic"].contains(&&**name));
    Some(Event {
        at_s: (date.as_millisecond() as f64 - zero_s * 1e3).round() / 1e3,
        first_node: node.to_owned(),
        times: 1,
        text: format!("{} {}", message.as_str()?, Value::Object(fields)),
    })
}

impl Incident {
    /// Folds equal events together, and keeps those nearest to the purge.
    fn trim(&mut self) {
        self.events.sort_by(|a, b| a.at_s.total_cmp(&b.at_s));
        let mut folded = BTreeMap::<_, Event>::new();
        for event in self.events.drain(..) {
            let key = (event.at_s.floor() as i64, event.text.clone());
            folded.entry(key).and_modify(|first| first.times += event.times).or_insert(event);
        }
        self.events.extend(folded.into_values());
        self.events.sort_by(|a, b| (a.at_s - self.at_s).abs().total_cmp(&(b.at_s - self.at_s).abs()));
        self.events.truncate(MOST_EVENTS);
        self.events.sort_by(|a, b| a.at_s.total_cmp(&b.at_s));
        self.machines.sort_by(|a, b| b.wake_up_worst_ms.total_cmp(&a.wake_up_worst_ms));
        self.machines.truncate(MOST_MACHINE_SECONDS);
        self.machines.sort_by_key(|machine| (machine.second, machine.part));
    }
}
