use std::time::Instant;

use larkspur_publishers::{Fields, Operation, Publishers};
use proptest::prelude::*;

use crate::{Network, add_token, publisher, revoke, set, set_bound, set_hosts};

#[test]
fn a_host_that_changes_hands_never_gets_an_old_generation_back() {
    let mut network = Network::with(&["a", "b"]);
    let origin = |url: &str| set("a", Fields { origin: url.parse().ok(), ..Fields::default() });
    for (operations, generation) in [
        (vec![set_hosts("b", &["b.example", "a.example"]), set_hosts("a", &["x.example"])], 2),
        (vec![set_hosts("a", &["a.example"]), set_hosts("b", &["b.example"])], 3),
        (vec![origin("http://new.example")], 4),
        (vec![origin("http://origin.example")], 5),
        (vec![add_token("a", "new"), set_bound("a", 2), set_hosts("a", &["y.example", "a.example"])], 5),
    ] {
        network.run(&operations).unwrap();
        assert_eq!(network.edge.by_host("a.example").unwrap().generation, generation);
        assert_eq!(network.edge.by_host("b.example").unwrap().generation, 1);
    }
}

#[test]
fn a_host_that_falls_back_to_a_wildcard_never_gets_an_old_generation_back() {
    let mut network = Network::with(&["a", "b"]);
    for (operation, owner, generation) in [
        (set_hosts("a", &["*.shop.example"]), "a", 2),
        (set_hosts("b", &["x.eu.shop.example"]), "b", 3),
        (set_hosts("b", &["*.eu.shop.example"]), "b", 4),
        (set_hosts("b", &["*.eu.shop.example", "y.shop.example"]), "b", 4),
        (Operation::Remove { id: "b".into() }, "a", 6),
    ] {
        let old = network.edge.clone();
        network.run(&[operation]).unwrap();
        let restored = Publishers::from_snapshot(9, &network.intake.snapshot().public, &[]).unwrap();
        for table in [&network.edge, &restored] {
            let site = table.by_host("x.eu.shop.example").unwrap();
            assert_eq!((&*site.publisher.id, site.generation), (owner, generation));
            assert!(table.entry(owner).unwrap().since >= generation && !table.rewinds(&old));
            assert!(table.by_host("shop.example").is_none() && table.by_host("myshop.example").is_none());
        }
    }
}

#[test]
fn a_publisher_is_rerouted_only_when_one_of_its_hosts_has_had_another_origin() {
    let mut network = Network::with(&["a", "b", "c"]);
    let origin = |id, url: &str| set(id, Fields { origin: url.parse().ok(), ..Fields::default() });
    for (operation, versions) in [
        (set_hosts("a", &["a.example", "x.shop.example", "y.example"]), [0, 0, 0]),
        (origin("b", "http://new.example"), [0, 3, 0]),
        (set_hosts("b", &["b.example", "unused.example"]), [0, 3, 0]),
        (set_hosts("a", &["a.example"]), [0, 3, 0]),
        (set_hosts("c", &["y.example"]), [0, 3, 0]),
        (set_hosts("b", &["*.shop.example"]), [0, 7, 0]),
        (set_hosts("a", &["z.shop.example"]), [8, 7, 0]),
        (Operation::Remove { id: "a".into() }, [8, 9, 0]),
    ] {
        network.run(&[operation]).unwrap();
        network.reload();
        assert_eq!(["a", "b", "c"].map(|id| network.intake.rerouted_at(id)), versions);
    }
}

#[test]
fn a_change_of_origin_follows_its_host_to_another_publisher() {
    for is_in_two_steps in [false, true] {
        let mut network = Network::with(&["a", "b"]);
        let moved = |id| set(id, Fields { origin: "http://new.example".parse().ok(), ..Fields::default() });
        network.run(&[moved("b")]).unwrap();
        network.run(&[moved("a")]).unwrap();
        let steps = [set_hosts("a", &["other.example"]), set_hosts("b", &["a.example"])];
        steps.chunks(if is_in_two_steps { 1 } else { 2 }).for_each(|step| network.run(step).unwrap());
        assert_eq!(["a", "b"].map(|id| network.intake.rerouted_at(id)), [3, 3]);
    }
}

