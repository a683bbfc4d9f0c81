//! Where a child has connected in order to reach its shield.

use std::net::SocketAddr;

use siphasher::sip::SipHasher24;

use crate::backend_key;

/// A digest of an IP address and a port, or of a Unix socket's path.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ShieldAddress(pub(crate) u64);

impl ShieldAddress {
    /// Takes `IP:PORT`, `unix:/PATH`, or `unix:@NAME` for an abstract socket.
    pub fn parse(text: &str) -> Option<Self> {
        match text.strip_prefix("unix:") {
            Some(path) => path.starts_with(['/', '@']).then(|| Self::of_path(path.as_bytes())),
            None => text.parse::<SocketAddr>().ok().map(Self::from),
        }
    }

    /// The kernel gives the path that the listener was bound to. HAProxy binds to `PATH.PID.tmp`, and then renames that.
    pub fn of_path(path: &[u8]) -> Self {
        let path = String::from_utf8_lossy(path);
        let temporary = path.strip_suffix(".tmp").and_then(|rest| rest.rsplit_once('.'));
        let path = temporary.filter(|(_, pid)| pid.parse::<u32>().is_ok()).map_or(&*path, |(path, _)| path);
        Self(SipHasher24::new().hash(path.as_bytes()))
    }
}

/// The two ends of a connection may differ in an IPv6 address's scope, and in whether they map IPv4 into IPv6.
impl From<SocketAddr> for ShieldAddress {
    fn from(address: SocketAddr) -> Self {
        let plain = SocketAddr::new(address.ip().to_canonical(), address.port());
        Self(backend_key(plain.to_string().as_bytes()).to_bits())
    }
}

#[cfg(test)]
mod tests {
    use super::ShieldAddress;

    #[test]
    fn a_unix_socket_goes_by_its_path_even_if_it_was_bound_under_a_temporary_name() {
        let listed = ShieldAddress::parse("unix:/run/a.sock").unwrap();
        let bound = ["/run/a.sock", "/run/a.sock.71.tmp", "/run/b.sock", "/run/a.sock.b.tmp"];
        assert_eq!(
            bound.map(|path| ShieldAddress::of_path(path.as_bytes()) == listed),
            [true, true, false, false]
        );
        assert_eq!(["unix:a.sock", "shield.example:80", "192.0.2.1"].map(ShieldAddress::parse), [None; 3]);
    }
}
