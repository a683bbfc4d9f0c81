//! The intake key is replaced in steps.

use std::fs;
use std::time::Duration;

use serde_json::{Value, json};

use crate::common::eventually;
use crate::site::{Daemon, NODES, Site};

const EDGE: usize = 3;
const STEP: &str = "rekey --rolling secrets.toml next.toml";
const TRADED: &str = "data/edge-lima-1/lima-1.traded.toml";

fn take_step(site: &Site, daemons: &mut [Daemon], token: &str) -> String {
    install(site, daemons, token, site.ok(STEP))
}

fn install(site: &Site, daemons: &mut [Daemon], token: &str, advice: String) -> String {
    fs::rename(site.path().join("next.toml"), site.path().join("secrets.toml")).unwrap();
    for intake in 0..EDGE {
        stop(&mut daemons[intake]);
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

fn behind(site: &Site) -> Value {
    let list: Value = serde_json::from_str(&site.ok("status --servers --key-behind --json")).unwrap();
    list["servers"].as_array().unwrap().iter().map(|server| server["name"].clone()).collect()
}

fn await_trade(site: &Site) {
    eventually("no server is behind", || behind(site) == json!([]));
}

fn revoke_former_key(site: &Site, advice: &str) {
    site.ok(advice.split('`').nth(1).unwrap().strip_prefix("larkspur ").unwrap());
}

fn stop(daemon: &mut Daemon) {
    daemon.0.kill().unwrap();
    daemon.0.wait().unwrap();
}

fn replace_key(site: &Site, daemons: &mut [Daemon], token: &str, visit_edge: fn(&Site)) {
    take_step(site, daemons, token);
    visit_edge(site);
    await_trade(site);
    let advice = take_step(site, daemons, token);
    assert!(site.refused(STEP).contains("first run"));
    revoke_former_key(site, &advice);
    (0..EDGE).for_each(|it| assert_eq!(alarms(&site.status(it)["intake"]["node"]), [Some(0); 4]));
    take_step(site, daemons, token);
    site.ok("token add news");
}

#[test]
fn an_edge_keeps_its_lease_through_every_step_and_the_former_key_then_proves_nothing() {
    let site = Site::init();
    let file = || fs::read(site.path().join("lima-1.secrets.toml")).unwrap();
    let before = file();
    keeps_its_lease(&site, |_| ());
    assert_eq!(file(), before);
}

#[test]
fn an_edge_that_can_write_nothing_says_so_and_keeps_its_lease_with_a_new_file() {
    let site = Site::init();
    // Root ignores permissions. But no file can take the place of a folder.
    fs::create_dir_all(site.path().join(TRADED)).unwrap();
    keeps_its_lease(&site, |site| {
        site.await_status(EDGE, |status| {
            status["reload_errors"].to_string().contains("cannot keep the keys")
        });
        assert!(site.refused(STEP).contains("1 in all, such as lima-1"));
        enrol_edge(site, "secrets.toml");
        site.await_status(EDGE, |status| status["reload_errors"] == json!([]));
    });
}

fn keeps_its_lease(site: &Site, visit_edge: fn(&Site)) {
    let token = site.add_publisher();
    let mut daemons = site.start_all();
    fs::copy(site.path().join("secrets.toml"), site.path().join("former.toml")).unwrap();
    std::thread::scope(|scope| {
        let operator = scope.spawn(|| replace_key(site, &mut daemons, &token, visit_edge));
        while !operator.is_finished() {
            let age = site.status(EDGE)["edge"]["confirmation_age_ms"].as_u64();
            assert!(age.is_some_and(|ms| ms < 5000), "the lease is {age:?} ms old");
            std::thread::sleep(Duration::from_millis(200));
        }
    });
    assert_eq!(alarms(&site.status(EDGE)["edge"]), [Some(0); 4]);
    assert!(!site.run("token add news --secrets former.toml").status.success());

    // Its file is from the first step, or before.
    daemons.pop();
    daemons.push(site.start(NODES[EDGE]));
    eventually("the edge is back", || site.status(EDGE)["ready"] == true);
}

fn enrol_edge(site: &Site, secrets: &str) {
    site.ok(&format!("node enrol lima-1 --out edge.toml --secrets {secrets}"));
    fs::rename(site.path().join("edge.toml"), site.path().join("lima-1.secrets.toml")).unwrap();
}

#[test]
fn a_step_that_would_cut_off_a_dead_server_is_refused_and_one_that_has_traded_may_miss_the_rest() {
    let site = Site::init();
    let token = site.add_publisher();
    let mut daemons = site.start_all();
    assert_eq!(behind(&site), json!([]));
    stop(&mut daemons[EDGE]);
    site.ok(STEP);
    assert!(site.refused("rekey --rolling next.toml hasty.toml").contains("first restart each intake"));
    install(&site, &mut daemons, &token, String::new());
    assert_eq!(behind(&site), json!(["lima-1"]));
    assert!(site.refused(STEP).contains("such as lima-1") && !site.path().join("next.toml").exists());
    site.ok("rekey secrets.toml after-a-theft.toml");

    daemons[EDGE] = site.start(NODES[EDGE]);
    await_trade(&site);
    stop(&mut daemons[EDGE]);
    revoke_former_key(&site, &take_step(&site, &mut daemons, &token));
    take_step(&site, &mut daemons, &token);
    daemons[EDGE] = site.start(NODES[EDGE]);
    site.await_status(EDGE, |status| status["ready"] == true);

    // The next change starts from the keys that it traded for.
    take_step(&site, &mut daemons, &token);
    await_trade(&site);
    assert!(site.ok(STEP).contains("step 2"));
}

fn force_step(site: &Site, daemons: &mut [Daemon], token: &str) -> String {
    install(site, daemons, token, site.ok(&format!("{STEP} --force")))
}

/// An edge that is not confirmed asks twice a second.
fn assert_no_trade(site: &Site) {
    site.await_status(EDGE, |status| status["ready"] == false);
    std::thread::sleep(Duration::from_secs(5));
    assert!(!site.path().join(TRADED).exists() && site.status(EDGE)["ready"] == false);
}

#[test]
fn an_edge_that_missed_the_first_step_still_trades_in_the_second() {
    let site = Site::init();
    let token = site.add_publisher();
    let mut daemons = site.start_all();
    stop(&mut daemons[EDGE]);
    take_step(&site, &mut daemons, &token);
    force_step(&site, &mut daemons, &token);
    daemons[EDGE] = site.start(NODES[EDGE]);
    site.await_status(EDGE, |status| status["ready"] == true);
    assert!(site.path().join(TRADED).exists());
}

#[test]
fn an_edge_that_every_step_has_missed_cannot_trade_and_needs_only_its_file() {
    let site = Site::init();
    let token = site.add_publisher();
    let mut daemons = site.start_all();
    stop(&mut daemons[EDGE]);
    take_step(&site, &mut daemons, &token);
    revoke_former_key(&site, &force_step(&site, &mut daemons, &token));
    // The intakes still have the former key.
    daemons[EDGE] = site.start(NODES[EDGE]);
    assert_no_trade(&site);
    force_step(&site, &mut daemons, &token);
    enrol_edge(&site, "secrets.toml");
    site.await_status(EDGE, |status| status["ready"] == true);
}

#[test]
fn a_revoked_edge_cannot_trade() {
    let site = Site::init();
    let token = site.add_publisher();
    let mut daemons = site.start_all();
    site.ok("node revoke lima-1");
    take_step(&site, &mut daemons, &token);
    assert_no_trade(&site);
    assert!(site.ok(STEP).contains("step 2"));
}

#[test]
fn after_a_theft_no_key_trades_and_a_new_file_comes_before_those_traded_for() {
    let site = Site::init();
    let token = site.add_publisher();
    let mut daemons = site.start_all();
    take_step(&site, &mut daemons, &token);
    await_trade(&site);
    let traded = || fs::read(site.path().join(TRADED)).unwrap();
    let before = traded();
    daemons[..EDGE].iter_mut().for_each(stop);
    site.ok("rekey secrets.toml next.toml");
    fs::rename(site.path().join("next.toml"), site.path().join("secrets.toml")).unwrap();
    (0..EDGE).for_each(|intake| daemons[intake] = site.start(NODES[intake]));
    site.await_status(0, |status| status["ready"] == true);
    site.await_status(EDGE, |status| status["ready"] == false);
    std::thread::sleep(Duration::from_secs(5));
    assert!(traded() == before && site.status(EDGE)["ready"] == false);

    // It takes the file while it runs, although it was once confirmed under another key.
    enrol_edge(&site, "secrets.toml");
    site.await_status(EDGE, |status| status["ready"] == true);
    stop(&mut daemons[EDGE]);
    daemons[EDGE] = site.start(NODES[EDGE]);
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
