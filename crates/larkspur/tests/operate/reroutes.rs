//! A change of origin, while an edge cannot hear of it.

use std::fs;

use larkspur_harness::Signal;
use reqwest::blocking::RequestBuilder;
use serde_json::Value;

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

#[test]
#[should_panic(expected = "nobody waits for the edge")]
fn known_issue_an_edge_that_starts_in_a_split_is_waited_for() {
    let mut machines = Machines::prepare();
    machines.restart(&[0, 1, 2]);
    machines.purge(2, &machines.tokens[0], "a.example");
    // The two sides of the split take turns to run.
    (machines.daemons[0], machines.daemons[1]) = (None, None);
    machines.daemons[EDGE] = Some(machines.site.start(&format!("{0}/{0}", NODES[EDGE])));
    let page =
        || client().get(format!("http://{}:8080/", machines.site.ip(EDGE))).header("host", "a.example");
    eventually("the edge asks the origin", || page().send().is_ok_and(|reply| reply.status() == 200));
    machines.signal(EDGE, Signal::STOP);
    machines.daemons[2] = None;
    machines.restart(&[0, 1]);

    let changed = machines.site.run(&machines.on(0, &format!("{REROUTE} --timeout-s 60")));
    assert!(!changed.status.success(), "nobody waits for the edge");
}
