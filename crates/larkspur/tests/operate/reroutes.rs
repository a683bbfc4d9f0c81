//! A change of origin, and the edges that cannot hear of it.

use std::fs;
use std::path::PathBuf;

use larkspur_harness::Signal;
use reqwest::blocking::RequestBuilder;
use serde_json::{Value, json};

use crate::common::{client, eventually};
use crate::machines::{EDGE, Machines};
use crate::revocation::add_edge;
use crate::site::NODES;

const REROUTE: &str = "publisher set a --origin http://127.0.0.1:9";
const INTAKES: [usize; 3] = [0, 1, 2];

fn config(machines: &Machines, machine: usize) -> PathBuf {
    machines.site.path().join(format!("{0}/{0}.toml", NODES[machine]))
}

/// Starts every node, and returns once the edge's origin lease is on a majority of disks.
fn start(mut machines: Machines) -> Machines {
    machines.restart(&[0, 1, 2, EDGE]);
    await_origin_lease(&machines);
    machines
}

/// The edge takes its first readers once it has one.
fn await_origin_lease(machines: &Machines) {
    eventually("the edge serves", || machines.read("b.example").is_ok());
}

/// An edge that is cut off refuses after 10 to 15 s, and a change of origin waits about 30 s for it.
fn with_short_leases() -> Machines {
    let machines = Machines::prepare();
    for path in INTAKES.map(|intake| config(&machines, intake)) {
        let text = fs::read_to_string(&path).unwrap();
        fs::write(path, text.replace("[intake]\n", "[intake]\norigin_lease_s = 10\n")).unwrap();
    }
    start(machines)
}

/// Sends the edge a signal that ends it.
pub fn stop_edge(machines: &mut Machines, signal: Signal) {
    machines.signal(EDGE, signal);
    machines.daemons[EDGE].take().unwrap().0.wait().unwrap();
}

/// Changes an origin, and finds that only the edge holds that up.
#[track_caller]
pub fn assert_reroute_waits(machines: &Machines) {
    machines.run(0, &format!("{REROUTE} --no-wait"));
    machines.site.await_status(0, |status| {
        let intake = &status["intake"];
        intake["misrouting"].as_array().is_some_and(|places| places.len() == 1)
            && intake["table_done"] == intake["node"]["table_version"]
    });
    let said = machines.site.run(&machines.on(0, &format!("{REROUTE} --timeout-s 12")));
    assert_eq!(said.status.code(), Some(1), "{said:?}");
}

#[track_caller]
fn assert_reroute_is_done(machines: &Machines, port: u16) {
    machines.run(0, &format!("publisher set a --origin http://127.0.0.1:{port} --timeout-s 60"));
    INTAKES.iter().for_each(|&intake| _ = machines.purge(intake, &machines.tokens[0], "a.example"));
}

