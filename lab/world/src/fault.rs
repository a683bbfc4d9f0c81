//! A fault as it is written in `faults.jsonl`, in scenarios and on the command line.

use std::fmt;
use std::str::FromStr;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_json::{Map, Value};

use crate::{Error, Result, Role, Stalls, mix, ms_to_ns};

/// How old the disk is that a `rollback` restores.
pub const ROLLBACK_MS: f64 = 30_000.0;
/// The least that IPv4 allows of a link.
const LEAST_LINK_MTU: f64 = 68.0;
/// A clock cannot run backwards.
pub const STOPPED_PPM: f64 = -1e6;
/// A thousand times too fast, so that months of it fit in 64 bits of nanoseconds.
const MAX_CLOCK_PPM: f64 = 1e9;
/// About a century, so that sums of times fit in 64 bits of nanoseconds.
const MAX_MS: f64 = 3e12;

const KINDS: &str = "loss, partition, delay, bandwidth, mtu, kill, crash, wipe, rollback, pause, stalls, \
                     clock_step, clock_rate, corrupt, replace, remove, leave, disk_full, sync_failure, slow_disk, slow_cpu \
                     and lie";

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(try_from = "Map<String, Value>")]
pub struct Fault {
    /// Zero when it is left out.
    pub at_ms: f64,
    pub for_ms: f64,
    #[serde(flatten)]
    pub kind: FaultKind,
}

#[derive(Clone, Debug, PartialEq, Serialize)]
#[serde(untagged)]
pub enum FaultKind {
    Link(LinkFault),
    Node {
        #[serde(flatten)]
        action: NodeFault,
        #[serde(flatten)]
        victims: Victims,
    },
}

/// Each `place`, written `where`, is a selector: `all`, a continent's code, a city or a node's name.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "fault", rename_all = "snake_case")]
pub enum LinkFault {
    Loss {
        #[serde(rename = "where")]
        place: String,
        percent: f64,
        #[serde(skip_serializing_if = "Option::is_none")]
        burst_ms: Option<f64>,
    },
    /// The narrowest selector decides a node's side. `rest` is the widest.
    Partition {
        sides: Vec<Vec<String>>,
        #[serde(default)]
        one_way: bool,
    },
    /// Adds `ms`, and up to `jitter_ms` more, to what enters or leaves `place`. With `all`, that is any city.
    Delay {
        #[serde(rename = "where")]
        place: String,
        /// Limits it to what passes between `place` and here.
        #[serde(skip_serializing_if = "Option::is_none")]
        to: Option<String>,
        ms: f64,
        #[serde(default)]
        jitter_ms: f64,
    },
    Bandwidth {
        #[serde(rename = "where")]
        place: String,
        mbit_s: f64,
    },
    /// Silently drops each IP packet of more than `bytes` with either end in `place`.
    Mtu {
        #[serde(rename = "where")]
        place: String,
        bytes: u16,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "fault", rename_all = "snake_case")]
pub enum NodeFault {
    /// A power cut: unsynced writes are lost or torn.
    Kill,
    /// The process alone is killed. The machine does not reboot, and no write is lost.
    Crash,
    Wipe,
    Rollback,
    /// A power cut, after which bytes in the middle of the log are wrong.
    Corrupt,
    /// The machine is gone for good. Its successor has a new address and an empty disk.
    Replace,
    /// An operator removes the intake, and afterwards adds it again with an empty disk.
    Remove,
    /// A graceful shutdown, and a start afterwards on the same boot.
    Leave,
    Pause,
    Stalls(Stalls),
    ClockStep {
        ms: f64,
    },
    ClockRate {
        ppm: f64,
    },
    /// Writes fail, and the log waits for room.
    DiskFull,
    /// Syncs fail. Afterwards the process is restarted, as its supervisor would.
    SyncFailure,
    /// Each sync takes `ms` longer.
    SlowDisk {
        ms: f64,
    },
    /// The process works through no more datagrams than this, and the rest wait or are dropped.
    SlowCpu {
        mbit_s: f64,
    },
    /// A thief with the edge's keys falsifies all that it sends to others.
    Lie,
}

impl NodeFault {
    /// Whether the process is down while the fault lasts.
    pub fn stops_process(self) -> bool {
        self.reboots() || matches!(self, Self::Crash | Self::Leave)
    }

    /// Whether the machine loses its memory too.
    pub fn reboots(self) -> bool {
        matches!(self, Self::Kill | Self::Wipe | Self::Rollback | Self::Corrupt | Self::Replace)
    }

    /// Whether it stops the process and leaves an agent's gate and copies as they were.
    pub fn spares_cache(self) -> bool {
        matches!(self, Self::Kill | Self::Crash | Self::Leave)
    }
}

/// With neither `count` nor `percent`, every node that matches.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Victims {
    #[serde(rename = "where")]
    pub place: String,
    /// Both roles when it is left out.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub role: Option<Role>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub count: Option<usize>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub percent: Option<f64>,
    /// Counts from zero. Faults that differ in their turn, but not in whom they choose from, share no victim.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub turn: Option<usize>,
}

impl Fault {
    pub fn start_ns(&self) -> u64 {
        ms_to_ns(self.at_ms)
    }

