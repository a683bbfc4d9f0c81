use serde_json::json;

use crate::fixture::{Fixture, tags};
use crate::wire::request;

#[test]
fn a_malformed_body_is_refused_with_its_cause() {
    let intake = Fixture::start();
    let deep = format!("{{\"tags\": {}", "[".repeat(100_000));
    let cases: [(&[u8], &str); 13] = [
        (b"", "JSON object"),
        (b"urls=https://p0.example/", "JSON object"),
        (br#"[["https://p0.example/"]]"#, "JSON object"),
        (br#"{"tags": ["a""#, "line 1 column"),
        (br#"{"tags": ["a"]} {"tags": ["b"]}"#, "trailing"),
        (br#"{"tags": ["a"], "tags": ["b"]}"#, "duplicate field"),
        (br#"{"tags": ["a"], "url": ["p0.example/"]}"#, "unknown field `url`"),
        (br#"{"tags": "a"}"#, "expected an array"),
        (br#"{"tags": ["a", 7]}"#, "expected a string"),
        (br#"{"all": "false"}"#, "expected a boolean"),
        (b"{\"tags\": [\"\xe9\"]}", "unicode"),
        (br#"{"urls": null, "all": false}"#, "nothing to purge"),
        (deep.as_bytes(), "expected a string"),
    ];
    for (body, cause) in cases {
        intake.call("POST /v1/purges", &[&intake.bearer(0)], body).expect(400, cause);
    }
    intake.assert_nothing_was_purged();
}

#[test]
fn one_key_that_cannot_match_refuses_the_whole_request() {
    let intake = Fixture::start();
    let too_deep = format!("p0.example{}", "/a".repeat(32));
    for (field, key, status, cause) in [
        ("urls", "/path", 400, "no host"),
        ("urls", "https:///path", 400, "no host"),
        ("urls", "", 400, "no host"),
        ("urls", "ftp://p0.example/a", 400, "scheme"),
        ("urls", "https://p0.example/a\r\nb", 400, "control character"),
        ("urls", "https://p1.example/a", 403, "not one of p0's"),
        ("urls", "https://p0.example@p1.example/a", 403, "not one of p0's"),
        ("urls", "https://www.p0.example/a", 403, "not one of p0's"),
        ("tags", " ", 400, "empty"),
        ("prefixes", "p0.example/*/a", 400, "pattern"),
        ("prefixes", "p0.example/a?b", 400, "query"),
        ("prefixes", &too_deep, 400, "31"),
        ("prefixes", "p1.example/a", 403, "not one of p0's"),
        ("hosts", "p1.example", 403, "not one of p0's"),
        ("hosts", "*.p0.example", 400, "wildcards"),
    ] {
        intake.purge(0, json!({field: ["p0.example", key], "all": true})).expect(status, cause);
    }
    intake.assert_nothing_was_purged();
}

#[test]
fn a_limit_is_named_in_the_refusal() {
    let intake = Fixture::start();
    let bearer = intake.bearer(0);
    intake.purge(0, json!({"tags": tags(10_000), "all": true})).expect(413, "10000");
    intake.purge(0, json!({"tags": tags(100_000)})).expect(413, "10000");
    // The first client sends all of its body before it reads. The second is refused on its word.
    intake.call("POST /v1/purges", &[&bearer], vec![b' '; 9 << 20]).expect(413, "4194304");
    let head = |framing| format!("POST /v1/purges HTTP/1.1\r\n{bearer}\r\n{framing}\r\n\r\n");
    intake.wire().send(head("Content-Length: 99999999999")).reply().expect(413, "4194304");
    let chunked = intake.wire().send(head("Transfer-Encoding: chunked") + "500000\r\n");
    chunked.send(vec![b' '; 0x50_0000]).reply().expect(413, "4194304");
    intake.call("POST /v1/purges", &[&format!("X: {}", "x".repeat(300_000))], "").expect(431, "");
    intake.assert_nothing_was_purged();
}

#[test]
fn a_wrong_token_path_or_parameter_is_refused_and_the_connection_goes_on() {
    let intake = Fixture::start();
    let bearer = intake.bearer(0);
    let mut wire = intake.wire();
    for (start, header, status, words) in [
        ("POST /v1/purges", "Accept: */*", 401, "no token"),
        ("POST /v1/purges", "Authorization: Basic cDA6eA==", 401, "Bearer"),
        ("POST /v1/purges", &bearer[..bearer.len() - 1], 401, "wrong"),
        ("POST /v1/purge", &bearer, 404, "/v1/purges"),
        ("GET /v1/purges", &bearer, 405, "POST"),
        ("POST /v1/purges?wait=true", &bearer, 400, "wait=applied"),
        ("POST /v1/purges?soft=true", &bearer, 400, "soft=true"),
        ("POST /v1/purges?wait=applied&timeout_s=61", &bearer, 400, "60"),
        ("POST /v1/purges?timeout_s=1", &bearer, 400, "needs wait"),
    ] {
        wire = wire.send(request(start, &[header], r#"{"all": true}"#));
        wire.reply().expect(status, words);
    }
    assert_eq!(intake.metric(r#"refusals_total{code="unauthorized"}"#), 3);
    intake.assert_nothing_was_purged();
}

#[test]
fn broken_http_purges_nothing() {
    let intake = Fixture::start();
    let whole = request("POST /v1/purges", &[&intake.bearer(0)], r#"{"all": true}   "#);
    intake.wire().send(&whole[..whole.len() - 1]).hang_up().reply().expect(400, "cut short");
    intake.wire().send(b"\x16\x03\x01\x02\x00\x01\x00\x01\xfc\x03\x03").reply().expect(400, "");
    // The URL must not be cut at the space, which would purge another page.
    let key = format!("Fastly-Key: {}", intake.tokens[0]);
    intake.call("POST /purge/p0.example/a b", &[&key], "").expect(400, "");
    intake.assert_nothing_was_purged();
}
