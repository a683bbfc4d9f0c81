use std::time::Duration;

use larkspur_gate::validators::Trust;
use larkspur_tier::{
    Assembly, Demand, Holdings, Label, Life, Member, Partition, Provenance, Refusal, Rules, Run, Source,
    Spellings, Standing, TierKeys,
};
use larkspur_types::{Fingerprint, Time};

const STREAM: Source = Source::Stream(2);

fn member(id: u64) -> Member {
    Member { keys: TierKeys::new([7]), id }
}

fn true_frame(position: u64) -> Run {
    Run { position, link: [position as u8; _], length: 0 }
}

fn false_frame(position: u64) -> Run {
    Run { link: [u8::MAX - position as u8; _], ..true_frame(position) }
}

/// Each span `above` is given by the position before it and its last.
fn holding(proven: u64, above: &[(u64, u64)]) -> Holdings {
    let run =
        |&(after, through): &(u64, u64)| Run { length: (through - after) as u32, ..true_frame(through) };
    let holdings = Holdings::default();
    holdings.hold(STREAM, proven, [].into_iter(), above.iter().map(run).chain([true_frame(proven)]));
    holdings.settle();
    holdings
}

/// The frames are newest first, and none is proven.
fn doubting(proven: u64, chain: &[Run]) -> Holdings {
    let holdings = holding(proven, &[]);
    holdings.hold(STREAM, proven, chain.iter().copied(), [chain[0]].into_iter());
    holdings
}

fn demand(child: &Holdings) -> Demand {
    member(2)
        .admit(
            member(1).demand(child, Time::from_nanos(50), &[], Spellings::default).to_text().as_bytes(),
            Time::ZERO,
        )
        .unwrap()
}

#[test]
fn a_purge_applied_above_a_gap_is_demanded() {
    let asked = demand(&holding(5, &[(7, 8)]));
    assert!(!asked.is_met_by(&holding(7, &[])));
    assert!(!asked.is_met_by(&holding(5, &[(8, 9)])));
    assert!(asked.is_met_by(&holding(8, &[])));
}

#[test]
fn a_gap_that_both_have_does_not_shut_the_shield_until_the_child_begins_to_fill_it() {
    let (child, shield) = (holding(5, &[(7, 8)]), holding(5, &[(7, 8)]));
    assert!(demand(&child).is_met_by(&shield));
    child.expect(STREAM, [true_frame(8)].into_iter());
    assert!(!demand(&child).is_met_by(&shield));
}

#[test]
fn a_shield_that_lacks_the_start_of_a_run_above_the_gap_does_not_meet_the_demand() {
    assert!(!demand(&holding(5, &[(6, 8)])).is_met_by(&holding(5, &[(7, 8)])));
    assert!(demand(&holding(5, &[(7, 8)])).is_met_by(&holding(5, &[(6, 8)])));
}

#[test]
fn a_false_frame_at_the_shield_does_not_stand_for_the_childs_true_one() {
    let asked = demand(&doubting(5, &[true_frame(6)]));
    assert!(!asked.is_met_by(&doubting(5, &[false_frame(7), false_frame(6)])));
    assert!(asked.is_met_by(&doubting(5, &[true_frame(7), true_frame(6)])));
}

#[test]
fn what_is_being_applied_counts_for_the_child_and_not_for_the_shield() {
    for source in [STREAM, Source::Table] {
        let (child, shield) = (holding(5, &[]), holding(5, &[]));
        child.expect_through(source, 6);
        shield.expect_through(source, 6);
        assert!(!demand(&child).is_met_by(&shield));
        shield.hold_through(source, 6);
        assert!(demand(&child).is_met_by(&shield));
    }
}

#[test]
fn a_purge_that_a_demand_left_out_is_dated_no_earlier_than_that_fetch() {
    let child = holding(5, &[]);
    assert_eq!(child.date_floor(), Time::ZERO);
    demand(&child);
    assert_eq!(child.date_floor(), Time::from_nanos(50));
}

#[test]
fn no_copy_of_a_shields_serves_a_child_that_cannot_name_its_purges() {
    let (child, shield) = (holding(5, &[]), holding(9, &[]));
    child.hold_through(Source::Table, 2);
    child.unsettle();
    let sent = |has_copy| {
        member(1).demand(&child, Time::ZERO, &[], || Spellings { has_copy, ..Spellings::default() })
    };
    assert!(!demand(&child).is_met_by(&shield), "its table is older");
    shield.hold_through(Source::Table, 2);
    assert!(demand(&child).is_met_by(&shield) && demand(&child).refuses_copies());
    assert_eq!(sent(true).standing(&shield, true, Duration::ZERO), Standing::Refused(Refusal::Behind));

    let assembled = |is_own| Label::Assembled(Assembly { is_own, ..Assembly::default() });
    let is_taken = |label| sent(false).read_label(sent(false).label_text(&label).as_bytes()).is_some();
    assert_eq!([assembled(true), assembled(false), Label::Unknown].map(is_taken), [true, false, false]);
    let known = |is_own| {
        let (age, trust) = (Duration::ZERO, Trust::Strong);
        Label::Known(Provenance {
            keys: Vec::new(),
            age,
            trust,
            is_own,
            is_template: false,
            life: Life::default(),
        })
    };
    assert_eq!([known(true), known(false)].map(is_taken), [true, false]);
}

