//! What a table takes from servers' copies after a restore or a loss of changes.

use larkspur_publishers::{Change, Operation, Publishers, PublishersFile, TokenHash};
use larkspur_types::{Drain, DrainKind};

use crate::{add_token, edited, publisher, remove, revoke, saved, set_bound};

/// An intake's table, which is read back from its snapshot after each version.
#[derive(Clone, Default)]
struct Table(Publishers);

impl Table {
    fn founded_on(file: &PublishersFile) -> Self {
        let mut table = Self::default();
        table.commit(&table.0.plan_file(fastrand::u64(..), file, false).unwrap());
        table
    }

    fn first() -> Self {
        Self::founded_on(&first_file())
    }

    fn step(&mut self, version: u64, public: &[u8], secret: &[u8]) {
        self.0.apply(version, public, secret).unwrap();
        self.0.note_revision(fastrand::u64(..));
        let snapshot = self.0.snapshot();
        self.0 = Publishers::from_snapshot(version, &snapshot.public, &snapshot.secret).unwrap();
    }

    fn commit(&mut self, change: &Change) {
        let encoded = self.0.encode_checked(change).unwrap();
        self.step(self.0.version() + 1, &encoded.public, &encoded.secret);
    }

    fn after(&self, operations: &[Operation]) -> Self {
        let mut next = self.clone();
        for operation in operations {
            next.commit(&next.0.plan(fastrand::u64(..), std::slice::from_ref(operation)).unwrap());
        }
        next
    }

    fn after_loss(&self) -> Self {
        let mut next = self.clone();
        next.step(self.0.version() + 50, &[], &[]);
        next
    }

    fn pull(&self) -> PublishersFile {
        saved(&PublishersFile::of(&self.0))
    }

    fn restored(&self) -> Self {
        Self::founded_on(&self.pull())
    }

    fn shown(&self, copy: &Self, network: u64) -> Self {
        let (mut next, change) = (self.clone(), self.0.plan_adoption(9, &copy.0, network).unwrap());
        if !change.is_empty() {
            next.commit(&change);
            assert!(next.0.plan_adoption(10, &copy.0, network).unwrap().is_empty(), "it is taken twice");
        }
        next
    }

    fn bound(&self) -> Option<u32> {
        self.0.by_id("a").unwrap().staleness_bound_s
    }

    fn has_revoked(&self, token: &str) -> bool {
        self.0.is_revoked(&TokenHash::of(token.as_bytes())) && self.0.by_token(token.as_bytes()).is_none()
    }
}

fn first_file() -> PublishersFile {
    saved(&PublishersFile::new(Publishers::new(["a", "b", "c"].map(publisher)).unwrap()))
}

#[test]
fn a_descendant_is_adopted_with_its_requests_and_drains_and_the_approval_stays_due() {
    let backup = Table::first().after(&[set_bound("a", 3)]);
    let copy = backup.after(&[
        set_bound("a", 4),
        add_token("a", "new"),
        revoke("b"),
        remove("c"),
        Operation::RevokeEdges { names: vec!["lima-1".into()] },
        Operation::Drain(Drain { kind: DrainKind::City, name: "lima".into(), draining: true }),
    ]);
    let bases = [
        backup.restored(),
        backup.after_loss(),
        Table::first().after_loss(),
        Table::founded_on(&PublishersFile::default()).after_loss(),
    ];
    for base in bases {
        let table = base.shown(&copy, 1);
        assert_eq!(table.0.digest(), copy.0.digest());
        assert_eq!(table.0.revoked_tokens(), copy.0.revoked_tokens());
        assert_eq!(table.0.revoked_edges(), copy.0.revoked_edges());
        assert!(copy.0.made_requests().all(|made| table.0.version_made_by(made.0).is_some()));
        assert!(table.0.drains.cover(None, "lima") && table.0.awaits_approval());
    }
}

#[test]
fn a_copy_that_is_behind_or_beside_the_backup_gives_only_its_revocations() {
    let behind = Table::first().after(&[set_bound("a", 3)]);
    let beside = behind.after(&[set_bound("a", 5), revoke("b"), set_bound("a", 6), set_bound("a", 7)]);
    let backup = behind.after(&[set_bound("a", 4), revoke("c")]);
    for base in [backup.restored(), backup.after_loss()] {
        let table = base.shown(&behind, 1).shown(&beside, 2);
        assert!(table.bound() == Some(4) && table.has_revoked("b") && table.has_revoked("c"));
    }
}

#[test]
fn a_line_that_an_earlier_restore_abandoned_gives_way_whichever_comes_first() {
    let backup = Table::first();
    let abandoned = backup.after(&[set_bound("a", 5), revoke("b"), add_token("a", "x"), set_bound("a", 6)]);
    let last = backup.restored().after(&[Operation::Approve {}, set_bound("a", 3)]);
    let base = backup.restored();
    for table in [base.shown(&abandoned, 1).shown(&last, 2), base.shown(&last, 2).shown(&abandoned, 1)] {
        assert!(table.bound() == Some(3) && table.has_revoked("b") && table.0.by_token(b"x").is_none());
        assert_eq!(table.0.version_made_by(abandoned.0.made_requests().next().unwrap().0), None);
    }
}

#[test]
fn an_edit_or_an_approval_ends_adoption_and_a_revocation_neither_ends_it_nor_is_undone() {
    let backup = Table::first();
    let copy = backup.after(&[set_bound("a", 5), revoke("b")]);
    for operation in [Operation::Approve {}, set_bound("c", 3), remove("c"), add_token("c", "x")] {
        let closed = [
            backup.restored().after(std::slice::from_ref(&operation)),
            backup.after_loss().after(&[operation]).after_loss(),
        ];
        for (index, table) in closed.map(|table| table.shown(&copy, 1)).iter().enumerate() {
            assert!(table.bound().is_none() && table.has_revoked("b"), "{index}");
        }
    }
    let table = Table::founded_on(&edited(&backup.pull(), set_bound("a", 3))).shown(&copy, 1);
    assert!(table.bound() == Some(3) && table.has_revoked("b"));

    let table = backup.restored().after(&[revoke("a")]).shown(&copy, 1);
    assert!(table.bound() == Some(5) && table.has_revoked("a") && table.has_revoked("b"));
}

#[test]
fn a_first_file_that_the_copy_never_had_is_kept() {
    let copy = Table::first().after(&[set_bound("a", 5), revoke("b")]);
    let table = Table::founded_on(&edited(&first_file(), set_bound("a", 3))).after_loss().shown(&copy, 1);
    assert!(table.bound() == Some(3) && table.has_revoked("b"));
}

#[test]
fn damaged_request_keys_are_refused_by_name() {
    for keys in ["", "abcd", "not hexadecimal!"] {
        let error =
            PublishersFile::parse(format!("{{\"request_keys\":\"{keys}\"}}").as_bytes()).err().unwrap();
        assert!(format!("{error:#}").contains("`request_keys`"));
    }
}
