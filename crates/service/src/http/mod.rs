//! The one accept loop and the one connection loop behind every HTTP port.

mod acknowledge;
mod activity;
mod capacity;
mod exchange;
mod hang_up;
mod limits;
mod session;
mod stalls;
mod stream;

use std::error::Error;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use bytes::Bytes;
use hyper::body::{Body, Incoming};
use hyper::{Request, Response};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};
use tokio_rustls::TlsAcceptor;
use tokio_util::sync::CancellationToken;

pub use self::acknowledge::acknowledge_after;
use self::activity::ConnectionActivity;
pub use self::capacity::ConnectionBudget;
pub use self::exchange::{held_bytes, unread_bytes};
pub use self::limits::HttpLimits;
pub use self::session::{Session, http1_builder};
pub use self::stalls::{Stall, Stalls};
pub use self::stream::{MeteredStream, StreamEnd};

/// How often a full server looks for room.
const FULL_PAUSE: Duration = Duration::from_millis(10);
const WARNING_INTERVAL: Duration = Duration::from_secs(10);
const BACKLOG: u32 = 4096;

/// An accepted connection, past its TLS handshake and its first bytes.
pub struct AcceptedConnection {
    pub stream: MeteredStream,
    pub peer: SocketAddr,
    /// The address that the peer connected to.
    pub local: SocketAddr,
    pub is_tls: bool,
    pub session: Session,
}

pub fn listen(address: SocketAddr) -> Result<TcpListener> {
    claim(address)?.listen(BACKLOG).with_context(|| refusal(address))
}

/// One of several listeners on a port. The kernel shares connections out among them.
pub fn listen_shared(address: SocketAddr) -> Result<TcpListener> {
    bind(address, true).and_then(|socket| socket.listen(BACKLOG)).with_context(|| refusal(address))
}

/// Fails if anything listens there, even on a shared port. The socket takes no connections.
pub(crate) fn claim(address: SocketAddr) -> Result<TcpSocket> {
    bind(address, false).with_context(|| refusal(address))
}

fn bind(address: SocketAddr, is_shared: bool) -> std::io::Result<TcpSocket> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    socket.set_reuseport(is_shared)?;
    socket.bind(address).map(|()| socket)
}

fn refusal(address: SocketAddr) -> String {
    format!("cannot listen on {address}")
}

/// Answers requests until `shutdown` fires and those in progress have ended. The handler gets the peer's address, and
/// then the local one.
pub async fn serve<H, F, B>(
    listener: TcpListener,
    tls: Option<TlsAcceptor>,
    limits: HttpLimits,
    capacity: Arc<ConnectionBudget>,
    shutdown: CancellationToken,
    handler: H,
) where
    H: Fn(Request<Incoming>, SocketAddr, SocketAddr) -> F + Clone + Send + Sync + 'static,
    F: Future<Output = Response<B>> + Send + 'static,
    B: Body<Data = Bytes, Error: Into<Box<dyn Error + Send + Sync>>> + Send + Unpin + 'static,
{
    accept(
        listener,
        tls,
        limits,
        capacity,
        shutdown,
        move |AcceptedConnection { mut stream, peer, local, session, .. }| {
            let handler = handler.clone();
            async move {
                let serving = session.serve(&mut stream, |request| handler(request, peer, local));
                let ending = acknowledge::allow(serving).await;
                stream.close(ending).await;
            }
        },
    )
    .await;
}

/// Runs `run` in a task for each connection. When it returns, every such task has ended.
pub async fn accept<R, F>(
    listener: TcpListener,
    tls: Option<TlsAcceptor>,
    limits: HttpLimits,
    capacity: Arc<ConnectionBudget>,
    shutdown: CancellationToken,
    run: R,
) where
    R: Fn(AcceptedConnection) -> F + Send + Sync + 'static,
    F: Future<Output = ()> + Send + 'static,
{
    let run = Arc::new(run);
    let (mut tasks, mut next_warning) = (JoinSet::new(), Instant::now());
    loop {
        let is_full = capacity.is_full();
        if is_full {
            capacity.make_room_to_accept();
        }
        let accepted = tokio::select! {
            () = shutdown.cancelled() => break,
            Some(_) = tasks.join_next() => continue,
            () = async { sleep(FULL_PAUSE).await }, if is_full => continue,
            accepted = listener.accept(), if !is_full => accepted,
        };
        let accepted = accepted.and_then(|(socket, peer)| Ok((socket.local_addr()?, socket, peer)));
        let (local, socket, mut peer) = match accepted {
            Ok(accepted) => accepted,
            Err(error) => {
                // Usually descriptors have run out, and trying again at once would spin.
                if Instant::now() >= next_warning {
                    next_warning = Instant::now() + WARNING_INTERVAL;
                    tracing::warn!(%error, "cannot accept a connection");
                }
                sleep(Duration::from_millis(100)).await;
                continue;
            }
        };
        peer.set_ip(peer.ip().to_canonical());
        // A child has its own lock, so connections do not contend when they poll it.
        let (run, tls, closing) = (Arc::clone(&run), tls.clone(), shutdown.child_token());
        let activity = ConnectionActivity::new(limits, Arc::clone(&capacity), peer, tls.is_some());
        tasks.spawn(async move {
            let is_tls = tls.is_some();
            if let Some((stream, session)) = Box::pin(open(socket, tls, activity, closing)).await {
                run(AcceptedConnection { stream, peer, local, is_tls, session }).await;
            }
        });
    }
    drop(listener);
    let _ = timeout(limits.drain_timeout, async { while tasks.join_next().await.is_some() {} }).await;
    tasks.shutdown().await;
}

async fn open(
    socket: TcpStream,
    tls: Option<TlsAcceptor>,
    activity: Arc<ConnectionActivity>,
    closing: CancellationToken,
) -> Option<(MeteredStream, Session)> {
    let opening = async {
        let mut stream = MeteredStream::open(socket, tls, Arc::clone(&activity)).await.ok()?;
        let is_http2 = stream.is_http2().await.ok()?;
        Some((stream, is_http2))
    };
    let (stream, is_http2) = tokio::select! {
        biased;
        opened = opening => opened?,
        () = activity.overstayed() => return None,
        () = closing.cancelled() => return None,
    };
    if is_http2 {
        activity.begin_http2();
    }
    Some((stream, Session { is_http2, activity, closing }))
}
