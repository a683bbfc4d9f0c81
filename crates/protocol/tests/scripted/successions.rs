//! What an intake's next process may take over from one that stopped cleanly.

use larkspur_protocol::{IntakeState, Succession};

use crate::network::{Net, NodeId, kind, ms, secs};

fn start_after(net: &mut Net, intake: NodeId, succession: Succession) {
    net.restart(intake);
    net.with_intake(intake, |intake, _, _| intake.succeed(succession));
    net.run_until(secs(5), |net| net.state(intake) == IntakeState::Accepting);
}

fn restart_cleanly(net: &mut Net, intake: NodeId) {
    let succession = net.stop_intake(intake).expect("it has handed over");
    start_after(net, intake, succession);
}

fn network() -> Net {
    let mut net = Net::new(3);
    net.add_city::<2>("north");
    net.run(secs(10));
    net
}

fn has_prompt_receipts(net: &mut Net) -> bool {
    let purge = net.acknowledged_purge(0);
    net.time_until(ms(600), |net| net.is_done(purge)).is_some()
}

#[test]
fn a_rolling_restart_delays_no_receipt() {
    let mut net = network();
    for intake in [1, 2, 0, 1] {
        restart_cleanly(&mut net, intake);
        assert!(has_prompt_receipts(&mut net), "after intake {intake}");
    }
}

#[test]
fn a_graceful_stop_soon_after_a_crash_delays_no_receipt() {
    for stops in [false, true] {
        let mut net = network();
        for intake in [1, 2] {
            net.restart(intake);
            net.run(secs(1));
        }
        net.run(secs(5));
        for intake in [1, 2].into_iter().filter(|_| stops) {
            let succession = net.stop_intake(intake);
            net.restart(intake);
            net.with_intake(intake, |intake, _, _| succession.into_iter().for_each(|it| intake.succeed(it)));
            net.run(secs(1));
        }
        net.run(secs(4));
        let cause = if stops { "the graceful stop" } else { "the crash" };
        assert!(has_prompt_receipts(&mut net), "{cause} has delayed a receipt");
    }
}

/// Intake 6 and its server rest on answers from processes that crash, and whose successors never hear of them.
#[test]
fn a_graceful_stop_does_not_cut_short_the_wait_after_a_crash() {
    let (mut net, server) = with_server_cut_off_beside_its_intake();
    for intake in 1..5 {
        net.restart(intake);
        net.run_until(secs(5), |net| net.state(intake) == IntakeState::Accepting);
        net.run(ms(100));
    }
    (1..5).for_each(|intake| restart_cleanly(&mut net, intake));
    assert_waits_out(&mut net, server);
}

#[test]
fn a_succession_is_void_once_another_process_has_had_the_index() {
    let mut net = network();
    for intake in [1, 2] {
        let succession = net.stop_intake(intake).unwrap();
        start_after(&mut net, intake, succession.clone());
        net.run(ms(100));
        // A crash would hold up receipts by itself.
        net.stop_intake(intake).unwrap();
        start_after(&mut net, intake, succession);
    }
    assert!(!has_prompt_receipts(&mut net));
}

fn with_server_cut_off_beside_its_intake() -> (Net, NodeId) {
    let mut net = Net::new(7);
    let server = net.add_server("north");
    net.drop_if(|packet| packet.kind() == kind::FORWARD);
    (0..6).for_each(|intake| net.cut(server, intake));
    net.run(secs(10));
    net.isolate(&[6, server]);
    (net, server)
}

#[test]
fn successors_wait_for_a_server_that_was_cut_off_with_its_intake() {
    let (mut net, server) = with_server_cut_off_beside_its_intake();
    (1..5).for_each(|intake| restart_cleanly(&mut net, intake));
    assert_waits_out(&mut net, server);
}

#[track_caller]
fn assert_waits_out(net: &mut Net, server: NodeId) {
    let purge = net.acknowledged_purge(0);
    net.run(ms(600));
    assert!(net.is_serving(server) && net.lacks(server, purge), "the script has missed its aim");
    net.run_until(secs(11), |net| net.is_done(purge));
    assert!(!net.is_serving(server));
}
