//! Whom readers take a long gap from, and what becomes of them when one is slow or dies.

use std::collections::BTreeMap;
use std::time::Duration;

use larkspur_protocol::{Role, Tuning};

use crate::catch_up::{catches_up_beside_the_push, far_cities, miss_a_minute, pieces_during, thin};
use crate::network::{Fate, Net, NodeId, Packet, kind, ms, secs};

/// About so many pieces hold what [`miss_a_minute`] makes a server miss.
const BACKLOG_PIECES: usize = 3500;

fn finish(net: &mut Net, servers: &[NodeId], limit: Duration) {
    net.run_until(limit, |net| servers.iter().all(|&server| net.is_serving(server)));
    assert!(servers.iter().all(|&server| net[server].host.last_resorts().is_empty()));
}

fn sent_by(pieces: &BTreeMap<(NodeId, NodeId), usize>, is_counted: impl Fn(NodeId) -> bool) -> usize {
    pieces.iter().filter(|((from, _), _)| is_counted(*from)).map(|(_, count)| count).sum()
}

/// A city of eight, and its head first, which has just missed so many frames of 140 purges.
fn returning_city(frames: usize, prepare: impl FnOnce(&mut Net, [NodeId; 8])) -> (Net, [NodeId; 8]) {
    let mut net = Net::new(3);
    let servers = net.add_city("north");
    prepare(&mut net, servers);
    net.checks_promises = false;
    net.isolate(&servers);
    for _ in 0..frames {
        net.submit(0, 140);
        net.run(ms(2));
    }
    net.run(secs(10));
    net.heal();
    (net, servers)
}

/// Restarts a server so that it fetches and sends at this rate.
fn slow_down(net: &mut Net, server: NodeId, mbit_s: u32) {
    net[server].config.tuning.catch_up_mbit_s = mbit_s;
    net.restart(server);
    net.settle();
}

#[test]
fn cities_near_each_other_take_about_one_copy_from_the_logs() {
    let (mut net, servers) = far_cities(6, thin());
    miss_a_minute(&mut net, &servers);
    let pieces = pieces_during(&mut net, |net| finish(net, &servers, secs(8)));
    assert!(sent_by(&pieces, |node| node < 3) < BACKLOG_PIECES * 3 / 2, "{pieces:?}");
    assert!(sent_by(&pieces, |_| true) < 6 * BACKLOG_PIECES * 9 / 8, "{pieces:?}");
}

#[test]
fn a_city_takes_about_one_copy_from_the_logs_and_its_members_share_the_sending() {
    let (mut net, servers) = returning_city(20_000, |_, _| {});
    let pieces = pieces_during(&mut net, |net| finish(net, &servers, secs(3)));
    assert!(sent_by(&pieces, |node| node < 3) < 20_000 * 3 / 2, "{pieces:?}");
    assert!(servers.iter().all(|&server| sent_by(&pieces, |node| node == server) < 20_000 * 2), "{pieces:?}");
    let is_feeder = |node| net.status(node).role == Role::Feeder;
    assert!(sent_by(&pieces, is_feeder) < 20_000 * 3 / 2, "{pieces:?}");
}

#[test]
fn a_slow_member_delays_only_itself_and_then_reads_from_its_neighbours_disks() {
    let (mut net, servers) = returning_city(40_000, |net, servers| slow_down(net, servers[7], 40));
    let slow = servers[7];
    finish(&mut net, &servers[..7], secs(3));
    assert!(!net.is_serving(slow), "the script has missed its aim");
    let pieces = pieces_during(&mut net, |net| finish(net, &[slow], secs(15)));
    assert!(sent_by(&pieces, |node| node < 3) < sent_by(&pieces, |node| node >= 3) / 4, "{pieces:?}");
    net.run(secs(6));
    assert!(
        servers.iter().all(|&server| net[server].host.spool.as_ref().unwrap().is_empty()),
        "a spool is still kept"
    );
}

#[test]
fn servers_with_nowhere_to_write_catch_up_all_the_same() {
    let (mut net, servers) = returning_city(40_000, |net, servers| {
        slow_down(net, servers[7], 100);
        for server in servers {
            net[server].host.spool = None;
        }
    });
    finish(&mut net, &servers, secs(8));
}

