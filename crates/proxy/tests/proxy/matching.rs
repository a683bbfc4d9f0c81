//! A purge reaches every copy that it names, and no other.

use larkspur_keys::{Host, Prefix};
use larkspur_service::inquiry::{PageState, RequestedPage};

use crate::rig::{FRESH, Rig, keys, publishers, tag, url};

#[tokio::test]
async fn spellings_are_stored_apart_and_purged_together() {
    let rig = Rig::new().await;
    let spellings = [
        ("Host: p0.example", "/caf%C3%A9?a=1&b=2"),
        ("Host: P0.Example.:80", "/caf%C3%A9?a=1&b=2"),
        ("Host: p0.example", "/x/../caf%c3%a9?b=2&a=1"),
        ("Host: p0.example", "/café?a=%31&b=2"),
    ];
    for bystander in ["/Caf%C3%A9?a=1&b=2", "/caf%C3%A9/?a=1&b=2"] {
        rig.miss(bystander, FRESH, "kept").await;
    }
    for _round in 0..2 {
        for (host, target) in spellings {
            rig.miss_as(host, target, FRESH, target).await;
            assert_eq!(rig.hit_as(host, target).await.body, target);
        }
        rig.purge(url(b"https://p0.example:443/caf\xE9?b=2&a=1#top"), false);
    }
    rig.hit("/Caf%C3%A9?a=1&b=2").await;
    rig.hit("/caf%C3%A9/?a=1&b=2").await;
}

#[tokio::test]
async fn prefixes_hosts_and_everything_stay_within_their_publisher() {
    let rig = Rig::new().await;
    rig.miss_as("Host: p1.example", "/a/b", FRESH, "other").await;
    rig.miss("/a/b", FRESH, "old").await;
    rig.miss("/ab", FRESH, "old").await;
    rig.purge(keys().prefix(&Prefix::parse("p0.example/a").unwrap()), false);
    rig.miss("/a/b", FRESH, "new").await;
    rig.hit("/ab").await;
    for key in [keys().host(&Host::parse("p0.example").unwrap()), keys().everything(), tag("t")] {
        rig.purge(key, false);
        rig.miss("/ab", FRESH, "new").await;
    }
    rig.purge(url("p1.example/a/b"), false);
    rig.hit_as("Host: p1.example", "/a/b").await;
}

#[tokio::test]
async fn a_url_purge_reaches_every_variant_head_and_range() {
    let rig = Rig::new().await;
    let varies = format!("{FRESH}\nVary: Accept-Language");
    let readers =
        [("GET", "Accept-Language: en"), ("HEAD", "Accept-Language: fr"), ("GET", "Range: bytes=1-2")];
    for version in ["old", "newer"] {
        for (method, headers) in readers {
            let reader = rig.send(method, "/", headers);
            let asked = rig.asked().await;
            assert!(
                asked.head.starts_with("GET")
                    && !asked.head.contains("range")
                    && !asked.head.contains("if-none")
            );
            asked.reply(200, &varies, version).await;
            for got in [reader.await.unwrap(), rig.send(method, "/", headers).await.unwrap()] {
                match method {
                    "HEAD" => assert_eq!(got.header("content-length"), version.len().to_string()),
                    _ if headers.starts_with("Range") => assert_eq!(got.body, version[1..3]),
                    _ => assert_eq!(got.body, version),
                }
            }
        }
        rig.purge(url("p0.example/"), false);
    }
}

#[tokio::test]
async fn every_tag_purges_however_it_was_written_and_none_reaches_the_reader() {
    let rig = Rig::new().await;
    let long = "l".repeat(20_000);
    let many: String = (0..3000).map(|number| format!("Cache-Tag: n{number}\n")).collect();
    let headers = format!(
        "{FRESH}\nSurrogate-Key: One\ttwo,three {long}\nCache-Tag: four five, CAFÉ,,\n{many}\
         Cache-Groups: \"six, seven\";v=1, eight, \"a\\\"b\" \"nine\"\nConnection: cache-tag"
    );
    rig.miss("/", &headers, "page").await;
    let names =
        ["t", "oNE", "two", "two,three", "four five", "five", "café", "n2999", "six, seven", "eight", "a\"b"];
    for name in names.into_iter().chain(["nine", &long]) {
        let hit = rig.hit("/").await;
        rig.purge(tag(name), false);
        let miss = rig.miss("/", &headers, "page").await;
        for hidden in ["surrogate-key", "cache-tag", "cache-groups"] {
            assert!(!hit.headers.contains_key(hidden) && !miss.headers.contains_key(hidden));
        }
    }
    rig.purge(tag("on"), false);
    rig.hit("/").await;
}

