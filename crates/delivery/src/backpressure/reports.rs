//! What the servers' processors can carry, by the heads' reports.

use std::net::SocketAddr;

use larkspur_base::timing::CAPACITY_STANDS_FOR;
use larkspur_types::Time;
use larkspur_wire::{CityCapacity, MAX_SITES};
use rustc_hash::FxHashMap;

/// A rate is too high if it is for one in so many servers.
const SHORT_ONE_IN: usize = 10;
/// It takes so many cities at least, so that a slow one falls behind alone however large it is.
const LEAST_CITIES: usize = 2;

#[derive(Default)]
pub(super) struct ProcessorReports(FxHashMap<SocketAddr, (Time, CityCapacity)>);

impl ProcessorReports {
    pub fn hear(&mut self, now: Time, head: SocketAddr, report: CityCapacity) {
        if self.0.len() < MAX_SITES || self.0.contains_key(&head) {
            self.0.insert(head, (now, report));
        }
    }

    /// In purges a second, for a fleet of so many servers. A city that is silent has processors to spare.
    pub fn capacity(&mut self, now: Time, servers: usize) -> u32 {
        self.0.retain(|_, (heard, _)| now - *heard < CAPACITY_STANDS_FOR);
        let mut reports = Vec::from_iter(self.0.values().map(|(_, it)| (it.purges_per_s, it.servers)));
        reports.sort_unstable();
        let mut short = 0;
        let decisive = (1..).zip(reports).find(|&(cities, (_, in_city))| {
            short += usize::from(in_city).min(servers.div_ceil(SHORT_ONE_IN * LEAST_CITIES));
            cities >= LEAST_CITIES && SHORT_ONE_IN * short >= servers
        });
        decisive.map_or(u32::MAX, |(_, (purges_per_s, _))| purges_per_s)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Of 1,000 servers, at that time after cities of these sizes have reported 100,000, 110,000 and so on.
    fn capacity(sizes: &[u16], later: std::time::Duration) -> u32 {
        let mut reports = ProcessorReports::default();
        for (port, &servers) in (0..).zip(sizes) {
            let report = CityCapacity { purges_per_s: 100_000 + 10_000 * u32::from(port), servers };
            reports.hear(Time::ZERO, ([192, 0, 2, 1], port).into(), report);
        }
        reports.capacity(Time::ZERO + later, 1000)
    }

    #[test]
    fn it_takes_a_tenth_of_the_servers_and_no_city_counts_for_more_than_half_of_that() {
        let capacity = |sizes| capacity(sizes, Default::default());
        assert_eq!([&[900][..], &[900, 10, 10], &[9; 11]].map(capacity), [u32::MAX; 3]);
        assert_eq!([&[50, 50, 50][..], &[10; 30]].map(capacity), [110_000, 190_000]);
    }

    #[test]
    fn a_head_that_has_gone_is_forgotten() {
        assert_eq!(capacity(&[500, 500], CAPACITY_STANDS_FOR), u32::MAX);
    }
}
