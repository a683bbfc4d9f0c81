//! Servers that an autoscaler has joined. `tests/status-page/test_autoscaling.py` has 500 of them.

use std::fs;

use larkspur_harness::Signal;
use serde_json::{Value, json};

use crate::common::{client, eventually};
use crate::machines::{EDGE, Machines};
use crate::reroutes::{assert_reroute_waits, stop_edge};
use crate::site::NODES;

/// Starts the intakes, and an edge with keys from an autoscaler's join token. Returns its token and the edge's name.
fn start(machines: &mut Machines) -> (String, String) {
    machines.restart(&[0, 1, 2]);
    let (site, autoscaler) = (&machines.site, machines.run(0, "operator add --role autoscaler"));
    let join = site.ok(&format!("operator add --role join --file none {}", site.remotely(1, &autoscaler)));
    site.ok(&format!("node join --city lima --dir new {}", site.remotely(2, &join)));
    let secrets = site.path().join(NODES[EDGE]).join("lima-1.secrets.toml");
    fs::rename(site.path().join("new/edge.secrets.toml"), secrets).unwrap();
    machines.restart(&[EDGE]);
    eventually("the edge serves", || machines.read("b.example").is_ok());
    (autoscaler, machines.site.status(EDGE)["enrolled_as"].as_str().unwrap().into())
}

fn get(machines: &Machines, intake: usize, token: &str, path: &str) -> Value {
    let url = format!("http://{}:7402/v1/{path}", machines.site.ip(intake));
    client().get(url).bearer_auth(token).send().unwrap().json().unwrap()
}

#[test]
fn one_that_dies_leaves_the_list_and_its_drain_with_no_operator() {
    let mut machines = Machines::prepare();
    for name in &NODES[..EDGE] {
        machines.site.edit(&format!("{name}/{name}.toml"), "[intake]\n", "[intake]\norigin_lease_s = 10\n");
    }
    let (autoscaler, name) = start(&mut machines);
    let reader = machines.run(0, "operator add --role read-only");
    machines.site.ok(&format!("node drain {name} {}", machines.site.remotely(0, &autoscaler)));
    stop_edge(&mut machines, Signal::KILL);
    eventually("it is down", || get(&machines, 0, &autoscaler, "servers")["servers"][0]["state"] == "down");
    assert_eq!(get(&machines, 0, &reader, "drains")["servers"], json!([name]));
    for intake in 0..EDGE {
        eventually("it has left", || get(&machines, intake, &reader, "servers")["total"] == 0);
        assert_eq!(machines.site.status(intake)["intake"]["missing"], json!([]));
    }
    eventually("its drain has ended", || get(&machines, 0, &reader, "drains")["servers"] == json!([]));
}

#[test]
fn none_is_retired_that_is_heard_or_whose_autoscaler_is_revoked_meanwhile() {
    let mut machines = Machines::prepare();
    let (autoscaler, name) = start(&mut machines);
    let retire = format!("node retire {name} {}", machines.site.remotely(0, &autoscaler));
    assert!(machines.site.refused(&retire).contains("have been heard"));
    stop_edge(&mut machines, Signal::KILL);
    std::thread::scope(|scope| {
        let refusal = scope.spawn(|| machines.site.refused(&retire));
        std::thread::sleep(std::time::Duration::from_secs(4));
        machines.run(1, &format!("operator revoke {autoscaler} --no-wait"));
        assert!(refusal.join().unwrap().contains("revoked"));
    });
    assert_reroute_waits(&machines);
}

#[test]
fn a_retirement_can_be_repeated_and_outlasts_a_restart_of_all_beside_an_intake_that_missed_it() {
    let mut machines = Machines::prepare();
    let (autoscaler, name) = start(&mut machines);
    let file = machines.site.path().join(format!("{0}/data/{0}/history/fleet", NODES[2]));
    eventually("the list is saved", || {
        fs::read(&file).is_ok_and(|it| String::from_utf8_lossy(&it).contains(&name))
    });
    (machines.daemons[2], machines.daemons[EDGE]) = (None, None);
    let retire = format!("node retire {name} --json {}", machines.site.remotely(0, &autoscaler));
    for reply in
        [json!({"retired": [name], "already_gone": []}), json!({"retired": [], "already_gone": [name]})]
    {
        assert_eq!(serde_json::from_str::<Value>(&machines.site.ok(&retire)).unwrap(), reply);
    }
    assert_eq!(machines.run(0, "audit").matches("retire_edges").count(), 1);
    machines.daemons.fill_with(|| None);
    machines.restart(&[0, 1, 2]);
    for intake in 0..EDGE {
        machines.site.await_status(intake, |status| {
            let intake = &status["intake"];
            intake["may_miss_servers"] == false && intake["cities"] == json!([])
        });
    }
    std::thread::sleep(std::time::Duration::from_secs(3));
    (0..EDGE).for_each(|intake| assert_eq!(get(&machines, intake, &autoscaler, "servers")["total"], 0));
}

#[test]
fn an_intake_retires_a_server_that_came_and_went_while_it_was_paused() {
    let mut machines = Machines::prepare();
    machines.restart(&[0, 1, 2]);
    machines.site.await_status(2, |status| status["intake"]["may_miss_servers"] == false);
    std::thread::sleep(std::time::Duration::from_secs(3));
    machines.signal(2, Signal::STOP);
    // Its socket overflows, so it will read nothing of the server.
    let flood = std::net::UdpSocket::bind((machines.site.ip(4), 0)).unwrap();
    (0..50_000).for_each(|_| _ = flood.send_to(&[0; 1200], (machines.site.ip(2), 7400)));
    machines.restart(&[EDGE]);
    stop_edge(&mut machines, Signal::KILL);
    machines.signal(2, Signal::CONT);
    machines.site.await_status(2, |status| status["ready"] == true);
    assert_eq!(machines.site.status(2)["intake"]["cities"], json!([]));
    machines.run(2, "node retire lima-1");
    assert_eq!(machines.site.status(0)["intake"]["cities"], json!([]));
}
