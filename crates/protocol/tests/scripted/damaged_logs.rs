//! A server misses more than the history holds, and the logs nearest to it cannot read some of that back.

use std::time::Duration;

use larkspur_protocol::Tuning;

use crate::network::{Net, ms, secs};

const INTAKES: usize = 5;
/// The intakes and then the server lie along a line, so many milliseconds from its start.
const PLACES_MS: [u64; INTAKES + 1] = [10, 20, 80, 90, 100, 0];

/// How long after the heal the server is confirmed again, unless it takes the last resort or over 30 s.
fn catch_up_time(damaged_logs: usize) -> Option<Duration> {
    let mut net = Net::starting(INTAKES, Tuning::default());
    let server = net.add_server("far");
    for a in net.ids() {
        (0..a).for_each(|b| net.set_delay(a, b, ms(PLACES_MS[a].abs_diff(PLACES_MS[b]))));
    }
    net.run_with_purges(secs(4), 0, ms(20));
    net.isolate(&[server]);
    net.run_with_purges(secs(96), 0, ms(20));
    net.heal();
    for intake in 0..damaged_logs {
        net[intake].host.disk.frames.retain(|frame| (frame.stream, frame.position.sequence()) != (0, 700));
    }
    let (healed, healed_on_server) = (net.now(), net[server].now());
    while net[server].host.confirmed() <= Some(healed_on_server) && net.now() - healed < secs(30) {
        net.run_with_purges(ms(20), 0, ms(20));
    }
    (net.is_serving(server) && net[server].host.last_resorts().is_empty()).then(|| net.now() - healed)
}

#[test]
fn a_frame_that_the_nearest_logs_cannot_read_comes_from_a_further_one() {
    for (damaged_logs, limit) in [(1, secs(1)), (2, secs(5))] {
        let took = catch_up_time(damaged_logs);
        assert!(took.is_some_and(|took| took < limit), "{damaged_logs} damaged: {took:?}");
    }
}

#[test]
fn logs_that_lost_different_frames_agree_on_the_loss_before_a_new_server_is_confirmed() {
    let mut net = Net::new(INTAKES);
    for a in net.ids() {
        (0..a).for_each(|b| net.set_delay(a, b, ms(40)));
    }
    net.acknowledged_purge(0);
    net.run(secs(1));
    // Only a minority ever holds the next frame.
    net.isolate(&[0, 4]);
    net.submit(0, 1);
    net.run(ms(200));
    for intake in 0..INTAKES {
        net.crash(intake);
        net[intake].host.disk.frames.clear();
    }
    net.heal();
    (0..INTAKES).for_each(|intake| net.restart(intake));
    let server = net.add_server("north");
    [0, 4].into_iter().for_each(|intake| net.set_delay(server, intake, ms(100)));
    [(0, 1), (0, 2), (0, 3), (4, 1), (4, 2), (4, 3)]
        .into_iter()
        .for_each(|(a, b)| net.set_delay(a, b, ms(80)));
    net.run(secs(10));
    assert!(net.is_serving(server));
    assert_eq!(net[server].host.last_resorts(), []);
}
