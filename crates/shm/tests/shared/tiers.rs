//! A child that sends its shield one URL for all the spellings that its readers use.

use larkspur_shm::Child;
use larkspur_shm::Making;
use larkspur_tier::{Demand, Partition, Source, Standing, TierKeys};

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

    /// The child asks, and the shield has yet to see whether it meets the demand.
    fn ask(&self, fetch: &Fetch) -> (Demand, Child) {
        let demand = self.child.cache.0.demand(fetch);
        let admitted = self.shield.cache.0.admit(demand.to_text().as_bytes());
        (demand, admitted)
    }

    /// A fetch of the child's, which the shield has answered with this stamp.
    fn answered(&self, stamp: &str, is_own: bool) -> Fetch {
        let (mut fetch, shield) = (self.child.cache.begin(), &self.shield.cache.0);
        let (demand, admitted) = self.ask(&fetch);
        assert_eq!(shield.standing(&admitted), Standing::Met);
        let label = shield.label(
            &Request { child: Some(&admitted), ..HOME },
            stamp.as_bytes(),
            Making { is_own, ..Making::default() },
        );
        assert!(fetch.accept_label(&demand, label.unwrap().as_bytes()));
        fetch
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
        let (demand, admitted) = self.ask(&fetch);
        assert_eq!(shield.0.standing(&admitted), Standing::Met);
        self.shield_requests += 1;
        let sent = Request { child: Some(&admitted), ..HOME };
        self.at_shield.take_if(|copy| shield.verdict_for(&sent, &copy.stamp) != Verdict::Serve);
        let copy = self.at_shield.get_or_insert_with(|| {
            self.origin_requests += 1;
            Copy { version: self.at_origin, stamp: finish(shield.0.begin_fetch(&sent), "a") }
        });
        let label = shield.0.label(&sent, copy.stamp.as_bytes(), Making::default()).unwrap();
        assert!(fetch.accept_label(&demand, label.as_bytes()));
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
    assert_eq!(shield.cache.0.standing(&admitted), Standing::Met);
    let label = shield.cache.0.label(
        &Request { child: Some(&admitted), ..HOME },
        at_shield.stamp.as_bytes(),
        Making::default(),
    );
    assert!(fetch.accept_label(&demand, label.unwrap().as_bytes()));
    let renewed = fetch.stamp(Some(Renewal { stamp: old.stamp.as_bytes(), by_etag: true }));

    let urls = [url(WWW, "/?b"), url("news.example", "/")];
    let finding = child.cache.0.check(&asking(&urls), renewed.as_bytes());
    assert_eq!((finding.verdict, finding.is_newer_than(arrived)), (Verdict::Refetch, false));
}

#[test]
fn a_reply_that_the_shield_would_not_share_goes_to_no_reader_that_waited() {
    let (tiers, arrived) = (Tiers::new(), boot_time());
    let fetch = tiers.answered("", true);
    assert!(!fetch.may_store());
    let finding = tiers.child.cache.0.check(&HOME, finish(fetch, "a").as_bytes());
    assert_eq!((finding.verdict, finding.is_newer_than(arrived)), (Verdict::Refetch, false));
}

#[test]
fn a_child_learns_whether_the_reply_was_made_for_its_own_reader() {
    let mut tiers = Tiers::new();
    tiers.read("/");
    let stamp = tiers.at_shield.take().unwrap().stamp;
    assert_eq!([true, false].map(|is_own| tiers.answered(&stamp, is_own).is_shared()), [false, true]);
}

#[test]
fn a_shields_304_adds_a_hidden_tag_that_the_reply_which_led_to_it_has_too() {
    let mut tiers = Tiers::settled();
    let (child, shield) = (&tiers.child.cache, &tiers.shield.cache);
    let (copy, headers) = (child.fill("a"), [HeaderLine { name: b"Cache-Tag", value: b"new" }]);
    let mut fetch = child.0.begin_fetch(&Request { headers: &headers, ..HOME });
    let (demand, admitted) = tiers.ask(&fetch);
    assert_eq!(shield.0.standing(&admitted), Standing::Met);
    let sent = Request { child: Some(&admitted), ..HOME };
    let label = shield.0.label(&sent, shield.fill("a, new").as_bytes(), Making::default()).unwrap();
    assert!(fetch.accept_label(&demand, label.as_bytes()));
    let renewed = fetch.stamp(Some(Renewal { stamp: copy.as_bytes(), by_etag: true }));
    assert_eq!(child.verdict(&renewed), Verdict::Serve);
    tiers.child.purge("new", false);
    assert_eq!(tiers.child.cache.verdict(&renewed), Verdict::Refetch);
}

