//! Requests to origins.

use std::error::Error;
use std::io;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use anyhow::Result;
use futures_util::{StreamExt, TryStreamExt, stream};
use http::header::{CONTENT_LENGTH, DATE, TRAILER, TRANSFER_ENCODING};
use http::{HeaderMap, HeaderName, HeaderValue, Method, Request, StatusCode};
use http_body_util::BodyExt;
use hyper::body::Body as _;
use hyper_rustls::{HttpsConnector, HttpsConnectorBuilder};
use hyper_util::client::legacy::{Builder, Client};
use hyper_util::rt::{TokioExecutor, TokioTimer};
use larkspur_node::{Clock, tls};
use tokio::time::timeout;

use crate::Settings;
use crate::body::{Body, Chunks};
use crate::connector::{Connector, connector};
use crate::read::Read;
use crate::rules::fields;
use crate::slots::{Slot, Slots};

/// Some origins send a header line for each tag.
const MAX_HEADER_LINES: usize = 8192;
const MAX_IDLE_CONNECTIONS_PER_ORIGIN: usize = 64;
const IDLE_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Failure {
    Unreachable,
    BadReply,
    Timeout,
    Overloaded,
}

/// An origin's reply, with a valid `Date` and without hop-by-hop headers.
pub struct Reply {
    pub status: StatusCode,
    pub headers: HeaderMap,
    pub body: Chunks,
    pub length: Option<u64>,
    /// Tags or caching headers follow the body, too late to be checked. It turns true as the body ends
    /// if the origin did not announce them.
    pub has_late_headers: Arc<AtomicBool>,
}

pub struct Origins {
    plain: Client<Connector, Body>,
    /// Made when first needed, since loading the system's authorities takes time and memory.
    secure: OnceLock<Client<HttpsConnector<Connector>, Body>>,
    slots: Slots,
    timeout: Duration,
    clock: Clock,
}

impl Origins {
    pub fn new(settings: &Settings, clock: Clock) -> Result<Self> {
        let secure = settings.origin_ca.as_deref().map(|path| secure_client(Some(path))).transpose()?;
        Ok(Self {
            plain: client_builder().build(connector()),
            secure: secure.map_or_else(OnceLock::new, OnceLock::from),
            slots: Slots::new(settings.max_fetches),
            timeout: Duration::from_millis(settings.origin_timeout_ms),
            clock,
        })
    }

    /// Asks twice if need be, because an origin may close an idle connection just as it is reused.
    pub async fn get(&self, read: &Read, headers: HeaderMap) -> Result<Reply, Failure> {
        match self.send(read, Method::GET, headers.clone(), Body::EMPTY).await {
            Err(Failure::BadReply) => self.send(read, Method::GET, headers, Body::EMPTY).await,
            result => result,
        }
    }

    pub async fn send(
        &self,
        read: &Read,
        method: Method,
        headers: HeaderMap,
        body: Body,
    ) -> Result<Reply, Failure> {
        let slot = self.slots.take(read.publisher.everything()).ok_or(Failure::Overloaded)?;
        let uri = &read.origin_uri;
        let (body, upload) = watch_upload(body);
        let mut request = Request::new(body);
        (*request.method_mut(), *request.uri_mut(), *request.headers_mut()) = (method, uri.clone(), headers);
        let reply = if uri.scheme_str() == Some("https") {
            let default = || secure_client(None).expect("only an extra authority can be invalid");
            self.secure.get_or_init(default).request(request)
        } else {
            self.plain.request(request)
        };
        let reply = tokio::select! {
            reply = reply => reply,
            () = silence(upload, self.timeout) => return Err(Failure::Timeout),
        };
        let reply = reply.map_err(|error| {
            tracing::debug!(origin = ?uri.authority(), cause = ?error.source(), "an origin request failed");
            if error.is_connect() { Failure::Unreachable } else { Failure::BadReply }
        })?;

        let (http::response::Parts { status, mut headers, .. }, body) = reply.into_parts();
        if status.is_informational() || !body.is_end_stream() && fields::has_transfer_coding(&headers) {
            return Err(Failure::BadReply);
        }
        let governs_caching =
            |name| HeaderName::from_bytes(name).is_ok_and(|name| fields::governs_caching(&name));
        let has_late_headers =
            Arc::new(AtomicBool::new(fields::list(&headers, &TRAILER).any(governs_caching)));
        if headers.contains_key(TRANSFER_ENCODING) {
            headers.remove(CONTENT_LENGTH);
        }
        fields::remove_hop_by_hop(&mut headers, fields::governs_caching);
        if fields::date(&headers, DATE).is_none() {
            headers.extend(
                HeaderValue::try_from(httpdate::fmt_http_date(self.clock.wall())).map(|now| (DATE, now)),
            );
        }
        let length = body.size_hint().exact();
        let late = Arc::clone(&has_late_headers);
        let body = body.map_frame(move |frame| {
            if frame.trailers_ref().is_some_and(|trailers| trailers.keys().any(fields::governs_caching)) {
                late.store(true, Ordering::Relaxed);
            }
            frame
        });
        let body =
            with_timeout(body.into_data_stream().map_err(io::Error::other).boxed(), self.timeout, slot);
        Ok(Reply { status, headers, body, length, has_late_headers })
    }
}

type Activity = Arc<tokio::sync::Notify>;

/// A long upload is not the origin's delay, so each chunk of it starts the timeout again.
fn watch_upload(body: Body) -> (Body, Activity) {
    let activity = Activity::default();
    let Body::Stream(chunks) = body else { return (body, activity) };
    let signal = Arc::clone(&activity);
    (Body::stream(chunks.inspect(move |_| signal.notify_one())), activity)
}

async fn silence(activity: Activity, limit: Duration) {
    while timeout(limit, activity.notified()).await.is_ok() {}
}

fn with_timeout(chunks: Chunks, limit: Duration, slot: Slot) -> Chunks {
    let next = move |(mut chunks, slot): (Chunks, _)| async move {
        Ok(timeout(limit, chunks.try_next()).await??.map(|chunk| (chunk, (chunks, slot))))
    };
    stream::try_unfold((chunks, slot), next).boxed()
}

fn client_builder() -> Builder {
    let mut builder = Client::builder(TokioExecutor::new());
    builder
        .pool_timer(TokioTimer::new())
        .pool_idle_timeout(IDLE_TIMEOUT)
        .pool_max_idle_per_host(MAX_IDLE_CONNECTIONS_PER_ORIGIN)
        .http1_max_headers(MAX_HEADER_LINES);
    builder
}

fn secure_client(extra_ca: Option<&std::path::Path>) -> Result<Client<HttpsConnector<Connector>, Body>> {
    let builder = HttpsConnectorBuilder::new().with_tls_config(tls::client_config(extra_ca)?);
    Ok(client_builder().build(builder.https_only().enable_http1().wrap_connector(connector())))
}
