//! Edges that start on the wrong side of a split.

use std::time::Duration;

use crate::network::{Net, NodeId, Told, ms, secs};

fn last_emptied(net: &Net, edge: NodeId) -> Option<Duration> {
    net[edge].host.told.iter().rfind(|(_, told)| matches!(told, Told::InvalidateAll(_))).map(|&(at, _)| at)
}

/// Purges go on for longer than a member's history reaches. After the heal the edge must have applied each.
fn assert_keeps_copies_through_the_heal(net: &mut Net, edge: NodeId) {
    net.run(secs(3));
    let emptied = last_emptied(net, edge);
    let purges = net.run_with_purges(secs(20), 0, ms(10));
    assert!(!net.is_serving(edge) && net.lacks(edge, purges[0]), "the script has missed its aim");
    net.heal();
    net.run_until(secs(5), |net| net.is_serving(edge));
    assert_eq!(last_emptied(net, edge), emptied);
    assert!(purges.iter().all(|&purge| !net.lacks(edge, purge)));
    assert_eq!(net.status(edge).counters.late_starts, 0);
}

#[test]
fn an_edge_that_starts_in_a_cut_off_city_keeps_its_copies() {
    // The city's lease may still be running, and the edge may be its head.
    for (cut_off_for, place) in [(secs(10), 2), (secs(10), 0), (secs(7), 2)] {
        let mut net = Net::new(3);
        let edges: [_; 3] = net.add_city("north");
        net.run_with_purges(secs(1), 0, ms(10));
        net.isolate(&[2, edges[0], edges[1], edges[2]]);
        net.run(cut_off_for);
        net.restart(edges[place]);
        assert_keeps_copies_through_the_heal(&mut net, edges[place]);
    }
}

#[test]
fn so_does_one_that_hears_only_a_cut_off_intake() {
    let mut net = Net::new(3);
    let [edge] = net.add_city("north");
    net.isolate(&[2, edge]);
    net.run(secs(10));
    net.restart(edge);
    assert_keeps_copies_through_the_heal(&mut net, edge);
}

#[test]
fn an_edge_that_has_heard_nobody_empties_its_cache_and_counts_that() {
    let mut net = Net::new(3);
    let edge = net.add_edge("north");
    net.isolate(&[edge]);
    net.run_with_purges(secs(5), 0, ms(10));
    net.heal();
    let healed = net.now();
    net.run_until(secs(5), |net| net.is_serving(edge));
    assert!(last_emptied(&net, edge) > Some(healed));
    assert_eq!(net.status(edge).counters.late_starts, 1);
}
