//! Intakes start on logs that release 0.1.0 wrote.

use larkspur_protocol::Marks;
use larkspur_types::STALENESS_BOUND;

use crate::bare_majorities::all_accept;
use crate::network::{Net, secs};

/// A lease of release 0.1.0 lasts the whole bound, and its edges are not heard.
#[test]
fn nothing_is_done_while_a_lease_of_the_first_release_can_last() {
    let mut net = Net::new(3);
    net.acknowledged_purge(0);
    net.run(secs(1));
    let stopped = net.now();
    (0..3).for_each(|intake| net.crash(intake));
    for intake in 0..3 {
        let marks = &mut net[intake].host.disk.marks;
        // The log works out a mileage from its frames.
        let Marks { fences, clocks, mileages, .. } = marks.clone();
        *marks = Marks { fences, clocks, mileages, ..Marks::empty(3) };
        net.restart(intake);
    }
    net.run_until(secs(10), |net| all_accept(net, 0..3));
    let purge = net.acknowledged_purge(0);
    net.run_until(secs(10), |net| net.is_done(purge));
    assert!(net.now() - stopped > STALENESS_BOUND, "done after {:?}", net.now() - stopped);
}