#[test]
fn a_host_that_was_under_a_wildcard_is_rerouted_when_it_is_listed_again() {
    let mut network = Network::with(&["a", "b"]);
    network.run(&[set_hosts("a", &["*.shop.example"])]).unwrap();
    network
        .run(&[set("b", Fields { origin: "http://new.example".parse().ok(), ..Fields::default() })])
        .unwrap();
    network.run(&[set_hosts("a", &["a.example"])]).unwrap();
    network.run(&[set_hosts("b", &["news.shop.example"])]).unwrap();
    assert_eq!(network.intake.rerouted_at("b"), 5);
}

#[test]
fn terms_date_from_the_last_change_of_hosts_origin_or_bound() {
    let mut network = Network::with(&["a"]);
    for (operation, dates) in [
        (add_token("a", "new"), (1, 0)),
        (set_bound("a", 2), (3, 3)),
        (set_hosts("a", &["x.example"]), (4, 3)),
        (revoke("new"), (4, 3)),
        (set_bound("a", 10), (6, 6)),
    ] {
        network.run(&[operation]).unwrap();
        let entry = network.edge.entry("a").unwrap();
        assert_eq!((entry.since, entry.bound_since), dates);
    }
}

#[test]
fn a_bound_that_changed_and_changed_back_is_noticed() {
    let mut network = Network::with(&["a", "b", "c"]);
    network.run(&[set_bound("c", 3)]).unwrap();
    let old = network.edge.clone();
    network.run(&[set_bound("a", 2), set_hosts("b", &["x.example"])]).unwrap();
    network.run(&[set_bound("a", 10), Operation::Remove { id: "c".into() }]).unwrap();
    let changed: Vec<_> =
        network.edge.bounds_since(&old).iter().map(|(id, new)| (*id, new.is_some())).collect();
    assert_eq!(changed, [("a", true), ("c", false)]);
}

#[test]
fn only_a_table_from_the_past_rewinds() {
    let mut network = Network::with(&["a", "b"]);
    let first = network.edge.clone();
    network.run(&[set_hosts("a", &["x.example"])]).unwrap();
    let second = network.edge.clone();
    network.run(&[set_hosts("b", &["a.example", "b.example"])]).unwrap();
    assert!(!second.rewinds(&first) && !network.edge.rewinds(&first));
    assert!(first.rewinds(&second) && first.rewinds(&network.edge));
}

#[test]
fn a_refused_operation_names_its_cause_and_takes_the_others_with_it() {
    let mut network = Network::with(&["a", "b"]);
    network.run(&[revoke("b")]).unwrap();
    for (operation, cause) in [
        (Operation::Add(publisher("a")), "already a publisher a"),
        (set_hosts("b", &["A.example"]), "a.example already belongs to a"),
        (set_hosts("b", &[]), "at least one host"),
        (set_bound("b", 1), "from 2 to 10"),
        (set_bound("b", 11), "from 2 to 10"),
        (Operation::Remove { id: "z".into() }, "no publisher \"z\""),
        (add_token("b", "a"), "already belongs to a"),
        (add_token("a", "b"), "has been revoked"),
        (revoke("unknown"), "no publisher has that token"),
    ] {
        let error = network.run(&[Operation::Add(publisher("c")), operation]).unwrap_err();
        assert!(error.contains(cause), "{error}");
    }
    assert!(network.intake.plan(1, &[revoke("b"), set_bound("a", 10)]).unwrap().updates().is_empty());
}

#[test]
fn a_replacement_leaves_revoked_tokens_out() {
    let mut network = Network::with(&["a", "b"]);
    let old = network.intake.clone();
    network.run(&[Operation::Remove { id: "b".into() }]).unwrap();
    network.commit(&network.intake.plan_replacement(1, &old).unwrap());
    assert!(network.intake.by_id("b").is_some() && network.intake.by_token(b"b").is_none());
}

#[test]
fn one_change_to_a_large_table_is_small_and_leaves_the_old_version_to_its_readers() {
    let ids: Vec<_> = (0..20_000).map(|number| format!("p{number}")).collect();
    let mut network = Network::with(&ids.iter().map(String::as_str).collect::<Vec<_>>());
    let old = network.intake.clone();
    let change = old.plan(1, &[revoke("p77")]).unwrap();
    assert!(
        change.encode().public.len() + change.encode().secret.len()
            < 100 + size_of::<larkspur_publishers::TokenHash>()
    );
    network.commit(&change);
    assert!(old.by_token(b"p77").is_some() && network.intake.by_token(b"p77").is_none());
    assert_eq!(network.intake.updates_since(&old), change.updates());
}

