//! Readers whom the origin may know, and pages that it did not say are the same for everyone.

use larkspur_proxy::EdgeSettings;
use tokio::io::AsyncReadExt;

use crate::rig::{DATED, Rig};

const MEMBERS: [&str; 9] = [
    "Cookie: id=1",
    "Authorization: a",
    "X-API-Key: a",
    "x_auth_token: a",
    "Private-Token: a",
    "X-AuthToken: a",
    "X-SessionId: a",
    "X-AccessToken: a",
    "X-UserId: a",
];

#[tokio::test]
async fn without_a_stated_lifetime_only_guests_share_a_page() {
    let rig = Rig::with(EdgeSettings { default_ttl_s: 3600, ..EdgeSettings::default() }).await;
    let unstated = [
        DATED,
        "",
        "Cache-Control: public",
        "Cache-Control: stale-if-error=60",
        "Cache-Control: no-cache\nETag: \"1\"",
        "Cache-Control: max-age=0, must-revalidate\nETag: \"1\"",
        "Expires: 0\nETag: \"1\"",
    ];
    let mut leaks = Vec::new();
    for headers in unstated {
        assert!(
            rig.reuses("User-Agent: a", "User-Agent: b\nSec-Fetch-User: ?1", 200, headers).await,
            "{headers}"
        );
        for member in MEMBERS {
            for (first, second) in [(member, ""), ("", member), (member, member)] {
                if rig.reuses(first, second, 200, headers).await {
                    leaks.push((headers, first, second));
                }
            }
        }
    }
    assert_eq!(leaks, []);
}

#[tokio::test]
async fn a_stated_lifetime_holds_for_readers_with_cookies() {
    let rig = Rig::new().await;
    for headers in [
        "Cache-Control: max-age=600",
        "Expires: Fri, 01 Jan 2100 00:00:00 GMT",
        "Surrogate-Control: max-age=600",
        "Cache-Control: public, max-age=0\nETag: \"1\"",
    ] {
        assert!(rig.reuses("Cookie: a=1", "Cookie: a=2", 200, headers).await, "{headers}");
    }
}

#[tokio::test]
async fn must_revalidate_does_not_open_a_page_to_any_password() {
    let rig = Rig::new().await;
    let headers = "Cache-Control: max-age=600, must-revalidate";
    assert!(!rig.reuses("Authorization: right", "Authorization: wrong", 200, headers).await);
}

#[tokio::test]
async fn a_member_and_a_guest_who_wait_together_each_get_their_own_page() {
    for (first, second) in [("Cookie: a", ""), ("", "Cookie: a"), ("Cookie: a", "Cookie: b")] {
        let rig = Rig::new().await;
        let leader = rig.send("GET", "/", first);
        let asked = rig.asked().await;
        let mut waiter = rig.send("GET", "/", second);
        rig.until_forwarded(2).await;
        asked.reply(200, DATED, "first").await;
        tokio::select! {
            asked = rig.asked() => asked.reply(200, DATED, "second").await,
            _ = &mut waiter => panic!("{second:?} shared the fetch of {first:?}"),
        }
        assert_eq!(leader.await.unwrap().body, "first");
        assert_eq!(waiter.await.unwrap().body, "second");
    }
}

#[tokio::test]
async fn members_neither_split_the_guests_fetch_nor_evict_their_copy() {
    let rig = Rig::new().await;
    let member = rig.send("GET", "/", "Cookie: a");
    let asked = rig.asked().await;
    let guests: Vec<_> = (0..10).map(|_| rig.get("/")).collect();
    rig.until_forwarded(11).await;
    asked.reply(200, DATED, "member").await;
    assert_eq!(member.await.unwrap().body, "member");
    rig.asked().await.reply(200, DATED, "guest").await;
    for guest in guests {
        assert_eq!(guest.await.unwrap().body, "guest");
    }
    assert_eq!(rig.metric("origin_requests"), 2);

    // Members do not queue behind each other.
    let _held = (rig.send("GET", "/", "Cookie: b"), rig.asked().await);
    rig.miss_as("Cookie: c", "/", DATED, "member").await;
    assert_eq!(rig.hit("/").await.body, "guest");
}

#[tokio::test]
async fn connection_cannot_put_a_guests_page_among_the_authorised() {
    let rig = Rig::new().await;
    let shared = "Cache-Control: public, max-age=600";
    rig.miss_as("Authorization: a\nConnection: close, AUTHORIZATION", "/", shared, "guest").await;
    rig.miss_as("Authorization: a", "/", shared, "member").await;
}

#[tokio::test]
async fn a_connection_that_one_reader_logged_in_is_not_used_again() {
    let rig = Rig::new().await;
    for scheme in ["NTLM", "negotiate"] {
        let reader = rig.send("GET", "/", &format!("Authorization: {scheme} abc"));
        let mut asked = rig.asked().await;
        assert!(asked.head.contains("\nconnection: close\r"), "{}", asked.head);
        asked.write("HTTP/1.1 200 OK\r\nContent-Length: 0\r\n\r\n").await;
        reader.await.unwrap();
        rig.miss("/", "", "guest").await;
        assert_eq!(asked.stream.read(&mut [0]).await.unwrap(), 0);
    }
}

#[tokio::test]
async fn a_request_that_breaks_the_origin_for_one_account_fails_no_other() {
    let rig = Rig::new().await;
    let first = rig.send("GET", "/", "Authorization: a");
    let asked = rig.asked().await;
    let mut second = rig.send("GET", "/", "Authorization: b");
    rig.until_forwarded(2).await;
    drop(asked);
    assert_eq!(first.await.unwrap().status, 502);
    tokio::select! {
        asked = rig.asked() => asked.reply(200, "Cache-Control: private", "b").await,
        got = &mut second => panic!("the other account got {}", got.unwrap().status),
    }
    assert_eq!(second.await.unwrap().body, "b");
}
