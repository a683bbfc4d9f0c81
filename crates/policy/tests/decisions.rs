//! The decisions that every module shares, against a real gate and no cache.

use std::time::Duration;

use larkspur_clock::boot_time;
use larkspur_keys::{Fingerprinter, Host, PublisherKeys, Url};
use larkspur_policy::Candidate::{FailureMarker, PassMarker, Reply};
use larkspur_policy::{
    CacheRequest, Candidate, Fate, OldCopy, Pick, Refill, Sent, Served, SharedGate, Spelling, Usable, Visit,
    head, own_answer,
};
use larkspur_shm::{GateWriter, HostChoice, Layout};
use larkspur_types::Purge;

const PAGE: CacheRequest<'_> = CacheRequest {
    urls: &[Spelling { host: b"news.example", target: b"/a" }],
    front_host: b"",
    headers: &[],
    is_last_url_canonical: false,
};
const TAGGED: &str = "ETag: \"1\"\nCache-Tag: red";

struct Rig {
    agent: GateWriter,
    gate: SharedGate,
    keys: PublisherKeys,
    folder: tempfile::TempDir,
}

impl Rig {
    fn new() -> Self {
        let folder = tempfile::tempdir().unwrap();
        let (path, keys) = (folder.path().join("gate"), Fingerprinter::new([7; 32]).publisher("news"));
        let layout = Layout { quota: Default::default(), network: 1, former_network: 1 };
        let (mut agent, _) = GateWriter::open(&path, layout, None).unwrap();
        assert!(agent.set_owner(&Host::parse("news.example").unwrap(), keys, 1));
        agent.confirm(boot_time() + Duration::from_hours(1));
        Self { agent, gate: SharedGate::new(path), keys, folder }
    }

    fn fetch(&self, reply: &str) -> Vec<u8> {
        let mut refill = Refill::begin(&self.gate, &PAGE);
        refill.hear(head::whole_lines(reply.as_bytes()));
        refill.stamp().into()
    }

    fn purge_red(&mut self, is_soft: bool) {
        let mut found = Vec::new();
        self.keys.tags_in_header("cache-tag", b"red", &mut found);
        self.agent.apply([Purge::new(found[0], is_soft)], boot_time());
    }

    fn refill(&self, old: OldCopy<'_>) -> (Usable, Refill) {
        let mut refill = Refill::begin(&self.gate, &PAGE);
        (refill.replaces(&self.gate, &PAGE, old), refill)
    }

    fn look_up<const N: usize>(&self, newest_first: [(&[u8], Candidate); N]) -> [Pick; N] {
        let mut visit = Visit::arrive();
        newest_first.map(|(stamp, met)| visit.choose(&self.gate, &PAGE, stamp, met))
    }
}

#[test]
fn validators_and_the_fate_of_a_copy_follow_its_purges() {
    let mut rig = Rig::new();
    let stamp = rig.fetch(TAGGED);
    let ask = |rig: &Rig| {
        let (usable, mut refill) = rig.refill(OldCopy { stamp: &stamp, ..OldCopy::default() });
        (usable, [404, 304, 429].map(|status| refill.fate(status, Sent::Etag)))
    };
    assert_eq!(ask(&rig), (Usable::Any, [Fate::Replaced, Fate::Renewed, Fate::Left]));
    rig.purge_red(true);
    assert_eq!(ask(&rig), (Usable::EtagOnly, [Fate::Replaced, Fate::Renewed, Fate::Spared]));
    rig.purge_red(false);
    assert_eq!(ask(&rig), (Usable::None, [Fate::Replaced, Fate::Unasked, Fate::Left]));
}

#[test]
fn no_304_is_asked_for_that_could_give_away_or_pile_up_headers() {
    let mut rig = Rig::new();
    let stamp = rig.fetch(TAGGED);
    let old = OldCopy { stamp: &stamp, ..OldCopy::default() };
    assert_eq!(rig.refill(OldCopy { head: b"SET-COOKIE: a", ..old }).0, Usable::None);
    assert_eq!(rig.refill(OldCopy { growth: 600, ..old }).0, Usable::None);
    assert_eq!(rig.refill(OldCopy { shows_miss: true, ..old }).0, Usable::Any);
    rig.purge_red(true);
    assert_eq!(rig.refill(OldCopy { shows_miss: true, ..old }).0, Usable::None);
}

#[test]
fn an_overtaken_reply_is_only_for_readers_who_came_before_its_fetch() {
    let (mut rig, mut early) = (Rig::new(), Visit::arrive());
    let stamp = rig.fetch(TAGGED);
    rig.purge_red(false);
    assert!(early.judge(&rig.gate, &PAGE, &stamp));
    assert_eq!(early.cache_status(Served::Hit), "larkspur; fwd=miss; detail=purged; collapsed");
    assert!(!Visit::arrive().judge(&rig.gate, &PAGE, &stamp));
}

#[test]
fn a_purged_copy_takes_older_ones_with_it_and_a_failure_hides_none() {
    let mut rig = Rig::new();
    let [older, page, error] = ["", TAGGED, TAGGED].map(|reply| rig.fetch(reply));
    rig.purge_red(true);
    let met = [
        (&b""[..], FailureMarker),
        (&error, Reply(503)),
        (b"", FailureMarker),
        (&page, Reply(200)),
        (&older, Reply(200)),
    ];
    assert_eq!(rig.look_up(met), [Pick::Hurry, Pick::Skip, Pick::Discard, Pick::Refill, Pick::Discard]);
    assert_eq!(rig.look_up([(&page, PassMarker), (&older, PassMarker)]), [Pick::Discard, Pick::Allow]);
}

