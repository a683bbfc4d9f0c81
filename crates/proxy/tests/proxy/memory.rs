//! What is evicted, and how publishers share the memory outside the store.

use http_body_util::BodyExt;
use larkspur_proxy::EdgeSettings;
use larkspur_runtime::boot_time;
use larkspur_types::{Fingerprint, Purge};

use crate::rig::{FRESH, Rig, until};

async fn with_mebibytes(memory_mib: usize) -> Rig {
    Rig::with(EdgeSettings { memory_mib, ..EdgeSettings::default() }).await
}

#[tokio::test]
async fn hot_pages_survive_a_scan_of_three_times_the_capacity() {
    for scanned_bytes in [8_000, 60_000] {
        let rig = with_mebibytes(1).await;
        for number in 0..50 {
            rig.miss(&format!("/hot/{number}"), FRESH, &"x".repeat(2_000)).await;
            rig.hit(&format!("/hot/{number}")).await;
        }
        for number in 0..(3 << 20) / scanned_bytes {
            rig.miss(&format!("/scan/{number}"), FRESH, &"x".repeat(scanned_bytes)).await;
        }
        for number in 0..50 {
            let got = rig.send("GET", &format!("/hot/{number}"), "Cache-Control: only-if-cached");
            assert_eq!(got.await.unwrap().status, 200);
        }
    }
}

#[tokio::test]
async fn one_publishers_slow_downloads_leave_room_for_anothers_and_are_labelled_truly() {
    let rig = with_mebibytes(16).await;
    let (mut slow, mut labels) = (Vec::new(), Vec::new());
    for number in 0..4 {
        let reader = rig.stream(&format!("/{number}"));
        let mut origin = rig.asked().await;
        origin.start(200, &format!("{FRESH}\nContent-Length: 1000000")).await;
        origin.write("x").await;
        let mut reader = reader.await.unwrap();
        reader.frame().await.unwrap().unwrap();
        labels.push(reader.headers()["cache-status"].to_str().unwrap().contains("stored"));
        slow.push((origin, reader));
    }
    for (host, bytes) in [("Host: p1.example", 1_000_000), ("Host: p0.example", 200_000)] {
        rig.miss_as(host, "/file", FRESH, &"x".repeat(bytes)).await;
        let got = rig.send("GET", "/file", &format!("{host}\nCache-Control: only-if-cached"));
        assert_eq!(got.await.unwrap().body.len(), bytes);
    }
    assert_eq!(labels, [true, false, false, false]);
}

#[tokio::test]
async fn an_abandoned_download_goes_on_only_while_its_publisher_has_room_to_spare() {
    let rig = with_mebibytes(16).await;
    let mut origins = Vec::new();
    for target in ["/first", "/second"] {
        let reader = rig.send("HEAD", target, "");
        let mut origin = rig.asked().await;
        origin.start(200, &format!("{FRESH}\nContent-Length: 800000")).await;
        assert!(reader.await.unwrap().header("cache-status").ends_with("stored"));
        origins.push(origin);
    }
    origins[1].write("x").await;
    until(|| rig.metric("cache_urls") == 1).await;
    origins[0].write(&"x".repeat(800_000)).await;
    assert_eq!(rig.hit("/first").await.body.len(), 800_000);
}

#[tokio::test]
async fn copies_give_way_when_the_process_is_too_large_and_cold_ones_first() {
    let rig = with_mebibytes(64).await;
    for number in 0..40 {
        rig.miss(&format!("/{number}"), FRESH, &"x".repeat(500_000)).await;
    }
    rig.hit("/0").await;
    let before = rig.metric("cache_bytes");
    rig.proxy.fit(64 << 20);
    assert_eq!(rig.metric("cache_bytes"), before);
    rig.proxy.fit(74 << 20);
    assert!((10 << 20..11 << 20).contains(&(before - rig.metric("cache_bytes"))));
    rig.proxy.fit(1 << 30);
    rig.hit("/0").await;
    let mut labels = Vec::new();
    for resident in [1 << 30, 32 << 20] {
        rig.proxy.fit(resident);
        let got = rig.miss("/large", FRESH, &"x".repeat(3 << 20)).await;
        labels.push(got.header("cache-status").ends_with("stored"));
    }
    assert_eq!(labels, [false, true]);
}

#[tokio::test]
async fn misses_with_long_heads_are_refused_before_they_fill_the_memory() {
    let rig = with_mebibytes(64).await;
    let padding = format!("X-Padding: {}", "x".repeat(100_000));
    let mut held = Vec::new();
    loop {
        let mut reader = rig.send("GET", &format!("/{}", held.len()), &padding);
        tokio::select! {
            asked = rig.asked() => held.push((reader, asked)),
            got = &mut reader => break assert_eq!(got.unwrap().status, 503),
        }
        assert!(held.len() < 100);
    }
    rig.miss_as("Host: p1.example", "/", FRESH, "page").await;
}

#[tokio::test]
async fn an_edge_with_no_disk_keeps_its_record_of_purges_small() {
    let rig = with_mebibytes(64).await;
    rig.miss("/", FRESH, "page").await;
    // A full group in the index opens it, by chance.
    rig.gate.tables().open_ledger();
    let purges = (0..3_000_000).map(|number| Purge::new(Fingerprint::from_hash(number << 1), false));
    rig.gate.apply(purges, boot_time());
    assert!(rig.gate.tables().occupancy().bytes < 4 << 20);
    rig.hit("/").await;
}
