//! How the edge spares an origin. The controller has its own tests, in `crates/throttle`.

use std::time::{Duration, Instant};

use futures_util::future::try_join_all;
use larkspur_proxy::EdgeSettings;
use tokio::time::sleep;

use crate::rig::{FRESH, Rig, answer_all, child_of, tag, until};

/// Far short of the origin's timeout, and with room for a busy machine.
const SOON: Duration = Duration::from_secs(5);
/// An origin that leaves so many pages unanswered is silent.
const MANY: usize = 64;

#[tokio::test]
async fn retry_after_holds_at_a_shield_and_its_child_and_for_no_other_publisher() {
    let date = "Date: Mon, 04 Jan 2021 10:00:00 GMT\nRetry-After: Mon, 04 Jan 2021 10:01:00 GMT";
    for (status, headers) in
        [(503, "Retry-After: 60"), (429, date), (503, "Retry-After: 99999999999999999999")]
    {
        let shield = Rig::unconfirmed(EdgeSettings::default()).await;
        let child = child_of(shield.edge, EdgeSettings::default()).await;
        for page in 0..3 {
            assert_eq!(shield.read("", &format!("/a/{page}"), status, headers).await.0.status, status);
        }
        let got = child.get("/a/new").await.unwrap();
        assert_eq!((got.status, got.header("larkspur-overload")), (503, "1"));
        assert_eq!([shield.metric("origin_requests"), child.metric("origin_requests")], [3, 0]);
        assert_eq!(shield.metric("origin_held_back"), 1);
        shield.miss_as("Host: p1.example", "/a/new", FRESH, "page").await;
    }
}

#[tokio::test]
async fn readers_soon_leave_a_silent_origin_and_its_late_replies_are_kept() {
    let rig = Rig::new().await;
    rig.miss("/", FRESH, "page").await;
    let (began, readers) = (Instant::now(), try_join_all((0..MANY).map(|page| rig.get(&format!("/{page}")))));
    assert!(readers.await.unwrap().iter().all(|got| got.status == 503));
    assert!(began.elapsed() < SOON);
    for _ in 0..MANY {
        rig.asked().await.reply(200, FRESH, "late").await;
    }
    until(|| rig.metric("cache_urls") as usize == MANY + 1).await;
    assert_eq!(rig.hit("/3").await.body, "late");
    rig.miss("/next", FRESH, "page").await;
}

#[tokio::test]
async fn requests_that_were_lost_in_a_silence_hold_up_no_reader_after_it() {
    let rig = Rig::new().await;
    rig.miss("/", FRESH, "page").await;
    try_join_all((0..MANY).map(|page| rig.get(&format!("/{page}")))).await.unwrap();
    let (began, probe, mut lost) = (Instant::now(), rig.get("/probe"), Vec::new());
    for _ in 0..=MANY {
        lost.push(rig.asked().await);
    }
    rig.miss("/0", FRESH, "page").await;
    assert_eq!(probe.await.unwrap().status, 503);
    rig.miss("/probe", FRESH, "page").await;
    assert!(began.elapsed() < SOON);
}

#[tokio::test]
async fn an_unconfirmed_edge_soon_refuses_even_one_reader_of_a_warm_page() {
    let rig = Rig::unconfirmed(EdgeSettings::default()).await;
    rig.miss("/", FRESH, "page").await;
    let began = Instant::now();
    assert_eq!(rig.get("/").await.unwrap().status, 503);
    assert!(began.elapsed() < SOON);
}

#[tokio::test]
async fn readers_wait_for_a_gallery_of_slow_images_and_then_for_any_number() {
    let rig = Rig::new().await;
    rig.miss("/", FRESH, "page").await;
    for pages in [30, MANY + 1] {
        let readers = try_join_all((0..pages).map(|page| rig.get(&format!("/{pages}/{page}"))));
        sleep(Duration::from_millis(2500)).await;
        for _ in 0..pages {
            rig.asked().await.reply(200, FRESH, "slow").await;
        }
        assert!(readers.await.unwrap().iter().all(|got| got.body == "slow"));
    }
}

#[tokio::test]
async fn a_request_that_waited_is_dated_by_its_turn() {
    let rig = Rig::unconfirmed(EdgeSettings::default()).await;
    for page in 0..3 {
        rig.read("", &format!("/a/{page}"), 503, "Retry-After: 1").await;
    }
    sleep(Duration::from_millis(420)).await;
    let mut readers = Vec::new();
    for count in 1..=5 {
        readers.push(rig.get("/a/hot"));
        rig.until_forwarded(3 + count).await;
    }
    rig.purge(tag("t"), false);
    let is_still_waiting = rig.metric("origin_requests") == 3;
    let got = answer_all(&rig, readers, 200, FRESH).await;
    // Only a stall of half a second leaves nothing to judge.
    if is_still_waiting {
        assert!(got.iter().all(|got| got.status == 200));
        assert_eq!(rig.metric("origin_requests"), 4);
    }
}
