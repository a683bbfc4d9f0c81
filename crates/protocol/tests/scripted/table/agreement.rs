use std::collections::BTreeMap;

use larkspur_protocol::{IntakeState, TableRefusal};

use super::{add_loss, carries_table, text};
use crate::network::{Disk, Net, NodeId, Ticket, kind, ms, secs};

fn wipe(net: &mut Net, intake: NodeId, intakes: usize) {
    net.crash(intake);
    net[intake].host.disk = Disk::empty(intakes);
    net.restart(intake);
}

fn outcome(net: &mut Net, ticket: Ticket) -> Result<u64, TableRefusal> {
    net.run_until(secs(6), |net| net.table_outcome(ticket).is_some());
    net.table_outcome(ticket).unwrap()
}

#[test]
fn without_a_proposal_nothing_is_written_sent_or_installed() {
    let mut net = Net::new(3);
    let packets = net.record(|net| _ = net.add_city::<2>("north"));
    assert!(packets.iter().all(|packet| !matches!(packet.kind(), kind::TABLE_REQUEST | kind::TABLE_PARCEL)));
    assert!((0..3).all(|intake| net.takes_tokens(intake) && net[intake].host.disk.table.is_empty()));
}

#[test]
fn a_lone_intake_keeps_a_table_too() {
    let mut net = Net::new(1);
    let [server] = net.add_city("north");
    assert_eq!([net.acknowledged_change(0, b"a"), net.acknowledged_change(0, b"b")], [1, 2]);
    net.restart(0);
    net.run_until(secs(12), |net| net.table_done() == 2);
    assert_eq!([&net.table(0).public, &net.table(server).public], [b"ab"; 2]);
}

#[test]
fn of_two_changes_made_at_once_one_is_told_and_can_be_made_again() {
    let mut net = Net::new(3);
    let tickets = [net.propose(0, b"a"), net.propose(2, b"b")];
    let busy = net.propose(0, b"c");
    assert_eq!(net.table_outcome(busy), Some(Err(TableRefusal::Busy)));
    assert_eq!(tickets.map(|ticket| outcome(&mut net, ticket)), [Err(TableRefusal::Conflict), Ok(1)]);
    assert_eq!(net.acknowledged_change(0, b"a"), 2);
    net.run_until(secs(1), |net| net.all_have(2));
    assert_eq!(net.table(1).public, b"ba");
}

#[test]
fn an_intake_without_a_majority_makes_no_change() {
    let mut net = Net::new(3);
    net.isolate(&[0]);
    let ticket = net.propose(0, b"a");
    assert_eq!(outcome(&mut net, ticket), Err(TableRefusal::Unavailable));
    net.heal();
    net.run_while(secs(3), |net| net.table(0).version == 0);
}

#[test]
fn a_failed_disk_settles_the_proposal() {
    let mut net = Net::new(3);
    net[0].host.disk.is_broken = true;
    let ticket = net.propose(0, b"a");
    assert_eq!(outcome(&mut net, ticket), Err(TableRefusal::Unavailable));
    assert_eq!(net.acknowledged_change(1, b"b"), 1);
}

#[test]
fn nothing_is_in_force_until_a_majority_has_synced_it() {
    let mut net = Net::new(3);
    let [server] = net.add_city("north");
    net.acknowledged_change(0, b"a");
    net.run(ms(100));
    (1..3).for_each(|intake| net[intake].host.disk.is_held = true);
    let ticket = net.propose(0, b"b");
    assert_eq!(outcome(&mut net, ticket), Err(TableRefusal::Unknown));
    assert!([0, 1, 2, server].iter().all(|&node| net.table(node).version == 1));
    net[1].host.disk.is_held = false;
    net.run_until(secs(4), |net| net.table(server).version == 2);
}

