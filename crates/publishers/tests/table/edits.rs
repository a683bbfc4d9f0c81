//! Edits of the file, as an intake that watches it takes them up.

use larkspur_publishers::{Fields, Operation, Publishers, PublishersFile, Revision};

use crate::watcher::{
    Watcher, assert_refused, by_command, by_hand, by_offline_command, generated, remove, start,
};
use crate::{Network, add_token, publisher, revoke, set, set_bound, set_hosts};

#[test]
fn an_empty_file_on_one_intake_does_not_stop_the_takeover_of_another() {
    let (mut network, _, empty) = start(&[]);
    assert_eq!(Watcher::default().sees(&mut network, &generated(&["a", "b"])), Ok(2));
    assert_eq!(Watcher::default().sees(&mut network, &empty), Ok(0));
    assert!(network.intake.by_token(b"b").is_some());
}

#[test]
fn files_that_differ_at_the_takeover_lose_no_site_revive_no_token_and_are_reported() {
    let stale = generated(&["a", "b"]);
    let mut network = Network::default();
    Watcher::default().sees(&mut network, &by_hand(&generated(&["a", "c"]), &[revoke("a")])).unwrap();
    assert_refused(Watcher::default().sees(&mut network, &stale), "differs in c, a, b");
    assert_eq!(network.intake.len(), 3);
    assert!(network.intake.by_token(b"a").is_none() && network.intake.by_token(b"b").is_none());

    network.run(&[remove("b")]).unwrap();
    assert_refused(Watcher::default().sees(&mut network, &stale), "differs in");
    assert!(network.intake.by_id("b").is_none());
}

#[test]
fn a_new_intake_with_an_old_file_changes_nothing_and_then_takes_its_edits() {
    let (mut network, _, file) = start(&["a", "b"]);
    network.run(&[revoke("a"), Operation::Add(publisher("c"))]).unwrap();
    let mut new = Watcher::default();
    assert_eq!(new.sees(&mut network, &file), Ok(0));
    assert_eq!(new.sees(&mut network, &by_hand(&file, &[set_bound("a", 3)])), Ok(1));
    assert!(network.intake.by_token(b"a").is_none() && network.intake.by_id("c").is_some());
    assert_eq!(network.intake.by_id("a").unwrap().staleness_bound_s, Some(3));
}

#[test]
fn an_old_file_undoes_nothing_however_the_newer_change_was_made() {
    let changes = [
        revoke("a"),
        add_token("a", "new"),
        Operation::Add(publisher("new")),
        remove("b"),
        set_bound("a", 2),
        set_hosts("a", &["x.example"]),
    ];
    for (change, way, is_stamped) in
        changes.iter().flat_map(|change| (0..6).map(move |case| (change.clone(), case % 3, case < 3)))
    {
        let (mut network, mut watcher, mut old) = start(&["a", "b", "c"]);
        if is_stamped {
            old = by_command(&mut network, set_bound("c", 5));
            watcher.sees(&mut network, &old).unwrap();
        }
        let new = match way {
            0 => by_hand(&old, &[change]),
            1 => by_offline_command(&old, change),
            _ => by_command(&mut network, change),
        };
        watcher.sees(&mut network, &new).unwrap();
        network.run(&[set_bound("c", 4)]).unwrap();
        let digest = network.intake.digest();
        assert_refused(watcher.sees(&mut network, &old), "old");
        let outcome = watcher.sees(&mut network, &by_hand(&old, &[Operation::Add(publisher("z"))]));
        // A generator never sees a command's change, so its file is no older for lacking that.
        if way == 2 && !is_stamped {
            assert_refused(outcome, "stay in force beside its own edits");
            network.run(&[remove("z")]).unwrap();
        } else {
            assert_refused(outcome, "old");
        }
        assert_eq!(network.intake.digest(), digest);
        assert_eq!(watcher.sees(&mut network, &new), Ok(0));
    }
}

#[test]
fn a_revoked_token_cannot_be_pasted_back() {
    let (mut network, mut watcher, _) = start(&["a"]);
    let file = by_command(&mut network, revoke("a"));
    assert_refused(watcher.sees(&mut network, &by_hand(&file, &[add_token("a", "a")])), "revoked");
}

#[test]
fn a_file_cut_short_drops_nobody() {
    let ids: Vec<_> = (0..300).map(|number| format!("p{number}")).collect();
    let (mut network, mut watcher, plain) = start(&ids.iter().map(String::as_str).collect::<Vec<_>>());
    let offline = by_offline_command(&plain, set_bound("p0", 2));
    for file in [plain, offline, by_command(&mut network, set_bound("p1", 2))] {
        for lines in [0, 1, 10, 298, 299] {
            let text: Vec<_> = file
                .to_text()
                .split_inclusive(|&byte| byte == b'\n')
                .take(lines)
                .flatten()
                .copied()
                .collect();
            assert_refused(
                watcher.sees_exactly(&mut network, PublishersFile::parse(&text).unwrap()),
                "cut short",
            );
        }
    }
    assert_eq!(network.intake.len(), 300);
}

#[test]
fn no_cut_of_a_small_file_is_taken_even_if_the_whole_was_never_seen() {
    let (mut network, watcher, plain) = start(&["a", "b", "c"]);
    let offline = by_offline_command(&plain, set_bound("a", 2));
    let written = by_command(&mut network, set_bound("b", 2));
    let reordered = written.publishers.iter().map(|publisher| (**publisher).clone()).collect::<Vec<_>>();
    let reordered = Publishers::new(reordered.into_iter().rev()).unwrap();
    for file in [plain, offline, PublishersFile::new(reordered, written.revision.clone()), written] {
        let text = file.to_text();
        for cut in (0..text.len() - 1).filter_map(|length| PublishersFile::parse(&text[..length]).ok()) {
            assert_refused(watcher.clone().sees_exactly(&mut network, cut), "cut short");
        }
    }
}

