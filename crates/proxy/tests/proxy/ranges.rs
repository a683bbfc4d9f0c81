//! Ranges of pages that the edge does not have.

use std::time::Duration;

use larkspur_proxy::EdgeSettings;
use tokio::io::AsyncReadExt;
use tokio::time::sleep;

use crate::rig::{FRESH, Rig, answer_all, patient};

#[tokio::test]
async fn a_range_request_does_not_use_up_a_link_that_works_once() {
    let rig = Rig::with(patient()).await;
    let reader = rig.send("GET", "/film?ticket=1", "Range: bytes=0-");
    rig.asked().await.reply(200, "Cache-Control: private, no-store", "film").await;
    let got = answer_all(&rig, vec![reader], 410, "Cache-Control: no-store").await.remove(0);
    assert_ne!(got.status, 410, "the edge has used up the link");
    assert_eq!(got.body, "film");
}

const DOWNLOAD: &str = "Cache-Control: private\nAccept-Ranges: bytes\nETag: \"1\"";

#[tokio::test]
async fn nor_does_a_request_for_the_end_of_a_file_or_a_resumed_download() {
    let (end, resume) = ("Range: bytes=-2", "Range: bytes=2-\nIf-Range: \"1\"");
    for (request, headers) in [(end, "Cache-Control: private"), (end, DOWNLOAD), (resume, DOWNLOAD)] {
        let rig = Rig::with(patient()).await;
        let (got, _) = rig.read(request, "/", 200, headers).await;
        assert_eq!(rig.metric("origin_requests"), 1, "the edge has used up the link");
        assert_eq!((got.status, &got.body[..]), (206, &b"ad"[..]));
    }
}

#[tokio::test]
async fn a_part_far_into_a_private_file_comes_from_whichever_request_can_give_it() {
    let file = "x".repeat(2_000_000) + "end";
    // The second request is answered, finds the link used up, or waits for the first to end.
    for status in [Some(206), Some(410), Some(302), None] {
        let rig = Rig::with(patient()).await;
        let (reader, mut first) = (rig.send("GET", "/", "Range: bytes=-3"), rig.asked().await);
        first.start(200, &format!("{DOWNLOAD}\nContent-Length: {}", file.len())).await;
        let mut second = rig.asked().await;
        if status == Some(206) {
            second.reply(206, "Content-Range: bytes 2000000-2000002/2000003", "end").await;
        } else {
            if let Some(status) = status {
                second.start(status, "Content-Length: 0").await;
                second.stream.read_to_end(&mut Vec::new()).await.unwrap();
            }
            first.write(&file).await;
        }
        let got = reader.await.unwrap();
        assert_eq!((got.status, &got.body[..]), (206, &b"end"[..]), "{status:?}");
    }
}

#[tokio::test]
async fn a_resume_of_another_version_gets_the_whole_file_though_its_link_is_used_up() {
    let rig = Rig::with(patient()).await;
    let reader = rig.send("GET", "/", "Range: bytes=2-\nIf-Range: \"0\"");
    rig.asked().await.reply(200, DOWNLOAD, "film").await;
    let got = answer_all(&rig, vec![reader], 410, "").await.remove(0);
    assert_eq!((got.status, &got.body[..]), (200, &b"film"[..]));
}

#[tokio::test]
async fn a_link_that_works_once_is_not_lost_to_an_origin_that_is_slow_to_refuse() {
    let resume = async |file: String, latency, refusal_latency| {
        let rig = Rig::with(patient()).await;
        let (reader, first) = (rig.send("GET", "/", "Range: bytes=2-\nIf-Range: \"0\""), rig.asked().await);
        sleep(Duration::from_secs(latency)).await;
        let sent = file.clone();
        tokio::spawn(async move { first.reply(200, DOWNLOAD, &sent).await });
        let second = rig.asked().await;
        sleep(Duration::from_secs(refusal_latency)).await;
        second.reply(410, "", "").await;
        let got = reader.await.unwrap();
        (got.status, got.body == file)
    };
    let got = tokio::join!(resume("film".into(), 0, 4), resume("x".repeat(2 << 20), 6, 3));
    assert_eq!(got, ((200, true), (200, true)));
}

