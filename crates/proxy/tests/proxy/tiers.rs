//! What only a scripted shield can show. `tests/caches/test_tiers.py` has the rest, on real processes.

use std::collections::HashSet;
use std::time::Duration;

use http_body_util::BodyExt;
use larkspur_gate::validators::Trust;
use larkspur_proxy::Settings;
use larkspur_runtime::boot_time;
use larkspur_service::inquiry::{Holding, Page};
use larkspur_tier::{
    Assembly, Demand, Holdings, Label, Life, Member, Partition, Provenance, Spellings, TierKeys,
};
use larkspur_types::Fingerprint;
use tokio::net::{TcpListener, TcpStream};

use crate::rig::{Asked, CACHE_KEYS, DATED, FRESH, Got, Rig, keys, tag, until, url};

async fn shielded() -> (Rig, TcpListener) {
    shielded_with(Settings::default()).await
}

async fn shielded_with(settings: Settings) -> (Rig, TcpListener) {
    let shield = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let shields = vec![format!("http://{}", shield.local_addr().unwrap()).parse().unwrap()];
    (Rig::with(Settings { shields, ..settings }).await, shield)
}

fn childs_demand() -> String {
    demand_for(Spellings::default())
}

fn demand_for(spellings: Spellings) -> String {
    let (child, holdings) = (Member { keys: TierKeys::new([7]), id: 1 }, Holdings::default());
    holdings.settle();
    format!("Larkspur-Demand: {}", child.demand(&holdings, boot_time(), &[], || spellings).to_text())
}

fn demand_in(asked: &Asked<TcpStream>) -> Demand {
    let text = asked.head.lines().find_map(|line| line.strip_prefix("larkspur-demand: ")).unwrap();
    Member { keys: TierKeys::new([7]), id: 1 }.admit(text.as_bytes(), boot_time()).unwrap()
}

/// A shield's word that its copy has these keys, besides the publisher's.
fn label_for(asked: &Asked<TcpStream>, trust: Trust, more_keys: &[Fingerprint]) -> String {
    label_of(asked, Provenance { trust, ..copy_with(more_keys) })
}

fn copy_with(more_keys: &[Fingerprint]) -> Provenance {
    Provenance {
        keys: [&[keys().everything()], more_keys].concat(),
        age: Duration::ZERO,
        trust: Trust::Strong,
        is_own: false,
        is_template: false,
        life: Life::default(),
    }
}

fn label_of(asked: &Asked<TcpStream>, copy: Provenance) -> String {
    format!("Larkspur-Label: {}", demand_in(asked).label_text(&Label::Known(copy)))
}

async fn asked_of(shield: &TcpListener) -> Asked<TcpStream> {
    Asked::read(shield.accept().await.unwrap().0).await
}

fn label_in(demand: &str, got: &Got) -> Label {
    let text = demand.strip_prefix("Larkspur-Demand: ").unwrap();
    let demand = Member { keys: TierKeys::new([7]), id: 2 }.admit(text.as_bytes(), boot_time()).unwrap();
    demand.read_label(got.header("larkspur-label").as_bytes()).unwrap()
}

/// Whether a child is told that it may keep what it got.
fn is_known(demand: &str, got: &Got) -> bool {
    matches!(label_in(demand, got), Label::Known(_))
}

#[tokio::test]
async fn a_child_does_not_wait_for_a_fetch_that_waits_for_another_shield() {
    let (rig, shield) = shielded().await;
    let _reader = rig.get("/");
    let _pending = asked_of(&shield).await;
    let got = rig.miss_as(&childs_demand(), "/", FRESH, "page").await;
    assert_eq!(got.header("surrogate-key"), "t");
    assert_eq!(rig.metric("shield_passed_over/down"), 0, "the first fetch still waits");
}

#[tokio::test]
async fn a_reply_with_no_label_is_not_used_and_an_edge_refuses_its_own_demand() {
    let (rig, shield) = shielded().await;
    let reader = rig.get("/");
    let asked = asked_of(&shield).await;
    let demand = asked.head.lines().find(|line| line.starts_with("larkspur-demand")).unwrap().to_owned();
    assert_eq!(rig.send("GET", "/", &demand).await.unwrap().status, 508);

    asked.reply(200, FRESH, "a stranger's copy").await;
    let asked = rig.asked().await;
    assert!(!asked.head.contains("larkspur-demand"));
    asked.reply(200, FRESH, "page").await;
    assert_eq!(reader.await.unwrap().body, "page");
    assert_eq!(rig.metric("shield_passed_over/refused"), 1);
}

