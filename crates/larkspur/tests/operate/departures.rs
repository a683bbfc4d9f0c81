//! A change of origin waits for no lease of an edge that has gone.

use std::fs;
use std::net::TcpListener;

use larkspur_harness::Signal;

use crate::common::eventually;
use crate::machines::{EDGE, Machines};
use crate::reroutes::{assert_reroute_waits, stop_edge};
use crate::site::NODES;

/// The edge takes its first readers once its origin lease is on a majority of disks.
fn start_edge(machines: &mut Machines) {
    machines.restart(&[EDGE]);
    eventually("the edge serves", || machines.read("b.example").is_ok());
}

fn start_intakes() -> Machines {
    let mut machines = Machines::prepare();
    machines.restart(&[0, 1, 2]);
    machines
}

#[track_caller]
pub fn run_until_done(machines: &Machines, line: &str) {
    eventually(line, || machines.site.run(line).status.success());
}

/// The time limit begins only when nothing but origin leases is left to wait for.
#[track_caller]
fn assert_reroute_is_done(machines: &Machines) {
    let reroute = machines.on(0, "publisher set a --origin http://127.0.0.1:9");
    run_until_done(machines, &format!("{reroute} --no-wait"));
    machines.site.await_status(0, |status| {
        status["intake"]["table_done"] == status["intake"]["node"]["table_version"]
    });
    let said = machines.site.run(&format!("{reroute} --timeout-s 12"));
    assert!(said.status.success(), "the change of origin hangs: {said:?}");
}

#[test]
fn a_goodbye_that_one_intake_missed_hangs_no_change_of_origin() {
    let mut machines = start_intakes();
    // Without Chicago, London must know every lease for this change to be done, and must store the edge's.
    machines.daemons[2] = None;
    run_until_done(&machines, &machines.on(0, "publisher set a --origin http://127.0.0.1:1"));
    start_edge(&mut machines);
    machines.restart(&[2]);

    machines.daemons[0] = None;
    stop_edge(&mut machines, Signal::TERM);
    machines.restart(&[0]);
    machines.daemons[2] = None;
    assert_reroute_is_done(&machines);
}

#[test]
fn new_keys_for_a_running_edge_hang_no_change_of_origin() {
    let mut machines = start_intakes();
    start_edge(&mut machines);
    let site = &machines.site;
    site.ok("node enrol lima-2");
    let secrets = site.path().join(NODES[EDGE]).join("lima-1.secrets.toml");
    fs::rename(site.path().join("lima-2.secrets.toml"), secrets).unwrap();
    site.await_status(EDGE, |status| status["enrolled_as"] == "lima-2");
    assert_reroute_is_done(&machines);
}

#[test]
fn a_crashed_edge_at_a_new_address_hangs_no_change_of_origin() {
    let mut machines = start_intakes();
    start_edge(&mut machines);
    stop_edge(&mut machines, Signal::KILL);
    let (site, name) = (&machines.site, format!("{0}/{0}", NODES[EDGE]));
    site.edit(&format!("{name}.toml"), &site.admin(EDGE), &site.admin(4));
    site.edit(&format!("{name}.toml"), &site.ip(EDGE), &site.ip(4));
    let _edge = site.start(&name);
    site.await_status(4, |status| status["ready"] == true);
    assert_reroute_is_done(&machines);
}

#[test]
fn a_dead_edge_that_is_given_up_hangs_no_change_of_origin() {
    let mut machines = start_intakes();
    start_edge(&mut machines);
    assert!(machines.site.refused(&machines.on(0, "node retire lima-9")).contains("no server of that name"));
    stop_edge(&mut machines, Signal::KILL);
    run_until_done(&machines, &machines.on(0, "node retire lima-1"));
    assert_reroute_is_done(&machines);
}

