//! A record's way to a witness's disk, and from there into its history.

use larkspur_history::witness::{
    BatchName, Pieces, RecordSpool, Series, SpooledBatch, WitnessMessage, WitnessSender,
};
use larkspur_types::Time;

use super::links::{Links, MS, Request, SERIES};
use super::*;

fn percentile(waits: &[u32], share: f64) -> u32 {
    waits[(waits.len() as f64 * share) as usize]
}

#[test]
fn at_a_tenth_lost_nearly_every_record_takes_one_round_trip_and_none_a_second() {
    // The larger is 500,000 keys a second that do not compress.
    for (bytes, requests) in [(64, 1), (4_000, 4)] {
        let waits = &Links::across_an_ocean().run(5, |_| vec![bytes; requests])[&bytes];
        assert_eq!(waits.len(), 5_000 * requests, "some were refused");
        assert!(
            percentile(waits, 0.99) < 160 && waits[waits.len() - 1] < 1000,
            "{bytes}: {:?}",
            &waits[waits.len() - 60..]
        );
    }
}

#[test]
fn records_share_batches_as_long_as_a_near_witness_still_answers_before_a_majority() {
    let batches_in_a_second = |round_trips_ms: [u32; 6]| {
        let mut sender = WitnessSender::new(SERIES.process);
        sender.poll(Time::ZERO, (1..).zip(round_trips_ms.map(|ms| ms * MS)).collect(), |_, _| ());
        let batches = (0..1000).map(|ms| {
            sender.add(ms.into(), Spot::default(), &noise("p0", 32));
            sender.take_batches(Time::ZERO + ms * MS, SERIES, 1).len()
        });
        batches.sum::<usize>()
    };
    let worlds = [[28, 64, 76, 90, 170, 180], [60, 64, 76, 90, 170, 180], [76, 76, 76, 90, 170, 180]];
    assert_eq!(worlds.map(batches_in_a_second), [125, 250, 1000]);
}

#[test]
fn one_silent_witness_delays_next_to_nothing_and_two_delay_nothing_for_a_second() {
    let waits = |silent: &[u8]| {
        Links { silent: silent.into(), ..Links::across_an_ocean() }.run(5, |_| vec![64])[&64].clone()
    };
    let (one, two) = (waits(&[1]), waits(&[1, 2]));
    assert!(percentile(&one, 0.98) < 170 && one[one.len() - 1] < 1000);
    assert!(percentile(&two, 0.5) < 180 && two[two.len() - 1] < 1000);
}

#[test]
fn the_largest_record_gets_through_a_tenth_lost_within_a_second() {
    let waits =
        &Links::across_an_ocean().run(2, |ms| vec![1 << 20; ms.is_multiple_of(200).into()])[&(1 << 20)];
    assert!(waits.len() == 10 && waits[9] < 1000, "{waits:?}");
}

#[test]
fn no_request_may_be_acknowledged_while_every_witness_is_silent() {
    let waits = Links { silent: vec![1, 2, 3, 4], ..Links::across_an_ocean() }.run(1, |_| vec![64]);
    assert_eq!(waits[&64], [u32::MAX; 1000]);
}

#[test]
fn silent_witnesses_are_sent_fewer_messages_than_ones_that_answer_would_be() {
    let (mut sender, mut sent_in_second) = (WitnessSender::new(SERIES.process), [0; 5]);
    for ms in 0..5000 {
        let now = Time::ZERO + ms * MS;
        sender.add(ms.into(), Spot::default(), &noise("p0", 8));
        for batch in sender.take_batches(now, SERIES, 1) {
            sender.handle_pieces(Pieces::cut(batch.name, batch.compressed()));
        }
        let in_touch = (1..=6).map(|index| (index, 150 * MS)).collect();
        sender.poll(now, in_touch, |to, train| sent_in_second[ms as usize / 1000] += to.len() * train.len());
    }
    // A thousand batches of three pieces, to two witnesses each.
    assert!((1..6000).contains(&sent_in_second[4]), "{sent_in_second:?}");
}

