//! Each PHP plugin's requests in order, as read from its source, and what it needs from each reply.

use std::net::Ipv4Addr;

use reqwest::Method;
use reqwest::blocking::{Client, RequestBuilder};
use serde_json::{Value, json};

use crate::site::{Page, Site, page};

fn request(site: &Site, method: &str, url: String) -> RequestBuilder {
    site.client.request(Method::from_bytes(method.as_bytes()).unwrap(), url)
}

fn to_edge(site: &Site, method: &str, path: &str) -> RequestBuilder {
    let edge = &site.manifest.edges().next().unwrap().http;
    request(site, method, format!("{edge}{path}")).header("host", "p0.example")
}

#[track_caller]
fn get(request: RequestBuilder) -> Value {
    request.send().unwrap().error_for_status().unwrap().json().unwrap()
}

#[track_caller]
fn assert_refused(request: RequestBuilder, status: u16, words: &str) {
    let reply = request.send().unwrap();
    let (got, text) = (reply.status().as_u16(), reply.text().unwrap());
    assert!(got == status && text.contains(words), "{got} {text}");
}

#[track_caller]
fn check(site: &Site, request: RequestBuilder, purged: &[Page], kept: &[Page]) {
    site.check(purged, kept, || {
        let reply = request.send().unwrap();
        assert_eq!(reply.status(), 200, "{:?}", reply.text());
        let id = reply.headers()["larkspur-purge-id"].to_str().unwrap();
        let url = format!("{}/v1/purges/{id}?wait=applied", site.intake(0));
        assert_eq!(site.send(site.client.get(url)).1["done"], true);
    });
}

#[test]
fn cloudflares_wordpress_plugin() {
    let site = Site::start();
    site.set("p0 --host www.p0.example");
    let (post, other) = ([page("/post/").on("www.p0.example")], [page("/other/").on("www.p0.example")]);
    for (name, value) in
        [("authorization", format!("Bearer {}", site.token())), ("x-auth-key", site.token().into())]
    {
        let call = |method, path: &str| {
            let request = request(&site, method, format!("{}/client/v4/{path}", site.intake(0)));
            request.header(name, &value).header("x-auth-email", "editor@p0.example")
        };
        assert_eq!(get(call("GET", "user/tokens/verify"))["result"]["status"], "active");
        assert_eq!(get(call("GET", "zones"))["result"][0]["name"], "p0.example");
        let zone = &get(call("GET", "zones/?name=p0.example&status=active"))["result"][0];
        assert_eq!(zone["name"], "p0.example");
        let zone = zone["id"].as_str().unwrap();
        let rules = get(call("GET", &format!("zones/{zone}/pagerules?status=active")));
        assert_eq!(
            rules["result"][0]["actions"],
            json!([{"id": "cache_level", "value": "cache_everything"}])
        );
        assert_eq!(
            get(call("GET", &format!("zones/{zone}/settings/always_use_https")))["result"]["value"],
            "off"
        );

        let purge = |body| call("DELETE", &format!("zones/{zone}/purge_cache")).json(&body);
        check(&site, purge(json!({"files": ["https://www.p0.example/post/"]})), &post, &other);
        check(&site, purge(json!({"purge_everything": true})), &other, &[]);
    }
}

#[test]
fn fastlys_wordpress_magento_and_drupal_plugins() {
    let site = Site::start();
    let call = |method, path| {
        request(&site, method, format!("{}{path}", site.intake(0))).header("fastly-key", site.token())
    };
    let service = get(call("GET", "/service/p0"));
    assert_eq!((&service["name"], &service["versions"][0]["active"]), (&json!("p0"), &json!(true)));
    let token = get(call("GET", "/tokens/self"));
    assert_eq!(
        (&token["scopes"], &token["services"]),
        (&json!(["purge_all", "purge_select"]), &json!(["p0"]))
    );
    assert_eq!(get(call("GET", "/service"))[0]["id"], "p0");

    let (tagged, plain) = ([page("/a").with("x-reply-surrogate-key", "p-1")], [page("/b?c")]);
    check(&site, call("POST", "/service/p0/purge").header("surrogate-key", "p-1 p-2"), &tagged, &plain);
    let url_purge = to_edge(&site, "PURGE", "/b?c").header("fastly-key", site.token());
    check(&site, url_purge.header("fastly-soft-purge", "1"), &plain, &tagged);
}

