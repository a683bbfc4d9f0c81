//! Sits between a socket and hyper, to learn what hyper does not tell: when a request's first byte came,
//! and its target exactly as sent.
//!
//! Fastly's SDKs put URLs and tags in the target unescaped, in Latin-1 too. hyper refuses some of those
//! bytes and cuts the target at `#`. So the tap keeps the target and shows hyper as many slashes.
//! Only hyper decides where a request ends. The tap stops each read wherever one might, so that
//! hyper never holds bytes of the next request. It relies on hyper not reading between a body and its reply.

use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use bytes::{Buf, BytesMut};
use larkspur_types::Time;
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

pub const MAX_HEAD_BYTES: usize = 64 << 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum TapPhase {
    BetweenRequests,
    Method,
    Target,
    /// The rest of a head, or a chunked body. Each can end only at an empty line.
    Lines {
        line_is_empty: bool,
    },
    Body {
        bytes_left: u64,
    },
}

/// What the tap saw of one request.
pub struct TappedRequest {
    pub arrived: Time,
    pub target: Vec<u8>,
}

pub struct Scanner {
    phase: TapPhase,
    /// No longer than hyper's buffer, which holds as many bytes.
    target: Vec<u8>,
    /// How much of the body went to hyper along with the head.
    early_bytes: u64,
    arrived: Time,
}

impl Scanner {
    pub fn new(now: Time) -> Self {
        Self { phase: TapPhase::BetweenRequests, target: Vec::new(), early_bytes: 0, arrived: now }
    }

    /// hyper has parsed a head, and found a body of this length or a chunked one.
    pub fn begin(&mut self, body_bytes: Option<u64>) -> TappedRequest {
        let early_bytes = std::mem::take(&mut self.early_bytes);
        self.phase = match body_bytes {
            Some(bytes) => TapPhase::Body { bytes_left: bytes.saturating_sub(early_bytes) },
            None => TapPhase::Lines { line_is_empty: false },
        };
        TappedRequest { arrived: self.arrived, target: std::mem::take(&mut self.target) }
    }

    /// The reply is ready. Either the whole body has been read, or the reply closes the connection.
    pub fn end(&mut self) {
        self.phase = TapPhase::BetweenRequests;
    }

    /// Masks `bytes` in place, and returns how many of them hyper may have now.
    fn scan(&mut self, read_at: Time, bytes: &mut [u8]) -> usize {
        let (mut passed, starts_request) = (0, self.phase == TapPhase::BetweenRequests);
        while let rest @ [_, ..] = &mut bytes[passed..] {
            match self.phase {
                TapPhase::BetweenRequests if matches!(rest[0], b'\r' | b'\n') => passed += 1,
                TapPhase::BetweenRequests => {
                    (self.arrived, self.phase) = (read_at, TapPhase::Method);
                }
                TapPhase::Method => {
                    let Some(space) = memchr::memchr(b' ', rest) else { break };
                    passed += space + 1;
                    self.phase = TapPhase::Target;
                }
                TapPhase::Target => {
                    let end = memchr::memchr(b' ', rest);
                    let (target, _) = rest.split_at_mut(end.unwrap_or(rest.len()));
                    self.target.extend_from_slice(target);
                    // Control characters stay, for hyper to refuse.
                    target
                        .iter_mut()
                        .for_each(|byte| *byte = if byte.is_ascii_control() { *byte } else { b'/' });
                    passed += target.len();
                    if end.is_some() {
                        self.phase = TapPhase::Lines { line_is_empty: false };
                    }
                }
                TapPhase::Lines { line_is_empty } => {
                    let end = memchr::memchr(b'\n', rest);
                    let line_is_empty =
                        line_is_empty && matches!(rest[..end.unwrap_or(rest.len())], [] | [b'\r']);
                    self.phase = TapPhase::Lines { line_is_empty: line_is_empty || end.is_some() };
                    let Some(end) = end else { break };
                    passed += end + 1;
                    if line_is_empty && starts_request && passed < bytes.len() {
                        // A second read would make hyper take a second buffer for every connection.
                        let early_bytes = declared_length(&bytes[..passed]).min(bytes.len() - passed);
                        self.early_bytes = early_bytes as u64;
                        return passed + early_bytes;
                    } else if line_is_empty {
                        return passed;
                    }
                }
                TapPhase::Body { bytes_left } => {
                    let taken = bytes_left.min(rest.len() as u64);
                    self.phase = TapPhase::Body { bytes_left: bytes_left - taken };
                    return passed + taken as usize;
                }
            }
        }
        bytes.len()
    }
}