#[test]
fn a_request_may_go_without_a_witness_only_once_every_intake_in_touch_has_said_that_it_cannot_write() {
    let mut sender = WitnessSender::new(SERIES.process);
    sender.add(9, Spot::default(), &noise("p0", 32));
    let batch = sender.take_batches(Time::ZERO, SERIES, 1).remove(0);
    let BatchName { series: Series { process, .. }, number, .. } = batch.name;
    sender.handle_pieces(Pieces::cut(batch.name, batch.compressed()));
    sender.poll(Time::ZERO, vec![(1, MS), (2, MS), (3, MS)], |_, _| ());
    for (witness, outcomes) in [(1, vec![]), (1, vec![]), (2, vec![]), (3, vec![(9, true)])] {
        sender.handle_answer(
            Time::ZERO + MS,
            &WitnessMessage::Answer { witness, process, number, is_synced: false },
        );
        assert_eq!(sender.take_outcomes(), outcomes);
    }
}

#[test]
fn a_flood_of_large_records_on_a_thin_link_gets_through_and_delays_no_small_one_for_a_second() {
    let offer = |ms: u32| {
        [(10, 64), (20, 100_000)].into_iter().filter(|it| ms.is_multiple_of(it.0)).map(|it| it.1).collect()
    };
    for is_measured in [false, true] {
        let waits =
            Links { loss: 0.0, pieces_per_s: 2_000, is_measured, ..Links::across_an_ocean() }.run(20, offer);
        let carried = waits[&100_000].iter().filter(|&&wait| wait < u32::MAX).count();
        println!(
            "small: p99 {} ms; {carried} of {} large",
            percentile(&waits[&64], 0.99),
            waits[&100_000].len()
        );
        assert!(percentile(&waits[&64], 0.99) < 1000);
        // The link has room for about 160, beside the small ones.
        assert!(carried > 80);
    }
}

/// In each millisecond, 40,000 URLs a second that compress to 64 bytes each, and another publisher's single purges.
fn peak(ms: u32) -> Vec<usize> {
    [vec![2_560], vec![64; ms.is_multiple_of(10).into()]].concat()
}

#[test]
fn bad_disks_at_a_minority_cost_one_retry_and_then_none() {
    for (round_trips_ms, bad) in [(vec![20, 30, 150, 170], 2), (vec![20, 30, 40, 150, 160, 170], 3)] {
        // Full, slow and hung.
        for disk_ms in [None, Some(350), Some(600), Some(100_000)] {
            let round_trips_ms = round_trips_ms.clone();
            let sound = Links { round_trips_ms, loss: 0.0, ..Links::across_an_ocean() };
            let faulty = Links { disks_ms: vec![disk_ms; bad], ..sound.clone() };
            let links = |ms| if ms < 1000 { &sound } else { &faulty };
            let requests = Links::run_changing(links, 8, |ms| {
                [peak(ms), vec![40_000; ms.is_multiple_of(100).into()]].concat()
            });
            let longest =
                |since_ms| requests.iter().filter(|it| it.at_ms >= since_ms).map(Request::wait).max();
            assert!(
                longest(0) < Some(300) && longest(2000) < Some(170),
                "{bad} of {disk_ms:?}: {:?}",
                [0, 2000].map(longest)
            );
        }
    }
}

#[test]
fn the_peak_and_the_largest_record_get_full_service_within_three_seconds_of_any_fault() {
    let sound = Links { round_trips_ms: vec![200, 210], ..Links::across_an_ocean() };
    let faults = [
        Links { pieces_per_s: 2_000, ..sound.clone() },
        Links { pieces_per_s: 500, is_measured: true, ..sound.clone() },
        Links { disks_ms: vec![Some(600); 2], ..sound.clone() },
        Links { disks_ms: vec![Some(4000); 2], ..sound.clone() },
        Links { silent: vec![1, 2], ..sound.clone() },
        Links { loss: 0.6, ..sound.clone() },
    ];
    let quiet = |ms: u32| vec![20_000; (ms < 5000 && ms.is_multiple_of(500)).into()];
    for (faulty, load) in faults.iter().flat_map(|it| [(it, peak as fn(_) -> _), (it, quiet)]) {
        let links = |ms| if (1000..5000).contains(&ms) { faulty } else { &sound };
        let offer = |ms| [load(ms), vec![1 << 20; (ms == 8000).into()]].concat();
        let requests = Links::run_changing(links, 10, offer);
        let longest = requests.iter().filter(|it| it.at_ms >= 8000).map(Request::wait).max();
        assert!(longest < Some(1000), "{longest:?} after {faulty:?}");
    }
}

