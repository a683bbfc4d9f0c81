//! A copy goes only to readers for whom the origin would have chosen it.

use crate::rig::{FRESH, Rig};

#[tokio::test]
async fn an_odd_request_cannot_fill_the_variant_of_an_ordinary_one() {
    let (rig, mut planted) = (Rig::new().await, Vec::new());
    for case @ (vary, odd, ordinary) in [
        ("Accept-Language", "Accept-Language: d e", "Accept-Language: de"),
        ("Accept-Language", "Accept-Language: DE", "Accept-Language: de"),
        ("Accept-Language", "Accept_Language: de", ""),
        ("X-Theme", "X-Theme: a\nX.Theme: b", "X-Theme: a"),
        ("X_Theme", "X-Theme: b", ""),
        ("Accept-Language", "Accept-Language: de\nConnection: accept-language", "Accept-Language: de"),
        ("X-Forwarded-For", "", "X-Forwarded-For: 127.0.0.1"),
    ] {
        if rig.reuses(odd, ordinary, 200, &format!("{FRESH}\nVary: {vary}")).await {
            planted.push(case);
        }
    }
    assert_eq!(planted, []);
}

#[tokio::test]
async fn the_origin_sees_repeated_lines_joined_as_the_cache_compares_them() {
    let rig = Rig::new().await;
    let head = rig.read("X-Theme: a\nX-Theme: b\nCookie: a=1\nCookie: b=2", "/", 200, "").await.1.unwrap();
    assert!(head.contains("\nx-theme: a, b\r") && head.contains("\ncookie: a=1; b=2\r"), "{head}");
}

#[tokio::test]
async fn a_reply_that_plainly_varies_does_so_without_vary() {
    let rig = Rig::new().await;
    for (reply, first, alike, other) in [
        (
            "Content-Encoding: br",
            "Accept-Encoding: gzip, br",
            "Accept-Encoding: BR,gzip",
            "Accept-Encoding: gzip",
        ),
        ("Access-Control-Allow-Origin: http://a", "Origin: http://a", "Origin: http://a", "Origin: http://b"),
    ] {
        let headers = format!("{FRESH}\n{reply}");
        assert!(!rig.reuses(first, other, 200, &headers).await, "{reply}");
        assert!(rig.reuses(first, alike, 200, &headers).await, "{reply}");
    }
    let open = format!("{FRESH}\nAccess-Control-Allow-Origin: *");
    assert!(rig.reuses("Origin: http://a", "Origin: http://b", 200, &open).await);
}

#[tokio::test]
async fn a_name_that_vary_repeats_counts_once_and_too_many_names_are_not_stored() {
    let rig = Rig::new().await;
    let cookie = format!("Cookie: {}", "x".repeat(8_000));
    rig.miss_as(&cookie, "/", &format!("{FRESH}\nVary: {}", "Cookie, ".repeat(1000)), "page").await;
    rig.hit_as(&cookie, "/").await;
    assert!(rig.metric("cache_bytes") < 40_000, "{}", rig.metric("cache_bytes"));
    let names: String = (0..65).map(|number| format!("h{number}, ")).collect();
    assert!(!rig.reuses("", "", 200, &format!("{FRESH}\nVary: {names}")).await);
}

#[tokio::test]
async fn a_variant_that_was_wholly_hidden_does_not_outlive_the_copy_that_hid_it() {
    let (rig, translated) = (Rig::new().await, format!("{FRESH}\nVary: Accept-Language"));
    rig.miss_as("Accept-Language: de", "/", &translated, "first").await;
    rig.miss("/", "Cache-Control: public, max-age=0\nETag: \"2\"", "second").await;
    rig.miss("/", "Cache-Control: no-store", "third").await;
    let got = rig.read("Accept-Language: de", "/", 200, &translated).await.0;
    assert_ne!(got.body, "first");
}

#[tokio::test]
async fn nor_does_one_that_was_hidden_from_some_of_its_readers() {
    let (rig, both) = (Rig::new().await, "Accept-Language: de\nX-Theme: dark");
    rig.miss_as("Accept-Language: de", "/", &format!("{FRESH}\nVary: Accept-Language"), "first").await;
    let themed = "Cache-Control: public, max-age=0\nETag: \"2\"\nVary: X-Theme";
    rig.miss_as("X-Theme: dark", "/", themed, "second").await;
    rig.miss_as("X-Theme: dark", "/", "Cache-Control: no-store", "third").await;
    assert_ne!(rig.read(both, "/", 200, FRESH).await.0.body, "first");
}
