//! What a 304 may and may not do to a copy.

use larkspur_proxy::Settings;
use larkspur_runtime::boot_time;
use larkspur_types::Purge;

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
    let rig = Rig::unconfirmed(Settings::default()).await;
    rig.miss("/", FRESH, "old").await;
    let issued_by = boot_time();
    assert_eq!(renew(&rig, "").await.body, "old");
    rig.confirm();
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
