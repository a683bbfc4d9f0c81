//! Wildcard hosts, `www` as an alias, and a page with every query.

use serde_json::json;

use crate::site::{Site, page};

#[test]
fn a_page_is_purged_with_every_query_and_without_its_children() {
    let site = Site::start();
    let purged = ["/n", "/n?", "/n?a=1", "/n?b=2&a=/x", "/%6E?*"].map(page);
    let kept = ["/n/", "/n/child", "/n/child?a=1", "/news?a=1", "/?n"].map(page);
    site.check_purge(json!({"urls": ["https://p0.example/n?*"]}), &purged, &kept);
    site.check_purge(json!({"urls": ["p0.example/n"]}), &purged[..2], &purged[2..]);
    site.check_purge(json!({"urls": ["p0.example/n?%2A"]}), &purged[4..], &purged[..4]);
    site.check_purge(json!({"urls": ["p0.example/n/*?*"]}), &kept[..3], &kept[3..]);
}

#[test]
fn a_wildcard_owns_the_hosts_that_nobody_lists() {
    let site = Site::start();
    site.set("p0 --host p0.example,*.shop.example");
    let [one, deep] = ["one.shop.example", "a.b.shop.example"].map(|host| [page("/a").on(host)]);
    site.check_purge(json!({"urls": ["one.shop.example/a"]}), &one, &deep);
    site.check_purge(json!({"hosts": ["a.b.shop.example"]}), &deep, &one);
    assert_eq!(site.post("", &json!({"urls": ["shop.example/a"]})).0, 403);

    // While the host is away, no purge of its URLs can reach the copies that were left behind.
    site.check(&one, &[page("/a")], || {
        site.set("p1 --host p1.example,one.shop.example");
        assert_eq!(site.post("", &json!({"urls": ["one.shop.example/a"]})).0, 403);
        site.set("p1 --host p1.example");
    });
}

#[test]
fn www_and_apex_are_one_site_once_the_publisher_says_so() {
    let site = Site::start();
    site.set("p0 --host p0.example,www.p0.example,shop.p0.example");
    let both = [page("/a/b?c"), page("/a/b?c").on("www.p0.example")];
    let other = [page("/a/b?c").on("shop.p0.example")];
    site.check_purge(json!({"urls": ["p0.example/a/b?c"]}), &both[..1], &both[1..]);

    site.set("p0 --www-alias");
    let mut full: Vec<_> = (2..10_000).map(|number| format!("p0.example/{number}")).collect();
    full.push("p0.example/a/b?c".into());
    for body in [
        json!({"urls": ["p0.example/a/b?c"]}),
        json!({"urls": ["www.p0.example/a/b?*"]}),
        json!({"prefixes": ["www.p0.example/a"]}),
        json!({"hosts": ["p0.example"]}),
        json!({"urls": full}),
    ] {
        site.check_purge(body, &both, &other);
    }
    assert_eq!(site.post("", &json!({"urls": ["www.p1.example/a"]})).0, 403);

    site.set("p0 --www-alias false");
    site.check_purge(json!({"urls": ["www.p0.example/a/b?c"]}), &both[1..], &both[..1]);
}
