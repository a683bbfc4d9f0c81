//! Real connections on loopback, to names that the test resolves.

use std::hash::{Hash, Hasher};
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use futures_util::future::join_all;
use http::{HeaderMap, Method, Request};
use larkspur_keys::Fingerprinter;
use larkspur_runtime::Clock;
use larkspur_types::Fingerprint;
use parking_lot::Mutex;
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::time::sleep;

use super::connection::Connections;
use super::names::Resolver;
use super::route::OriginRoute;
use super::{OriginClient, OriginFailure};
use crate::EdgeSettings;
use crate::body::ProxyBody;
use crate::shares::Shares;

const FIRST: [u8; 4] = [127, 0, 0, 1];
const SECOND: [u8; 4] = [127, 0, 0, 2];

/// Two listeners with one port, and room for one connection that has not been accepted.
fn listeners() -> (u16, TcpListener, TcpListener) {
    let listen = |address: SocketAddr| {
        let socket = TcpSocket::new_v4()?;
        socket.bind(address).and_then(|()| socket.listen(0))
    };
    loop {
        let first = listen((FIRST, 0).into()).unwrap();
        let port = first.local_addr().unwrap().port();
        if let Ok(second) = listen((SECOND, port).into()) {
            return (port, first, second);
        }
    }
}

/// Answers every request with this status, and keeps connections open.
fn serve(listener: TcpListener, status: u16) {
    tokio::spawn(async move {
        while let Ok((stream, _)) = listener.accept().await {
            tokio::spawn(async move {
                let mut lines = BufReader::new(stream).lines();
                while let Ok(Some(line)) = lines.next_line().await {
                    if line.is_empty() {
                        let reply = format!("HTTP/1.1 {status} X\r\nContent-Length: 0\r\n\r\n");
                        lines.get_mut().write_all(reply.as_bytes()).await.unwrap();
                    }
                }
            });
        }
    });
}

/// With its backlog full, a listener ignores further attempts.
async fn silence(listener: &TcpListener) -> TcpStream {
    TcpStream::connect(listener.local_addr().unwrap()).await.unwrap()
}

fn connections(resolver: Resolver) -> Connections {
    Connections::new(Shares::of(64), Duration::from_secs(30), None, resolver).unwrap()
}

async fn get(connections: &Connections, host: &str, port: u16) -> Result<u16, OriginFailure> {
    let route = OriginRoute::new(&format!("http://{host}:{port}").parse().unwrap(), true);
    let publisher = Fingerprinter::new([0; 32]).publisher(host).everything();
    Ok(connections.send(route, publisher, Request::new(ProxyBody::EMPTY), || true).await?.0.status().as_u16())
}

#[tokio::test]
async fn a_silent_address_gives_way_to_the_next() {
    let (port, first, second) = listeners();
    let _filler = silence(&first).await;
    serve(second, 200);
    let connections = connections(Arc::new(|_| Ok(vec![FIRST.into(), SECOND.into()])));
    assert_eq!(get(&connections, "origin.test", port).await, Ok(200));
}

#[tokio::test]
async fn an_origin_whose_only_address_is_silent_times_out() {
    let (port, first, _) = listeners();
    let _filler = silence(&first).await;
    tokio::time::pause();
    let began = tokio::time::Instant::now();
    let connections = connections(Arc::new(|_| unreachable!("an address needs no lookup")));
    assert_eq!(get(&connections, "127.0.0.1", port).await, Err(OriginFailure::Timeout));
    assert_eq!(began.elapsed().as_secs(), 5);
}

#[tokio::test]
async fn requests_follow_a_changed_address_and_outlive_the_names_servers() {
    let (port, first, second) = listeners();
    serve(first, 201);
    serve(second, 202);
    let record = Arc::new(Mutex::new(None::<IpAddr>));
    let published = Arc::clone(&record);
    let connections = connections(Arc::new(move |_| {
        published.lock().take().map(|address| vec![address]).ok_or_else(|| io::Error::other("no answer"))
    }));
    for (address, status) in [(Some(FIRST), 201), (Some(SECOND), 202), (None, 202)] {
        *record.lock() = address.map(IpAddr::from);
        let mut seen = None;
        for _ in 0..30 {
            seen = Some(get(&connections, "origin.test", port).await.unwrap());
            sleep(Duration::from_millis(1100)).await;
            if seen == Some(status) {
                break;
            }
        }
        assert_eq!(seen, Some(status));
    }
}

