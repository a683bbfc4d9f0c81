use std::time::{Duration, Instant};

use larkspur_intake::IntakeLimits;
use serde_json::json;

use crate::fixture::{Fixture, eventually, tags};
use crate::wire::request;

#[test]
fn a_flood_is_refused_while_others_pass_undelayed() {
    let intake = Fixture::start();
    intake.purge(2, json!({"tags": tags(10_000)})).expect(200, "id");
    let refusal = intake.purge(2, json!({"all": true})).expect(429, "100 purges a second");
    assert!((40..=99).contains(&refusal.headers["retry-after"].parse().unwrap()));
    intake.purge(0, json!({"all": true})).expect(200, "id");
    assert_eq!((intake.saved().len(), intake.metric("requests_slowed_total")), (10_001, 0));
}

#[test]
fn keys_that_come_in_no_body_count_by_their_length_too() {
    let intake = Fixture::start();
    let (start, bearer) = (format!("PURGE /{}", "a".repeat(16_000)), intake.bearer(2));
    let hosts = format!(
        "X-Host: ^({})$",
        Vec::from_iter((1..=64).map(|port| format!("p2.example:{port}"))).join("|")
    );
    intake.call(&start, &[&bearer, &hosts, "Host: p2.example"], "").expect(200, "");
    intake.purge(2, json!({"all": true})).expect(429, "100 purges a second");
}

#[test]
fn a_key_that_gives_the_same_readings_over_and_over_is_cut_short_and_charged_for() {
    let intake = Fixture::start();
    let repeats = "a|".repeat(190_000);
    intake.purge(0, json!({"tags": vec![&repeats; 10]})).expect(413, "readings");
    // Its bytes alone would count as 40 keys, which is within the burst.
    intake.purge(2, json!({"tags": [&repeats[..20_000], "\0"]})).expect(400, "control character");
    intake.purge(2, json!({"all": true})).expect(429, "100 purges a second");
}

#[test]
fn a_client_that_obeys_retry_after_gets_through() {
    let intake = Fixture::with_limits(IntakeLimits { longest_delay_ms: 0, ..IntakeLimits::default() });
    let batch = || intake.purge(2, json!({"tags": tags(300)}));
    let refusal =
        std::iter::repeat_with(batch).find(|reply| reply.status != 200).unwrap().expect(429, "limit");
    std::thread::sleep(Duration::from_secs(refusal.headers["retry-after"].parse().unwrap()));
    batch().expect(200, "id");
}

#[test]
fn a_publisher_a_little_over_its_rate_is_slowed_but_not_refused() {
    let intake = Fixture::start();
    let began = Instant::now();
    for _ in 0..6 {
        intake.purge(2, json!({"tags": tags(50)})).expect(200, "id");
    }
    // 250 came before the last batch, and 100 of them were the burst.
    assert!(began.elapsed() >= Duration::from_millis(1_490));
}

#[test]
fn stalled_uploads_use_up_only_their_own_publishers_memory() {
    let intake = Fixture::with_limits(IntakeLimits {
        body_memory_mib: 8,
        read_timeout_s: 600,
        ..IntakeLimits::default()
    });
    let head = format!(
        "POST /v1/purges HTTP/1.1\r\n{}\r\nContent-Length: 4000000\r\nExpect: 100-continue\r\n\r\n",
        intake.bearer(0)
    );
    let mut stalled = intake.wire().send(&head);
    stalled.reply().expect(100, "");
    intake.wire().send(&head).reply().expect(429, "large requests");
    intake.purge(0, json!({"all": true})).expect(200, "id");
    intake.purge(1, json!({"tags": tags(5_000)})).expect(200, "id");
    for (padding, status, words) in [(100, 200, "id"), (9_000, 429, "large requests")] {
        let body = format!("{{\"all\": true}}{}", " ".repeat(padding));
        let chunks = format!("Transfer-Encoding: chunked\r\n\r\n{:x}\r\n{body}\r\n0\r\n\r\n", body.len());
        let request = format!("POST /v1/purges HTTP/1.1\r\n{}\r\n{chunks}", intake.bearer(0));
        intake.wire().send(request).reply().expect(status, words);
    }
    drop(stalled);
    eventually("the memory is free again", || intake.wire().send(&head).reply().status == 100);
}

#[test]
fn slow_clients_are_timed_out() {
    let intake = Fixture::with_limits(IntakeLimits { read_timeout_s: 1, ..IntakeLimits::default() });
    let whole = request("POST /v1/purges", &[&intake.bearer(0)], r#"{"all": true}"#);
    let (slow_head, mut slow_body) =
        (intake.wire().send(&whole[..20]), intake.wire().send(&whole[..whole.len() - 1]));
    slow_body.reply().expect(408, "1 s");
    slow_head.expect_closed();
}

#[test]
fn idle_connections_give_way_when_there_are_no_more() {
    let intake = Fixture::with_limits(IntakeLimits { connections: 8, ..IntakeLimits::default() });
    let _idle: Vec<_> = (0..12).map(|_| intake.wire()).collect();
    intake.purge(0, json!({"all": true})).expect(200, "id");
}

#[test]
fn busy_connections_take_turns_when_there_are_no_more() {
    let intake = Fixture::with_limits(IntakeLimits { connections: 8, ..IntakeLimits::default() });
    let purge = request("POST /v1/purges", &[&intake.bearer(0)], r#"{"all": true}"#);
    let mut held = Vec::new();
    // On a busy machine the first may be closed as idle before the last is opened.
    eventually("a busy connection gives way", || {
        held.clear();
        eventually("they are closed", || intake.metric("connections") == 0);
        (0..8).any(|count| {
            let mut wire = intake.wire().send(&purge);
            let is_closed =
                wire.reply().expect(200, "id").headers.get("connection").is_some_and(|it| it == "close");
            held.push(wire);
            is_closed && count == 7
        })
    });
    intake.purge(1, json!({"all": true})).expect(200, "id");
}
