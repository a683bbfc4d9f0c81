//! Purges that would do nothing if they were taken literally.

use std::io::{Write, read_to_string};
use std::net::TcpStream;

use serde_json::json;

use crate::site::{Page, Site, page};

/// `head` is a method and a target, and then a header on each line. It waits for the receipt.
fn send(site: &Site, head: &str) {
    let address = site.intake(0).trim_start_matches("http://");
    let (start, headers) = head.split_once('\n').map_or((head, String::new()), |(start, headers)| {
        (start, headers.lines().map(|line| format!("{line}\r\n")).collect())
    });
    let mut stream = TcpStream::connect(address).unwrap();
    let fixed = format!("Host: p0.example\r\nFastly-Key: {}\r\nConnection: close", site.token());
    write!(stream, "{start} HTTP/1.1\r\n{headers}{fixed}\r\n\r\n").unwrap();
    let reply = read_to_string(stream).unwrap();
    let id = reply.lines().find_map(|line| line.strip_prefix("larkspur-purge-id: "));
    let id = id.unwrap_or_else(|| panic!("{head} got {reply}"));
    let (status, receipt) =
        site.send(site.client.get(format!("{}/v1/purges/{id}?wait=applied", site.intake(0))));
    assert_eq!((status, &receipt["done"]), (200, &json!(true)), "{receipt}");
}

#[test]
fn a_pattern_purges_the_pages_that_it_names() {
    let site = Site::start();
    let tagged = |path, name, tags| page(path).with(name, tags);
    let (foreign, near) =
        (Page { host: "p1.example", ..page("/w/1") }, tagged("/wide", "x-reply-cache-tags", "node:10"));
    for (head, purged, kept) in [
        ("POST /purge/p0.example/w/*", page("/w/1"), &near),
        ("PURGE /w/*", page("/w/2/a.jpg"), &near),
        ("PURGE /w/.*\nX-Purge-Method: regex", page("/w/3?a"), &near),
        ("BAN /\nX-Url: ^/w/\nX-Host: .*\nX-Content-Type: .*", page("/w/4"), &near),
        ("PURGE /w/%2A", page("/w/*"), &page("/w/5")),
        ("PURGE /p?a=1&#038;b=2", page("/p?a=1&b=2"), &near),
        ("POST /service/p0/purge/big%20hat", tagged("/hat", "x-reply-surrogate-key", "big hat"), &near),
        (
            "BAN /\nCache-Tags: node:1|node_list",
            tagged("/node", "x-reply-cache-tags", "node:1 user:2"),
            &near,
        ),
        (
            "PURGE /\nX-Magento-Tags-Pattern: ((^|,)cat_p_54(,|$))",
            tagged("/product", "x-reply-x-magento-tags", "store,cat_p_54"),
            &tagged("/other", "x-reply-x-magento-tags", "store,cat_p_540"),
        ),
        ("BAN /\nX-Cache-Tags: ;news;", tagged("/typo3", "x-reply-x-cache-tags", ";pages;news;"), &near),
        ("POST /service/p0/purge//dist/*", tagged("/dist/a", "x-reply-surrogate-key", "/dist/*"), &near),
        ("POST /purge/p0.example/story?amp=", page("/story?amp"), &page("/story")),
        ("POST /purge/p0.example/api?populate=*", page("/api?populate=*"), &near),
        ("POST /purge/p0.example/full/198,/0/a.jpg", page("/full/198,/0/a.jpg"), &near),
        ("PURGE /.*", page("/1"), &foreign),
        ("PURGE /.*\nX-VC-Purge-Method: regex", page("/2"), &foreign),
        ("PURGE /\nX-Purge-Regex: .*", page("/3"), &foreign),
        ("PURGE /\nX-Purge-Method: ban-regex", page("/4"), &foreign),
        ("PURGE /\nClear-Cache: true", page("/5"), &foreign),
        ("BAN /", page("/6"), &foreign),
    ] {
        site.check(&[purged], std::slice::from_ref(kept), || send(&site, head));
    }
    site.check_purge(json!({"urls": ["https://p0.example/x/*"]}), &[page("/x/1")], &[page("/xy")]);
}
