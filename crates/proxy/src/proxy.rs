//! The way in for every request, and the whole path of a hit.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use futures_util::FutureExt;
use http::header::HOST;
use http::request::Parts;
use http::{HeaderName, Method, Request, StatusCode};
use hyper::body::{Body as _, Incoming};
use larkspur_publishers::HostRoute;
use larkspur_service::http::acknowledge_after;
use larkspur_service::tls::TlsAcceptor;
use larkspur_service::{CancellationToken, ORIGIN_LEASE_PATIENCE};
use larkspur_tier::LABEL_HEADER;
use larkspur_types::Time;
use tokio::net::TcpListener;

use crate::body::ProxyBody;
use crate::children::AdmittedChild;
use crate::forwarding::Downstream;
use crate::read::{Aim, ReaderRequest};
use crate::reply::{self, ErrorReply, Response};
use crate::rules::fields::{self, DEMAND};
use crate::{Proxy, admission, miss, pass, relay};

/// How long a child's miss lasts before this shield says that it is alive. A child gives up on a silent shield within
/// seconds, but once it has heard from the shield it waits as long as for an origin. So only slow fetches say so.
const ACKNOWLEDGE_DELAY: Duration = Duration::from_millis(500);

static EDGE: HeaderName = HeaderName::from_static("larkspur-edge");
static LABEL: HeaderName = HeaderName::from_static(LABEL_HEADER);

enum Dispatch {
    Answered(Response),
    Miss(Arc<ReaderRequest>),
    Pass(Arc<ReaderRequest>),
    Relay(Box<ReaderRequest>),
}

impl Proxy {
    /// Serves readers. When it returns, no connection of this listener is open.
    ///
    /// `outer` is the listener's address beyond one-to-one NAT.
    pub async fn serve(
        self: Arc<Self>,
        listener: TcpListener,
        tls: Option<TlsAcceptor>,
        outer: Option<SocketAddr>,
        shutdown: CancellationToken,
    ) {
        let (is_tls, readers) = (tls.is_some(), Arc::clone(&self.readers));
        let handler = move |request, address, local| {
            let name = self.name.get();
            Arc::clone(&self).answer(request, address, local, outer, is_tls).map(move |mut response| {
                // A child gets the origin's headers and no others.
                if !response.headers().contains_key(&LABEL) {
                    response.headers_mut().insert(&EDGE, http::HeaderValue::from_static(name));
                }
                response
            })
        };
        let limits = larkspur_service::http::HttpLimits {
            uploads_may_stall: true,
            outlives_client: |method| larkspur_keys::is_purge_method(method.as_str().as_bytes()),
            ..Default::default()
        };
        larkspur_service::http::serve(listener, tls, limits, readers, shutdown, handler).await;
    }

    async fn answer(
        self: Arc<Self>,
        request: Request<Incoming>,
        address: SocketAddr,
        local: SocketAddr,
        outer: Option<SocketAddr>,
        is_tls: bool,
    ) -> Response {
        // Reads that queued during a freeze may be handled before the protocol has run.
        self.freezes.measure(|lost| {
            self.gate.withdraw_confirmation();
            self.origin_lease.shorten(self.clock.now(), lost);
        });
        // The slow paths are boxed, so that a hit does not move their large futures about.
        while self.origin_lease.was_just_given_up() && !self.gate.is_confirmed(self.clock.now()) {
            Box::pin(tokio::time::sleep(Duration::from_millis(10))).await;
        }
        let (mut request, body) = request.into_parts();
        let child = match request.headers.remove(&DEMAND) {
            None => None,
            Some(demand) => {
                let own = outer.into_iter().chain([local]);
                match Box::pin(admission::admit(&self, &demand, own, &mut request, &body)).await {
                    Ok(child) => Some(Arc::new(child)),
                    Err(refusal) => return self.refuse(refusal),
                }
            }
        };
        let peer = Downstream::new(address.ip(), is_tls, &self.trusted_proxies, &request.headers);
        let response = loop {
            let read = match self.route(&request, &body, peer, child.as_ref()) {
                Ok(Dispatch::Answered(response)) => break response,
                Ok(Dispatch::Miss(read)) => read,
                Ok(Dispatch::Pass(read)) => {
                    break Box::pin(pass::answer(Arc::clone(&self), read, body, address)).await;
                }
                Ok(Dispatch::Relay(read)) => {
                    break Box::pin(relay::answer(Arc::clone(&self), *read, body)).await;
                }
                Err(refusal) if is_probe(&request, refusal) => return self.readiness(),
                Err(refusal) => return self.refuse(refusal),
            };
            let answer = match child {
                Some(_) => {
                    Box::pin(acknowledge_after(
                        ACKNOWLEDGE_DELAY,
                        miss::answer(Arc::clone(&self), read, address),
                    ))
                    .await
                }
                None => Box::pin(miss::answer(Arc::clone(&self), read, address)).await,
            };
            if let Some(response) = answer {
                break response;
            }
        };
        match child {
            Some(child) => child.finish(response),
            None => response,
        }
    }

    /// Ask before reading the table, which is then no older than the leases.
    pub(crate) fn may_ask_origins(&self, now: Time) -> bool {
        self.origin_lease.is_valid(now) || self.gate.is_confirmed(now)
    }

