//! Whom a far city reads a long gap from, and when it changes its mind.

use larkspur_protocol::Tuning;

use crate::catch_up::{far_cities, links_during, miss_a_minute, thin};
use crate::network::{Net, NodeId, kind, ms, secs};

#[test]
fn a_source_that_is_flowing_is_kept_although_another_now_seems_nearer() {
    let (mut net, edges) = far_cities(1, thin());
    miss_a_minute(&mut net, &edges);
    net.run(ms(1800));
    net.set_delay(edges[0], 1, ms(5));
    assert_eq!(links_during(&mut net, secs(2)), [(0, edges[0])].into());
}

#[test]
fn the_first_source_to_be_heard_is_left_for_a_nearer_one() {
    let (mut net, edges) = far_cities(1, thin());
    miss_a_minute(&mut net, &edges);
    (0..2).for_each(|intake| net.cut(edges[0], intake));
    while links_during(&mut net, ms(20)).is_empty() {}
    net.heal();
    net.run(ms(1200));
    assert_eq!(links_during(&mut net, secs(1)), [(0, edges[0])].into());
}

#[test]
fn a_source_with_more_readers_than_its_link_can_feed_sends_some_elsewhere() {
    let (mut net, edges) = far_cities(6, thin());
    // The first is the nearest source for all the rest.
    edges[1..].iter().for_each(|&edge| net.set_delay(edges[0], edge, ms(2)));
    miss_a_minute(&mut net, &edges);
    net.run(secs(2));
    let links = links_during(&mut net, secs(1));
    assert_eq!(links.len(), edges.len(), "{links:?}");
    assert!(net.ids().all(|node| links.iter().filter(|(from, _)| *from == node).count() <= 2), "{links:?}");
}

/// Runs until `reader` takes pieces from `source`.
#[track_caller]
fn await_link(net: &mut Net, source: NodeId, reader: NodeId) {
    assert!(
        (0..100).any(|_| links_during(net, ms(20)).contains(&(source, reader))),
        "the script has missed its aim"
    );
}

#[test]
fn two_cities_do_not_read_from_each_other_when_their_ranks_change() {
    let (mut net, edges) = far_cities(2, thin());
    let [first, second] = edges[..] else { unreachable!() };
    miss_a_minute(&mut net, &edges);
    await_link(&mut net, first, second);
    net.set_delay(second, 0, ms(20));
    let packets = net.record(|net| net.run(secs(2)));
    assert!(!packets.iter().any(|it| (it.from, it.to, it.kind()) == (first, second, kind::CHUNK_WANTS)));
}

#[test]
fn a_source_that_sends_is_not_left_for_a_further_one_when_their_ranks_change() {
    let (mut net, edges) = far_cities(2, thin());
    let [first, second] = edges[..] else { unreachable!() };
    miss_a_minute(&mut net, &edges);
    await_link(&mut net, first, second);
    net.set_delay(second, 0, ms(20));
    net.run(secs(1));
    assert!(links_during(&mut net, ms(500)).contains(&(first, second)));
}

/// The first city is the nearest source for all the rest, and the later ones are nearer to it.
fn star(readers: usize, tuning: Tuning) -> (Net, Vec<NodeId>) {
    let (mut net, edges) = far_cities(1 + readers, tuning);
    edges[1..]
        .iter()
        .for_each(|&edge| net.set_delay(edges[0], edge, ms(if edge > edges[2] { 1 } else { 2 })));
    miss_a_minute(&mut net, &edges);
    (net, edges)
}

#[test]
fn a_reader_that_comes_late_displaces_none_although_it_is_nearer() {
    let (mut net, edges) = star(3, thin());
    let late = edges[3];
    net.drop_if(move |packet| packet.from == late && packet.kind() == kind::CHUNK_WANTS);
    net.run(secs(2));
    net.heal();
    net.run(ms(300));
    let links = links_during(&mut net, ms(500));
    assert!(links.contains(&(edges[0], edges[1])) && links.contains(&(edges[0], edges[2])), "{links:?}");
}

#[test]
fn a_want_that_no_log_can_meet_ends_with_its_reader() {
    let (mut net, edges) = far_cities(1, Tuning::default());
    net.isolate(&edges);
    net.run_with_purges(secs(80), 0, ms(20));
    for intake in 0..3 {
        net[intake].host.disk.frames.retain(|frame| (frame.stream, frame.position.sequence()) != (0, 700));
    }
    net.heal();
    let is_passed_on = |net: &mut Net| {
        let packets = net.record(|net| net.run(ms(500)));
        packets.iter().any(|packet| packet.from < 3 && packet.kind() == kind::CHUNK_WANTS)
    };
    net.run(secs(1));
    assert!(is_passed_on(&mut net), "the script has missed its aim");
    net.crash(edges[0]);
    net.run(secs(5));
    assert!(!is_passed_on(&mut net));
}

#[test]
fn a_source_makes_room_for_its_own_city() {
    let (mut net, mut edges) = far_cities(3, thin());
    edges[1..].iter().for_each(|&edge| net.set_delay(edges[0], edge, ms(2)));
    let [member] = net.add_city("city-0");
    edges.push(member);
    miss_a_minute(&mut net, &edges);
    net.drop_if(move |packet| packet.from == member && packet.kind() == kind::CHUNK_WANTS);
    net.run(ms(1500));
    net.heal();
    net.run(ms(500));
    let links = links_during(&mut net, ms(300));
    assert!(links.contains(&(edges[0], member)), "{links:?}");
    assert_eq!(links.iter().filter(|&&(from, _)| from == edges[0]).count(), 2, "{links:?}");
}