#[test]
fn a_chosen_change_is_not_in_force_until_a_majority_has_synced_that_it_is_chosen() {
    let mut net = Net::new(3);
    let [server] = net.add_city("north");
    net.propose(0, b"a");
    let has_accepted = |net: &Net, intake: usize| net[intake].host.disk.table.len() == 2;
    net.run_until(ms(50), |net| has_accepted(net, 1) && has_accepted(net, 2));
    (1..3).for_each(|intake| net[intake].host.disk.is_held = true);
    net.run_while(secs(1), |net| net.table(0).version == 0 && net.table(server).version == 0);
    assert_eq!(net[0].host.disk.open_table().version(), 1);
    net[1].host.disk.is_held = false;
    net.run_until(ms(100), |net| net.table(server).version == 1);
}

#[test]
fn a_proposal_whose_proposer_died_is_finished_without_waiting_for_another() {
    let mut net = Net::new(5);
    net.acknowledged_change(0, b"a");
    net.run(ms(50));
    // Intake 4 gets promises but its proposal reaches nobody, so the old leader's can win no majority.
    net.isolate(&[0, 1]);
    net.drop_if(|packet| packet.from == 4 && carries_table(packet));
    net.propose(4, b"c");
    net.propose(0, b"b");
    net.run(ms(50));
    net.crash(4);
    net.crash(0);
    net.heal();
    net.run_while(ms(500), |net| net.table(1).version == 1);
    net.run_until(secs(3), |net| net.all_have(2));
    assert_eq!(net.table(3).public, b"ab");
}

#[test]
fn a_new_leader_fetches_and_finishes_a_change_that_only_the_old_one_knows_to_be_chosen() {
    let mut net = Net::new(3);
    net.acknowledged_change(0, b"a");
    net.run(ms(100));
    net.cut(0, 1);
    net.drop_if(|packet| {
        packet.kind() == kind::FORWARD || (packet.from == 0 && packet.kind() == kind::REPORT)
    });
    net.hold_if(|packet| packet.to == 1 && carries_table(packet));
    net.propose(0, b"b");
    net.run_until(ms(100), |net| net[0].host.disk.open_table().version() == 2);

    net.isolate(&[0]);
    let rival = net.propose(1, b"c");
    net.run_while(ms(300), |net| net.table_outcome(rival).is_none());
    net.release();
    assert_eq!(outcome(&mut net, rival), Err(TableRefusal::Conflict));
    assert_eq!(net.table(1).public, b"ab");
}

/// Does something to the intakes after each of the first milliseconds of a change, and then makes another.
fn interrupt_at_every_step(fault: impl Fn(&mut Net)) {
    let mut survived = 0;
    for step in 0..20 {
        let mut net = Net::new(3);
        net.acknowledged_change(1, b"a");
        net.run(ms(50));
        let ticket = net.propose(0, b"b");
        net.run(ms(step));
        fault(&mut net);
        net.settle();
        net.run(secs(2));
        let version = net.acknowledged_change(2, b"c");
        net.run_until(secs(1), |net| net.all_have(version));
        let has_it = net.table(0).public == b"abc";
        assert!(has_it || net.table(0).public == b"ac", "step {step}");
        assert!(has_it || !matches!(net.table_outcome(ticket), Some(Ok(_))), "step {step}");
        survived += usize::from(has_it);
    }
    assert!((1..20).contains(&survived), "the steps must span the whole change");
}

#[test]
fn an_acknowledged_change_outlives_its_proposers_disk() {
    interrupt_at_every_step(|net| wipe(net, 0, 3));
}

#[test]
fn an_acknowledged_change_outlives_a_power_cut_everywhere_and_one_lost_disk() {
    interrupt_at_every_step(|net| {
        (1..3).for_each(|intake| net.restart(intake));
        wipe(net, 0, 3);
    });
}

#[test]
fn a_wiped_intake_does_not_vote_until_it_has_copied_the_table() {
    let mut net = Net::new(3);
    net.acknowledged_change(0, b"a");
    net.drop_if(|packet| packet.to == 1 && carries_table(packet));
    wipe(&mut net, 1, 3);
    net.run_while(secs(3), |net| net.state(1) != IntakeState::Accepting && !net.takes_tokens(1));
    assert_eq!(net.state(1), IntakeState::Copying);
    net.heal();
    net.settle();
    net.run_until(ms(100), |net| net.takes_tokens(1) && net.table(1).public == b"a");
}