#[test]
fn an_unconfirmed_lookup_discards_nothing() {
    let rig = Rig::new();
    let [older, page] = ["", TAGGED].map(|reply| rig.fetch(reply));
    rig.agent.withdraw_confirmation();
    assert_eq!(rig.look_up([(&page, Reply(200)), (&older, Reply(200))]), [Pick::Refill, Pick::Skip]);
}

#[test]
fn the_agent_is_shown_only_the_page_that_it_watches_for_and_no_cookie() {
    let rig = Rig::new();
    let (stamp, url) = (rig.fetch(TAGGED), Url::from_request(Host::parse("news.example").unwrap(), "/a"));
    let read = |host: &[u8]| {
        let (mut visit, request) =
            (Visit::arrive(), CacheRequest { urls: &[Spelling { host, target: b"/a" }], ..PAGE });
        assert!(visit.judge(&rig.gate, &request, &stamp));
        visit.show(&rig.gate, &request, || {
            (&stamp[..], 200, head::whole_lines(b"Cache-Tag: red\nSet-Cookie: a"))
        });
        rig.agent.watch_for(rig.keys.url(&url), b"/a").map(|seen| seen.copy.headers)
    };
    assert_eq!(read(b"news.example"), None);
    assert_eq!(read(b"other.example"), None);
    assert_eq!(read(b"news.example"), Some(vec![("cache-tag".into(), b"red".into())]));
}

#[test]
fn a_shared_copy_stands_in_after_a_soft_purge_of_its_readers_own_url_until_the_cap_or_a_hard_one() {
    let other = CacheRequest { urls: &[Spelling { host: b"news.example", target: b"/b" }], ..PAGE };
    let host = Host::parse("news.example").unwrap();
    for cap_s in [1, 3600] {
        let mut rig = Rig::new();
        rig.agent.withdraw_confirmation();
        rig.agent.set_terms(&host, larkspur_types::STALENESS_BOUND, (cap_s, false), boot_time());
        rig.agent.confirm(boot_time());
        rig.agent.confirm(boot_time() + Duration::from_hours(1));
        // A setting covers doubts from the next millisecond on.
        std::thread::sleep(Duration::from_millis(2));
        let (stamp, key) = (rig.fetch(TAGGED), rig.keys.url(&Url::parse("news.example/b").unwrap()));
        rig.agent.apply([Purge::new(key, true)], boot_time());
        std::thread::sleep(Duration::from_secs(1));
        assert_eq!(rig.gate.grace(&other, &stamp).is_some(), cap_s > 1);
        assert_eq!(rig.gate.check(&other, &stamp).validators, Usable::None);
        rig.agent.apply([Purge::new(key, false)], boot_time());
        assert_eq!(rig.gate.grace(&other, &stamp), None);
    }
}

#[test]
fn a_cache_whose_gate_has_been_deleted_stops_observing() {
    let mut rig = Rig::new();
    rig.agent.observe_from_the_first(&HostChoice::ALL).unwrap();
    rig.agent.retire();
    let is_hit = |gate| Visit::arrive().judge(gate, &PAGE, b"");
    assert!(is_hit(&rig.gate));
    std::fs::remove_file(rig.folder.path().join("gate")).unwrap();
    assert!(rig.gate.trouble().is_some());
    assert!(!is_hit(&rig.gate));
    let check = CacheRequest { urls: &[Spelling { host: b"balancer", target: b"/readyz" }], ..PAGE };
    assert_eq!(own_answer(&rig.gate, b"GET", &check, false).unwrap().status, 503);
}

#[test]
fn a_host_with_no_publisher_is_observed_if_all_that_give_it_keys_are() {
    let mut rig = Rig::new();
    assert!(rig.agent.set_owner(&Host::parse("shop.example").unwrap(), rig.keys, 1));
    rig.agent
        .observe_from_the_first(&HostChoice { has_all: false, listed: ["news.example".into()].into() })
        .unwrap();
    for (hosts, front_host, is_observed) in [
        (["inner"; 2], "news.example", true),
        (["www.news.example"; 2], "", true),
        (["inner", "news.example"], "", true),
        (["inner"; 2], "", false),
        (["inner"; 2], "news.example, shop.example", false),
        (["shop.example"; 2], "news.example", false),
        (["inner", "shop.example"], "news.example", false),
    ] {
        let urls = hosts.map(|host| Spelling { host: host.as_bytes(), target: b"/a" });
        let request = CacheRequest { urls: &urls, front_host: front_host.as_bytes(), ..PAGE };
        assert_eq!(Visit::arrive().judge(&rig.gate, &request, b""), is_observed, "{hosts:?} {front_host}");
    }
}

#[test]
fn only_a_host_that_was_never_enforced_stores_what_enforcing_would_not() {
    for is_first_spell in [true, false] {
        let mut rig = Rig::new();
        let observe =
            if is_first_spell { GateWriter::observe_from_the_first } else { GateWriter::observe_from_now };
        observe(&mut rig.agent, &HostChoice::ALL).unwrap();
        let mut refill = Refill::begin(&rig.gate, &PAGE);
        refill.hear(head::whole_lines(b"CDN-Cache-Control: private"));
        let stamp = refill.stamp().to_owned();
        let is_hit = Visit::arrive().judge(&rig.gate, &PAGE, stamp.as_bytes());
        assert_eq!((refill.may_store(), is_hit), (is_first_spell, is_first_spell));
    }
}
