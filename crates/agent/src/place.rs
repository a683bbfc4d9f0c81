//! Where a socket listens.

use std::fmt;
use std::net::{IpAddr, SocketAddr};

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum ListenAddress {
    Tcp(SocketAddr),
    Unix(String),
}

impl ListenAddress {
    /// Reads what `Display` wrote. Release 0.3.0 wrote a port alone, which stands for it on every address.
    pub fn parse(line: &str) -> Option<Self> {
        let Some(tcp) = line.strip_prefix("port ") else { return Some(Self::Unix(line.into())) };
        let (port, address) = tcp.split_once(" of ").unwrap_or((tcp, "::"));
        Some(Self::Tcp(SocketAddr::new(address.parse().ok()?, port.parse().ok()?)))
    }

    /// Whether a socket at one may take some of the other's readers. The kernel does not list whether `[::]` takes IPv4 too.
    pub fn overlaps(&self, other: &Self) -> bool {
        let (Self::Tcp(one), Self::Tcp(two)) = (self, other) else { return self == other };
        let covers =
            |wide: IpAddr, other: IpAddr| wide.is_unspecified() && (wide.is_ipv6() || other.is_ipv4());
        one == two || one.port() == two.port() && (covers(one.ip(), two.ip()) || covers(two.ip(), one.ip()))
    }
}

impl fmt::Display for ListenAddress {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Tcp(address) => write!(formatter, "port {} of {}", address.port(), address.ip()),
            Self::Unix(path) => path.fmt(formatter),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn overlap(line: &str, address: &str) -> bool {
        ListenAddress::parse(line).unwrap().overlaps(&ListenAddress::Tcp(address.parse().unwrap()))
    }

    #[test]
    fn a_port_on_another_address_is_another_place() {
        let line = ListenAddress::Tcp("127.0.0.1:80".parse().unwrap()).to_string();
        let others = ["127.0.0.1:80", "0.0.0.0:80", "[::]:80", "127.0.0.2:80", "[::1]:80", "0.0.0.0:81"];
        assert_eq!(others.map(|other| overlap(&line, other)), [true, true, true, false, false, false]);
    }

    #[test]
    fn a_line_from_0_3_0_names_the_port_on_every_address() {
        let others = ["127.0.0.2:80", "[::1]:80", "127.0.0.1:81"];
        assert_eq!(others.map(|other| overlap("port 80", other)), [true, true, false]);
    }
}
