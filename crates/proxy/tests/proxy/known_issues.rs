//! Open bugs. Each test asserts the right behaviour, so it needs only to lose its mark when its bug is fixed.

use std::time::Duration;

use futures_util::future::try_join_all;
use http::Request;
use http_body_util::BodyExt;
use larkspur_proxy::EdgeSettings;
use larkspur_publishers::{Publisher, Publishers};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpSocket, TcpStream};
use tokio::time::timeout;

use crate::child::child_of;
use crate::connections::{plain_http2, send};
use crate::outages::answer_all;
use crate::rig::{DATED, FRESH, Rig, exchange, request, tag};

/// Reads `/` at a child, from an origin whose page never changes.
async fn read_through(shield: &Rig, child: &Rig, headers: &str) {
    let mut reader = child.get("/");
    loop {
        tokio::select! {
            got = &mut reader => return assert_eq!(got.unwrap().body, "page"),
            asked = shield.asked() => {
                let (status, body) = if asked.head.contains("\nif-none-match") { (304, "") } else { (200, "page") };
                asked.reply(status, headers, body).await;
            }
        }
    }
}

/// No fetch times out, however busy the machine.
fn patient() -> EdgeSettings {
    EdgeSettings { origin_timeout_ms: 3_600_000, ..EdgeSettings::default() }
}

#[tokio::test]
#[should_panic(expected = "another publisher's hit was refused")]
async fn known_issue_a_hung_origin_of_many_publishers_gets_anothers_hits_refused() {
    const UPLOAD_BYTES: usize = 250_000;
    let rig = Rig::with(EdgeSettings { memory_mib: 64, ..patient() }).await;
    let origin = format!("http://{}", rig.origin.local_addr().unwrap());
    let ids = Vec::from_iter((0..=12).map(|number| format!("p{number}")));
    let publisher =
        |id: &String| Publisher::new(id.as_str(), vec![format!("{id}.example")], origin.parse().unwrap());
    let (old, wanted) = (rig.publishers.current(), Publishers::new(ids.iter().map(publisher)).unwrap());
    rig.publishers.replace(old.after(2, &old.plan_replacement(0, &wanted).unwrap()).unwrap());
    rig.miss("/fresh-page", FRESH, "page").await;
    let hit =
        async || send(plain_http2(&rig).await, Request::get("http://p0.example/fresh-page")).await.unwrap();
    assert_eq!(hit().await.status(), 200);

    let (mut hosts, mut uploads, mut posts) = (ids[1..].iter().cycle(), Vec::new(), Vec::new());
    for id in hosts.by_ref() {
        let post = Request::post(format!("http://{id}.example/")).header("content-length", UPLOAD_BYTES);
        let (mut reply, mut upload) =
            plain_http2(&rig).await.send_request(post.body(()).unwrap(), false).unwrap();
        upload.send_data(vec![0; UPLOAD_BYTES].into(), true).unwrap();
        let mut asked = tokio::select! {
            asked = rig.asked() => asked,
            _ = &mut reply => break,
        };
        asked.stream.read_exact(&mut vec![0; UPLOAD_BYTES]).await.unwrap();
        uploads.push((reply, upload, asked));
    }
    // Small posts take the room that was too little for another upload.
    for id in hosts.take(48) {
        let mut reply = rig.send("POST", "/", &format!("Host: {id}.example"));
        tokio::select! {
            asked = rig.asked() => posts.push(asked),
            _ = &mut reply => {}
        }
    }
    let waiting = [uploads.len(), posts.len()];
    assert_eq!(hit().await.status(), 200, "another publisher's hit was refused while {waiting:?} waited");
}

/// The edge waits a minute for the paused reader, and a busy machine only makes the silence longer.
#[tokio::test]
#[should_panic(expected = "the paused reader has stopped the other")]
async fn known_issue_a_paused_download_stops_the_other_readers_of_a_body_too_large_to_store() {
    const MIB: usize = 64;
    let rig = Rig::with(EdgeSettings { memory_mib: 1, ..patient() }).await;
    let socket = TcpSocket::new_v4().unwrap();
    socket.set_recv_buffer_size(64 << 10).unwrap();
    let first = tokio::spawn(exchange(socket.connect(rig.edge).await.unwrap(), request("GET", "/", "")));
    let mut origin = rig.asked().await;
    origin.start(200, &format!("{FRESH}\nTransfer-Encoding: chunked")).await;
    let (_paused, mut other) = (first.await.unwrap(), rig.stream("/").await.unwrap());
    tokio::spawn(async move {
        for _ in 0..MIB {
            origin.chunk(&"x".repeat(1 << 20)).await;
        }
        origin.chunk("").await;
    });
    let mut bytes = 0;
    while let Some(frame) =
        timeout(Duration::from_secs(3), other.frame()).await.expect("the paused reader has stopped the other")
    {
        bytes += frame.unwrap().into_data().unwrap().len();
    }
    assert_eq!(bytes, MIB << 20);
}

#[tokio::test]
#[should_panic(expected = "the edge has used up the link")]
async fn known_issue_a_range_request_uses_up_a_link_that_works_once() {
    let rig = Rig::with(patient()).await;
    let reader = rig.send("GET", "/film?ticket=1", "Range: bytes=0-");
    rig.asked().await.reply(200, "Cache-Control: private, no-store", "film").await;
    let got = answer_all(&rig, vec![reader], 410, "Cache-Control: no-store").await.remove(0);
    assert_ne!(got.status, 410, "the edge has used up the link");
    assert_eq!(got.body, "film");
}

