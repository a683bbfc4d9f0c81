//! The publishers' port: its limits, and requests as they were sent.

mod tap;

use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use http::header::{CONNECTION, HOST};
use http::uri::PathAndQuery;
use http::{HeaderValue, Request, StatusCode};
use hyper::body::{Body as _, Incoming};
use larkspur_service::http::{self as server, Capacity, Connection};
use parking_lot::Mutex;

use self::tap::{MAX_HEAD_BYTES, Scanner, Sighting, Tap};
use crate::api::{self, Reply};
use crate::body::Body;
use crate::head::Head;
use crate::service::Service;
use crate::{ARRIVAL_HEADER, Limits};

const IDLE_TIMEOUT: Duration = Duration::from_secs(120);
/// For a body, when connections run short.
const CROWDED_TIMEOUT: Duration = Duration::from_secs(1);
/// Connections, long heads and HTTP/2's streams share this much memory for each connection allowed.
const BYTES_PER_CONNECTION: usize = 96 << 10;
const LEAST_BYTES: usize = 16 << 20;

pub fn limits(limits: &Limits) -> server::Limits {
    server::Limits {
        max_head_bytes: MAX_HEAD_BYTES,
        head_timeout: limits.read_timeout(),
        idle_timeout: IDLE_TIMEOUT,
        ..server::Limits::default()
    }
}

pub fn capacity(limits: &Limits) -> Arc<Capacity> {
    Capacity::new(
        limits.connections,
        limits.connections.saturating_mul(BYTES_PER_CONNECTION).max(LEAST_BYTES),
    )
}

pub async fn serve(service: Arc<Service>, Connection { mut stream, peer, session }: Connection) {
    let _counted = service.metrics.count_connection();
    let scanner = (!session.is_http2).then(|| Arc::new(Mutex::new(Scanner::new(service.clock.now()))));
    // The scanner learns the body's length before the handler returns, and so before hyper reads on.
    let handler = |mut request: Request<Incoming>| {
        let sighting = match &scanner {
            Some(scanner) => scanner.lock().begin(request.body().size_hint().exact()),
            None => Sighting { arrived: service.clock.now(), target: as_http1(&mut request) },
        };
        let (service, scanner) = (Arc::clone(&service), scanner.clone());
        async move {
            let reply = answer(&service, peer.ip(), sighting, request).await;
            scanner.inspect(|scanner| scanner.lock().end());
            reply
        }
    };
    let ending = match scanner.clone() {
        Some(scanner) => session.serve(Tap::new(&mut stream, || service.clock.now(), scanner), handler).await,
        None => Box::pin(session.serve(&mut stream, handler)).await,
    };
    stream.close(ending).await;
}

/// Puts an HTTP/2 request's authority in `Host`, and returns its target.
fn as_http1(request: &mut Request<Incoming>) -> Vec<u8> {
    if let Some(Ok(host)) = request.uri().authority().map(|authority| authority.as_str().parse()) {
        request.headers_mut().append(HOST, host);
    }
    request.uri().path_and_query().map_or("", PathAndQuery::as_str).into()
}

async fn answer(service: &Service, peer: IpAddr, sighting: Sighting, request: Request<Incoming>) -> Reply {
    let (parts, incoming) = request.into_parts();
    let head = Head { method: parts.method, target: sighting.target, headers: parts.headers, peer };
    let timeout = if service.capacity.is_crowded() { CROWDED_TIMEOUT } else { service.limits.read_timeout() };
    let mut body = Body::new(incoming, timeout);
    let mut reply = api::answer(service, &head, &mut body).await;
    let gives_way = reply.status() == StatusCode::TOO_MANY_REQUESTS && service.capacity.is_crowded();
    if gives_way || service.shutdown.is_cancelled() || !body.skip().await {
        reply.headers_mut().insert(CONNECTION, HeaderValue::from_static("close"));
    }
    if service.reports_arrival {
        reply.headers_mut().insert(ARRIVAL_HEADER, sighting.arrived.as_nanos().into());
    }
    reply
}
