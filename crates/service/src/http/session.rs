//! Speaks HTTP/1.1 or HTTP/2 on one connection.

use std::convert::Infallible;
use std::error::Error;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use futures_util::FutureExt;
use futures_util::future::{Either, ready, select};
use hyper::body::{Body, Incoming};
use hyper::header::{CONNECTION, CONTENT_LENGTH, HeaderValue, RETRY_AFTER};
use hyper::server::conn::{http1, http2};
use hyper::service::{Service, service_fn};
use hyper::{Method, Request, Response, StatusCode};
use hyper_util::rt::{TokioExecutor, TokioIo};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio_util::sync::CancellationToken;

use super::activity::ConnectionActivity;
use super::exchange::{HttpExchange, Paced, STREAM_WINDOW_BYTES};
use super::hang_up::LateEnd;
use super::stream::StreamEnd;

const MAX_STREAMS: u32 = 100;

/// With half-close, a client that has finished sending still gets its reply. It also keeps hyper from
/// reading between the end of a request and its reply.
pub fn http1_builder(max_head_bytes: usize) -> http1::Builder {
    let mut builder = http1::Builder::new();
    builder.half_close(true).max_buf_size(max_head_bytes);
    builder
}

pub struct Session {
    pub is_http2: bool,
    pub(super) activity: Arc<ConnectionActivity>,
    pub(super) closing: CancellationToken,
}

impl Session {
    /// `stream` borrows the connection's, which is then to be closed with the result. On a shutdown it ends
    /// after the requests in progress.
    pub async fn serve<S, H, F, B>(self, stream: S, handler: H) -> StreamEnd
    where
        S: AsyncRead + AsyncWrite + Unpin,
        H: Fn(Request<Incoming>) -> F,
        F: Future<Output = Response<B>> + Send + 'static,
        B: Body<Data = Bytes, Error: Into<Box<dyn Error + Send + Sync>>> + Send + Unpin + 'static,
    {
        let is_http2 = self.is_http2;
        let service = service_fn(|mut request: Request<Incoming>| {
            // hyper leaves out the body on HTTP/1 alone.
            let omits_body = is_http2 && request.method() == Method::HEAD;
            let version = request.version();
            let Some(exchange) = HttpExchange::begin(&self.activity, &mut request) else {
                return Either::Left(ready(Ok::<_, Infallible>(no_memory())));
            };
            // Otherwise one client could hold every place for good, by keeping each connection slightly busy.
            let gives_way = self.activity.capacity.has_no_place();
            if gives_way && is_http2 {
                self.closing.cancel();
            }
            // An async block would hold the handler's future twice, and copy it once more.
            Either::Right(handler(request).map(move |mut reply| {
                exchange.answered();
                if gives_way && !is_http2 {
                    reply.headers_mut().insert(CONNECTION, HeaderValue::from_static("close"));
                }
                if !exchange.fit(version, reply.headers_mut()) {
                    return Ok(no_memory());
                }
                if omits_body && let Some(length @ 1..) = reply.body().size_hint().exact() {
                    reply.headers_mut().insert(CONTENT_LENGTH, length.into());
                }
                Ok(reply.map(|body| Paced((!omits_body).then_some((body, exchange)))))
            }))
        });
        let max_head_bytes = self.activity.limits.max_head_bytes;
        if is_http2 {
            let may_have_more = AtomicBool::new(true);
            let service = service_fn(|request: Request<Incoming>| {
                may_have_more.store(true, Relaxed);
                // hyper drops the future of a stream that is reset. The task keeps the stream's charge for memory.
                if (self.activity.limits.outlives_client)(request.method()) {
                    Either::Left(tokio::spawn(service.call(request).map(|Ok(reply)| reply)))
                } else {
                    Either::Right(service.call(request).map(|Ok(reply)| Ok(reply)))
                }
            });
            let io = TokioIo::new(LateEnd { stream, may_have_more: &may_have_more });
            let windows = if self.activity.limits.uploads_may_stall { MAX_STREAMS } else { 1 };
            let connection = http2::Builder::new(TokioExecutor::new())
                .max_concurrent_streams(MAX_STREAMS)
                .max_header_list_size(max_head_bytes as u32)
                .initial_connection_window_size(windows * STREAM_WINDOW_BYTES)
                .initial_stream_window_size(STREAM_WINDOW_BYTES)
                .serve_connection(io, service);
            // Boxed, so that an HTTP/1 connection does not carry the room for it.
            Box::pin(self.drive(connection, |connection| connection.graceful_shutdown())).await
        } else {
            let connection = http1_builder(max_head_bytes).serve_connection(TokioIo::new(stream), service);
            self.drive(connection, |connection| connection.graceful_shutdown()).await
        }
    }

    /// Returns false when a shutdown begins, and true if the client has taken too long.
    async fn alarm(&self, is_stopping: bool) -> bool {
        tokio::select! {
            () = self.closing.cancelled(), if !is_stopping => false,
            () = self.activity.overstayed() => true,
        }
    }

    async fn drive<C>(&self, connection: C, stop: impl Fn(Pin<&mut C>)) -> StreamEnd
    where
        C: Future<Output = hyper::Result<()>>,
    {
        let (mut connection, mut is_stopping) = (pin!(connection), false);
        loop {
            let alarm = pin!(self.alarm(is_stopping));
            match select(connection.as_mut(), self.activity.only_when_woken(alarm)).await {
                Either::Left((Err(error), _)) if error.is_user() => return StreamEnd::CutShort,
                // Any other error is the client's doing, and hyper has answered those that it could.
                Either::Left(_) if is_stopping => return StreamEnd::Idle,
                Either::Left(_) => return StreamEnd::Closed,
                Either::Right((false, _)) => {}
                Either::Right((true, _)) => {
                    let mut state = self.activity.state.lock();
                    if state.requests > 0 || state.is_blocked {
                        return StreamEnd::CutShort;
                    }
                    // HTTP/2 can first say which requests it has seen, so that the client repeats the others.
                    if !self.is_http2 || std::mem::replace(&mut state.is_leaving, true) {
                        return StreamEnd::Idle;
                    }
                }
            }
            if !std::mem::replace(&mut is_stopping, true) {
                stop(connection.as_mut());
            }
        }
    }
}

fn no_memory<B>() -> Response<Paced<B>> {
    let mut reply = Response::new(Paced(None));
    *reply.status_mut() = StatusCode::SERVICE_UNAVAILABLE;
    reply.headers_mut().insert(RETRY_AFTER, 1.into());
    reply
}
