//! What is left when a machine freezes together with its clock. `clocks` has the signs that end its lease.

use larkspur_types::{STALENESS_BOUND, lease_term};

use crate::network::{Net, ms, secs};

/// The guarantees assume that this does not happen, since nothing on the machine shows that time has passed.
#[test]
fn an_edge_that_wakes_with_no_sign_serves_old_copies_for_the_rest_of_its_lease_or_until_an_intake_answers() {
    for is_cut_off in [true, false] {
        let mut net = Net::new(3);
        let [edge] = net.add_city("south");
        net.excused.push(edge);
        net.isolate(&[edge]);
        net[edge].set_clock_rate(0.0);
        let purge = net.acknowledged_purge(0);
        net.run(secs(11));
        net[edge].set_clock_rate(1.0);
        let serves_old_copy = |net: &Net| net.is_serving(edge) && net.lacks(edge, purge);
        assert!(serves_old_copy(&net), "the script has missed its aim");
        if !is_cut_off {
            net.heal();
        }
        net.run(if is_cut_off { lease_term(STALENESS_BOUND) } else { ms(200) });
        net.run_while(secs(10), |net| !serves_old_copy(net));
    }
}