#[tokio::test]
async fn the_origin_hears_of_the_reader_from_a_child_and_from_nobody_else() {
    let rig = Rig::new().await;
    let claims = "X-Forwarded-For: 192.0.2.7\nX-Forwarded-Proto: https";
    for (headers, is_believed) in [(format!("{}\n{claims}", childs_demand()), true), (claims.into(), false)] {
        let head = rig.read(&headers, "/", 200, FRESH).await.1.unwrap();
        assert_eq!([head.contains("192.0.2.7"), head.contains("proto: https")], [is_believed; 2]);
    }
}

#[tokio::test]
async fn the_origin_hears_that_a_child_does_esi_and_nobody_else_gets_that_page() {
    let (rig, esi) = (Rig::new().await, "Surrogate-Capability: abc=ESI/1.0");
    let child = format!("{}\n{esi}", childs_demand());
    let head = rig.read(&child, "/", 200, FRESH).await.1.unwrap();
    assert!(head.contains("surrogate-capability: abc=ESI/1.0, larkspur="), "{head}");
    assert!(rig.read(&child, "/", 200, FRESH).await.1.is_none(), "it is not kept");
    let head = rig.read(esi, "/", 200, FRESH).await.1.expect("a reader got the template");
    assert!(!head.contains("ESI"), "{head}");
}

#[tokio::test]
async fn a_replayed_demand_cannot_claim_the_address_that_a_purge_came_from() {
    let intake = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let purge_intakes = vec![format!("http://{}", intake.local_addr().unwrap()).parse().unwrap()];
    let rig = Rig::with(Settings { purge_intakes, ..Settings::default() }).await;
    let _sender = rig.send("PURGE", "/", &format!("{}\nX-Forwarded-For: 192.0.2.7", childs_demand()));
    let head = Asked::read(intake.accept().await.unwrap().0).await.head;
    assert!(head.contains(&CACHE_KEYS.sender.vouch(&keys(), [127, 0, 0, 1].into())), "{head}");
}

#[tokio::test]
async fn a_copy_that_lacks_a_childs_spelling_must_be_newer_than_the_last_purge_of_that() {
    let rig = Rig::new().await;
    let spelled = |spelling: &str, clean_for| {
        demand_for(Spellings { keys: vec![url(spelling)], clean_for, ..Spellings::default() })
    };
    let (long, short) = (Duration::from_secs(3600), Duration::ZERO);
    rig.miss_as(&spelled("www.test/?a", long), "/", FRESH, "old").await;
    for demand in [spelled("www.test/?a", short), spelled("www.test/?b", long)] {
        assert_eq!(rig.send("GET", "/", &demand).await.unwrap().body, "old");
    }
    assert_eq!(rig.miss_as(&spelled("www.test/?b", short), "/", FRESH, "new").await.body, "new");
}

#[tokio::test]
async fn a_shield_uses_and_stores_no_copy_for_a_read_that_its_child_does_not_cache() {
    let rig = Rig::new().await;
    let demand = Member { keys: TierKeys::new([7]), id: 1 }.demand_uncached(Partition::by_digest(1 << 20));
    let demand = format!("Larkspur-Demand: {}", demand.to_text());
    rig.miss_as("", "/", FRESH, "guest").await;
    for reader in ["alice", "bob"] {
        assert_eq!(rig.miss_as(&demand, "/", FRESH, reader).await.body, reader);
    }
    assert_eq!(rig.send("GET", "/", "").await.unwrap().body, "guest");
}

#[tokio::test]
async fn a_shield_sends_on_the_range_of_a_read_that_its_child_does_not_cache() {
    let rig = Rig::new().await;
    let demand = Member { keys: TierKeys::new([7]), id: 1 }.demand_uncached(Partition::by_digest(1 << 20));
    let _reader = rig.send("GET", "/", &format!("Larkspur-Demand: {}\nRange: bytes=2-3", demand.to_text()));
    let asked = rig.asked().await;
    assert!(asked.head.contains("range: bytes=2-3"), "{}", asked.head);
}

