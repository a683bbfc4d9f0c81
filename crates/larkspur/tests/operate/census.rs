//! What the intakes do about servers that they expect and do not hear.

use std::fs;

use larkspur_harness::Signal;
use serde_json::Value;

use crate::common::{client, eventually};
use crate::machines::{EDGE, Machines};
use crate::reroutes::{assert_reroute_waits_for_the_edge, stop_edge};
use crate::revocation::add_edge;
use crate::site::NODES;

const REROUTE: &str = "publisher set a --origin http://127.0.0.1:9";

fn history_file(machines: &Machines, intake: usize, file: &str) -> std::path::PathBuf {
    machines.site.path().join(format!("{0}/data/{0}/history/{file}", NODES[intake]))
}

pub fn await_count(machines: &Machines, servers: u32) {
    for intake in 0..EDGE {
        eventually("the edges are counted", || {
            let text = fs::read_to_string(history_file(machines, intake, "census.json"));
            text.is_ok_and(|text| text.contains(&format!(r#""servers":{servers}"#)))
        });
    }
}

/// Kills every node, and starts only the first two intakes.
fn leave_a_bare_majority(machines: &mut Machines) {
    await_count(machines, 1);
    machines.daemons.fill_with(|| None);
    for (daemon, name) in machines.daemons.iter_mut().zip(&NODES[..2]) {
        *daemon = Some(machines.site.start(&format!("{name}/{name}")));
    }
}

/// The intakes wait to hear the fleet, which they cannot until they have given it the key.
#[test]
fn a_starting_bare_majority_gives_the_packet_key_to_a_forgetful_edge_and_not_to_a_revoked_one() {
    for (name, is_revoked) in [("retired --unlisted", false), ("lima-1", true)] {
        let mut machines = Machines::start();
        await_count(&machines, 1);
        let root = machines.site.path().to_owned();
        let data = |machine: usize| root.join(NODES[machine]).join("data");
        let first_keys = machines.site.status(0)["packet_keys"].take();
        machines.site.ok(&format!("node revoke {name} --admin {}", machines.site.admin(0)));
        for (intake, node) in NODES[..2].iter().enumerate() {
            let memory = data(intake).join(node).join("intake-memory.json");
            eventually("the new key is remembered", || {
                let text = fs::read_to_string(&memory).unwrap_or_default();
                serde_json::from_str::<Value>(&text).is_ok_and(|it| it["version"].as_u64() > Some(0))
            });
        }
        machines.daemons.fill_with(|| None);
        fs::remove_dir_all(data(EDGE)).unwrap();
        for machine in [0, 1, EDGE] {
            machines.daemons[machine] = Some(machines.site.start(&format!("{0}/{0}", NODES[machine])));
        }
        if is_revoked {
            machines.site.await_status(EDGE, |status| status.to_string().contains("has been revoked"));
            assert_eq!(machines.site.status(EDGE)["packet_keys"], first_keys);
        } else {
            machines.site.await_status(EDGE, |status| status["ready"] == true);
            eventually("a purge is saved", || machines.site.purge(0, &machines.tokens[0]) == 200);
        }
    }
}

/// The edge has the present key. An old file is what a crash just after the revocation leaves.
#[test]
fn a_bare_majority_whose_memory_of_the_packet_key_is_lost_or_old_takes_it_from_the_table() {
    for is_lost in [true, false] {
        let mut machines = Machines::start();
        await_count(&machines, 1);
        let revoke = |name| {
            machines.site.ok(&format!("node revoke {name} --unlisted --admin {}", machines.site.admin(0)))
        };
        let files =
            [0, 1].map(|it| machines.site.path().join(format!("{0}/data/{0}/intake-memory.json", NODES[it])));
        revoke("retired");
        eventually("the intakes remember", || files.iter().all(|file| file.exists()));
        let old = files.each_ref().map(|file| fs::read(file).unwrap());
        if !is_lost {
            revoke("stolen");
        }
        machines.daemons[..EDGE].fill_with(|| None);
        for (intake, file) in files.iter().enumerate() {
            if is_lost { fs::remove_file(file) } else { fs::write(file, &old[intake]) }.unwrap();
            machines.daemons[intake] = Some(machines.site.start(&format!("{0}/{0}", NODES[intake])));
        }
        eventually("the intakes hear the edge and go on", || machines.site.status(0)["ready"] == true);
    }
}

fn refusal(machines: &Machines) -> String {
    let request = client().post(format!("http://{}:7402/v1/purges", machines.site.ip(0)));
    let reply = request.bearer_auth(&machines.tokens[0]).body(r#"{"all": true}"#).send().unwrap();
    assert_eq!(reply.status(), 503);
    reply.text().unwrap()
}

fn await_the_reason(machines: &Machines) {
    machines.site.await_status(0, |status| status["intake"]["awaited_cities"][0] != Value::Null);
    eventually("the refusal gives the reason", || refusal(machines).contains("half of the servers"));
    eventually("`status` gives the city and the way out", || {
        let output = machines.site.run(&format!("status {}", machines.site.admin(0))).stdout;
        let output = String::from_utf8(output).unwrap();
        output.contains("servers_awaited: in lima") && output.contains("larkspur forget")
    });
}

#[test]
fn a_bare_majority_says_that_it_waits_for_servers_and_goes_on_when_they_return() {
    let mut machines = Machines::start();
    leave_a_bare_majority(&mut machines);
    await_the_reason(&machines);
    machines.restart(&[EDGE]);
    machines.purge(0, &machines.tokens[0], "a.example");
}

#[test]
fn or_when_their_city_is_forgotten() {
    let mut machines = Machines::start();
    leave_a_bare_majority(&mut machines);
    await_the_reason(&machines);
    machines.site.ok(&format!("forget lima --admin {}", machines.site.admin(1)));
    machines.purge(0, &machines.tokens[0], "a.example");
}

#[test]
fn a_server_that_was_killed_just_before_is_forgotten() {
    let machines = Machines::start();
    let second = add_edge(&machines, "lima-2");
    await_count(&machines, 2);
    drop(second);
    machines.site.ok(&format!("forget lima --admin {}", machines.site.admin(0)));
    machines.run(0, &format!("{REROUTE} --timeout-s 60"));
    await_count(&machines, 1);
}

#[test]
fn forget_says_that_it_took_effect_though_its_intake_cannot_write() {
    let machines = Machines::start();
    let second = add_edge(&machines, "lima-2");
    await_count(&machines, 2);
    drop(second);
    let census = history_file(&machines, 0, "census.json");
    eventually("a folder stands in for the file", || {
        _ = fs::remove_file(&census);
        fs::create_dir(&census).is_ok()
    });
    machines.site.ok(&format!("forget lima --admin {}", machines.site.admin(0)));
    machines.site.await_status(1, |status| status["intake"]["cities"][0]["servers"] == 1);
}

#[test]
fn an_intake_without_a_majority_forgets_nobody() {
    let mut machines = Machines::start();
    await_count(&machines, 1);
    machines.daemons[1..].fill_with(|| None);
    let said = machines.site.refused(&format!("forget lima --admin {}", machines.site.admin(0)));
    assert!(said.contains("majority"), "{said}");
    assert_eq!(machines.site.status(0)["intake"]["cities"][0]["servers"], 1);
}

fn waits_after_a_restore_with(files: &[&str]) -> bool {
    waits_after_a_restore(files, |_| ())
}

/// Restores the intakes while the edge hears nothing, with these files of the history's folder. Tells whether a change
/// of origin then waits for it.
fn waits_after_a_restore(files: &[&str], before_the_backup: impl Fn(&Machines)) -> bool {
    let mut machines = Machines::start();
    await_count(&machines, 1);
    machines.run(0, "publisher set b --origin http://127.0.0.1:8");
    eventually("the register is stored", || {
        fs::read(history_file(&machines, 0, "servers")).is_ok_and(|it| it.windows(4).any(|it| it == b"lima"))
    });
    before_the_backup(&machines);
    machines.run(0, "publisher pull");
    let backup = machines.file(0);
    let saved = Vec::from_iter(files.iter().map(|file| fs::read(history_file(&machines, 0, file)).unwrap()));
    machines.signal(EDGE, Signal::STOP);
    machines.daemons[..EDGE].fill_with(|| None);
    for (intake, name) in NODES[..EDGE].iter().enumerate() {
        fs::remove_dir_all(machines.site.path().join(name).join("data")).unwrap();
        fs::create_dir_all(history_file(&machines, intake, "")).unwrap();
        files
            .iter()
            .zip(&saved)
            .for_each(|(file, it)| fs::write(history_file(&machines, intake, file), it).unwrap());
        machines.put_file(intake, &backup);
    }
    machines.restart(&[0, 1, 2]);
    let waits = !machines.site.run(&machines.on(0, &format!("{REROUTE} --timeout-s 20"))).status.success();
    machines.signal(EDGE, Signal::CONT);
    machines.run(0, &format!("{REROUTE} --timeout-s 60"));
    waits
}

#[test]
fn the_guides_restore_keeps_the_wait_for_an_edge_that_is_cut_off() {
    assert!(waits_after_a_restore_with(&["servers", "census.json"]));
}

/// That is all that release 0.3.0 leaves to an upgrade, too.
#[test]
fn so_does_the_census_alone() {
    assert!(waits_after_a_restore_with(&["census.json"]));
}

/// Leaves the intakes as an upgrade from 0.3.0 does, with a census and no register.
fn stop_with_the_census_alone(machines: &mut Machines) {
    await_count(machines, 1);
    machines.daemons[..EDGE].fill_with(|| None);
    (0..EDGE).for_each(|intake| _ = fs::remove_file(history_file(machines, intake, "servers")));
}

#[test]
fn an_upgraded_edge_that_remembers_nothing_is_the_one_that_the_census_counted() {
    let mut machines = Machines::start();
    stop_with_the_census_alone(&mut machines);
    // An edge of 0.3.0 seldom has a file there.
    machines.daemons[EDGE] = None;
    _ = fs::remove_dir_all(machines.site.path().join(NODES[EDGE]).join("data"));
    machines.restart(&[0, 1, 2, EDGE]);
    machines.run(0, &format!("{REROUTE} --timeout-s 60"));
}

/// The census of 0.3.0 does not tell it from one that is cut off.
#[test]
fn an_edge_that_was_retired_before_an_upgrade_is_waited_for_until_it_is_forgotten() {
    let mut machines = Machines::start();
    await_count(&machines, 1);
    stop_edge(&mut machines, Signal::TERM);
    stop_with_the_census_alone(&mut machines);
    machines.restart(&[0, 1, 2]);
    assert_reroute_waits_for_the_edge(&machines);
    machines.site.ok(&format!("forget lima --admin {}", machines.site.admin(0)));
    machines.run(0, &format!("{REROUTE} --timeout-s 60"));
}

#[test]
#[should_panic(expected = "a change of origin does not wait for the edge")]
fn known_issue_a_restore_forgets_a_cut_off_edge_that_the_backup_does_not_list() {
    assert!(waits_after_a_restore_with(&[]), "a change of origin does not wait for the edge");
}

#[test]
fn the_guides_restore_keeps_the_wait_of_a_change_of_origin_that_was_waiting_at_the_backup() {
    let waits = waits_after_a_restore(&["servers", "census.json"], |machines| {
        machines.signal(EDGE, Signal::STOP);
        // Once the edge's lease has run out, only the origin is waited for.
        machines.run(0, "publisher set b --purges-per-s 5");
        // The second shows that the command waits though it changes nothing, as it must after the restore.
        for _ in 0..2 {
            let said = machines.site.run(&machines.on(0, &format!("{REROUTE} --timeout-s 2"))).stderr;
            let said = String::from_utf8_lossy(&said);
            assert!(said.contains("may go on asking the old origin"), "{said}");
        }
    });
    assert!(waits, "the restore ended the wait for the edge");
}