#[test]
fn a_shield_that_has_shields_too_renews_the_copy_of_one_that_has_none() {
    let mut tiers = Tiers { child: member(TINY), ..Tiers::new() };
    let stamps = [false, true].map(|has_shields| {
        let (_, admitted) = tiers.ask(&tiers.child.cache.begin());
        let mut fetch =
            tiers.shield.cache.0.begin_fetch(&Request { child: Some(&admitted), front_host: b"a", ..HOME });
        if has_shields {
            fetch.pass_over();
        }
        finish(fetch, "a")
    });
    for [first, second] in [[0, 1], [1, 0]] {
        let copy = finish(tiers.answered(&stamps[first], false), "a");
        tiers.child.purge("a", true);
        // Its ledger can no longer clear a key that is new to the copy.
        tiers.child.flood(10_000);
        tick();
        let renewed = tiers
            .answered(&stamps[second], false)
            .stamp(Some(Renewal { stamp: copy.as_bytes(), by_etag: true }));
        assert_eq!(tiers.child.cache.verdict(&renewed), Verdict::Serve, "from shield {first}");
    }
}

#[test]
fn an_unconfirmed_child_does_not_vouch_for_a_spelling() {
    let mut tiers = Tiers::settled();
    tiers.read("/?a");
    tiers.child.agent.withdraw_confirmation();
    tiers.at_origin += 1;
    assert_eq!(tiers.read("/?b"), 2);
}

#[test]
fn nor_does_it_give_its_shields_old_copy_to_a_reader_that_waited_with_another_spelling() {
    let mut tiers = Tiers::settled();
    tiers.read("/?a");
    tiers.child.agent.withdraw_confirmation();
    let arrived = boot_time();
    tiers.read("/?a");
    let may_have = |target| {
        let urls = [url(WWW, target), url("news.example", "/")];
        let stamp = tiers.at_child.as_ref().unwrap().stamp.as_bytes();
        tiers.child.cache.0.check(&asking(&urls), stamp).is_newer_than(arrived)
    };
    assert_eq!(["/?a", "/?b"].map(may_have), [true, false]);
}

#[test]
fn a_child_gets_no_label_and_no_copy_from_before_its_demand_was_met() {
    let tiers = Tiers::new();
    tiers.child.agent.holdings().hold_through(Source::Stream(0), 2);
    let (arrived, (_, admitted)) = (boot_time(), tiers.ask(&tiers.child.cache.begin()));
    let (shield, sent) = (&tiers.shield.cache, Request { child: Some(&admitted), ..HOME });
    assert_ne!(shield.0.standing(&admitted), Standing::Met);
    let early = shield.fill("a");
    assert_eq!(shield.0.label(&sent, early.as_bytes(), Making::default()), None);
    tiers.shield.agent.holdings().hold_through(Source::Stream(0), 2);
    assert_eq!(shield.0.standing(&admitted), Standing::Met);
    let is_newer = |stamp: String| shield.0.check(&sent, stamp.as_bytes()).is_newer_than(arrived);
    assert_eq!([early, shield.fill("a")].map(is_newer), [false, true]);
}

#[test]
fn a_shield_is_told_what_a_childs_key_has_besides_the_url() {
    let partition = |key: &str, range: &str| {
        let tiers = Tiers::new();
        let mut fetch = tiers.child.cache.begin();
        fetch.set_cache_key(key.as_bytes(), [b"/page", HOST, range.as_bytes()]);
        tiers.ask(&fetch).1.partition()
    };
    assert_eq!(partition("news.example|/page", ""), Partition::NONE);
    assert_ne!(partition("news.example/page:alice", ""), partition("news.example/page:bob", ""));
    let slices = ["bytes=0-9", "bytes=10-19"].map(|range| partition(&format!("https/page{range}"), range));
    assert_eq!(slices[0], slices[1]);
}
