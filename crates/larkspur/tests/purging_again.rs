//! On real processes: the second purge of `again_after_s` is never early, and outlives its intake.

mod common;

use std::process::Command;
use std::time::{Duration, Instant};

use common::{LARKSPUR, client, eventually};
use larkspur_harness::Testbed;
use serde_json::{Value, json};

/// Long enough that a busy machine strikes before it is over.
const WAIT: Duration = Duration::from_secs(25);

fn strike(testbed: &Testbed, mut fault: Value) {
    fault["role"] = "intake".into();
    testbed.fault(&fault.to_string()).unwrap();
}

/// London takes the purge, and the edges then fetch from a replica that lags.
fn story(wait: Duration, fault: impl FnOnce(&Testbed)) {
    let testbed =
        Testbed::start(LARKSPUR, &["--servers", "2", "--intakes", "london,paris,washington"]).unwrap();
    let cluster = testbed.manifest().unwrap();
    let intake = |city| &cluster.intakes().find(|intake| intake.city == city).unwrap().http;
    let token = &cluster.publishers[0].token;
    let change = |text| client().post(format!("{}/price", cluster.origin)).body(text).send().unwrap();
    let read = |http| client().get(format!("{http}/price")).header("host", "p0.example").send()?.text();
    let all_have = |text| cluster.edges().all(|edge| read(&edge.http).unwrap() == text);
    // A sweep or a lapsed lease also brings the new page, so only the count of purges shows the second one.
    let purges = || -> Vec<u64> {
        let status = |admin| client().get(format!("{admin}/status")).send()?.json::<Value>();
        let count = |status: Value| status["edge"]["counters"]["purges_received"].as_u64().unwrap();
        cluster.edges().map(|edge| count(status(&edge.admin).unwrap()) / 100).collect()
    };

    change("old");
    let (sent, tags) = (Instant::now(), Vec::from_iter((1..100).map(|tag| tag.to_string())));
    let body = json!({"urls": ["p0.example/price"], "tags": tags, "again_after_s": wait.as_secs()});
    let request = client().post(format!("{}/v1/purges?wait=connected", intake("london"))).json(&body);
    let first: Value = request.bearer_auth(token).send().unwrap().json().unwrap();
    assert_eq!(first["covers"], "first", "{first}");
    assert!(all_have("old"));
    change("new");
    fault(&testbed);

    let receipt = format!("{}/v1/purges/{}", intake("washington"), first["id"].as_str().unwrap());
    eventually("the receipt covers both", || {
        let counts = purges();
        assert!(
            sent.elapsed() >= wait || counts.iter().all(|&count| count < 2),
            "it came after {:?}",
            sent.elapsed()
        );
        let receipt =
            client().get(&receipt).bearer_auth(token).send().and_then(|reply| reply.json::<Value>());
        receipt.is_ok_and(|receipt| receipt["covers"] == "both" && receipt["done"] == true)
    });
    println!("done after {:?}, in {:?} purges", sent.elapsed(), purges());
    assert!(sent.elapsed() >= wait && all_have("new"));
    eventually("every edge has both", || purges().iter().all(|&count| count >= 2));
}

#[test]
fn its_intakes_clocks_race_and_leap() {
    story(WAIT, |testbed| {
        strike(
            testbed,
            json!({"fault": "clock_rate", "where": "london", "ppm": 4_000_000, "for_ms": 600_000}),
        );
        strike(
            testbed,
            json!({"fault": "clock_step", "where": "all", "count": 3, "ms": 7_200_000, "for_ms": 600_000}),
        );
    });
}

#[test]
fn its_intake_is_killed_for_good() {
    story(WAIT, |testbed| strike(testbed, json!({"fault": "kill", "where": "london", "for_ms": 600_000})));
}

#[test]
fn its_intake_is_wiped() {
    story(WAIT, |testbed| strike(testbed, json!({"fault": "wipe", "where": "london", "for_ms": 1000})));
}

#[test]
fn its_intake_is_removed() {
    story(2 * WAIT, |testbed| {
        let output = Command::new(LARKSPUR)
            .args(["intakes", "remove", "london", "--dir"])
            .arg(testbed.dir())
            .output()
            .unwrap();
        assert!(output.status.success(), "{output:?}");
    });
}

#[test]
fn every_intake_loses_power_and_its_own_loses_its_disk() {
    story(WAIT, |testbed| {
        for (fault, city) in [("wipe", "london"), ("kill", "paris"), ("kill", "washington")] {
            strike(testbed, json!({"fault": fault, "where": city, "for_ms": 5000}));
        }
    });
}
