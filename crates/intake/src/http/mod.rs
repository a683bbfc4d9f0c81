//! The publishers' port: connections and their timeouts.

mod tap;

use std::convert::Infallible;
use std::net::IpAddr;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use http::header::CONNECTION;
use http::{HeaderValue, Request, StatusCode};
use hyper::body::{Body as _, Incoming};
use hyper::service::service_fn;
use hyper_util::rt::TokioIo;
use larkspur_service::CancellationToken;
use larkspur_service::http::Connection;
use parking_lot::Mutex;
use tokio::time::{Instant, interval_at, timeout};

use self::tap::{Activity, Scanner, Sighting, Tap};
use crate::ARRIVAL_HEADER;
use crate::api::{self, Reply};
use crate::body::Body;
use crate::head::Head;
use crate::service::Service;

const IDLE_TIMEOUT: Duration = Duration::from_secs(120);
/// When connections run short, idle and slow ones give way after this long.
const CROWDED_TIMEOUT: Duration = Duration::from_secs(1);
/// Closing a socket that has unread input resets it, and the client can lose the reply that says why.
const LINGER: Duration = Duration::from_secs(2);
/// One coarse timer for a connection is much cheaper than an exact one for each request.
const CHECK_INTERVAL: Duration = Duration::from_millis(500);

pub async fn serve(service: Arc<Service>, Connection { mut stream, peer, closing }: Connection) {
    let service = &*service;
    let _counted = service.metrics.count_connection();
    let scanner = &Arc::new(Mutex::new(Scanner::new(service.clock.now())));
    {
        let tap = Tap::new(&mut stream, || service.clock.now(), Arc::clone(scanner));
        let answer = service_fn(|request| answer(service, scanner, peer.ip(), &closing, request));
        let mut connection = pin!(tap::server().serve_connection(TokioIo::new(tap), answer));
        let mut checks = interval_at(Instant::now() + CHECK_INTERVAL, CHECK_INTERVAL);
        loop {
            tokio::select! {
                biased;
                _ = connection.as_mut() => break,
                _ = checks.tick() => {}
            }
            let activity = scanner.lock().activity();
            if has_overstayed(service, activity, closing.is_cancelled()) {
                return;
            }
        }
    }
    if !closing.is_cancelled() {
        _ = timeout(LINGER, tokio::io::copy(&mut stream, &mut tokio::io::sink())).await;
    }
}

fn has_overstayed(service: &Service, activity: Activity, closing: bool) -> bool {
    let (since, allowed) = match activity {
        Activity::BeingServed => return false,
        Activity::Idle { .. } if closing => return true,
        Activity::Idle { since } => (since, IDLE_TIMEOUT),
        Activity::SendingHead { since } => (since, service.limits.read_timeout()),
    };
    service.clock.now() - since > patience(service, allowed)
}

fn patience(service: &Service, usual: Duration) -> Duration {
    if service.is_crowded() { CROWDED_TIMEOUT } else { usual }
}

/// Tells the scanner the body's length before it returns, and so before hyper reads on.
fn answer<'a>(
    service: &'a Service,
    scanner: &'a Mutex<Scanner>,
    peer: IpAddr,
    closing: &'a CancellationToken,
    request: Request<Incoming>,
) -> impl Future<Output = Result<Reply, Infallible>> + 'a {
    let (parts, incoming) = request.into_parts();
    let Sighting { arrived, target } = scanner.lock().begin(incoming.size_hint().exact());
    let head = Head { method: parts.method, target, headers: parts.headers, peer };
    async move {
        let mut body = Body::new(incoming, patience(service, service.limits.read_timeout()));
        let mut reply = api::answer(service, &head, &mut body).await;
        let gives_way = reply.status() == StatusCode::TOO_MANY_REQUESTS && service.is_crowded();
        if gives_way || closing.is_cancelled() || !body.skip().await {
            reply.headers_mut().insert(CONNECTION, HeaderValue::from_static("close"));
        }
        if service.reports_arrival {
            reply.headers_mut().insert(ARRIVAL_HEADER, arrived.as_nanos().into());
        }
        scanner.lock().end(service.clock.now());
        Ok(reply)
    }
}
