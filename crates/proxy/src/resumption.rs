//! A reader who falls behind the others in a body too large to keep goes on with a fetch of its own.
//!
//! The new body must begin with the very bytes that the reader has had. So the reader gets exactly that body, or an error.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use futures_util::future::ready;
use futures_util::{StreamExt, TryStreamExt, stream};
use http::header::ETAG;
use http::{HeaderValue, StatusCode};

use crate::Proxy;
use crate::ask::OriginRequester;
use crate::body::{BodyPrefix, Chunks, ProxyBody};
use crate::cache::Object;
use crate::flight::Flight;
use crate::read::ReaderRequest;
use crate::reply::Response;

struct SecondFetch {
    proxy: Arc<Proxy>,
    read: Arc<ReaderRequest>,
    peer: SocketAddr,
    version: (StatusCode, Option<HeaderValue>),
}

/// The same reply from `object`, which outlasts being left behind.
pub fn allow(
    proxy: &Arc<Proxy>,
    read: &Arc<ReaderRequest>,
    peer: SocketAddr,
    object: &Object,
    response: Response,
) -> Response {
    response.map(|body| {
        let ProxyBody::Stream(shared) = body else { return body };
        let version = (object.status, object.headers.get(ETAG).cloned());
        let resumption = SecondFetch { proxy: Arc::clone(proxy), read: Arc::clone(read), peer, version };
        let next = |(mut chunks, resumption): (Chunks, SecondFetch)| async move {
            let chunk = match chunks.try_next().await {
                Ok(chunk) => chunk,
                Err(error) => {
                    chunks = Box::pin(resumption.after(error.downcast()?)).await?;
                    chunks.try_next().await?
                }
            };
            Ok(chunk.map(|chunk| (chunk, (chunks, resumption))))
        };
        ProxyBody::stream(stream::try_unfold((shared, resumption), next))
    })
}

impl SecondFetch {
    async fn after(&self, had: BodyPrefix) -> io::Result<Chunks> {
        let Self { proxy, read, peer, version } = self;
        let differs = || io::Error::other("a second fetch did not bring the same body");
        let flight = &Flight::new(proxy.begin_fetch(read, proxy.clock.now()));
        let answer =
            OriginRequester { proxy, read, flight, had_copy: false }.get(read.headers_for_whole()).await;
        let mut reply = answer.map_err(|_| differs())?.reply;
        if (reply.status, reply.headers.remove(ETAG)) != *version {
            return Err(differs());
        }
        let (mut skipped, mut rest) = (BodyPrefix::default(), None);
        while skipped.bytes < had.bytes {
            let mut chunk = reply.body.try_next().await?.ok_or_else(differs)?;
            skipped.add(&chunk.split_to(chunk.len().min(had.bytes - skipped.bytes)));
            rest = Some(chunk).filter(|rest| !rest.is_empty());
        }
        if skipped != had {
            return Err(differs());
        }
        // A child may keep this body, and its head has promised that no tags would follow.
        let has_late_headers = read.child.is_some().then_some(reply.has_late_headers);
        let verdict = stream::once(async move { has_late_headers.is_some_and(|it| it.load(Relaxed)) })
            .filter_map(move |is_late| ready(is_late.then(|| Err(differs()))));
        let chunks = stream::iter(rest.map(Ok)).chain(reply.body).chain(verdict).boxed();
        Ok(proxy.slow_readers.watch_chunks(*peer, read, chunks))
    }
}
