//! Networks that are older than their logs. The modules on repeats, rosters and retirements have more such scripts.

use larkspur_base::timing::{FRAMES_KEPT_LONG, UNNAMED_AWAITED_FOR};
use larkspur_protocol::IntakeState;

use crate::network::{Disk, Net, NodeId, kind, ms, secs};

/// Has the log drop all that it holds, as soon as it may.
pub fn expire(net: &mut Net, intake: NodeId) {
    let disk = &mut net[intake].host.disk;
    disk.expiring = disk.once_held.clone();
}

/// Runs until neither a log nor a node's memory has the frames so far. Only the `busy` intakes take purges, so the last
/// frames of the other streams stay in memory. The log of an intake that takes no purges now does not age.
pub fn outlive_logs(net: &mut Net, busy: &[NodeId]) {
    let (began, step) = (net.now(), std::mem::replace(&mut net.step, ms(4)));
    while net.now() - began < FRAMES_KEPT_LONG + secs(5) {
        busy.iter().for_each(|&intake| _ = net.submit(intake, 1));
        net.run(ms(100));
    }
    net.step = step;
    let is_at_work = |net: &Net, node: NodeId| {
        let voters = |node: NodeId| net[node].intake().map(|it| it.roster().voters());
        voters(node) == voters(busy[0]) && net.state(node) == IntakeState::Accepting
    };
    for intake in Vec::from_iter(net.ids().filter(|&node| is_at_work(net, node))) {
        expire(net, intake);
    }
    net.run(secs(2));
}

/// As the manual says: it waits until the intake is sound again.
pub fn replace_disk(net: &mut Net, intake: NodeId) {
    net.crash(intake);
    net[intake].host.disk = Disk::empty(net[intake].config.intakes.len());
    net.restart(intake);
    net.run_until(secs(20), |net| net.state(intake) == IntakeState::Accepting);
    net.run(secs(2));
}

/// No node has the last frame of intake 2 in memory, and no log would supply it.
fn with_a_quiet_stream() -> Net {
    let mut net = Net::new(3);
    net.acknowledged_purge(2);
    net.run_with_purges(secs(1), 0, ms(10));
    (0..3).for_each(|intake| expire(&mut net, intake));
    net.run(secs(2));
    for intake in 0..2 {
        net.restart_process(intake);
        net.settle();
    }
    net.drop_if(|packet| packet.from == 2 && packet.kind() == kind::REPAIR);
    net
}

/// It takes its first word from another intake, and its leases from intake 0 alone.
fn add_server_beside_the_first_intake(net: &mut Net) -> NodeId {
    let server = net.add_server("north");
    net.drop_if(move |packet| match packet.kind() {
        kind::LEASE_GRANTS => packet.from != 0,
        kind::ANSWER => (packet.from, packet.to) == (0, server) && packet.sent.subsec_millis() < 500,
        _ => false,
    });
    server
}

#[test]
fn a_new_disk_copies_a_quiet_streams_last_frame_and_keeps_it() {
    let mut net = with_a_quiet_stream();
    replace_disk(&mut net, 0);
    assert!(net[0].host.disk.frames.iter().all(|frame| frame.stream != 2));
    net.drop_if(|packet| packet.kind() == kind::ENDINGS);
    net.restart_process(0);
    net.settle();
    // The feed's cursors need it too.
    let progress = net[0].intake().unwrap().log_progress(larkspur_types::Time::ZERO);
    let last = net[2].host.disk.frames.iter().rfind(|frame| frame.stream == 2).unwrap();
    assert_eq!(progress.copied_tip(2), Some(last.borrowed().tip()));
    let server = add_server_beside_the_first_intake(&mut net);
    net.run_until(UNNAMED_AWAITED_FOR, |net| net.is_serving(server));
}

/// An earlier release gives no answer.
#[test]
fn a_new_server_is_confirmed_by_an_intake_that_cannot_name_that_frame() {
    let mut net = with_a_quiet_stream();
    net.drop_if(|packet| packet.kind() == kind::ENDINGS);
    replace_disk(&mut net, 0);
    let server = add_server_beside_the_first_intake(&mut net);
    assert!(net.run_until(secs(8), |net| net.is_serving(server)) > UNNAMED_AWAITED_FOR);
    let purge = net.acknowledged_purge(2);
    net.run_until(secs(1), |net| net.has_applied(server, purge));
}
