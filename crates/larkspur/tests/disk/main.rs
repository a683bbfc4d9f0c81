//! An edge's disk, on real processes. Every read checks its whole body.

#[path = "../common/mod.rs"]
mod common;
mod memory;
mod power_cuts;
mod read_only;
mod rig;

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::process::Command;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::SeqCst;
use std::thread::{scope, sleep};
use std::time::{Duration, Instant};

use rustix::process::Signal;
use serde_json::json;

use crate::common::eventually;
use crate::rig::Rig;

const COPIES: &str = "disk/larkspur-copies";
/// A launcher that hides what earlier processes left in shared memory.
const REBOOTED: &str = r#"exec unshare -rm sh -c 'mount -t tmpfs none /dev/shm && exec "$@"' sh "$@""#;

/// Its disk hangs while the file `hang` exists.
fn rig_that_can_hang() -> Rig {
    rig_with_preloaded("hang.c")
}

fn rig_with_preloaded(source: &str) -> Rig {
    let mut rig = Rig::new(200);
    let source = format!("{}/tests/disk/{source}", env!("CARGO_MANIFEST_DIR"));
    assert!(
        Command::new("cc")
            .args(["-shared", "-fPIC", &source, "-o"])
            .arg(rig.file("fault.so"))
            .status()
            .unwrap()
            .success()
    );
    rig.launcher = r#"HANG_WHILE=hang LD_PRELOAD=./fault.so exec "$@""#.into();
    rig.crash_and_start();
    rig
}

#[test]
fn copies_outlive_eviction_a_stop_and_a_crash_and_obey_the_purges_in_between() {
    let mut rig = Rig::new(200);
    rig.fill(0..400);
    assert_eq!(rig.scan(0..400), 0);
    for (page, signal) in [(0, Signal::TERM), (2, Signal::KILL), (4, Signal::KILL)] {
        let [before, during] = [page, page + 1].map(|page| format!("/100000/{page}"));
        rig.change(&before);
        rig.purge(&format!("{page}-1"));
        rig.stop(signal);
        rig.change(&during);
        rig.purge(&format!("{}-1", page + 1));
        rig.start();
        assert_eq!((rig.scan(0..400), rig.read(&before), rig.read(&during)), (2, 2, 2));
    }
    assert_eq!(rig.metric("disk_errors"), 0);
}

#[test]
fn copies_and_their_ages_outlive_a_reboot_in_which_the_clock_starts_again() {
    let mut rig = Rig::new(200);
    let long_up = r#"exec unshare -rT --monotonic 9000000 --boottime 9000000 "$@""#;
    let just_up = std::mem::replace(&mut rig.launcher, long_up.into());
    rig.crash_and_start();
    rig.fill(0..200);
    rig.post(true, "/100000/0");
    rig.stop(Signal::KILL);
    rig.purge("1-1");
    sleep(Duration::from_secs(3));
    rig.launcher = just_up;
    rig.start();
    assert_eq!((rig.scan(0..2), rig.scan(0..200)), (2, 0));
    assert!((3..600).contains(&rig.read_as(true, "en", "/100000/2").1));
    rig.purge("2-1");
    assert_eq!(rig.scan(0..200), 1);
}

