//! "I purged it and still see it."

use std::time::Duration;

use serde_json::{Value, json};

use crate::common::eventually;
use crate::site::{Site, page};

#[test]
fn explain_tells_why_an_edge_serves_a_copy_and_changes_nothing() {
    let site = Site::start();
    let edge = site.manifest.edges().last().unwrap();
    let story =
        page("/story?b=2").with("x-reply-surrogate-key", "Story-7 <b>").with("x-reply-etag", "\"v1\"");
    let read = || site.get(&edge.http, &story).headers().clone();
    let name = read()["larkspur-edge"].to_str().unwrap().to_owned();
    assert_eq!(name, edge.name);
    let purge = |body| site.purge_at(0, 0, "wait=applied", body);
    let explain = |url: &str, verdict: &str, purge: Option<&str>, words: &str| -> Value {
        let (status, answer) = site.ask(1, 0, "/v1/explain", &[("url", url), ("edge", &name.to_uppercase())]);
        let finding = &answer["edges"][0]["findings"][0];
        assert_eq!(
            (status, &finding["verdict"], finding["purge"].as_str()),
            (200, &json!(verdict), purge),
            "{answer}"
        );
        assert!(
            finding["reason"].as_str().unwrap().contains(words) && answer["edges"][1].is_null(),
            "{answer}"
        );
        assert!(answer["edges"][0]["address"].is_null());
        finding["copy"].clone()
    };
    let url = "https://P0.example/story?b=2#comments";

    let copy = explain(url, "not_purged", None, "No purge in the history");
    assert_eq!((&copy["tags"], &copy["etag"]), (&json!(["<b>", "b", "story-7"]), &json!("\"v1\"")));
    explain("p0.example/unread", "no_copy", None, "no copy");
    for many in ["p0.example/story?*", "p0.example/*"] {
        let (status, answer) = site.ask(1, 0, "/v1/explain", &[("url", many)]);
        assert!(status == 400 && answer["error"].as_str().unwrap().contains("many pages"), "{answer}");
    }
    let (_, answer) = site.ask(1, 0, "/v1/explain", &[("url", "p0.example/story?b=*")]);
    assert!(answer["warnings"][0].as_str().unwrap().contains("every query of"), "{answer}");
    for (body, words) in [
        (json!({"tags": ["story7"]}), "carries that tag"),
        (json!({"urls": ["p0.example/story"]}), "another query"),
        (json!({"urls": ["p0.example/Story/?b=2"]}), "letter case"),
        (json!({"prefixes": ["p0.example/sto"]}), "whole path segments"),
    ] {
        explain(url, "not_purged", Some(&purge(body)), words);
    }
    assert_eq!(read()["cache-status"], "larkspur; hit");

    let soft = purge(json!({"tags": ["story-7"], "soft": true}));
    explain(url, "soft_purged", Some(&soft), "tag story-7");
    let hard = purge(json!({"urls": ["p0.example/story?*"]}));
    explain(url, "purged", Some(&hard), "never served");
    assert!(read()["cache-status"].to_str().unwrap().contains("detail=purged"));
    explain(url, "fetched_after_purge", Some(&hard), "the origin still sent it");

    let (status, text) = site.command(None, &["explain", url]);
    assert!(status == 0 && text.contains("tags: <b> b story-7") && text.contains(&hard), "{text}");
    assert!(site.manifest.edges().all(|edge| text.contains(&edge.name)), "{text}");
    let (_, text) = site.command(Some(0), &["explain", url, "--city", &edge.city]);
    assert!(
        site.manifest.edges().all(|other| text.contains(&other.name) == (other.city == edge.city)),
        "{text}"
    );
    let (status, text) = site.command(Some(1), &["explain", url]);
    assert!(status == 2 && text.contains("not one of p1's"), "{text}");

    let metrics = |admin: &str| site.client.get(format!("{admin}/metrics")).send().unwrap().text().unwrap();
    let (cache, intake) = (metrics(&edge.admin), metrics(&site.manifest.intakes().next().unwrap().admin));
    assert!(cache.contains("larkspur_publisher_hits_total{publisher=\"p0\"} 1\n"), "{cache}");
    assert!(cache.contains("larkspur_publisher_requests_total{publisher=\"p0\"} 3\n"), "{cache}");
    assert!(
        intake.contains("larkspur_intake_publisher_purges_saved_total{publisher=\"p0\"} 7\n"),
        "{intake}"
    );

    site.testbed
        .fault(&json!({"fault": "pause", "where": edge.name, "for_ms": 600_000}).to_string())
        .unwrap();
    let (status, text) = site.command(None, &["explain", url, "--edge", &name]);
    assert!(status == 1 && text.contains("warning: no edge named"), "{text}");
}

