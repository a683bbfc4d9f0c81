//! What is left when a machine freezes together with its clock. `clocks` has the signs that end its lease.

use crate::network::{Net, ms, secs};

/// Nothing on the machine shows that time has passed, until it hears from an intake.
#[test]
#[should_panic(expected = "a frozen edge serves an old copy")]
fn known_issue_an_edge_that_wakes_cut_off_serves_old_copies() {
    let mut net = Net::new(3);
    let [edge] = net.add_city("south");
    net.excused.push(edge);
    net.isolate(&[edge]);
    net[edge].set_clock_rate(0.0);
    let purge = net.acknowledged_purge(0);
    net.run(secs(11));
    net[edge].set_clock_rate(1.0);
    net.run(ms(100));
    assert!(!(net.is_serving(edge) && net.lacks(edge, purge)), "a frozen edge serves an old copy");
}
