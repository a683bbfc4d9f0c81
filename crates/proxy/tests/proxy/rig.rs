use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::try_join_all;
use http::{HeaderMap, Request, Response, Version};
use http_body_util::{BodyExt, Full};
use hyper::body::Incoming;
use hyper_util::rt::{TokioExecutor, TokioIo};
use larkspur_agent::Guard;
use larkspur_gate::Gate;
use larkspur_keys::{Fingerprinter, PublisherKeys, Tag, Url};
use larkspur_proxy::{EdgeSettings, Proxy};
use larkspur_publishers::{Publisher, Publishers};
use larkspur_runtime::{Clock, boot_time};
use larkspur_service::{CancellationToken, LivePublishers};
use larkspur_types::{Fingerprint, Purge};
use tokio::io::{AsyncBufReadExt, AsyncRead, AsyncWrite, AsyncWriteExt, BufReader};
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinHandle;
use tokio::time::{sleep, timeout};

const PATIENCE: Duration = Duration::from_secs(60);
pub const FRESH: &str = "Cache-Control: max-age=3600\nETag: \"1\"\nSurrogate-Key: t";
/// States no lifetime, so the edge guesses one.
pub const DATED: &str = "Last-Modified: Mon, 04 Jan 2021 10:00:00 GMT";
pub const CACHE_KEYS: larkspur_service::CacheKeys = larkspur_service::CacheKeys {
    tier: larkspur_tier::TierKeys([7; 3]),
    sender: larkspur_keys::SenderKey { edge: 1, key: 2 },
};
pub const FINGERPRINTER: Fingerprinter = Fingerprinter::new([1; 32]);

/// An edge for `p0.example` and `p1.example`, and their origin's port.
pub struct Rig {
    pub gate: Gate,
    pub applied_set: Arc<larkspur_tier::AppliedSet>,
    pub origin_lease: larkspur_agent::OriginLease,
    pub proxy: Arc<Proxy>,
    pub publishers: LivePublishers,
    pub edge: SocketAddr,
    pub origin: TcpListener,
}

pub fn publishers(origin: &str, owners: [&str; 2]) -> Publishers {
    let publisher = |index: usize| {
        Publisher::new(owners[index], vec![format!("p{index}.example")], origin.parse().unwrap())
    };
    Publishers::new([publisher(0), publisher(1)]).unwrap()
}

/// No fetch times out, however busy the machine.
pub fn patient() -> EdgeSettings {
    EdgeSettings { origin_timeout_ms: 3_600_000, ..EdgeSettings::default() }
}

pub fn keys() -> PublisherKeys {
    FINGERPRINTER.publisher("p0")
}

pub fn tag(name: impl AsRef<[u8]>) -> Fingerprint {
    keys().tag(&Tag::parse(name).unwrap())
}

pub fn url(spelling: impl AsRef<[u8]>) -> Fingerprint {
    keys().url(&Url::parse(spelling).unwrap())
}

impl Rig {
    pub async fn new() -> Self {
        Self::with(EdgeSettings::default()).await
    }

    pub async fn with(settings: EdgeSettings) -> Self {
        let rig = Self::unconfirmed(settings).await;
        rig.confirm();
        rig
    }

    pub async fn unconfirmed(settings: EdgeSettings) -> Self {
        let origin = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let (gate, edge) = (Gate::new(), listener.local_addr().unwrap());
        let table = publishers(&format!("http://{}", origin.local_addr().unwrap()), ["p0", "p1"]);
        let publishers = LivePublishers::new(table);
        let mut keys = CACHE_KEYS;
        keys.sender.edge = larkspur_credentials::ServerId::named("lima-1").0;
        let guard = Guard {
            draining: Default::default(),
            name: "lima-1".into(),
            gate: gate.clone(),
            clock: Clock::default(),
            publishers: publishers.clone(),
            origin_lease: Default::default(),
            fingerprinter: FINGERPRINTER,
            applied_set: Arc::default(),
            keys: Arc::new(keys.into()),
        };
        let origin_lease = guard.origin_lease.clone();
        origin_lease.set_end(larkspur_types::Time::NEVER);
        let applied_set = Arc::clone(&guard.applied_set);
        applied_set.settle();
        let proxy = Proxy::new(&settings, guard).unwrap();
        let tls = settings.tls.map(|files| files.acceptor().unwrap());
        tokio::spawn(Arc::clone(&proxy).serve(listener, tls, None, CancellationToken::new()));
        Self { gate, applied_set, origin_lease, proxy, publishers, edge, origin }
    }

