use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::time::Duration;

use base64::Engine;
use base64::prelude::BASE64_URL_SAFE_NO_PAD as BASE64;
use larkspur_gate::validators::Trust;
use larkspur_tier::{
    AppliedSet, BadLabel, CopyProvenance, CopyTerms, Demand, DemandStatus, FrameChain, HeldStream,
    ShieldAddress, ShieldLabel, TierKeys,
};
use larkspur_types::{Fingerprint, Time};

const STREAM: HeldStream = HeldStream::Stream(2);

const SHIELD: SocketAddr = SocketAddr::new(IpAddr::V4(Ipv4Addr::new(192, 0, 2, 1)), 80);
const KEYS: TierKeys = TierKeys([7; 3]);

fn true_frame(position: u64) -> FrameChain {
    FrameChain { position, link: [position as u8; _], length: 0 }
}

fn false_frame(position: u64) -> FrameChain {
    FrameChain { link: [u8::MAX - position as u8; _], ..true_frame(position) }
}

/// Each span `above` is given by the position before it and its last.
fn holding(proven: u64, above: &[(u64, u64)]) -> AppliedSet {
    let run = |&(after, through): &(u64, u64)| FrameChain {
        length: (through - after) as u32,
        ..true_frame(through)
    };
    let applied_set = AppliedSet::default();
    applied_set.hold(STREAM, proven, [].into_iter(), above.iter().map(run).chain([true_frame(proven)]));
    applied_set.settle();
    applied_set
}

/// The frames are newest first, and none is proven.
fn doubting(proven: u64, chain: &[FrameChain]) -> AppliedSet {
    let applied_set = holding(proven, &[]);
    applied_set.hold(STREAM, proven, chain.iter().copied(), [chain[0]].into_iter());
    applied_set
}