pub fn operation() -> impl Strategy<Value = Operation> {
    (0..6, "[a-d]", "[a-h]", 2..=10u32).prop_map(|(kind, id, other, seconds)| match kind {
        0 => Operation::Add(larkspur_publishers::Publisher { tokens: Vec::new(), ..publisher(&id) }),
        1 => Operation::Remove { id },
        2 => set_hosts(&id, &[&format!("{other}.example")]),
        3 => set_bound(&id, seconds),
        4 => add_token(&id, &other),
        _ => revoke(&other),
    })
}

proptest! {
    #[test]
    fn snapshots_and_changes_lead_to_the_same_table(
        batches in prop::collection::vec(prop::collection::vec(operation(), 1..3), 1..40),
    ) {
        let (mut direct, mut restored) = (Network::with(&["a", "b"]), Network::with(&["a", "b"]));
        let mut past = vec![direct.intake.clone()];
        for operations in batches {
            let (version, snapshot) = (restored.intake.version(), restored.intake.snapshot());
            restored.intake = Publishers::from_snapshot(version, &snapshot.public, &snapshot.secret).unwrap();
            restored.edge = Publishers::from_snapshot(version, &restored.edge.snapshot().public, &[]).unwrap();
            prop_assert_eq!(direct.run(&operations), restored.run(&operations));
            prop_assert_eq!(direct.intake.snapshot(), restored.intake.snapshot());
            prop_assert_eq!(direct.intake.snapshot().public, restored.edge.snapshot().public);
            prop_assert!(direct.edge.snapshot().secret.is_empty());
            prop_assert!(direct.edge.iter().all(|publisher| publisher.tokens.is_empty()));
            prop_assert!(restored.edge.revoked_tokens().is_empty());
            past.push(direct.intake.clone());
        }
        for old in past {
            for token in old.iter().flat_map(|publisher| &publisher.tokens).map(|token| &token.hash) {
                prop_assert_ne!(restored.intake.is_revoked(token), restored.intake.by_token_hash(token).is_some());
            }
        }
    }
}

/// A start replays up to a thousand changes.
#[test]
fn a_change_of_hosts_does_not_look_up_every_host_that_was_ever_dropped() {
    let mut network = Network::with(&["a", "b"]);
    let dropped = Vec::from_iter((0..20_000).map(|number| format!("site-{number}.shop.example")));
    network.run(&[set_hosts("a", &Vec::from_iter(dropped.iter().map(String::as_str)))]).unwrap();
    network.run(&[set_hosts("a", &["a.example"])]).unwrap();
    let table = &network.intake;
    let change = table.plan(network.request(), &[set_hosts("b", &["new.example"])]).unwrap();
    // The quickest of many runs is the same on a busy machine.
    let least = |work: &dyn Fn()| {
        let timed = |_| Some(Instant::now()).inspect(|_| work()).unwrap().elapsed();
        (0..100).map(timed).min().unwrap()
    };
    let changing = least(&|| drop(table.after(table.version() + 1, &change).unwrap()));
    let looking_up = least(&|| assert!(dropped.iter().all(|host| table.by_host(host).is_none())));
    assert!(changing * 3 < looking_up, "{changing:?} against {looking_up:?}");
}

#[test]
#[should_panic(expected = "a bystander's copies are dropped")]
fn known_issue_a_host_that_falls_to_a_wildcard_drops_every_copy_under_that() {
    let mut network = Network::with(&["a", "b"]);
    network.run(&[set_hosts("a", &["*.shop.example"]), set_hosts("b", &["b.shop.example"])]).unwrap();
    let generation = |table: &Publishers| table.by_host("other.shop.example").unwrap().generation;
    let before = generation(&network.edge);
    network.run(&[set_hosts("b", &["b.example"])]).unwrap();
    assert_eq!(generation(&network.edge), before, "a bystander's copies are dropped");
}

/// A server of 0.5.0 goes by the wildcard's generation alone, and may have the host's copies from the wildcard's last turn.
#[test]
fn a_snapshot_renews_the_wildcard_that_a_host_has_fallen_back_to() {
    let mut network = Network::with(&["a", "b"]);
    network.run(&[set_hosts("a", &["*.shop.example"])]).unwrap();
    let first_turn = network.intake.version();
    ["b.shop.example", "b.example"].into_iter().for_each(|it| network.run(&[set_hosts("b", &[it])]).unwrap());
    network.reload();
    assert!(network.intake.listed("*.shop.example").unwrap().generation > first_turn);
}
