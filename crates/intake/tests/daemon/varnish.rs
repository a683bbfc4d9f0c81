//! `PURGE` and `BAN`, as the clients of Varnish send them.

use crate::fixture::{Fixture, tags};
use crate::wire::request;

/// `head` is a method and a target, and then a header on each line.
fn addressed(intake: &Fixture, head: &str) -> Vec<u8> {
    let (mut lines, bearer) = (head.lines(), intake.bearer(0));
    let start = lines.next().unwrap();
    request(start, &lines.chain(["Host: p0.example", &bearer]).collect::<Vec<_>>(), "")
}

#[test]
fn a_pattern_that_spells_out_tags_paths_or_everything_is_purged() {
    let intake = Fixture::start();
    let cases: &[(&str, &[&str])] = &[
        // W3 Total Cache, Proxy Cache Purge, Varnish Caching and WP Rocket
        ("PURGE /.*", &["prefix:p0.example"]),
        ("PURGE /a_(b)/.*\nX-Purge-Method: regex", &["prefix:p0.example/a_(b)", "prefix:p0.example/a_b"]),
        ("BAN /\nX-Url: ^/.well-known/a.b/.*", &["prefix:p0.example/.well-known/a.b"]),
        ("BAN /a(/.*", &["prefix:p0.example/a("]),
        ("PURGE /a?.*\nX-Purge-Method: regex", &["url:p0.example/a", "queries:p0.example/a"]),
        ("BAN /\nX-Url: ^/a(\\?.*)?$", &["url:p0.example/a", "queries:p0.example/a"]),
        ("BAN /\nX-Url: /?.*", &["prefix:p0.example", "url:p0.example/", "queries:p0.example/"]),
        ("PURGE /a?b=1\nX-Purge-Method: default", &["url:p0.example/a?b=1"]),
        (
            "PURGE /.*\nX-VC-Purge-Method: regex\nX-VC-Purge-Host: p0.example\nX-VC-Purge-Key: k",
            &["prefix:p0.example"],
        ),
        ("PURGE /\nX-Purge-Regex: .*", &["prefix:p0.example"]),
        ("PURGE /\nX-Purge-Regex: ^/a/\nX-Purge-Method: regex", &["prefix:p0.example/a"]),
        ("PURGE /page\nX-Purge-Regex: ^/a/", &["prefix:p0.example/a", "url:p0.example/page"]),
        ("PURGE /\nX-Purge-Method: ban-regex", &["prefix:p0.example"]),
        // Magento
        (
            "PURGE /\nX-Magento-Tags-Pattern: ((^|,)cat_p_54(,|$))|((^|,)cat_c(,|$))",
            &["tag:cat_p_54", "tag:cat_c"],
        ),
        ("PURGE /\nX-Magento-Tags-Pattern: .*", &["all"]),
        // Drupal
        ("BAN /\nCache-Tags: node:1|config:system.site", &["tag:node:1", "tag:config:system.site"]),
        ("BAN /\nPurge-Cache-Tags: node:1 node_list", &["tag:node:1", "tag:node_list"]),
        ("BAN /\nCache-Tags: (^|\\s)(a|b)(\\s|$)|\\bc\\b|[ ,]d[ ,]", &["tag:a", "tag:b", "tag:c", "tag:d"]),
        ("BAN /images/.*", &["prefix:p0.example/images"]),
        ("URIBAN /files/a.b.jpg?itok=c", &["url:p0.example/files/a.b.jpg?itok=c"]),
        // TYPO3
        ("BAN /\nVarnish-Ban-All: 1\nVarnish-Ban-TYPO3-Sitename: 5d41402a", &["all"]),
        ("BAN /\nVarnish-Ban-TYPO3-Pid: 7\nVarnish-Ban-TYPO3-Sitename: 5d41402a", &["tag:pageid_7"]),
        ("BAN /\nxkey-purge: tx_news_3\nVarnish-Ban-TYPO3-Sitename: 5d41402a", &["tag:tx_news_3"]),
        ("BAN /\nX-Cache-Tags: ;tx_news;", &["tag:;tx_news;", "tag:tx_news"]),
        // FOSHttpCache
        (
            "BAN /\nX-Cache-Tags: (^|,)(a\\-1|b\\<c)(,|$)\nX-Host: .*\nX-Url: .*\nX-Content-Type: .*",
            &["tag:a-1", "tag:b<c"],
        ),
        (
            "BAN /\nX-Url: ^/a/.*\nX-Host: .*\nX-Content-Type: .*",
            &["prefix:p0.example/a", "prefix:bücher.example/a"],
        ),
        (
            "BAN /\nX-Url: ^/(a|b)(/.*)?$\nX-Host: ^(p0.example)$",
            &["url:p0.example/a", "url:p0.example/b", "prefix:p0.example/a", "prefix:p0.example/b"],
        ),
        ("BAN /\nX-Url: ^/a\\*\\.jpg\\?v=1$", &["url:p0.example/a*.jpg?v=1"]),
        ("BAN /\nX-Host: p0\\.example", &["prefix:p0.example"]),
        ("PURGEKEYS /\nxkey-softpurge: a b", &["tag:a", "tag:b"]),
        ("PURGETAGS /\nX-Cache-Tags: a+b,c(d)", &["tag:a+b", "tag:c(d)", "tag:c(d"]),
        ("PURGE /\nClear-Cache: true", &["all"]),
        // API Platform
        (
            "BAN /\nApiPlatform-Ban-Regex: (/books/1|/books\\?page\\=2)($|\\,)",
            &["tag:/books/1", "tag:/books?page=2"],
        ),
        // Shopware
        ("BAN /", &["all"]),
        ("PURGE /\nxkey: a b\nCache-Tag: c", &["tag:a", "tag:b", "tag:c"]),
    ];
    for (head, wanted) in cases {
        intake.assert_purges(&addressed(&intake, head), wanted);
    }

    let many = tags(1000);
    let wanted: Vec<_> = many.iter().map(|tag| format!("tag:{tag}")).collect();
    let magento: Vec<_> = many.iter().map(|tag| format!("((^|,){tag}(,|$))")).collect();
    for pattern in [magento.join("|"), format!("(^|,)({})(,|$)", many.join("|"))] {
        let request = addressed(&intake, &format!("BAN /\nX-Cache-Tags: {pattern}"));
        intake.assert_purges(&request, &wanted.iter().map(String::as_str).collect::<Vec<_>>());
    }
}

