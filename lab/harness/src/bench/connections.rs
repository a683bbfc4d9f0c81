//! The publishers' connections to the intakes: kept whatever the reply, and bounded in number.
//!
//! A general pool closes what a burst leaves idle, and each close holds a local port for a minute. Once half of the
//! ports are held, Linux takes milliseconds to find one, and the load falls behind by seconds.

use std::collections::VecDeque;
use std::io;
use std::net::SocketAddr;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use bytes::Bytes;
use http::header::HOST;
use http::{Response, request};
use http_body_util::{BodyExt, Full};
use hyper::client::conn::http1::{SendRequest, handshake};
use hyper_util::rt::TokioIo;
use parking_lot::Mutex;
use rustix::io::Errno;
use rustix::process::{Resource, getrlimit};
use socket2::SockRef;
use tokio::net::TcpStream;
use tokio::time::timeout;

use crate::client::IDLE_TIME;

/// Under half of the 28,232 ports from which Linux connects to one address by default.
const MAX_PER_INTAKE: usize = 12_000;
/// What a machine gives when it lacks ports, descriptors or memory.
const SHORTAGES: [Errno; 5] = [Errno::ADDRNOTAVAIL, Errno::MFILE, Errno::NFILE, Errno::NOBUFS, Errno::NOMEM];

#[derive(Debug, PartialEq, Eq)]
pub enum Failure {
    /// This process could have no connection, for this reason. It says nothing of the intake.
    Unsent(String),
    Unreachable,
    TimedOut,
    /// The connection broke, perhaps after the intake had taken the request.
    Broken,
}

pub struct Connections {
    intakes: Vec<Intake>,
    max_per_intake: usize,
    max_in_all: usize,
}

struct Intake {
    address: SocketAddr,
    /// The longest idle comes first.
    idle: Mutex<VecDeque<(Instant, Sender)>>,
    requests: AtomicUsize,
}

type Sender = SendRequest<Full<Bytes>>;

/// A request in progress, which has one connection or is making it.
struct Place<'a>(&'a Intake);

impl Drop for Place<'_> {
    fn drop(&mut self) {
        self.0.requests.fetch_sub(1, Ordering::Relaxed);
    }
}

impl Connections {
    /// They take up to half of the process's descriptors.
    pub fn new(addresses: impl IntoIterator<Item = SocketAddr>) -> Self {
        let files = getrlimit(Resource::Nofile).current.map_or(usize::MAX, |files| files as usize);
        Self::with_limits(addresses, MAX_PER_INTAKE, files / 2)
    }

    fn with_limits(
        addresses: impl IntoIterator<Item = SocketAddr>,
        max_per_intake: usize,
        max_in_all: usize,
    ) -> Self {
        let intake = |address| Intake { address, idle: Mutex::default(), requests: AtomicUsize::new(0) };
        Self { intakes: addresses.into_iter().map(intake).collect(), max_per_intake, max_in_all }
    }

    /// The request's URI is a path. It never waits for another request to end, so the load stays open-loop.
    pub async fn send(
        &self,
        intake: usize,
        request: request::Builder,
        body: Bytes,
        patience: Duration,
    ) -> Result<Response<Bytes>, Failure> {
        let intake = &self.intakes[intake];
        let request = request.header(HOST, intake.address.to_string());
        let mut request = request.body(Full::new(body)).expect("the harness's requests are well formed");
        let exchange = async {
            let _place = self.take_place(intake)?;
            loop {
                let (mut sender, is_new) = match intake.take_idle().await {
                    Some(sender) => (sender, false),
                    None => (self.connect(intake).await?, true),
                };
                match sender.try_send_request(request).await {
                    Ok(reply) => {
                        let (head, body) = reply.into_parts();
                        let body = body.collect().await.map_err(|_| Failure::Broken)?.to_bytes();
                        intake.idle.lock().push_back((Instant::now(), sender));
                        return Ok(Response::from_parts(head, body));
                    }
                    // The request comes back if the intake had closed the connection before any of it was written.
                    Err(mut error) => {
                        request = error.take_message().filter(|_| !is_new).ok_or(Failure::Broken)?;
                    }
                }
            }
        };
        timeout(patience, exchange).await.unwrap_or(Err(Failure::TimedOut))
    }

    fn take_place<'a>(&self, intake: &'a Intake) -> Result<Place<'a>, Failure> {
        let (earlier, place) = (intake.requests.fetch_add(1, Ordering::Relaxed), Place(intake));
        if earlier >= self.max_per_intake {
            return Err(Failure::Unsent(format!(
                "its {} connections to one intake were all in use",
                self.max_per_intake
            )));
        }
        Ok(place)
    }

    async fn connect(&self, intake: &Intake) -> Result<Sender, Failure> {
        self.make_room()?;
        let stream = TcpStream::connect(intake.address).await.map_err(|error| failure_to_connect(&error))?;
        // Closing then resets the connection, which frees its port at once.
        let set_options =
            stream.set_nodelay(true).and(SockRef::from(&stream).set_linger(Some(Duration::ZERO)));
        set_options.map_err(|_| Failure::Unreachable)?;
        let (sender, connection) = handshake(TokioIo::new(stream)).await.map_err(|_| Failure::Unreachable)?;
        tokio::spawn(connection);
        Ok(sender)
    }

    /// At the limit, an idle connection to another intake gives way.
    fn make_room(&self) -> Result<(), Failure> {
        let idle = |intake: &Intake| intake.idle.lock().len();
        let open = self.intakes.iter().map(|intake| intake.requests.load(Ordering::Relaxed) + idle(intake));
        if open.sum::<usize>() <= self.max_in_all {
            return Ok(());
        }
        let most_idle = self.intakes.iter().max_by_key(|intake| idle(intake));
        most_idle.and_then(|intake| intake.idle.lock().pop_front()).map(drop).ok_or_else(|| {
            Failure::Unsent(format!(
                "its {} connections, half of the limit on open files, were all in use",
                self.max_in_all
            ))
        })
    }
}

