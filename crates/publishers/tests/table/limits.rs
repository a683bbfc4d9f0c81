//! No change is saved that a node could not read back or copy.

use std::sync::Arc;

use larkspur_publishers::{Fields, Operation, Publisher, Publishers};

use crate::{Network, publisher, revoke, set};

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
fn changes_to_a_large_publisher_cost_the_history_only_what_they_change() {
    let mut network = Network::with(&["a"]);
    let mut hosts: Vec<_> = (0..2000).map(|number| format!("customer-{number}.example")).collect();
    let mut versions = Vec::new();
    for number in 0..100 {
        hosts.insert(number * 7, format!("new-{number}.example"));
        network.run(&[set("a", Fields { hosts: Some(hosts.clone()), ..Fields::default() })]).unwrap();
        versions.push((network.intake.version(), network.intake.digest()));
    }
    assert!(network.intake.snapshot().secret.len() < 10_000);
    network.reload();
    for (version, digest) in versions.into_iter().step_by(9) {
        assert_eq!(network.intake.as_of(version).unwrap().digest(), digest);
    }
}

#[test]
fn the_history_is_bounded_in_bytes_and_still_knows_each_request() {
    let mut network = Network::with(&["a"]);
    let request = network.request();
    for number in 0..40 {
        let origin = format!("http://{number}{}", "x".repeat(1 << 20)).parse().ok();
        network.run(&[set("a", Fields { origin, ..Fields::default() })]).unwrap();
    }
    network.reload();
    assert!(network.intake.snapshot().secret.len() < 25 << 20);
    assert!(network.intake.as_of(2).is_none() && network.intake.as_of(30).is_some());
    assert_eq!(network.intake.version_made_by(request), Some(2));
}

/// It has 400 hosts of `platform`, to which each of the later versions added one.
#[test]
fn a_snapshot_of_0_3_0_opens_with_every_version_and_shrinks() {
    let (public, secret) =
        (include_bytes!("../snapshot-0.3.0/public"), include_bytes!("../snapshot-0.3.0/secret"));
    let version = 18;
    let mut network =
        Network { intake: Publishers::from_snapshot(version, public, secret).unwrap(), ..Network::default() };
    assert!(network.intake.snapshot().secret.len() * 4 < secret.len());
    network.reload();
    let table = &network.intake;
    assert_eq!((table.len(), table.revoked_tokens().len(), table.as_of(5).unwrap().len()), (2, 1, 3));
    for version in 6..=version {
        let then = table.as_of(version).unwrap();
        assert_eq!(then.by_id("platform").unwrap().hosts.len() as u64, 394 + version);
        // The digests are those that 0.3.0 stored.
        assert_eq!(table.version_with(then.digest()), Some(version));
    }
}