#[test]
fn a_stall_at_every_witness_gets_nobody_refused() {
    let sound = Links { round_trips_ms: vec![20, 30], loss: 0.0, ..Links::across_an_ocean() };
    let stalled = Links { disks_ms: vec![Some(100_000); 2], ..sound.clone() };
    let requests = Links::run_changing(|ms| if ms % 1000 < 600 { &stalled } else { &sound }, 4, peak);
    assert_eq!(requests.iter().filter(|it| it.wait() > 1000).count(), 0);
}

#[test]
fn a_split_slows_nothing_after_it_though_the_first_attempts_are_lost() {
    let sound = Links::across_an_ocean();
    let silent = Links { silent: vec![1, 2, 3, 4], ..sound.clone() };
    let cut_off = Links { is_cut_off: true, ..silent.clone() };
    // As on a path that has yet to be probed again, and so takes fragments.
    let lossy = Links { loss: 0.25, ..sound.clone() };
    let links = |ms| match ms {
        1000..2000 => &silent,
        2000..5000 => &cut_off,
        5000..5200 => &lossy,
        _ => &sound,
    };
    let offer = |ms: u32| vec![20_000; (!(2000..5000).contains(&ms) && ms.is_multiple_of(8)).into()];
    let requests = Links::run_changing(links, 7, offer);
    assert_eq!(requests.iter().filter(|it| it.at_ms >= 5000 && it.wait() > 1000).count(), 0);
}

#[test]
fn no_record_that_was_admitted_fails_for_the_time_that_the_pace_takes() {
    let ample = Links::across_an_ocean();
    let thin = Links { pieces_per_s: 1000, is_measured: true, ..ample.clone() };
    // More than the link carries: batches of many lengths, and then a record that takes seconds.
    let flood = |ms: u32| [vec![15_000; 2 + ms as usize % 7], vec![64]].concat();
    let largest =
        |ms: u32| [vec![1 << 20; (ms == 0).into()], vec![64; ms.is_multiple_of(50).into()]].concat();
    for waits in [ample.run(4, flood), thin.run(4, largest)] {
        assert!(waits.values().flatten().all(|&wait| wait < u32::MAX));
        assert!(percentile(&waits[&64], 0.99) < 1000);
    }
}

fn spooled(number: u64, request: &RecordedRequest) -> SpooledBatch {
    let mut sender = WitnessSender::new(SERIES.process);
    sender.add(0, Spot::new(larkspur_history::wall_ms(), id(number)), request);
    let batch = sender.take_batches(Time::ZERO, SERIES, 1).remove(0);
    SpooledBatch { name: BatchName { number, ..batch.name }, data: batch.compressed() }
}

/// Their positions. It takes them all for adopted.
fn orphans(spool: &mut RecordSpool, most_bytes: u64, has_ended: bool) -> Vec<u64> {
    let taken = std::iter::from_fn(|| spool.take_orphans(0, most_bytes, |_, _| has_ended).unwrap());
    taken.flat_map(|(_, orphans)| orphans).map(|it| it.spot.id().position.0).collect()
}

#[test]
fn a_spool_gives_up_what_is_not_released_once_its_intake_has_failed_or_it_is_full() {
    for (most_bytes, has_ended) in [(u64::MAX, true), (0, false)] {
        let folder = tempfile::tempdir().unwrap();
        let mut spool = RecordSpool::new(folder.path().join("spool"));
        spool.append(&[1, 3, 2].map(|number| spooled(number, &noise("p0", 32)))).unwrap();
        spool.release(SERIES, 1);
        assert!(orphans(&mut spool, u64::MAX, false).is_empty());
        assert_eq!(orphans(&mut spool, most_bytes, has_ended), [3, 2]);
        assert_eq!(fs::read_dir(folder.path().join("spool")).unwrap().count(), 0);
    }
}