#[test]
fn a_shield_waits_only_a_moment_and_only_while_it_is_confirmed() {
    let (asked, shield) = (demand(&holding(6, &[])), holding(5, &[]));
    let refused = Standing::Refused(Refusal::Behind);
    assert_eq!(asked.standing(&shield, true, Duration::ZERO), Standing::Waiting);
    assert_eq!(asked.standing(&shield, true, Duration::from_secs(1)), refused);
    assert_eq!(asked.standing(&shield, false, Duration::ZERO), refused);
}

#[test]
fn only_another_cache_of_the_same_network_is_admitted() {
    let spellings = || Spellings {
        keys: vec![Fingerprint::from_hash(2)],
        clean_for: Duration::MAX,
        partition: Partition::by_digest(3),
        refuses_copies: true,
        rules: Rules::UNNAMED,
        needs_lifetime: true,
        takes_esi: true,
        wants_esi: true,
        fetches_fragments: true,
        wants_ssi: true,
        goes_by_age: true,
        has_copy: false,
    };
    let text = member(1).demand(&holding(5, &[]), Time::ZERO, &[], spellings).to_text();
    let got = member(2).admit(text.as_bytes(), Time::ZERO).unwrap();
    assert_eq!((got.keys(), got.partition()), (&spellings().keys[..], spellings().partition));
    assert_eq!((got.rules(), got.needs_lifetime(), got.takes_esi()), (Rules::UNNAMED, true, true));
    let refusal = |shield: Member, text: &[u8]| shield.admit(text, Time::ZERO).err();
    assert_eq!(refusal(member(1), text.as_bytes()), Some(Refusal::Loop));
    let stranger = Member { keys: TierKeys::new([8]), id: 2 };
    assert_eq!(refusal(stranger, text.as_bytes()), Some(Refusal::Unsigned));
    for place in 0..text.len() {
        let mut changed = text.clone().into_bytes();
        changed[place] = if changed[place] == b'A' { b'Q' } else { b'A' };
        assert_eq!(refusal(member(2), &changed), Some(Refusal::Unsigned));
        assert_eq!(refusal(member(2), &text.as_bytes()[..place]), Some(Refusal::Unsigned));
    }
}

#[test]
fn a_label_answers_only_its_own_demand() {
    let (earlier, later) = (demand(&holding(5, &[])), demand(&holding(6, &[])));
    let label = earlier.label_text(&Label::Unknown);
    assert_eq!(earlier.read_label(label.as_bytes()), Some(Label::Unknown));
    assert_eq!(later.read_label(label.as_bytes()), None);
    assert_eq!(later.read_label(b""), None);
}

#[test]
fn a_child_asks_again_only_for_a_composed_page_and_only_once() {
    for (is_composed, refuses_copies) in [(false, false), (true, false), (true, true)] {
        let spellings = || Spellings { refuses_copies, ..Spellings::default() };
        let sent = member(1).demand(&holding(5, &[]), Time::ZERO, &[], spellings);
        let received = member(2).admit(sent.to_text().as_bytes(), Time::ZERO).unwrap();
        assert_eq!((received.refuses_copies(), received.partition()), (refuses_copies, Partition::NONE));
        let label = Label::Assembled(Assembly { is_composed, ..Assembly::default() });
        let label = sent.read_label(received.label_text(&label).as_bytes()).unwrap();
        assert!(label.is_shared());
        assert_eq!(sent.may_ask_again(&label), is_composed && !refuses_copies);
    }
}

#[test]
fn a_shield_meets_no_demand_from_another_network() {
    let hold = |holdings: &Holdings, network, proven| {
        holdings.enter(network);
        holdings.hold_through(Source::Table, 1);
        holdings.hold_through(STREAM, proven);
        holdings.settle();
    };
    let (child, shield) = (Holdings::default(), Holdings::default());
    for (childs, shields) in [(7, 0), (0, 7), (8, 7), (8, 8)] {
        hold(&child, childs, 5);
        hold(&shield, shields, 9);
        assert_eq!(demand(&child).is_met_by(&shield), childs == shields, "{childs} and {shields}");
    }
    hold(&child, 9, 5);
    shield.enter(9);
    shield.hold_through(Source::Table, 1);
    assert!(!demand(&child).is_met_by(&shield), "it has kept its positions");
}

#[test]
fn a_label_keeps_what_is_left_of_a_copys_life() {
    let demand = demand(&holding(5, &[]));
    let sent = |(age_s, lifetime_s)| {
        let (age, trust, life) = (Duration::ZERO, Trust::Strong, Life { age_s, lifetime_s });
        let copy = Provenance { keys: Vec::new(), age, trust, is_own: true, is_template: true, life };
        let label = demand.read_label(demand.label_text(&Label::Known(copy.clone())).as_bytes());
        let Some(Label::Known(read)) = label else { panic!("{label:?}") };
        assert_eq!(Provenance { life, ..read.clone() }, copy);
        (read.life.age_s, read.life.lifetime_s)
    };
    assert_eq!([(0, 0), (7, 2), (1, 31_536_000)].map(sent), [(0, 0), (7, 2), (1, 31_536_000)]);
    let (age_s, lifetime_s) = sent((u32::MAX - 9, u32::MAX));
    assert_eq!((lifetime_s - age_s, sent((u32::MAX, 60)).1), (9, 1));
}
