//! On real processes: one of three intakes stays down.

mod common;

use std::time::Duration;

use common::{LARKSPUR, client, eventually};
use larkspur_harness::Testbed;
use serde_json::{Value, json};

#[test]
fn the_rest_go_on_and_have_every_copy_checked() {
    let intakes = "london,paris,washington";
    let testbed = Testbed::start(LARKSPUR, &["--servers", "1", "--intakes", intakes]).unwrap();
    let cluster = testbed.manifest().unwrap();
    let edge = cluster.edges().next().unwrap();
    let read = || {
        let reply = client().get(format!("{}/page", edge.http)).header("host", "p0.example").send().unwrap();
        let is_hit = reply.headers()["cache-status"].to_str().unwrap().contains("hit");
        (reply.text().unwrap(), is_hit)
    };
    let change = |text| client().post(format!("{}/page", cluster.origin)).body(text).send().unwrap();
    change("old");
    eventually("the page is a hit", || read() == ("old".into(), true));

    change("unpurged");
    for (kind, city, for_ms) in [("kill", "washington", 600_000), ("kill", "london", 2000)] {
        let fault = json!({"fault": kind, "where": city, "role": "intake", "for_ms": for_ms});
        testbed.fault(&fault.to_string()).unwrap();
    }
    eventually("an intake counts a sweep", || {
        cluster.intakes().any(|intake| {
            let metrics =
                client().get(format!("{}/metrics", intake.admin)).send().and_then(|reply| reply.text());
            metrics.is_ok_and(|metrics| metrics.contains("larkspur_sweeps_total 1"))
        })
    });
    // Nobody purges it, so only a sweep can bring this version.
    eventually("the page has been refetched", || read() == ("unpurged".into(), true));

    change("new");
    let intake = cluster.intakes().find(|intake| intake.name.starts_with("london")).unwrap();
    let mut give_up = std::process::Command::new(LARKSPUR);
    assert!(give_up.args(["intakes", "give-up", "--dir"]).arg(testbed.dir()).status().unwrap().success());
    eventually("a purge is saved", || {
        let request = client().post(format!("{}/v1/purges", intake.http)).json(&json!({"all": true}));
        request.bearer_auth(&cluster.publishers[0].token).send().is_ok_and(|reply| reply.status() == 200)
    });
    eventually("the new page is a hit", || read() == ("new".into(), true));
}

/// A dead intake would hold the receipt for a whole lease, which is longer than this request waits.
#[test]
fn receipts_do_not_wait_for_an_intake_that_was_stopped() {
    let testbed =
        Testbed::start(LARKSPUR, &["--servers", "10", "--intakes", "london,paris,washington"]).unwrap();
    let cluster = testbed.manifest().unwrap();
    let [stopped, asked] =
        ["washington", "london"].map(|city| cluster.intakes().find(|it| it.name.starts_with(city)).unwrap());
    let is_done = || {
        let request =
            client().post(format!("{}/v1/purges?wait=applied", asked.http)).json(&json!({"all": true}));
        let reply = request.bearer_auth(&cluster.publishers[0].token).timeout(Duration::from_secs(6)).send();
        reply.and_then(|reply| reply.json::<Value>()).is_ok_and(|receipt| receipt["done"] == true)
    };
    eventually("a receipt is done", is_done);

    let fault = json!({"fault": "leave", "where": "washington", "role": "intake", "for_ms": 600_000});
    testbed.fault(&fault.to_string()).unwrap();
    eventually("it has stopped", || client().get(format!("{}/metrics", stopped.admin)).send().is_err());
    assert!(is_done());
}
