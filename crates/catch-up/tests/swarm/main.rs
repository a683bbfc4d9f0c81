//! What the swarm promises, whatever its chunks hold.

mod region;

use std::time::Duration;

use larkspur_catch_up::{CHUNK_FRAMES, PackedSpans, SwarmMessage};
use larkspur_types::position::Position;
use larkspur_types::span::{Span, SpanSet};
use region::{CHUNKS, Packet, Region};

const ON_TIME: Option<Duration> = Some(Duration::ZERO);

/// Its feeders are nodes 2 and 5, and its members the rest up to 13.
fn city() -> Region {
    Region::new(1, 4, 3)
}

/// Pieces on these paths pass one in 5 ms, behind a queue of 100 ms. That would take 90 s for the backlog.
fn trickle(
    is_slow: impl Fn(&Packet) -> bool + 'static,
) -> impl FnMut(Duration, &mut Packet) -> Option<Duration> {
    let mut free_at = Duration::ZERO;
    move |now, packet| {
        if packet.bytes.is_empty() || !is_slow(packet) {
            return ON_TIME;
        }
        (free_at < now + Duration::from_millis(100)).then(|| {
            free_at = free_at.max(now) + Duration::from_millis(5);
            free_at - now
        })
    }
}

/// Each node of the city in turn is the `culprit`. It may cost the rest a few head starts.
fn assert_delays_only_itself<T>(trouble: impl Fn(usize) -> T)
where
    T: FnMut(Duration, &mut Packet) -> Option<Duration> + 'static,
{
    let usual = city().run(&[]);
    let times = Vec::from_iter((2..14).map(|culprit| city().with(trouble(culprit)).run(&[culprit])));
    assert!(times.iter().all(|&time| time < usual + Duration::from_secs(3)), "{times:?} against {usual:?}");
}

#[test]
fn about_one_copy_enters_the_region_each_city_and_each_host() {
    let mut region = Region::new(6, 5, 4);
    let took = region.run(&[]);
    let from_logs = region.copies(|from, _| from.city.is_none());
    let into_cities = region.copies(|from, to| from.city != to.city) / 6.0;
    let into_hosts = region.copies(|from, to| from.address.ip() != to.address.ip()) / 30.0;
    let from_feeders =
        region.copies(|from, to| from.is_feeder && from.address.ip() != to.address.ip()) / 12.0;
    let copies = [from_logs, into_cities, into_hosts, from_feeders];
    assert!(from_logs < 1.5 && into_cities < 1.2 && into_hosts < 1.2 && from_feeders < 1.5, "{copies:?}");
    assert!(took < Duration::from_secs(3), "{took:?}");
}

#[test]
fn one_slow_path_from_a_feeder_delays_nobody() {
    assert_delays_only_itself(|member| trickle(move |packet| (packet.from, packet.to) == (2, member)));
}

#[test]
fn a_node_that_receives_slowly_delays_only_itself() {
    assert_delays_only_itself(|culprit| trickle(move |packet| packet.to == culprit));
}

#[test]
fn a_node_that_sends_slowly_delays_only_itself() {
    assert_delays_only_itself(|culprit| trickle(move |packet| packet.from == culprit));
}

#[test]
fn a_node_that_dies_midway_delays_only_itself() {
    assert_delays_only_itself(|culprit| {
        move |now, packet: &mut Packet| {
            ON_TIME.filter(|_| {
                now < Duration::from_millis(500) || packet.from != culprit && packet.to != culprit
            })
        }
    });
}

#[test]
fn a_node_that_promises_everything_and_sends_nothing_delays_only_itself() {
    for claims_to_have in [false, true] {
        assert_delays_only_itself(|culprit| {
            move |_, packet: &mut Packet| match &mut packet.message {
                SwarmMessage::Offer(offer) if packet.from == culprit => {
                    offer.coming =
                        PackedSpans::new([(0, Span { after: Position(0), through: Position(u64::MAX) })]);
                    offer.ready = if claims_to_have { offer.coming.clone() } else { PackedSpans::default() };
                    ON_TIME
                }
                SwarmMessage::Piece(_) if packet.from == culprit => None,
                _ => ON_TIME,
            }
        });
    }
}

