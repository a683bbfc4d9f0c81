//! Files from a generator or a master copy, at an intake whose own file a command writes over meanwhile.

use larkspur_publishers::{Operation, PublishersFile, Revision};

use crate::watcher::{Watcher, assert_refused, by_command, by_hand, by_offline_command, generated, start};
use crate::{Network, add_token, revoke, set_bound, set_hosts};

type Edit = fn(&PublishersFile, Operation) -> PublishersFile;

/// With no revision, with a generator's, and with a master copy's.
fn sources() -> [(PublishersFile, Edit); 3] {
    let (plain, edit): (_, Edit) = (generated(&["a", "b", "c"]), |file, edit| by_hand(file, &[edit]));
    let marked = PublishersFile::new(plain.publishers.clone(), Some(Revision::default()));
    let master = by_offline_command(&plain, set_bound("c", 5));
    [(plain, edit), (marked, edit), (master, by_offline_command)]
}

/// The file makes one edit beside the commands'. Without a revision it may have meant to undo those.
#[track_caller]
fn assert_merged(london: &mut Watcher, network: &mut Network, file: &PublishersFile) {
    let before = network.intake.clone();
    let outcome = london.sees(network, file);
    assert_eq!(network.intake.updates_since(&before).len(), 1);
    match file.revision {
        Some(_) => assert_eq!(outcome, Ok(1)),
        None => assert_refused(outcome, "it has no `revision`"),
    }
}

#[test]
fn after_each_pull_the_next_file_makes_its_own_edit_and_undoes_no_command() {
    for (mut file, edit) in sources() {
        let (mut network, mut london) = (Network::default(), Watcher::default());
        london.sees(&mut network, &file).unwrap();
        network.run(&[add_token("a", "by a command"), set_hosts("b", &["moved.example"])]).unwrap();
        for change in [add_token("b", "leaked"), set_bound("b", 3), revoke("leaked"), revoke("a")] {
            let pulled = PublishersFile::of(&network.intake);
            london.sees(&mut network, &pulled).unwrap();
            network.reload();
            file = edit(&file, change);
            assert_merged(&mut london, &mut network, &file);
        }
        let table = &network.intake;
        assert!(table.by_token(b"by a command").is_some() && table.by_host("moved.example").is_some());
        assert!(table.by_token(b"leaked").is_none() && table.by_token(b"a").is_none());
    }
}

#[test]
fn a_file_of_unknown_descent_is_refused_and_those_after_its_push_are_taken() {
    for (file, edit) in sources() {
        let (mut network, mut london) = (Network::with(&["a", "b"]), Watcher::default());
        let pulled = by_command(&mut network, add_token("a", "by a command"));
        london.sees(&mut network, &pulled).unwrap();
        assert_refused(london.sees(&mut network, &file), "may undo changes");
        assert!(network.intake.by_token(b"by a command").is_some());

        network.commit(&network.intake.plan_push(1, &file).unwrap());
        let pulled = by_command(&mut network, add_token("a", "later"));
        london.sees(&mut network, &pulled).unwrap();
        assert_merged(&mut london, &mut network, &edit(&file, set_bound("a", 3)));
        assert!(network.intake.by_token(b"later").is_some());
    }
}

#[test]
fn a_file_that_is_cut_short_after_a_pull_drops_nobody() {
    let (mut network, mut london) = (Network::default(), Watcher::default());
    london.sees(&mut network, &generated(&["c", "a", "b"])).unwrap();
    let pulled = by_command(&mut network, set_bound("a", 2));
    london.sees(&mut network, &pulled).unwrap();
    assert_refused(london.sees(&mut network, &generated(&["c", "a"])), "cut short");
}

#[test]
fn after_a_pull_and_a_new_disk_a_generator_takes_out_its_own_token() {
    let (mut network, mut chicago, file) = start(&["a"]);
    chicago.sees(&mut network, &by_hand(&file, &[add_token("a", "leaked")])).unwrap();
    let pulled = PublishersFile::of(&network.intake);
    chicago.replace_disk();
    chicago.sees(&mut network, &pulled).unwrap();
    assert_eq!(chicago.sees(&mut network, &by_hand(&file, &[add_token("a", "new")])), Ok(1));
    assert!(network.intake.by_token(b"leaked").is_none() && network.intake.by_token(b"new").is_some());
}

#[test]
fn after_a_pull_a_file_does_not_take_out_what_another_intakes_copy_added() {
    let (mut network, mut chicago, file) = start(&["a"]);
    chicago.clone().sees(&mut network, &by_hand(&file, &[add_token("a", "other")])).unwrap();
    let pulled = PublishersFile::of(&network.intake);
    chicago.sees(&mut network, &pulled).unwrap();
    assert_refused(chicago.sees(&mut network, &by_hand(&file, &[add_token("a", "new")])), "lacks edits of a");
    assert!(network.intake.by_token(b"other").is_some());
}
