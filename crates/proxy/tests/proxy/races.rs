//! Readers, purges and a slow origin on several threads at once.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use futures_util::future::try_join_all;
use tokio::time::sleep;

use crate::rig::{Asked, FRESH, Rig, tag, url};

#[derive(Default)]
struct Versions {
    at_origin: AtomicU64,
    purged_below: AtomicU64,
}

async fn play_origin(rig: Arc<Rig>, versions: Arc<Versions>) {
    for count in 0.. {
        let (socket, versions) = (rig.origin.accept().await.unwrap().0, Arc::clone(&versions));
        tokio::spawn(async move {
            let asked = Asked::read(socket).await;
            let version = versions.at_origin.load(SeqCst).to_string();
            sleep(Duration::from_millis(count % 4)).await;
            let headers = format!("Cache-Control: max-age=3600\nVary: X\nCache-Tag: t\nETag: \"{version}\"");
            if asked.head.contains(&format!("if-none-match: \"{version}\"")) {
                asked.reply(304, "", "").await;
            } else {
                asked.reply(200, &headers, &version).await;
            }
        });
    }
}

async fn change_and_purge(rig: Arc<Rig>, versions: Arc<Versions>) {
    for version in 1.. {
        versions.at_origin.store(version, SeqCst);
        rig.purge(if version % 3 == 0 { url("p0.example/") } else { tag("t") }, version % 2 == 0);
        versions.purged_below.store(version, SeqCst);
        sleep(Duration::from_millis(version % 7)).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn no_read_that_starts_after_a_purge_gets_an_older_version() {
    let (rig, versions) = (Arc::new(Rig::new().await), Arc::<Versions>::default());
    tokio::spawn(play_origin(Arc::clone(&rig), Arc::clone(&versions)));
    tokio::spawn(change_and_purge(Arc::clone(&rig), Arc::clone(&versions)));
    let readers = (0..16).map(|reader| {
        let (rig, versions) = (Arc::clone(&rig), Arc::clone(&versions));
        tokio::spawn(async move {
            for _ in 0..200 {
                let oldest_allowed = versions.purged_below.load(SeqCst);
                let got = rig.send("GET", "/", &format!("X: {}", reader % 2)).await.unwrap();
                let version: u64 = str::from_utf8(&got.body).unwrap().parse().unwrap();
                assert!(version >= oldest_allowed, "{version} after {oldest_allowed}: {:?}", got.headers);
            }
        })
    });
    try_join_all(readers).await.unwrap();
    assert!(rig.metric("cache_forwarded/purged") + rig.metric("cache_unstored/overtaken") > 0);
}

#[tokio::test]
async fn a_lease_that_comes_and_goes_is_the_only_reason_given_for_fetching_a_fresh_copy() {
    let rig = Arc::new(Rig::new().await);
    rig.miss("/", FRESH, "read").await;
    let held = Arc::downgrade(&rig);
    std::thread::spawn(move || {
        while let Some(rig) = held.upgrade() {
            rig.confirm();
            rig.gate.withdraw_confirmation();
        }
    });
    for _ in 0..300 {
        let (got, _) = rig.read("", "/", 200, FRESH).await;
        let status = got.header("cache-status");
        assert!(status == "larkspur; hit" || status.contains("detail=unconfirmed"), "{status}");
    }
}
