//! The command-line arguments that `sim` and `bench` have in common.

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use larkspur_protocol::Tuning;
use serde::{Deserialize, Serialize};

/// A day, which keeps every table that has a row for each second small.
pub(crate) const MAX_SECONDS: f64 = 86_400.0;
pub(crate) const MAX_PURGES_PER_S: f64 = 10_000_000.0;

#[derive(Clone, Debug, Default, clap::Args, Serialize, Deserialize)]
#[group(id = "lab")]
pub struct Args {
    /// steady, lossy, burst, burst-CITY, stalls, burst-stalls, starved, flood, overload, thin-hub, thin-fleet, thin-city,
    /// thin-cities, cable-cut, thin-transit, lossy-transit, jittery-transit, rolling-restart, slow-servers, sparse, regional-loss,
    /// peak-failure, long-split, holes, tight-bound, changes, chaos, stretch, large, crowded-burst, crowded-split,
    /// crowded-large, or the path of a scenario file
    #[arg(required_unless_present = "workload", conflicts_with = "workload")]
    pub scenario: Option<String>,
    /// A folder with purges.jsonl and faults.jsonl, in place of a scenario
    #[arg(long, value_name = "DIR")]
    pub workload: Option<PathBuf>,
    /// A folder with cities.csv and perhaps rtt_ms.csv [default: the built-in world]
    #[arg(long, value_name = "DIR")]
    pub world: Option<PathBuf>,
    /// Scales the world to this many servers
    #[arg(long, value_name = "N")]
    pub servers: Option<usize>,
    /// Grows the world to this many cities. In `large`, it is the number of sites
    #[arg(long, value_name = "N", conflicts_with = "workload")]
    pub cities: Option<usize>,
    /// Starts the table with this many publishers [default: the scenario's, which in `large` scale with the servers]
    #[arg(long, value_name = "N", conflicts_with = "workload")]
    pub publishers: Option<u32>,
    /// How many intakes, or their cities with commas between them
    #[arg(long, value_name = "N|CITIES", value_delimiter = ',')]
    pub intakes: Vec<String>,
    /// Decides the load, the readers and the faults' victims
    #[arg(long, value_name = "S", default_value_t = 0)]
    pub seed: u64,
    /// How long the load lasts. A scenario's faults stretch or shrink with it, and a workload is cut off
    #[arg(long, value_name = "T")]
    pub seconds: Option<f64>,
    /// Scales a scenario's load to this many purges a second in all
    #[arg(long, value_name = "PER_S", conflicts_with = "workload")]
    pub rate: Option<f64>,
    /// Seconds from the end of load and faults to the last reads [default: enough for every check]
    #[arg(long, value_name = "T")]
    pub settle: Option<f64>,
    /// Freezes every edge for this share of the time, in place of the scenario's own stalls of them all
    #[arg(long, value_name = "PERCENT", conflicts_with = "workload")]
    pub stalls: Option<f64>,
    /// This many of a city's servers share each machine, and stall together
    #[arg(long, value_name = "N", conflicts_with = "workload")]
    pub group: Option<usize>,
    /// In the simulator, each machine's servers compete for this many cores
    #[arg(long, value_name = "N", conflicts_with = "workload")]
    pub cores: Option<f64>,
    /// Changes one of the protocol's settings on every node, as in `--tune push=false`
    #[arg(long, value_name = "KEY=VALUE")]
    pub tune: Vec<String>,
    /// Fills the edges' caches with this many further keys, which nothing reads or purges
    #[arg(long, value_name = "N", default_value_t = 0)]
    pub cached_keys: u32,
    /// Prints the report as one JSON object
    #[arg(long)]
    pub json: bool,
    /// Also writes the report as one self-contained page
    #[arg(long, value_name = "FILE", num_args = 0..=1, default_missing_value = "larkspur-report.html")]
    pub html: Option<PathBuf>,
}

impl Args {
    pub fn scenario(name: &str) -> Self {
        Self { scenario: Some(name.to_owned()), ..Self::default() }
    }

    pub(crate) fn check(&self) -> Result<()> {
        check_range("--seconds", self.seconds, 1.0, MAX_SECONDS)?;
        check_range("--settle", self.settle, 0.0, MAX_SECONDS)?;
        check_range("--rate", self.rate, 0.1, MAX_PURGES_PER_S)?;
        check_range("--stalls", self.stalls, 0.0, 100.0)?;
        check_range("--group", self.group.map(|group| group as f64), 1.0, 1e6)?;
        // Found out now, this costs no run.
        if let Some(page) = &self.html {
            let folder = page.parent().filter(|folder| !folder.as_os_str().is_empty());
            let writable = folder.is_none_or(|folder| folder.is_dir()) && !page.is_dir();
            ensure!(writable, "--html: {} is not a file in a folder that exists", page.display());
        }
        Ok(())
    }
}

/// The protocol's settings after each `KEY=VALUE` of `--tune`.
pub fn tuning(settings: &[String]) -> Result<Tuning> {
    let mut table = toml::Table::new();
    for setting in settings {
        let (key, value) =
            setting.split_once('=').with_context(|| format!("--tune takes KEY=VALUE, not `{setting}`"))?;
        let value = value.trim().parse().unwrap_or_else(|_| toml::Value::from(value.trim()));
        table.insert(key.trim().to_owned(), value);
    }
    table.try_into().context("in --tune")
}

pub(crate) fn check_range(name: &str, value: Option<f64>, least: f64, most: f64) -> Result<()> {
    if let Some(value) = value {
        ensure!((least..=most).contains(&value), "{name} is from {least} to {most}, not {value}");
    }
    Ok(())
}
