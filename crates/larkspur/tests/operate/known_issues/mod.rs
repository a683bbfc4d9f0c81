//! Open bugs of intakes and commands. Each test asserts the right behaviour, so a fix only removes its mark.

use std::fs;

use larkspur_harness::Signal;
use serde_json::Value;

use crate::common::{client, eventually};
use crate::machines::{EDGE, Machines};
use crate::reroutes::stop_edge;
use crate::site::NODES;

/// Stops the edge, and starts it with keys under this name. Returns its status once it has the table.
fn restart_edge_as(machines: &mut Machines, name: &str) -> Value {
    stop_edge(machines, Signal::TERM);
    let site = &machines.site;
    site.ok(&format!("node enrol {name}"));
    let secrets = site.path().join(NODES[EDGE]).join("lima-1.secrets.toml");
    fs::rename(site.path().join(format!("{name}.secrets.toml")), secrets).unwrap();
    machines.daemons[EDGE] = Some(site.start(&format!("{0}/{0}", NODES[EDGE])));
    site.await_status(EDGE, |status| status["ready"] == true || status["draining"] == true);
    site.status(EDGE)
}

#[test]
#[should_panic(expected = "the drain has ended")]
fn known_issue_a_restart_under_a_new_name_ends_a_drain() {
    let mut machines = Machines::start();
    machines.run(0, "node drain lima-1");
    machines.site.await_status(EDGE, |status| status["draining"] == true);
    assert!(restart_edge_as(&mut machines, "lima-2")["draining"] == true, "the drain has ended");
}

#[test]
#[should_panic(expected = "the status has no such name")]
fn known_issue_a_name_that_lacks_its_city_differs_from_the_one_that_readers_see() {
    let mut machines = Machines::start();
    restart_edge_as(&mut machines, "rack-7");
    let listed = || machines.run(0, "status --servers");
    eventually("it is listed", || listed().contains("rack-7"));
    let request =
        client().get(format!("http://{}:8080/", machines.site.ip(EDGE))).header("host", "a.example");
    let name = request.send().unwrap().headers()["larkspur-edge"].to_str().unwrap().to_owned();
    assert!(listed().contains(&name), "the status has no such name as {name}");
}

#[test]
#[should_panic(expected = "it gets a receipt")]
fn known_issue_a_former_publishers_purge_with_no_record_has_a_receipt() {
    let mut machines = Machines::start();
    let id = machines.purge(0, &machines.tokens[1], "b.example")["id"].as_str().unwrap().to_owned();
    machines.run(0, "publisher remove b");
    machines.run(0, &format!("publisher add b --host b.example --origin {}", machines.origin));
    let token = machines.run(0, "token add b");
    machines.daemons[..EDGE].fill_with(|| None);
    for name in &NODES[..EDGE] {
        for suffix in ["", "-wal", "-shm"] {
            let file =
                machines.site.path().join(format!("{name}/data/{name}/history/history.sqlite{suffix}"));
            assert!(!file.exists() || fs::remove_file(file).is_ok());
        }
    }
    machines.restart(&[0, 1, 2]);
    let (url, mut status) = (format!("http://{}:7402/v1/purges/{id}", machines.site.ip(0)), 503);
    eventually("it answers", || {
        status = client().get(&url).bearer_auth(&token).send().unwrap().status().as_u16();
        status != 503
    });
    assert!(status != 200, "it gets a receipt");
    assert_eq!(status, 404);
}
