//! An ID that passes to a new publisher.

use larkspur_publishers::{Operation, Publisher, PublishersFile};

use crate::watcher::{Watcher, assert_refused, by_hand, by_offline_command, remove, start};
use crate::{Network, add_token, publisher, revoke};

fn add_again(id: &str) -> Operation {
    Operation::Add(Publisher { tokens: Vec::new(), ..publisher(id) })
}

#[test]
fn its_time_is_noted_and_outlasts_snapshots_and_restores() {
    let mut network = Network::with(&["a", "b"]);
    network.run(&[remove("a")]).unwrap();
    assert!(network.intake.offer(1, &[add_again("a")]).is_none());
    let began = network.now_ms();
    network.run(&[add_again("a"), add_again("c")]).unwrap();
    network.reload();

    let mut restored = Network::default();
    Watcher::default().sees(&mut restored, &PublishersFile::of(&network.intake)).unwrap();
    for table in [network.intake, restored.intake] {
        assert_eq!(["a", "b", "c"].map(|id| table.tenure_began_ms(id)), [began, 0, 0]);
    }
}

/// Every copy arrives long after the last was made.
#[test]
fn each_hand_over_in_a_master_copy_begins_one_later_tenure_however_late_it_comes() {
    for is_removal_sent_first in [false, true] {
        let (mut network, mut watcher, mut file) = start(&["a", "b"]);
        for round in 0..3 {
            let before = network.intake.tenure_began_ms("a");
            file = by_offline_command(&file, remove("a"));
            if is_removal_sent_first && round == 0 {
                watcher.sees(&mut network, &file).unwrap();
            }
            file = by_offline_command(&file, add_again("a"));
            watcher.sees(&mut network, &file).unwrap();
            let began = network.intake.tenure_began_ms("a");
            watcher.sees(&mut network, &file).unwrap();
            assert!(began > before && network.intake.tenure_began_ms("a") == began, "round {round}");
        }
    }
}

#[test]
fn a_line_that_is_put_back_with_its_token_is_the_same_publisher() {
    let (mut network, mut watcher, file) = start(&["a", "b"]);
    watcher.sees(&mut network, &by_hand(&file, &[remove("a")])).unwrap();
    network.commit(&network.intake.plan_replacement(1, &file.publishers).unwrap());
    assert_eq!(network.intake.tenure_began_ms("a"), 0);
}

#[test]
fn a_new_publisher_inherits_no_token_that_the_former_one_got_elsewhere() {
    let (mut network, mut watcher, file) = start(&["a", "b"]);
    network.run(&[add_token("a", "former")]).unwrap();
    let file = by_offline_command(&by_offline_command(&file, remove("a")), add_again("a"));
    assert_refused(watcher.sees(&mut network, &file), "to a new publisher");
    network.commit(&network.intake.plan_replacement(1, &file.publishers).unwrap());
    assert!(network.run(&[add_token("a", "former")]).unwrap_err().contains("revoked"));
}

#[test]
fn an_edit_of_the_former_publisher_does_not_reach_the_new_one() {
    let (mut network, watcher, file) = start(&["a", "b"]);
    network.run(&[remove("a")]).unwrap();
    network.run(&[add_again("a")]).unwrap();
    network.reload();
    for late in [by_offline_command(&file, add_token("a", "late")), by_hand(&file, &[add_token("a", "late")])]
    {
        assert_refused(watcher.clone().sees(&mut network, &late), "given to a new publisher");
    }
    assert_eq!(watcher.clone().sees(&mut network, &by_hand(&file, &[add_token("b", "other")])), Ok(1));
    let pulled = by_hand(&PublishersFile::of(&network.intake), &[add_token("a", "new")]);
    assert_eq!(watcher.clone().sees(&mut network, &pulled), Ok(1));
}

#[test]
fn nor_does_it_if_the_id_changed_hands_within_one_version() {
    // With no tokens, the two publishers have the same record.
    for (has_token, is_pushed) in [(true, false), (true, true), (false, false), (false, true)] {
        let (mut network, mut london, mut file) = start(&["a", "b"]);
        if !has_token {
            file = by_offline_command(&file, revoke("a"));
            london.sees(&mut network, &file).unwrap();
        }
        let (chicago, before) = (london.clone(), network.intake.clone());
        let passed_on = by_offline_command(&by_offline_command(&file, remove("a")), add_again("a"));
        if is_pushed {
            network.commit(&network.intake.plan_replacement(1, &passed_on.publishers).unwrap());
        }
        london.sees(&mut network, &passed_on).unwrap();
        network.reload();
        assert_eq!(network.intake.as_of(before.version()).unwrap().digest(), before.digest());
        let late = add_token("a", "late");
        for late in [by_offline_command(&file, late.clone()), by_hand(&file, &[late])] {
            assert_refused(chicago.clone().sees(&mut network, &late), "given to a new publisher");
        }
        let next = by_offline_command(&passed_on, add_token("a", "new"));
        assert_eq!(chicago.clone().sees(&mut network, &next), Ok(1));
    }
}
