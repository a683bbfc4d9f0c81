//! Readers who leave a `POST` unfinished, or do not take a reply.

use std::time::Duration;

use http::Request;
use larkspur_proxy::EdgeSettings;
use tokio::io::AsyncBufReadExt;
use tokio::time::timeout;

use crate::connections::{plain_http2, send};
use crate::rig::{FRESH, Rig, patient};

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
        let socket = tokio::net::TcpStream::connect(rig.edge).await.unwrap();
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

#[tokio::test]
#[should_panic(expected = "the download goes on")]
async fn known_issue_a_paused_private_download_is_cut_off_if_memory_runs_short() {
    let rig = Rig::with(EdgeSettings { max_fetches: 30, ..patient() }).await;
    let (file, mut paused) = ("x".repeat(2 << 20), Vec::new());
    for page in 0..15 {
        let socket = tokio::net::TcpStream::connect(rig.edge).await.unwrap();
        let (mut reader, connection) = h2::client::handshake(socket).await.unwrap();
        tokio::spawn(connection);
        let request = Request::get(format!("http://p0.example/{page}")).body(()).unwrap();
        let (reply, _) = reader.send_request(request, true).unwrap();
        let (asked, file) = (rig.asked().await, file.clone());
        tokio::spawn(async move { asked.reply(200, "Cache-Control: private", &file).await });
        paused.extend(Some(reply.await.unwrap()).filter(|reply| reply.status() != 503));
    }
    rig.proxy.fit(usize::MAX);
    // The edge looks for unread replies four times in this pause.
    tokio::time::sleep(Duration::from_secs(1)).await;
    rig.proxy.fit(0);
    rig.miss("/", FRESH, "page").await;
    for body in paused.iter_mut().map(|reply| reply.body_mut()) {
        while let Some(chunk) = body.data().await {
            body.flow_control().release_capacity(chunk.expect("the download goes on").len()).unwrap();
        }
    }
    assert!((10..15).contains(&paused.len()), "{} have begun", paused.len());
}