#[tokio::test]
async fn explain_shows_the_copies_that_a_shield_keeps_apart_for_its_children() {
    let rig = Rig::new().await;
    for (digest, target) in [(1 << 20, "/a"), (2 << 20, "/a"), (1 << 20, "/ab")] {
        let demand =
            demand_for(Spellings { partition: Partition::by_digest(digest), ..Spellings::default() });
        rig.miss_as(&demand, target, FRESH, "page").await;
    }
    let page = Page { publisher: "p0".into(), authority: "p0.example".into(), target: "/a".into() };
    let Holding::Copies(copies) = rig.proxy.look(&page) else { panic!("the host is unknown") };
    assert_eq!(Vec::from_iter(copies.iter().map(|copy| copy.variant.join(", "))), ["http, child's key"; 2]);
}

#[tokio::test]
async fn a_child_trusts_no_etag_that_its_shield_distrusts() {
    let (rig, shield) = shielded().await;
    for _ in 0..2 {
        let reader = rig.get("/");
        let asked = asked_of(&shield).await;
        assert!(!asked.head.contains("if-none-match"));
        let label = label_for(&asked, Trust::None, &[]);
        let headers = format!("Cache-Control: max-age=60\nETag: \"1\"\nxkey: t\n{label}");
        asked.reply(200, &headers, "page").await;
        assert!(reader.await.unwrap().header("cache-status").contains("stored"));
        rig.purge(tag("t"), true);
    }
}

#[tokio::test]
async fn a_child_gets_the_rules_that_made_its_shield_refuse_a_reply() {
    let (rig, demand) = (Rig::new().await, childs_demand());
    for method in ["GET", "OPTIONS"] {
        let child = rig.send(method, "/", &demand);
        rig.asked().await.reply(200, &format!("{FRESH}\nSurrogate-Control: no-store"), "page").await;
        let got = child.await.unwrap();
        assert_eq!((got.header("surrogate-control"), is_known(&demand, &got)), ("no-store", false));
    }
}

#[tokio::test]
async fn a_child_may_keep_what_its_shield_has_only_no_lifetime_or_room_for() {
    let (rig, demand) = (Rig::with(Settings { memory_mib: 1, ..Settings::default() }).await, childs_demand());
    let large = "x".repeat(100_000);
    for (headers, body, may_keep) in [
        ("", "page", true),
        (FRESH, &large, true),
        ("Surrogate-Control: max-age=0", "page", false),
        ("Cache-Control: private", &large, false),
    ] {
        assert_eq!(is_known(&demand, &rig.miss_as(&demand, "/", headers, body).await), may_keep, "{headers}");
    }
    assert!(!is_known(&demand, &rig.miss_as(&format!("{demand}\nCookie: a"), "/", "", "page").await));
}

#[tokio::test]
async fn a_child_does_not_keep_a_reply_whose_tags_come_in_a_trailer() {
    let (rig, demand) = (Rig::new().await, childs_demand());
    for (trailer, may_keep) in [("Surrogate-Key: late", false), ("X-Sum: 1", true)] {
        let child = rig.send("GET", "/", &demand);
        let mut asked = rig.asked().await;
        asked.start(200, "Cache-Control: max-age=60\nTransfer-Encoding: chunked").await;
        asked.write(&format!("4\r\npage\r\n0\r\n{trailer}\r\n\r\n")).await;
        let mut got = child.await.unwrap();
        assert_eq!(got.body, "page");
        if may_keep {
            // On a busy machine the first may not have waited for the end.
            got = rig.send("GET", "/", &demand).await.unwrap();
        }
        assert_eq!(is_known(&demand, &got), may_keep, "{trailer}");
    }
}

#[tokio::test]
async fn the_age_that_a_child_is_told_is_never_less_than_the_copys() {
    let rig = Rig::new().await;
    rig.miss("/", FRESH, "page").await;
    assert_ne!(rig.send("GET", "/", &childs_demand()).await.unwrap().header("age"), "0");
}

