//! The edge as a shield, with scripted children. `tests/caches` has real ones.

use std::time::Duration;

use larkspur_proxy::EdgeSettings;
use larkspur_runtime::boot_time;
use larkspur_service::inquiry::{PageState, RequestedPage};
use larkspur_tier::{AppliedSet, CopyTerms, ShieldLabel, backend_key};

use crate::rig::{CACHE_KEYS, FINGERPRINTER, FRESH, Got, Rig, keys, tag, url};

const ETAG: &str = "If-None-Match: \"1\"";

fn demand_for(terms: CopyTerms) -> String {
    let applied_set = AppliedSet::default();
    applied_set.settle();
    format!("Larkspur-Demand: {}", CACHE_KEYS.tier.demand(&applied_set, boot_time(), || terms).to_text())
}

/// The headers of a child's request.
fn child(lines: &str) -> String {
    format!("{}\n{lines}", demand_for(CopyTerms::default()))
}

fn label_in(rig: &Rig, request: &str, got: &Got) -> Option<ShieldLabel> {
    let text = request.lines().next()?.strip_prefix("Larkspur-Demand: ")?;
    let demand = CACHE_KEYS.tier.admit(text.as_bytes(), boot_time())?;
    ShieldLabel::parse(got.header("larkspur-label").as_bytes(), &demand, rig.edge).ok()
}

fn sorted_lines<'a>(lines: impl Iterator<Item = &'a str>) -> Vec<String> {
    let mut lines = Vec::from_iter(lines.filter(|line| !line.is_empty()).map(str::to_lowercase));
    lines.sort();
    lines
}

#[tokio::test]
async fn the_origin_gets_a_childs_headers_and_no_others() {
    let rig = Rig::new().await;
    let lines = "Host: P0.example:80\nX-Forwarded-For: 192.0.2.7\nX-Forwarded-Host: shop.example\nX-A: 1\nX-A: 2\n\
        Surrogate-Capability: abc=ESI/1.0\nRange: bytes=0-1\nIf-None-Match: \"0\"\nCache-Control: only-if-cached";
    let head = rig.read(&child(lines), "/a/../b?c", 200, FRESH).await.1.unwrap();
    assert!(head.starts_with("GET /a/../b?c HTTP/1.1"), "{head}");
    assert_eq!(sorted_lines(head.lines().skip(1)), sorted_lines(lines.lines()));
}

#[tokio::test]
async fn a_child_gets_the_origins_headers_and_a_label() {
    let (rig, request) = (Rig::new().await, child(""));
    let lines = "Cache-Control: max-age=3600\nAge: 7\nCache-Status: other; hit\nSurrogate-Key: t\n\
        Surrogate-Control: content=\"ESI/1.0\"\nDate: Mon, 04 Jan 2021 10:00:00 GMT";
    for is_shared in [false, true] {
        let (mut got, head) = rig.read(&request, "/", 200, lines).await;
        assert_eq!(
            (label_in(&rig, &request, &got) != Some(ShieldLabel::Own), head.is_none()),
            (is_shared, is_shared)
        );
        assert!(["larkspur-label", "content-length"].iter().all(|name| got.headers.remove(*name).is_some()));
        let got = Vec::from_iter(
            got.headers.iter().map(|(name, value)| format!("{name}: {}", value.to_str().unwrap())),
        );
        assert_eq!(sorted_lines(got.iter().map(String::as_str)), sorted_lines(lines.lines()));
    }
}

#[tokio::test]
async fn children_share_a_copy_only_if_their_requests_differ_as_any_two_guests_do() {
    let rig = Rig::new().await;
    let guest =
        "User-Agent: b\nAccept-Language: de\nX-Forwarded-For: 192.0.2.7\nX-Varnish: 5\nSec-Fetch-User: ?1";
    assert!(rig.reuses(&child("User-Agent: a"), &child(guest), 200, FRESH).await);
    assert!(!rig.reuses(&child(""), &child(guest), 200, &format!("{FRESH}\nVary: Accept-Language")).await);
    let public = "Cache-Control: public, max-age=3600";
    for name in ["Cookie", "Authorization", "X-Region", "X-Forwarded-Proto", "Surrogate-Capability"] {
        let [first, second] = ["a", "b"].map(|value| child(&format!("{name}: {value}")));
        assert!(rig.reuses(&first, &first, 200, public).await, "{name}");
        assert!(!rig.reuses(&first, &second, 200, public).await, "{name}");
        assert!(!rig.reuses(&first, &child(""), 200, public).await, "{name}");
    }
    let [one, other] = [1, 2].map(|cache_key| demand_for(CopyTerms { cache_key, ..CopyTerms::default() }));
    assert!(!rig.reuses(&one, &other, 200, FRESH).await);
    assert!(!rig.reuses(&child(""), "", 200, FRESH).await, "a reader of the shield has a child's copy");
    assert!(!rig.reuses(&child("X-A: 1\nConnection: x-a"), &child("X-A: 1"), 200, FRESH).await);
}

