//! What the intakes do about servers that they expect and do not hear.

use serde_json::Value;

use crate::common::{client, eventually};
use crate::machines::{EDGE, Machines};
use crate::site::NODES;

/// Kills every node, and starts only the first two intakes.
fn leave_a_bare_majority(machines: &mut Machines) {
    for name in &NODES[..2] {
        let census = machines.site.path().join(format!("{name}/data/{name}/history/census.json"));
        eventually("the edge is counted", || {
            std::fs::read_to_string(&census).is_ok_and(|text| text.contains(r#""servers":1"#))
        });
    }
    machines.daemons.fill_with(|| None);
    for (daemon, name) in machines.daemons.iter_mut().zip(&NODES[..2]) {
        *daemon = Some(machines.site.start(&format!("{name}/{name}")));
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
