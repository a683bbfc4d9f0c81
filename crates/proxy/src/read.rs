//! A reader's request: where it is aimed, and how an origin is to see it.

use std::sync::Arc;

use http::header::{HOST, IF_MODIFIED_SINCE, IF_NONE_MATCH, IF_RANGE, RANGE};
use http::request::Parts;
use http::uri::PathAndQuery;
use http::{HeaderMap, HeaderValue, Method, StatusCode, Uri};
use larkspur_keys::{Fingerprinter, Host, MAX_URL_BYTES, PublisherKeys, Url};
use larkspur_publishers::HostRoute;
use larkspur_types::Fingerprint;
use smallvec::SmallVec;

use crate::cache::{CacheKey, Object};
use crate::children::AdmittedChild;
use crate::forwarding::{self, Downstream};
use crate::reply::ErrorReply;
use crate::rules::credentials;

/// The host and target, as the reader spelled them.
pub struct Aim<'a> {
    pub host: Host,
    authority: &'a [u8],
    target: &'a str,
    authorised: bool,
}

impl<'a> Aim<'a> {
    pub fn of(request: &'a Parts) -> Result<Self, ErrorReply> {
        let mut hosts = request.headers.get_all(HOST).iter();
        let authority = match (request.uri.authority(), hosts.next(), hosts.next()) {
            (Some(authority), _, None) => authority.as_str().as_bytes(),
            (None, Some(host), None) => host.as_bytes(),
            _ => return Err(ErrorReply(StatusCode::BAD_REQUEST, "a request needs exactly one Host header")),
        };
        let host = Host::parse(authority)
            .map_err(|_| ErrorReply(StatusCode::BAD_REQUEST, "the host is not valid"))?;
        let target = request.uri.path_and_query().map_or("/", PathAndQuery::as_str);
        if target.len() > MAX_URL_BYTES {
            return Err(ErrorReply(StatusCode::URI_TOO_LONG, "the URL is longer than the limit of 16 KiB"));
        }
        Ok(Self { host, authority, target, authorised: credentials::is_authorised(&request.headers) })
    }

    /// The cache key. It holds all that the origin is told about the URL, so that one spelling cannot poison another.
    /// Readers with credentials have their own copies: those that the origin marked as shared. Children have theirs
    /// too, since the origin gets their requests unchanged.
    pub fn key(
        &self,
        site: HostRoute<'_>,
        peer: Downstream<'_>,
        child: Option<&AdmittedChild>,
    ) -> SmallVec<[u8; 256]> {
        let Some(child) = child else {
            return store_key(self.authority, peer.is_https, self.authorised, site, self.target);
        };
        let mut key = store_key(self.authority, false, false, site, self.target);
        key.extend_from_slice(child.partition.to_string().as_bytes());
        key
    }
}

pub fn store_key(
    authority: &[u8],
    is_https: bool,
    is_authorised: bool,
    site: HostRoute<'_>,
    target: &str,
) -> SmallVec<[u8; 256]> {
    // A read that came under a former table may fetch again after the cache has been emptied.
    let mut key = SmallVec::from_slice(&site.generation_epoch.to_le_bytes());
    key.extend_from_slice(authority);
    key[size_of::<u64>()..].make_ascii_lowercase();
    key.extend_from_slice(&[b'\n', u8::from(is_https), u8::from(is_authorised)]);
    key.extend_from_slice(&site.generation.to_le_bytes());
    key.extend_from_slice(target.as_bytes());
    key
}

/// A request that may have to go to the origin.
pub struct ReaderRequest {
    pub method: Method,
    pub key: CacheKey,
    pub url: Url,
    pub origin_uri: Uri,
    /// The host's generation epoch and generation when the request was routed.
    pub routed_in: (u64, u64),
    /// The headers that the origin is to get.
    pub headers: HeaderMap,
    pub publisher: PublisherKeys,
    /// Present if the request is from a child, whose shield this edge is.
    pub child: Option<Arc<AdmittedChild>>,
    /// How much of the readers' memory the request holds while it waits.
    pub held_bytes: usize,
}

impl ReaderRequest {
    pub fn new(
        request: &Parts,
        aim: Aim<'_>,
        site: HostRoute<'_>,
        peer: Downstream<'_>,
        child: Option<&Arc<AdmittedChild>>,
        fingerprinter: &Fingerprinter,
    ) -> Result<Self, ErrorReply> {
        let invalid = ErrorReply(StatusCode::BAD_REQUEST, "the URL is not valid");
        let authority = HeaderValue::from_bytes(&aim.authority.to_ascii_lowercase()).map_err(|_| invalid)?;
        Ok(Self {
            method: request.method.clone(),
            key: CacheKey::from(&aim.key(site, peer, child.map(Arc::as_ref))[..]),
            origin_uri: routed_uri(site, aim.target).ok_or(invalid)?,
            routed_in: (site.generation_epoch, site.generation),
            headers: match child {
                None => forwarding::headers(request, authority, peer),
                Some(_) => forwarding::childs_headers(request, authority),
            },
            publisher: fingerprinter.publisher(site.id),
            child: child.cloned(),
            held_bytes: larkspur_service::http::held_bytes(request, peer.is_tls),
            url: Url::from_request(aim.host, aim.target),
        })
    }

    /// The key of its URL.
    pub fn page(&self) -> Fingerprint {
        self.publisher.url(&self.url)
    }

    /// The headers that ask for all that a copy holds. A child's range is part of its key, and so stays.
    pub fn headers_for_whole(&self) -> HeaderMap {
        let mut headers = self.headers.clone();
        let of_range = [RANGE, IF_RANGE].into_iter().filter(|_| self.child.is_none());
        for name in of_range.chain([IF_NONE_MATCH, IF_MODIFIED_SINCE]) {
            headers.remove(name);
        }
        headers
    }

    pub fn disk_name(&self) -> CacheKey {
        crate::disk::name(&self.key, &self.publisher, &self.origin_uri)
    }

    /// Whether the request may have the copy's body. Only a child can be refused, by its demand.
    pub fn allows_body(&self, object: &Object) -> bool {
        self.child.as_ref().is_none_or(|child| child.allows_body(object))
    }

    /// Whether a copy that is fresh and unpurged is recent enough. Only a child can demand more.
    pub fn allows_age(&self, object: &Object) -> bool {
        self.child.as_ref().is_none_or(|child| child.allows_age(object))
    }
}

pub fn origin_uri(origin: &url::Url, target: &str) -> Option<Uri> {
    uri(origin.scheme(), origin.authority(), target)
}

pub fn routed_uri(site: HostRoute<'_>, target: &str) -> Option<Uri> {
    uri(site.scheme, &site.authority(), target)
}

fn uri(scheme: &str, authority: &str, target: &str) -> Option<Uri> {
    Uri::builder().scheme(scheme).authority(authority).path_and_query(target).build().ok()
}