/// How long the rest of a city takes, once the server at `place` has served some chunks and then met `trouble`.
fn time_after_trouble(place: usize, trouble: fn(&mut Net, NodeId)) -> std::time::Duration {
    let (mut net, servers) = returning_city(20_000, |_, _| {});
    let mut rest = servers.to_vec();
    let victim = rest.remove(place);
    net.run_until(secs(3), |net| net.status(victim).counters.catch_up_bytes_sent > 1 << 20);
    trouble(&mut net, victim);
    let began = net.now();
    finish(&mut net, &rest, secs(5));
    net.now() - began
}

#[test]
fn a_member_that_dies_or_is_paused_midway_costs_the_rest_under_a_second_or_so() {
    let time_with = |trouble: fn(&mut Net, NodeId)| time_after_trouble(7, trouble);
    let usual = time_with(|_, _| {});
    assert!(time_with(Net::crash) < usual + ms(1200));
    assert!(time_with(|net, server| net[server].is_paused = true) < usual + ms(1200));
}

#[test]
fn a_feeder_that_dies_or_is_paused_midway_costs_the_rest_little_more() {
    let time_with = |trouble: fn(&mut Net, NodeId)| time_after_trouble(0, trouble);
    let pause = |net: &mut Net, server: NodeId| net[server].is_paused = true;
    let times = [time_with(|_, _| {}), time_with(Net::crash), time_with(pause)];
    assert!(times.iter().all(|&time| time < times[0] + ms(1500)), "{times:?}");
}

#[test]
fn a_lone_reader_makes_no_healthy_server_fetch_anything() {
    let mut net = Net::new(3);
    let [_, _, _, lone] = net.add_city("north");
    miss_a_minute(&mut net, &[lone]);
    let pieces = pieces_during(&mut net, |net| finish(net, &[lone], secs(3)));
    assert!(pieces.keys().all(|&(_, to)| to == lone), "{pieces:?}");
}

#[test]
fn a_city_that_reaches_no_intake_reads_through_two_others() {
    let (mut net, servers) = far_cities(3, Tuning::default());
    let [first, second, last] = servers[..] else { unreachable!() };
    miss_a_minute(&mut net, &[last]);
    net.isolate(&[last]);
    net.run(secs(61));
    net.heal();
    for intake in 0..3 {
        net.cut(second, intake);
        net.cut(last, intake);
    }
    net.cut(first, last);
    finish(&mut net, &[last], secs(10));
}

#[test]
fn an_order_that_no_log_can_meet_ends_with_its_reader() {
    let (mut net, servers) = far_cities(1, Tuning::default());
    net.isolate(&servers);
    net.run_with_purges(secs(80), 0, ms(20));
    for intake in 0..3 {
        net[intake].host.disk.frames.retain(|frame| (frame.stream, frame.position.sequence()) != (0, 700));
    }
    net.heal();
    let is_passed_on = |net: &mut Net| {
        let packets = net.record(|net| net.run(ms(500)));
        packets.iter().any(|packet| packet.from < 3 && packet.kind() == kind::CHUNK_ASK)
    };
    net.run(secs(1));
    assert!(is_passed_on(&mut net), "the script has missed its aim");
    net.crash(servers[0]);
    net.run(secs(5));
    assert!(!is_passed_on(&mut net));
}

#[test]
fn a_feeder_that_does_not_want_a_chunk_keeps_no_reader_waiting_for_it() {
    let (mut net, servers) = far_cities(4, Tuning::default());
    let reader = servers[0];
    net.checks_promises = false;
    // The others lack the same frames, and never learn that they do.
    let is_wanted = move |packet: &Packet| match packet.to {
        0..3 => true,
        to if to == reader => !packet.carries_frames() || packet.kind() == kind::CHUNK_PIECE,
        _ => !packet.carries_frames() && !matches!(packet.kind(), kind::LEASE_GRANTS | kind::LEASE_GRANT),
    };
    net.drop_if(move |packet| !is_wanted(packet));
    let purge = net.acknowledged_purge(0);
    net.run_until(secs(4), |net| !net.lacks(reader, purge));
}

