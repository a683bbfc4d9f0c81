//! The history and the audit record say what was done, and nothing else.

use serde_json::json;

use crate::fixture::{Fixture, eventually};

#[test]
fn the_history_shows_a_purge_of_everything_between_two_other_lines() {
    let intake = Fixture::start();
    let call = |start: &str, body: &str| intake.call(start, &[&intake.bearer(0)], body).expect(200, "");
    let lines = [json!({"tags": ["a"]}), json!({"all": true}), json!({"tags": ["b"]})];
    call("POST /v1/purges/lines", &lines.map(|line| format!("{line}\n")).concat());
    let list = || call("GET /v1/purges?since=1h", "").json();
    eventually("the lines are listed", || list()["purges"][0].is_object());
    let listing = list();
    let purges = listing["purges"].as_array().unwrap();
    assert!(
        purges.iter().any(|purge| purge["understood"]["all"] == true),
        "the purge of everything is hidden: {listing}"
    );
}

#[test]
fn a_refused_change_of_intakes_is_not_in_the_audit_record() {
    let intake = Fixture::start();
    let bearer = format!("Authorization: Bearer {}", intake.local_token());
    let call = |start: &str| intake.call(start, &[&bearer], "");
    call("DELETE /v1/intakes/atlantis").expect(409, "no intake in");
    let audit = call("GET /v1/audit").expect(200, "entries").text;
    assert!(!audit.contains("atlantis"), "the refusal is in the audit record: {audit}");
}
