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
