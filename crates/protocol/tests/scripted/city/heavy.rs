//! A heavy stream, whose second ways only announce their runs.

use larkspur_types::Purge;

use super::*;
use crate::network::kind;

const PURGES_PER_MS: usize = 100;

/// Returns the longest that any of `servers` took to apply a request.
fn flood(net: &mut Net, duration: Duration, servers: &[NodeId]) -> Duration {
    slowest(net, duration, servers, |net, _| _ = net.submit(0, PURGES_PER_MS))
}

/// How many copies of the purges cross to the city, and reach its last server.
fn copies(net: &mut Net, city: &[NodeId]) -> [f32; 2] {
    let sent = net.record(|net| _ = flood(net, ms(200), city));
    let frames = || sent.iter().filter(|it| it.carries_frames());
    let far: usize =
        frames().filter(|it| city.contains(&it.to) && it.from == 0).map(|it| it.bytes.len()).sum();
    let near = frames().filter(|it| city.last() == Some(&it.to)).map(|it| it.bytes.len()).sum();
    [far, near].map(|bytes| bytes as f32 / (200 * PURGES_PER_MS * Purge::BYTES) as f32)
}

#[test]
fn it_takes_under_two_copies_while_all_is_well_and_in_time_while_either_feeder_stalls() {
    for stalled in 0..2 {
        let mut net = Net::new(1);
        net.checks_promises = false;
        let city = net.add_city::<4>("north");
        city.iter().for_each(|&server| net.set_delay(server, 0, ms(10)));
        net.run(secs(3));
        flood(&mut net, ms(300), &city);
        let calm = copies(&mut net, &city);
        assert!(calm.iter().all(|&copies| copies < 2.0), "{calm:?}");

        net[city[stalled]].is_paused = true;
        let took = flood(&mut net, ms(400), &without(&city, &city[stalled..=stalled]));
        assert!(took < ms(150), "{took:?}");
    }
}

#[test]
fn an_announcement_far_beyond_what_a_server_holds_starts_no_pull() {
    let mut net = Net::new(1);
    let [_, _, leaf] = net.add_city("north");
    net.run(secs(3));
    let sent = net.record(|net| _ = flood(net, ms(100), &[leaf]));
    let push = sent.iter().find(|it| it.to == leaf && it.kind() == kind::PUSH).unwrap();
    net.run(secs(1));
    // No appended fields, a packet with no sum, and the announcement of position 2^56 in the first stream.
    let head = &push.bytes[..push.bytes.len() - push.fields().len()];
    let message = [head, &[0; 7], &[0xd0], &[0x80; 8], &[1]].concat();
    let sent = net.record(|net| {
        net.inject(leaf, &message);
        net.run(ms(200));
    });
    assert_eq!(net.status(leaf).counters.malformed_messages, 0);
    assert!(!sent.iter().any(|it| it.from == leaf && it.kind() == kind::PULL));
}
