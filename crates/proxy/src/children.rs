//! This edge as a shield alters nothing. The origin gets a child's request, and the child gets the origin's reply and a label.

use std::hash::{BuildHasher, RandomState};
use std::io;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, LazyLock};
use std::task::Poll;

use futures_util::{StreamExt, stream};
use http::header::{AGE, DATE, EXPIRES, TE, TRAILER};
use http::request::Parts;
use http::{HeaderMap, HeaderValue, StatusCode, Version};
use larkspur_gate::validators::Trust;
use larkspur_keys::{Fingerprinter, PublisherKeys};
use larkspur_publishers::HostRoute;
use larkspur_tier::marks::HIDDEN_TAGS_HEADER;
use larkspur_tier::{CopyProvenance, Demand, LABEL_HEADER, ShieldAddress, ShieldLabel, backend_key};
use larkspur_types::Time;

use crate::body::ProxyBody;
use crate::cache::Object;
use crate::reply::{self, ErrorReply, Response};
use crate::rules::partition::Partition;
use crate::rules::{conditional, fields};

/// The headers that are only about the connection between the tiers.
const OF_THE_CONNECTION: [&str; 4] = ["connection", "keep-alive", "proxy-connection", "te"];

/// A child's request whose demand is met.
pub struct AdmittedChild {
    pub demand: Demand,
    /// See [`ShieldLabel::to_text`].
    called_at: Vec<ShieldAddress>,
    pub partition: Partition,
    /// The HTTP version in which the child would ask the origin.
    pub version: Version,
    /// See [`larkspur_tier::AppliedSet::written_off`].
    written_off: Time,
    reads_trailers: bool,
}

/// Marks a reply as the origin's answer to this very request, or as standing in for that. The flag turns true if tags
/// or caching headers follow the body.
#[derive(Clone, Default)]
pub struct Own(pub Arc<AtomicBool>);

/// Has a child take this refusal as the origin's, so that it does not go to the origin itself. The header stops any
/// retries by the child's config.
pub fn sparing_origin(mut refusal: Response) -> Response {
    refusal.extensions_mut().insert(Own::default());
    refusal.headers_mut().insert("larkspur-overload", HeaderValue::from_static("1"));
    refusal
}

impl AdmittedChild {
    /// Also strips the request's hop-by-hop headers, leaving what the origin is to get.
    ///
    /// It refuses a request that would lose any header but [`OF_THE_CONNECTION`]. The child would have sent that header to
    /// the origin, and would store the reply as if it had.
    pub fn new(
        demand: Demand,
        called_at: Vec<ShieldAddress>,
        written_off: Time,
        request: &mut Parts,
        fingerprinter: &Fingerprinter,
    ) -> Result<Self, ErrorReply> {
        let is_http_10 = demand.terms().is_http_10 || request.version == Version::HTTP_10;
        let (version, request) =
            (if is_http_10 { Version::HTTP_10 } else { Version::HTTP_11 }, &mut request.headers);
        let reads_trailers = fields::has_member(request, &TE, "trailers");
        let meant_for_origin =
            request.keys().filter(|name| !OF_THE_CONNECTION.contains(&name.as_str())).count();
        fields::remove_hop_by_hop(request, |_| false);
        if request.keys_len() != meant_for_origin {
            return Err(ErrorReply(StatusCode::BAD_REQUEST, "a shield cannot pass on a hop-by-hop header"));
        }
        let partition = Partition::of(demand.terms().cache_key, version, request, fingerprinter);
        Ok(Self { demand, called_at, partition, version, written_off, reads_trailers })
    }

    /// Refuses a request whose host is not the demanded publisher's. The child could not use the reply, and would fetch
    /// again.
    pub fn check_publisher(&self, publisher: PublisherKeys) -> Result<(), ErrorReply> {
        let is_same = self.demand.terms().owners.iter().all(|&owner| owner == publisher.everything());
        let message = "the Host is not that of the publisher whose page the edge has asked for";
        is_same.then_some(()).ok_or(ErrorReply(StatusCode::MISDIRECTED_REQUEST, message))
    }

