//! Header names, list syntax, and the headers that stop at a proxy.

use std::time::SystemTime;

use http::header::{
    CONNECTION, CONTENT_LENGTH, COOKIE, PROXY_AUTHENTICATE, PROXY_AUTHORIZATION, TE, TRAILER,
    TRANSFER_ENCODING, UPGRADE,
};
use http::{HeaderMap, HeaderName, HeaderValue};
use larkspur_keys::Tag;
use larkspur_policy::stacked::tags_mark;
pub use larkspur_policy::syntax::{is_token, members, number};
use larkspur_tier::{DEMAND_HEADER, LABEL_HEADER, marks};

pub static CDN_LOOP: HeaderName = HeaderName::from_static("cdn-loop");
pub static DEMAND: HeaderName = HeaderName::from_static(DEMAND_HEADER);
pub static SURROGATE_CAPABILITY: HeaderName = HeaderName::from_static("surrogate-capability");
pub static SURROGATE_CONTROL: HeaderName = HeaderName::from_static("surrogate-control");
pub static X_FORWARDED_FOR: HeaderName = HeaderName::from_static("x-forwarded-for");
pub static X_FORWARDED_PROTO: HeaderName = HeaderName::from_static("x-forwarded-proto");

/// Some origins send a header line for each tag.
pub const MAX_REPLY_LINES: usize = 8192;
const MAX_REPLY_BYTES: usize = 400 << 10;

/// Whether an origin could have sent these in one reply.
pub fn fit_one_reply(headers: &HeaderMap) -> bool {
    let text = headers.iter().map(|(name, value)| name.as_str().len() + value.len());
    headers.len() <= MAX_REPLY_LINES && text.sum::<usize>() <= MAX_REPLY_BYTES
}

/// The memory that headers take.
pub fn bytes(headers: &HeaderMap) -> usize {
    // A header's place in its map, and the rounding of its allocations.
    const OVERHEAD: usize = 144;
    headers.iter().map(|(name, value)| OVERHEAD + name.as_str().len() + value.len()).sum()
}

/// What an origin says to the edge alone.
pub fn is_hidden(name: &HeaderName) -> bool {
    Tag::is_header(name.as_str()) || name == SURROGATE_CONTROL || name == LABEL_HEADER
}

/// The members of a comma-separated list, over all its lines.
pub fn list<'a>(headers: &'a HeaderMap, name: &HeaderName) -> impl Iterator<Item = &'a [u8]> + use<'a> {
    headers.get_all(name).into_iter().flat_map(|line| members(line.as_bytes()))
}

/// What joins a header's lines into one. HTTP/2 sends each cookie as a line of its own.
pub fn separator(name: &HeaderName) -> &'static [u8] {
    if name == COOKIE { b"; " } else { b", " }
}

pub fn date(headers: &HeaderMap, name: HeaderName) -> Option<SystemTime> {
    httpdate::parse_http_date(single(headers, name)?.to_str().ok()?).ok()
}

pub fn length(headers: &HeaderMap) -> Option<u64> {
    number(headers.get(CONTENT_LENGTH)?.as_bytes())
}

/// `None` if the header is absent or repeated.
pub fn single(headers: &HeaderMap, name: HeaderName) -> Option<&HeaderValue> {
    let mut lines = headers.get_all(name).into_iter();
    lines.next().filter(|_| lines.next().is_none())
}

pub fn has_member(headers: &HeaderMap, name: &HeaderName, word: &str) -> bool {
    list(headers, name).any(|member| member.eq_ignore_ascii_case(word.as_bytes()))
}

/// The words of a header's name. CGI and its heirs read `X-Host`, `X_Host` and `X.Host` as one name.
pub fn words(name: &HeaderName) -> impl Iterator<Item = &str> {
    name.as_str().split(|letter: char| !letter.is_ascii_alphanumeric())
}

/// Whether a request has been through a Larkspur edge.
pub fn has_looped(request: &HeaderMap) -> bool {
    request.get_all(&CDN_LOOP).iter().any(|line| marks::names_larkspur(line.as_bytes()))
}

/// Whether a rule of [`marks`] holds for any line.
pub fn has_mark(reply: &HeaderMap, rule: fn(&[u8], &[u8]) -> bool) -> bool {
    reply.iter().any(|(name, value)| rule(name.as_ref(), value.as_bytes()))
}

/// Whether the body is still encoded after hyper has undone one `chunked`.
pub fn has_transfer_coding(headers: &HeaderMap) -> bool {
    let mut codings =
        list(headers, &TRANSFER_ENCODING).filter(|coding| !coding.eq_ignore_ascii_case(b"identity"));
    codings.next().is_some_and(|first| !first.eq_ignore_ascii_case(b"chunked")) || codings.next().is_some()
}

/// Those that `is_kept` stay even if `Connection` names them.
pub fn remove_hop_by_hop(headers: &mut HeaderMap, is_kept: fn(&HeaderName) -> bool) {
    let listed: Vec<_> =
        list(headers, &CONNECTION).filter_map(|name| HeaderName::from_bytes(name).ok()).collect();
    let standard =
        [CONNECTION, PROXY_AUTHENTICATE, PROXY_AUTHORIZATION, TE, TRAILER, TRANSFER_ENCODING, UPGRADE];
    for name in listed.iter().filter(|name| !is_kept(name)).chain(&standard) {
        headers.remove(name);
    }
    for name in ["keep-alive", "proxy-connection", "proxy-authentication-info"] {
        headers.remove(name);
    }
}

/// Says so if the `hidden` headers have tags. A cache in front may keep the reply, and no purge of those could reach its copy.
pub fn mark_removed_tags(headers: &mut HeaderMap, hidden: &HeaderMap) {
    if hidden.keys().any(|name| Tag::is_header(name.as_str())) {
        let name = const { HeaderName::from_static(marks::HIDDEN_TAGS_HEADER) };
        headers.insert(name, const { HeaderValue::from_static(tags_mark(true).value) });
    }
}

/// For a reader's reply that is not stored.
pub fn hide(headers: &mut HeaderMap) {
    let hidden = take_hidden(headers);
    mark_removed_tags(headers, &hidden);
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
