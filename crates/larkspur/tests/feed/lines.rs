//! What the lines say, and to whom.

use std::time::{Duration, Instant};

use reqwest::blocking::RequestBuilder;
use serde_json::{Value, json};

use crate::common::{client, eventually};
use crate::rig::{Network, THREE, field};

#[test]
fn each_purge_comes_once_with_all_its_keys_and_a_cursor_that_works_at_any_intake() {
    let network = Network::start(&THREE);
    network.purge("london", 0, json!({"tags": ["earlier"]}));
    let start = network.cursor("london");
    let many = Vec::from_iter((0..10_000).map(|page| format!("https://p0.example/{page}")));
    let bodies = [
        json!({"urls": ["https://p0.example/a,b"], "tags": ["t"], "prefixes": ["p0.example/blog"], "soft": true}),
        json!({"urls": many}),
        json!({"hosts": ["p0.example"], "all": true}),
    ];
    let ids = bodies.clone().map(|body| network.purge("london", 0, body));

    for city in THREE {
        let lines = network.lines_after(city, network.operator(), &start);
        assert_eq!(field(&lines, "id"), ids.each_ref());
        for (line, body) in lines.iter().zip(&bodies) {
            assert_eq!(line["publisher"], "p0");
            body.as_object().unwrap().iter().for_each(|(name, keys)| assert_eq!(line[name], *keys));
        }
        let rest = network.lines_after("paris", network.operator(), lines[0]["cursor"].as_str().unwrap());
        assert_eq!(field(&rest, "id"), ids.each_ref()[1..]);
    }
}

#[test]
fn a_url_comes_as_it_was_spelt_and_a_request_in_parts_comes_whole() {
    let network = Network::start(&THREE);
    let start = network.cursor("paris");
    network.purge("london", 0, json!({"urls": ["http://p0.example/list?b=%2C&a=1#top"]}));
    let aliased = json!({"hosts": ["p0.example", "www.p0.example"], "origin": network.cluster.origin, "www_alias": true});
    let put = || client().put(format!("{}/v1/publishers/p0", network.url("london"))).json(&aliased);
    eventually("each URL has a twin", || {
        put().bearer_auth(network.operator()).send().unwrap().status().is_success()
    });
    let urls = Vec::from_iter((0..7_000).map(|page| format!("https://p0.example/{page}")));
    network.purge("london", 0, json!({"urls": urls}));

    let lines = network.lines_after("paris", network.operator(), &start);
    let urls = |line: usize| lines[line]["urls"].as_array().unwrap();
    assert_eq!(urls(0)[..2], ["https://p0.example/list?b=%2C&a=1", "https://p0.example/list?a=1&b=,"]);
    assert!(lines.len() == 2 && urls(1).len() == 14_000, "{:?}", field(&lines, "cause"));
}

#[test]
fn a_token_sees_only_its_own_and_loses_the_feed_when_it_is_revoked() {
    let network = Network::start(&THREE);
    let scope = json!({"kinds": ["urls"], "prefixes": ["p0.example/blog"]});
    let scoped = network.post("london", "/v1/publishers/p0/tokens", network.operator(), &scope);
    let (start, token) = (network.cursor("london"), scoped["token"].as_str().unwrap());
    let urls = json!(["https://p0.example/blog/a", "https://p0.example/shop"]);
    let ids = [
        network.purge("london", 0, json!({"urls": urls, "tags": ["secret"]})),
        network.purge("london", 0, json!({"tags": ["secret"]})),
        network.purge("london", 1, json!({"tags": ["other"]})),
    ];

    assert_eq!(field(&network.lines_after("paris", network.token(0), &start), "id"), ids.each_ref()[..2]);
    let named = format!("{start}&publisher=p1");
    assert_eq!(field(&network.lines_after("paris", network.operator(), &named), "id"), [&ids[2]]);
    let [line] = &network.lines_after("paris", token, &start)[..] else { panic!("there is not one line") };
    assert_eq!([&line["id"], &line["urls"], &line["tags"]], [&ids[0], &json!([urls[0]]), &json!([])]);
    let later = network.cursor("london");
    network.purge("london", 0, json!({"prefixes": ["p0.example/shop"]}));
    let wider =
        [json!({"hosts": ["p0.example"]}), json!({"all": true})].map(|it| network.purge("london", 0, it));
    assert!(field(&network.lines_after("paris", token, &later), "id").ends_with(&wider.each_ref()));
    let damaged = format!("after={}", &start[1..]);
    for (token, query, status) in
        [("wrong", "", 401), (token, "publisher=p1", 403), (token, &damaged, 400), (token, "since=1", 400)]
    {
        assert_eq!(network.ask("paris", token, query).status(), status, "{query}");
    }

    let (feed, began) = (network.feed("paris", token, ""), Instant::now());
    let url = format!("{}/v1/publishers/p0/tokens/{}", network.url("london"), scoped["id"].as_str().unwrap());
    eventually("it is revoked", || {
        client().delete(&url).bearer_auth(network.operator()).send().unwrap().status() != 503
    });
    feed.for_each(|_| assert!(began.elapsed() < Duration::from_secs(60)));
    assert_eq!(network.ask("paris", token, "").status(), 401);
}

