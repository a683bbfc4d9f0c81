//! Publishers who speak HTTP/2.

use std::pin::pin;
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::{Either, join_all, select};
use h2::client::SendRequest;
use http::Request;
use http::request::Builder;
use larkspur_intake::IntakeLimits;
use serde_json::json;
use tokio::net::TcpStream;
use tokio::time::sleep;

use crate::fixture::{Fixture, eventually, hard, tags};

async fn connect(intake: &Fixture) -> SendRequest<Bytes> {
    let socket = TcpStream::connect(intake.address).await.unwrap();
    let (sender, connection) = h2::client::handshake(socket).await.unwrap();
    tokio::spawn(connection);
    sender
}

async fn status(sender: &SendRequest<Bytes>, request: Builder, body: String) -> u16 {
    let mut sender = sender.clone().ready().await.unwrap();
    let (reply, mut stream) = sender.send_request(request.body(()).unwrap(), false).unwrap();
    // The connection runs on another thread, so a refusal may have ended the stream already.
    _ = stream.send_data(body.into(), true);
    reply.await.unwrap().status().as_u16()
}

fn post(intake: &Fixture) -> Builder {
    Request::post("http://intake/v1/purges").header("authorization", format!("Bearer {}", intake.tokens[0]))
}

#[test]
fn one_connection_carries_many_purges_at_once_and_a_large_one() {
    let intake = Fixture::start();
    let statuses = intake.runtime.block_on(async {
        let sender = connect(&intake).await;
        let padding = |number| " ".repeat(if number == 0 { 1_000_000 } else { 0 });
        let body = |number| format!(r#"{{"tags": ["t{number}"]{}}}"#, padding(number));
        join_all((0..60).map(|number| status(&sender, post(&intake), body(number)))).await
    });
    assert_eq!(statuses, [200; 60]);
    let (saved, wanted) = (intake.saved(), hard((0..60).map(|number| intake.tag(0, &format!("t{number}")))));
    assert!(saved.len() == 60 && wanted.iter().all(|purge| saved.contains(purge)));
}

#[test]
fn purge_takes_its_host_from_the_authority_and_refuses_another_beside_it() {
    let intake = Fixture::start();
    let statuses = intake.runtime.block_on(async {
        let sender = connect(&intake).await;
        let purge = |url| Request::builder().method("PURGE").uri(url);
        let requests =
            [purge("https://p1.example/a?b=1"), purge("http://p1.example/c").header("host", "p0.example")];
        join_all(requests.map(|request| status(&sender, request, String::new()))).await
    });
    assert_eq!(statuses, [200, 400]);
    assert_eq!(intake.saved(), hard([intake.url(1, "p1.example/a?b=1")]));
}

#[test]
fn a_request_that_is_reset_before_its_end_purges_nothing() {
    let intake = Fixture::start();
    intake.runtime.block_on(async {
        let mut sender = connect(&intake).await;
        let (_reply, mut stream) = sender.send_request(post(&intake).body(()).unwrap(), false).unwrap();
        stream.send_data(r#"{"all": true}"#.into(), false).unwrap();
        assert_eq!(status(&sender, post(&intake), "{".into()).await, 400);
        stream.send_reset(h2::Reason::NO_ERROR);
        assert_eq!(status(&sender, post(&intake), "{".into()).await, 400);
    });
    intake.assert_nothing_was_purged();
}

#[test]
fn replies_that_nobody_reads_use_up_only_their_own_publishers_memory() {
    let intake = Fixture::with_limits(IntakeLimits { body_memory_mib: 8, ..IntakeLimits::default() });
    let urls = Vec::from_iter((0..2_000).map(|page| format!("https://p0.example/{page:0400}")));
    let path = format!("/v1/purges?id={}", intake.purge(0, json!({"urls": urls})).expect(200, "id").id());
    let search = |publisher| intake.call(format!("GET {path}"), &[&intake.bearer(publisher)], "");
    eventually("the history has it", || search(0).text.len() > 500_000);
    let unread = intake.runtime.block_on(async {
        let (mut sender, mut unread) = (connect(&intake).await, Vec::new());
        for _ in 0..10 {
            let request = post(&intake).method("GET").uri(format!("http://intake{path}"));
            unread.push(sender.send_request(request.body(()).unwrap(), true).unwrap().0.await.unwrap());
        }
        unread
    });
    assert_eq!([0, 9].map(|at| unread[at].status().as_u16()), [200, 429]);
    intake.purge(1, json!({"tags": tags(5_000)})).expect(200, "id");
    drop(unread);
    eventually("the memory is free again", || search(0).status == 200);
}

/// An intake whose first publisher is far over its rate.
fn flooded(connections: usize) -> Fixture {
    let intake = Fixture::with_limits(IntakeLimits {
        publisher_purges_per_s: 10,
        connections,
        ..IntakeLimits::default()
    });
    intake.purge(0, json!({"tags": tags(2_000)})).expect(200, "id");
    intake
}

fn post_as_second(intake: &Fixture) -> Builder {
    Request::post("http://intake/v1/purges").header("authorization", format!("Bearer {}", intake.tokens[1]))
}

#[test]
fn refused_uploads_do_not_hold_up_another_publishers_on_the_same_connection() {
    // With so few places to wait, refusals take the long pause.
    let intake = flooded(4);
    intake.runtime.block_on(async {
        let sender = connect(&intake).await;
        let padded = || format!(r#"{{"tags": ["sale"]{}}}"#, " ".repeat(300_000));
        let refused = join_all((0..8).map(|_| status(&sender, post(&intake), padded())));
        let other = async {
            sleep(Duration::from_millis(50)).await;
            // It is only read, so no wait for a disk is timed.
            status(&sender, post_as_second(&intake), " ".repeat(1_000_000)).await
        };
        match select(pin!(refused), pin!(other)).await {
            Either::Left(_) => panic!("the upload waited for the refusals"),
            Either::Right((other, refused)) => assert_eq!((other, refused.await), (400, vec![429; 8])),
        }
    });
}

#[test]
fn refusals_that_pause_leave_memory_for_another_publishers_streams() {
    let intake = flooded(64);
    intake.runtime.block_on(async {
        let (other, mut flood) = (connect(&intake).await, Vec::new());
        for _ in 0..12 {
            let sender = connect(&intake).await;
            for _ in 0..100 {
                let mut sender = sender.clone().ready().await.unwrap();
                flood.push(sender.send_request(post(&intake).body(()).unwrap(), true).unwrap());
            }
        }
        sleep(Duration::from_millis(100)).await;
        assert_eq!(status(&other, post_as_second(&intake), r#"{"tags": ["sale"]}"#.into()).await, 200);
    });
}