#[test]
fn an_edge_that_was_given_up_asks_no_origin_when_it_starts_in_a_split() {
    let mut machines = start_intakes();
    start_edge(&mut machines);
    let table = machines.site.path().join(format!("{0}/data/{0}/edge.process.table", NODES[EDGE]));
    eventually("it has saved its table", || table.exists());
    machines.site.await_status(EDGE, |status| status["edge"]["awaits_origin_lease"] != true);
    stop_edge(&mut machines, Signal::KILL);
    assert!(
        machines.site.refused(&machines.on(0, "node retire --unlisted --timeout-s 5")).contains("takes 10 s")
    );
    run_until_done(&machines, &machines.on(0, "node retire lima-1"));
    machines.daemons.fill_with(|| None);
    let _edge = machines.site.start(&format!("{0}/{0}", NODES[EDGE]));
    machines.site.await_status(EDGE, |status| status["ready"] == false);
    assert_eq!(machines.read("a.example"), Err(503));
}

#[test]
fn starts_that_fail_after_a_crash_hang_no_change_of_origin() {
    let mut machines = start_intakes();
    start_edge(&mut machines);
    stop_edge(&mut machines, Signal::KILL);
    let port = TcpListener::bind((machines.site.ip(EDGE), 8080)).unwrap();
    for _ in 0..40 {
        assert!(!machines.site.run(&format!("edge --config {0}/{0}.toml", NODES[EDGE])).status.success());
    }
    drop(port);
    start_edge(&mut machines);
    assert_reroute_is_done(&machines);
}

#[test]
fn a_crashed_edge_with_no_data_folder_hangs_no_change_of_origin() {
    let mut machines = start_intakes();
    machines.site.edit(&format!("{0}/{0}.toml", NODES[EDGE]), "\ndata = ", "\n# data = ");
    start_edge(&mut machines);
    stop_edge(&mut machines, Signal::KILL);
    start_edge(&mut machines);
    assert_reroute_is_done(&machines);
    stop_edge(&mut machines, Signal::TERM);
}

#[test]
fn a_drain_shows_as_soon_as_it_is_in_force() {
    let mut machines = start_intakes();
    start_edge(&mut machines);
    let (client, url) = (crate::common::client(), format!("http://{}:8080/readyz", machines.site.ip(EDGE)));
    for _ in 0..20 {
        machines.run(0, "node drain lima-1");
        assert_eq!(client.get(&url).send().unwrap().status(), 503);
        machines.run(0, "node undrain lima-1");
        eventually("it takes readers again", || client.get(&url).send().unwrap().status() == 200);
    }
}

#[test]
fn a_server_that_only_other_intakes_list_is_not_given_up_as_unlisted() {
    let mut machines = start_intakes();
    start_edge(&mut machines);
    machines.signal(EDGE, Signal::STOP);
    let site = &machines.site;
    let add = format!("intakes add oslo={}:7400", site.ip(4));
    site.write_oslos_config(&machines.run(0, &format!("{add} --no-wait")));
    let _oslo = site.start("intake-oslo");
    run_until_done(&machines, &machines.on(0, &add));
    let token = machines.run(0, "operator add --role administrator");
    run_until_done(&machines, &format!("node retire --unlisted {}", site.remotely(4, &token)));
    assert_reroute_waits(&machines);
}

#[test]
fn a_stop_in_a_split_forgets_no_crashed_process_of_an_edge_with_no_data_folder() {
    let mut machines = start_intakes();
    let name = format!("{0}/{0}", NODES[EDGE]);
    machines.site.edit(&format!("{name}.toml"), "\ndata = ", "\n# data = ");
    start_edge(&mut machines);
    machines.daemons.fill_with(|| None);
    machines.daemons[EDGE] = Some(machines.site.start(&name));
    machines.site.await_status(EDGE, |status| status["ready"] == false);
    stop_edge(&mut machines, Signal::TERM);
    machines.restart(&[0, 1, 2]);
    start_edge(&mut machines);
    assert_reroute_is_done(&machines);
    stop_edge(&mut machines, Signal::TERM);
}

#[test]
fn giving_up_the_unlisted_fails_while_a_listed_server_holds_receipts() {
    let mut machines = start_intakes();
    start_edge(&mut machines);
    stop_edge(&mut machines, Signal::KILL);
    assert_reroute_waits(&machines);
    let said = machines.site.refused(&machines.on(0, "node retire --unlisted"));
    assert!(said.contains("receipts still wait for listed ones, such as lima-1"), "{said}");
    run_until_done(&machines, &machines.on(0, "node retire lima-1"));
    assert_reroute_is_done(&machines);
}
