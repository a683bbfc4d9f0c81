//! The least latency that any purge system could reach: no loss, no processing, the fastest paths.

use serde::{Deserialize, Serialize};

use crate::World;

/// Each server is promised 95% of purges within this time.
pub const PROMISE_MS: f64 = 150.0;

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Percentiles {
    pub p50: f64,
    pub p95: f64,
    #[serde(rename = "p99.9")]
    pub p99_9: f64,
}

impl Percentiles {
    /// Of (value, weight) pairs. With no weight at all they are zero.
    pub fn weighted(pairs: impl IntoIterator<Item = (f64, f64)>) -> Self {
        let mut pairs: Vec<_> = pairs.into_iter().filter(|&(_, weight)| weight > 0.0).collect();
        pairs.sort_by(|a, b| a.0.total_cmp(&b.0));
        let total: f64 = pairs.iter().map(|(_, weight)| weight).sum();
        let quantile = |share: f64| {
            let mut left = share * total;
            let reached = pairs.iter().find(|(_, weight)| {
                left -= weight;
                left <= total * 1e-12
            });
            reached.map_or(0.0, |&(value, _)| value)
        };
        Self { p50: quantile(0.5), p95: quantile(0.95), p99_9: quantile(0.999) }
    }
}

/// All figures are in milliseconds.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Floor {
    /// From the intake to each server, by the fastest path through cities that have nodes.
    pub pooled: Percentiles,
    /// The same, with no city in between.
    pub direct: Percentiles,
    /// Counting the publisher's way to its intake as well.
    pub from_publisher: Percentiles,
    pub last_server: Percentiles,
    /// The round trip from the intake to a majority of intakes.
    pub acknowledgement: Percentiles,
    /// The own floor of each city's servers.
    pub by_city: Vec<Percentiles>,
}

impl World {
    /// With publishers spread as usual, each using its nearest intake.
    pub fn floor(&self) -> Floor {
        let shares = self.publisher_shares().into_iter().enumerate();
        self.floor_of(shares.map(|(city, share)| (city, self.nearest_intakes(city)[0], share)))
    }

    /// For any traffic, given as (the publisher's city, the intake's node number, how many purges).
    pub fn floor_of(&self, traffic: impl IntoIterator<Item = (usize, usize, f64)>) -> Floor {
        let traffic: Vec<_> = traffic.into_iter().collect();
        let fastest: Vec<_> = self.intakes().iter().map(|&city| self.fastest_paths_ms(city)).collect();
        let served = || self.cities().iter().enumerate().filter(|(_, city)| city.servers > 0);
        let over_servers = |latency: &dyn Fn(usize, usize, usize) -> f64| {
            Percentiles::weighted(traffic.iter().flat_map(|&(from, intake, purges)| {
                served().map(move |(to, city)| (latency(from, intake, to), purges * city.servers as f64))
            }))
        };
        let over_intakes = |latency: &dyn Fn(usize) -> f64| {
            Percentiles::weighted(traffic.iter().map(|&(_, intake, purges)| (latency(intake), purges)))
        };
        Floor {
            pooled: over_servers(&|_, intake, to| fastest[intake][to]),
            direct: over_servers(&|_, intake, to| self.one_way_ms(self.intakes()[intake], to)),
            from_publisher: over_servers(&|from, intake, to| {
                self.one_way_ms(from, self.intakes()[intake]) + fastest[intake][to]
            }),
            last_server: over_intakes(&|intake| {
                served().map(|(to, _)| fastest[intake][to]).fold(0.0, f64::max)
            }),
            acknowledgement: over_intakes(&|intake| self.majority_round_trip_ms(intake)),
            by_city: (0..self.cities().len()).map(|to| over_intakes(&|intake| fastest[intake][to])).collect(),
        }
    }

    /// One way, from `source` to each city, through cities that have nodes.
    pub fn fastest_paths_ms(&self, source: usize) -> Vec<f64> {
        let cities = 0..self.cities().len();
        let transit = cities.clone().filter(|&city| self.cities()[city].has_nodes()).collect();
        shortest_paths(source, cities.len(), transit, |_, _| 0.0, |from, to, _| self.one_way_ms(from, to))
    }

    /// On direct paths, from this intake to the farthest of the nearest majority.
    pub fn majority_round_trip_ms(&self, intake: usize) -> f64 {
        let city = self.intakes()[intake];
        let farthest = self.nearest_intakes(city)[self.intakes().len() / 2];
        self.round_trip_ms(city, self.intakes()[farthest])
    }
}

/// Dijkstra's algorithm: the length from `source` to each of `places`, by paths that pass only through `transit`.
/// `hop` is also given the length so far, for links that change while a path is followed. It may be costly, so it is
/// not asked about a hop that would be no gain even at its `least` length.
pub fn shortest_paths(
    source: usize,
    places: usize,
    mut transit: Vec<usize>,
    least: impl Fn(usize, usize) -> f64,
    hop: impl Fn(usize, usize, f64) -> f64,
) -> Vec<f64> {
    let mut best: Vec<f64> = (0..places).map(|to| hop(source, to, 0.0)).collect();
    while let Some(nearest) =
        (0..transit.len()).min_by(|&a, &b| best[transit[a]].total_cmp(&best[transit[b]]))
    {
        let via = transit.swap_remove(nearest);
        for to in 0..places {
            if best[via] + least(via, to) < best[to] {
                best[to] = best[to].min(best[via] + hop(via, to, best[via]));
            }
        }
    }
    best
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    #[test]
    fn only_hops_that_could_shorten_a_path_are_asked_about() {
        let world = World::open(None, Some(4000)).unwrap();
        let (cities, asked) = (world.cities().len(), Cell::new(0));
        let least = |from, to| world.one_way_ms(from, to);
        let hop = |from: usize, to: usize, _| {
            asked.set(asked.get() + 1);
            least(from, to) + if (from + to).is_multiple_of(7) { 40.0 } else { 0.0 }
        };
        for source in 0..cities {
            let transit = || Vec::from_iter(0..cities);
            let asking_all = shortest_paths(source, cities, transit(), |_, _| f64::NEG_INFINITY, hop);
            assert_eq!(asked.take(), cities + cities * cities);
            assert_eq!(shortest_paths(source, cities, transit(), least, hop), asking_all);
            assert!(asked.take() < cities * cities / 10);
        }
    }
}
