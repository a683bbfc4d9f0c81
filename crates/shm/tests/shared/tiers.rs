//! A cache as a child. Its shield is played by the test, which reads each demand and writes the label.

use std::net::{IpAddr, Ipv4Addr, SocketAddr};

use larkspur_gate::validators::Trust;
use larkspur_tier::{CopyProvenance, Demand, HeldStream, ShieldLabel, TierKeys};
use larkspur_types::Fingerprint;

use super::readers::{WWW, asking, tick, url, url_purge};
use super::*;

const SHIELD: SocketAddr = SocketAddr::new(IpAddr::V4(Ipv4Addr::new(192, 0, 2, 1)), 80);
const KEYS: TierKeys = TierKeys([7; 3]);

fn child() -> Site {
    let site = Site::with_www(ROOMY);
    site.agent.set_tier_keys(KEYS);
    site.agent.applied_set().hold_through(HeldStream::Stream(0), 1);
    site.agent.applied_set().settle();
    tick();
    site
}

fn demand_of(fetch: &mut SharedFetch) -> Demand {
    KEYS.admit(fetch.demand().as_bytes(), boot_time()).unwrap()
}

fn tag_key(tag: &str) -> Fingerprint {
    tag_purge(tag, false).fingerprint()
}

/// The shield answers from a copy with these tags, whose body it has had since `at_origin`.
fn share(fetch: &mut SharedFetch, tags: &[&str], at_origin: Time) {
    let demand = demand_of(fetch);
    let keys = demand.terms().keys.iter().copied().chain(tags.iter().map(|tag| tag_key(tag))).collect();
    let copy = CopyProvenance {
        headers: 1,
        keys,
        body_age: demand.age_of(at_origin),
        held: boot_time() - at_origin,
        trust: Trust::Strong,
    };
    assert!(
        fetch.accept_label(
            ShieldLabel::Shared(copy).to_text(&demand, &[SHIELD]).as_bytes(),
            Some(SHIELD.into())
        )
    );
}

fn tagged(mut fetch: SharedFetch, tags: &str) -> SharedFetch {
    fetch.add_header(HeaderLine { name: b"Cache-Tag", value: tags.as_bytes() });
    fetch
}

fn renew(mut fetch: SharedFetch, old: &str) -> String {
    fetch.stamp(Some(Renewal { stamp: old.as_bytes(), by_etag: true }))
}

fn replacing(site: &Site, old: &str) -> SharedFetch {
    let mut fetch = site.cache.begin();
    fetch.replaces(old.as_bytes());
    fetch
}

#[test]
fn a_shields_copy_that_lacks_the_readers_spelling_must_be_newer_than_the_last_purge_of_that() {
    let (mut site, at_origin) = (child(), boot_time());
    site.agent.apply([url_purge("www.news.example/?b")], boot_time());
    tick();
    let allows = |site: &Site, target, at_origin| {
        let urls = [url(WWW, target), url("news.example", "/")];
        demand_of(&mut site.cache.0.begin_fetch(&asking(&urls))).allows_body(at_origin, |_| false)
    };
    assert!(!allows(&site, "/?b", at_origin) && allows(&site, "/?b", Time::NEVER));
    sleep(Duration::from_millis(300));
    let later = boot_time() - Duration::from_millis(10);
    assert!(allows(&site, "/?a", later));
    site.agent.withdraw_confirmation();
    assert!(!allows(&site, "/?a", later), "an unconfirmed child vouches for no spelling");
}

#[test]
fn an_own_reply_is_the_origins_and_a_copy_must_be_one_that_the_config_would_store() {
    let site = child();
    let mut fetch = site.cache.begin();
    let demand = demand_of(&mut fetch);
    assert!(!fetch.accept_label(b"", Some(SHIELD.into())));
    assert!(fetch.accept_label(ShieldLabel::Own.to_text(&demand, &[SHIELD]).as_bytes(), Some(SHIELD.into())));
    assert!(!fetch.may_be_anothers(true) && fetch.held().is_zero());
    assert_eq!(site.cache.verdict(&finish(fetch, "a")), Verdict::Serve);

    let mut fetch = site.cache.begin();
    share(&mut fetch, &[], boot_time() - Duration::from_secs(5));
    assert_eq!([false, true].map(|is_withheld| fetch.may_be_anothers(is_withheld)), [false, true]);
    assert!(fetch.held() >= Duration::from_secs(5));
    fetch.pass_over();
    assert!(!fetch.may_be_anothers(true) && fetch.held().is_zero());
}

#[test]
fn a_shields_copy_from_before_a_purge_of_a_tag_that_the_config_adds_is_not_used() {
    let mut site = child();
    sleep(Duration::from_millis(300));
    let at_origin = boot_time();
    site.purge("added", true);
    site.purge("carried", false);
    let is_refused = |site: &Site, tags| {
        let mut fetch = site.cache.begin();
        share(&mut fetch, &["carried"], at_origin);
        tagged(fetch, tags).may_be_anothers(false)
    };
    assert_eq!(
        ["carried", "carried, other", "carried, added"].map(|it| is_refused(&site, it)),
        [false, false, true]
    );
    site.agent.withdraw_confirmation();
    assert_eq!(["carried", "carried, other"].map(|it| is_refused(&site, it)), [false, true]);
}

