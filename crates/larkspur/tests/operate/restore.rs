//! The guide's restore, with an edge that runs throughout.

use std::fs;

use larkspur_harness::Signal;
use serde_json::Value;

use crate::common::{client, eventually};
use crate::machines::{EDGE, Machines};
use crate::site::{Daemon, NODES, Site};

/// The rest then use a packet key that intakes on empty disks lack at first.
fn revoke_an_edge(machines: &Machines) {
    machines.site.ok(&format!("node revoke retired --unlisted --admin {}", machines.site.admin(0)));
}

fn lose_every_intake() -> Machines {
    let mut machines = Machines::start();
    revoke_an_edge(&machines);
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

#[track_caller]
fn assert_a_purge_reaches_the_edge(machines: &Machines, intake: usize) {
    machines.site.await_status(intake, |status| status["ready"] == true);
    let page = machines.change_pages();
    machines.purge(intake, &machines.tokens[0], "a.example");
    machines.site.await_status(EDGE, |status| status["ready"] == true);
    assert_eq!(machines.read("a.example"), Ok(page));
}

#[test]
fn a_restored_networks_first_purge_reaches_an_edge_that_has_run_throughout() {
    let mut machines = lose_every_intake();
    machines.restore();
    assert_a_purge_reaches_the_edge(&machines, 0);
}

#[test]
fn an_edge_joins_a_restore_on_new_addresses_from_a_backup_with_an_earlier_packet_key() {
    let mut machines = Machines::start();
    machines.run(0, "publisher pull");
    let backup = machines.file(0);
    revoke_an_edge(&machines);
    machines.daemons[..EDGE].fill_with(|| None);
    let site = &machines.site;
    for (intake, name) in NODES[..EDGE].iter().enumerate() {
        fs::remove_dir_all(site.path().join(name).join("data")).unwrap();
        machines.put_file(intake, &backup);
        let path = site.path().join(format!("{name}/{name}.toml"));
        let moved = fs::read_to_string(&path).unwrap().replace(":7400", ":7499");
        fs::write(path, format!("seeds = ['{}:7410']\n{moved}", site.ip(EDGE))).unwrap();
    }
    machines.restore();
    assert_a_purge_reaches_the_edge(&machines, 0);
}

#[test]
fn an_empty_intake_that_reaches_no_other_gets_a_replaced_packet_key_through_an_edge() {
    let mut machines = Machines::start();
    revoke_an_edge(&machines);
    machines.daemons[2] = None;
    let site = &machines.site;
    fs::remove_dir_all(site.path().join(NODES[2]).join("data")).unwrap();
    // Nothing listens where it looks for the others, as if those links were cut. It has no seeds.
    for ip in [0, 1].map(|other| site.ip(other)) {
        site.edit(&format!("{0}/{0}.toml", NODES[2]), &format!("{ip}:7400"), &format!("{ip}:7499"));
    }
    machines.restart(&[2]);
    assert_eq!(machines.site.status(2)["packet_keys"], machines.site.status(0)["packet_keys"]);
    eventually("a purge is saved", || machines.site.purge(2, &machines.tokens[0]) == 200);
}

/// The guide of release 0.3.0 left `index` in the configs.
#[test]
fn restored_intakes_that_keep_their_index_learn_the_roster_from_an_edge_with_a_later_packet_key() {
    for is_edge_restarted in [false, true] {
        let mut machines = lose_every_intake();
        for (index, name) in NODES[..EDGE].iter().enumerate() {
            let path = machines.site.path().join(format!("{name}/{name}.toml"));
            fs::write(&path, format!("index = {index}\n{}", fs::read_to_string(&path).unwrap())).unwrap();
        }
        machines.restore();
        machines.restart(if is_edge_restarted { &[EDGE] } else { &[] });
        assert_a_purge_reaches_the_edge(&machines, 0);
    }
}

/// The guide's way back from a start on empty folders. London has left, so no place in the list is an index any more.
fn keep_only_the_tables() -> Machines {
    let mut machines = Machines::start();
    machines.site.ok(&format!("intakes remove london --admin {}", machines.site.admin(1)));
    machines.daemons[..EDGE].fill_with(|| None);
    for name in &NODES[1..EDGE] {
        let london = format!("[[intakes]]\ncity = \"london\"\naddress = \"{}:7400\"\n", machines.site.ip(0));
        let path = machines.site.path().join(format!("{name}/{name}.toml"));
        let config = fs::read_to_string(&path).unwrap();
        assert!(config.contains(&london), "{config}");
        fs::write(path, config.replace(&london, "")).unwrap();
        let files = fs::read_dir(machines.site.path().join(name).join("data").join(name)).unwrap();
        files
            .map(|file| file.unwrap().path())
            .filter(|it| it.is_file())
            .for_each(|it| fs::remove_file(it).unwrap());
    }
    for (intake, name) in NODES[..EDGE].iter().enumerate().skip(1) {
        machines.daemons[intake] = Some(machines.site.start(&format!("{name}/{name}")));
    }
    machines.site.await_status(1, |status| status["publishers_await_approval"] == true);
    machines.run(1, "publisher approve --no-wait");
    machines.run(1, "node retire --unlisted");
    machines
}

#[test]
fn intakes_that_have_only_their_tables_find_their_indexes_in_them() {
    let mut machines = keep_only_the_tables();
    for _ in 0..2 {
        machines.daemons[..EDGE].fill_with(|| None);
        machines.restart(&[1, 2]);
    }
    machines.purge(1, &machines.tokens[0], "a.example");
}

#[test]
fn an_empty_intake_finds_its_index_after_the_way_back() {
    let mut machines = keep_only_the_tables();
    machines.restart(&[1, 2]);
    for intake in [2, 1] {
        machines.daemons[intake] = None;
        fs::remove_dir_all(machines.site.path().join(NODES[intake]).join("data")).unwrap();
        for _ in 0..2 {
            machines.restart(&[intake]);
            eventually("a purge is saved", || machines.site.purge(intake, &machines.tokens[0]) == 200);
        }
    }
    assert_a_purge_reaches_the_edge(&machines, 2);
}

#[test]
fn every_command_that_leaves_a_host_with_a_held_origin_waits_for_it() {
    let machines = Machines::start();
    machines.purge(0, &machines.tokens[0], "a.example");
    machines.run(0, "publisher add wide --host *.example --origin http://127.0.0.1:9");
    machines.signal(EDGE, Signal::STOP);
    // Once the edge's lease has run out, only the origin is waited for.
    machines.run(0, "publisher set b --purges-per-s 5");
    let waits = |command: &str| {
        let said = machines.site.run(&machines.on(0, &format!("publisher {command} --timeout-s 2")));
        let (code, said) = (said.status.code(), String::from_utf8_lossy(&said.stderr));
        assert!(code == Some(1) && said.contains("may go on asking the old origin"), "{command}: {said}");
    };
    machines.put_file(0, &machines.file(0).replacen(&machines.origin, "http://127.0.0.1:9", 1));
    waits("push --force");
    waits("remove a");
    waits("add heir --host moving.example --origin http://127.0.0.1:9");
    machines.run(0, "publisher set b --purges-per-s 6");
    machines.signal(EDGE, Signal::CONT);
    machines.run(0, "publisher push --force");
}

fn data(site: &Site, machine: usize) -> std::path::PathBuf {
    site.path().join("data").join(NODES[machine])
}

/// Null if the intake does not answer.
fn search(site: &Site, machine: usize, token: &str) -> Value {
    let url = format!("http://{}:7402/v1/purges?tag=front", site.ip(machine));
    client().get(url).bearer_auth(token).send().and_then(|reply| reply.json()).unwrap_or_default()
}

fn await_refills(site: &Site) {
    let is_whole = |machine| site.run(&format!("status {}", site.admin(machine))).status.success();
    eventually("status exits 0", || (0..EDGE).all(is_whole));
}

/// A fourth intake takes a purge. The first three are then restored, with its history put back at `holder`.
fn restore_without_oslo(site: &Site, holder: usize) -> (String, Vec<Option<Daemon>>) {
    let token = site.add_publisher();
    let mut daemons = site.start_all();
    let add = format!("intakes add oslo={}:7400", site.ip(4));
    site.write_oslos_config(&site.ok(&format!("{add} --no-wait")));
    daemons.push(site.start("intake-oslo"));
    site.ok(&add);
    eventually("Oslo takes a purge", || site.purge(4, &token) == 200);
    eventually("it is written", || search(site, 4, &token)["purges"][0].is_object());
    drop(daemons);

    (0..=EDGE).for_each(|machine| fs::remove_dir_all(data(site, machine)).unwrap());
    fs::create_dir_all(data(site, holder).join("history")).unwrap();
    for file in ["history/history.sqlite", "history/history.sqlite-wal"] {
        fs::copy(site.path().join("oslo").join(file), data(site, holder).join(file)).unwrap();
    }
    let daemons = Vec::from(NODES.map(|name| Some(site.start(name))));
    site.await_status(0, |status| status["publishers_await_approval"] == true);
    site.ok("publisher approve --no-wait");
    await_refills(site);
    eventually("it is restored", || search(site, 2, &token)["purges"][0].is_object());
    (token, daemons)
}

#[test]
fn the_history_of_an_intake_that_the_restored_roster_lacks_outlives_each_disk_and_a_removal() {
    let site = Site::init();
    let (token, mut daemons) = restore_without_oslo(&site, 2);
    let is_listed = |machine| search(&site, machine, &token)["purges"][0].is_object();
    for machine in [2, 0, 1] {
        daemons[machine] = None;
        fs::remove_dir_all(data(&site, machine)).unwrap();
        daemons[machine] = Some(site.start(NODES[machine]));
        await_refills(&site);
        let page = search(&site, machine, &token);
        assert!(page["purges"][0].is_object(), "it went with the disk of {}: {page}", NODES[machine]);
    }
    site.ok(&format!("intakes remove london --admin {}", site.admin(1)));
    eventually("London has handed over", || daemons[0].as_mut().unwrap().0.try_wait().unwrap().is_some());
    assert!(is_listed(1));
}

#[test]
fn a_search_owns_up_to_losing_both_copies_of_what_an_intake_took_that_the_restored_roster_lacks() {
    let site = Site::init();
    let (token, mut daemons) = restore_without_oslo(&site, 0);
    // Those two follow it in the ring.
    for machine in [0, 1] {
        daemons[machine] = None;
        fs::remove_dir_all(data(&site, machine)).unwrap();
    }
    let _empty = [0, 1].map(|machine| site.start(NODES[machine]));
    eventually("the search names Oslo", || {
        let page = search(&site, 2, &token);
        page["purges"][0].is_null() && page["warnings"].to_string().contains("what the one in oslo took")
    });
    eventually("a later time is complete", || site.run("history --since 1s").status.success());
}
