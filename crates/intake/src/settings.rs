//! The `[intake]` section of a node's config.

use std::net::{Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use larkspur_keys::Host;
use larkspur_log::LogOptions;
use larkspur_protocol::IntakeConfig;
use larkspur_service::{RoleSettings, TlsFiles};
use serde::{Deserialize, Serialize};

/// The largest request body that an intake takes.
pub const MAX_BODY_BYTES: usize = 4 << 20;
const USUAL_ORIGIN_LEASE_S: u32 = IntakeConfig::ORIGIN_LEASE.as_secs() as u32;

fn is_usual_origin_lease(seconds: &u32) -> bool {
    *seconds == USUAL_ORIGIN_LEASE_S
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct IntakeSettings {
    /// Where publishers send purges.
    pub listen: SocketAddr,
    /// A second port without TLS, for a private network. Varnish can pass a `PURGE` on only in plain HTTP.
    pub plain_listen: Option<SocketAddr>,
    /// Takes operators' tokens from other machines without TLS, as behind a balancer that ends it.
    pub plain_operators: bool,
    /// The DNS names by which publishers reach it. A `PURGE` with one as `Host` means all the publisher's hosts.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub names: Vec<String>,
    /// The log's folder, which is made if it is missing.
    pub data: PathBuf,
    /// How long a cut-off edge can be away and still catch up exactly.
    pub retention_s: u32,
    /// Past this, the log drops its oldest frames early. By default its disk sets it.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub max_disk_mib: Option<u32>,
    /// How long a built-in edge that is cut off goes on asking origins. A change of origin waits a third longer for it.
    #[serde(skip_serializing_if = "is_usual_origin_lease")]
    pub origin_lease_s: u32,
    /// Lets it be the network's only intake, whose replies then rest on one disk in one city.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub one_disk_trial: bool,
    pub tls: Option<TlsFiles>,
    #[serde(skip_serializing_if = "IntakeLimits::is_default")]
    pub limits: IntakeLimits,
    #[serde(skip_serializing_if = "HistorySettings::is_default")]
    pub history: HistorySettings,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct HistorySettings {
    pub retention_s: u32,
    /// Near this, the publishers with the most history lose their oldest. Its disk limits it too.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub max_disk_mib: Option<u32>,
}

impl Default for HistorySettings {
    fn default() -> Self {
        Self { retention_s: 7 * 86_400, max_disk_mib: None }
    }
}

impl HistorySettings {
    fn is_default(&self) -> bool {
        *self == Self::default()
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct IntakeLimits {
    /// For a publisher with no limit of its own.
    pub publisher_purges_per_s: u32,
    /// For all intakes together, unless the push can carry less. Shared fairly when publishers want more.
    pub total_purges_per_s: u32,
    /// The reply to a request over its publisher's rate is held back for up to this long. Beyond that it is refused.
    pub longest_delay_ms: u32,
    /// Further connections wait in the kernel's backlog.
    pub connections: usize,
    /// For all large bodies in progress.
    pub body_memory_mib: usize,
    /// For the purges taken here that wait to be sent again. Every intake keeps them too.
    pub repeat_memory_mib: usize,
    /// For a request's head, and again for its body.
    pub read_timeout_s: u32,
}

impl IntakeSettings {
    pub fn new(listen: SocketAddr, data: impl Into<PathBuf>) -> Self {
        Self {
            listen,
            plain_listen: None,
            plain_operators: false,
            names: Vec::new(),
            data: data.into(),
            retention_s: LogOptions::DEFAULT_RETENTION.as_secs() as u32,
            max_disk_mib: None,
            origin_lease_s: USUAL_ORIGIN_LEASE_S,
            one_disk_trial: false,
            tls: None,
            limits: IntakeLimits::default(),
            history: HistorySettings::default(),
        }
    }

    pub(crate) fn parsed_names(&self) -> Result<Vec<Host>> {
        let parse =
            |name| Host::parse(name).with_context(|| format!("{name:?} in `names` is not a host name"));
        self.names.iter().map(parse).collect()
    }
}

impl Default for IntakeSettings {
    fn default() -> Self {
        Self::new((Ipv4Addr::LOCALHOST, 7402).into(), "data")
    }
}

impl Default for IntakeLimits {
    fn default() -> Self {
        Self {
            // A quarter above the 40,000 that one site may sustain, so that it can catch up after a stall.
            publisher_purges_per_s: 50_000,
            // Leaves room for bursts when a million a second come.
            total_purges_per_s: 1_050_000,
            longest_delay_ms: 1_000,
            connections: 32_768,
            body_memory_mib: 256,
            repeat_memory_mib: 64,
            read_timeout_s: 20,
        }
    }
}

impl IntakeLimits {
    pub(crate) fn read_timeout(&self) -> Duration {
        Duration::from_secs(self.read_timeout_s.into())
    }

    fn is_default(&self) -> bool {
        *self == Self::default()
    }
}

impl RoleSettings for IntakeSettings {
    const SECTION: &'static str = "intake";

    fn data_folder(&self) -> Option<&Path> {
        Some(&self.data)
    }

    fn resolve(&mut self, folder: &Path) -> Result<()> {
        self.parsed_names()?;
        ensure!(self.plain_listen != Some(self.listen), "`plain_listen` and `listen` must differ");
        self.data = folder.join(&self.data);
        if let Some(tls) = &mut self.tls {
            tls.resolve(folder);
        }
        let limits = &self.limits;
        for (name, value, least, most) in [
            ("retention_s", self.retention_s as usize, 1, 30 * 86_400),
            ("origin_lease_s", self.origin_lease_s as usize, 10, 7 * 86_400),
            ("max_disk_mib", self.max_disk_mib.unwrap_or(1) as usize, 1, 1 << 24),
            ("history.retention_s", self.history.retention_s as usize, 1, 366 * 86_400),
            ("history.max_disk_mib", self.history.max_disk_mib.unwrap_or(1) as usize, 1, 1 << 24),
            ("limits.publisher_purges_per_s", limits.publisher_purges_per_s as usize, 1, 1_000_000_000),
            ("limits.total_purges_per_s", limits.total_purges_per_s as usize, 1, 1_000_000_000),
            ("limits.longest_delay_ms", limits.longest_delay_ms as usize, 0, 60_000),
            ("limits.connections", limits.connections, 8, 1 << 20),
            ("limits.body_memory_mib", limits.body_memory_mib, 8, 1 << 20),
            ("limits.repeat_memory_mib", limits.repeat_memory_mib, 1, 1 << 20),
            ("limits.read_timeout_s", limits.read_timeout_s as usize, 1, 600),
        ] {
            ensure!((least..=most).contains(&value), "`{name}` must be from {least} to {most}, not {value}");
        }
        Ok(())
    }
}
