//! This edge as a shield. It serves a child only once it has applied all that the child has, and alters nothing: the
//! origin gets the child's request, and the child gets the origin's reply and a label.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use http::header::{TE, TRAILER};
use http::request::Parts;
use http::{HeaderMap, HeaderValue, Method, StatusCode};
use hyper::body::{Body as _, Incoming};
use larkspur_gate::validators::Trust;
use larkspur_keys::PublisherKeys;
use larkspur_tier::marks::HIDDEN_TAGS_HEADER;
use larkspur_tier::{Demand, LABEL_HEADER, Label, POLL_INTERVAL, Progress, Provenance};
use larkspur_types::Time;
use tokio::time::sleep;

use crate::Proxy;
use crate::body::Body;
use crate::cache::Object;
use crate::reply::{self, Refusal, Response};
use crate::rules::fields;
use crate::rules::partition::Partition;

/// A child's request whose demand is met.
pub struct Child {
    pub demand: Demand,
    pub partition: Partition,
    /// See [`larkspur_tier::Holdings::written_off`].
    written_off: Time,
    reads_trailers: bool,
}

/// Waits until the demand is met, and leaves the request as the origin is to get it. No refusal has a label, so the child
/// then asks the origin.
pub async fn admit(
    proxy: &Proxy,
    demand: &HeaderValue,
    request: &mut Parts,
    body: &Incoming,
) -> Result<Child, Refusal> {
    let unsigned = Refusal(StatusCode::FORBIDDEN, "Larkspur-Demand is not from an edge of this network");
    let demand = proxy.keys.read().tier.admit(demand.as_bytes(), proxy.clock.now()).ok_or(unsigned)?;
    if request.method != Method::GET || !body.is_end_stream() {
        return Err(Refusal(StatusCode::BAD_REQUEST, "a shield takes only a GET with no body"));
    }
    loop {
        let now = proxy.clock.now();
        match demand.progress(&proxy.holdings, proxy.gate.is_confirmed(now), now) {
            Progress::Met => break,
            Progress::Waiting => sleep(POLL_INTERVAL).await,
            Progress::Behind => {
                let message = "this shield has yet to apply all that the edge has";
                return Err(Refusal(StatusCode::SERVICE_UNAVAILABLE, message));
            }
        }
    }
    let reads_trailers = fields::has_member(&request.headers, &TE, "trailers");
    fields::remove_hop_by_hop(&mut request.headers, |_| false);
    let partition = Partition::of(demand.terms().cache_key, &request.headers);
    Ok(Child { demand, partition, written_off: proxy.holdings.written_off(), reads_trailers })
}

/// Marks a reply as the origin's to this very request. It turns true if tags or caching headers follow the body.
#[derive(Clone)]
pub struct Own(pub Arc<AtomicBool>);

impl Child {
    /// Otherwise the child could not use the reply, and its own request to the origin would be the second.
    pub fn check_publisher(&self, publisher: PublisherKeys) -> Result<(), Refusal> {
        let is_same = self.demand.terms().owners.iter().all(|&owner| owner == publisher.everything());
        let message = "the Host is not that of the publisher whose page the edge has asked for";
        is_same.then_some(()).ok_or(Refusal(StatusCode::MISDIRECTED_REQUEST, message))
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
        let mut response =
            reply::unless_reader_has(reply::assemble(object.status, headers, object.open()?), request);
        let copy = Provenance {
            keys: object.stamp.keys().collect(),
            body_age: self.demand.age_of(object.stamp.at_origin()),
            held: object.elapsed(now),
            trust: object.trust,
        };
        self.label(&mut response, &Label::Shared(copy));
        Some(response)
    }

    /// Labels a reply that is marked as [`Own`].
    pub fn finish(&self, mut response: Response) -> Response {
        let Some(Own(has_late_headers)) = response.extensions_mut().remove() else { return response };
        self.label(&mut response, &Label::Own);
        if !self.reads_trailers {
            return response;
        }
        // A built-in child must not keep such a reply, just as if it had come from the origin.
        if has_late_headers.load(Ordering::Relaxed) {
            response.headers_mut().insert(TRAILER, HeaderValue::from_static("cache-control"));
            return response;
        }
        response.headers_mut().insert(TRAILER, HeaderValue::from_static(HIDDEN_TAGS_HEADER));
        response.map(|body| match body {
            Body::Stream(chunks) => Body::Trailed(chunks, has_late_headers),
            whole => whole,
        })
    }

    fn label(&self, response: &mut Response, label: &Label) {
        let text = label.to_text(&self.demand).try_into().expect("a label is ASCII");
        response.headers_mut().insert(LABEL_HEADER, text);
    }
}
