//! A child that sends its shield one URL for all the spellings that its readers use.

use larkspur_tier::{Source, Standing, TierKeys};

use super::readers::{WWW, asking, tick, url, url_purge};
use super::*;

struct Tiers {
    child: Site,
    shield: Site,
    at_origin: u32,
    at_shield: Option<Copy>,
    at_child: Option<Copy>,
    shield_requests: u32,
    origin_requests: u32,
}

struct Copy {
    version: u32,
    stamp: String,
}

fn member(index_bytes: usize) -> Site {
    let site = Site::with_www(index_bytes);
    site.agent.set_tier_keys(TierKeys::new([7]));
    site.agent.holdings().hold_through(Source::Stream(0), 1);
    site.agent.holdings().settle();
    site
}

impl Tiers {
    fn new() -> Self {
        let (child, shield) = (member(ROOMY), member(ROOMY));
        Self {
            child,
            shield,
            at_origin: 1,
            at_shield: None,
            at_child: None,
            shield_requests: 0,
            origin_requests: 0,
        }
    }

    /// The shield's copies will be clearly newer than the child's ledger.
    fn settled() -> Self {
        let tiers = Self::new();
        sleep(Duration::from_millis(500));
        tiers
    }

    fn change(&mut self, purged: &str) {
        self.at_origin += 1;
        for site in [&mut self.child, &mut self.shield] {
            site.agent.apply([url_purge(purged)], boot_time());
        }
        tick();
    }

    fn read(&mut self, target: &str) -> u32 {
        let urls = [url(WWW, target), url("news.example", "/")];
        let (request, child, shield) = (asking(&urls), &self.child.cache, &self.shield.cache);
        if let Some(copy) =
            self.at_child.as_ref().filter(|it| child.verdict_for(&request, &it.stamp) == Verdict::Serve)
        {
            return copy.version;
        }
        let mut fetch = child.0.begin_fetch(&request);
        let demand = child.0.demand(&fetch);
        let admitted = shield.0.admit(demand.to_text().as_bytes());
        assert_eq!(shield.0.standing(&admitted), Standing::Met);
        self.shield_requests += 1;
        let sent = Request { child: Some(&admitted), ..HOME };
        self.at_shield.take_if(|copy| shield.verdict_for(&sent, &copy.stamp) != Verdict::Serve);
        let copy = self.at_shield.get_or_insert_with(|| {
            self.origin_requests += 1;
            Copy { version: self.at_origin, stamp: finish(shield.0.begin_fetch(&sent), "a") }
        });
        assert!(
            fetch.accept_label(&demand, shield.0.label(&sent, copy.stamp.as_bytes()).unwrap().as_bytes())
        );
        self.at_child.insert(Copy { version: copy.version, stamp: finish(fetch, "a") }).version
    }
}

#[test]
fn a_child_does_not_refill_a_purged_spelling_from_its_shields_old_copy() {
    let mut tiers = Tiers::new();
    assert_eq!(tiers.read("/?a"), 1);
    tiers.change("www.news.example/?b");
    assert_eq!(tiers.read("/?b"), 2);
}

#[test]
fn nor_does_it_after_another_spelling_has_brought_that_copy() {
    let mut tiers = Tiers::new();
    tiers.read("/?a");
    tiers.at_child = None;
    tiers.change("www.news.example/?b");
    assert_eq!([tiers.read("/?a"), tiers.read("/?b")], [1, 2]);
}

#[test]
fn random_queries_cost_one_fetch_when_the_childs_ledger_is_shorter_than_its_shields() {
    let mut tiers = Tiers::new();
    tiers.read("/?a");
    (tiers.child, tiers.at_child) = (member(TINY), None);
    tiers.child.flood(10_000);
    (0..100).for_each(|query| _ = tiers.read(&format!("/?{query}")));
    assert_eq!((tiers.shield_requests, tiers.origin_requests), (2, 2));
}

#[test]
fn a_spelling_that_was_never_purged_is_served_from_the_shields_copy() {
    let mut tiers = Tiers::settled();
    tiers.read("/?a");
    tiers.at_child = None;
    tiers.read("/?b");
    assert_eq!((tiers.shield_requests, tiers.origin_requests), (2, 1));
}

#[test]
fn a_shields_304_answers_no_soft_purge_of_a_spelling_that_it_was_not_asked_about() {
    let mut tiers = Tiers::settled();
    tiers.read("/?a");
    tiers.at_child = None;
    tiers.read("/?b");
    let Tiers { mut child, shield, at_child: Some(old), at_shield: Some(at_shield), .. } = tiers else {
        panic!()
    };
    child.agent.apply([Purge::new(url_purge("www.news.example/?b").fingerprint(), true)], boot_time());

    let arrived = boot_time();
    let mut fetch = child.cache.begin();
    let demand = child.cache.0.demand(&fetch);
    let admitted = shield.cache.0.admit(demand.to_text().as_bytes());
    let label = shield.cache.0.label(&Request { child: Some(&admitted), ..HOME }, at_shield.stamp.as_bytes());
    assert!(fetch.accept_label(&demand, label.unwrap().as_bytes()));
    let renewed = fetch.stamp(Some(Renewal { stamp: old.stamp.as_bytes(), by_etag: true }));

    let urls = [url(WWW, "/?b"), url("news.example", "/")];
    let finding = child.cache.0.check(&asking(&urls), renewed.as_bytes());
    assert_eq!((finding.verdict, finding.is_newer_than(arrived)), (Verdict::Refetch, false));
}