#[test]
fn the_table_outlives_every_disk_in_turn() {
    let mut net = Net::new(3);
    let large = text(300_000);
    net.acknowledged_change(0, &large);
    for intake in 0..3 {
        wipe(&mut net, intake, 3);
        net.settle();
        net.run_until(ms(100), |net| net.takes_tokens(intake));
        net.acknowledged_change(intake, b"x");
    }
    (0..3).for_each(|intake| net.restart(intake));
    net.run_until(secs(3), |net| net.all_have(4));
    assert!(net.table(1).public == [&large[..], b"xxx"].concat());
}

#[test]
fn servers_follow_intakes_that_were_all_restored_from_a_backup() {
    let mut net = Net::new(3);
    let servers = net.add_city::<2>("north");
    net.acknowledged_change(0, b"a");
    net.run(ms(100));
    let backups = [0, 1, 2].map(|intake| net[intake].host.disk.clone());
    for _ in 0..3 {
        net.acknowledged_change(0, b"b");
    }
    net.run(ms(100));
    net.checks_promises = false;
    for (intake, backup) in backups.into_iter().enumerate() {
        net.crash(intake);
        net[intake].host.disk = backup;
        net.restart(intake);
    }
    net.run_until(secs(10), |net| net.all_have(5));
    assert!(servers.iter().all(|&server| net.table(server).public == b"a"));
}

/// Each intake makes changes one after another.
#[derive(Default)]
struct Editors {
    open: BTreeMap<NodeId, (Ticket, String)>,
    begun: usize,
    acknowledged: Vec<(NodeId, String)>,
    refused: Vec<String>,
}

impl Editors {
    fn step(&mut self, net: &mut Net, intakes: usize) {
        for intake in (0..intakes).filter(|&intake| net[intake].is_running()).collect::<Vec<_>>() {
            if let Some((ticket, line)) = self.open.get(&intake).cloned() {
                match net.table_outcome(ticket) {
                    None => continue,
                    Some(Ok(_)) => self.acknowledged.push((intake, line)),
                    Some(Err(TableRefusal::Unknown)) => {}
                    Some(Err(_)) => self.refused.push(line),
                }
            }
            self.begun += 1;
            // Some need many datagrams.
            let line = format!(
                "<{}>{}",
                self.begun,
                "-".repeat(if self.begun.is_multiple_of(7) { 30_000 } else { 0 })
            );
            self.open.insert(intake, (net.propose(intake, line.as_bytes()), line));
        }
        net.run(ms(5));
    }

    fn check(&self, net: &mut Net) {
        net.heal();
        net.settle();
        net.run(secs(8));
        let table = String::from_utf8(net.table(0).public.clone()).unwrap();
        assert!(net.ids().all(|node| net.table(node).public == table.as_bytes()));
        assert!(self.acknowledged.iter().all(|(_, line)| table.matches(line).count() == 1));
        assert!(self.refused.iter().all(|line| !table.contains(line)));
    }
}

fn far_apart(intakes: usize) -> Net {
    let mut net = Net::new(intakes);
    for a in 0..intakes {
        (0..a).for_each(|b| net.set_delay(a, b, ms(20 + 20 * (a - b) as u64)));
    }
    net.run(secs(2));
    net
}

#[test]
fn an_outbid_intake_does_not_sit_out_a_turn_that_has_ended() {
    let mut net = Net::new(3);
    let [outbid, _] = [net.propose(0, b"a"), net.propose(2, b"b")];
    assert_eq!(outcome(&mut net, outbid), Err(TableRefusal::Conflict));
    let again = net.propose(0, b"a");
    net.run_until(ms(150), |net| net.table_outcome(again) == Some(Ok(2)));
}

