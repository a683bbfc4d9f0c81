//! The request headers that an origin gets. Only the edge tells it about the reader and the URL.

use std::net::{IpAddr, SocketAddr};

use http::header::{CONNECTION, EXPECT, HOST, VIA};
use http::request::Parts;
use http::{HeaderMap, HeaderName, HeaderValue, Version};
use ipnet::IpNet;

use crate::rules::credentials;
use crate::rules::fields::{self, CDN_LOOP, SURROGATE_CAPABILITY, X_FORWARDED_FOR, X_FORWARDED_PROTO};

/// This edge assembles nothing.
const OWN_CAPABILITY: &str = "larkspur=\"Surrogate/1.0\"";

// Origins take these for a proxy's word on the address, scheme, host or path. None is in the cache key, so
// with one of them a reader could plant links, or another page, in everyone's copy. `X-` is left off.
const FORWARDING_NAMES: &str = "base-url cf-visitor fastly-ssl forward-for forward-proto \
    front-end-https host host-override http-destinationurl http-host-override https ingress-path matched-path \
    middleware-subrequest now-route-matches original-for original-host original-method original-path \
    original-prefix original-proto original-uri originating-ip override-url proto protocol proxy \
    proxy-host proxy-url real-host request-uri rewrite-url scheme script-name ssl \
    surrogate-capability url-scheme";
const FORWARDING_PARTS: [&str; 9] = [
    "forwarded",
    "client-ip",
    "connecting-ip",
    "real-ip",
    "envoy-",
    "invoke-",
    "original-url",
    "unencoded-url",
    "remote-user",
];
/// Families by which a front end tells who has logged in, where the site is mounted, or that it sends files itself.
const FORWARDING_PREFIXES: &str = "accel- amzn-oidc-identity appengine- appgw- appservice- arr- auth-request- \
    authenticated-user azure- client-cert goog-authenticated-user iis- ms-client-principal ms-original- ms-token- \
    remote- sendfile ssl-client- vhm- waws- webauth-";

/// With one of these, the reply to another method would be stored as the page.
const METHOD_OVERRIDES: [&str; 3] = ["http-method", "http-method-override", "method-override"];

/// The other end of the connection: a reader, or a proxy in front of the edge.
#[derive(Clone, Copy)]
pub struct Downstream<'a> {
    address: IpAddr,
    trusted_proxies: &'a [IpNet],
    pub is_tls: bool,
    /// The scheme that the reader used.
    pub is_https: bool,
}

impl<'a> Downstream<'a> {
    pub fn new(address: IpAddr, is_tls: bool, trusted_proxies: &'a [IpNet], request: &HeaderMap) -> Self {
        let mut peer = Self { address, trusted_proxies, is_tls, is_https: is_tls };
        if peer.trusts(address)
            && let Some(scheme) = fields::list(request, &X_FORWARDED_PROTO).next()
        {
            peer.is_https = scheme.eq_ignore_ascii_case(b"https");
        }
        peer
    }

    fn trusts(&self, address: IpAddr) -> bool {
        self.trusted_proxies.iter().any(|network| network.contains(&address))
    }

    /// The reader's address and then each trusted proxy's. A proxy vouches only for the hop before it.
    fn hops(&self, request: &HeaderMap) -> HeaderValue {
        let mut hops: Vec<_> = self.hops_back(request).map(|hop| hop.to_string()).collect();
        hops.reverse();
        HeaderValue::try_from(hops.join(", ")).expect("addresses are ASCII")
    }

    pub fn reader(&self, request: &HeaderMap) -> IpAddr {
        self.hops_back(request).last().unwrap_or(self.address).to_canonical()
    }

    fn hops_back(&self, request: &HeaderMap) -> impl Iterator<Item = IpAddr> {
        let lines = request.get_all(&X_FORWARDED_FOR).into_iter();
        let mut claimed = lines.flat_map(|line| line.as_bytes().split(|&byte| byte == b',')).rev();
        let before = move |&hop: &IpAddr| parse_address(claimed.next().filter(|_| self.trusts(hop))?);
        std::iter::successors(Some(self.address), before)
    }
}

fn parse_address(text: &[u8]) -> Option<IpAddr> {
    let text = std::str::from_utf8(text).ok()?.trim();
    let address = text.parse().or_else(|_| text.parse().map(|with_port: SocketAddr| with_port.ip()));
    Some(address.ok()?.to_canonical())
}

pub fn headers(request: &Parts, authority: HeaderValue, peer: Downstream<'_>) -> HeaderMap {
    let mut sent = request.headers.clone();
    fields::remove_hop_by_hop(&mut sent, |_| false);
    let is_passed = |name: &&HeaderName| {
        let spelling = fields::words(name).collect::<Vec<_>>().join("-");
        let bare = spelling.strip_prefix("x-").unwrap_or(&spelling);
        let is_forwarding = FORWARDING_NAMES.split(' ').any(|known| known == bare)
            || FORWARDING_PREFIXES.split(' ').any(|prefix| bare.starts_with(prefix))
            || FORWARDING_PARTS.iter().any(|part| bare.contains(part));
        !(is_forwarding || *name == EXPECT || request.method.is_safe() && METHOD_OVERRIDES.contains(&bare))
    };
    let mut headers = HeaderMap::with_capacity(sent.keys_len() + 6);
    headers.insert(HOST, authority);
    headers.extend(sent.keys().filter(is_passed).map(|name| (name.clone(), one_line(&sent, name))));
    headers.insert(&X_FORWARDED_FOR, peer.hops(&request.headers));
    headers
        .insert(&X_FORWARDED_PROTO, HeaderValue::from_static(if peer.is_https { "https" } else { "http" }));
    headers.insert(&SURROGATE_CAPABILITY, HeaderValue::from_static(OWN_CAPABILITY));
    let via = if request.version == Version::HTTP_2 { "2 larkspur" } else { "1.1 larkspur" };
    headers.append(VIA, HeaderValue::from_static(via));
    headers.append(&CDN_LOOP, HeaderValue::from_static("larkspur"));
    keep_login_apart(headers)
}

/// A child has already made its request what the origin is to get. In HTTP/2 it has no `Host`.
pub fn childs_headers(request: &Parts, authority: HeaderValue) -> HeaderMap {
    let mut headers = request.headers.clone();
    headers.entry(HOST).or_insert(authority);
    keep_login_apart(headers)
}

fn keep_login_apart(mut headers: HeaderMap) -> HeaderMap {
    if credentials::log_in_the_connection(&headers) {
        headers.insert(CONNECTION, HeaderValue::from_static("close"));
    }
    headers
}

/// Some origins read only one of a header's lines, while `Vary` compares them all.
fn one_line(headers: &HeaderMap, name: &HeaderName) -> HeaderValue {
    let lines: Vec<_> = headers.get_all(name).iter().map(HeaderValue::as_bytes).collect();
    HeaderValue::from_bytes(&lines.join(fields::separator(name))).expect("each line was valid")
}
