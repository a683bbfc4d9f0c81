//! A page has no doubts only if every run is accounted for, and says nothing that its rows do not show.

use std::collections::BTreeSet;

use larkspur_history::Claim;

use super::*;

const BOTH: [CopyLane; 2] = [CopyLane::Quiet, CopyLane::Bulk];

fn claim(epoch: u32) -> Claim {
    Claim { epoch, skipped: 0 }
}

/// A run that has taken one purge, whose position is its epoch.
async fn run(options: HistoryOptions, epoch: u32) -> Recorder {
    // A run is named by the millisecond of its start.
    tokio::time::sleep(Duration::from_millis(5)).await;
    let recorder = start(options);
    recorder.note_claim(claim(epoch));
    recorder.take([(id(epoch.into()), &noise("p0", 32))]);
    recorder
}

#[tokio::test]
async fn a_run_that_left_no_trace_is_shown_by_its_epoch() {
    let folder = tempfile::tempdir().unwrap();
    for epoch in [1, 2] {
        let recorder = run(options(folder.path(), 0), epoch).await;
        assert_eq!(search(&[&recorder], &query(None)).await.doubts, []);
        recorder.end().await.unwrap();
    }
    let fourth = run(options(folder.path(), 0), 4).await;
    let MergedResults { found, doubts, .. } = search(&[&fourth], &query(None)).await;
    let [Incompleteness::Missing { stream: 0, first, last }] = doubts[..] else { panic!("{doubts:?}") };
    assert!(found[1].record.spot.at_ms <= first && last <= found[0].record.spot.at_ms);
    assert_eq!(search(&[&fourth], &Query { since_ms: last + 1, ..query(None) }).await.doubts, []);
}

/// Intakes compare inventories once a second, so the keeper's last look can come before a claim, or before the run.
#[tokio::test]
async fn a_copy_accounts_for_a_runs_epochs_whenever_its_keeper_last_looked() {
    for claims_seen in [None, Some(0), Some(1)] {
        for heirs_epoch in [3, 4] {
            let folders = [(); 3].map(|()| tempfile::tempdir().unwrap());
            let (owner, keeper) =
                (start(options(folders[0].path(), 0)), start(options(folders[1].path(), 1)));
            for claims in 0..2 {
                if claims_seen == Some(claims) {
                    keeper.learn(&owner.inventory());
                }
                owner.note_claim(claim(claims + 1));
            }
            owner.take([(id(1), &noise("p0", 32))]);
            owner.end().await.unwrap();
            for lane in BOTH {
                copy_once(&owner, &keeper, lane).await;
            }
            let heir = run(options(folders[2].path(), 0), heirs_epoch).await;
            let doubts = search(&[&heir, &keeper], &query(None)).await.doubts;
            assert_eq!(doubts.len(), usize::from(heirs_epoch == 4), "{claims_seen:?}: {doubts:?}");
        }
    }
}

async fn copy_once(from: &Recorder, to: &Recorder, lane: CopyLane) {
    let wanted = to.wanted(0, lane).await.unwrap();
    let reply = from.rows_for(wanted.clone()).await.unwrap().encode().unwrap();
    to.keep(&wanted, RowParcel::decode(&reply).unwrap()).await.unwrap();
}

#[tokio::test]
async fn a_refused_requests_id_is_used_by_no_other_run() {
    let ids = |random| {
        let folder = tempfile::tempdir().unwrap();
        let recorder = start(HistoryOptions { random, ..options(folder.path(), 0) });
        Vec::from_iter((0..300).map(|_| recorder.id_for_refusal()))
    };
    // The ID goes by the run's random number alone, and not by what this process has refused so far.
    assert_eq!(ids(1 << 20), ids(1 << 20));
    let distinct = BTreeSet::from_iter([1 << 20, 1 << 47, u64::MAX].into_iter().flat_map(ids));
    assert_eq!(distinct.len(), 900);
}

/// Release 0.5.0 does not know refusals, and goes by the position and the time of being done.
#[tokio::test]
async fn a_refused_request_lies_beyond_all_that_is_ever_done() {
    for random in [0, u64::MAX] {
        let folder = tempfile::tempdir().unwrap();
        let recorder = start(HistoryOptions { random, ..options(folder.path(), 0) });
        let (refused, request) = (recorder.id_for_refusal(), noise("p0", 32));
        recorder.take([(id(1), &request), (refused, &request)]);
        let done = Position::new(1_000_000, 1 << 30);
        recorder.note_done(&[done], &[].into());
        let is_done =
            async |id| recorder.find("p0".into(), id, None).await.unwrap().unwrap().done_ms.is_some();
        assert!(is_done(id(1)).await && !is_done(refused).await && refused.position > done);
    }
}

