use larkspur_intake::IntakeSettings;
use larkspur_keys::{Host, Prefix};
use larkspur_types::Purge;
use serde_json::json;

use crate::fixture::{Fixture, eventually, hard, tags};
use crate::wire::{Reply, request};

fn fastly(intake: &Fixture, start: impl AsRef<[u8]>, headers: &[&str], body: &str) -> Reply {
    let key = format!("Fastly-Key: {}", intake.tokens[0]);
    intake.call(start, &[headers, &[&key]].concat(), body)
}

fn cloudflare(intake: &Fixture, path: &str, body: serde_json::Value) -> Reply {
    intake.call(format!("POST /client/v4/zones/{path}"), &[&intake.bearer(0)], body.to_string())
}

#[test]
fn a_fastly_url_is_taken_from_the_raw_target() {
    let intake = Fixture::start();
    let cases: [(&[u8], &str); 8] = [
        (b"p0.example/a+b/c", "p0.example/a+b/c"),
        (b"https://p0.example/a?x=1%2B2&y=/z", "p0.example/a?x=1%2B2&y=/z"),
        (b"p0.example/caf\xe9", "p0.example/café"),
        (b"p0.example/caf\xc3\xa9", "p0.example/café"),
        (b"b\xfccher.example/", "bücher.example/"),
        (b"p0.example/a<b>?q={\"b\"}&c=1", "p0.example/a%3Cb%3E?q=%7B%22b%22%7D&c=1"),
        (b"p0.example/a%2Fb", "p0.example/a%2Fb"),
        (b"https%3A%2F%2Fp0.example%2Fa%252Fb", "p0.example/a%2Fb"),
    ];
    for (sent, _) in cases {
        let reply = fastly(&intake, [b"POST /purge/", sent].concat(), &[], "");
        assert_eq!(reply.json(), json!({"status": "ok", "id": reply.headers["larkspur-purge-id"]}));
    }
    let mut wanted = Vec::from(cases.map(|(_, url)| url));
    wanted.insert(1, "p0.example/a%20b/c");
    assert_eq!(intake.saved(), hard(wanted.into_iter().map(|url| intake.url(0, url))));
}

#[test]
fn a_fastly_tag_in_the_path_is_purged_both_as_sent_and_unescaped() {
    let intake = Fixture::start();
    for tag in [&b"a/b+c?d#e"[..], b"caf\xe9", b"x%20y"] {
        fastly(&intake, [b"POST /service/p0/purge/", tag].concat(), &[], "").expect(200, "ok");
    }
    let wanted = ["a/b+c?d#e", "a/b+c", r"a\b+c", "café", "x%20y", "x", "y"];
    assert_eq!(intake.saved(), hard(wanted.map(|tag| intake.tag(0, tag))));
}

