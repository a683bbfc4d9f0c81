//! Until a chunked body has ended, only the reader who began its fetch has any of it.

use std::time::Duration;

use http::Response;
use http_body_util::BodyExt;
use hyper::body::Incoming;
use larkspur_proxy::EdgeSettings;
use tokio::net::TcpStream;
use tokio::time::sleep;

use crate::rig::{Asked, FRESH, Got, Rig, answer_all, child_of, patient, tag, until};

const WAYS_TO_ASK: [(&str, &str); 4] =
    [("GET", ""), ("GET", "If-None-Match: \"1\""), ("GET", "Range: bytes=1-"), ("HEAD", "")];
const ANOTHER_VERSION: &str = "Cache-Control: max-age=3600\nETag: \"2\"";

/// Returns once a reader of `edge` has had the start of a body, whose origin is that of `rig`.
async fn begin(edge: &Rig, rig: &Rig, headers: &str) -> (Response<Incoming>, Asked<TcpStream>) {
    let (first, mut origin) = (edge.stream("/"), rig.asked().await);
    origin.start(200, &format!("{headers}\nTransfer-Encoding: chunked")).await;
    origin.chunk("first").await;
    let mut first = first.await.unwrap();
    assert_eq!(first.frame().await.unwrap().unwrap().into_data().unwrap(), "first");
    (first, origin)
}

/// Nothing shows when a reader has begun to wait. If that is later, a test only shows less.
async fn let_readers_come() {
    sleep(Duration::from_millis(200)).await;
}

#[tokio::test]
async fn no_other_reader_gets_a_page_that_a_trailer_calls_private_or_purged() {
    for trailer in ["Cache-Control: private", "Surrogate-Key: late"] {
        // The first reader's edge, and the others'. Edge 0 is the shield of the two after it.
        for (leads, joins) in [(0, 0), (1, 1), (1, 2)] {
            let shield = Rig::with(patient()).await;
            let edges =
                [&shield, &child_of(shield.edge, patient()).await, &child_of(shield.edge, patient()).await];
            let (first, mut origin) = begin(edges[leads], &shield, FRESH).await;
            edges.iter().for_each(|edge| edge.purge(tag("late"), false));
            let others = WAYS_TO_ASK.map(|(method, request)| edges[joins].send(method, "/", request));
            let_readers_come().await;
            origin.write(&format!("0\r\n{trailer}\r\n\r\n")).await;
            assert_eq!(Got::read(first).await.body, "");
            for got in answer_all(&shield, others.into(), 200, ANOTHER_VERSION).await {
                assert_eq!(got.header("etag"), "\"2\"", "{trailer} at {joins}");
            }
        }
    }
}

#[tokio::test]
async fn readers_who_waited_for_the_head_wait_for_the_trailers_too() {
    let rig = Rig::with(patient()).await;
    let (_first, mut origin) = (rig.stream("/"), rig.asked().await);
    let second = rig.get("/");
    rig.until_forwarded(2).await;
    origin.start(200, &format!("{FRESH}\nTransfer-Encoding: chunked")).await;
    origin.chunk("first").await;
    rig.asked().await.reply(200, FRESH, "second").await;
    assert_eq!(second.await.unwrap().body, "second");
}

#[tokio::test]
async fn readers_share_a_body_whose_trailers_were_harmless() {
    let rig = Rig::with(patient()).await;
    let (_first, mut origin) = begin(&rig, &rig, FRESH).await;
    let others = WAYS_TO_ASK.map(|(method, request)| rig.send(method, "/", request));
    let_readers_come().await;
    origin.write("0\r\nX-Sum: 1\r\n\r\n").await;
    for (other, expected) in others.into_iter().zip([(200, "first"), (304, ""), (206, "irst"), (200, "")]) {
        let got = other.await.unwrap();
        assert_eq!((got.status, got.body), (expected.0, expected.1.into()));
    }
    assert_eq!(rig.hit("/").await.body, "first");
}

#[tokio::test]
async fn a_body_that_outgrows_the_cache_reaches_its_reader_and_those_who_waited_get_their_own() {
    for ends_first in [false, true] {
        let rig = Rig::with(EdgeSettings { memory_mib: 1, ..patient() }).await;
        let (first, mut origin) = begin(&rig, &rig, FRESH).await;
        let (first, others) = (tokio::spawn(Got::read(first)), vec![rig.get("/"), rig.get("/")]);
        let_readers_come().await;
        let chunks = Vec::from_iter((0..400).map(|number| format!("{number:>10000}")));
        for chunk in &chunks {
            origin.chunk(chunk).await;
        }
        if ends_first {
            origin.chunk("").await;
        }
        for got in answer_all(&rig, others, 200, ANOTHER_VERSION).await {
            assert_eq!((got.header("etag"), &got.body[..]), ("\"2\"", &b"for the leader"[..]));
        }
        if !ends_first {
            origin.chunk("").await;
        }
        assert!(first.await.unwrap().body == chunks.concat());
        assert_eq!(rig.read("", "/", 200, ANOTHER_VERSION).await.0.header("etag"), "\"2\"");
    }
}

#[tokio::test]
async fn no_304_gives_a_reader_the_body_that_is_arriving_for_another() {
    for (headers, is_purged) in [(FRESH, true), ("Cache-Control: no-cache\nETag: \"1\"", false)] {
        let rig = Rig::with(patient()).await;
        let _arriving = begin(&rig, &rig, headers).await;
        if is_purged {
            rig.purge(tag("t"), true);
        }
        let (second, asked) = (rig.get("/"), rig.asked().await);
        assert!(!asked.head.contains("if-none-match"));
        asked.reply(200, headers, "second").await;
        assert_eq!(second.await.unwrap().body, "second");
    }
}

