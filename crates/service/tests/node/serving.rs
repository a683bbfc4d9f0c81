use std::io;
use std::net::SocketAddr;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use hyper::Response;
use larkspur_service::http::{self, ConnectionBudget, HttpLimits};
use larkspur_service::{CancellationToken, TlsFiles, tls, workers};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::sync::mpsc;
use tokio::task::JoinHandle;
use tokio::time::timeout;
use tokio_rustls::client::TlsStream;

use crate::fixture::{PATIENCE, free_address};

struct Server {
    address: SocketAddr,
    shutdown: CancellationToken,
    /// Each request to `/held` is answered once its token fires.
    held: mpsc::UnboundedReceiver<CancellationToken>,
    task: JoinHandle<()>,
}

fn serve(tls: Option<tls::TlsAcceptor>, limits: HttpLimits) -> Server {
    serve_within(tls, limits, ConnectionBudget::new(1000, 1 << 30))
}

fn serve_within(
    tls: Option<tls::TlsAcceptor>,
    limits: HttpLimits,
    capacity: Arc<ConnectionBudget>,
) -> Server {
    let (address, shutdown, (hold, held)) =
        (free_address(), CancellationToken::new(), mpsc::unbounded_channel());
    let listener = http::listen(address).unwrap();
    let task =
        tokio::spawn(http::serve(listener, tls, limits, capacity, shutdown.clone(), move |request, _, _| {
            let hold = hold.clone();
            async move {
                if request.uri().path() == "/held" {
                    let release = CancellationToken::new();
                    hold.send(release.clone()).unwrap();
                    release.cancelled().await;
                }
                let padding = if request.uri().path() == "/long-head" { 100 << 10 } else { 0 };
                Response::builder().header("link", "a".repeat(padding)).body("hello".to_owned()).unwrap()
            }
        }));
    Server { address, shutdown, held, task }
}

async fn exchange(mut stream: impl AsyncRead + AsyncWrite + Unpin, request: &str) -> String {
    let mut reply = Vec::new();
    let _ = stream.write_all(request.as_bytes()).await;
    let _ = timeout(PATIENCE, stream.read_to_end(&mut reply)).await.expect("the connection stayed open");
    String::from_utf8(reply).unwrap()
}

async fn ask(server: &Server, request: &'static str) -> JoinHandle<String> {
    tokio::spawn(exchange(TcpStream::connect(server.address).await.unwrap(), request))
}

async fn connect_tls(
    server: &Server,
    name: &'static str,
    trusted: Option<&Path>,
) -> io::Result<TlsStream<TcpStream>> {
    let connector = tokio_rustls::TlsConnector::from(Arc::new(tls::client_config(trusted).unwrap()));
    connector.connect(name.try_into().unwrap(), TcpStream::connect(server.address).await?).await
}

const GET: &str = "GET / HTTP/1.0\r\n\r\n";
const GET_HELD: &str = "GET /held HTTP/1.1\r\n\r\n";

#[tokio::test]
async fn the_first_client_to_find_the_workers_port_open_is_accepted() {
    let workers = workers::start(1).unwrap();
    for _ in 0..200 {
        let (address, (refused, refusal)) = (free_address(), std::sync::mpsc::channel());
        let client = std::thread::spawn(move || {
            loop {
                match std::net::TcpStream::connect(address) {
                    Err(error) if error.kind() == io::ErrorKind::ConnectionRefused => _ = refused.send(()),
                    outcome => break outcome.unwrap(),
                }
            }
        });
        refusal.recv().unwrap();
        let (_, listener) = workers::listen(address, &workers).unwrap().remove(0);
        let client = client.join().unwrap();
        let (_, peer) = timeout(PATIENCE, listener.accept()).await.expect("the client was dropped").unwrap();
        assert_eq!(peer, client.local_addr().unwrap());
    }
}

