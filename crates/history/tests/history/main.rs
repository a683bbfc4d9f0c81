//! Real recorders on real files, joined by hand as two intakes join them.

mod accounting;
mod dates;
mod gaps;
mod links;
mod witnesses;

use std::fs;
use std::path::Path;
use std::time::Duration;

use larkspur_history::{
    Api, BRIEF_KEY_BYTES, CopyLane, HistoryOptions, Incompleteness, KeyList, MergedResults, Query,
    RecordedRequest, Recorder, RowParcel, SearchSubject, Spot, Understood,
};
use larkspur_keys::{Fingerprinter, Host, Prefix, Tag, Url};
use larkspur_protocol::{NetworkId, Position, PurgeId};
use tokio::time::timeout;

const CENTURY: Duration = Duration::from_secs(100 * 366 * 86_400);

fn options(folder: &Path, stream: u8) -> HistoryOptions {
    let folder = folder.to_owned();
    HistoryOptions {
        folder,
        stream,
        city: "lima".into(),
        random: fastrand::u64(..),
        retention: CENTURY,
        max_disk_bytes: 1 << 30,
    }
}

fn start(options: HistoryOptions) -> Recorder {
    Recorder::start(options).unwrap()
}

trait Take {
    /// Records the requests as of now.
    fn take<'a>(&self, requests: impl IntoIterator<Item = (PurgeId, &'a RecordedRequest)>);
}

impl Take for Recorder {
    fn take<'a>(&self, requests: impl IntoIterator<Item = (PurgeId, &'a RecordedRequest)>) {
        self.record(requests.into_iter().map(|(id, request)| (self.spot(id), request)));
    }
}

fn id(position: u64) -> PurgeId {
    PurgeId { stream: 0, position: Position(position), frames: 1, index: 0, branch: 0 }
}

fn request(publisher: &str, fill: impl FnOnce(&mut KeyList)) -> RecordedRequest {
    let (mut keys, from) = (KeyList::default(), [192, 0, 2, 1].into());
    fill(&mut keys);
    RecordedRequest { publisher: publisher.into(), token: None, from, api: Api::Larkspur, soft: false, keys }
}

/// So many bytes of tags that do not compress.
fn noise(publisher: &str, bytes: usize) -> RecordedRequest {
    let tag = || Tag::parse(format!("{:032x}", fastrand::u128(..))).unwrap();
    request(publisher, |keys| (0..bytes / 32).for_each(|_| keys.push_tag(&tag())))
}

fn query(publisher: Option<&str>) -> Query {
    let publisher = publisher.map(Into::into);
    Query {
        publisher,
        subject: None,
        since_ms: 0,
        before: None,
        limit: 1000,
        key_bytes: 100,
        ownership: 0,
        ..Query::default()
    }
}

async fn search(intakes: &[&Recorder], query: &Query) -> MergedResults {
    let mut answers = Vec::new();
    for intake in intakes {
        answers.push(intake.search(query.clone()).await.ok());
    }
    MergedResults::merge(query, answers, false)
}

/// The positions on every page, in order of position.
async fn positions(intakes: &[&Recorder], mut query: Query) -> Vec<u64> {
    let mut spots: Vec<Spot> = Vec::new();
    loop {
        let outcome = search(intakes, &query).await;
        assert!(outcome.found.len() <= query.limit);
        spots.extend(outcome.found.iter().map(|found| found.record.spot));
        query.before = outcome.next;
        if outcome.next.is_none() {
            assert!(spots.is_sorted_by(|newer, older| newer > older));
            return spots.iter().rev().map(|spot| spot.id().position.0).collect();
        }
    }
}

/// Copies stream 0, until nothing more comes.
async fn copy(from: &Recorder, to: &Recorder, lanes: &[CopyLane]) {
    from.search(query(Some("nobody"))).await.unwrap();
    for &lane in lanes {
        loop {
            let wanted = to.wanted(0, lane).await.unwrap();
            let Ok(rows) = timeout(Duration::from_secs(1), from.rows_for(wanted.clone())).await else {
                break;
            };
            to.keep(&wanted, RowParcel::decode(&rows.unwrap().encode().unwrap()).unwrap()).await.unwrap();
        }
    }
}

