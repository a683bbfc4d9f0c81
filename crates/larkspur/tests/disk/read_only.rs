//! Disks that refuse writes while pages are superseded.

use std::fs;

use rustix::process::Signal;

use crate::rig::Rig;
use crate::{COPIES, SUPERSEDED, rig_with_preloaded, supersede};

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
#[should_panic(expected = "an older version has come back")]
fn known_issue_an_older_version_comes_back_if_no_disk_took_writes_until_the_stop() {
    let mut rig = supersede_while_read_only(&[JOURNAL, COPIES], |_| ());
    repair(&rig, &[JOURNAL, COPIES]);
    rig.start();
    assert_eq!(rig.read("/9/posted"), 2, "an older version has come back");
}
