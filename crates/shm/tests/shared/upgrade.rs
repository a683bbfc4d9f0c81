//! `0.2.0/` has a checkpoint that release wrote, after purging `before` and, softly, `soft`. It also has the stamps of
//! four copies, with the tags `kept`, `before`, `soft` and `after`.

use std::fs;

use super::readers::{asking, url};
use super::*;

const STAMPS: &str = include_str!("0.2.0/stamps");

fn take_over(folder: TempDir) -> (Site, Inheritance) {
    let (path, checkpoint) = (folder.path().join("gate"), folder.path().join("checkpoint"));
    let (mut agent, inheritance) = open(&path, TINY, Some(&checkpoint)).unwrap();
    assert_eq!(agent.bookmark(), Some(vec![2]));
    assert!(agent.set_owner(&host(), keys("news"), 1));
    agent.confirm(far_ahead());
    (Site { agent, cache: Cache(Gate::new(path.clone())), path, _folder: folder }, inheritance)
}

fn from_the_old_checkpoint() -> Site {
    let folder = tempfile::tempdir().unwrap();
    fs::write(folder.path().join("checkpoint"), include_bytes!("0.2.0/checkpoint")).unwrap();
    let (site, inheritance) = take_over(folder);
    assert!(matches!(inheritance, Inheritance::Checkpoint), "{inheritance:?}");
    site
}

fn assert_judges_the_old_copies(mut site: Site) {
    site.purge("after", false);
    let verdicts = Vec::from_iter(STAMPS.lines().map(|stamp| site.cache.verdict(stamp)));
    assert_eq!(verdicts, [Verdict::Serve, Verdict::Refetch, SOFT_PURGED, Verdict::Refetch]);
    // That release kept no purges of other spellings.
    let kept = STAMPS.lines().next().unwrap();
    assert_eq!(site.cache.verdict_for(&asking(&[url("news.example", "/?v=2")]), kept), Verdict::Refetch);
}

#[test]
fn a_checkpoint_from_0_2_0_keeps_its_copies_and_purges() {
    assert_judges_the_old_copies(from_the_old_checkpoint());
}

/// A gate belongs to one boot, so none can be kept as a sample. That release's is today's without the ledger.
fn with_the_old_gate() -> TempDir {
    const OLD_LENGTH: usize = 17_024;
    let mut bytes = fs::read(&from_the_old_checkpoint().path).unwrap();
    bytes[..8].copy_from_slice(b"larkspr2");
    let folder = tempfile::tempdir().unwrap();
    fs::write(folder.path().join("gate"), &bytes[..OLD_LENGTH]).unwrap();
    folder
}

#[test]
fn so_does_a_gate() {
    let (site, inheritance) = take_over(with_the_old_gate());
    assert!(matches!(inheritance, Inheritance::Gate), "{inheritance:?}");
    assert_judges_the_old_copies(site);
}

#[test]
fn agents_know_of_a_cache_for_as_long_as_it_has_the_old_gate() {
    let folder = with_the_old_gate();
    let cache = fs::File::options().read(true).write(true).open(folder.path().join("gate")).unwrap();
    let Site { mut agent, path, _folder, .. } = take_over(folder).0;
    assert!(agent.has_outdated_cache());
    drop(agent);
    let mut agent = open(&path, TINY, None).unwrap().0;
    assert!(agent.has_outdated_cache());
    drop(cache);
    assert!(!agent.has_outdated_cache() && !path.with_added_extension("outdated").exists());
}
