//! A request above a gap in its stream, whose intake died before any majority could count it.

use larkspur_protocol::PurgeId;
use larkspur_types::Purge;

use super::{Repeat, network};
use crate::dead_intakes::leave_a_gap;
use crate::network::{Disk, Net, NodeId, ms, secs};

const NUMBER: u64 = 1 << 50;

/// The request's own purge is the first of them.
fn times_applied(net: &Net, server: NodeId) -> usize {
    let purges = net[server].host.applied().flat_map(|frame| frame.purges());
    purges.filter(|purge| purge.to_bytes() == NUMBER.to_le_bytes()).count()
}

fn ask_above_a_gap_and_die(after_s: u16) -> (Net, NodeId) {
    let (mut net, server) = network(5);
    leave_a_gap(&mut net);
    let purges = [Purge::from_bytes(NUMBER.to_le_bytes())];
    net.with_intake(0, |intake, _, host| intake.submit_twice(NUMBER, 1, &purges, after_s, host));
    net.run(ms(300));
    net.crash(0);
    assert_eq!((times_applied(&net, server), net.outcome(NUMBER)), (1, None));
    (net, server)
}

fn restart_in_turn(net: &mut Net) {
    for intake in 1..5 {
        net.restart_process(intake);
        net.settle();
        net.run(secs(10));
    }
}

#[test]
fn no_restart_makes_its_repeat_again() {
    let (mut net, server) = ask_above_a_gap_and_die(1);
    net.run(secs(10));
    assert_eq!(times_applied(&net, server), 2);
    restart_in_turn(&mut net);
    assert_eq!(times_applied(&net, server), 2);
}

#[test]
fn restarted_intakes_make_it_once_the_gap_is_filled_or_covered() {
    for keeps_disk in [true, false] {
        let (mut net, server) = ask_above_a_gap_and_die(45);
        restart_in_turn(&mut net);
        net.heal();
        if !keeps_disk {
            net[0].host.disk = Disk::empty(5);
        }
        net.restart(0);
        net.settle();
        net.crash(0);
        net.run_until(secs(60), |net| times_applied(net, server) == 2);
    }
}

/// The gap is only in this log, so the request was acknowledged.
#[test]
fn an_intake_that_starts_with_it_above_a_gap_of_its_own_gives_no_early_receipt() {
    let (mut net, server) = network(3);
    net.isolate(&[2]);
    net.acknowledged_purge(0);
    net.run(ms(100));
    net.heal();
    net.drop_if(|packet| packet.from == 2);
    let repeat = Repeat::ask(&mut net, 0, 10);
    net.run(ms(200));
    let PurgeId { position, .. } = repeat.id;
    let held =
        Vec::from_iter(net[2].host.disk.frames.iter().filter(|it| it.stream == 0).map(|it| it.position));
    assert!(held.contains(&position), "the script has missed its aim");
    assert!((held.len() as u64) <= position.sequence(), "the script has missed its aim");
    net.crash(2);
    net.heal();
    net.restart_process(2);
    net.settle();
    for _ in 0..100 {
        net.run(ms(20));
        repeat.check(&net, server);
    }
    repeat.comes_once(&mut net, server, secs(3));
}
