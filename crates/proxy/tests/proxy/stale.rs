//! A publisher that has chosen an old page over an error. The cap has its own tests, in `crates/gate`.

use std::time::Duration;

use larkspur_proxy::EdgeSettings;
use larkspur_runtime::boot_time;
use larkspur_types::{STALENESS_BOUND, Time, lease_term};

use crate::rig::{FRESH, Rig, answer_all, child_of, keys, tag};

const ON_ERROR: &str = "Cache-Control: max-age=3600, stale-if-error=3600\nSurrogate-Key: t";

/// Its lease ends as it returns.
async fn unconfirmed() -> Rig {
    let rig = Rig::unconfirmed(EdgeSettings::default()).await;
    rig.gate.set_terms(keys().everything(), STALENESS_BOUND, (3600, false), Time::ZERO);
    rig.gate.confirm(boot_time() - lease_term(STALENESS_BOUND));
    rig.gate.tables().lapses().set_origin_lease(Time::NEVER, Time::NEVER);
    rig
}

async fn soft_purged(headers: &str) -> Rig {
    let rig = unconfirmed().await;
    rig.confirm();
    rig.miss("/", headers, "old").await;
    rig.purge(tag("t"), true);
    rig
}

#[tokio::test]
async fn a_soft_purged_copy_is_served_while_one_fetch_replaces_it() {
    let rig = soft_purged("Cache-Control: max-age=3600, stale-while-revalidate=3600\nSurrogate-Key: t").await;
    for _ in 0..3 {
        let got = rig.get("/").await.unwrap();
        assert_eq!(got.header("cache-status"), "larkspur; hit; detail=soft-purged-stale-while-revalidate");
        assert_eq!(got.body, "old");
    }
    rig.asked().await.reply(200, FRESH, "new").await;
    while rig.get("/").await.unwrap().body == "old" {
        tokio::time::sleep(Duration::from_millis(1)).await;
    }
    assert_eq!(rig.metric("origin_requests"), 2);
}

#[tokio::test]
async fn a_soft_purged_copy_stands_in_for_an_error_if_the_page_allows_until_a_hard_purge() {
    assert_eq!(soft_purged(FRESH).await.read("", "/", 500, "").await.0.status, 500);
    let rig = soft_purged(ON_ERROR).await;
    let got = rig.read("", "/", 500, "").await.0;
    assert_eq!(got.header("cache-status"), "larkspur; fwd=stale; detail=soft-purged-stale-if-error");
    assert_eq!(got.body, "old");
    let (reader, asked) = (rig.get("/"), rig.asked().await);
    rig.purge(tag("t"), false);
    asked.reply(500, "", "").await;
    assert_eq!(reader.await.unwrap().status, 500);
}

#[tokio::test]
async fn an_unconfirmed_edge_asks_first_and_falls_back_on_a_fresh_copy_of_that_publishers() {
    let rig = unconfirmed().await;
    rig.miss("/", FRESH, "one").await;
    rig.miss("/", FRESH, "two").await;
    let got = rig.read("", "/", 500, "").await.0;
    assert_eq!(got.header("cache-status"), "larkspur; fwd=stale; detail=unconfirmed-stale-if-error");
    assert_eq!(got.body, "two");
    for (request, headers) in [("Host: p1.example", FRESH), ("", "Cache-Control: no-cache\nETag: \"1\"")] {
        rig.miss_as(request, "/other", headers, "page").await;
        assert_eq!(rig.read(request, "/other", 500, "").await.0.status, 500);
    }
}

#[tokio::test]
async fn a_refusal_by_the_throttle_counts_as_a_failure() {
    let rig = soft_purged(ON_ERROR).await;
    // `Retry-After` holds once nothing has been served for 2 s.
    tokio::time::sleep(Duration::from_millis(2100)).await;
    for _ in 0..4 {
        let reader = rig.send("GET", "/", "User-Agent: new");
        assert_eq!(answer_all(&rig, vec![reader], 503, "Retry-After: 60").await[0].body, "old");
    }
    assert_eq!(rig.metric("origin_held_back"), 1);
}

#[tokio::test]
async fn a_shield_gives_a_child_no_copy_that_is_in_doubt() {
    let shield = unconfirmed().await;
    shield.confirm();
    let child = child_of(shield.edge, EdgeSettings::default()).await;
    let (reader, asked) = (child.get("/"), shield.asked().await);
    asked.reply(200, &format!("{ON_ERROR}\nCache-Control: stale-while-revalidate=3600"), "old").await;
    assert_eq!(reader.await.unwrap().body, "old");
    [&shield, &child].iter().for_each(|rig| rig.purge(tag("t"), true));
    let (reader, asked) = (child.get("/"), shield.asked().await);
    asked.reply(500, "", "").await;
    assert_eq!(reader.await.unwrap().status, 500);
}
