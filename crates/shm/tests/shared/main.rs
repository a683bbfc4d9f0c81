mod growth;
mod model;
mod readers;
mod restarts;
mod tiers;
mod upgrade;

use std::collections::HashMap;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::thread::{scope, sleep};
use std::time::Duration;

use larkspur_clock::boot_time;
use larkspur_gate::{Doubt, Quota, Verdict};
use larkspur_keys::{Fingerprinter, Host, PublisherKeys, Tag};
use larkspur_shm::{
    CacheRequest, GateWriter, HeaderLine, Inheritance, Layout, Renewal, SharedFetch, SharedGate, Spelling,
};
use larkspur_types::{Purge, Time};
use tempfile::TempDir;

const HOST: &[u8] = b"news.example";
const HOME: CacheRequest<'_> = CacheRequest {
    urls: &[Spelling { host: HOST, target: b"/" }],
    front_host: b"",
    is_last_url_canonical: false,
    headers: &[],
};
const SOFT_PURGED: Verdict = Verdict::Revalidate(Doubt::SoftPurged);
const UNCONFIRMED: Verdict = Verdict::Revalidate(Doubt::Unconfirmed);
/// An index of 112 keys, and a ledger of two volumes of 624 purges.
const TINY: usize = 8 << 10;
const ROOMY: usize = 1 << 20;

fn host() -> Host {
    Host::parse(HOST).unwrap()
}

fn keys(publisher: &str) -> PublisherKeys {
    Fingerprinter::new([7; 32]).publisher(publisher)
}

fn tag_purge(tag: &str, soft: bool) -> Purge {
    Purge::new(keys("news").tag(&Tag::parse(tag).unwrap()), soft)
}

/// A confirmation from the future, so that a slow machine cannot make it lapse.
fn far_ahead() -> Time {
    boot_time() + Duration::from_secs(3600)
}

fn open(
    path: &Path,
    index_bytes: usize,
    checkpoint: Option<&Path>,
) -> std::io::Result<(GateWriter, Inheritance)> {
    GateWriter::open(
        path,
        Layout { quota: Quota { index_bytes, ledger_bytes: index_bytes }, network: 3, former_network: 1 },
        checkpoint,
    )
}

struct Site {
    agent: GateWriter,
    cache: Cache,
    path: PathBuf,
    _folder: TempDir,
}

struct Cache(SharedGate);

impl Site {
    fn unconfirmed(index_bytes: usize) -> Self {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("gate");
        let mut agent = open(&path, index_bytes, None).unwrap().0;
        assert!(agent.set_owner(&host(), keys("news"), 1));
        Self { agent, cache: Cache(SharedGate::new(path.clone())), path, _folder: folder }
    }

    fn new(index_bytes: usize) -> Self {
        let mut site = Self::unconfirmed(index_bytes);
        site.agent.confirm(far_ahead());
        site
    }

    fn add_hosts(&mut self, count: usize) {
        let owner = keys("other");
        assert!((0..count).all(|n| self.agent.set_owner(&Host::parse(format!("h{n}")).unwrap(), owner, 1)));
    }

    fn purge(&mut self, tag: &str, soft: bool) {
        self.agent.apply([tag_purge(tag, soft)], boot_time());
    }
}

impl Cache {
    fn begin(&self) -> SharedFetch {
        self.0.begin_fetch(&HOME)
    }

    fn fill(&self, tags: &str) -> String {
        finish(self.begin(), tags)
    }

    fn verdict(&self, stamp: &str) -> Verdict {
        self.0.check(&HOME, stamp.as_bytes()).verdict
    }
}

fn finish(mut fetch: SharedFetch, tags: &str) -> String {
    fetch.add_header(HeaderLine { name: b"Surrogate-Key", value: tags.as_bytes() });
    fetch.add_header(HeaderLine { name: b"ETag", value: b"\"1\"" });
    fetch.stamp(None)
}