/// The backup was made while the intake was stopped, and a restored network counts its epochs from one.
#[tokio::test]
async fn the_time_between_a_cold_backup_and_its_restore_is_missing() {
    for epochs in [1..=1, 1..=2] {
        let folder = tempfile::tempdir().unwrap();
        for epoch in epochs {
            run(options(folder.path(), 0), epoch).await.end().await.unwrap();
        }
        let restored = run(options(folder.path(), 0), 1).await;
        let doubts = search(&[&restored], &query(None)).await.doubts;
        let [Incompleteness::Missing { stream: 0, first: 1.., last }] = doubts[..] else {
            panic!("{doubts:?}")
        };
        assert_eq!(search(&[&restored], &Query { since_ms: last + 1, ..query(None) }).await.doubts, []);
    }
}

#[tokio::test]
async fn a_stream_that_has_lost_every_copy_is_not_taken_for_a_new_one() {
    let folders = [(); 3].map(|()| tempfile::tempdir().unwrap());
    let old = run(options(folders[0].path(), 0), 1).await;
    let kept_since_ms = search(&[&old], &query(None)).await.kept_since_ms;
    let added = run(options(folders[1].path(), 1), 1).await;
    let outcome = search(&[&old, &added], &query(None)).await;
    assert_eq!((outcome.doubts, outcome.kept_since_ms), (vec![], kept_since_ms));

    let emptied = run(options(folders[2].path(), 1), 2).await;
    let doubts = search(&[&old, &emptied], &query(None)).await.doubts;
    assert!(matches!(doubts[..], [Incompleteness::Missing { stream: 1, first: 0, .. }]), "{doubts:?}");
}

#[tokio::test]
async fn a_removal_ends_the_doubt_about_a_dead_intake_and_its_purges_keep_their_city() {
    let folders = [(); 3].map(|()| tempfile::tempdir().unwrap());
    let (dead, keeper) = (run(options(folders[0].path(), 0), 1).await, start(options(folders[1].path(), 1)));
    copy(&dead, &keeper, &BOTH).await;
    keeper.learn(&dead.inventory());
    keeper.note_removal(0, "lima", claim(1));
    let heir = run(HistoryOptions { city: "oslo".into(), ..options(folders[2].path(), 0) }, 2).await;
    keeper.learn(&heir.inventory());
    // An intake whose roster is a moment old.
    keeper.note_removal(0, "lima", claim(1));
    assert!(!keeper.knows_of_removal(0));

    let MergedResults { found, doubts, .. } = search(&[&heir, &keeper], &query(None)).await;
    let [Incompleteness::Removed { stream: 0, removed }] = doubts[..] else { panic!("{doubts:?}") };
    assert_eq!(search(&[&heir, &keeper], &Query { since_ms: removed + 1, ..query(None) }).await.doubts, []);
    let cities = found.iter().map(|found| keeper.city(0, found.record.spot.at_ms).unwrap());
    assert_eq!(Vec::from_iter(cities), ["oslo", "lima"]);
}

#[tokio::test]
async fn a_flipped_bit_is_neither_listed_nor_copied_and_is_mended_from_the_copy() {
    let folders = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let (owner, keeper) = (start(options(folders[0].path(), 0)), start(options(folders[1].path(), 1)));
    let story = request("p0", |keys| keys.push_tag(&Tag::parse("story-4711").unwrap()));
    owner.take([(id(1), &story)]);
    copy(&owner, &keeper, &BOTH).await;
    let file = rusqlite::Connection::open(folders[0].path().join("history.sqlite")).unwrap();
    let mut data: Vec<u8> =
        file.query_row("SELECT data FROM rows WHERE owner = '/tail'", [], |row| row.get(0)).unwrap();
    let place = data.windows(4).position(|bytes| bytes == b"4711").unwrap();
    data[place] ^= 1;
    file.execute("UPDATE rows SET data = ? WHERE owner = '/tail'", [data]).unwrap();

    // A reply to a question from before the damage would leave the earlier rows out for good.
    let early = owner.wanted(0, CopyLane::Quiet).await.unwrap();
    let unspoilt = tempfile::tempdir().unwrap();
    let from_the_start = start(options(unspoilt.path(), 2)).wanted(0, CopyLane::Quiet).await.unwrap();
    let rows = keeper.rows_for(from_the_start.clone()).await.unwrap();
    assert!(owner.rows_for(from_the_start).await.is_err());
    owner.keep(&early, rows).await.unwrap();
    assert!(owner.find("p0".into(), id(1), None).await.unwrap().is_none());
    copy(&keeper, &owner, &BOTH).await;
    assert_eq!(owner.find("p0".into(), id(1), None).await.unwrap().unwrap().record.request, story);
}

