//! A server goes by its enrolled name everywhere, and a new one ends no drain.

use std::fs;

use larkspur_harness::Signal;
use serde_json::Value;

use crate::common::{client, eventually};
use crate::machines::{EDGE, Machines};
use crate::reroutes::stop_edge;
use crate::site::NODES;

fn enrol_edge_as(Machines { site, .. }: &Machines, name: &str) {
    site.ok(&format!("node enrol {name}"));
    let secrets = site.path().join(NODES[EDGE]).join("lima-1.secrets.toml");
    fs::rename(site.path().join(format!("{name}.secrets.toml")), secrets).unwrap();
}

/// Stops the edge, and starts it with keys under this name. Returns its status once it has the table.
fn restart_edge_as(machines: &mut Machines, name: &str) -> Value {
    stop_edge(machines, Signal::TERM);
    enrol_edge_as(machines, name);
    let site = &machines.site;
    machines.daemons[EDGE] = Some(site.start(&format!("{0}/{0}", NODES[EDGE])));
    site.await_status(EDGE, |status| status["ready"] == true || status["draining"] == true);
    site.status(EDGE)
}

/// The list and the server agree, and the name that the list gives ends the drain.
fn assert_drained_as(machines: &Machines, name: &str) {
    let row = || machines.run(0, &format!("status --servers --name {name}"));
    eventually("it is listed as drained", || row().contains("serving, draining"));
    assert_eq!(machines.site.status(EDGE)["draining"], true);
    machines.run(0, &format!("node undrain {name}"));
    machines.site.await_status(EDGE, |status| status["ready"] == true);
    assert!(row().contains("serving") && !row().contains("draining"));
}

#[test]
fn a_restart_under_a_new_name_ends_no_drain() {
    let mut machines = Machines::start();
    machines.run(0, "node drain lima-1");
    machines.site.await_status(EDGE, |status| status["draining"] == true);
    for name in ["lima-2", "lima-3"] {
        assert!(restart_edge_as(&mut machines, name)["draining"] == true, "the drain has ended");
    }
    assert_drained_as(&machines, "lima-3");
    assert_eq!(restart_edge_as(&mut machines, "lima-4")["draining"], false);
}

#[test]
fn a_running_server_keeps_its_drain_under_a_new_name_which_its_replies_then_give() {
    let machines = Machines::start();
    machines.run(0, "node drain lima-1");
    enrol_edge_as(&machines, "lima-2");
    eventually("it has the new name", || {
        let status = machines.site.status(EDGE);
        assert_eq!(status["draining"], true);
        status["enrolled_as"] == "lima-2"
    });
    assert_eq!(name_in_replies(&machines), "lima-2");
    assert_drained_as(&machines, "lima-2");
}

fn name_in_replies(machines: &Machines) -> String {
    let request =
        client().get(format!("http://{}:8080/", machines.site.ip(EDGE))).header("host", "a.example");
    request.send().unwrap().headers()["larkspur-edge"].to_str().unwrap().to_owned()
}

#[test]
fn a_name_that_lacks_its_city_is_the_one_that_readers_see_and_that_explain_takes() {
    let mut machines = Machines::start();
    let config = format!("{0}/{0}.toml", NODES[EDGE]);
    machines.site.edit(&config, "city = \"lima\"", "name = \"lima-front\"\ncity = \"lima\"");
    let said = machines.site.run(&format!("check --config {config}"));
    assert!(said.status.success() && String::from_utf8_lossy(&said.stderr).contains("`name` is ignored"));
    for (name, in_replies) in [("rack-7", "rack-7"), ("lima-sür", "lima-s%C3%BCr")] {
        assert_eq!(restart_edge_as(&mut machines, name)["name"], name);
        eventually("it is listed", || machines.run(0, "status --servers").contains(name));
        assert_eq!(name_in_replies(&machines), in_replies);
        for spelling in [name, in_replies] {
            let said = machines.run(0, &format!("explain http://a.example/ --edge {spelling}"));
            assert!(said.contains(in_replies), "{said}");
        }
    }
}

#[test]
fn an_autoscaler_ends_no_drain_of_a_former_name_and_clears_no_change_of_keys() {
    let mut machines = Machines::start();
    machines.run(0, "node drain lima-1");
    stop_edge(&mut machines, Signal::TERM);
    let (site, autoscaler) = (&machines.site, machines.run(0, "operator add --role autoscaler"));
    site.ok(&format!("node join --city lima --dir new {}", site.remotely(0, &autoscaler)));
    let secrets = site.path().join(NODES[EDGE]).join("lima-1.secrets.toml");
    fs::rename(site.path().join("new/edge.secrets.toml"), secrets).unwrap();
    let _edge = site.start(&format!("{0}/{0}", NODES[EDGE]));
    let list = || serde_json::from_str::<Value>(&machines.run(0, "status --servers --json")).unwrap();
    let row = || list()["servers"][0].clone();
    eventually("it is listed", || row()["drained_as"] == "lima-1");
    let (name, access) = (row()["name"].take(), site.remotely(0, &autoscaler));
    assert!(
        site.refused(&format!("node undrain {} {access}", name.as_str().unwrap())).contains("administrator")
    );
    assert_eq!(row()["draining"], true);

    site.ok("rekey --rolling secrets.toml first.toml");
    assert!(
        site.refused(&format!("rekey --rolling first.toml second.toml {access}")).contains("only its own")
    );
}
