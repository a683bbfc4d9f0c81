//! A publisher that serves stale for 100 s, which a cache counts as 90.

use std::time::Duration;

use larkspur_gate::{Gate, Stamp};
use larkspur_types::{Fingerprint, Purge, STALENESS_BOUND, Time};

const URL: Fingerprint = Fingerprint::from_hash(2);
const PUBLISHER: Fingerprint = Fingerprint::from_hash(4);

fn at(seconds: u64) -> Time {
    Time::ZERO + Duration::from_secs(seconds)
}

/// The copy is from 3 s, and the lease ends at 9.13 s.
fn site() -> (Gate, Stamp) {
    let gate = Gate::new();
    set(&gate, 100, false, 1);
    gate.confirm(at(2));
    gate.tables().lapses().set_origin_lease(at(1000), at(1000));
    let copy = gate.begin_fetch(at(3), [URL, PUBLISHER]).finish([], None);
    (gate, copy)
}

fn set(gate: &Gate, seconds: u32, follows: bool, now: u64) {
    gate.set_terms(PUBLISHER, STALENESS_BOUND, (seconds, follows), at(now));
}

fn soft_purge_while_confirmed(gate: &Gate, now: u64) {
    gate.confirm(at(now));
    gate.apply([Purge::new(URL, true)], at(now));
}

/// The last whole second from `first` on at which the copy has a grace, if the gate stays confirmed.
fn last_second(gate: &Gate, copy: &Stamp, first: u64) -> Option<u64> {
    let has_grace = |&now: &u64| {
        gate.confirm(at(now));
        copy.grace(at(now)).is_some()
    };
    (first..500).filter(has_grace).max()
}

#[test]
fn a_soft_purge_counts_from_its_date_and_a_second_one_gives_no_more_time() {
    let (gate, copy) = site();
    assert_eq!(copy.grace(at(4)), None);
    soft_purge_while_confirmed(&gate, 20);
    let grace = copy.grace(at(25)).unwrap();
    assert_eq!(
        [5, 6].map(|window| grace.allows(Duration::from_secs(window), false).is_some()),
        [false, true]
    );
    assert_eq!(last_second(&gate, &copy, 21), Some(109));

    let (gate, copy) = site();
    soft_purge_while_confirmed(&gate, 20);
    soft_purge_while_confirmed(&gate, 50);
    assert_eq!(last_second(&gate, &copy, 51), Some(92));
}

#[test]
fn an_unconfirmed_gate_counts_from_the_end_of_the_lease_and_falls_back_only_on_errors() {
    let (gate, copy) = site();
    let grace = copy.grace(at(99)).unwrap();
    assert!(grace.allows(Duration::ZERO, true).is_some() && grace.allows(Duration::MAX, false).is_none());
    assert_eq!(copy.grace(at(100)), None);
    gate.tables().lapses().set_origin_lease(at(5), at(1000));
    assert_eq!([94, 95].map(|now| copy.grace(at(now)).is_some()), [true, false]);
    gate.tables().lapses().set_origin_lease(at(5), at(50));
    assert_eq!([49, 50].map(|now| copy.grace(at(now)).is_some()), [true, false]);
}

#[test]
fn a_hard_purge_and_another_publishers_copy_have_none() {
    let (gate, copy) = site();
    let other = gate.begin_fetch(at(3), [Fingerprint::from_hash(6)]).finish([], None);
    gate.apply([Purge::new(URL, false)], at(20));
    assert_eq!([copy.grace(at(21)), other.grace(at(21))], [None, None]);
}

#[test]
fn a_purge_that_was_kept_away_counts_from_the_end_of_the_last_lease_even_after_another_lapse() {
    let (gate, copy) = site();
    gate.apply([Purge::new(URL, true)], at(60));
    assert_eq!(last_second(&gate, &copy, 61), Some(99));
    gate.apply([Purge::new(Fingerprint::from_hash(8), true)], at(600));
    assert_eq!([92, 93].map(|now| copy.grace(at(now)).is_some()), [true, false]);
}

#[test]
fn a_sweep_allows_a_fallback_only_on_errors() {
    let (gate, copy) = site();
    gate.confirm(at(20));
    gate.apply([Purge::CHECK_ALL], at(20));
    assert_eq!(copy.grace(at(21)).unwrap().allows(Duration::MAX, false), None);
    assert_eq!(last_second(&gate, &copy, 21), Some(92));
}

#[test]
fn a_doubt_from_before_a_freeze_has_none() {
    let (gate, copy) = site();
    soft_purge_while_confirmed(&gate, 20);
    gate.withdraw_confirmation();
    assert_eq!(copy.grace(at(21)), None);
    assert_eq!(last_second(&gate, &copy, 21), None);
}

#[test]
fn a_doubt_that_has_begun_keeps_the_lower_setting_unless_one_was_skipped() {
    for (seconds, follows, last) in [(200, true, Some(109)), (50, true, Some(64)), (100, false, None)] {
        let (gate, copy) = site();
        soft_purge_while_confirmed(&gate, 20);
        set(&gate, seconds, follows, 30);
        assert_eq!(last_second(&gate, &copy, 31), last);
    }
    let (gate, copy) = site();
    set(&gate, 200, true, 10);
    gate.confirm(at(11));
    soft_purge_while_confirmed(&gate, 20);
    assert_eq!(last_second(&gate, &copy, 21), Some(199));
}

#[test]
fn a_higher_setting_does_not_reach_an_unconfirmed_gate() {
    let (gate, copy) = site();
    set(&gate, 200, true, 150);
    gate.confirm(at(4));
    assert_eq!(copy.grace(at(151)), None);
}
