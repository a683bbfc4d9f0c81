//! `cluster.json`: where a running cluster's nodes are, and who may purge.

use std::net::SocketAddr;
use std::path::Path;

use anyhow::{Context, Result};
use larkspur_service::files;
use larkspur_world::{Continent, Role};
use serde::{Deserialize, Serialize};

pub const FILE_NAME: &str = "cluster.json";

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Manifest {
    /// The intakes first.
    pub nodes: Vec<NodeEntry>,
    pub publishers: Vec<PublisherEntry>,
    /// An administrator's. It is empty if an earlier build runs the cluster.
    #[serde(default)]
    pub operator_token: String,
    pub origin: String,
    pub control: Control,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NodeEntry {
    pub name: String,
    pub role: Role,
    pub city: String,
    pub continent: Continent,
    /// `varnish`, `nginx` or `trafficserver`, if the node is an agent.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub cache: Option<String>,
    /// The edges through which it fetches.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub shields: Vec<String>,
    /// `None` while it is down.
    pub pid: Option<u32>,
    pub http: String,
    pub admin: String,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PublisherEntry {
    pub id: String,
    pub host: String,
    pub token: String,
}

/// Where `larkspur up` takes faults.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Control {
    pub address: SocketAddr,
    pub token: String,
}

impl Manifest {
    pub fn read(folder: &Path) -> Result<Self> {
        let path = folder.join(FILE_NAME);
        let text = files::read_text(&path).with_context(|| {
            format!("no cluster is running in {}: start one with `larkspur up`", folder.display())
        })?;
        serde_json::from_str(&text).with_context(|| format!("in {}", path.display()))
    }

    pub fn write(&self, folder: &Path) -> Result<()> {
        files::replace(&folder.join(FILE_NAME), &serde_json::to_vec_pretty(self)?, files::PRIVATE)
    }

    pub fn edges(&self) -> impl Iterator<Item = &NodeEntry> {
        self.nodes.iter().filter(|node| node.role == Role::Edge)
    }

    pub fn intakes(&self) -> impl Iterator<Item = &NodeEntry> {
        self.nodes.iter().filter(|node| node.role == Role::Intake)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_earlier_builds_has_no_operators_token() {
        let text = r#"{"nodes": [], "publishers": [], "origin": "",
            "control": {"address": "127.0.0.1:1", "token": ""}}"#;
        assert_eq!(serde_json::from_str::<Manifest>(text).unwrap().operator_token, "");
    }
}
