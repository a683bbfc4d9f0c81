//! Prints what chosen nodes say of themselves as a run goes on.

use std::io::Write;

use anyhow::Result;
use larkspur_protocol::EventCursor;
use larkspur_scenario::Plan;
use serde_json::{Value, json};

use crate::network::node_at;
use crate::simulation::Simulation;

pub struct Watch<'plan> {
    plan: &'plan Plan,
    /// Each node, with its counters when they were last printed, and how far its events were.
    nodes: Vec<(usize, Value, EventCursor)>,
}

impl<'plan> Watch<'plan> {
    pub fn new(plan: &'plan Plan, selectors: &[String]) -> Result<Self> {
        let mut nodes = Vec::new();
        for selector in selectors {
            let intakes = 0..plan.world.intakes().len();
            let chosen =
                if selector == "intakes" { intakes.collect() } else { plan.world.select(selector)? };
            nodes.extend(chosen.into_iter().map(|node| (node, Value::Null, EventCursor::default())));
        }
        Ok(Self { plan, nodes })
    }

    /// Each node's new events and then its status, on standard error. Counters show how much they have risen.
    pub fn print(&mut self, time: &str, simulation: &mut Simulation) -> Result<()> {
        let mut out = std::io::stderr().lock();
        for (node, printed, cursor) in &mut self.nodes {
            let link_bytes = simulation.link_bytes(*node);
            let (machine, name) = (simulation.machine(*node), &self.plan.world.nodes()[*node].name);
            if let Some((events, now)) = machine.events(simulation.now_ns) {
                let (missed, new) = events.read(cursor);
                if missed > 0 {
                    writeln!(out, "{time} {name} {missed} earlier events are not shown")?;
                }
                for (at, event) in new {
                    writeln!(
                        out,
                        "{time} {name} {} ms ago {}",
                        (now - at).as_millis(),
                        terse(self.plan, &json!(event))
                    )?;
                }
            }
            let mut status = json!(machine.status(simulation.now_ns));
            if let Some((intake, now)) = machine.intake(simulation.now_ns) {
                let mut whole = json!(intake.core.status(now));
                // There is a line for each city in it, which would drown the rest.
                whole["cities"] = whole["cities"].as_array().map_or(0, Vec::len).into();
                whole["node"].take();
                status["intake"] = whole;
            }
            if let Some(counters) = status.get_mut("counters") {
                link_bytes
                    .into_iter()
                    .for_each(|(kind, bytes)| counters[format!("link_{kind}")] = bytes.into());
                let earlier = std::mem::replace(printed, counters.clone());
                counters.as_object_mut().into_iter().for_each(|counters| {
                    counters.retain(|name, count| {
                        let (now, before) =
                            (count.as_u64().unwrap_or(0), earlier[name].as_u64().unwrap_or(0));
                        *count = now.checked_sub(before).unwrap_or(now).into();
                        *count != 0
                    });
                });
            }
            let text = if status.is_null() { "down".to_owned() } else { terse(self.plan, &status) };
            let paused = if machine.is_paused() { " paused" } else { "" };
            writeln!(out, "{time} {name}{paused} {text}")?;
        }
        Ok(())
    }
}

/// JSON without quotes or nulls, and with nodes' names for their addresses.
fn terse(plan: &Plan, value: &Value) -> String {
    match value {
        Value::Object(fields) => {
            let fields = fields.iter().filter(|(_, value)| !value.is_null());
            let fields: Vec<_> =
                fields.map(|(name, value)| format!("{name}={}", terse(plan, value))).collect();
            format!("{{{}}}", fields.join(" "))
        }
        Value::Array(items) => {
            format!("[{}]", items.iter().map(|it| terse(plan, it)).collect::<Vec<_>>().join(" "))
        }
        Value::String(text) => {
            let node = text.parse().ok().and_then(node_at).and_then(|node| plan.world.nodes().get(node));
            node.map_or(text, |node| &node.name).clone()
        }
        other => other.to_string(),
    }
}