#[test]
fn a_late_purge_spares_what_was_fetched_since() {
    let mut site = Site::new(ROOMY);
    let (old, issued_by, new) = (site.cache.fill("a"), boot_time(), site.cache.fill("a"));
    site.agent.apply([tag_purge("a", false)], issued_by);
    assert_eq!([old, new].map(|stamp| site.cache.verdict(&stamp)), [Verdict::Refetch, Verdict::Serve]);
}

#[test]
fn a_fetch_that_outlasts_the_recent_purges_is_judged_by_the_ledger_and_if_it_outlasts_that_is_overtaken() {
    for (size, bystander) in [(TINY, Verdict::Refetch), (4 * ROOMY, Verdict::Serve)] {
        let mut site = Site::new(size);
        site.cache.fill("b");
        let [purged, other] = [(); 2].map(|()| site.cache.begin());
        site.purge("a", false);
        site.flood(600_000);
        let stamps = [finish(purged, "a"), finish(other, "c")];
        assert_eq!(stamps.map(|stamp| site.cache.verdict(&stamp)), [Verdict::Refetch, bystander]);
    }
}

#[test]
fn a_retired_gate_counts_a_grace_from_then_however_long_its_lease_was() {
    for seconds in [1, 3600] {
        let mut site = Site::new(ROOMY);
        site.agent.set_terms(&host(), Duration::from_secs(10), (seconds, false), boot_time());
        site.agent.confirm(far_ahead());
        site.agent.lapses().confirm(Time::ZERO, boot_time());
        site.agent.lapses().set_origin_lease(far_ahead(), far_ahead());
        sleep(Duration::from_millis(20));
        let copy = site.cache.fill("a");
        site.agent.retire();
        sleep(Duration::from_secs(1));
        assert_eq!(site.cache.0.grace(&HOME, copy.as_bytes()).is_some(), seconds > 1);
    }
}

#[test]
fn a_doubt_is_dated_no_later_than_it_began() {
    let (mut site, pause) = (Site::new(ROOMY), Duration::from_millis(20));
    site.agent.set_terms(&host(), Duration::from_secs(10), (3600, false), boot_time());
    site.agent.confirm(far_ahead());
    // That confirmation is from the future, and so would be the first time that can be counted from.
    site.agent.lapses().confirm(Time::ZERO, boot_time());
    site.agent.lapses().set_origin_lease(far_ahead(), far_ahead());
    sleep(pause);
    let copy = site.cache.fill("a");
    let doubted_for = |site: &Site| site.cache.0.grace(&HOME, copy.as_bytes())?.soft_purged_for;
    assert_eq!(site.cache.0.grace(&HOME, copy.as_bytes()), None);
    sleep(pause);
    let first = boot_time();
    site.purge("a", true);
    sleep(pause);
    assert!(doubted_for(&site) >= Some(pause) && doubted_for(&site) <= Some(boot_time() - first));
    site.purge("a", true);
    assert!(doubted_for(&site) >= Some(pause));
    let other = site.cache.fill("b");
    site.agent.retire();
    assert!(site.cache.0.grace(&HOME, other.as_bytes()).is_some_and(|grace| grace.is_unconfirmed));
    site.purge("a", false);
    assert_eq!(site.cache.0.grace(&HOME, copy.as_bytes()), None);
    site.agent.set_terms(&host(), Duration::from_secs(10), (1, true), boot_time());
    assert_eq!(site.cache.0.grace(&HOME, other.as_bytes()), None);
}

#[test]
fn a_key_that_lost_its_slot_reads_as_purged_even_when_it_is_back_in_the_same_one() {
    let mut site = Site::new(TINY);
    let (mut stamps, mut others) = (Vec::new(), 0..);
    // In a full index, the key takes the very slot that the others then take from it.
    others.by_ref().take(1000).for_each(|other: u32| drop(site.cache.fill(&other.to_string())));
    for _ in 0..50 {
        stamps.push(site.cache.fill("a"));
        others.by_ref().take(300).for_each(|other| drop(site.cache.fill(&other.to_string())));
        site.purge("a", false);
        site.cache.fill("a");
        assert!(stamps.iter().all(|stamp| site.cache.verdict(stamp) == Verdict::Refetch));
    }
    assert!(site.agent.usage().tables.indexed_keys <= 112);
}

