//! Readers' connections: half-closes, their memory, and what only HTTP/2 can send.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::{select_all, try_join_all};
use h2::client::{ResponseFuture, SendRequest};
use http::{Request, Response};
use larkspur_proxy::EdgeSettings;
use larkspur_service::{TlsFiles, tls};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::rig::{FRESH, Rig, tag, until};

async fn http2(stream: impl AsyncRead + AsyncWrite + Send + Unpin + 'static) -> SendRequest<Bytes> {
    let (sender, connection) = h2::client::handshake(stream).await.unwrap();
    tokio::spawn(connection);
    sender
}

pub async fn plain_http2(rig: &Rig) -> SendRequest<Bytes> {
    http2(TcpStream::connect(rig.edge).await.unwrap()).await
}

fn get(url: &str) -> http::request::Builder {
    Request::get(url)
}

pub async fn send(
    mut sender: SendRequest<Bytes>,
    request: http::request::Builder,
) -> Result<Response<Vec<u8>>, h2::Error> {
    sender = sender.ready().await?;
    let (head, mut body) = sender.send_request(request.body(()).unwrap(), true)?.0.await?.into_parts();
    let mut whole = Vec::new();
    while let Some(chunk) = body.data().await.transpose()? {
        body.flow_control().release_capacity(chunk.len())?;
        whole.extend(chunk);
    }
    Ok(Response::from_parts(head, whole))
}

#[tokio::test]
async fn a_reader_that_half_closes_gets_its_miss() {
    let rig = Rig::new().await;
    let mut reader = TcpStream::connect(rig.edge).await.unwrap();
    reader.write_all(b"GET / HTTP/1.1\r\nHost: p0.example\r\n\r\n").await.unwrap();
    reader.shutdown().await.unwrap();
    let mut reply = String::new();
    let origin = async {
        rig.asked().await.reply(200, FRESH, "page").await;
        std::future::pending().await
    };
    tokio::select! {
        () = origin => {}
        read = reader.read_to_string(&mut reply) => assert!(read.is_ok()),
    }
    assert!(reply.ends_with("page"), "{reply}");
}

#[tokio::test]
async fn unfinished_heads_give_way_when_their_memory_runs_out_and_a_long_one_still_passes() {
    let rig = Rig::with(EdgeSettings { memory_mib: 64, ..EdgeSettings::default() }).await;
    let mut hogs = Vec::new();
    for _ in 0..150 {
        let mut hog = TcpStream::connect(rig.edge).await.unwrap();
        hog.write_all(format!("GET / HTTP/1.1\r\nX: {}", "x".repeat(30_000)).as_bytes()).await.unwrap();
        hogs.push(hog);
    }
    rig.miss("/", FRESH, "page").await;
    until(|| (1..100).contains(&rig.metric("reader_connections"))).await;
    drop(hogs);
    until(|| rig.metric("reader_connections") == 0).await;
    rig.hit_as(&format!("X: {}", "x".repeat(100_000)), "/").await;
}

#[tokio::test]
async fn tls_offers_http2_and_the_scheme_is_the_connections_whatever_the_reader_claims() {
    let folder = tempfile::tempdir().unwrap();
    let issued = rcgen::generate_simple_self_signed(["p0.example".into()]).unwrap();
    let path = folder.path().join("pem");
    std::fs::write(&path, issued.cert.pem() + &issued.signing_key.serialize_pem()).unwrap();
    let mut client = tls::client_config(Some(&path)).unwrap();
    client.alpn_protocols = vec![b"http/1.1".into(), b"h2".into()];
    let files = TlsFiles { certificate: path.clone(), key: path, hosts: None };
    let (secure, plain) =
        (Rig::with(EdgeSettings { tls: Some(files), ..EdgeSettings::default() }).await, Rig::new().await);
    let socket = TcpStream::connect(secure.edge).await.unwrap();
    let connector = tokio_rustls::TlsConnector::from(Arc::new(client));
    let stream = connector.connect("p0.example".try_into().unwrap(), socket).await.unwrap();
    assert_eq!(stream.get_ref().1.alpn_protocol(), Some(&b"h2"[..]));

    let cases = [
        (&secure, http2(stream).await, "http", "https"),
        (&plain, plain_http2(&plain).await, "https", "http"),
    ];
    for (rig, sender, claimed, real) in cases {
        let reader = tokio::spawn(send(sender, get(&format!("{claimed}://p0.example/a?b"))));
        let asked = rig.asked().await;
        assert!(asked.head.starts_with("GET /a?b HTTP/1.1\r\nhost: p0.example\r\n"), "{}", asked.head);
        assert!(asked.head.contains(&format!("x-forwarded-proto: {real}\r")), "{}", asked.head);
        asked.reply(200, FRESH, &"x".repeat(1_000_000)).await;
        assert_eq!(reader.await.unwrap().unwrap().body().len(), 1_000_000);
    }
}

