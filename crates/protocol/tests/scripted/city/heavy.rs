//! A heavy stream, whose second ways only announce their runs.

use larkspur_types::Purge;

use super::*;

const PURGES_PER_MS: usize = 100;

/// Returns the longest that any of `edges` took to apply a request.
fn flood(net: &mut Net, duration: Duration, edges: &[NodeId]) -> Duration {
    slowest(net, duration, edges, |net, _| _ = net.submit(0, PURGES_PER_MS))
}

/// How many copies of the purges cross to the city, and reach its last edge.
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
        city.iter().for_each(|&edge| net.set_delay(edge, 0, ms(10)));
        net.run(secs(3));
        flood(&mut net, ms(300), &city);
        let calm = copies(&mut net, &city);
        assert!(calm.iter().all(|&copies| copies < 2.0), "{calm:?}");

        net[city[stalled]].is_paused = true;
        let took = flood(&mut net, ms(400), &without(&city, &city[stalled..=stalled]));
        assert!(took < ms(150), "{took:?}");
    }
}
