use serde_json::{Value, json};

use crate::fixture::{Fixture, hard, tags};
use crate::wire::Reply;

fn send(intake: &Fixture, publisher: usize, body: impl AsRef<[u8]>) -> Reply {
    intake.call("POST /v1/purges/lines", &[&intake.bearer(publisher)], body)
}

fn results(reply: Reply) -> Vec<Value> {
    reply.expect(200, "").text.lines().map(|line| serde_json::from_str(line).unwrap()).collect()
}

fn one_tag_each(count: usize, reason: impl Fn(&str) -> &str) -> String {
    tags(count).iter().map(|tag| format!("{}\n", json!({"tags": [tag], "reason": reason(tag)}))).collect()
}

#[test]
fn each_line_has_its_result_and_a_bad_one_stops_no_other() {
    let intake = Fixture::start();
    let lines: [&[u8]; 9] = [
        "\u{feff}".as_bytes(),
        br#"{"urls": ["P0.example/a"]}"#,
        br#"{"urls": ["p0.example/never", "/b"]}"#,
        br#"{"urls": ["p1.example/c"]}"#,
        br#"{"urls": ["p0.example/cut"#,
        b"{\"tags\": [\"caf\xe9\"]}",
        br#"{"tags": []}"#,
        br#"{"tags": ["d"]}"#,
        br#"{"tags": ["e"], "soft": true}"#,
    ];
    let results = results(send(&intake, 0, lines.join(&b"\r\n"[..])));
    let codes = Vec::from_iter(results.iter().map(|it| json!([it["line"], it["code"]])));
    let wanted = json!([
        [2, null],
        [3, "bad_key"],
        [4, "forbidden"],
        [5, "bad_request"],
        [6, "bad_request"],
        [7, null],
        [8, null],
        [9, null]
    ]);
    assert_eq!(json!(codes), wanted);
    assert_eq!(results[0]["understood"]["urls"], json!(["https://p0.example/a"]));
    let mut saved = hard([intake.url(0, "p0.example/a"), intake.tag(0, "d")]);
    saved.push(larkspur_types::Purge::new(intake.tag(0, "e"), true));
    assert_eq!(intake.saved(), saved);
    for (result, tag) in [(&results[6], "d"), (&results[7], "e")] {
        let start = format!("GET /v1/purges/{}", result["id"].as_str().unwrap());
        assert_eq!(intake.call(start, &[&intake.bearer(0)], "").json()["understood"]["tags"], json!([tag]));
    }
}

#[test]
fn the_most_lines_are_taken_even_if_no_two_can_be_saved_together() {
    let intake = Fixture::start();
    let results = results(send(&intake, 0, one_tag_each(10_000, |tag| tag)));
    let ids = std::collections::HashSet::<_>::from_iter(results.iter().map(|it| it["id"].as_str().unwrap()));
    assert_eq!((ids.len(), intake.saved().len()), (10_000, 10_000));
}

#[test]
fn lines_have_the_limits_of_one_request() {
    let intake = Fixture::start();
    send(&intake, 0, one_tag_each(10_001, |_| "")).expect(413, "10000");
    send(&intake, 0, "x\n".repeat(1 << 20)).expect(413, "10000");
    intake
        .call("POST /v1/purges", &[&intake.bearer(0)], one_tag_each(2, |_| ""))
        .expect(400, "/v1/purges/lines");
    intake
        .call("POST /v1/purges/lines?wait=applied", &[&intake.bearer(0)], "{\"all\": true}")
        .expect(400, "no wait");
    intake.assert_nothing_was_purged();
    send(&intake, 2, one_tag_each(5000, |_| "")).expect(200, "id");
    send(&intake, 2, one_tag_each(1, |_| "")).expect(429, "over its limit");
}

#[test]
fn an_empty_list_is_no_error() {
    let intake = Fixture::start();
    assert!(results(send(&intake, 0, "")).is_empty() && results(send(&intake, 0, "\r\n\n")).is_empty());
    let reply = intake.call("POST /v1/purges?wait=applied", &[&intake.bearer(0)], r#"{"urls": []}"#);
    let id = reply.expect(200, r#""done":true"#).id();
    intake.call(format!("GET /v1/purges/{id}"), &[&intake.bearer(0)], "").expect(200, r#""done":true"#);
    intake.assert_nothing_was_purged();
}