#[tokio::test]
async fn both_protocols_share_copies_and_a_purge_reaches_an_open_connection() {
    let rig = Rig::new().await;
    let sender = plain_http2(&rig).await;
    let varies = format!("{FRESH}\nVary: Cookie");
    rig.miss_as("Cookie: a=1; b=2", "/", &varies, "old").await;
    rig.miss_as("Cookie: a=1, b=2", "/", &varies, "another's").await;
    // Browsers send each cookie as a header of its own.
    let read =
        || send(sender.clone(), get("http://p0.example/").header("cookie", "a=1").header("cookie", "b=2"));
    assert_eq!(read().await.unwrap().body(), b"old");
    rig.purge(tag("t"), false);
    let readers = tokio::spawn(try_join_all((0..50).map(|_| read())));
    let asked = rig.asked().await;
    assert!(asked.head.contains("cookie: a=1; b=2\r"));
    asked.reply(200, &varies, "new").await;
    assert!(readers.await.unwrap().unwrap().iter().all(|reply| reply.body() == b"new"));
    assert_eq!(rig.metric("origin_requests"), 3);
}

#[tokio::test]
async fn a_host_header_cannot_contradict_the_authority() {
    let rig = Rig::new().await;
    let request = get("http://p0.example/").header("host", "p1.example");
    let _reader = tokio::spawn(send(plain_http2(&rig).await, request));
    let head = rig.asked().await.head;
    assert!(head.contains("\nhost: p0.example\r") && !head.contains("p1.example"), "{head}");
}

#[tokio::test]
async fn a_refusal_of_head_has_no_body() {
    let rig = Rig::new().await;
    let reply = send(plain_http2(&rig).await, Request::head("http://unknown.example/")).await.unwrap();
    assert_eq!((reply.status().as_u16(), reply.body().len()), (421, 0));
}

#[tokio::test]
async fn an_upload_that_is_reset_or_breaks_its_length_never_looks_whole_to_the_origin() {
    for length in [None, Some("3"), Some("99")] {
        let rig = Rig::new().await;
        let mut request = Request::post("http://p0.example/").body(()).unwrap();
        request
            .headers_mut()
            .extend(length.map(|length| (http::header::CONTENT_LENGTH, length.parse().unwrap())));
        let (_reply, mut body) = plain_http2(&rig).await.send_request(request, false).unwrap();
        body.send_data("a".into(), false).unwrap();
        let mut asked = rig.asked().await;
        match length {
            None => body.send_reset(h2::Reason::NO_ERROR),
            Some(_) => body.send_data("GET /smuggled".into(), true).unwrap(),
        }
        let mut rest = String::new();
        let _ = asked.stream.read_to_string(&mut rest).await;
        assert!(!rest.ends_with("0\r\n\r\n") && (length != Some("3") || rest.len() < 3), "{rest:?}");
    }
}