#[test]
fn a_near_miss_explains_a_copy_only_if_it_came_after_the_fetch() {
    let site = Site::start();
    let edge = site.manifest.edges().last().unwrap();
    let purge = |body| site.purge_at(0, 0, "wait=applied", body);
    let finding = || {
        let (_, answer) = site.ask(1, 0, "/v1/explain", &[("url", "p0.example/story"), ("edge", &edge.name)]);
        answer["edges"][0]["findings"][0].clone()
    };
    let cover = purge(json!({"urls": ["p0.example/story"]}));
    purge(json!({"urls": ["p0.example/story/"]}));
    site.get(&edge.http, &page("/story").with("x-reply-surrogate-key", "story-7"));
    assert_eq!(finding()["verdict"], "fetched_after_purge");

    // An edge's age of a copy reaches the intake a trip late.
    std::thread::sleep(Duration::from_secs(1));
    let mistyped = purge(json!({"tags": ["story_7"]}));
    let finding = finding();
    assert_eq!((&finding["verdict"], &finding["purge"]), (&json!("not_purged"), &json!(mistyped)));
    assert!(finding["reason"].as_str().unwrap().contains(&cover), "{finding}");
}

#[test]
fn a_copy_is_found_however_its_reader_spelt_the_host() {
    let site = Site::start();
    let edge = site.manifest.edges().last().unwrap();
    for (host, path) in [("p0.example:80", "/a"), ("p0.example:443", "/b"), ("p0.example.", "/c")] {
        assert_eq!(site.get(&edge.http, &page(path).on(host)).status(), 200);
        let url = format!("http://{host}{path}");
        let (_, answer) = site.ask(1, 0, "/v1/explain", &[("url", &url), ("edge", &edge.name)]);
        assert_eq!(answer["edges"][0]["findings"][0]["verdict"], "not_purged", "{answer}");
    }
}

#[test]
fn an_edge_that_is_out_of_touch_is_not_passed_over_in_silence() {
    let site = Site::with_servers("14");
    let count = |city: &str| site.manifest.edges().filter(|edge| edge.city == city).count();
    let edge = site.manifest.edges().max_by_key(|edge| count(&edge.city)).unwrap();
    assert!(count(&edge.city) > 1);
    let explain = || site.command(None, &["explain", "p0.example/a", "--city", &edge.city]);
    eventually("every edge answers", || matches!(explain(), (0, text) if text.contains(&edge.name)));
    site.testbed
        .fault(&json!({"fault": "pause", "where": edge.name, "for_ms": 600_000}).to_string())
        .unwrap();
    eventually("it is no longer asked", || {
        let (status, text) = explain();
        assert_eq!(status, 1, "{text}");
        text.contains("cannot reach 1 of the")
    });
}

