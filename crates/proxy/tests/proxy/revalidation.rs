//! What a 304 may and may not do to a copy.

use larkspur_proxy::EdgeSettings;
use larkspur_runtime::boot_time;
use larkspur_types::Purge;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::rig::{FRESH, Got, Rig, tag};

/// Reads `/`, which must be revalidated, and answers with a 304.
async fn renew(rig: &Rig, headers: &str) -> Got {
    let reader = rig.get("/");
    rig.asked().await.reply(304, headers, "").await;
    reader.await.unwrap()
}

/// Soft purges the tag `t` and reads `/`, whose 304 must be set aside for a whole reply.
async fn expect_refetch(rig: &Rig, not_modified: &str, whole: &str) {
    rig.purge(tag("t"), true);
    let mut reader = rig.get("/");
    rig.asked().await.reply(304, not_modified, "").await;
    let asked = tokio::select! {
        asked = rig.asked() => asked,
        _ = &mut reader => panic!("the copy was renewed by {not_modified:?}"),
    };
    assert!(!asked.head.contains("\nif-"));
    asked.reply(200, whole, "new").await;
    assert_eq!(reader.await.unwrap().body, "new");
}

#[tokio::test]
async fn a_hard_purge_that_arrives_after_a_wrong_304_still_removes_the_body() {
    let rig = Rig::new().await;
    rig.miss("/", FRESH, "old").await;
    let issued_by = boot_time();
    rig.purge(tag("t"), true);
    assert_eq!(renew(&rig, "").await.body, "old");
    for is_repeat in [false, true] {
        rig.gate.apply([Purge::new(tag("t"), false)], issued_by);
        let got = if is_repeat { rig.hit("/").await } else { rig.miss("/", FRESH, "new").await };
        assert_eq!(got.body, "new");
    }
}

#[tokio::test]
async fn a_soft_purge_that_overtakes_a_hard_one_does_not_undo_it() {
    let rig = Rig::new().await;
    rig.miss("/", FRESH, "old").await;
    let issued_by = boot_time();
    rig.purge(tag("t"), true);
    renew(&rig, "").await;
    rig.gate.apply([Purge::new(tag("t"), true)], issued_by);
    rig.hit("/").await;
    rig.gate.apply([Purge::new(tag("t"), false)], issued_by);
    rig.miss("/", FRESH, "new").await;
}

#[tokio::test]
async fn a_304_adds_tags_and_keeps_those_of_headers_that_it_leaves_out() {
    let rig = Rig::new().await;
    for remaining in ["new", "kept"] {
        rig.miss("/", &format!("{FRESH}\nCache-Tag: kept"), "page").await;
        rig.purge(tag("t"), true);
        assert_eq!(renew(&rig, "Surrogate-Key: t new").await.body, "page");
        rig.hit("/").await;
        rig.purge(tag(remaining), false);
    }
    rig.miss("/", FRESH, "page").await;
}

#[tokio::test]
async fn only_a_whole_reply_can_take_a_tag_away() {
    let rig = Rig::new().await;
    let tagged = format!("{FRESH} article");
    rig.miss("/", &tagged, "old").await;
    expect_refetch(&rig, "Surrogate-Key: t", &tagged).await;
    rig.purge(tag("article"), false);
    rig.miss("/", &tagged, "old").await;

    expect_refetch(&rig, "Surrogate-Key: t", FRESH).await;
    rig.purge(tag("article"), false);
    rig.hit("/").await;
}

#[tokio::test]
async fn a_304_with_a_shorter_vary_does_not_give_one_readers_page_to_all() {
    let rig = Rig::new().await;
    let personal = format!("{FRESH}\nVary: Cookie, Accept-Encoding");
    rig.miss("/", &personal, "old").await;
    expect_refetch(&rig, "Vary: Accept-Encoding", &personal).await;
    rig.miss_as("Cookie: other", "/", &personal, "other").await;
}

#[tokio::test]
async fn a_304_for_another_version_is_not_put_on_the_stored_body() {
    let dated = "Cache-Control: max-age=0\nLast-Modified: Mon, 04 Jan 2021 10:00:00 GMT";
    let rolled_back = "Last-Modified: Sun, 03 Jan 2021 10:00:00 GMT";
    for (stored, not_modified) in [(FRESH, "ETag: \"2\""), (dated, "ETag: \"2\""), (dated, rolled_back)] {
        let rig = Rig::new().await;
        rig.miss("/", stored, "old").await;
        expect_refetch(&rig, not_modified, stored).await;
    }
}

#[tokio::test]
async fn a_304_does_not_make_a_weak_etag_fit_for_joining_ranges() {
    let rig = Rig::new().await;
    rig.miss("/", &FRESH.replace("ETag: ", "ETag: W/"), "compressed").await;
    rig.purge(tag("t"), true);
    renew(&rig, "ETag: \"1\"").await;
    assert_eq!(rig.hit_as("Range: bytes=1-\nIf-Range: \"1\"", "/").await.status, 200);
}

