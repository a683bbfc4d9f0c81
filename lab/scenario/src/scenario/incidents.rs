//! The faults that a large network has all the time, drawn from the seed.

use anyhow::Result;
use fastrand::Rng;
use larkspur_world::{World, mix};
use serde::Deserialize;
use serde_json::{Map, Value, json};

use crate::args::check_range;

/// What befalls a server, and for how many milliseconds.
const CHURN: [(&str, std::ops::Range<u32>); 4] =
    [("leave", 2000..10_000), ("crash", 500..5000), ("pause", 200..5000), ("replace", 5000..15_000)];
/// The continents that cables join.
const CABLES: [[&str; 2]; 6] =
    [["as", "eu"], ["na", "eu"], ["na", "as"], ["na", "sa"], ["as", "oc"], ["eu", "af"]];
/// How long a cut loses everything, before routers find another way.
const OUTAGE_MS: std::ops::Range<u32> = 1000..3000;
/// How much longer that way is.
const DETOUR_MS: std::ops::Range<u32> = 20..60;

#[derive(Clone, Debug, Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub(super) struct Incidents {
    churn_percent_per_minute: f64,
    cable_cuts: u8,
}

impl Incidents {
    pub fn check(&self) -> Result<()> {
        check_range("`churn_percent_per_minute`", Some(self.churn_percent_per_minute), 0.0, 100.0)?;
        check_range("`cable_cuts`", Some(self.cable_cuts.into()), 0.0, CABLES.len() as f64)
    }

    /// For a scenario of `nominal_s` that is stretched to `load_s`. The stretching leaves the churn's rate alone.
    pub fn draw(&self, world: &World, nominal_s: f64, load_s: f64, seed: u64) -> Vec<Map<String, Value>> {
        let random = &mut Rng::with_seed(mix(seed, 0x1c1de));
        let (end_ms, mut faults) = ((nominal_s * 1e3) as u32, Vec::new());
        for [near, far] in random.choose_multiple(CABLES, self.cable_cuts.into()) {
            let at_ms = random.u32(end_ms / 10..end_ms * 7 / 10);
            let for_ms = random.u32(OUTAGE_MS).min(end_ms - at_ms);
            let ms = random.u32(DETOUR_MS);
            faults.extend([
                json!({"fault": "partition", "sides": [[near], [far]], "at_ms": at_ms, "for_ms": for_ms}),
                json!({"fault": "delay", "where": near, "to": far, "ms": ms, "at_ms": at_ms + for_ms}),
            ]);
        }
        let victims = world.servers() as f64 * self.churn_percent_per_minute / 100.0 * load_s / 60.0;
        let kinds = CHURN.iter().cycle().skip(random.usize(..CHURN.len()));
        for (fault, lasts_ms) in kinds.take(victims.ceil() as usize) {
            let at_ms = random.u32(..end_ms);
            let for_ms = random.u32(lasts_ms.clone()).min(end_ms - at_ms);
            faults.push(json!({
                "fault": fault, "where": "all", "role": "edge", "count": 1, "at_ms": at_ms, "for_ms": for_ms,
            }));
        }
        faults.iter().filter_map(Value::as_object).cloned().collect()
    }
}