#[test]
fn a_304_answers_a_soft_purge_only_by_etag_and_a_hard_one_never() {
    let mut site = Site::new(ROOMY);
    let (old, issued_by) = (site.cache.fill("a"), boot_time());
    site.purge("a", true);
    let renew = |by_etag| site.cache.begin().stamp(Some(Renewal { stamp: old.as_bytes(), by_etag }));
    let renewed = [renew(true), renew(false)];
    assert_eq!(renewed.each_ref().map(|stamp| site.cache.verdict(stamp)), [Verdict::Serve, SOFT_PURGED]);
    site.agent.apply([tag_purge("a", false)], issued_by);
    assert_eq!(site.cache.verdict(&renewed[0]), Verdict::Refetch);
}

#[test]
fn a_change_of_owner_or_a_skip_kills_copies_and_fetches_in_flight() {
    let changes: [fn(&mut GateWriter); 3] = [
        |agent| assert!(agent.set_owner(&host(), keys("other"), 1)),
        |agent| agent.remove_host(&host()),
        GateWriter::invalidate_all,
    ];
    for change in changes {
        let mut site = Site::new(ROOMY);
        let (copy, fetch) = (site.cache.fill("a"), site.cache.begin());
        change(&mut site.agent);
        let stamps = [copy, finish(fetch, "a"), site.cache.fill("a")];
        let verdicts = stamps.map(|stamp| site.cache.verdict(&stamp));
        assert_eq!(verdicts, [Verdict::Refetch, Verdict::Refetch, Verdict::Serve]);
    }
}

#[test]
fn a_host_follows_the_narrowest_name_that_covers_it() {
    let mut site = Site::new(ROOMY);
    let wildcard = Host::parse_pattern("*.example").unwrap();
    let copy = site.cache.fill("a");
    assert!(site.agent.set_owner(&wildcard, keys("other"), 1));
    assert_eq!(site.cache.verdict(&copy), Verdict::Serve);
    site.agent.remove_host(&host());
    let changes: [&dyn Fn(&mut Site); 5] = [
        &|site| assert!(site.agent.set_owner(&wildcard, keys("news"), 1)),
        &|site| site.purge("a", false),
        &|site| site.agent.remove_host(&wildcard),
        &|site| assert!(site.agent.set_owner(&wildcard, keys("news"), 1)),
        &|site| assert!(site.agent.set_owner(&host(), keys("other"), 1)),
    ];
    for change in changes {
        let copy = site.cache.fill("a");
        assert_eq!(site.cache.verdict(&copy), Verdict::Serve);
        change(&mut site);
        assert_eq!(site.cache.verdict(&copy), Verdict::Refetch);
    }
}

#[test]
fn a_bound_rises_only_with_a_confirmation_from_after_the_change() {
    let mut site = Site::unconfirmed(ROOMY);
    let (copy, now, seconds) = (site.cache.fill("a"), boot_time(), Duration::from_secs);
    site.agent.set_bound(&host(), seconds(10), now);
    site.agent.confirm(now - seconds(2));
    assert_eq!(site.cache.verdict(&copy), UNCONFIRMED);
    site.agent.confirm(far_ahead());
    assert_eq!(site.cache.verdict(&copy), Verdict::Serve);
}

#[test]
fn the_smallest_gate_grows_to_the_most_hosts_that_intakes_accept_under_a_running_cache() {
    let mut site = Site::new(TINY);
    site.agent.remove_host(&host());
    site.cache.fill("a");
    // As `larkspur_publishers::MAX_HOSTS`.
    site.add_hosts(3_000_000 - 1);
    assert!(site.agent.set_owner(&host(), keys("news"), 1));
    let (purged, kept) = (site.cache.fill("a"), site.cache.fill("b"));
    site.purge("a", false);
    assert_eq!([purged, kept].map(|stamp| site.cache.verdict(&stamp)), [Verdict::Refetch, Verdict::Serve]);
}

