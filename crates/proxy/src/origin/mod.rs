//! Requests to origins.

mod connection;
mod failure;
mod idle;
mod metered;
mod names;
mod reach;
mod route;
#[cfg(test)]
mod tests;

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::Result;
use futures_util::{StreamExt, TryStreamExt, stream};
use http::header::{CONNECTION, CONTENT_LENGTH, DATE, TRANSFER_ENCODING};
use http::{HeaderMap, HeaderName, HeaderValue, Method, Request, StatusCode, Uri, Version};
use http_body_util::BodyExt;
use hyper::body::Body as _;
use larkspur_runtime::Clock;
use larkspur_service::pool::{FairPool, PoolShare};
use larkspur_tier::CopyProvenance;
use larkspur_tier::marks;
use larkspur_types::Fingerprint;
use prometheus_client::metrics::counter::Counter;
use tokio::time::timeout;

use self::connection::Connections;
pub use self::failure::OriginFailure;
use self::route::OriginRoute;
use crate::EdgeSettings;
use crate::body::{Chunks, ProxyBody};
use crate::read::ReaderRequest;
use crate::rules::{fields, freshness};
use crate::shares::Shares;

/// An unwanted body up to this size costs less to read than a new connection would.
const MAX_DISCARDED_BYTES: usize = 64 << 10;

/// Long downloads leave one part in this many of a publisher's share for its other requests.
const SPARE_PARTS: usize = 32;

/// An origin's reply, with a valid `Date` and without hop-by-hop headers.
pub struct OriginReply {
    /// The far end of its connection.
    pub peer: SocketAddr,
    pub status: StatusCode,
    pub headers: HeaderMap,
    pub body: Chunks,
    pub length: Option<u64>,
    /// Tags or caching headers follow the body, too late to be checked. It turns true as the body ends
    /// if the origin did not announce them.
    pub has_late_headers: Arc<AtomicBool>,
    /// Whether its body is chunked. Origins are asked in HTTP/1, where no other body can have trailers.
    pub may_have_trailers: bool,
    /// Present if the reply is a copy that a shield had.
    pub shields_copy: Option<CopyProvenance>,
}

impl OriginReply {
    /// Reads a short body to its end, so that its connection can be used again.
    pub fn discard(self) {
        let count = |sum: usize, chunk: bytes::Bytes| async move {
            Some(sum + chunk.len())
                .filter(|&sum| sum <= MAX_DISCARDED_BYTES)
                .ok_or(io::ErrorKind::FileTooLarge.into())
        };
        tokio::spawn(self.body.try_fold(0, count));
    }
}

pub struct OriginClient {
    connections: Connections,
    /// One for each request, until its upload and its reply's body have ended.
    slots: FairPool<Fingerprint>,
    pub timeout: Duration,
    clock: Clock,
    /// Replies of 408, 429 or 5xx from origins.
    pub errors: Counter,
}

impl OriginClient {
    pub fn new(settings: &EdgeSettings, shares: Shares, clock: Clock) -> Result<Self> {
        let timeout = Duration::from_millis(settings.origin_timeout_ms);
        Ok(Self {
            connections: Connections::new(
                shares,
                timeout,
                settings.origin_ca.as_deref(),
                names::system_resolver(),
            )?
            .with_intakes(settings.intake_authorities()?, &settings.purge_intakes),
            slots: FairPool::new(settings.max_fetches.min(shares.fetch_files)),
            timeout,
            clock,
            errors: Counter::default(),
        })
    }

    /// Sets the memory for requests in progress.
    pub fn resize(&self, bytes: usize) {
        self.connections.memory.resize(bytes);
    }

    /// Whether the request's publisher could make a few more, beyond those that it has in progress.
    pub fn has_spare(&self, read: &ReaderRequest) -> bool {
        let publisher = read.publisher.everything();
        [&self.slots, &self.connections.memory]
            .iter()
            .all(|pool| pool.open(publisher).has_room(pool.held_by(&publisher).div_ceil(SPARE_PARTS)))
    }

    /// Whether connections to the request's origin have stopped opening.
    pub fn is_out_of_reach(&self, read: &ReaderRequest) -> bool {
        read.origin_uri.authority().is_some_and(|origin| self.connections.attempts.are_in_vain(origin))
    }

    /// Sends nothing once `is_current` is false.
    pub async fn send(
        &self,
        read: &ReaderRequest,
        method: Method,
        headers: HeaderMap,
        body: ProxyBody,
        is_current: impl Fn() -> bool,
    ) -> Result<OriginReply, OriginFailure> {
        let version = read.child.as_ref().map_or(Version::HTTP_11, |child| child.version);
        let line = (method, &read.origin_uri, version);
        let reply = self.send_in(read.publisher.everything(), line, headers, body, is_current).await?;
        if freshness::is_failure(reply.status) {
            self.errors.inc();
        }
        Ok(reply)
    }

    pub async fn send_to(
        &self,
        publisher: Fingerprint,
        uri: &Uri,
        method: Method,
        headers: HeaderMap,
        body: ProxyBody,
    ) -> Result<OriginReply, OriginFailure> {
        self.send_in(publisher, (method, uri, Version::HTTP_11), headers, body, || true).await
    }

