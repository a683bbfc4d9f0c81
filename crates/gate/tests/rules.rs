use std::sync::Barrier;
use std::time::Duration;

use larkspur_gate::{Delivery, Doubt, Gate, MAX_RECENT_BYTES, Verdict};
use larkspur_types::{Fingerprint, Purge, Time};

const URL: Fingerprint = Fingerprint::from_hash(2);
const TAG: Fingerprint = Fingerprint::from_hash(4);

fn at(ms: u64) -> Time {
    Time::ZERO + Duration::from_millis(ms)
}

fn confirmed_gate() -> Gate {
    let gate = Gate::new();
    gate.confirm(at(0));
    gate
}

fn unrelated(count: u64) -> impl Iterator<Item = Purge> {
    (0..count).map(|number| Purge::new(Fingerprint::from_hash(100 + 2 * number), false))
}

#[test]
fn a_confirmation_lapses_within_ten_seconds_of_any_clock() {
    let gate = confirmed_gate();
    let stamp = gate.begin_fetch(at(1), [URL]).finish([], None);
    assert_eq!(stamp.check(at(7_120)), Verdict::Serve);
    // A clock that is a tenth slow shows this after 7.9 s.
    assert_eq!(stamp.check(at(7_130)), Verdict::Revalidate(Doubt::Unconfirmed));
}

#[test]
fn a_reader_does_not_join_a_fetch_known_to_be_purged() {
    let gate = confirmed_gate();
    let fetch = gate.begin_fetch(at(1), [URL]);
    assert!(gate.reader(at(1)).may_join(&fetch));
    gate.apply([Purge::new(URL, true)], at(1));
    assert!(!gate.reader(at(1)).may_join(&fetch));
}

#[test]
fn an_unconfirmed_reader_joins_only_later_fetches_even_in_the_same_instant() {
    let gate = Gate::new();
    let earlier = gate.begin_fetch(at(1), [URL]);
    let reader = gate.reader(at(1));
    assert!(!reader.may_join(&earlier));
    assert!(reader.may_join(&gate.begin_fetch(at(1), [URL])));
}

#[test]
fn a_second_try_joins_only_a_fetch_that_is_sure_to_serve_it() {
    let gate = confirmed_gate();
    let (first, other) = (gate.begin_fetch(at(1), [URL]), gate.begin_fetch(at(2), [URL]));
    let mut reader = gate.reader(at(3));
    gate.apply([Purge::new(TAG, false)], at(4));
    assert_eq!(reader.offer(&first.finish([TAG], None)), Delivery::FetchAgain);
    assert!(!reader.may_join(&other));
}

#[test]
fn a_304_that_drops_the_purged_tag_is_still_overtaken() {
    for soft in [false, true] {
        let gate = confirmed_gate();
        let old = gate.begin_fetch(at(1), [URL]).finish([TAG], None);
        let fetch = gate.begin_fetch(at(2), [URL]);
        gate.apply([Purge::new(TAG, soft)], at(3));
        assert!(!fetch.finish([], Some(&old)).may_store());
        assert_eq!(gate.begin_fetch(at(4), [URL]).finish([], Some(&old)).may_store(), soft);
    }
}

#[test]
fn a_catch_up_is_not_remembered_for_later_fetches() {
    let gate = confirmed_gate();
    let fetch = gate.begin_fetch(at(5), [URL]);
    gate.apply(unrelated(3_000_000), at(4));
    assert_eq!(gate.usage().recent_bytes, 0);
    assert!(fetch.finish([TAG], None).may_store());
}

#[test]
fn forgetting_voids_only_the_fetches_that_needed_the_purges() {
    let gate = confirmed_gate();
    let (tagged, untagged) = (gate.begin_fetch(at(1), [URL]), gate.begin_fetch(at(1), [URL]));
    gate.apply([Purge::new(TAG, false)], at(2));
    gate.apply(unrelated(1_000_000), at(2));
    let later = gate.begin_fetch(at(3), [URL]);
    gate.apply(unrelated(1_000_000), at(4));
    assert!(gate.usage().recent_bytes <= MAX_RECENT_BYTES);
    assert!(!tagged.finish([TAG], None).may_store());
    assert!(untagged.finish([], None).may_store());
    assert!(later.finish([TAG], None).may_store());
    assert_eq!(gate.usage().recent_bytes, 0);
}

#[test]
fn a_purge_that_races_with_a_reply_is_never_missed() {
    let (gate, barrier) = (confirmed_gate(), Barrier::new(2));
    let rounds = 1..5_000;
    let mut missed = 0;
    std::thread::scope(|scope| {
        scope.spawn(|| {
            for round in rounds.clone() {
                barrier.wait();
                gate.apply([Purge::new(TAG, false)], at(round));
                barrier.wait();
            }
        });
        for round in rounds.clone() {
            let fetch = gate.begin_fetch(at(round), [URL]);
            barrier.wait();
            let stamp = fetch.finish(unrelated(round % 200).map(Purge::fingerprint).chain([TAG]), None);
            barrier.wait();
            missed += u32::from(stamp.may_store());
        }
    });
    assert_eq!(missed, 0);
}

