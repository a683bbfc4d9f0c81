//! Connections to origins. Their names and addresses are tested in `src/origin`.

use futures_util::future::try_join_all;
use tokio::net::{TcpListener, TcpStream};

use crate::rig::{Asked, FRESH, Got, Rig, publishers, tag};

const KEEP_ALIVE: &str = "HTTP/1.1 200 OK\r\nContent-Length: 0\r\n\r\n";

/// Leaves the edge with this many idle connections.
async fn burst(rig: &Rig, count: usize) -> Vec<Asked<TcpStream>> {
    let readers: Vec<_> = (0..count).map(|number| rig.get(&format!("/first/{number}"))).collect();
    let mut connections = Vec::new();
    for _ in 0..count {
        connections.push(rig.asked().await);
    }
    for connection in &mut connections {
        connection.write(KEEP_ALIVE).await;
    }
    try_join_all(readers).await.unwrap();
    connections
}

#[tokio::test]
async fn a_burst_reuses_all_the_connections_of_the_last() {
    let rig = Rig::new().await;
    let connections = burst(&rig, 100).await;
    let _readers: Vec<_> = (0..100).map(|number| rig.get(&format!("/second/{number}"))).collect();
    for connection in connections {
        assert!(Asked::read(connection.stream).await.head.starts_with("GET /second/"));
    }
}

#[tokio::test]
async fn connections_that_the_origin_has_forgotten_fail_no_request() {
    for method in ["GET", "OPTIONS", "POST"] {
        let rig = Rig::new().await;
        for connection in burst(&rig, 20).await {
            // The edge learns that it is dead only by using it.
            tokio::spawn(Asked::read(connection.stream));
        }
        let mut reader = rig.send(method, "/", "");
        tokio::select! {
            asked = rig.asked() => asked.reply(200, FRESH, "page").await,
            got = &mut reader => panic!("{method} got {}", got.unwrap().status),
        }
        assert_eq!(reader.await.unwrap().body, "page");
    }
}

#[tokio::test]
async fn a_space_before_a_colon_and_a_folded_line_are_mended_and_obeyed() {
    let rig = Rig::new().await;
    let got = rig.miss("/", "Cache-Control : max-age=60\nX-Note: one\n two", "page").await;
    assert_eq!(got.header("x-note").split_whitespace().collect::<Vec<_>>(), ["one", "two"]);
    rig.hit("/").await;
    for private in ["Cache-Control : private", "Cache-Control: public,\n private"] {
        assert!(!rig.reuses("", "", 200, &format!("{FRESH}\n{private}")).await);
    }
}

/// A purge overtakes the reader's first fetch, so that it needs another after `meanwhile`.
async fn fetch_again_after(rig: &Rig, meanwhile: impl FnOnce()) -> Got {
    let (reader, first) = (rig.get("/"), rig.asked().await);
    meanwhile();
    rig.purge(tag("t"), false);
    first.reply(200, FRESH, "former").await;
    tokio::select! {
        _ = rig.asked() => panic!("the former origin was asked again"),
        got = reader => got.unwrap(),
    }
}

#[tokio::test]
async fn a_reader_who_waited_through_a_change_of_origin_goes_to_the_new_one() {
    let (rig, new) = (Rig::new().await, TcpListener::bind("127.0.0.1:0").await.unwrap());
    let wanted = publishers(&format!("http://{}", new.local_addr().unwrap()), ["p0", "p1"]);
    tokio::spawn(
        async move { Asked::read(new.accept().await.unwrap().0).await.reply(200, FRESH, "new").await },
    );
    let old = rig.publishers.current();
    let change = || rig.publishers.replace(old.after(2, &old.plan_replacement(0, &wanted).unwrap()).unwrap());
    assert_eq!(fetch_again_after(&rig, change).await.body, "new");
}

#[tokio::test]
async fn a_reader_who_waited_past_the_origin_lease_asks_no_origin() {
    let rig = Rig::unconfirmed(Default::default()).await;
    let run_out = || rig.origin_lease.set_end(larkspur_runtime::boot_time());
    assert_eq!(fetch_again_after(&rig, run_out).await.status, 503);
}
