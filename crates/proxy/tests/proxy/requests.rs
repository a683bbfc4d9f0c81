//! What the edge refuses, what it tells an origin, and TLS on both sides.

use std::sync::Arc;

use larkspur_proxy::EdgeSettings;
use larkspur_publishers::{Publisher, Publishers};
use larkspur_service::{TlsFiles, tls};
use tokio::io::{AsyncBufReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpSocket, TcpStream};

use crate::rig::{Asked, FRESH, Got, Rig, exchange, publishers, request, tag, until};

#[tokio::test]
async fn bad_requests_and_purges_are_refused_without_asking_the_origin() {
    let rig = Rig::new().await;
    let long = format!("/{}", "a".repeat(17_000));
    let cases = [
        ("PURGE", "/", "", 405),
        ("purge", "/", "Host: unknown.example", 405),
        ("BAN", "/", "", 405),
        ("GET", "/", "Host: unknown.example", 421),
        ("GET", "/", "Host: p0.example\nHost: p1.example", 400),
        ("GET", "/", "Host: p0.example:80@p1.example", 400),
        ("GET", "/", "CDN-Loop: other, larkspur", 508),
        ("GET", &long, "", 414),
    ];
    for (method, target, headers, status) in cases {
        assert_eq!(rig.send(method, target, headers).await.unwrap().status, status, "{method} {headers}");
    }
    assert_eq!(rig.metric("origin_requests"), 0);
}

#[tokio::test]
async fn an_edge_that_has_yet_to_get_the_publishers_disowns_no_host() {
    let rig = Rig::new().await;
    rig.publishers.replace(Default::default());
    assert_eq!(rig.get("/").await.unwrap().status, 503);
}

#[tokio::test]
async fn the_origin_sees_the_readers_host_and_no_forged_one() {
    let rig = Rig::new().await;
    let _reader =
        rig.send("GET", "/a?b", "Host: P1.example\nX-Forwarded-Host: forged\nConnection: host, x\nX: forged");
    let head = rig.asked().await.head;
    assert!(head.starts_with("GET /a?b HTTP/1.1\r\n") && head.contains("\nhost: p1.example\r"), "{head}");
    assert!(head.contains("x-forwarded-for: 127.0.0.1") && !head.contains("forged"), "{head}");
}

#[tokio::test]
async fn a_successful_post_is_passed_on_and_invalidates_what_it_names() {
    let rig = Rig::new().await;
    for target in ["/a/form", "/a/result", "/a/other"] {
        rig.miss(target, FRESH, "old").await;
    }
    let writer = rig.send("POST", "/a/form", "");
    let (mut asked, mut body) = (rig.asked().await, String::new());
    asked.stream.read_line(&mut body).await.unwrap();
    assert_eq!(body, "form\n");
    asked.reply(303, "Location: result\nCache-Tag: t", "").await;
    assert_eq!(writer.await.unwrap().header("cache-tag"), "");
    rig.miss("/a/form", FRESH, "new").await;
    rig.miss("/a/result", FRESH, "new").await;
    rig.hit("/a/other").await;
}