#[test]
fn members_read_the_logs_when_both_feeders_bring_nothing() {
    let mut city =
        city().with(|_, packet| ON_TIME.filter(|_| packet.bytes.is_empty() || ![2, 5].contains(&packet.to)));
    let took = city.run(&[2, 5]);
    let copies = city.copies(|from, _| from.city.is_none());
    assert!(took < Duration::from_secs(10) && copies < 2.0, "{took:?}, {copies} copies");
}

#[test]
fn nodes_that_seldom_get_a_core_make_up_for_it_in_each_turn() {
    let mut region = Region::new(2, 3, 3);
    region.nodes.iter_mut().for_each(|node| node.turn_ms = 30);
    let took = region.run(&[]);
    assert!(took < Duration::from_secs(5), "{took:?}");
}

/// Each further copy would cost such a host more of the processor that it lacks.
#[test]
fn about_one_copy_enters_a_starved_host() {
    let copies = [50, 100, 200].map(|turn_ms| {
        let mut city = Region::new(1, 5, 6);
        let host = city.nodes[city.nodes.len() - 1].address.ip();
        city.nodes
            .iter_mut()
            .filter(|node| node.address.ip() == host)
            .for_each(|node| node.turn_ms = turn_ms);
        city.run(&[]);
        city.copies(|from, to| to.address.ip() == host && from.address.ip() != host)
    });
    assert!(copies.iter().all(|&copies| copies < 1.5), "{copies:?}");
}

#[test]
fn a_city_does_not_wait_for_feeders_that_seldom_get_a_core() {
    let [usual, starved] = [1, 200].map(|turn_ms| {
        let mut region = Region::new(3, 5, 2);
        let on_feeders_hosts = [2, 3, 4, 5];
        on_feeders_hosts.into_iter().for_each(|node| region.nodes[node].turn_ms = turn_ms);
        region.run(&on_feeders_hosts)
    });
    assert!(starved < usual + Duration::from_secs(4), "{starved:?} against {usual:?}");
}

/// The members of a city far from the logs lack so many chunks, which their feeders neither want nor offer. Returns how
/// long they take, and how many copies of those chunks the logs send.
fn read_without_feeders(hosts: u8, chunks: u64) -> (Duration, f64) {
    let mut city = Region::new(1, hosts, 12);
    city.to_logs_ms = 75;
    for node in city.nodes.iter_mut().filter(|node| node.city.is_some()) {
        let lacking = if node.is_feeder { 0 } else { chunks };
        node.held = SpanSet::through(Position((CHUNKS - lacking) * CHUNK_FRAMES));
    }
    (city.run(&[]), city.copies(|from, _| from.city.is_none()) * CHUNKS as f64 / chunks as f64)
}

/// Both hosts have a feeder, so this city has no seeders.
#[test]
fn members_soon_read_a_chunk_that_their_feeders_decline() {
    let (took, copies) = read_without_feeders(2, 1);
    assert!(took < Duration::from_millis(2500) && copies < 2.5, "{took:?}, {copies} copies");
}

#[test]
fn members_leave_a_backlog_that_their_feeders_decline_to_the_seeders() {
    let (_, copies) = read_without_feeders(5, CHUNKS);
    assert!(copies < 1.5, "{copies} copies");
}

/// An hour of the usual load is 31,600 chunks, which is many times what a reader wants at once.
#[test]
fn a_long_backlog_takes_time_in_proportion() {
    let [quarter, hour] =
        [8_000, 32_000].map(|chunks| Region::new(1, 1, 2).with_long_backlog(chunks).run(&[]));
    assert!(hour < 4 * quarter, "{hour:?} against {quarter:?}");
}
