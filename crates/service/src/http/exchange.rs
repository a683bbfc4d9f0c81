//! One request, from its head until the last of its reply has gone to the socket.

use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::{AcqRel, Acquire};
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::task::{Context, Poll};

use bytes::{Buf, Bytes};
use futures_util::task::AtomicWaker;
use hyper::body::{Body, Frame, SizeHint};
use hyper::header::{CONNECTION, HeaderValue};
use hyper::http::request::Parts;
use hyper::{HeaderMap, Request, Uri, Version};

use super::activity::{ConnectionActivity, connection_bytes};
use super::capacity::Priority;

/// An HTTP/2 stream's task and state. On HTTP/1 the connection has paid for its one request.
const STREAM_BYTES: usize = 16 << 10;
/// What a header costs besides its text.
const HEADER_BYTES: usize = 96;
/// hyper would queue many more for a slow reader, and each may be a buffer of its own.
const MAX_UNSENT_CHUNKS: usize = 2;

/// How much of its body an HTTP/2 request may send before any is read.
pub(super) const STREAM_WINDOW_BYTES: u32 = 256 << 10;

/// What a request's body keeps of a server's memory while nobody reads it.
pub fn unread_bytes(version: Version, body: &impl Body) -> usize {
    let window = if version == Version::HTTP_2 { STREAM_WINDOW_BYTES.into() } else { 0 };
    body.size_hint().upper().map_or(window, |bytes| bytes.min(window)) as usize
}

/// What a request keeps of a server's memory while it waits, apart from its body.
pub fn held_bytes(request: &Parts, is_tls: bool) -> usize {
    let width = request.extensions.get().map_or(0, |&Width(bytes)| bytes);
    connection_bytes(request.version, is_tls)
        + stream_bytes(request.version, &request.uri, &request.headers)
        + width
}

/// A request's part of a wide connection. Others get no extension, which would cost each an allocation.
#[derive(Clone)]
struct Width(usize);

fn stream_bytes(version: Version, uri: &Uri, headers: &HeaderMap) -> usize {
    if version != Version::HTTP_2 {
        return 0;
    }
    let headers = headers.iter().map(|(name, value)| HEADER_BYTES + name.as_str().len() + value.len());
    let target = uri.path_and_query().map_or(0, |target| target.as_str().len());
    STREAM_BYTES + 3 * (target + headers.sum::<usize>())
}

pub(super) struct HttpExchange {
    activity: Arc<ConnectionActivity>,
    charged_bytes: usize,
    width: usize,
    /// Charged until the reply begins. A handler that keeps the body for longer must count it itself.
    upload_bytes: AtomicUsize,
    is_working: AtomicBool,
    /// The connection's count of checks when that last became true.
    working_since: AtomicUsize,
    unsent_chunks: AtomicUsize,
    sender: AtomicWaker,
}

impl HttpExchange {
    /// `None` if there is no memory for another stream, or no use in an answer.
    pub fn begin(activity: &Arc<ConnectionActivity>, request: &mut Request<impl Body>) -> Option<Arc<Self>> {
        let charged_bytes = stream_bytes(request.version(), request.uri(), request.headers());
        let unread_bytes = unread_bytes(request.version(), request.body());
        let upload_bytes = if activity.limits.uploads_may_stall { unread_bytes } else { 0 };
        if charged_bytes > 0 && !activity.charge(charged_bytes + upload_bytes, Priority::Required) {
            return None;
        }
        let mut state = activity.state.lock();
        state.outlives_client = (activity.limits.outlives_client)(request.method());
        // A purge may be pipelined behind it.
        if state.is_client_gone && !state.outlives_client && request.version() != Version::HTTP_2 {
            return None;
        }
        (state.requests, state.working, state.head_bytes) = (state.requests + 1, state.working + 1, 0);
        let width = activity.part_of_width(&state, unread_bytes);
        if width > 0 {
            request.extensions_mut().insert(Width(width));
            state.paid_bytes += width;
        }
        Some(Arc::new(Self {
            activity: Arc::clone(activity),
            charged_bytes,
            width,
            upload_bytes: upload_bytes.into(),
            is_working: true.into(),
            working_since: state.checks.into(),
            unsent_chunks: 0.into(),
            sender: AtomicWaker::new(),
        }))
    }