#[test]
fn shopware_names_the_intake_and_sends_no_token() {
    let site = Site::start();
    site.set("p0 --host p0.example,de.p0.example --purge-from 127.0.0.1,127.0.0.0/8");
    let call = |method, path| request(&site, method, format!("{}{path}", site.intake(0)));
    let tagged = [page("/a").with("x-reply-xkey", "product-1")];
    let (media, foreign) =
        ([page("/media/1.jpg"), page("/media/1.jpg").on("de.p0.example")], [page("/").on("p1.example")]);
    let by_tag = || call("PURGE", "/").header("xkey", "product-1 product-2");
    check(&site, by_tag().header("host", "intake.example"), &tagged, &media);
    check(&site, call("PURGE", "/media/1.jpg"), &media, &tagged);
    check(&site, call("BAN", "/"), &media, &foreign);

    site.set("p1 --purge-from 127.0.0.1");
    assert_refused(by_tag(), 403, "exactly one");
    check(&site, by_tag().basic_auth("", Some(site.token())), &tagged, &media);

    site.set("p0 --host p0.example,*.p0.example");
    assert_refused(call("PURGE", "/a").basic_auth(site.token(), Some("")), 400, "every host of *.p0.example");
    check(
        &site,
        call("PURGE", "/.*").header("x-purge-method", "regex").bearer_auth(site.token()),
        &media,
        &foreign,
    );
}

#[test]
fn an_edge_passes_a_purge_on_with_its_senders_address() {
    let site = Site::start();
    let (purged, kept) = ([page("/a/b")], [page("/c")]);
    site.set("p0 --purge-from 127.0.0.1");
    assert_refused(to_edge(&site, "PURGE", "/a/b"), 403, "purge_at_edges");
    assert_refused(to_edge(&site, "PURGE", "/a/b").bearer_auth("wrong"), 401, "wrong");
    assert_refused(to_edge(&site, "PURGE", "/").bearer_auth(site.token()).body("/a/b"), 400, "no body");

    // The edges' own address is trusted too, and must not rub off on a stranger.
    site.set("p0 --purge-at-edges");
    let stranger =
        Client::builder().no_proxy().local_address(Some(Ipv4Addr::new(127, 0, 0, 2).into())).build().unwrap();
    let forged = to_edge(&site, "PURGE", "/c")
        .header("x-forwarded-for", "127.0.0.1")
        .header("connection", "larkspur-sender");
    let forged = forged.header("larkspur-sender", "127.0.0.1 0").build().unwrap();
    assert_refused(RequestBuilder::from_parts(stranger, forged), 403, "127.0.0.2 in the purge_from");
    check(&site, to_edge(&site, "PURGE", "/a/b").header("x-purge-token", "1_2"), &purged, &kept);
    check(&site, to_edge(&site, "BAN", "/").header("x-url", "^/a/").header("x-host", ".*"), &purged, &kept);

    let first = &site.manifest.intakes().next().unwrap().city;
    let kill = json!({"fault": "kill", "where": first, "role": "intake", "count": 1, "for_ms": 60_000});
    site.testbed.fault(&kill.to_string()).unwrap();
    while site.client.get(format!("{}/readyz", site.intake(0))).send().is_ok() {}
    assert_eq!(get(to_edge(&site, "PURGE", "/a/b"))["status"], "ok");
}

#[test]
fn a_load_balancer_reads_readiness_on_the_public_ports() {
    let site = Site::start();
    for node in &site.manifest.nodes {
        let body = site.client.get(format!("{}/readyz", node.http)).send().unwrap().text().unwrap();
        assert!(matches!(&*body, "ready\n" | "larkspur ready\n"), "{body}");
    }
    assert_eq!(site.read(&page("/readyz")), [0], "on a publisher's host, the path is the publisher's");
}
