//! Purges that a thief sends from its own address, with an edge's word that they come from a publisher's.

use larkspur_protocol::ServerId;
use larkspur_service::{Secrets, sender_key};
use serde_json::json;

use crate::fixture::{Fixture, eventually, tags};
use crate::wire::Reply;

fn purge_as(intake: &Fixture, publisher: usize, tags: &[String]) -> Reply {
    let stolen = Secrets::load(&intake.config.secrets).unwrap().keys().enrol(ServerId::named("lima-1"));
    let voucher = sender_key(&stolen).vouch(&intake.keys(publisher), [192, 0, 2, 1].into());
    let headers = [
        format!("Host: p{publisher}.example"),
        format!("Larkspur-Sender: {voucher}"),
        format!("xkey: {}", tags.join(" ")),
    ];
    intake.call("PURGE /", &headers.each_ref().map(String::as_str), "")
}

#[test]
fn they_do_not_use_up_the_rate_of_the_publishers_own() {
    let mut intake = Fixture::start();
    intake.publishers[2].purge_from = intake.publishers[0].purge_from.clone();
    intake.publishers[2].purge_at_edges = true;
    intake.push_publishers();
    eventually("the thief is over the rate", || purge_as(&intake, 2, &tags(1000)).status == 429);
    intake.purge(2, json!({"all": true})).expect(200, "id");
}

#[test]
fn they_are_refused_unless_the_publisher_has_chosen_to_trust_edges() {
    let mut intake = Fixture::start();
    purge_as(&intake, 0, &tags(1)).expect(403, "purge_at_edges");
    intake.assert_nothing_was_purged();

    intake.publishers[0].purge_at_edges = true;
    intake.push_publishers();
    eventually("the edge's word is taken", || purge_as(&intake, 0, &tags(1)).status == 200);
}