    /// The reply's head is ready, so the request's body has been read if it ever will be.
    pub fn answered(&self) {
        self.set_working(false);
        if self.charged_bytes > 0 {
            self.activity.capacity.release(self.upload_bytes.swap(0, AcqRel));
        }
        let mut state = self.activity.state.lock();
        state.head_bytes = 0;
        // New connections could fill the budget before their first check. While there is room, hits take no shared lock.
        if self.charged_bytes > 0 && self.activity.capacity.is_short_of_memory() {
            self.activity.report_stall(&mut state);
        }
    }

    /// False if there is no memory to send these. When it is short, their connection ends with the reply.
    pub fn fit(&self, version: Version, headers: &mut HeaderMap) -> bool {
        let bytes =
            headers.iter().map(|(name, value)| name.as_str().len() + value.len() + ": \r\n".len()).sum();
        if self.activity.fit_reply_head(bytes, Priority::Optional) {
            return true;
        }
        if version != Version::HTTP_2 {
            headers.insert(CONNECTION, HeaderValue::from_static("close"));
        }
        self.activity.fit_reply_head(bytes, Priority::Required)
    }

    fn set_working(&self, is_working: bool) {
        if self.is_working.swap(is_working, AcqRel) != is_working {
            let mut state = self.activity.state.lock();
            let is_stalled = self.working_since.swap(state.checks, AcqRel) != state.checks;
            if is_working {
                state.working += 1;
                state.paid_bytes += self.width;
                state.unread_reply_bytes -= self.charged_bytes;
            } else {
                state.working -= 1;
                state.paid_bytes -= self.width;
                state.stalled -= usize::from(is_stalled);
                state.unread_reply_bytes += self.charged_bytes;
            }
        }
    }
}

impl Drop for HttpExchange {
    fn drop(&mut self) {
        self.set_working(false);
        let mut state = self.activity.state.lock();
        (state.requests, state.has_advanced) = (state.requests - 1, true);
        state.unread_reply_bytes -= self.charged_bytes;
        if self.charged_bytes > 0 {
            self.activity.release_stream(&mut state, self.charged_bytes + *self.upload_bytes.get_mut());
        }
    }
}

/// A reply's body, taken no faster than the client takes it.
pub(super) struct Paced<B>(pub Option<(B, Arc<HttpExchange>)>);

impl<B: Body<Data = Bytes> + Unpin> Body for Paced<B> {
    type Data = ChargedChunk;
    type Error = B::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<ChargedChunk>, B::Error>>> {
        let Some((body, exchange)) = &mut self.0 else { return Poll::Ready(None) };
        let is_backed_up = || exchange.unsent_chunks.load(Acquire) >= MAX_UNSENT_CHUNKS;
        if is_backed_up() {
            exchange.sender.register(cx.waker());
            if is_backed_up() {
                return Poll::Pending;
            }
        }
        let frame = Pin::new(body).poll_frame(cx);
        exchange.set_working(frame.is_pending());
        frame.map_ok(|frame| {
            frame.map_data(|bytes| {
                exchange.unsent_chunks.fetch_add(1, AcqRel);
                ChargedChunk { bytes, exchange: Arc::clone(exchange) }
            })
        })
    }

    fn is_end_stream(&self) -> bool {
        self.0.as_ref().is_none_or(|(body, _)| body.is_end_stream())
    }

    fn size_hint(&self) -> SizeHint {
        self.0.as_ref().map_or(SizeHint::with_exact(0), |(body, _)| body.size_hint())
    }
}

/// hyper drops it once it has been written.
pub(super) struct ChargedChunk {
    bytes: Bytes,
    exchange: Arc<HttpExchange>,
}

impl Buf for ChargedChunk {
    fn remaining(&self) -> usize {
        self.bytes.len()
    }

    fn chunk(&self) -> &[u8] {
        &self.bytes
    }

    fn advance(&mut self, count: usize) {
        self.bytes.advance(count);
        let mut state = self.exchange.activity.state.lock();
        (state.has_advanced, state.sent_bytes) = (true, state.sent_bytes + count);
    }
}

impl Drop for ChargedChunk {
    fn drop(&mut self) {
        if self.exchange.unsent_chunks.fetch_sub(1, AcqRel) >= MAX_UNSENT_CHUNKS {
            self.exchange.sender.wake();
        }
    }
}