#[test]
fn variants_ages_and_childrens_copies_outlive_a_crash_and_explain_sees_them() {
    let mut rig = Rig::new(200);
    rig.set_cache_control("/9/brief", "max-age=2");
    for (is_shield, language, path) in [
        (true, "en", "/30/a"),
        (true, "de", "/30/a"),
        (true, "en", "/9/brief"),
        (false, "en", "/30/childs"),
        (false, "de", "/30/childs"),
    ] {
        rig.read_as(is_shield, language, path);
    }
    rig.until_written(5);
    rig.stop(Signal::KILL);
    rig.testbed.fault(r#"{"fault": "kill", "where": "paris", "role": "edge", "for_ms": 100}"#).unwrap();
    sleep(Duration::from_secs(3));
    rig.start();
    assert_eq!(rig.explain("/30/a")[1]["copy"]["tags"], json!(["a-1"]));
    assert_eq!(rig.explain("/30/childs")[0]["copy"]["variant"][0], "children");
    assert_eq!(rig.metric("cache_urls"), 0, "looking is not reading");
    assert_eq!(
        rig.fetches(|| assert!(
            ["en", "de"].iter().all(|it| (3..600).contains(&rig.read_as(true, it, "/30/a").1))
        )),
        0
    );
    assert_eq!(rig.fetches(|| _ = rig.read("/9/brief")), 1);
    rig.until_ready(false);
    assert_eq!(rig.fetches(|| _ = rig.read_as(false, "de", "/30/childs")), 0);
}

/// Stores version 1 of three pages, lets `then` set a trap, and serves version 2 with no purge from an intake.
fn supersede(rig: &Rig, then: impl FnOnce()) {
    rig.read("/9/posted");
    for path in ["/9/retagged", "/9/private"] {
        rig.set_cache_control(path, "max-age=1, stale-while-revalidate=86400");
        rig.read(path);
    }
    rig.until_written(3);
    then();
    rig.set_cache_control("/9/retagged", "max-age=86400");
    rig.set_cache_control("/9/private", "private");
    rig.post(true, "/9/posted");
    for path in SUPERSEDED {
        rig.change(path);
        eventually("version 2 is served", || rig.read(path) == 2);
    }
}

const SUPERSEDED: [&str; 3] = ["/9/posted", "/9/retagged", "/9/private"];

#[test]
fn no_older_version_comes_back_when_the_newer_ones_write_is_lost_in_a_crash() {
    let mut rig = rig_that_can_hang();
    let checkpoint = fs::read(rig.file("data/checkpoint")).unwrap();
    supersede(&rig, || {
        rig.fill(0..10);
        fs::write(rig.file("hang"), "").unwrap();
    });
    rig.stop(Signal::KILL);
    fs::remove_file(rig.file("hang")).unwrap();
    fs::write(rig.file("data/checkpoint"), checkpoint).unwrap();
    rig.start();
    assert_eq!((SUPERSEDED.map(|path| rig.read(path)), rig.scan(0..10)), ([2; 3], 0));
}

#[test]
fn no_older_version_comes_back_with_an_old_disk() {
    let mut rig = Rig::new(4);
    let copy = |rig: &Rig, from, to| _ = fs::copy(rig.file(from), rig.file(to)).unwrap();
    supersede(&rig, || {
        rig.read("/9/overwritten");
        rig.until_written(4);
        copy(&rig, COPIES, "old");
    });
    let swap = |rig: &mut Rig| {
        rig.stop(Signal::TERM);
        copy(rig, "old", COPIES);
        rig.start();
    };
    swap(&mut rig);
    assert_eq!(SUPERSEDED.map(|path| rig.read(path)), [2; 3]);

    rig.fill(0..200);
    rig.change("/9/overwritten");
    assert_eq!(rig.read("/9/overwritten"), 2);
    swap(&mut rig);
    assert_eq!(rig.read("/9/overwritten"), 2);
}

#[test]
fn a_disk_that_was_switched_off_or_has_lost_its_journal_or_checkpoint_starts_empty() {
    let mut rig = Rig::new(4);
    for (lost, version) in ["", "data/disk-journal", "data/checkpoint"].into_iter().zip(2..) {
        rig.read("/9/a");
        rig.until_written(1);
        rig.stop(Signal::TERM);
        rig.change("/9/a");
        if lost.is_empty() {
            rig.configure("");
            rig.start();
            rig.configure("disk = \"disk\"\ndisk_mib = 4");
        } else {
            File::options().write(true).open(rig.file(lost)).unwrap().set_len(64).unwrap();
        }
        rig.crash_and_start();
        assert_eq!(rig.read("/9/a"), version, "{lost}");
    }
}

#[test]
fn a_host_that_changes_hands_while_the_edge_is_down_loses_its_copies() {
    let mut rig = Rig::new(4);
    rig.read("/9/a");
    rig.stop(Signal::TERM);
    rig.change("/9/a");
    rig.set_publisher("p0 --host other.example");
    rig.set_publisher("p1 --host p0.example");
    rig.start();
    assert_eq!(rig.read("/9/a"), 2);
}

#[test]
fn flipped_bytes_and_truncation_cost_only_the_copies_that_they_touch() {
    let mut rig = Rig::new(200);
    rig.fill(0..400);
    let file = File::options().read(true).write(true).open(rig.file(COPIES)).unwrap();
    let flip = |offset| {
        let mut byte = [0];
        file.read_exact_at(&mut byte, offset).unwrap();
        file.write_all_at(&[!byte[0]], offset).unwrap();
    };
    let end = file.metadata().unwrap().len();
    (1..=20).for_each(|megabytes| flip(end - 1_000_000 * megabytes));
    rig.crash_and_start();
    // The edge looks at the disk before a fetch, and again after it.
    assert_eq!((rig.fetches(|| rig.fill(0..400)), rig.metric("disk_errors"), rig.scan(0..400)), (20, 40, 0));

    file.set_len(end - 10_000_000).unwrap();
    assert!((100..=120).contains(&rig.fetches(|| rig.fill(0..400))));
    (4096..6 << 20).step_by(37).for_each(flip);
    assert!((1..400).contains(&rig.fetches(|| rig.fill(0..400))), "the table is damaged");
    file.set_len(0).unwrap();
    rig.fill(0..400);
    flip(3);
    rig.crash_and_start();
    rig.fill(0..400);
    assert_eq!(rig.scan(0..400), 0);
}

#[test]
fn the_disk_keeps_to_its_size_and_keeps_what_is_read() {
    let rig = Rig::new(80);
    for round in 0..12 {
        rig.fill(100 + 150 * round..250 + 150 * round);
        assert_eq!(rig.fetches(|| rig.fill(0..10)), if round == 0 { 10 } else { 0 });
    }
    assert_eq!((rig.scan(1400..1900), rig.scan(100..200)), (0, 100));
    assert!(fs::metadata(rig.file(COPIES)).unwrap().len() <= 80 << 20);
}

#[test]
fn a_full_disk_keeps_what_it_has_room_for() {
    let mut rig = Rig::new(200);
    let with_room = |size| {
        format!(r#"exec unshare -rm sh -c 'mount -t tmpfs -o size={size} none disk && exec "$@"' sh "$@""#)
    };
    rig.launcher = with_room("40m");
    rig.crash_and_start();
    for page in 0..1000 {
        assert_eq!(rig.scan(page..page + 1), 1);
        eventually("the write ends", || rig.metric("disk_writes") + rig.metric("disk_errors") > page as u64);
    }
    assert!(rig.metric("disk_errors") > 0);
    assert!(rig.scan(750..1000) <= 1);

    rig.launcher = with_room("4k");
    rig.crash_and_start();
    assert_eq!((rig.scan(0..10), rig.scan(0..10), rig.metric("disk_errors")), (10, 0, 1));
}

#[test]
fn a_hung_disk_costs_one_wait_and_then_fetches_and_brings_back_nothing_older() {
    let mut rig = rig_that_can_hang();
    let paths = Vec::from_iter((0..20).map(|page| format!("/300000/{page}")));
    for (path, count) in paths.iter().zip(1..) {
        rig.read(path);
        rig.until_written(count);
    }
    rig.crash_and_start();
    fs::write(rig.file("hang"), "").unwrap();
    let (began, (changed, untouched)) = (Instant::now(), paths.split_at(15));
    for path in changed {
        rig.change(path);
        assert_eq!(rig.read(path), 2);
    }
    assert!(began.elapsed() < Duration::from_secs(15));
    // The hung reads may have left no memory to store those pages. Small ones need none of it, and so fill the queue.
    (0..60).for_each(|page| _ = rig.read(&format!("/60000/{page}")));
    assert!(rig.metric("disk_skipped") > 0);
    rig.scan(0..200);
    fs::remove_file(rig.file("hang")).unwrap();
    sleep(Duration::from_secs(1));
    assert!(changed.iter().all(|path| rig.read(path) == 2));
    assert_eq!(rig.fetches(|| untouched.iter().for_each(|path| _ = rig.read(path))), 0);

    fs::write(rig.file("hang"), "").unwrap();
    rig.scan(200..201);
    rig.stop(Signal::TERM);
    rig.start();
    assert_eq!(rig.scan(0..10), 10, "it stops and starts without its disk");
}

#[test]
fn no_reader_goes_back_while_copies_move_between_memory_and_a_small_disk() {
    let mut rig = Rig::new(20);
    let newest = [(); 300].map(|()| AtomicU32::new(0));
    let path_of = |page: usize| format!("/{}/{page}", [900, 30_000, 280_000][page % 3]);
    (0..150)
        .for_each(|page| rig.set_cache_control(&path_of(page), "max-age=1, stale-while-revalidate=86400"));
    for _ in 0..4 {
        let began = Instant::now();
        let read = || {
            while began.elapsed() < Duration::from_secs(3) {
                let page = fastrand::usize(..newest.len());
                let (path, least) = (path_of(page), newest[page].load(SeqCst));
                match fastrand::u8(..20) {
                    0 => rig.post(true, &path),
                    1..5 => rig.change(&path),
                    _ => {}
                }
                let version = rig.read(&path);
                assert!(version >= least, "{path} went back from {least} to {version}");
                newest[page].fetch_max(version, SeqCst);
            }
        };
        scope(|scope| (0..4).for_each(|_| _ = scope.spawn(read)));
        assert!(rig.metric("disk_reads") > 0);
        rig.crash_and_start();
    }
}
