//! Files with no `revision` that replace a pulled one.

use larkspur_publishers::{Operation, PublishersFile, Revision, TokenHash};

use crate::watcher::{Watcher, assert_refused, by_command, by_hand, generated, start};
use crate::{Network, add_token, revoke, set_bound};

/// A generated file began the table, and commands added two tokens.
fn pulled() -> (Network, Watcher, PublishersFile) {
    let (mut network, mut london, _) = start(&["a"]);
    network.run(&[add_token("a", "leaked")]).unwrap();
    let file = by_command(&mut network, add_token("a", "kept"));
    london.sees(&mut network, &file).unwrap();
    (network, london, file)
}

fn without_revision(file: &PublishersFile, edit: Operation) -> PublishersFile {
    PublishersFile::new(by_hand(file, &[edit]).publishers, None)
}

#[test]
fn a_file_that_has_only_some_of_the_commands_tokens_is_reported_until_its_revision_is_back() {
    let (mut network, mut london, file) = pulled();
    let report = london.sees(&mut network, &without_revision(&file, revoke("leaked"))).unwrap_err();
    assert!(
        report.ends_with(&format!("`larkspur token revoke`: {}", TokenHash::of(b"leaked").id())),
        "{report}"
    );
    assert_eq!(london.sees(&mut network, &by_hand(&file, &[revoke("leaked")])), Ok(1));
    assert!(network.intake.by_token(b"leaked").is_none() && network.intake.by_token(b"kept").is_some());
}

#[test]
fn a_file_that_has_all_of_the_commands_tokens_is_taken() {
    let (mut network, mut london, file) = pulled();
    assert_eq!(london.sees(&mut network, &without_revision(&file, set_bound("a", 3))), Ok(1));
}

/// The pulled file less the commands' tokens, with one further edit.
fn stripped(file: &PublishersFile) -> PublishersFile {
    without_revision(&by_hand(file, &[revoke("leaked"), revoke("kept")]), set_bound("a", 3))
}

#[test]
fn a_file_that_has_none_of_the_commands_tokens_is_reported_while_they_work() {
    let (mut network, mut london, file) = pulled();
    let (file, id) = (stripped(&file), TokenHash::of(b"leaked").id());
    // A generator that never knew of them writes the same, and must not revoke them.
    assert_eq!(file.to_text(), by_hand(&generated(&["a"]), &[set_bound("a", 3)]).to_text());
    let next = by_hand(&file, &[add_token("a", "new")]);
    for file in [&file, &file, &next] {
        assert_refused(london.sees(&mut network, file), &id);
    }
    network.run(&[revoke("leaked"), revoke("kept")]).unwrap();
    assert_eq!(london.sees(&mut network, &next), Ok(0));
    network.run(&[add_token("a", "later")]).unwrap();
    assert_eq!(london.sees(&mut network, &by_hand(&next, &[revoke("a")])), Ok(1));
}

#[test]
fn a_generator_is_held_up_in_no_revocation_and_its_revision_ends_the_report() {
    let (mut network, mut london, _) = pulled();
    let file = by_hand(&generated(&["a"]), &[add_token("a", "kept"), revoke("a")]);
    assert_refused(london.sees(&mut network, &file), "0@0");
    assert!(network.intake.by_token(b"a").is_none());
    let marked = PublishersFile::new(file.publishers, Some(Revision::default()));
    assert_eq!(london.sees(&mut network, &marked), Ok(0));
    assert!(network.intake.by_token(b"leaked").is_some());
}

#[test]
fn a_commands_token_in_the_file_shows_a_pull_to_the_intakes_that_saw_none() {
    let (mut network, mut london, first) = start(&["a"]);
    let mut tokyo = london.clone();
    network.run(&[add_token("a", "leaked")]).unwrap();
    // A file's own token is no such sign, whichever intake takes it up.
    let second = by_hand(&first, &[add_token("a", "own")]);
    assert_eq!((london.sees(&mut network, &second), tokyo.sees(&mut network, &second)), (Ok(1), Ok(0)));
    let file = without_revision(&by_command(&mut network, add_token("a", "kept")), revoke("leaked"));
    for _ in 0..2 {
        for intake in [&mut london, &mut tokyo] {
            assert_refused(intake.sees(&mut network, &file), &TokenHash::of(b"leaked").id());
        }
    }
}

#[test]
fn a_file_that_is_refused_names_the_tokens_that_it_lacks() {
    let (mut network, mut london, _) = pulled();
    assert_refused(london.sees(&mut network, &generated(&["a"])), &TokenHash::of(b"leaked").id());
}

#[test]
#[should_panic(expected = "a token that was taken out still works")]
fn known_issue_a_pulled_file_that_loses_its_revision_cannot_take_out_a_commands_token() {
    let (mut network, mut london, file) = pulled();
    assert_refused(london.sees(&mut network, &stripped(&file)), "still work");
    assert!(network.intake.by_token(b"leaked").is_none(), "a token that was taken out still works");
}

/// As after an upgrade from 0.3.0, which recorded no files.
#[test]
#[should_panic(expected = "a token that was taken out still works")]
fn known_issue_after_a_pull_a_generator_whose_files_are_not_on_record_cannot_take_out_a_token() {
    let (mut network, mut london) = (Network::with(&["a"]), Watcher::default());
    let file = by_command(&mut network, add_token("a", "leaked"));
    london.sees(&mut network, &file).unwrap();
    let outcome = london.sees(&mut network, &without_revision(&file, revoke("leaked")));
    assert_refused(outcome, &TokenHash::of(b"leaked").id());
    assert!(network.intake.by_token(b"leaked").is_none(), "a token that was taken out still works");
}
