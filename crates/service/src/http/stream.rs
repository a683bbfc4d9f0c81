//! A connection's bytes, above TLS and below HTTP.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::{Buf, Bytes};
use socket2::{SockRef, TcpKeepalive};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, ReadBuf, Take};
use tokio::net::TcpStream;
use tokio::time::timeout;
use tokio_rustls::TlsAcceptor;
use tokio_rustls::server::TlsStream;
use tokio_util::either::Either;

use super::acknowledge::{self, FIRST_BYTE};
use super::activity::ConnectionActivity;
use super::hang_up::ClientSocket;

/// Every HTTP/2 client begins with it, whether it chose by ALPN or by prior knowledge.
const HTTP2_PREFACE: &[u8] = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n";
/// One record. It is all that a stalled reader keeps in the TLS layer.
const TLS_SEND_BYTES: usize = 16 << 10;
/// Closing a socket that has unread input resets it, and the client can lose the reply that says why.
const LINGER: Duration = Duration::from_secs(2);

#[must_use]
#[derive(Clone, Copy, PartialEq)]
pub enum StreamEnd {
    /// The client may still be sending.
    Closed,
    Idle,
    CutShort,
}

type MaybeTls = Either<ClientSocket, Box<TlsStream<ClientSocket>>>;

/// Reads no more than the connection has memory for.
pub struct MeteredStream {
    transport: Take<MaybeTls>,
    /// What was read to learn the protocol.
    start: Bytes,
    /// The next reply's first byte has been sent already.
    has_acknowledged: bool,
    activity: Arc<ConnectionActivity>,
    // Copies of what `activity` knows, since hyper polls far more often than they change.
    read_limit: usize,
    is_blocked: bool,
}

impl MeteredStream {
    pub(super) async fn open(
        socket: TcpStream,
        tls: Option<TlsAcceptor>,
        activity: Arc<ConnectionActivity>,
    ) -> io::Result<Self> {
        let limits = activity.limits;
        socket.set_nodelay(true)?;
        let options = SockRef::from(&socket);
        options.set_tcp_user_timeout(Some(limits.stall_timeout))?;
        options.set_tcp_keepalive(&TcpKeepalive::new().with_time(limits.stall_timeout))?;
        let socket = ClientSocket::new(socket, Arc::clone(&activity));
        let transport = match tls {
            None => Either::Left(socket),
            Some(tls) => {
                let mut stream = Box::new(timeout(limits.handshake_timeout, tls.accept(socket)).await??);
                stream.get_mut().1.set_buffer_limit(Some(TLS_SEND_BYTES));
                Either::Right(stream)
            }
        };
        Ok(Self {
            transport: transport.take(0),
            start: Bytes::new(),
            has_acknowledged: false,
            activity,
            read_limit: 0,
            is_blocked: false,
        })
    }

    /// Waits for the client's first bytes, and keeps them to be read again.
    pub(super) async fn is_http2(&mut self) -> io::Result<bool> {
        let mut start = Vec::with_capacity(HTTP2_PREFACE.len());
        while start.len() < HTTP2_PREFACE.len() && HTTP2_PREFACE.starts_with(&start) {
            if self.read_buf(&mut start).await? == 0 {
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
        }
        self.start = start.into();
        // HTTP/1.0 takes an orderly close for the end of a body. So a reply that is cut short, even by the
        // death of the process, ends in a reset.
        self.reset_on_close(true);
        Ok(self.start.starts_with(HTTP2_PREFACE))
    }

    pub async fn close(mut self, ending: StreamEnd) {
        if ending != StreamEnd::CutShort {
            self.reset_on_close(false);
        }
        if ending == StreamEnd::Closed {
            _ = timeout(LINGER, tokio::io::copy(&mut self, &mut tokio::io::sink())).await;
        }
    }

    fn reset_on_close(&self, reset: bool) {
        let socket = match self.transport.get_ref() {
            Either::Left(socket) => socket,
            Either::Right(tls) => tls.get_ref().0,
        };
        let _ = SockRef::from(&socket.tcp).set_linger(reset.then_some(Duration::ZERO));
    }

    fn write<T>(&mut self, write: impl FnOnce(Pin<&mut MaybeTls>) -> Poll<T>) -> Poll<T> {
        let result = write(Pin::new(self.transport.get_mut()));
        if result.is_pending() != self.is_blocked {
            self.is_blocked = result.is_pending();
            let mut state = self.activity.state.lock();
            (state.is_blocked, state.has_advanced) = (self.is_blocked, true);
        }
        result
    }
}

impl AsyncRead for MeteredStream {
    fn poll_read(self: Pin<&mut Self>, cx: &mut Context<'_>, buf: &mut ReadBuf<'_>) -> Poll<io::Result<()>> {
        let Self { transport, start, activity, read_limit, .. } = self.get_mut();
        if *read_limit == 0 {
            *read_limit = activity.count_read(0);
        }
        // The connection's own timer wakes this task again.
        let limit @ 1.. = *read_limit else { return Poll::Pending };
        let replayed = start.len().min(buf.remaining());
        buf.put_slice(&start[..replayed]);
        start.advance(replayed);
        transport.set_limit((limit - replayed) as u64);
        let result = Pin::new(&mut *transport).poll_read(cx, buf);
        if replayed == 0 {
            ready!(result)?;
        }
        *read_limit = activity.count_read(limit - transport.limit() as usize);
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for MeteredStream {
    fn poll_write(mut self: Pin<&mut Self>, cx: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        if !bytes.is_empty() && std::mem::take(&mut self.has_acknowledged) {
            debug_assert!(bytes.starts_with(FIRST_BYTE));
            return Poll::Ready(Ok(FIRST_BYTE.len()));
        }
        self.write(|transport| transport.poll_write(cx, bytes))
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        parts: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        if self.has_acknowledged
            && let Some(first) = parts.iter().find(|part| !part.is_empty())
        {
            return self.poll_write(cx, first);
        }
        self.write(|transport| transport.poll_write_vectored(cx, parts))
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        // hyper flushes only once it has written all of any earlier reply.
        if !self.has_acknowledged && acknowledge::is_due() {
            self.has_acknowledged = ready!(self.write(|transport| transport.poll_write(cx, FIRST_BYTE)))? > 0;
        }
        self.write(|transport| transport.poll_flush(cx))
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.write(|transport| transport.poll_shutdown(cx))
    }
}
