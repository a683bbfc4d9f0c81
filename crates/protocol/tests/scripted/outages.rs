//! Late purges keep their dates while intakes are down or slow, unless their own intake has restarted since.

use std::time::Duration;

use larkspur_types::Time;

use crate::network::{Disk, Net, NodeId, Ticket, Told, ms, secs};

/// An acknowledged purge from intake 0, and when the server's clock says that it was issued.
fn issue(net: &mut Net, server: NodeId) -> (Time, Ticket) {
    (net[server].now(), net.acknowledged_purge(0))
}

/// Heals the network, and returns how much too late the server then drops bodies for the purge.
fn doubt(net: &mut Net, server: NodeId, (issued, purge): (Time, Ticket)) -> Duration {
    net.heal();
    net.run_until(secs(5), |net| !net.lacks(server, purge));
    let dated = net[server].host.told.iter().find_map(|(_, told)| match told {
        Told::Apply { frame, dates } if frame.payload.starts_with(&purge.to_le_bytes()) => {
            Some(dates.drop_by)
        }
        _ => None,
    });
    dated.expect("the purge was applied") - issued
}

/// Heals the network. The purge must then drop every copy from before that, and none from over a second later.
#[track_caller]
fn assert_dated_when_heard(net: &mut Net, server: NodeId, purge: (Time, Ticket)) {
    let kept_away = net[server].now() - purge.0;
    let doubt = doubt(net, server, purge);
    assert!((kept_away..kept_away + secs(1)).contains(&doubt), "{doubt:?}, and kept away for {kept_away:?}");
}

/// A server that has heard every stream's clock, and has then been cut off for a while.
fn cut_off_server(intakes: usize) -> (Net, NodeId) {
    let mut net = Net::new(intakes);
    let [server] = net.add_city("north");
    net.run(secs(5));
    net.isolate(&[server]);
    net.run(secs(2));
    (net, server)
}

#[test]
fn only_the_purges_after_an_intakes_long_outage_are_dated_when_they_were_issued() {
    let (mut net, server) = cut_off_server(3);
    let before = issue(&mut net, server);
    // Its disk gets a later reading of its clock than any peer has heard.
    net.isolate(&[0]);
    net.run(secs(1));
    net.crash(0);
    net.run(secs(10));
    net.heal();
    net.isolate(&[server]);
    net.restart(0);
    net.run(secs(2));
    let after = issue(&mut net, server);
    net.run(secs(10));
    assert_dated_when_heard(&mut net, server, before);
    assert!(doubt(&mut net, server, after) < ms(400));
}

#[test]
fn a_dead_intakes_purge_keeps_its_date_while_the_others_restart_in_turn() {
    let (mut net, server) = cut_off_server(5);
    let purge = issue(&mut net, server);
    net.crash(0);
    for intake in 1..5 {
        net.run(secs(2));
        net.restart(intake);
    }
    net.run(secs(2));
    assert!(doubt(&mut net, server, purge) < ms(400));
}

#[test]
fn the_only_intake_dates_the_purges_after_its_restart() {
    let (mut net, server) = cut_off_server(1);
    let before = issue(&mut net, server);
    net.restart(0);
    net.run(secs(2));
    let after = issue(&mut net, server);
    net.run(secs(10));
    assert_dated_when_heard(&mut net, server, before);
    assert!(doubt(&mut net, server, after) < secs(1));
}

#[test]
fn a_purge_that_was_slow_to_be_saved_keeps_its_date_through_confirmations() {
    let mut net = Net::new(3);
    let [server] = net.add_city("north");
    net.drop_if(move |packet| packet.to == server && packet.carries_frames());
    (0..3).for_each(|intake| net[intake].host.disk.is_held = true);
    let (issued, purge) = (net[server].now(), net.submit(0, 1));
    net.run(ms(1800));
    assert!(net[server].host.confirmed() > Some(issued + secs(1)), "the script has missed its aim");
    assert!(doubt(&mut net, server, (issued, purge)) < ms(400));
}

#[test]
fn a_wiped_intake_dates_its_purges_after_reading_frames_that_no_running_node_has_heard_of() {
    let (mut net, server) = cut_off_server(3);
    let purge = issue(&mut net, server);
    net.run_with_purges(secs(2), 0, ms(10));
    (0..3).for_each(|intake| net.crash(intake));
    net.run(secs(10));
    net[0].host.disk = Disk::empty(3);
    (0..3).for_each(|intake| net.restart(intake));
    net.run(secs(3));
    let after = issue(&mut net, server);
    net.run(secs(10));
    assert_dated_when_heard(&mut net, server, purge);
    assert!(doubt(&mut net, server, after) < secs(1));
}
