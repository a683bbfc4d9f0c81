//! On real processes: intakes come, go and move under load, while some are killed.

mod common;

use std::process::Command;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::sleep;
use std::time::Duration;

use common::{LARKSPUR, await_ready, client, eventually};
use larkspur_harness::{Manifest, Testbed};
use serde_json::{Value, json};

const ARGS: [&str; 4] = ["--servers", "8", "--intakes", "london,paris,washington"];

fn intakes(testbed: &Testbed, line: &str) {
    let output =
        Command::new(LARKSPUR).arg("intakes").args(line.split(' ')).arg("--dir").arg(testbed.dir()).output();
    let output = output.unwrap();
    assert!(output.status.success(), "{line}: {}", String::from_utf8_lossy(&output.stderr));
}

fn strike(testbed: &Testbed, kind: &str, place: &str, at_ms: u32) {
    let fault = json!({"fault": kind, "where": place, "role": "intake", "at_ms": at_ms, "for_ms": 500});
    testbed.fault(&fault.to_string()).unwrap();
}

fn cities(testbed: &Testbed) -> Vec<String> {
    let mut cities = Vec::from_iter(testbed.manifest().unwrap().intakes().map(|intake| intake.city.clone()));
    cities.sort();
    cities
}

/// The page at every edge.
fn read(cluster: &Manifest, page: &str) -> Vec<String> {
    let read = |http| client().get(format!("{http}/{page}")).header("host", "p0.example").send()?.text();
    cluster.edges().map(|edge| read(&edge.http).unwrap()).collect()
}

fn change(cluster: &Manifest, page: &str, text: &str) {
    client().post(format!("{}/{page}", cluster.origin)).body(text.to_owned()).send().unwrap();
}

/// At each intake by turns. Gives the reply, if the purge was saved.
fn purge(testbed: &Testbed, turn: usize, query: &str, urls: Vec<String>) -> Option<Value> {
    let cluster = testbed.manifest().unwrap();
    let intake = cluster.intakes().nth(turn % cluster.intakes().count()).unwrap();
    let request = client().post(format!("{}/v1/purges{query}", intake.http)).json(&json!({"urls": urls}));
    request.bearer_auth(&cluster.publishers[0].token).send().ok()?.error_for_status().ok()?.json().ok()
}

fn await_intakes(testbed: &Testbed) {
    let is_ready = |admin| client().get(format!("{admin}/readyz")).send().is_ok_and(|it| it.status() == 200);
    sleep(Duration::from_secs(1));
    eventually("the intakes are ready", || {
        testbed.manifest().unwrap().intakes().all(|it| is_ready(it.admin.clone()))
    });
}

/// Ends the load even if the story fails.
struct Running<'a>(&'a AtomicBool);

impl Drop for Running<'_> {
    fn drop(&mut self) {
        self.0.store(false, Ordering::Relaxed);
    }
}

#[test]
fn no_purge_is_lost_no_receipt_is_false_and_no_cache_is_emptied() {
    let mut testbed = Testbed::start(LARKSPUR, &ARGS).unwrap();
    let cluster = testbed.manifest().unwrap();
    change(&cluster, "bystander", "cached");
    // A new edge may empty its cache in its first second.
    sleep(Duration::from_secs(2));
    read(&cluster, "bystander");
    change(&cluster, "bystander", "refetched");
    let first = (0..3).map(|turn| purge(&testbed, turn, "", vec!["https://p0.example/first".into()]));
    let first = Vec::from_iter(first.map(|reply| reply.unwrap()["id"].take()));

    let is_running = AtomicBool::new(true);
    let turns = || (0..).take_while(|_| is_running.load(Ordering::Relaxed));
    std::thread::scope(|scope| {
        let testbed = &testbed;
        let load = scope.spawn(|| {
            let urls = |turn| (0..500).map(|url| format!("https://p0.example/load/{turn}/{url}")).collect();
            turns().filter(|&turn| purge(testbed, turn, "", urls(turn)).is_some()).count()
        });
        let receipts = scope.spawn(|| {
            let is_done = |&turn: &usize| {
                change(&cluster, "news", &turn.to_string());
                let receipt = purge(testbed, turn, "?wait=applied", vec!["https://p0.example/news".into()]);
                let is_done = receipt.is_some_and(|receipt| receipt["done"] == true);
                let pages = read(&cluster, "news");
                assert!(!is_done || pages.iter().all(|page| *page == turn.to_string()), "{turn}: {pages:?}");
                is_done
            };
            turns().filter(is_done).count()
        });
        let running = Running(&is_running);

        intakes(testbed, "add chicago");
        strike(testbed, "kill", "london", 300);
        intakes(testbed, "add frankfurt --no-wait");
        strike(testbed, "kill", "frankfurt", 500);
        intakes(testbed, "add frankfurt");
        assert_eq!(cities(testbed), ["chicago", "frankfurt", "london", "paris", "washington"]);
        strike(testbed, "replace", "chicago", 2000);
        intakes(testbed, "remove paris");
        intakes(testbed, "move london oslo");
        strike(testbed, "wipe", "oslo", 1000);
        intakes(testbed, "remove washington");
        assert_eq!(cities(testbed), ["chicago", "frankfurt", "oslo"]);
        await_intakes(testbed);
        strike(testbed, "kill", "all", 0);
        await_intakes(testbed);

        drop(running);
        let [load, receipts] = [load, receipts].map(|thread| thread.join().unwrap());
        println!("{load} requests of 500 purges were saved, and {receipts} receipts were checked");
        assert!(load > 0 && receipts > 0);
    });
    cluster.edges().for_each(|edge| await_ready(&client(), &edge.admin));
    eventually("the bystander is still the old copy everywhere", || {
        read(&cluster, "bystander").iter().all(|page| page == "cached")
    });
    let counted = |admin: &str| {
        let status: Value = client().get(format!("{admin}/status")).send().unwrap().json().unwrap();
        status["edge"]["counters"]["last_resorts"].clone()
    };
    assert!(cluster.edges().all(|edge| counted(&edge.admin) == 0));

    // No intake that took the first purges is left, and a later run gives every node a new port.
    testbed.restart(&ARGS).unwrap();
    assert_eq!(cities(&testbed), ["chicago", "frankfurt", "oslo"]);
    let cluster = testbed.manifest().unwrap();
    let url = format!("{}/v1/purges?url=https://p0.example/first", cluster.intakes().next().unwrap().http);
    let listing = client().get(url).bearer_auth(&cluster.publishers[0].token).send().unwrap().text().unwrap();
    assert!(first.iter().all(|id| listing.contains(id.as_str().unwrap())), "{listing}");
}