#[tokio::test]
async fn no_answer_to_one_readers_range_is_stored_as_the_page() {
    for (status, line) in [(200, "Content-Range: 5-6/*"), (404, "")] {
        let rig = Rig::with(patient()).await;
        assert!(!rig.read("Range: 5-6", "/new", 200, FRESH).await.1.unwrap().contains("range"));
        rig.read("Range: bytes=0-", "/", 200, "Cache-Control: private").await;
        let (_, head) = rig.read("Range: 5-6", "/", status, &format!("{FRESH}\n{line}")).await;
        assert!(head.unwrap().contains("range"));
        rig.miss("/", FRESH, "whole").await;
    }
}

#[tokio::test]
async fn readers_of_a_late_range_share_one_fetch() {
    let rig = Rig::with(patient()).await;
    let readers = Vec::from_iter((0..5).map(|_| rig.send("GET", "/", "Range: bytes=-4")));
    rig.until_forwarded(5).await;
    answer_all(&rig, readers, 200, FRESH).await;
    assert_eq!(rig.metric("origin_requests"), 1);
}

#[tokio::test]
async fn an_early_resume_of_a_page_that_serves_one_reader_gets_its_part() {
    let (rig, resume) = (Rig::with(patient()).await, "Range: bytes=1-\nIf-Range: \"1\"");
    assert_eq!(rig.read(resume, "/a", 200, "Cache-Control: no-cache\nETag: \"1\"").await.0.status, 206);
    let (_, head) = rig.read(resume, "/b", 200, "Cache-Control: private\nETag: \"1\"").await;
    assert!(head.unwrap().contains("if-range"));
}

#[tokio::test]
async fn a_part_that_the_origin_sends_with_200_is_not_cut_again() {
    let rig = Rig::with(patient()).await;
    rig.read("Range: bytes=0-", "/", 200, DOWNLOAD).await;
    let (got, _) =
        rig.read("Range: bytes=2-", "/", 200, &format!("{DOWNLOAD}\nContent-Range: bytes 2-5/6")).await;
    assert_eq!((got.header("content-range"), &got.body[..]), ("bytes 2-5/6", &b"read"[..]));
}

#[tokio::test]
async fn one_readers_refused_range_leaves_the_page_to_be_stored_for_the_next() {
    for status in [403, 412] {
        let rig = Rig::with(patient()).await;
        rig.read("Range: bytes=0-", "/", status, "").await;
        let (_, head) = rig.read("Range: bytes=0-", "/", 200, FRESH).await;
        assert!(!head.unwrap().contains("range"), "after {status}");
    }
}

#[tokio::test]
async fn further_ranges_go_to_the_origin_once_a_body_has_outgrown_the_cache() {
    let rig = Rig::with(EdgeSettings { memory_mib: 1, ..patient() }).await;
    let (reader, mut origin) = (rig.send("GET", "/", "Range: bytes=5-"), rig.asked().await);
    origin.start(200, &format!("{FRESH}\nTransfer-Encoding: chunked")).await;
    origin.chunk(&"x".repeat(100_000)).await;
    origin.chunk("").await;
    reader.await.unwrap();
    assert!(rig.read("Range: bytes=5-", "/", 206, FRESH).await.1.unwrap().contains("range"));
}

#[tokio::test]
#[should_panic(expected = "the range is ignored")]
async fn known_issue_the_first_range_of_a_cacheable_reply_with_no_length_gets_all_of_it() {
    let rig = Rig::with(patient()).await;
    let (reader, mut origin) = (rig.send("GET", "/", "Range: bytes=2-"), rig.asked().await);
    origin.start(200, &format!("{FRESH}\nTransfer-Encoding: chunked")).await;
    origin.chunk("film").await;
    origin.chunk("").await;
    assert_eq!(reader.await.unwrap().status, 206, "the range is ignored");
}

#[tokio::test]
async fn further_ranges_go_to_the_origin_once_a_body_has_given_way_to_another() {
    let (rig, mut origins) = (Rig::with(EdgeSettings { memory_mib: 16, ..patient() }).await, Vec::new());
    for target in ["/first", "/second"] {
        let (reader, mut origin) = (rig.send("GET", target, "Range: bytes=0-1"), rig.asked().await);
        origin.start(200, &format!("{FRESH}\nContent-Length: 800000")).await;
        origin.write("xx").await;
        assert_eq!(reader.await.unwrap().body, "xx");
        origins.push(origin);
    }
    // The edge hangs up at the first byte that comes after its reader has gone.
    while tokio::io::AsyncWriteExt::write_all(&mut origins[1].stream, b"x").await.is_ok() {
        sleep(Duration::from_millis(2)).await;
    }
    assert!(rig.read("Range: bytes=2-3", "/second", 206, FRESH).await.1.unwrap().contains("range"));
}
