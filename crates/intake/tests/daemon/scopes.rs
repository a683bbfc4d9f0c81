//! A token's scope and expiry hold in every API, and in all that it is shown.

use larkspur_history::wall_ms;
use larkspur_service::new_token;
use serde_json::{Value, json};

use crate::fixture::{Fixture, eventually, hard, issue_token};
use crate::wire::{Reply, request};

/// One of p0's.
struct Holder(String);

impl Holder {
    fn new(intake: &mut Fixture, mut terms: Value) -> Self {
        let (token, hash) = new_token();
        terms["hash"] = json!(hash);
        intake.publishers[0].tokens.push(serde_json::from_value(terms).unwrap());
        intake.push_publishers();
        Self(token)
    }

    fn request(&self, start: &str, headers: &[&str], body: &str) -> Vec<u8> {
        let (bearer, key) = (format!("Authorization: Bearer {}", self.0), format!("Fastly-Key: {}", self.0));
        request(start, &[headers, &[&bearer, &key, "Host: p0.example"]].concat(), body)
    }

    fn call(&self, intake: &Fixture, start: &str, body: &str) -> Reply {
        intake.wire().send(self.request(start, &[], body)).reply()
    }

    fn purge(&self, intake: &Fixture, body: Value) -> Reply {
        self.call(intake, NATIVE, &body.to_string())
    }
}

const NATIVE: &str = "POST /v1/purges";
const CLOUDFLARE: &str = "POST /client/v4/zones/p0/purge_cache";