#[tokio::test]
async fn what_a_shield_does_not_share_costs_one_request_and_is_the_childs_own() {
    let (rig, request) =
        (Rig::with(EdgeSettings { memory_mib: 1, ..EdgeSettings::default() }).await, child(""));
    let large = "x".repeat(100_000);
    for (headers, body) in [
        ("Set-Cookie: a=1", "page"),
        ("Set-Cookie: a=1\nCache-Control: private=\"Set-Cookie\"", "page"),
        ("Cache-Control: private", "page"),
        ("Edge-Control: no-store", "page"),
        ("Larkspur-Tags: hidden", "page"),
        ("X-A: 1", &large),
    ] {
        for _ in 0..2 {
            let got = rig.miss_as(&request, "/", &format!("{FRESH}\n{headers}"), body).await;
            assert_eq!(
                (label_in(&rig, &request, &got), got.header("surrogate-key")),
                (Some(ShieldLabel::Own), "t")
            );
        }
    }
    assert_eq!(rig.metric("origin_requests"), 12);
}

#[tokio::test]
async fn a_reply_that_a_purge_overtakes_is_not_fetched_twice() {
    let (rig, request) = (Rig::new().await, child(""));
    let reader = rig.send("GET", "/", &request);
    let asked = rig.asked().await;
    rig.purge(tag("t"), false);
    asked.reply(200, FRESH, "old").await;
    assert_eq!(label_in(&rig, &request, &reader.await.unwrap()), Some(ShieldLabel::Own));
    rig.miss_as(&request, "/", FRESH, "new").await;
}

#[tokio::test]
async fn a_childs_304_is_its_own_and_renews_the_copy_only_if_it_asked_about_that() {
    let rig = Rig::new().await;
    rig.miss_as(&child(""), "/", FRESH, "page").await;
    rig.purge(tag("t"), true);
    let dated = format!("{ETAG}\nIf-Modified-Since: Mon, 04 Jan 2021 10:00:00 GMT");
    for question in ["If-None-Match: \"0\"", &dated, ETAG] {
        let request = child(question);
        let (got, head) = rig.read(&request, "/", 304, "X-Only: here").await;
        assert!(head.is_some(), "{question} found the copy renewed");
        assert_eq!((got.status, got.header("x-only"), got.header("etag")), (304, "here", ""));
        assert_eq!(label_in(&rig, &request, &got), Some(ShieldLabel::Own));
    }
    assert_eq!(rig.send("GET", "/", &child(ETAG)).await.unwrap().status, 304);
    assert_eq!(rig.send("GET", "/", &child("")).await.unwrap().body, "page");
    assert_eq!(rig.metric("origin_requests"), 4);
}

#[tokio::test]
async fn a_cookie_on_a_304_reaches_only_the_child_that_asked() {
    let rig = Rig::new().await;
    rig.miss_as(&child(""), "/", FRESH, "page").await;
    rig.purge(tag("t"), true);
    assert_eq!(rig.read(&child(ETAG), "/", 304, "Set-Cookie: a=1").await.0.header("set-cookie"), "a=1");
    assert_eq!(rig.read(&child(""), "/", 200, FRESH).await.0.header("set-cookie"), "");
}

#[tokio::test]
async fn a_slice_is_a_copy_of_its_own() {
    let rig = Rig::new().await;
    let slice = format!("{FRESH}\nContent-Range: bytes 0-3/9");
    for (range, is_fetched) in [("0-3", true), ("0-3", false), ("4-7", true)] {
        let (got, head) = rig.read(&child(&format!("Range: bytes={range}")), "/", 206, &slice).await;
        assert_eq!((got.status, &got.body[..], head.is_some()), (206, &b"read"[..], is_fetched));
    }
    assert!(!rig.reuses(&child(""), &child(""), 206, &slice).await);
}

#[tokio::test]
async fn no_child_gets_a_stale_copy_or_an_error_of_the_shields_for_the_origins() {
    let (rig, request) = (Rig::new().await, child(""));
    let lenient = "Cache-Control: max-age=60, stale-while-revalidate=600, stale-if-error=600\nAge: 100";
    rig.miss_as(&request, "/", lenient, "page").await;
    let got = rig.read(&request, "/", 503, "").await.0;
    assert_eq!((got.status, label_in(&rig, &request, &got)), (503, Some(ShieldLabel::Own)));
    let reader = rig.send("GET", "/", &request);
    drop(rig.asked().await);
    let got = reader.await.unwrap();
    assert_eq!((got.status, label_in(&rig, &request, &got)), (502, None));
}

