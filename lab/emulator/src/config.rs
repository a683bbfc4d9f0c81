use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, Result};
use larkspur_runtime::{Clock, Seams, boot_time, thread_cpu_ns};
use larkspur_service::NodeConfig;
use serde::{Deserialize, Serialize};

use crate::bent_clock::BentClock;
use crate::links::EmulatedLinks;
use crate::trace::Trace;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct LabConfig {
    /// A [`crate::Map`], read at the start. Without one, links and clocks are the real ones.
    pub map: Option<PathBuf>,
    /// [`crate::Faults`], read again within 50 ms of a change. No file means no faults.
    pub faults: PathBuf,
    /// Where to append a [`crate::TraceRecord`] for each frame applied.
    pub trace: Option<PathBuf>,
    /// The same on every node, so that they agree on spells of loss.
    #[serde(default)]
    pub seed: u64,
    /// Counts the real time between machines toward each link's delay. The harness must keep
    /// [`crate::Gauges::set_offset_us`] up to date.
    #[serde(default)]
    pub absorb_transit: bool,
    /// The emulated machine that the node is on, in place of the real one.
    pub machine: Option<u64>,
}

impl LabConfig {
    /// The config's section, with each path joined to the config's folder.
    pub fn of<S>(config: &NodeConfig<S>) -> Result<Option<Self>> {
        let Some(section) = config.lab.clone() else { return Ok(None) };
        let mut lab: Self = section.try_into().context("in [lab]")?;
        for path in [&mut lab.faults].into_iter().chain(&mut lab.map).chain(&mut lab.trace) {
            *path = config.folder.join(&path);
        }
        Ok(Some(lab))
    }

    /// The value for [`NodeConfig::lab`].
    pub fn to_section(&self) -> Result<toml::Table> {
        Ok(toml::Table::try_from(self)?)
    }
}

/// Attaches what a node's config asks for, which is nothing if it has no `[lab]` section.
pub fn seams<S>(config: &NodeConfig<S>) -> Result<Seams> {
    let mut seams = Seams::default();
    let Some(lab) = LabConfig::of(config)? else { return Ok(seams) };
    seams.machine = lab.machine;
    larkspur_types::work::time_by(thread_cpu_ns);
    if let Some(map) = &lab.map {
        let links = EmulatedLinks::open(map, &lab, config.address)?;
        seams.clock = Clock::new(BentClock::new(&lab.faults, links.node, boot_time()));
        seams.transport = Some(Box::new(links));
    }
    if let Some(path) = &lab.trace {
        seams.observer = Some(Arc::new(Trace::open(path)?));
    }
    Ok(seams)
}