#[test]
fn each_kind_of_purge_takes_that_kind_in_every_api() {
    let requests: [(&str, &str, &[&str], &str); 24] = [
        ("urls", NATIVE, &[], r#"{"urls": ["p0.example/a", "p0.example/a?*"]}"#),
        ("urls", CLOUDFLARE, &[], r#"{"files": ["p0.example/a"]}"#),
        ("urls", "POST /purge/p0.example/a", &[], ""),
        ("urls", "PURGE /a", &[], ""),
        ("tags", NATIVE, &[], r#"{"tags": ["a"]}"#),
        ("tags", CLOUDFLARE, &[], r#"{"tags": ["a"]}"#),
        ("tags", "POST /service/p0/purge/a", &[], ""),
        ("tags", "POST /service/p0/purge", &["Surrogate-Key: a b"], ""),
        ("tags", "BAN /", &["X-Magento-Tags-Pattern: ((^|,)a(,|$))"], ""),
        ("prefixes", NATIVE, &[], r#"{"prefixes": ["p0.example/a"]}"#),
        ("prefixes", NATIVE, &[], r#"{"urls": ["p0.example/a/*.jpg"]}"#),
        ("prefixes", CLOUDFLARE, &[], r#"{"files": ["p0.example/a/*"]}"#),
        ("prefixes", "POST /purge/p0.example/a/*", &[], ""),
        ("prefixes", "PURGE /a/.*", &["X-Purge-Method: regex"], ""),
        ("hosts", NATIVE, &[], r#"{"hosts": ["p0.example"]}"#),
        ("hosts", NATIVE, &[], r#"{"prefixes": ["p0.example/a/.."]}"#),
        ("hosts", CLOUDFLARE, &[], r#"{"prefixes": ["p0.example//"]}"#),
        ("hosts", "POST /purge/p0.example/*", &[], ""),
        ("hosts", "PURGE /.*", &[], ""),
        ("all", NATIVE, &[], r#"{"all": true}"#),
        ("all", CLOUDFLARE, &[], r#"{"purge_everything": true}"#),
        ("all", "POST /service/p0/purge_all", &[], ""),
        ("all", "BAN /", &[], ""),
        ("all", "PURGE /", &["X-Magento-Tags-Pattern: .*"], ""),
    ];
    let mut intake = Fixture::start();
    for held in ["urls", "tags", "prefixes", "hosts", "all"] {
        let holder = Holder::new(&mut intake, json!({"kinds": [held]}));
        for (needed, start, headers, body) in requests {
            let before = intake.saved().len();
            let reply = intake.wire().send(holder.request(start, headers, body)).reply();
            let wanted = if held == needed { (200, true) } else { (403, false) };
            assert_eq!(
                (reply.status, intake.saved().len() > before),
                wanted,
                "{held}: {start} {body}: {reply:?}"
            );
        }
    }
}

#[test]
fn no_spelling_or_reading_leads_out_of_a_prefix() {
    let mut intake = Fixture::start();
    let holder = Holder::new(&mut intake, json!({"prefixes": ["p0.example/blog"]}));
    for url in [
        "p0.example/",
        "p0.example/blogs",
        "p0.example/Blog/a",
        "p0.example/blog%2Fa",
        "p0.example/blog%3Fa",
        "p0.example/?/blog",
        "p0.example/blog/../shop",
        "p0.example/blog/%2e%2E/shop",
        "p0.example/blog/&#46;&#46;/shop",
        r"p0.example/blog/\u002e\u002e/shop",
        "p0.example/blog/../*",
        "p0.example/blog*",
        "p0.example/blog/../blog*",
        "p0.example/blog/..,",
        "p0.example/blog/a /shop",
        "p0.example/blog/a,p0.example/shop",
        "https://p0.example/blog/ahttps://p0.example/shop",
        "bücher.example/blog",
    ] {
        holder
            .purge(&intake, json!({"urls": ["p0.example/blog/a", url]}))
            .expect(403, "outside this token's scope");
    }
    for body in [json!({"tags": ["p0.example/blog"]}), json!({"hosts": ["p0.example"]}), json!({"all": true})]
    {
        holder.purge(&intake, body).expect(403, "scope");
    }
    holder
        .call(&intake, "POST /v1/purges/lines", r#"{"urls": ["p0.example/shop"]}"#)
        .expect(200, "forbidden");
    // Past the first MiB, a request's text is not kept.
    let mut long = vec![format!("p0.example/blog/{}", "a".repeat(1000)); 2000];
    long.push("p0.example/shop".into());
    holder.purge(&intake, json!({"urls": long})).expect(403, "p0.example/shop");
    intake.assert_nothing_was_purged();

    let urls = [
        "P0.example:443/%62log",
        "p0.example/shop/../blog/a?b",
        "p0.example/blog?amp#top",
        "p0.example/blog/*",
        "p0.example/blog/a*",
        "p0.example/blog/a,b.example/c",
    ];
    holder.purge(&intake, json!({"urls": urls})).expect(200, "id");
    let tagger =
        Holder::new(&mut intake, json!({"prefixes": ["p0.example/blog"], "kinds": ["urls", "tags"]}));
    tagger.purge(&intake, json!({"tags": ["a"]})).expect(200, "id");
}

#[test]
fn a_scope_has_a_hosts_www_twin_only_if_the_two_are_one_site() {
    let mut intake = Fixture::start();
    intake.publishers[0].hosts.push("www.p0.example".into());
    let holder = Holder::new(&mut intake, json!({"prefixes": ["p0.example/blog"]}));
    holder.purge(&intake, json!({"urls": ["www.p0.example/blog/a"]})).expect(403, "scope");
    intake.publishers[0].www_alias = true;
    intake.push_publishers();
    holder.purge(&intake, json!({"urls": ["www.p0.example/shop"]})).expect(403, "scope");
    holder.purge(&intake, json!({"urls": ["www.p0.example/blog/a"]})).expect(200, "id");
    assert_eq!(
        intake.saved(),
        hard(["www.p0.example/blog/a", "p0.example/blog/a"].map(|url| intake.url(0, url)))
    );
}

#[test]
fn a_token_is_shown_only_what_it_could_purge_and_what_covers_its_pages() {
    let mut intake = Fixture::start();
    let holder = Holder::new(&mut intake, json!({"prefixes": ["p0.example/blog"]}));
    let get = |rest: &str| holder.call(&intake, &format!("GET /v1/{rest}"), "");
    let host = intake.purge(0, json!({"hosts": ["p0.example"], "tags": ["secret"]})).id();
    let foreign = intake.purge(0, json!({"urls": ["p0.example/BLOG/a?secret=1"], "tags": ["secret"]})).id();
    let mixed =
        intake.purge(0, json!({"urls": ["p0.example/secret", "p0.example/blog/a"], "reason": "secret"})).id();
    let ids = |listing: &Value| {
        Vec::from_iter(listing["purges"].as_array().unwrap().iter().map(|it| it["id"].clone()))
    };
    eventually("the history has them", || {
        ids(&intake.call("GET /v1/purges?since=1h", &[&intake.bearer(0)], "").json()).len() == 3
    });

    assert_eq!(ids(&get("purges?since=1h").json()), [&*mixed]);
    assert_eq!(ids(&get("purges?url=p0.example/blog/a").json()), [&*mixed, &host]);
    assert_eq!(ids(&get("explain?url=p0.example/blog/a").json()["history"]), [&*mixed, &host]);
    for rest in [
        "purges?since=1h",
        "purges?url=p0.example/blog/a",
        "explain?url=p0.example/blog/a",
        &format!("purges?id={mixed}"),
        &format!("purges/{mixed}"),
    ] {
        let reply = get(rest).expect(200, "p0.example/blog/a");
        assert!(!reply.text.contains("secret"), "{rest}: {reply:?}");
    }
    for rest in [
        "purges?url=p0.example/secret",
        "purges?url=p0.example/blog/a&tag=secret",
        "explain?url=p0.example/blog/../secret",
        &format!("purges?id={foreign}"),
        &format!("purges/{foreign}"),
    ] {
        get(rest).expect(403, "scope");
    }
}

#[test]
fn a_token_reads_a_reason_only_if_it_could_have_sent_the_whole_purge() {
    let mut intake = Fixture::start();
    let holder = Holder::new(&mut intake, json!({"prefixes": ["p0.example/blog"]}));
    // The history keeps no text past the first MiB, where this one leaves the scope.
    let mut long = vec![format!("p0.example/blog/{}", "a".repeat(1000)); 2000];
    (long[0], long[1999]) = ("p0.example/blog/a".into(), "p0.example/shop".into());
    for mut body in [json!({"all": true}), json!({"hosts": ["p0.example"]}), json!({"urls": long})] {
        body["reason"] = json!("secret");
        intake.purge(0, body).id();
    }
    intake.purge(0, json!({"prefixes": ["p0.example/blog"], "reason": "a typo"})).id();
    for question in ["purges", "explain"] {
        let reply = holder
            .call(&intake, &format!("GET /v1/{question}?url=p0.example/blog/a"), "")
            .expect(200, "a typo");
        assert!(reply.text.matches("token_id").count() == 4 && !reply.text.contains("secret"), "{reply:?}");
    }
}

#[test]
fn a_new_publisher_gets_no_receipt_of_a_former_one_with_its_id() {
    let mut intake = Fixture::start();
    let former = intake.purge(2, json!({"tags": ["a"]})).id();
    let mut publisher = intake.publishers.remove(2);
    intake.push_publishers();
    publisher.tokens.clear();
    intake.tokens[2] = issue_token(&mut publisher);
    intake.publishers.push(publisher);
    intake.push_publishers();
    let own = intake.purge(2, json!({"tags": ["a"]})).id();
    for (id, status) in [(former, 404), (own, 200)] {
        intake.call(format!("GET /v1/purges/{id}"), &[&intake.bearer(2)], "").expect(status, "");
    }
}

#[test]
fn a_token_expires_in_every_api_and_in_the_middle_of_a_request() {
    let mut intake = Fixture::start();
    let expires_at_ms = wall_ms() + 3000;
    let holder = Holder::new(&mut intake, json!({"expires_at_ms": expires_at_ms}));
    let whole = holder.request(NATIVE, &[], r#"{"all": true}"#);
    let begun = intake.wire().send(&whole[..whole.len() - 1]);
    eventually("it has expired", || wall_ms() >= expires_at_ms);
    assert!([401, 503].contains(&begun.send("}").reply().status));
    for start in [
        NATIVE,
        CLOUDFLARE,
        "POST /service/p0/purge_all",
        "PURGE /",
        "GET /v1/purges?since=1h",
        "GET /v1/purges/00",
        "GET /v1/explain?url=p0.example/",
        "GET /tokens/self",
        "GET /client/v4/user/tokens/verify",
    ] {
        holder.call(&intake, start, "").expect(401, "expired");
    }
    intake.assert_nothing_was_purged();
}

#[test]
fn the_vendors_look_ups_describe_the_token() {
    let mut intake = Fixture::start();
    let terms =
        json!({"label": "cms", "expires_at_ms": 4_102_444_800_000_u64, "prefixes": ["p0.example/blog"]});
    let holder = Holder::new(&mut intake, terms);
    let token = holder.call(&intake, "GET /tokens/self", "").json();
    let wanted = json!({"id": token["id"], "name": "cms", "services": ["p0"], "scope": "purge_select", "scopes": ["purge_select"],
        "expires_at": "2100-01-01T00:00:00Z", "larkspur_scope": {"kinds": null, "prefixes": ["p0.example/blog"]}});
    assert_eq!(token, wanted);
    holder
        .call(&intake, "GET /client/v4/user/tokens/verify", "")
        .expect(200, r#""expires_on":"2100-01-01T00:00:00Z""#);
    let holder = Holder::new(&mut intake, json!({"kinds": ["all"]}));
    assert_eq!(holder.call(&intake, "GET /tokens/self", "").json()["scopes"], json!(["purge_all"]));
}

#[test]
fn an_operator_purges_for_any_publisher_if_its_role_allows() {
    let intake = Fixture::start();
    let [reader, manager] = ["read_only", "manager"].map(|role| {
        let local = Holder(intake.local_token().trim().into());
        let made = local.call(&intake, "POST /v1/operators", &json!({"role": role}).to_string());
        Holder(made.json()["token"].as_str().expect(&made.text).into())
    });
    let body = r#"{"urls": ["p2.example/a"]}"#;
    for path in ["purges", "purges/lines"] {
        reader.call(&intake, &format!("POST /v1/{path}?publisher=p2"), body).expect(403, "manager");
        Holder(intake.tokens[0].clone())
            .call(&intake, &format!("POST /v1/{path}?publisher=p2"), body)
            .expect(403, "p0");
    }
    manager.call(&intake, NATIVE, body).expect(400, "?publisher=");
    manager.call(&intake, "POST /v1/purges?publisher=p9", body).expect(404, "no such publisher");
    manager.call(&intake, "POST /v1/purges?publisher=p1", body).expect(403, "not one of p1's");
    intake.assert_nothing_was_purged();

    // A publisher that is over its rate cannot hold up a takedown.
    intake.purge(2, json!({"tags": crate::fixture::tags(10_000)})).expect(200, "id");
    let id = manager.call(&intake, "POST /v1/purges?publisher=p2", body).id();
    assert_eq!(intake.saved().last(), hard([intake.url(2, "p2.example/a")]).last());
    reader.call(&intake, &format!("GET /v1/purges/{id}?publisher=p2"), "").expect(200, "p2.example/a");
}

#[test]
fn a_tokens_descendants_are_held_to_the_limits_that_a_file_gives_it_later() {
    let mut intake = Fixture::start();
    let id = |intake: &Fixture| intake.publishers[0].tokens.last().unwrap().hash.id();
    let maker = intake.publishers[0].tokens.len();
    Holder::new(&mut intake, json!({"label": "agency"}));
    let terms = json!({"parent": id(&intake), "prefixes": ["p0.example/blog/a", "p0.example/shop"]});
    let narrow = Holder::new(&mut intake, terms.clone());
    let terms = json!({"parent": terms["parent"]});
    let child = Holder::new(&mut intake, terms);
    let terms = json!({"parent": id(&intake)});
    let grandchild = Holder::new(&mut intake, terms);
    let limit = |intake: &mut Fixture, mut terms: Value| {
        terms["hash"] = json!(intake.publishers[0].tokens[maker].hash);
        intake.publishers[0].tokens[maker] = serde_json::from_value(terms).unwrap();
        intake.push_publishers();
    };
    let statuses = |intake: &Fixture, path: &str| {
        [&narrow, &child, &grandchild]
            .map(|it| it.purge(intake, json!({"urls": [format!("p0.example{path}")]})).status)
    };
    assert_eq!(statuses(&intake, "/shop/hat"), [200; 3]);
    limit(&mut intake, json!({"prefixes": ["p0.example/blog"]}));
    assert_eq!(statuses(&intake, "/shop/hat"), [403; 3]);
    assert_eq!(statuses(&intake, "/blog/a/b"), [200; 3]);
    assert_eq!(statuses(&intake, "/blog/b"), [403, 200, 200]);
    child.purge(&intake, json!({"all": true})).expect(403, "scope");
    child.call(&intake, "GET /v1/publishers/p0/tokens", "").expect(200, "p0.example/blog");
    child
        .call(&intake, "POST /v1/publishers/p0/tokens", r#"{"prefixes": ["p0.example/shop"]}"#)
        .expect(403, "wider");
    limit(&mut intake, json!({"expires_at_ms": 1}));
    assert_eq!(statuses(&intake, "/blog/a/b"), [401; 3]);
}

#[test]
fn a_guess_at_a_paths_spelling_gets_no_purge_within_the_scope_refused() {
    let mut intake = Fixture::start();
    let holder = Holder::new(&mut intake, json!({"prefixes": ["p0.example/c++"]}));
    holder.purge(&intake, json!({"urls": ["p0.example/c++/a", "p0.example/c++/b/*"]})).expect(200, "id");
    holder.purge(&intake, json!({"prefixes": ["p0.example/c++ # 2024 redesign"]})).expect(200, "id");
    assert_eq!(intake.saved().len(), 3);
}
