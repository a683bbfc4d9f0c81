//! The publishers' port: its limits, and requests as they were sent.

mod tap;

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::FutureExt;
use http::header::{CONNECTION, CONTENT_ENCODING, HOST};
use http::request::Parts;
use http::uri::PathAndQuery;
use http::{HeaderValue, Request, Response, StatusCode};
use http_body_util::{Either, Full};
use hyper::body::{Body as _, Incoming};
use larkspur_service::http::{self as server, AcceptedConnection, ConnectionBudget};
use larkspur_types::Time;
use parking_lot::Mutex;

use self::tap::{MAX_HEAD_BYTES, Scanner, Tap, TappedRequest};
use crate::api::feed::FeedBody;
use crate::api::{self, ApiReply};
use crate::body::RequestBody;
use crate::feed::PurgeFeed;
use crate::head::RequestHead;
use crate::service::Service;
use crate::{ARRIVAL_HEADER, IntakeLimits};

const IDLE_TIMEOUT: Duration = Duration::from_secs(120);
/// For a body, when connections run short.
const CROWDED_TIMEOUT: Duration = Duration::from_secs(1);
/// Connections, long heads and HTTP/2's streams share this much memory for each connection allowed.
const BYTES_PER_CONNECTION: usize = 96 << 10;
const LEAST_BYTES: usize = 16 << 20;

pub fn limits(limits: &IntakeLimits) -> server::HttpLimits {
    server::HttpLimits {
        max_head_bytes: MAX_HEAD_BYTES,
        head_timeout: limits.read_timeout(),
        idle_timeout: IDLE_TIMEOUT,
        outlives_client: |method| !method.is_safe(),
        ..server::HttpLimits::default()
    }
}

pub fn capacity(limits: &IntakeLimits) -> Arc<ConnectionBudget> {
    ConnectionBudget::new(
        limits.connections,
        limits.connections.saturating_mul(BYTES_PER_CONNECTION).max(LEAST_BYTES),
    )
}

pub async fn serve(
    service: Arc<Service>,
    feed: Arc<PurgeFeed>,
    AcceptedConnection { mut stream, peer, is_tls, session, .. }: AcceptedConnection,
) {
    let _counted = service.metrics.count_connection();
    let scanner = (!session.is_http2).then(|| Arc::new(Mutex::new(Scanner::new(service.clock.now()))));
    // The scanner learns the body's length before the handler returns, and so before hyper reads on.
    let handler = |request: Request<Incoming>| {
        let (mut parts, incoming) = request.into_parts();
        let TappedRequest { arrived, target } = match &scanner {
            Some(scanner) => scanner.lock().begin(incoming.size_hint().exact()),
            None => TappedRequest { arrived: service.clock.now(), target: as_http1(&mut parts) },
        };
        let head =
            RequestHead { method: parts.method, target, headers: parts.headers, peer: peer.ip(), is_tls };
        if api::feed::is_for_feed(&head) {
            return Box::pin(follow(Arc::clone(&service), Arc::clone(&feed), head, arrived)).left_future();
        }
        let reply = answer(Arc::clone(&service), scanner.clone(), head, incoming, arrived);
        reply.map(|reply| reply.map(Either::Left)).right_future()
    };
    let ending = match scanner.clone() {
        Some(scanner) => session.serve(Tap::new(&mut stream, || service.clock.now(), scanner), handler).await,
        None => Box::pin(session.serve(&mut stream, handler)).await,
    };
    stream.close(ending).await;
}

/// Puts an HTTP/2 request's authority in `Host`, and returns its target.
fn as_http1(request: &mut Parts) -> Vec<u8> {
    if let Some(Ok(host)) = request.uri.authority().map(|authority| authority.as_str().parse()) {
        request.headers.append(HOST, host);
    }
    request.uri.path_and_query().map_or("", PathAndQuery::as_str).into()
}

/// The connection ends with the feed, so no other request need be found on it.
async fn follow(
    service: Arc<Service>,
    feed: Arc<PurgeFeed>,
    head: RequestHead,
    arrived: Time,
) -> Response<Either<Full<Bytes>, FeedBody>> {
    let mut reply = match api::feed::answer(Arc::clone(&service), feed, head, arrived).await {
        Ok(reply) => reply.map(Either::Right),
        Err(failure) => api::native_refusal(&service, &failure).map(Either::Left),
    };
    reply.headers_mut().insert(CONNECTION, HeaderValue::from_static("close"));
    reply
}

fn answer(
    service: Arc<Service>,
    scanner: Option<Arc<Mutex<Scanner>>>,
    head: RequestHead,
    incoming: Incoming,
    arrived: Time,
) -> impl Future<Output = ApiReply> {
    let timeout = if service.capacity.is_crowded() { CROWDED_TIMEOUT } else { service.limits.read_timeout() };
    let mut body = RequestBody::new(incoming, head.headers.get(CONTENT_ENCODING).cloned(), timeout);
    async move {
        let mut reply = api::answer(&service, &head, &mut body).await;
        let gives_way = reply.status() == StatusCode::TOO_MANY_REQUESTS && service.capacity.is_crowded();
        if gives_way || !body.skip().await {
            reply.headers_mut().insert(CONNECTION, HeaderValue::from_static("close"));
        }
        if service.reports_arrival {
            reply.headers_mut().insert(ARRIVAL_HEADER, arrived.as_nanos().into());
        }
        scanner.inspect(|scanner| scanner.lock().end());
        reply
    }
}
