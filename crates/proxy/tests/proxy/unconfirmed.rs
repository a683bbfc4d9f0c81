//! An edge that cannot show that it holds every purge, and stale fallbacks.

use futures_util::future::try_join_all;
use larkspur_proxy::EdgeSettings;

use crate::rig::{FRESH, Rig, tag, until};

const EXPIRED: &str =
    "Cache-Control: max-age=10, stale-while-revalidate=3600, stale-if-error=3600\nAge: 20\nSurrogate-Key: t";

/// If it were cut off without one, it would answer 503 as soon as its confirmation ended.
#[tokio::test]
async fn a_new_edge_is_not_ready_before_its_origin_lease() {
    let began = std::time::Instant::now();
    let rig = Rig::new().await;
    rig.origin_lease.give_up();
    let probe = || rig.send("GET", "/readyz", "Host: 192.0.2.1");
    let status = probe().await.unwrap().status;
    assert!(status == 503 || began.elapsed() >= larkspur_service::ORIGIN_LEASE_PATIENCE, "{status}");
    rig.origin_lease.set_end(larkspur_types::Time::NEVER);
    assert_eq!(probe().await.unwrap().status, 200);
}

#[tokio::test]
async fn once_it_has_given_up_its_origin_lease_a_reader_waits_for_a_confirmation_before_it_is_refused() {
    let rig = Rig::unconfirmed(EdgeSettings::default()).await;
    rig.miss("/", FRESH, "page").await;
    let began = std::time::Instant::now();
    rig.origin_lease.give_up();
    assert_eq!(rig.get("/").await.unwrap().status, 503);
    assert!(began.elapsed() >= larkspur_types::RECONFIRMATION_WAIT);
}

#[tokio::test]
async fn it_fetches_or_refuses_and_serves_its_copies_again_when_confirmed() {
    let rig = Rig::unconfirmed(EdgeSettings::default()).await;
    rig.miss("/", FRESH, "page").await;
    let reader = rig.get("/");
    rig.asked().await.reply(200, FRESH, "page").await;
    let got = reader.await.unwrap();
    assert_eq!(got.body, "page");
    assert_eq!(got.header("cache-status"), "larkspur; fwd=stale; detail=unconfirmed; fwd-status=200; stored");

    let reader = rig.get("/");
    drop(rig.asked().await);
    assert_eq!(reader.await.unwrap().status, 503);
    assert_eq!(rig.send("GET", "/", "Cache-Control: only-if-cached").await.unwrap().status, 504);
    rig.confirm();
    assert_eq!(rig.hit("/").await.body, "page");
}

#[tokio::test]
async fn no_etag_saves_a_copy_that_may_have_missed_a_hard_purge() {
    for doubt in ["unconfirmed", "unconfirmed and soft purged"] {
        let rig = Rig::unconfirmed(EdgeSettings::default()).await;
        rig.miss("/", FRESH, "old").await;
        if doubt != "unconfirmed" {
            rig.purge(tag("t"), true);
        }
        let (reader, asked) = (rig.get("/"), rig.asked().await);
        assert!(!asked.head.contains("\nif-"), "{doubt}");
        asked.reply(200, FRESH, "new").await;
        assert_eq!(reader.await.unwrap().body, "new");
        rig.confirm();
        assert_eq!(rig.hit("/").await.body, "new");
    }
}

#[tokio::test]
async fn no_etag_saves_a_copy_whose_hard_purge_a_sweep_stands_in_for() {
    let rig = Rig::unconfirmed(EdgeSettings::default()).await;
    rig.miss("/", FRESH, "old").await;
    rig.gate.apply([larkspur_types::Purge::SWEEP], larkspur_runtime::boot_time());
    rig.confirm();
    let (reader, asked) = (rig.get("/"), rig.asked().await);
    match asked.head.contains("\nif-") {
        true => asked.reply(304, FRESH, "").await,
        false => asked.reply(200, FRESH, "new").await,
    }
    assert_eq!(reader.await.unwrap().body, "new", "the old page outlives the sweep");
}

