//! A file is taken whole against a known version, or refused.

use larkspur_publishers::{Operation, Publishers, PublishersFile, TokenHash};
use proptest::prelude::*;

use crate::changes::operation;
use crate::{Network, add_token, edited, publisher, remove, revoke, set_bound};

/// Takes a token out of its line, and adds no line that revokes it.
fn without_token(file: &PublishersFile, token: &str) -> PublishersFile {
    let hash = serde_json::to_string(&TokenHash::of(token.as_bytes())).unwrap();
    let text = file.to_text().replace(&format!(",{hash}"), "").replace(&hash, "");
    PublishersFile::parse(text.as_bytes()).unwrap()
}

#[track_caller]
fn assert_refused(network: &mut Network, file: &PublishersFile, words: &[&str]) {
    let error = network.push(file, false).unwrap_err();
    assert!(words.iter().all(|word| error.contains(word)), "{error}");
}

#[test]
fn an_edit_of_the_present_version_is_taken_whole_and_once() {
    let mut network = Network::with(&["a", "b"]);
    let file = without_token(&edited(&network.pull(), remove("b")), "a");
    // A new intake raises the version, and changes no publisher.
    network.intake.apply(2, &[], &[]).unwrap();
    for _ in 0..2 {
        network.push(&file, false).unwrap();
        assert_eq!((network.intake.version(), network.intake.digest()), (3, file.publishers.digest()));
    }
    assert!(network.intake.is_revoked(&TokenHash::of(b"a")));
    assert_eq!(network.intake.version_made_by_file(file.fingerprint()), Some(3));
}

#[test]
fn an_edit_that_takes_out_a_token_which_another_copy_added_is_refused_and_names_it() {
    let mut network = Network::with(&["a"]);
    let with_token = edited(&network.pull(), add_token("a", "leaked"));
    network.push(&with_token, false).unwrap();
    let (file, id) = (without_token(&with_token, "leaked"), TokenHash::of(b"leaked").id());
    assert_refused(&mut network, &file, &["from version 1", "STILL WORK", &format!("{id} of a")]);
    network.push(&file, true).unwrap();
    assert!(network.intake.is_revoked(&TokenHash::of(b"leaked")));
}

#[test]
fn so_is_a_file_that_names_no_version_as_from_a_generator() {
    let mut network = Network::with(&["a"]);
    network.run(&[add_token("a", "leaked")]).unwrap();
    let file = PublishersFile::new(without_token(&network.pull(), "leaked").publishers);
    assert_refused(&mut network, &file, &["names no version", &TokenHash::of(b"leaked").id()]);
    network.push(&file, true).unwrap();
    assert!(network.intake.is_revoked(&TokenHash::of(b"leaked")));
}

#[test]
fn a_table_that_changed_and_changed_back_does_not_take_the_edit_again() {
    let mut network = Network::with(&["a"]);
    let file = edited(&network.pull(), set_bound("a", 2));
    network.push(&file, false).unwrap();
    network.run(&[set_bound("a", 10)]).unwrap();
    network.reload();
    assert_refused(&mut network, &file, &["has changed since"]);
}

#[test]
fn another_networks_file_is_refused_with_its_revocations() {
    let mut staging = Network::founded_on(&PublishersFile::new(Publishers::new([publisher("a")]).unwrap()));
    staging.run(&[Operation::RevokeEdges { names: vec!["lima-1".into()] }]).unwrap();
    let mut production = Network::with(&["a"]);
    production.run(&[set_bound("a", 10)]).unwrap();
    assert_refused(&mut production, &staging.pull(), &["another network"]);
}

#[test]
fn no_file_brings_back_a_revoked_token() {
    let mut network = Network::with(&["a"]);
    let old = network.pull();
    network.run(&[revoke("a")]).unwrap();
    let relabelled = PublishersFile { revision: network.pull().revision, ..old.clone() };
    for file in [old, relabelled] {
        assert_refused(&mut network, &file, &["revoked for good"]);
        network.push(&file, true).unwrap();
        assert!(network.intake.by_token(b"a").is_none());
    }
}

#[test]
fn only_the_first_file_with_publishers_founds_a_table() {
    let file =
        |ids: &[&str]| PublishersFile::new(Publishers::new(ids.iter().map(|id| publisher(id))).unwrap());
    let mut network = Network::founded_on(&file(&[]));
    network.push(&file(&["a"]), false).unwrap();
    assert_refused(&mut network, &file(&["a", "b"]), &["names no version"]);
    network.run(&[remove("a")]).unwrap();
    assert_refused(&mut network, &file(&["b"]), &["names no version"]);
}

proptest! {
    /// Commands, pulls, edits and pushes of three copies, in any order.
    #[test]
    fn a_push_undoes_no_change_and_is_either_whole_or_refused(
        steps in prop::collection::vec((0..4, 0..3usize, operation()), 1..60),
    ) {
        let mut network = Network::with(&["a", "b"]);
        let mut copies = [(); 3].map(|()| (network.pull(), network.intake.version()));
        for (kind, copy, operation) in steps {
            let (before, (file, pulled_at)) = (network.intake.clone(), &mut copies[copy]);
            match kind {
                // A version that holds only a request's number outdates no copy.
                0 if before.plan(0, std::slice::from_ref(&operation)).is_ok_and(|it| it.is_empty()) => {
                    network.run(&[operation]).unwrap();
                    copies.iter_mut().filter(|it| it.1 == before.version()).for_each(|it| it.1 += 1);
                }
                0 => _ = network.run(&[operation]),
                1 => (*file, *pulled_at) = (network.pull(), before.version()),
                2 => *file = file.edited(operation, 0).unwrap_or(file.clone()),
                _ if network.push(file, false).is_ok() => {
                    prop_assert!(file.publishers.updates_since(&network.intake).is_empty());
                    prop_assert!(file.publishers.revoked_tokens().iter().all(|it| network.intake.is_revoked(it)));
                    prop_assert!(*pulled_at == before.version() || network.intake.version() == before.version());
                }
                _ => prop_assert!(*pulled_at < before.version()),
            }
        }
    }
}