#[tokio::test]
async fn a_shields_copy_that_this_edge_would_not_share_goes_to_no_reader() {
    for (request, status, headers) in [
        ("Authorization: b", 200, FRESH),
        ("Cookie: b", 200, DATED),
        ("", 200, "CDN-Cache-Control: no-store"),
        ("", 200, "Vary: X-Forwarded-For"),
        ("Accept-Encoding: identity", 200, "Content-Encoding: gzip"),
        ("Origin: https://b.example", 200, "Access-Control-Allow-Origin: https://a.example"),
        ("", 403, FRESH),
        ("", 304, "Set-Cookie: session=a"),
        ("", 416, "Set-Cookie: session=a"),
    ] {
        let (rig, shield) = shielded().await;
        let mut reader = rig.send("GET", "/", request);
        let asked = asked_of(&shield).await;
        let label = label_for(&asked, Trust::Strong, &[]);
        asked.reply(status, &format!("{headers}\n{label}"), "another's").await;
        tokio::select! {
            asked = rig.asked() => asked.reply(200, headers, "own").await,
            got = &mut reader => panic!("{request} got {:?}", got.unwrap().body),
        }
        assert_eq!(reader.await.unwrap().body, "own");
    }
}

#[tokio::test]
async fn a_public_page_to_which_a_personal_copy_has_led_is_asked_of_the_shield_once_more() {
    let (rig, shield) = shielded().await;
    let reader = rig.get("/");
    for (hides_copy, body) in [(true, "another's"), (false, "own")] {
        let asked = asked_of(&shield).await;
        let demand = demand_in(&asked);
        assert_eq!(demand.refuses_copies(), !hides_copy);
        let assembly = Assembly {
            owners: vec![keys().everything()],
            is_own: true,
            is_composed: true,
            hides_copy,
            is_template: false,
        };
        let label = demand.label_text(&Label::Assembled(assembly));
        asked.reply(200, &format!("{FRESH}\nLarkspur-Label: {label}"), body).await;
    }
    assert_eq!(reader.await.unwrap().body, "own");
}

#[tokio::test]
async fn a_page_that_a_shield_composed_of_such_a_copy_is_asked_of_the_shield_once_more() {
    for is_own_at_last in [true, false] {
        let (rig, shield) = shielded().await;
        let reader = rig.get("/");
        for (refuses_copies, is_own) in [(false, false), (true, is_own_at_last)] {
            let asked = asked_of(&shield).await;
            let demand = demand_in(&asked);
            assert_eq!(demand.refuses_copies(), refuses_copies);
            let assembly = Assembly {
                owners: vec![keys().everything()],
                is_own,
                is_composed: true,
                ..Assembly::default()
            };
            let label = demand.label_text(&Label::Assembled(assembly));
            let headers = format!("Cache-Control: private\nLarkspur-Label: {label}");
            asked.reply(200, &headers, if is_own { "own" } else { "another's" }).await;
        }
        if !is_own_at_last {
            rig.asked().await.reply(200, "Cache-Control: private", "own").await;
        }
        assert_eq!(reader.await.unwrap().body, "own");
    }
}

#[tokio::test]
async fn a_shields_304_answers_no_purge_of_a_key_that_its_copy_lacks() {
    let (rig, shield) = shielded().await;
    let spelling = url("www.test/offer");
    rig.miss_as(&demand_for(Spellings { keys: vec![spelling], ..Spellings::default() }), "/", FRESH, "old")
        .await;
    rig.purge(spelling, true);
    let mut reader = rig.get("/");
    for (status, body) in [(304, ""), (200, "whole")] {
        let asked = tokio::select! {
            asked = asked_of(&shield) => asked,
            _ = &mut reader => panic!("the copy was renewed"),
        };
        let label = label_for(&asked, Trust::Strong, &[tag("t")]);
        asked.reply(status, &format!("{FRESH}\n{label}"), body).await;
    }
    assert_eq!(reader.await.unwrap().body, "whole");
}

#[tokio::test]
async fn a_shield_that_freezes_in_a_body_does_not_hold_up_the_pages_next_reader() {
    let (rig, shield) = shielded_with(Settings { origin_timeout_ms: 3_600_000, ..Settings::default() }).await;
    let reader = rig.stream("/");
    let mut asked = asked_of(&shield).await;
    let label = label_for(&asked, Trust::Strong, &[]);
    asked.start(200, &format!("{FRESH}\nContent-Length: 9\n{label}")).await;
    let reading = tokio::spawn(reader.await.unwrap().collect());
    until(|| reading.is_finished()).await;
    rig.miss("/", FRESH, "page").await;
}