#[tokio::test]
async fn a_copy_that_lacks_a_childs_spelling_must_be_newer_than_the_last_purge_of_that() {
    let rig = Rig::new().await;
    let spelled = |spelling: &str, clean_for| {
        demand_for(CopyTerms { keys: vec![url(spelling)], clean_for, ..CopyTerms::default() })
    };
    let (long, short) = (Duration::from_secs(3600), Duration::ZERO);
    rig.miss_as(&spelled("www.test/?a", long), "/", FRESH, "old").await;
    for demand in [spelled("www.test/?a", short), spelled("www.test/?b", long)] {
        assert_eq!(rig.send("GET", "/", &demand).await.unwrap().body, "old");
    }
    rig.miss_as(&spelled("www.test/?b", short), "/", FRESH, "new").await;
}

#[tokio::test]
async fn a_child_gets_no_copy_from_before_it_last_had_the_page() {
    let rig = Rig::new().await;
    let within = |max_age| demand_for(CopyTerms { max_age: Some(max_age), ..CopyTerms::default() });
    rig.miss_as(&child(""), "/", FRESH, "old").await;
    assert_eq!(rig.send("GET", "/", &within(Duration::from_secs(3600))).await.unwrap().body, "old");
    assert_eq!(rig.read(&within(Duration::ZERO), "/", 500, "").await.0.status, 500);
    rig.miss_as(&within(Duration::ZERO), "/", FRESH, "new").await;
}

/// A child may have applied a refused purge that its intake has lost, and that no shield will ever get.
#[tokio::test]
async fn after_a_write_off_each_copy_is_checked_once_before_a_child_gets_it() {
    let rig = Rig::new().await;
    rig.miss_as(&child(""), "/", FRESH, "page").await;
    rig.miss("/", FRESH, "page").await;
    rig.applied_set.write_off(boot_time());
    rig.hit("/").await;
    for is_checked in [true, false] {
        assert_eq!(rig.read(&child(ETAG), "/", 304, "").await.1.is_some(), is_checked);
    }
}

#[tokio::test]
async fn a_request_that_a_child_could_not_use_is_refused_before_the_origin_is_asked() {
    let rig = Rig::new().await;
    let of = |owner| demand_for(CopyTerms { owners: vec![owner], ..CopyTerms::default() });
    for (method, request, status) in [
        ("GET", "Larkspur-Demand: probe".into(), 403),
        ("GET", of(FINGERPRINTER.publisher("p1").everything()), 421),
        ("GET", child("Connection: keep-alive, X-Forwarded-Proto\nX-Forwarded-Proto: https"), 400),
        ("GET", child("Upgrade: websocket"), 400),
        ("POST", child(""), 400),
        ("PURGE", child("X-Forwarded-For: 192.0.2.7"), 400),
    ] {
        let got = rig.send(method, "/", &request).await.unwrap();
        assert_eq!((got.status, got.header("larkspur-label")), (status, ""));
    }
    rig.miss_as(&of(keys().everything()), "/", FRESH, "page").await;
    assert_eq!(rig.metric("origin_requests"), 1);
}

#[tokio::test]
async fn explain_shows_the_copies_that_a_shield_keeps_for_its_children() {
    let rig = Rig::new().await;
    for (cache_key, target) in [(1, "/a"), (2, "/a"), (1, "/ab")] {
        rig.miss_as(&demand_for(CopyTerms { cache_key, ..CopyTerms::default() }), target, FRESH, "page")
            .await;
    }
    let page = RequestedPage { publisher: "p0".into(), authority: "p0.example".into(), target: "/a".into() };
    let PageState::Copies(copies) = rig.proxy.look(&page) else { panic!("the host is unknown") };
    assert_eq!(Vec::from_iter(copies.iter().map(|copy| copy.variant.join(", "))), ["children"; 2]);
}

#[tokio::test]
async fn a_child_whose_backends_lack_the_origin_gets_no_copy() {
    let rig = Rig::new().await;
    let [origin, other] = [rig.origin.local_addr().unwrap().to_string(), "app.example".into()]
        .map(|name| backend_key(name.as_bytes()));
    let with = |backends| demand_for(CopyTerms { backends, ..CopyTerms::default() });
    rig.miss_as(&with(vec![other, origin]), "/", FRESH, "page").await;
    let got = rig.send("GET", "/", &with(vec![other])).await.unwrap();
    assert_eq!((got.status, got.header("larkspur-label")), (409, ""));
}
