//! The last frames of an intake that dies: those that no majority has, and those above a gap that it never writes off.

use std::time::Duration;

use larkspur_base::timing::{FRAMES_KEPT_LONG, UNVOUCHED_PASSED_ON_FOR};
use larkspur_protocol::Position;

use crate::network::{Net, NodeId, ms, secs};

fn run_coarsely(net: &mut Net, duration: Duration) {
    let step = std::mem::replace(&mut net.step, ms(4));
    net.run(duration);
    net.step = step;
}

fn proven(net: &Net, server: NodeId) -> Position {
    net[server].server().unwrap().bookmark().unwrap().positions[0]
}

/// The ends of the runs that the server would demand of a shield.
fn demand(net: &Net, server: NodeId) -> Vec<Position> {
    let (_, held) = net[server].server().unwrap().held().unwrap().next().unwrap();
    held.runs().iter().map(|run| run.through).collect()
}

/// Intake 0 is cut off with its city, vouches for a burst of about so many frames, and dies. The split outlasts the frame
/// buffers, and has just ended. Returns the city's servers, and one elsewhere.
fn die_in_a_split(frames: u64) -> (Net, [NodeId; 2], NodeId) {
    let mut net = Net::new(3);
    let city = net.add_city("intake-0");
    net.run_with_purges(secs(2), 0, ms(10));
    net.run(secs(2));
    let saved = proven(&net, city[0]);
    net.isolate(&[0, city[0], city[1]]);
    for _ in 0..frames / 8 {
        net.submit(0, 1024);
        net.run(ms(3));
    }
    net.run(secs(2));
    net.crash(0);
    let unsaved = city.map(|server| proven(&net, server).0 - saved.0);
    assert!(unsaved.iter().all(|it| it.abs_diff(frames) < 50), "the script has missed its aim: {unsaved:?}");
    // An intake vouches for no more than all of its leaseholders have, so this one comes later.
    let far = net.add_server("north");
    net.isolate(&city);
    run_coarsely(&mut net, FRAMES_KEPT_LONG + secs(10));
    net.heal();
    (net, city, far)
}

#[test]
fn servers_keep_their_copies_although_they_have_proven_a_burst_that_no_majority_has() {
    let (mut net, city, _) = die_in_a_split(700);
    net.drop_if(move |packet| city.contains(&packet.from) && packet.carries_frames());
    net.run_until(secs(5), |net| city.iter().all(|&server| net.is_serving(server)));
    net.run_while(secs(12), |net| city.iter().all(|&server| net.is_serving(server)));
    assert_eq!(city.map(|server| net[server].host.last_resorts()), [[], []]);
}

/// A child demands all that it has proven, so its shield must be able to get as far.
#[test]
fn the_other_servers_come_to_prove_that_burst_too() {
    for frames in [400, 960] {
        let (mut net, city, far) = die_in_a_split(frames);
        let last = proven(&net, city[0]);
        let took = net.time_until(secs(20), |net| net.is_serving(far) && proven(net, far) == last);
        let saved = net[1].host.disk.frames.iter().filter(|frame| frame.stream == 0).count();
        assert!(
            took.is_some(),
            "{frames} frames: {:?} of {last:?}, and a log has {saved}",
            proven(&net, far)
        );
        assert_eq!(city.map(|server| net[server].host.last_resorts()), [[], []]);
    }
}

#[test]
fn a_burst_that_is_too_long_to_pull_leaves_their_demand_and_costs_no_copy() {
    let (mut net, city, far) = die_in_a_split(2000);
    net.run_until(secs(15), |net| city.iter().all(|&server| net.is_serving(server)));
    run_coarsely(&mut net, FRAMES_KEPT_LONG + secs(15));
    for server in city {
        assert_eq!(
            (demand(&net, server), net[server].host.last_resorts()),
            (vec![proven(&net, far)], vec![])
        );
    }
}

