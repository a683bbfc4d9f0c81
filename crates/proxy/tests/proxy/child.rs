//! The edge as a child, of a scripted shield or a real one.

use std::time::Duration;

use http_body_util::BodyExt;
use larkspur_gate::validators::Trust;
use larkspur_proxy::EdgeSettings;
use larkspur_runtime::boot_time;
use larkspur_tier::{CopyProvenance, Demand, ShieldLabel};
use larkspur_types::Fingerprint;
use tokio::net::{TcpListener, TcpStream};

use crate::rig::{Asked, CACHE_KEYS, FRESH, Got, Rig, child_of, keys, tag, until};

async fn shielded() -> (Rig, TcpListener) {
    shielded_with(EdgeSettings::default()).await
}

async fn shielded_with(settings: EdgeSettings) -> (Rig, TcpListener) {
    let shield = TcpListener::bind("127.0.0.1:0").await.unwrap();
    (child_of(shield.local_addr().unwrap(), settings).await, shield)
}

fn behind(forwarder: std::net::SocketAddr) -> EdgeSettings {
    EdgeSettings { called_at: vec![forwarder.to_string()], ..EdgeSettings::default() }
}

async fn asked_of(shield: &TcpListener) -> Asked<TcpStream> {
    Asked::read(shield.accept().await.unwrap().0).await
}

fn demand_in(asked: &Asked<TcpStream>) -> Demand {
    let text = asked.head.lines().find_map(|line| line.strip_prefix("larkspur-demand: ")).unwrap();
    CACHE_KEYS.tier.admit(text.as_bytes(), boot_time()).unwrap()
}

/// A new copy of `/` with these keys besides the URL's.
fn copy_with(tags: &[Fingerprint]) -> CopyProvenance {
    let page = larkspur_keys::Url::parse("p0.example/").unwrap();
    let keys = keys().implicit(&page).chain(tags.iter().copied()).collect();
    CopyProvenance { keys, body_age: Duration::ZERO, held: Duration::ZERO, trust: Trust::Strong, headers: 1 }
}

fn label_of(asked: &Asked<TcpStream>, label: ShieldLabel) -> String {
    let called_at = asked.stream.get_ref().local_addr().unwrap();
    format!("Larkspur-Label: {}", label.to_text(&demand_in(asked), &[called_at]))
}

async fn answer(asked: Asked<TcpStream>, label: ShieldLabel, status: u16, headers: &str, body: &str) {
    let headers = format!("{headers}\n{}", label_of(&asked, label));
    asked.reply(status, &headers, body).await;
}

#[tokio::test]
async fn twenty_children_cost_one_origin_request_and_a_soft_purge_one_more() {
    let (shield, mut children) = (Rig::new().await, Vec::new());
    for _ in 0..20 {
        children.push(child_of(shield.edge, EdgeSettings::default()).await);
    }
    for (status, body) in [(200, "page"), (304, "")] {
        let readers = Vec::from_iter(children.iter().map(|child| child.get("/")));
        shield.asked().await.reply(status, FRESH, body).await;
        for (reader, child) in readers.into_iter().zip(&children) {
            assert_eq!(reader.await.unwrap().body, "page");
            child.hit("/").await;
        }
        children.iter().chain([&shield]).for_each(|rig| rig.purge(tag("t"), true));
    }
    assert_eq!(children.iter().chain([&shield]).map(|rig| rig.metric("origin_requests")).sum::<u64>(), 2);
}

#[tokio::test]
async fn a_shield_that_is_in_its_own_list_shares_one_fetch_with_its_children() {
    let front = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = front.local_addr().unwrap();
    let shield = child_of(address, behind(address)).await;
    let (child, edge) = (child_of(shield.edge, EdgeSettings::default()).await, shield.edge);
    tokio::spawn(async move {
        while let Ok((mut near, _)) = front.accept().await {
            let mut far = TcpStream::connect(edge).await.unwrap();
            tokio::spawn(async move { tokio::io::copy_bidirectional(&mut near, &mut far).await });
        }
    });
    shield.miss("/", FRESH, "page").await;
    assert_eq!(child.get("/").await.unwrap().body, "page");
    assert_eq!([shield, child].map(|rig| rig.metric("origin_requests")), [1, 0]);
}

#[tokio::test]
async fn a_child_does_not_keep_a_reply_whose_tags_come_in_a_trailer() {
    let shield = Rig::new().await;
    let child = child_of(shield.edge, EdgeSettings::default()).await;
    for (announced, trailer) in
        [("", "Surrogate-Key: late"), ("Trailer: Cache-Tag", "Cache-Tag: a"), ("", "X-Sum: 1")]
    {
        let reader = child.stream("/");
        let mut asked = shield.asked().await;
        asked
            .start(200, &format!("Cache-Control: max-age=60\nTransfer-Encoding: chunked\n{announced}"))
            .await;
        let reply = reader.await.unwrap();
        asked.write(&format!("4\r\npage\r\n0\r\n{trailer}\r\n\r\n")).await;
        assert_eq!(Got::read(reply).await.body, "page");
        until(|| trailer == "X-Sum: 1" || [&shield, &child].iter().all(|rig| rig.metric("cache_urls") == 0))
            .await;
    }
    child.hit("/").await;
}