#[test]
fn a_shields_304_answers_no_soft_purge_of_a_key_that_its_copy_lacks() {
    let (mut site, at_origin) = (child(), boot_time());
    let old = site.cache.fill("a, hidden");
    site.purge("hidden", true);
    for (tags, is_vouched_for) in [(&["a"][..], false), (&["a", "hidden"], true)] {
        let mut fetch = replacing(&site, &old);
        share(&mut fetch, tags, at_origin);
        assert_eq!(fetch.may_be_anothers(false), !is_vouched_for);
        assert_eq!(site.cache.verdict(&renew(fetch, &old)) == Verdict::Serve, is_vouched_for);
    }
}

#[test]
fn an_unconfirmed_child_gives_its_shields_old_copy_to_no_reader_that_waited_with_another_spelling() {
    let (site, at_origin) = (child(), boot_time());
    site.agent.withdraw_confirmation();
    tick();
    let (arrived, urls) = (boot_time(), |target| [url(WWW, target), url("news.example", "/")]);
    let mut fetch = site.cache.0.begin_fetch(&asking(&urls("/?a")));
    share(&mut fetch, &["a"], at_origin);
    let stamp = finish(fetch, "a");
    let may_have =
        |target| site.cache.0.check(&asking(&urls(target)), stamp.as_bytes()).is_newer_than(arrived);
    assert_eq!(["/?a", "/?b"].map(may_have), [true, false]);
}

#[test]
fn a_child_takes_nothing_older_than_the_copy_that_it_replaces_unless_it_is_only_unconfirmed() {
    let (mut site, earlier) = (child(), boot_time());
    tick();
    let old = site.cache.fill("gained");
    let allows = |site: &Site, validated| demand_of(&mut replacing(site, &old)).allows_age(validated);
    assert!(!allows(&site, earlier) && allows(&site, Time::NEVER), "it has expired");
    site.agent.withdraw_confirmation();
    assert!(allows(&site, earlier));
    site.purge("gained", false);
    assert!(!allows(&site, earlier));
}

#[test]
fn a_child_that_has_evicted_a_copy_from_the_origin_takes_no_older_one_of_the_shields() {
    let (site, earlier) = (child(), boot_time());
    tick();
    let allows = |target| {
        demand_of(&mut site.cache.0.begin_fetch(&asking(&[url("news.example", target)]))).allows_age(earlier)
    };
    site.cache.fill("a");
    assert!(allows("/"));
    let mut fetch = site.cache.begin();
    fetch.pass_over();
    drop(finish(fetch, "gained"));
    assert_eq!(["/", "/other"].map(allows), [false, true]);
}

#[test]
fn a_late_purge_drops_a_shields_body_only_if_that_may_be_from_before_it() {
    let (mut site, before) = (child(), boot_time());
    tick();
    let issued = boot_time();
    sleep(Duration::from_millis(300));
    let stamps = [before, boot_time()].map(|at_origin| {
        let mut fetch = site.cache.begin();
        share(&mut fetch, &["a"], at_origin);
        finish(fetch, "a")
    });
    site.agent.purger().apply([tag_purge("a", false)], issued, boot_time());
    assert_eq!(stamps.each_ref().map(|stamp| site.cache.verdict(stamp)), [Verdict::Refetch, SOFT_PURGED]);
    site.purge("a", true);
    assert_eq!(stamps.map(|stamp| site.cache.verdict(&stamp)), [Verdict::Refetch, SOFT_PURGED]);
}

#[test]
fn a_page_from_one_publishers_origin_goes_to_no_reader_of_another_under_the_same_cache_key() {
    let mut site = child();
    assert!(site.agent.set_owner(&Host::parse("shop.example").unwrap(), keys("shop"), 1));
    let (old, arrived) = (site.cache.fill("a"), boot_time());
    let mut fetch = site.cache.0.begin_fetch(&asking(&[url("shop.example", "/")]));
    fetch.replaces(old.as_bytes());
    let label = ShieldLabel::Own.to_text(&demand_of(&mut fetch), &[SHIELD]);
    assert!(fetch.accept_label(label.as_bytes(), Some(SHIELD.into())));
    let finding = site.cache.0.check(&HOME, finish(fetch, "a").as_bytes());
    assert_eq!((finding.verdict, finding.is_newer_than(arrived)), (Verdict::Refetch, false));
}

#[test]
fn children_with_one_cache_key_name_one_copy() {
    let key = |texts: &[&str]| {
        let mut fetch = child().cache.begin();
        texts.iter().for_each(|text| fetch.keep_apart(text.as_bytes()));
        demand_of(&mut fetch).terms().cache_key
    };
    assert_eq!(key(&["/a", "de"]), key(&["/a", "de"]));
    assert!(
        [key(&["/a"]), key(&["/a", "fr"]), key(&["/ad", "e"])].iter().all(|&it| it != key(&["/a", "de"]))
    );
}

#[test]
fn a_reply_that_no_cdn_may_store_goes_to_no_reader_that_waited() {
    let (site, arrived) = (child(), boot_time());
    for (name, value) in [("Cloudflare-CDN-Cache-Control", "no-store"), ("Edge-Control", "no-store")] {
        let mut fetch = site.cache.begin();
        fetch.add_header(HeaderLine { name: name.as_bytes(), value: value.as_bytes() });
        assert!(!fetch.may_store());
        let finding = site.cache.0.check(&HOME, finish(fetch, "a").as_bytes());
        assert_eq!((finding.verdict, finding.is_newer_than(arrived)), (Verdict::Refetch, false));
    }
}