#[tokio::test]
async fn a_frozen_shield_is_passed_over_however_short_the_timeout() {
    let (rig, _frozen) = shielded_with(Settings { origin_timeout_ms: 100, ..Settings::default() }).await;
    for _ in 0..200 {
        rig.get("/").await.unwrap();
        if rig.metric("shield_passed_over/down") > 0 {
            return;
        }
    }
    panic!("the origin was never asked");
}

#[tokio::test]
async fn a_child_tells_its_shield_which_readers_it_keeps_apart() {
    let trusted_proxies = vec!["127.0.0.0/8".parse().unwrap()];
    let (rig, shield) = shielded_with(Settings { trusted_proxies, ..Settings::default() }).await;
    let mut partitions = HashSet::new();
    for (page, request) in
        ["", "X-Forwarded-Proto: https", "Cookie: a", "Authorization: a"].iter().enumerate()
    {
        let reader = rig.send("GET", &format!("/{page}"), request);
        let asked = asked_of(&shield).await;
        partitions.insert(demand_in(&asked).partition().to_text());
        let label = label_for(&asked, Trust::None, &[]);
        asked.reply(200, &format!("Cache-Control: s-maxage=60\n{label}"), "page").await;
        reader.await.unwrap();
    }
    assert_eq!(partitions.len(), 4);
}

#[tokio::test]
async fn a_shield_keeps_apart_what_a_childs_own_key_does() {
    let rig = Rig::new().await;
    let demand =
        |digest| demand_for(Spellings { partition: Partition::by_digest(digest), ..Spellings::default() });
    for (request, body) in [(demand(1 << 20), "one"), (demand(2 << 20), "two"), (String::new(), "a guest's")]
    {
        rig.miss_as(&request, "/", FRESH, body).await;
    }
    assert_eq!(rig.send("GET", "/", &demand(1 << 20)).await.unwrap().body, "one");
}

#[tokio::test]
async fn a_body_that_the_origin_confirms_for_a_child_is_that_childs_own() {
    let (rig, demand) = (Rig::new().await, childs_demand());
    rig.miss("/", "Cache-Control: no-cache\nETag: \"1\"", "page").await;
    let label = label_in(&demand, &rig.read(&demand, "/", 304, "").await.0);
    assert!(matches!(label, Label::Known(Provenance { is_own: true, .. })), "{label:?}");
}

#[tokio::test]
async fn a_shield_that_has_stopped_listening_may_finish_its_bodies() {
    let (rig, shield) = shielded().await;
    let reader = rig.stream("/");
    let mut asked = asked_of(&shield).await;
    let label = label_for(&asked, Trust::Strong, &[]);
    asked.start(200, &format!("{FRESH}\nTransfer-Encoding: chunked\n{label}")).await;
    let reader = tokio::spawn(Got::read(reader.await.unwrap()));
    drop(shield);
    for page in ["/a", "/b", "/c"] {
        rig.miss(page, FRESH, "page").await;
        asked.chunk("x").await;
    }
    asked.chunk("").await;
    assert_eq!(reader.await.unwrap().body, "xxx");
}

#[tokio::test]
async fn a_child_that_joins_a_slow_body_is_told_that_it_is_shared() {
    let (rig, demand) = (Rig::new().await, childs_demand());
    let first = rig.stream("/");
    let mut asked = rig.asked().await;
    asked.start(200, &format!("{FRESH}\nTransfer-Encoding: chunked")).await;
    let _first = first.await.unwrap();
    let label = label_in(&demand, &rig.send("HEAD", "/", &demand).await.unwrap());
    assert!(label.is_shared() && !matches!(label, Label::Known(_)), "{label:?}");
}

#[tokio::test]
async fn a_child_keeps_no_template_that_it_fetched_past_its_shield() {
    let (rig, shield) = shielded().await;
    drop(shield);
    let redirect = format!("{FRESH}\nX-Accel-Redirect: /file");
    for (path, headers, body) in [("/esi", FRESH, "<esi:include/>"), ("/file", &redirect, "")] {
        assert_eq!(rig.miss(path, headers, body).await.body, body);
        let mut reader = rig.get(path);
        tokio::select! {
            asked = rig.asked() => asked.reply(200, FRESH, "page").await,
            _ = &mut reader => panic!("{path} was kept"),
        }
        reader.await.unwrap();
        assert_eq!(rig.get(path).await.unwrap().body, "page");
    }
}

