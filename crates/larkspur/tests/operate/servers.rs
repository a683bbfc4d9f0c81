//! Listing and draining servers, and timing their purges.

use larkspur_protocol::Symptom;
use serde_json::{Value, json};

use crate::common::{client, eventually};
use crate::departures::run_until_done;
use crate::machines::{EDGE, Machines};
use crate::site::NODES;

fn listed(machines: &Machines, intake: usize, filter: &str) -> Value {
    let text = machines.run(intake, format!("status --servers --json {filter}").trim());
    serde_json::from_str::<Value>(&text).unwrap()["servers"].take()
}

fn await_state(machines: &Machines, intake: usize, state: &str) {
    eventually(state, || listed(machines, intake, &format!("--state {state}"))[0]["name"] == "lima-1");
}

fn get(address: String, path: &str) -> String {
    client().get(format!("http://{address}{path}")).send().unwrap().text().unwrap()
}

#[test]
fn purges_are_timed_until_they_are_applied_and_done_also_after_their_intake_restarts() {
    let mut machines = Machines::start();
    let count = |machines: &Machines, node, name: &str| -> u64 {
        let (metrics, name) = (
            get(machines.site.admin(node), "/metrics"),
            format!("larkspur_{name}_seconds_bucket{{le=\"30.0\"}} "),
        );
        metrics.lines().find_map(|line| line.strip_prefix(&name)).unwrap().parse().unwrap()
    };
    for _ in 0..2 {
        let before = count(&machines, EDGE, "purge_applied");
        eventually("a purge is timed", || {
            machines.purge(0, &machines.tokens[0], "a.example");
            count(&machines, EDGE, "purge_applied") > before && count(&machines, 0, "intake_receipt") > 0
        });
        machines.restart(&[0]);
    }
    assert_eq!(count(&machines, 1, "intake_receipt"), 0);
}

#[test]
fn a_dead_server_is_down_even_after_each_intake_has_restarted() {
    let mut machines = Machines::start();
    (0..EDGE).for_each(|intake| await_state(&machines, intake, "serving"));
    machines.daemons[EDGE] = None;
    (0..EDGE).for_each(|intake| await_state(&machines, intake, "down"));
    for intake in 0..EDGE {
        machines.restart(&[intake]);
        await_state(&machines, intake, "down");
    }
    assert_eq!(listed(&machines, 0, "")[0]["version"], env!("CARGO_PKG_VERSION"));
    assert_eq!(listed(&machines, 0, "--city oslo"), json!([]));
    assert!(machines.run(0, "status --servers --city Lima --name MA-1").contains("down"));
    machines.restart(&[EDGE]);
    (0..EDGE).for_each(|intake| await_state(&machines, intake, "serving"));
    assert_eq!(listed(&machines, 0, "--state down"), json!([]));
}

#[test]
fn a_draining_server_is_purged_and_counted_but_is_in_no_figure_that_alerts() {
    let mut machines = Machines::start();
    let probe = |machines: &Machines| get(format!("{}:8080", machines.site.ip(EDGE)), "/readyz");
    await_state(&machines, 0, "serving");
    assert!(machines.site.refused(&machines.on(0, "node drain lima-2")).contains("no such server"));
    for what in ["LIMA-1", "--city lima"] {
        machines.run(0, &format!("node drain {what}"));
        eventually("it asks for no readers", || probe(&machines).contains("draining"));
        machines.read("a.example").unwrap();
        let new = machines.change_pages();
        eventually("it is counted", || {
            machines.purge(0, &machines.tokens[0], "a.example")["servers"]["applied"] == 1
        });
        assert_eq!(machines.read("a.example"), Ok(new));

        machines.daemons[EDGE] = None;
        await_state(&machines, 0, "down");
        assert_eq!(listed(&machines, 0, "")[0]["draining"], true);
        let metrics = get(machines.site.admin(0), "/metrics");
        for (name, count) in [("servers", 0), ("barred_servers", 0), ("draining_servers", 1)] {
            assert!(metrics.contains(&format!("larkspur_city_{name}{{city=\"lima\"}} {count}")), "{metrics}");
        }

        machines.restart(&[0, 1, 2]);
        machines.daemons[EDGE] = Some(machines.site.start("edge-lima-1/edge-lima-1"));
        machines.site.await_status(EDGE, |status| status["trouble"] == "draining");
        machines.run(0, &format!("node undrain {what}"));
        eventually("it is back in service", || probe(&machines) == "larkspur ready\n");
        await_state(&machines, 0, "serving");
    }
    assert!(machines.run(1, "audit").contains("city lima"));
}

fn await_saved_list(machines: &Machines) {
    fn count(folder: &std::path::Path) -> usize {
        let paths = std::fs::read_dir(folder).into_iter().flatten().flatten().map(|entry| entry.path());
        paths.map(|path| if path.ends_with("history/fleet") { 1 } else { count(&path) }).sum()
    }
    eventually("each intake has saved its list", || count(machines.site.path()) == EDGE);
}

