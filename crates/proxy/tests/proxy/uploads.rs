//! Readers who leave a `POST` unfinished, or do not take a reply.

use std::time::Duration;

use futures_util::future::join_all;
use http::{Request, Response};
use larkspur_proxy::EdgeSettings;
use tokio::io::AsyncBufReadExt;
use tokio::net::{TcpSocket, TcpStream};
use tokio::time::timeout;

use crate::connections::{plain_http2, send};
use crate::rig::{Asked, FRESH, Rig, patient};

const FILE_BYTES: usize = 2 << 20;

#[tokio::test]
async fn a_post_invalidates_its_page_though_its_reader_has_left() {
    let rig = Rig::new().await;
    rig.miss("/", FRESH, "old").await;
    let mut reader = plain_http2(&rig).await;
    let (_reply, mut stream) =
        reader.send_request(Request::post("http://p0.example/").body(()).unwrap(), true).unwrap();
    let asked = rig.asked().await;
    stream.send_reset(h2::Reason::CANCEL);
    // This reply shows that the edge has read the reset.
    send(reader, Request::get("http://p0.example/")).await.unwrap();
    asked.reply(200, "", "saved").await;
    let dropped =
        async { while rig.send("GET", "/", "Cache-Control: only-if-cached").await.unwrap().status == 200 {} };
    timeout(Duration::from_secs(30), dropped).await.expect("the page is invalidated");
}

#[tokio::test]
async fn one_connections_unfinished_uploads_leave_room_for_misses_and_for_anothers_upload() {
    for (memory_mib, max_fetches) in [(64, 10_000), (1024, 30)] {
        let rig = Rig::with(EdgeSettings { memory_mib, max_fetches, ..EdgeSettings::default() }).await;
        let post = || Request::post("http://p0.example/").body(()).unwrap();
        let (reply, mut upload) = plain_http2(&rig).await.send_request(post(), false).unwrap();
        let mut asked = rig.asked().await;
        let (mut greedy, mut unfinished) = (plain_http2(&rig).await, Vec::new());
        for _ in 0..99 {
            let (mut reply, upload) = greedy.send_request(post(), false).unwrap();
            tokio::select! {
                asked = rig.asked() => unfinished.push((reply, upload, asked)),
                _ = &mut reply => panic!("the publisher's requests are refused"),
            }
        }
        rig.miss("/", FRESH, "page").await;
        assert_eq!(unfinished.remove(0).0.await.unwrap().status(), 503);
        upload.send_data("form".into(), true).unwrap();
        let mut body = String::new();
        while !body.ends_with("form\r\n0\r\n\r\n") {
            assert_ne!(asked.stream.read_line(&mut body).await.unwrap(), 0);
        }
        asked.reply(200, "", "saved").await;
        assert_eq!(reply.await.unwrap().status(), 200);
    }
}

#[tokio::test]
async fn a_client_that_leaves_many_posts_is_refused_more_and_misses_go_on() {
    let rig = Rig::with(EdgeSettings { max_fetches: 60, ..EdgeSettings::default() }).await;
    let (mut reader, mut left) = (plain_http2(&rig).await, Vec::new());
    let refusal = loop {
        let post = Request::post("http://p0.example/").body(()).unwrap();
        let (reply, mut stream) = reader.send_request(post, true).unwrap();
        tokio::select! {
            asked = rig.asked() => left.push(asked),
            refusal = reply => break refusal.unwrap(),
        }
        stream.send_reset(h2::Reason::CANCEL);
    };
    assert_eq!(refusal.status(), 503);
    assert!(left.len() < 30, "they hold the publisher's whole share");
    rig.miss("/", FRESH, "page").await;
}

#[tokio::test]
async fn one_connections_unread_replies_give_up_their_fetches() {
    for method in ["GET", "POST"] {
        let rig = Rig::with(EdgeSettings { max_fetches: 30, ..EdgeSettings::default() }).await;
        let socket = TcpStream::connect(rig.edge).await.unwrap();
        let handshake =
            h2::client::Builder::new().initial_window_size(1).handshake::<_, bytes::Bytes>(socket);
        let (mut greedy, connection) = handshake.await.unwrap();
        tokio::spawn(connection);
        let (mut unread, mut closures) = (Vec::new(), tokio::task::JoinSet::new());
        for page in 0..15 {
            let request = Request::builder().method(method).uri(format!("http://p0.example/{page}"));
            let (reply, _) = greedy.send_request(request.body(()).unwrap(), true).unwrap();
            let mut asked = rig.asked().await;
            asked.start(200, "Cache-Control: private").await;
            asked.write(&"x".repeat(64 << 10)).await;
            unread.push(reply.await.unwrap());
            closures.spawn(async move { asked.stream.read_line(&mut String::new()).await });
        }
        // A third of the fetches may stay.
        for _ in 0..5 {
            timeout(Duration::from_secs(20), closures.join_next()).await.expect("a fetch is given up");
        }
        rig.miss("/", FRESH, "page").await;
    }
}

