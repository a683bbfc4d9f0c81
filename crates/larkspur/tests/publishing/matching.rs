use serde_json::json;

use crate::site::{Page, Site, page};

#[test]
fn a_url_matches_in_any_spelling_and_every_variant() {
    let site = Site::start();
    let spellings = [
        ("/scheme", "https://p0.example/scheme"),
        ("/bare", "p0.example/bare"),
        ("/", "HTTP://P0.Example.:80"),
        ("/wide", "https://ｐ０.example:443/wide"),
        ("/%7Euser/%41", "https://p0.example/~user/A"),
        ("/hex%2fcase", "https://p0.example/hex%2Fcase"),
        ("/caf%c3%a9", "https://p0.example/café"),
        ("/with%20space", "https://p0.example/with space"),
        ("/dots/b", "https://p0.example/dots/a/.././b"),
        ("/fragment", "https://p0.example/fragment#top"),
        ("/query?b=2&a=1", "https://p0.example/query?a=1&b=2"),
        ("/vary", "https://p0.example/vary"),
    ];
    let variant =
        |language| page("/vary").with("x-reply-vary", "Accept-Language").with("accept-language", language);
    let mut purged = vec![variant("en"), variant("fr")];
    purged.extend(spellings.map(|(cached, _)| page(cached).with("x-reply-vary", "Accept-Language")));
    let mut kept = ["/Scheme", "/scheme/", "/scheme?x", "/hex/case", "/query?a=1"].map(page).to_vec();
    kept.push(Page { host: "p1.example", ..page("/scheme") });
    site.check_purge(json!({"urls": spellings.map(|(_, url)| url)}), &purged, &kept);
}

#[test]
fn tags_prefixes_hosts_and_everything_stay_within_their_publisher() {
    let site = Site::start();
    let (long, many) = ("x".repeat(5_000), (0..3_000).map(|n| format!("n{n} ")).collect::<String>());
    let tagged = [
        page("/spaces").with("x-reply-surrogate-key", "a  One\tb"),
        page("/commas").with("x-reply-cache-tag", "a,two , b"),
        page("/groups").with("x-reply-cache-groups", r#""a", "three""#),
        page("/repeated").with("x-reply-surrogate-key", "a").with("x-reply-surrogate-key", "four"),
        page("/mixed").with("x-reply-surrogate-key", "a,five b"),
        page("/phrase").with("x-reply-cache-tag", "a,six words"),
        page("/accent").with("x-reply-surrogate-key", "Été"),
        page("/long").with("x-reply-surrogate-key", &long),
        page("/many").with("x-reply-surrogate-key", many.trim()),
    ];
    let foreign = [Page { host: "p1.example", ..page("/news/1").with("x-reply-surrogate-key", "one") }];
    let kept = [page("/near").with("x-reply-surrogate-key", "a ones"), foreign[0].clone()];
    let tags = ["one", "TWO", "three", "four", "five", "six words", "été", &long, "n2999"];
    site.check_purge(json!({"tags": tags}), &tagged, &kept);

    let under = ["/news", "/news/", "/news/a/b?c"].map(page);
    let beside = [page("/newsletter"), page("/a/news"), foreign[0].clone()];
    site.check_purge(json!({"prefixes": ["p0.example/news"], "soft": true}), &under, &beside);
    site.check_purge(json!({"hosts": ["P0.example"]}), &under, &foreign);
    site.check_purge(json!({"all": true}), &under, &foreign);
}

#[test]
fn other_caches_tag_headers_purge_and_never_reach_readers() {
    let site = Site::start();
    let headers = [
        ("x-reply-cache-tags", "node:1 wanted"),
        ("x-reply-purge-cache-tags", "wanted config:system.site"),
        ("x-reply-x-cache-tags", "a,wanted"),
        ("x-reply-x-magento-tags", "store,wanted,cat_p"),
        ("x-reply-edge-cache-tag", "a, wanted"),
        ("x-reply-x-drupal-cache-tags", "wanted"),
        ("x-reply-surrogate-keys", "wanted"),
        ("x-reply-cdn-tag", "wanted"),
        ("x-reply-xkey", "a wanted"),
        ("x-reply-cache-tag", r#"["a", "wanted"]"#),
    ];
    let tagged = headers.map(|(name, tags)| page(&format!("/{name}")).with(name, tags));
    let robots = page("/robots").with("x-reply-x-robots-tag", "wanted");
    site.check_purge(json!({"tags": ["wanted"]}), &tagged, std::slice::from_ref(&robots));

    let edge = &site.manifest.edges().next().unwrap().http;
    let shows =
        |page: &Page| site.get(edge, page).headers().contains_key(&page.headers[0].0["x-reply-".len()..]);
    assert!(shows(&robots));
    for hit in tagged {
        let miss = Page { path: format!("{}/new", hit.path), ..hit.clone() };
        assert!(!shows(&hit) && !shows(&miss), "{hit:?}");
    }
}
