//! The history and the audit record say what was done, and nothing else.

use std::time::Duration;

use larkspur_history::{HistoryOptions, KeyList, Recorder, Spot};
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

/// Release 0.5.1 wrote the ownership of a reused publisher ID into the record, and left it out of the purge's ID.
#[test]
fn a_purge_that_an_earlier_release_took_under_a_reused_publisher_id_is_listed_under_its_own_id() {
    let mut intake = Fixture::start();
    let id = intake.purge(0, json!({"tags": ["a"]})).expect(200, "id").json()["id"].take();
    intake.stop();
    intake.runtime.block_on(async {
        let (folder, retention) = (intake.config.role.data.join("history"), Duration::from_secs(3600));
        let options = HistoryOptions {
            folder,
            stream: 0,
            city: "city-0".into(),
            random: 0,
            retention,
            max_disk_bytes: 1 << 30,
        };
        let (recorder, place) =
            (Recorder::start(options).unwrap(), larkspur_intake::parse_id(id.as_str().unwrap()));
        let mut record = recorder.find("p0".into(), place.unwrap(), None).await.unwrap().unwrap().record;
        let mut stored = postcard::to_stdvec(&record.request.keys.in_ownership(77)).unwrap();
        let sign = memchr::memmem::find(&stored, b"+77").unwrap();
        stored[sign] = b'0';
        record.request.keys = postcard::from_bytes::<KeyList>(&stored).unwrap();
        assert_eq!(record.request.keys.ownership(), 77);
        let earlier = Spot::new(record.spot.at_ms - 1, record.spot.id()).within(record.spot.network);
        recorder.record([(earlier, &record.request)]);
        recorder.end().await.unwrap();
    });
    intake.start_again();
    let mut listed = json!([]);
    eventually("both are listed", || {
        listed = intake.call("GET /v1/purges?since=1h", &[&intake.bearer(0)], "").json()["purges"].take();
        listed[1].is_object()
    });
    assert_eq!([&listed[0]["id"], &listed[1]["id"]], [&id; 2]);
}