/// The length of the body that hyper will find if it takes this head, or 0 if that is not plain.
fn declared_length(head: &[u8]) -> usize {
    let mut length = 0;
    for line in memchr::memchr_iter(b'\n', head).map(|end| &head[end + 1..]) {
        let value = |name: &[u8]| {
            line.split_at_checked(name.len())
                .filter(|(start, _)| start.eq_ignore_ascii_case(name))
                .map(|(_, rest)| rest)
        };
        if value(b"transfer-encoding:").is_some() {
            return 0;
        }
        if let Some(rest) = value(b"content-length:") {
            let digits = rest[..memchr::memchr(b'\n', rest).unwrap_or(0)].trim_ascii();
            length = str::from_utf8(digits).ok().and_then(|digits| digits.parse().ok()).unwrap_or(0);
        }
    }
    length
}

pub struct Tap<S, C> {
    stream: S,
    clock: C,
    scanner: Arc<Mutex<Scanner>>,
    /// The part of the last read that hyper has not had yet.
    held: BytesMut,
    read_at: Time,
}

impl<S, C> Tap<S, C> {
    pub fn new(stream: S, clock: C, scanner: Arc<Mutex<Scanner>>) -> Self {
        Self { stream, clock, scanner, held: BytesMut::new(), read_at: Time::ZERO }
    }
}

impl<S: AsyncRead + Unpin, C: Fn() -> Time + Unpin> AsyncRead for Tap<S, C> {
    fn poll_read(self: Pin<&mut Self>, cx: &mut Context<'_>, buf: &mut ReadBuf<'_>) -> Poll<io::Result<()>> {
        let tap = self.get_mut();
        if tap.held.is_empty() {
            let start = buf.filled().len();
            ready!(Pin::new(&mut tap.stream).poll_read(cx, buf))?;
            tap.read_at = (tap.clock)();
            let end = start + tap.scanner.lock().scan(tap.read_at, &mut buf.filled_mut()[start..]);
            tap.held = buf.filled()[end..].into();
            buf.set_filled(end);
        } else {
            let room = buf.remaining().min(tap.held.len());
            let passed = tap.scanner.lock().scan(tap.read_at, &mut tap.held[..room]);
            buf.put_slice(&tap.held[..passed]);
            tap.held.advance(passed);
            if tap.held.is_empty() {
                // An idle connection keeps no second buffer.
                tap.held = BytesMut::new();
            }
        }
        Poll::Ready(Ok(()))
    }
}

impl<S: AsyncWrite + Unpin, C: Unpin> AsyncWrite for Tap<S, C> {
    fn poll_write(mut self: Pin<&mut Self>, cx: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write(cx, bytes)
    }

    /// Without it hyper would copy each reply into a buffer that never shrinks.
    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        parts: &[io::IoSlice<'_>],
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

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_replys_head_and_body_go_out_together_without_a_copy() {
        let mut tap = Tap::new(Vec::new(), (), Arc::new(Mutex::new(Scanner::new(Time::ZERO))));
        let parts = [b"head", b"body"].map(|part| io::IoSlice::new(part));
        tokio::io::AsyncWriteExt::write_vectored(&mut tap, &parts).await.map(drop).unwrap();
        assert!(tap.is_write_vectored() && tap.stream == b"headbody");
    }

    #[test]
    fn a_request_arrives_with_its_first_byte() {
        let mut scanner = Scanner::new(Time::ZERO);
        scanner.scan(Time::from_nanos(5), &mut b"G".to_owned());
        scanner.scan(Time::from_nanos(8), &mut b"ET / HTTP/1.1\r\n\r\n".to_owned());
        assert_eq!(scanner.begin(Some(0)).arrived, Time::from_nanos(5));
    }
}
