//! Sits between a socket and hyper, to learn what hyper does not tell: when a request's first byte came,
//! and its target exactly as sent.
//!
//! Fastly's SDKs put URLs and tags in the target unescaped, in Latin-1 too. hyper refuses some of those
//! bytes and cuts the target at `#`. So the tap keeps the request line and shows hyper a masked one of the
//! same length. It never decides where a body ends: hyper tells it, and when it cannot follow, it stops masking.

use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use larkspur_purge::Time;
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Phase {
    BetweenRequests,
    RequestLine,
    Headers {
        line_is_empty: bool,
    },
    AwaitingLength {
        bytes_passed: u64,
    },
    Body {
        bytes_left: u64,
    },
    /// After a chunked body or a pipelined request, only hyper knows where requests start.
    Blind,
}

impl Phase {
    fn body(bytes_left: u64) -> Self {
        if bytes_left == 0 { Self::BetweenRequests } else { Self::Body { bytes_left } }
    }
}

/// What the client is to blame for, if the connection stays as it is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Activity {
    Idle { since: Time },
    SendingHead { since: Time },
    BeingServed,
}

/// What the tap saw of one request.
pub struct Sighting {
    pub arrived: Time,
    /// Absent if the tap was blind. Then hyper's own target is unmasked.
    pub target: Option<Vec<u8>>,
}

pub struct Scanner {
    phase: Phase,
    /// No longer than hyper's buffer, which holds the same bytes.
    request_line: Vec<u8>,
    activity: Activity,
}

impl Scanner {
    pub fn new(now: Time) -> Self {
        let activity = Activity::Idle { since: now };
        Self { phase: Phase::BetweenRequests, request_line: Vec::new(), activity }
    }

    pub fn activity(&self) -> Activity {
        self.activity
    }

    /// hyper has parsed a head, and found a body of this length or a chunked one.
    pub fn begin(&mut self, now: Time, body_bytes: Option<u64>) -> Sighting {
        let bytes_left = match self.phase {
            Phase::AwaitingLength { bytes_passed } => {
                body_bytes.and_then(|bytes| bytes.checked_sub(bytes_passed))
            }
            _ => None,
        };
        self.phase = bytes_left.map_or(Phase::Blind, Phase::body);
        let arrived = match std::mem::replace(&mut self.activity, Activity::BeingServed) {
            Activity::SendingHead { since } => since,
            _ => now,
        };
        let line = std::mem::take(&mut self.request_line);
        Sighting { arrived, target: line.split(|&byte| byte == b' ').nth(1).map(<[u8]>::to_vec) }
    }

    pub fn end(&mut self, now: Time) {
        self.activity = Activity::Idle { since: now };
    }

    /// Masks `bytes` in place.
    fn scan(&mut self, read_at: Time, bytes: &mut [u8]) {
        let mut passed = 0;
        while let rest @ [_, ..] = &mut bytes[passed..] {
            match self.phase {
                Phase::BetweenRequests if matches!(rest[0], b'\r' | b'\n') => passed += 1,
                Phase::BetweenRequests => {
                    self.activity = Activity::SendingHead { since: read_at };
                    self.phase = Phase::RequestLine;
                }
                Phase::RequestLine => {
                    let end = memchr::memchr(b'\n', rest);
                    let (line, _) = rest.split_at_mut(end.unwrap_or(rest.len()));
                    self.request_line.extend_from_slice(line);
                    line.iter_mut().filter(|byte| needs_mask(**byte)).for_each(|byte| *byte = b'_');
                    passed += line.len();
                    if end.is_some() {
                        self.phase = Phase::Headers { line_is_empty: false };
                    }
                }
                Phase::Headers { line_is_empty } => {
                    let end = memchr::memchr(b'\n', rest);
                    let line_is_empty =
                        line_is_empty && matches!(rest[..end.unwrap_or(rest.len())], [] | [b'\r']);
                    passed += end.map_or(rest.len(), |end| end + 1);
                    self.phase = match end {
                        Some(_) if line_is_empty => Phase::AwaitingLength { bytes_passed: 0 },
                        _ => Phase::Headers { line_is_empty: line_is_empty || end.is_some() },
                    };
                }
                Phase::AwaitingLength { bytes_passed } => {
                    self.phase = Phase::AwaitingLength { bytes_passed: bytes_passed + rest.len() as u64 };
                    return;
                }
                Phase::Body { bytes_left } => {
                    let taken = bytes_left.min(rest.len() as u64);
                    self.phase = Phase::body(bytes_left - taken);
                    passed += taken as usize;
                    // What follows was sent without waiting for the reply.
                    if passed < bytes.len() {
                        self.phase = Phase::Blind;
                    }
                }
                Phase::Blind => {
                    if let Activity::Idle { .. } = self.activity {
                        self.activity = Activity::SendingHead { since: read_at };
                    }
                    return;
                }
            }
        }
    }
}