#[tokio::test]
async fn pages_list_each_purge_once_whether_it_is_in_a_tail_filed_bulk_or_copied() {
    let folders = [(); 2].map(|()| tempfile::tempdir().unwrap());
    // A small cap has the tails filed many times.
    let owner = start(HistoryOptions { max_disk_bytes: 8 << 20, ..options(folders[0].path(), 0) });
    let next = start(options(folders[1].path(), 1));
    for position in 1..=3_000 {
        owner.take([(id(position), &noise(&format!("p{}", position % 7), 1_000))]);
        if position % 1_000 == 500 {
            copy(&owner, &next, &[CopyLane::Quiet, CopyLane::Bulk]).await;
        }
    }
    let of_p3: Vec<_> = (1..=3_000).filter(|position| position % 7 == 3).collect();
    assert_eq!(positions(&[&owner, &next], Query { limit: 37, ..query(Some("p3")) }).await, of_p3);
    assert_eq!(positions(&[&owner, &next], query(None)).await, Vec::from_iter(1..=3_000));
    copy(&owner, &next, &[CopyLane::Quiet, CopyLane::Bulk]).await;
    assert_eq!(positions(&[&next], query(Some("p3"))).await, of_p3);
    for position in [3, 1_501, 2_999] {
        assert!(next.find("p3".into(), id(position), None).await.unwrap().is_some());
        assert!(next.find("p4".into(), id(position), None).await.unwrap().is_none());
    }
}

#[tokio::test]
async fn a_flood_stays_within_the_cap_and_costs_only_its_own_history() {
    let folders = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let owner = start(HistoryOptions { max_disk_bytes: 4 << 20, ..options(folders[0].path(), 0) });
    (1..=500).for_each(|position| owner.take([(id(position), &noise(&format!("p{}", position % 50), 64))]));
    for position in 501..=900 {
        owner.take([(id(position), &noise("flood", 100_000))]);
        owner.find("flood".into(), id(position), None).await.unwrap().unwrap();
    }
    owner.take([(id(901), &noise("p1", 64))]);
    let files = fs::read_dir(folders[0].path()).unwrap();
    let bytes: u64 = files.map(|file| file.unwrap().metadata().unwrap().len()).sum();
    assert!(bytes < 10 << 20, "{bytes} bytes, with the write-ahead log, after 40 MB");

    let of_p1: Vec<_> = (1..=500).step_by(50).chain([901]).collect();
    assert_eq!(positions(&[&owner], query(Some("p1"))).await, of_p1);
    assert_eq!(search(&[&owner], &query(Some("p1"))).await.doubts, []);
    let flood = search(&[&owner], &query(Some("flood"))).await;
    assert!((10..100).contains(&flood.found.len()) && flood.found[0].record.spot.id() == id(900));
    assert!(matches!(flood.doubts[..], [Incompleteness::Dropped { last, .. }] if flood.kept_since_ms > last));

    // The others' copy does not wait behind the flood's.
    let next = start(options(folders[1].path(), 1));
    copy(&owner, &next, &[CopyLane::Quiet]).await;
    assert_eq!(positions(&[&next], query(Some("p1"))).await, of_p1);
    copy(&owner, &next, &[CopyLane::Bulk]).await;
    let doubts = search(&[&next], &query(Some("flood"))).await.doubts;
    assert!(doubts.iter().any(|doubt| matches!(doubt, Incompleteness::Dropped { .. })), "{doubts:?}");
}