#[test]
fn any_other_pattern_or_header_is_refused() {
    let intake = Fixture::start();
    let doubling = format!("BAN /\nCache-Tags: {}", "(a|b)".repeat(60));
    let deep = format!("BAN /\nCache-Tags: {}a{}", "(".repeat(20_000), ")".repeat(20_000));
    for (head, words) in [
        ("PURGE /*.jpg", "%2A"),
        ("PURGE /([a-z0-9_\\-]*?)sitemap([a-z0-9_\\-]*)?\\.xml", "pattern"),
        ("PURGE /news.+", "%2B"),
        ("PURGE /a?b=1$\nX-Purge-Method: regex", "whole segments"),
        ("PURGE /\nX-Purge-Regex: .*\\.css$", "whole segments"),
        ("PURGE /\nX-Purge-Regex: ", "whole segments"),
        ("BAN /news", "whole segments"),
        ("BAN /\nX-Url: /blog/?.*", "middle of a path"),
        ("BAN /\nX-Url: /api/v[12]/.*", "whole segments"),
        ("BAN /\nX-Url: ^/../news/", "whole segments"),
        ("BAN /\nX-Url: ^/news\\b", "whole segments"),
        ("BAN /\nX-Url: ^/a/.*/b/", "whole segments"),
        ("BAN /\nX-Url: (?i)^/a/", "whole segments"),
        ("BAN /\nX-Url: .*\nX-Content-Type: image/.*", "content type"),
        ("BAN /\nX-Host: .*\\.example", "whole hosts"),
        ("BAN /\nX-Host: p0.example/a", "whole hosts"),
        ("BAN /\nCache-Tags: node:.*", "whole tags"),
        ("BAN /\nCache-Tags: node:\\d+", "whole tags"),
        ("BAN /\nCache-Tags: node:", "whole tags"),
        ("BAN /\nCache-Tags: (^|,)cat", "whole tags"),
        ("BAN /\nX-Cache-Tags: ;pageId{[0-9,]*,7,[0-9,]*};", "whole tags"),
        ("BAN /\nCache-Tags: .", "whole tags"),
        ("BAN /\nCache-Tags: (a", "whole tags"),
        ("BAN /\nCache-Tags: ", "whole tags"),
        (&doubling, "whole tags"),
        (&deep, "whole tags"),
        ("PURGE /\nxkey: ", "empty"),
        ("PURGE /\nxkey: a\nX-Purge-Regex: .*", "separate requests"),
        ("PURGEKEYS /", "nothing to purge"),
        ("PURGE /\nX-Purge-Method: tags", "nothing to purge"),
        ("PURGE /\nX-Purge-Method: default\nX-Purge-Method: directory", "directory"),
        ("PURGE /\nX-Shopware-Invalidates: ;a1;", "x-shopware-invalidates"),
        ("PURGE /\nX-Made-Up: 1", "x-made-up"),
        ("PURGE /\nCF-Purge-All: 1", "cf-purge-all"),
        ("PURGE /\nHost: xn--bcher-kva.example", "two Host headers"),
    ] {
        intake.wire().send(addressed(&intake, head)).reply().expect(400, words);
    }
    intake
        .wire()
        .send(addressed(&intake, "BAN /\nX-Host: p1.example"))
        .reply()
        .expect(403, "not one of p0's");
    intake.call("BAN /", &["Host: p0.example"], "").expect(403, "purge_from");
    intake.assert_nothing_was_purged();
}