fn needs_mask(byte: u8) -> bool {
    !byte.is_ascii() || b"\"#<>\\^`{|}".contains(&byte)
}

pub struct Tap<S, C> {
    stream: S,
    clock: C,
    scanner: Arc<Mutex<Scanner>>,
}

impl<S, C> Tap<S, C> {
    pub fn new(stream: S, clock: C, scanner: Arc<Mutex<Scanner>>) -> Self {
        Self { stream, clock, scanner }
    }
}

impl<S: AsyncRead + Unpin, C: Fn() -> Time + Unpin> AsyncRead for Tap<S, C> {
    fn poll_read(self: Pin<&mut Self>, cx: &mut Context<'_>, buf: &mut ReadBuf<'_>) -> Poll<io::Result<()>> {
        let tap = self.get_mut();
        let start = buf.filled().len();
        ready!(Pin::new(&mut tap.stream).poll_read(cx, buf))?;
        tap.scanner.lock().scan((tap.clock)(), &mut buf.filled_mut()[start..]);
        Poll::Ready(Ok(()))
    }
}

impl<S: AsyncWrite + Unpin, C: Unpin> AsyncWrite for Tap<S, C> {
    fn poll_write(mut self: Pin<&mut Self>, cx: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write(cx, bytes)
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

    const FIRST_HEAD: &[u8] = b"\r\nPOST /purge/a.example/caf\xe9#x HTTP/1.1\r\nX: \xe9\r\n\r\n";
    const BODY: &[u8] = b"POST /\xe9 HTTP/1.1\r\n\r\n";
    const SECOND_HEAD: &[u8] = b"PURGE /<b> HTTP/1.1\n\n";

    #[test]
    fn only_request_lines_are_masked_however_the_bytes_are_cut() {
        for piece_bytes in 1..=FIRST_HEAD.len() + BODY.len() {
            let mut scanner = Scanner::new(Time::ZERO);
            let mut seen = [[FIRST_HEAD, BODY].concat(), SECOND_HEAD.to_vec()];
            let mut targets = Vec::new();
            for (request, body_bytes) in seen.iter_mut().zip([BODY.len() as u64, 0]) {
                for piece in request.chunks_mut(piece_bytes) {
                    scanner.scan(Time::ZERO, piece);
                    if let Phase::AwaitingLength { .. } = scanner.phase {
                        targets.extend(scanner.begin(Time::ZERO, Some(body_bytes)).target);
                    }
                }
            }
            assert_eq!(targets, [&b"/purge/a.example/caf\xe9#x"[..], b"/<b>"]);
            let first_head = b"\r\nPOST /purge/a.example/caf__x HTTP/1.1\r\nX: \xe9\r\n\r\n";
            assert_eq!(seen.concat(), [first_head, BODY, b"PURGE /_b_ HTTP/1.1\n\n"].concat());
        }
    }

    #[test]
    fn a_request_arrives_with_its_first_byte() {
        let mut scanner = Scanner::new(Time::ZERO);
        scanner.scan(Time::from_nanos(5), &mut b"G".to_owned());
        scanner.scan(Time::from_nanos(8), &mut b"ET / HTTP/1.1\r\n\r\n".to_owned());
        assert_eq!(scanner.begin(Time::from_nanos(9), Some(0)).arrived, Time::from_nanos(5));
    }

    #[test]
    fn nothing_is_masked_after_a_chunked_body_or_a_pipelined_request() {
        for (sent, body_bytes) in [(SECOND_HEAD.to_vec(), None), ([SECOND_HEAD, b"P"].concat(), Some(0))] {
            let mut scanner = Scanner::new(Time::ZERO);
            scanner.scan(Time::ZERO, &mut sent.clone());
            assert!(scanner.begin(Time::ZERO, body_bytes).target.is_some());
            let mut rest = FIRST_HEAD.to_owned();
            scanner.scan(Time::ZERO, &mut rest);
            assert_eq!(rest, FIRST_HEAD);
            assert!(scanner.begin(Time::ZERO, Some(0)).target.is_none());
        }
    }
}
