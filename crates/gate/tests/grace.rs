//! A publisher that serves stale for 100 s, which a cache counts as 90.

use std::time::Duration;

use larkspur_gate::{Gate, Stamp};
use larkspur_types::{Fingerprint, Purge, STALENESS_BOUND, Time, lease_term};

const URL: Fingerprint = Fingerprint::from_hash(2);
const PUBLISHER: Fingerprint = Fingerprint::from_hash(4);

fn at(seconds: u64) -> Time {
    Time::ZERO + Duration::from_secs(seconds)
}

/// The lease ends at 9.13 s.
fn empty_site() -> Gate {
    let gate = Gate::new();
    set(&gate, 100, false, 1);
    gate.confirm(at(2));
    gate.tables().lapses().set_origin_lease(at(1000), at(1000));
    gate
}

/// The copy is from 3 s.
fn site() -> (Gate, Stamp) {
    let gate = empty_site();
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
    (30..=50).for_each(|now| soft_purge_while_confirmed(&gate, now));
    assert_eq!(last_second(&gate, &copy, 51), Some(109));
}

#[test]
#[should_panic(expected = "the earlier copy has lost some of its grace")]
fn known_issue_a_fetch_between_two_soft_purges_shortens_an_earlier_copys_grace() {
    let (gate, copy) = site();
    soft_purge_while_confirmed(&gate, 20);
    let _later = gate.begin_fetch(at(21), [URL, PUBLISHER]).finish([], None);
    soft_purge_while_confirmed(&gate, 22);
    assert_eq!(last_second(&gate, &copy, 23), Some(109), "the earlier copy has lost some of its grace");
}

#[test]
fn a_copy_that_came_between_soft_purges_counts_from_the_next_and_an_earlier_one_from_its_fetch() {
    let (gate, copy) = site();
    soft_purge_while_confirmed(&gate, 20);
    let later = gate.begin_fetch(at(21), [URL, PUBLISHER]).finish([], None);
    (40..=50).for_each(|now| soft_purge_while_confirmed(&gate, now));
    let doubted_s =
        [&copy, &later].map(|copy| copy.grace(at(55)).unwrap().soft_purged_for.unwrap().as_secs());
    assert_eq!(doubted_s, [52, 15]);
}

#[test]
fn whatever_the_order_of_purges_fetches_and_lapses_no_doubt_is_dated_late() {
    for seed in 0..2000 {
        let (mut rng, (gate, first)) = (fastrand::Rng::with_seed(seed), site());
        // Each copy has the time of its fetch, and that by which receipts take its doubt to have begun.
        let (mut copies, mut lease_end) =
            (vec![(first, 3, Time::NEVER)], at(2) + lease_term(STALENESS_BOUND));
        for now in (6..80).step_by(3) {
            match rng.u8(..3) {
                0 => copies.push((
                    gate.begin_fetch(at(now), [URL, PUBLISHER]).finish([], None),
                    now,
                    Time::NEVER,
                )),
                1 => {
                    gate.confirm(at(now));
                    lease_end = at(now) + lease_term(STALENESS_BOUND);
                }
                _ => {
                    let heard = now - rng.u64(..5);
                    gate.apply_late([Purge::new(URL, true)], at(heard - rng.u64(..2)), at(heard));
                    for (_, fetched, due) in copies.iter_mut().filter(|copy| copy.1 <= heard) {
                        *due = at(now).min(lease_end.max(at(*fetched))).min(*due);
                    }
                }
            }
            for (copy, _, due) in copies.iter().filter(|copy| copy.2 < Time::NEVER) {
                let doubted_for = copy.grace(at(now)).unwrap().soft_purged_for.unwrap();
                assert!(at(now) - doubted_for <= *due, "seed {seed} at {now}");
            }
        }
    }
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
fn a_sweep_allows_no_fallback_on_an_earlier_copy() {
    let (gate, copy) = site();
    gate.confirm(at(20));
    gate.apply([Purge::SWEEP], at(20));
    let later = gate.begin_fetch(at(21), [URL, PUBLISHER]).finish([], None);
    soft_purge_while_confirmed(&gate, 22);
    assert!(later.grace(at(23)).is_some());
    assert_eq!(last_second(&gate, &copy, 23), None);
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

/// Such a copy is only checked, as after a soft purge. But it may be older than the purge, whose receipt waits for no grace.
#[test]
fn a_copy_from_between_the_dates_of_a_late_hard_purge_has_no_grace() {
    for (is_in_flight, is_tag) in [(false, false), (true, false), (false, true), (true, true)] {
        let gate = empty_site();
        // A fetch learns a tag only from its reply, so the index may lack it until then.
        let fetch = gate.begin_fetch(at(5), [PUBLISHER].into_iter().chain((!is_tag).then_some(URL)));
        let purge = || gate.apply_late([Purge::new(URL, false)], at(4), at(6));
        if is_in_flight {
            purge();
        }
        let between = fetch.finish([URL], None);
        if !is_in_flight {
            purge();
        }
        assert_eq!(between.grace(at(7)), None);

        let later = gate.begin_fetch(at(7), [URL, PUBLISHER]).finish([], None);
        soft_purge_while_confirmed(&gate, 8);
        assert_eq!([&between, &later].map(|copy| copy.grace(at(9)).is_some()), [false, true]);
    }
}
