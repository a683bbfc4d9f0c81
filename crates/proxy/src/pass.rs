//! Requests that the cache has no part in, such as a POST.

use std::io;
use std::net::SocketAddr;
use std::pin::pin;
use std::sync::Arc;

use futures_util::{StreamExt, TryStreamExt};
use http::header::{CONTENT_LENGTH, CONTENT_LOCATION, LOCATION, TRANSFER_ENCODING};
use http::{HeaderMap, HeaderValue, Method, StatusCode};
use http_body_util::BodyExt;
use hyper::body::{Body as _, Incoming};
use larkspur_keys::Url;
use larkspur_policy::{Forward, Reason};
use larkspur_service::CancellationToken;
use larkspur_types::Purge;

use crate::Proxy;
use crate::body::ProxyBody;
use crate::origin::OriginFailure;
use crate::read::ReaderRequest;
use crate::reply::{self, ErrorReply, Response};
use crate::rules::{fields, tags};

pub async fn answer(
    proxy: Arc<Proxy>,
    read: Arc<ReaderRequest>,
    body: Incoming,
    peer: SocketAddr,
) -> Response {
    if read.method.is_safe() {
        return forward(proxy, read, body, peer).await;
    }
    let reason = Reason::Method;
    if !proxy.slow_readers.may_outlive(peer, &read) {
        proxy.metrics.forwarded(Reason::Bypass).inc();
        return fail(reason, OriginFailure::Overloaded);
    }
    let departure = CancellationToken::new();
    let _present = departure.clone().drop_guard();
    // The origin may change the page after this reader has hung up, so the request has a task of its own.
    let outcome = tokio::spawn(async move {
        let mut response = pin!(forward(Arc::clone(&proxy), Arc::clone(&read), body, peer));
        if let Some(response) = departure.run_until_cancelled(&mut response).await {
            return response;
        }
        let _counted = proxy.slow_readers.depart(peer, &read);
        response.await
    });
    outcome.await.unwrap_or_else(|_| fail(reason, OriginFailure::BadReply))
}

async fn forward(proxy: Arc<Proxy>, read: Arc<ReaderRequest>, body: Incoming, peer: SocketAddr) -> Response {
    proxy.metrics.forwarded(Reason::Bypass).inc();
    let reason =
        if matches!(read.method, Method::GET | Method::HEAD) { Reason::Bypass } else { Reason::Method };
    let Some(place) = proxy.waiting.admit(&read).map(Arc::new) else {
        return fail(reason, OriginFailure::Overloaded);
    };
    let mut headers = read.headers.clone();
    // The framing is stated anew, so the origin cannot read the body differently from the edge.
    match body.size_hint().exact() {
        Some(0) if !headers.contains_key(CONTENT_LENGTH) => {}
        Some(length) => _ = headers.insert(CONTENT_LENGTH, length.into()),
        None => {
            headers.remove(CONTENT_LENGTH);
            headers.insert(TRANSFER_ENCODING, HeaderValue::from_static("chunked"));
        }
    }
    let eviction = CancellationToken::new();
    let body = if body.is_end_stream() {
        ProxyBody::EMPTY
    } else {
        // An origin may answer first, and leave the upload unread.
        let place = Arc::clone(&place);
        let chunks = body.into_data_stream().map_err(io::Error::other).inspect_ok(move |_| _ = &place);
        ProxyBody::Stream(proxy.slow_readers.watch_upload(peer, &read, chunks.boxed(), eviction.clone()))
    };
    proxy.metrics.fetches.inc();
    match proxy.origins.send(&read, read.method.clone(), headers, body, || proxy.is_current(&read)).await {
        Ok(mut reply) => {
            if !read.method.is_safe() {
                invalidate(&proxy, &read, reply.status, &reply.headers).await;
            }
            fields::hide(&mut reply.headers);
            let body = proxy.slow_readers.watch_reply(peer, &read, ProxyBody::Stream(reply.body));
            let response = reply::assemble(reply.status, reply.headers, body);
            reply::label(response, Forward::new(reason, Some(reply.status.into())))
        }
        Err(_) if eviction.is_cancelled() => fail(reason, OriginFailure::Overloaded),
        Err(failure) => {
            proxy.metrics.fetch_failures.inc();
            fail(reason, failure)
        }
    }
}

fn fail(reason: Reason, failure: OriginFailure) -> Response {
    reply::label(ErrorReply::of(failure, reason).response(), Forward::new(reason, None))
}

/// Purges what an unsafe request has changed (RFC 9111, section 4.4, and RFC 9875). Only this edge is purged, since a
/// reader must not be able to purge the world. Its next fetch takes no earlier copy from a shield either.
async fn invalidate(proxy: &Proxy, read: &ReaderRequest, status: StatusCode, reply: &HeaderMap) {
    let target = read.origin_uri.path_and_query().map_or("/", |target| target.as_str());
    let base = url::Url::parse(&format!("http://{}{target}", read.url.host())).ok();
    let named = [LOCATION, CONTENT_LOCATION].into_iter().filter_map(|name| {
        let location = base.as_ref()?.join(&String::from_utf8_lossy(reply.get(name)?.as_bytes())).ok()?;
        Url::parse(location.as_str()).ok().filter(|url| url.host() == read.url.host())
    });
    let pages = named.chain([read.url.clone()]).filter(|_| status.as_u16() < 400);
    let (mut keys, now) = (Vec::from_iter(pages.map(|url| read.publisher.url(&url))), proxy.clock.now());
    keys.iter().for_each(|&key| proxy.shields.detours.note(key, now));
    let groups = tags::groups(reply, "cache-group-invalidation", &read.publisher, read.url.host());
    groups.iter().for_each(|&group| proxy.shields.groups.note(group, now));
    keys.extend(groups);
    proxy.gate.apply(keys.iter().map(|&key| Purge::new(key, false)), now);
    if let Some(disk) = &proxy.store.disk {
        keys.iter().for_each(|&key| disk.journal.note(key));
        disk.journal.recorded(|| keys).await;
    }
}