impl Intake {
    async fn take_idle(&self) -> Option<Sender> {
        loop {
            let (since, mut sender) = self.idle.lock().pop_back()?;
            if since.elapsed() < IDLE_TIME && sender.ready().await.is_ok() {
                return Some(sender);
            }
        }
    }
}

fn failure_to_connect(error: &io::Error) -> Failure {
    match Errno::from_io_error(error) {
        Some(errno) if SHORTAGES.contains(&errno) => Failure::Unsent(error.to_string()),
        _ => Failure::Unreachable,
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;
    use std::sync::Arc;

    use axum::Router;
    use axum::extract::ConnectInfo;
    use futures_util::FutureExt;
    use futures_util::future::join_all;
    use http::{Request, StatusCode};
    use tokio::io::{AsyncReadExt, Interest};
    use tokio::net::TcpListener;
    use tokio::sync::Barrier;

    use super::*;

    const PATIENCE: Duration = Duration::from_secs(120);

    async fn listen() -> (TcpListener, SocketAddr) {
        let listener = larkspur_service::http::listen(([127, 0, 0, 1], 0).into()).unwrap();
        let address = listener.local_addr().unwrap();
        (listener, address)
    }

    /// An intake that refuses requests once it has this many, and answers each with the port that it came from.
    async fn refusing(together: usize) -> SocketAddr {
        let ((listener, address), barrier) = (listen().await, Arc::new(Barrier::new(together)));
        let refuse = move |ConnectInfo(peer): ConnectInfo<SocketAddr>| async move {
            barrier.wait().await;
            (StatusCode::SERVICE_UNAVAILABLE, peer.port().to_string())
        };
        let service = Router::new().fallback(refuse).into_make_service_with_connect_info::<SocketAddr>();
        tokio::spawn(axum::serve(listener, service).into_future());
        address
    }

    async fn post(connections: &Connections, intake: usize) -> Result<Bytes, Failure> {
        let reply = connections.send(intake, Request::post("/"), Bytes::new(), PATIENCE).await?;
        Ok(reply.into_body())
    }

    #[tokio::test]
    async fn bursts_of_refusals_use_the_same_ports_again() {
        const BURST: usize = 1500;
        crate::process::raise_open_file_limit().unwrap();
        let (connections, mut ports) = (Connections::new([refusing(BURST).await]), HashSet::new());
        for _ in 0..3 {
            let replies = join_all((0..BURST).map(|_| post(&connections, 0))).await;
            ports.extend(replies.into_iter().map(Result::unwrap));
        }
        assert_eq!(ports.len(), BURST);
    }

    #[tokio::test]
    async fn a_request_that_is_given_up_frees_its_place_and_its_port() {
        let (listener, address) = listen().await;
        let connections = Connections::with_limits([address], 1, 1);
        for _ in 0..2 {
            let arrival = async {
                let (mut stream, _) = listener.accept().await.unwrap();
                stream.read_u8().await.unwrap();
                stream
            };
            let stream = tokio::select! {
                stream = arrival => stream,
                ended = post(&connections, 0) => panic!("{ended:?}"),
            };
            timeout(PATIENCE, stream.ready(Interest::ERROR)).await.expect("it is reset").unwrap();
        }
    }

    #[tokio::test]
    async fn past_a_limit_a_request_is_unsent_and_an_intake_that_hangs_holds_up_no_other() {
        let [(_silent, first), (_also_silent, second)] = [listen().await, listen().await];
        let connections = Connections::with_limits([first, second, refusing(1).await], 2, 3);
        let is_unsent =
            |ended, words| matches!(ended, Err(Failure::Unsent(reason)) if reason.contains(words));
        let mut hanging = [0, 0, 1].map(|intake| Box::pin(post(&connections, intake)));
        for request in &mut hanging[..2] {
            assert!(request.now_or_never().is_none());
        }
        assert!(is_unsent(post(&connections, 0).await, "2 connections to one intake"));
        post(&connections, 2).await.unwrap();
        // The idle connection gives way to it.
        assert!((&mut hanging[2]).now_or_never().is_none());
        assert!(is_unsent(post(&connections, 2).await, "3 connections, half of the limit"));
    }

    #[test]
    fn a_lack_of_ports_or_descriptors_is_not_laid_on_the_intake() {
        for errno in [Errno::ADDRNOTAVAIL, Errno::MFILE] {
            assert!(matches!(failure_to_connect(&errno.into()), Failure::Unsent(_)));
        }
        assert_eq!(failure_to_connect(&Errno::CONNREFUSED.into()), Failure::Unreachable);
    }
}