#[tokio::test]
async fn a_cap_that_falls_gives_the_disk_back_and_spares_the_quiet() {
    let folder = tempfile::tempdir().unwrap();
    let first = start(options(folder.path(), 0));
    first.take([(id(1), &noise("quiet", 32))]);
    for position in 2..4_000 {
        first.take([(id(position), &noise("flood", 2_500))]);
        first.find("flood".into(), id(position), None).await.unwrap();
    }
    first.end().await.unwrap();
    let second = start(HistoryOptions { max_disk_bytes: 1 << 20, ..options(folder.path(), 0) });
    let bytes = || {
        fs::read_dir(folder.path())
            .unwrap()
            .flatten()
            .flat_map(|file| file.metadata())
            .map(|file| file.len())
            .sum::<u64>()
    };
    let shrinking = async {
        while bytes() > 2 << 20 {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    };
    timeout(Duration::from_secs(20), shrinking).await.unwrap();
    let outcome = search(&[&second], &query(Some("quiet"))).await;
    assert_eq!((outcome.found.len(), outcome.doubts), (1, vec![]));
}

#[tokio::test]
async fn a_clean_stop_leaves_no_doubt_and_a_damaged_file_is_refilled_from_the_copy() {
    let folders = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let (first, next) = (start(options(folders[0].path(), 0)), start(options(folders[1].path(), 1)));
    first.take([(id(1), &noise("p0", 32))]);
    first.end().await.unwrap();
    let second = start(options(folders[0].path(), 0));
    let outcome = search(&[&second, &next], &query(None)).await;
    assert_eq!((outcome.found.len(), outcome.doubts), (1, vec![]));
    copy(&second, &next, &[CopyLane::Quiet, CopyLane::Bulk]).await;

    let damaged = tempfile::tempdir().unwrap();
    fs::write(damaged.path().join("history.sqlite"), [0x55; 8192]).unwrap();
    let third = start(options(damaged.path(), 0));
    third.wanted(0, CopyLane::Quiet).await.unwrap();
    copy(&next, &third, &[CopyLane::Quiet, CopyLane::Bulk]).await;
    let outcome = search(&[&third], &query(None)).await;
    assert!(
        outcome.found.len() == 1 && matches!(outcome.doubts[..], [Incompleteness::Crashed { stream: 0, .. }])
    );
}

#[tokio::test]
async fn records_that_cannot_be_written_are_owned_up_to() {
    let parent = tempfile::tempdir().unwrap();
    let folder = parent.path().join("history");
    fs::write(&folder, "in the way").unwrap();
    let recorder = start(options(&folder, 0));
    recorder.take([(id(1), &noise("p0", 32))]);
    assert!(matches!(search(&[&recorder], &query(None)).await.doubts[..], [Incompleteness::Silent { .. }]));
    fs::remove_file(&folder).unwrap();
    // A commit that was under way may yet fail.
    _ = recorder.search(query(None)).await;
    assert!(matches!(
        search(&[&recorder], &query(Some("p0"))).await.doubts[..],
        [Incompleteness::Dropped { .. }]
    ));
}

#[tokio::test]
async fn a_receipt_gets_the_same_brief_from_memory_and_from_the_file() {
    let folder = tempfile::tempdir().unwrap();
    let recorder = start(options(folder.path(), 0));
    let mut long = noise("p0", 10_000);
    long.keys.push_everything();
    let short = noise("p0", 64);
    // Threads record out of order.
    recorder.take([(id(2), &short), (id(1), &long)]);
    let shown = |request: &RecordedRequest| request.keys.understood(false, BRIEF_KEY_BYTES);
    assert!(shown(&long).all && shown(&long).omitted > 0);
    for (position, request) in [(1, &long), (2, &short)] {
        let brief = recorder.recent("p0", id(position)).unwrap();
        assert!(shown(&brief) == shown(request) && brief.keys.bytes() < 2 * BRIEF_KEY_BYTES);
        assert_eq!(recorder.brief("p0".into(), id(position)).await.unwrap(), Some(brief));
        assert_eq!(recorder.recent("p1", id(position)), None);
        assert_eq!(recorder.brief("p1".into(), id(position)).await.unwrap(), None);
    }

    let filler = noise("flood", 1_900);
    recorder.take((3..10_000).map(|position| (id(position), &filler)));
    assert_eq!(recorder.recent("p0", id(2)), None);
    assert_eq!(recorder.recent("flood", id(5_000)), Some(filler));
    assert_eq!(recorder.brief("p0".into(), id(2)).await.unwrap(), Some(short));
}

#[tokio::test]
async fn a_purge_is_dated_done_by_its_own_stream() {
    let folder = tempfile::tempdir().unwrap();
    let recorder = start(options(folder.path(), 0));
    recorder.take([1, 2].map(id).into_iter().zip([&noise("p0", 32); 2]));
    recorder.note_done(&[Position(1), Position(9)], &[].into());
    for (position, is_done) in [(1, true), (2, false)] {
        let found = recorder.find("p0".into(), id(position), None).await.unwrap().unwrap();
        assert_eq!(found.done_ms.is_some(), is_done);
    }
}

#[tokio::test]
async fn a_purge_is_not_dated_done_while_its_publishers_receipts_are_held() {
    let folder = tempfile::tempdir().unwrap();
    let recorder = start(options(folder.path(), 0));
    let purges = [("p0", false), ("p0", true), ("p1", true), ("p0", true), ("p0", false)];
    for (position, (publisher, is_p0_held)) in (1..).zip(purges) {
        recorder.take([(id(position), &noise(publisher, 32))]);
        recorder.note_done(&[Position(position)], &is_p0_held.then(|| "p0".into()).into_iter().collect());
    }
    for (position, (publisher, is_p0_held)) in (1..).zip(purges) {
        let found = recorder.find(publisher.into(), id(position), None).await.unwrap().unwrap();
        assert_eq!(found.done_ms.is_none(), is_p0_held && publisher == "p0", "at {position}");
    }
}

#[tokio::test]
async fn a_file_that_is_begun_again_is_not_read_through_an_old_connection() {
    let folder = tempfile::tempdir().unwrap();
    let first = start(options(folder.path(), 0));
    first.take([(id(1), &noise("p0", 32))]);
    first.end().await.unwrap();
    let recorder = start(options(folder.path(), 0));
    // Several at once leave idle connections behind.
    let ask = || recorder.search(query(None));
    for _ in 0..20 {
        _ = tokio::join!(ask(), ask(), ask());
    }
    let file = rusqlite::Connection::open(folder.path().join("history.sqlite")).unwrap();
    file.execute("UPDATE rows SET data = x'ff000000ff' WHERE owner = 'p0'", []).unwrap();
    assert!(ask().await.is_err());
    assert!(ask().await.is_ok());
    recorder.take([(id(2), &noise("p0", 32))]);
    assert_eq!(positions(&[&recorder], query(None)).await, [2]);
}

#[tokio::test]
async fn a_reused_id_sees_the_purges_of_its_own_ownership_whatever_their_dates() {
    let folder = tempfile::tempdir().unwrap();
    let recorder = start(options(folder.path(), 0));
    // By the clocks, the ID first passed on before any of these purges, and again long after.
    let ownerships = [0, 5, u64::MAX];
    for (position, ownership) in (1..).zip(ownerships) {
        let keys = request("p0", KeyList::push_everything).keys.in_ownership(ownership);
        recorder.take([(id(position), &RecordedRequest { keys, ..noise("p0", 0) })]);
    }
    for (first, ownership) in (1..).zip(ownerships) {
        let query = Query { ownership, ..query(Some("p0")) };
        assert_eq!(positions(&[&recorder], query).await, Vec::from_iter(first..=3));
    }

    // The ownership is no key, so it does not show among them.
    let query = Query { ownership: u64::MAX, ..query(Some("p0")) };
    let found = MergedResults::merge(&query, vec![recorder.search(query.clone()).await.ok()], false).found;
    let shown = found.iter().map(|found| found.record.request.keys.understood(false, 100));
    assert_eq!(Vec::from_iter(shown), [Understood { all: true, ..Understood::default() }]);
}

#[tokio::test]
async fn records_expire() {
    let folder = tempfile::tempdir().unwrap();
    let first = start(options(folder.path(), 0));
    first.take([(id(1), &noise("p0", 32))]);
    first.end().await.unwrap();
    tokio::time::sleep(Duration::from_millis(1_100)).await;
    let second = start(HistoryOptions { retention: Duration::from_secs(1), ..options(folder.path(), 0) });
    assert!(positions(&[&second], query(None)).await.is_empty());
}

#[tokio::test]
async fn a_url_finds_exactly_the_purges_whose_fingerprints_its_copy_carries() {
    let folder = tempfile::tempdir().unwrap();
    let (recorder, keys) = (start(options(folder.path(), 0)), Fingerprinter::new([1; 32]).publisher("p0"));
    let paths =
        ["", "/", "/a", "/A", "/a/", "//a", "/ab", "/a/b", "/a%2Fb", "/a/../b", "/a?x", "/a?y&x", "/a%3Fx"];
    let urls: Vec<_> = ["a.example", "www.a.example"]
        .iter()
        .flat_map(|host| paths.map(|path| format!("{host}{path}")))
        .collect();
    let mut purged = Vec::new();
    let mut purge = |fingerprint, request| {
        purged.push(fingerprint);
        recorder.take([(id(purged.len() as u64), &request)]);
    };
    for text in &urls {
        let url = Url::parse(text).unwrap();
        purge(keys.url(&url), request("p0", |list| list.push_url(&url)));
        purge(keys.queries(&url), request("p0", |list| list.push_queries(&url)));
        purge(keys.host(url.host()), request("p0", |list| list.push_host(url.host())));
        if let Ok(prefix) = Prefix::parse(text) {
            purge(keys.prefix(&prefix), request("p0", |list| list.push_prefix(&prefix)));
        }
    }
    purge(keys.everything(), request("p0", KeyList::push_everything));
    for url in urls.iter().map(|text| Url::parse(text).unwrap()) {
        let carried: Vec<_> = keys.implicit(&url).collect();
        let wanted: Vec<_> =
            (1..).zip(&purged).filter(|(_, key)| carried.contains(key)).map(|(at, _)| at).collect();
        let query = Query { subject: Some(SearchSubject::page(&url)), ..query(Some("p0")) };
        assert_eq!(positions(&[&recorder], query).await, wanted, "{url:?}");
    }
}

fn golden_requests() -> [RecordedRequest; 4] {
    let url = Url::parse("https://news.example/a/b?c").unwrap();
    let every_kind = request("news", |keys| {
        keys.push_url(&url);
        keys.push_queries(&url);
        keys.push_tag(&Tag::parse("É").unwrap());
        keys.push_prefix(&Prefix::parse("news.example/a").unwrap());
        keys.push_host(&Host::parse("news.example").unwrap());
        keys.push_everything();
    });
    let (token, from) = (Some([1, 2, 3, 4, 5, 6]), "2001:db8::1".parse().unwrap());
    [
        every_kind.clone(),
        RecordedRequest { api: Api::Fastly, soft: true, token, from, ..every_kind.clone() },
        RecordedRequest { api: Api::Cloudflare, ..every_kind.clone() },
        RecordedRequest { api: Api::Varnish, publisher: "shop".into(), ..every_kind },
    ]
}

/// The file holds a run that ended, with the first three requests filed, and one that did not, with the last as a tail.
#[tokio::test]
async fn format_1_opens_whole() {
    let folder = tempfile::tempdir().unwrap();
    let golden = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/format-1/history.sqlite");
    fs::copy(golden, folder.path().join("history.sqlite")).unwrap();
    let recorder = start(options(folder.path(), 0));
    let MergedResults { mut found, doubts, .. } =
        search(&[&recorder], &Query { key_bytes: 1000, ..query(None) }).await;
    found.reverse();
    assert_eq!(found.iter().map(|found| found.record.request.clone()).collect::<Vec<_>>(), golden_requests());
    let seen: Vec<_> = found.iter().map(|found| (found.record.spot.id(), found.done_ms.is_some())).collect();
    assert_eq!(seen, [(id(1), true), (id(2), true), (id(3), false), (id(4), false)]);
    assert!(matches!(doubts[..], [Incompleteness::Crashed { stream: 0, .. }]));
    let understood = Understood {
        urls: vec!["https://news.example/a/b?c".into(), "https://news.example/a/b?*".into()],
        tags: vec!["é".into()],
        prefixes: vec!["news.example/a".into()],
        hosts: vec!["news.example".into()],
        all: true,
        ..Understood::default()
    };
    assert_eq!(found[0].record.request.keys.understood(false, 1000), understood);
}

#[tokio::test]
async fn a_former_networks_rows_say_nothing_of_a_new_purge() {
    let folder = tempfile::tempdir().unwrap();
    let former = start(options(folder.path(), 0));
    former.take([(id(1), &noise("p0", 32))]);
    former.note_done(&[Position(9)], &[].into());
    former.end().await.unwrap();
    // No network is born sooner.
    tokio::time::sleep(Duration::from_millis(600)).await;
    let (restored, request) = (start(options(folder.path(), 0)), noise("p0", 32));
    restored.set_network(NetworkId(7));
    assert_eq!(restored.brief("p0".into(), id(1)).await.unwrap(), None);
    restored.take([(id(1), &request)]);
    let found = restored.find("p0".into(), id(1), None).await.unwrap().unwrap();
    assert_eq!(
        (found.record.spot.network, found.record.request, found.done_ms),
        (NetworkId(7), request, None)
    );
}

#[tokio::test]
async fn each_network_has_its_own_purge_and_time_of_being_done_at_one_position() {
    let folder = tempfile::tempdir().unwrap();
    let recorder = start(options(folder.path(), 0));
    // All at one time, as if the former networks' clocks had been ahead. Only the first sees its purge done.
    let networks = [0, 7, 8].map(NetworkId);
    let requests = networks.map(|network| {
        let request = noise("p0", 32);
        recorder.set_network(network);
        recorder.take([(id(2), &request)]);
        recorder.note_done(&[Position(if network.is_named() { 1 } else { 9 })], &[].into());
        request
    });
    let find = async |before| {
        let found = recorder.find("p0".into(), id(2), before).await.unwrap().unwrap();
        (found.record.request, found.done_ms)
    };
    assert_eq!(find(None).await, (requests[2].clone(), None));
    let first = find(Some(networks[1])).await;
    assert!(first.0 == requests[0] && first.1.is_some());

    recorder.note_done(&[Position(2)], &[].into());
    assert!(find(None).await.1.is_some());
    assert_eq!(find(Some(networks[2])).await, (requests[1].clone(), None));
    assert_eq!(find(Some(networks[1])).await, first);
}

#[tokio::test]
async fn one_answer_copies_a_second_of_a_burst() {
    let folders = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let (owner, next) = (start(options(folders[0].path(), 0)), start(options(folders[1].path(), 1)));
    (1..=40).for_each(|position| owner.take([(id(position), &noise("p0", 40_000))]));
    owner.search(query(Some("nobody"))).await.unwrap();
    let (held, wanted) = (owner.inventory(), next.wanted(0, CopyLane::Bulk).await.unwrap());
    assert!(held.rows_beyond(&[], 0, CopyLane::Bulk) > 4);
    next.keep(&wanted, owner.rows_for(wanted.clone()).await.unwrap()).await.unwrap();
    assert_eq!(held.rows_beyond(&[&next.inventory()], 0, CopyLane::Bulk), 0);
}
