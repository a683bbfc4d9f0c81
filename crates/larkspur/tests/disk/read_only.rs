//! Disks that refuse writes while pages are superseded.

use std::fs;

use rustix::process::Signal;

use crate::rig::Rig;
use crate::{COPIES, REBOOTED, SUPERSEDED, rig_with_preloaded, supersede};

const JOURNAL: &str = "data/disk-journal";

/// Returns a stopped edge. A checkpoint would have the purges, so the one from before the fault is put back.
fn supersede_while_read_only(files: &[&str], before_stop: impl FnOnce(&Rig)) -> Rig {
    let (mut rig, mut checkpoint) = (rig_with_preloaded("read_only.c"), Vec::new());
    rig.read("/9/posted");
    rig.until_written(1);
    rig.stop(Signal::TERM);
    rig.start();
    rig.read("/9/bystander");
    supersede(&rig, || {
        checkpoint = fs::read(rig.file("data/checkpoint")).unwrap();
        files.iter().for_each(|file| fs::write(rig.file(&format!("{file}.read-only")), "").unwrap());
    });
    before_stop(&rig);
    rig.stop(Signal::TERM);
    fs::write(rig.file("data/checkpoint"), checkpoint).unwrap();
    rig
}

fn repair(rig: &Rig, files: &[&str]) {
    files.iter().for_each(|file| fs::remove_file(rig.file(&format!("{file}.read-only"))).unwrap());
}

#[test]
fn no_older_version_comes_back_after_the_journals_disk_has_refused_writes() {
    let mut rig = supersede_while_read_only(&[JOURNAL], |_| ());
    repair(&rig, &[JOURNAL]);
    rig.start();
    assert_eq!(SUPERSEDED.map(|path| rig.read(path)), [2; 3]);
}

#[test]
fn no_older_version_comes_back_if_a_disk_takes_writes_again_just_before_the_stop() {
    let mut rig = supersede_while_read_only(&[JOURNAL, COPIES], |rig| repair(rig, &[JOURNAL, COPIES]));
    rig.start();
    assert_eq!(SUPERSEDED.map(|path| rig.read(path)), [2; 3]);
}

#[test]
fn no_older_version_comes_back_if_no_disk_took_writes_until_a_restart_or_a_reboot() {
    for reboots in [false, true] {
        let mut rig = supersede_while_read_only(&[JOURNAL, COPIES], |_| ());
        repair(&rig, &[JOURNAL, COPIES]);
        if reboots {
            rig.launcher = REBOOTED.into();
        }
        rig.start();
        assert_eq!(SUPERSEDED.map(|path| rig.read(path)), [2; 3]);
    }
}

/// Returns a stopped edge, whose last run found both disks read-only.
fn change_pages_in_a_run_on_read_only_disks() -> Rig {
    let mut rig = Rig::new(4);
    assert_eq!(["/9/posted", "/9/purged"].map(|path| rig.read(path)), [1, 1]);
    rig.until_written(2);
    rig.stop(Signal::TERM);
    let read_only =
        r#"exec unshare -rm sh -c 'mount -Br data data && mount -Br disk disk && exec "$@"' sh "$@""#;
    let usual = std::mem::replace(&mut rig.launcher, read_only.into());
    rig.start();
    rig.change("/9/posted");
    rig.change("/9/purged");
    rig.post(true, "/9/posted");
    rig.purge("purged-1");
    assert_eq!(rig.fetches(|| assert_eq!([(); 2].map(|()| rig.read("/9/posted")), [2, 2])), 1);
    rig.stop(Signal::TERM);
    rig.launcher = usual;
    rig
}

#[test]
fn an_edge_starts_on_read_only_disks_and_no_older_version_comes_back_once_they_are_repaired() {
    let mut rig = change_pages_in_a_run_on_read_only_disks();
    rig.start();
    assert_eq!(["/9/posted", "/9/purged"].map(|path| rig.read(path)), [2, 2]);
}

/// Nothing on the machine is left of such a run, as if its disks had been put back.
#[test]
fn no_older_version_comes_back_after_a_whole_run_on_read_only_disks_and_a_reboot() {
    let mut rig = change_pages_in_a_run_on_read_only_disks();
    rig.launcher = REBOOTED.into();
    rig.start();
    assert_eq!(["/9/posted", "/9/purged"].map(|path| rig.read(path)), [2, 2]);
}
