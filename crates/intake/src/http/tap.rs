//! Sits between a socket and hyper, to learn what hyper does not tell: when a request's first byte came,
//! and its target exactly as sent.
//!
//! Fastly's SDKs put URLs and tags in the target unescaped, in Latin-1 too. hyper refuses some of those
//! bytes and cuts the target at `#`. So the tap keeps the request line and shows hyper a masked one of the
//! same length. It never decides where a body ends: it stops after each head until hyper has said.

use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use bytes::{Buf, BytesMut};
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
    AwaitingLength,
    Body {
        bytes_left: u64,
    },
    /// After a chunked body, whose end only hyper knows, everything passes unchanged.
    Blind,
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
        let in_step = self.phase == Phase::AwaitingLength;
        self.phase = match body_bytes {
            Some(0) if in_step => Phase::BetweenRequests,
            Some(bytes_left) if in_step => Phase::Body { bytes_left },
            _ => Phase::Blind,
        };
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

    /// Masks `bytes` in place, and returns how many of them hyper may see now: always at least one.
    fn scan(&mut self, read_at: Time, bytes: &mut [u8]) -> usize {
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
                    if end.is_some() && line_is_empty {
                        self.phase = Phase::AwaitingLength;
                        break;
                    }
                    self.phase = Phase::Headers { line_is_empty: line_is_empty || end.is_some() };
                }
                Phase::Body { bytes_left } => {
                    let taken = bytes_left.min(rest.len() as u64);
                    self.phase = match bytes_left - taken {
                        0 => Phase::BetweenRequests,
                        bytes_left => Phase::Body { bytes_left },
                    };
                    return passed + taken as usize;
                }
                Phase::AwaitingLength | Phase::Blind => {
                    self.phase = Phase::Blind;
                    if let Activity::Idle { .. } = self.activity {
                        self.activity = Activity::SendingHead { since: read_at };
                    }
                    return bytes.len();
                }
            }
        }
        passed
    }
}

fn needs_mask(byte: u8) -> bool {
    !byte.is_ascii() || b"\"#<>\\^`{|}".contains(&byte)
}

pub struct Tap<S, C> {
    stream: S,
    clock: C,
    scanner: Arc<Mutex<Scanner>>,
    /// The part of the last read that hyper may not see yet.
    held_back: BytesMut,
    read_at: Time,
}

impl<S, C> Tap<S, C> {
    pub fn new(stream: S, clock: C, scanner: Arc<Mutex<Scanner>>) -> Self {
        Self { stream, clock, scanner, held_back: BytesMut::new(), read_at: Time::ZERO }
    }
}

impl<S: AsyncRead + Unpin, C: Fn() -> Time + Unpin> AsyncRead for Tap<S, C> {
    fn poll_read(self: Pin<&mut Self>, cx: &mut Context<'_>, buf: &mut ReadBuf<'_>) -> Poll<io::Result<()>> {
        let tap = self.get_mut();
        let start = buf.filled().len();
        if tap.held_back.is_empty() {
            ready!(Pin::new(&mut tap.stream).poll_read(cx, buf))?;
            tap.read_at = (tap.clock)();
            let passed = tap.scanner.lock().scan(tap.read_at, &mut buf.filled_mut()[start..]);
            tap.held_back.extend_from_slice(&buf.filled()[start + passed..]);
            buf.set_filled(start + passed);
        } else {
            let room = buf.remaining().min(tap.held_back.len());
            let passed = tap.scanner.lock().scan(tap.read_at, &mut tap.held_back[..room]);
            buf.put_slice(&tap.held_back[..passed]);
            tap.held_back.advance(passed);
        }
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
        let sent = [FIRST_HEAD, BODY, SECOND_HEAD].concat();
        for piece_bytes in 1..=sent.len() {
            let mut scanner = Scanner::new(Time::ZERO);
            let mut seen = sent.clone();
            let mut body_lengths = [BODY.len() as u64, 0].into_iter();
            let mut targets = Vec::new();
            for mut piece in seen.chunks_mut(piece_bytes) {
                while !piece.is_empty() {
                    let passed = scanner.scan(Time::ZERO, piece);
                    piece = &mut piece[passed..];
                    if scanner.phase == Phase::AwaitingLength {
                        targets.extend(scanner.begin(Time::ZERO, body_lengths.next()).target);
                    }
                }
            }
            assert_eq!(targets, [&b"/purge/a.example/caf\xe9#x"[..], b"/<b>"]);
            let first_head = b"\r\nPOST /purge/a.example/caf__x HTTP/1.1\r\nX: \xe9\r\n\r\n";
            assert_eq!(seen, [first_head, BODY, b"PURGE /_b_ HTTP/1.1\n\n"].concat());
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
    fn nothing_is_masked_after_a_chunked_body() {
        let mut scanner = Scanner::new(Time::ZERO);
        scanner.scan(Time::ZERO, &mut SECOND_HEAD.to_owned());
        scanner.begin(Time::ZERO, None);
        let mut rest = FIRST_HEAD.to_owned();
        assert_eq!(scanner.scan(Time::ZERO, &mut rest), FIRST_HEAD.len());
        assert_eq!(rest, FIRST_HEAD);
        assert!(scanner.begin(Time::ZERO, Some(0)).target.is_none());
    }
}
