//! What a real shield and its children cost the origin, and what they do when they lose it.

use futures_util::future::try_join_all;
use larkspur_proxy::EdgeSettings;
use tokio::net::{TcpSocket, TcpStream};

use crate::rig::{FRESH, Rig, child_of, patient, publishers, tag};

/// Reads `/` at a child, from an origin whose page never changes.
async fn read_through(shield: &Rig, child: &Rig, headers: &str) {
    let mut reader = child.get("/");
    loop {
        tokio::select! {
            got = &mut reader => return assert_eq!(got.unwrap().body, "page"),
            asked = shield.asked() => {
                let (status, body) = if asked.head.contains("\nif-none-match") { (304, "") } else { (200, "page") };
                asked.reply(status, headers, body).await;
            }
        }
    }
}

/// A shield with no copy, and five children whose copies are soft-purged.
async fn shield_that_lacks_the_page() -> (Rig, Vec<Rig>) {
    let (shield, mut children) = (Rig::with(patient()).await, Vec::new());
    for _ in 0..5 {
        // A child that cannot name its purges fills from the origin, so the shield has no copy.
        let child = child_of(shield.edge, patient()).await;
        child.applied_set.unsettle();
        child.miss("/", FRESH, "page").await;
        child.applied_set.settle();
        children.push(child);
    }
    children.iter().chain([&shield]).for_each(|rig| rig.purge(tag("t"), true));
    (shield, children)
}

#[tokio::test]
async fn a_shield_that_lacks_a_page_regains_it_at_the_second_childs_revalidation() {
    let (shield, children) = shield_that_lacks_the_page().await;
    for (child, requests) in children.iter().zip([1, 2, 2, 2, 2]) {
        read_through(&shield, child, FRESH).await;
        assert_eq!(shield.metric("origin_requests"), requests);
    }
}

#[tokio::test]
async fn children_that_revalidate_at_once_share_the_fetch_that_regains_it() {
    let (shield, children) = shield_that_lacks_the_page().await;
    let readers = Vec::from_iter(children.iter().map(|child| child.get("/")));
    shield.until_forwarded(5).await;
    shield.asked().await.reply(304, FRESH, "").await;
    let second = shield.asked().await;
    assert!(!second.head.contains("\nif-"));
    second.reply(200, FRESH, "page").await;
    for got in try_join_all(readers).await.unwrap() {
        assert!(
            got.body == "page" && got.header("cache-status").contains("fwd-status=304"),
            "{:?}",
            got.headers
        );
    }
    assert_eq!(shield.metric("origin_requests"), 2);
}

#[tokio::test]
async fn children_keep_their_validators_once_the_whole_page_has_proved_unfit_to_store() {
    let (shield, children) = shield_that_lacks_the_page().await;
    read_through(&shield, &children[0], FRESH).await;
    read_through(&shield, &children[1], "Cache-Control: private").await;
    for child in &children[2..] {
        let (reader, asked) = (child.get("/"), shield.asked().await);
        assert!(asked.head.contains("\nif-none-match"));
        asked.reply(304, FRESH, "").await;
        assert_eq!(reader.await.unwrap().body, "page");
    }
}

#[tokio::test]
async fn a_group_invalidated_at_a_child_leaves_its_shields_other_groups_alone() {
    let shield = Rig::with(patient()).await;
    for _ in 0..3 {
        let child = child_of(shield.edge, patient()).await;
        let writer = child.send("POST", "/comments", "");
        let mut origin = child.asked().await;
        origin.start(204, "Cache-Group-Invalidation: \"comments\"").await;
        assert_eq!(writer.await.unwrap().status, 204);
        read_through(&shield, &child, &format!("{FRESH}\nCache-Groups: \"images\"")).await;
    }
    assert_eq!(shield.metric("origin_requests"), 1, "a page of another group was fetched again");
}

#[tokio::test]
async fn children_ask_the_origin_if_their_shields_connections_to_it_never_open() {
    let shield = Rig::with(EdgeSettings { origin_timeout_ms: 2000, ..EdgeSettings::default() }).await;
    // A listener whose queue is full drops packets, as a broken route does.
    let socket = TcpSocket::new_v4().unwrap();
    socket.bind("127.0.0.1:0".parse().unwrap()).unwrap();
    let deaf = socket.listen(0).unwrap();
    let _queued = TcpStream::connect(deaf.local_addr().unwrap()).await.unwrap();
    let wanted = publishers(&format!("http://{}", deaf.local_addr().unwrap()), ["p0", "p1"]);
    let old = shield.publishers.current();
    shield.publishers.replace(old.after(2, &old.plan_replacement(0, &wanted).unwrap()).unwrap());

    let child = child_of(shield.edge, patient()).await;
    for pages in [0..1, 1..4] {
        let mut readers = try_join_all(pages.map(|page| child.get(&format!("/{page}"))));
        let replies = loop {
            tokio::select! {
                replies = &mut readers => break replies.unwrap(),
                asked = child.asked() => asked.reply(200, FRESH, "page").await,
            }
        };
        assert!(replies.iter().all(|got| got.body == "page"), "the shield has spared an idle origin");
    }
}