#[tokio::test]
async fn a_purge_whose_time_of_being_done_was_evicted_does_not_get_a_later_one() {
    let folder = tempfile::tempdir().unwrap();
    let recorder = start(HistoryOptions { max_disk_bytes: 1 << 20, ..options(folder.path(), 0) });
    recorder.take([(id(1), &noise("quiet", 32))]);
    recorder.note_done(&[Position(1)], &[].into());
    let done_ms = async || recorder.find("quiet".into(), id(1), None).await.unwrap().unwrap().done_ms;
    let truth = done_ms().await.unwrap();
    tokio::time::sleep(Duration::from_millis(5)).await;
    let mut position = 1;
    for _ in 0..1_000 {
        for _ in 0..5_000 {
            position += fastrand::u64(1..1 << 20);
            recorder.note_done(&[Position(position)], &[].into());
        }
        match done_ms().await {
            Some(done_ms) => assert_eq!(done_ms, truth),
            None => return,
        }
    }
    panic!("the times of being done outgrew the cap");
}

#[tokio::test]
async fn a_run_that_outlives_its_removal_is_doubted_until_its_next() {
    let folders = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let (owner, keeper) = (run(options(folders[0].path(), 0), 1).await, start(options(folders[1].path(), 1)));
    copy(&owner, &keeper, &BOTH).await;
    keeper.learn(&owner.inventory());
    keeper.note_removal(0, "lima", claim(1));
    owner.learn(&keeper.inventory());
    owner.outlive_removal();
    keeper.learn(&owner.inventory());
    assert!(!keeper.knows_of_removal(0));

    tokio::time::sleep(Duration::from_millis(5)).await;
    let query = Query { since_ms: larkspur_history::wall_ms(), ..query(None) };
    keeper.note_removal(0, "lima", claim(1));
    let doubts =
        MergedResults::merge(&query, vec![None, keeper.search(query.clone()).await.ok()], false).doubts;
    assert!(
        matches!(doubts[..], [Incompleteness::Silent { .. }, Incompleteness::Removed { .. }]),
        "{doubts:?}"
    );
}

/// A lone intake of that release took one purge, and stopped.
#[tokio::test]
async fn a_file_of_0_3_0_opens_whole_and_leaves_no_doubt() {
    let folder = tempfile::tempdir().unwrap();
    let golden = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/format-1/0.3.0.sqlite");
    fs::copy(golden, folder.path().join("history.sqlite")).unwrap();
    let recorder = start(options(folder.path(), 0));
    recorder.note_claim(claim(2));
    let MergedResults { found, doubts, .. } = search(&[&recorder], &query(Some("news"))).await;
    assert_eq!((found.len(), found[0].done_ms.is_some(), doubts), (1, true, vec![]));
    let Understood { urls, tags, .. } = found[0].record.request.keys.understood(false, 1000);
    assert_eq!([urls, tags], [["https://news.example/story"], ["sale"]]);
}

/// Moving the file's dates back is the same as starting on a clock that is ahead.
#[tokio::test]
async fn a_lone_intake_that_starts_a_month_ahead_keeps_its_records() {
    let folder = tempfile::tempdir().unwrap();
    let week = || HistoryOptions { retention: Duration::from_secs(7 * 86_400), ..options(folder.path(), 0) };
    run(week(), 1).await.end().await.unwrap();
    let file = rusqlite::Connection::open(folder.path().join("history.sqlite")).unwrap();
    let month_ms = 30 * 86_400_000_u64;
    file.execute("UPDATE rows SET first_ms = first_ms - ?1, last_ms = last_ms - ?1", [month_ms]).unwrap();
    file.execute("UPDATE cursors SET last_ms = last_ms - ?", [month_ms]).unwrap();
    // Release 0.5.0 has no such table. The second start goes by the one that the first has written.
    file.execute("DROP TABLE IF EXISTS expiry", []).unwrap();
    for epoch in [2, 3] {
        let recorder = run(week(), epoch).await;
        assert_eq!(positions(&[&recorder], query(None)).await, Vec::from_iter(1..=u64::from(epoch)));
        recorder.end().await.unwrap();
    }
}
