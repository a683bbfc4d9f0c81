//! Where a socket listens.

use std::fmt;
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr};

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Place {
    Tcp(SocketAddr),
    Unix(String),
}

impl Place {
    /// Reads what `Display` wrote. Release 0.3.0 wrote a port alone, which stands for it on every address.
    pub fn parse(line: &str) -> Vec<Self> {
        let Some(tcp) = line.strip_prefix("port ") else { return vec![Self::Unix(line.into())] };
        let (port, addresses) = match tcp.split_once(" of ") {
            Some((port, address)) => (port, Vec::from_iter(address.parse())),
            None => (tcp, vec![Ipv4Addr::UNSPECIFIED.into(), Ipv6Addr::UNSPECIFIED.into()]),
        };
        addresses
            .into_iter()
            .filter_map(|ip| Some(Self::Tcp(SocketAddr::new(ip, port.parse().ok()?))))
            .collect()
    }

    /// Whether a socket at one would take some of the other's readers.
    pub fn overlaps(&self, other: &Self) -> bool {
        let (Self::Tcp(one), Self::Tcp(two)) = (self, other) else { return self == other };
        let is_anywhere = one.ip().is_unspecified() || two.ip().is_unspecified();
        one == two || is_anywhere && one.port() == two.port() && one.is_ipv4() == two.is_ipv4()
    }
}

impl fmt::Display for Place {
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
        Place::parse(line).iter().any(|place| place.overlaps(&Place::Tcp(address.parse().unwrap())))
    }

    #[test]
    fn a_port_on_another_address_is_another_place() {
        let line = Place::Tcp("127.0.0.1:80".parse().unwrap()).to_string();
        let others = ["127.0.0.1:80", "0.0.0.0:80", "127.0.0.2:80", "[::]:80", "0.0.0.0:81"];
        assert_eq!(others.map(|other| overlap(&line, other)), [true, true, false, false, false]);
    }

    #[test]
    fn a_line_from_0_3_0_names_the_port_on_every_address() {
        let others = ["127.0.0.2:80", "[::1]:80", "127.0.0.1:81"];
        assert_eq!(others.map(|other| overlap("port 80", other)), [true, true, false]);
    }
}
