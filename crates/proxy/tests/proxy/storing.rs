//! Replies that must not be stored, or not used once they have expired.

use crate::rig::{DATED, FRESH, Rig};

/// The cases, each sent with `Last-Modified`, whose reply reaches a second reader.
async fn reused<'a>(cases: &[&'a str]) -> Vec<&'a str> {
    let (rig, mut reused) = (Rig::new().await, Vec::new());
    for case in cases {
        if rig.reuses("", "", 200, &format!("{DATED}\n{case}")).await {
            reused.push(*case);
        }
    }
    reused
}

#[tokio::test]
async fn a_malformed_caching_header_means_do_not_store() {
    let values = [
        "private; max-age=600",
        "private max-age=600",
        "no-store; no-cache",
        "max-age=600; private",
        "no-store;a=b",
        "max-age=600, \"private\"",
        "max-age=600, 'private'",
        "max-age=600, a=\"b, private",
        "max-age=600, a=\"b\" private",
        "max-age=600, private=true",
        "max-age=600, no_store",
        "max-age=600, nocache",
        "max-age=600, public=false",
        "max-age=600,\u{a0}private",
        "max-age:0",
        "maxage=0",
        "max-age",
        "max-age=soon",
        "max-age=600, max-age=60",
    ];
    let mut cases = Vec::new();
    // Under RFC 9213 an invalid field is ignored, and the last of two lifetimes holds.
    let has_meaning = |value| matches!(value, "max-age:0" | "max-age=600, max-age=60");
    for name in ["Cache-Control", "CDN-Cache-Control", "Surrogate-Control"] {
        for beside in ["", "\nCache-Control: max-age=600", "\nCDN-Cache-Control: max-age=600"] {
            let is_overridden = |value: &str| {
                beside.contains("CDN") && value.starts_with("max-age") && !value.contains("600")
            };
            let values = values
                .iter()
                .filter(|value| !name.starts_with("CDN") || !has_meaning(**value) && !is_overridden(value));
            cases.extend(values.map(|value| format!("{name}: {value}{beside}")));
        }
    }
    assert_eq!(reused(&cases.iter().map(String::as_str).collect::<Vec<_>>()).await, [""; 0]);
}

#[tokio::test]
async fn a_cdn_cache_control_counts_only_if_it_is_a_structured_field() {
    let invalid =
        ["Max-Age=600", "max-age=600, &&", "max-age=600,", "max-age=600,,a", "max-age=600+30", "max-age:0"];
    let valid = [
        "max-age=600;why=sale",
        "max-age=600, a=(b c), d=:YQ==:, e=f/g",
        "max-age=600, public=?1, no-store=?0",
        "max-age=600, a=\"b, private, c\"",
        "max-age=soon, max-age=600",
        "max-age=600, private=\"X-A, X-B\"",
        "public\nCDN-Cache-Control: max-age=600",
    ];
    let beside = |general: &str, values: &[&str]| {
        Vec::from_iter(
            values.iter().map(|value| format!("Cache-Control: {general}\nCDN-Cache-Control: {value}")),
        )
    };
    for (cases, are_reused) in [
        (beside("no-store", &invalid), false),
        (
            beside("no-store", &["max-age=\"600\"", "max-age=600.0", "max-age=600\nCDN-Cache-Control: A"]),
            false,
        ),
        (beside("max-age=600", &["max-age=600, max-age=soon", "no-store=?1"]), false),
        (beside("max-age=600", &invalid), true),
        (beside("no-store", &valid), true),
    ] {
        let cases = Vec::from_iter(cases.iter().map(String::as_str));
        assert_eq!(reused(&cases).await, if are_reused { &cases[..] } else { &[] });
    }
}

#[tokio::test]
async fn of_headers_that_conflict_the_one_that_forbids_holds() {
    let cases = [
        "Cache-Control: private, no-store\nCDN-Cache-Control: stale-if-error=60",
        "Cache-Control: no-store\nCDN-Cache-Control: public",
        "Cache-Control: no-store\nSurrogate-Control: stale-while-revalidate=60",
        "Cache-Control: private\nCDN-Cache-Control: max-age=600",
        "Cache-Control: public, max-age=600\nCache-Control: private",
        "Surrogate-Control: no-store\nCDN-Cache-Control: max-age=600",
        "Surrogate-Control: no-store-remote",
        "Surrogate-Control: no-store;Larkspur",
        "Cache-Control: private\nConnection: cache-control",
        "Set-Cookie: id=1\nConnection: set-cookie",
        "Vary: *\nConnection: vary",
        "Vary: \"Cookie\"",
        "Trailer: Cache-Control",
    ];
    assert_eq!(reused(&cases).await, [""; 0]);
}

