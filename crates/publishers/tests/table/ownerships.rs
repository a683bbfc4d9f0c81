//! An ID or a host that passes to a new publisher.

use std::collections::BTreeSet;

use larkspur_keys::Host;
use larkspur_publishers::{Operation, Publisher, Publishers, PublishersFile, TokenHash};

use crate::{Network, edited, publisher, remove, revoke, set_bound, set_hosts};

fn add_again(id: &str) -> Operation {
    Operation::Add(Publisher { tokens: Vec::new(), ..publisher(id) })
}

#[test]
fn its_time_is_noted_and_outlasts_snapshots_and_restores() {
    let mut network = Network::with(&["a", "b"]);
    network.run(&[remove("a")]).unwrap();
    let began = network.now_ms();
    network.run(&[add_again("a"), add_again("c")]).unwrap();
    network.reload();
    for table in [Network::founded_on(&network.pull()).intake, network.intake] {
        assert_eq!(["a", "b", "c"].map(|id| table.ownership_began_ms(id)), [began, 0, 0]);
    }
}

#[test]
fn each_hand_over_begins_a_later_ownership_though_the_clock_is_slower() {
    let mut network = Network::with(&["a"]);
    network.push(&edited(&edited(&network.pull(), remove("a")), add_again("a")), false).unwrap();
    let began = network.intake.ownership_began_ms("a");
    assert!(began > network.now_ms() && network.intake.by_token(b"a").is_none());
    network.run(&[remove("a")]).unwrap();
    network.run(&[add_again("a")]).unwrap();
    assert_eq!(network.intake.ownership_began_ms("a"), began + 1);
}

#[test]
fn a_line_that_is_put_back_with_its_token_is_the_same_publisher_unless_that_was_revoked_meanwhile() {
    let mut network = Network::with(&["a", "b", "c"]);
    let whole = network.pull();
    network.push(&PublishersFile::new(Publishers::default()), true).unwrap();
    network.reload();
    assert!(network.intake.by_token(b"a").is_none());
    network.run(&[revoke("b"), add_again("c")]).unwrap();
    assert!(network.intake.is_revoked(&TokenHash::of(b"c")), "the new publisher could be given it");
    network.push(&whole, true).unwrap();
    let table = &network.intake;
    assert_eq!(["a", "b", "c"].map(|id| table.by_token(id.as_bytes()).is_some()), [true, false, false]);
    assert_eq!(["a", "b", "c"].map(|id| table.ownership_began_ms(id) > 0), [false, true, true]);
}

#[test]
fn every_former_owner_of_a_host_outlasts_any_number_of_changes_and_a_restore() {
    let mut network = Network::with(&["a", "b", "c", "d"]);
    network.run(&[set_hosts("a", &["*.shop.example"])]).unwrap();
    network.run(&[remove("a"), set_hosts("b", &["x.shop.example"])]).unwrap();
    network.run(&[set_hosts("b", &["b.example"]), set_hosts("c", &["x.shop.example"])]).unwrap();
    (0..4200).for_each(|number| network.run(&[set_bound("d", 2 + number % 2)]).unwrap());
    network.reload();
    let host = Host::parse_pattern("x.shop.example").unwrap();
    for table in [Network::founded_on(&network.pull()).intake, network.intake] {
        assert_eq!(["a", "b", "c", "d"].map(|id| table.may_have_had(id, &host)), [true, true, true, false]);
    }
}

#[test]
fn an_edge_that_skips_versions_learns_which_hosts_came_and_went_in_them() {
    let mut network = Network::with(&["early", "kept", "left"]);
    network.run(&[remove("early")]).unwrap();
    let old = network.edge.clone();
    network.run(&[add_again("brief"), add_again("back")]).unwrap();
    network.run(&[remove("brief"), remove("back"), remove("left")]).unwrap();
    network.run(&[add_again("back")]).unwrap();
    network.reload();
    let copied = Publishers::from_snapshot(5, &network.intake.snapshot().public, &[]).unwrap();
    for (new, known) in [(&network.edge, &old), (&copied, &old), (&copied, &Publishers::default())] {
        assert_eq!(
            BTreeSet::from_iter(new.unlisted_since(known, old.version())),
            ["brief.example".into(), "left.example".into()].into()
        );
    }
}
