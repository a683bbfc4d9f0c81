//! No change is saved that a node could not read back or copy.

use std::sync::Arc;

use larkspur_publishers::{Fields, MAX_HOSTS, Operation, Publisher, Publishers};

use crate::{Network, publisher, remove, revoke, set};

#[test]
fn a_stored_origin_that_cannot_be_read_costs_only_its_publisher() {
    let mut network = Network::with(&["a"]);
    let origin = "http://stored.example/".parse().ok();
    let mut change =
        network.intake.plan(1, &[set("a", Fields { origin, ..Fields::default() })]).unwrap().encode();
    let dot = change.public.iter().rposition(|&byte| byte == b'.').unwrap();
    change.public[dot] = b'^';
    network.intake.apply(2, &change.public, &change.secret).unwrap();
    network.edge.apply(2, &change.public, &[]).unwrap();
    assert_eq!(network.edge.by_id("a").unwrap().origin.as_str(), "http://unreadable.invalid/");
    network.reload();
    network
        .run(&[set("a", Fields { origin: "http://new.example".parse().ok(), ..Fields::default() })])
        .unwrap();
}

#[test]
fn a_table_at_its_limit_refuses_to_grow_and_can_still_be_revoked_from() {
    let origin = Arc::new(format!("http://{}", "x".repeat(1 << 20)).parse().unwrap());
    let large = |number| Publisher { origin: Arc::clone(&origin), ..publisher(&format!("p{number}")) };
    let table = Publishers::new((0..255).map(large)).unwrap();
    let change = table.plan(1, &[Operation::Add(large(255))]).unwrap();
    assert!(table.encode_checked(&change).unwrap_err().to_string().contains("limit of 256 MiB"));

    let table = table.after(2, &change).unwrap();
    table.encode_checked(&table.plan(2, &[revoke("p0")]).unwrap()).unwrap();
}

#[test]
fn a_table_with_the_most_hosts_takes_no_more_and_can_still_move_and_lose_them() {
    let hosts = |id: &str, count| Vec::from_iter((0..count).map(|number| format!("{number}.{id}")));
    let table =
        Publishers::new([Publisher { hosts: hosts("a", MAX_HOSTS - 1), ..publisher("a") }, publisher("b")]);
    let (table, set_hosts) =
        (table.unwrap(), |hosts| set("b", Fields { hosts: Some(hosts), ..Fields::default() }));
    let outcome = |operation| table.encode_checked(&table.plan(1, &[operation]).unwrap());
    assert!(outcome(set_hosts(hosts("b", 2))).unwrap_err().to_string().contains("its limit is 3000000"));
    outcome(set_hosts(hosts("b", 1))).unwrap();
    outcome(remove("b")).unwrap();
}

#[test]
fn a_million_publishers_fit() {
    let origin = |number| format!("https://origin.customer-{number}.example").parse().unwrap();
    let customer = |number| {
        let hosts = ["", "www."].map(|label| format!("{label}customer-{number}.example")).into();
        let tokens = publisher(&format!("p{number}")).tokens;
        Publisher { tokens, ..Publisher::new(format!("p{number}"), hosts, origin(number)) }
    };
    Publishers::new((0..1_000_000).map(customer)).unwrap().check_limits().unwrap();
}