#[tokio::test]
async fn a_sweep_costs_each_copy_one_fetch() {
    let rig = Rig::new().await;
    rig.miss("/", FRESH, "old").await;
    rig.gate.apply([larkspur_types::Purge::SWEEP], larkspur_runtime::boot_time());
    rig.miss("/", FRESH, "new").await;
    assert_eq!(rig.hit("/").await.body, "new");
}

#[tokio::test]
async fn its_readers_share_only_a_fetch_begun_after_they_arrived() {
    let rig = Rig::unconfirmed(EdgeSettings::default()).await;
    let early = rig.get("/");
    let slow = rig.asked().await;
    let mut late = try_join_all((0..20).map(|_| rig.get("/")));
    let late = loop {
        tokio::select! {
            late = &mut late => break late.unwrap(),
            asked = rig.asked() => asked.reply(200, FRESH, "new").await,
        }
    };
    assert!(late.iter().all(|got| got.body == "new"));
    slow.reply(200, FRESH, "old").await;
    assert_eq!(early.await.unwrap().body, "old");
    rig.confirm();
    assert_eq!(rig.hit("/").await.body, "new");
}

#[tokio::test]
async fn an_expired_copy_is_served_while_one_fetch_renews_it() {
    let rig = Rig::new().await;
    rig.miss("/", EXPIRED, "old").await;
    for _ in 0..3 {
        assert_eq!(rig.get("/").await.unwrap().body, "old");
    }
    rig.asked().await.reply(200, FRESH, "new").await;
    until(|| rig.metric("gate_fetches") == 0).await;
    assert_eq!(rig.hit("/").await.body, "new");
    assert_eq!(rig.metric("origin_requests"), 2);
}

#[tokio::test]
async fn no_stale_fallback_outlives_a_purge_or_a_confirmation() {
    for purge in [Some(false), Some(true), None] {
        let rig = Rig::unconfirmed(EdgeSettings::default()).await;
        rig.miss("/", EXPIRED, "old").await;
        if let Some(soft) = purge {
            rig.confirm();
            rig.purge(tag("t"), soft);
        }
        let reader = rig.get("/");
        rig.asked().await.reply(500, "", "down").await;
        assert_eq!(reader.await.unwrap().body, "down");
    }
}

#[tokio::test]
async fn stale_if_error_is_judged_when_the_origin_fails() {
    let rig = Rig::new().await;
    rig.miss("/", &EXPIRED.replace("stale-while-revalidate=3600,", ""), "old").await;
    for (purged, expected) in [(false, "old"), (true, "down")] {
        let reader = rig.get("/");
        let asked = rig.asked().await;
        if purged {
            rig.purge(tag("t"), true);
        }
        asked.reply(503, "", "down").await;
        assert_eq!(reader.await.unwrap().body, expected);
    }
}

#[tokio::test]
async fn an_expired_copy_is_no_fallback_unless_the_origin_allowed_it() {
    let rig = Rig::new().await;
    for (target, headers) in [
        ("/a", "Cache-Control: max-age=10"),
        ("/b", "Cache-Control: max-age=10, stale-if-error=3600, must-revalidate"),
        ("/c", "Cache-Control: stale-if-error=3600, no-cache"),
    ] {
        rig.miss(target, &format!("{headers}\nAge: 20\nETag: \"1\""), "old").await;
        let reader = rig.get(target);
        drop(rig.asked().await);
        assert_eq!(reader.await.unwrap().status, 502);
    }
}

#[tokio::test]
async fn a_confirmation_during_a_fetch_that_fails_lets_the_fresh_copy_stand_in() {
    for answers in [false, true] {
        let rig = Rig::unconfirmed(EdgeSettings::default()).await;
        rig.miss("/", FRESH, "page").await;
        let (reader, asked) = (rig.get("/"), rig.asked().await);
        rig.confirm();
        if answers {
            asked.reply(503, "", "down").await
        } else {
            drop(asked)
        }
        let got = reader.await.unwrap();
        assert_eq!(got.body, "page");
        assert_eq!(got.header("cache-status"), "larkspur; fwd=stale; detail=stale-if-error");
    }
}