    /// Refuses a child that would itself ask another server, since that may have another site.
    pub fn check_origin(&self, site: HostRoute<'_>) -> Result<(), ErrorReply> {
        static REFUSALS: AtomicU64 = AtomicU64::new(0);
        let backends = &self.demand.terms().backends;
        let is_same = backends.is_empty() || backends.contains(&backend_key(site.origin().as_bytes()));
        if is_same {
            return Ok(());
        }
        let refusals = REFUSALS.fetch_add(1, Ordering::Relaxed) + 1;
        if refusals.is_power_of_two() {
            tracing::warn!(
                origin = %site.origin(),
                refusals,
                "refused a child whose backend is not this origin: if it is the same site, give the child `same_as`"
            );
        }
        Err(ErrorReply(
            StatusCode::CONFLICT,
            "the edge's backend is not the origin in the table of publishers",
        ))
    }

    /// Whether the body can serve this child, if need be after a 304.
    pub fn allows_body(&self, object: &Object) -> bool {
        self.demand.allows_body(object.stamp.at_origin(), |key| object.stamp.carries(key))
    }

    /// Whether the origin has vouched for the copy lately enough.
    pub fn allows_age(&self, Object { stamp, trust, .. }: &Object) -> bool {
        let answers_purges_until = if *trust == Trust::Strong { stamp.began() } else { stamp.at_origin() };
        self.demand.allows_age(stamp.began()) && self.written_off <= answers_purges_until
    }

    /// Answers from a copy. `None` if its body is lost.
    pub fn share(&self, object: &Object, request: &HeaderMap, now: Time) -> Option<Response> {
        let mut headers = object.headers.clone();
        headers.extend(object.hidden.clone());
        let digest = digest_of(&headers);
        let mut response = reply::assemble(object.status, headers, object.open()?);
        if self.demand.terms().accepted_headers.is_none_or(|accepted| accepted == digest) {
            response = reply::unless_reader_has(response, request);
        }
        let copy = CopyProvenance {
            keys: object.stamp.keys().collect(),
            body_age: self.demand.age_of(object.stamp.at_origin()),
            held: object.elapsed(now),
            // The shield renews no slice, but a child tells by its validator which slices are of one version.
            trust: match object.status {
                StatusCode::PARTIAL_CONTENT => conditional::trust(StatusCode::OK, &object.headers),
                _ => object.trust,
            },
            headers: digest,
        };
        self.label(&mut response, &ShieldLabel::Shared(copy));
        Some(response)
    }

    /// Labels a reply that is marked as [`Own`].
    pub fn finish(&self, mut response: Response) -> Response {
        let Some(Own(has_late_headers)) = response.extensions_mut().remove() else { return response };
        self.label(&mut response, &ShieldLabel::Own);
        // No child may keep such a reply, just as if it had come from the origin.
        if has_late_headers.load(Ordering::Relaxed) {
            response.headers_mut().insert(TRAILER, HeaderValue::from_static("cache-control"));
            return response;
        }
        if !self.reads_trailers {
            // Only a body that breaks off keeps such a child from storing the page without its tags.
            let verdict = stream::poll_fn(move |_| {
                let is_late = has_late_headers.load(Ordering::Relaxed);
                Poll::Ready(is_late.then(|| Err(io::Error::other("the child cannot read a trailer"))))
            });
            return response.map(|body| match body {
                ProxyBody::Stream(chunks) => ProxyBody::stream(chunks.chain(verdict.take(1))),
                whole => whole,
            });
        }
        response.headers_mut().insert(TRAILER, HeaderValue::from_static(HIDDEN_TAGS_HEADER));
        response.map(|body| match body {
            ProxyBody::Stream(chunks) => ProxyBody::Trailed(chunks, has_late_headers),
            whole => whole,
        })
    }

    fn label(&self, response: &mut Response, label: &ShieldLabel) {
        let text = label.to_text(&self.demand, &self.called_at).try_into().expect("a label is ASCII");
        response.headers_mut().insert(LABEL_HEADER, text);
    }
}

/// See [`CopyProvenance::headers`]. A 304 may have changed the order of the names.
fn digest_of(headers: &HeaderMap) -> u64 {
    static HASHER: LazyLock<RandomState> = LazyLock::new(Default::default);
    let mut lines = Vec::from_iter(headers.iter().filter(|(name, _)| ![AGE, DATE, EXPIRES].contains(name)));
    lines.sort_by_key(|&(name, _)| name.as_str());
    HASHER.hash_one(lines) | 1
}
