//! Hands on the requests that a client sent just before it hung up. TLS and hyper both give up a connection as soon as a
//! write fails, and with it whatever the client has sent.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll, ready};

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;

use super::activity::ConnectionActivity;

/// A socket that discards what it cannot write. It ends for reads once they have had all that it brought.
pub(super) struct ClientSocket {
    pub tcp: TcpStream,
    activity: Arc<ConnectionActivity>,
    has_failed: bool,
}

impl ClientSocket {
    pub fn new(tcp: TcpStream, activity: Arc<ConnectionActivity>) -> Self {
        Self { tcp, activity, has_failed: false }
    }

    fn discard(&mut self, bytes: usize) -> usize {
        (self.has_failed, self.activity.state.lock().is_client_gone) = (true, true);
        bytes
    }
}

impl AsyncRead for ClientSocket {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buf: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut self.tcp).poll_read(cx, buf)
    }
}

impl AsyncWrite for ClientSocket {
    fn poll_write(mut self: Pin<&mut Self>, cx: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        let written = ready!(Pin::new(&mut self.tcp).poll_write(cx, bytes));
        Poll::Ready(Ok(written.unwrap_or_else(|_| self.discard(bytes.len()))))
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        parts: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let written = ready!(Pin::new(&mut self.tcp).poll_write_vectored(cx, parts));
        Poll::Ready(Ok(written.unwrap_or_else(|_| self.discard(parts.iter().map(|part| part.len()).sum()))))
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    /// hyper flushes after each turn, so a download for a client who has gone ends here.
    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        let is_needless = self.has_failed && self.activity.state.lock().is_work_for_client_alone();
        Poll::Ready(if is_needless { Err(io::ErrorKind::BrokenPipe.into()) } else { Ok(()) })
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.tcp).poll_shutdown(cx)
    }
}

/// A stream whose end shows only after a turn in which no request was handed on. In HTTP/2, hyper drops the requests that
/// it reads along with the end.
pub(super) struct LateEnd<'a, S> {
    pub stream: S,
    /// True at first, and set again at each request.
    pub may_have_more: &'a AtomicBool,
}

impl<S: AsyncRead + Unpin> AsyncRead for LateEnd<'_, S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buf: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let before = buf.filled().len();
        let result = ready!(Pin::new(&mut self.stream).poll_read(cx, buf));
        if buf.filled().len() == before && self.may_have_more.swap(false, Relaxed) {
            cx.waker().wake_by_ref();
            return Poll::Pending;
        }
        Poll::Ready(result)
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for LateEnd<'_, S> {
    fn poll_write(mut self: Pin<&mut Self>, cx: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write(cx, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        parts: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write_vectored(cx, parts)
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(cx)
    }
}
