use std::io::Write;

use flate2::write::GzEncoder;
use serde_json::json;

use crate::fixture::{Fixture, hard, tags};

fn gzip(bytes: impl AsRef<[u8]>) -> Vec<u8> {
    let mut encoder = GzEncoder::new(Vec::new(), Default::default());
    encoder.write_all(bytes.as_ref()).unwrap();
    encoder.finish().unwrap()
}

#[test]
fn every_body_may_be_in_gzip() {
    let intake = Fixture::start();
    let headers = [&intake.bearer(0), "Content-Encoding: GZip"];
    intake.call("POST /v1/purges", &headers, gzip(json!({"tags": tags(5000)}).to_string())).expect(200, "id");
    intake
        .call("POST /client/v4/zones/p0/purge_cache", &headers, gzip(r#"{"tags": ["a"]}"#))
        .expect(200, "id");
    // As `cat` joins two files.
    let members = ["b", "c"].map(|tag| gzip(format!("{}\n", json!({"tags": [tag]})))).concat();
    intake.call("POST /v1/purges/lines", &headers, members).expect(200, "id");
    let wanted = tags(5000).into_iter().chain(["a", "b", "c"].map(Into::into));
    assert_eq!(intake.saved(), hard(wanted.map(|tag| intake.tag(0, &tag))));
}

#[test]
fn a_body_that_is_damaged_or_inflates_too_far_purges_nothing() {
    let intake = Fixture::start();
    let send = |publisher, encoding: &str, body: &[u8]| {
        intake.call(
            "POST /v1/purges/lines",
            &[&intake.bearer(publisher), &format!("Content-Encoding: {encoding}")],
            body,
        )
    };
    let whole = gzip(r#"{"all": true}"#);
    send(0, "gzip", &whole[..whole.len() - 1]).expect(400, "gzip");
    send(0, "gzip", br#"{"all": true}"#).expect(400, "gzip");
    send(0, "br", &whole).expect(415, "gzip");
    let bomb = gzip(format!("{{\"all\": true}}{}", " ".repeat(4 << 20)));
    send(2, "gzip", &bomb).expect(413, "4194304");
    // Inflating it was charged for.
    send(2, "gzip", &bomb).expect(429, "over its limit");
    intake.assert_nothing_was_purged();
}
