//! The guide's restore, with an edge that runs throughout.

use std::fs;
use std::time::Duration;

use crate::machines::{EDGE, Machines};
use crate::site::NODES;

/// Once an edge has been revoked, the rest use a packet key that intakes on empty disks lack at first.
fn lose_every_intake(subnet: usize) -> Machines {
    let mut machines = Machines::start(subnet);
    machines.site.ok(&format!("node revoke retired --unlisted --admin {}", machines.site.admin(0)));
    machines.purge(0, &machines.tokens[0], "a.example");
    assert_eq!(machines.read("a.example"), Ok("0".into()));
    machines.run(0, "publisher pull");
    let backup = machines.file(0);
    machines.daemons[..EDGE].fill_with(|| None);
    for (intake, name) in NODES[..EDGE].iter().enumerate() {
        fs::remove_dir_all(machines.site.path().join(name).join("data")).unwrap();
        machines.put_file(intake, &backup);
    }
    machines
}

fn start_intakes(machines: &mut Machines) {
    for (intake, name) in NODES[..EDGE].iter().enumerate() {
        machines.daemons[intake] = Some(machines.site.start(&format!("{name}/{name}")));
    }
}

#[test]
fn a_restored_networks_first_purge_reaches_an_edge_that_has_run_throughout() {
    let mut machines = lose_every_intake(53);
    start_intakes(&mut machines);
    machines.site.await_status(0, |status| status["ready"] == true);
    let page = machines.change_pages();
    machines.purge(0, &machines.tokens[0], "a.example");
    machines.site.await_status(EDGE, |status| status["ready"] == true);
    assert_eq!(machines.read("a.example"), Ok(page));
}

#[test]
#[should_panic(expected = "intakes with an index have not learned the roster from the edge")]
fn known_issue_restored_intakes_that_keep_their_index_wait_if_an_edge_was_ever_revoked() {
    let mut machines = lose_every_intake(54);
    for (index, name) in NODES[..EDGE].iter().enumerate() {
        let path = machines.site.path().join(format!("{name}/{name}.toml"));
        fs::write(&path, format!("index = {index}\n{}", fs::read_to_string(&path).unwrap())).unwrap();
    }
    start_intakes(&mut machines);
    machines.site.await_status(0, |status| status["uptime_s"].as_u64() >= Some(1));
    std::thread::sleep(Duration::from_secs(5));
    let state = machines.site.status(0)["intake"]["state"].take();
    assert!(state != "unlisted", "intakes with an index have not learned the roster from the edge");
}
