//! Keeps an origin connection's buffers within the memory leased for them.
//!
//! hyper grows its buffer for as long as reads fill it, and a slow reader holds several such buffers. Reads
//! that stop one byte short keep it at its size, and long headers still fit.

use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll, ready};

use larkspur_service::pool::PoolShare;
use larkspur_types::Fingerprint;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, ReadBuf, Take};

const NARROW_READ_BYTES: usize = (8 << 10) - 1;
/// Large bodies cost less CPU in reads of this size, while there is memory for them.
const WIDE_READ_BYTES: usize = (64 << 10) - 1;
const WIDE_BUFFER_BYTES: usize = 4 * WIDE_READ_BYTES;
/// Every fetch has leased enough for a head of this length.
const USUAL_HEAD_BYTES: usize = 32 << 10;

/// How much of a reply's head has been read. The request and the connection's task both hold it.
#[derive(Clone, Default)]
pub struct HeadCount(Arc<AtomicUsize>);

impl HeadCount {
    const IN_BODY: usize = usize::MAX;

    pub fn begin(&self) {
        self.0.store(0, Relaxed);
    }

    /// Returns whether the head was so long that the connection's buffer has grown.
    pub fn end(&self) -> bool {
        self.0.swap(Self::IN_BODY, Relaxed) > USUAL_HEAD_BYTES
    }

    fn is_in_body(&self) -> bool {
        self.0.load(Relaxed) == Self::IN_BODY
    }

    /// `None` once the head has ended.
    fn add(&self, bytes: usize) -> Option<usize> {
        let add = |count| (count != Self::IN_BODY).then(|| count + bytes);
        self.0.fetch_update(Relaxed, Relaxed, add).ok().map(|before| before + bytes)
    }
}

pub struct Metered<S> {
    stream: Take<S>,
    head: HeadCount,
    long_head: PoolShare<Fingerprint>,
    wide_buffers: PoolShare<Fingerprint>,
}

impl<S: AsyncRead> Metered<S> {
    /// The leases start empty, and grow when needed.
    pub fn new(
        stream: S,
        head: HeadCount,
        long_head: PoolShare<Fingerprint>,
        wide_buffers: PoolShare<Fingerprint>,
    ) -> Self {
        Self { stream: stream.take(0), head, long_head, wide_buffers }
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for Metered<S> {
    fn poll_read(self: Pin<&mut Self>, cx: &mut Context<'_>, buf: &mut ReadBuf<'_>) -> Poll<io::Result<()>> {
        let Self { stream, head, long_head, wide_buffers } = self.get_mut();
        let is_wide = wide_buffers.amount() > 0;
        let limit = if is_wide && head.is_in_body() { WIDE_READ_BYTES } else { NARROW_READ_BYTES };
        stream.set_limit(limit as u64);
        ready!(Pin::new(&mut *stream).poll_read(cx, buf))?;
        let bytes = limit - stream.limit() as usize;
        match head.add(bytes) {
            // A growing buffer doubles.
            Some(total) if total > USUAL_HEAD_BYTES && !long_head.grow(2 * bytes) => {
                return Poll::Ready(Err(io::ErrorKind::OutOfMemory.into()));
            }
            None if !is_wide && bytes == limit => _ = wide_buffers.grow(WIDE_BUFFER_BYTES),
            _ => {}
        }
        Poll::Ready(Ok(()))
    }
}

impl<S: AsyncRead + AsyncWrite + Unpin> AsyncWrite for Metered<S> {
    fn poll_write(mut self: Pin<&mut Self>, cx: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        Pin::new(self.stream.get_mut()).poll_write(cx, bytes)
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(self.stream.get_mut()).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(self.stream.get_mut()).poll_shutdown(cx)
    }
}