    pub fn end_ns(&self) -> u64 {
        ms_to_ns(self.at_ms + self.for_ms)
    }

    pub fn stalls(&self) -> Option<Stalls> {
        match self.kind {
            FaultKind::Node { action: NodeFault::Stalls(stalls), .. } => Some(stalls),
            _ => None,
        }
    }

    /// For its own random draws.
    pub(crate) fn seed(&self, seed: u64) -> u64 {
        self.to_string().bytes().fold(seed, |seed, byte| mix(seed, byte.into()))
    }

    /// Its kind as it is written, such as `clock_step`.
    pub fn name(&self) -> String {
        self.to_json()["fault"].as_str().unwrap_or_default().to_owned()
    }

    fn to_json(&self) -> Value {
        serde_json::to_value(self).expect("a fault is a map with text for keys")
    }

    fn check_ranges(&self) -> Result<()> {
        for (field, value) in self.to_json().as_object().into_iter().flatten() {
            let (least, most) = match field.as_str() {
                "percent" => (0.0, 100.0),
                "group" | "one_in" => (1.0, 1e6),
                "cores" => (0.01, 1024.0),
                "bytes" => (LEAST_LINK_MTU, u16::MAX.into()),
                "ppm" => (STOPPED_PPM, MAX_CLOCK_PPM),
                "burst_ms" | "mbit_s" => (0.001, 1e9),
                "ms" if self.name() == "clock_step" => (-MAX_MS, MAX_MS),
                _ => (0.0, MAX_MS),
            };
            if value.as_f64().is_some_and(|number| !(least..=most).contains(&number)) {
                return Err(Error(format!("`{field}` is from {least} to {most}, not {value}")));
            }
        }
        match &self.kind {
            FaultKind::Link(LinkFault::Partition { sides, .. }) if !(2..=100).contains(&sides.len()) => {
                Err(Error("a partition has from 2 to 100 sides, such as [[\"eu\"], [\"rest\"]]".into()))
            }
            FaultKind::Node { action: NodeFault::Lie, victims } if victims.role != Some(Role::Edge) => {
                Err(Error("only edges can lie: add `role = \"edge\"`".into()))
            }
            FaultKind::Node { action: NodeFault::Remove, victims } if victims.role != Some(Role::Intake) => {
                Err(Error("only intakes can be removed: add `role = \"intake\"`".into()))
            }
            FaultKind::Node { victims: Victims { count: Some(_), percent: Some(_), .. }, .. } => {
                Err(Error("give `count` or `percent`, not both".into()))
            }
            FaultKind::Node {
                action: NodeFault::Stalls(Stalls { one_in: Some(_), .. }),
                victims: Victims { count: Some(_), .. },
            } => Err(Error("give `count` or `one_in`, not both".into())),
            FaultKind::Node {
                victims: Victims { count: None, percent: None, turn: Some(_), .. }, ..
            } => Err(Error("a `turn` needs `count` or `percent`".into())),
            _ => Ok(()),
        }
    }
}

impl TryFrom<Map<String, Value>> for Fault {
    type Error = Error;

    fn try_from(mut fields: Map<String, Value>) -> Result<Self> {
        #[derive(Deserialize)]
        struct Timing {
            #[serde(default)]
            at_ms: f64,
            for_ms: f64,
        }
        fn part<T: DeserializeOwned>(fields: &Map<String, Value>, name: &str) -> Result<T> {
            serde_path_to_error::deserialize(fields)
                .map_err(|error| Error(format!("in a `{name}` fault: {error}")))
        }

        fields.retain(|_, value| !value.is_null());
        let name = fields.get("fault").and_then(Value::as_str).unwrap_or_default();
        let kind = match KINDS.split([',', ' ']).find(|&kind| kind == name) {
            None | Some("" | "and") => return Err(Error(format!("`fault` is one of {KINDS}; not `{name}`"))),
            Some("loss" | "partition" | "delay" | "bandwidth" | "mtu") => {
                FaultKind::Link(part(&fields, name)?)
            }
            Some("stalls") => {
                // Its `percent` is a share of the time, and not of the nodes.
                let victims = Victims { percent: None, ..part(&fields, name)? };
                FaultKind::Node { action: part(&fields, name)?, victims }
            }
            Some(_) => FaultKind::Node { action: part(&fields, name)?, victims: part(&fields, name)? },
        };
        let Timing { at_ms, for_ms } = part(&fields, name)?;
        let fault = Self { at_ms, for_ms, kind };
        let understood = fault.to_json();
        if let Some(field) = fields.keys().find(|&field| understood.get(field).is_none()) {
            return Err(Error(format!("a `{name}` fault has no field `{field}`")));
        }
        fault.check_ranges().map(|()| fault)
    }
}

impl FromStr for Fault {
    type Err = Error;

    fn from_str(json: &str) -> Result<Self> {
        let fields: Map<String, Value> = serde_json::from_str(json)
            .map_err(|error| Error(format!("a fault is a JSON object: {error}")))?;
        fields.try_into()
    }
}

/// One line of JSON.
impl fmt::Display for Fault {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&serde_json::to_string(self).map_err(|_| fmt::Error)?)
    }
}