#[test]
fn a_fastly_batch_comes_in_the_header_or_the_body() {
    let intake = Fixture::start();
    let header = &["Content-Type: application/json", "Surrogate-Key: A  b"][..];
    for (headers, body) in
        [(header, ""), (header, "null"), (header, "{}"), (&[], r#"{"surrogate_keys":["A","b"]}"#)]
    {
        let reply = fastly(&intake, "POST /service/p0/purge", headers, body);
        let id = &reply.headers["larkspur-purge-id"];
        assert_eq!(reply.json(), json!({"A": id, "b": id}));
    }
    assert_eq!(intake.saved(), hard([intake.tag(0, "a"), intake.tag(0, "b")]).repeat(4));
}

#[test]
fn the_soft_header_counts_whatever_its_value_but_not_for_purge_all() {
    let intake = Fixture::start();
    let headers = ["Fastly-Purge-Environment: production", "Fastly-Soft-Purge: 1"];
    let reply = fastly(&intake, "POST /service/p0/purge_all", &headers, "");
    assert_eq!(reply.json(), json!({"status": "ok"}));
    fastly(&intake, "POST /service/p0/purge/t", &["Fastly-Soft-Purge: 0"], "").expect(200, "ok");
    assert_eq!(
        intake.saved(),
        [Purge::new(intake.keys(0).everything(), false), Purge::new(intake.tag(0, "t"), true)]
    );
}

#[test]
fn fastly_refusals_purge_nothing() {
    let intake = Fixture::start();
    let too_many = format!("Surrogate-Key: {}", tags(257).join(" "));
    for start in
        ["POST /purge/p0.example/", "POST /service/p0/purge/t", "POST /service/p0/purge_all", "PURGE /"]
    {
        let headers = ["Host: p0.example", "Fastly-Purge-Environment: staging"];
        fastly(&intake, start, &headers, "").expect(400, "production was left alone");
    }
    fastly(&intake, "POST /service/p0/purge", &[&too_many], "").expect(413, "256");
    fastly(&intake, "POST /service/p0/purge", &[], "null").expect(400, "nothing to purge");
    fastly(&intake, "POST /service/p0/purge/", &[], "").expect(400, "empty");
    fastly(&intake, "POST /service/p1/purge_all", &[], "").expect(403, "service ID");
    fastly(&intake, "GET /service/p0/purge_all", &[], "").expect(405, "POST");
    fastly(&intake, "POST /purge/p1.example/", &[], "").expect(403, "detail");
    fastly(&intake, "POST /purge//path", &[], "").expect(400, "no host");
    intake.call("POST /service/p0/purge_all", &[], "").expect(401, "Fastly-Key");
    intake.assert_nothing_was_purged();
}

#[test]
fn cloudflare_takes_each_kind_of_key() {
    let intake = Fixture::start();
    let files = json!({"files": ["https://p0.example/a", {"url": "https://p0.example/b", "headers": {"Origin": "x"}}]});
    let others = [
        json!({"hosts": ["p0.example"]}),
        json!({"prefixes": ["p0.example/a/"]}),
        json!({"purge_everything": true}),
    ];
    for body in [files].into_iter().chain(others) {
        let reply = cloudflare(&intake, "p0/purge_cache", body);
        let id = &reply.headers["larkspur-purge-id"];
        assert_eq!(
            reply.json(),
            json!({"success": true, "errors": [], "messages": [], "result": {"id": id}})
        );
    }
    cloudflare(&intake, "p0/invalidate_cache", json!({"tags": ["News"]})).expect(200, "true");
    let keys = intake.keys(0);
    let mut wanted = hard([
        intake.url(0, "p0.example/a"),
        intake.url(0, "p0.example/b"),
        keys.host(&Host::parse("p0.example").unwrap()),
        keys.prefix(&Prefix::parse("p0.example/a").unwrap()),
        keys.everything(),
    ]);
    wanted.push(Purge::new(intake.tag(0, "news"), true));
    assert_eq!(intake.saved(), wanted);
}

#[test]
fn a_cloudflare_prefix_purges_its_whole_segments_and_nothing_above_them() {
    let intake = Fixture::start();
    let prefixes = ["p0.example/test-page", "p0.example/img/hero", "p0.example/whole/*"];
    cloudflare(&intake, "p0/purge_cache", json!({"prefixes": prefixes})).expect(200, "true");
    let key = |path| intake.keys(0).prefix(&Prefix::parse(format!("p0.example{path}")).unwrap());
    assert_eq!(intake.saved(), hard(["/test-page", "/img/hero", "/whole"].map(key)));
}

#[test]
fn a_cloudflare_refusal_has_an_error_status() {
    let intake = Fixture::start();
    for (path, body, status, code, words) in [
        ("p0/purge_cache", json!({"tags": tags(501)}), 413, 1094, "500"),
        ("p0/purge_cache", json!({"purge_everything": false}), 400, 1012, "nothing to purge"),
        ("p0/purge_cache", json!({"files": [{"headers": {}}]}), 400, 1012, "object with a url"),
        ("p0/purge_cache", json!({"files": ["/a"]}), 400, 1015, "no host"),
        ("p0/purge_cache", json!({"files": ["p0.example/a", "p1.example/a"]}), 403, 10000, "p1.example"),
        ("p1/purge_cache", json!({"purge_everything": true}), 403, 10000, "zone"),
        ("p0/environments/staging/purge_cache", json!({"purge_everything": true}), 404, 7000, "purge_cache"),
    ] {
        let reply = cloudflare(&intake, path, body).expect(status, words).json();
        assert_eq!((&reply["success"], &reply["errors"][0]["code"]), (&json!(false), &json!(code)));
    }
    intake.assert_nothing_was_purged();
}

#[test]
fn purge_needs_a_token_or_the_publishers_leave() {
    let intake = Fixture::start();
    for host in ["Host: p0.example", "Host: p2.example"] {
        intake.call("PURGE /a", &[host, "X-Forwarded-For: 192.0.2.1"], "").expect(403, "purge_from");
    }
    intake.call("PURGE /a", &["Host: nobody.example"], "").expect(403, "not one of p1's");
    let forged = ["Host: p0.example", "Larkspur-Sender: 192.0.2.1 0123456789abcdef"];
    intake.call("PURGE /a", &forged, "").expect(403, "not from an edge");
    intake.call("PURGE /a", &[], "").expect(400, "no host");
    intake.call("PURGE /a", &["Host: p1.example", "Authorization: Bearer wrong"], "").expect(401, "wrong");
    fastly(&intake, "PURGE /a", &["Host: p1.example"], "").expect(403, "not one of p0's");

    fastly(&intake, "PURGE /a?b=1", &["Host: P0.example:8080"], "").expect(200, "ok");
    intake.call("PURGE http://p0.example/c", &[&intake.bearer(0)], "").expect(200, "ok");
    intake.call("PURGE /v1/purges", &["Host: p1.example"], "").expect(200, "ok");
    intake.call("PURGE /", &["Host: p1.example", "xkey: t"], "").expect(200, "ok");
    let wanted = [
        intake.url(0, "p0.example/a?b=1"),
        intake.url(0, "p0.example/c"),
        intake.url(1, "p1.example/v1/purges"),
        intake.tag(1, "t"),
    ];
    assert_eq!(intake.saved(), hard(wanted));
}

#[test]
fn a_path_sent_to_one_of_the_intakes_names_is_on_every_host() {
    let intake = Fixture::launch(
        IntakeSettings { names: vec!["Intake.example".into()], ..IntakeSettings::default() },
        1,
        false,
    );
    intake.approve();
    eventually("it is ready", || intake.call("GET /readyz", &[], "").status == 200);
    for host in ["Host: intake.example:7402", "Host: [::1]", "Host: localhost"] {
        let request = request("PURGE /a", &[host, &intake.bearer(0)], "");
        intake.assert_purges(&request, &["url:p0.example/a", "url:bücher.example/a"]);
    }
}

#[test]
fn the_public_port_says_why_an_intake_is_not_ready() {
    Fixture::launch(IntakeSettings::default(), 3, false)
        .call("GET /readyz", &[], "")
        .expect(503, "too few intakes");
}

#[test]
fn a_look_up_shows_only_the_tokens_own_publisher() {
    let intake = Fixture::start();
    let get = |path: &str| intake.call(format!("GET /client/v4/{path}"), &[&intake.bearer(0)], "");
    assert_eq!(get("zones?name=p1.example").json()["result"], json!([]));
    assert_eq!(get("zones?name=B%C3%BCcher.example").json()["result"][0]["id"], "p0");
    get("zones?name=*").expect(400, "zone");
    for path in ["zones/p1", "zones/p1/pagerules", "zones/p1/settings/always_use_https"] {
        get(path).expect(403, "zone");
    }
    get("zones/p0/purge_cache").expect(405, "POST");
    get("zones/p0/dns_records").expect(404, "look-ups");
    intake.call("DELETE /client/v4/zones/p0", &[&intake.bearer(0)], "").expect(405, "GET");
    intake.call("GET /client/v4/user/tokens/verify", &["X-Auth-Key: no"], "").expect(401, "wrong");

    fastly(&intake, "GET /service/p1", &[], "").expect(403, "service ID");
    fastly(&intake, "GET /service/search?name=p1", &[], "").expect(404, "name");
    fastly(&intake, "POST /service/p0", &[], "").expect(405, "GET");
    fastly(&intake, "PUT /service/p0/version/1/clone", &[], "").expect(404, "only its details");
    intake.call("GET /tokens/self", &[], "").expect(401, "Fastly-Key");
    intake.assert_nothing_was_purged();
}

#[test]
fn zones_come_in_pages() {
    let intake = Fixture::start();
    let get = |query: &str| intake.call(format!("GET /client/v4/zones{query}"), &[&intake.bearer(0)], "");
    let all = get("").json();
    assert_eq!(
        all["result_info"],
        json!({"page": 1, "per_page": 20, "count": 2, "total_count": 2, "total_pages": 1})
    );
    let second = get("?per_page=1&page=2").json();
    assert_eq!(second["result"], json!([all["result"][1]]));
    assert_eq!(
        second["result_info"],
        json!({"page": 2, "per_page": 1, "count": 1, "total_count": 2, "total_pages": 2})
    );
    let beyond = get("?page=2").json();
    assert_eq!((&beyond["result"], &beyond["result_info"]["total_count"]), (&json!([]), &json!(2)));
    get("?page=0").expect(400, "page must be");
    get("?per_page=many").expect(400, "per_page must be");
}

#[test]
fn fastly_ignores_a_stray_query_unless_it_asks_for_a_wait() {
    let intake = Fixture::start();
    for (path, headers) in [("purge_all", &[][..]), ("purge", &["Surrogate-Key: a"])] {
        fastly(&intake, format!("POST /service/p0/{path}?wait=applied"), headers, "").expect(400, "wait");
        fastly(&intake, format!("POST /service/p0/{path}?_=17"), headers, "").expect(200, "");
    }
    assert_eq!(intake.saved(), hard([intake.keys(0).everything(), intake.tag(0, "a")]));
}