#[tokio::test]
#[should_panic(expected = "the crawler's failure has reached the others")]
async fn known_issue_a_hang_up_on_one_reader_fails_those_who_joined_its_fetch() {
    let rig = Rig::with(patient()).await;
    let _crawler = rig.send("GET", "/", "User-Agent: crawler");
    let unwanted = rig.asked().await;
    let mut browsers = try_join_all((0..3).map(|_| rig.send("GET", "/", "User-Agent: browser")));
    rig.until_forwarded(4).await;
    drop(unwanted);
    let statuses = loop {
        tokio::select! {
            got = &mut browsers => break Vec::from_iter(got.unwrap().iter().map(|got| got.status)),
            asked = rig.asked() => if !asked.head.contains("crawler") {
                asked.reply(200, FRESH, "page").await;
            },
        }
    };
    assert_eq!(statuses, [200; 3], "the crawler's failure has reached the others");
}

/// RFC 9110, section 8.6, lets a proxy refuse such a header or make one value of it.
#[tokio::test]
#[should_panic(expected = "the reader got no reply")]
async fn known_issue_a_length_stated_twice_loses_a_reply_that_is_not_stored() {
    let rig = Rig::with(patient()).await;
    let (mut reader, mut reply) = (TcpStream::connect(rig.edge).await.unwrap(), String::new());
    reader.write_all(b"GET / HTTP/1.1\r\nHost: p0.example\r\nConnection: close\r\n\r\n").await.unwrap();
    let mut origin = rig.asked().await;
    origin.write("HTTP/1.1 200 OK\r\nCache-Control: private\r\nContent-Length: 4, 4\r\n\r\npage").await;
    let end = reader.read_to_string(&mut reply).await;
    assert!(!reply.is_empty(), "the reader got no reply: {end:?}");
    let is_mended = reply.contains("content-length: 4\r\n") && reply.ends_with("page");
    assert!(is_mended || reply.starts_with("HTTP/1.1 502"), "{reply}");
}

#[tokio::test]
#[should_panic(expected = "the stale copy is gone")]
async fn known_issue_one_readers_403_removes_the_copy_that_stands_in_for_an_error() {
    let rig = Rig::with(patient()).await;
    rig.miss("/", "Cache-Control: max-age=10, stale-if-error=3600\nAge: 20", "old").await;
    assert_eq!(rig.read("User-Agent: crawler", "/", 403, "").await.0.status, 403);
    assert_eq!(rig.read("User-Agent: browser", "/", 503, "").await.0.body, "old", "the stale copy is gone");
}

#[tokio::test]
#[should_panic(expected = "a reader has forced a fetch")]
async fn known_issue_a_precondition_that_holds_sends_a_read_past_a_fresh_copy() {
    let rig = Rig::with(patient()).await;
    let headers = format!("{FRESH}\n{DATED}");
    rig.miss("/", &headers, "page").await;
    for condition in ["If-Match: *", "If-Unmodified-Since: Tue, 05 Jan 2021 10:00:00 GMT"] {
        assert_eq!(rig.read(condition, "/", 200, &headers).await.0.status, 200);
    }
    assert_eq!(rig.metric("origin_requests"), 1, "a reader has forced a fetch");
}

#[tokio::test]
#[should_panic(expected = "the shield has not regained the page")]
async fn known_issue_a_shield_that_lacks_a_page_passes_on_every_childs_revalidation() {
    let (shield, mut children) = (Rig::with(patient()).await, Vec::new());
    for _ in 0..5 {
        // A child that cannot name its purges fills from the origin, so the shield has no copy.
        let child = child_of(shield.edge, patient()).await;
        child.holdings.unsettle();
        child.miss("/", FRESH, "page").await;
        child.holdings.settle();
        children.push(child);
    }
    children.iter().chain([&shield]).for_each(|rig| rig.purge(tag("t"), true));
    for child in &children {
        read_through(&shield, child, FRESH).await;
    }
    // One may answer the first child's question, and one bring the page.
    let requests = shield.metric("origin_requests");
    assert!(requests <= 2, "the shield has not regained the page in {requests} requests");
}

#[tokio::test]
#[should_panic(expected = "a page of another group was fetched again")]
async fn known_issue_a_group_invalidated_at_a_child_makes_its_shield_refetch_other_groups() {
    let shield = Rig::with(patient()).await;
    for _ in 0..3 {
        let child = child_of(shield.edge, patient()).await;
        let writer = child.send("POST", "/comments", "");
        let mut origin = child.asked().await;
        origin.start(204, "Cache-Group-Invalidation: \"comments\"").await;
        assert_eq!(writer.await.unwrap().status, 204);
        read_through(&shield, &child, &format!("{FRESH}\nCache-Groups: \"images\"")).await;
    }
    assert_eq!(shield.metric("origin_requests"), 1, "a page of another group was fetched again");
}

#[tokio::test]
#[should_panic(expected = "the origin's new page became a 304")]
async fn known_issue_a_new_no_cache_page_under_its_old_date_becomes_a_304() {
    let mut statuses = Vec::new();
    for caching in ["no-cache", "max-age=0"] {
        let (rig, headers) = (Rig::with(patient()).await, format!("Cache-Control: {caching}\n{DATED}"));
        rig.miss("/", &headers, "old").await;
        let condition = DATED.replace("Last-Modified", "If-Modified-Since");
        statuses.push(rig.read(&condition, "/", 200, &headers).await.0.status);
    }
    assert_eq!(statuses, [200; 2], "the origin's new page became a 304");
}
