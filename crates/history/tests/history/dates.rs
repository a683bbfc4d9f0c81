//! Searches by time, when the intakes' wall clocks disagree.

use larkspur_history::{Incompleteness, Query, Recorder, wall_ms};

use super::{Take, id, options, query, request, search, start};

const HOUR_MS: u64 = 3_600_000;

/// How many purges a search finds, and whether it says that some may be misdated.
async fn since(intake: &Recorder, since_ms: u64) -> (usize, bool) {
    let results = search(&[intake], &Query { since_ms, ..query(None) }).await;
    (results.found.len(), results.doubts.iter().any(|it| matches!(it, Incompleteness::Misdated { .. })))
}

#[tokio::test]
async fn a_purge_at_an_intake_that_is_minutes_slow_is_found_by_its_true_time() {
    let folder = tempfile::tempdir().unwrap();
    let (intake, true_ms) = (start(options(folder.path(), 0)), wall_ms() + HOUR_MS / 2);
    intake.learn_clocks(&[(1, Some(true_ms)), (2, Some(true_ms))]);
    intake.take([(id(1), &request("p0", |_| {}))]);
    assert_eq!(since(&intake, true_ms).await, (1, false));
}

#[tokio::test]
async fn a_search_is_in_doubt_for_just_the_time_that_a_tie_of_clocks_leaves_open() {
    let folder = tempfile::tempdir().unwrap();
    let (intake, peers_ms) = (start(options(folder.path(), 0)), wall_ms() + 2 * HOUR_MS);
    intake.learn_clocks(&[(1, Some(peers_ms)), (2, None)]);
    intake.take([(id(1), &request("p0", |_| {}))]);
    assert_eq!(since(&intake, peers_ms - HOUR_MS).await, (0, true));
    assert_eq!(since(&intake, peers_ms + HOUR_MS).await, (0, false));

    // The third intake shows that the peer was fast.
    intake.learn_clocks(&[(1, Some(peers_ms)), (2, Some(wall_ms()))]);
    assert_eq!(since(&intake, peers_ms - HOUR_MS).await, (0, false));
}
