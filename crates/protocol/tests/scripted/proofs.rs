//! An intake that restarts on the same boot proves its disk by the record of its votes.

use std::ops::Range;

use larkspur_protocol::{IntakeState, VoteRecord};

use crate::network::{Disk, Net, NodeId, ms, secs};

fn all_accept(net: &Net, mut intakes: Range<NodeId>) -> bool {
    intakes.all(|intake| net.state(intake) == IntakeState::Accepting)
}

#[test]
fn a_bare_majority_of_proven_disks_goes_on_at_once_and_no_server_notices() {
    for (intakes, restarted) in [(3, 1), (3, 2), (5, 3), (7, 1), (7, 2), (7, 4)] {
        let mut net = Net::new(intakes);
        let [server] = net.add_city("north");
        let majority = intakes / 2 + 1;
        net.acknowledged_change(0, b"a");
        (majority..intakes).for_each(|intake| net.crash(intake));
        // Processes that die before they have recovered, as in a bad deploy, spoil no proof.
        for lifetime in [0, 3, 25, 30, 60, 500].map(ms) {
            net.submit(0, 1);
            (0..restarted).for_each(|intake| net.restart_process(intake));
            net.run_while(lifetime, |net| net.is_serving(server));
        }
        assert!(all_accept(&net, 0..majority));
        net.acknowledged_purge(0);
        net.acknowledged_change(0, b"b");
        net.run_while(secs(10), |net| net.is_serving(server));
        assert_eq!((net[server].host.sweeps(), net[server].host.last_resorts()), (0, vec![]));
    }
}

/// Intake 2 is down. Then 0 and 1 alone save a purge and a change, and die. Returns 0's disk and record from before that.
fn save_without_the_third(net: &mut Net) -> (Disk, Option<VoteRecord>) {
    net.acknowledged_change(0, b"a");
    net.run(secs(1));
    net.crash(2);
    net.run(secs(1));
    let earlier = (net[0].host.disk.clone(), net[0].host.votes.clone());
    net.acknowledged_purge(1);
    net.acknowledged_change(1, b"b");
    net.run(secs(1));
    (0..2).for_each(|intake| net.crash(intake));
    net.run(ms(100));
    earlier
}

#[test]
fn a_folder_that_is_put_back_or_emptied_on_the_same_boot_is_known_for_old() {
    let harms: [fn(&mut Disk, Disk); 3] =
        [|disk, _| *disk = Disk::empty(3), |disk, backup| *disk = backup, |disk, _| disk.table.clear()];
    for harm in harms {
        let mut net = Net::new(3);
        let (backup, _) = save_without_the_third(&mut net);
        harm(&mut net[0].host.disk, backup);
        // The first process must leave no record that proves the second.
        for _ in 0..2 {
            [0, 2].into_iter().for_each(|intake| net.restart_process(intake));
            net.run_while(secs(10), |net| [0, 2].iter().all(|&it| net.state(it) != IntakeState::Accepting));
        }
        net.restart_process(1);
        net.settle();
        net.run_until(secs(1), |net| net.all_have(2));
    }
}

#[test]
fn a_log_that_has_lost_a_frame_is_not_proven() {
    let mut net = Net::new(3);
    let [server] = net.add_city("north");
    save_without_the_third(&mut net);
    net[0].host.disk.frames.pop();
    [0, 2].into_iter().for_each(|intake| net.restart_process(intake));
    net.run_while(secs(2), |net| net.state(0) == IntakeState::AwaitingPeers);
    net.run_until(secs(5), |net| net[server].host.sweeps() > 0);
}

#[test]
fn a_crash_does_not_verify_an_intake_that_went_on_after_a_power_cut() {
    let mut net = Net::new(3);
    save_without_the_third(&mut net);
    [0, 2].into_iter().for_each(|intake| net.restart(intake));
    net.settle();
    [0, 2].into_iter().for_each(|intake| net.restart_process(intake));
    net.run(ms(500));
    assert!(net.state(0) == IntakeState::Accepting && net.intake_status(0).is_table_frozen);
}

#[test]
fn a_peer_that_has_seen_more_voids_a_record_that_came_back_with_its_disk() {
    for has_restarted in [false, true] {
        let mut net = Net::new(3);
        net.run(secs(1));
        let snapshot = (net[0].host.disk.clone(), net[0].host.votes.clone());
        if has_restarted {
            net.restart_process(0);
        }
        net.run(secs(2));
        net.isolate(&[2]);
        net.acknowledged_change(0, b"a");
        (0..2).for_each(|intake| net.crash(intake));
        net.run(ms(100));
        net.heal();
        (net[0].host.disk, net[0].host.votes) = snapshot;
        net.restart_process(0);
        net.run_while(secs(10), |net| net.state(0) == IntakeState::AwaitingPeers);
    }
}

#[test]
fn a_replaced_machine_is_not_proven_beside_one_that_saw_its_successor() {
    let mut net = Net::new(3);
    net.crash(0);
    let successor = net.add_intake(0);
    net.settle();
    net.isolate(&[successor, 1]);
    [0, 2].into_iter().for_each(|intake| net.restart_process(intake));
    net.run_while(secs(10), |net| [0, 2].iter().all(|&it| net.state(it) != IntakeState::Accepting));
    net.acknowledged_purge(successor);
}

/// A process cannot be copied, so its peers are given the notes that they would have of its later self.
#[test]
fn a_running_intake_that_shows_less_than_its_peers_have_noted_recovers_again_and_sweeps() {
    let mut net = Net::new(3);
    let [server] = net.add_city("north");
    let epoch = net.intake_status(0).epoch;
    net[1].host.disk.marks.write_counts.counts[0].0 += 1000;
    net.restart_process(1);
    net.run_until(secs(3), |net| net.intake_status(0).epoch > epoch && all_accept(net, 0..3));
    net.run(secs(1));
    assert_eq!(net[server].host.sweeps(), 1);
}

#[test]
fn an_old_folder_is_noticed_after_a_start_on_itself_or_on_an_empty_one() {
    for is_first_empty in [false, true] {
        let mut net = Net::new(3);
        let (backup, _) = save_without_the_third(&mut net);
        net.restart_process(2);
        for disk in [if is_first_empty { Disk::empty(3) } else { backup.clone() }, backup] {
            net.crash(0);
            net[0].host.disk = disk;
            net.restart_process(0);
            net.run_while(secs(10), |net| [0, 2].iter().all(|&it| net.state(it) != IntakeState::Accepting));
        }
    }
}
