//! A stream's clock runs on while its intake is down, so that late purges keep their dates.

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
