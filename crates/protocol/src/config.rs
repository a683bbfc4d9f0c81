use std::net::SocketAddr;

use serde::{Deserialize, Serialize};

pub const MAX_CITY_NAME_BYTES: usize = 48;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct City {
    /// Nodes with the same name are in the same city. At most [`MAX_CITY_NAME_BYTES`] long.
    pub name: String,
    /// Latitude and longitude, only for drawing the status map.
    pub location: Option<(f32, f32)>,
}

#[derive(Clone, Debug)]
pub struct Config {
    /// Where other nodes reach this one.
    pub address: SocketAddr,
    pub city: City,
    /// Every intake, in the same order on every node: from 1 to [`crate::MAX_INTAKES`], each in a city of
    /// its own. Nodes learn the new address of one that is replaced.
    pub intakes: Vec<SocketAddr>,
    /// Further nodes to ask when joining, in case no intake can be reached directly.
    pub seeds: Vec<SocketAddr>,
    /// Random, and new at each start. It names this process and seeds its choices.
    pub incarnation: u64,
    pub tuning: Tuning,
}

/// Settings that trade speed against cost. None affects safety, and nodes need not agree on them.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Tuning {
    /// Without the push, gossip alone delivers everything, more slowly.
    pub push: bool,
}

impl Default for Tuning {
    fn default() -> Self {
        Self { push: true }
    }
}