#[test]
fn hosts_that_are_expected_take_less_room_and_a_batch_kills_only_the_copies_of_those_that_change() {
    // A few hosts may find no place in the reserved table, as the gate's random key decides. With so many, the saving is
    // far more than the further table that those take.
    const HOSTS: usize = 500_000;
    let [doubled, reserved] = [0, HOSTS].map(|expected| {
        let mut site = Site::new(ROOMY);
        site.agent.reserve_hosts(expected);
        site.add_hosts(HOSTS);
        site
    });
    let bytes = |site: &Site| site.path.metadata().unwrap().len();
    assert!(bytes(&reserved) + (12 << 20) < bytes(&doubled), "{:?}", [&reserved, &doubled].map(bytes));

    let mut site = reserved;
    let mut batch = [Host::parse("other.test").unwrap(), host()].map(|host| (host, keys("news"), 7));
    assert!(site.agent.set_owners(&batch));
    let copy = site.cache.fill("a");
    for (changed, verdict) in [(0, Verdict::Serve), (1, Verdict::Refetch)] {
        batch[changed].2 += 1;
        assert!(site.agent.set_owners(&batch));
        assert_eq!(site.cache.verdict(&copy), verdict);
    }
}

#[test]
fn a_new_agent_with_another_size_of_index_takes_over_from_a_dead_one_and_never_from_a_live_one() {
    let Site { agent, cache, path, _folder } = Site::new(ROOMY);
    let (copy, fetch) = (cache.fill("a"), cache.begin());
    assert_eq!(open(&path, TINY, None).err().unwrap().to_string(), "another agent is using it");
    assert_eq!(cache.verdict(&copy), Verdict::Serve);
    drop(agent);
    let mut agent = open(&path, TINY, None).unwrap().0;
    assert_ne!(cache.verdict(&copy), Verdict::Serve);
    agent.confirm(far_ahead());
    sleep(Duration::from_millis(50));
    let stamps = [copy, finish(fetch, "a"), cache.fill("a")];
    assert_eq!(stamps.each_ref().map(|stamp| cache.verdict(stamp)), [Verdict::Serve; 3]);
    agent.apply([tag_purge("a", false)], boot_time());
    assert_eq!(stamps.map(|stamp| cache.verdict(&stamp)), [Verdict::Refetch; 3]);
}

#[test]
fn a_file_that_is_foreign_short_or_from_another_boot_vouches_for_nothing() {
    let site = Site::new(TINY);
    let (copy, whole) = (site.cache.fill("a"), std::fs::read(&site.path).unwrap());
    let flipped = |at: usize| [&whole[..at], &[!whole[at]], &whole[at + 1..]].concat();
    for (bytes, trouble) in [
        (Vec::new(), "not an agent's gate"),
        (whole[..whole.len() - 1].to_vec(), "wrong length"),
        (flipped(7), "of this release"),
        (flipped(8), "another boot"),
    ] {
        let path = site.path.with_file_name("copy");
        std::fs::write(&path, bytes).unwrap();
        let cache = Cache(SharedGate::new(path));
        assert!(cache.0.trouble().unwrap().contains(trouble));
        assert_eq!(cache.verdict(&copy), Verdict::Refetch);
    }
}

#[test]
fn a_stamp_that_is_cut_short_reads_as_purged_and_one_from_another_boot_as_old() {
    let site = Site::new(ROOMY);
    let copy = site.cache.fill("a b");
    let other_boot = format!("{}{}", "0".repeat(16), &copy[16..]);
    assert!(!site.cache.0.check(&HOME, other_boot.as_bytes()).is_newer_than(Time::ZERO));
    for stamp in (0..copy.len()).map(|length| &copy[..length]).chain([&*copy.replace('0', "x")]) {
        let finding = site.cache.0.check(&HOME, stamp.as_bytes());
        assert_eq!((finding.verdict, finding.is_newer_than(Time::ZERO)), (Verdict::Refetch, false));
    }
}

