//! HTTP's rules where they meet purges or keep readers apart. `tests/http-cache` covers the rest.

use larkspur_proxy::EdgeSettings;

use crate::rig::{FRESH, Rig, tag};

#[tokio::test]
async fn a_reply_to_credentials_is_shared_only_if_the_origin_says_so() {
    let rig = Rig::new().await;
    rig.miss("/", FRESH, "anonymous").await;
    rig.miss_as("Authorization: a", "/", FRESH, "for a").await;
    rig.miss_as("Authorization: b", "/", "Cache-Control: public, max-age=3600", "for members").await;
    assert_eq!(rig.hit_as("Authorization: c", "/").await.body, "for members");
    assert_eq!(rig.hit("/").await.body, "anonymous");
}

#[tokio::test]
async fn a_purge_uncovers_no_variant_that_its_copy_had_hidden() {
    let rig = Rig::new().await;
    let translated = |language| format!("{FRESH}\nVary: Accept-Language\nCache-Tag: {language}");
    rig.miss_as("Accept-Language: de", "/", &translated("de"), "first").await;
    rig.miss_as("Accept-Language: fr", "/", &translated("fr"), "first").await;
    rig.purge(tag("fr"), false);
    rig.miss_as("Accept-Language: fr", "/", &translated("fr"), "first").await;
    assert_eq!(rig.hit_as("Accept-Language: de", "/").await.body, "first");

    rig.miss("/", &format!("{FRESH}\nCache-Tag: gained"), "second").await;
    rig.purge(tag("gained"), false);
    rig.miss_as("Accept-Language: fr", "/", &translated("fr"), "third").await;
    rig.miss_as("Accept-Language: de", "/", &translated("de"), "third").await;
}

#[tokio::test]
async fn no_variant_comes_back_when_the_copy_that_hid_it_has_expired() {
    let rig = Rig::new().await;
    let translated = format!("{FRESH}\nVary: Accept-Language");
    rig.miss_as("Accept-Language: de", "/", &translated, "first").await;
    rig.miss("/", "Cache-Control: public, max-age=0\nETag: \"2\"", "second").await;
    rig.miss_as("Accept-Language: fr", "/", &translated, "third").await;
    rig.miss_as("Accept-Language: de", "/", &translated, "third").await;
}

#[tokio::test]
async fn headers_meant_for_a_cdn_outrank_cache_control() {
    let rig = Rig::new().await;
    let cases = [
        ("CDN-Cache-Control: max-age=3600\nCache-Control: no-store", true),
        ("CDN-Cache-Control: private\nCache-Control: max-age=3600", false),
        ("CDN-Cache-Control: max-age=soon\nCache-Control: max-age=3600", false),
        ("Surrogate-Control: max-age=3600\nCache-Control: no-cache", true),
        ("Surrogate-Control: max-age=3600\nCache-Control: private", false),
    ];
    for (number, (headers, is_cached)) in cases.into_iter().enumerate() {
        let target = format!("/{number}");
        rig.miss(&target, headers, "page").await;
        let again = if is_cached { rig.hit(&target).await } else { rig.miss(&target, headers, "page").await };
        assert_eq!(again.header("surrogate-control"), "");
    }
}

#[tokio::test]
async fn a_cookie_marked_private_goes_to_the_first_reader_alone() {
    let rig = Rig::new().await;
    let headers = "Cache-Control: max-age=3600, private=\"Set-Cookie\"\nSet-Cookie: id=1";
    assert_eq!(rig.miss("/", headers, "page").await.header("set-cookie"), "id=1");
    assert_eq!(rig.hit("/").await.header("set-cookie"), "");
}

#[tokio::test]
async fn a_date_of_change_validates_only_if_it_is_older_than_the_reply() {
    let rig = Rig::new().await;
    for (second, is_used) in [(4, true), (5, false)] {
        let headers = format!(
            "Cache-Control: max-age=0\nDate: Mon, 04 Jan 2021 10:00:05 GMT\n\
             Last-Modified: Mon, 04 Jan 2021 10:00:0{second} GMT"
        );
        let target = format!("/{second}");
        rig.miss(&target, &headers, "old").await;
        let _reader = rig.get(&target);
        let asked = rig.asked().await;
        assert_eq!(asked.head.contains("if-modified-since"), is_used);
        asked.reply(200, "", "new").await;
    }
}

#[tokio::test]
async fn a_readers_validators_are_judged_against_the_version_after_the_purge() {
    let rig = Rig::new().await;
    let resume = "Range: bytes=1-\nIf-Range: \"1\"";
    rig.miss("/", FRESH, "old").await;
    assert_eq!(rig.hit_as("If-None-Match: W/\"0\", \"1\"", "/").await.status, 304);
    assert_eq!(rig.hit_as(resume, "/").await.header("content-range"), "bytes 1-2/3");
    assert_eq!(rig.send("GET", "/", "Range: bytes=3-").await.unwrap().status, 416);
    for request in ["If-None-Match: \"1\"", resume] {
        rig.purge(tag("t"), false);
        assert_eq!(rig.miss_as(request, "/", &FRESH.replace("\"1\"", "\"2\""), "new").await.status, 200);
    }
}

#[tokio::test]
async fn the_default_lifetime_is_only_for_replies_that_state_none() {
    let rig = Rig::with(EdgeSettings { default_ttl_s: 3600, ..EdgeSettings::default() }).await;
    rig.miss("/silent", "", "page").await;
    rig.hit("/silent").await;
    for headers in ["Cache-Control: max-age=0", "Cache-Control: no-cache", "Expires: 0", ""] {
        rig.miss("/stated", headers, "page").await;
    }
}