#[test]
fn what_clients_proxies_and_tracers_add_is_harmless() {
    let intake = Fixture::start();
    let head = "PURGE /a\nUser-Agent: x\nAccept-Encoding: gzip\nContent-Type: text/plain\nCookie: a=b\nVia: 1.1 x\n\
        X-Forwarded-For: 192.0.2.1\nX-Forwarded-Prefix: /x\nX-Real-IP: 192.0.2.1\nCF-Ray: 1\nX-Request-Id: 1\n\
        X-Amzn-Trace-Id: 1\ntraceparent: 1\nbaggage: a=b\nsentry-trace: 1\nx-datadog-tags: a=b\nX-B3-TraceId: 1\n\
        Sec-Fetch-Mode: cors";
    intake.assert_purges(&addressed(&intake, head), &["url:p0.example/a"]);
}

#[test]
fn a_sites_own_header_is_refused_however_much_it_looks_like_a_harmless_one() {
    let intake = Fixture::start();
    let names = "x-content-id content-location x-client-id x-request-path x-original-url x-ot-organization x-ms-page \
        x-auth-group x-consumer-id x-amz-meta-id x-goog-meta-id x-date x-origin x-accept-id x-forwarded-page cf-page";
    for (name, method) in names.split(' ').flat_map(|name| [(name, "PURGE"), (name, "BAN")]) {
        intake.wire().send(addressed(&intake, &format!("{method} /\n{name}: /17"))).reply().expect(400, name);
    }
    intake.assert_nothing_was_purged();
    intake.assert_purges(
        &addressed(&intake, "PURGE /a?b=1\nX-Original-URL: /a?b=1"),
        &["url:p0.example/a?b=1"],
    );
}

