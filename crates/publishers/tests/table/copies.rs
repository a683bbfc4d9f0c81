//! Copies of one file that reach different intakes, late, twice, or after a restore.

use larkspur_publishers::{Fields, Operation, Publisher, PublishersFile, TokenHash};

use crate::watcher::{
    Watcher, assert_refused, by_command, by_hand, by_offline_command, generated, remove, start,
};
use crate::{Network, add_token, publisher, revoke, set, set_bound, set_hosts};

fn bound(network: &Network, id: &str) -> Option<u32> {
    network.intake.by_id(id).unwrap().staleness_bound_s
}

fn set_rate(id: &str, rate: u32) -> Operation {
    set(id, Fields { purges_per_s: Some(rate), ..Fields::default() })
}

#[test]
fn commands_on_a_master_copy_take_effect_at_whichever_intake_it_reaches() {
    let (mut network, london, file) = start(&["a", "b"]);
    let mut added = by_offline_command(&file, add_token("a", "leaked"));
    added = by_offline_command(&added, set_bound("b", 2));
    london.clone().sees(&mut network, &added).unwrap();
    network.reload();
    let undone = by_offline_command(&by_offline_command(&added, revoke("leaked")), set_bound("b", 10));
    for mut other in [london, Watcher::default()] {
        let mut network = Network { intake: network.intake.clone(), edge: network.edge.clone() };
        assert_eq!(other.sees(&mut network, &undone), Ok(2));
        assert!(network.intake.by_token(b"leaked").is_none() && bound(&network, "b").is_none());
    }
}

#[test]
fn a_command_takes_back_an_edit_by_hand_at_another_intake() {
    let (mut network, mut chicago, file) = start(&["a"]);
    let edited = by_hand(&file, &[set_bound("a", 2)]);
    chicago.clone().sees(&mut network, &edited).unwrap();
    assert_eq!(chicago.sees(&mut network, &by_offline_command(&edited, set_bound("a", 10))), Ok(1));
}

#[test]
fn a_removal_in_a_master_copy_revokes_the_tokens_for_good() {
    let (mut network, mut watcher, file) = start(&["a", "b"]);
    watcher.sees(&mut network, &by_offline_command(&file, remove("a"))).unwrap();
    network.commit(&network.intake.plan_replacement(1, &file.publishers).unwrap());
    assert!(network.intake.by_id("a").is_some() && network.intake.by_token(b"a").is_none());
}

#[test]
fn a_line_revokes_a_token_that_the_file_never_had() {
    let (mut network, mut watcher, file) = start(&["a"]);
    network.run(&[add_token("a", "leaked")]).unwrap();
    let line = serde_json::json!({"revoked_token": TokenHash::of(b"leaked")});
    let text = [file.to_text(), line.to_string().into_bytes()].concat();
    assert_eq!(watcher.sees_exactly(&mut network, PublishersFile::parse(&text).unwrap()), Ok(1));
    assert!(network.run(&[add_token("a", "leaked")]).unwrap_err().contains("revoked"));
}

#[test]
fn a_copy_that_lacks_another_copys_edit_is_reported_until_an_intake_can_tell() {
    let (mut network, mut london, file) = start(&["a", "b"]);
    let mut chicago = london.clone();
    london.sees(&mut network, &by_hand(&file, &[add_token("a", "new"), set_rate("b", 5)])).unwrap();
    assert_refused(chicago.sees(&mut network, &file), "older copy");

    let next = by_hand(&file, &[set_rate("b", 5), set_bound("b", 2)]);
    assert_refused(chicago.sees(&mut network, &next), "lacks edits of a that");
    assert!(network.intake.by_token(b"new").is_some() && bound(&network, "b") == Some(2));
    // However often it is read, its own edit is made once.
    network.run(&[set_bound("b", 10)]).unwrap();
    network.reload();
    assert_refused(chicago.sees(&mut network, &next), "lacks edits of a that");
    assert_eq!(london.sees(&mut network, &next), Ok(1));
    assert_eq!(chicago.sees(&mut network, &next), Ok(0));
    assert!(network.intake.by_token(b"new").is_none() && bound(&network, "b").is_none());
}

