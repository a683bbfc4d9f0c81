//! Tables that earlier releases wrote, each as a snapshot and later changes.
//!
//! Each began with `news`, `shop` and `gone`. Then `news` got every field, a token that was revoked, and a host that
//! moved to `shop`. `gone` and a large `bulk` were removed. After the snapshot `shop` got a new origin, and `late` came.

use std::fs;
use std::path::Path;

use larkspur_keys::Host;
use larkspur_log::{Folder, TableStore};
use larkspur_protocol::TableEntry;
use larkspur_publishers::{Operation, Publishers, PublishersFile, TokenHash};

const STORE: &str = "v1-0000000002.table";

fn open(entries: &[TableEntry], is_intake: bool) -> Publishers {
    let secret = |entry: &TableEntry| if is_intake { entry.content.secret.to_vec() } else { Vec::new() };
    let [snapshot, changes @ ..] = entries else { panic!("the table is empty") };
    assert!(snapshot.is_snapshot() && changes.len() >= 3);
    let mut table =
        Publishers::from_snapshot(snapshot.version(), &snapshot.content.public, &secret(snapshot)).unwrap();
    changes
        .iter()
        .for_each(|entry| table.apply(entry.version(), &entry.content.public, &secret(entry)).unwrap());
    table
}

#[test]
fn the_table_of_each_release_opens_whole_on_intakes_and_edges() {
    for release in ["0.2.0", "0.3.0", "0.4.0"] {
        let (source, folder) = (
            Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/old-tables").join(release),
            tempfile::tempdir().unwrap(),
        );
        fs::copy(source.join(STORE), folder.path().join(STORE)).unwrap();
        let entries = TableStore::open(Folder::lock(folder.path()).unwrap()).unwrap().1.entries();
        let (replayed, mut edge) = (open(&entries, true), open(&entries, false));
        // As on an intake that has since made a snapshot in the present format.
        let snapshot = replayed.snapshot();
        let mut table =
            Publishers::from_snapshot(replayed.version(), &snapshot.public, &snapshot.secret).unwrap();
        assert_eq!((table.snapshot(), edge.snapshot().public), (snapshot.clone(), snapshot.public));

        let file = PublishersFile::parse(&fs::read(source.join("publishers.jsonl")).unwrap()).unwrap();
        assert!(table.plan_file(1, &file, false).unwrap().is_empty(), "{release}");
        assert!(file.revision.unwrap().is_of(&table) && !table.is_restored() && !table.awaits_approval());
        let restore = Publishers::default().plan_file(1, &file, false).unwrap();
        assert_eq!(restore.updates().len(), table.len(), "{release}");
        let tokens = fs::read_to_string(source.join("tokens")).unwrap();
        let states = tokens.lines().map(|token| match table.by_token(token.as_bytes()) {
            Some(owner) => &owner.id,
            None if table.is_revoked(&TokenHash::of(token.as_bytes())) => "revoked",
            None => "unknown",
        });
        assert_eq!(Vec::from_iter(states), ["news", "shop", "revoked", "revoked", "late"]);
        assert_eq!(table.revoked_edges().is_empty(), release == "0.2.0");
        for (id, host) in [("news", "moved.example"), ("gone", "gone.example")] {
            assert!(table.may_have_had(id, &Host::parse_pattern(host).unwrap()), "{release}");
        }
        assert_eq!((table.former_ids().count(), table.last_rerouted_at()), (2, replayed.last_rerouted_at()));
        assert!(table.last_rerouted_at() > 0, "{release}");

        let change =
            replayed.encode_checked(&replayed.plan(1, &[Operation::Remove { id: "late".into() }]).unwrap());
        let (change, version) = (change.unwrap(), table.version() + 1);
        table.apply(version, &change.public, &change.secret).unwrap();
        edge.apply(version, &change.public, &[]).unwrap();
        assert_eq!((table.len(), table.snapshot().public), (2, edge.snapshot().public));
    }
}