#[test]
fn a_request_that_can_be_read_in_two_ways_purges_both_or_is_refused() {
    let mut intake = Fixture::start();
    intake.publishers[0].hosts.extend(["www.p0.example".into(), "*.wide.example".into()]);
    intake.push_publishers();
    for (head, words) in [
        ("BAN /\nX-Url: /events/", "middle of a path"),
        ("BAN /\nX-Url: /a.html$", "middle of a path"),
        ("BAN /\nX-Url: ^/a/|/b/", "middle of a path"),
        ("BAN /\nX-Url: (^/de)?/a/.*", "middle of a path"),
        ("PURGE /\nX-Purge-Regex: /a/.*", "middle of a path"),
        ("BAN /\nX-Url: ^/a/\nX-Host: p0\\.example", "another of your hosts"),
        ("PURGE /a/.*\nX-Host: p0\\.example", "another of your hosts"),
        ("PURGE /a/*\nX-Purge-Host: p0.example", "another of your hosts"),
        ("BAN /\nX-Host: p0.example$", "another of your hosts"),
        ("BAN /\nX-Host: a.wide.example", "another of your hosts"),
        ("PURGE /news/.*\nX-Purge-Method: regex\nxkey: a", "separate requests"),
        ("PURGE /*\nxkey: a", "separate requests"),
        ("BAN /news/\nCache-Tags: a", "separate requests"),
        ("BAN /\nCache-Tags: _17(,|$)", "whole tags"),
        ("BAN /\nCache-Tags: ,product", "whole tags"),
        ("BAN /\nCache-Tags: .*,product", "whole tags"),
        ("BAN /\nCache-Tags: \\sproduct", "whole tags"),
        ("BAN /\nCache-Tags: _17,", "whole tags"),
        ("BAN /\nCache-Tags: \\.17(,|$)", "whole tags"),
        ("BAN /\nApiPlatform-Ban-Regex: /api/books/", "whole tags"),
        ("PURGEKEYS /\nX-Cache-Tags: node:\\d+", "whole tags"),
        ("BAN /\nCache-Tags: a,b|/books/", "whole tags"),
        ("BAN /\nCache-Tags: _17,node:", "whole tags"),
        ("BAN /\nCache-Tags: a | b", "whole tags"),
        ("PURGEKEYS /a", "nothing to purge"),
        ("PURGE /a\nClear-Cache: false", "leave it out"),
        ("BAN /\nVarnish-Ban-All: 0", "leave it out"),
    ] {
        intake.wire().send(addressed(&intake, head)).reply().expect(400, words);
    }
    intake.assert_nothing_was_purged();
    let cases: &[(&str, &[&str])] = &[
        ("PURGE /hat\nSurrogate-Key: hats", &["url:p0.example/hat", "tag:hats"]),
        ("PURGEKEYS /\nX-Cache-Tags: post(1)", &["tag:post1", "tag:post(1)", "tag:post(1"]),
        ("PURGEKEYS /\nX-Cache-Tags: app\\bar", &["tag:app", "tag:ar", "tag:app\\bar"]),
        ("PURGE /\nX-Cache-Tags: home,mg==", &["tag:home", "tag:mg=="]),
        ("PURGEKEYS /\nX-Cache-Tags: (^|,)a(,|$)", &["tag:a"]),
        ("BAN /\nCache-Tags: (?:^|,)a(?:,|$)", &["tag:a"]),
        ("BAN /\nCache-Tags: post-1,url:/blog/", &["tag:post-1", "tag:url:/blog/"]),
        ("PURGEKEYS /\nX-Cache-Tags: user$1", &["tag:user", "tag:1", "tag:user$1"]),
        ("PURGEKEYS /\nX-Cache-Tags: a,usd$", &["tag:a", "tag:usd", "tag:usd$"]),
        ("PURGE /\nX-Cache-Tags: (a^b|c)", &["tag:a", "tag:b", "tag:c", "tag:a^b"]),
        ("BAN /\nCache-Tags: (^|,)a\\$b(,|$)", &["tag:a$b"]),
        ("BAN /\nCache-Tags: a|post(1)", &["tag:a", "tag:post1", "tag:post(1)", "tag:post(1"]),
        ("BAN /\nVarnish-Ban-TYPO3-Pid: 7|8", &["tag:pageid_7", "tag:pageid_8"]),
        ("BAN /\nX-Url: ^/a/\nX-Host: ^p0\\.example$", &["prefix:p0.example/a"]),
        ("BAN /\nX-Host: (www\\.)?p0\\.example", &["prefix:p0.example", "prefix:www.p0.example"]),
        ("PURGE /a/.*\nX-Host: ^p0\\.example$", &["prefix:p0.example/a"]),
        ("PURGE /a\nX-VC-Purge-Host: p0.example", &["url:p0.example/a"]),
    ];
    for (head, wanted) in cases {
        intake.assert_purges(&addressed(&intake, head), wanted);
    }
}

#[test]
fn reading_a_pattern_counts_against_the_rate_even_if_it_is_refused() {
    let intake = Fixture::start();
    let pattern = format!("Cache-Tags: {}.*", "a".repeat(50_000));
    let ban = || intake.call("BAN /", &["Host: p2.example", &intake.bearer(2), &pattern], "");
    ban().expect(400, "whole tags");
    ban().expect(429, "over its limit");
}