#[tokio::test]
async fn a_shutdown_lets_a_request_finish() {
    let mut server = serve(None, HttpLimits { drain_timeout: PATIENCE, ..HttpLimits::default() });
    let reply = ask(&server, GET_HELD).await;
    let release = server.held.recv().await.unwrap();
    server.shutdown.cancel();
    while TcpStream::connect(server.address).await.is_ok() {}
    release.cancel();
    assert!(reply.await.unwrap().ends_with("hello"));
    server.task.await.unwrap();
}

#[tokio::test]
async fn nothing_is_served_once_the_drain_is_over() {
    let mut server =
        serve(None, HttpLimits { drain_timeout: Duration::from_millis(10), ..HttpLimits::default() });
    let reply = ask(&server, GET_HELD).await;
    let release = server.held.recv().await.unwrap();
    server.shutdown.cancel();
    server.task.await.unwrap();
    release.cancel();
    assert_eq!(reply.await.unwrap(), "");
}

#[tokio::test]
async fn a_client_that_never_finishes_its_head_gives_up_its_place() {
    let head_timeout = Duration::from_secs(1);
    let server = serve_within(
        None,
        HttpLimits { head_timeout, ..HttpLimits::default() },
        ConnectionBudget::new(1, 1 << 30),
    );
    let began = std::time::Instant::now();
    let (slow, waiting) = (ask(&server, "GET / HT").await, ask(&server, GET).await);
    assert!(waiting.await.unwrap().ends_with("hello") && began.elapsed() >= head_timeout);
    assert!(!slow.await.unwrap().contains("hello"));
}

#[tokio::test]
async fn a_connection_keeps_the_memory_of_a_long_reply_head_only_while_there_is_plenty() {
    for (memory, words) in [(4 << 20, "200 OK"), (512 << 10, "connection: close"), (128 << 10, "503 Service")]
    {
        let server = serve_within(None, HttpLimits::default(), ConnectionBudget::new(1000, memory));
        let replies =
            ask(&server, "GET /long-head HTTP/1.1\r\n\r\nGET / HTTP/1.0\r\n\r\n").await.await.unwrap();
        assert!(replies.contains(words), "with {memory} bytes");
        assert_eq!(replies.matches(" 200 OK").count(), if memory > 1 << 20 { 2 } else { 1 });
    }
}

#[tokio::test]
async fn slow_heads_and_idle_connections_are_closed_in_either_protocol() {
    let short = Duration::from_millis(100);
    let slow =
        serve(None, HttpLimits { head_timeout: short, idle_timeout: 2 * PATIENCE, ..HttpLimits::default() });
    let idle =
        serve(None, HttpLimits { idle_timeout: short, head_timeout: 2 * PATIENCE, ..HttpLimits::default() });
    let clients = [
        ask(&slow, "G").await,
        ask(&slow, "PRI * HT").await,
        ask(&idle, "").await,
        ask(&idle, "GET / HTTP/1.1\r\n\r\n").await,
    ];
    let (_sender, http2) =
        h2::client::handshake(TcpStream::connect(idle.address).await.unwrap()).await.unwrap();
    timeout(PATIENCE, http2).await.unwrap().expect("it ends with GOAWAY");
    for client in clients {
        client.await.unwrap();
    }
}

#[tokio::test]
async fn a_request_that_waits_for_the_server_outlasts_the_timeouts_but_one_that_takes_no_reply_does_not() {
    let short = Duration::from_millis(100);
    let mut server =
        serve(None, HttpLimits { idle_timeout: short, stall_timeout: 10 * short, ..HttpLimits::default() });
    let socket = TcpStream::connect(server.address).await.unwrap();
    let handshake = h2::client::Builder::new().initial_window_size(1).handshake::<_, bytes::Bytes>(socket);
    let (mut sender, connection) = handshake.await.unwrap();
    let connection = tokio::spawn(connection);
    let request = hyper::Request::get("http://a.example/held").body(()).unwrap();
    let (reply, _) = sender.send_request(request, true).unwrap();
    let release = server.held.recv().await.unwrap();
    tokio::time::sleep(25 * short).await;
    release.cancel();
    let _unread = reply.await.unwrap();
    assert!(timeout(PATIENCE, connection).await.unwrap().unwrap().is_err());
}

