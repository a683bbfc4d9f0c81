//! Exactly where each rule begins to apply, and what the gate says of its memory.

use std::time::Duration;

use larkspur_gate::{Doubt, Gate, GateUsage, MAX_RECENT_BYTES, Verdict};
use larkspur_types::{Fingerprint, LEAST_STALENESS_BOUND, Purge, STALENESS_BOUND, Time, lease_term};

const URL: Fingerprint = Fingerprint::from_hash(2);
const TAG: Fingerprint = Fingerprint::from_hash(4);
const OTHER: Purge = Purge::new(Fingerprint::from_hash(6), false);
const NANOSECOND: Duration = Duration::from_nanos(1);

fn at(nanos: u64) -> Time {
    Time::from_nanos(nanos)
}

#[test]
fn a_purge_takes_a_fetch_of_its_own_instant_but_not_of_the_next() {
    for soft in [false, true] {
        let gate = Gate::new();
        let [same, next] = [5, 6].map(|began| gate.begin_fetch(at(began), [URL]));
        assert_eq!(next.began(), at(6));
        gate.apply([Purge::new(URL, soft)], at(5));
        assert_eq!([same, next].map(|fetch| fetch.finish([], None).may_store()), [false, true]);
    }
}

#[test]
fn a_304_answers_a_soft_purge_of_the_instant_before_unless_its_validator_is_weak() {
    let gate = Gate::new();
    gate.confirm(at(0));
    let old = gate.begin_fetch(at(1), [URL]).finish([TAG], None);
    gate.apply([Purge::new(TAG, true)], at(5));
    let mut renewed = gate.begin_fetch(at(6), [URL]).finish([TAG], Some(&old));
    assert_eq!(renewed.check(at(7)), Verdict::Serve);
    renewed.mark_weakly_validated();
    assert_eq!(renewed.check(at(7)), Verdict::Revalidate(Doubt::SoftPurged));
}

#[test]
fn a_fetch_with_no_keys_yet_is_overtaken_in_an_empty_cache() {
    let gate = Gate::new();
    let fetch = gate.begin_fetch(at(1), []);
    gate.apply([Purge::new(TAG, false)], at(2));
    assert!(!fetch.finish([TAG], None).may_store());
}

#[test]
fn a_purge_of_a_fetchs_own_instant_outlasts_the_end_of_another_fetch() {
    let gate = Gate::new();
    let (other, fetch) = (gate.begin_fetch(at(1), [URL]), gate.begin_fetch(at(2), [URL]));
    gate.apply([Purge::new(TAG, false)], at(2));
    drop(other);
    assert!(!fetch.finish([TAG], None).may_store());
}

#[test]
fn a_fetch_is_void_if_a_purge_of_its_own_instant_was_forgotten() {
    let gate = Gate::new();
    let [same, next] = [2, 3].map(|began| gate.begin_fetch(at(began), [URL]));
    gate.apply(std::iter::repeat_n(OTHER, MAX_RECENT_BYTES / Purge::BYTES + 1), at(2));
    assert_eq!([same, next].map(|fetch| fetch.finish([TAG], None).may_store()), [false, true]);
}

#[test]
fn a_confirmation_lapses_at_the_end_of_its_term_under_each_bound() {
    for bound in [LEAST_STALENESS_BOUND, Duration::from_secs(5), STALENESS_BOUND] {
        let gate = Gate::new();
        gate.set_bound(URL, bound, at(0));
        assert!(!gate.is_confirmed(at(0)));
        gate.confirm(at(1));
        let fetch = gate.begin_fetch(at(1), [URL]);
        let (stamp, end) = (fetch.finish([], None), at(1) + lease_term(bound));
        for (now, is_covered) in [(end - NANOSECOND, true), (end, false)] {
            assert_eq!(stamp.check(now) == Verdict::Serve, is_covered, "{bound:?}");
            assert_eq!(gate.reader(now).is_confirmed_for(&fetch), is_covered, "{bound:?}");
            assert_eq!(gate.is_confirmed(now), is_covered || bound < STALENESS_BOUND, "{bound:?}");
        }
    }
}

#[test]
fn usage_follows_keys_and_fetches_and_returns_to_nothing() {
    let gate = Gate::new();
    let fetch = gate.begin_fetch(at(1), [URL]);
    assert_eq!(gate.usage(), GateUsage { indexed_keys: 1, fetches_in_flight: 1, recent_bytes: 0 });
    let stamp = fetch.finish((10..109).map(|tag| Fingerprint::from_hash(2 * tag)), None);
    assert_eq!(gate.usage(), GateUsage { indexed_keys: 100, fetches_in_flight: 0, recent_bytes: 0 });
    assert!((90..100).contains(&(stamp.bytes() / 100)), "{} bytes", stamp.bytes());
    drop((fetch, stamp));
    assert_eq!(gate.usage(), GateUsage::default());
}

#[test]
fn a_remembered_purge_costs_eight_bytes_and_its_frame_sixteen() {
    const FRAMES: usize = 3000;
    for purges in [1, 7, 160] {
        let gate = Gate::new();
        let _fetch = gate.begin_fetch(at(0), [URL]);
        (0..FRAMES as u64).for_each(|time| gate.apply(std::iter::repeat_n(OTHER, purges), at(time)));
        let (least, counted) = (FRAMES * (8 * purges + 16), gate.usage().recent_bytes);
        assert!((least..least * 102 / 100).contains(&counted), "{counted} bytes for frames of {purges}");
    }
}

#[test]
fn remembered_purges_go_once_only_later_fetches_are_left() {
    let gate = Gate::new();
    let (early, _late) = (gate.begin_fetch(at(1), [URL]), gate.begin_fetch(at(9), [URL]));
    gate.apply([OTHER], at(2));
    assert!(gate.usage().recent_bytes > 0);
    drop(early);
    assert_eq!(gate.usage().recent_bytes, 0);
}