#[test]
fn a_request_for_another_publishers_site_purges_nothing() {
    let intake = Fixture::start();
    for picks in ["Accept: */*", "Surrogate-Key: a", "Clear-Cache: true"] {
        intake
            .call("BAN /", &["Host: p1.example", &intake.bearer(0), picks], "")
            .expect(403, "not one of p0's");
        let named = addressed(&intake, &format!("BAN /\nX-Host: p1.example\n{picks}"));
        intake.wire().send(named).reply().expect(403, "not one of p0's");
        for hosts in [r"^p1\.example", r"(?i)p1\.example", r".*p1\.example", "http://p1.example/"] {
            let unclear = addressed(&intake, &format!("BAN /\nX-Host: {hosts}\n{picks}"));
            intake.wire().send(unclear).reply().expect(400, "whole hosts");
        }
    }
    intake.assert_nothing_was_purged();
}

#[test]
fn an_apis_path_is_a_page_only_on_a_site() {
    let intake = Fixture::start();
    for path in [
        "/service/p0/purge/a",
        "/service/p0/purge_all",
        "/service/SU1Z0isxPaozGVKXdv0eY/purge/a",
        "/purge/p0.example/a",
        "/https://p0.example/a",
        "/v1/purges",
    ] {
        intake
            .call(format!("PURGE {path}"), &["Host: localhost", &intake.bearer(0)], "")
            .expect(400, "takes POST");
    }
    intake.assert_nothing_was_purged();
    intake.assert_purges(&addressed(&intake, "PURGE /v1/purges"), &["url:p0.example/v1/purges"]);
    intake.call("PURGE /service/a/purge-tips", &["Host: localhost", &intake.bearer(0)], "").expect(200, "ok");
}

#[test]
fn a_long_path_on_many_hosts_is_refused_before_it_is_spelled_out() {
    let intake = Fixture::start();
    let hosts: Vec<_> = (0..500).map(|number| format!("h{number}.example")).collect();
    let head = format!("PURGE /{}\nX-Host: {}", "a".repeat(10_000), hosts.join("|"));
    intake.wire().send(addressed(&intake, &head)).reply().expect(400, "split the request");
}

#[test]
fn tags_may_be_sent_to_a_path_and_to_any_name() {
    let intake = Fixture::start();
    for head in ["BAN /tags\nCache-Tags: a", "PURGEKEYS /purge\nxkey-purge: a"] {
        intake.assert_purges(&addressed(&intake, head), &["tag:a"]);
    }
    let to_varnish = request("PURGE /a", &["Host: varnish.internal", "xkey: a", &intake.bearer(0)], "");
    intake.assert_purges(&to_varnish, &["tag:a", "url:p0.example/a", "url:bücher.example/a"]);
}

#[test]
fn a_gateway_may_describe_the_caller_and_repeat_the_url() {
    let mut intake = Fixture::start();
    intake.publishers[0].hosts.push("www.p0.example".into());
    intake.push_publishers();
    for url in ["https://p0.example/b/a", "https://www.p0.example/a"] {
        let other = addressed(&intake, &format!("PURGE /a\nX-Original-URL: {url}"));
        intake.wire().send(other).reply().expect(400, "x-original-url");
    }
    let head = "PURGE /a\nX-Host: p0.example\nX-Original-URL: https://p0.example/a\nX-Forwarded-User: cms\n\
        X-Auth-Request-User: cms\nX-Forwarded-TlsVersion: 1.3";
    intake.assert_purges(&addressed(&intake, head), &["url:p0.example/a"]);
}

#[test]
fn a_target_that_was_cut_inside_an_html_escape_purges_every_query_or_is_refused() {
    let intake = Fixture::start();
    intake.wire().send(addressed(&intake, "PURGE /it&")).reply().expect(400, "%26");
    let wanted = ["url:p0.example/a", "queries:p0.example/a"];
    intake.assert_purges(&addressed(&intake, "PURGE /a?x=1&"), &wanted);
    let key = format!("Fastly-Key: {}", intake.tokens[0]);
    intake.assert_purges(&request("POST /purge/p0.example/a?x=1&", &[&key], ""), &wanted);
}