#[test]
fn an_intake_that_was_away_or_emptied_makes_no_edit_again() {
    let (mut network, mut chicago, _) = start(&["a"]);
    let pulled = by_command(&mut network, set_rate("a", 5));
    chicago.sees(&mut network, &pulled).unwrap();
    let away = chicago.clone();
    network.run(&[add_token("a", "other")]).unwrap();
    let edited = by_hand(&pulled, &[set_bound("a", 2)]);
    chicago.sees(&mut network, &edited).unwrap();
    network.run(&[set_bound("a", 10)]).unwrap();
    network.reload();
    for mut tokyo in [away.clone(), Watcher::default()] {
        assert_eq!(tokyo.sees(&mut network, &edited), Ok(0));
    }
    assert_eq!(away.clone().sees(&mut network, &by_hand(&edited, &[set_rate("a", 6)])), Ok(1));
    assert_eq!(bound(&network, "a"), None);
}

/// Release 0.3.0 kept no note of a file that a command wrote, so tokyo first sees it after its upgrade.
#[test]
#[should_panic(expected = "an older copy")]
fn known_issue_a_file_that_a_command_wrote_before_an_upgrade_is_called_an_older_copy() {
    let (mut network, mut chicago, _) = start(&["a", "b"]);
    let mut tokyo = chicago.clone();
    let written = by_command(&mut network, set_rate("a", 5));
    chicago.sees(&mut network, &written).unwrap();
    chicago.sees(&mut network, &by_hand(&written, &[set_rate("b", 6)])).unwrap();
    assert_eq!(tokyo.sees(&mut network, &written), Ok(0));
}

#[test]
fn an_edit_is_made_though_commands_have_tried_the_same_and_gone_back() {
    let (mut network, mut watcher, file) = start(&["a"]);
    [2, 10].into_iter().for_each(|seconds| network.run(&[set_bound("a", seconds)]).unwrap());
    assert_eq!(watcher.sees(&mut network, &by_hand(&file, &[set_bound("a", 2)])), Ok(1));
}

#[test]
fn an_older_copy_is_refused_whenever_a_command_has_touched_its_publisher() {
    for command_at in 0..3 {
        let (mut network, mut watcher, file) = start(&["a"]);
        let older = by_hand(&file, &[set_hosts("a", &["standby.example"])]);
        let newer = by_hand(&file, &[add_token("a", "new")]);
        for (step, file) in [&older, &newer, &newer].into_iter().enumerate() {
            if step == command_at {
                network.run(&[add_token("a", "other")]).unwrap();
            }
            watcher.sees(&mut network, file).unwrap();
        }
        assert_refused(watcher.sees(&mut network, &older), "older copy");
        assert_refused(
            watcher.sees(&mut network, &by_hand(&older, &[Operation::Add(publisher("z"))])),
            "old copy",
        );
    }
}

#[test]
fn a_backup_carries_its_revocations_into_the_restored_table() {
    let (mut lost, _, _) = start(&["a", "b"]);
    let older = by_command(&mut lost, set_rate("a", 5));
    lost.run(&[revoke("a")]).unwrap();
    let backup = by_command(&mut lost, remove("b"));

    let (mut network, mut watcher) = (Network::default(), Watcher::default());
    network.commit(&network.intake.merge(99, &backup, None, true).unwrap().change);
    watcher.sees(&mut network, &backup).unwrap();
    assert_refused(watcher.sees(&mut network, &older), "older copy");
    assert_refused(watcher.sees(&mut network, &generated(&["a", "b"])), "may undo changes");
    let revived = PublishersFile::new(generated(&["a", "b"]).publishers, backup.revision.clone());
    assert_refused(watcher.sees(&mut network, &revived), "revoked");
    network.commit(&network.intake.plan_replacement(1, &older.publishers).unwrap());
    assert!(network.intake.by_token(b"a").is_none() && network.intake.by_token(b"b").is_none());
}

#[test]
fn a_command_does_not_write_over_edits_that_lead_back_to_an_earlier_version() {
    let (mut network, mut watcher, file) = start(&["a"]);
    let there = by_offline_command(&file, set_bound("a", 2));
    watcher.sees(&mut network, &there).unwrap();
    let back = by_offline_command(&there, set_bound("a", 10));
    let is_known = |file: &PublishersFile| network.intake.recall_file(&file.mark(), file.publishers.digest());
    assert!(is_known(&there).is_some() && is_known(&back).is_none());
}

#[test]
fn an_edit_that_timed_out_and_was_saved_after_all_can_be_taken_back() {
    let (mut network, mut watcher, file) = start(&["a"]);
    watcher.loses_touch_over(&mut network, &by_hand(&file, &[add_token("a", "withdrawn")]));
    network.reload();
    assert_eq!(watcher.sees(&mut network, &by_hand(&file, &[set_rate("a", 5)])), Ok(1));
    assert!(network.intake.by_token(b"withdrawn").is_none());
}