#[tokio::test]
async fn an_edge_that_is_its_own_shield_keeps_a_page_with_markup() {
    let (rig, shield) = shielded().await;
    let reader = rig.get("/");
    asked_of(&shield).await.reply(508, "Connection: close", "").await;
    rig.asked().await.reply(200, FRESH, "<esi:include/>").await;
    reader.await.unwrap();
    tokio::select! {
        _ = asked_of(&shield) => panic!("it was not kept"),
        got = rig.get("/") => assert_eq!(got.unwrap().body, "<esi:include/>"),
    }
}

#[tokio::test]
async fn a_purged_copy_from_the_origin_gives_way_to_no_older_one_of_the_shields() {
    let (rig, shield) = shielded().await;
    let (before, reader) = (boot_time(), rig.get("/"));
    asked_of(&shield).await.reply(503, "Connection: close", "").await;
    rig.asked().await.reply(200, &format!("{FRESH}\nCache-Tag: gained"), "page").await;
    reader.await.unwrap();
    rig.purge(crate::rig::tag("gained"), false);
    let _reader = rig.get("/");
    let demand = demand_in(&asked_of(&shield).await);
    assert!(!demand.is_answered_by(before, |_| true) && demand.is_answered_by(boot_time(), |_| true));
}

#[tokio::test]
async fn a_shield_gives_no_copy_to_a_child_that_refuses_them() {
    let rig = Rig::new().await;
    rig.miss("/", FRESH, "page").await;
    let demand = demand_for(Spellings { refuses_copies: true, ..Spellings::default() });
    assert_eq!(rig.send("GET", "/", &demand).await.unwrap().status, 503);
}

#[tokio::test]
async fn a_copy_expires_when_its_shield_says_whatever_its_headers_do() {
    let (rig, shield) = shielded().await;
    for (age_s, body) in [(100_600, "expired"), (100_000, "older than its max-age")] {
        let reader = rig.get("/");
        let asked = tokio::time::timeout(Duration::from_secs(60), asked_of(&shield)).await.expect("a miss");
        let label =
            label_of(&asked, Provenance { life: Life { age_s, lifetime_s: 100_600 }, ..copy_with(&[]) });
        asked.reply(200, &format!("Cache-Control: max-age=86400\nConnection: close\n{label}"), body).await;
        assert_eq!(reader.await.unwrap().body, body);
    }
    tokio::select! {
        got = rig.get("/") => assert_eq!(got.unwrap().body, "older than its max-age"),
        _ = asked_of(&shield) => panic!("the copy was not kept"),
    }
}

#[tokio::test]
async fn a_purged_copy_from_one_shield_gives_way_to_no_older_one_that_lacks_the_tag() {
    let (rig, shield) = shielded().await;
    let shields_reply = async |tags: &[Fingerprint], age_s, body| {
        let asked = asked_of(&shield).await;
        let label = label_of(&asked, Provenance { age: Duration::from_secs(age_s), ..copy_with(tags) });
        asked.reply(200, &format!("Cache-Control: max-age=600\nConnection: close\n{label}"), body).await;
    };
    let gained = [tag("gained")];
    for (tags, age_s, body) in [(&gained[..], 0, "first"), (&gained, 60, "tagged"), (&[], 0, "newer")] {
        rig.purge(tag("gained"), false);
        let reader = rig.get("/");
        shields_reply(tags, age_s, body).await;
        assert_eq!(reader.await.unwrap().body, body);
    }
    let reader = rig.get("/other");
    shields_reply(&gained, 0, "tagged").await;
    reader.await.unwrap();
    rig.purge(tag("gained"), false);
    let reader = rig.get("/other");
    shields_reply(&[], 60, "older").await;
    let origin = async {
        rig.asked().await.reply(200, FRESH, "current").await;
        std::future::pending().await
    };
    let got = tokio::select! { got = reader => got.unwrap(), got = origin => got };
    assert_eq!(got.body, "current");
}
