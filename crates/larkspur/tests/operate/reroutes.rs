//! A change of origin, while an edge cannot hear of it.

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

#[test]
fn a_newcomer_or_an_empty_intake_does_not_end_the_wait_for_an_edge_that_is_cut_off() {
    let mut machines = Machines::start();
    machines.purge(0, &machines.tokens[0], "a.example");
    // The edge is in the register once an earlier change has waited for it.
    machines.run(0, "publisher set b --origin http://127.0.0.1:8");
    let register = machines.site.path().join(NODES[0]).join("data").join(NODES[0]).join("history/servers");
    eventually("it is stored", || register.exists());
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
    for machine in 0..3 {
        // Another publisher's later purge is done.
        machines.purge(machine, &machines.tokens[1], "b.example");
        assert_eq!(receipt(machine)["done"], false, "at intake {machine}");
    }
    assert_eq!((&listed()["done"], &listed()["done_at"]), (&false.into(), &Value::Null), "in the history");
    let said = machines.site.run(&machines.on(0, &format!("{REROUTE} --timeout-s 1")));
    let (code, said) = (said.status.code(), String::from_utf8_lossy(&said.stderr));
    assert_eq!(code, Some(1), "{said}");
    assert!(said.contains("may go on asking the old origin"), "{said}");
    let findings = client().get(format!("http://{}:7401/readyz", machines.site.ip(0))).send().unwrap();
    assert!(findings.text().unwrap().contains("former_origin: in lima"));

    machines.site.ok(&format!("forget lima --admin {}", machines.site.admin(0)));
    eventually("it is done once the edge is forgotten", || (0..3).all(|it| receipt(it)["done"] == true));
    assert_eq!(listed()["done"], true);
}

/// Returns the file in which the edge has noted that the intakes wait for it.
fn await_record(machines: &Machines) -> PathBuf {
    let record = machines.site.path().join(NODES[EDGE]).join("data/edge-lima-1/edge-routes.json");
    eventually("the edge is registered", || record.exists());
    record
}

/// Changes an origin, and finds that the edge alone holds that up.
#[track_caller]
pub fn assert_reroute_waits_for_the_edge(machines: &Machines) {
    machines.run(0, &format!("{REROUTE} --no-wait"));
    machines.site.await_status(0, |status| {
        let intake = &status["intake"];
        intake["misrouting"] == json!(["lima"]) && intake["table_done"] == intake["node"]["table_version"]
    });
    let said = machines.site.run(&machines.on(0, &format!("{REROUTE} --timeout-s 2")));
    assert_eq!(said.status.code(), Some(1), "{said:?}");
    assert!(String::from_utf8_lossy(&said.stderr).contains("Waiting for lima"), "{said:?}");
}

/// Sends the edge a signal that ends it, once it is registered.
pub fn stop_edge(machines: &mut Machines, signal: Signal) {
    await_record(machines);
    machines.signal(EDGE, signal);
    machines.daemons[EDGE].take().unwrap().0.wait().unwrap();
}

fn start_edge(machines: &mut Machines) {
    machines.daemons[EDGE] = Some(machines.site.start(&format!("{0}/{0}", NODES[EDGE])));
}

/// Starts the edge beside intake 2, the only one that runs, and gives its first answer with that one's table.
fn read_in_a_split(machines: &mut Machines) -> Result<String, u16> {
    (machines.daemons[0], machines.daemons[1]) = (None, None);
    start_edge(machines);
    machines.site.await_status(EDGE, |status| status["edge"]["table_version"].as_u64() > Some(0));
    machines.read("a.example")
}

#[test]
fn an_edge_that_nobody_waits_for_asks_no_origin_until_it_is_confirmed() {
    for is_new in [true, false] {
        let mut machines = Machines::prepare();
        machines.restart(if is_new { &[0, 1, 2] } else { &[0, 1, 2, EDGE] });
        machines.purge(2, &machines.tokens[0], "a.example");
        if !is_new {
            stop_edge(&mut machines, Signal::TERM);
        }
        assert_eq!(read_in_a_split(&mut machines), Err(503), "new: {is_new}");

        machines.restart(&[0, 1]);
        eventually("it serves after the heal", || machines.read("a.example").is_ok());
    }
}

#[test]
fn an_edge_that_restarts_in_a_split_asks_the_origin_and_is_waited_for() {
    let mut machines = Machines::start();
    machines.run(0, "publisher set b --origin http://127.0.0.1:8");
    stop_edge(&mut machines, Signal::KILL);
    assert_eq!(read_in_a_split(&mut machines), Ok("0".into()));
    stop_edge(&mut machines, Signal::TERM);
    assert_eq!(read_in_a_split(&mut machines), Ok("0".into()), "after a clean stop in the split");

    machines.signal(EDGE, Signal::STOP);
    machines.restart(&[0, 1]);
    assert_reroute_waits_for_the_edge(&machines);
}

#[test]
fn a_new_edge_that_hears_nobody_does_not_go_by_its_file() {
    let mut machines = Machines::prepare();
    start_edge(&mut machines);
    machines.site.await_status(EDGE, |_| true);
    assert_eq!(machines.read("a.example"), Err(503));
}