#[test]
fn a_pages_tags_and_their_purges_are_shown_only_to_a_token_that_may_purge_tags() {
    let site = Site::start();
    let edge = site.manifest.edges().last().unwrap();
    let purge = site.purge_at(0, 0, "wait=applied", json!({"tags": ["embargo"]}));
    site.get(&edge.http, &page("/blog/a").with("x-reply-surrogate-key", "embargo")).text().unwrap();
    for (kinds, is_shown) in [(json!(["urls"]), false), (json!(["urls", "tags"]), true)] {
        let request = site.client.post(format!("{}/v1/publishers/p0/tokens", site.intake(0)));
        let request = request.bearer_auth(&site.manifest.operator_token).json(&json!({"kinds": kinds}));
        let made: Value = request.send().unwrap().json().unwrap();
        let url = format!("{}/v1/explain?url=p0.example/blog/a&edge={}", site.intake(0), edge.name);
        let text =
            site.client.get(url).bearer_auth(made["token"].as_str().unwrap()).send().unwrap().text().unwrap();
        assert_eq!([text.contains("embargo"), text.contains(&purge)], [is_shown; 2], "{text}");
        assert_eq!(text.contains("purges by tag are outside"), !is_shown, "{text}");
    }
}

/// Reads `/hat` with these tags, and gives the explanation of that copy.
fn read_and_explain(site: &Site, tags: &str) -> Value {
    let edge = site.manifest.edges().last().unwrap();
    site.get(&edge.http, &page("/hat").with("x-reply-surrogate-key", tags)).text().unwrap();
    site.ask(1, 0, "/v1/explain", &[("url", "p0.example/hat"), ("edge", &edge.name)]).1
}

#[track_caller]
fn assert_fetched_after(answer: &Value, purge: &str) {
    let finding = &answer["edges"][0]["findings"][0];
    assert_eq!(
        [&finding["verdict"], &finding["purge"]],
        ["fetched_after_purge", purge],
        "{}",
        finding["reason"]
    );
}

#[test]
fn the_purge_of_one_of_a_pages_many_tags_is_found() {
    let site = Site::start();
    let purge = site.purge_at(0, 0, "wait=applied", json!({"tags": ["product-17"]}));
    let others = Vec::from_iter((0..600).map(|n| format!("category-{n}"))).join(" ");
    assert_fetched_after(&read_and_explain(&site, &format!("{others} product-17")), &purge);
}

#[test]
fn a_purge_is_found_beyond_the_historys_first_page() {
    let site = Site::start();
    let purge = site.purge_at(0, 0, "wait=applied", json!({"urls": ["p0.example/hat"]}));
    for size in 0..50 {
        site.purge_at(0, 0, "", json!({"urls": [format!("p0.example/hat?size={size}")]}));
    }
    assert_fetched_after(&read_and_explain(&site, "hats"), &purge);
}

#[test]
fn a_purge_that_is_done_while_a_slow_edge_is_awaited_does_not_blame_the_origin() {
    let site = Site::start();
    // Its purges get no time of being done until the common bound has passed too.
    site.set("p0 --staleness-bound-s 2");
    let (slow, edge) = (site.manifest.edges().next().unwrap(), site.manifest.edges().last().unwrap());
    site.get(&edge.http, &page("/hat")).text().unwrap();
    let explain = || site.ask(1, 0, "/v1/explain", &[("url", "p0.example/hat")]).1;
    eventually("every edge answers", || {
        explain()["edges"].as_array().unwrap().len() == site.manifest.edges().count()
    });
    // Leases from before the bound was set must have ended.
    std::thread::sleep(Duration::from_secs(11));
    site.testbed
        .fault(&json!({"fault": "pause", "where": slow.name, "for_ms": 600_000}).to_string())
        .unwrap();
    std::thread::sleep(Duration::from_millis(200));
    std::thread::scope(|scope| {
        let asking = scope.spawn(explain);
        std::thread::sleep(Duration::from_millis(300));
        site.purge_at(1, 0, "", json!({"urls": ["p0.example/hat"]}));
        let answer = asking.join().unwrap();
        assert!(!answer.to_string().contains("fetched_after_purge"), "{answer}");
    });
}
