//! A URL that ends in `*` purges every URL that begins so, and the reply owns up to any more.

use larkspur_keys::Url;
use serde_json::{Value, json};

use crate::fixture::Fixture;
use crate::wire::{Reply, request};

/// The same wildcard in each API that has patterns.
fn requests(intake: &Fixture, target: &str) -> [Vec<u8>; 5] {
    let (key, url) = (format!("Fastly-Key: {}", intake.tokens[0]), format!("https://p0.example{target}"));
    let headers = [&intake.bearer(0), &key, "Host: p0.example"];
    [
        request("POST /v1/purges", &headers, json!({"urls": [url]}).to_string()),
        request("POST /v1/purges/lines", &headers, json!({"urls": [url]}).to_string()),
        request("POST /client/v4/zones/p0/purge_cache", &headers, json!({"files": [url]}).to_string()),
        request(format!("POST /purge/p0.example{target}"), &headers, ""),
        request(format!("PURGE {target}"), &headers, ""),
    ]
}

fn widened_to(reply: &Reply) -> Value {
    match reply.headers.get("larkspur-widened-to") {
        Some(header) => serde_json::from_str(header).unwrap(),
        None => reply.json()["widened_to"].clone(),
    }
}

#[test]
fn a_wildcard_misses_no_url_that_begins_with_its_stem() {
    const PARTS: [&str; 22] = [
        "/", "/", "/", "a", "a", "ab", "hero.jpg", "product-", "12", "3", "_", ".x", "é", "%C3%A9", "%20",
        "%2F", "%3F", "%25", "+", "(1)", ";v", "~",
    ];
    const QUERIES: [&str; 6] = ["", "", "", "?a", "?b=1&a=2", "?_rsc=1"];
    let (intake, mut random) = (Fixture::start(), fastrand::Rng::with_seed(1));
    let (keys, mut matches, mut accepted) = (intake.keys(0), 0, 0);
    let ending = |random: &mut fastrand::Rng| {
        let path: String = (0..random.usize(..7)).map(|_| random.choice(PARTS).unwrap()).collect();
        path + random.choice(QUERIES).unwrap()
    };
    for round in 0..400 {
        let page = format!("/{}", ending(&mut random));
        // It may end anywhere, even inside an escape or a query.
        let stem = &page[..page.ceil_char_boundary(random.usize(1..=page.len()))];
        let before = intake.saved().len();
        let reply = intake.wire().send(&requests(&intake, &format!("{stem}*"))[round % 5]).reply();
        let purged = Vec::from_iter(intake.saved()[before..].iter().map(|purge| purge.fingerprint()));
        // It may be two addresses.
        if purged.is_empty() && stem.contains(';') {
            continue;
        }
        accepted += 1;
        let near = (0..200).map(|_| {
            let kept = if random.bool() {
                stem.len()
            } else {
                page.ceil_char_boundary(random.usize(1..=page.len()))
            };
            format!("{}{}", &page[..kept], ending(&mut random))
        });
        for other in Vec::from_iter(near).iter().chain([&page]) {
            let url = Url::parse(format!("p0.example{other}")).unwrap();
            // No server sees a path's dot segments.
            if other.starts_with(stem) && !other.split(['/', '?']).any(|name| name == "." || name == "..") {
                assert!(
                    keys.implicit(&url).any(|key| purged.contains(&key)),
                    "{stem}* misses {other}: {reply:?}"
                );
                matches += 1;
            }
        }
    }
    assert!(accepted > 390 && matches > 30_000, "{accepted} wildcards matched {matches} pages");
}

#[test]
fn the_reply_says_what_a_pattern_was_widened_to() {
    let intake = Fixture::start();
    let (deep, deepest) = ("/a".repeat(40) + "*", format!("https://p0.example{}/*", "/a".repeat(31)));
    for (target, wanted) in [
        ("/blog*", json!(["https://p0.example/*"])),
        ("/c++/intro*", json!(["https://p0.example/c%2B%2B/*"])),
        ("/img/hero.jpg*", json!(["https://p0.example/img/*"])),
        ("/img/*.jpg", json!(["https://p0.example/img/*"])),
        ("/img/*/thumbs/*", json!(["https://p0.example/img/*"])),
        ("/img/:size/*", json!(["https://p0.example/img/*"])),
        ("/img/*.jpg?*", json!(["https://p0.example/img/*"])),
        ("/hat?size=*", json!(["https://p0.example/hat?*"])),
        (&deep, json!([deepest])),
        ("/*", Value::Null),
        ("/img/.*", Value::Null),
        ("/hat?*", Value::Null),
        ("/hat%2A", Value::Null),
    ] {
        for request in requests(&intake, target) {
            let reply = intake.wire().send(request).reply().expect(200, "id");
            assert_eq!(widened_to(&reply), wanted, "{target}: {reply:?}");
        }
    }
    for (prefix, wanted) in
        [("/img/*/thumbs", json!(["https://p0.example/img/*"])), ("/img/a,b", Value::Null)]
    {
        let body = json!({"prefixes": [format!("p0.example{prefix}")]}).to_string();
        assert_eq!(
            widened_to(&intake.call("POST /v1/purges", &[&intake.bearer(0)], body)),
            wanted,
            "{prefix}"
        );
    }
    let both = json!({"urls": ["p0.example/a*", "p0.example/b*"]}).to_string();
    let waited = intake.call("POST /v1/purges?wait=applied&timeout_s=0", &[&intake.bearer(0)], both);
    assert_eq!(widened_to(&waited), json!(["https://p0.example/*"]));
}

