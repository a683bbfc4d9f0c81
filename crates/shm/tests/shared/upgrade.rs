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
    (Site { agent, cache: Cache(SharedGate::new(path.clone())), path, _folder: folder }, inheritance)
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

/// That release's gate began with other bytes, and is not read.
#[test]
fn it_is_used_though_that_releases_gate_is_still_there() {
    let Site { path, _folder: folder, .. } = from_the_old_checkpoint();
    let mut bytes = fs::read(&path).unwrap();
    bytes[..8].copy_from_slice(b"larkspr2");
    let other = tempfile::tempdir().unwrap();
    fs::write(other.path().join("gate"), bytes).unwrap();
    fs::copy(folder.path().join("checkpoint"), other.path().join("checkpoint")).unwrap();
    assert_judges_the_old_copies(take_over(other).0);
}

/// That release wrote these for a copy from the origin, the same after a 304, one that it kept as a shield, one from
/// a shield, and that one after a 304 from the origin. Its shields could be Varnish or nginx, and no stamp says which.
#[test]
fn a_checkpoint_from_0_4_0_keeps_every_copy_but_those_that_came_through_a_shield() {
    let folder = tempfile::tempdir().unwrap();
    fs::write(folder.path().join("checkpoint"), include_bytes!("0.4.0/checkpoint")).unwrap();
    let mut site = take_over(folder).0;
    let verdicts =
        |site: &Site| Vec::from_iter(include_str!("0.4.0/stamps").lines().map(|it| site.cache.verdict(it)));
    assert_eq!(
        verdicts(&site),
        [Verdict::Serve, Verdict::Serve, Verdict::Serve, Verdict::Refetch, Verdict::Refetch]
    );
    site.purge("a", false);
    assert_eq!(verdicts(&site), [Verdict::Refetch; 5]);
}

/// That release's cache went on after its last checkpoint. It renewed the copy with the tag `a` by a 304, and fetched
/// one with the tag `b`, whose slot the checkpoint lacks.
#[test]
fn a_copy_that_0_4_0_checked_after_its_checkpoint_is_kept_through_a_304_and_a_reboot_and_obeys_purges() {
    let folder = tempfile::tempdir().unwrap();
    fs::write(folder.path().join("checkpoint"), include_bytes!("0.4.0/later-checkpoint")).unwrap();
    let (mut site, (checked, unsaved)) =
        (take_over(folder).0, include_str!("0.4.0/later-stamps").split_once('\n').unwrap());
    assert_eq!(
        [checked, unsaved.trim()].map(|it| site.cache.verdict(it)),
        [Verdict::Serve, Verdict::Refetch]
    );
    site.purge("a", true);
    let renewed = site.cache.begin().stamp(Some(Renewal { stamp: checked.as_bytes(), by_etag: true }));
    site.agent.checkpoints(site.checkpoint_path()).save(site.agent.commit()).unwrap();
    drop(site.agent);
    fs::remove_file(&site.path).unwrap();
    let mut site = take_over(site._folder).0;
    assert_eq!([checked, &renewed].map(|it| site.cache.verdict(it)), [SOFT_PURGED, Verdict::Serve]);
    site.purge("a", false);
    assert_eq!([checked, &renewed].map(|it| site.cache.verdict(it)), [Verdict::Refetch; 2]);
}

#[test]
fn a_copy_from_0_4_0_obeys_purges_after_more_reboots_than_the_gate_remembers() {
    let folder = tempfile::tempdir().unwrap();
    fs::write(folder.path().join("checkpoint"), include_bytes!("0.4.0/later-checkpoint")).unwrap();
    let mut site = take_over(folder).0;
    let mut stamp = include_str!("0.4.0/later-stamps").lines().next().unwrap().to_owned();
    for reboot in 0..70 {
        assert!(reboot > 60 || site.cache.verdict(&stamp) == Verdict::Serve);
        stamp = site.cache.begin().stamp(Some(Renewal { stamp: stamp.as_bytes(), by_etag: true }));
        site.agent.checkpoints(site.checkpoint_path()).save(site.agent.commit()).unwrap();
        drop(site.agent);
        fs::remove_file(&site.path).unwrap();
        site = take_over(site._folder).0;
    }
    site.purge("a", false);
    assert_eq!(site.cache.verdict(&stamp), Verdict::Refetch);
}

/// Until then, the intakes may be of that release too, and purge by its keys.
#[test]
fn nothing_that_is_fetched_after_an_upgrade_is_kept_until_the_first_confirmation_however_many_reboots_come() {
    let folder = tempfile::tempdir().unwrap();
    let (path, checkpoint) = (folder.path().join("gate"), folder.path().join("checkpoint"));
    fs::write(&checkpoint, include_bytes!("0.4.0/checkpoint")).unwrap();
    let boot = || {
        _ = fs::remove_file(&path);
        let mut agent = open(&path, TINY, Some(&checkpoint)).unwrap().0;
        assert!(agent.set_owner(&host(), keys("news"), 1));
        (agent, Cache(SharedGate::new(path.clone())))
    };
    let shut_down = |agent: GateWriter| agent.checkpoints(checkpoint.clone()).save(agent.commit()).unwrap();
    let (agent, cache) = boot();
    let first = cache.fill("first");
    shut_down(agent);

    let (mut agent, cache) = boot();
    let (second, slow) = (cache.fill("second"), cache.begin());
    agent.confirm(far_ahead());
    assert_eq!([first, second, finish(slow, "slow")].map(|it| cache.verdict(&it)), [Verdict::Refetch; 3]);
    assert_eq!(cache.verdict(&cache.fill("later")), Verdict::Serve);
    shut_down(agent);

    let (_agent, cache) = boot();
    assert_eq!(cache.verdict(&cache.fill("in-a-split")), UNCONFIRMED);
}