    /// Lasts for the whole test, however busy the machine.
    pub fn confirm(&self) {
        self.gate.confirm(boot_time() + Duration::from_secs(3600));
    }

    pub fn purge(&self, key: Fingerprint, soft: bool) {
        self.gate.apply([Purge::new(key, soft)], boot_time());
    }

    pub fn get(&self, target: &str) -> JoinHandle<Got> {
        self.send("GET", target, "")
    }

    /// `headers` has one on each line.
    pub fn send(&self, method: &str, target: &str, headers: &str) -> JoinHandle<Got> {
        let (edge, request) = (self.edge, request(method, target, headers));
        tokio::spawn(async move {
            Got::read(exchange(TcpStream::connect(edge).await.unwrap(), request).await).await
        })
    }

    /// Returns as soon as the reply's headers have come.
    pub fn stream(&self, target: &str) -> JoinHandle<Response<Incoming>> {
        let (edge, request) = (self.edge, request("GET", target, ""));
        tokio::spawn(async move { exchange(TcpStream::connect(edge).await.unwrap(), request).await })
    }

    pub async fn asked(&self) -> Asked<TcpStream> {
        Asked::read(timeout(PATIENCE, self.origin.accept()).await.expect("the origin is asked").unwrap().0)
            .await
    }

    /// Reads `target`, which must go to the origin, and answers it with a 200.
    pub async fn miss(&self, target: &str, headers: &str, body: &str) -> Got {
        self.miss_as("", target, headers, body).await
    }

    pub async fn miss_as(&self, request: &str, target: &str, headers: &str, body: &str) -> Got {
        let mut reader = self.send("GET", target, request);
        tokio::select! {
            asked = self.asked() => asked.reply(200, headers, body).await,
            got = &mut reader => panic!("{target} did not reach the origin: {:?}", got.unwrap().headers),
        }
        let got = reader.await.unwrap();
        assert!(got.body == body, "{target} got {} {:?}", got.status, got.headers);
        got
    }

    /// Reads `target`, and answers as told if the origin is asked. Also returns the head that the origin got.
    pub async fn read(
        &self,
        request: &str,
        target: &str,
        status: u16,
        headers: &str,
    ) -> (Got, Option<String>) {
        let (mut reader, mut head) = (self.send("GET", target, request), None);
        loop {
            tokio::select! {
                asked = self.asked() => {
                    head = Some(asked.head.clone());
                    asked.reply(status, headers, if status == 304 { "" } else { "read" }).await;
                }
                got = &mut reader => return (got.unwrap(), head),
            }
        }
    }

    /// Whether the reply to `first` is used for `second`, unchecked or by its validator.
    pub async fn reuses(&self, first: &str, second: &str, status: u16, headers: &str) -> bool {
        static PAGES: AtomicU64 = AtomicU64::new(0);
        let target = format!("/page/{}", PAGES.fetch_add(1, Ordering::Relaxed));
        self.read(first, &target, status, headers).await;
        self.read(second, &target, status, headers).await.1.is_none_or(|head| head.contains("\nif-"))
    }

    pub async fn hit(&self, target: &str) -> Got {
        self.hit_as("", target).await
    }

    pub async fn hit_as(&self, request: &str, target: &str) -> Got {
        let got = self.send("GET", target, request).await.unwrap();
        assert_eq!(got.header("cache-status"), "larkspur; hit", "{target}");
        got
    }

    /// Waits until this many requests since the start have needed the origin.
    pub async fn until_forwarded(&self, count: u64) {
        let by_reason = || self.proxy.status()["cache_forwarded"].as_object().unwrap().clone();
        until(|| by_reason().values().filter_map(|count| count.as_u64()).sum::<u64>() == count).await;
    }

    pub fn metric(&self, path: &str) -> u64 {
        self.proxy.status().pointer(&format!("/{path}")).unwrap().as_u64().unwrap()
    }
}

pub async fn child_of(shield: SocketAddr, settings: EdgeSettings) -> Rig {
    Rig::with(EdgeSettings { shields: vec![format!("http://{shield}").parse().unwrap()], ..settings }).await
}