#[test]
fn a_field_that_is_set_again_at_another_intake_holds_back_no_revocation() {
    let (mut network, mut london, file) = start(&["a", "b"]);
    let mut chicago = london.clone();
    let first = by_hand(&file, &[set_rate("a", 5), Operation::Add(publisher("c"))]);
    london.sees(&mut network, &first).unwrap();
    let second = by_hand(&first, &[set_rate("a", 6), set_rate("c", 6), revoke("a"), revoke("b")]);
    assert_refused(chicago.sees(&mut network, &second), "lacks edits of a, c that");
    assert!(network.intake.by_token(b"a").is_none() && network.intake.by_token(b"b").is_none());
    // It may as well be the older of the two, so London's rate stays until London has it.
    assert_eq!(network.intake.by_id("a").unwrap().purges_per_s, Some(5));
    assert_eq!(london.sees(&mut network, &second), Ok(2));
    assert_eq!(network.intake.digest(), second.publishers.digest());
    assert_eq!(chicago.sees(&mut network, &second), Ok(0));
}

#[test]
fn an_edited_old_copy_is_refused_though_another_intake_has_had_a_later_one() {
    for later in [set_rate("a", 6), set_rate("b", 6)] {
        let (mut network, mut chicago, old) = start(&["a", "b"]);
        let first = by_hand(&old, &[add_token("a", "new"), set_rate("a", 5)]);
        chicago.sees(&mut network, &first).unwrap();
        chicago.clone().sees(&mut network, &by_hand(&first, &[later])).unwrap();
        let outcome = chicago.sees(&mut network, &by_hand(&old, &[Operation::Add(publisher("z"))]));
        assert!(network.intake.by_token(b"new").is_some(), "{outcome:?}");
        assert_refused(outcome, "old copy");
    }
}

#[test]
fn a_token_that_a_file_lacks_is_named_if_it_may_have_been_taken_out() {
    let (mut network, mut london, file) = start(&["a", "b"]);
    let mut chicago = london.clone();
    let first = by_hand(&file, &[add_token("a", "leaked")]);
    london.sees(&mut network, &first).unwrap();
    network.run(&[add_token("a", "by a command")]).unwrap();
    let (taken_out, apart) =
        (by_hand(&first, &[revoke("leaked"), set_rate("b", 5)]), by_hand(&file, &[set_rate("b", 5)]));
    // In one history the token must stop, and in the other it must go on.
    assert_eq!(taken_out.to_text(), apart.to_text());
    let named = format!("still work, until `larkspur token revoke`: {}", TokenHash::of(b"leaked").id());
    let report = chicago.sees(&mut network, &taken_out).unwrap_err();
    assert!(report.ends_with(&named), "{report}");
    network.run(&[revoke("leaked")]).unwrap();
    assert_eq!(chicago.sees(&mut network, &taken_out), Ok(0));
}

/// Chicago never had the copy with the token, so to it this file is the same as one that never had it.
#[test]
#[should_panic(expected = "a token that was taken out still works")]
fn known_issue_an_edit_by_hand_does_not_take_out_a_token_that_another_intakes_copy_added() {
    let (mut network, mut london, file) = start(&["a", "b"]);
    let mut chicago = london.clone();
    let first = by_hand(&file, &[add_token("a", "leaked")]);
    london.sees(&mut network, &first).unwrap();
    let outcome = chicago.sees(&mut network, &by_hand(&first, &[revoke("leaked"), set_rate("b", 5)]));
    assert_refused(outcome, "lacks edits of a that");
    assert!(network.intake.by_token(b"leaked").is_none(), "a token that was taken out still works");
}

#[test]
fn a_whole_copy_is_taken_after_a_cut_one_has_revoked_its_tokens() {
    let successor = Operation::Add(Publisher { tokens: Vec::new(), ..publisher("b") });
    for edits in [vec![remove("b")], vec![remove("b"), successor], vec![revoke("b"), set_bound("b", 2)]] {
        let (mut network, mut watcher, file) = start(&["a", "b", "c"]);
        let whole = edits.into_iter().fold(file, |file, edit| by_offline_command(&file, edit));
        let text = whole.to_text();
        let cut = PublishersFile::revoked_tokens_in(&text[..text.len() - 20]).unwrap();
        network.commit(&network.intake.revocations_in(1, &cut).unwrap());
        assert!(network.intake.by_token(b"b").is_none());
        watcher.sees(&mut network, &whole).unwrap();
        assert_eq!(network.intake.digest(), whole.publishers.digest());
    }
}