#[tokio::test]
async fn a_reply_with_no_label_is_not_used() {
    let (rig, shield) = shielded().await;
    let reader = rig.get("/");
    asked_of(&shield).await.reply(200, FRESH, "a stranger's copy").await;
    let asked = rig.asked().await;
    assert!(!asked.head.contains("larkspur-demand"));
    asked.reply(200, FRESH, "page").await;
    assert_eq!(reader.await.unwrap().body, "page");
    assert_eq!(rig.metric("shield_passed_over/refused"), 1);
}

#[tokio::test]
async fn a_child_that_cannot_name_its_purges_asks_the_origin_at_once() {
    let (rig, _shield) = shielded().await;
    rig.applied_set.unsettle();
    rig.miss("/", FRESH, "page").await;
    assert_eq!(rig.metric("shield_requests"), 0);
}

#[tokio::test]
async fn a_child_trusts_no_etag_that_its_shield_distrusts() {
    let (rig, shield) = shielded().await;
    for _ in 0..2 {
        let reader = rig.get("/");
        let asked = asked_of(&shield).await;
        assert!(!asked.head.contains("if-none-match"));
        answer(
            asked,
            ShieldLabel::Shared(CopyProvenance { trust: Trust::None, ..copy_with(&[]) }),
            200,
            FRESH,
            "page",
        )
        .await;
        assert!(reader.await.unwrap().header("cache-status").contains("stored"));
        rig.purge(tag("t"), true);
    }
}

#[tokio::test]
async fn a_page_lives_once_over_both_tiers() {
    let (rig, shield) = shielded().await;
    let held_for = |seconds| {
        ShieldLabel::Shared(CopyProvenance { held: Duration::from_secs(seconds), ..copy_with(&[]) })
    };
    let reader = rig.get("/");
    answer(asked_of(&shield).await, held_for(1000), 200, &format!("{FRESH}\nAge: 2000"), "page").await;
    assert_eq!(reader.await.unwrap().header("age"), "3000");
    assert!(rig.hit("/").await.header("age").parse::<u64>().unwrap() >= 3000);

    let reader = rig.get("/expired");
    answer(asked_of(&shield).await, held_for(3600), 200, FRESH, "old").await;
    rig.asked().await.reply(200, FRESH, "new").await;
    assert_eq!(reader.await.unwrap().body, "new");
}

#[tokio::test]
async fn a_shields_304_answers_no_purge_of_a_key_that_its_copy_lacks() {
    let (rig, shield) = shielded().await;
    let reader = rig.get("/");
    answer(asked_of(&shield).await, ShieldLabel::Own, 200, FRESH, "old").await;
    reader.await.unwrap();
    rig.purge(tag("t"), true);
    let mut reader = rig.get("/");
    for (status, body) in [(304, ""), (200, "whole")] {
        let asked = tokio::select! {
            asked = asked_of(&shield) => asked,
            _ = &mut reader => panic!("the copy was renewed"),
        };
        answer(asked, ShieldLabel::Shared(copy_with(&[])), status, "Cache-Control: max-age=60", body).await;
    }
    assert_eq!(reader.await.unwrap().body, "whole");
}

#[tokio::test]
async fn a_purged_copy_gives_way_to_no_older_one_of_a_shields() {
    let (rig, shield) = shielded().await;
    let (earlier, reader) = (boot_time() - Duration::from_secs(1), rig.get("/"));
    answer(asked_of(&shield).await, ShieldLabel::Own, 200, FRESH, "page").await;
    reader.await.unwrap();
    rig.purge(tag("t"), false);
    let _reader = rig.get("/");
    let demand = demand_in(&asked_of(&shield).await);
    assert!(!demand.allows_age(earlier) && demand.allows_age(boot_time()));
}

#[tokio::test]
async fn a_child_that_has_lost_its_copy_from_the_origin_takes_no_older_one_of_the_shields() {
    let (rig, shield) = shielded().await;
    let (earlier, reader) = (boot_time() - Duration::from_secs(1), rig.get("/"));
    asked_of(&shield).await.reply(503, "", "").await;
    rig.asked().await.reply(200, "Cache-Control: no-store\nCache-Tag: gained", "page").await;
    reader.await.unwrap();
    for (target, is_allowed) in [("/", false), ("/other", true)] {
        let _reader = rig.get(target);
        let asked = asked_of(&shield).await;
        assert_eq!(demand_in(&asked).allows_age(earlier), is_allowed, "{target}");
        answer(asked, ShieldLabel::Own, 200, FRESH, "page").await;
    }
}

