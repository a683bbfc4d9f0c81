//! Files with no `revision` that replace a pulled one.

use larkspur_publishers::{Operation, PublishersFile};

use crate::watcher::{Watcher, assert_refused, by_command, by_hand, start};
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
fn a_file_that_has_only_some_of_the_commands_tokens_is_refused_until_its_revision_is_back() {
    let (mut network, mut london, file) = pulled();
    assert_refused(london.sees(&mut network, &without_revision(&file, revoke("leaked"))), "still work");
    assert_eq!(london.sees(&mut network, &by_hand(&file, &[revoke("leaked")])), Ok(1));
    assert!(network.intake.by_token(b"leaked").is_none() && network.intake.by_token(b"kept").is_some());
}

#[test]
fn a_file_that_has_all_of_the_commands_tokens_is_taken() {
    let (mut network, mut london, file) = pulled();
    assert_eq!(london.sees(&mut network, &without_revision(&file, set_bound("a", 3))), Ok(1));
}

/// As after an upgrade from 0.3.0, which recorded no files.
#[test]
#[should_panic(expected = "may undo changes")]
fn known_issue_after_a_pull_a_generator_whose_files_are_not_on_record_cannot_take_out_a_token() {
    let (mut network, mut london) = (Network::with(&["a"]), Watcher::default());
    let file = by_command(&mut network, add_token("a", "leaked"));
    london.sees(&mut network, &file).unwrap();
    london.sees(&mut network, &without_revision(&file, revoke("leaked"))).unwrap();
    assert!(network.intake.by_token(b"leaked").is_none());
}
