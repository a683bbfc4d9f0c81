//! How long a stream's frames may wait at each site to share a datagram, without making the slowest purges slower.

use std::time::Duration;

use super::routes::HOP_US;
use super::tree::{Graph, Tree};
use crate::timing::{AIM, LATE_WAIT, NO_WAIT_AFTER, URGENT_WAIT};
use crate::wire::Slack;

/// What a hop takes beyond the wire when nothing waits. The rest of [`HOP_US`] stands for risk.
const PROMPT_HOP_US: u32 = 300;
/// A stream's slowest sites are urgent however near they are, since it may be the only busy stream.
const SLOWEST_PERCENTILE: usize = 92;

pub(super) fn slack(tree: &Tree, graph: &Graph) -> Vec<Slack> {
    let arrival = |site| {
        let risk_us = tree.route(site).count() as u32 * (HOP_US - PROMPT_HOP_US);
        Some(Duration::from_micros((tree.cost_us(graph, site)? - risk_us).into()))
    };
    let mut sorted = Vec::from_iter((0..graph.len()).filter_map(arrival));
    sorted.sort_unstable();
    let slowest = sorted[sorted.len() * SLOWEST_PERCENTILE / 100];
    let wait_at = |arrival| if arrival < slowest { wait(arrival) } else { wait(arrival).min(URGENT_WAIT) };
    let mut slack = Vec::from_iter(
        (0..graph.len()).map(|site| arrival(site).map_or_else(Slack::default, |it| Slack::new(wait_at(it)))),
    );
    for site in 0..graph.len() {
        if slack[site].is_urgent() {
            tree.route(site).for_each(|site| slack[site].on_the_way = false);
        }
    }
    slack
}

/// Half of the time that is left, since a lost datagram costs a second wait. A frame that cannot meet the aim
/// decides no percentile, and waits a little until it nears the promise.
fn wait(arrival: Duration) -> Duration {
    let wait = if arrival < AIM { (AIM - arrival) / 2 } else { (arrival - AIM).min(LATE_WAIT) };
    wait.min(NO_WAIT_AFTER.saturating_sub(arrival) / 2)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::config::City;
    use crate::wire::{CityId, Distance, Site};

    #[test]
    fn a_site_waits_by_its_own_distance_and_is_reached_promptly_if_it_feeds_a_far_one() {
        // The site at 30 ms feeds the one at 140. The root feeds the rest.
        let one_way_ms = [0, 20, 30, 100, 112, 120, 126, 140];
        let mut graph = Graph::default();
        for site in 0..one_way_ms.len() {
            let city = CityId::of(&City { name: site.to_string(), location: None });
            graph.add(Site { city, is_intake: site == 0 });
        }
        let first = vec![None, Some(0), Some(0), Some(0), Some(0), Some(0), Some(0), Some(2)];
        for (site, parent) in first.iter().enumerate().filter_map(|(site, it)| Some((site, (*it)?))) {
            let round_trip = Duration::from_millis(2 * (one_way_ms[site] - one_way_ms[parent]));
            graph.link(site, parent, Distance::new(round_trip));
        }
        let slack = slack(&Tree { first, further: Vec::new() }, &graph);
        let found = slack[1..].iter().map(|it| (it.in_city().as_millis(), it.on_the_way));
        let expected = [(49, true), (44, false), (9, true), (3, false), (0, false), (3, false), (0, false)];
        assert_eq!(Vec::from_iter(found), expected);
    }
}