#[tokio::test]
async fn a_304_that_cannot_be_stored_does_not_send_a_body_that_was_purged_meanwhile() {
    for (purged, soft) in [("t", false), ("t", true), ("added", false)] {
        let rig = Rig::new().await;
        rig.miss("/", &format!("{FRESH}\nAge: 9999"), "retracted").await;
        let mut reader = rig.get("/");
        let asked = rig.asked().await;
        rig.purge(tag(purged), soft);
        asked.reply(304, "Set-Cookie: id=1\nxkey: added", "").await;
        tokio::select! {
            asked = rig.asked() => asked.reply(200, FRESH, "new").await,
            got = &mut reader => panic!("{purged}: got {:?}", got.unwrap().body),
        }
        assert_eq!(reader.await.unwrap().body, "new");
    }
}

#[tokio::test]
async fn the_headers_of_304s_do_not_add_up_beyond_those_of_one_reply() {
    let rig = Rig::new().await;
    let lines = |round| (0..5000).map(|number| format!("h{round}-{number}: 1\n")).collect::<String>();
    let mut statuses = Vec::new();
    for round in 0..2 {
        // A reader's own parser would refuse so many lines.
        let mut reader = TcpStream::connect(rig.edge).await.unwrap();
        reader.write_all(b"GET / HTTP/1.0\r\nHost: p0.example\r\n\r\n").await.unwrap();
        let (mut text, headers) = (String::new(), format!("{FRESH}\nAge: 9999\n{}", lines(round)));
        let mut reading = std::pin::pin!(reader.read_to_string(&mut text));
        loop {
            tokio::select! {
                _ = &mut reading => break,
                asked = rig.asked() => {
                    let status = if asked.head.contains("if-none-match") { 304 } else { 200 };
                    statuses.push(status);
                    asked.reply(status, &headers, "").await;
                }
            }
        }
    }
    assert_eq!(statuses, [200, 304, 200]);
}

#[tokio::test]
async fn a_copy_that_is_evicted_during_its_revalidation_is_freed() {
    let rig = Rig::with(EdgeSettings { memory_mib: 1, ..EdgeSettings::default() }).await;
    rig.miss("/", &format!("{FRESH}\nAge: 9999\nxkey: {}", "a b c d e f g h"), &"x".repeat(64 << 10)).await;
    let (reader, asked) = (rig.get("/"), rig.asked().await);
    let keys = rig.metric("gate_keys");
    rig.proxy.fit(usize::MAX);
    assert_eq!(rig.metric("cache_urls"), 0);
    assert_eq!(rig.metric("gate_keys"), keys - 9, "the copy is still in memory");
    rig.proxy.fit(0);
    asked.reply(304, "", "").await;
    rig.asked().await.reply(200, FRESH, "page").await;
    assert_eq!(reader.await.unwrap().body, "page");
}

#[tokio::test]
async fn a_copy_whose_body_is_still_arriving_is_revalidated() {
    let rig = Rig::new().await;
    let first = rig.stream("/");
    let mut download = rig.asked().await;
    download.start(200, &format!("{FRESH}\nContent-Length: 4")).await;
    let _first = first.await.unwrap();
    rig.purge(tag("t"), true);
    let (second, asked) = (rig.get("/"), rig.asked().await);
    assert!(asked.head.contains("if-none-match"), "it is downloaded again");
    asked.reply(304, "", "").await;
    download.write("page").await;
    assert_eq!(second.await.unwrap().body, "page");
}

#[tokio::test]
async fn no_cookie_crosses_a_304() {
    let rig = Rig::new().await;
    let [alice, bob] = ["alice", "bob"].map(|name| format!("Set-Cookie: session={name}"));
    let excepted = "Cache-Control: private=\"Set-Cookie\"";
    for (number, (filled, renewed)) in [
        (format!("{alice}\n{excepted}"), String::new()),
        (format!("{alice}\n{excepted}"), "Cache-Control: max-age=3600".into()),
        (excepted.into(), bob.clone()),
        (excepted.into(), format!("{bob}\nCache-Control: max-age=3600")),
        (String::new(), bob.clone()),
    ]
    .iter()
    .enumerate()
    {
        let target = format!("/{number}");
        rig.miss(&target, &format!("{FRESH}\n{filled}"), "page").await;
        rig.purge(tag("t"), true);
        let (got, head) = rig.read("", &target, 304, renewed).await;
        assert!(head.unwrap().contains("if-none-match"));
        assert_eq!(got.header("set-cookie"), if renewed.contains("bob") { "session=bob" } else { "" });
        assert_eq!(rig.read("", &target, 200, FRESH).await.0.header("set-cookie"), "", "case {number}");
    }
}