#[tokio::test]
async fn a_slow_page_is_stored_though_its_other_readers_have_fetched_for_themselves() {
    let rig = Rig::with(patient()).await;
    let (first, mut origin) = begin(&rig, &rig, FRESH).await;
    for got in answer_all(&rig, Vec::from_iter((0..5).map(|_| rig.get("/"))), 200, ANOTHER_VERSION).await {
        assert_eq!(got.header("etag"), "\"2\"");
    }
    assert_eq!(rig.metric("cache_unstored/duplicate"), 5);
    origin.chunk("").await;
    Got::read(first).await;
    assert_eq!(rig.hit("/").await.body, "first");
}

#[tokio::test]
async fn a_reader_whom_the_origin_refuses_goes_back_to_waiting() {
    let rig = Rig::with(patient()).await;
    let (_first, mut origin) = begin(&rig, &rig, FRESH).await;
    let second = rig.get("/");
    rig.asked().await.reply(503, "", "").await;
    until(|| rig.metric("origin_errors") == 1).await;
    let_readers_come().await;
    origin.chunk("").await;
    assert_eq!(second.await.unwrap().body, "first");
    assert_eq!(rig.metric("origin_requests"), 2);
}

#[tokio::test]
async fn a_crowd_at_a_slow_page_keeps_within_the_limit_on_fetches_and_is_served() {
    let rig = Rig::with(EdgeSettings { max_fetches: 8, ..patient() }).await;
    let (_first, mut origin) = begin(&rig, &rig, FRESH).await;
    let crowd = Vec::from_iter((0..50).map(|_| rig.get("/")));
    rig.until_forwarded(51).await;
    origin.chunk("").await;
    for reader in crowd {
        assert_eq!(reader.await.unwrap().body, "first");
    }
    let mut asked = 0;
    while tokio::time::timeout(Duration::from_millis(100), rig.origin.accept()).await.is_ok() {
        asked += 1;
    }
    assert!(asked < 8, "{asked} further fetches");
}

#[tokio::test]
async fn a_trailer_that_was_meant_for_another_cdn_keeps_the_page_private_too() {
    for name in ["Cloudflare-CDN-Cache-Control", "Edge-Control", "Akamai-Cache-Control"] {
        for announcement in [String::new(), format!("\nTrailer: {name}")] {
            let rig = Rig::with(patient()).await;
            let (first, mut origin) = begin(&rig, &rig, &format!("{FRESH}{announcement}")).await;
            origin.write(&format!("0\r\n{name}: no-store\r\n\r\n")).await;
            Got::read(first).await;
            assert_eq!(rig.read("", "/", 200, ANOTHER_VERSION).await.0.header("etag"), "\"2\"", "{name}");
        }
    }
}

#[tokio::test]
async fn a_purge_during_the_wait_for_trailers_has_the_readers_fetch_again() {
    let rig = Rig::with(patient()).await;
    let (first, mut origin) = (rig.stream("/"), rig.asked().await);
    let before_the_head = rig.get("/");
    rig.until_forwarded(2).await;
    origin.start(200, &format!("{FRESH}\nTransfer-Encoding: chunked")).await;
    origin.chunk("first").await;
    let _first = first.await.unwrap();
    let after_the_head = rig.get("/");
    let_readers_come().await;
    rig.purge(tag("t"), true);
    origin.chunk("").await;
    for got in answer_all(&rig, vec![before_the_head, after_the_head], 200, ANOTHER_VERSION).await {
        assert_eq!(got.header("etag"), "\"2\"");
    }
}

#[tokio::test]
async fn a_reader_who_fetches_for_itself_asks_again_if_a_purge_overtakes_that() {
    let rig = Rig::with(patient()).await;
    let _arriving = begin(&rig, &rig, FRESH).await;
    let (second, asked) = (rig.get("/"), rig.asked().await);
    rig.purge(tag("t"), false);
    asked.reply(200, FRESH, "old").await;
    assert_eq!(answer_all(&rig, vec![second], 200, ANOTHER_VERSION).await[0].header("etag"), "\"2\"");
}

#[tokio::test]
async fn the_stale_copy_is_served_while_its_successor_arrives_unless_a_purge_names_that() {
    const EXPIRED: &str = "Cache-Control: max-age=10, stale-while-revalidate=3600\nAge: 20";
    let rig = Rig::with(patient()).await;
    rig.miss("/", EXPIRED, "stale").await;
    assert_eq!(rig.get("/").await.unwrap().body, "stale");
    let mut origin = rig.asked().await;
    origin.start(200, &format!("{FRESH}\nTransfer-Encoding: chunked")).await;
    origin.chunk("first").await;
    let_readers_come().await;
    let others = Vec::from_iter((0..5).map(|_| rig.get("/")));
    for got in answer_all(&rig, others, 200, ANOTHER_VERSION).await {
        assert_eq!(got.body, "stale");
    }
    assert_eq!(rig.metric("origin_requests"), 2);
    rig.purge(tag("t"), true);
    let _third = begin(&rig, &rig, FRESH).await;
    let last = answer_all(&rig, vec![rig.get("/")], 200, ANOTHER_VERSION).await;
    assert_eq!(last[0].header("etag"), "\"2\"");
}

#[tokio::test]
async fn unconfirmed_readers_share_a_fetch_of_their_own_and_wait_for_no_earlier_body() {
    let rig = Rig::unconfirmed(patient()).await;
    let _arriving = begin(&rig, &rig, FRESH).await;
    let others = Vec::from_iter((0..5).map(|_| rig.get("/")));
    for got in answer_all(&rig, others, 200, ANOTHER_VERSION).await {
        assert_eq!(got.header("etag"), "\"2\"");
    }
    assert_eq!(rig.metric("cache_unstored/duplicate"), 0);
}