/// Intake 0 sends a frame that reaches nobody, and from then on hears nothing.
pub fn leave_a_gap(net: &mut Net) {
    net.acknowledged_purge(0);
    net.run(secs(1));
    net.isolate(&[0]);
    net.submit(0, 1);
    net.run(ms(100));
    net.heal();
    net.drop_if(|packet| packet.to == 0);
}

/// Returns a server that has applied a purge above the gap, and that purge's position.
fn die_above_a_gap() -> (Net, NodeId, Position) {
    let mut net = Net::new(3);
    let [server] = net.add_city("north");
    leave_a_gap(&mut net);
    let purge = net.submit(0, 1);
    net.run_until(ms(500), |net| net.has_applied(server, purge));
    net.run(ms(100));
    net.crash(0);
    let position = net[server].host.applied().last().unwrap().position;
    assert!(position > proven(&net, server).next(), "the script has missed its aim");
    (net, server, position)
}

fn times_applied(net: &Net, server: NodeId, position: Position) -> usize {
    net[server].host.applied().filter(|frame| (frame.stream, frame.position) == (0, position)).count()
}

#[test]
fn a_frame_above_a_dead_intakes_gap_is_applied_once_and_then_leaves_the_demand_on_shields() {
    let (mut net, server, position) = die_above_a_gap();
    run_coarsely(&mut net, FRAMES_KEPT_LONG + secs(10));
    assert_eq!(times_applied(&net, server, position), 1);
    assert_eq!(demand(&net, server), [proven(&net, server)]);
}

#[test]
fn nor_does_a_restarted_server_apply_it_again() {
    let (mut net, server, position) = die_above_a_gap();
    net.run(UNVOUCHED_PASSED_ON_FOR + secs(2));
    net.resume(server, net[server].server().unwrap().bookmark());
    net.run(secs(5));
    assert!(net.is_serving(server));
    assert_eq!(times_applied(&net, server, position), 0);
}

#[test]
fn it_is_handed_out_again_once_the_gap_is_filled() {
    let (mut net, _, position) = die_above_a_gap();
    net.run(UNVOUCHED_PASSED_ON_FOR + secs(2));
    let [late] = net.add_city("south");
    assert_eq!(times_applied(&net, late, position), 0);
    net.heal();
    net.restart_process(0);
    net.run_until(secs(5), |net| times_applied(net, late, position) == 1 && proven(net, late) > position);
}

/// Intake 0 dies on a flapping link. Returns a server that holds more runs of its frames than a demand has room for.
fn die_above_many_gaps() -> (Net, NodeId) {
    let mut net = Net::new(3);
    let [server] = net.add_city("north");
    leave_a_gap(&mut net);
    for _ in 0..5 {
        let purge = net.submit(0, 1);
        net.run(ms(40));
        assert!(net.has_applied(server, purge), "the script has missed its aim");
        net.isolate(&[0]);
        net.submit(0, 1);
        net.run(ms(80));
        net.heal();
        net.drop_if(|packet| packet.to == 0);
    }
    net.crash(0);
    (net, server)
}

/// With no link, only a proof of the position will do, and no intake can vouch beyond the gaps.
fn can_be_met(net: &Net, server: NodeId) -> bool {
    let (_, held) = net[server].server().unwrap().held().unwrap().next().unwrap();
    held.runs().iter().all(|run| run.link.is_some())
}

#[test]
fn many_gaps_do_not_shut_the_shields_for_good() {
    let (mut net, server) = die_above_many_gaps();
    run_coarsely(&mut net, FRAMES_KEPT_LONG + secs(10));
    assert!(can_be_met(&net, server));
}

#[test]
#[should_panic(expected = "no shield can meet the demand")]
fn known_issue_many_gaps_of_a_dead_intake_shut_the_shields_for_a_minute() {
    let (mut net, server) = die_above_many_gaps();
    net.run(secs(15));
    assert!(can_be_met(&net, server), "no shield can meet the demand");
}
