//! Late purges keep their dates while intakes are down or slow.

use crate::network::{Net, Told, ms, secs};

#[test]
fn purges_on_both_sides_of_an_intakes_long_outage_are_dated_when_they_were_issued() {
    let mut net = Net::new(3);
    let [edge] = net.add_city("north");
    net.run(secs(5));
    net.isolate(&[edge]);
    net.run(secs(2));
    let mut issued = vec![net[edge].now()];
    net.acknowledged_purge(0);
    // Its disk gets a later reading of its clock than any peer has heard.
    net.isolate(&[0]);
    net.run(secs(1));
    net.crash(0);
    net.run(secs(10));
    net.heal();
    net.isolate(&[edge]);
    net.restart(0);
    net.run(secs(2));
    issued.push(net[edge].now());
    let last = net.acknowledged_purge(0);
    net.run(secs(10));

    net.heal();
    net.run_until(secs(5), |net| net.is_serving(edge) && !net.lacks(edge, last));
    let doubt = |(_, told): &(_, Told)| match told {
        Told::Apply { frame, issued_by } => {
            Some(*issued_by - issued[u64::from_le_bytes(frame.purges().next()?.to_bytes()) as usize])
        }
        _ => None,
    };
    let doubts: Vec<_> = net[edge].host.told.iter().filter_map(doubt).collect();
    assert!(doubts.len() == 2 && doubts.iter().all(|&doubt| doubt < ms(400)), "{doubts:?}");
}

#[test]
fn a_purge_that_was_slow_to_be_saved_keeps_its_date_through_confirmations() {
    let mut net = Net::new(3);
    let [edge] = net.add_city("north");
    net.drop_if(move |packet| packet.to == edge && packet.carries_frames());
    (0..3).for_each(|intake| net[intake].host.disk.is_held = true);
    let (issued, purge) = (net[edge].now(), net.submit(0, 1));
    net.run(ms(1800));
    assert!(net[edge].host.confirmed() > Some(issued + secs(1)), "the script has missed its aim");

    net.heal();
    net.run_until(secs(1), |net| !net.lacks(edge, purge));
    let is_dated_well = |(_, told): &(_, Told)| match told {
        Told::Apply { frame, issued_by } => frame.purges().len() == 1 && *issued_by - issued < ms(400),
        _ => false,
    };
    assert!(net[edge].host.told.iter().any(is_dated_well));
}
