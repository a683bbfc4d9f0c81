use std::net::IpAddr;

use http::header::HOST;
use http::{HeaderMap, HeaderValue, Method};

/// A request, up to its body.
pub struct RequestHead {
    pub method: Method,
    /// Exactly as sent.
    pub target: Vec<u8>,
    pub headers: HeaderMap,
    pub peer: IpAddr,
    pub is_tls: bool,
}

impl RequestHead {
    pub fn header(&self, name: impl http::header::AsHeaderName) -> Option<&[u8]> {
        self.headers.get(name).map(HeaderValue::as_bytes)
    }

    /// The host that the request names, and the rest of its target.
    pub fn host_and_path(&self) -> (&[u8], &[u8]) {
        match self.target.strip_prefix(b"http://").or_else(|| self.target.strip_prefix(b"https://")) {
            Some(rest) => rest.split_at(memchr::memchr2(b'/', b'?', rest).unwrap_or(rest.len())),
            None => (self.header(HOST).unwrap_or_default(), &self.target),
        }
    }
}
