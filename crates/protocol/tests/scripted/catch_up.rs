//! Servers that are alone in their cities miss more than the history holds, and read it from the logs.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use larkspur_protocol::{Position, Skip, Tuning};

use crate::network::{Fate, Net, NodeId, Packet, kind, ms, secs};

/// The servers are 40 ms from the first intake, further from the others, and 5 ms from each other.
pub fn far_cities(count: usize, tuning: Tuning) -> (Net, Vec<NodeId>) {
    let mut net = Net::starting(3, tuning);
    let servers: Vec<_> = (0..count).map(|number| net.add_server(&format!("city-{number}"))).collect();
    for (&server, further) in servers.iter().zip(0..) {
        (0..3).for_each(|intake| net.set_delay(server, intake, ms(40 + further + 30 * intake as u64)));
        (3..server).for_each(|other| net.set_delay(server, other, ms(5)));
    }
    net.settle();
    net.run(secs(2));
    (net, servers)
}

/// About 4 MB in 3,500 frames.
pub fn miss_a_minute(net: &mut Net, servers: &[NodeId]) {
    net.checks_promises = false;
    net.isolate(servers);
    for _ in 0..3500 {
        net.submit(0, 140);
        net.run(ms(20));
    }
    net.heal();
}

/// At this rate that takes about four seconds from one log.
pub fn thin() -> Tuning {
    Tuning { catch_up_mbit_s: 16, catch_up_root_mbit_s: 8, ..Tuning::default() }
}

/// How many pieces each source sent to each reader.
pub fn pieces_during(net: &mut Net, run: impl FnOnce(&mut Net)) -> BTreeMap<(NodeId, NodeId), usize> {
    let mut pieces = BTreeMap::new();
    for packet in net.record(run).iter().filter(|packet| packet.kind() == kind::CHUNK_PIECE) {
        *pieces.entry((packet.from, packet.to)).or_default() += 1;
    }
    pieces
}

#[test]
fn it_takes_seconds_although_four_datagrams_in_five_are_lost() {
    let times = [1, 2, 3].map(time_to_catch_up_under_heavy_loss);
    assert!(times[0] <= secs(6), "{times:?}");
    assert!(times.iter().sum::<Duration>() <= 3 * secs(6), "{times:?}");
}

fn time_to_catch_up_under_heavy_loss(seed: u64) -> Duration {
    let (mut net, servers) = far_cities(1, Tuning::default());
    net.isolate(&servers);
    net.run_with_purges(secs(70), 0, ms(4));
    net.heal();
    let mut random = fastrand::Rng::with_seed(seed);
    let is_catch_up = |packet: &Packet| packet.is_catch_up();
    net.drop_if(move |packet| (is_catch_up(packet) || packet.kind() == kind::REPAIR) && random.u8(..5) > 0);
    let took = net.run_until(secs(9), |net| net.is_serving(servers[0]));
    assert_eq!(net[servers[0]].host.last_resorts(), []);
    took
}

#[test]
fn an_epochs_opening_that_the_nearest_log_cannot_read_comes_from_a_further_one() {
    let (mut net, servers) = far_cities(1, Tuning::default());
    net.isolate(&servers);
    net.run_with_purges(secs(2), 0, ms(20));
    net.restart(0);
    net.run(secs(5));
    net.run_with_purges(secs(70), 0, ms(20));
    let frames = &mut net[0].host.disk.frames;
    let before = frames.len();
    frames.retain(|frame| (frame.stream, frame.position) != (0, Position::new(2, 0)));
    assert!(frames.len() < before, "the script has missed its aim");
    net.heal();
    (1..3).for_each(|intake| net.set_delay(0, intake, ms(50)));
    net.run_until(secs(3), |net| net.is_serving(servers[0]));
    // The opening covers a trillion positions, which are not to be tried a chunk at a time.
    assert!(net[0].host.log_reads < 300, "{} reads", net[0].host.log_reads);
    assert_eq!(net[servers[0]].host.last_resorts(), []);
}

/// The logs' retention ends in the middle of a chunk, so many frames before or after the last that the server holds.
fn return_at_the_server_of_retention(frames_lost: i64) -> (Vec<Skip>, usize) {
    let (mut net, servers) = far_cities(1, Tuning::default());
    let last_held = *net.run_with_purges(secs(2), 0, ms(20)).last().unwrap();
    net.run(secs(1));
    net.isolate(&servers);
    net.run_with_purges(secs(70), 0, ms(20));
    let discarded = net.outcome(last_held).unwrap().unwrap().position.0.saturating_add_signed(frames_lost);
    (0..3).for_each(|intake| net[intake].host.disk.marks.discarded[0] = Position(discarded));
    net.run_with_purges(secs(1), 0, ms(20));
    net.heal();
    let wants = Rc::new(Cell::new(0));
    let counter = wants.clone();
    net.drop_if(move |packet| {
        counter.set(counter.get() + usize::from(packet.kind() == kind::CHUNK_ASK));
        false
    });
    net.run_until(secs(2), |net| net.is_serving(servers[0]));
    net.run(secs(3));
    (net[servers[0]].host.last_resorts(), wants.get())
}

