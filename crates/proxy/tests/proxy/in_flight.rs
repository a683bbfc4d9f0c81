//! Purges that arrive during a fetch, and readers who share one.

use futures_util::future::try_join_all;

use crate::rig::{FRESH, Got, Rig, tag, url};

#[tokio::test]
async fn a_purged_hot_page_costs_one_fetch_even_if_its_first_reader_leaves() {
    let rig = Rig::new().await;
    rig.miss("/", FRESH, "old").await;
    rig.purge(tag("t"), false);
    let first = rig.get("/");
    let asked = rig.asked().await;
    let readers: Vec<_> = (0..50).map(|_| rig.get("/")).collect();
    rig.until_forwarded(52).await;
    first.abort();
    asked.reply(200, FRESH, "new").await;
    for got in try_join_all(readers).await.unwrap() {
        assert_eq!(got.body, "new");
        assert_eq!(
            got.header("cache-status"),
            "larkspur; fwd=miss; detail=purged; fwd-status=200; collapsed"
        );
    }
    assert_eq!(rig.metric("origin_requests"), 2);
}

#[tokio::test]
async fn a_reply_overtaken_by_its_tag_is_fetched_once_more_for_everyone() {
    for soft in [false, true] {
        let rig = Rig::new().await;
        let early = rig.get("/");
        let asked = rig.asked().await;
        rig.purge(tag("t"), soft);
        let late = rig.get("/");
        rig.until_forwarded(2).await;
        asked.reply(200, FRESH, "old").await;
        rig.asked().await.reply(200, FRESH, "new").await;
        for got in [early.await.unwrap(), late.await.unwrap(), rig.hit("/").await] {
            assert_eq!(got.body, "new");
        }
        assert_eq!((rig.metric("origin_requests"), rig.metric("cache_unstored/overtaken")), (2, 1));
    }
}

#[tokio::test]
async fn a_reader_after_a_url_purge_does_not_wait_for_the_old_fetch() {
    let rig = Rig::new().await;
    let early = rig.get("/");
    let slow = rig.asked().await;
    rig.purge(url("p0.example/"), false);
    rig.miss("/", FRESH, "new").await;
    slow.reply(200, FRESH, "old").await;
    let early = early.await.unwrap();
    assert_eq!(early.body, "new");
    assert_eq!(early.header("cache-status"), "larkspur; fwd=uri-miss; collapsed");
    assert_eq!(rig.hit("/").await.body, "new");
}

#[tokio::test]
async fn a_page_purged_during_every_fetch_is_still_served_but_never_stored() {
    let rig = Rig::new().await;
    let reader = rig.get("/");
    for version in ["1", "2"] {
        let asked = rig.asked().await;
        rig.purge(tag("t"), false);
        asked.reply(200, FRESH, version).await;
    }
    assert_eq!(reader.await.unwrap().body, "2");
    rig.miss("/", FRESH, "3").await;
}

#[tokio::test]
async fn a_purge_during_a_revalidation_beats_the_304() {
    let rig = Rig::new().await;
    rig.miss("/", FRESH, "old").await;
    rig.purge(tag("t"), true);
    let reader = rig.get("/");
    let asked = rig.asked().await;
    rig.purge(tag("t"), false);
    asked.reply(304, "", "").await;
    let again = rig.asked().await;
    assert!(!again.head.contains("if-none-match"));
    again.reply(200, FRESH, "new").await;
    assert_eq!(reader.await.unwrap().body, "new");
}

#[tokio::test]
async fn a_purge_during_the_body_keeps_it_from_later_readers() {
    let rig = Rig::new().await;
    let early = rig.stream("/");
    let mut slow = rig.asked().await;
    slow.start(200, &format!("{FRESH}\nContent-Length: 3")).await;
    slow.write("o").await;
    let early = early.await.unwrap();
    rig.purge(tag("t"), false);
    rig.miss("/", FRESH, "new").await;
    slow.write("ld").await;
    assert_eq!(Got::read(early).await.body, "old");
    assert_eq!(rig.hit("/").await.body, "new");
}

#[tokio::test]
async fn skipped_purges_void_copies_and_fetches() {
    let rig = Rig::new().await;
    rig.miss("/copy", FRESH, "old").await;
    let reader = rig.get("/");
    let asked = rig.asked().await;
    rig.gate.invalidate_all();
    asked.reply(200, FRESH, "old").await;
    rig.asked().await.reply(200, FRESH, "new").await;
    assert_eq!(reader.await.unwrap().body, "new");
    rig.miss("/copy", FRESH, "new").await;
}

#[tokio::test]
async fn a_private_reply_or_another_variant_is_not_shared_with_those_waiting() {
    let kinds = ["Cache-Control: private", "Set-Cookie: id=1", "Vary: Cookie", "Cache-Control: no-cache"];
    for headers in kinds.map(|kind| format!("{FRESH}\n{kind}")) {
        let rig = Rig::new().await;
        let first = rig.send("GET", "/", "Cookie: first");
        let asked = rig.asked().await;
        let second = rig.send("GET", "/", "Cookie: second");
        rig.until_forwarded(2).await;
        asked.reply(200, &headers, "first").await;
        rig.asked().await.reply(200, &headers, "second").await;
        assert_eq!(first.await.unwrap().body, "first");
        assert_eq!(second.await.unwrap().body, "second");

        // Now that it is known, readers no longer queue behind each other.
        let _held = (rig.send("GET", "/", "Cookie: third"), rig.asked().await);
        rig.miss_as("Cookie: fourth", "/", &headers, "fourth").await;
    }
}
