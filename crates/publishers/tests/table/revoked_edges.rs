use larkspur_publishers::{Operation, Publisher, Publishers, PublishersFile};

use crate::watcher::{Watcher, assert_refused, by_command, remove, start};
use crate::{Network, add_token, publisher};

fn revoke(names: &[&str]) -> Operation {
    Operation::RevokeEdges { names: names.iter().map(|&name| name.into()).collect() }
}

fn revoked(table: &Publishers) -> Vec<&str> {
    table.revoked_edges().names().into_iter().collect()
}

#[test]
fn they_reach_edges_and_outlast_snapshots_and_replacements() {
    let mut network = Network::with(&["a"]);
    let before = network.intake.clone();
    network.run(&[revoke(&["Lima-1", "oslo-2"])]).unwrap();
    assert!(network.intake.plan(1, &[revoke(&["lima-1"])]).unwrap().is_empty());
    assert!(network.run(&[revoke(&["lima 1"])]).unwrap_err().contains("letters"));
    network.commit(&network.intake.plan_replacement(network.request(), &before).unwrap());

    let snapshot = network.intake.snapshot();
    let restored = [&snapshot.secret[..], &[]]
        .map(|secret| Publishers::from_snapshot(3, &snapshot.public, secret).unwrap());
    for table in restored.iter().chain([&network.intake, &network.edge]) {
        assert_eq!(revoked(table), ["lima-1", "oslo-2"]);
    }
}

#[test]
fn a_file_can_add_one_and_never_takes_one_back() {
    let mut network = Network::with(&["a"]);
    network.run(&[revoke(&["lima-1"])]).unwrap();
    let text = String::from_utf8(PublishersFile::of(&network.intake).to_text()).unwrap();
    let edited = PublishersFile::parse(text.replace("lima-1", "oslo-2").as_bytes()).unwrap();
    network.commit(&network.intake.merge(network.request(), &edited, None, true).unwrap().change);
    assert_eq!(revoked(&network.edge), ["lima-1", "oslo-2"]);

    let mut new = Network::default();
    new.commit(
        &new.intake.merge(1, &PublishersFile::parse(text.as_bytes()).unwrap(), None, true).unwrap().change,
    );
    assert_eq!((revoked(&new.intake), new.intake.len()), (vec!["lima-1"], 1));
}

#[test]
fn every_name_that_can_be_revoked_is_read_back_from_the_file() {
    let cased = (char::MIN..=char::MAX).filter(|letter| letter.is_uppercase() && letter.is_alphanumeric());
    let names: Vec<_> = cased.map(|letter| letter.to_string().repeat(160 / letter.len_utf8())).collect();
    let mut network = Network::with(&["a"]);
    network.run(&[Operation::RevokeEdges { names }]).unwrap();
    let file = PublishersFile::parse(&PublishersFile::of(&network.intake).to_text()).unwrap();
    assert_eq!(file.publishers.revoked_edges(), network.intake.revoked_edges());
}

#[test]
fn a_refused_file_of_another_network_revokes_no_edge() {
    let (mut staging, production) = (Network::with(&["a"]), Network::with(&["b"]));
    staging.run(&[revoke(&["lima-1"])]).unwrap();
    let change = production.intake.revocations_in(1, &PublishersFile::of(&staging.intake)).unwrap();
    assert!(change.is_empty());
}

#[test]
fn nor_does_it_on_an_empty_intake_or_hide_a_publishers_history() {
    let mut staging = Network::default();
    // The first request names the table.
    staging.commit(&staging.intake.plan(7, &[Operation::Add(publisher("a"))]).unwrap());
    staging.run(&[remove("a"), revoke(&["lima-1"])]).unwrap();
    let foreign =
        by_command(&mut staging, Operation::Add(Publisher { tokens: Vec::new(), ..publisher("a") }));
    let (mut production, ..) = start(&["a", "b"]);
    assert_refused(Watcher::default().sees(&mut production, &foreign), "came from another file");
    assert!(revoked(&production.intake).is_empty() && production.intake.tenure_began_ms("a") == 0);
    assert!(production.intake.by_token(b"a").is_none());
}

#[test]
fn a_later_backup_revokes_its_edges_though_an_earlier_one_came_first() {
    let mut lost = Network::with(&["a"]);
    let earlier = by_command(&mut lost, add_token("a", "second"));
    lost.run(&[revoke(&["lima-1"])]).unwrap();
    let later = by_command(&mut lost, add_token("a", "third"));
    let mut restored = Network::default();
    restored.commit(&restored.intake.merge(99, &earlier, None, true).unwrap().change);
    assert_refused(Watcher::default().sees(&mut restored, &later), "came from another file");
    assert_eq!(revoked(&restored.intake), ["lima-1"]);
}

#[test]
fn a_file_of_another_network_changes_nothing_whatever_publishers_it_has() {
    for ids in [&["a", "b"][..], &["test"], &[]] {
        let mut staging = Network::default();
        let additions = Vec::from_iter(ids.iter().map(|id| Operation::Add(publisher(id))));
        staging.commit(&staging.intake.plan(7, &additions).unwrap());
        let foreign = by_command(&mut staging, revoke(&["lima-1"]));
        for has_disk in [true, false] {
            let (mut production, watcher, _) = start(&["a", "b"]);
            production.run(&[add_token("a", "second")]).unwrap();
            let (mut watcher, before) =
                (if has_disk { watcher } else { Watcher::default() }, production.intake.digest());
            assert_refused(watcher.sees(&mut production, &foreign), "another");
            assert!(revoked(&production.intake).is_empty() && production.intake.digest() == before);
        }
        let (mut production, mut watcher, _) = start(&["a", "b"]);
        assert_refused(watcher.sees(&mut production, &foreign), "another");
        assert!(revoked(&production.intake).is_empty());
    }
}
