//! One `nats-server` on each machine.

use std::net::{Ipv4Addr, SocketAddr};
use std::path::Path;

use anyhow::{Context, Result};
use serde_json::json;
use tempfile::NamedTempFile;
use tokio::process::{Child, Command};

#[derive(Clone, Copy, Debug, clap::ValueEnum)]
pub enum Topology {
    /// A cluster in each city, joined by gateways: the super-cluster that NATS advises across regions
    Gateways,
    /// One cluster of every machine, each with its own connection to each other
    Mesh,
}

/// A machine's server uses the port of `address` for routes, and the next two for gateways and clients.
#[derive(Clone, Copy, PartialEq)]
pub struct Member {
    pub city: usize,
    pub address: SocketAddr,
}

impl Member {
    fn gateway(self) -> SocketAddr {
        SocketAddr::new(self.address.ip(), self.address.port().saturating_add(1))
    }

    pub fn clients(self) -> SocketAddr {
        SocketAddr::new(Ipv4Addr::LOCALHOST.into(), self.address.port().saturating_add(2))
    }
}

/// Dropping it kills the process.
pub struct Server {
    _process: Child,
    _config: NamedTempFile,
}

impl Server {
    pub fn start(program: &Path, topology: Topology, own: Member, members: &[Member]) -> Result<Self> {
        let cluster = |member: &Member| match topology {
            Topology::Gateways => format!("city-{}", member.city),
            Topology::Mesh => "world".to_owned(),
        };
        let urls = |name: &str, address: fn(Member) -> SocketAddr| -> Vec<String> {
            let peers = members.iter().filter(|member| cluster(member) == name);
            peers.map(|&member| format!("nats://{}", address(member))).collect()
        };
        let name = cluster(&own);
        let mut config = json!({
            "listen": own.clients(),
            "ping_interval": "24h",
            // With the default of 10 s, a server drops a stalled link and all that is queued for it.
            "write_deadline": "60s",
            "cluster": {"name": name, "listen": own.address, "routes": urls(&name, |member| member.address)},
        });
        if let Topology::Gateways = topology {
            let names: std::collections::BTreeSet<String> = members.iter().map(cluster).collect();
            let gateways: Vec<_> =
                names.iter().map(|name| json!({"name": name, "urls": urls(name, Member::gateway)})).collect();
            config["gateway"] = json!({"name": name, "listen": own.gateway(), "gateways": gateways});
        }
        let file = NamedTempFile::new()?;
        std::fs::write(&file, format!("{config:#}\n"))?;
        let process = Command::new(program).arg("--config").arg(file.path()).kill_on_drop(true).spawn();
        Ok(Self {
            _process: process.with_context(|| format!("cannot run {}", program.display()))?,
            _config: file,
        })
    }
}

pub async fn version(program: &Path) -> Result<String> {
    let output = Command::new(program).arg("--version").output().await;
    let output = output.with_context(|| format!("cannot run {}", program.display()))?;
    Ok(String::from_utf8_lossy(&output.stdout).trim().to_owned())
}