fn demand(child: &AppliedSet) -> Demand {
    let text = KEYS.demand(child, Time::from_nanos(50), CopyTerms::default).to_text();
    KEYS.admit(text.as_bytes(), Time::ZERO).unwrap()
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
    for source in [STREAM, HeldStream::Table] {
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
fn no_shield_serves_a_child_that_cannot_name_its_purges() {
    let (child, shield) = (holding(5, &[]), holding(9, &[]));
    child.unsettle();
    assert!(!demand(&child).can_be_met());
    assert_eq!(demand(&child).progress(&shield, true, Time::ZERO), DemandStatus::Behind);
}

#[test]
fn a_shield_waits_only_a_moment_and_only_while_it_is_confirmed() {
    let (asked, shield) = (demand(&holding(6, &[])), holding(5, &[]));
    assert_eq!(asked.progress(&shield, true, Time::ZERO), DemandStatus::Waiting);
    assert_eq!(asked.progress(&shield, true, Time::ZERO + Duration::from_secs(1)), DemandStatus::Behind);
    assert_eq!(asked.progress(&shield, false, Time::ZERO), DemandStatus::Behind);
}

#[test]
fn only_a_whole_demand_from_the_same_network_is_admitted() {
    let terms = || CopyTerms {
        cache_key: 3,
        owners: vec![Fingerprint::from_hash(8)],
        backends: vec![Fingerprint::from_hash(6)],
        keys: vec![Fingerprint::from_hash(2), Fingerprint::from_hash(4)],
        clean_for: Duration::from_secs(5),
        max_age: Some(Duration::ZERO),
        is_http_10: true,
        accepted_headers: Some(0),
    };
    let text = KEYS.demand(&holding(5, &[]), Time::ZERO, terms).to_text();
    assert_eq!(KEYS.admit(text.as_bytes(), Time::ZERO).unwrap().terms(), &terms());
    assert!(TierKeys::new([8]).admit(text.as_bytes(), Time::ZERO).is_none());
    for place in 0..text.len() {
        let mut changed = text.clone().into_bytes();
        changed[place] = if changed[place] == b'A' { b'Q' } else { b'A' };
        assert!(KEYS.admit(&changed, Time::ZERO).is_none());
        assert!(KEYS.admit(&text.as_bytes()[..place], Time::ZERO).is_none());
    }
}

#[test]
fn a_label_answers_only_its_own_demand() {
    let child = holding(5, &[]);
    let [earlier, later] =
        [1, 2].map(|began| KEYS.demand(&child, Time::from_nanos(began), CopyTerms::default));
    let (body_age, held) = (Duration::from_secs(9), Duration::from_millis(1500));
    let copy = CopyProvenance {
        keys: vec![Fingerprint::from_hash(2)],
        body_age,
        held,
        trust: Trust::Weak,
        headers: 7,
    };
    for label in [ShieldLabel::Own, ShieldLabel::Shared(copy)] {
        let text = label.to_text(&earlier, &[SHIELD]);
        assert_eq!(ShieldLabel::parse(text.as_bytes(), &earlier, SHIELD), Ok(label));
        assert_eq!(ShieldLabel::parse(text.as_bytes(), &later, SHIELD), Err(BadLabel::Unsigned));
    }
    assert_eq!(ShieldLabel::parse(b"", &later, SHIELD), Err(BadLabel::Unsigned));
}

#[test]
fn a_label_counts_only_from_an_address_of_the_shield_that_made_it() {
    let demand = KEYS.demand(&holding(5, &[]), Time::ZERO, CopyTerms::default);
    let called_at =
        ["[::ffff:192.0.2.1]:80", "[fe80::1%3]:443"].map(|text| ShieldAddress::parse(text).unwrap());
    let label = ShieldLabel::Own.to_text(&demand, &called_at);
    let from =
        |called: &str| ShieldLabel::parse(label.as_bytes(), &demand, ShieldAddress::parse(called).unwrap());
    for called in ["192.0.2.1:80", "[fe80::1%7]:443"] {
        assert_eq!(from(called), Ok(ShieldLabel::Own), "{called}");
    }
    for called in ["192.0.2.2:80", "192.0.2.1:443"] {
        assert_eq!(from(called), Err(BadLabel::FromElsewhere), "{called}");
    }
}

#[test]
fn no_part_of_a_demand_is_a_label_and_no_label_can_be_altered() {
    let sent = KEYS.demand(&holding(5, &[]), Time::ZERO, CopyTerms::default);
    let text = BASE64.decode(sent.to_text()).unwrap();
    let parse = |bytes: &[u8]| ShieldLabel::parse(BASE64.encode(bytes).as_bytes(), &sent, SHIELD).ok();
    assert!((0..=text.len()).all(|length| parse(&text[..length]).is_none()));

    // This shield has gone on to another key, and still accepts the child's.
    let received = TierKeys::new([8, KEYS.0[0]]).admit(sent.to_text().as_bytes(), Time::ZERO).unwrap();
    let (body_age, held) = (Duration::ZERO, Duration::ZERO);
    let copy = CopyProvenance { keys: vec![], body_age, held, trust: Trust::Weak, headers: 7 };
    let label = BASE64.decode(ShieldLabel::Shared(copy).to_text(&received, &[SHIELD])).unwrap();
    assert!(parse(&label).is_some());
    for place in 0..label.len() {
        let mut changed = label.clone();
        changed[place] ^= 1;
        assert_eq!((parse(&changed), parse(&label[..place])), (None, None));
    }
}

#[test]
fn a_shield_meets_no_demand_from_another_network() {
    let hold = |applied_set: &AppliedSet, network, proven| {
        applied_set.enter(network);
        applied_set.hold_through(HeldStream::Table, 1);
        applied_set.hold_through(STREAM, proven);
        applied_set.settle();
    };
    let (child, shield) = (AppliedSet::default(), AppliedSet::default());
    for (childs, shields) in [(7, 0), (0, 7), (8, 7), (8, 8)] {
        hold(&child, childs, 5);
        hold(&shield, shields, 9);
        assert_eq!(demand(&child).is_met_by(&shield), childs == shields, "{childs} and {shields}");
    }
    hold(&child, 9, 5);
    shield.enter(9);
    shield.hold_through(HeldStream::Table, 1);
    assert!(!demand(&child).is_met_by(&shield), "it has kept its positions");
}

#[test]
fn on_other_branches_only_the_very_frame_meets_a_demand() {
    let child = holding(5, &[]);
    child.set_branches(3);
    let (level, ahead) = (holding(5, &[]), holding(9, &[]));
    assert!(demand(&child).is_met_by(&level) && !demand(&child).is_met_by(&ahead));
    ahead.set_branches(3);
    assert!(demand(&child).is_met_by(&ahead));

    child.expect(STREAM, [true_frame(5).by_link_alone()].into_iter());
    assert!(demand(&child).is_met_by(&level) && !demand(&child).is_met_by(&ahead));
}
