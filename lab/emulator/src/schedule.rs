//! The two files through which a harness steers the emulator.

use std::net::SocketAddr;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result};
use larkspur_service::files;
use larkspur_types::Time;
use larkspur_world::{Fault, World};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::city_link::CityLink;
use crate::gauges::Gauges;

/// How often the file of faults is looked at.
pub(crate) const FOLLOW_INTERVAL: Duration = Duration::from_millis(50);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Map {
    pub world: World,
    /// The UDP address of each of the world's nodes, in its order.
    pub addresses: Vec<SocketAddr>,
}

/// One machine's copy of the schedule. A node that starts during a fault is subject to it at once.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Faults {
    /// The moment from which each `at_ms` counts, on this machine's [`larkspur_runtime::boot_time`].
    pub zero: Time,
    /// Faults of nodes are the harness's to apply, and are ignored here.
    pub links: Vec<Fault>,
    pub clocks: Vec<ClockFault>,
    /// Further addresses of the world's nodes, for machines that replace them.
    pub moved: Vec<(SocketAddr, usize)>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ClockFault {
    /// Places in the world's list of nodes.
    pub nodes: Vec<usize>,
    pub at_ms: f64,
    pub for_ms: f64,
    pub ppm: f64,
    pub step_ms: f64,
}

impl Map {
    pub fn read(path: &Path) -> Result<Self> {
        read_json(path)
    }

    /// It also empties the gauges and the cities' queues, whose times may be from before the machine last booted.
    pub fn write(&self, path: &Path) -> Result<()> {
        files::replace(&CityLink::path(path), &[], files::PUBLIC)?;
        files::replace(&Gauges::path(path), &[], files::PUBLIC)?;
        files::replace(path, &serde_json::to_vec(self)?, files::PUBLIC)
    }
}

impl Faults {
    pub fn read(path: &Path) -> Result<Self> {
        if path.try_exists()? { read_json(path) } else { Ok(Self::default()) }
    }

    pub fn write(&self, path: &Path) -> Result<()> {
        files::replace(path, &serde_json::to_vec(self)?, files::PUBLIC)
    }
}

fn read_json<T: DeserializeOwned>(path: &Path) -> Result<T> {
    serde_json::from_str(&files::read_text(path)?).with_context(|| format!("in {}", path.display()))
}