#[test]
fn a_region_that_is_back_only_through_a_far_city_reads_up_the_routes() {
    // In the second case all but one of its cities need another of them to get there.
    for cities_with_a_way_out in [8, 1] {
        let mut net = Net::new(3);
        let [far] = net.add_city("far");
        let cities = Vec::from_iter((0..8).map(|city| net.add_city::<2>(&format!("city-{city}"))));
        let region = cities.concat();
        for (&server, other) in region.iter().flat_map(|server| (0..=far).map(move |other| (server, other))) {
            net.set_delay(server, other, ms(40));
        }
        net.run(secs(5));
        miss_a_minute(&mut net, &region);
        for (place, &server) in region.iter().enumerate() {
            let is_near_far = place / 2 < cities_with_a_way_out;
            (0..far + usize::from(!is_near_far)).for_each(|other| net.cut(server, other));
        }
        finish(&mut net, &region, secs(10));
    }
}

/// Cities that are near each other, and this far from the intakes.
fn region(cities: usize, per_city: usize, delay: Duration) -> (Net, Vec<NodeId>) {
    let mut net = Net::new(3);
    let servers =
        Vec::from_iter((0..cities * per_city).map(|it| net.add_server(&format!("city-{}", it % cities))));
    servers.iter().for_each(|&server| (0..3).for_each(|intake| net.set_delay(server, intake, delay)));
    net.settle();
    net.run(secs(3));
    (net, servers)
}

/// All that the intakes send to servers passes one link.
pub fn share_link(net: &mut Net, mbit_s: f64, queue: Duration) {
    let mut free_at = Duration::ZERO;
    net.filter(move |packet| {
        if packet.from >= 3 || packet.to < 3 {
            Fate::Deliver
        } else if free_at > packet.sent + queue {
            Fate::Drop
        } else {
            let sending = Duration::from_secs_f64(packet.bytes.len() as f64 * 8e-6 / mbit_s);
            free_at = packet.sent.max(free_at) + sending;
            Fate::Delay(free_at - packet.sent)
        }
    });
}

#[test]
fn servers_that_share_a_link_with_a_deep_queue_do_not_fill_it() {
    for (cities, per_city, delay) in [(4, 3, ms(1)), (1, 12, ms(1)), (4, 2, ms(60))] {
        let (mut net, servers) = region(cities, per_city, delay);
        miss_a_minute(&mut net, &servers);
        share_link(&mut net, 10.0, secs(3));
        // The link carries the backlog in 3.2 s.
        finish(&mut net, &servers, secs(20));
    }
}

/// Eight feeders' copies take 45% of the link, and the rest carries the backlog in 13.3 s. The push must be in time for these
/// seconds after the heal, and catch-up over by their end.
fn catch_up_beside_the_push(seconds: std::ops::Range<usize>) {
    for queue in [secs(2), ms(20)] {
        let (mut net, servers) = region(4, 3, ms(1));
        net.checks_promises = false;
        net.isolate(&servers);
        for _ in 0..4800 {
            (0..3).for_each(|intake| _ = net.submit(intake, 140));
            net.run(ms(2));
        }
        net.run(secs(4));
        net.heal();
        share_link(&mut net, 19.0, queue);
        let (mut tickets, mut late) = (Vec::new(), 0);
        for step in 0..seconds.end * 30 {
            tickets.push(net.submit(step % 3, 100));
            net.run(ms(33));
            let due =
                step.checked_sub(3).filter(|&sent| sent >= seconds.start * 30).map(|sent| tickets[sent]);
            late += servers.iter().filter(|&&server| due.is_some_and(|it| net.lacks(server, it))).count();
        }
        assert!(
            late * 100 <= (seconds.len() * 30 - 3) * servers.len(),
            "{late} are late behind {queue:?} of queue"
        );
        assert!(
            servers.iter().all(|&server| net.is_serving(server)),
            "some still catch up behind {queue:?} of queue"
        );
        assert!(servers.iter().all(|&server| net[server].host.last_resorts().is_empty()));
    }
}

#[test]
fn catch_up_takes_what_the_push_leaves_of_a_link_and_does_not_delay_it() {
    catch_up_beside_the_push(2..18);
}

/// The first two seconds go to the pulls and first requests of all feeders at once.
#[test]
#[should_panic(expected = "are late behind")]
fn known_issue_the_push_is_late_as_catch_up_begins_to_fill_a_link() {
    catch_up_beside_the_push(0..18);
}

#[test]
fn the_copies_of_the_push_do_not_prolong_catch_up_on_a_full_link() {
    catch_up_beside_the_push(2..14);
}