#[tokio::test]
async fn a_name_that_hangs_takes_one_lookup_and_delays_no_other() {
    let (port, first, _) = listeners();
    serve(first, 200);
    let (release, hang) = std::sync::mpsc::channel::<()>();
    let (hang, lookups) = (Mutex::new(hang), Arc::new(AtomicUsize::new(0)));
    let counted = Arc::clone(&lookups);
    let connections = connections(Arc::new(move |host| {
        if host == "live.test" {
            return Ok(vec![FIRST.into()]);
        }
        counted.fetch_add(1, Ordering::Relaxed);
        Err(io::Error::other(hang.lock().recv().unwrap_err()))
    }));
    let dead = join_all((0..1200).map(|_| get(&connections, "dead.test", port)));
    let live = async {
        tokio::task::yield_now().await;
        assert_eq!(get(&connections, "live.test", port).await, Ok(200));
        drop(release);
    };
    assert!(tokio::join!(dead, live).0.iter().all(Result::is_err));
    assert_eq!(lookups.load(Ordering::Relaxed), 1);
}

#[tokio::test]
async fn an_upload_that_its_origin_never_reads_holds_its_place_until_its_connection_ends() {
    let settings = EdgeSettings { max_fetches: 2, origin_timeout_ms: 3000, ..EdgeSettings::default() };
    let origins = OriginClient::new(&settings, Shares::of(64), Clock::default()).unwrap();
    let (port, hung, sound) = listeners();
    serve(sound, 200);
    let publisher = Fingerprint::from_hash(1);
    let send = async |address: [u8; 4], body| {
        let uri = format!("http://{}/", SocketAddr::from((address, port))).parse().unwrap();
        origins.send_to(publisher, &uri, Method::POST, HeaderMap::new(), body).await.map(drop)
    };
    let reader = Arc::new(());
    let (held, chunk) = (Arc::clone(&reader), bytes::Bytes::from(vec![0; 64 << 10]));
    let endless = futures_util::stream::repeat_with(move || (&held, Ok(chunk.clone())).1);
    // The reader hangs up once the origin has stopped taking any.
    let _unread = tokio::select! {
        _ = send(FIRST, ProxyBody::stream(endless)) => unreachable!("the origin never answers"),
        (socket, ()) = async { (hung.accept().await, sleep(Duration::from_millis(500)).await) } => socket,
    };
    for _ in 0..300 {
        if send(SECOND, ProxyBody::EMPTY).await.is_ok() {
            return assert_eq!(Arc::strong_count(&reader), 1, "the upload has outlived its place");
        }
        sleep(Duration::from_millis(100)).await;
    }
    panic!("the upload never ends");
}

/// How `http` places a name, until it sees that names collide.
struct Fnv(u64);

impl Hasher for Fnv {
    fn write(&mut self, bytes: &[u8]) {
        self.0 =
            bytes.iter().fold(self.0, |hash, &byte| (hash ^ u64::from(byte)).wrapping_mul(0x100_0000_01b3));
    }

    fn finish(&self) -> u64 {
        self.0
    }
}

#[tokio::test]
async fn thousands_of_header_names_that_collide_are_read_without_a_panic() {
    let collides = |name: &String| {
        let mut hasher = Fnv(0xcbf2_9ce4_8422_2325);
        name.parse::<http::HeaderName>().unwrap().hash(&mut hasher);
        hasher.finish() % (1 << 15) < 64
    };
    let names = |prefix| (0..).map(move |number| format!("{prefix}{number}"));
    let names = names("a").take(7000).chain(names("b").filter(collides).take(1000));
    let reply = format!("HTTP/1.1 204 X\r\n{}\r\n", String::from_iter(names.map(|name| name + ": 1\r\n")));
    let (port, listener, _) = listeners();
    tokio::spawn(async move {
        let mut lines = BufReader::new(listener.accept().await.unwrap().0).lines();
        while !lines.next_line().await.unwrap().unwrap().is_empty() {}
        lines.get_mut().write_all(reply.as_bytes()).await.unwrap();
    });
    let origins = OriginClient::new(&EdgeSettings::default(), Shares::of(64), Clock::default()).unwrap();
    let uri = format!("http://127.0.0.1:{port}/").parse().unwrap();
    let reply = origins
        .send_to(Fingerprint::from_hash(1), &uri, Method::GET, HeaderMap::new(), ProxyBody::EMPTY)
        .await;
    assert!(reply.is_ok_and(|reply| reply.headers.len() >= 8000));
}