#[tokio::test]
async fn an_upload_that_its_origin_does_not_read_holds_up_no_other_on_the_connection() {
    let rig = Rig::new().await;
    let mut sender = plain_http2(&rig).await;
    let mut upload = |bytes: Vec<u8>| {
        let request = Request::post("http://p0.example/").header("content-length", bytes.len());
        let (reply, mut body) = sender.send_request(request.body(()).unwrap(), false).unwrap();
        body.send_data(bytes.into(), true).unwrap();
        reply
    };
    let (_stalled, _unread) = (upload(vec![0; 64 << 20]), rig.asked().await);
    // The sockets on its way fill up.
    tokio::time::sleep(Duration::from_millis(500)).await;
    let _reply = upload(b"form".into());
    let mut form = [0; 4];
    let arrives = async { rig.asked().await.stream.read_exact(&mut form).await.unwrap() };
    tokio::time::timeout(Duration::from_secs(20), arrives).await.expect("the small upload is held up");
    assert_eq!(&form, b"form");
}

#[tokio::test]
async fn uploads_that_have_ended_take_no_memory_while_their_replies_go_on() {
    let rig = Rig::with(EdgeSettings { memory_mib: 64, ..EdgeSettings::default() }).await;
    let mut replies = Vec::new();
    for _ in 0..3 {
        let mut sender = plain_http2(&rig).await;
        for _ in 0..50 {
            let request = Request::post("http://p0.example/").body(()).unwrap();
            let (mut reply, mut body) = sender.send_request(request, false).unwrap();
            body.send_data("a".into(), true).unwrap();
            let mut asked = tokio::select! {
                asked = rig.asked() => asked,
                _ = &mut reply => panic!("it was refused, beside {} others", replies.len()),
            };
            asked.start(200, "").await;
            replies.push((asked, reply.await.unwrap()));
        }
    }
}

#[tokio::test]
async fn uploads_wait_in_their_sockets_while_the_process_has_no_memory() {
    let rig = Rig::new().await;
    let request = Request::post("http://p0.example/").header("content-length", 2 << 20).body(()).unwrap();
    let (_reply, mut body) = plain_http2(&rig).await.send_request(request, false).unwrap();
    let (mut asked, mut half) = (rig.asked().await, vec![0; 1 << 20]);
    body.send_data(half.clone().into(), false).unwrap();
    asked.stream.read_exact(&mut half).await.unwrap();
    rig.proxy.fit(usize::MAX / 2);
    body.send_data(half.clone().into(), true).unwrap();
    let mut rest = std::pin::pin!(asked.stream.read_exact(&mut half));
    assert!(tokio::time::timeout(Duration::from_secs(1), &mut rest).await.is_err(), "it was read");
    rig.proxy.fit(0);
    rest.await.unwrap();
}

#[tokio::test]
async fn streams_with_long_heads_are_refused_before_they_fill_the_memory() {
    let rig = Rig::with(EdgeSettings { memory_mib: 64, ..EdgeSettings::default() }).await;
    let (sender, padding) = (plain_http2(&rig).await, "x".repeat(100_000));
    let read = |_| Box::pin(send(sender.clone(), get("http://p0.example/").header("x", &padding)));
    let (first, ..) = select_all((0..100).map(read)).await;
    assert_eq!(first.unwrap().status(), 503);
}

#[tokio::test]
async fn uploads_to_a_hung_origin_leave_memory_for_other_publishers_streams() {
    let rig = Rig::with(EdgeSettings { memory_mib: 64, ..EdgeSettings::default() }).await;
    rig.miss_as("Host: p1.example", "/", FRESH, "page").await;
    let (reader, mut waiting) = (plain_http2(&rig).await, Vec::new());
    for _ in 0..100 {
        let request = Request::post("http://p0.example/").header("content-length", 20_000).body(()).unwrap();
        let (mut reply, mut body) = plain_http2(&rig).await.send_request(request, false).unwrap();
        // A browser's body may well come after its head has been taken.
        let mut asked = tokio::select! {
            asked = rig.asked() => asked,
            _ = &mut reply => continue,
        };
        body.send_data(vec![0; 20_000].into(), true).unwrap();
        let mut form = [0; 20_000];
        let arrives = tokio::time::timeout(Duration::from_secs(20), asked.stream.read_exact(&mut form));
        arrives.await.expect("there is no memory to read an upload that was taken").unwrap();
        waiting.push((asked, reply, body));
    }
    assert!(waiting.len() > 30, "only {} were taken", waiting.len());
    let large = get("http://p1.example/").header("x", "x".repeat(20_000));
    assert_eq!(send(reader, large).await.unwrap().status(), 200);
}

