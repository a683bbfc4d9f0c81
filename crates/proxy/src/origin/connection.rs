//! Finds or opens a connection to an origin, and sends one request on it.

use std::future::ready;
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use http::{Request, Response, Uri};
use hyper::body::Incoming;
use hyper::client::conn::http1;
use hyper_util::client::legacy::connect::HttpConnector;
use hyper_util::rt::TokioIo;
use larkspur_service::pool::FairPool;
use larkspur_service::tls::Authorities;
use larkspur_types::Fingerprint;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::time::timeout;
use tower::{ServiceExt, service_fn};
use url::Url;

use super::OriginFailure;
use super::idle::IdleConnections;
use super::metered::{HeadCount, Metered};
use super::names::{DnsCache, Resolver};
use super::reach::ConnectAttempts;
use super::route::{OriginConnection, OriginRoute, PLAIN_BYTES};
use crate::body::ProxyBody;
use crate::rules::fields;
use crate::shares::Shares;

/// The time allowed for resolving the name, and again for connecting with the TLS handshake.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);
/// When the next address is tried as well (RFC 8305).
const NEXT_ADDRESS_DELAY: Duration = Duration::from_millis(250);
/// Keeps firewalls from forgetting a quiet connection, and finds out if one has.
const KEEPALIVE: Duration = Duration::from_secs(10);

pub struct Connections {
    names: DnsCache,
    pub attempts: ConnectAttempts,
    idle: Arc<IdleConnections>,
    authorities: Authorities,
    /// Whom to trust in their place at these hosts and ports.
    intakes: Option<(Authorities, Vec<Url>)>,
    /// For each request in progress, by publisher.
    pub memory: FairPool<Fingerprint>,
    wide_buffers: FairPool<Fingerprint>,
    /// How long an origin may leave an upload unread.
    timeout: Duration,
}

impl Connections {
    pub fn new(
        shares: Shares,
        timeout: Duration,
        extra_ca: Option<&Path>,
        resolver: Resolver,
    ) -> anyhow::Result<Self> {
        Ok(Self {
            names: DnsCache::new(resolver),
            attempts: ConnectAttempts::default(),
            idle: IdleConnections::new(
                shares.idle_origin_connections.min(shares.idle_origin_files.saturating_mul(PLAIN_BYTES)),
            ),
            authorities: Authorities::load(extra_ca)?,
            intakes: None,
            memory: FairPool::new(shares.fetches),
            wide_buffers: FairPool::new(shares.wide_buffers),
            timeout,
        })
    }

    pub fn with_intakes(self, authorities: Option<Authorities>, urls: &[Url]) -> Self {
        Self { intakes: authorities.map(|authorities| (authorities, urls.to_vec())), ..self }
    }

    /// Returns the reply's head, and the address that it came from. `is_current` is asked just before each attempt, since
    /// connecting takes time.
    pub async fn send(
        &self,
        route: OriginRoute,
        publisher: Fingerprint,
        mut request: Request<ProxyBody>,
        is_current: impl Fn() -> bool,
    ) -> Result<(Response<Incoming>, SocketAddr), OriginFailure> {
        let check = || is_current().then_some(()).ok_or(OriginFailure::Outdated);
        let addresses = reach(&route, self.names.addresses(route.host())).await?;
        check()?;
        if let Some(mut connection) = self.idle.take(&route, &addresses) {
            let (head, body) = request.into_parts();
            let spare = route.is_repeatable.then(|| Request::from_parts(head.clone(), ProxyBody::EMPTY));
            connection.head.begin();
            request = match connection.sender.try_send_request(Request::from_parts(head, body)).await {
                Ok(reply) => return Ok(self.release(route, connection, reply)),
                Err(mut error) => {
                    let unsent = error.take_message();
                    let repeated = spare.filter(|_| !error.error().is_parse());
                    if unsent.is_none() {
                        self.idle.close_all(&route);
                    }
                    unsent.or(repeated).ok_or_else(|| bad_reply(&route, error.error()))?
                }
            };
        }
        let opening = Box::pin(self.open(&route, addresses, publisher));
        let mut connection = reach(&route, opening).await?;
        check()?;
        let reply =
            connection.sender.send_request(request).await.map_err(|error| bad_reply(&route, &error))?;
        Ok(self.release(route, connection, reply))
    }

