//! Where a request to an origin goes, and an open connection that goes there.

use std::net::IpAddr;
use std::time::Duration;

use http::Uri;
use http::uri::{Authority, Scheme};
use hyper::client::conn::http1::SendRequest;

use super::metered::HeadCount;
use crate::body::ProxyBody;

/// The least that a connection is charged.
pub const PLAIN_BYTES: usize = 40 << 10;

/// Requests with the same route can use the same connections.
#[derive(Clone, PartialEq, Eq, Hash)]
pub struct OriginRoute {
    pub authority: Authority,
    pub is_tls: bool,
    /// The request has no effect and no body, so it can be sent again if its connection proves dead.
    pub is_repeatable: bool,
}

impl OriginRoute {
    pub fn new(origin: &Uri, is_repeatable: bool) -> Self {
        let authority = origin.authority().expect("an origin has a host").clone();
        Self { authority, is_tls: origin.scheme() == Some(&Scheme::HTTPS), is_repeatable }
    }

    /// The buffers and tasks of a connection with narrow reads.
    pub fn connection_bytes(&self) -> usize {
        if self.is_tls { 64 << 10 } else { PLAIN_BYTES }
    }

    /// A request that cannot be repeated gets only a connection that was alive a moment ago.
    pub fn idle_timeout(&self) -> Duration {
        Duration::from_secs(if self.is_repeatable { 30 } else { 1 })
    }

    pub fn port(&self) -> u16 {
        self.authority.port_u16().unwrap_or(if self.is_tls { 443 } else { 80 })
    }

    pub fn host(&self) -> &str {
        self.authority.host().trim_matches(['[', ']'])
    }
}

pub struct OriginConnection {
    pub sender: SendRequest<ProxyBody>,
    pub address: IpAddr,
    pub head: HeadCount,
}
