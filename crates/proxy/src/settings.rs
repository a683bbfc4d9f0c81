use std::net::{Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use ipnet::IpNet;
use larkspur_publishers::Publisher;
use larkspur_service::{RoleSettings, TlsFiles};
use serde::{Deserialize, Deserializer, Serialize, de};

/// The `[edge]` section of a config file.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Settings {
    /// Where readers connect. It speaks TLS if `tls` is given.
    pub listen: SocketAddr,
    /// A second port without TLS, such as 80 beside 443.
    pub plain_listen: Option<SocketAddr>,
    /// Load balancers and TLS terminators, whose word on the reader's address and scheme is believed.
    #[serde(deserialize_with = "networks")]
    pub trusted_proxies: Vec<IpNet>,
    /// For the whole process. Copies take three quarters at most, and one object a sixteenth.
    pub memory_mib: usize,
    /// The least lifetime of a reply that states none.
    pub default_ttl_s: u64,
    /// How long an origin may take over its headers, and then over each part of its body.
    pub origin_timeout_ms: u64,
    /// Origin requests at once if memory allows, of which one publisher gets half at most. Further misses get 503.
    pub max_fetches: usize,
    /// A PEM file of authorities to trust for origins, besides the system's.
    pub origin_ca: Option<PathBuf>,
    pub tls: Option<TlsFiles>,
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            listen: (Ipv4Addr::LOCALHOST, 8080).into(),
            plain_listen: None,
            trusted_proxies: Vec::new(),
            memory_mib: 1024,
            default_ttl_s: 0,
            origin_timeout_ms: 30_000,
            max_fetches: 10_000,
            origin_ca: None,
            tls: None,
        }
    }
}

impl RoleSettings for Settings {
    const SECTION: &'static str = "edge";

    fn resolve(&mut self, folder: &Path) -> Result<()> {
        ensure!((1..=1 << 24).contains(&self.memory_mib), "`memory_mib` must be from 1 to 16777216");
        ensure!(
            (1..=3_600_000).contains(&self.origin_timeout_ms),
            "`origin_timeout_ms` must be from 1 to 3600000"
        );
        ensure!((1..=1_000_000).contains(&self.max_fetches), "`max_fetches` must be from 1 to 1000000");
        self.origin_ca = self.origin_ca.take().map(|path| folder.join(path));
        if let Some(tls) = &mut self.tls {
            tls.resolve(folder);
        }
        Ok(())
    }
}

fn networks<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<IpNet>, D::Error> {
    let parse = |text: String| Publisher::parse_network(&text).map_err(de::Error::custom);
    Vec::deserialize(deserializer)?.into_iter().map(parse).collect()
}