#[tokio::test]
async fn unusual_but_valid_headers_are_stored() {
    let rig = Rig::new().await;
    let cases = [
        "Cache-Control: ,MAX-AGE=\"600\" ,, immutable, a=\"b, \\\"private\\\"; c\", post-check=0",
        "Cache-Control: max-age=600\nCache-Control: public, max-age=600",
        "Cache-Control: max-age=600\nCDN-Cache-Control: stale-if-error=60",
        "Surrogate-Control: max-age=600+30, content=\"ESI/1.0;x\", no-store;other",
    ];
    for (number, headers) in cases.into_iter().enumerate() {
        rig.miss(&format!("/{number}"), headers, "page").await;
        rig.hit(&format!("/{number}")).await;
    }
}

#[tokio::test]
async fn no_lifetime_is_guessed_or_stretched_against_the_origins_word() {
    let (rig, mut served) = (Rig::new().await, Vec::new());
    let cases = [
        "Cache-Control: s-maxage=10, stale-while-revalidate=3600\nAge: 20",
        "Cache-Control: s-maxage=10, stale-if-error=3600\nAge: 20",
        "Cache-Control: max-age=0\nCDN-Cache-Control: stale-if-error=0",
        "Cache-Control: no-cache\nCDN-Cache-Control: stale-if-error=3600",
        "Cache-Control: max-age=10, must-revalidate\nSurrogate-Control: stale-if-error=3600\nAge: 20",
        "Expires: 0\nCDN-Cache-Control: public",
        "Cache-Control: max-age=600\nAge: 0\nAge: 7200",
        "Pragma: no-cache",
    ];
    for (number, case) in cases.into_iter().enumerate() {
        let target = format!("/{number}");
        rig.read("", &target, 200, &format!("{DATED}\n{case}")).await;
        if rig.read("", &target, 503, "").await.0.status != 503 {
            served.push(case);
        }
    }
    assert_eq!(served, [""; 0]);
}

#[tokio::test]
async fn a_refusal_of_one_readers_request_is_not_given_to_the_next() {
    let (rig, mut stored) = (Rig::new().await, Vec::new());
    for status in [400, 401, 403, 404, 406, 408, 410, 413, 429, 431] {
        if rig.reuses("", "", status, "Cache-Control: public, max-age=600").await {
            stored.push(status);
        }
    }
    assert_eq!(stored, [404, 410]);
}

#[tokio::test]
async fn a_body_in_a_transfer_coding_is_refused_in_both_directions() {
    let rig = Rig::new().await;
    for codings in ["gzip, chunked", "gzip\nTransfer-Encoding: chunked", "chunked, chunked", "deflate"] {
        let mut reader = rig.get("/");
        let got = loop {
            tokio::select! {
                mut asked = rig.asked() => {
                    asked.start(200, &format!("{FRESH}\nTransfer-Encoding: {codings}")).await;
                    asked.write("5\r\ncoded\r\n0\r\n\r\n").await;
                }
                got = &mut reader => break got.unwrap(),
            }
        };
        assert_eq!(got.status, 502, "{codings}");
    }
    assert_eq!(rig.send("POST", "/", "Transfer-Encoding: gzip, chunked").await.unwrap().status, 501);
}

#[tokio::test]
async fn a_copy_goes_if_an_unannounced_trailer_has_tags_or_rules() {
    let rig = Rig::new().await;
    for (target, trailer, is_kept) in [
        ("/a", "Surrogate-Key: late", false),
        ("/b", "Cache-Control: private", false),
        ("/c", "X-Sum: 1", true),
    ] {
        let reader = rig.get(target);
        let mut asked = rig.asked().await;
        asked.start(200, &format!("{FRESH}\nTransfer-Encoding: chunked")).await;
        asked.write(&format!("4\r\npage\r\n0\r\n{trailer}\r\n\r\n")).await;
        assert_eq!(reader.await.unwrap().body, "page");
        assert_eq!(rig.read("", target, 200, "").await.1.is_none(), is_kept, "{trailer}");
    }
}

#[tokio::test]
async fn what_another_cdn_may_not_store_is_not_shared() {
    let rig = Rig::new().await;
    for line in ["Cloudflare-CDN-Cache-Control: no-store", "Edge-Control: no-store"] {
        assert!(!rig.reuses("", "", 200, &format!("{FRESH}\n{line}")).await, "{line}");
    }
}
