use std::fmt;
use std::io;
use std::ops::Range;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::{Context, Poll};

use bytes::Bytes;
use futures_util::future::ready;
use futures_util::stream::{BoxStream, Stream, StreamExt, TryStreamExt};
use http::{HeaderMap, HeaderName, HeaderValue};
use hyper::body::{Frame, SizeHint};
use larkspur_tier::marks::HIDDEN_TAGS_HEADER;
use xxhash_rust::xxh3::Xxh3Default;

pub type Chunks = BoxStream<'static, io::Result<Bytes>>;

/// Identifies the start of a body, however that was cut into chunks. As an error, it tells a reader who has been left
/// behind how much it has had.
#[derive(Clone, Default)]
pub struct BodyPrefix {
    pub bytes: usize,
    hasher: Xxh3Default,
}

impl BodyPrefix {
    pub fn add(&mut self, chunk: &[u8]) {
        self.bytes += chunk.len();
        self.hasher.update(chunk);
    }
}

impl PartialEq for BodyPrefix {
    fn eq(&self, other: &Self) -> bool {
        (self.bytes, self.hasher.digest()) == (other.bytes, other.hasher.digest())
    }
}

impl fmt::Display for BodyPrefix {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "the reader fell behind the others after {} bytes", self.bytes)
    }
}

impl fmt::Debug for BodyPrefix {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, formatter)
    }
}

impl std::error::Error for BodyPrefix {}

/// The body of a request or a reply. An error breaks the connection, so that a part never passes for the whole.
pub enum ProxyBody {
    Whole(Bytes),
    Stream(Chunks),
    /// A shield's reply. If the flag is set when it ends, a trailer tells the child that the origin's had tags or caching headers.
    Trailed(Chunks, Arc<AtomicBool>),
}

impl ProxyBody {
    pub const EMPTY: Self = Self::Whole(Bytes::new());

    pub fn stream(chunks: impl Stream<Item = io::Result<Bytes>> + Send + 'static) -> Self {
        Self::Stream(chunks.boxed())
    }

    /// `range` lies within the body.
    pub fn slice(self, range: Range<u64>) -> Self {
        match self {
            Self::Whole(bytes) => Self::Whole(bytes.slice(range.start as usize..range.end as usize)),
            Self::Stream(chunks) | Self::Trailed(chunks, _) => {
                let parts = chunks.scan(0, move |offset, chunk| {
                    let start = *offset;
                    ready((start < range.end).then(|| {
                        let chunk = chunk?;
                        *offset += chunk.len() as u64;
                        let within = |at: u64| (at.clamp(start, *offset) - start) as usize;
                        Ok(chunk.slice(within(range.start)..within(range.end)))
                    }))
                });
                // HTTP/2 would send each empty one, and clients take many such frames for an attack.
                Self::stream(parts.try_filter(|part| ready(!part.is_empty())))
            }
        }
    }
}

impl hyper::body::Body for ProxyBody {
    type Data = Bytes;
    type Error = io::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<io::Result<Frame<Bytes>>>> {
        match &mut *self {
            Self::Whole(bytes) if bytes.is_empty() => Poll::Ready(None),
            Self::Whole(bytes) => Poll::Ready(Some(Ok(Frame::data(std::mem::take(bytes))))),
            Self::Stream(chunks) => chunks.poll_next_unpin(context).map_ok(Frame::data),
            Self::Trailed(chunks, is_late) => match chunks.poll_next_unpin(context) {
                Poll::Ready(None) if is_late.load(Ordering::Relaxed) => {
                    *self = Self::EMPTY;
                    let line =
                        (HeaderName::from_static(HIDDEN_TAGS_HEADER), HeaderValue::from_static("hidden"));
                    Poll::Ready(Some(Ok(Frame::trailers(HeaderMap::from_iter([line])))))
                }
                next => next.map_ok(Frame::data),
            },
        }
    }

    fn is_end_stream(&self) -> bool {
        matches!(self, Self::Whole(bytes) if bytes.is_empty())
    }

    fn size_hint(&self) -> SizeHint {
        match self {
            Self::Whole(bytes) => SizeHint::with_exact(bytes.len() as u64),
            Self::Stream(_) | Self::Trailed(..) => SizeHint::new(),
        }
    }
}