/// The push and its copies alone overfill the link, so hardly a piece arrives to show the queue.
#[test]
fn a_server_on_a_thin_link_with_a_deep_queue_catches_up_in_time() {
    for queue in [secs(1), secs(2)] {
        let (mut net, servers) = region(1, 1, ms(40));
        let is_in_time =
            catches_up_beside_the_push(&mut net, &servers[..1], |net| share_link(net, 0.8, queue));
        assert!(is_in_time, "the push makes way too late behind {queue:?} of queue");
    }
}

/// Even without its copies the push takes half of the link.
#[test]
fn two_feeders_on_a_link_that_the_push_half_fills_catch_up_in_time() {
    for delay in [20, 30, 40, 50, 60] {
        let (mut net, servers) = region(1, 2, ms(delay));
        let is_in_time =
            catches_up_beside_the_push(&mut net, &servers[..1], |net| share_link(net, 0.8, secs(1)));
        assert!(is_in_time, "the city catches up late");
    }
}

/// Finding that the link is thin and draining its queue take 8 s, and the backlog needs 14 s of what the push leaves.
#[test]
fn a_whole_city_on_a_link_that_the_push_half_fills_catches_up_in_time() {
    for delay in [20, 30, 40, 50, 60] {
        let (mut net, servers) = region(1, 2, ms(delay));
        let is_in_time = catches_up_beside_the_push(&mut net, &servers, |net| share_link(net, 0.8, secs(1)));
        assert!(is_in_time, "the city catches up late");
    }
}

/// While the push has no copies, a tenth of its frames is always being repaired, so no moment is without a gap.
#[test]
fn the_push_has_its_copies_back_once_the_backlog_of_a_lossy_burst_is_read() {
    for seed in 1..=3 {
        let (mut net, servers) = region(2, 2, ms(90));
        // A second at 40,000 purges a second. It returns the share that took over 150 ms to reach a server.
        let burst = |net: &mut Net| {
            let mut tickets = Vec::new();
            let mut late = 0;
            for step in 0..500 {
                tickets.push(net.submit(step % 3, 80));
                net.run(ms(2));
                let due = step.checked_sub(74).map(|sent| tickets[sent]);
                late += servers.iter().filter(|&&server| due.is_some_and(|it| net.lacks(server, it))).count();
            }
            late as f64 / ((500 - 74) * servers.len()) as f64
        };
        net.checks_promises = false;
        net.isolate(&servers);
        for step in 0..4000 {
            net.submit(step % 3, 140);
            net.run(ms(2));
        }
        net.heal();
        let mut random = fastrand::Rng::with_seed(seed);
        net.drop_if(move |packet| (packet.from < 3) != (packet.to < 3) && random.u8(..10) == 0);
        share_link(&mut net, 30.0, ms(50));
        let late_shares: [_; 12] = std::array::from_fn(|_| burst(&mut net));
        assert!(servers.iter().all(|&server| net.is_serving(server)));
        assert!(late_shares[8..].iter().all(|&share| share < 0.05), "seed {seed}: {late_shares:.2?}");
    }
}

/// How long a far city takes over 11 MB, on a link with no limit that adds this delay towards it.
fn time_with_delay(delay: impl Fn(Duration) -> Duration + 'static) -> Duration {
    let mut net = Net::new(3);
    let servers = net.add_city::<2>("far");
    servers.iter().for_each(|&server| (0..3).for_each(|intake| net.set_delay(server, intake, ms(40))));
    net.run(secs(3));
    net.checks_promises = false;
    net.isolate(&servers);
    for _ in 0..10_000 {
        net.submit(0, 140);
        net.run(ms(2));
    }
    net.run(secs(10));
    net.heal();
    net.filter(move |packet| match (packet.from, packet.to) {
        (0..3, 3..) => Fate::Delay(delay(packet.sent)),
        _ => Fate::Deliver,
    });
    let began = net.now();
    finish(&mut net, &servers, secs(60));
    net.now() - began
}

#[test]
fn a_delay_that_swings_by_itself_does_not_make_catch_up_crawl() {
    let times = [ms(700), secs(1), ms(2300), secs(4), secs(9)].map(|period| {
        time_with_delay(move |sent| {
            ms(100).mul_f64(1.0 + (sent.div_duration_f64(period) * std::f64::consts::TAU).sin())
        })
    });
    assert!(times.iter().all(|&time| time < secs(15)), "{times:?}");
}
