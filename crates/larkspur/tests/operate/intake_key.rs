//! The intake key is replaced in steps.

use std::fs;
use std::time::Duration;

use serde_json::Value;

use crate::common::eventually;
use crate::site::{Daemon, NODES, Site};

const EDGE: usize = 3;

fn take_step(site: &Site, daemons: &mut [Daemon], token: &str) -> String {
    let advice = site.ok("rekey --rolling secrets.toml next.toml");
    fs::rename(site.path().join("next.toml"), site.path().join("secrets.toml")).unwrap();
    for intake in 0..EDGE {
        daemons[intake].0.kill().unwrap();
        daemons[intake].0.wait().unwrap();
        daemons[intake] = site.start(NODES[intake]);
        site.await_status(intake, |status| status["ready"] == true);
        assert_eq!(site.purge(intake, token), 200);
    }
    advice
}

fn alarms(node: &Value) -> [Option<u64>; 4] {
    ["forged_messages", "forged_lease_messages", "false_frames", "last_resorts"]
        .map(|it| node["counters"][it].as_u64())
}

fn replace_key(site: &Site, daemons: &mut [Daemon], token: &str) {
    take_step(site, daemons, token);
    site.ok("node enrol lima-1 --out edge.toml");
    fs::rename(site.path().join("edge.toml"), site.path().join("lima-1.secrets.toml")).unwrap();
    // The edge looks at its file each second, and takes it once it has stopped changing.
    std::thread::sleep(Duration::from_secs(3));
    let advice = take_step(site, daemons, token);
    assert!(site.refused("rekey --rolling secrets.toml next.toml").contains("first run"));
    site.ok(advice.split('`').nth(1).unwrap().strip_prefix("larkspur ").unwrap());
    (0..EDGE).for_each(|it| assert_eq!(alarms(&site.status(it)["intake"]["node"]), [Some(0); 4]));
    take_step(site, daemons, token);
    site.ok("token add news");
}

#[test]
fn an_edge_keeps_its_lease_through_every_step_and_the_former_key_then_proves_nothing() {
    let site = Site::init();
    let token = site.add_publisher();
    let mut daemons = site.start_all();
    fs::copy(site.path().join("secrets.toml"), site.path().join("former.toml")).unwrap();
    std::thread::scope(|scope| {
        let operator = scope.spawn(|| replace_key(&site, &mut daemons, &token));
        while !operator.is_finished() {
            let age = site.status(EDGE)["edge"]["confirmation_age_ms"].as_u64();
            assert!(age.is_some_and(|ms| ms < 5000), "the lease is {age:?} ms old");
            std::thread::sleep(Duration::from_millis(200));
        }
    });
    assert_eq!(alarms(&site.status(EDGE)["edge"]), [Some(0); 4]);
    assert!(!site.run("token add news --secrets former.toml").status.success());

    // It still has the file of the first step.
    daemons.pop();
    daemons.push(site.start(NODES[EDGE]));
    eventually("the edge is back", || site.status(EDGE)["ready"] == true);
}

fn enrol_edge(site: &Site, secrets: &str) {
    site.ok(&format!("node enrol lima-1 --out edge.toml --secrets {secrets}"));
    fs::rename(site.path().join("edge.toml"), site.path().join("lima-1.secrets.toml")).unwrap();
}

#[test]
fn an_edge_that_every_step_has_missed_needs_only_its_file() {
    let site = Site::init();
    let token = site.add_publisher();
    let mut daemons = site.start_all();
    take_step(&site, &mut daemons, &token);
    let advice = take_step(&site, &mut daemons, &token);
    site.ok(advice.split('`').nth(1).unwrap().strip_prefix("larkspur ").unwrap());
    take_step(&site, &mut daemons, &token);
    site.await_status(EDGE, |status| status["ready"] == false);
    enrol_edge(&site, "secrets.toml");
    site.await_status(EDGE, |status| status["ready"] == true);
}

#[test]
fn a_confirmed_edge_refuses_a_file_of_another_intake_key() {
    let site = Site::init();
    site.add_publisher();
    let _daemons = site.start_all();
    site.ok("rekey secrets.toml next.toml");
    enrol_edge(&site, "next.toml");
    site.await_status(EDGE, |status| status["reload_errors"].to_string().contains("another intake key"));
    site.await_status(EDGE, |status| status["ready"] == true);
}
