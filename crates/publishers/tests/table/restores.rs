//! How a table shows that an earlier one came before it.

use larkspur_publishers::PublishersFile;

use crate::watcher::{Watcher, by_command, by_offline_command, generated, start};
use crate::{Network, add_token};

/// As when an edge shows a version that the intakes lack.
fn skip(network: &mut Network) {
    network.intake.apply(network.intake.version() + 5, &[], &[]).unwrap();
}

#[test]
fn a_backup_shows_though_an_edge_or_an_empty_file_came_first() {
    let backup = by_command(&mut Network::with(&["a"]), add_token("a", "second"));
    for is_edge_first in [true, false] {
        let mut restored = Network::default();
        if is_edge_first {
            skip(&mut restored);
        } else {
            restored
                .commit(&restored.intake.merge(99, &PublishersFile::default(), None, true).unwrap().change);
        }
        Watcher::default().sees(&mut restored, &backup).unwrap();
        assert!(restored.intake.is_restored() && restored.intake.by_token(b"second").is_some());
    }
}

#[test]
fn an_edge_shows_a_restore_from_a_file_that_was_never_pulled_for_good() {
    let (mut network, ..) = start(&["a"]);
    assert!(!network.intake.is_restored());
    skip(&mut network);
    network.commit(&network.intake.plan_replacement(1, &generated(&["a", "b"]).publishers).unwrap());
    network.reload();
    assert!(network.intake.lost_after().is_none() && network.intake.is_restored());
}

#[test]
fn neither_its_own_file_nor_a_lost_edit_passes_for_a_restore() {
    let mut network = Network::with(&["a"]);
    let pulled = by_command(&mut network, add_token("a", "second"));
    Watcher::default().sees(&mut network, &by_offline_command(&pulled, add_token("a", "third"))).unwrap();
    skip(&mut network);
    network.reload();
    assert!(!network.intake.is_restored());
}