#[tokio::test]
async fn only_a_reply_to_an_unsafe_request_invalidates_groups() {
    let rig = Rig::new().await;
    let pages = [("/a", r#""a";v=1, "z""#), ("/b", r#""b""#), ("/c", r#""c""#), ("/z", r#""z""#)];
    for (target, groups) in pages {
        rig.miss(target, &format!("{FRESH}\nCache-Groups: {groups}"), "old").await;
    }
    let order = "Cache-Group-Invalidation: \"a\", \"b\";why=edit\nCache-Group-Invalidation: \"c\"";
    for (method, status) in [("GET", 200), ("OPTIONS", 200), ("POST", 409)] {
        rig.hit("/a").await;
        let writer = rig.send(method, "/form", "");
        rig.asked().await.reply(status, order, "").await;
        assert_eq!(writer.await.unwrap().status, status);
    }
    for target in ["/a", "/b", "/c"] {
        rig.miss(target, FRESH, "new").await;
    }
    rig.hit("/z").await;
}

#[tokio::test]
async fn a_group_is_its_exact_string_on_one_host() {
    const OTHER_HOST: &str = "Host: p1.example";
    let rig = Rig::new().await;
    let old = rig.publishers.current();
    let mut owner = Publisher::clone(old.by_host("p0.example").unwrap().publisher);
    owner.hosts.push("p1.example".into());
    let wanted = Publishers::new([owner]).unwrap();
    rig.publishers.replace(old.after(2, &old.plan_replacement(0, &wanted).unwrap()).unwrap());
    let pages = [("/same", "\"big hat\""), ("/case", "\"Big Hat\""), ("/word", "\"big dog\", \"hat\"")];
    for (target, groups) in pages {
        rig.miss(target, &format!("{FRESH}\nCache-Groups: {groups}"), "old").await;
    }
    rig.miss_as(OTHER_HOST, "/same", &format!("{FRESH}\nCache-Groups: \"big hat\""), "old").await;
    let writer = rig.send("POST", "/form", "");
    rig.asked().await.reply(204, "Cache-Group-Invalidation: \"big hat\"", "").await;
    writer.await.unwrap();
    rig.miss("/same", FRESH, "new").await;
    for (request, target) in [("", "/case"), ("", "/word"), (OTHER_HOST, "/same")] {
        rig.hit_as(request, target).await;
    }
}

#[tokio::test]
async fn a_request_that_is_no_read_is_forwarded_for_its_method() {
    let rig = Rig::new().await;
    for method in ["POST", "OPTIONS"] {
        let writer = rig.send(method, "/form", "");
        rig.asked().await.reply(200, "", "").await;
        assert_eq!(writer.await.unwrap().header("cache-status"), "larkspur; fwd=method; fwd-status=200");
    }
}

#[tokio::test]
async fn a_silent_origin_times_out() {
    let rig = Rig::with(EdgeSettings { origin_timeout_ms: 50, ..EdgeSettings::default() }).await;
    assert_eq!(rig.get("/").await.unwrap().status, 504);
}

#[tokio::test]
async fn an_origin_that_hangs_stops_neither_hits_nor_other_publishers() {
    let rig = Rig::with(EdgeSettings { max_fetches: 2, ..EdgeSettings::default() }).await;
    rig.miss("/hit", FRESH, "page").await;
    let _held = (rig.get("/slow"), rig.asked().await);
    assert_eq!(rig.get("/another").await.unwrap().status, 503);
    rig.hit("/hit").await;
    rig.miss_as("Host: p1.example", "/", FRESH, "page").await;
}

#[tokio::test]
async fn a_publisher_whose_origin_hangs_can_still_purge_at_its_site() {
    let intake = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let purge_intakes = vec![format!("http://{}", intake.local_addr().unwrap()).parse().unwrap()];
    let rig = Rig::with(EdgeSettings { max_fetches: 4, purge_intakes, ..EdgeSettings::default() }).await;
    let _held = [(rig.get("/a"), rig.asked().await), (rig.get("/b"), rig.asked().await)];
    assert_eq!(rig.get("/c").await.unwrap().status, 503);
    let mut purge = rig.send("PURGE", "/", "");
    let (stream, _) = tokio::select! {
        accepted = intake.accept() => accepted.unwrap(),
        _ = &mut purge => panic!("no intake was asked"),
    };
    Asked::read(stream).await.reply(200, "Larkspur-Purge-Id: 1", "").await;
    assert_eq!(purge.await.unwrap().status, 200);
}

#[tokio::test]
async fn the_readers_of_a_hung_origin_take_only_their_publishers_share_of_connections() {
    let rig = Rig::with(EdgeSettings { memory_mib: 64, ..EdgeSettings::default() }).await;
    // Leaves readers a quarter of their 32 MiB, of which half is 170 connections.
    rig.proxy.fit(usize::MAX);
    let readers: Vec<_> = (0..200).map(|_| rig.get("/")).collect();
    let asked = rig.asked().await;
    rig.until_forwarded(200).await;
    rig.miss_as("Host: p1.example", "/", FRESH, "page").await;
    asked.reply(200, FRESH, "page").await;
    let got = futures_util::future::try_join_all(readers).await.unwrap();
    assert_eq!(got.iter().filter(|got| got.status == 503).count(), 30);
}

#[tokio::test]
async fn readers_wait_for_an_origin_only_until_their_body_has_arrived() {
    let rig = Rig::with(EdgeSettings { memory_mib: 64, ..EdgeSettings::default() }).await;
    let (length, first) = (3 << 20, rig.stream("/"));
    let mut origin = rig.asked().await;
    origin.start(200, &format!("{FRESH}\nContent-Length: {length}")).await;
    let (_first, mut slow) = (first.await.unwrap(), Vec::new());
    for _ in 0..169 {
        let socket = TcpSocket::new_v4().unwrap();
        socket.set_recv_buffer_size(1024).unwrap();
        let mut reader = socket.connect(rig.edge).await.unwrap();
        reader.write_all(b"GET / HTTP/1.1\r\nHost: p0.example\r\n\r\n").await.unwrap();
        reader.readable().await.unwrap();
        slow.push(reader);
    }
    rig.proxy.fit(usize::MAX);
    assert_eq!(rig.read("", "/other", 200, "").await.0.status, 503);
    origin.write(&"x".repeat(length)).await;
    until(|| rig.metric("cache_bytes") > length as u64).await;
    // More than the readers whose sockets took the whole body could have left room for.
    let readers: Vec<_> = (0..20).map(|_| rig.get("/other")).collect();
    rig.until_forwarded(22).await;
    rig.asked().await.reply(200, FRESH, "page").await;
    for reader in readers {
        assert_eq!(reader.await.unwrap().status, 200);
    }
}

#[tokio::test]
async fn tls_works_on_both_sides_and_an_untrusted_origin_is_refused() {
    let folder = tempfile::tempdir().unwrap();
    let [trusted, untrusted] = ["trusted", "untrusted"].map(|name| {
        let issued = rcgen::generate_simple_self_signed(["p0.example".into(), "127.0.0.1".into()]).unwrap();
        let path = folder.path().join(name);
        std::fs::write(&path, issued.cert.pem() + &issued.signing_key.serialize_pem()).unwrap();
        TlsFiles { certificate: path.clone(), key: path, hosts: None }
    });
    let authority = folder.path().join("authority");
    std::fs::copy(&trusted.certificate, &authority).unwrap();
    let origin_ca = Some(authority.clone());
    let client =
        tokio_rustls::TlsConnector::from(Arc::new(tls::client_config(origin_ca.as_deref()).unwrap()));
    let rig =
        Rig::with(EdgeSettings { tls: Some(trusted.clone()), origin_ca, ..EdgeSettings::default() }).await;
    rig.publishers
        .replace(publishers(&format!("https://{}", rig.origin.local_addr().unwrap()), ["p0", "p1"]));

    for (files, status, is_new_authority) in
        [(&untrusted, 502, false), (&trusted, 200, false), (&untrusted, 200, true)]
    {
        if is_new_authority {
            std::fs::copy(&files.certificate, &authority).unwrap();
            tokio::time::sleep(std::time::Duration::from_millis(1100)).await;
            rig.purge(tag("t"), false);
        }
        let socket = TcpStream::connect(rig.edge).await.unwrap();
        let stream = client.connect("p0.example".try_into().unwrap(), socket).await.unwrap();
        let reader = tokio::spawn(exchange(stream, request("GET", "/", "")));
        if let Ok(stream) = files.acceptor().unwrap().accept(rig.origin.accept().await.unwrap().0).await {
            let asked = Asked::read(stream).await;
            assert!(asked.head.contains("x-forwarded-proto: https"));
            asked.reply(200, FRESH, "page").await;
        }
        assert_eq!(Got::read(reader.await.unwrap()).await.status, status);
    }
}