#[test]
fn a_wildcard_reaches_a_page_whose_path_ends_in_a_space() {
    let intake = Fixture::start();
    let (keys, bearer) = (intake.keys(0), intake.bearer(0));
    let purge =
        |field: &str, key: &str| request("POST /v1/purges", &[&bearer], json!({field: [key]}).to_string());
    let ban = |pattern| request("BAN /", &[&bearer, "Host: p0.example", &format!("X-Url: {pattern}")], "");
    for (request, target) in [
        (purge("urls", "p0.example/a ?*"), "/a%20"),
        (purge("urls", "p0.example/a ?*"), "/a%20?b=1"),
        (purge("urls", "p0.example/f/a  ?b=*"), "/f/a%20%20?b=1"),
        (purge("urls", "p0.example/f/ ?b=1*"), "/f/%20?b=12"),
        (purge("prefixes", "p0.example/a ?*"), "/a%20?b=1"),
        (ban("^/a $"), "/a%20"),
        (ban(r"^/a (\?.*)?$"), "/a%20?b=1"),
    ] {
        let before = intake.saved().len();
        let reply = intake.wire().send(&request).reply();
        let purged = Vec::from_iter(intake.saved()[before..].iter().map(|purge| purge.fingerprint()));
        let url = Url::parse(format!("p0.example{target}")).unwrap();
        assert!(keys.implicit(&url).any(|key| purged.contains(&key)), "{target} is missed: {reply:?}");
    }
}

#[test]
#[should_panic(expected = "it got 200 and missed")]
fn known_issue_a_variable_with_an_unusual_name_inside_a_word_is_taken_for_text() {
    let intake = Fixture::start();
    let body = json!({"urls": ["p0.example/blog/post$foo"]}).to_string();
    let reply = intake.call("POST /v1/purges", &[&intake.bearer(0)], body);
    let purged = Vec::from_iter(intake.saved().iter().map(|purge| purge.fingerprint()));
    let meant = Url::parse("p0.example/blog/post17").unwrap();
    let is_purged = intake.keys(0).implicit(&meant).any(|key| purged.contains(&key));
    assert!(reply.status == 400 || is_purged, "it got {} and missed", reply.status);
}

#[test]
fn a_wildcard_may_follow_a_hash_in_a_name() {
    let intake = Fixture::start();
    let purge = |field: &str, key: &str| {
        request("POST /v1/purges", &[&intake.bearer(0)], json!({field: [key]}).to_string())
    };
    for (url, wanted) in [
        ("p0.example/f/part#2.pdf*", ["url:p0.example/f/part", "prefix:p0.example/f"]),
        ("p0.example/f/Track # 1.mp3*", ["url:p0.example/f/Track", "prefix:p0.example/f"]),
        ("p0.example/C#/intro*", ["url:p0.example/C", "prefix:p0.example/C%23"]),
    ] {
        intake.assert_purges(&purge("urls", url), &wanted);
    }
    assert_eq!(intake.wire().send(purge("prefixes", "p0.example/C#/*")).reply().status, 400);
}

#[test]
fn a_regular_expression_may_end_in_a_wildcard_too() {
    let intake = Fixture::start();
    for (start, header, wanted) in [
        ("PURGE /news.*", "X-Purge-Method: regex", &["prefix:p0.example"][..]),
        ("PURGE /news.+", "X-Purge-Method: regex", &["prefix:p0.example"]),
        ("BAN /img/hero*", "Accept: */*", &["prefix:p0.example/img"]),
        ("BAN /a_(b)/c*", "Accept: */*", &["prefix:p0.example/a_(b)", "prefix:p0.example/a_b"]),
        ("PURGE /a_(b)/c.*", "X-Purge-Method: regex", &["prefix:p0.example/a_(b)", "prefix:p0.example/a_b"]),
        ("BAN /", "X-Url: ^/(a|b)/c.*", &["prefix:p0.example/a", "prefix:p0.example/b"]),
        (
            "PURGE /blog/?.*",
            "X-Purge-Method: regex",
            &[
                "prefix:p0.example",
                "prefix:p0.example/blog",
                "url:p0.example/blog/",
                "queries:p0.example/blog/",
            ],
        ),
    ] {
        intake.assert_purges(&request(start, &[&intake.bearer(0), "Host: p0.example", header], ""), wanted);
    }
}
