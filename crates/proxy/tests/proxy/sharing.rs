//! What one reader asks for, or how its request ends, changes nothing for the others.

use futures_util::future::try_join_all;
use http_body_util::BodyExt;
use larkspur_proxy::EdgeSettings;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::rig::{DATED, FRESH, Got, Rig, answer_all, patient, tag, until};

#[tokio::test]
async fn a_hang_up_on_one_reader_does_not_fail_those_who_joined_its_fetch() {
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
async fn a_length_stated_twice_is_mended_in_a_reply_that_is_not_stored() {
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
async fn one_readers_403_leaves_the_copy_that_stands_in_for_an_error() {
    let rig = Rig::with(patient()).await;
    rig.miss("/", "Cache-Control: max-age=10, stale-if-error=3600\nAge: 20", "old").await;
    assert_eq!(rig.read("User-Agent: crawler", "/", 403, "").await.0.status, 403);
    assert_eq!(rig.read("User-Agent: browser", "/", 503, "").await.0.body, "old", "the stale copy is gone");
}

#[tokio::test]
async fn readers_stop_waiting_for_each_others_403_and_the_page_is_stored_once_it_comes() {
    let rig = Rig::with(patient()).await;
    let first = vec![rig.get("/"), rig.get("/")];
    rig.until_forwarded(2).await;
    answer_all(&rig, first, 403, "").await;
    let readers = try_join_all([0, 1].map(|_| rig.send("GET", "/", "Range: bytes=1-")));
    for asked in [rig.asked().await, rig.asked().await] {
        assert!(!asked.head.contains("range"));
        asked.reply(200, FRESH, "page").await;
    }
    assert!(readers.await.unwrap().iter().all(|got| got.body == "age"));
    rig.hit("/").await;
    rig.purge(tag("t"), false);
    let (later, requests) = (vec![rig.get("/"), rig.get("/")], rig.metric("origin_requests"));
    rig.until_forwarded(6).await;
    answer_all(&rig, later, 200, FRESH).await;
    assert_eq!(rig.metric("origin_requests"), requests + 1);
}

#[tokio::test]
async fn one_crawlers_403_leaves_later_readers_to_share_a_fetch() {
    let rig = Rig::with(patient()).await;
    let (_crawler, refused) = (rig.get("/"), rig.asked().await);
    let mut readers = vec![rig.get("/")];
    rig.until_forwarded(2).await;
    refused.reply(403, "", "").await;
    let alone = rig.asked().await;
    readers.extend([0; 3].map(|_| rig.get("/")));
    rig.until_forwarded(5).await;
    alone.reply(200, FRESH, "page").await;
    answer_all(&rig, readers, 200, FRESH).await;
    assert_eq!(rig.metric("origin_requests"), 3);
}

#[tokio::test]
async fn a_403_ends_a_stale_copy_that_could_not_be_read_from_the_disk_just_then() {
    let folder = tempfile::tempdir().unwrap();
    let data = Some(folder.path().into());
    let rig = Rig::with(EdgeSettings { memory_mib: 16, disk_mib: 100, data, ..patient() }).await;
    let (headers, page) =
        ("Cache-Control: max-age=10, stale-while-revalidate=3600\nAge: 20", "x".repeat(1 << 20));
    rig.miss("/", headers, &page).await;
    for other in 1..30 {
        until(|| rig.metric("disk_writes") == other).await;
        rig.miss(&format!("/{other}"), headers, &page[..900_000]).await;
    }
    // So little memory leaves no room to read the record.
    rig.proxy.fit(usize::MAX);
    assert_eq!((rig.read("", "/", 403, "").await.0.status, rig.metric("disk_reads")), (403, 0));
    rig.proxy.fit(0);
    assert_eq!(rig.read("", "/", 503, "").await.0.status, 503, "the withdrawn page has come back");
}

#[tokio::test]
async fn a_precondition_sends_no_read_past_a_fresh_copy() {
    let rig = Rig::with(patient()).await;
    let headers = format!("{FRESH}\n{DATED}");
    rig.miss("/", &headers, "page").await;
    for condition in ["If-Match: *", "If-Unmodified-Since: Tue, 05 Jan 2021 10:00:00 GMT"] {
        assert_eq!(rig.read(condition, "/", 200, &headers).await.0.status, 200);
    }
    assert_eq!(rig.metric("origin_requests"), 1, "a reader has forced a fetch");
}

#[tokio::test]
async fn a_download_that_resumes_under_a_precondition_gets_no_part_of_another_version() {
    let rig = Rig::with(patient()).await;
    rig.miss("/", &format!("{FRESH}\n{DATED}"), "page").await;
    for (condition, status) in [
        ("If-Match: \"0\", \"1\"", 206),
        ("If-Match: \"0\"", 412),
        ("If-Match: W/\"1\"", 412),
        ("If-Unmodified-Since: Mon, 04 Jan 2021 10:00:00 GMT", 206),
        ("If-Unmodified-Since: Sun, 03 Jan 2021 10:00:00 GMT", 412),
    ] {
        assert_eq!(
            rig.hit_as(&format!("Range: bytes=1-\n{condition}"), "/").await.status,
            status,
            "{condition}"
        );
    }
    rig.purge(tag("t"), false);
    let (got, head) = rig.read("If-Match: \"1\"", "/", 412, FRESH).await;
    assert!(got.status == 412 && head.unwrap().contains("if-match"));
    rig.miss("/", FRESH, "new").await;
}

#[tokio::test]
async fn a_new_no_cache_page_under_its_old_date_reaches_its_reader() {
    let mut statuses = Vec::new();
    for caching in ["no-cache", "max-age=0"] {
        let (rig, headers) = (Rig::with(patient()).await, format!("Cache-Control: {caching}\n{DATED}"));
        rig.miss("/", &headers, "old").await;
        let condition = DATED.replace("Last-Modified", "If-Modified-Since");
        statuses.push(rig.read(&condition, "/", 200, &headers).await.0.status);
    }
    assert_eq!(statuses, [200; 2], "the origin's new page became a 304");
}

#[tokio::test]
async fn a_paused_download_holds_up_nobody_and_goes_on_only_if_a_new_fetch_begins_alike() {
    // More than the sockets' buffers can hold.
    let body = String::from_iter((0..32_000).map(|number| format!("{number:>1000}")));
    let download = async |again: String| {
        let rig = Rig::with(EdgeSettings { memory_mib: 1, ..patient() }).await;
        let (first, mut origin) = (rig.stream("/"), rig.asked().await);
        origin.start(200, FRESH).await;
        let (paused, other) = (first.await.unwrap(), tokio::spawn(Got::read(rig.stream("/").await.unwrap())));
        origin.write(&body).await;
        drop(origin);
        assert!(other.await.unwrap().body == body);
        let resumed = tokio::spawn(paused.collect());
        rig.asked().await.reply(200, FRESH, &again).await;
        resumed.await.unwrap().ok().map(|got| got.to_bytes() == body)
    };
    let outcomes = tokio::join!(download(body.clone()), download(body.replacen('1', "2", 1)));
    assert_eq!(outcomes, (Some(true), None));
}

#[tokio::test]
async fn an_origins_errors_are_counted() {
    let rig = Rig::with(patient()).await;
    for status in [503, 404, 500] {
        rig.read("", &format!("/{status}"), status, "").await;
    }
    assert_eq!(rig.metric("origin_errors"), 2);
}
