use larkspur_publishers::{Operation, Publishers, PublishersFile};

use crate::Network;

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
    let pulled = network.pull();
    let edited = PublishersFile::parse(pulled.to_text().replace("lima-1", "oslo-2").as_bytes()).unwrap();
    network.push(&edited, false).unwrap();
    assert_eq!(revoked(&network.edge), ["lima-1", "oslo-2"]);

    let new = Network::founded_on(&pulled);
    assert_eq!((revoked(&new.intake), new.intake.len()), (vec!["lima-1"], 1));
}

#[test]
fn every_name_that_can_be_revoked_is_read_back_from_the_file() {
    let cased = (char::MIN..=char::MAX).filter(|letter| letter.is_uppercase() && letter.is_alphanumeric());
    let names: Vec<_> = cased.map(|letter| letter.to_string().repeat(160 / letter.len_utf8())).collect();
    let mut network = Network::with(&["a"]);
    network.run(&[Operation::RevokeEdges { names }]).unwrap();
    let file = network.pull();
    assert_eq!(file.publishers.revoked_edges(), network.intake.revoked_edges());
}