#[test]
fn the_last_line_can_be_renamed_by_hand_and_removed_by_a_command() {
    let (mut network, mut watcher, _) = start(&["a", "b", "c"]);
    let mut file = generated(&["a", "b", "d"]);
    assert_eq!(watcher.sees(&mut network, &file), Ok(2));
    for id in ["d", "b", "a"] {
        file = by_offline_command(&file, remove(id));
        assert_eq!(watcher.sees(&mut network, &file), Ok(1));
    }
    assert!(network.intake.is_empty());
}

#[test]
fn a_removal_by_file_is_undone_with_the_tokens_that_nobody_revoked() {
    let (mut network, mut watcher, file) = start(&["a", "b", "c", "d"]);
    let edited = by_hand(&file, &[remove("a"), remove("b"), revoke("c")]);
    assert_eq!(watcher.sees(&mut network, &edited), Ok(3));
    assert!(network.intake.by_token(b"a").is_none());
    network.run(&[revoke("b")]).unwrap();
    network.commit(&network.intake.plan_replacement(1, &file.publishers).unwrap());
    let works = [b"a", b"b", b"c"].map(|token| network.intake.by_token(token).is_some());
    assert_eq!((network.intake.len(), works), (4, [true, false, false]));
}

#[test]
fn deliberate_removals_and_reversals_are_taken() {
    let (mut network, mut watcher, file) = start(&["a", "b", "c", "d", "e", "f"]);
    let file = by_hand(&file, &[remove("b"), remove("c")]);
    assert_eq!(watcher.sees(&mut network, &file), Ok(2));

    let file = by_offline_command(&by_offline_command(&file, remove("e")), remove("f"));
    assert_eq!(watcher.sees(&mut network, &file), Ok(2));
    let moved = by_offline_command(&file, set_hosts("a", &["x.example"]));
    assert_eq!(watcher.sees(&mut network, &moved), Ok(1));
    let back = by_offline_command(&moved, set_hosts("a", &["a.example"]));
    assert_eq!(watcher.sees(&mut network, &back), Ok(1));

    // The watcher never sees the file that had the token.
    let file = by_hand(&by_command(&mut network, add_token("a", "leaked")), &[revoke("leaked")]);
    assert_eq!(watcher.sees(&mut network, &file), Ok(1));
    assert!(network.intake.by_token(b"leaked").is_none());
}

#[test]
fn of_two_copies_edited_apart_the_second_does_not_erase_the_first() {
    let (mut network, mut watcher, file) = start(&["a", "b"]);
    let mut elsewhere = watcher.clone();
    watcher.sees(&mut network, &by_offline_command(&file, add_token("a", "one"))).unwrap();
    let second = by_offline_command(&by_offline_command(&file, add_token("b", "two")), set_bound("b", 2));
    assert_refused(watcher.sees(&mut network, &second), "edited apart");
    assert_eq!(elsewhere.sees(&mut network, &second), Ok(1));
    assert!(network.intake.by_token(b"one").is_some() && network.intake.by_token(b"two").is_some());
}

#[test]
fn edits_of_one_publisher_merge_unless_they_set_the_same_field() {
    let (mut network, mut watcher, file) = start(&["a"]);
    let rate = |rate| set("a", Fields { purges_per_s: Some(rate), ..Fields::default() });
    network.run(&[rate(5), add_token("a", "one")]).unwrap();
    assert_refused(watcher.sees(&mut network, &by_hand(&file, &[rate(6)])), "conflicts");
    assert_refused(watcher.sees(&mut network, &by_hand(&file, &[remove("a")])), "old copy");
    watcher
        .sees(&mut network, &by_hand(&file, &[revoke("a"), add_token("a", "two"), set_bound("a", 2)]))
        .unwrap();
    let merged = network.intake.by_id("a").unwrap();
    assert_eq!((merged.purges_per_s, merged.staleness_bound_s, merged.tokens.len()), (Some(5), Some(2), 2));
    assert!(network.intake.by_token(b"a").is_none());
}

#[test]
fn a_slow_intake_does_not_repeat_an_edit_that_has_since_been_reversed() {
    let (mut network, mut watcher, file) = start(&["a"]);
    let (mut slow, file) = (watcher.clone(), by_offline_command(&file, set_bound("a", 2)));
    watcher.sees(&mut network, &file).unwrap();
    network.run(&[set_bound("a", 10)]).unwrap();
    assert_eq!(slow.sees(&mut network, &file), Ok(0));
}

#[test]
fn a_file_from_another_network_or_beyond_the_history_is_not_misread() {
    let foreign = PublishersFile::new(generated(&["a", "b"]).publishers, Some(Revision::new(5, 900)));
    let (mut network, mut watcher) = (Network::default(), Watcher::default());
    watcher.sees(&mut network, &foreign).unwrap();
    let file = by_command(&mut network, set_bound("a", 2));
    assert_eq!(watcher.sees(&mut network, &file), Ok(0));
    (0..4100).for_each(|step| network.run(&[set_bound("b", 2 + step % 2)]).unwrap());
    assert_eq!(watcher.sees(&mut network, &file), Ok(0));
    assert_refused(watcher.sees(&mut network, &by_hand(&file, &[set_bound("a", 3)])), "changed too much");
}
