//! A publisher with very many hosts.

use std::time::{Duration, Instant};

use crate::fixture::Fixture;
use crate::wire::request;

fn with_hosts(publisher: usize, count: usize) -> Fixture {
    let mut intake = Fixture::start();
    intake.publishers[publisher].hosts = (0..count).map(|n| format!("shop{n}.example")).collect();
    intake.push_publishers();
    intake
}

#[test]
fn a_publisher_with_thousands_of_hosts_can_make_a_token() {
    let intake = with_hosts(0, 5000);
    intake.call("POST /v1/publishers/p0/tokens", &[&intake.bearer(0)], "{}").expect(200, "token");
}

#[test]
fn a_purge_on_too_many_hosts_is_refused_as_quickly_as_any_other_mistake() {
    let intake = with_hosts(0, 200_000);
    // A busy machine can only make a try slower, so the quickest shows the work.
    let quickest = |header, status| {
        let time = |_| {
            let began = Instant::now();
            intake
                .call("PURGE /basket", &["Host: localhost", header, &intake.bearer(0)], "")
                .expect(status, "");
            began.elapsed()
        };
        (0..100).map(time).min().unwrap()
    };
    let (too_many, other) = (quickest("Accept: */*", 413), quickest("X-Purge-Method: odd", 400));
    assert!(too_many < 3 * other + Duration::from_millis(2), "{too_many:?} against {other:?}");
    intake
        .assert_purges(&request("BAN /", &["Host: localhost", "X-Url: ^/", &intake.bearer(0)], ""), &["all"]);
}

#[test]
fn a_search_among_many_hosts_for_a_zone_uses_up_the_publishers_rate() {
    let intake = with_hosts(2, 200_000);
    let look_up = || intake.call("GET /client/v4/zones?name=shop7.example", &[&intake.bearer(2)], "").status;
    assert_eq!([look_up(), look_up()], [200, 200]);
    let search = || intake.call("GET /client/v4/zones?name=other.example", &[&intake.bearer(2)], "").status;
    assert_eq!([search(), search()], [200, 429]);
}
