//! Journals that have lost writes, which no reader waits to have synced.

use std::fs;

use rustix::process::Signal;

use crate::rig::Rig;
use crate::{REBOOTED, SUPERSEDED, rig_with_preloaded, supersede};

/// Supersedes pages, stops the edge, and undoes what it wrote to `data` meanwhile.
fn lose_writes(rig: &mut Rig, signal: Signal) {
    let (files, mut saved) =
        (["data/checkpoint", "data/disk-journal"].map(|name| rig.file(name)), Vec::new());
    supersede(rig, || {
        rig.fill(0..10);
        saved.extend(files.iter().map(|file| fs::read(file).unwrap()));
    });
    rig.stop(signal);
    files.iter().zip(saved).for_each(|(file, bytes)| fs::write(file, bytes).unwrap());
}

#[test]
fn after_a_power_cut_or_any_other_reboot_each_copy_is_revalidated_once() {
    let mut rig = Rig::new(4);
    lose_writes(&mut rig, Signal::KILL);
    for boot in ["after-power-cut", "after-clean-stop"] {
        fs::create_dir(rig.file(boot)).unwrap();
        rig.launcher = REBOOTED.replace("-t tmpfs none", &format!("--bind {boot}"));
        rig.start();
        // The doubt must outlast a run in which nobody read the pages.
        rig.stop(Signal::TERM);
        rig.start();
        let before = rig.origin.lock().conditional_requests;
        assert_eq!((rig.fetches(|| rig.fill(0..10)), rig.scan(0..10)), (10, 0), "{boot}");
        assert_eq!(rig.origin.lock().conditional_requests - before, 10, "{boot}");
        assert_eq!(SUPERSEDED.map(|path| rig.read(path)), [2; 3]);
        rig.stop(Signal::TERM);
    }
}

#[test]
#[should_panic(expected = "the other variant is fetched again")]
fn known_issue_a_crash_just_after_one_variant_is_replaced_costs_the_others() {
    let mut rig = Rig::new(4);
    rig.read_as(true, "de", "/30/a");
    rig.until_written(1);
    rig.change("/30/a");
    rig.set_cache_control("/30/a", "max-age=0, stale-if-error=86400");
    rig.read("/30/a");
    rig.until_written(2);
    rig.stop(Signal::TERM);
    let checkpoint = fs::read(rig.file("data/checkpoint")).unwrap();
    rig.start();
    assert_eq!(rig.read_as(true, "de", "/30/a").0, 1);
    rig.change("/30/a");
    assert_eq!(rig.read("/30/a"), 3);
    rig.until_written(1);
    rig.stop(Signal::KILL);
    fs::write(rig.file("data/checkpoint"), checkpoint).unwrap();
    rig.start();
    assert_eq!(rig.read_as(true, "de", "/30/a").0, 1, "the other variant is fetched again");
}

#[test]
fn no_older_version_comes_back_with_a_data_folder_that_is_put_back_in_the_same_boot() {
    let mut rig = Rig::new(4);
    rig.set_cache_control("/9/posted", "max-age=9999999999, stale-while-revalidate=9999999999");
    rig.read("/9/posted");
    rig.until_written(1);
    rig.stop(Signal::TERM);
    let files = ["data/checkpoint", "data/disk-journal"].map(|name| rig.file(name));
    let saved = files.each_ref().map(|file| fs::read(file).unwrap());
    rig.start();
    rig.change("/9/posted");
    rig.post(true, "/9/posted");
    rig.stop(Signal::TERM);
    files.iter().zip(saved).for_each(|(file, bytes)| fs::write(file, bytes).unwrap());
    rig.start();
    assert_eq!(rig.read("/9/posted"), 2);
}

/// Supersedes pages while the journal hangs, and crashes. Returns how many of ten other copies then cost a fetch.
fn fetches_after_a_crash_under(hang: &str) -> usize {
    let mut rig = rig_with_preloaded("slow_journal.c");
    let checkpoint = fs::read(rig.file("data/checkpoint")).unwrap();
    supersede(&rig, || {
        rig.fill(0..10);
        fs::write(rig.file(hang), "").unwrap();
        rig.post(true, "/9/other");
    });
    rig.stop(Signal::KILL);
    fs::remove_file(rig.file(hang)).unwrap();
    fs::write(rig.file("data/checkpoint"), checkpoint).unwrap();
    rig.start();
    assert_eq!(SUPERSEDED.map(|path| rig.read(path)), [2; 3]);
    rig.scan(0..10)
}

/// A reader who gave up waiting would have put every copy in doubt.
#[test]
fn no_reader_waits_for_a_sync_and_a_crash_meanwhile_costs_no_copy() {
    assert_eq!(fetches_after_a_crash_under("hang-syncs"), 0);
}

#[test]
fn no_older_version_comes_back_after_a_crash_while_the_journals_writes_hang() {
    assert_eq!(fetches_after_a_crash_under("hang-writes"), 10);
}
