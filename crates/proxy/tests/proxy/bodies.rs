//! Streaming, and the bound on memory.

use http_body_util::BodyExt;
use larkspur_proxy::EdgeSettings;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::rig::{FRESH, Got, Rig, exchange, request, tag, until};

const CHUNKED: &str = "Cache-Control: max-age=3600\nTransfer-Encoding: chunked";

async fn one_mebibyte() -> Rig {
    Rig::with(EdgeSettings { memory_mib: 1, ..EdgeSettings::default() }).await
}

#[tokio::test]
async fn readers_get_the_start_of_a_body_before_its_end_exists() {
    // The second body ends with its connection. Only the first reader streams one that is chunked.
    for framing in ["Content-Length: 9", ""] {
        let rig = Rig::new().await;
        let first = rig.stream("/");
        let mut origin = rig.asked().await;
        origin.start(200, &format!("{FRESH}\n{framing}")).await;
        origin.write("start").await;
        let mut readers = [first.await.unwrap(), rig.stream("/").await.unwrap()];
        for reader in &mut readers {
            assert_eq!(reader.frame().await.unwrap().unwrap().into_data().unwrap(), "start");
        }
        origin.write(" end").await;
        drop(origin);
        for reader in readers {
            assert_eq!(Got::read(reader).await.body, " end");
        }
        assert_eq!(rig.hit("/").await.body, "start end");
        assert_eq!(rig.send("HEAD", "/", "").await.unwrap().header("content-length"), "9");
    }
}

#[tokio::test]
async fn a_broken_body_breaks_the_reply_and_is_not_kept() {
    for (size, framing) in [(10, "Content-Length: 99"), (10, CHUNKED), (200_000, CHUNKED)] {
        let rig = one_mebibyte().await;
        let reader = rig.stream("/");
        let mut origin = rig.asked().await;
        origin.start(200, &format!("{FRESH}\n{framing}")).await;
        let reader = tokio::spawn(reader.await.unwrap().collect());
        origin.chunk(&"x".repeat(size)).await;
        drop(origin);
        assert!(reader.await.unwrap().is_err());
        rig.miss("/", FRESH, "whole").await;
    }
}

/// HTTP/1.0 has no chunks, so an orderly close would mean that the body is whole.
#[tokio::test]
async fn a_broken_body_resets_the_connection_of_an_http_1_0_reader() {
    for is_whole in [false, true] {
        let rig = Rig::new().await;
        let mut reader = TcpStream::connect(rig.edge).await.unwrap();
        reader.write_all(b"GET / HTTP/1.0\r\nHost: p0.example\r\n\r\n").await.unwrap();
        let mut origin = rig.asked().await;
        origin.start(200, CHUNKED).await;
        origin.chunk("start").await;
        reader.readable().await.unwrap();
        if is_whole {
            origin.chunk("").await;
        }
        drop(origin);
        assert_eq!(reader.read_to_end(&mut Vec::new()).await.is_ok(), is_whole);
    }
}

#[tokio::test]
async fn a_body_that_outgrows_the_cache_still_reaches_all_its_readers() {
    let rig = one_mebibyte().await;
    let first = rig.stream("/");
    let mut origin = rig.asked().await;
    origin.start(200, FRESH).await;
    let readers =
        [first.await.unwrap(), rig.stream("/").await.unwrap()].map(|reader| tokio::spawn(Got::read(reader)));
    let chunks: Vec<_> = (0..400).map(|number| format!("{number:>10000}")).collect();
    for chunk in &chunks {
        origin.write(chunk).await;
    }
    drop(origin);
    for reader in readers {
        assert!(reader.await.unwrap().body == chunks.concat());
    }
    assert_eq!((rig.metric("cache_bytes"), rig.metric("cache_unstored/size")), (0, 1));
}

#[tokio::test]
async fn a_late_range_of_an_arriving_body_is_not_led_by_empty_frames() {
    let rig = Rig::new().await;
    let request = request("GET", "/", "Range: bytes=999999-");
    let reader = tokio::spawn(exchange(TcpStream::connect(rig.edge).await.unwrap(), request));
    let mut origin = rig.asked().await;
    origin.start(200, &format!("{FRESH}\nContent-Length: 1000000")).await;
    let mut reader = reader.await.unwrap();
    origin.write(&"x".repeat(1_000_000)).await;
    assert_eq!(reader.frame().await.unwrap().unwrap().into_data().unwrap(), "x");
}

#[tokio::test]
async fn ranges_of_an_object_too_large_to_store_come_from_the_origin() {
    let rig = one_mebibyte().await;
    for is_known in [false, true] {
        let reader = rig.send("GET", "/video", "Range: bytes=5000000-5000003");
        if !is_known {
            rig.asked().await.start(200, &format!("{FRESH}\nContent-Length: 9000000")).await;
        }
        let asked = rig.asked().await;
        assert!(asked.head.contains("range: bytes=5000000-5000003"));
        asked.reply(206, &format!("{FRESH}\nContent-Range: bytes 5000000-5000003/9000000"), "part").await;
        let got = reader.await.unwrap();
        assert_eq!((got.status, &got.body[..]), (206, &b"part"[..]));
    }
}

#[tokio::test]
async fn a_full_cache_evicts_cold_copies_with_their_keys_and_keeps_a_hot_one() {
    let rig = one_mebibyte().await;
    let body = "x".repeat(8_000);
    rig.miss("/hot", FRESH, &body).await;
    for number in 0..500 {
        rig.hit("/hot").await;
        rig.miss(&format!("/{number}"), FRESH, &body).await;
        assert!(rig.metric("cache_bytes") <= 768 << 10);
    }
    assert!((40..96).contains(&rig.metric("cache_urls")));
    until(|| rig.metric("gate_keys") == 2 * rig.metric("cache_urls") + 3).await;
}

#[tokio::test]
async fn the_largest_object_is_stored() {
    let rig = one_mebibyte().await;
    rig.miss("/", FRESH, &"x".repeat(64 << 10)).await;
    assert_eq!(rig.hit("/").await.body.len(), 64 << 10);
}

#[tokio::test]
async fn stalled_large_bodies_leave_room_for_small_pages() {
    let rig = one_mebibyte().await;
    let mut stalled = Vec::new();
    for number in 0..40 {
        let reader = rig.stream(&format!("/{number}"));
        let mut origin = rig.asked().await;
        origin.start(200, CHUNKED).await;
        origin.chunk(&"x".repeat(20_000)).await;
        let mut reader = reader.await.unwrap();
        reader.frame().await.unwrap().unwrap();
        stalled.push((origin, reader));
    }
    rig.miss("/", FRESH, &"x".repeat(4_000)).await;
    rig.hit("/").await;
}

#[tokio::test]
async fn a_broken_body_leaves_the_copy_before_it_unless_a_purge_has_named_the_new_one() {
    for (is_purged, status) in [(false, 200), (true, 502)] {
        let rig = Rig::new().await;
        rig.miss("/", "Cache-Control: max-age=10, stale-if-error=3600\nAge: 20", "old").await;
        let reader = rig.stream("/");
        let mut origin = rig.asked().await;
        origin.start(200, &format!("{FRESH}\nContent-Length: 99")).await;
        let reader = reader.await.unwrap();
        if is_purged {
            rig.purge(tag("t"), false);
        }
        drop(origin);
        assert!(reader.collect().await.is_err());
        let reader = rig.get("/");
        drop(rig.asked().await);
        assert_eq!(reader.await.unwrap().status, status);
    }
}
