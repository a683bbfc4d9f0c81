//! The requests that only an administrator may send. Each function looks after something that no other changes.

use serde_json::{Value, json};

use super::operator::Operator;
use super::portal::Origin;

pub fn drain(mut operator: Operator) {
    let mut drained = [false; 2];
    operator.take_rounds(|operator| {
        let which = operator.random.usize(..2);
        drained[which] = operator.random.bool();
        let method = if drained[which] { "PUT" } else { "DELETE" };
        operator.change(&format!("{method} drains/{}", ["servers/lima-1", "cities/lima"][which]), "");
        for _ in 0..2 {
            let (status, text) = operator.readiness();
            assert!(
                if drained.contains(&true) { status == 503 } else { !text.contains("draining") },
                "{text}"
            );
            operator.repeat_one();
        }
    });
}

pub fn change_operators(mut operator: Operator) {
    operator.take_rounds(|operator| {
        let made = operator.ask("POST operators", json!({"role": "read_only"}));
        let question = operator.request_as(&made.field("token"), "GET publishers/a", "");
        operator.assert_everywhere(&question, |reply| reply.status == 200);
        operator.change(&format!("DELETE operators/{}", made.field("id")), "");
        operator.assert_everywhere(&question, |reply| reply.status == 401);
        operator.repeat_one();
    });
}

/// A file is refused if another change came after the pull. If it were taken, the others would miss that change.
pub fn push_files(mut operator: Operator) {
    let (origins, mut present) = ([Origin::start(), Origin::start()], 0);
    operator.change("PATCH publishers/b", json!({"origin": origins[0].url}));
    operator.take_rounds(|operator| {
        let [old, new] = [present, 1 - present].map(|which| &origins[which].url);
        let file = operator.ask("GET table", "").text.replace(old, new);
        let push = operator.request("PUT table", file);
        if operator.settle(&push, &[200, 409]).status == 200 {
            present = 1 - present;
            origins[present].assert_serves(operator, "b.example");
            operator.make(push);
        }
        operator.repeat_one();
        origins[present].assert_serves(operator, "b.example");
    });
}

/// Each revocation replaces the packet key under everything else.
pub fn change_servers(mut operator: Operator) {
    operator.take_rounds(|operator| {
        let joined = operator.ask("POST servers", json!({"prefix": "spare"})).json();
        let name = joined["secrets"]["name"].as_str().unwrap();
        operator.change("POST changes", json!({"operations": [{"revoke_edges": {"names": [name]}}]}));
        assert!(operator.ask("GET table", "").text.contains(name));
    });
}

/// The new intake is never started, and so never votes.
pub fn change_intakes(mut operator: Operator) {
    let has_oslo = |list: Value| {
        list["intakes"]
            .as_array()
            .unwrap()
            .iter()
            .any(|it| it["city"] == "oslo" && it["standing"] == "joining")
    };
    let addition = operator.request("PUT intakes/oslo", json!({"address": operator.spare_address()}));
    assert!(has_oslo(operator.settle(&addition, &[200]).json()));
    assert!(!has_oslo(operator.ask("DELETE intakes/oslo", "").json()));
    operator.settle(&addition, &[409]);
    assert!(!has_oslo(operator.ask("GET intakes", "").json()));
}

/// The edge is listed, so the others' changes must go on waiting for it.
pub fn retire_unlisted(mut operator: Operator) {
    operator.ask("POST servers/retire", json!({"unlisted": true}));
}