/// Each has asked for p0's page on a connection of its own.
async fn waiting_readers(rig: &Rig, count: usize) -> (Vec<SendRequest<Bytes>>, Vec<ResponseFuture>) {
    let (mut readers, mut waiting) = (Vec::new(), Vec::new());
    for _ in 0..count {
        let mut reader = plain_http2(rig).await;
        waiting.push(reader.send_request(get("http://p0.example/").body(()).unwrap(), true).unwrap().0);
        // Its answer shows that the read before it has begun.
        send(reader.clone(), get("http://unknown.example/")).await.unwrap();
        readers.push(reader);
    }
    (readers, waiting)
}

#[tokio::test]
async fn reads_that_wait_on_connections_which_an_upload_has_widened_give_way() {
    let rig = Rig::with(EdgeSettings { memory_mib: 64, ..EdgeSettings::default() }).await;
    rig.miss_as("Host: p1.example", "/", FRESH, "page").await;
    let (mut readers, _waiting) = waiting_readers(&rig, 85).await;
    let _hung = rig.asked().await;
    for reader in &mut readers {
        let request = Request::post("http://unknown.example/").body(()).unwrap();
        let Ok((reply, mut body)) = reader.send_request(request, false) else { continue };
        _ = body.send_data(vec![0; 40_000].into(), true);
        _ = tokio::time::timeout(Duration::from_millis(100), reply).await;
    }
    let is_served = async || {
        let large = get("http://p1.example/").header("x", "x".repeat(20_000));
        send(plain_http2(&rig).await, large).await.is_ok_and(|reply| reply.status() == 200)
    };
    let served = async {
        while !is_served().await {
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    };
    let served = tokio::time::timeout(Duration::from_secs(10), served).await;
    served.expect("there is no memory for another publisher's reader");
}

fn widen_and_keep_busy(mut reader: SendRequest<Bytes>) {
    let request = Request::post("http://unknown.example/").body(()).unwrap();
    let (reply, mut body) = reader.send_request(request, false).unwrap();
    body.send_data(vec![0; 40_000].into(), true).unwrap();
    tokio::spawn(async move {
        let _upload = (reply, body);
        while send(reader.clone(), get("http://unknown.example/")).await.is_ok() {
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    });
}

#[tokio::test]
async fn a_widened_connection_gives_way_though_other_requests_keep_it_busy() {
    let rig = Rig::with(EdgeSettings { memory_mib: 64, ..EdgeSettings::default() }).await;
    // Enough to make memory short, and too few to use it up, which would refuse the other requests.
    let (readers, waiting) = waiting_readers(&rig, 62).await;
    let _hung = rig.asked().await;
    readers.into_iter().for_each(widen_and_keep_busy);
    let first = tokio::time::timeout(Duration::from_secs(10), select_all(waiting)).await;
    assert!(first.expect("every read keeps its wide connection").0.is_err());
}

#[tokio::test]
async fn a_widened_connection_stays_while_its_reply_is_arriving() {
    let rig = Rig::with(EdgeSettings { memory_mib: 64, ..EdgeSettings::default() }).await;
    let (readers, mut waiting) = waiting_readers(&rig, 1).await;
    let mut origin = rig.asked().await;
    origin.start(200, FRESH).await;
    origin.chunk("x").await;
    let mut body = waiting.remove(0).await.unwrap().into_body();
    readers.into_iter().for_each(widen_and_keep_busy);
    for _ in 0..62 {
        widen_and_keep_busy(plain_http2(&rig).await);
    }
    for _ in 0..80 {
        body.data().await.unwrap().expect("the reply is cut off");
        tokio::time::sleep(Duration::from_millis(50)).await;
        origin.chunk("x").await;
    }
}