#[test]
fn intakes_that_restart_together_remember_a_silent_city_until_it_is_given_up() {
    let mut machines = Machines::start();
    await_saved_list(&machines);
    machines.daemons.fill_with(|| None);
    // The second process has had no time to list the server.
    for _ in 0..2 {
        machines.daemons.fill_with(|| None);
        machines.restart(&[0, 1, 2]);
    }
    (0..EDGE).for_each(|intake| await_state(&machines, intake, "down"));
    let receipt = machines.purge(0, &machines.tokens[0], "a.example");
    assert_eq!(receipt["lagging"], json!(["lima"]), "{receipt}");
    eventually("the alert has its metric", || {
        get(machines.site.admin(0), "/metrics").contains("larkspur_city_barred_servers{city=\"lima\"} 1")
    });
    machines.run(0, "node retire lima-1");
    (0..EDGE).for_each(|intake| eventually("it has left", || listed(&machines, intake, "") == json!([])));
}

#[test]
fn an_intake_does_not_bring_back_a_server_that_was_given_up_while_it_was_off() {
    let mut machines = Machines::start();
    await_saved_list(&machines);
    (machines.daemons[2], machines.daemons[EDGE]) = (None, None);
    await_state(&machines, 0, "down");
    machines.run(0, "node retire lima-1");
    machines.restart(&[2]);
    machines.site.await_status(2, |status| {
        let intake = &status["intake"];
        intake["may_miss_servers"] == false && intake["cities"] == json!([]) && intake["missing"] == json!([])
    });
}

#[test]
fn an_intakes_admin_port_lists_the_servers_with_no_token() {
    let machines = Machines::start();
    let site = &machines.site;
    await_state(&machines, 1, "serving");
    let address = listed(&machines, 1, "")[0]["address"].take();
    let list = |filter: &str| site.ok(&format!("status --servers {} {filter}", site.admin(1)));
    assert!(list(&format!("--name {}", address.as_str().unwrap())).contains("lima-1"));
    assert!(!list("--city oslo").contains("lima-1"));
    assert!(site.refused(&format!("status --servers {}", site.admin(EDGE))).contains("only an intake"));
}

#[test]
fn a_citys_drain_covers_every_spelling_of_it() {
    let machines = Machines::start();
    let _second = machines.start_second_edge("Lima");
    eventually("both are listed", || listed(&machines, 0, "")[1].is_object());
    for (command, is_draining) in [("drain --city lima", true), ("undrain --city LIMA", false)] {
        machines.run(0, &format!("node {command}"));
        let servers = listed(&machines, 0, "");
        assert!([0, 1].iter().all(|&place| servers[place]["draining"] == is_draining), "{servers}");
    }
}

/// The intakes remember lima-1 with this health and minor release. It has been off the list for two hours.
fn remember_a_dead_server(health: u8, minor: u8) -> Machines {
    let list = format!(
        "01fbd4ddf1af340158de734f5b83675165a0a68cf813749cd2deb1cf9144a038a0c3c71e0180808080802001007f000003f239046c696d61\
         01000040c100009ac20100010000000000{health:02x}066c696d612d3100{minor:02x}000001000000"
    );
    let mut machines = Machines::prepare();
    machines.restart(&[0, 1, 2]);
    machines.daemons.fill_with(|| None);
    for name in &NODES[..EDGE] {
        let path = machines.site.path().join(format!("{name}/data/{name}/history/fleet"));
        std::fs::write(path, hex::decode(&list).unwrap()).unwrap();
    }
    machines.restart(&[0, 1, 2]);
    machines.site.await_status(0, |status| status["intake"]["missing"][0]["name"] == "lima-1");
    machines
}

fn assert_only_force_retires_it(machines: &Machines, cause: &str) {
    for which in ["lima-1", "--unlisted"] {
        eventually("the refusal gives the cause", || {
            let said = machines.site.refused(&machines.on(0, &format!("node retire {which}")));
            [cause, "--force", "lima-1"].iter().all(|part| said.contains(part))
        });
    }
    let autoscaler = machines.site.remotely(0, &machines.run(0, "operator add --role autoscaler"));
    assert!(
        machines.site.refused(&format!("node retire lima-1 --force {autoscaler}")).contains("administrator")
    );
    assert_eq!(machines.site.status(0)["intake"]["missing"][0]["name"], "lima-1");
    run_until_done(machines, &machines.on(0, "node retire lima-1 --force"));
    machines.site.await_status(0, |status| status["intake"]["missing"] == json!([]));
}

#[test]
fn a_server_whose_cache_was_unguarded_is_retired_only_by_force() {
    assert_only_force_retires_it(&remember_a_dead_server(Symptom::CacheUnguarded as u8, 6), "unguarded");
}

#[test]
fn a_server_whose_release_keeps_its_origin_lease_is_retired_only_by_force() {
    assert_only_force_retires_it(&remember_a_dead_server(0, 5), "before 0.6.0");
}