    /// Whether the request may still go to the origin that it was routed to.
    pub(crate) fn is_current(&self, read: &ReaderRequest) -> bool {
        let is_same = |site: HostRoute| (site.generation_epoch, site.generation) == read.routed_in;
        self.may_ask_origins(self.clock.now())
            && self.publishers.current().route(read.url.host().as_str()).is_some_and(is_same)
    }

    fn refuse(&self, refusal: ErrorReply) -> Response {
        self.metrics.refused.inc();
        refusal.response()
    }

    fn route(
        &self,
        request: &Parts,
        body: &Incoming,
        peer: Downstream<'_>,
        child: Option<&Arc<AdmittedChild>>,
    ) -> Result<Dispatch, ErrorReply> {
        let (Parts { method, headers, .. }, is_empty) = (request, body.is_end_stream());
        let is_read = method == Method::GET || method == Method::HEAD;
        let is_purge = !is_read && larkspur_keys::is_purge_method(method.as_str().as_bytes());
        if is_purge && self.purge_intakes.is_empty() {
            let message = "nothing was purged: send purges to an intake, or give this edge `purge_intakes`";
            return Err(ErrorReply(StatusCode::METHOD_NOT_ALLOWED, message));
        }
        if method == Method::CONNECT {
            return Err(ErrorReply(StatusCode::METHOD_NOT_ALLOWED, "an edge opens no tunnels"));
        }
        if !is_empty && fields::has_transfer_coding(headers) {
            return Err(ErrorReply(
                StatusCode::NOT_IMPLEMENTED,
                "the only transfer coding allowed is chunked",
            ));
        }
        // An edge that takes this one for its origin sees no tags, and could refill from a copy not yet purged.
        if child.is_none() && fields::has_looped(headers) {
            return Err(ErrorReply(StatusCode::LOOP_DETECTED, "the origin of this host is a Larkspur edge"));
        }
        let aim = Aim::of(request)?;
        let now = self.clock.now();
        if !self.may_ask_origins(now) {
            return Err(ErrorReply::ORIGIN_IN_DOUBT);
        }
        let publishers = self.publishers.current();
        let site = publishers.route(aim.host.as_str()).ok_or_else(|| match publishers.version() {
            0 => ErrorReply(StatusCode::SERVICE_UNAVAILABLE, "this edge has no publishers yet"),
            _ => ErrorReply(StatusCode::MISDIRECTED_REQUEST, "no publisher has this host"),
        })?;

        if let Some(child) = child {
            child.check_publisher(self.fingerprinter.publisher(site.id))?;
            child.check_origin(site)?;
        }

        let is_cacheable = is_read && is_empty;
        if is_cacheable
            && let Some(resource) = self.store.get(&aim.key(site, peer, child.map(Arc::as_ref)))
            && let Some(object) = resource.select(headers)
            && object.content().is_some()
            && object.is_hit(now)
            && let Some(response) = match child {
                None => reply::from_object(object, method, headers, now, Some(reply::HIT)),
                Some(child) if child.allows_body(object) && child.allows_age(object) => {
                    child.share(object, headers, now)
                }
                Some(_) => None,
            }
        {
            self.metrics.hits.inc();
            self.per_publisher.add(site.id, [1, 1]);
            return Ok(Dispatch::Answered(response));
        }
        self.per_publisher.add(site.id, [1, 0]);
        let mut read = ReaderRequest::new(request, aim, site, peer, child, &self.fingerprinter)?;
        read.held_bytes += larkspur_service::http::unread_bytes(request.version, body);
        if is_purge {
            read.headers = relay::headers(request, &read, peer.reader(headers), self.keys.read().sender);
            return Ok(Dispatch::Relay(read.into()));
        }
        Ok(if is_cacheable { Dispatch::Miss(read.into()) } else { Dispatch::Pass(read.into()) })
    }

    fn readiness(&self) -> Response {
        let now = self.clock.now();
        let awaits_lease = !self.origin_lease.is_valid(now) && now - self.started < ORIGIN_LEASE_PATIENCE;
        if self.draining.load(std::sync::atomic::Ordering::Relaxed) {
            ErrorReply(StatusCode::SERVICE_UNAVAILABLE, "draining").response()
        } else if self.gate.is_confirmed(now) && self.publishers.current().version() > 0 && !awaits_lease {
            reply::assemble(StatusCode::OK, Default::default(), ProxyBody::Whole("larkspur ready\n".into()))
        } else {
            ErrorReply(StatusCode::SERVICE_UNAVAILABLE, "unconfirmed").response()
        }
    }
}

/// Whether a load balancer asks for `/readyz`. On a publisher's host, that path is the publisher's.
fn is_probe(request: &Parts, ErrorReply(status, _): ErrorReply) -> bool {
    let names_no_site = matches!(status, StatusCode::MISDIRECTED_REQUEST | StatusCode::SERVICE_UNAVAILABLE)
        || request.uri.authority().is_none() && !request.headers.contains_key(HOST);
    names_no_site
        && larkspur_policy::is_health_check(request.method.as_str().as_bytes(), request.uri.path().as_bytes())
}