#[tokio::test]
async fn a_reply_whose_tags_cannot_all_be_indexed_is_not_cached_and_is_counted() {
    let rig = Rig::new().await;
    let many: String = (0..17_000).map(|number| format!(" {number}")).collect();
    for extra in [format!("Surrogate-Key:{many}"), "Trailer: Cache-Tag".into()] {
        for _ in 0..2 {
            assert_eq!(rig.miss("/", &format!("{FRESH}\n{extra}"), "page").await.header("surrogate-key"), "");
        }
    }
    assert_eq!(rig.metric("cache_unstored/tags"), 4);
}

#[tokio::test]
async fn a_host_that_changes_hands_starts_with_no_copies() {
    let rig = Rig::new().await;
    rig.miss("/", FRESH, "first owner").await;
    let new = publishers(&format!("http://{}", rig.origin.local_addr().unwrap()), ["p2", "p1"]);
    let old = rig.publishers.current();
    rig.publishers.replace(old.after(2, &old.plan_replacement(0, &new).unwrap()).unwrap());
    rig.miss("/", FRESH, "second owner").await;
}

#[tokio::test]
async fn tags_written_for_varnish_can_be_purged_and_stay_hidden() {
    let rig = Rig::new().await;
    for name in ["a", "b", "c"] {
        assert_eq!(rig.miss("/", &format!("{FRESH}\nxkey: a b,c"), "page").await.header("xkey"), "");
        rig.purge(tag(name), false);
    }
    rig.miss("/", FRESH, "page").await;
}

/// A restored table counts its generations afresh, so another owner's can be the same.
#[tokio::test]
async fn a_read_that_outlasts_a_restore_leaves_no_copy_that_the_new_owner_cannot_purge() {
    let rig = Rig::new().await;
    let reader = rig.get("/");
    let asked = rig.asked().await;
    rig.publishers.replace(publishers(&format!("http://{}", rig.origin.local_addr().unwrap()), ["p2", "p1"]));
    rig.gate.invalidate_all();
    asked.reply(200, FRESH, "overtaken").await;
    rig.asked().await.reply(200, FRESH, "routed again").await;
    assert_eq!(reader.await.unwrap().body, "routed again");
    rig.purge(crate::rig::FINGERPRINTER.publisher("p2").everything(), false);
    rig.miss("/", FRESH, "second owner").await;
}

#[tokio::test]
async fn an_edge_that_has_yet_to_learn_of_a_hosts_new_owner_does_not_show_it_the_old_copies() {
    let rig = Rig::new().await;
    rig.miss("/", FRESH, "page").await;
    let look = |publisher: &str| {
        rig.proxy.look(&RequestedPage {
            publisher: publisher.into(),
            authority: "p0.example".into(),
            target: "/".into(),
        })
    };
    assert!(matches!(look("p0"), PageState::Copies(copies) if copies[0].tags == ["t"]));
    assert!(matches!(look("p1"), PageState::UnknownHost));
}

#[tokio::test]
async fn a_tag_header_reads_the_same_with_an_x_before_its_name() {
    let rig = Rig::new().await;
    for (header, name) in [("X-TYPO3-Pid: 7", "pageId_7"), ("X-Cache-Groups: \"shoes\";v=1", "shoes")] {
        let target = format!("/{name}");
        rig.miss(&target, &format!("{FRESH}\n{header}"), "old").await;
        rig.purge(tag(name), false);
        rig.miss(&target, FRESH, "new").await;
    }
}