#[test]
fn racing_workers_that_evict_each_other_never_serve_an_old_version() {
    const TAGS: usize = 150;
    let Site { mut agent, cache, _folder, .. } = Site::new(TINY);
    let [at_origin, purged] = [(); 2].map(|()| [const { AtomicU64::new(0) }; TAGS]);
    let is_done = AtomicBool::new(false);
    let work = || {
        let (mut copies, mut hits) = (HashMap::<usize, (u64, String)>::new(), 0);
        for _ in 0..50_000 {
            let tag = fastrand::usize(..TAGS);
            let due = purged[tag].load(SeqCst);
            if let Some((version, _)) =
                copies.get(&tag).filter(|copy| cache.verdict(&copy.1) == Verdict::Serve)
            {
                assert!(*version >= due);
                hits += 1;
            } else {
                let (fetch, version) = (cache.begin(), at_origin[tag].load(SeqCst));
                copies.insert(tag, (version, finish(fetch, &tag.to_string())));
            }
        }
        hits
    };
    scope(|scope| {
        scope.spawn(|| {
            while !is_done.load(SeqCst) {
                let tag = fastrand::usize(..TAGS);
                let version = at_origin[tag].fetch_add(1, SeqCst) + 1;
                agent.apply([tag_purge(&tag.to_string(), false)], boot_time());
                purged[tag].store(version, SeqCst);
            }
        });
        let outcomes = [(); 3].map(|()| scope.spawn(work)).map(|worker| worker.join());
        is_done.store(true, SeqCst);
        assert!(outcomes.map(Result::unwrap).iter().sum::<u32>() > 0);
    });
}

#[test]
fn a_sweep_drops_earlier_copies_and_fetches_and_no_304_saves_one() {
    let mut site = Site::new(ROOMY);
    let (copy, fetch) = (site.cache.fill("a"), site.cache.begin());
    site.agent.apply([Purge::SWEEP], boot_time());
    let renewed = site.cache.begin().stamp(Some(Renewal { stamp: copy.as_bytes(), by_etag: true }));
    let verdicts = [copy, finish(fetch, "b"), renewed].map(|stamp| site.cache.verdict(&stamp));
    assert_eq!(verdicts, [Verdict::Refetch; 3]);
    assert_eq!(site.cache.verdict(&site.cache.fill("a")), Verdict::Serve);
}

/// About a dozen of these 200,000 pairs of pages share a cell of the inbox.
#[test]
fn a_drop_that_the_agent_has_yet_to_apply_spares_other_pages() {
    let site = Site::new(ROOMY);
    let fill = |page: u32| {
        let mut fetch = site.cache.begin();
        fetch.name_page(&page.to_le_bytes());
        fetch.be_variant();
        finish(fetch, "a")
    };
    let bystanders = Vec::from_iter((0..2000).map(fill));
    for dropped in (2000..2100).map(fill) {
        site.agent.purger().keep_up();
        site.cache.0.drop_copies(dropped.as_bytes(), true);
        assert_eq!(site.cache.verdict(&dropped), Verdict::Refetch);
        assert!(bystanders.iter().all(|stamp| site.cache.verdict(stamp) == Verdict::Serve));
    }
}

#[test]
fn drops_that_pile_up_while_the_agent_is_away_spare_other_pages() {
    let site = Site::new(ROOMY);
    let fill = |page: u32| {
        let mut fetch = site.cache.begin();
        fetch.name_page(&page.to_le_bytes());
        fetch.be_variant();
        finish(fetch, "a")
    };
    let (bystanders, dropped) = (Vec::from_iter((0..500).map(fill)), Vec::from_iter((500..8500).map(fill)));
    // Their keys fill the inbox.
    (8500..75_000).for_each(|page| drop(fill(page)));
    dropped.iter().for_each(|stamp| site.cache.0.drop_copies(stamp.as_bytes(), true));
    // Once the drops are applied, the ledger mistakes about one key in a million.
    for mistakes in [0, 2] {
        assert!(dropped[..500].iter().all(|stamp| site.cache.verdict(stamp) == Verdict::Refetch));
        assert!(
            bystanders.iter().filter(|stamp| site.cache.verdict(stamp) == Verdict::Refetch).count()
                <= mistakes
        );
        site.agent.purger().keep_up();
    }
}
