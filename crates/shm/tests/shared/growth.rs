//! More copies than the index holds, and more purges than the ledger does.

use std::fs;

use larkspur_shm::{CheckpointCommit, Checkpoints, SavedGate};
use larkspur_types::Fingerprint;

use super::*;

fn served(site: &Site, stamps: &[String]) -> usize {
    stamps.iter().filter(|stamp| site.cache.verdict(stamp) == Verdict::Serve).count()
}

/// Each copy has a tag of its own, and the agent keeps up.
pub fn fill(site: &Site, tags: std::ops::Range<usize>) -> Vec<String> {
    let fill = |tag: usize| {
        site.agent.purger().keep_up();
        site.cache.fill(&tag.to_string())
    };
    tags.map(fill).collect()
}

#[test]
fn ten_times_the_copies_that_the_index_holds_are_all_kept_and_all_purgeable() {
    let mut site = Site::new(ROOMY);
    let stamps = fill(&site, 0..150_000);
    assert!(site.agent.usage().tables.indexed_keys < 15_000);
    (0..1000).for_each(|tag| site.purge(&(150 * tag).to_string(), tag % 2 == 1));
    site.flood(100_000);
    assert!(served(&site, &stamps) >= 149_000 - 15);
    for (number, stamp) in stamps.iter().step_by(150).enumerate() {
        assert_eq!(site.cache.verdict(stamp), [Verdict::Refetch, SOFT_PURGED][number % 2]);
    }
    assert_eq!(site.agent.usage().tables.shortfalls, 0);
}

#[test]
fn a_gate_that_runs_short_says_so_and_stays_within_its_quota() {
    let mut site = Site::new(ROOMY);
    let stamps = fill(&site, 0..30_000);
    site.flood(600_000);
    let (lost, usage) = (stamps.len() - served(&site, &stamps), site.agent.usage().tables);
    // The index has the keys of the first 8,500.
    assert!((21_000..21_500).contains(&lost) && usage.shortfalls == lost as u64, "{lost}, {usage:?}");
    assert!(usage.bytes <= 2 * ROOMY);
}

#[test]
fn a_small_cache_has_a_small_file_whatever_its_quota() {
    let mut site = Site::new(4 << 30);
    fill(&site, 0..1000);
    site.flood(100_000);
    assert!(fs::metadata(&site.path).unwrap().len() < 12 << 20);
}

#[test]
fn copies_that_were_stamped_while_no_agent_emptied_the_inbox_are_kept() {
    let mut site = Site::new(64 * ROOMY);
    let stamps = Vec::from_iter((0..100_000).map(|tag| site.cache.fill(&tag.to_string())));
    site.purge("99999", false);
    assert_eq!((served(&site, &stamps), site.cache.verdict(&stamps[99_999])), (99_999, Verdict::Refetch));
}

#[test]
fn a_first_copy_is_not_taken_for_older_than_the_purge_just_before_it() {
    let mut site = Site::new(ROOMY);
    site.purge("new", false);
    let fetch = site.cache.begin();
    site.purge("other", false);
    let stamp = finish(fetch, "new");
    assert_eq!(site.cache.verdict(&stamp), Verdict::Serve);
    site.agent.purger().keep_up();
    assert_eq!(site.cache.verdict(&stamp), Verdict::Serve);
}

#[test]
fn readers_lose_no_copy_and_miss_no_purge_while_the_tables_grow_under_two_threads() {
    const TAGS: u64 = 60_000;
    let site = Site::new(16 * ROOMY);
    let (cache, purger, purged) = (&site.cache, site.agent.purger(), [0, 1].map(AtomicU64::new));
    let [kept, doomed] = ["kept", "doomed"]
        .map(|name| Vec::from_iter((0..TAGS / 100).map(|n| cache.fill(&format!("{name}{}", n * 101)))));
    scope(|scope| {
        for next in &purged {
            scope.spawn(|| {
                while let tag @ ..TAGS = next.load(SeqCst) {
                    cache.fill(&format!("new{tag}"));
                    purger.apply([tag_purge(&format!("doomed{tag}"), false)], boot_time(), boot_time());
                    next.store(tag + 2, SeqCst);
                }
            });
        }
        while let done @ ..TAGS = purged[0].load(SeqCst).min(purged[1].load(SeqCst)) {
            let number = fastrand::usize(..kept.len());
            assert_eq!(cache.verdict(&kept[number]), Verdict::Serve);
            assert!(number as u64 * 101 >= done || cache.verdict(&doomed[number]) == Verdict::Refetch);
        }
    });
}

#[test]
fn the_stamps_of_a_gate_in_one_process_outlive_it_as_bytes() {
    let (folder, key) = (tempfile::tempdir().unwrap(), |number: u64| Fingerprint::from_hash(2 * number + 2));
    let (path, layout) =
        (folder.path().join("checkpoint"), Layout { quota: Quota::default(), network: 3, former_network: 3 });
    let gate = larkspur_gate::Gate::new();
    let stamp = |number| gate.begin_fetch(boot_time(), [key(number)]).finish([], None).to_bytes();
    let saved = [0, 1, 2].map(stamp);
    gate.apply([Purge::new(key(1), true)], boot_time());
    let commit = CheckpointCommit::new(gate.tables(), layout.network, vec![1]);
    Checkpoints::of_tables(gate.tables().clone(), path.clone()).save(commit).unwrap();
    let unsaved = [3, 4].map(stamp);

    let gate = larkspur_gate::Gate::new();
    assert!(gate.stamp_from(&saved[0]).is_none());
    assert_eq!(SavedGate::open(&path).unwrap().restore_tables(gate.tables(), layout), [1]);
    gate.apply([2, 4].map(|number| Purge::new(key(number), false)), Time::ZERO);
    gate.confirm(far_ahead());
    let verdicts =
        saved.iter().chain(&unsaved).map(|bytes| gate.stamp_from(bytes).unwrap().check(boot_time()));
    let (serve, refetch) = (Verdict::Serve, Verdict::Refetch);
    assert_eq!(Vec::from_iter(verdicts), [serve, SOFT_PURGED, refetch, serve, refetch]);
    assert!((0..saved[0].len()).all(|length| gate.stamp_from(&saved[0][..length]).is_none()));
}

/// The host's own key was purged when the host was added, in the same period of the ledger as the copy's fetch.
#[test]
fn a_crowded_index_keeps_a_key_whose_purge_the_ledger_would_round_past_its_copies() {
    let mut site = Site::new(ROOMY);
    let first = site.cache.fill("first");
    site.flood(10_000);
    site.agent.apply(std::iter::repeat_n(tag_purge("past the ring", false), 600_000), boot_time());
    let others = fill(&site, 0..60_000);
    for stamps in others.chunks(1000).cycle().take(2400) {
        served(&site, stamps);
        site.agent.purger().keep_up();
    }
    assert_eq!(site.cache.verdict(&first), Verdict::Serve);
}
