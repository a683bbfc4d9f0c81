//! Origins that fail or shed load, and what an unconfirmed edge asks of them.

use std::time::Instant;

use futures_util::future::try_join_all;
use larkspur_proxy::EdgeSettings;

use crate::rig::{FRESH, Got, Rig, answer_all, tag};

#[tokio::test]
async fn a_failure_neither_deletes_nor_replaces_nor_hides_a_copy() {
    let rig = Rig::unconfirmed(EdgeSettings::default()).await;
    rig.miss_as("Accept: a", "/", &format!("{FRESH}\nVary: Accept"), "page").await;
    for status in [408, 429, 500, 501, 503, 599] {
        for (request, headers) in [("Accept: a", ""), ("Accept: a", FRESH), ("Accept: b", FRESH)] {
            assert_eq!(rig.read(request, "/", status, headers).await.0.status, status);
        }
    }
    rig.confirm();
    assert_eq!(rig.hit_as("Accept: a", "/").await.body, "page");
}

#[tokio::test]
async fn readers_go_on_sharing_and_see_nothing_of_the_leaders_reply() {
    let expired = "Cache-Control: max-age=0, stale-if-error=60";
    let replies = [(503, "Set-Cookie: id=1"), (429, "Set-Cookie: id=1"), (500, expired)];
    // The edge obeys a longer wait, so a second round would not reach the origin.
    for ((status, headers), wait, rounds) in replies.into_iter().flat_map(|it| [(it, "7", 1), (it, "0", 2)]) {
        let rig = Rig::new().await;
        rig.miss("/", FRESH, "old").await;
        rig.purge(tag("t"), false);
        for round in 1..=rounds {
            let readers = (0..30).map(|_| rig.get("/")).collect();
            rig.until_forwarded(1 + 30 * round).await;
            let got = answer_all(&rig, readers, status, &format!("{headers}\nRetry-After: {wait}")).await;
            assert!(got.iter().all(|got| got.status == status && got.header("retry-after") == wait));
            let saw_reply =
                |got: &&Got| got.body == "for the leader" || got.headers.contains_key("set-cookie");
            assert_eq!(got.iter().filter(saw_reply).count(), 2);
            assert_eq!(rig.metric("origin_requests"), 1 + 2 * round);
        }
    }
}

#[tokio::test]
async fn a_failure_that_one_reader_caused_does_not_reach_the_others() {
    let rig = Rig::new().await;
    let limited = rig.get("/");
    let asked = rig.asked().await;
    let others = (0..10).map(|_| rig.get("/")).collect();
    rig.until_forwarded(11).await;
    asked.reply(429, "", "slow down").await;
    assert_eq!(limited.await.unwrap().status, 429);
    assert!(answer_all(&rig, others, 200, FRESH).await.iter().all(|got| got.status == 200));
    assert_eq!(rig.metric("origin_requests"), 2);
}

#[tokio::test]
async fn stale_if_error_covers_an_origin_that_sheds_load() {
    let rig = Rig::new().await;
    rig.miss("/", "Cache-Control: max-age=10, stale-if-error=3600\nAge: 20", "old").await;
    assert_eq!(rig.read("", "/", 429, "").await.0.body, "old");
}

#[tokio::test]
async fn a_reader_who_came_unconfirmed_gets_a_later_fetch_even_if_a_confirmation_comes_while_it_waits() {
    let rig = Rig::unconfirmed(EdgeSettings::default()).await;
    rig.miss("/", FRESH, "earlier").await;
    let reader = rig.get("/");
    rig.until_forwarded(2).await;
    rig.confirm();
    assert_eq!(answer_all(&rig, vec![reader], 200, FRESH).await[0].body, "for the leader");
}

/// A busy machine only makes the time longer, so this cannot fail by chance. The first few 503s are not spaced out.
#[tokio::test]
async fn a_quick_origin_gets_twenty_requests_a_second_for_a_page_at_most() {
    for (is_confirmed, status) in [(false, 200), (false, 500), (true, 500)] {
        let rig = Rig::unconfirmed(EdgeSettings::default()).await;
        rig.miss("/", FRESH, "page").await;
        if is_confirmed {
            rig.confirm();
            rig.purge(tag("t"), false);
        }
        let began = Instant::now();
        for _ in 0..6 {
            assert!(rig.read("", "/", status, if status == 200 { FRESH } else { "" }).await.1.is_some());
        }
        assert!(began.elapsed().as_millis() >= 200, "{status}");
    }
}

#[tokio::test]
async fn a_page_that_is_always_refused_is_soon_asked_for_only_a_few_times_a_second() {
    for rig in [Rig::new().await, Rig::unconfirmed(EdgeSettings::default()).await] {
        let (began, mut asked_in_third_second) = (Instant::now(), 0);
        while began.elapsed().as_secs() < 3 {
            let is_asked = rig.read("", "/", 503, "").await.1.is_some();
            asked_in_third_second += usize::from(is_asked && began.elapsed().as_secs() == 2);
            tokio::time::sleep(std::time::Duration::from_millis(2)).await;
        }
        assert!(asked_in_third_second <= 10, "{asked_in_third_second}");
        rig.miss("/other", FRESH, "page").await;
    }
}

/// A busy machine can make any one try slow enough, so there are many.
#[tokio::test]
#[should_panic(expected = "are not spaced out")]
async fn known_issue_the_first_requests_for_a_page_that_gets_503_come_at_over_twenty_a_second() {
    for _ in 0..300 {
        let rig = Rig::unconfirmed(EdgeSettings::default()).await;
        rig.miss("/", FRESH, "page").await;
        let (began, mut asked) = (Instant::now(), 0);
        for _ in 0..6 {
            asked += usize::from(rig.read("", "/", 503, "").await.1.is_some());
        }
        assert!(asked < 6 || began.elapsed().as_millis() >= 200, "six requests are not spaced out");
    }
}

/// Until a reply comes, nothing tells a few slow pages from a silent origin.
#[tokio::test]
async fn readers_of_a_few_unanswered_pages_wait_for_the_timeout_and_no_longer() {
    let rig = Rig::new().await;
    rig.miss("/", FRESH, "page").await;
    let readers = (0..4).map(|page| rig.get(&format!("/{page}"))).collect();
    tokio::time::sleep(std::time::Duration::from_secs(5)).await;
    assert!(answer_all(&rig, readers, 200, FRESH).await.iter().all(|got| got.status == 200));

    let (rig, began) = (
        Rig::with(EdgeSettings { origin_timeout_ms: 3000, ..EdgeSettings::default() }).await,
        Instant::now(),
    );
    let got = try_join_all((0..4).map(|page| rig.get(&format!("/{page}")))).await.unwrap();
    assert!(got.iter().all(|got| got.status == 504));
    assert!((3..20).contains(&began.elapsed().as_secs()));
}
