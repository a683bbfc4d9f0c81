//! Which validators can show that a page has changed, a rollback included.

use larkspur_proxy::EdgeSettings;
use larkspur_runtime::boot_time;
use larkspur_types::Purge;

use crate::rig::{DATED, FRESH, Rig, tag};

const TAGGED: &str = "Cache-Control: max-age=3600\nSurrogate-Key: t";

/// nginx's `ETag` is the file's time in seconds and its size. 5ff2e720 is 10:00:00 on this day.
const NGINX: &str = "Last-Modified: Mon, 04 Jan 2021 10:00:00 GMT\nETag: \"5ff2e720-4\"";

#[tokio::test]
async fn in_doubt_only_a_validator_that_shows_every_change_is_sent() {
    let cases = [
        (200, "ETag: \"1\"".to_owned(), true),
        (200, "ETag: W/\"1\"".to_owned(), true),
        (200, format!("{NGINX}\nDate: Mon, 04 Jan 2021 10:00:01 GMT"), true),
        (200, format!("{DATED}\nETag: \"hash\"\nDate: Mon, 04 Jan 2021 10:00:00 GMT"), true),
        (200, DATED.to_owned(), false),
        (200, format!("{NGINX}\nDate: Mon, 04 Jan 2021 10:00:00 GMT"), false),
        (200, "Last-Modified: Thu, 01 Jan 1970 00:00:01 GMT\nETag: \"1-4\"".to_owned(), false),
        (200, "ETag: *".to_owned(), false),
        (200, "ETag: ".to_owned(), false),
        (200, "ETag: \"1\"\nETag: \"2\"".to_owned(), false),
        (404, "ETag: \"1\"".to_owned(), false),
    ];
    let mut wrong = Vec::new();
    for (status, validators, is_sent) in cases {
        for is_purged in [true, false] {
            let rig = Rig::unconfirmed(EdgeSettings::default()).await;
            rig.read("", "/", status, &format!("{TAGGED}\n{validators}")).await;
            if is_purged {
                rig.confirm();
                rig.purge(tag("t"), true);
            }
            if rig.read("", "/", 200, "").await.1.unwrap().contains("\nif-") != (is_sent && is_purged) {
                wrong.push((status, validators.clone(), is_purged));
            }
        }
    }
    assert_eq!(wrong, []);
}

#[tokio::test]
async fn a_304_to_a_date_renews_an_expired_copy_but_answers_no_late_soft_purge() {
    let rig = Rig::new().await;
    rig.miss("/", &format!("{TAGGED}\n{DATED}\nAge: 3600"), "withdrawn").await;
    let issued_by = boot_time();
    assert_eq!(rig.read("", "/", 304, "").await.0.body, "withdrawn");
    rig.hit("/").await;
    for is_repeat in [false, true] {
        rig.gate.apply([Purge::new(tag("t"), true)], issued_by);
        let (got, head) = rig.read("", "/", 200, &format!("{TAGGED}\n{DATED}")).await;
        assert_eq!(got.body, "read");
        assert_eq!(head.map(|head| head.contains("\nif-")), (!is_repeat).then_some(false));
    }
}

#[tokio::test]
async fn a_reader_who_holds_a_withdrawn_newer_page_gets_the_restored_one() {
    let rig = Rig::new().await;
    rig.miss("/", &format!("{FRESH}\n{DATED}\nDate: Wed, 06 Jan 2021 10:00:00 GMT"), "restored").await;
    for (day, status) in [("Sun, 03", 200), ("Mon, 04", 304), ("Tue, 05", 200), ("Thu, 07", 304)] {
        let request = format!("If-Modified-Since: {day} Jan 2021 10:00:00 GMT");
        assert_eq!(rig.hit_as(&request, "/").await.status, status, "{day}");
    }
}

#[tokio::test]
async fn a_304_that_adds_a_purged_tag_brings_a_whole_page() {
    for soft in [true, false] {
        let rig = Rig::new().await;
        rig.miss("/other", "Cache-Control: max-age=3600\nSurrogate-Key: added", "page").await;
        rig.miss("/", &format!("{TAGGED}\n{DATED}\nAge: 3600"), "withdrawn").await;
        rig.purge(tag("added"), soft);
        let reader = rig.get("/");
        rig.asked().await.reply(304, "Surrogate-Key: t added", "").await;
        let again = rig.asked().await;
        assert!(!again.head.contains("\nif-"), "{}", again.head);
        again.reply(200, FRESH, "restored").await;
        assert_eq!(reader.await.unwrap().body, "restored");
    }
}

#[tokio::test]
async fn only_the_origin_judges_a_readers_conditions_on_a_page_that_is_not_stored() {
    let (rig, date) = (Rig::new().await, "Mon, 04 Jan 2021 10:00:00 GMT");
    let private = format!("Cache-Control: private\nETag: \"1\"\nLast-Modified: {date}");
    let conditions = [
        format!("If-Modified-Since: {date}"),
        "If-None-Match: \"1\"".into(),
        "If-Range: \"1\"\nRange: bytes=1-".into(),
    ];
    for (page, condition) in conditions.iter().enumerate() {
        for is_known in [false, true] {
            let (got, head) = rig.read(condition, &format!("/{page}"), 200, &private).await;
            assert_eq!((got.status, &got.body[..]), (200, &b"read"[..]), "{condition}");
            assert!(!is_known || head.unwrap().contains("\nif-"), "{condition}");
        }
    }
}
