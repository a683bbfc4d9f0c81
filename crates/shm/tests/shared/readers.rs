//! One copy, and readers who spell its URL in other ways.

use larkspur_gate::validators::Usable;
use larkspur_keys::{Prefix, Url};
use larkspur_shm::Attendance;

use super::*;

pub const WWW: &str = "www.news.example";

pub fn url<'a>(host: &'a str, target: &'a str) -> Spelling<'a> {
    Spelling { host: host.as_bytes(), target: target.as_bytes() }
}

pub fn asking<'a>(urls: &'a [Spelling<'a>]) -> CacheRequest<'a> {
    CacheRequest { urls, ..CacheRequest::default() }
}

pub fn url_purge(url: &str) -> Purge {
    Purge::new(keys("news").url(&Url::parse(url).unwrap()), false)
}

/// The ledger rounds its dates up to the next millisecond or so.
pub fn tick() {
    sleep(Duration::from_millis(3));
}

impl Site {
    pub fn with_www(index_bytes: usize) -> Self {
        let mut site = Self::new(index_bytes);
        assert!(site.agent.set_owner(&Host::parse(WWW).unwrap(), keys("news"), 1));
        tick();
        site
    }

    pub fn flood(&mut self, purges: usize) {
        self.agent.apply((0..purges).map(|n| tag_purge(&format!("flood-{n}"), false)), boot_time());
        tick();
    }
}

impl Cache {
    fn fill_as(&self, request: &CacheRequest<'_>) -> String {
        finish(self.0.begin_fetch(request), "a")
    }

    pub fn verdict_for(&self, request: &CacheRequest<'_>, stamp: &str) -> Verdict {
        self.0.check(request, stamp.as_bytes()).verdict
    }
}

fn reply(mut fetch: SharedFetch, headers: &[(&str, &str)], renewed: Option<&str>) -> String {
    for (name, value) in headers {
        fetch.add_header(HeaderLine { name: name.as_bytes(), value: value.as_bytes() });
    }
    fetch.stamp(renewed.map(|stamp| Renewal { stamp: stamp.as_bytes(), by_etag: true }))
}

#[test]
fn a_reader_sees_every_purge_of_its_own_url_whoever_filled_the_copy() {
    let news = keys("news");
    let purges = [
        url_purge("www.news.example/css/a?ver=2"),
        Purge::new(news.queries(&Url::parse("www.news.example/css/a").unwrap()), false),
        Purge::new(news.prefix(&Prefix::parse("www.news.example/css").unwrap()), false),
        Purge::new(news.host(&Host::parse(WWW).unwrap()), true),
    ];
    let (filler, reader) =
        ([url("news.example", "/css/a")], [url(WWW, "/css/a?ver=2"), url("app.internal", "/a")]);
    let (filler, reader) = (asking(&filler), asking(&reader));
    for purge in purges {
        let mut site = Site::with_www(ROOMY);
        let copy = site.cache.fill_as(&filler);
        assert_eq!(site.cache.verdict_for(&reader, &copy), Verdict::Serve);
        site.agent.apply([purge], boot_time());
        assert_eq!(site.cache.verdict_for(&reader, &copy), Verdict::Refetch);
        assert_eq!(site.cache.verdict_for(&filler, &copy), Verdict::Serve);
        tick();
        assert_eq!(site.cache.verdict_for(&reader, &site.cache.fill_as(&filler)), Verdict::Serve);
    }
}

#[test]
fn readers_who_differ_only_in_their_queries_each_see_their_own_purges() {
    let queries = Purge::new(keys("news").queries(&Url::parse("www.news.example/a").unwrap()), false);
    let purges = [
        (url_purge("www.news.example/a"), "/a"),
        (url_purge("www.news.example/a?v=1"), "/a?v=1"),
        (url_purge("www.news.example/a?v=2&w"), "/a?w&v=%32"),
        (queries, "/a?v=1 /a?w&v=%32"),
    ];
    // As sent, as a config drops the query, and as it moves the page to a host that only a proxy in front names.
    let forms: [fn(&'static str) -> Vec<Spelling<'static>>; 3] = [
        |target| vec![url(WWW, target)],
        |target| vec![url(WWW, target), url("news.example", "/a")],
        |target| vec![url("app.internal", target), url("app.internal", "/b")],
    ];
    let targets = ["/a", "/a?v=1", "/a?w&v=%32"];
    for form in forms {
        for (purge, purged) in purges {
            let mut site = Site::with_www(ROOMY);
            let spellings = targets.map(form);
            let requests =
                spellings.each_ref().map(|urls| CacheRequest { front_host: WWW.as_bytes(), ..asking(urls) });
            let copies = requests.each_ref().map(|request| site.cache.fill_as(request));
            site.agent.apply([purge], boot_time());
            let is_purged = targets.map(|target| purged.split(' ').any(|it| it == target));
            for (filler, reader) in (0..9).map(|pair| (pair / 3, pair % 3)) {
                let is_served = site.cache.verdict_for(&requests[reader], &copies[filler]) == Verdict::Serve;
                assert_eq!(
                    is_served,
                    !is_purged[filler] && !is_purged[reader],
                    "{purged}: {filler}, {reader}"
                );
            }
        }
    }
}

#[test]
fn a_copy_that_was_filled_for_no_publisher_is_not_given_to_a_publishers_reader() {
    let site = Site::new(ROOMY);
    let monitor = [url("192.0.2.1", "/"), url("app.internal", "/")];
    let reader = [url("news.example", "/"), url("app.internal", "/")];
    let (monitor, reader) = (asking(&monitor), asking(&reader));
    let orphan = site.cache.fill_as(&monitor);
    assert!(site.cache.0.check(&monitor, orphan.as_bytes()).lacks_publisher);
    assert_eq!(site.agent.usage().unowned_fetches, 1);
    assert_eq!(site.cache.verdict_for(&reader, &orphan), Verdict::Refetch);
    assert_eq!(
        site.cache.verdict_for(&CacheRequest { front_host: HOST, ..monitor }, &orphan),
        Verdict::Refetch
    );
    assert_eq!(site.cache.verdict_for(&monitor, &site.cache.fill_as(&reader)), Verdict::Serve);
}

#[test]
fn the_front_host_and_a_whole_url_as_the_target_name_the_page() {
    let (internal, whole) = ([url("app.internal", "/a")], [url("app.internal", "https://news.example/a")]);
    for request in [CacheRequest { front_host: HOST, ..asking(&internal) }, asking(&whole)] {
        let mut site = Site::new(ROOMY);
        let copy = site.cache.fill_as(&request);
        assert_eq!(site.cache.verdict_for(&request, &copy), Verdict::Serve);
        site.agent.apply([url_purge("news.example/a")], boot_time());
        assert_eq!(site.cache.verdict_for(&request, &copy), Verdict::Refetch);
    }
}

#[test]
fn the_tags_of_a_reply_that_led_to_the_lookup_purge_it() {
    let mut site = Site::with_www(ROOMY);
    let (copy, headers) = (site.cache.fill("a"), [HeaderLine { name: b"Cache-Tag", value: b"caf%C3%A9" }]);
    let redirected = CacheRequest { headers: &headers, ..HOME };
    assert_eq!(site.cache.verdict_for(&redirected, &copy), Verdict::Serve);
    site.purge("café", false);
    assert_eq!(site.cache.verdict_for(&redirected, &copy), Verdict::Refetch);
}

#[test]
fn a_304_adds_a_tag_that_the_reply_which_led_to_it_has_too() {
    let mut site = Site::with_www(ROOMY);
    let (copy, headers) = (site.cache.fill("a"), [HeaderLine { name: b"Cache-Tag", value: b"new" }]);
    let fetch = site.cache.0.begin_fetch(&CacheRequest { headers: &headers, ..HOME });
    let renewed = reply(fetch, &[("Cache-Tag", "a, new")], Some(&copy));
    assert_eq!(site.cache.verdict(&renewed), Verdict::Serve);
    site.purge("new", false);
    assert_eq!(site.cache.verdict(&renewed), Verdict::Refetch);
}

#[test]
fn random_queries_take_no_slots_and_cost_one_fetch_each_time_the_ledger_fills() {
    const LEDGER_ENTRIES: usize = ROOMY / 64 * 13;
    let mut site = Site::with_www(ROOMY);
    let (mut copy, mut fetches) = (site.cache.fill("a"), 0);
    let slots = site.agent.usage().tables.indexed_keys;
    for read in 0..10 * LEDGER_ENTRIES {
        site.agent.apply([tag_purge(&read.to_string(), false)], boot_time());
        if read % 100 == 0 {
            let target = format!("/?{read}");
            let urls = [url("news.example", &target), url("news.example", "/")];
            if site.cache.verdict_for(&asking(&urls), &copy) != Verdict::Serve {
                (copy, fetches) = (site.cache.fill_as(&asking(&urls)), fetches + 1);
            }
        }
    }
    // It forgets a volume at a time, so it is a little more often.
    assert!((5..13).contains(&fetches), "{fetches} fetches");
    assert!(site.agent.usage().tables.indexed_keys <= slots + 1 + fetches);
}

#[test]
fn a_purge_that_the_ledger_has_forgotten_still_holds() {
    let mut site = Site::with_www(TINY);
    let copy = site.cache.fill("a");
    site.agent.apply([url_purge("www.news.example/")], boot_time());
    tick();
    site.flood(10_000);
    assert_eq!(site.agent.since_purge(url_purge("www.news.example/").fingerprint()), None);
    assert_eq!(site.cache.verdict_for(&asking(&[url(WWW, "/")]), &copy), Verdict::Refetch);
    assert_eq!(site.cache.verdict(&copy), Verdict::Serve);
}

#[test]
fn a_reader_who_waited_for_anothers_304_still_sees_a_purge_of_its_own_url() {
    let mut site = Site::with_www(ROOMY);
    let (old, waiter) = (site.cache.fill("a"), [url(WWW, "/")]);
    site.agent.apply([url_purge("www.news.example/")], boot_time());
    tick();
    let arrived = boot_time();
    let is_newer =
        |stamp: &str| site.cache.0.check(&asking(&waiter), stamp.as_bytes()).is_newer_than(arrived);
    assert!(!is_newer(&reply(site.cache.begin(), &[], Some(&old))));
    assert!(is_newer(&site.cache.fill("a")));
    let overtaken = site.cache.begin();
    site.agent.apply([tag_purge("a", false)], boot_time());
    assert!(!is_newer(&reply(overtaken, &[], Some(&old))));
}

#[test]
fn a_304_adds_its_tags_whoever_asked_and_no_spellings() {
    let mut site = Site::with_www(ROOMY);
    let (old, monitor) = (site.cache.fill("a"), [url("192.0.2.1", "/")]);
    let tagged = reply(site.cache.0.begin_fetch(&asking(&monitor)), &[("Cache-Tag", "b")], Some(&old));
    let renewed = reply(site.cache.0.begin_fetch(&asking(&[url(WWW, "/?x")])), &[], Some(&tagged));
    assert_eq!((renewed.len(), site.cache.verdict(&renewed)), (tagged.len(), Verdict::Serve));
    site.purge("b", false);
    assert_eq!(site.cache.verdict(&renewed), Verdict::Refetch);
}

#[test]
fn only_a_validator_that_shows_every_change_answers_a_soft_purge() {
    let (second, later) = ("Mon, 01 Jan 2024 00:00:00 GMT", "Mon, 01 Jan 2024 00:00:01 GMT");
    for (etag, modified, date, expired, purged) in [
        ("\"65920080-1\"", second, later, Usable::Any, Usable::EtagOnly),
        ("\"65920080-1\"", second, second, Usable::None, Usable::None),
        ("\"hash\"", second, second, Usable::Any, Usable::EtagOnly),
        ("\"1-1\"", "Thu, 01 Jan 1970 00:00:01 GMT", later, Usable::Any, Usable::None),
    ] {
        let mut site = Site::new(ROOMY);
        let headers = [("ETag", etag), ("last-modified", modified), ("Date", date), ("xkey", "a")];
        let copy = reply(site.cache.begin(), &headers, None);
        assert_eq!(site.cache.0.check(&HOME, copy.as_bytes()).validators, expired);
        site.purge("a", true);
        assert_eq!(site.cache.0.check(&HOME, copy.as_bytes()).validators, purged);
        let renewed = reply(site.cache.begin(), &[("ETag", etag), ("Date", later)], Some(&copy));
        assert_eq!(site.cache.verdict(&renewed) == Verdict::Serve, purged == Usable::EtagOnly);
    }
}

#[test]
fn the_agent_knows_whether_a_cache_consults_the_gate() {
    let Site { agent, cache, path, _folder } = Site::new(ROOMY);
    let second = SharedGate::new(path.clone());
    assert_eq!(agent.attendance(), Attendance::Absent);
    cache.0.attend(None);
    second.attend(None);
    cache.0.leave();
    assert_eq!(agent.attendance(), Attendance::Guarded);

    agent.withdraw_confirmation();
    drop(agent);
    std::fs::remove_file(&path).unwrap();
    let agent = open(&path, TINY, None).unwrap().0;
    assert_eq!(agent.attendance(), Attendance::Absent);
    sleep(Duration::from_millis(50));
    second.attend(None);
    assert_eq!(agent.attendance(), Attendance::Guarded);
    drop(second);
    assert_eq!(agent.attendance(), Attendance::Absent);

    cache.0.attend(Some(b"no include\r\nX: y"));
    assert_eq!(agent.attendance(), Attendance::Unguarded("no include".into()));
}

#[test]
fn a_copy_that_publishers_share_is_held_to_the_bound_of_each_reader() {
    let (mut site, tickets) = (Site::unconfirmed(ROOMY), Host::parse("tickets.example").unwrap());
    assert!(site.agent.set_owner(&tickets, keys("tickets"), 1));
    site.agent.set_bound(&tickets, Duration::from_secs(2), Time::ZERO);
    tick();
    site.agent.confirm(boot_time() - Duration::from_secs(2));
    let stamp = site.cache.fill("a");
    let verdict = |host| {
        let urls = [url(host, "/"), url("news.example", "/")];
        site.cache.verdict_for(&CacheRequest { is_last_url_canonical: true, ..asking(&urls) }, &stamp)
    };
    assert_eq!(["news.example", "tickets.example"].map(verdict), [Verdict::Serve, UNCONFIRMED]);
}

#[test]
fn a_cache_is_frozen_only_until_it_runs_again() {
    let Site { agent, cache, _folder, .. } = Site::new(ROOMY);
    cache.0.attend(None);
    sleep(Duration::from_millis(3100));
    assert!(agent.is_cache_frozen());
    cache.0.attend(None);
    assert!(!agent.is_cache_frozen());
}