    fn release(
        &self,
        route: OriginRoute,
        connection: OriginConnection,
        reply: Response<Incoming>,
    ) -> (Response<Incoming>, SocketAddr) {
        let peer = SocketAddr::new(connection.address, route.port());
        self.attempts.succeed(&route.authority);
        let has_grown = connection.head.end();
        if !has_grown {
            tokio::spawn(Arc::clone(&self.idle).park(route, connection));
        }
        (reply, peer)
    }

    async fn open(
        &self,
        route: &OriginRoute,
        addresses: Vec<IpAddr>,
        publisher: Fingerprint,
    ) -> io::Result<OriginConnection> {
        let port = route.port();
        let addresses: Vec<_> = addresses.into_iter().map(|address| SocketAddr::new(address, port)).collect();
        let known = service_fn(move |_| ready(io::Result::Ok(addresses.clone().into_iter())));
        let mut connector = HttpConnector::new_with_resolver(known);
        connector.set_nodelay(true);
        connector.set_connection_attempt_delay(Some(NEXT_ADDRESS_DELAY));
        connector.set_keepalive(Some(KEEPALIVE));
        // A connection that was silently forgotten acknowledges nothing. Nor does an origin that is slow to
        // read an upload, so that has longer. hyper itself would wait in the write for good.
        connector.set_tcp_user_timeout(Some(if route.is_repeatable {
            CONNECT_TIMEOUT
        } else {
            self.timeout
        }));
        let uri = Uri::try_from(format!("http://origin:{port}")).map_err(io::Error::other)?;
        self.attempts.begin(&route.authority);
        let socket = connector.oneshot(uri).await.map_err(io::Error::other)?.into_inner();
        self.attempts.succeed(&route.authority);
        let address = socket.peer_addr()?.ip();
        self.names.prefer(route.host(), address);
        if !route.is_tls {
            return self.start(socket, address, publisher).await;
        }
        let name = route.host().to_owned().try_into().map_err(io::Error::other)?;
        let own = self
            .intakes
            .as_ref()
            .filter(|(_, urls)| urls.iter().any(|url| route.authority == *url.authority()));
        let authorities = own.map_or(&self.authorities, |(authorities, _)| authorities);
        self.start(authorities.connector().connect(name, socket).await?, address, publisher).await
    }

    async fn start(
        &self,
        stream: impl AsyncRead + AsyncWrite + Send + Unpin + 'static,
        address: IpAddr,
        publisher: Fingerprint,
    ) -> io::Result<OriginConnection> {
        let head = HeadCount::default();
        let (long_head, wide_buffers) = (self.memory.open(publisher), self.wide_buffers.open(publisher));
        let (sender, connection) = http1::Builder::new()
            .max_headers(fields::MAX_REPLY_LINES)
            // A proxy is to mend both (RFC 9112, sections 5.1 and 5.2).
            .allow_spaces_after_header_name_in_responses(true)
            .allow_obsolete_multiline_headers_in_responses(true)
            .handshake(TokioIo::new(Metered::new(stream, head.clone(), long_head, wide_buffers)))
            .await
            .map_err(io::Error::other)?;
        tokio::spawn(connection);
        Ok(OriginConnection { sender, address, head })
    }
}

async fn reach<T>(
    route: &OriginRoute,
    step: impl Future<Output = io::Result<T>>,
) -> Result<T, OriginFailure> {
    timeout(CONNECT_TIMEOUT, step).await.map_err(|_| OriginFailure::Timeout)?.map_err(|error| {
        tracing::debug!(origin = %route.authority, ?error, "cannot reach an origin");
        OriginFailure::Unreachable
    })
}

fn bad_reply(route: &OriginRoute, error: &hyper::Error) -> OriginFailure {
    tracing::debug!(origin = %route.authority, ?error, "an origin request failed");
    OriginFailure::BadReply
}
