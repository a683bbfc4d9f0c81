//! Many readers who wait, stall or leave, and the room that is left for the others.

use std::time::Duration;

use http::Request;
use larkspur_proxy::EdgeSettings;
use larkspur_publishers::{Publisher, Publishers};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpSocket;
use tokio::task::JoinSet;
use tokio::time::timeout;

use crate::connections::{plain_http2, send};
use crate::rig::{FRESH, Rig, patient};

async fn until_one_ends(fetches: &mut JoinSet<()>) {
    timeout(Duration::from_secs(20), fetches.join_next()).await.expect("a fetch is given up");
}

#[tokio::test]
async fn a_hung_origin_of_many_publishers_leaves_room_for_anothers_hits() {
    const UPLOAD_BYTES: usize = 250_000;
    let rig = Rig::with(EdgeSettings { memory_mib: 64, ..patient() }).await;
    let origin = format!("http://{}", rig.origin.local_addr().unwrap());
    let ids = Vec::from_iter((0..=12).map(|number| format!("p{number}")));
    let publisher =
        |id: &String| Publisher::new(id.as_str(), vec![format!("{id}.example")], origin.parse().unwrap());
    let (old, wanted) = (rig.publishers.current(), Publishers::new(ids.iter().map(publisher)).unwrap());
    rig.publishers.replace(old.after(2, &old.plan_replacement(0, &wanted).unwrap()).unwrap());
    rig.miss("/fresh-page", FRESH, "page").await;
    let hit =
        async || send(plain_http2(&rig).await, Request::get("http://p0.example/fresh-page")).await.unwrap();
    assert_eq!(hit().await.status(), 200);

    let (mut hosts, mut uploads, mut posts) = (ids[1..].iter().cycle(), Vec::new(), Vec::new());
    for id in hosts.by_ref() {
        let post = Request::post(format!("http://{id}.example/")).header("content-length", UPLOAD_BYTES);
        let (mut reply, mut upload) =
            plain_http2(&rig).await.send_request(post.body(()).unwrap(), false).unwrap();
        upload.send_data(vec![0; UPLOAD_BYTES].into(), true).unwrap();
        let mut asked = tokio::select! {
            asked = rig.asked() => asked,
            _ = &mut reply => break,
        };
        asked.stream.read_exact(&mut vec![0; UPLOAD_BYTES]).await.unwrap();
        uploads.push((reply, upload, asked));
    }
    // Small posts take the room that was too little for another upload.
    for id in hosts.take(48) {
        let mut reply = rig.send("POST", "/", &format!("Host: {id}.example"));
        tokio::select! {
            asked = rig.asked() => posts.push(asked),
            _ = &mut reply => {}
        }
    }
    let waiting = [uploads.len(), posts.len()];
    assert_eq!(hit().await.status(), 200, "another publisher's hit was refused while {waiting:?} waited");

    // Readers who have had their answers keep their connections for a while, here in a sixth of the readers' memory.
    let mut idle = Vec::new();
    for _ in 0..112 {
        idle.push(plain_http2(&rig).await);
        let got = send(idle[idle.len() - 1].clone(), Request::get("http://p0.example/fresh-page")).await;
        assert_eq!(got.unwrap().status(), 200, "a hit was refused beside {} idle connections", idle.len());
    }
}

#[tokio::test]
async fn slow_uploads_from_many_addresses_leave_room_for_their_publishers_misses() {
    let rig = Rig::with(EdgeSettings { max_fetches: 32, ..patient() }).await;
    let (mut uploads, mut fetches) = (Vec::new(), JoinSet::new());
    for host in 0..16 {
        let socket = TcpSocket::new_v4().unwrap();
        socket.bind(([127, 0, 1, host], 0).into()).unwrap();
        let mut upload = socket.connect(rig.edge).await.unwrap();
        upload.write_all(b"POST / HTTP/1.1\r\nHost: p0.example\r\nContent-Length: 9\r\n\r\nx").await.unwrap();
        uploads.push(upload);
        let mut asked = rig.asked().await;
        fetches.spawn(async move { _ = asked.stream.read_to_end(&mut Vec::new()).await });
    }
    for _ in 0..4 {
        until_one_ends(&mut fetches).await;
    }
    rig.miss("/", FRESH, "page").await;
}

#[tokio::test]
async fn fetches_whose_readers_have_left_leave_room_for_their_publishers_misses() {
    let rig = Rig::with(EdgeSettings { max_fetches: 32, ..patient() }).await;
    let (mut reader, mut fetches) = (plain_http2(&rig).await, JoinSet::new());
    for page in 0..16 {
        let request = Request::get(format!("http://p0.example/{page}")).body(()).unwrap();
        let (_reply, mut stream) = reader.send_request(request, true).unwrap();
        let mut asked = rig.asked().await;
        stream.send_reset(h2::Reason::CANCEL);
        fetches.spawn(async move { _ = asked.stream.read_to_end(&mut Vec::new()).await });
    }
    for _ in 0..12 {
        until_one_ends(&mut fetches).await;
    }
    rig.miss("/", FRESH, "page").await;
}

#[tokio::test]
async fn posts_that_are_left_at_a_hung_origin_get_no_other_publishers_refused() {
    let rig = Rig::with(EdgeSettings { max_fetches: 60, ..patient() }).await;
    let (mut balancer, mut streams, mut hung) = (plain_http2(&rig).await, Vec::new(), Vec::new());
    loop {
        let post = Request::post("http://p0.example/").body(()).unwrap();
        let (mut reply, stream) = balancer.send_request(post, true).unwrap();
        tokio::select! {
            asked = rig.asked() => hung.push(asked),
            _ = &mut reply => break,
        }
        streams.push((reply, stream));
        if hung.len() >= 15 {
            streams.drain(..).for_each(|(_, mut stream)| stream.send_reset(h2::Reason::CANCEL));
        }
    }
    let writer = rig.send("POST", "/", "Host: p1.example");
    tokio::select! {
        _ = rig.asked() => {}
        _ = writer => panic!("another publisher's POST was refused"),
    }
}