#[tokio::test]
async fn a_page_that_a_post_has_changed_does_not_come_back_from_the_shield() {
    let shield = Rig::new().await;
    let child = child_of(shield.edge, EdgeSettings::default()).await;
    for body in ["old", "new"] {
        let reader = child.get("/");
        shield.asked().await.reply(200, FRESH, body).await;
        assert_eq!(reader.await.unwrap().body, body);
        tokio::time::sleep(Duration::from_millis(200)).await;
        let writer = child.send("POST", "/", "");
        child.asked().await.reply(204, "", "").await;
        writer.await.unwrap();
    }
}

#[tokio::test]
async fn a_group_that_a_post_has_invalidated_does_not_come_back_from_the_shield() {
    let shield = Rig::new().await;
    let child = child_of(shield.edge, EdgeSettings::default()).await;
    shield.miss("/", &format!("{FRESH}\nCache-Groups: \"a\""), "old").await;
    tokio::time::sleep(Duration::from_millis(200)).await;
    let writer = child.send("POST", "/form", "");
    child.asked().await.reply(204, "Cache-Group-Invalidation: \"a\"", "").await;
    writer.await.unwrap();
    let reader = child.get("/");
    shield.asked().await.reply(200, FRESH, "new").await;
    assert_eq!(reader.await.unwrap().body, "new");
}

#[tokio::test]
async fn a_shield_that_freezes_in_a_body_does_not_hold_up_the_pages_next_reader() {
    let (rig, shield) =
        shielded_with(EdgeSettings { origin_timeout_ms: 3_600_000, ..EdgeSettings::default() }).await;
    let reader = rig.stream("/");
    let mut asked = asked_of(&shield).await;
    let label = label_of(&asked, ShieldLabel::Own);
    asked.start(200, &format!("{FRESH}\nContent-Length: 9\n{label}")).await;
    let reading = tokio::spawn(reader.await.unwrap().collect());
    until(|| reading.is_finished()).await;
    rig.miss("/", FRESH, "page").await;
}

#[tokio::test]
async fn a_frozen_shield_is_passed_over_however_short_the_timeout() {
    let (rig, _frozen) =
        shielded_with(EdgeSettings { origin_timeout_ms: 100, ..EdgeSettings::default() }).await;
    for _ in 0..200 {
        rig.get("/").await.unwrap();
        if rig.metric("shield_passed_over/down") > 0 {
            return;
        }
    }
    panic!("the origin was never asked");
}

#[tokio::test]
async fn a_shield_that_has_stopped_listening_may_finish_its_bodies() {
    let (rig, shield) = shielded().await;
    let reader = rig.stream("/");
    let mut asked = asked_of(&shield).await;
    let label = label_of(&asked, ShieldLabel::Own);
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

/// The thief passes the child's demand to an honest shield, and puts that one's label on a false page.
async fn believes_borrowed_label(child: &Rig, thief: &TcpListener, honest: &Rig) -> bool {
    let (mut reader, asked) = (child.get("/"), asked_of(thief).await);
    let demand = format!("Larkspur-Demand: {}", demand_in(&asked).to_text());
    let relayed = honest.miss_as(&demand, "/", FRESH, "true").await;
    asked
        .reply(200, &format!("{FRESH}\nLarkspur-Label: {}", relayed.header("larkspur-label")), "false")
        .await;
    tokio::select! {
        asked = child.asked() => asked.reply(200, FRESH, "true").await,
        _ = &mut reader => return true,
    }
    reader.await.unwrap().body != "true"
}

#[tokio::test]
async fn a_machine_at_a_shields_address_cannot_borrow_another_edges_label() {
    let ((child, thief), honest) = (shielded().await, Rig::new().await);
    assert!(!believes_borrowed_label(&child, &thief, &honest).await);
}

#[tokio::test]
async fn a_balancers_address_is_trusted_only_while_an_operator_has_checked_every_revocation() {
    let after_oslo = Some(format!("{:016x}", larkspur_credentials::ServerId::named("oslo-1").0));
    for (revoked, checked, is_trusted) in [
        (&[][..], &None, true),
        (&["oslo-1"], &None, false),
        (&["Oslo-1"], &after_oslo, true),
        (&["oslo-1", "lima-2"], &after_oslo, false),
        (&["lima-2"], &after_oslo, false),
    ] {
        let (child, balancer) = shielded().await;
        let settings = behind(balancer.local_addr().unwrap());
        let honest = Rig::with(EdgeSettings { called_at_checked: checked.clone(), ..settings }).await;
        for (version, &name) in (2..).zip(revoked) {
            let table = honest.publishers.current();
            let revocation = larkspur_publishers::Operation::RevokeEdges { names: vec![name.into()] };
            honest.publishers.replace(table.after(version, &table.plan(0, &[revocation]).unwrap()).unwrap());
        }
        assert_eq!(believes_borrowed_label(&child, &balancer, &honest).await, is_trusted, "{revoked:?}");
    }
}
