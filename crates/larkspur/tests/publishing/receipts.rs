use std::process::Command;

use larkspur_harness::NodeEntry;
use serde_json::{Value, json};

use crate::common::{LARKSPUR, eventually};
use crate::site::{Site, page};

#[test]
fn a_receipt_waits_for_a_cut_off_city_until_it_is_barred() {
    let site = Site::start();
    let far = &site.manifest.edges().find(|edge| edge.continent.to_string() == "oc").unwrap().city;
    site.check(&[page("/a")], &[], || {
        site.testbed
            .fault(&json!({"fault": "partition", "sides": [[far], ["rest"]], "for_ms": 600_000}).to_string())
            .unwrap();
        let (status, early) = site.post("wait=applied&timeout_s=0", &json!({"urls": ["p0.example/a"]}));
        assert_eq!((status, &early["done"]), (202, &json!(false)), "{early}");
        assert!(early["message"].as_str().unwrap().contains("is saved"));

        let elsewhere = format!(
            "{}/v1/purges/{}?wait=applied&timeout_s=60",
            site.intake(2),
            early["id"].as_str().unwrap()
        );
        let (status, late) = site.send(site.client.get(elsewhere));
        assert_eq!(
            (status, &late["done"], &late["servers"]["pending"]),
            (200, &json!(true), &json!(0)),
            "{late}"
        );
        assert!(late["servers"]["barred"].as_u64() >= Some(1) && late["lagging"] == json!([far]), "{late}");
    });
}

#[test]
fn a_head_that_is_told_to_stop_hands_over_and_holds_up_no_receipt() {
    let site = Site::with_servers("16");
    let is_head = |edge: &&NodeEntry| {
        let status = &site.send(site.client.get(format!("{}/status", edge.admin))).1["edge"];
        // The other feeder has the head among its parents.
        status["role"] == "feeder" && !status["parents"].as_array().unwrap().contains(&status["head"])
    };
    let has_members = |head: &&NodeEntry| site.manifest.edges().filter(|it| it.city == head.city).count() > 1;
    let head = site.manifest.edges().filter(has_members).find(is_head).expect("a city has two edges");
    site.testbed
        .fault(&json!({"fault": "leave", "where": head.name, "for_ms": 600_000}).to_string())
        .unwrap();
    eventually("the head has stopped", || {
        site.testbed.manifest().unwrap().edges().any(|edge| edge.name == head.name && edge.pid.is_none())
    });
    // A lease that was left to run out would take twice as long.
    let (status, receipt) = site.post("wait=applied&timeout_s=4", &json!({"urls": ["p0.example/a"]}));
    assert_eq!((status, &receipt["done"]), (200, &json!(true)), "{receipt}");
}

#[test]
fn a_crash_holds_up_no_wait_for_the_connected_and_others_only_until_the_server_is_back() {
    let site = Site::with_servers("16");
    let (victim, purge) = (&site.manifest.edges().last().unwrap().name, json!({"urls": ["p0.example/a"]}));
    let is_down =
        || site.testbed.manifest().unwrap().edges().any(|it| it.name == *victim && it.pid.is_none());
    site.testbed.fault(&json!({"fault": "crash", "where": victim, "for_ms": 3000}).to_string()).unwrap();
    eventually("the edge has died", is_down);
    let (status, receipt) = site.post("wait=connected&timeout_s=2", &purge);
    assert_eq!(
        (status, &receipt["connected"], &receipt["done"]),
        (200, &json!(true), &json!(false)),
        "{receipt}"
    );
    assert!(receipt["servers"]["pending"].as_u64() >= Some(1), "{receipt}");
    // Its lease would run out 8.7 s after the crash.
    let (status, receipt) = site.post("wait=applied&timeout_s=5", &purge);
    assert_eq!((status, &receipt["done"]), (200, &json!(true)), "{receipt}");
}

#[test]
fn an_intake_on_a_detour_finishes_receipts_after_a_change_of_origin() {
    let site = Site::with_servers("16");
    let sides = json!([["london"], ["frankfurt", "chicago"]]);
    site.testbed
        .fault(&json!({"fault": "partition", "sides": sides, "for_ms": 600_000}).to_string())
        .unwrap();
    let [london, chicago] =
        ["london", "chicago"].map(|city| site.manifest.intakes().find(|intake| intake.city == city).unwrap());
    let secrets = site.testbed.dir().join("nodes/secrets.toml");
    let admin =
        format!("--admin {} --secrets {}", chicago.admin.trim_start_matches("http://"), secrets.display());
    site.set(&format!("p0 --origin http://127.0.0.1:9 {admin}"));
    let purge = || {
        let request = site.client.post(format!("{}/v1/purges?wait=applied&timeout_s=2", london.http));
        site.send(request.json(&json!({"all": true}))).1
    };
    eventually("a receipt is done", || purge()["done"] == true);

    // The others' word must not pass over an edge that is cut off.
    let far = &site.manifest.edges().find(|edge| edge.continent.to_string() == "oc").unwrap().city;
    site.testbed
        .fault(&json!({"fault": "partition", "sides": [[far], ["rest"]], "for_ms": 600_000}).to_string())
        .unwrap();
    let file = site.testbed.dir().join("nodes/publishers.jsonl");
    let change =
        format!("publisher set p0 --origin http://127.0.0.1:8 --no-wait {admin} --file {}", file.display());
    assert!(Command::new(LARKSPUR).args(change.split(' ')).status().unwrap().success());
    let mut id = Value::Null;
    eventually("a purge is saved", || {
        id = purge()["id"].take();
        id.is_string()
    });
    // That outlasts the edge's lease.
    let url = format!("{}/v1/purges/{}?wait=applied&timeout_s=12", london.http, id.as_str().unwrap());
    let (code, receipt) = site.send(site.client.get(url));
    assert_eq!((code, &receipt["done"]), (202, &json!(false)), "{receipt}");
}

#[test]
fn a_soft_purge_gets_its_grace_on_every_server_as_soon_as_serve_stale_is_set() {
    let site = Site::start();
    for round in 0..3 {
        let page = page(&format!("/{round}")).with("x-reply-cache-control", "stale-while-revalidate=3600");
        site.read(&page);
        site.set("p0 --serve-stale-s 3600");
        let purge = json!({"urls": [format!("p0.example{}", page.path)], "soft": true});
        assert_eq!(site.post("wait=connected", &purge).0, 200);
        for edge in site.manifest.edges() {
            let mut status = String::new();
            eventually("the purge applies", || {
                status = site.get(&edge.http, &page).headers()["cache-status"].to_str().unwrap().into();
                !status.contains("hit") || status.contains("soft-purged")
            });
            assert!(status.contains("soft-purged-stale-while-revalidate"), "{}: {status}", edge.name);
        }
        site.set("p0 --serve-stale-s 0");
    }
}