/// Gives every request the same reply until the readers are done.
pub async fn answer_all(rig: &Rig, readers: Vec<JoinHandle<Got>>, status: u16, headers: &str) -> Vec<Got> {
    let mut readers = try_join_all(readers);
    loop {
        tokio::select! {
            got = &mut readers => return got.unwrap(),
            asked = rig.asked() => asked.reply(status, headers, "for the leader").await,
        }
    }
}

pub async fn until(condition: impl Fn() -> bool) {
    let poll = async {
        while !condition() {
            sleep(Duration::from_millis(2)).await;
        }
    };
    timeout(PATIENCE, poll).await.expect("the condition comes true");
}

pub fn request(method: &str, target: &str, headers: &str) -> Request<Full<Bytes>> {
    let mut request = Request::builder().method(method).uri(target);
    if !headers.contains("Host: ") {
        request = request.header("host", "p0.example");
    }
    for (name, value) in headers.lines().map(|line| line.split_once(": ").unwrap()) {
        request = request.header(name, value);
    }
    request.body(Full::from(if method == "POST" { "form\n" } else { "" })).unwrap()
}

pub async fn exchange(
    stream: impl AsyncRead + AsyncWrite + Send + Unpin + 'static,
    mut request: Request<Full<Bytes>>,
) -> Response<Incoming> {
    let needs_http1 =
        ["connection", "transfer-encoding"].iter().any(|name| request.headers().contains_key(*name));
    if crate::READERS_SPEAK == Version::HTTP_2 && !needs_http1 {
        let host = request.headers_mut().remove("host").unwrap();
        if request.uri().host().is_none() {
            *request.uri_mut() =
                format!("http://{}{}", host.to_str().unwrap(), request.uri()).parse().unwrap();
        }
        let handshake = hyper::client::conn::http2::handshake(TokioExecutor::new(), TokioIo::new(stream));
        let (mut sender, connection) = handshake.await.unwrap();
        tokio::spawn(connection);
        return timeout(PATIENCE, sender.send_request(request)).await.expect("the edge replies").unwrap();
    }
    let (mut sender, connection) = hyper::client::conn::http1::handshake(TokioIo::new(stream)).await.unwrap();
    tokio::spawn(connection);
    timeout(PATIENCE, sender.send_request(request)).await.expect("the edge replies").unwrap()
}

pub struct Got {
    pub status: u16,
    pub headers: HeaderMap,
    pub body: Bytes,
}

impl Got {
    pub async fn read(response: Response<Incoming>) -> Self {
        let (head, body) = response.into_parts();
        let body = timeout(PATIENCE, body.collect()).await.unwrap().unwrap().to_bytes();
        Self { status: head.status.as_u16(), headers: head.headers, body }
    }

    pub fn header(&self, name: &str) -> &str {
        self.headers.get(name).map_or("", |value| value.to_str().unwrap())
    }
}

/// A request that has reached the origin and waits for its reply.
pub struct Asked<S> {
    pub head: String,
    pub stream: BufReader<S>,
}

impl<S: AsyncRead + AsyncWrite + Unpin> Asked<S> {
    pub async fn read(stream: S) -> Self {
        let (mut head, mut stream) = (String::new(), BufReader::new(stream));
        while stream.read_line(&mut head).await.unwrap() > 2 {}
        Self { head, stream }
    }

    pub async fn write(&mut self, text: &str) {
        // The edge hangs up on replies that it does not want.
        let _ = self.stream.write_all(text.as_bytes()).await;
        let _ = self.stream.flush().await;
    }

    pub async fn start(&mut self, status: u16, headers: &str) {
        let lines: String =
            headers.lines().filter(|line| !line.is_empty()).flat_map(|line| [line, "\r\n"]).collect();
        self.write(&format!("HTTP/1.1 {status} X\r\nConnection: close\r\n{lines}\r\n")).await;
    }

    pub async fn chunk(&mut self, data: &str) {
        self.write(&format!("{:x}\r\n{data}\r\n", data.len())).await;
    }

    pub async fn reply(mut self, status: u16, headers: &str, body: &str) {
        self.start(status, &format!("{headers}\nContent-Length: {}", body.len())).await;
        self.write(body).await;
    }
}
