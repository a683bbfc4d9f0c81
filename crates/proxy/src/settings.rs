use std::net::{Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use ipnet::IpNet;
use larkspur_publishers::Publisher;
use larkspur_service::tls::Authorities;
use larkspur_service::{RoleSettings, TlsFiles};
use serde::{Deserialize, Deserializer, Serialize, de};
use url::Url;

use crate::forwarders::Forwarders;

/// The `[edge]` section of a config file.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct EdgeSettings {
    /// Where readers connect. It speaks TLS if `tls` is given.
    pub listen: SocketAddr,
    /// A second port without TLS, such as 80 beside 443.
    pub plain_listen: Option<Listen>,
    /// Load balancers and TLS terminators, whose word on the reader's address and scheme is believed.
    #[serde(deserialize_with = "networks")]
    pub trusted_proxies: Vec<IpNet>,
    /// The intakes' APIs, to try in order with a `PURGE` or `BAN` that is sent to a site. With none, those get 405.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub purge_intakes: Vec<Url>,
    /// Edges to fetch through. Each page has one of them, and the origin is asked if that is dead or behind.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub shields: Vec<Url>,
    /// The addresses that children connect to, if a load balancer, tunnel or NAT passes them on to this shield.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub called_at: Vec<String>,
    /// A checksum of the revoked servers, as the operator's word that none of them is behind those addresses.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub called_at_checked: Option<String>,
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
    /// Takes the place of `origin_ca` for `purge_intakes`, so that their authority can vouch for no origin.
    pub intake_ca: Option<PathBuf>,
    pub tls: Option<TlsFiles>,
    /// Where it remembers the addresses of intakes that have moved, and the packet key.
    pub data: Option<PathBuf>,
    /// For copies on disk, which outlive the process. With zero there are none, because only the operator knows what
    /// room and wear a disk can spare. Set it on a shield, and wherever the pages outgrow memory. `journal/the-edges-disk.md`
    /// has what it gains.
    #[serde(skip_serializing_if = "is_zero")]
    pub disk_mib: u64,
    /// The folder for those copies, if not `data`.
    pub disk: Option<PathBuf>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(untagged, expecting = "write a port, such as 80, or an address, such as \"192.0.2.11:80\"")]
pub enum Listen {
    /// On the IP address of `listen`, so that a copied config has one address less to change.
    Port(u16),
    Address(SocketAddr),
}

impl EdgeSettings {
    /// Loads each file that a start loads for this section.
    pub fn check_files(&self) -> Result<()> {
        self.tls.as_ref().map(TlsFiles::acceptor).transpose()?;
        Authorities::load(self.origin_ca.as_deref())?;
        self.intake_authorities().map(drop)
    }

    pub(crate) fn intake_authorities(&self) -> Result<Option<Authorities>> {
        self.intake_ca.as_deref().map(|path| Authorities::load(Some(path))).transpose()
    }

    pub(crate) fn plain_address(&self) -> Option<SocketAddr> {
        self.plain_listen.map(|listen| match listen {
            Listen::Port(port) => (self.listen.ip(), port).into(),
            Listen::Address(address) => address,
        })
    }
}

impl Default for EdgeSettings {
    fn default() -> Self {
        Self {
            listen: (Ipv4Addr::LOCALHOST, 8080).into(),
            plain_listen: None,
            data: None,
            disk_mib: 0,
            disk: None,
            trusted_proxies: Vec::new(),
            purge_intakes: Vec::new(),
            shields: Vec::new(),
            called_at: Vec::new(),
            called_at_checked: None,
            memory_mib: 1024,
            default_ttl_s: 0,
            origin_timeout_ms: 30_000,
            max_fetches: 10_000,
            origin_ca: None,
            intake_ca: None,
            tls: None,
        }
    }
}

impl RoleSettings for EdgeSettings {
    const SECTION: &'static str = "edge";

    fn data_folder(&self) -> Option<&Path> {
        self.data.as_deref()
    }

    fn resolve(&mut self, folder: &Path) -> Result<()> {
        self.data = self.data.as_ref().map(|data| folder.join(data));
        self.disk = self.disk.as_ref().map(|disk| folder.join(disk));
        ensure!(self.disk_mib < 1 << 24, "`disk_mib` must be under 16777216");
        ensure!(
            self.disk_mib == 0 || self.data.is_some(),
            "`disk_mib` needs `data`, a folder for what it knows of purges"
        );
        ensure!(
            self.disk_mib > 0 || self.disk.is_none(),
            "`disk` needs `disk_mib`, the room that copies may take"
        );
        ensure!((1..=1 << 24).contains(&self.memory_mib), "`memory_mib` must be from 1 to 16777216");
        ensure!(
            (1..=3_600_000).contains(&self.origin_timeout_ms),
            "`origin_timeout_ms` must be from 1 to 3600000"
        );
        ensure!((1..=1_000_000).contains(&self.max_fetches), "`max_fetches` must be from 1 to 1000000");
        ensure!(
            self.purge_intakes.iter().all(Publisher::is_origin),
            "each of `purge_intakes` must be like https://intake.example:7402, with no path, query or user"
        );
        ensure!(
            self.shields.iter().all(Publisher::is_origin),
            "each of `shields` must be like https://shield.example:8443, with no path, query or user"
        );
        Forwarders::new(&self.called_at, None)?;
        self.origin_ca = self.origin_ca.take().map(|path| folder.join(path));
        self.intake_ca = self.intake_ca.take().map(|path| folder.join(path));
        if let Some(tls) = &mut self.tls {
            tls.resolve(folder);
        }
        Ok(())
    }
}

fn is_zero(number: &u64) -> bool {
    *number == 0
}

fn networks<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<IpNet>, D::Error> {
    let parse = |text: String| Publisher::parse_network(&text).map_err(de::Error::custom);
    Vec::deserialize(deserializer)?.into_iter().map(parse).collect()
}