#[test]
fn an_edge_that_is_cut_off_holds_one_publishers_receipts_whoever_joins_or_comes_back_empty() {
    let mut machines = start(Machines::prepare());
    machines.signal(EDGE, Signal::STOP);
    machines.run(0, &format!("{REROUTE} --no-wait"));
    let _newcomer = add_edge(&machines, "lima-2");
    machines.daemons[1] = None;
    fs::remove_dir_all(machines.site.path().join(NODES[1]).join("data")).unwrap();
    machines.restart(&[1]);

    let (token, url) =
        (&machines.tokens[0], |machine| format!("http://{}:7402/v1/purges", machines.site.ip(machine)));
    let ask =
        |request: RequestBuilder| -> Value { request.bearer_auth(token).send().unwrap().json().unwrap() };
    let mut id = Value::Null;
    eventually("a purge is saved", || {
        id = ask(client().post(url(0)).body(r#"{"all": true}"#))["id"].take();
        id.is_string()
    });
    let id = id.as_str().unwrap();
    let receipt = |machine| ask(client().get(format!("{}/{id}", url(machine))));
    let listed = || ask(client().get(format!("{}?id={id}", url(0))))["purges"][0].take();
    assert_reroute_waits(&machines);
    for machine in INTAKES {
        // Another publisher's later purge is done.
        machines.purge(machine, &machines.tokens[1], "b.example");
        assert_eq!(receipt(machine)["done"], false, "at intake {machine}");
    }
    assert_eq!(receipt(0)["lagging"], json!(["lima"]));
    assert_eq!((&listed()["done"], &listed()["done_at"]), (&false.into(), &Value::Null), "in the history");
    let findings = client().get(format!("http://{}:7401/readyz", machines.site.ip(0))).send().unwrap();
    assert!(findings.text().unwrap().contains("former_origin: in lima"));
    let status = machines.site.ok(&format!("status {}", machines.site.admin(0)));
    assert!(
        status.contains("every confirmed server has version") && !status.contains("in force"),
        "{status}"
    );

    machines.signal(EDGE, Signal::CONT);
    eventually("it is done once the edge has heard", || {
        INTAKES.iter().all(|&it| receipt(it)["done"] == true)
    });
    assert_eq!(listed()["done"], true);
}

#[test]
fn requests_that_a_change_of_origin_holds_up_rest_in_their_queue_until_it_is_done() {
    let machines = start(Machines::prepare());
    machines.signal(EDGE, Signal::STOP);
    machines.run(0, &format!("{REROUTE} --no-wait"));
    machines.purge(0, &machines.tokens[1], "b.example");
    let (ip, token) = (machines.site.ip(0), &machines.tokens[0]);
    let wait = || {
        let request = client().post(format!("http://{ip}:7402/v1/purges?wait=applied&timeout_s=60"));
        request.bearer_auth(token).body(r#"{"all": true}"#).send().unwrap().json::<Value>().unwrap()
    };
    let are_all_queued = || {
        let metrics = client().get(format!("http://{ip}:7401/metrics")).send().unwrap().text().unwrap();
        metrics.lines().any(|line| line.ends_with("waiters 20"))
    };
    std::thread::scope(|scope| {
        let waits = [(); 20].map(|()| scope.spawn(wait));
        eventually("all wait", are_all_queued);
        // Once other publishers' later purges are done, only the change of origin holds these up.
        machines.purge(0, &machines.tokens[1], "b.example");
        std::thread::sleep(std::time::Duration::from_secs(2));
        eventually("all still wait in a queue", are_all_queued);
        machines.signal(EDGE, Signal::CONT);
        waits.into_iter().for_each(|wait| assert_eq!(wait.join().unwrap()["done"], true));
    });
}

#[test]
fn a_dead_edge_holds_a_change_of_origin_only_until_its_lease_has_run_out() {
    let mut machines = with_short_leases();
    stop_edge(&mut machines, Signal::KILL);
    assert_reroute_is_done(&machines, 9);
}

#[test]
fn an_edge_that_is_cut_off_asks_the_origin_for_its_lease_and_then_refuses() {
    let mut machines = with_short_leases();
    machines.daemons[..EDGE].fill_with(|| None);
    machines.site.await_status(EDGE, |status| status["ready"] == false);
    let page = machines.change_pages();
    assert_eq!(machines.read("a.example"), Ok(page));
    eventually("it refuses", || machines.read("a.example") == Err(503));
    machines.restart(&INTAKES);
    eventually("it serves after the heal", || machines.read("a.example").is_ok());
}

#[test]
fn an_edge_that_crashes_in_a_split_goes_on_asking_the_origin() {
    let mut machines = start(Machines::prepare());
    let table = machines.site.path().join(format!("{0}/data/{0}/edge.process.table", NODES[EDGE]));
    machines.site.await_status(EDGE, |status| status["edge"]["awaits_origin_lease"] != true);
    // The approval has just made a version, which an earlier status of the edge lacks.
    let version = machines.site.status(0)["intake"]["node"]["table_version"].as_u64();
    machines.site.await_status(EDGE, |status| status["edge"]["table_version"].as_u64() >= version);
    machines.daemons[..EDGE].fill_with(|| None);
    // The file begins with the network and the version.
    let saved = || Some(u64::from_le_bytes(*std::fs::read(&table).ok()?.as_chunks().0.get(1)?));
    machines
        .site
        .await_status(EDGE, |status| saved().is_some_and(|it| status["edge"]["table_version"] == it));
    for _ in 0..2 {
        stop_edge(&mut machines, Signal::KILL);
        machines.daemons[EDGE] = Some(machines.site.start(&format!("{0}/{0}", NODES[EDGE])));
        machines.site.await_status(EDGE, |status| status["ready"] == false);
        let page = machines.change_pages();
        assert_eq!(machines.read("a.example"), Ok(page));
    }
}

#[test]
fn an_edge_that_starts_in_a_split_after_its_goodbye_asks_no_origin_whatever_table_or_file_it_has() {
    let mut machines = start(Machines::prepare());
    stop_edge(&mut machines, Signal::TERM);
    (machines.daemons[0], machines.daemons[1]) = (None, None);
    machines
        .site
        .await_status(2, |status| status["intake"]["node"]["confirmation_age_ms"].as_u64() > Some(0));
    machines.daemons[EDGE] = Some(machines.site.start(&format!("{0}/{0}", NODES[EDGE])));
    machines.site.await_status(EDGE, |status| status["edge"]["table_version"].as_u64() > Some(0));
    assert_eq!(machines.read("a.example"), Err(503));
    machines.restart(&[0, 1]);
    eventually("it serves after the heal", || machines.read("a.example").is_ok());
}

#[test]
fn an_edge_that_crashes_moves_to_another_city_or_is_retired_holds_up_no_change_of_origin() {
    let mut machines = start(Machines::prepare());
    machines.restart(&[EDGE]);
    await_origin_lease(&machines);
    assert_reroute_is_done(&machines, 1);
    stop_edge(&mut machines, Signal::TERM);
    let text = fs::read_to_string(config(&machines, EDGE)).unwrap();
    fs::write(config(&machines, EDGE), text.replacen(r#"city = "lima""#, r#"city = "quito""#, 1)).unwrap();
    machines.restart(&[EDGE]);
    machines.site.await_status(0, |status| status["intake"]["cities"][0]["name"] == "quito");
    assert_reroute_is_done(&machines, 2);
    stop_edge(&mut machines, Signal::TERM);
    assert_reroute_is_done(&machines, 3);
}

#[test]
fn intakes_that_all_crash_wait_for_a_silent_edge_and_not_for_one_that_is_in_touch() {
    let mut machines = start(Machines::prepare());
    machines.daemons[..EDGE].fill_with(|| None);
    machines.restart(&INTAKES);
    assert_reroute_is_done(&machines, 1);
    machines.signal(EDGE, Signal::STOP);
    machines.daemons[..EDGE].fill_with(|| None);
    machines.restart(&INTAKES);
    machines.purge(0, &machines.tokens[0], "a.example");
    assert_reroute_waits(&machines);
}

fn origin_file(machines: &Machines, intake: usize) -> PathBuf {
    machines.site.path().join(format!("{0}/data/{0}/history/origin-leases", NODES[intake]))
}

#[test]
fn intakes_whose_files_are_lost_or_damaged_wait_out_the_leases_that_they_cannot_know() {
    let mut machines = start(Machines::prepare());
    machines.signal(EDGE, Signal::STOP);
    machines.daemons[..EDGE].fill_with(|| None);
    fs::remove_file(origin_file(&machines, 0)).unwrap();
    fs::write(origin_file(&machines, 1), [0; 64]).unwrap();
    fs::write(origin_file(&machines, 2), "").unwrap();
    machines.restart(&INTAKES);
    let said = machines.site.run(&machines.on(0, &format!("{REROUTE} --timeout-s 30")));
    assert_eq!(said.status.code(), Some(1), "{said:?}");
    assert!(machines.site.status(0)["intake"]["misrouting_for_s"].as_u64() > Some(3600));
}

#[test]
fn intakes_that_cannot_write_an_edges_lease_give_it_none() {
    let mut machines = Machines::prepare();
    INTAKES.iter().for_each(|&intake| fs::create_dir_all(origin_file(&machines, intake)).unwrap());
    machines = start(machines);
    machines.daemons[..EDGE].fill_with(|| None);
    machines.site.await_status(EDGE, |status| status["ready"] == false);
    assert_eq!(machines.read("a.example"), Err(503));
}

#[test]
fn an_edge_that_knows_it_is_revoked_asks_no_origin_until_it_has_new_keys() {
    let mut machines = start(Machines::prepare());
    let site = &machines.site;
    site.ok(&format!("node revoke lima-1 --admin {}", site.admin(0)));
    eventually("the edge asks no origin", || machines.read("a.example") == Err(503));
    site.ok("node enrol lima-1b");
    let secrets = site.path().join(NODES[EDGE]).join("lima-1.secrets.toml");
    fs::rename(site.path().join("lima-1b.secrets.toml"), secrets).unwrap();
    eventually("it serves again", || machines.read("a.example").is_ok());

    // It does not wait for the next renewal to replace the origin lease that it gave up.
    site.await_status(EDGE, |status| status["edge"]["awaits_origin_lease"] != true);
    machines.daemons[..EDGE].fill_with(|| None);
    machines.site.await_status(EDGE, |status| status["ready"] == false);
    assert_eq!(machines.read("a.example").as_deref(), Ok("0"));
}

#[test]
fn revoking_an_edge_that_is_cut_off_does_not_end_the_wait_for_it() {
    let machines = start(Machines::prepare());
    machines.signal(EDGE, Signal::STOP);
    machines.site.ok(&format!("node revoke lima-1 --admin {}", machines.site.admin(0)));
    assert_reroute_waits(&machines);
}

#[test]
fn a_request_waits_for_the_changes_of_origin_that_it_names_however_often_it_is_sent() {
    let machines = start(Machines::prepare());
    machines.run(0, "publisher add wide --host *.example --origin http://127.0.0.1:9");
    let admin = machines.run(0, "operator add --role administrator");
    let url = |intake, path| format!("http://{}:7402/v1/{path}?timeout_s=2", machines.site.ip(intake));
    let status = |request: RequestBuilder| {
        request.bearer_auth(&admin).header("idempotency-key", "once").send().unwrap().status().as_u16()
    };
    let remove = |intake| status(client().delete(url(intake, "publishers/a")));
    let await_all = || status(client().post(url(2, "changes")).json(&json!({"operations": []})));
    machines.signal(EDGE, Signal::STOP);
    assert_eq!(remove(0), 504);

    // This push names no origin. By its end the edge's lease has run out, so only origins are waited for.
    machines.run(0, "publisher pull");
    machines.put_file(EDGE, &machines.file(0));
    machines.run(EDGE, &format!("token revoke {} --file-only", machines.tokens[1]));
    let push = machines.on(EDGE, &format!("publisher push {}", machines.site.remotely(0, &admin)));
    machines.site.ok(&push);

    assert_eq!([remove(0), remove(1), await_all()], [504; 3]);
    assert_eq!(machines.site.run(&format!("{push} --timeout-s 2")).status.code(), Some(1));
    machines.signal(EDGE, Signal::CONT);
    eventually("it is in force", || [remove(1), await_all()] == [200; 2]);
}

#[test]
fn a_host_has_not_moved_while_a_server_may_serve_its_former_owners_copies_stale() {
    let machines = start(Machines::prepare());
    machines.run(0, "publisher set a --serve-stale-s 3600");
    machines.signal(EDGE, Signal::STOP);
    machines.run(0, "publisher set p0 --host p0.example,more.example");
    let steps = ["publisher set a --host a.example", "publisher set b --host b.example,moving.example"];
    for step in steps {
        let said = machines.site.run(&machines.on(0, &format!("{step} --timeout-s 2")));
        let (code, said) = (said.status.code(), String::from_utf8_lossy(&said.stderr));
        assert!(code == Some(1) && said.contains("`serve_stale_s` of 3600"), "{step}: {said}");
    }
    machines.signal(EDGE, Signal::CONT);
    steps.iter().for_each(|step| _ = machines.run(0, step));
}

fn restore(machines: &mut Machines, backup: &str) {
    machines.daemons[..EDGE].fill_with(|| None);
    for intake in INTAKES {
        fs::remove_dir_all(machines.site.path().join(NODES[intake]).join("data")).unwrap();
        machines.put_file(intake, backup);
    }
    machines.start_intakes();
    machines.approve_by("publisher approve --force");
}

#[test]
fn a_restore_waits_for_an_origin_that_came_and_went_after_its_backup() {
    let mut machines = start(Machines::prepare());
    machines.run(0, "publisher pull");
    let backup = machines.file(0);
    assert_reroute_is_done(&machines, 9);
    machines.signal(EDGE, Signal::STOP);
    machines.run(0, &format!("publisher set a --origin {} --no-wait", machines.origin));
    restore(&mut machines, &backup);
    let url = format!("http://{}:7402/v1/purges", machines.site.ip(0));
    let ask = |request: RequestBuilder| -> Value {
        request.bearer_auth(&machines.tokens[0]).send().unwrap().json().unwrap()
    };
    let mut id = Value::Null;
    eventually("a purge is saved", || {
        id = ask(client().post(&url).body(r#"{"all": true}"#))["id"].take();
        id.is_string()
    });
    let id = id.as_str().unwrap();
    let are_done = || {
        let listed = ask(client().get(format!("{url}?id={id}")))["purges"][0].take();
        [ask(client().get(format!("{url}/{id}"))), listed].map(|it| it["done"] == true)
    };
    // Once a later change is in force, only origin leases are left to wait for.
    machines.run(0, "token add b");
    let no_stale = machines.on(0, "publisher set b --serve-stale-s 0");
    assert_eq!(machines.site.run(&format!("{no_stale} --timeout-s 2")).status.code(), Some(1));
    assert_eq!(are_done(), [false; 2], "the edge may ask the lost origin");
    let findings = client().get(format!("http://{}:7401/readyz", machines.site.ip(0))).send().unwrap();
    assert!(findings.text().unwrap().contains("node retire --unlisted"));

    machines.signal(EDGE, Signal::KILL);
    machines.run(1, "node retire --unlisted");
    eventually("it is done on the operator's word", || are_done() == [true; 2]);
    machines.site.ok(&no_stale);
}

#[test]
fn the_operators_word_ends_a_restores_wait_for_a_former_serve_stale_too() {
    let mut machines = start(Machines::prepare());
    [3600, 0].iter().for_each(|it| _ = machines.run(0, &format!("publisher set a --serve-stale-s {it}")));
    machines.run(0, "publisher pull");
    let backup = machines.file(0);
    restore(&mut machines, &backup);
    machines.run(0, "node retire --unlisted");
    machines.purge(0, &machines.tokens[0], "a.example");
}

#[test]
fn a_restore_with_a_shorter_origin_lease_waits_out_those_of_the_lost_network() {
    for lost_s in [3600, 86_400] {
        let mut machines = Machines::prepare();
        let edit = |machines: &Machines, from: &str, to: &str| {
            NODES[..EDGE].iter().for_each(|name| machines.site.edit(&format!("{name}/{name}.toml"), from, to))
        };
        let setting = format!("[intake]\norigin_lease_s = {lost_s}\n");
        edit(&machines, "[intake]\n", &setting);
        machines = start(machines);
        machines.run(0, "publisher pull");
        let backup = machines.file(0);
        edit(&machines, &setting, "[intake]\norigin_lease_s = 10\n");
        restore(&mut machines, &backup);
        machines.run(0, &format!("{REROUTE} --no-wait"));
        let wait_s = machines.site.status(0)["intake"]["misrouting_for_s"].as_u64();
        assert!(wait_s > Some(lost_s), "it waits {wait_s:?} s for leases of {lost_s} s");
    }
}

#[test]
fn a_server_that_may_serve_stale_is_barred_only_once_it_has_heard_of_its_revocation() {
    let machines = start(Machines::prepare());
    machines.run(0, "publisher set a --serve-stale-s 3600");
    machines.signal(EDGE, Signal::STOP);
    let revoke = format!("node revoke lima-1 --admin {}", machines.site.admin(0));
    let said = machines.site.run(&format!("{revoke} --timeout-s 12"));
    let (code, said) = (said.status.code(), String::from_utf8_lossy(&said.stderr));
    assert!(code == Some(1) && said.contains("`serve_stale_s` of 3600"), "{said}");
    machines.signal(EDGE, Signal::CONT);
    machines.site.ok(&revoke);
}
