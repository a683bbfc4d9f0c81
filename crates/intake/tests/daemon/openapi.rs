//! Holds the served OpenAPI document to what the intake does.

use std::collections::BTreeSet;

use larkspur_intake::{IntakeLimits, IntakeSettings};
use serde_json::{Value, json};

use crate::fixture::{Fixture, tags};
use crate::wire::{Reply, request};

const POST: &str = "/paths/~1v1~1purges/post";
const GET: &str = "/paths/~1v1~1purges~1{id}/get";

fn check(document: &Value, operation: &str, reply: &Reply) {
    let described = document.pointer(&format!("{operation}/responses/{}", reply.status));
    let described = described.unwrap_or_else(|| panic!("{operation} does not describe {reply:?}"));
    validate(document, described, reply);
    assert_eq!(described["headers"]["Retry-After"].is_object(), reply.headers.contains_key("retry-after"));
}

/// `described` is one of the responses in the document.
pub fn validate(document: &Value, described: &Value, reply: &Reply) {
    let mut schema = described["content"][&reply.headers["content-type"]]["schema"].clone();
    schema["components"] = document["components"].clone();
    // Generated clients must take fields that a later release adds, but the document must name all of today's.
    for component in schema["components"]["schemas"].as_object_mut().unwrap().values_mut() {
        component["additionalProperties"] = false.into();
    }
    jsonschema::validate(&schema, &reply.json()).unwrap_or_else(|error| panic!("{error}: {reply:?}"));
}

#[test]
fn every_reply_is_as_the_document_says() {
    let intake = Fixture::with_limits(IntakeLimits { read_timeout_s: 2, ..IntakeLimits::default() });
    let document = intake.call("GET /v1/openapi.json", &[], "").json();
    let example = &document.pointer(POST).unwrap()["requestBody"]["content"]["application/json"]["example"];
    let fields = document["components"]["schemas"]["Request"]["properties"].as_object().unwrap();
    assert!(fields.keys().eq(example.as_object().unwrap().keys()));
    let accepted = intake.purge(0, json!({"?": 1})).text;
    assert_eq!(accepted.matches('`').count() / 2 - 1, fields.len(), "{accepted}");

    let most_keys = fields["tags"]["maxItems"].as_u64().unwrap() as usize;
    let flood = intake.purge(2, json!({"tags": tags(most_keys)})).id();
    let longest = &document["components"]["parameters"]["Timeout"]["schema"]["maximum"];
    let post =
        |query: &str| request(format!("POST /v1/purges{query}"), &[&intake.bearer(0)], example.to_string());
    let saved = intake.wire().send(post("")).reply();
    let get = |publisher, rest: String| {
        intake.call(format!("GET /v1/purges/{rest}"), &[&intake.bearer(publisher)], "")
    };
    for (status, reply) in [
        (200, get(0, saved.id())),
        (400, get(0, format!("{}?wait", saved.id()))),
        (404, get(1, saved.id())),
        (429, get(2, flood)),
    ] {
        check(&document, GET, &reply.expect(status, ""));
    }

    for (path, publisher, query, status) in [
        ("purges", 0, "url=p0.example/news/today&since=1h&limit=1", 200),
        ("purges", 0, "since=yesterday", 400),
        ("purges", 0, "url=p0.example/a?b=1&c=2", 400),
        ("purges", 0, "limit=1001", 400),
        ("purges", 0, "cursor=ff", 400),
        ("purges", 0, "publisher=p1", 403),
        ("purges", 1, &format!("id={}", saved.id()), 404),
        ("purges", 2, "limit=1", 429),
        ("explain", 0, "url=p0.example/news/today", 200),
        ("explain", 0, "", 400),
        ("explain", 1, "url=p0.example/", 403),
        ("explain", 0, "url=p0.example/&city=atlantis", 404),
    ] {
        let reply = intake.call(format!("GET /v1/{path}?{query}"), &[&intake.bearer(publisher)], "");
        check(&document, &format!("/paths/~1v1~1{path}/get"), &reply.expect(status, ""));
    }

    for (publisher, status, words) in [(0, 200, "understood"), (1, 200, "forbidden"), (2, 429, "")] {
        let reply = intake.call("POST /v1/purges/lines", &[&intake.bearer(publisher)], example.to_string());
        // The document can call the whole reply only a text.
        let mut document = document.clone();
        document["paths"]["/v1/purges/lines"]["post"]["responses"]["200"]["content"]["text/jsonl"]["schema"] =
            json!({"$ref": "#/components/schemas/LineResult"});
        check(&document, "/paths/~1v1~1purges~1lines/post", &reply.expect(status, words));
    }

    let (mut statuses, whole) = (BTreeSet::new(), post(""));
    for reply in [
        saved,
        intake.wire().send(post(&format!("?wait=applied&timeout_s={longest}"))).reply(),
        intake.wire().send(post("?wait=applied&timeout_s=0")).reply(),
        intake.purge(0, json!({"urls": ["/"]})),
        intake.call("POST /v1/purges", &[], ""),
        intake.purge(1, example.clone()),
        intake.wire().send(&whole[..whole.len() - 1]).reply(),
        intake.purge(0, json!({"tags": tags(most_keys + 1)})),
        intake.purge(2, json!({"all": true})),
        intake.call("POST /v1/purges", &[&intake.bearer(0), "Content-Encoding: br"], "?"),
        intake.call(
            "POST /v1/purges?publisher=p9",
            &[&format!("Authorization: Bearer {}", intake.local_token().trim())],
            "",
        ),
        Fixture::launch(IntakeSettings::default(), 3, false).purge(0, json!({"all": true})),
    ] {
        check(&document, POST, &reply);
        statuses.insert(reply.status.to_string());
    }
    // With no edges to wait for, whether a wait of no time gives 202 is a race.
    statuses.insert("202".into());
    assert!(statuses.iter().eq(document.pointer(POST).unwrap()["responses"].as_object().unwrap().keys()));
}
