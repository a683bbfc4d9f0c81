//! What the feed says when intakes fail.

use std::collections::HashSet;
use std::path::Path;
use std::process::Command;

use rustix::process::Signal;
use serde_json::json;

use crate::common::{client, eventually, send_signal};
use crate::rig::{Network, THREE, field};

#[test]
fn the_purges_of_an_intake_that_has_lost_its_disk_come_with_no_flush() {
    let network = Network::start(&THREE);
    let start = network.cursor("washington");
    let ids = [0, 1, 2].map(|tag| network.purge("london", 0, json!({"tags": [format!("t{tag}")]})));
    network.strike(json!({"fault": "wipe", "where": "london", "for_ms": 600_000}));
    assert_eq!(field(&network.lines_after("paris", network.operator(), &start), "id"), ids.each_ref());
}

#[test]
fn a_purge_that_takes_effect_after_a_503_comes_and_an_intake_that_is_cut_off_ends_its_feed() {
    let network = Network::start(&THREE);
    let (start, mut tags) = (network.cursor("paris"), (0..).map(|tag| json!([format!("t{tag}")])));
    let received = || {
        let admin = &network.cluster.edges().next().unwrap().admin;
        let status: serde_json::Value =
            client().get(format!("{admin}/status")).send().unwrap().json().unwrap();
        status["edge"]["counters"]["purges_received"].as_u64().unwrap()
    };
    // A request that comes once the intake has noticed the split is refused outright.
    eventually("a refused purge takes effect", || {
        network.purge("london", 0, json!({"tags": ["before"]}));
        let (feed, tags) = (network.feed("london", network.operator(), ""), tags.next().unwrap());
        network.strike(json!({"fault": "partition", "sides": [["london"], ["rest"]], "for_ms": 4000}));
        let request =
            client().post(format!("{}/v1/purges", network.url("london"))).json(&json!({"tags": tags}));
        let status = request.bearer_auth(network.token(0)).send().unwrap().status();
        feed.for_each(drop);
        network.post("london", "/v1/purges?wait=applied", network.token(0), &json!({"tags": ["after"]}));
        let lines = network.lines_after("paris", network.operator(), &start);
        assert!(lines.iter().all(|line| line["flush"] != true), "{lines:?}");
        let ids = HashSet::<_>::from_iter(field(&lines, "id"));
        eventually("the feed has just what the edge has", || received() == ids.len() as u64);
        status == 503 && field(&lines, "tags").contains(&&tags)
    });
}

#[test]
fn purges_whose_records_are_lost_give_a_flush_to_every_follower() {
    let mut network = Network::start(&THREE);
    let start = network.cursor("paris");
    network.purge("london", 0, json!({"tags": ["lost"]}));
    network.testbed.stop(Signal::TERM).unwrap();
    let mut deleted = 0;
    for node in std::fs::read_dir(network.testbed.dir().join("nodes")).unwrap() {
        let history = node.unwrap().path().join("data/history");
        deleted += usize::from(std::fs::remove_file(history.join("history.sqlite")).is_ok());
        _ = std::fs::remove_file(history.join("history.sqlite-wal"));
        _ = std::fs::remove_dir_all(history.join("spool"));
    }
    assert_eq!(deleted, 3);
    network.testbed.restart(&["--servers", "1", "--intakes", &THREE.join(",")]).unwrap();
    network.cluster = network.testbed.manifest().unwrap();
    let id = network.purge("london", 1, json!({"tags": ["later"]}));

    let lines = network.lines_after("paris", network.token(1), &start);
    assert!(field(&lines, "cause").contains(&&json!("records_missing")), "{lines:?}");
    assert_eq!(lines.last().unwrap()["id"], id);
}

#[test]
fn a_sweep_gives_a_flush() {
    let network = Network::start(&THREE);
    let start = network.cursor("paris");
    let node = |city| network.cluster.intakes().find(|intake| intake.city == city).unwrap();
    send_signal(node("london").pid.unwrap(), Signal::STOP);
    for city in ["paris", "washington"] {
        network.strike(json!({"fault": "kill", "where": city, "for_ms": 1000}));
    }
    let has_swept = |city| {
        let metrics = client().get(format!("{}/metrics", node(city).admin)).send().and_then(|it| it.text());
        metrics.is_ok_and(|metrics| metrics.contains("larkspur_sweeps_total 1"))
    };
    eventually("they go on without it", || has_swept("paris") || has_swept("washington"));
    send_signal(node("london").pid.unwrap(), Signal::CONT);
    assert!(
        field(&network.lines_after("paris", network.operator(), &start), "cause").contains(&&json!("sweep"))
    );
}

fn copy_folder(from: &Path, to: &Path) {
    _ = std::fs::remove_dir_all(to);
    assert!(Command::new("cp").arg("-a").args([from, to]).status().unwrap().success());
}

/// The second time, the intakes give other purges the same positions, and the next start covers the rest of them.
#[test]
fn no_cursor_skips_purges_in_silence_when_the_same_disks_are_put_back_twice() {
    let mut network = Network::start(&THREE);
    let (disks, snapshot) = (network.testbed.dir().join("nodes"), network.testbed.dir().join("snapshot"));
    network.testbed.stop(Signal::TERM).unwrap();
    copy_folder(&disks, &snapshot);
    let restart = |network: &mut Network| {
        network.testbed.restart(&["--servers", "1", "--intakes", &THREE.join(",")]).unwrap();
        network.cluster = network.testbed.manifest().unwrap();
    };
    let purge = |network: &Network, tag: &str| {
        network.post("london", "/v1/purges?wait=applied", network.token(0), &json!({"tags": [tag]}))["id"]
            .take()
    };
    restart(&mut network);
    let start = network.cursor("london");
    purge(&network, "first");
    let lines = network.lines_after("london", network.operator(), &start);
    let cursors = [network.cursor("london"), lines.last().unwrap()["cursor"].as_str().unwrap().into()];

    network.testbed.stop(Signal::TERM).unwrap();
    copy_folder(&snapshot, &disks);
    restart(&mut network);
    let id = purge(&network, "second");
    let assert_none_skips = |network: &Network| {
        for cursor in &cursors {
            if network.ask("london", network.operator(), &format!("after={cursor}")).status() != 410 {
                let lines = network.lines_after("london", network.operator(), cursor);
                let has_it =
                    |line: &serde_json::Value| line["flush"] == true || line["tags"] == json!(["second"]);
                assert!(lines.iter().any(has_it), "{id} is skipped: {lines:?}");
            }
        }
    };
    assert_none_skips(&network);
    purge(&network, "third");
    assert_none_skips(&network);
    restart(&mut network);
    assert_none_skips(&network);
}
