//! Header names, list syntax, and the headers that stop at a proxy.

use std::time::SystemTime;

use http::header::{
    CONNECTION, PROXY_AUTHENTICATE, PROXY_AUTHORIZATION, TE, TRAILER, TRANSFER_ENCODING, UPGRADE,
};
use http::{HeaderMap, HeaderName};
use larkspur_purge::Tag;

pub static CDN_LOOP: HeaderName = HeaderName::from_static("cdn-loop");
pub static SURROGATE_CAPABILITY: HeaderName = HeaderName::from_static("surrogate-capability");
pub static SURROGATE_CONTROL: HeaderName = HeaderName::from_static("surrogate-control");
pub static X_FORWARDED_FOR: HeaderName = HeaderName::from_static("x-forwarded-for");
pub static X_FORWARDED_HOST: HeaderName = HeaderName::from_static("x-forwarded-host");
pub static X_FORWARDED_PROTO: HeaderName = HeaderName::from_static("x-forwarded-proto");

/// What an origin says to the edge alone.
pub fn is_hidden(name: &HeaderName) -> bool {
    Tag::is_header(name.as_str()) || name == SURROGATE_CONTROL
}

/// The members of a comma-separated list, over all its lines. A comma inside quotes separates nothing.
pub fn list<'a>(headers: &'a HeaderMap, name: &HeaderName) -> impl Iterator<Item = &'a [u8]> + use<'a> {
    headers.get_all(name).into_iter().flat_map(|line| members(line.as_bytes()))
}

pub fn members(line: &[u8]) -> impl Iterator<Item = &[u8]> {
    let (mut quoted, mut escaped) = (false, false);
    let separates = move |&byte: &u8| {
        quoted ^= byte == b'"' && !escaped;
        escaped = quoted && !escaped && byte == b'\\';
        byte == b',' && !quoted
    };
    line.split(separates).map(<[u8]>::trim_ascii).filter(|member| !member.is_empty())
}

pub fn unquote(value: &[u8]) -> &[u8] {
    value.strip_prefix(b"\"").and_then(|rest| rest.strip_suffix(b"\"")).unwrap_or(value)
}

/// Digits alone. A number too large for the type counts as the largest.
pub fn number(digits: &[u8]) -> Option<u64> {
    let add = |sum: u64, digit: &u8| sum.saturating_mul(10).saturating_add(u64::from(digit - b'0'));
    (!digits.is_empty() && digits.iter().all(u8::is_ascii_digit)).then(|| digits.iter().fold(0, add))
}

pub fn date(headers: &HeaderMap, name: HeaderName) -> Option<SystemTime> {
    httpdate::parse_http_date(headers.get(name)?.to_str().ok()?).ok()
}

pub fn remove_hop_by_hop(headers: &mut HeaderMap) {
    let listed: Vec<_> =
        list(headers, &CONNECTION).filter_map(|name| HeaderName::from_bytes(name).ok()).collect();
    let standard =
        [CONNECTION, PROXY_AUTHENTICATE, PROXY_AUTHORIZATION, TE, TRAILER, TRANSFER_ENCODING, UPGRADE];
    // A tag counts even if the origin addressed it to this hop alone.
    for name in listed.iter().chain(&standard).filter(|name| !is_hidden(name)) {
        headers.remove(name);
    }
    for name in ["keep-alive", "proxy-connection", "proxy-authentication-info"] {
        headers.remove(name);
    }
}

/// Removes what readers must not see, and returns it.
pub fn take_hidden(headers: &mut HeaderMap) -> HeaderMap {
    let mut hidden = HeaderMap::new();
    for (name, value) in headers.iter().filter(|(name, _)| is_hidden(name)) {
        hidden.append(name, value.clone());
    }
    for name in hidden.keys() {
        headers.remove(name);
    }
    hidden
}