#[test]
fn retention_that_ends_inside_a_chunk_costs_the_cache_only_if_the_server_lacks_a_frame_before_it() {
    for (frames_lost, expected) in [(-5, &[][..]), (0, &[]), (1, &[Skip::PastRetention])] {
        let (last_resorts, wants) = return_at_the_server_of_retention(frames_lost);
        assert_eq!(last_resorts, expected);
        assert!(wants < 50, "it asked {wants} times for what is gone");
    }
}

#[test]
#[should_panic(expected = "the cache was emptied")]
fn known_issue_a_server_that_returns_after_the_logs_end_loses_its_copies() {
    assert!(return_at_the_server_of_retention(1).0.is_empty(), "the cache was emptied");
}

/// The backlog is about 4 MB, and the server may read 1 Mbit/s.
#[test]
#[should_panic(expected = "it gives no hits after 30 s")]
fn known_issue_a_long_backlog_keeps_a_server_from_giving_hits() {
    let (mut net, servers) = far_cities(1, Tuning { catch_up_mbit_s: 1, ..Tuning::default() });
    miss_a_minute(&mut net, &servers);
    assert!(
        net.time_until(secs(30), |net| net.is_serving(servers[0])).is_some(),
        "it gives no hits after 30 s"
    );
}

/// Most of each hour passes in a jump of all clocks.
#[test]
fn a_server_that_was_away_for_a_day_applies_every_purge_and_keeps_its_cache() {
    let (mut net, servers) = far_cities(1, Tuning::default());
    net.checks_promises = false;
    net.isolate(&servers);
    let mut requests = Vec::new();
    for hour in 0..24 {
        requests.extend(net.run_with_purges(secs(1), hour % 3, ms(4)));
        net.run(secs(1));
        net.ids().for_each(|node| net[node].jump_clock(secs(3595)));
        net.run(secs(3));
    }
    net.heal();
    net.run_until(secs(3), |net| net.is_serving(servers[0]));
    let host = &net[servers[0]].host;
    let applied = BTreeMap::from_iter(host.applied().map(|it| ((it.stream, it.position), it.purges().len())));
    assert_eq!(applied.values().sum::<usize>(), requests.len());
    assert_eq!((host.last_resorts(), host.sweeps()), (vec![], 0));
}

#[test]
fn a_cache_is_kept_for_as_long_as_the_reading_goes_on() {
    let (mut net, servers) = far_cities(1, Tuning { catch_up_mbit_s: 1, ..thin() });
    net.checks_promises = false;
    net.isolate(&servers);
    for _ in 0..10_000 {
        net.submit(0, 140);
        net.run(ms(2));
    }
    net.heal();
    let took = net.run_until(secs(120), |net| net.is_serving(servers[0]));
    assert!(took > secs(70), "the script has missed its aim");
    assert_eq!(net[servers[0]].host.last_resorts(), []);
}

/// How long a server takes to catch up after it has been sent only so many of a burst's datagrams.
fn time_after_hearing(percent: u8) -> Duration {
    let (mut net, servers) = far_cities(1, Tuning::default());
    let (server, mut random) = (servers[0], fastrand::Rng::with_seed(1));
    net.checks_promises = false;
    net.drop_if(move |packet| {
        packet.to == server
            && packet.carries_frames()
            && (packet.kind() != kind::PUSH || random.u8(..100) >= percent)
    });
    for _ in 0..10_000 {
        net.submit(0, 140);
        net.run(ms(2));
    }
    net.heal();
    let took = net.run_until(secs(20), |net| net.is_serving(server));
    assert_eq!(net[server].host.last_resorts(), []);
    took
}

#[test]
fn a_backlog_with_holes_is_no_slower_than_a_clean_one() {
    let (clean, with_holes) = (time_after_hearing(0), time_after_hearing(30));
    assert!(with_holes <= clean * 5 / 4, "{with_holes:?} against {clean:?}");
}

#[test]
fn a_short_stall_in_a_burst_starts_no_catch_up() {
    let mut net = Net::new(3);
    let [_, _, stalled] = net.add_city("north");
    let packets = net.record(|net| {
        for step in 0..3000 {
            // Its socket overflows meanwhile.
            match step % 500 {
                0 => net.isolate(&[stalled]),
                100 => net.heal(),
                _ => {}
            }
            net.submit(0, 80);
            net.run(ms(2));
        }
    });
    assert!(net.status(stalled).counters.frames_repaired > 500, "the script has missed its aim");
    assert!(!packets.iter().any(|packet| packet.is_catch_up()));
}