type Http2Sender = h2::client::SendRequest<bytes::Bytes>;

/// The client takes no more of each reply than `window`.
async fn connect_http2(server: &Server, window: u32) -> (Http2Sender, JoinHandle<Result<(), h2::Error>>) {
    let socket = TcpStream::connect(server.address).await.unwrap();
    let handshake = h2::client::Builder::new().initial_window_size(window).handshake(socket);
    let (sender, connection) = handshake.await.unwrap();
    (sender, tokio::spawn(connection))
}

fn get(sender: &mut Http2Sender, path: &str) -> h2::client::ResponseFuture {
    let request = hyper::Request::get(format!("http://a.example{path}")).body(()).unwrap();
    sender.send_request(request, true).unwrap().0
}

#[tokio::test]
async fn a_light_connection_gives_way_too_if_it_hardly_reads() {
    let mut server = serve_within(None, HttpLimits::default(), ConnectionBudget::new(1000, 400 << 10));
    let (mut other, _) = connect_http2(&server, 1 << 16).await;
    let ((mut greedy, _), mut unread) = (connect_http2(&server, 0).await, Vec::new());
    // No timeout ends a connection that waits for the server.
    let _waiting = [&mut other, &mut greedy].map(|sender| get(sender, "/held"));
    let _held = (server.held.recv().await, server.held.recv().await);
    while unread.last().is_none_or(|reply: &Response<_>| reply.status() == 200) {
        unread.push(get(&mut greedy, "/").await.unwrap());
    }
    let served = async {
        while get(&mut other, "/").await.unwrap().status() != 200 {
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    };
    timeout(PATIENCE, served).await.expect("the other connection is served");
}

#[tokio::test]
async fn a_connection_whose_unread_replies_fill_the_memory_gives_way_to_another_from_its_address() {
    let mut server = serve_within(None, HttpLimits::default(), ConnectionBudget::new(1000, 3 << 19));
    let (mut other, _) = connect_http2(&server, 1 << 16).await;
    let (waiting, release) = (get(&mut other, "/held"), server.held.recv().await.unwrap());
    let ((mut greedy, connection), mut unread) = (connect_http2(&server, 0).await, Vec::new());
    while unread.last().is_none_or(|reply: &Response<_>| reply.status() == 200) {
        unread.push(get(&mut greedy, "/").await.unwrap());
    }
    assert_eq!(get(&mut other, "/").await.unwrap().status(), 200);
    assert!(timeout(PATIENCE, connection).await.unwrap().unwrap().is_err());
    release.cancel();
    assert_eq!(waiting.await.unwrap().status(), 200);
}

#[tokio::test]
async fn tls_serves_a_client_that_trusts_the_certificate_and_follows_a_renewal() {
    let folder = tempfile::tempdir().unwrap();
    let files = TlsFiles {
        certificate: folder.path().join("chain.pem"),
        key: folder.path().join("key.pem"),
        hosts: None,
    };
    let [issued, other] = [(); 2].map(|()| rcgen::generate_simple_self_signed(["a.example".into()]).unwrap());
    std::fs::write(&files.certificate, issued.cert.pem()).unwrap();
    std::fs::write(&files.key, other.signing_key.serialize_pem()).unwrap();
    assert!(files.acceptor().is_err());
    std::fs::write(&files.key, issued.signing_key.serialize_pem()).unwrap();
    let server = serve(Some(files.acceptor().unwrap()), HttpLimits::default());

    let connect = |trusted| connect_tls(&server, "a.example", trusted);
    assert!(connect(None).await.is_err());
    assert!(exchange(connect(Some(&files.certificate)).await.unwrap(), GET).await.ends_with("hello"));

    std::fs::write(&files.certificate, other.cert.pem()).unwrap();
    std::fs::write(&files.key, other.signing_key.serialize_pem()).unwrap();
    let renewed = async {
        while connect(Some(&files.certificate)).await.is_err() {
            tokio::time::sleep(Duration::from_millis(200)).await;
        }
    };
    timeout(PATIENCE, renewed).await.expect("the old certificate is still served");
}

#[tokio::test]
async fn each_host_gets_its_own_certificate_even_one_added_later() {
    let folder = tempfile::tempdir().unwrap();
    let issue = |name: &str| {
        let issued = rcgen::generate_simple_self_signed([name.into()]).unwrap();
        let path = folder.path().join(format!("{}.pem", name.replace('*', "_")));
        std::fs::write(&path, issued.cert.pem() + &issued.signing_key.serialize_pem()).unwrap();
        path
    };
    let default = issue("*.other.example");
    let moved = folder.path().join("default");
    std::fs::rename(default, &moved).unwrap();
    let files =
        TlsFiles { certificate: moved.clone(), key: moved.clone(), hosts: Some(folder.path().into()) };
    let server = serve(Some(files.acceptor().unwrap()), HttpLimits::default());
    let (exact, wildcard) = (issue("www.a.example"), issue("*.a.example"));
    std::fs::write(folder.path().join("broken.other.example.pem"), "not a key").unwrap();
    for (name, trusted) in [
        ("WWW.a.example", &exact),
        ("shop.a.example", &wildcard),
        ("unlisted.other.example", &moved),
        ("broken.other.example", &moved),
    ] {
        assert!(connect_tls(&server, name, Some(trusted)).await.is_ok(), "{name}");
    }
}

#[tokio::test]
async fn a_broken_renewal_leaves_the_good_certificate_of_a_host_that_nobody_had_asked_for() {
    let folder = tempfile::tempdir().unwrap();
    let [default, good] = ["other.example", "a.example"].map(|name| {
        let issued = rcgen::generate_simple_self_signed([name.into()]).unwrap();
        let path = folder.path().join(name);
        std::fs::write(&path, issued.cert.pem() + &issued.signing_key.serialize_pem()).unwrap();
        path
    });
    let file = folder.path().join("a.example.pem");
    std::fs::copy(&good, &file).unwrap();
    let files = TlsFiles { certificate: default.clone(), key: default, hosts: Some(folder.path().into()) };
    let server = serve(Some(files.acceptor().unwrap()), HttpLimits::default());
    std::fs::write(file, "-----BEGIN CERT").unwrap();
    assert!(connect_tls(&server, "a.example", Some(&good)).await.is_ok());
}

/// The server shares the client's thread, so it reads nothing, not even the end of the handshake, before the reset.
#[tokio::test]
async fn requests_outlive_the_reset_of_a_new_tls_connection() {
    let folder = tempfile::tempdir().unwrap();
    let (file, issued) =
        (folder.path().join("a.pem"), rcgen::generate_simple_self_signed(["a.example".into()]));
    let issued = issued.unwrap();
    std::fs::write(&file, issued.cert.pem() + &issued.signing_key.serialize_pem()).unwrap();
    let files = TlsFiles { certificate: file.clone(), key: file.clone(), hosts: None };
    let limits = HttpLimits { outlives_client: |method| method == "PURGE", ..HttpLimits::default() };
    let mut server = serve(Some(files.acceptor().unwrap()), limits);

    let mut client = connect_tls(&server, "a.example", Some(&file)).await.unwrap();
    client.get_ref().0.set_nodelay(true).unwrap();
    // A read that was carried out would be held too.
    let requests = format!("PURGE /held HTTP/1.1\r\n\r\n{GET_HELD}").repeat(3);
    client.write_all(requests.as_bytes()).await.unwrap();
    socket2::SockRef::from(client.get_ref().0).set_linger(Some(Duration::ZERO)).unwrap();
    drop(client);
    for _ in 0..3 {
        timeout(PATIENCE, server.held.recv()).await.expect("a purge was lost").unwrap().cancel();
    }
    assert!(timeout(Duration::from_millis(200), server.held.recv()).await.is_err());
}
