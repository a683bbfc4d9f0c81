//! What only a scripted shield can show. `tests/caches/test_tiers.py` has the rest, on real processes.

use std::time::Duration;

use larkspur_gate::validators::Trust;
use larkspur_proxy::Settings;
use larkspur_runtime::boot_time;
use larkspur_tier::{Holdings, Label, Member, Provenance, Spellings, TierKeys};
use tokio::net::TcpListener;

use crate::rig::{Asked, CACHE_KEYS, FRESH, Rig, keys, tag, url};

async fn shielded() -> (Rig, TcpListener) {
    let shield = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let shields = vec![format!("http://{}", shield.local_addr().unwrap()).parse().unwrap()];
    (Rig::with(Settings { shields, ..Settings::default() }).await, shield)
}

fn childs_demand() -> String {
    demand_for(Spellings::default())
}

fn demand_for(spellings: Spellings) -> String {
    let (child, holdings) = (Member { keys: TierKeys::new([7]), id: 1 }, Holdings::default());
    holdings.settle();
    format!("Larkspur-Demand: {}", child.demand(&holdings, boot_time(), &[], || spellings).to_text())
}

#[tokio::test]
async fn a_child_does_not_wait_for_a_fetch_that_waits_for_another_shield() {
    let (rig, shield) = shielded().await;
    let _reader = rig.get("/");
    let _pending = Asked::read(shield.accept().await.unwrap().0).await;
    let got = rig.miss_as(&childs_demand(), "/", FRESH, "page").await;
    assert_eq!(got.header("surrogate-key"), "t");
    assert_eq!(rig.metric("shield_passed_over/down"), 0, "the first fetch still waits");
}

#[tokio::test]
async fn a_reply_with_no_label_is_not_used_and_an_edge_refuses_its_own_demand() {
    let (rig, shield) = shielded().await;
    let reader = rig.get("/");
    let asked = Asked::read(shield.accept().await.unwrap().0).await;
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
async fn a_child_trusts_no_etag_that_its_shield_distrusts() {
    let (rig, shield) = shielded().await;
    for _ in 0..2 {
        let reader = rig.get("/");
        let asked = Asked::read(shield.accept().await.unwrap().0).await;
        assert!(!asked.head.contains("if-none-match"));
        let text = asked.head.lines().find_map(|line| line.strip_prefix("larkspur-demand: ")).unwrap();
        let demand = Member { keys: TierKeys::new([7]), id: 1 }.admit(text.as_bytes(), boot_time());
        let copy = Provenance {
            keys: vec![keys().everything()],
            age: Duration::ZERO,
            trust: Trust::None,
            is_own: false,
        };
        let label = demand.unwrap().label_text(&Label::Known(copy));
        let headers = format!("Cache-Control: max-age=60\nETag: \"1\"\nxkey: t\nLarkspur-Label: {label}");
        asked.reply(200, &headers, "page").await;
        assert!(reader.await.unwrap().header("cache-status").contains("stored"));
        rig.purge(tag("t"), true);
    }
}