/// Begins a private download from `127.0.0.HOST`. Its reply has the head, and the origin has sent none of the body.
async fn begin_download(rig: &Rig, host: u8, page: u8) -> (Response<h2::RecvStream>, Asked<TcpStream>) {
    let socket = TcpSocket::new_v4().unwrap();
    socket.bind(([127, 0, 0, host], 0).into()).unwrap();
    let (mut reader, connection) =
        h2::client::handshake(socket.connect(rig.edge).await.unwrap()).await.unwrap();
    tokio::spawn(connection);
    let request = Request::get(format!("http://p0.example/{page}")).body(()).unwrap();
    let (reply, mut origin) = (reader.send_request(request, true).unwrap().0, rig.asked().await);
    origin.start(200, &format!("Cache-Control: private\nContent-Length: {FILE_BYTES}")).await;
    (reply.await.unwrap(), origin)
}

fn send_file(mut origin: Asked<TcpStream>) {
    tokio::spawn(async move { origin.write(&"x".repeat(FILE_BYTES)).await });
}

async fn finish_download(mut reply: Response<h2::RecvStream>) {
    let body = reply.body_mut();
    while let Some(chunk) = body.data().await {
        body.flow_control().release_capacity(chunk.expect("the download goes on").len()).unwrap();
    }
}

/// Downloads begin, and only then pause. `host` gives each one's address. Returns how many were not refused.
async fn pause_while_memory_runs_short(downloads: u8, host: fn(u8) -> u8) -> usize {
    let rig = Rig::with(EdgeSettings { max_fetches: 30, ..patient() }).await;
    let mut begun = Vec::new();
    for page in 0..downloads {
        begun.extend(Some(begin_download(&rig, host(page), page).await).filter(|it| it.0.status() != 503));
    }
    rig.proxy.fit(usize::MAX);
    let (paused, origins): (Vec<_>, Vec<_>) = begun.into_iter().unzip();
    origins.into_iter().for_each(send_file);
    // The edge looks for unread replies eight times in this pause, which no single stall can swallow.
    for _ in 0..8 {
        tokio::time::sleep(Duration::from_millis(250)).await;
    }
    rig.proxy.fit(0);
    rig.miss("/", FRESH, "page").await;
    join_all(paused.into_iter().map(finish_download)).await.len()
}

#[tokio::test]
async fn a_long_private_download_is_refused_before_its_head_or_may_pause_even_if_memory_runs_short() {
    let (crowd, one_address) = tokio::join!(
        pause_while_memory_runs_short(15, |page| 2 + page),
        pause_while_memory_runs_short(10, |_| 1)
    );
    assert_eq!((crowd, one_address), (11, 10));
}

#[tokio::test]
async fn an_address_that_begins_many_downloads_is_refused_some_and_loses_none() {
    assert_eq!(pause_while_memory_runs_short(15, |_| 1).await, 11);
}

#[tokio::test]
async fn downloads_that_wait_for_their_origin_give_way_to_none_that_pauses() {
    let (rig, mut prompt) = (Rig::with(EdgeSettings { max_fetches: 60, ..patient() }).await, Vec::new());
    let (paused, origin) = begin_download(&rig, 2, 0).await;
    for page in 1..60 {
        let download = begin_download(&rig, 1, page).await;
        if download.0.status() == 503 {
            break;
        }
        prompt.push(download);
    }
    assert_eq!((paused.status().as_u16(), prompt.len()), (200, 20));
    send_file(origin);
    tokio::time::sleep(Duration::from_secs(1)).await;
    for (reply, origin) in prompt {
        assert_eq!(reply.status(), 200);
        send_file(origin);
        finish_download(reply).await;
    }
    finish_download(paused).await;
}

#[tokio::test]
async fn a_crowds_paused_downloads_leave_their_publisher_room_for_misses() {
    let (rig, mut begun) = (Rig::with(EdgeSettings { max_fetches: 30, ..patient() }).await, Vec::new());
    for page in 0..14 {
        begun.extend(Some(begin_download(&rig, 2 + page, page).await).filter(|it| it.0.status() != 503));
    }
    assert_eq!(begun.len(), 11);
    let (_paused, mut origins): (Vec<_>, Vec<_>) = begun.into_iter().unzip();
    // This is more than a reader's window, and never the whole file.
    for origin in &mut origins {
        origin.write(&"x".repeat(100_000)).await;
    }
    tokio::time::sleep(Duration::from_secs(1)).await;
    let (_reader, _unanswered) = (rig.get("/first"), rig.asked().await);
    rig.miss("/second", FRESH, "page").await;
}
