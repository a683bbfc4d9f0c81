//! The one accept loop behind every HTTP port.

use std::convert::Infallible;
use std::error::Error;
use std::net::SocketAddr;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use hyper::body::{Body, Incoming};
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper::{Request, Response};
use hyper_util::rt::{TokioIo, TokioTimer};
use socket2::{SockRef, TcpKeepalive};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsAcceptor;
use tokio_rustls::server::TlsStream;
use tokio_util::either::Either;
use tokio_util::sync::CancellationToken;

const BACKLOG: u32 = 4096;

#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// Further connections wait in the kernel's backlog.
    pub max_connections: usize,
    /// A longer request line and headers get 431. At least 8 KiB.
    pub max_head_bytes: usize,
    pub handshake_timeout: Duration,
    /// For a request's line and headers, counted from the end of the last reply, so it ends idle connections too.
    pub head_timeout: Duration,
    /// For a client that takes none of its reply, or has vanished.
    pub stall_timeout: Duration,
    /// How long requests in progress may go on after a shutdown begins.
    pub drain_timeout: Duration,
}

impl Default for Limits {
    fn default() -> Self {
        Self {
            max_connections: 32_768,
            max_head_bytes: 128 * 1024,
            handshake_timeout: Duration::from_secs(10),
            head_timeout: Duration::from_secs(75),
            stall_timeout: Duration::from_secs(60),
            drain_timeout: Duration::from_secs(5),
        }
    }
}

pub type Stream = Either<TcpStream, Box<TlsStream<TcpStream>>>;

/// An accepted connection, past its TLS handshake.
pub struct Connection {
    pub stream: Stream,
    pub peer: SocketAddr,
    /// Fires when a shutdown begins.
    pub closing: CancellationToken,
}

pub fn listen(address: SocketAddr) -> Result<TcpListener> {
    bind(address, false)
}

/// One of several listeners on a port. The kernel shares connections out among them.
pub fn listen_shared(address: SocketAddr) -> Result<TcpListener> {
    bind(address, true)
}

fn bind(address: SocketAddr, is_shared: bool) -> Result<TcpListener> {
    let listen = || {
        let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
        socket.set_reuseaddr(true)?;
        socket.set_reuseport(is_shared)?;
        socket.bind(address)?;
        socket.listen(BACKLOG)
    };
    listen().with_context(|| format!("cannot listen on {address}"))
}

/// Answers requests until `shutdown` fires and those in progress have ended.
pub async fn serve<H, F, B>(
    listener: TcpListener,
    tls: Option<TlsAcceptor>,
    limits: Limits,
    shutdown: CancellationToken,
    handler: H,
) where
    H: Fn(Request<Incoming>, SocketAddr) -> F + Clone + Send + Sync + 'static,
    F: Future<Output = Response<B>> + Send + 'static,
    B: Body<Data: Send, Error: Into<Box<dyn Error + Send + Sync>>> + Send + 'static,
{
    accept(listener, tls, limits, shutdown, move |Connection { mut stream, peer, closing }| {
        let handler = handler.clone();
        async move {
            // HTTP/1.0 takes an orderly close for the end of a body. So a reply that is cut short, even
            // by the death of the process, ends in a reset.
            reset_on_close(&stream, true);
            let ended = serve_connection(&mut stream, limits, closing, move |request| handler(request, peer));
            if !ended.await.is_err_and(|error| error.is_user()) {
                reset_on_close(&stream, false);
            }
        }
    })
    .await;
}

fn reset_on_close(stream: &Stream, reset: bool) {
    let socket = match stream {
        Either::Left(socket) => socket,
        Either::Right(tls) => tls.get_ref().0,
    };
    let _ = SockRef::from(socket).set_linger(reset.then_some(Duration::ZERO));
}

/// Runs `run` in a task for each connection. When it returns, every such task has ended.
pub async fn accept<R, F>(
    listener: TcpListener,
    tls: Option<TlsAcceptor>,
    limits: Limits,
    shutdown: CancellationToken,
    run: R,
) where
    R: Fn(Connection) -> F + Send + Sync + 'static,
    F: Future<Output = ()> + Send + 'static,
{
    let run = Arc::new(run);
    let mut tasks = JoinSet::new();
    loop {
        let accepted = tokio::select! {
            () = shutdown.cancelled() => break,
            Some(_) = tasks.join_next() => continue,
            accepted = listener.accept(), if tasks.len() < limits.max_connections => accepted,
        };
        let (socket, mut peer) = match accepted {
            Ok(accepted) => accepted,
            Err(error) => {
                // Usually descriptors have run out, and trying again at once would spin.
                tracing::warn!(%error, "cannot accept a connection");
                sleep(Duration::from_millis(100)).await;
                continue;
            }
        };
        peer.set_ip(peer.ip().to_canonical());
        // A child has its own lock, so connections do not contend when they poll it.
        let (run, tls, closing) = (Arc::clone(&run), tls.clone(), shutdown.child_token());
        tasks.spawn(async move {
            if let Some(stream) = open(socket, tls, &limits).await {
                run(Connection { stream, peer, closing }).await;
            }
        });
    }
    drop(listener);
    let _ = timeout(limits.drain_timeout, async { while tasks.join_next().await.is_some() {} }).await;
    tasks.shutdown().await;
}

async fn open(socket: TcpStream, tls: Option<TlsAcceptor>, limits: &Limits) -> Option<Stream> {
    socket.set_nodelay(true).ok()?;
    let options = SockRef::from(&socket);
    options.set_tcp_user_timeout(Some(limits.stall_timeout)).ok()?;
    options.set_tcp_keepalive(&TcpKeepalive::new().with_time(limits.stall_timeout)).ok()?;
    let Some(tls) = tls else { return Some(Either::Left(socket)) };
    let stream = timeout(limits.handshake_timeout, tls.accept(socket)).await.ok()?.ok()?;
    Some(Either::Right(Box::new(stream)))
}

/// Speaks HTTP/1.1 on one connection. Once `closing` fires, it ends after the request in progress.
/// An error is a reply's broken body or the client's doing, and hyper has answered those that it could.
pub async fn serve_connection<S, H, F, B>(
    stream: S,
    limits: Limits,
    closing: CancellationToken,
    handler: H,
) -> hyper::Result<()>
where
    S: AsyncRead + AsyncWrite + Unpin,
    H: Fn(Request<Incoming>) -> F,
    F: Future<Output = Response<B>>,
    B: Body<Error: Into<Box<dyn Error + Send + Sync>>> + 'static,
{
    let service = service_fn(move |request| {
        let reply = handler(request);
        async { Ok::<_, Infallible>(reply.await) }
    });
    let mut connection = pin!(
        http1::Builder::new()
            .timer(TokioTimer::new())
            .header_read_timeout(limits.head_timeout)
            .max_buf_size(limits.max_head_bytes)
            .serve_connection(TokioIo::new(stream), service)
    );
    tokio::select! {
        biased;
        ended = connection.as_mut() => ended,
        () = closing.cancelled() => {
            connection.as_mut().graceful_shutdown();
            connection.await
        }
    }
}
