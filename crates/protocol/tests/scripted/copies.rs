//! Servers keep copies of the table, which only intakes can open, and which nobody can alter.

use bytes::Bytes;
use larkspur_protocol::{CopyEnd, CopyWrite, IntakeKeys, open_copy};

use crate::network::{Disk, Net, NodeId, intake_keys, ms, secs};

/// A server's disk.
#[derive(Default)]
struct Copies {
    current: Vec<Bytes>,
    end: Option<CopyEnd>,
    set_aside: Vec<Bytes>,
}

impl Copies {
    fn follow(&mut self, net: &mut Net, server: NodeId) -> &mut Self {
        while let Some(write) = net[server].server_mut().unwrap().next_copy_write(self.end).0 {
            match write {
                CopyWrite::Append(parts, end) => {
                    self.current.extend(parts);
                    self.end = Some(end);
                }
                CopyWrite::Replace(parts, end) => (self.current, self.end) = (parts, Some(end)),
                CopyWrite::SetAside => {
                    self.set_aside.push(std::mem::take(&mut self.current).concat().into());
                    self.end = None;
                }
            }
        }
        self
    }

    fn secret(&self) -> Option<Vec<u8>> {
        secret_of(self.current.concat().into(), &intake_keys())
    }
}

fn secret_of(copy: Bytes, keys: &IntakeKeys) -> Option<Vec<u8>> {
    let entries = open_copy(copy.clone(), CopyEnd::of(copy)?.label, keys)?;
    Some(entries.iter().flat_map(|entry| entry.content.secret.to_vec()).collect())
}

fn change(net: &mut Net, text: &[u8]) {
    let version = net.acknowledged_change(0, text);
    net.run_until(secs(20), |net| net.all_have(version));
}

#[test]
fn a_copy_follows_changes_and_snapshots_and_no_secret_travels_or_lies_in_the_clear() {
    let (mut net, mut copies) = (Net::new(3), Copies::default());
    let [_, _, leaf] = net.add_city("north");
    let sent = net.record(|net| {
        for _ in 0..1500 {
            change(net, b"hidden");
            copies.follow(net, leaf);
        }
    });
    assert_eq!(copies.secret(), Some(b"HIDDEN".repeat(1500)));
    assert!(copies.set_aside.is_empty() && copies.current.len() < 4 * 1100);
    let shows = |bytes: &[u8]| bytes.windows(6).any(|it| it == b"HIDDEN");
    assert!(!sent.iter().any(|packet| shows(&packet.bytes)) && !shows(&copies.current.concat()));
}

#[test]
fn a_copy_does_not_open_with_a_gap_a_changed_byte_or_other_keys() {
    let (mut net, mut copies) = (Net::new(3), Copies::default());
    let [server] = net.add_city("north");
    [b"a", b"b", b"c"].into_iter().for_each(|text| change(&mut net, text));
    let (parts, keys) = (copies.follow(&mut net, server).current.clone(), intake_keys());
    let (whole, label) = (parts.concat(), copies.end.unwrap().label);
    assert_eq!(copies.secret().unwrap(), b"ABC");
    for entry in 0..3 {
        let gapped = [&parts[..4 * entry], &parts[4 * entry + 4..]].concat().concat();
        assert!(open_copy(gapped.into(), label, &keys).is_none(), "entry {entry}");
    }
    for place in 0..whole.len() {
        let mut changed = whole.clone();
        changed[place] ^= 1;
        assert!(open_copy(changed.into(), label, &keys).is_none(), "byte {place}");
    }
    assert_eq!(secret_of(whole.clone().into(), &IntakeKeys::new(&[9; 32])), None);
    let torn = Bytes::copy_from_slice(&whole[..whole.len() - 1]);
    assert_eq!(secret_of(torn, &keys).unwrap(), b"AB");
}

#[test]
fn only_feeders_are_sent_the_sealed_part_of_a_large_snapshot() {
    let (mut net, large) = (Net::new(3), vec![b'x'; 3 << 20]);
    change(&mut net, &large);
    let [feeder, _, _, leaf] = net.add_city("north");
    change(&mut net, b"y");
    let [mut feeders, mut leafs] = [(); 2].map(|()| Copies::default());
    for _ in 0..20 {
        feeders.follow(&mut net, feeder);
        leafs.follow(&mut net, leaf);
        net.run(ms(500));
    }
    assert!(feeders.secret() == Some([&large[..], b"y"].concat().to_ascii_uppercase()));
    assert!(leafs.end.is_none() && net.status(leaf).state_bytes < 4 << 20);
}

#[test]
fn a_feeder_frees_a_large_sealed_part_once_it_is_copied_and_a_later_feeder_still_gets_it() {
    let (mut net, large) = (Net::new(3), vec![b'x'; 3 << 20]);
    change(&mut net, &large);
    let feeders = ["north", "south"].map(|city| net.add_city::<2>(city));
    change(&mut net, b"y");
    let mut copies = feeders.as_flattened().iter().map(|&it| (it, Copies::default())).collect::<Vec<_>>();
    for count in 1..=copies.len() {
        let is_freed = (0..200).any(|_| {
            net.run(ms(500));
            let states = copies[..count].iter_mut().map(|(feeder, copies)| {
                copies.follow(&mut net, *feeder).end.is_some() && net.status(*feeder).state_bytes < 4 << 20
            });
            states.filter(|&is_freed| is_freed).count() == count
        });
        assert!(is_freed, "feeder {count}");
    }
    let sent = net.record(|net| {
        change(net, b"z");
        for (feeder, copies) in &mut copies {
            copies.follow(net, *feeder);
            assert!(copies.secret() == Some([&large[..], b"yz"].concat().to_ascii_uppercase()));
        }
        net.run(secs(2));
    });
    assert!(sent.iter().map(|packet| packet.bytes.len()).sum::<usize>() < 3 << 20, "it was fetched again");
}

#[test]
fn a_server_sets_its_copy_aside_after_a_restore_or_old_disks_and_offers_it_once_the_loss_is_reported() {
    for is_restore in [true, false] {
        let (mut net, mut copies) = (Net::new(3), Copies::default());
        let [server] = net.add_city("north");
        net.checks_promises = false;
        change(&mut net, b"a");
        net.run(secs(1));
        let old = [0, 1, 2].map(|it| if is_restore { Disk::empty(3) } else { net[it].host.disk.clone() });
        change(&mut net, b"b");
        copies.follow(&mut net, server);
        for (intake, disk) in old.into_iter().enumerate() {
            net[intake].host.disk = disk;
            net.restart(intake);
        }
        if is_restore {
            net.run(secs(3));
            net.acknowledged_change(0, b"a");
        }
        let holders = |net: &mut Net| net.with_intake(1, |intake, now, _| intake.servers_with_copies(now));
        let is_offered = (0..1000).any(|_| {
            let has_any = !copies.follow(&mut net, server).set_aside.is_empty();
            net[server].server_mut().unwrap().offer_copies(has_any);
            net.run(ms(10));
            !holders(&mut net).is_empty()
        });
        assert!(is_offered && larkspur_types::reports_loss(1, net.table(1).version));
        assert_eq!(secret_of(copies.set_aside[0].clone(), &intake_keys()).unwrap(), b"AB");
        assert_eq!(copies.secret().unwrap(), b"A");
    }
}
