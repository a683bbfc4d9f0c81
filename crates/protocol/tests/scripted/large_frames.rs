//! Logs of earlier releases hold frames that have no trailer, and may be larger than a datagram.

use std::collections::BTreeSet;

use larkspur_protocol::{MAX_FRAME_PURGES, MAX_REQUEST_PURGES, MAX_STORED_FRAME_PURGES, Position, Skip};
use larkspur_types::Purge;

use crate::network::{Disk, Net, ms, secs};

const STORED_BYTES: usize = MAX_STORED_FRAME_PURGES * Purge::BYTES;

fn large_frames(disk: &Disk) -> BTreeSet<Position> {
    let large = disk.frames.iter().filter(|frame| frame.payload.len() == STORED_BYTES);
    large.map(|frame| frame.position).collect()
}

#[test]
fn whole_chunks_of_them_reach_a_new_disk_and_a_server_that_missed_them_empties_its_cache() {
    let mut net = Net::new(3);
    let [server] = net.add_city("north");
    net.isolate(&[server]);
    // So that the server has stopped serving, and is owed nothing at each step.
    net.run(secs(10));
    let mut tickets = Vec::new();
    for _ in 0..9 {
        tickets.push(net.submit(0, MAX_REQUEST_PURGES));
        net.run(ms(100));
    }
    (0..3).for_each(|intake| net.crash(intake));
    for intake in 0..2 {
        for frame in net[intake].host.disk.frames.iter_mut().filter(|it| it.purges().len() > 0) {
            let is_full = frame.purges().len() == MAX_FRAME_PURGES;
            let purges = frame.purges().cycle().take(if is_full {
                MAX_STORED_FRAME_PURGES
            } else {
                frame.purges().len()
            });
            frame.payload = purges.flat_map(Purge::to_bytes).collect();
        }
    }
    net[2].host.disk = Disk::empty(3);
    let stored = large_frames(&net[0].host.disk);
    assert!(stored.len() > 600);

    (0..3).for_each(|intake| net.restart(intake));
    net.heal();
    net.run_until(secs(20), |net| net.is_serving(server) && large_frames(&net[2].host.disk) == stored);
    assert_eq!(net[server].host.last_resorts(), [Skip::PastRetention]);
    net.run_until(secs(20), |net| tickets.iter().all(|&ticket| net.is_done(ticket)));
}