    async fn send_in(
        &self,
        publisher: Fingerprint,
        (method, uri, version): (Method, &Uri, Version),
        mut headers: HeaderMap,
        body: ProxyBody,
        is_current: impl Fn() -> bool,
    ) -> Result<OriginReply, OriginFailure> {
        // Otherwise hyper would keep a connection that the origin is about to close.
        if version == Version::HTTP_10 {
            headers.insert(CONNECTION, HeaderValue::from_static("close"));
        }
        let target = uri.path_and_query().cloned();
        let route = OriginRoute::new(uri, method.is_safe() && body.is_end_stream());
        let bytes = fetch_bytes(uri, &headers);
        let leases = self.slots.lease(publisher, 1).zip(self.connections.memory.lease(publisher, bytes));
        let leases = Arc::new(leases.ok_or(OriginFailure::Overloaded)?);
        let (body, upload) = watch_upload(body, Arc::clone(&leases));
        let mut request = Request::new(body);
        let target = target.map_or_else(Uri::default, Uri::from);
        (*request.method_mut(), *request.uri_mut(), *request.headers_mut()) = (method, target, headers);
        *request.version_mut() = version;
        let (reply, peer) = tokio::select! {
            reply = self.connections.send(route, publisher, request, is_current) => reply?,
            () = silence(upload, self.timeout) => return Err(OriginFailure::Timeout),
        };

        let (http::response::Parts { status, mut headers, .. }, body) = reply.into_parts();
        if status.is_informational() || !body.is_end_stream() && fields::has_transfer_coding(&headers) {
            return Err(OriginFailure::BadReply);
        }
        let has_late_headers =
            Arc::new(AtomicBool::new(fields::has_mark(&headers, marks::announces_late_header)));
        let may_have_trailers = headers.contains_key(TRANSFER_ENCODING);
        if may_have_trailers {
            headers.remove(CONTENT_LENGTH);
        }
        state_length_once(&mut headers);
        fields::remove_hop_by_hop(&mut headers, |name| marks::governs_caching(name.as_ref()));
        if fields::date(&headers, DATE).is_none() {
            headers.extend(
                HeaderValue::try_from(httpdate::fmt_http_date(self.clock.wall())).map(|now| (DATE, now)),
            );
        }
        let length = body.size_hint().exact();
        let late = Arc::clone(&has_late_headers);
        let body = body.map_frame(move |frame| {
            let is_late = |name: &HeaderName| marks::is_late_header(name.as_ref());
            if frame.trailers_ref().is_some_and(|trailers| trailers.keys().any(is_late)) {
                late.store(true, Ordering::Relaxed);
            }
            frame
        });
        let body =
            with_timeout(body.into_data_stream().map_err(io::Error::other).boxed(), self.timeout, leases);
        Ok(OriginReply {
            peer,
            status,
            headers,
            body,
            length,
            has_late_headers,
            may_have_trailers,
            shields_copy: None,
        })
    }
}

/// The memory that a request in progress is charged.
pub fn fetch_bytes(uri: &Uri, headers: &HeaderMap) -> usize {
    // The head is held by the fetch, for a second attempt, and in the connection's buffer.
    let head_bytes = fields::bytes(headers) + uri.path_and_query().map_or(0, |target| target.as_str().len());
    OriginRoute::new(uri, true).connection_bytes() + 3 * head_bytes
}

/// Makes one value of a repeated length (RFC 9110, section 8.6). hyper has refused a body whose lengths differ.
fn state_length_once(headers: &mut HeaderMap) {
    let lengths = fields::list(headers, &CONTENT_LENGTH).map(fields::number);
    match lengths.reduce(|first, next| first.filter(|_| first == next)).flatten() {
        Some(length) => headers.insert(CONTENT_LENGTH, length.into()),
        None => headers.remove(CONTENT_LENGTH),
    };
}

type Leases = Arc<(PoolShare<Fingerprint>, PoolShare<Fingerprint>)>;
type UploadActivity = Arc<tokio::sync::Notify>;

/// A long upload is not the origin's delay, so each chunk of it starts the timeout again. It keeps the leases, since
/// its connection can outlive both the request and the reply.
fn watch_upload(body: ProxyBody, leases: Leases) -> (ProxyBody, UploadActivity) {
    let activity = UploadActivity::default();
    let ProxyBody::Stream(chunks) = body else { return (body, activity) };
    let signal = Arc::clone(&activity);
    let chunks = chunks.inspect(move |_| {
        let _kept = &leases;
        signal.notify_one();
    });
    (ProxyBody::stream(chunks), activity)
}

async fn silence(activity: UploadActivity, limit: Duration) {
    while timeout(limit, activity.notified()).await.is_ok() {}
}

fn with_timeout(chunks: Chunks, limit: Duration, leases: Leases) -> Chunks {
    let next = move |(mut chunks, leases): (Chunks, _)| async move {
        Ok(timeout(limit, chunks.try_next()).await??.map(|chunk| (chunk, (chunks, leases))))
    };
    stream::try_unfold((chunks, leases), next).boxed()
}