#[test]
fn nobody_sits_out_the_turn_of_a_leader_that_has_fallen_silent() {
    let mut net = Net::new(3);
    net.propose(0, b"a");
    net.drop_if(|packet| packet.kind() == kind::TABLE_PARCEL && packet.from == 0);
    net.drop_if(|packet| packet.kind() == kind::TABLE_REQUEST && packet.to == 0);
    net.run(ms(20));
    net.isolate(&[0]);
    let ticket = net.propose(1, b"b");
    net.run_until(ms(300), |net| net.table_outcome(ticket) == Some(Ok(1)));
}

#[test]
fn nor_that_of_a_leader_that_is_heard_but_hears_nobody() {
    let mut net = Net::new(3);
    net.run(secs(1));
    net.drop_if(|packet| packet.to == 0);
    net.propose(0, b"a");
    net.run(ms(20));
    let ticket = net.propose(1, b"b");
    net.run_until(ms(300), |net| net.table_outcome(ticket) == Some(Ok(1)));
}

#[test]
fn nobody_sits_out_the_turn_of_a_loser_that_does_not_try_again() {
    let mut net = Net::new(3);
    let [outbid, _] = [net.propose(0, b"a"), net.propose(2, b"b")];
    assert_eq!(outcome(&mut net, outbid), Err(TableRefusal::Conflict));
    let next = net.propose(1, b"c");
    net.run_until(ms(200), |net| net.table_outcome(next) == Some(Ok(2)));
}

#[test]
fn duelling_proposers_all_get_turns_and_lose_nothing() {
    let (mut net, mut editors) = (far_apart(5), Editors::default());
    add_loss(&mut net, 10, 1);
    (0..8000).for_each(|_| editors.step(&mut net, 5));
    for intake in 0..5 {
        let turns = editors.acknowledged.iter().filter(|(by, _)| *by == intake).count();
        assert!(turns >= 3, "intake {intake} made {turns} of {} changes", editors.acknowledged.len());
    }
    editors.check(&mut net);
}

#[test]
fn duelling_proposers_agree_through_splits_crashes_and_lost_disks() {
    for seed in 0..6 {
        let intakes = if seed % 2 == 0 { 3 } else { 5 };
        let (mut net, mut editors) = (far_apart(intakes), Editors::default());
        net.add_city::<2>("north");
        let mut random = fastrand::Rng::with_seed(seed);
        let mut backup = (0, net[0].host.disk.clone());
        for _ in 0..30 {
            let victim = random.usize(..intakes);
            let are_recovered =
                |net: &Net| (0..intakes).all(|it| net.intake_status(it).intakes[it].recovered);
            match random.u8(..6) {
                0 => net.isolate(&[victim, random.usize(..intakes)]),
                1 => net.restart(victim),
                2 if are_recovered(&net) => wipe(&mut net, victim, intakes),
                3 if are_recovered(&net) => {
                    let (old, disk) = std::mem::replace(&mut backup, (victim, net[victim].host.disk.clone()));
                    net.crash(old);
                    net[old].host.disk = disk;
                    net.restart(old);
                }
                _ => {
                    net.heal();
                    add_loss(&mut net, 10, random.u64(..));
                }
            }
            editors.open.retain(|&intake, _| net[intake].host.started < net.now());
            (0..random.u32(1..300)).for_each(|_| editors.step(&mut net, intakes));
        }
        assert!(editors.acknowledged.len() >= 5, "seed {seed}: {}", editors.acknowledged.len());
        editors.check(&mut net);
    }
}

#[test]
fn secrets_are_never_in_the_clear_even_when_a_head_carries_them() {
    for is_cut in [false, true] {
        let mut net = Net::new(2);
        let [head] = net.add_city("north");
        net.run(secs(3));
        net.drop_if(move |packet| !packet.involves(head) && (is_cut || packet.kind() == kind::REPORT));
        net.run(ms(300));
        let sent = net.record(|net| {
            net.acknowledged_change(0, &[b's'; 5000]);
        });
        let has_secret = |bytes: &[u8]| bytes.windows(16).any(|run| run == [b'S'; 16]);
        assert!(!sent.iter().any(|packet| has_secret(&packet.bytes)));
    }
}
