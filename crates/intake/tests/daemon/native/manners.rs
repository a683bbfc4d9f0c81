//! `again_after_s` and `reason`.

use std::time::{Duration, Instant};

use larkspur_intake::IntakeLimits;
use serde_json::json;

use crate::fixture::{Fixture, eventually, tags};

#[test]
fn a_wait_or_a_reason_past_its_limit_purges_nothing() {
    let intake = Fixture::start();
    for seconds in [json!(3601), json!(3600.5), json!(-1), json!("5"), json!(true), json!(1e300)] {
        intake.purge(0, json!({"all": true, "again_after_s": seconds})).expect(400, "from 0 to 3600");
    }
    intake.purge(0, json!({"all": true, "reason": "é".repeat(251)})).expect(400, "500 bytes");
    intake.purge(0, json!({"tags": vec!["a b"; 5001], "again_after_s": 1})).expect(413, "every reading");
    intake.assert_nothing_was_purged();
}

#[test]
fn the_history_keeps_both_across_a_restart() {
    let mut intake = Fixture::start();
    let reason = "<b>\"Wrong\" price\n\u{ff}\u{0}, 値段";
    let saved = intake.purge(0, json!({"all": true, "reason": reason, "again_after_s": 3600}));
    let long = intake.purge(0, json!({"tags": tags(5000), "reason": "long"})).id();
    assert_eq!(saved.json()["understood"]["again_after_s"], 3600);
    intake.stop();
    intake.start_again();
    let get = |rest: &str| intake.call(format!("GET /v1/purges{rest}"), &[&intake.bearer(0)], "");
    eventually("it answers", || get("?since=1h").status == 200);
    let listed = get("?since=1h").json()["purges"].take();
    assert_eq!([&listed[0]["id"], &listed[0]["reason"], &listed[1]["reason"]], [&long, "long", reason]);
    assert_eq!(listed[1]["understood"], saved.json()["understood"]);
    assert_eq!(get(&format!("/{}", saved.id())).json()["covers"], "first");
    assert_eq!(get(&format!("/{long}")).json().get("covers"), None);
}

#[test]
fn both_purges_are_charged_at_once() {
    let intake = Fixture::start();
    let began = Instant::now();
    intake.purge(2, json!({"tags": tags(10_000), "again_after_s": 60})).expect(200, "id");
    let refusal = intake.purge(2, json!({"all": true})).expect(429, "");
    let debt = Duration::from_secs(refusal.headers["retry-after"].parse().unwrap()) + began.elapsed();
    assert!(debt > Duration::from_secs(190), "{debt:?} at 100 a second");
}

#[test]
fn one_publisher_cannot_take_all_the_room_for_repeats() {
    let intake = Fixture::with_limits(IntakeLimits { repeat_memory_mib: 1, ..IntakeLimits::default() });
    let send =
        |publisher, seconds| intake.purge(publisher, json!({"tags": tags(9000), "again_after_s": seconds}));
    (0..7).for_each(|_| _ = send(0, 3600).expect(200, "id"));
    send(0, 1).expect(429, "wait to be sent again");
    assert_eq!(intake.saved().len(), 7 * 9000);
    // More than all the room, since each gives its part back.
    (0..8).for_each(|_| eventually("there is room", || send(1, 1).status == 200));
}