/// The next heartbeat ends the feed in any case, so each round sends its purge as soon as it can.
#[test]
fn a_feed_has_no_purge_from_after_its_token_was_revoked() {
    let network = Network::start(&["london", "paris", "amsterdam"]);
    for _ in 0..8 {
        let issued = network.post("london", "/v1/publishers/p0/tokens", network.operator(), &json!({}));
        let token = issued["token"].as_str().unwrap();
        let feed = network.feed("london", token, "");
        let url =
            format!("{}/v1/publishers/p0/tokens/{}", network.url("london"), issued["id"].as_str().unwrap());
        let revoke = || client().delete(&url).bearer_auth(network.operator()).send().unwrap().status() != 503;
        let id = std::thread::scope(|threads| {
            threads.spawn(|| eventually("it is revoked", revoke));
            eventually("it is refused", || network.ask("london", token, "after=damaged").status() == 401);
            network.purge("london", 0, json!({"tags": ["secret"]}))
        });
        let began = Instant::now();
        feed.for_each(|line| {
            assert!(line["id"] != id && began.elapsed() < Duration::from_secs(60), "{line}")
        });
    }
}

#[test]
fn a_purge_has_its_line_though_a_later_one_with_a_repeat_has_its_key() {
    let network = Network::start(&THREE);
    let start = network.cursor("paris");
    let ids = [json!({"tags": ["t"]}), json!({"tags": ["t"], "again_after_s": 600})]
        .map(|body| network.purge("london", 0, body));
    // Washington has had no follower, and so must fetch the records.
    assert_eq!(field(&network.lines_after("washington", network.operator(), &start), "id"), ids.each_ref());
}

#[test]
fn a_repeat_has_a_line_of_its_own_which_is_not_early() {
    let network = Network::start(&THREE);
    let (start, began) = (network.cursor("paris"), Instant::now());
    let tags = Vec::from_iter((0..300).map(|tag| format!("t{tag}")));
    let id = network.purge("london", 0, json!({"tags": tags, "again_after_s": 2}));
    let mut lines = Vec::new();
    eventually("the repeat comes", || {
        lines = network.lines_after("paris", network.token(0), &start);
        lines.len() > 1
    });
    assert!(began.elapsed() >= Duration::from_secs(2));
    assert_eq!(field(&lines, "repeat")[..2], [&Value::Null, &json!(true)]);
    assert!(lines.iter().all(|line| line["id"] == id && line["tags"] == json!(tags)), "{lines:?}");
}

#[test]
fn megabytes_of_urls_come_past_a_follower_that_reads_nothing_and_an_overlong_request_is_widened() {
    let network = Network::start(&THREE);
    let (start, _stuck) = (network.cursor("paris"), network.feed("paris", network.operator(), ""));
    let urls = |count| Vec::from_iter((0..count).map(|page| format!("https://p0.example/{page:0>1000}")));
    let mut ids = Vec::from_iter((0..12).map(|_| network.purge("london", 0, json!({"urls": urls(900)}))));
    ids.push(network.purge("london", 0, json!({"urls": urls(1100)})));

    // Washington has had no follower, and so must fetch the records.
    for city in ["paris", "washington"] {
        let mut lines = network.lines_after(city, network.token(0), &start);
        // A request that timed out was sent again.
        lines.retain(|line| line["flush"] == true || ids.contains(&line["id"]));
        assert_eq!(field(&lines, "id"), Vec::from_iter(&ids));
        assert!(lines[..12].iter().all(|line| line["urls"] == json!(urls(900)) && line["all"] == false));
        assert_eq!(lines[12]["all"], true);
    }
}

#[test]
fn a_publisher_that_is_added_again_gets_a_flush_for_its_former_purges_and_an_operator_gets_them() {
    let network = Network::start(&THREE);
    let start = network.cursor("london");
    let id = network.purge("london", 0, json!({"tags": ["secret"]}));
    let url = format!("{}/v1/publishers/p0", network.url("london"));
    let is_taken =
        |request: RequestBuilder| request.bearer_auth(network.operator()).send().unwrap().status() != 503;
    eventually("it is removed", || is_taken(client().delete(&url)));
    let publisher = json!({"hosts": ["p0.example"], "origin": network.cluster.origin});
    eventually("it is added", || is_taken(client().put(&url).json(&publisher)));
    let issued = network.post("london", "/v1/publishers/p0/tokens", network.operator(), &json!({}));

    let lines = network.lines_after("london", network.operator(), &format!("{start}&publisher=p0"));
    assert!(field(&lines, "id").contains(&&id), "{lines:?}");
    let lines = network.lines_after("london", issued["token"].as_str().unwrap(), &start);
    assert!(field(&lines, "flush").contains(&&json!(true)), "{lines:?}");
    assert!(!json!(lines).to_string().contains("secret"), "{lines:?}");
}

/// If each had its own place in the queue, the last follower would wait for minutes.
#[test]
fn one_publishers_stuck_followers_do_not_hold_up_anothers() {
    let network = Network::start(&THREE);
    let start = network.cursor("paris");
    // Far more batches of lines than a reply and its socket hold, at the pace of the publisher's rate limit.
    let body =
        json!({"urls": Vec::from_iter((0..9000).map(|page| format!("https://p0.example/{page:0>20}")))});
    let purge =
        || client().post(format!("{}/v1/purges", network.url("london"))).bearer_auth(network.token(0));
    for _ in 0..60 {
        eventually("it is saved", || purge().json(&body).send().unwrap().status() == 200);
    }
    let id = network.purge("london", 1, json!({"tags": ["other"]}));

    // Washington has had no follower, so each must read the log.
    let _stuck = Vec::from_iter(
        (0..40).map(|_| network.feed("washington", network.token(0), &format!("after={start}"))),
    );
    assert!(field(&network.lines_after("washington", network.token(1), &start), "id").contains(&&id));
}