#[test]
fn a_spool_names_a_series_until_its_last_record_is_adopted() {
    let folder = tempfile::tempdir().unwrap();
    let mut spool = RecordSpool::new(folder.path().join("spool"));
    spool.append(&[spooled(1, &noise("p0", 32))]).unwrap();
    assert_eq!(spool.series(), Some(vec![SERIES]));
    let mut spool = RecordSpool::new(folder.path().join("spool"));
    assert_eq!(spool.series(), None);
    for is_adopted in [false, true] {
        let (place, mut orphans) = spool.take_orphans(0, u64::MAX, |_, _| true).unwrap().unwrap();
        assert_eq!(spool.series(), Some(vec![SERIES]));
        orphans.retain(|_| !is_adopted);
        spool.give_back(place, orphans);
    }
    assert_eq!(spool.series(), Some(Vec::new()));
}

#[test]
fn a_spool_outlasts_a_restart_and_a_write_that_was_cut_short() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("spool");
    RecordSpool::new(path.clone()).append(&[1, 2].map(|number| spooled(number, &noise("p0", 32)))).unwrap();
    let file = fs::File::options().write(true).open(path.join("0")).unwrap();
    file.set_len(file.metadata().unwrap().len() - 1).unwrap();
    let mut spool = RecordSpool::new(path);
    spool.append(&[spooled(3, &noise("p0", 32))]).unwrap();
    assert_eq!(orphans(&mut spool, u64::MAX, true), [1, 3]);
}

#[test]
fn a_file_that_cannot_be_read_holds_up_no_other_and_is_adopted_once_it_can() {
    let folder = tempfile::tempdir().unwrap();
    let (path, aside) = (folder.path().join("spool"), folder.path().join("aside"));
    let mut spool = RecordSpool::new(path.clone());
    spool.append(&[spooled(1, &noise("p0", 32))]).unwrap();
    fs::rename(path.join("0"), &aside).unwrap();
    fs::create_dir(path.join("0")).unwrap();
    assert!(orphans(&mut spool, u64::MAX, true).is_empty());
    spool.append(&[spooled(2, &noise("p0", 32))]).unwrap();
    assert_eq!(orphans(&mut spool, u64::MAX, true), [2]);
    assert_eq!((spool.bytes(), spool.series()), (0, Some(Vec::new())));

    fs::remove_dir(path.join("0")).unwrap();
    fs::rename(&aside, path.join("0")).unwrap();
    assert_eq!(orphans(&mut spool, u64::MAX, true), [1]);
}

#[test]
fn a_batch_is_not_released_before_its_own_intake_has_recorded_all_of_it() {
    let (mut sender, request) = (WitnessSender::new(SERIES.process), noise("p0", 32));
    let mut guards = Vec::new();
    for ms in [0, 10] {
        guards.extend([0, 1].map(|ticket| sender.add(ticket, Spot::default(), &request)));
        sender.take_batches(Time::ZERO + ms * MS, SERIES, 1);
    }
    for (place, through) in [(3, 0), (0, 0), (0, 1), (0, 2)] {
        drop(guards.remove(place));
        assert_eq!(sender.recorded_through(), through);
    }
}

#[tokio::test]
async fn an_adopted_record_is_found_and_copied_and_gives_way_to_its_intakes_own_refusal() {
    let folders = [(); 3].map(|()| tempfile::tempdir().unwrap());
    let [witness, source, keeper] =
        [0, 1, 2].map(|stream| start(options(folders[usize::from(stream)].path(), stream)));
    let (id, request) = (PurgeId { stream: 1, ..id(5) }, noise("p0", 32));
    let record = larkspur_history::PurgeRecord { spot: source.spot(id), request };
    witness.adopt(&[&record, &record]).await.unwrap();
    copy(&witness, &keeper, &[CopyLane::Bulk]).await;
    for holder in [&witness, &keeper] {
        assert_eq!(holder.find("p0".into(), id, None).await.unwrap().unwrap().record, record);
        assert_eq!(positions(&[holder], query(Some("p0"))).await, [5]);
    }

    let refused = RecordedRequest { keys: record.request.keys.unacknowledged(), ..record.request.clone() };
    source.record([(record.spot, &refused)]);
    let is_refused = async |intakes: &[&Recorder]| {
        let found = search(intakes, &query(Some("p0"))).await.found;
        found.len() == 1 && !found[0].record.request.keys.is_acknowledged()
    };
    assert!(is_refused(&[&witness, &source]).await);
    source.adopt(&[&record]).await.unwrap();
    assert!(is_refused(&[&source]).await);
}
