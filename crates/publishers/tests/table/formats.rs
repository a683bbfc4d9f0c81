//! Stored bytes. `crates/intake/tests/daemon/old_tables.rs` opens whole folders of earlier releases.

use larkspur_publishers::{Operation, Publisher, Publishers};

use crate::{Network, publisher, remove};

const HASH: &str = "ca978112ca1bbdcafac231b39a23dc4da786eff8147c4e72b9807785afee48bb";

#[test]
fn the_stored_format_is_fixed() {
    let full = Publisher {
        purges_per_s: Some(9),
        purge_from: vec!["192.0.2.0/24".parse().unwrap()],
        purge_at_edges: true,
        staleness_bound_s: Some(3),
        www_alias: true,
        ..publisher("a")
    };
    let change = Publishers::default().plan(7, &[Operation::Add(full)]).unwrap().encode();
    let (public, secret) =
        (b"\x02\x00\x01a\x01\x09a.example\x16http://origin.example/", "01090201 00c0000200180304");
    let secret = format!("02000500{HASH}00{}", secret.replace(' ', ""));
    assert_eq!(change.public, [&public[..], b"\x01\x01\x03"].concat());
    assert_eq!(hex::encode(&change.secret), format!("{secret}0507"));

    let mut table = Publishers::default();
    table.apply(1, &change.public, &change.secret).unwrap();
    assert_eq!(table.snapshot().public, [&public[..], b"\x02\x00\x01\x01\x01\x01\x01\x03"].concat());
    assert_eq!(hex::encode(table.snapshot().secret), format!("{secret}0400090701010a0701"));
    // Every pulled file holds a checksum of it.
    assert_eq!(table.digest(), 13_549_445_077_390_627_781);
}

#[test]
fn a_node_refuses_whatever_a_later_release_has_added() {
    let change = Publishers::default().plan(7, &[Operation::Add(publisher("a"))]).unwrap().encode();
    let with_scope = hex::decode(format!("02000100{HASH}01000507")).unwrap();
    let [more_public, more_secret] = [&change.public, &change.secret].map(|part| [part, &[99][..]].concat());
    for (public, secret) in [
        (&change.public, &with_scope),
        (&change.public, &more_secret),
        (&more_public, &change.secret),
        (&vec![3], &Vec::new()),
    ] {
        assert!(Publishers::default().apply(1, public, secret).unwrap_err().to_string().contains("upgrade"));
    }
}

#[test]
fn a_large_public_part_is_compressed_and_one_that_is_cut_short_is_refused() {
    let table = Publishers::new((0..2000).map(|number| publisher(&format!("p{number}")))).unwrap();
    let whole = table.snapshot();
    assert!(whole.public.len() < 20 * table.len(), "{} bytes", whole.public.len());
    let read = Publishers::from_snapshot(1, &whole.public, &whole.secret).unwrap();
    assert!(read.digest() == table.digest() && read.iter().eq(table.iter()));
    for length in [1, 2, whole.public.len() / 2, whole.public.len() - 1] {
        assert!(Publishers::from_snapshot(1, &whole.public[..length], &[]).is_err(), "{length} bytes");
    }
}

/// It has 400 hosts of `platform`, to which each of the later versions added one.
#[test]
fn a_snapshot_of_0_3_0_opens_and_shrinks() {
    let (public, secret) =
        (include_bytes!("../snapshot-0.3.0/public"), include_bytes!("../snapshot-0.3.0/secret"));
    let [intake, edge] =
        [&secret[..], &[]].map(|secret| Publishers::from_snapshot(18, public, secret).unwrap());
    let mut network = Network { intake, edge };
    assert!(network.intake.snapshot().secret.len() * 4 < secret.len());
    network.reload();
    let table = &network.intake;
    assert_eq!((table.len(), table.revoked_tokens().len(), table.former_ids().count()), (2, 1, 1));
    assert_eq!(table.by_id("platform").unwrap().hosts.len(), 412);
    network.run(&[remove("platform")]).unwrap();
    assert_eq!(network.intake.snapshot().public, network.edge.snapshot().public);
}
