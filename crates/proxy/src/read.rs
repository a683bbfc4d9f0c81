//! A reader's request: where it is aimed, and how an origin is to see it.

use std::hash::{BuildHasher, RandomState};
use std::sync::{Arc, LazyLock};

use http::header::HOST;
use http::request::Parts;
use http::uri::PathAndQuery;
use http::{HeaderMap, HeaderValue, Method, StatusCode, Uri};
use larkspur_keys::{Fingerprinter, Host, MAX_URL_BYTES, PublisherKeys, Url};
use larkspur_publishers::Site;
use larkspur_tier::{Demand, Partition};
use smallvec::SmallVec;

use crate::cache::Key;
use crate::forwarding::{self, Peer};
use crate::reply::Refusal;
use crate::rules::credentials;

/// The host and target, as the reader spelled them.
pub struct Aim<'a> {
    pub host: Host,
    authority: &'a [u8],
    target: &'a str,
    authorised: bool,
    headers: &'a HeaderMap,
}

impl<'a> Aim<'a> {
    pub fn of(request: &'a Parts) -> Result<Self, Refusal> {
        let mut hosts = request.headers.get_all(HOST).iter();
        let authority = match (request.uri.authority(), hosts.next(), hosts.next()) {
            (Some(authority), _, None) => authority.as_str().as_bytes(),
            (None, Some(host), None) => host.as_bytes(),
            _ => return Err(Refusal(StatusCode::BAD_REQUEST, "a request needs exactly one Host header")),
        };
        let host =
            Host::parse(authority).map_err(|_| Refusal(StatusCode::BAD_REQUEST, "the host is not valid"))?;
        let target = request.uri.path_and_query().map_or("/", PathAndQuery::as_str);
        if target.len() > MAX_URL_BYTES {
            return Err(Refusal(StatusCode::URI_TOO_LONG, "the URL is longer than the limit of 16 KiB"));
        }
        Ok(Self {
            host,
            authority,
            target,
            authorised: credentials::is_authorised(&request.headers),
            headers: &request.headers,
        })
    }

    /// Holds all that the origin is told about the URL, so that one spelling cannot poison another.
    /// Readers with credentials have their own copies: those that the origin marked as shared.
    pub fn key(&self, site: Site<'_>, peer: Peer<'_>) -> SmallVec<[u8; 256]> {
        let mut key = store_key(self.authority, peer.is_https, self.authorised, site, self.target);
        if let Some(child) = peer.child {
            static DIGEST: LazyLock<RandomState> = LazyLock::new(RandomState::new);
            let own = child.partition().beyond_class().to_text();
            let with = |capabilities| Partition::by_digest(DIGEST.hash_one((&own, capabilities))).to_text();
            key.extend_from_slice(
                peer.capabilities(self.headers).map(with).as_ref().unwrap_or(&own).as_bytes(),
            );
        }
        key
    }
}

pub fn store_key(
    authority: &[u8],
    is_https: bool,
    is_authorised: bool,
    site: Site<'_>,
    target: &str,
) -> SmallVec<[u8; 256]> {
    let mut key = SmallVec::from_slice(authority);
    key.make_ascii_lowercase();
    key.extend_from_slice(&[b'\n', u8::from(is_https), u8::from(is_authorised)]);
    key.extend_from_slice(&site.generation.to_le_bytes());
    // A read that came under a former table may fetch again after the cache has been emptied.
    key.extend_from_slice(&site.lineage.to_le_bytes());
    key.extend_from_slice(target.as_bytes());
    key
}

/// A request that may have to go to the origin.
pub struct Read {
    pub method: Method,
    pub key: Key,
    pub url: Url,
    pub origin_uri: Uri,
    /// As the origin is to see them.
    pub headers: HeaderMap,
    pub publisher: PublisherKeys,
    pub child: Option<Arc<Demand>>,
    /// The readers whom this edge keeps apart, and so must a shield with other rules.
    pub partition: Partition,
    /// What it keeps of the readers' memory while it waits.
    pub held_bytes: usize,
}

impl Read {
    pub fn new(
        request: &Parts,
        aim: Aim<'_>,
        site: Site<'_>,
        peer: Peer<'_>,
        fingerprinter: &Fingerprinter,
    ) -> Result<Self, Refusal> {
        let invalid = Refusal(StatusCode::BAD_REQUEST, "the URL is not valid");
        let authority = HeaderValue::from_bytes(&aim.authority.to_ascii_lowercase()).map_err(|_| invalid)?;
        let class = [peer.is_https, aim.authorised, credentials::are_in(&request.headers)];
        Ok(Self {
            partition: Partition::by_class(class.into_iter().rfold(0, |bits, bit| bits << 1 | u8::from(bit))),
            method: request.method.clone(),
            key: Key::from(&aim.key(site, peer)[..]),
            origin_uri: origin_uri(&site.publisher.origin, aim.target).ok_or(invalid)?,
            headers: forwarding::headers(request, authority, peer),
            publisher: fingerprinter.publisher(&site.publisher.id),
            child: peer.child.cloned(),
            held_bytes: larkspur_service::http::held_bytes(request, peer.is_tls),
            url: Url::from_request(aim.host, aim.target),
        })
    }
}

pub fn origin_uri(origin: &url::Url, target: &str) -> Option<Uri> {
    Uri::builder().scheme(origin.scheme()).authority(origin.authority()).path_and_query(target).build().ok()
}
