use std::collections::BTreeSet;

use larkspur_credentials::{Cipher, IntakeKeys, ServerId};

fn networks() -> [IntakeKeys; 2] {
    [[1; 32], [2; 32]].map(|key| IntakeKeys::new(&key))
}

#[test]
fn a_mac_is_good_for_one_server_one_purpose_and_one_value() {
    let [ours, theirs] = networks();
    let key = ours.enrol(ServerId::named("Lima-1")).key;
    let mac = key.mac("ask", &7u64);
    assert!(ours.enrol(ServerId::named("lima-1")).key.verify("ask", &7u64, &mac));
    assert!(!key.verify("ask", &8u64, &mac) && !key.verify("answer", &7u64, &mac));
    for other in [ours.enrol(ServerId::named("lima-2")).key, theirs.enrol(ServerId::named("lima-1")).key] {
        assert!(!other.verify("ask", &7u64, &mac));
    }
    assert!(!ours.shared().verify("ask", &7u64, &mac));
    assert!(!key.verify_bytes("a", b"bc", &key.mac_bytes("ab", b"c")));
}

#[test]
fn a_signature_is_good_for_one_network_one_purpose_and_one_value() {
    let [ours, theirs] = networks();
    let (public, signature) = (ours.enrol(ServerId(1)).intakes, ours.sign("era", &7u64));
    assert!(public.verify("era", &7u64, &signature));
    assert!(!public.verify("era", &8u64, &signature) && !public.verify("table", &7u64, &signature));
    assert!(!public.verify("era", &7u64, &theirs.sign("era", &7u64)));
}

#[test]
fn a_sealed_text_is_hidden_and_opens_only_intact_with_its_key_and_purpose() {
    let [ours, theirs] = networks();
    let sealed = ours.seal("vote", b"token hash");
    assert_eq!(sealed.len(), 10 + Cipher::OVERHEAD_BYTES);
    assert!(!sealed.windows(5).any(|part| part == b"token"));
    assert_eq!(ours.open("vote", &sealed).unwrap(), b"token hash");
    assert!(ours.open("call", &sealed).is_none() && theirs.open("vote", &sealed).is_none());
    assert!(Cipher::new(&ours.enrol(ServerId(1)).key).open("vote", &sealed).is_none());
    for index in 0..sealed.len() {
        let mut changed = sealed.clone();
        changed[index] ^= 1;
        assert!(ours.open("vote", &changed).is_none() && ours.open("vote", &sealed[..index]).is_none());
    }
}

#[test]
fn each_revocation_gives_another_packet_key() {
    let [ours, _] = networks();
    let lists = [vec![], vec![ServerId(1)], vec![ServerId(2)], vec![ServerId(1), ServerId(2)]];
    let keys: BTreeSet<_> = lists.map(|list| ours.packet_key(&list.into_iter().collect())).into();
    assert_eq!(keys.len(), 4);
}