#[test]
fn a_304_answers_a_late_soft_purge_but_not_a_late_hard_one() {
    let gate = confirmed_gate();
    let mut stamp = gate.begin_fetch(at(2), [URL]).finish([TAG], None);
    for began in [at(4), at(5)] {
        stamp = gate.begin_fetch(began, [URL]).finish([TAG], Some(&stamp));
    }
    gate.apply([Purge::new(TAG, false)], at(1));
    gate.apply([Purge::new(TAG, true)], at(3));
    assert_eq!(stamp.check(at(6)), Verdict::Serve);
    gate.apply([Purge::new(TAG, false)], at(3));
    assert_eq!(stamp.check(at(6)), Verdict::Refetch);
}

#[test]
fn a_lower_bound_counts_at_once_for_old_and_new_copies_and_spares_the_rest() {
    let gate = confirmed_gate();
    let copy = |keys: &[Fingerprint]| gate.begin_fetch(at(1), keys.iter().copied()).finish([], None);
    let (old, bystander) = (copy(&[URL, TAG]), copy(&[URL]));
    gate.set_bound(TAG, Duration::from_secs(2), at(2));
    for stamp in [old, copy(&[TAG])] {
        assert_eq!(stamp.check(at(1_280)), Verdict::Serve);
        assert_eq!(stamp.check(at(2_000)), Verdict::Revalidate(Doubt::Unconfirmed));
    }
    assert_eq!(bystander.check(at(7_000)), Verdict::Serve);
    gate.confirm(at(3_000));
    assert_eq!(copy(&[TAG]).check(at(4_280)), Verdict::Serve);
    assert_eq!(copy(&[TAG]).check(at(5_000)), Verdict::Revalidate(Doubt::Unconfirmed));
}

#[test]
fn a_higher_bound_does_not_lengthen_a_confirmation_from_before_it() {
    let gate = confirmed_gate();
    let stamp = gate.begin_fetch(at(1), [URL]).finish([], None);
    for (bound_s, set_at, served_for) in [(5, 1_000, 3_480), (10, 20_000, 7_130)] {
        gate.set_bound(URL, Duration::from_secs(bound_s), at(set_at));
        gate.confirm(at(set_at));
        assert_eq!(stamp.check(at(set_at + 2_000)), Verdict::Revalidate(Doubt::Unconfirmed));
        gate.confirm(at(set_at + 1));
        assert_eq!(stamp.check(at(set_at + served_for)), Verdict::Serve);
        assert_ne!(stamp.check(at(set_at + 1 + 1_000 * bound_s)), Verdict::Serve);
    }
    drop(stamp);
    assert_eq!(gate.usage().indexed_keys, 0);
}

#[test]
fn a_reader_past_its_publishers_bound_gets_no_earlier_fetch() {
    let gate = confirmed_gate();
    gate.set_bound(URL, Duration::from_secs(2), at(0));
    let (bounded, other) = (gate.begin_fetch(at(1), [URL]), gate.begin_fetch(at(1), [TAG]));
    let mut late = gate.reader(at(2_000));
    assert!(gate.reader(at(1_000)).may_join(&bounded) && late.may_join(&other));
    assert!(!late.may_join(&bounded));
    assert_eq!(late.offer(&bounded.finish([], None)), Delivery::FetchAgain);
}

#[test]
fn a_sweep_drops_earlier_copies_and_fetches_and_no_304_saves_one() {
    let gate = confirmed_gate();
    let (copy, fetch) = (gate.begin_fetch(at(1), [URL]).finish([], None), gate.begin_fetch(at(2), [TAG]));
    gate.apply([Purge::SWEEP], at(3));
    let [renewed, later] = [Some(&copy), None].map(|old| gate.begin_fetch(at(4), [URL]).finish([], old));
    let verdicts = [copy, fetch.finish([], None), renewed].map(|stamp| stamp.check(at(5)));
    assert_eq!((verdicts, later.check(at(5))), ([Verdict::Refetch; 3], Verdict::Serve));
}

#[test]
fn a_soft_purge_keeps_a_shields_body_that_has_answered_an_earlier_hard_one() {
    let gate = confirmed_gate();
    let fetch = gate.begin_fetch(at(30), [URL]);
    gate.apply([Purge::new(URL, false)], at(20));
    let mut copy = fetch.finish([], None);
    copy.mark_second_hand(Duration::from_millis(15));
    assert_eq!(copy.check(at(40)), Verdict::Serve);
    gate.apply([Purge::new(URL, true)], at(50));
    assert_eq!(copy.check(at(60)), Verdict::Revalidate(Doubt::SoftPurged));
}