#[test]
fn an_edge_that_cannot_record_a_change_of_origin_follows_it_but_is_waited_for() {
    let machines = Machines::start();
    let data = await_record(&machines).parent().unwrap().to_owned();
    // As on a read-only disk, the record can be neither replaced nor deleted, and may be read again.
    let aside = data.with_extension("aside");
    fs::rename(&data, &aside).unwrap();
    eventually("a file stands in for the folder", || {
        _ = fs::remove_dir_all(&data);
        fs::write(&data, "").is_ok()
    });
    assert_reroute_waits_for_the_edge(&machines);
    eventually("it asks the new origin", || machines.read("a.example") == Err(502));
    machines.purge(0, &machines.tokens[1], "b.example");

    fs::remove_file(&data).unwrap();
    machines.purge(0, &machines.tokens[0], "a.example");
}

fn give_new_keys(Machines { site, .. }: &Machines) {
    site.ok("node enrol lima-1b");
    let secrets = site.path().join(NODES[EDGE]).join("lima-1.secrets.toml");
    fs::rename(site.path().join("lima-1b.secrets.toml"), secrets).unwrap();
}

#[test]
fn an_edge_that_was_given_new_keys_asks_the_origin_after_a_crash_in_a_split() {
    let mut machines = Machines::start();
    let record = await_record(&machines);
    let before = fs::read(&record).unwrap();
    give_new_keys(&machines);
    eventually("the record follows the keys", || fs::read(&record).is_ok_and(|it| it != before));
    stop_edge(&mut machines, Signal::KILL);
    assert_eq!(read_in_a_split(&mut machines), Ok("0".into()));
}

#[track_caller]
fn await_refusal(machines: &Machines) {
    eventually("the edge asks no origin", || machines.read("a.example") == Err(503));
}

/// The old name is revoked next, and no intake has heard the new one.
#[test]
fn but_not_if_it_gets_them_in_the_split() {
    let mut machines = Machines::start();
    await_record(&machines);
    machines.daemons[..EDGE].fill_with(|| None);
    give_new_keys(&machines);
    await_refusal(&machines);
    machines.restart(&[0, 1, 2]);
    eventually("it serves after the heal", || machines.read("a.example").is_ok());
}

#[test]
fn an_edge_that_knows_it_is_revoked_asks_no_origin_until_it_has_new_keys() {
    let machines = Machines::start();
    let record = await_record(&machines);
    machines.site.ok(&format!("node revoke lima-1 --admin {}", machines.site.admin(0)));
    await_refusal(&machines);
    eventually("nor will its next process", || !record.exists());
    give_new_keys(&machines);
    eventually("it serves again", || machines.read("a.example").is_ok() && record.exists());
}

/// No grant waits for a disk. Here the register and the census take no write, as in the moment before a crash.
#[test]
#[should_panic(expected = "the intakes have forgotten an edge that they confirmed")]
fn known_issue_intakes_that_crash_before_they_have_written_an_edges_name_do_not_wait_for_it() {
    let mut machines = Machines::prepare();
    for (name, file) in NODES[..EDGE].iter().flat_map(|name| [(name, "servers"), (name, "census.json")]) {
        fs::create_dir_all(machines.site.path().join(format!("{name}/data/{name}/history/{file}"))).unwrap();
    }
    machines.restart(&[0, 1, 2, EDGE]);
    await_record(&machines);
    machines.signal(EDGE, Signal::STOP);
    machines.daemons[..EDGE].fill_with(|| None);
    machines.restart(&[0, 1, 2]);
    let said = machines.site.run(&machines.on(0, &format!("{REROUTE} --timeout-s 60")));
    assert!(!said.status.success(), "the intakes have forgotten an edge that they confirmed");
}

#[test]
#[should_panic(expected = "the edge went with the intakes' `history` folders")]
fn known_issue_intakes_that_have_all_lost_their_history_folders_do_not_wait_for_a_silent_edge() {
    let mut machines = Machines::start();
    await_record(&machines);
    machines.signal(EDGE, Signal::STOP);
    machines.daemons[..EDGE].fill_with(|| None);
    for name in &NODES[..EDGE] {
        fs::remove_dir_all(machines.site.path().join(format!("{name}/data/{name}/history"))).unwrap();
    }
    machines.restart(&[0, 1, 2]);
    let said = machines.site.run(&machines.on(0, &format!("{REROUTE} --timeout-s 60")));
    assert!(!said.status.success(), "the edge went with the intakes' `history` folders");
}

#[test]
fn a_killed_edge_is_not_waited_for_once_its_next_process_has_left_however_soon() {
    let mut machines = Machines::start();
    for port in 1..=3 {
        // It is in the register once a change has waited for it.
        machines.run(0, &format!("publisher set b --origin http://127.0.0.1:{port}"));
        stop_edge(&mut machines, Signal::KILL);
        machines.restart(&[EDGE]);
        stop_edge(&mut machines, Signal::TERM);
        machines.run(0, &format!("publisher set a --origin http://127.0.0.1:{port}"));
        machines.restart(&[EDGE]);
    }
}

#[test]
fn a_restarted_edge_does_not_go_by_a_file_with_a_former_origin() {
    let mut machines = Machines::start();
    machines.run(0, REROUTE);
    stop_edge(&mut machines, Signal::KILL);
    machines.daemons.fill_with(|| None);
    let mut read_with = |file: usize| {
        machines.put_file(EDGE, &machines.file(file));
        machines.daemons[EDGE] = None;
        start_edge(&mut machines);
        machines.site.await_status(EDGE, |_| true);
        ["a.example", "b.example"].map(|host| machines.read(host))
    };
    assert_eq!(read_with(EDGE), [Err(503), Err(503)]);
    assert_eq!(read_with(0), [Err(502), Ok("0".into())], "with a current file");
}
