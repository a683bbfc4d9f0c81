//! An intake as a config lists it: by IP address, or by a DNS name that is looked up as the node starts.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, ToSocketAddrs, UdpSocket};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(try_from = "Written", into = "Written")]
pub struct IntakeEntry {
    pub city: String,
    /// Its port is zero while `name` has no address.
    pub address: SocketAddr,
    /// With its port, if the config gives a name.
    pub name: Option<String>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Written {
    city: String,
    address: String,
}

impl IntakeEntry {
    pub fn new(city: impl Into<String>, address: impl Into<SocketAddr>) -> Self {
        Self { city: city.into(), address: address.into(), name: None }
    }

    pub(crate) fn is_unresolved(&self) -> bool {
        self.name.is_some() && self.address.port() == 0
    }

    /// Of either family.
    pub(crate) fn addresses(&self) -> Vec<SocketAddr> {
        let look_up = |name: &String| name.to_socket_addrs().into_iter().flatten().collect();
        self.name.as_ref().map_or(vec![self.address], look_up)
    }

    /// Takes the name's address of the same family as `own`. If there is none, it takes one to which nothing can
    /// be sent: a dead intake's name must not stop other nodes, and they learn its address once it is back.
    pub(crate) fn resolve(&mut self, index: u8, own: SocketAddr) -> Result<()> {
        let Some(name) = &self.name else { return Ok(()) };
        let nowhere: IpAddr = match own {
            SocketAddr::V4(_) => Ipv4Addr::from_bits(1 + u32::from(index)).into(),
            SocketAddr::V6(_) => Ipv6Addr::new(0x100, 0, 0, 0, 0, 0, 0, index.into()).into(),
        };
        self.address = (nowhere, 0).into();
        let found = name.to_socket_addrs().with_context(|| format!("cannot look up {name}"))?;
        let address = found.filter(|address| address.is_ipv4() == own.is_ipv4()).min();
        self.address = address.with_context(|| format!("{name} has no address of the same kind as {own}"))?;
        Ok(())
    }
}

impl TryFrom<Written> for IntakeEntry {
    type Error = anyhow::Error;

    fn try_from(Written { city, address }: Written) -> Result<Self> {
        if let Ok(address) = address.parse::<SocketAddr>() {
            return Ok(Self::new(city, address));
        }
        let (name, port) = address.rsplit_once(':').unwrap_or_default();
        ensure!(
            is_dns_name(name) && port.parse::<u16>().is_ok_and(|port| port > 0),
            "{address:?} is not a socket address such as 192.0.2.1:7400 or london.intake.example:7400"
        );
        Ok(Self { name: Some(address), ..Self::new(city, (Ipv4Addr::UNSPECIFIED, 0)) })
    }
}

pub(crate) fn any_ip_like(address: SocketAddr) -> IpAddr {
    if address.is_ipv4() { Ipv4Addr::UNSPECIFIED.into() } else { Ipv6Addr::UNSPECIFIED.into() }
}

/// Its local address is the one from which this machine would send there. Nothing is sent.
pub(crate) fn socket_to(address: SocketAddr) -> Option<UdpSocket> {
    UdpSocket::bind((any_ip_like(address), 0)).ok().filter(|socket| socket.connect(address).is_ok())
}

/// A last label that is a number makes it a mistyped IP address.
pub fn is_dns_name(text: &str) -> bool {
    let text = text.strip_suffix('.').unwrap_or(text);
    let is_label = |label: &str| {
        !label.is_empty() && label.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-_".contains(&byte))
    };
    let last = text.rsplit('.').next().unwrap_or_default();
    text.split('.').all(is_label) && !last.bytes().all(|byte| byte.is_ascii_digit())
}

impl From<IntakeEntry> for Written {
    fn from(IntakeEntry { city, address, name }: IntakeEntry) -> Self {
        Self { city, address: name.unwrap_or_else(|| address.to_string()) }
    }
}
