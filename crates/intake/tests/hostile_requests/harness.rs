//! Feeds any bytes, cut in any way, to hyper behind the tap, and compares it with hyper alone.
//!
//! An input is four bytes that give the sizes of the reads, and then what a client sends.

#[allow(dead_code)]
#[path = "../../src/http/tap.rs"]
mod tap;

use std::convert::Infallible;
use std::io;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::task::{Context, Poll, Waker};

use bytes::Bytes;
use http::header::CONNECTION;
use http::{HeaderMap, Request, Response};
use http_body_util::{BodyExt, Empty};
use hyper::body::{Body as _, Incoming};
use hyper::service::service_fn;
use hyper_util::rt::TokioIo;
use larkspur_types::Time;
use parking_lot::Mutex;
use tokio::io::{AsyncRead, ReadBuf};

use self::tap::{Scanner, Tap};

/// Whether hyper notices that a head is over its limit depends on the cuts, with or without the tap.
const MAX_SENT_BYTES: usize = 32 << 10;

#[derive(Debug, PartialEq)]
struct Seen {
    method: String,
    target: Vec<u8>,
    headers: HeaderMap,
    /// `None` if it was malformed.
    body: Option<Bytes>,
}

pub fn seeds() -> Vec<Vec<u8>> {
    let requests: [&[u8]; 6] = [
        b"POST /purge/a.example/p?a=1&#038;b=2 HTTP/1.1\r\nContent-Length: 0\r\n\r\n",
        b"\r\nPURGE http://a.example/caf\xe9<b> HTTP/1.1\nX: \xe9#\n\n",
        b"POST /v1/purges HTTP/1.1\r\nContent-Length: 19\r\n\r\nGET /# HTTP/1.1\r\n\r\n",
        b"POST /a HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n6;x\r\n#\r\n\r\n#\r\n1\r\n\n\r\n0\r\n\r\n",
        b"POST /b HTTP/1.1\r\nExpect: 100-continue\r\nTransfer-Encoding: chunked\r\n\r\n0\r\nA: #\r\n\r\n",
        b"BAN http://a.example#% HTTP/1.0\r\nConnection: keep-alive\r\n\r\n",
    ];
    let pairs = requests.iter().flat_map(|&first| requests.map(|second| [first, second].concat()));
    pairs.map(|sent| [&[1, 7, 0, 255][..], &sent].concat()).collect()
}

/// Returns how many requests were read.
pub fn check(input: &[u8]) -> usize {
    let Some((&sizes, sent)) = input.split_first_chunk::<4>() else { return 0 };
    let sent = &sent[..sent.len().min(MAX_SENT_BYTES)];
    let tapped = serve(sent, sizes, true);
    assert_eq!(tapped, serve(sent, [0; 4], true), "the cuts made a difference");

    let mut rest = sent;
    for Seen { method, target, .. } in &tapped {
        let line = [method.as_bytes(), b" ", target, b" HTTP/1."].concat();
        let at = rest.windows(line.len()).position(|window| window == line);
        rest = &rest[at.unwrap_or_else(|| panic!("nobody sent {}", line.escape_ascii())) + line.len()..];
    }

    // hyper alone stops at the first target that is no URI.
    let alone = serve(sent, [0; 4], false);
    for (index, alone) in alone.iter().enumerate() {
        let Some(tapped) = tapped.get(index) else { panic!("the tap lost {alone:?}") };
        assert_eq!(
            (&tapped.method, &tapped.headers, &tapped.body),
            (&alone.method, &alone.headers, &alone.body)
        );
        assert_eq!(uri(&tapped.target).as_ref(), Some(&alone.target));
    }
    if let Some(extra) = tapped.get(alone.len()) {
        assert_eq!(uri(&extra.target), None, "the tap invented {extra:?}");
    }
    tapped.len()
}

/// What hyper alone makes of a target.
fn uri(target: &[u8]) -> Option<Vec<u8>> {
    let request = [b"GET ", target, b" HTTP/1.1\r\n\r\n"].concat();
    serve(&request, [0; 4], false).pop().map(|seen| seen.target)
}

fn serve(sent: &[u8], sizes: [u8; 4], is_tapped: bool) -> Vec<Seen> {
    let (seen, scanner) = (Mutex::new(Vec::new()), Arc::new(Mutex::new(Scanner::new(Time::ZERO))));
    let answer = |request: Request<Incoming>| {
        let (parts, incoming) = request.into_parts();
        let target = match is_tapped {
            true => scanner.lock().begin(incoming.size_hint().exact()).target,
            false => parts.uri.to_string().into_bytes(),
        };
        let (seen, scanner) = (&seen, &scanner);
        async move {
            let body = incoming.collect().await.ok().map(|body| body.to_bytes());
            // A purge takes a while to save, and hyper is polled meanwhile.
            tokio::task::yield_now().await;
            let mut reply = Response::new(Empty::<Bytes>::new());
            if body.is_none() {
                reply.headers_mut().insert(CONNECTION, "close".parse().unwrap());
            }
            seen.lock().push(Seen { method: parts.method.to_string(), target, headers: parts.headers, body });
            scanner.lock().end();
            Ok::<_, Infallible>(reply)
        }
    };
    let socket = tokio::io::join(Pieces { rest: sent, sizes, is_ready: false }, tokio::io::sink());
    let (server, answer, polls) = (
        larkspur_service::http::http1_builder(tap::MAX_HEAD_BYTES),
        service_fn(answer),
        100 + 8 * sent.len(),
    );
    if is_tapped {
        let tap = Tap::new(socket, || Time::ZERO, Arc::clone(&scanner));
        finish(server.serve_connection(TokioIo::new(tap), answer), polls);
    } else {
        finish(server.serve_connection(TokioIo::new(socket), answer), polls);
    }
    seen.into_inner()
}

fn finish(connection: impl Future, polls: usize) {
    let (mut connection, mut context) = (pin!(connection), Context::from_waker(Waker::noop()));
    assert!((0..polls).any(|_| connection.as_mut().poll(&mut context).is_ready()), "the connection hung");
}

/// Gives its bytes in reads of each size in turn, with a pause between them. A size of 0 has no limit.
struct Pieces<'a> {
    rest: &'a [u8],
    sizes: [u8; 4],
    is_ready: bool,
}

impl AsyncRead for Pieces<'_> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        _: &mut Context<'_>,
        buf: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        self.is_ready = !self.is_ready;
        if !self.is_ready {
            return Poll::Pending;
        }
        self.sizes.rotate_left(1);
        let size = if self.sizes[0] == 0 { usize::MAX } else { self.sizes[0].into() };
        let (piece, rest) = self.rest.split_at(size.min(self.rest.len()).min(buf.remaining()));
        buf.put_slice(piece);
        self.rest = rest;
        Poll::Ready(Ok(()))
    }
}
