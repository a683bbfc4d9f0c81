mod gzip;
mod lines;
mod manners;

use larkspur_intake::{ARRIVAL_HEADER, Daemon};
use larkspur_keys::{Host, Prefix};
use larkspur_log::MemoryDisk;
use larkspur_runtime::boot_time;
use larkspur_types::Purge;
use serde_json::json;

use crate::fixture::{Fixture, hard, tags};
use crate::wire::{Wire, request};

#[test]
fn every_kind_of_key_is_on_disk_when_the_reply_comes() {
    let intake = Fixture::start();
    let body = json!({"urls": ["https://p0.example/a"], "tags": ["T"], "prefixes": ["p0.example/news/"],
        "hosts": ["xn--bcher-kva.example"], "all": true, "soft": true});
    let id = intake.purge(0, body).expect(200, "id").id();
    assert_eq!(larkspur_intake::parse_id(&id).map(|id| (id.stream, id.frames)), Some((0, 1)));
    let keys = intake.keys(0);
    let wanted = [
        intake.url(0, "p0.example/a"),
        intake.tag(0, "t"),
        keys.prefix(&Prefix::parse("p0.example/news").unwrap()),
        keys.host(&Host::parse("Bücher.example").unwrap()),
        keys.everything(),
    ];
    assert_eq!(intake.saved(), wanted.map(|fingerprint| Purge::new(fingerprint, true)));
    assert_eq!(intake.metric("purges_saved_total"), 5);
}

#[test]
fn the_arrival_time_is_reported_only_in_the_lab() {
    let plain = Fixture::start();
    assert!(!plain.purge(0, json!({"all": true})).headers.contains_key(ARRIVAL_HEADER));
    let mut config = plain.config.clone();
    config.address.set_port(6500);
    config.admin.set_port(0);
    config.intakes[0].address = config.address;
    config.lab = Some(Default::default());
    let lab = plain
        .runtime
        .block_on(async {
            Daemon::start(&config, Default::default(), MemoryDisk::default(), MemoryDisk::default(), false)
        })
        .unwrap();
    let before = boot_time().as_nanos();
    let reply = Wire::open(lab.address).send(request("GET /", &[], "")).reply();
    assert!((before..boot_time().as_nanos()).contains(&reply.headers[ARRIVAL_HEADER].parse().unwrap()));
    lab.shutdown.cancel();
    plain.runtime.block_on(lab.stopped()).unwrap();
}

#[test]
fn the_largest_batch_is_saved_whole() {
    let intake = Fixture::start();
    intake.purge(0, json!({"tags": tags(10_000)})).expect(200, "id");
    assert_eq!(intake.saved(), hard(tags(10_000).iter().map(|tag| intake.tag(0, tag))));
}

#[test]
fn bodies_are_read_as_clients_really_send_them() {
    let intake = Fixture::start();
    let bearer = format!("authorization: bearer  {}", intake.tokens[0]);
    let plain = |body: &str| request("POST /v1/purges", &[&bearer, "Content-Type: text/plain"], body);
    let chunked = format!(
        "POST /v1/purges HTTP/1.1\r\n{bearer}\r\nTransfer-Encoding: chunked\r\n\r\n8\r\n{{\"tags\":\r\n6\r\n[\"c\"]}}\r\n0\r\n\r\n"
    );
    let pipelined = [
        plain("\u{feff}{\r\n\"tags\": [\"a\"], \"urls\": null, \"soft\": null}\r\n"),
        plain(r#"{"tags": ["\u00e9\/"]}"#),
        chunked.into(),
        plain(r#"{"tags": ["d"]}"#),
    ];
    let mut wire = intake.wire().send(pipelined.concat()).hang_up();
    for _ in pipelined {
        wire.reply().expect(200, "id");
    }
    assert_eq!(intake.saved(), hard(["a", "é/", "c", "d"].map(|tag| intake.tag(0, tag))));
}

#[test]
fn a_receipt_is_given_only_to_the_publisher_of_a_real_purge() {
    let intake = Fixture::start();
    let waited = intake.call("POST /v1/purges?wait=applied", &[&intake.bearer(0)], r#"{"all": true}"#);
    let id = waited.expect(200, r#""done":true"#).id();
    let ask =
        |publisher, id: &str| intake.call(format!("GET /v1/purges/{id}"), &[&intake.bearer(publisher)], "");
    assert_eq!(ask(0, &id).expect(200, r#""done":true"#).json()["servers"]["pending"], 0);
    ask(1, &id).expect(404, "no such purge");
    for made_up in ["", "17", &"0".repeat(32), &format!("01{}", &id[2..]), &format!("{id}0"), "é"] {
        ask(0, made_up).expect(404, "no such purge");
    }
    intake.call(format!("GET /v1/purges/{id}"), &[], "").expect(401, "Bearer");
}