#[test]
fn answers_that_were_long_on_their_way_do_not_stall_a_catch_up() {
    let (mut net, servers) = far_cities(1, Tuning::default());
    let server = servers[0];
    net.filter(move |packet| if packet.to == server { Fate::Delay(secs(30)) } else { Fate::Deliver });
    net.run(secs(20));
    net.heal();
    net.isolate(&servers);
    net.run_with_purges(secs(15), 0, ms(5));
    net.heal();
    let mut random = fastrand::Rng::with_seed(1);
    net.drop_if(move |packet| packet.to == server && random.u8(..10) < 3);
    net.run_until(secs(8), |net| net.is_serving(server));
    assert_eq!(net[server].host.last_resorts(), []);
}

#[test]
fn frames_that_the_nearest_logs_have_dropped_come_from_one_that_reaches_further_back() {
    for short_logs in [1, 2] {
        let (mut net, servers) = far_cities(1, Tuning::default());
        net.isolate(&servers);
        let purges = net.run_with_purges(secs(75), 0, ms(20));
        let dropped = net.outcome(purges[600]).unwrap().unwrap().position;
        (0..short_logs).for_each(|intake| net[intake].host.disk.marks.discarded[0] = dropped);
        net.run_with_purges(secs(1), 0, ms(20));
        net.heal();
        net.run_until(secs(2), |net| net.is_serving(servers[0]));
        assert_eq!(net[servers[0]].host.last_resorts(), []);
    }
}

#[test]
fn an_intake_that_hears_no_other_calls_nothing_gone() {
    let (mut net, servers) = far_cities(1, Tuning { catch_up_root_mbit_s: 4, ..thin() });
    miss_a_minute(&mut net, &servers);
    net[0].host.disk.marks.discarded[0] = Position::new(1, 300);
    net.submit(0, 1);
    net.run(secs(2));
    net.drop_if(|packet| packet.to == 0 && matches!(packet.kind(), kind::REPORT | kind::FORWARD));
    net.run_until(secs(15), |net| net.is_serving(servers[0]));
    assert_eq!(net[servers[0]].host.last_resorts(), []);
}

#[test]
fn a_server_that_cannot_get_a_frame_stays_unconfirmed_and_keeps_its_cache() {
    let (mut net, servers) = far_cities(1, Tuning::default());
    let server = servers[0];
    (0..3).for_each(|intake| net.set_delay(server, intake, ms(2)));
    net.run(secs(3));
    net.drop_if(move |packet| packet.to == server && packet.carries_frames());
    let purge = net.acknowledged_purge(0);
    net.run(secs(10));
    net.run_while(secs(120), |net| !net.is_serving(server));
    net.heal();
    net.run_until(secs(5), |net| net.is_serving(server) && net.has_applied(server, purge));
    assert_eq!(net[server].host.last_resorts(), []);
}

#[test]
fn a_gap_of_many_epochs_takes_only_a_few_round_trips() {
    let mut net = Net::new(3);
    let [server] = net.add_city("north");
    (0..3).for_each(|intake| net.set_delay(server, intake, ms(140)));
    net.run(secs(3));
    net.isolate(&[server]);
    let accepts = |net: &Net| {
        net.takes_tokens(0)
            && net[0].intake().is_some_and(|it| it.state() == larkspur_protocol::IntakeState::Accepting)
    };
    for restart in 0..100 {
        net.restart(0);
        // Some epochs are claimed and never opened.
        net.time_until(if restart % 7 == 3 { ms(4) } else { secs(3) }, accepts);
        if accepts(&net) {
            net.acknowledged_purge(0);
        }
    }
    net.run(secs(70));
    net.heal();
    net.run_until(secs(8), |net| net.is_serving(server));
    assert_eq!(net[server].host.last_resorts(), []);
}

/// Whether a server that has missed 20 s of 3,300 purges a second is back within 30 s, while they go on.
pub fn catches_up_beside_the_push(
    net: &mut Net,
    servers: &[NodeId],
    narrow_link: impl FnOnce(&mut Net),
) -> bool {
    let purge_for = |net: &mut Net, seconds: usize| {
        for step in 0..seconds * 1000 / 3 {
            net.submit(step % 3, 10);
            net.run(ms(3));
        }
    };
    net.checks_promises = false;
    net.isolate(servers);
    purge_for(net, 20);
    net.heal();
    narrow_link(net);
    purge_for(net, 30);
    servers.iter().all(|&server| net.is_serving(server))
}

/// The purges take a fifth of the link, and the backlog would take six seconds of it.
#[test]
fn a_server_on_a_link_of_one_megabit_catches_up_beside_the_push() {
    let (mut net, servers) = far_cities(1, Tuning::default());
    assert!(catches_up_beside_the_push(&mut net, &servers[..1], |net| net.throttle(servers[0], 1.0)));
    assert_eq!(net[servers[0]].host.last_resorts(), []);
}
